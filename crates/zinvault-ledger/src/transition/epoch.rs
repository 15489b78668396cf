//! What changes once per epoch: the voter set and the operators' active capacity.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Transition;
use super::assignment::find_reference_position;
use crate::error::ensure;
use crate::ids::{CHUNK_BYTES, OperatorId};
use crate::operator::{Membership, Operator, OperatorKeys};
use crate::parameters::{PARTS_PER_MILLION, multiply_divide};
use crate::state::State;
use crate::voters::{Voter, VoterSet};

/// Why a network cannot restart without some operators.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestartError {
    #[error("lost operator {operator_id} is not on the ledger")]
    UnknownOperator { operator_id: OperatorId },
    #[error("voter set {set_id} would be empty without the lost operators")]
    NoVoters { set_id: u64 },
}

/// Scales `amount` down by the factor that brings `total` within `budget`. Rounding up lets small amounts finish.
fn limit_share(amount: u64, total: u64, budget: u64) -> u64 {
    amount - multiply_divide(amount, total.saturating_sub(budget), total)
}

impl Transition<'_> {
    /// Fixes the next voter set `confirmation_depth` blocks before the handover, so that it is final when it starts.
    pub(crate) fn prepare_next_epoch(&mut self) {
        if !self.schedule_handover() {
            return;
        }
        self.activate_capacity();
        self.update_online_founders();
        let lapsing_ids = self.select_lapsing_founders();
        let mut voters = self.compute_next_voters(&lapsing_ids);
        if voters.is_empty() {
            voters.clone_from(&self.state.voters().voters);
        }
        self.state.globals.next_voters = Some(Arc::new(VoterSet {
            set_id: self.state.voters().set_id + 1,
            protocol_version: self.state.protocol_version(),
            voters,
        }));
        for operator_id in lapsing_ids {
            self.get_operator_mut(&operator_id).has_founder_weight = false;
        }
    }

    /// Returns whether this block ends the epoch.
    fn schedule_handover(&mut self) -> bool {
        let (now_ms, handover_height) = (self.now_ms(), self.height() + self.parameters.confirmation_depth);
        if self.is_version1() {
            return self.state.handover_height() == Some(handover_height);
        }
        let globals = &mut self.state.globals;
        let is_due = globals.handover_height.is_none() && now_ms >= globals.clock.epoch_end_ms;
        if is_due {
            globals.handover_height = Some(handover_height);
            globals.clock.epoch_end_ms = now_ms.max(globals.clock.epoch_end_ms + self.parameters.epoch_ms);
        }
        is_due
    }

    fn compute_next_voters(&self, lapsing_ids: &[OperatorId]) -> Vec<Voter> {
        let current = self.state.voters();
        let weights: BTreeMap<_, _> = current.voters.iter().map(|voter| (voter.operator_id, voter.weight)).collect();
        let founder_weight = self.parameters.compute_founder_weight();
        let compute_start_and_target = |operator: &Operator| {
            let weight = weights.get(&operator.id).copied().unwrap_or(0);
            let work = if self.is_drained(operator) || self.is_presumed_dead(operator) {
                0
            } else {
                operator.count_work_bytes() / CHUNK_BYTES
            };
            if lapsing_ids.contains(&operator.id) {
                (weight.saturating_sub(founder_weight), work)
            } else {
                (weight, work + if operator.has_founder_weight { founder_weight } else { 0 })
            }
        };
        let mut moves: Vec<_> =
            self.state.list_operators().map(|operator| (operator, compute_start_and_target(operator))).collect();
        moves.sort_unstable_by_key(|(operator, _)| operator.registration_index);
        let total_distance = moves.iter().map(|(_, (start, target))| start.abs_diff(*target)).sum();
        let budget =
            multiply_divide(current.compute_total_weight(), self.parameters.weight_step_ppm, PARTS_PER_MILLION);
        let build_voter = |(operator, (start, target)): (&Operator, (u64, u64))| {
            let step = limit_share(start.abs_diff(target), total_distance, budget.max(1));
            let weight = if target > start { start + step } else { start - step };
            let OperatorKeys { signing_key, vrf_key, .. } = operator.keys;
            (weight > 0).then_some(Voter { operator_id: operator.id, signing_key, vrf_key, weight })
        };
        moves.into_iter().filter_map(build_voter).collect()
    }

    /// Admits declared capacity up to the growth limit. It joins the queue at the median position.
    fn activate_capacity(&mut self) {
        let get_pending_bytes = |operator: &Operator| match operator.membership {
            Membership::Active => operator.profile.capacity_bytes - operator.active_capacity_bytes,
            Membership::Draining | Membership::Unbonding { .. } => 0,
        };
        let operators = || self.state.list_operators();
        let pending_bytes = operators().map(get_pending_bytes).fold(0, u64::saturating_add);
        let active_bytes = operators().map(|operator| operator.active_capacity_bytes).fold(0, u64::saturating_add);
        let budget = multiply_divide(active_bytes, self.parameters.capacity_growth_ppm, PARTS_PER_MILLION);
        let queued = operators().filter(|operator| operator.is_assignable());
        let queue = queued.map(|operator| (operator.queue_position, operator.active_capacity_bytes));
        let reference = find_reference_position(queue.collect());
        for operator_id in self.select_operators(|operator| get_pending_bytes(operator) > 0) {
            let operator = self.get_operator_mut(&operator_id);
            let old_bytes = operator.active_capacity_bytes;
            let added_bytes = limit_share(get_pending_bytes(operator), pending_bytes, budget);
            let new_bytes = old_bytes + added_bytes;
            operator.active_capacity_bytes = new_bytes;
            operator.queue_position = multiply_divide(operator.queue_position, old_bytes, new_bytes)
                + multiply_divide(reference, added_bytes, new_bytes);
        }
    }

    /// Completes [`State::remove_lost_operators`] in the first block after the restart.
    pub(crate) fn retire_lost_operators(&mut self) {
        for operator_id in std::mem::take(&mut self.state.globals.lost_operator_ids) {
            self.suspend_operator(&operator_id);
            self.start_draining(&operator_id);
            let operator = self.get_operator_mut(&operator_id);
            (operator.active_capacity_bytes, operator.has_founder_weight) = (0, false);
        }
    }
}

impl State {
    /// Returns the state from which a network restarts after it has permanently lost its quorum.
    ///
    /// The lost operators leave the current and the next voter set at once. The next block suspends them, starts
    /// their exit and assigns replacements. The result no longer matches the tip's `state_root`, and the tip needs a
    /// new witness proof under the reduced set.
    pub fn remove_lost_operators(&self, lost_ids: &[OperatorId]) -> Result<Self, RestartError> {
        let mut state = self.clone();
        let globals = &mut state.globals;
        for &operator_id in lost_ids {
            ensure!(self.get_operator(&operator_id).is_some(), RestartError::UnknownOperator { operator_id });
            globals.lost_operator_ids.push(operator_id);
        }
        globals.lost_operator_ids.sort_unstable();
        globals.lost_operator_ids.dedup();
        for set in globals.next_voters.iter_mut().chain([&mut globals.voters]).map(Arc::make_mut) {
            set.voters.retain(|voter| !lost_ids.contains(&voter.operator_id));
            ensure!(!set.voters.is_empty(), RestartError::NoVoters { set_id: set.set_id });
        }
        Ok(state)
    }
}
