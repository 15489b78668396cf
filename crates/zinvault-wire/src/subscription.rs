//! Long polls with which a client that has pending uploads learns their events and receipts as soon as a node has them.
//!
//! A node keeps nothing between two requests. Releases up to protocol version 4 may lack the routes, and answer
//! `NotFound`.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::Hash;
use zinvault_ledger::deal::DealProof;
use zinvault_ledger::ids::{AccountId, Height};
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::signers::SignerSet;

use crate::{ChainProofRequest, EventsRequest};

/// The longest time that a node holds a request of this file.
pub const SUBSCRIPTION_WAIT_TIME_UNITS: u32 = 1;
/// The most deals in a [`ReceiptsResponse`]. The holders supply the proofs of further ones.
pub const MAX_PUSHED_DEALS: usize = 16_384;

/// An [`EventsRequest`] that the node holds until its tip is at least `first_height`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NextEventsRequest(pub EventsRequest);

/// The heights that determine which receipts a node can prove.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofPosition {
    pub certified_height: Height,
    pub finalized_height: Height,
}

impl ProofPosition {
    /// Returns whether a node at this position can answer `request`.
    pub fn can_prove(&self, request: ChainProofRequest, confirmation_depth: u64) -> bool {
        request.seal_height.saturating_add(confirmation_depth) <= self.certified_height
            && request.outcome_height <= self.finalized_height
    }
}

/// Asks for the receipts of `account_ids` that the node can prove now, but could not at `known_position`.
///
/// The node holds the request until there is one, or until a block above its present tip is certified. No deal that is
/// sent after the request can have a receipt by then, so `account_ids` needs only the accounts that are pending now.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptsRequest {
    pub account_ids: Vec<AccountId>,
    pub known_position: ProofPosition,
    /// The hash of a voter set that the client has.
    pub known_voter_set_hash: Hash,
    /// The client has trust steps that lead from the founders to the voter set with this id.
    pub trusted_set_id: u64,
}

/// The answer to a [`ReceiptsRequest`].
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptsResponse {
    /// The `known_position` of the next request. A hint.
    pub position: ProofPosition,
    pub groups: Vec<ReceiptGroup>,
}

/// The receipts that share one chain proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptGroup {
    /// An encoded `ChainProof` whose `trust_steps` and `anchor.voters` are empty.
    pub partial_chain_proof: Vec<u8>,
    /// The anchor's voters, or `None` for the set with `known_voter_set_hash`.
    pub voters: Option<SignerSet>,
    /// `None` if the steps to `trusted_set_id` lead at least as far as the node's.
    pub trust_steps: Option<Vec<FinalityProof>>,
    pub outcomes: Vec<SavedDeals>,
}

/// A `Saved` outcome, and some of the deals that it is the first to cover.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedDeals {
    pub proof: SavedProof,
    pub deals: Vec<SavedDeal>,
}

/// The proofs of one deal against the prefix of its outcome.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedDeal {
    pub proof: DealProof,
    pub catalog_entry: Option<DealProof>,
}
