//! Serves the requests for replacements, parity groups and standbys, in that order and with bounded work.
//!
//! See `journal/decisions/repair-queues.md`.

use std::ops::Bound::{self, Excluded, Included, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Transition;
use super::capacity::SpaceUse;
use crate::ids::{CHUNK_BYTES, VolumeId};
use crate::state::repair_queue::RepairNeed;

/// One block skips at most this many requests at the head of a queue, and as many from its cursor on.
const MAX_SKIPPED_REQUESTS: usize = 32;

/// The volume at which each queue's search for requests that can be served continues.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueCursors {
    pub(super) repair: Option<VolumeId>,
    pub(super) group: Option<VolumeId>,
    pub(super) standby: Option<VolumeId>,
}

/// What became of one request.
#[derive(PartialEq, Eq)]
pub(super) enum ServiceResult {
    Served,
    Skipped,
    /// No later request can be served either.
    Exhausted,
}

/// Serves a queue from its head. Requests that nobody can serve neither block the others nor make the block read
/// them all: after some, the search jumps to `cursor`. Returns the next cursor.
pub(super) fn serve_queue<R: Ord + Copy>(
    find_next: impl Fn(Bound<R>) -> Option<R>,
    cursor: Option<R>,
    max_served_count: usize,
    mut serve_request: impl FnMut(R) -> ServiceResult,
) -> Option<R> {
    let (mut start, mut served_count, mut skipped_count) = (Unbounded, 0, 0);
    loop {
        let request = find_next(start)?;
        let is_over = served_count == max_served_count || skipped_count == 2 * MAX_SKIPPED_REQUESTS;
        match if is_over { ServiceResult::Exhausted } else { serve_request(request) } {
            ServiceResult::Served => served_count += 1,
            ServiceResult::Skipped => skipped_count += 1,
            ServiceResult::Exhausted if skipped_count < MAX_SKIPPED_REQUESTS => return cursor,
            ServiceResult::Exhausted => return Some(request),
        }
        let jump = cursor.filter(|cursor| skipped_count >= MAX_SKIPPED_REQUESTS && *cursor > request);
        start = jump.map_or(Excluded(request), Included);
    }
}

impl Transition<'_> {
    /// Returns whether the block is the first of its tick.
    pub(crate) fn is_tick_start(&self) -> bool {
        self.state.tick() > self.state.get_tick_at(self.height().saturating_sub(1))
    }

    /// A request that had to wait is tried again when a repair or a request changes, and once in each tick.
    fn may_serve_requests(&self) -> bool {
        self.is_tick_start() || self.state.has_request_changes(self.parent)
    }

    /// Assigns the copies on which no upload depends. Groups and standbys are assigned once in each tick.
    pub(crate) fn serve_request_queues(&mut self) {
        let was_interrupted = std::mem::take(&mut self.state.globals.deferred_work.has_unserved_repairs);
        let has_repairs = (was_interrupted || self.may_serve_requests())
            && self.state.list_repair_requests(Unbounded).next().is_some();
        let has_other_work = self.is_tick_start()
            && (!self.state.forming_groups().is_empty()
                || self.state.list_group_requests(Unbounded).next().is_some()
                || self.state.find_background_standby_request(Unbounded).is_some());
        if !has_repairs && !has_other_work {
            return;
        }
        let mut candidates = self.list_candidates();
        self.assign_replacements(&mut candidates);
        // Standbys must not take back the space from which they were evicted.
        let (mut awaited_bytes, mut is_saturated) = (0, false);
        let waiting = self.state.list_repair_requests(Unbounded).next();
        if let Some(request) = waiting.filter(|request| !matches!(request.need, RepairNeed::Spare { .. }))
            && let Some(volume) = self.state.get_volume(request.volume_id)
        {
            is_saturated =
                request.need < RepairNeed::RepeatedStall && candidates.iter().any(|it| it.can_repair(volume));
            awaited_bytes = (volume.prefix.chunk_count * CHUNK_BYTES).max(self.parameters.volume_bytes);
            self.evict_standbys(&candidates, SpaceUse::Repair, awaited_bytes);
        }
        if has_other_work {
            self.settle_forming_groups(&mut candidates);
            // While failed holders wait for repair windows, the links serve repair only.
            if !is_saturated && let Some(shard_size) = self.form_groups(&candidates, self.state.tick()) {
                awaited_bytes = awaited_bytes.max(shard_size);
                self.evict_standbys(&candidates, SpaceUse::Parity, shard_size);
            }
            self.assign_background_standbys(&candidates, awaited_bytes);
        }
    }

    /// Assigns the standbys on which uploads depend.
    pub(crate) fn serve_urgent_standby_requests(&mut self) {
        let first = self.state.list_standby_requests(Unbounded).next();
        if self.may_serve_requests() && first.is_some_and(|request| !request.is_background) {
            self.assign_urgent_standbys(&self.list_candidates());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn requests_behind_a_thousand_that_nobody_can_serve_are_reached_with_bounded_work() {
        let (mut queue, mut cursor) = (BTreeSet::from_iter(0..1_100), None);
        for _ in 0..1_000 / MAX_SKIPPED_REQUESTS + 100 / 10 + 1 {
            let (snapshot, mut visit_count) = (queue.clone(), 0);
            let find_next = |start| snapshot.range((start, Unbounded)).next().copied();
            cursor = serve_queue(find_next, cursor, 10, |request: u32| {
                visit_count += 1;
                if request >= 1_000 && queue.remove(&request) { ServiceResult::Served } else { ServiceResult::Skipped }
            });
            assert!(visit_count <= 2 * MAX_SKIPPED_REQUESTS + 10, "visit_count is {visit_count}");
        }
        assert_eq!(queue.len(), 1_000);
    }
}
