//! How the ledger finds dead operators: a checker requests a heartbeat, and silence ends in a suspension.
//!
//! The answer is one signature, so a partition or a reboot causes no chunk proofs. See `journal/decisions/demand-budgets.md`.

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::operator::{HeartbeatRequest, Operator};
use crate::outcome::Outcome;
use crate::state::State;

/// The least time units between two requests on one operator.
const REQUEST_SPACING_UNITS: u64 = 3;
/// A request costs this fraction of `demand_deposit`.
const REQUEST_FEE_DIVISOR: u64 = 100;

impl State {
    /// Returns whether a request that is signed at `signing_height` obliges the operator to a heartbeat.
    pub fn may_request_heartbeat(&self, operator_id: &OperatorId, signing_height: Height) -> bool {
        let is_superseded = |last: HeartbeatRequest| {
            let spacing_ms = REQUEST_SPACING_UNITS * self.parameters().time_unit_ms;
            last.is_answered && last.height < signing_height && last.time_ms + spacing_ms <= self.ledger_time_ms()
        };
        // An operator without a seal record may not have started its node yet.
        let mut replicas =
            self.list_operator_volumes(operator_id).filter_map(|volume| volume.find_replica(operator_id));
        let operator = self.get_operator(operator_id).filter(|operator| !operator.is_suspended);
        operator.is_some_and(|operator| operator.last_heartbeat_request.is_none_or(is_superseded))
            && replicas.any(|replica| replica.version.sealed_chunk_count > 0)
    }

    /// Finds the ledger time from which the lack of the operator's heartbeat has consequences.
    pub(crate) fn find_heartbeat_deadline_ms(&self, operator_id: &OperatorId) -> Option<u64> {
        let request = self.get_operator(operator_id)?.find_open_heartbeat_request()?;
        Some((request.time_ms + self.parameters().early_repair_ms()).max(self.ledger_time_ms()))
    }
}

impl Transition<'_> {
    /// Skips the operators on which no request is allowed.
    pub(crate) fn apply_heartbeat_requests(
        &mut self,
        sender_id: &OperatorId,
        operator_ids: &[OperatorId],
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let is_allowed = |id: &&OperatorId| *id != sender_id && self.state.may_request_heartbeat(id, signing_height);
        let requested_ids: Vec<_> = operator_ids.iter().filter(is_allowed).collect();
        ensure!(!requested_ids.is_empty(), BatchError::Stale);
        let fee = self.parameters.demand_deposit / REQUEST_FEE_DIVISOR;
        self.charge_bond(sender_id, fee * requested_ids.len() as u64)?;
        requested_ids.into_iter().for_each(|operator_id| self.open_heartbeat_request(sender_id, operator_id));
        Ok(())
    }

    /// Lets the ledger find out whether a reported sealer is silent, which keeps it from new volumes and starts its repair.
    pub(super) fn request_heartbeat_without_fee(&mut self, sender_id: &OperatorId, operator_id: &OperatorId) {
        if self.state.may_request_heartbeat(operator_id, self.height()) {
            self.open_heartbeat_request(sender_id, operator_id);
        }
    }

    fn open_heartbeat_request(&mut self, sender_id: &OperatorId, operator_id: &OperatorId) {
        let request = HeartbeatRequest { height: self.height(), time_ms: self.now_ms(), is_answered: false };
        self.get_operator_mut(operator_id).last_heartbeat_request = Some(request);
        self.outcomes.push(Outcome::HeartbeatRequested { operator_id: *operator_id, requester_id: *sender_id });
        self.require_burial();
    }

    /// Answers a request for a heartbeat, or ends a suspension.
    pub(crate) fn apply_resume(&mut self, operator_id: OperatorId, signing_height: Height) -> Result<(), BatchError> {
        let operator = self.get_operator(&operator_id);
        if let Some(request) = operator.find_open_heartbeat_request() {
            ensure!(signing_height >= request.height, BatchError::Stale);
            let has_started_repairs = self.state.list_unresponsive_volumes(operator_id).next().is_some();
            let is_announced = operator.maintenance.is_some();
            if !is_announced && self.is_unresponsive(operator) && (has_started_repairs || self.is_disruptive(operator))
            {
                self.charge_disruption(&operator_id, self.now_ms() - request.time_ms);
            }
        } else {
            ensure!(operator.is_suspended && signing_height >= operator.status_height, BatchError::Stale);
            match operator.maintenance {
                Some(_) => self.end_maintenance(&operator_id),
                None => self.charge_disruption(&operator_id, self.parameters.deadline_ms),
            }
            self.change_status(&operator_id).is_suspended = false;
            self.outcomes.push(Outcome::OperatorResumed { operator_id });
        }
        if let Some(request) = &mut self.get_operator_mut(&operator_id).last_heartbeat_request {
            request.is_answered = true;
        }
        Ok(())
    }

    /// Other records than a heartbeat do not count, because a producer can include them long after their signer died.
    pub(crate) fn suspend_silent_operators(&mut self) {
        let (parameters, now_ms) = (self.parameters, self.now_ms());
        let is_overdue = |operator: &Operator| {
            let request = operator.find_open_heartbeat_request();
            request.is_some_and(|request| request.time_ms + operator.get_heartbeat_timeout_ms(parameters) <= now_ms)
        };
        for operator_id in self.select_due_operators(is_overdue) {
            if !self.has_many_changed_volumes() {
                self.suspend_operator(&operator_id);
            }
        }
    }
}
