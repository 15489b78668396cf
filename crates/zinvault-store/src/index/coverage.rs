//! Which deals of each volume the index contains.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::VolumeId;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct DealRange {
    volume_id: VolumeId,
    start: u32,
    end: u32,
}

/// Sorted ranges that neither overlap nor touch. A volume without gaps has one, of 12 bytes.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Coverage(Vec<DealRange>);

impl Coverage {
    pub(super) fn insert(&mut self, volume_id: VolumeId, Range { mut start, mut end }: Range<u32>) {
        if start >= end {
            return;
        }
        let touching = self.0.partition_point(|range| (range.volume_id, range.end) < (volume_id, start))
            ..self.0.partition_point(|range| (range.volume_id, range.start) <= (volume_id, end));
        for range in &self.0[touching.clone()] {
            (start, end) = (start.min(range.start), end.max(range.end));
        }
        self.0.splice(touching, [DealRange { volume_id, start, end }]);
    }

    /// Removes each volume's deals from `get_deal_count` on.
    pub(super) fn truncate_volumes(&mut self, get_deal_count: impl Fn(VolumeId) -> u32) {
        self.0.retain_mut(|range| {
            range.end = range.end.min(get_deal_count(range.volume_id));
            range.start < range.end
        });
    }

    /// Lists the parts of `0..deal_count` that are not covered.
    pub(super) fn list_gaps(&self, volume_id: VolumeId, deal_count: u32) -> Vec<Range<u32>> {
        let first = self.0.partition_point(|range| range.volume_id < volume_id);
        let ranges = self.0[first..].iter().take_while(|range| range.volume_id == volume_id);
        let starts = std::iter::once(0).chain(ranges.clone().map(|range| range.end));
        let ends = ranges.map(|range| range.start.min(deal_count)).chain([deal_count]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }
}
