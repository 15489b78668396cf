//! Calls that follow the chain: the tip, each block's effect on uploads, and proofs of finality. Any node answers.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::Hash;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::ids::{AccountId, DealId, Height, OperatorId, VolumeId};
use zinvault_ledger::light::{FinalityProof, HeaderProof};
use zinvault_ledger::saved::{Saved, SavedProof};

/// The longest time that a node holds a [`TipRequest`].
pub const MAX_TIP_WAIT_MS: u32 = 60_000;
/// The most blocks in the response to an [`EventsRequest`].
pub const MAX_EVENT_BLOCKS: usize = 4;

/// A long poll. The node answers as soon as its tip or finalized height differs from these, or after `wait_ms`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipRequest {
    pub known_tip_hash: Hash,
    pub known_finalized_height: Height,
    pub wait_ms: u32,
}

/// A node's position. A hint. By the time a node sends it, it can answer the other calls of this file for that tip.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipResponse {
    pub is_synced: bool,
    pub tip: BlockRef,
    pub finalized_height: Height,
}

/// Asks what consecutive blocks of the node's best chain, final or not, did to uploads.
///
/// The response starts at `first_height`, or at the oldest block that the node still has in memory if that is later.
/// It ends at the tip or after [`MAX_EVENT_BLOCKS`] blocks, and is empty if `first_height` is above the tip.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventsRequest {
    pub first_height: Height,
    /// Limits [`BlockEvents::deals`] to these accounts. `None` selects all accounts.
    pub account_ids: Option<Vec<AccountId>>,
}

/// One block's effect on uploads. A hint.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockEvents {
    pub block: BlockRef,
    pub parent_hash: Hash,
    /// The deals that the block recorded. Skipped deals are left out.
    pub deals: Vec<DealEvent>,
    /// The seal records that the block applied, and its releases.
    pub seals: Vec<SealEvent>,
    /// The block's `Saved` outcomes.
    pub saved: Vec<Saved>,
}

/// A deal that was appended to a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealEvent {
    pub deal_id: DealId,
    pub volume_id: VolumeId,
    /// The position after the file's last chunk.
    pub end_chunk: u64,
}

/// A holder's new sealed length.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealEvent {
    pub volume_id: VolumeId,
    pub operator_id: OperatorId,
    pub sealed_chunk_count: u64,
}

impl SealEvent {
    /// Describes the release of a volume's deals after its first `chunk_count` chunks. It names no operator.
    pub fn from_release(volume_id: VolumeId, chunk_count: u64) -> Self {
        Self { volume_id, operator_id: OperatorId::ZERO, sealed_chunk_count: chunk_count }
    }

    /// Returns whether the event is a release, after which the volume records no further deal.
    pub fn is_release(&self) -> bool {
        self.operator_id == OperatorId::ZERO
    }

    /// Returns whether the event releases the deal that ends at `end_chunk`.
    pub fn releases_deal(&self, end_chunk: u64) -> bool {
        self.is_release() && self.sealed_chunk_count < end_chunk
    }
}

/// Asks for the figures of the final blocks from `first_height` on that the node still has in memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActivityRequest {
    pub first_height: Height,
}

/// Figures of one final block, for display. A hint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct BlockActivity {
    pub height: Height,
    pub timestamp_ms: u64,
    pub deal_count: u64,
    /// The number of volumes whose saved files have fewer than three copies in good standing.
    pub repair_backlog: u64,
}

/// Asks for a finality proof. A client that cannot verify the latest one bisects over `set_id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityRequest {
    /// The voter set whose highest proof is requested. `None` selects the node's last final block.
    pub set_id: Option<u64>,
}

/// Asks for final headers with their paths in the block accumulator.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderProofRequest {
    pub heights: Vec<Height>,
}

/// Headers proven against the node's last final block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderProofResponse {
    pub anchor: FinalityProof,
    /// In the order of the request.
    pub headers: Vec<HeaderProof>,
}

/// Asks for the chain proof that the receipts with these two heights share. It must verify from the founders.
///
/// The answer is `NotFound` until `seal_height` has k blocks on top and `outcome_height` is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChainProofRequest {
    /// The block that records the last of the three copies.
    pub seal_height: Height,
    /// The block that emitted the `Saved` outcome.
    pub outcome_height: Height,
}

impl From<&SavedProof> for ChainProofRequest {
    fn from(proof: &SavedProof) -> Self {
        Self { seal_height: proof.saved.seal_height(), outcome_height: proof.outcome_height }
    }
}
