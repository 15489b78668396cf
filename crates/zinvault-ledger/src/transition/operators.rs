//! An operator's own records, its suspension and exit, and its audit schedule.

use super::Transition;
use crate::balance::BalanceCause;
use crate::error::BatchError;
use crate::ids::{Credits, OperatorId};
use crate::obligation::Demander;
use crate::operator::{Membership, Operator};
use crate::outcome::Outcome;
use crate::records::{OperatorAction, OperatorRecord, Signed};

/// The reporter of fraud gets this fraction of the bond, so that reporting oneself still loses most of it.
const REPORTER_REWARD_DIVISOR: u64 = 10;

impl Transition<'_> {
    pub(crate) fn apply_operator_record(
        &mut self,
        signed: &Signed<OperatorRecord>,
        is_answer_trusted: bool,
    ) -> Result<(), BatchError> {
        let OperatorRecord { operator_id, challenge, ref action } = signed.body;
        self.authenticate_operator(operator_id, signed.signer.key)?;
        let signing_height = self.get_signing_height(challenge)?;
        match *action {
            OperatorAction::DemandAudit(ref demand) => {
                self.apply_demand(Demander::Operator(operator_id), demand, signing_height)?;
            }
            OperatorAction::AnswerAudit(ref answer) => {
                self.apply_answer(operator_id, answer, None, is_answer_trusted)?
            }
            OperatorAction::AnswerWithheldAudit(ref answer) => {
                self.apply_answer(operator_id, &answer.public_part, Some(answer), is_answer_trusted)?;
            }
            OperatorAction::ReportBadChunk(ref report) => self.apply_fraud_report(&operator_id, None, report)?,
            OperatorAction::ReportFraud { version, ref report } => {
                self.apply_fraud_report(&operator_id, Some(version), report)?
            }
            OperatorAction::ReportSilentHolder { volume_id, holder_id } => {
                self.apply_silence_report(operator_id, volume_id, holder_id)?
            }
            OperatorAction::ReportFailedSealer { volume_id, sealer_id, timestamp_ms } => {
                self.apply_failure_report(operator_id, volume_id, sealer_id, timestamp_ms)?
            }
            OperatorAction::ReportLoss { volume_id, replica_root } => {
                self.apply_loss_report(operator_id, volume_id, replica_root, signing_height)?;
            }
            OperatorAction::SignShards { group_hash, digests } => {
                self.apply_shard_signature(&operator_id, group_hash, digests.into())?
            }
            OperatorAction::SignThreeShards { group_hash, digests } => {
                self.apply_shard_signature(&operator_id, group_hash, digests.into())?
            }
            OperatorAction::ReportStandby { volume_id, standby_id } => {
                self.apply_standby_report(operator_id, volume_id, standby_id, signing_height)?
            }
            OperatorAction::RecordSalvage { ref record, ref prefix_proof } => {
                self.apply_salvage_record(operator_id, record, prefix_proof.as_ref(), signing_height)?
            }
            OperatorAction::Resume => self.apply_resume(operator_id, signing_height)?,
            OperatorAction::ReportRateLimit { bytes_per_second } => {
                self.apply_rate_limit(&operator_id, bytes_per_second, signing_height)?
            }
            OperatorAction::EndMaintenance => self.apply_maintenance_end(operator_id, signing_height)?,
            OperatorAction::RequestHeartbeats(ref operator_ids) => {
                self.apply_heartbeat_requests(&operator_id, operator_ids, signing_height)?;
            }
            OperatorAction::ReportLinkDelay { link_delay_ms } => {
                self.state.record_link_delay(operator_id, link_delay_ms, signing_height)?;
            }
            OperatorAction::SetDiskFull(is_full) => self.apply_disk_report(operator_id, is_full, signing_height)?,
        }
        self.record_activity(&operator_id);
        Ok(())
    }

    pub(crate) fn record_activity(&mut self, operator_id: &OperatorId) {
        self.get_operator_mut(operator_id).last_active_ms = self.now_ms();
    }

    /// Returns the operator for a change that affects all its copies.
    pub(crate) fn change_status(&mut self, operator_id: &OperatorId) -> &mut Operator {
        self.mark_operator_volumes_dirty(operator_id);
        self.record_status_change(operator_id)
    }

    /// Returns the operator for a change after which its earlier reports of its status are stale.
    pub(super) fn record_status_change(&mut self, operator_id: &OperatorId) -> &mut Operator {
        let (height, tick) = (self.height(), self.state.tick());
        let operator = self.get_operator_mut(operator_id);
        (operator.status_height, operator.status_tick) = (height, tick);
        operator
    }

    /// Suspends an operator that has missed a deadline, unless it was active in the second half of that deadline.
    pub(crate) fn suspend_if_silent(&mut self, operator_id: &OperatorId) {
        let operator = self.get_operator(operator_id);
        // Anyone can time a demand so that it would shorten a restart in a maintenance window.
        if operator.maintenance.is_none()
            && operator.last_active_ms + self.parameters.deadline_ms() / 2 <= self.now_ms()
        {
            self.suspend_operator(operator_id);
        }
    }

    pub(crate) fn suspend_operator(&mut self, operator_id: &OperatorId) {
        if !self.get_operator(operator_id).is_suspended {
            let suspension_ms = if self.state.rules().defers_volume_visits { self.now_ms() } else { 0 };
            let operator = self.change_status(operator_id);
            (operator.is_suspended, operator.suspension_ms) = (true, suspension_ms);
            self.outcomes.push(Outcome::OperatorSuspended { operator_id: *operator_id });
        }
    }

    /// Returns whether the operator has been suspended for so long that only unrepairable copies are left to it. They give
    /// no weight, because it would come to exceed a third as the other volumes expire.
    pub(crate) fn is_presumed_dead(&self, operator: &Operator) -> bool {
        let end_tick = operator.status_tick + self.parameters.to_ticks(self.parameters.audit_period_ms);
        operator.is_suspended && operator.maintenance.is_none() && !self.is_version1() && self.state.tick() >= end_tick
    }

    pub(crate) fn start_draining(&mut self, operator_id: &OperatorId) {
        self.change_status(operator_id).membership = Membership::Draining;
    }

    /// Takes the bond of an operator whose fraud is proven, and returns the amount.
    pub(crate) fn expel_operator(&mut self, operator_id: &OperatorId, reporter_id: &OperatorId) -> Credits {
        self.start_draining(operator_id);
        let operator = self.get_operator_mut(operator_id);
        (operator.is_expelled, operator.active_capacity_bytes) = (true, 0);
        let bond = std::mem::take(&mut operator.bond);
        let reward = bond / REPORTER_REWARD_DIVISOR;
        self.credit_owner(reporter_id, reward, BalanceCause::FraudReward);
        self.state.globals.producer_pool += bond - reward;
        bond
    }

    /// Runs what is due for each operator.
    pub(crate) fn advance_operators(&mut self) {
        let now_ms = self.now_ms();
        self.advance_handovers();
        for operator_id in self.select_due_operators(|it| it.next_audit_ms <= now_ms && it.maintenance.is_none()) {
            let period_ms = self.parameters.audit_period_ms;
            self.get_operator_mut(&operator_id).next_audit_ms += period_ms;
            self.open_scheduled_audit(&operator_id);
        }
        self.update_refresh_jobs();
        for operator_id in self.select_due_operators(|operator| operator.membership != Membership::Active) {
            self.advance_exit(operator_id);
        }
        // A lapse completes a repair, so the handover that carries it must not wait for idle blocks.
        let may_wait = self.state.is_idle() || now_ms >= self.state.globals.clock.epoch_end_ms;
        if (may_wait || !self.state.rules().bounds_block_work) && !self.select_lapsing_founders().is_empty() {
            self.require_burial();
        }
    }

    pub(crate) fn select_operators(&self, predicate: impl Fn(&Operator) -> bool) -> Vec<OperatorId> {
        self.state.list_operators().filter(|operator| predicate(operator)).map(|operator| operator.id).collect()
    }

    /// Does [`Self::select_operators`] among those of `State::list_due_operator_ids`.
    pub(super) fn select_due_operators(&mut self, predicate: impl Fn(&Operator) -> bool) -> Vec<OperatorId> {
        self.state.list_due_operator_ids().into_iter().filter(|id| predicate(self.get_operator(id))).collect()
    }

    fn advance_exit(&mut self, operator_id: OperatorId) {
        let &Operator { membership, bond, .. } = self.get_operator(&operator_id);
        let mut voter_sets = self.state.next_voters().into_iter().chain(std::iter::once(self.state.voters()));
        let has_duties = self.state.list_operator_volumes(&operator_id).next().is_some()
            || voter_sets.any(|voters| voters.find_voter(&operator_id).is_some());
        match membership {
            Membership::Draining if !has_duties => {
                let release_ms = self.now_ms() + self.parameters.unbonding_ms;
                self.get_operator_mut(&operator_id).membership = Membership::Unbonding { release_ms };
            }
            Membership::Unbonding { release_ms } if release_ms <= self.now_ms() => {
                self.credit_owner(&operator_id, bond, BalanceCause::Bond);
                self.state.operators.remove(operator_id);
                self.outcomes.push(Outcome::OperatorRemoved { operator_id, returned_bond: bond });
            }
            _ => {}
        }
    }
}
