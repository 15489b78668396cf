//! In a mass failure, replacements seal while the silent holders' deadlines still run.
//!
//! A holder that returns before its suspension loses nothing. See `journal/decisions/repair-deadlines.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Transition;
use crate::ids::OperatorId;
use crate::operator::Operator;
use crate::state::State;
use crate::volume::{Replica, ReplicaStatus, Volume};
use crate::voters::sum_weights;

/// More silent weight means a partition without a quorum. The limit exceeds a dead tenth plus a third that feigns silence.
const MAX_SILENT_WEIGHT_PERCENT: u64 = 45;
/// Bounds the work of one block without sweeps. At full size, these volumes occupy all sealers for over `repair_backlog_ms`.
const MAX_CHANGED_VOLUMES_PER_BLOCK: usize = 4_096;

impl Transition<'_> {
    /// Sets [`ReplicaStatus::Unresponsive`] during a mass failure, and clears it for operators that are active again.
    ///
    /// The silence of a disruptive operator does not count, and its copies are replaced only after its suspension.
    pub(crate) fn update_unresponsive_holders(&mut self) {
        let due_ids = self.state.list_due_operator_ids();
        let state = self.state.clone();
        let mut silent = Vec::from_iter(due_ids.iter().filter_map(|operator_id| state.get_operator(operator_id)));
        silent.retain(|operator| self.is_unresponsive(operator) && !self.is_disruptive(operator));
        let silent_ids = BTreeSet::from_iter(silent.iter().map(|operator| operator.id));
        let marked_ids = self.list_marked_ids();
        marked_ids.difference(&silent_ids).for_each(|&operator_id| self.set_unresponsive(&state, operator_id, false));
        // The test reads all operators, so a small failure repeats it only with new silence or a new tick.
        let is_new =
            |operator: &&Operator| !operator.has_late_heartbeat(self.parameters, self.parent.confirmed_time_ms());
        if !silent_ids.is_subset(&marked_ids)
            && (!marked_ids.is_empty() || self.is_tick_start() || silent.iter().any(is_new))
            && self.is_mass_failure(&silent_ids)
            && !self.may_postpone_repair(&silent)
        {
            for &operator_id in silent_ids.difference(&marked_ids) {
                self.set_unresponsive(&state, operator_id, true);
            }
        }
        self.unresponsive_ids = self.list_marked_ids();
    }

    fn list_marked_ids(&self) -> BTreeSet<OperatorId> {
        match self.state.rules().defers_volume_visits {
            true => BTreeSet::clone(&self.state.globals.deferred_work.unresponsive_ids),
            false => self.state.list_unresponsive_holder_ids().collect(),
        }
    }

    /// `state` is a copy of the state before the first such change in this block.
    fn set_unresponsive(&mut self, state: &State, operator_id: OperatorId, is_unresponsive: bool) {
        if state.rules().defers_volume_visits {
            let marked_ids = Arc::make_mut(&mut self.state.globals.deferred_work.unresponsive_ids);
            let _ = if is_unresponsive { marked_ids.insert(operator_id) } else { marked_ids.remove(&operator_id) };
            self.mark_operator_volumes_dirty(&operator_id);
        } else if is_unresponsive {
            let volumes = state.list_operator_volumes(&operator_id);
            self.replace_statuses(operator_id, volumes, ReplicaStatus::Active, ReplicaStatus::Unresponsive);
        } else {
            let volumes = state.list_unresponsive_volumes(operator_id);
            self.replace_statuses(operator_id, volumes, ReplicaStatus::Unresponsive, ReplicaStatus::Active);
        }
    }

    /// Changes the operator's status in all of `volumes`, or in none if the block has changed too many.
    fn replace_statuses<'a>(
        &mut self,
        operator_id: OperatorId,
        volumes: impl Iterator<Item = &'a Volume>,
        old_status: ReplicaStatus,
        new_status: ReplicaStatus,
    ) {
        if self.has_many_changed_volumes() {
            return;
        }
        self.state.prefetch_volumes(self.state.list_copy_volume_ids(&operator_id));
        for volume in volumes {
            let is_match = |holder: &Replica| (holder.operator_id, holder.status) == (operator_id, old_status);
            if let Some(index) = volume.holders().iter().position(is_match) {
                self.edit_volume(volume.id, |volume| volume.replicas[index].status = new_status);
                self.dirty_volume_ids.insert(volume.id);
            }
        }
    }

    /// Returns whether further operators' failures must wait for the next block.
    pub(super) fn has_many_changed_volumes(&self) -> bool {
        let rules = self.state.rules();
        rules.bounds_block_work
            && !rules.defers_volume_visits
            && self.dirty_volume_ids.len() >= MAX_CHANGED_VOLUMES_PER_BLOCK
    }

    /// Returns whether the operator has left a request unanswered for long enough that a failure is likely.
    pub(crate) fn is_unresponsive(&self, operator: &Operator) -> bool {
        if self.is_version1() {
            return self.is_silent_under_demand(operator);
        }
        operator.has_late_heartbeat(self.parameters, self.state.confirmed_time_ms())
    }

    /// Returns whether the copies of `silent_ids` and of the suspended operators exceed the others' repair windows. A
    /// smaller loss has enough slack, so a single reboot in a large network moves no data.
    pub(crate) fn is_mass_failure(&self, silent_ids: &BTreeSet<OperatorId>) -> bool {
        let (mut failed_bytes, mut survivors) = (0u64, Vec::new());
        for operator in self.state.list_operators() {
            if operator.is_suspended || silent_ids.contains(&operator.id) {
                failed_bytes = failed_bytes.saturating_add(operator.usage.sealed_bytes);
            } else if operator.is_assignable() {
                survivors.push(operator);
            }
        }
        let set = self.state.voters();
        let silent_weight = sum_weights(set.voters.iter().filter(|voter| silent_ids.contains(&voter.operator_id)));
        if self.is_version1() {
            return self.is_version1_mass_failure(silent_weight, failed_bytes, &survivors);
        }
        let windows = survivors.iter().map(|operator| self.compute_repair_window_bytes(operator));
        silent_weight < set.compute_total_weight() / 100 * MAX_SILENT_WEIGHT_PERCENT
            && failed_bytes > windows.fold(0, u64::saturating_add)
    }
}
