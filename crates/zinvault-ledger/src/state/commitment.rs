//! The state root, proofs of single entries against it, and snapshots.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::merkle_map::{MapKey, MapProof};
use super::{Constants, State};
use crate::account::Account;
use crate::codec::{self, DecodeError, hash_value};
use crate::genesis::Genesis;
use crate::header::Header;
use crate::ids::{AccountId, OperatorId, VolumeId};
use crate::operator::Operator;
use crate::volume::Volume;

/// The limit on a snapshot's length.
pub const MAX_SNAPSHOT_LENGTH: usize = 2 << 30;

/// The roots of the accounts, the operators and the volumes, and the hash of everything else.
type RootParts = [Hash; 4];

/// A proof or a snapshot belongs to another state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the data leads to state root {found}, expected {expected}")]
pub struct StateRootMismatch {
    pub found: Hash,
    pub expected: Hash,
}

/// Why a snapshot is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("invalid snapshot: {0}")]
    Decode(#[from] DecodeError),
    #[error("invalid snapshot: {0}")]
    WrongRoot(#[from] StateRootMismatch),
}

fn hash_parts(parts: &RootParts) -> Hash {
    hash_value("state", parts)
}

fn check_root(parts: &RootParts, expected: Hash) -> Result<(), StateRootMismatch> {
    let found = hash_parts(parts);
    (found == expected).then_some(()).ok_or(StateRootMismatch { found, expected })
}

/// Proves one entry of the state, or that it does not exist.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof<K, V> {
    map_proof: MapProof<K, V>,
    root_parts: RootParts,
}

/// Proves an account.
pub type AccountProof = StateProof<AccountId, Account>;
/// Proves an operator.
pub type OperatorProof = StateProof<OperatorId, Operator>;
/// Proves a volume.
pub type VolumeProof = StateProof<VolumeId, Volume>;

impl<K: MapKey, V: BorshSerialize> StateProof<K, V> {
    /// Returns the value of `key` in the state under `state_root`, or `None` if it is proven absent.
    pub fn verify(&self, state_root: &Hash, key: &K) -> Result<Option<&V>, StateRootMismatch> {
        let (map_root, value) = self.map_proof.evaluate(*key);
        let mut parts = self.root_parts;
        parts[K::PART_INDEX] = map_root;
        check_root(&parts, *state_root).map(|()| value)
    }
}

impl State {
    fn compute_root_parts(&self) -> RootParts {
        let rest_hash = hash_value("state-globals", &(&self.globals, self.deal_window.compute_hash()));
        [self.accounts.compute_root(), self.operators.compute_root(), self.volumes.compute_root(), rest_hash]
    }

    /// Computes the tip header's `state_root`.
    pub fn compute_root(&self) -> Hash {
        hash_parts(&self.compute_root_parts())
    }

    /// Proves an account or its absence.
    pub fn prove_account(&self, account_id: &AccountId) -> AccountProof {
        StateProof { map_proof: self.accounts.build_proof(*account_id), root_parts: self.compute_root_parts() }
    }

    /// Proves an operator or its absence.
    pub fn prove_operator(&self, operator_id: &OperatorId) -> OperatorProof {
        StateProof { map_proof: self.operators.build_proof(*operator_id), root_parts: self.compute_root_parts() }
    }

    /// Proves a volume or its absence.
    pub fn prove_volume(&self, volume_id: VolumeId) -> VolumeProof {
        StateProof { map_proof: self.volumes.build_proof(volume_id), root_parts: self.compute_root_parts() }
    }

    /// Encodes the whole state. Equal states give equal bytes.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        codec::encode(&(&self.globals, &self.accounts, &self.operators, &self.volumes, &self.deal_window))
    }

    /// Decodes a snapshot and checks that it is the state after `header`, which the caller has verified.
    pub fn from_snapshot(genesis: &Genesis, header: &Header, bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (globals, accounts, operators, volumes, deal_window) = codec::decode(bytes, MAX_SNAPSHOT_LENGTH)?;
        let (constants, tip_hash) = (Constants::from_genesis(genesis), header.compute_hash());
        let mut state =
            Self { constants, tip_hash, globals, accounts, operators, volumes, deal_window, index: Default::default() };
        check_root(&state.compute_root_parts(), header.state_root)?;
        for volume in state.volumes.values() {
            state.index.update(None, Some(volume), &genesis.parameters);
        }
        Ok(state)
    }
}
