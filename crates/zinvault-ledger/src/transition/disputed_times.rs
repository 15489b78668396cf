//! Keeps two holders from backdating a deal. See `journal/bugs/uploads-and-reads/backdated-receipt.md`.
//!
//! A block's time is *disputed* for a volume if one holder's acknowledgement states a clock beyond the tolerance. Either
//! that clock is ahead or the block is backdated, and the timestamps of the blocks after the seal records show which.

use super::Transition;
use crate::ids::DealId;
use crate::records::DealBatch;
use crate::volume::{Append, Volume};

/// A block counts as confirmed in time within this many time units, or at half the pace.
const MAX_CONFIRMATION_UNITS: u64 = 3;

impl Transition<'_> {
    pub(super) fn record_time_dispute(&self, volume: &mut Volume, batch: &DealBatch) {
        let clock_ms = batch.acknowledgements.iter().filter_map(|holder| holder.clock_ms).max().unwrap_or(0);
        let min_timestamp_ms = clock_ms.saturating_sub(self.parameters.clock_tolerance_ms);
        if self.state.rules().has_time_disputes && self.state.timestamp_ms() < min_timestamp_ms {
            let stored_ms = volume.time_disputes.entry(self.height()).or_insert(min_timestamp_ms);
            *stored_ms = min_timestamp_ms.min(*stored_ms);
        }
    }

    /// Returns whether a dispute keeps `append` from being saved in this block.
    ///
    /// It does until enough blocks follow the seal records to include an honest one. It does until the release if the
    /// timestamps have moved far from the disputed one, and have reached the disputing holder's clock.
    pub(super) fn has_open_time_dispute(&self, volume: &Volume, append: &Append) -> bool {
        let Some(&min_timestamp_ms) = volume.time_disputes.get(&append.height) else { return false };
        let mut seal_heights =
            volume.holders().iter().map(|it| it.find_first_attested(append.prefix.chunk_count).height);
        let is_backdated = min_timestamp_ms <= self.state.timestamp_ms()
            && append.first_recorded_ms < self.compute_earliest_confirmable_ms();
        is_backdated || seal_heights.any(|height| self.height() <= height + self.parameters.confirmation_depth)
    }

    /// Computes the `recorded_at_ms` of a deal in this block. A released deal keeps a disputed time only for a short while.
    pub(super) fn compute_recorded_ms(&self, deal_id: &DealId) -> u64 {
        let recent_ids = &self.state.recent_ids;
        let min_ms = if recent_ids.has_disputed_time(deal_id) { self.compute_earliest_confirmable_ms() } else { 0 };
        recent_ids.find_first_recorded_ms(deal_id).map_or(self.state.timestamp_ms(), |time_ms| time_ms.max(min_ms))
    }

    /// Computes the earliest timestamp of a block that this one confirms in time.
    pub(super) fn compute_earliest_confirmable_ms(&self) -> u64 {
        let block_count = self.parameters.confirmation_depth + 1;
        let max_age_ms = (MAX_CONFIRMATION_UNITS * self.parameters.time_unit_ms)
            .max(2 * block_count * self.state.pace().round_trip_ms);
        self.state.timestamp_ms().saturating_sub(max_age_ms)
    }
}
