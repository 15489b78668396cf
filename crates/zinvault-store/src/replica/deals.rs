//! The deal entries of a version, with their accumulator.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::Vector;
use zinvault_ledger::deal::{DealEntry, DealProof, VolumePrefix};
use zinvault_seal::merkle::Accumulator;

use super::shared_tree::SharedTree;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredDeal {
    pub entry: DealEntry,
    /// Where the file's outboard starts in the volume's outboard file.
    pub outboard_offset: u64,
}

/// A volume's deal entries in ledger order. It proves them against the accumulator at any earlier deal count.
#[derive(Debug, Clone, Default)]
pub struct DealList {
    pub(super) stored: Vector<StoredDeal>,
    tree: SharedTree,
}

impl DealList {
    /// Returns the number of entries.
    pub fn deal_count(&self) -> u32 {
        self.stored.len() as u32
    }

    /// Returns the entry at `deal_index`.
    pub fn get(&self, deal_index: u32) -> Option<&DealEntry> {
        self.stored.get(deal_index as usize).map(|deal| &deal.entry)
    }

    /// Iterates over the entries from `first_index` on, with their indices.
    pub fn iter_from(&self, first_index: u32) -> impl DoubleEndedIterator<Item = (u32, &DealEntry)> {
        (first_index..self.deal_count()).map(|index| (index, &self.stored[index as usize].entry))
    }

    /// Finds the deal that occupies `position`.
    pub fn find_by_position(&self, position: u64) -> Option<(u32, &DealEntry)> {
        let index = find_partition_point(&self.stored, |deal| deal.entry.end_chunk() <= position) as u32;
        self.get(index).map(|entry| (index, entry))
    }

    /// Returns the accumulator over the first `deal_count` entries, or `None` if the list has fewer.
    pub fn get_accumulator(&self, deal_count: u32) -> Option<Accumulator> {
        (deal_count <= self.deal_count()).then(|| self.tree.get_accumulator(deal_count.into()))
    }

    /// Computes the prefix of the first `deal_count` entries, or returns `None` if the list has fewer.
    pub fn get_prefix(&self, deal_count: u32) -> Option<VolumePrefix> {
        let deal_root = self.get_accumulator(deal_count)?.compute_root();
        Some(VolumePrefix { deal_root, deal_count, chunk_count: self.count_chunks(deal_count) })
    }

    /// Returns whether the list starts with the entries of `prefix`.
    pub fn starts_with(&self, prefix: &VolumePrefix) -> bool {
        self.get_prefix(prefix.deal_count).as_ref() == Some(prefix)
    }

    /// Builds the proof of entry `deal_index` against the prefix of `deal_count` entries.
    pub fn build_proof(&self, deal_index: u32, deal_count: u32) -> Option<DealProof> {
        let entry = *self.get(deal_index).filter(|_| deal_index < deal_count && deal_count <= self.deal_count())?;
        Some(DealProof { entry, deal_index, path: self.tree.build_path(deal_index.into(), deal_count.into()) })
    }

    /// Returns the number of positions of the first `deal_count` entries, which must exist.
    pub(super) fn count_chunks(&self, deal_count: u32) -> u64 {
        deal_count.checked_sub(1).map_or(0, |index| self.stored[index as usize].entry.end_chunk())
    }

    /// Returns the first `kept_count` deals, which must exist, followed by `new_deals`.
    pub(super) fn splice(&self, kept_count: u32, new_deals: &[StoredDeal]) -> Self {
        let mut stored = self.stored.clone();
        stored.truncate(kept_count as usize);
        stored.extend(new_deals.iter().copied());
        let new_leaves = new_deals.iter().map(|deal| deal.entry.compute_leaf());
        Self { stored, tree: self.tree.splice(kept_count.into(), new_leaves) }
    }
}

/// Returns the index of the first item for which `is_before` is false. `items` must be partitioned by it.
pub(super) fn find_partition_point<T: Clone>(items: &Vector<T>, is_before: impl Fn(&T) -> bool) -> usize {
    use std::cmp::Ordering::{Greater, Less};
    items.binary_search_by(|item| if is_before(item) { Less } else { Greater }).unwrap_or_else(|index| index)
}
