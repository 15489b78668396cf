//! Calls that read the ledger state of a node's last final block, with proofs of presence or absence.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::Hash;
use zinvault_ledger::account::Account;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{AccountId, OperatorId, VolumeId};
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::operator::Operator;
use zinvault_ledger::state::{StateProof, TransferCursor, TransferProof};
use zinvault_ledger::volume::Volume;

/// Asks for entries of the state.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateRequest {
    /// A block that the client knows to be final, so that it needs no finality proof for it.
    pub known_anchor_hash: Hash,
    pub account_ids: Vec<AccountId>,
    pub volume_ids: Vec<VolumeId>,
    pub operator_ids: Vec<OperatorId>,
    /// Also asks for every operator that is not in `operator_ids`: the directory.
    pub include_all_operators: bool,
}

/// The final block whose `state_root` the proofs lead to.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateAnchor {
    /// The block's hash is `known_anchor_hash`.
    Known(Box<Header>),
    New(Box<FinalityProof>),
}

/// Proofs in the order of the request.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct StateResponse {
    pub anchor: StateAnchor,
    pub accounts: Vec<StateProof<AccountId, Account>>,
    pub volumes: Vec<StateProof<VolumeId, Volume>>,
    /// In any order.
    pub operators: Vec<(OperatorId, StateProof<OperatorId, Operator>)>,
}

/// Asks for a page of deposits and withdrawals.  
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransfersRequest {
    /// See [`StateRequest::known_anchor_hash`].
    pub known_anchor_hash: Hash,
    pub cursor: TransferCursor,
}

/// The answer to a [`TransfersRequest`].
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct TransfersResponse {
    pub anchor: StateAnchor,
    pub proof: TransferProof,
}

/// Asks which account has, or recently had, `key`. The answer is a hint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyOwnerRequest {
    pub key: PublicKey,
}

/// Asks for the current parameters and the proposals to change them.  
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ParametersRequest {
    /// See [`StateRequest::known_anchor_hash`].
    pub known_anchor_hash: Hash,
}
