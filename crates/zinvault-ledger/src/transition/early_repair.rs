//! In a mass failure, replacements seal while the silent holders' deadlines still run.
//!
//! A holder that returns before its suspension loses nothing. See `journal/repair-deadlines.md`.

use std::collections::BTreeSet;

use super::Transition;
use super::seals::compute_sealing_ms;
use crate::ids::{OperatorId, REPLICA_COUNT};
use crate::operator::Operator;
use crate::volume::{Replica, ReplicaStatus};
use crate::voters::sum_weights;

/// At most this fraction of the weight becomes unresponsive. Witnesses do not yet protect answers this early, so the
/// producers of a few consecutive blocks could otherwise exclude all other operators from assignment.
const MAX_SILENT_WEIGHT_DIVISOR: u64 = 5;
/// Bounds the work of one block. At full size, these volumes occupy all sealers for over 15 block intervals.
const MAX_CHANGED_VOLUMES_PER_BLOCK: usize = 4_096;

impl Transition<'_> {
    /// Returns whether the operator has recorded nothing in the `early_repair_ms` since a demand on it.
    fn is_unresponsive(&self, operator: &Operator) -> bool {
        let silence_ms = self.parameters.early_repair_ms();
        if silence_ms == 0 || operator.is_suspended || self.now_ms() < operator.last_active_ms + silence_ms {
            return false;
        }
        let demands = self.state.list_obligations(&operator.id).filter(|(_, open)| open.demander.is_some());
        let mut demand_times_ms = demands.map(|(_, demand)| demand.deadline_ms - self.parameters.deadline_ms());
        demand_times_ms.any(|demand_ms| (operator.last_active_ms..=self.now_ms() - silence_ms).contains(&demand_ms))
    }

    /// Sets [`ReplicaStatus::Unresponsive`] during a mass failure, and clears it for operators that are active again.
    pub(crate) fn update_unresponsive_holders(&mut self) {
        let silent_ids = BTreeSet::from_iter(self.select_operators(|operator| self.is_unresponsive(operator)));
        let is_mass_failure = !silent_ids.is_empty() && self.is_mass_failure(&silent_ids);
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

    /// Returns whether the others need more than `repair_backlog_ms` to seal the copies of `silent_ids` and of
    /// the suspended operators. A smaller loss has enough slack, so a single reboot in a large network moves no data.
    fn is_mass_failure(&self, silent_ids: &BTreeSet<OperatorId>) -> bool {
        let set = self.state.voters();
        let silent_weight = sum_weights(set.voters.iter().filter(|voter| silent_ids.contains(&voter.operator_id)));
        if silent_weight > set.compute_total_weight() / MAX_SILENT_WEIGHT_DIVISOR {
            return false;
        }
        let (mut failed_bytes, mut sealing_rate) = (0u64, 0u64);
        for operator in self.state.list_operators() {
            if operator.is_suspended || silent_ids.contains(&operator.id) {
                failed_bytes = failed_bytes.saturating_add(operator.usage.sealed_bytes);
            } else if operator.is_assignable() {
                sealing_rate = sealing_rate.saturating_add(operator.profile.sealing_rate);
            }
        }
        let backlog_limit_ms = self.parameters.repair_backlog_ms;
        sealing_rate > 0 && compute_sealing_ms(failed_bytes, sealing_rate) > backlog_limit_ms
    }
}
