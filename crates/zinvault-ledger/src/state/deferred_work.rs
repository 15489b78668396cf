//! The visits to volumes that a block leaves to later ones, so that no failure lengthens a block.
//!
//! A change of an operator's standing takes effect in the operator's entry at once. A *sweep* then brings its volumes in
//! line. All sweeps share one cursor that circles the volume ids, so a volume with several failed holders is visited
//! once, neighbors share their Merkle paths and parity groups, and no sweep can delay another beyond one lap. See
//! `journal/decisions/bounded-failure-blocks.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdSet;

use super::State;
use crate::ids::{OperatorId, VolumeId};
use crate::volume::{ReplicaStatus, SuspensionReason, Volume};

/// A position of the cursor is a volume id plus this much for each completed lap.
const LAP_LENGTH: u64 = 1 << VolumeId::BITS;

/// The time at which a volume is due, and its id.
type TimerKey = (u64, VolumeId);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeferredWork {
    sweep_position: u64,
    /// The position before which each operator's sweep ends.
    sweep_ends: Arc<BTreeMap<OperatorId, u64>>,
    /// The last background timer and the last expiry that were served, while more are due than a block may serve.
    timer_cursors: [Option<TimerKey>; 2],
    /// The operators whose copies are, or are becoming, [`ReplicaStatus::Unresponsive`].
    pub(crate) unresponsive_ids: Arc<BTreeSet<OperatorId>>,
    /// Whether the last search for replacements ended at its limit.
    pub(crate) has_unserved_repairs: bool,
}

impl DeferredWork {
    /// Returns whether a volume still waits for its visit.
    pub(super) fn has_pending_visits(&self) -> bool {
        !self.sweep_ends.is_empty() || self.timer_cursors.iter().any(Option::is_some)
    }
}

/// Takes up to `max_count` of the `timers` that are due at `now_ms`. They take turns from `cursor` on, because a visit
/// does not end every timer.
fn take_due_timers(
    timers: &OrdSet<TimerKey>,
    now_ms: u64,
    cursor: &mut Option<TimerKey>,
    max_count: usize,
) -> Vec<VolumeId> {
    let end = (now_ms, VolumeId::MAX);
    let previous = cursor.take().filter(|previous| *previous < end);
    let later = previous.into_iter().flat_map(|previous| timers.range((Excluded(previous), Included(end))));
    let mut due = later.chain(timers.range(..=previous.unwrap_or(end))).copied();
    let taken = Vec::from_iter(due.by_ref().take(max_count));
    *cursor = due.next().and(taken.last().copied().or(previous));
    taken.into_iter().map(|(_, volume_id)| volume_id).collect()
}

impl State {
    /// Schedules one visit to each volume in which the operator has a copy.
    pub(crate) fn start_sweep(&mut self, operator_id: OperatorId) {
        let work = &mut self.globals.deferred_work;
        Arc::make_mut(&mut work.sweep_ends).insert(operator_id, work.sweep_position + LAP_LENGTH);
    }

    /// Counts the operators whose volumes may not show their standing yet.
    pub fn count_sweeps(&self) -> usize {
        self.globals.deferred_work.sweep_ends.len()
    }

    /// Finds the position of the operator's first copy from `start` on.
    fn find_copy_position(&self, operator_id: &OperatorId, start: u64) -> Option<u64> {
        let lap_start = start - start % LAP_LENGTH;
        [(lap_start, start as VolumeId), (lap_start + LAP_LENGTH, 0)].into_iter().find_map(|(lap_start, min_id)| {
            Some(lap_start + u64::from(self.find_next_copy_volume_id(operator_id, min_id)?))
        })
    }

    /// Advances the sweeps by up to `max_count` volumes, and returns those.
    pub(crate) fn take_swept_volume_ids(&mut self, max_count: usize) -> Vec<VolumeId> {
        let DeferredWork { sweep_position: mut position, ref sweep_ends, .. } = self.globals.deferred_work;
        if max_count == 0 || sweep_ends.is_empty() {
            return Vec::new();
        }
        let find_next = |operator_id, start, end| {
            Some(Reverse((self.find_copy_position(operator_id, start).filter(|next| *next < end)?, operator_id, end)))
        };
        let mut heap = BinaryHeap::from_iter(sweep_ends.iter().filter_map(|(id, &end)| find_next(id, position, end)));
        let mut volume_ids = Vec::new();
        while let Some(&Reverse((next, operator_id, end))) = heap.peek()
            && (next < position || volume_ids.len() < max_count)
        {
            volume_ids.extend((next >= position).then_some(next as VolumeId));
            position = next + 1;
            heap.pop();
            heap.extend(find_next(operator_id, position, end));
        }
        let sweep_ends = BTreeMap::from_iter(heap.into_iter().map(|Reverse((_, id, end))| (*id, end)));
        let work = &mut self.globals.deferred_work;
        work.sweep_position = if sweep_ends.is_empty() { 0 } else { position };
        work.sweep_ends = sweep_ends.into();
        volume_ids
    }

    /// Returns all due volumes on which uploads depend, and then up to `max_count` other due ones.
    pub(crate) fn take_due_volume_ids(&mut self, max_count: usize) -> [Vec<VolumeId>; 2] {
        let (now_ms, expiry_time_ms) = (self.ledger_time_ms(), self.get_expiry_time_ms());
        let (index, [timer_cursor, expiry_cursor]) = (&self.index, &mut self.globals.deferred_work.timer_cursors);
        let mut volume_ids = take_due_timers(&index.expiries, expiry_time_ms, expiry_cursor, max_count / 2);
        volume_ids.extend(take_due_timers(&index.timers, now_ms, timer_cursor, max_count - volume_ids.len()));
        [take_due_timers(&index.upload_timers, now_ms, &mut None, usize::MAX), volume_ids]
    }
}

impl Volume {
    /// Marks the copies of `operator_id` as the sweep of its suspension will, in a client's copy of the volume.
    pub fn exclude_copies_of(&mut self, operator_id: &OperatorId) {
        let status = ReplicaStatus::Suspended { reason: SuspensionReason::OperatorSilent, since_ms: 0 };
        let holders = self.replicas.iter_mut().filter(|it| it.operator_id == *operator_id && it.is_holder());
        holders.filter(|holder| holder.is_in_good_standing()).for_each(|holder| holder.status = status);
        self.replicas.retain(|replica| replica.is_holder() || replica.operator_id != *operator_id);
        self.standbys.copies.retain(|standby| standby.operator_id != *operator_id);
        self.salvaged_copies.retain(|copy| copy.operator_id != *operator_id);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::parameters::Parameters;
    use crate::test_utils::{build_aged_state, build_genesis, derive_operator_id};

    #[test]
    fn every_copy_is_visited_after_its_operators_last_change_and_within_one_lap() {
        let mut state = build_aged_state(&build_genesis(Parameters::production(), 20, 1), 200);
        let mut random = StdRng::seed_from_u64(1);
        // The volumes that each operator waits for, and the visits since its change.
        let mut pending = BTreeMap::<OperatorId, (BTreeSet<VolumeId>, u32)>::new();
        for step in 0..2_000 {
            // Operator 0 changes so often that its own sweep never ends.
            let changed_indices = [Some(0), random.random_bool(0.1).then(|| random.random_range(1..20))];
            for operator_id in changed_indices.into_iter().flatten().filter(|_| step < 1_500).map(derive_operator_id) {
                state.start_sweep(operator_id);
                pending.insert(operator_id, (state.list_copy_volume_ids(&operator_id).collect(), 0));
            }
            let max_count = random.random_range(0..8);
            let volume_ids = state.take_swept_volume_ids(max_count);
            assert!(volume_ids.len() <= max_count);
            for volume_id in volume_ids {
                let is_awaited = |(volume_ids, visit_count): &mut (BTreeSet<_>, _)| {
                    *visit_count += 1;
                    assert!(*visit_count <= state.next_volume_id());
                    volume_ids.remove(&volume_id)
                };
                assert!(pending.values_mut().map(is_awaited).filter(|it| *it).count() > 0, "volume {volume_id}");
                pending.retain(|_, (volume_ids, _)| !volume_ids.is_empty());
            }
            assert_eq!(state.count_sweeps(), pending.len());
        }
        assert!(pending.is_empty());
    }

    #[test]
    fn timers_that_stay_due_delay_no_other_timer() {
        let (timers, mut cursor) = (OrdSet::from_iter((0..10).map(|id| (u64::from(id), id))), None);
        let batches = [3, 3, 0, 3, 9].map(|max_count| take_due_timers(&timers, 7, &mut cursor, max_count));
        assert_eq!(batches, [vec![0, 1, 2], vec![3, 4, 5], vec![], vec![6, 7, 0], vec![1, 2, 3, 4, 5, 6, 7, 0]]);
        assert_eq!(cursor, None);
    }
}
