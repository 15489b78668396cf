//! The requests of the index protocol.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::history::OutcomePosition;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_seal::Hash;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum PeerRequest {
    /// The response is a list of index entries.
    IndexShard(ShardRequest),
    /// The response is a list of the volume's `SavedProof`s in one page of retained blocks.
    SavedProofs { volume_id: VolumeId, first_height: Height },
    /// The response is a list of `HistoryProof`s.
    History(HistorySyncRequest),
}

/// Asks for the entries of some volumes in one of `shard_count` equal parts of the key space.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ShardRequest {
    pub volume_ids: BTreeSet<VolumeId>,
    pub shard_index: u32,
    pub shard_count: u32,
}

/// Asks for a page of events, unless the peer's whole history has `known_digest`.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct HistorySyncRequest {
    pub volume_id: VolumeId,
    pub known_digest: Hash,
    pub after: OutcomePosition,
}
