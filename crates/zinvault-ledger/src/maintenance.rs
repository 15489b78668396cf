//! An operator's announced absence, and who may start one. See `journal/decisions/maintenance.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::error::ensure;
use crate::ids::{Height, REPLICA_COUNT};
use crate::operator::Operator;
use crate::parameters::{PARTS_PER_MILLION, Parameters, multiply_divide};
use crate::volume::{Replica, ReplicaStatus, SuspensionReason, Volume};
use crate::voters::compute_quorum_weight;

/// The longest window, in time units: two hours in production.
const MAX_DURATION_UNITS: u64 = 720;
/// A window takes at least this many time units from the budget, since each one closes the operator's open volumes.
const MIN_COST_UNITS: u64 = 180;
const BUDGET_UNITS: u64 = 1_080;
/// The budget regains one millisecond in this many, so all operators together cannot ask for more than the weight limit.
const REFILL_FACTOR: u64 = 50;
const MAX_ABSENT_PPM: u64 = 20_000;
/// The part of the weight whose loss the network can repair in time. Absent operators are part of it.
const MAX_UNAVAILABLE_PPM: u64 = 100_000;
/// A window is cancelled if its handover lasts this multiple of `deadline_ms`, which suffices for a whole repair.
const HANDOVER_DEADLINE_FACTOR: u64 = 5;

/// A maintenance window. It starts with a *handover*, after which the node may stop. Times are in ledger time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Maintenance {
    pub start_height: Height,
    pub start_ms: u64,
    /// Counts from `ready_ms`.
    pub duration_ms: u64,
    /// The end of the handover: no upload depends on the operator, and each of its volumes has two other live copies.
    pub ready_ms: Option<u64>,
    /// The handover does not read the operator's volumes again before this time.
    pub(crate) next_scan_ms: u64,
}

impl Maintenance {
    /// Returns the time at which the window expires. A node that starts after `duration_ms` has `grace_ms` to catch up.
    pub fn get_expiry_ms(&self, parameters: &Parameters) -> u64 {
        match self.ready_ms {
            Some(ready_ms) => ready_ms + self.duration_ms + parameters.grace_ms,
            None => self.start_ms + HANDOVER_DEADLINE_FACTOR * parameters.deadline_ms,
        }
    }

    /// Returns the time from which a block must visit the window.
    pub(crate) fn get_timer_ms(&self, parameters: &Parameters) -> u64 {
        let scan_ms = if self.ready_ms.is_none() { self.next_scan_ms } else { u64::MAX };
        self.get_expiry_ms(parameters).min(scan_ms)
    }
}

/// Why a maintenance window cannot start now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum MaintenanceError {
    #[error("the maintenance lasts {} s, expected 1 to {} s", duration_ms / 1_000, max_duration_ms / 1_000)]
    WrongDuration { duration_ms: u64, max_duration_ms: u64 },
    #[error("the operator is in maintenance already")]
    AlreadyStarted,
    #[error("the operator is suspended or owes a heartbeat, so its node must run first")]
    OperatorSilent,
    #[error("the operator's earlier maintenance has used its budget; this duration is possible in {wait_s} s")]
    BudgetExhausted { wait_s: u64 },
    #[error("operators with {:.2}% of the weight are in maintenance, and the limit is 2%", *absent_ppm as f64 / 1e4)]
    WeightLimit { absent_ppm: u64 },
    #[error("operators with {:.2}% of the weight have failed, and their copies are not repaired yet", *failed_ppm as f64 / 1e4)]
    RepairRunning { failed_ppm: u64 },
    #[error("the other running operators have only {:.2}% of the weight, so receipts would pause", *remaining_ppm as f64 / 1e4)]
    NoQuorum { remaining_ppm: u64 },
}

impl Parameters {
    /// Returns the longest `duration_ms` of a maintenance window.
    pub fn get_max_maintenance_ms(&self) -> u64 {
        MAX_DURATION_UNITS * self.time_unit_ms
    }

    /// Returns the time in which an operator in maintenance must answer a request for a heartbeat. A node that is down
    /// for `deadline_ms` needs the rest to catch up.
    pub fn get_restart_timeout_ms(&self) -> u64 {
        self.deadline_ms * 5 / 4
    }

    /// Computes how far a window of `duration_ms` postpones the time at which its operator's budget is full again.
    pub(crate) fn compute_maintenance_cost_ms(&self, duration_ms: u64) -> u64 {
        duration_ms.max(MIN_COST_UNITS * self.time_unit_ms) * REFILL_FACTOR
    }
}

impl Operator {
    /// Checks that the operator may start a window of `duration_ms` at ledger time `now_ms`. `voters` has every voter's
    /// entry and weight.
    ///
    /// An operator above the weight limit could never start one, so it does not count toward its own limit.
    pub fn check_maintenance<'a>(
        &self,
        duration_ms: u64,
        voters: impl IntoIterator<Item = (&'a Operator, u64)>,
        parameters: &Parameters,
        now_ms: u64,
    ) -> Result<(), MaintenanceError> {
        let max_duration_ms = parameters.get_max_maintenance_ms();
        ensure!(
            (1_000..=max_duration_ms).contains(&duration_ms),
            MaintenanceError::WrongDuration { duration_ms, max_duration_ms }
        );
        ensure!(self.maintenance.is_none(), MaintenanceError::AlreadyStarted);
        let refill_ms = self.maintenance_refill_ms.max(now_ms) + parameters.compute_maintenance_cost_ms(duration_ms);
        let wait_ms = refill_ms.saturating_sub(now_ms + BUDGET_UNITS * parameters.time_unit_ms * REFILL_FACTOR);
        ensure!(wait_ms == 0, MaintenanceError::BudgetExhausted { wait_s: wait_ms.div_ceil(1_000) });
        ensure!(!self.must_resume(), MaintenanceError::OperatorSilent);

        let [mut total, mut own, mut absent, mut failed, mut remaining] = [0; 5];
        for (voter, weight) in voters {
            // The copies that a dead operator has after `audit_period_ms` cannot be repaired.
            let is_in_repair = voter.is_suspended
                && voter.usage.sealed_bytes > 0
                && now_ms < voter.suspension_ms + parameters.audit_period_ms;
            total += weight;
            match voter.maintenance {
                _ if voter.id == self.id => own += weight,
                Some(_) => absent += weight,
                None if voter.has_late_heartbeat(parameters, now_ms) || is_in_repair => failed += weight,
                None if voter.is_suspended => {}
                None => remaining += weight,
            }
        }
        let to_ppm = |weight| multiply_divide(weight, PARTS_PER_MILLION, total);
        let counted = absent + if to_ppm(own) <= MAX_ABSENT_PPM { own } else { 0 };
        ensure!(to_ppm(counted) <= MAX_ABSENT_PPM, MaintenanceError::WeightLimit { absent_ppm: to_ppm(absent) });
        ensure!(
            failed == 0 || to_ppm(failed + absent + own) <= MAX_UNAVAILABLE_PPM,
            MaintenanceError::RepairRunning { failed_ppm: to_ppm(failed) }
        );
        ensure!(
            remaining >= compute_quorum_weight(total),
            MaintenanceError::NoQuorum { remaining_ppm: to_ppm(remaining) }
        );
        Ok(())
    }

    /// Returns the time in which the operator must answer a request for a heartbeat.
    pub(crate) fn get_heartbeat_timeout_ms(&self, parameters: &Parameters) -> u64 {
        if self.maintenance.is_some() { parameters.get_restart_timeout_ms() } else { parameters.deadline_ms }
    }
}

impl Replica {
    pub(crate) fn get_suspension_reason(&self) -> Option<SuspensionReason> {
        let ReplicaStatus::Suspended { reason, .. } = self.status else { return None };
        Some(reason)
    }

    /// Returns whether the copy is suspended only for its operator's maintenance.
    pub fn is_in_maintenance(&self) -> bool {
        matches!(self.get_suspension_reason(), Some(SuspensionReason::Maintenance | SuspensionReason::ReturnAudit))
    }
}

impl Volume {
    /// Lists the *substitutes*: replacements with a checked copy, which count for the holders in maintenance.
    pub fn list_substitutes(&self) -> impl Iterator<Item = &Replica> {
        let finished = self.repairers().iter().filter(|it| it.fault.is_none() && self.is_repair_finished(it));
        finished.take(self.holders().iter().filter(|holder| holder.is_in_maintenance()).count())
    }

    /// Returns whether the holders in good standing and the substitutes are three.
    pub fn has_three_holders_or_substitutes(&self) -> bool {
        let good_count = self.holders().iter().filter(|holder| holder.is_in_good_standing()).count();
        good_count + self.list_substitutes().count() == REPLICA_COUNT
    }

    /// Returns whether the volume's only irregularity is that substitutes count for absent holders.
    pub(crate) fn waits_for_absent_holders(&self) -> bool {
        let count_holders =
            |predicate: fn(&Replica) -> bool| self.holders().iter().filter(|holder| predicate(holder)).count();
        let absent_count = count_holders(|it| it.get_suspension_reason() == Some(SuspensionReason::Maintenance));
        absent_count > 0
            && absent_count + count_holders(|it| it.status == ReplicaStatus::Active) == REPLICA_COUNT
            && self.list_substitutes().count() == absent_count
    }
}
