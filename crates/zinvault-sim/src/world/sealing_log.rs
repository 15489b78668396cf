//! What a node has really sealed, whatever it records and whatever happens to its disk afterwards.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::ids::VolumeId;
use zinvault_seal::Hash;

/// A cheating node omits one in this many chunks.
const OMISSION_PERIOD: u64 = 5;

/// See the module documentation.
#[derive(Debug, Default)]
pub struct SealingLog {
    roots: BTreeSet<Hash>,
    presealed_roots: BTreeSet<Hash>,
    /// Makes the node acknowledge every offer at once, with a presealed root that covers nothing.
    pub fakes_preseals: bool,
    /// The length of the longest version of each replica.
    chunk_counts: BTreeMap<VolumeId, u64>,
    first_omitted_positions: BTreeMap<VolumeId, u64>,
}

impl SealingLog {
    pub(crate) fn record_version(&mut self, volume_id: VolumeId, replica_root: Hash, chunk_count: u64) {
        self.roots.insert(replica_root);
        let longest_count = self.chunk_counts.entry(volume_id).or_default();
        *longest_count = chunk_count.max(*longest_count);
    }

    pub(crate) fn record_presealed_root(&mut self, root: Hash) {
        self.presealed_roots.insert(root);
    }

    /// Returns whether the node had sealed the files under `root` when it acknowledged them.
    pub fn has_presealed(&self, root: &Hash) -> bool {
        self.presealed_roots.contains(root)
    }

    /// Makes the node omit a fifth of the chunks of the volume that it has not sealed yet. It keeps the first of
    /// those, which attesters always check.
    pub fn start_omitting(&mut self, volume_id: VolumeId) {
        self.first_omitted_positions.entry(volume_id).or_insert(self.chunk_counts.get(&volume_id).unwrap_or(&0) + 1);
    }

    /// Counts the volumes of which the node omits chunks.
    pub fn count_faked_replicas(&self) -> usize {
        self.first_omitted_positions.len()
    }

    /// Returns whether the node has omitted none of `positions`.
    pub fn has_chunks(&self, volume_id: VolumeId, positions: &[u64]) -> bool {
        let first = self.first_omitted_positions.get(&volume_id).copied().unwrap_or(u64::MAX);
        !positions
            .iter()
            .filter_map(|position| position.checked_sub(first))
            .any(|it| it.is_multiple_of(OMISSION_PERIOD))
    }

    /// Returns whether the node has sealed all of the first `chunk_count` chunks under `replica_root`.
    pub fn has_sealed(&self, volume_id: VolumeId, replica_root: &Hash, chunk_count: u64) -> bool {
        self.roots.contains(replica_root) && self.has_sealed_prefix(volume_id, chunk_count)
    }

    /// Returns whether the node has sealed all of the first `chunk_count` chunks, under any root.
    pub fn has_sealed_prefix(&self, volume_id: VolumeId, chunk_count: u64) -> bool {
        self.chunk_counts.get(&volume_id).is_some_and(|longest_count| chunk_count <= *longest_count)
            && self.first_omitted_positions.get(&volume_id).is_none_or(|first| chunk_count <= *first)
    }
}
