//! In a mass failure, replacements seal while the silent holders' deadlines still run.
//!
//! A holder that returns before its suspension loses nothing. See `journal/repair-deadlines.md`.

use std::collections::BTreeSet;

use super::Transition;
use crate::ids::{OperatorId, REPLICA_COUNT};
use crate::operator::Operator;
use crate::volume::{Replica, ReplicaStatus};
use crate::voters::sum_weights;

/// More silent weight means a partition without a quorum. The limit exceeds a dead tenth plus a third that feigns silence.
const MAX_SILENT_WEIGHT_PERCENT: u64 = 45;
/// Bounds the work of one block. At full size, these volumes occupy all sealers for over `repair_backlog_ms`.
const MAX_CHANGED_VOLUMES_PER_BLOCK: usize = 4_096;

impl Transition<'_> {
    /// Sets [`ReplicaStatus::Unresponsive`] during a mass failure, and clears it for operators that are active again.
    pub(crate) fn update_unresponsive_holders(&mut self) {
        let silent_ids = BTreeSet::from_iter(self.select_operators(|operator| self.is_unresponsive(operator)));
        let is_mass_failure = !silent_ids.is_empty() && self.is_mass_failure(&silent_ids);
        if !is_mass_failure && !self.state.has_unresponsive_holders() {
            return;
        }
        let compute_status = |holder: &Replica| match holder.status {
            ReplicaStatus::Active if is_mass_failure && silent_ids.contains(&holder.operator_id) => {
                ReplicaStatus::Unresponsive
            }
            ReplicaStatus::Unresponsive if !silent_ids.contains(&holder.operator_id) => ReplicaStatus::Active,
            status => status,
        };
        let state = self.state.clone();
        let failed_volumes = silent_ids.iter().flat_map(|operator_id| state.list_operator_volumes(operator_id));
        let mut changed_ids = BTreeSet::new();
        for volume in state
            .list_busy_volumes()
            .chain(state.list_open_volumes().take_while(|_| is_mass_failure))
            .chain(failed_volumes)
        {
            if changed_ids.len() < MAX_CHANGED_VOLUMES_PER_BLOCK
                && volume.holders().iter().any(|holder| compute_status(holder) != holder.status)
                && changed_ids.insert(volume.id)
            {
                let mut volume = volume.clone();
                volume.replicas[..REPLICA_COUNT].iter_mut().for_each(|holder| holder.status = compute_status(holder));
                self.store_volume(volume);
            }
        }
        if is_mass_failure {
            self.unresponsive_ids = silent_ids;
        }
    }

    /// Returns whether the operator has left a request unanswered for long enough that a failure is likely.
    pub(crate) fn is_unresponsive(&self, operator: &Operator) -> bool {
        if self.is_version1() {
            return self.is_silent_under_demand(operator);
        }
        let request = operator.find_open_heartbeat_request();
        request.is_some_and(|it| it.time_ms + self.parameters.early_repair_ms() <= self.state.confirmed_time_ms())
    }

    /// Returns whether the copies of `silent_ids` and of the suspended operators exceed the others' repair windows. A
    /// smaller loss has enough slack, so a single reboot in a large network moves no data.
    fn is_mass_failure(&self, silent_ids: &BTreeSet<OperatorId>) -> bool {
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
