//! A maintenance window from its handover to the audits after it. See `journal/decisions/maintenance.md`.
//!
//! An absent operator is suspended and its copies are repaired like any other's. Only the promotion of their
//! replacements waits, until the window expires or a returning copy fails its audit.

use super::Transition;
use super::assignment::find_weighted_median;
use crate::error::{BatchError, ensure};
use crate::ids::{CHUNK_BYTES, Height, OperatorId, REPLICA_COUNT};
use crate::maintenance::Maintenance;
use crate::obligation::Scan;
use crate::operator::{Membership, Operator};
use crate::parameters::multiply_divide;
use crate::volume::{Replica, ReplicaStatus, SuspensionReason, Volume};

const MIN_LIVE_COPY_COUNT: usize = 2;
/// A handover lasts at least this fraction of the time unit, in which senders learn that its volumes have closed.
const MIN_HANDOVER_DIVISOR: u64 = 2;
/// The audits after a window read as much as a scheduled one, in this multiple of `deadline_ms`.
const RETURN_AUDIT_DEADLINE_FACTOR: u64 = 4;
/// The samples that those audits share by the sizes of their copies. Each has at least one.
const RETURN_SAMPLE_COUNT: u64 = 512;
const MIN_SCANNED_CHUNK_COUNT: u64 = 64;
/// One of those audits has at most this fraction of the hits of a scheduled one.
const RETURN_HIT_DIVISOR: u64 = 8;
/// A substitute gets what the copy earns in this many audit periods, a day in production.
const SUBSTITUTE_FEE_PERIODS: u64 = 24;
/// Absent operators get no early repair if the others can seal their copies in this multiple of `deadline_ms`.
const LATE_REPAIR_DEADLINE_FACTOR: u64 = 2;

impl Transition<'_> {
    pub(super) fn start_maintenance(&mut self, operator_id: OperatorId, duration_ms: u64) -> Result<(), BatchError> {
        let (now_ms, start_height) = (self.now_ms(), self.height());
        let voters = self.state.voters().voters.iter();
        let voters = voters.filter_map(|voter| Some((self.state.get_operator(&voter.operator_id)?, voter.weight)));
        self.get_operator(&operator_id).check_maintenance(duration_ms, voters, self.parameters, now_ms)?;

        let cost_ms = self.parameters.compute_maintenance_cost_ms(duration_ms);
        let operator = self.get_operator_mut(&operator_id);
        operator.maintenance_refill_ms = operator.maintenance_refill_ms.max(now_ms) + cost_ms;
        operator.maintenance =
            Some(Maintenance { start_height, start_ms: now_ms, duration_ms, ready_ms: None, next_scan_ms: now_ms });
        for volume_id in Vec::from_iter(self.state.list_upload_volume_ids(&operator_id)) {
            let Ok(mut volume) = self.load_volume(volume_id) else { continue };
            if volume.is_open() && has_active_copy(&volume, &operator_id) {
                // The price is that of a holder's report, so the closing buys no further draw. A standby pays alone.
                let holder_ids = volume.holder_ids();
                let charged_ids = if holder_ids.contains(&operator_id) { &holder_ids[..] } else { &[operator_id] };
                self.charge_unused_bytes(&volume, charged_ids);
                self.close_volume(&mut volume);
                self.store_volume(volume);
            }
        }
        self.mark_operator_volumes_dirty(&operator_id);
        Ok(())
    }

    /// Ends the window on a record of the owner, or of a node that has seen the window at `signing_height`.
    pub(super) fn apply_maintenance_end(
        &mut self,
        operator_id: OperatorId,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let operator = self.get_operator(&operator_id);
        // Without the window, the copies of a silent operator would be replaced.
        let is_current = operator.maintenance.is_some_and(|window| window.start_height <= signing_height);
        ensure!(is_current && !operator.must_resume(), BatchError::Stale);
        self.end_maintenance(&operator_id);
        Ok(())
    }

    /// Ends the operator's window if it has one, and returns its unused time to the budget.
    pub(super) fn end_maintenance(&mut self, operator_id: &OperatorId) {
        let Some(window) = self.get_operator(operator_id).maintenance else { return };
        let (now_ms, parameters) = (self.now_ms(), self.parameters);
        let used_ms = now_ms - window.ready_ms.unwrap_or(window.start_ms);
        let operator = self.get_operator_mut(operator_id);
        operator.maintenance = None;
        operator.maintenance_refill_ms = operator.maintenance_refill_ms
            + parameters.compute_maintenance_cost_ms(used_ms)
            - parameters.compute_maintenance_cost_ms(window.duration_ms);
        // The audits of the returning copies come first, and all postponed audits become one.
        let delay_ms = u64::from(operator.is_suspended) * RETURN_AUDIT_DEADLINE_FACTOR * parameters.deadline_ms;
        operator.next_audit_ms = operator.next_audit_ms.max(now_ms + delay_ms);
        self.mark_operator_volumes_dirty(operator_id);
        self.require_burial();
    }

    /// Ends the windows that have expired. It runs before the volumes are reconciled.
    pub(super) fn expire_maintenance(&mut self) {
        let (now_ms, parameters) = (self.now_ms(), self.parameters);
        let is_over = |operator: &Operator| {
            let is_leaving = operator.membership != Membership::Active;
            operator.maintenance.is_some_and(|window| is_leaving || window.get_expiry_ms(parameters) <= now_ms)
        };
        self.select_due_operators(is_over).iter().for_each(|operator_id| self.end_maintenance(operator_id));
    }

    /// Ends the handovers that are complete.
    pub(super) fn advance_handovers(&mut self) {
        let (now_ms, time_unit_ms) = (self.now_ms(), self.parameters.time_unit_ms);
        let is_due = |window: Maintenance| window.ready_ms.is_none() && window.next_scan_ms <= now_ms;
        for operator_id in self.select_due_operators(|operator| operator.maintenance.is_some_and(is_due)) {
            self.require_burial();
            let Some(mut window) = self.get_operator(&operator_id).maintenance else { continue };
            if !self.has_unfinished_work(&operator_id, &window) {
                window.ready_ms = self.keeps_live_copies(&operator_id).then_some(now_ms);
                window.next_scan_ms = now_ms + time_unit_ms;
                self.get_operator_mut(&operator_id).maintenance = Some(window);
            }
        }
    }

    /// Others can prolong a repair or a parity group, so the handover waits for those only for `deadline_ms`.
    fn has_unfinished_work(&self, operator_id: &OperatorId, window: &Maintenance) -> bool {
        let (state, age_ms) = (&self.state, self.now_ms() - window.start_ms);
        let is_active = |volume: &Volume| has_active_copy(volume, operator_id);
        let has_background_work = || {
            state.get_repair_bytes(operator_id) > 0
                || state.list_unsealed_volumes(operator_id).any(is_active)
                || state.list_incomplete_standby_volumes(operator_id).any(is_active)
                || state.forming_groups().iter().any(|group| group.find_signer_index(operator_id).is_some())
        };
        age_ms < self.parameters.time_unit_ms / MIN_HANDOVER_DIVISOR
            || state.list_upload_volume_ids(operator_id).filter_map(|id| state.get_volume(id)).any(is_active)
            || state.list_obligations(operator_id).any(|(_, it)| it.height <= window.start_height && !it.is_overdue)
            || age_ms < self.parameters.deadline_ms && has_background_work()
    }

    /// Returns whether each volume in which the operator's copy counts has two live copies on other operators.
    fn keeps_live_copies(&self, operator_id: &OperatorId) -> bool {
        let is_live = |id: &OperatorId| {
            self.state
                .get_operator(id)
                .is_some_and(|it| it.maintenance.is_none() && !it.must_resume() && !it.is_expelled)
        };
        self.state.list_copy_volume_ids(operator_id).filter_map(|id| self.state.peek_volume(id)).all(|volume| {
            let holder_ids = volume.list_good_copies(volume.saved_prefix.chunk_count).map(|it| it.operator_id);
            let finished = volume.repairers().iter().filter(|it| it.fault.is_none() && volume.is_repair_finished(it));
            let standby_ids = volume.list_protecting_standbys().map(|standby| standby.operator_id);
            let mut copy_ids = Vec::from_iter(holder_ids.chain(finished.map(|it| it.operator_id)).chain(standby_ids));
            copy_ids.sort_unstable();
            copy_ids.dedup();
            // Every node has the founding file.
            volume.is_founding()
                || !copy_ids.contains(operator_id)
                || copy_ids.iter().filter(|id| is_live(id)).count() >= MIN_LIVE_COPY_COUNT
        })
    }

    /// Starts a replacement at once where the windows of several holders would leave fewer than two live copies.
    pub(super) fn mark_overlapping_absences(&self, volume: &mut Volume) {
        let has_window = |id: &OperatorId| self.state.get_operator(id).is_some_and(|it| it.maintenance.is_some());
        // Any other holder is live or gets a replacement.
        let is_leaving = |holder: &Replica| holder.status == ReplicaStatus::Active && has_window(&holder.operator_id);
        let staying_count = volume.holders().iter().filter(|holder| !is_leaving(holder)).count();
        if staying_count >= MIN_LIVE_COPY_COUNT || volume.is_founding() || volume.saved_prefix.deal_count == 0 {
            return;
        }
        let is_spare = |id: &OperatorId| !has_window(id) && volume.find_replica(id).is_none();
        let standby_count = volume.list_protecting_standbys().filter(|it| is_spare(&it.operator_id)).count();
        let missing_count = MIN_LIVE_COPY_COUNT.saturating_sub(staying_count + standby_count);
        for holder in volume.replicas[..REPLICA_COUNT].iter_mut().filter(|it| is_leaving(it)).take(missing_count) {
            holder.status = ReplicaStatus::Unresponsive;
        }
    }

    /// Finds the reason for a copy that does not count only because of its operator's current or last window.
    ///
    /// A window excuses no fault, and no obligation from before it.
    pub(super) fn find_absence_reason(&self, replica: &Replica) -> Option<SuspensionReason> {
        let operator = self.get_operator(&replica.operator_id);
        let overdue = || replica.obligations.iter().filter(|obligation| obligation.is_overdue);
        let is_unexcused = |window: Maintenance| overdue().any(|obligation| obligation.height <= window.start_height);
        if !replica.is_holder() || replica.fault.is_some() || operator.maintenance.is_some_and(is_unexcused) {
            return None;
        }
        let audits = || replica.obligations.iter().filter(|obligation| obligation.demander.is_none());
        match replica.get_suspension_reason() {
            _ if operator.maintenance.is_some() && self.is_absent(replica) => Some(SuspensionReason::Maintenance),
            Some(SuspensionReason::Maintenance) => Some(SuspensionReason::Maintenance),
            Some(SuspensionReason::ReturnAudit) if operator.is_suspended => Some(SuspensionReason::Maintenance),
            Some(SuspensionReason::ReturnAudit) => {
                let is_pending = audits().next().is_some() && audits().all(|audit| !audit.is_overdue);
                is_pending.then_some(SuspensionReason::ReturnAudit)
            }
            _ => None,
        }
    }

    fn is_absent(&self, replica: &Replica) -> bool {
        let operator = self.get_operator(&replica.operator_id);
        operator.is_suspended || operator.maintenance.is_some() && replica.has_overdue_obligation()
    }

    /// Returns whether a suspended holder keeps its position. Without a holder in good standing, substitutes take over.
    pub(super) fn is_position_reserved(&self, volume: &Volume, holder: &Replica) -> bool {
        let is_reserved = match holder.get_suspension_reason() {
            Some(SuspensionReason::Maintenance) => self.get_operator(&holder.operator_id).maintenance.is_some(),
            reason => reason == Some(SuspensionReason::ReturnAudit),
        };
        is_reserved && volume.count_good_copies() > 0
    }

    /// Audits the copies whose operator has returned, and pays the substitutes of those that have passed.
    pub(super) fn advance_returns(&mut self, volume: &mut Volume) {
        for index in 0..REPLICA_COUNT {
            let holder = &volume.replicas[index];
            let ReplicaStatus::Suspended { reason, since_ms } = holder.status else { continue };
            match (reason, self.find_suspension_reason(holder)) {
                (SuspensionReason::Maintenance, Some(SuspensionReason::Maintenance)) if !self.is_absent(holder) => {
                    self.open_return_audit(volume, index);
                    volume.replicas[index].status =
                        ReplicaStatus::Suspended { reason: SuspensionReason::ReturnAudit, since_ms };
                }
                (SuspensionReason::ReturnAudit, None) => self.pay_substitute(volume, index),
                _ => {}
            }
        }
    }

    /// Opens an audit with samples from the whole copy and a scan of a part, which only its sealed bytes can answer.
    fn open_return_audit(&mut self, volume: &mut Volume, index: usize) {
        let replica = &mut volume.replicas[index];
        let chunk_count = replica.version.sealed_chunk_count;
        let has_open_audit = replica.obligations.iter().any(|it| it.demander.is_none() && !it.is_overdue);
        if chunk_count == 0 || has_open_audit {
            return;
        }
        let total_count = self.get_operator(&replica.operator_id).usage.reserved_bytes / CHUNK_BYTES;
        let (parameters, seed) = (self.parameters, (self.state.latest_challenge(), replica.operator_id, volume.id));
        let mut random = crate::random::RandomStream::new("return-audit", &seed);
        let sample_count = multiply_divide(RETURN_SAMPLE_COUNT, chunk_count, total_count);
        let samples =
            (0..sample_count.clamp(1, parameters.demand_sample_count)).map(|_| random.draw_below(chunk_count));
        let samples = samples.collect();
        let length = (chunk_count / parameters.audits_per_scan).max(MIN_SCANNED_CHUNK_COUNT).min(chunk_count);
        let start = random.draw_below(chunk_count - length + 1);
        let audited_count = (total_count / parameters.audits_per_scan).max(length * RETURN_HIT_DIVISOR);
        let scan = Scan { is_scheduled: false, ..self.build_scan(start..start + length, audited_count) };
        self.open_obligation(volume.id, replica, samples, Some(scan), None);
        // The demands that were missed in the window get the same time.
        let (deadline_ms, height) =
            (self.now_ms() + RETURN_AUDIT_DEADLINE_FACTOR * parameters.deadline_ms, self.height());
        for obligation in &mut replica.obligations {
            if obligation.demander.map_or(obligation.height == height, |_| obligation.is_overdue) {
                (obligation.deadline_ms, obligation.is_overdue) = (deadline_ms, false);
            }
        }
    }

    /// The fee comes from the bond. From the escrow, it would be paid by whoever holds the copy later.
    fn pay_substitute(&mut self, volume: &Volume, index: usize) {
        let working = volume.repairers().iter().filter(|repairer| repairer.fault.is_none());
        let Some(substitute) = working.take(volume.count_outgoing_holders()).last() else { return };
        let (holder, period_ms) = (&volume.replicas[index], SUBSTITUTE_FEE_PERIODS * self.parameters.audit_period_ms);
        let term_ms = volume.expires_at_ms.saturating_sub(holder.paid_until_ms).max(period_ms);
        let fee = multiply_divide(holder.escrow, period_ms, term_ms).min(self.get_operator(&holder.operator_id).bond);
        self.get_operator_mut(&holder.operator_id).bond -= fee;
        self.update_monthly_earnings(&holder.operator_id, |month| &mut month.fees, fee);
        self.pay_holder(&substitute.operator_id, fee);
    }

    /// Returns whether all `silent` operators are in maintenance, and their repair is in time if it starts only with
    /// their suspension. A restart then seals nothing again.
    pub(super) fn may_postpone_repair(&self, silent: &[&Operator]) -> bool {
        if silent.iter().any(|operator| operator.maintenance.is_none()) {
            return false;
        }
        let is_failed = |it: &&Operator| it.is_suspended || silent.iter().any(|other| other.id == it.id);
        let failed = self.state.list_operators().filter(is_failed);
        let failed_bytes = failed.map(|operator| operator.usage.sealed_bytes).fold(0, u64::saturating_add);
        let survivors = self.state.list_operators().filter(|operator| operator.is_assignable());
        let rates = Vec::from_iter(survivors.map(|it| (it.get_counted_sealing_rate(), it.active_capacity_bytes)));
        let median_rate = find_weighted_median(rates.clone(), 1);
        let total_rate = rates.iter().map(|&(rate, _)| rate.min(median_rate)).fold(0, u64::saturating_add);
        failed_bytes <= multiply_divide(total_rate, LATE_REPAIR_DEADLINE_FACTOR * self.parameters.deadline_ms, 1_000)
    }
}

/// Returns whether the operator is a holder or an active standby.
fn has_active_copy(volume: &Volume, operator_id: &OperatorId) -> bool {
    volume.holder_ids().contains(operator_id) || volume.find_standby(operator_id).is_some_and(|it| it.covers(0))
}
