//! Calls that show how a volume has been kept: its audit and repair history, and proofs of its sealed chunks.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::history::{HistoryProof, OutcomePosition};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::light::{FinalityProof, HeaderProof};

/// A [`HistoryResponse`] with fewer events is the last.
pub const HISTORY_PAGE_LENGTH: usize = 512;

/// Asks a holder or an archive node for a volume's next events.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRequest {
    pub volume_id: VolumeId,
    pub after: OutcomePosition,
}

/// Each event is proven. That none is left out is not.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryResponse {
    pub anchor: FinalityProof,
    /// Oldest first, each with the header of its block.
    pub events: Vec<(HistoryProof, HeaderProof)>,
}

/// Asks a holder for the `ChunkProof` of each position, at most `MAX_DEMAND_POSITIONS`, of one version of its copy.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkProofRequest {
    pub volume_id: VolumeId,
    pub version: ReplicaVersion,
    pub positions: Vec<u64>,
}
