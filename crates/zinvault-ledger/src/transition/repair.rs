//! A replacement's way from its assignment to becoming a holder.

use super::Transition;
use super::seals::clear_seal_fault;
use crate::ids::{OperatorId, REPLICA_COUNT};
use crate::operator::Membership;
use crate::outcome::Outcome;
use crate::state::compute_queue_distance;
use crate::state::repair_queue::MAX_STALLED_COUNT;
use crate::volume::{Replica, ReplicaStatus, SuspensionReason, Volume};

impl Transition<'_> {
    /// Adds `operator_id` as a replacement that must finish within `duration_ms`.
    pub(crate) fn add_repairer(&mut self, volume: &mut Volume, operator_id: OperatorId, duration_ms: u64) {
        volume.replicas.push(Replica {
            seal_deadline_ms: Some(self.now_ms().saturating_add(duration_ms)),
            ..Replica::new(operator_id, ReplicaStatus::Repairing, self.height())
        });
        self.outcomes.push(Outcome::RepairAssigned { volume_id: volume.id, operator_id });
    }

    /// Records which replacements have finished and which have stalled. Nothing that they record extends a deadline.
    pub(crate) fn update_repair_deadlines(&mut self, volume: &mut Volume) {
        // After a first stall the sources are as suspect as the replacements.
        let (has_source, is_first_attempt) = (volume.has_repair_source(), volume.count_stalled_repairers() == 0);
        for index in REPLICA_COUNT..volume.replicas.len() {
            let is_finished = volume.is_repair_finished(&volume.replicas[index]);
            let Replica { seal_deadline_ms, fault, .. } = volume.replicas[index];
            let is_new_finish =
                is_finished && (seal_deadline_ms.is_some() || fault == Some(SuspensionReason::MissedSeal));
            if is_new_finish || has_source && seal_deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.now_ms()) {
                self.record_rate_sample(volume, index, is_finished);
            }
            let repairer = &mut volume.replicas[index];
            if is_finished {
                if is_new_finish {
                    let count = &mut self.get_operator_mut(&repairer.operator_id).stalled_repair_count;
                    *count = count.saturating_sub(1);
                }
                clear_seal_fault(repairer, true);
            } else if repairer.seal_deadline_ms.take_if(|deadline_ms| *deadline_ms <= self.now_ms()).is_some() {
                if has_source {
                    repairer.fault = Some(SuspensionReason::MissedSeal);
                    self.get_operator_mut(&repairer.operator_id).stalled_repair_count += u32::from(is_first_attempt);
                } else {
                    repairer.seal_deadline_ms = Some(self.now_ms() + self.parameters.deadline_ms);
                }
            }
        }
    }

    /// A replacement that gives up before its deadline, by a loss report or a full disk, has stalled the repair too.
    pub(crate) fn count_abandoned_repair(&mut self, replica: &Replica) {
        if !self.is_version1() && !replica.is_holder() && replica.seal_deadline_ms.is_some() {
            self.get_operator_mut(&replica.operator_id).stalled_repair_count += 1;
        }
    }

    /// Drops replacements that cannot finish, promotes finished ones, and drops those that are no longer needed.
    pub(crate) fn advance_repairs(&mut self, volume: &mut Volume) {
        let chunk_count = volume.prefix.chunk_count;
        let is_finished = |repairer: &Replica| repairer.attested_chunk_count() >= chunk_count.max(1);
        while let Some(index) = find_repairer(volume, |repairer| self.is_disqualified(repairer, is_finished(repairer)))
        {
            self.count_abandoned_repair(&volume.replicas[index]);
            let reason = self.find_suspension_reason(&volume.replicas[index]);
            if reason == Some(SuspensionReason::MissedAudit) || self.has_lost_repeatedly(&volume.replicas[index]) {
                self.start_probation(&volume.replicas[index].operator_id);
            }
            self.cancel_repair(volume, index);
        }
        // Anyone can keep a demand open, so it must not hold back a promotion.
        let waits_for_answers = self.is_version1();
        let is_ready =
            |it: &Replica| is_finished(it) && it.fault.is_none() && (it.obligations.is_empty() || !waits_for_answers);
        while let Some(holder_index) = self.find_replaceable_holder(volume)
            && let Some(index) = find_repairer(volume, is_ready)
        {
            self.promote_repairer(volume, index, holder_index);
        }
        while let Some(index) = self.find_surplus_repairer(volume) {
            self.revert_queue_position(&volume.replicas[index].operator_id, chunk_count);
            self.cancel_repair(volume, index);
        }
    }

    /// Spares stay until enough replacements have finished. Of the stalled ones, those with the most progress stay,
    /// beside those with checked salvaged copies.
    fn find_surplus_repairer(&self, volume: &Volume) -> Option<usize> {
        let (outgoing_count, indices) = (volume.count_outgoing_holders(), REPLICA_COUNT..volume.replicas.len());
        let has_surplus = volume.repairers().len() > outgoing_count;
        let get_length = |index: &usize| volume.replicas[*index].version.sealed_chunk_count;
        let is_stalled = |index: &usize| volume.replicas[*index].fault.is_some();
        if self.is_version1() {
            indices.min_by_key(get_length).filter(|_| has_surplus)
        } else if volume.count_finished_repairers() >= outgoing_count {
            let is_ready = |index: &usize| volume.is_repair_finished(&volume.replicas[*index]) && !is_stalled(index);
            let indices = indices.filter(|&index| !self.is_drill_copy(volume, &volume.replicas[index]));
            indices.rev().min_by_key(is_ready).filter(|_| has_surplus)
        } else {
            let stalled =
                indices.filter(is_stalled).filter(|it| !volume.has_checked_salvage(&volume.replicas[*it].operator_id));
            stalled.clone().min_by_key(get_length).filter(|_| stalled.count() > MAX_STALLED_COUNT)
        }
    }

    /// Takes back the assignment of a repair that is no longer needed. A coalition could otherwise move all others
    /// ahead in the queue by a minute of silence.
    fn revert_queue_position(&mut self, operator_id: &OperatorId, chunk_count: u64) {
        if self.parameters.early_repair_ms() > 0 {
            let counted_bytes = self.parameters.compute_counted_bytes(chunk_count);
            // The capacity may have been lowered since the assignment, but the bond has not.
            let operator = self.get_operator(operator_id);
            let min_capacity_bytes = if self.is_version1() { 0 } else { operator.active_capacity_bytes };
            let capacity_bytes = self.parameters.compute_max_capacity(operator.bond).max(min_capacity_bytes);
            let distance = compute_queue_distance(counted_bytes, capacity_bytes);
            let operator = self.get_operator_mut(operator_id);
            operator.queue_position = operator.queue_position.saturating_sub(distance);
        }
    }

    fn is_disqualified(&self, repairer: &Replica, is_finished: bool) -> bool {
        let operator = self.get_operator(&repairer.operator_id);
        operator.is_suspended
            || operator.membership != Membership::Active
            || (operator.is_disk_full && !is_finished)
            || repairer.has_overdue_obligation()
            || self.has_lost_repeatedly(repairer)
    }

    /// Sealing does not end this fault of a replacement, so it could never take over.
    fn has_lost_repeatedly(&self, repairer: &Replica) -> bool {
        self.state.rules().ignores_failed_replacements && repairer.fault == Some(SuspensionReason::LostRepeatedly)
    }

    /// Suspended holders go before draining ones, whose copies still count.
    fn find_replaceable_holder(&self, volume: &Volume) -> Option<usize> {
        let has_grace = volume.count_good_copies() >= 2 && !volume.has_waiting_receipts();
        if volume.holders().iter().all(Replica::is_in_good_standing) {
            return (volume.holders().iter()).position(|holder| {
                holder.status == ReplicaStatus::Draining && !self.yields_last_tickets(volume, holder)
            });
        }
        volume.holders().iter().position(|holder| {
            let is_in_grace = holder.find_grace_end_ms(self.parameters).is_some_and(|end_ms| self.now_ms() < end_ms)
                && !self.is_disruptive(self.get_operator(&holder.operator_id));
            !(holder.is_in_good_standing() || has_grace && is_in_grace || self.is_position_reserved(volume, holder))
        })
    }

    fn promote_repairer(&mut self, volume: &mut Volume, repairer_index: usize, holder_index: usize) {
        let repairer = volume.replicas.remove(repairer_index);
        let holder = &mut volume.replicas[holder_index];
        let replaced = std::mem::replace(holder, repairer);
        let (operator_id, replaced_id) = (holder.operator_id, replaced.operator_id);
        if let ReplicaStatus::Suspended { reason, .. } = replaced.status
            && !matches!(reason, SuspensionReason::OperatorSilent | SuspensionReason::Lost)
            && !replaced.is_in_maintenance()
        {
            self.start_probation(&replaced_id);
        }
        holder.status = ReplicaStatus::Active;
        holder.paid_until_ms = self.state.get_expiry_time_ms();
        holder.escrow = self.settle_copy(replaced, volume.expires_at_ms);
        if !self.is_version1() {
            volume.add_former_holder(replaced_id);
        }
        self.outcomes.push(Outcome::RepairCompleted { volume_id: volume.id, operator_id, replaced_id });
        self.require_burial();
    }

    pub(crate) fn cancel_repair(&mut self, volume: &mut Volume, index: usize) {
        let mut repairer = volume.replicas.remove(index);
        volume.remove_salvaged_copy(&repairer.operator_id);
        self.cancel_obligations(&mut repairer);
        self.remember_replaced_version(&repairer);
        self.outcomes.push(Outcome::RepairCancelled { volume_id: volume.id, operator_id: repairer.operator_id });
    }

    pub(crate) fn start_probation(&mut self, operator_id: &OperatorId) {
        let duration_ms = self.parameters.audit_period_ms;
        self.get_operator_mut(operator_id).probation_end_ms = self.now_ms() + duration_ms;
    }
}

/// Finds the index in `volume.replicas` of the first replacement that satisfies `predicate`.
pub(crate) fn find_repairer(volume: &Volume, predicate: impl Fn(&Replica) -> bool) -> Option<usize> {
    volume.repairers().iter().position(predicate).map(|offset| REPLICA_COUNT + offset)
}
