//! Which deals of each volume the index contains.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::VolumeId;

/// For each volume, sorted ranges of deal indices that neither overlap nor touch. A volume without gaps has one.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Coverage(BTreeMap<VolumeId, Vec<Range<u32>>>);

impl Coverage {
    pub(super) fn insert(&mut self, volume_id: VolumeId, added: Range<u32>) {
        if added.is_empty() {
            return;
        }
        let ranges = self.0.entry(volume_id).or_default();
        let first = ranges.partition_point(|range| range.end < added.start);
        let end = ranges.partition_point(|range| range.start <= added.end);
        let merged = ranges
            .drain(first..end)
            .fold(added, |merged, range| merged.start.min(range.start)..merged.end.max(range.end));
        ranges.insert(first, merged);
    }

    /// Lists the parts of `0..deal_count` that are not covered.
    pub(super) fn list_gaps(&self, volume_id: VolumeId, deal_count: u32) -> Vec<Range<u32>> {
        let ranges = self.0.get(&volume_id).map_or(&[][..], Vec::as_slice);
        let starts = std::iter::once(0).chain(ranges.iter().map(|range| range.end));
        let ends = ranges.iter().map(|range| range.start.min(deal_count)).chain([deal_count]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }
}
