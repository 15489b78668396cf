//! Old headers and finality proofs in segments, of which a node keeps only some.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::BorshSerialize;
use zinvault_seal::Hash;
use zinvault_seal::merkle::NodeId;

use super::ChainStore;
use super::segment_map::KEYS_PER_SEGMENT;
use crate::StoreResult;

/// A segment has about one header for this many milliseconds of `epoch_ms`, so faster networks have shorter ones.
const EPOCH_MS_PER_HEADER: u64 = 64;
/// The shortest segment fills whole pages of the file system.
const MIN_HEADER_COUNT: u64 = 64;
const MAX_HEADER_COUNT: u64 = 4096;

/// What a [`Segment`] contains.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub enum SegmentKind {
    /// The keys are heights.
    Headers,
    /// The keys are the ids of voter sets.
    Proofs,
}

/// Consecutive keys that are kept or deleted together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct Segment {
    pub kind: SegmentKind,
    pub index: u64,
}

impl ChainStore {
    fn get_segment_length(&self, kind: SegmentKind) -> u64 {
        let header_count = self.genesis_parameters.epoch_ms / EPOCH_MS_PER_HEADER;
        match kind {
            SegmentKind::Headers => header_count.clamp(MIN_HEADER_COUNT, MAX_HEADER_COUNT).next_power_of_two(),
            SegmentKind::Proofs => KEYS_PER_SEGMENT,
        }
    }

    /// Returns the segment of `key`, which is the same on all nodes of a network.
    pub fn get_segment(&self, kind: SegmentKind, key: u64) -> Segment {
        Segment { kind, index: key / self.get_segment_length(kind) }
    }

    /// Returns the keys of `segment`.
    pub fn get_segment_keys(&self, segment: Segment) -> Range<u64> {
        let length = self.get_segment_length(segment.kind);
        segment.index * length..(segment.index + 1) * length
    }

    /// Lists the indices that [`Self::keep_segment`] was called with.
    pub fn list_kept_segments(&self, kind: SegmentKind) -> StoreResult<BTreeSet<u64>> {
        let flags = self.kept_segments.read_bytes(0, self.kept_segments.get_length()? as usize)?;
        let flags = (0..).zip(flags.into_iter().skip(kind as usize).step_by(2));
        Ok(flags.filter(|&(_, flag)| flag != 0).map(|(index, _)| index).collect())
    }

    /// Makes `segment`, which must be complete, durable and exempts it from deletion.
    pub fn keep_segment(&self, segment: Segment) -> StoreResult<()> {
        self.sync_history()?;
        self.kept_segments.write_bytes(2 * segment.index + segment.kind as u64, &[u8::MAX])?;
        self.kept_segments.sync()
    }

    /// Deletes the segments of the same kind before `end` that are not kept, except for `spared_keys`, which are whole
    /// pages of headers or whole segments of proofs.
    pub fn delete_segments_before(&self, end: Segment, spared_keys: &[Range<u64>]) -> StoreResult<()> {
        let kept_indices = self.list_kept_segments(end.kind)?;
        if end.kind == SegmentKind::Proofs {
            let is_spared = |index| spared_keys.iter().any(|keys| keys.contains(&(index * KEYS_PER_SEGMENT)));
            return self
                .proofs
                .delete_segments(|index| index < end.index && !kept_indices.contains(&index) && !is_spared(index));
        }
        let kept_ranges = kept_indices.into_iter().map(|index| self.get_segment_keys(Segment { index, ..end }));
        let recent_range = self.get_segment_keys(end).start..u64::MAX;
        let mut ranges = Vec::from_iter(kept_ranges.chain(spared_keys.iter().cloned()).chain([recent_range]));
        ranges.sort_unstable_by_key(|range| range.start);
        let mut start_height = 0;
        for range in ranges {
            if start_height < range.start {
                self.headers.delete_pages(start_height..range.start)?;
            }
            start_height = start_height.max(range.end);
        }
        Ok(())
    }

    /// Reads a node of the block accumulator.
    pub fn read_history_node(&self, id: NodeId) -> StoreResult<Option<Hash>> {
        self.headers.read_node(id)
    }

    /// Adds a verified node of the block accumulator. It is durable after [`Self::sync_history`].
    pub fn write_history_node(&self, id: NodeId, node: Hash) -> StoreResult<()> {
        self.headers.write_node(id, node)
    }
}
