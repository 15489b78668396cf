//! What false alarms of a failure cost their operator. See `journal/decisions/repair-queues.md`.
//!
//! A *disruption* closes the operator's open volumes or starts repairs, and then ends: a heartbeat after early repair or
//! a suspension has begun, or a report of a full disk. Honest operators cause a few, so each has a budget for them.

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::operator::Operator;

/// The budget, in multiples of `deadline_ms`. One disruption costs at most one.
const BUDGET_DEADLINE_COUNT: u64 = 2;
/// The budget regains one millisecond in this many, which is about two deadlines a day.
const REFILL_FACTOR: u64 = 200;

impl Transition<'_> {
    fn compute_refill_ms(&self, deadline_count: u64) -> u64 {
        self.now_ms() + deadline_count * self.parameters.deadline_ms * REFILL_FACTOR
    }

    /// Returns whether the operator has overdrawn its budget.
    pub(super) fn is_disruptive(&self, operator: &Operator) -> bool {
        operator.disruption_refill_ms > self.compute_refill_ms(BUDGET_DEADLINE_COUNT)
    }

    /// Takes `duration_ms` from the operator's budget. An overdraft costs `demand_deposit` and a probation.
    #[expect(clippy::expect_used, reason = "the fee is limited to the bond")]
    pub(super) fn charge_disruption(&mut self, operator_id: &OperatorId, duration_ms: u64) {
        if !self.state.rules().charges_disruptions {
            return;
        }
        let (now_ms, max_refill_ms) = (self.now_ms(), self.compute_refill_ms(BUDGET_DEADLINE_COUNT + 1));
        let cost_ms = duration_ms.min(self.parameters.deadline_ms) * REFILL_FACTOR;
        let refill_ms = &mut self.get_operator_mut(operator_id).disruption_refill_ms;
        *refill_ms = (now_ms.max(*refill_ms) + cost_ms).min(max_refill_ms);
        if self.is_disruptive(self.get_operator(operator_id)) {
            let fee = self.parameters.demand_deposit.min(self.get_operator(operator_id).bond);
            self.charge_bond(operator_id, fee).expect("the fee is at most the bond");
            self.start_probation(operator_id);
        }
    }

    /// Records that the operator's disk is full, or no longer. A disruptive operator's report lasts for `deadline_ms`.
    pub(super) fn apply_disk_report(
        &mut self,
        operator_id: OperatorId,
        is_full: bool,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let (operator, deadline_ms) = (self.get_operator(&operator_id), self.parameters.deadline_ms);
        let is_current = (operator.status_height..self.height()).contains(&signing_height);
        ensure!(operator.is_disk_full != is_full && is_current, BatchError::Stale);
        let is_recent = self.state.tick() < operator.status_tick + self.parameters.to_ticks(deadline_ms);
        ensure!(is_full || !is_recent || !self.is_disruptive(operator), BatchError::Stale);
        if self.state.rules().bounds_block_work {
            self.dirty_volume_ids.extend(self.state.list_growing_volumes(operator_id).map(|volume| volume.id));
        } else {
            self.mark_operator_volumes_dirty(&operator_id);
        }
        if !is_full && self.state.rules().restores_standbys_after_full_disks {
            self.dirty_volume_ids.extend(self.state.list_standby_volumes(&operator_id).map(|volume| volume.id));
        }
        self.record_status_change(&operator_id).is_disk_full = is_full;
        self.end_weight_retention(&operator_id);
        if is_full {
            self.charge_disruption(&operator_id, deadline_ms);
        }
        Ok(())
    }
}
