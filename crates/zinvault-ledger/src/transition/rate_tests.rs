//! Tests an operator's declared sealing rate with the repairs that the ledger assigns after another operator's failure or
//! exit, or as a drill. Nobody chooses those volumes or their sources. See `journal/decisions/repair-capacity.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MAX_CONCURRENT_REPAIRS, Transition};
use crate::ids::{CHUNK_BYTES, OperatorId};
use crate::operator::{Membership, Operator};
use crate::parameters::multiply_divide;
use crate::volume::{Replica, ReplicaStatus, Volume};

/// A result needs this many finished or missed repairs of at least half a volume, so one slow source cannot decide it.
pub(super) const MIN_REPAIR_COUNT: u32 = MAX_CONCURRENT_REPAIRS as u32;
/// A shorter test mostly measures round trips, and cannot lower a rate.
pub(super) const MIN_FAILING_DURATION_MS: u64 = 10_000;
/// The part of a test that goes to the first request and the last record.
const LATENCY_ALLOWANCE_MS: u64 = 2_000;

/// The repairs that an operator has got since it last had none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RateTest {
    /// In ledger time.
    start_ms: u64,
    finished_bytes: u64,
    finished_count: u32,
    missed_count: u32,
    /// The highest mean rate since `start_ms` at any finish. Repairs that their sources delay do not lower it.
    best_rate: u64,
}

impl RateTest {
    fn compute_rate(&self, byte_count: u64, end_ms: u64) -> u64 {
        let duration_ms = end_ms.saturating_sub(self.start_ms);
        multiply_divide(byte_count, 1_000, duration_ms - LATENCY_ALLOWANCE_MS.min(duration_ms / 2))
    }
}

impl Operator {
    /// Returns the sealing rate that counts for the archive's limit: the declared one, unless a test has shown less.
    pub fn get_counted_sealing_rate(&self) -> u64 {
        self.tested_sealing_rate.unwrap_or(u64::MAX).min(self.get_sealing_rate())
    }
}

impl Transition<'_> {
    /// Starts or continues the operator's test before it is assigned a repair of `volume`. A repair that single holders
    /// can cause, with a loss report or by serving nothing, ends the test instead.
    pub(super) fn prepare_rate_test(&mut self, volume: &Volume, operator_id: &OperatorId) {
        if !self.state.rules().limits_archive_size {
            return;
        }
        let has_lost_operator = |holder: &Replica| {
            let operator = self.get_operator(&holder.operator_id);
            holder.status == ReplicaStatus::Unresponsive
                || operator.is_suspended
                || operator.membership != Membership::Active
        };
        let is_fair = volume.holders().iter().any(has_lost_operator)
            && volume.repairers().len() < volume.count_outgoing_holders()
            && volume.has_live_source();
        if !is_fair {
            self.get_operator_mut(operator_id).rate_test = None;
        } else if self.state.get_repair_bytes(operator_id) == 0 {
            self.start_rate_test(operator_id);
        }
    }

    pub(super) fn start_rate_test(&mut self, operator_id: &OperatorId) {
        self.get_operator_mut(operator_id).rate_test =
            Some(RateTest { start_ms: self.now_ms(), ..RateTest::default() });
    }

    /// Counts a repair whose copy has been checked, or that has missed its deadline.
    pub(super) fn record_rate_sample(&mut self, volume: &Volume, index: usize, is_finished: bool) {
        let (repairer, parameters) = (&volume.replicas[index], self.parameters);
        let operator = self.get_operator(&repairer.operator_id);
        // A standby's copy was sealed before the test.
        let Some(mut test) = operator.rate_test.filter(|_| volume.find_standby(&operator.id).is_none()) else { return };
        let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
        let repair_count = u32::from(2 * byte_count >= parameters.volume_bytes);
        // The holders decide how long their attestations take, so the test ends at the record.
        let end_ms = repairer.unsettled.as_ref().filter(|_| is_finished).map_or(self.now_ms(), |it| it.recorded_ms);
        let rate = if is_finished {
            test.finished_bytes += byte_count;
            test.finished_count += repair_count;
            test.best_rate = test.best_rate.max(test.compute_rate(test.finished_bytes, end_ms));
            (test.finished_count >= MIN_REPAIR_COUNT).then_some(test.best_rate)
        } else {
            // At most, the node has nearly finished the repairs that it runs at one time.
            let max_bytes = test.finished_bytes + MAX_CONCURRENT_REPAIRS as u64 * parameters.volume_bytes;
            test.missed_count += repair_count;
            let has_failed = test.missed_count >= MIN_REPAIR_COUNT && test.finished_count < MIN_REPAIR_COUNT;
            has_failed.then(|| test.best_rate.max(test.compute_rate(max_bytes, end_ms)))
        };
        let is_conclusive = |rate: &u64| {
            end_ms >= test.start_ms + MIN_FAILING_DURATION_MS || *rate >= operator.get_counted_sealing_rate()
        };
        let tested_rate = rate.filter(is_conclusive).map(|rate| rate.max(parameters.min_sealing_rate));
        let operator = self.get_operator_mut(&repairer.operator_id);
        (operator.rate_test, operator.tested_sealing_rate) = (Some(test), tested_rate.or(operator.tested_sealing_rate));
    }
}
