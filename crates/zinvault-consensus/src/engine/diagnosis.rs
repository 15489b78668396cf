//! Detects faults of the node's own setup, which would otherwise look like faults of the network.

use std::collections::VecDeque;

use super::Engine;
use crate::backend::Backend;
use crate::view::NodeFault;

/// The number of samples in a row that must disagree with the local clock.
const CLOCK_SAMPLE_COUNT: usize = 4;
/// A vote of another process is reported for this many time units.
const DUPLICATE_KEY_TIME_UNITS: u64 = 12;

#[derive(Debug, Default)]
pub(super) struct Diagnosis {
    /// For the latest final blocks that gossip brought, the monotonic time of arrival less the timestamp.
    arrival_offsets_ms: VecDeque<i64>,
    /// When the first block of the newest sample arrived.
    sample_start_ms: u64,
    /// When a status last arrived, or the first peer connected.
    pub last_status_ms: u64,
}

impl Diagnosis {
    /// The blocks of one time unit make one sample, because a node that was paused gets many late ones at once.
    pub fn record_final_block(&mut self, timestamp_ms: u64, arrival_ms: u64, time_unit_ms: u64) {
        let offset_ms = arrival_ms.wrapping_sub(timestamp_ms) as i64;
        if let Some(newest_ms) = self.arrival_offsets_ms.front_mut()
            && arrival_ms < self.sample_start_ms + time_unit_ms
        {
            *newest_ms = offset_ms.min(*newest_ms);
            return;
        }
        self.sample_start_ms = arrival_ms;
        self.arrival_offsets_ms.push_front(offset_ms);
        self.arrival_offsets_ms.truncate(CLOCK_SAMPLE_COUNT);
    }
}

impl<B: Backend> Engine<B> {
    pub(super) fn find_fault(&self) -> Option<NodeFault> {
        let report_ms = DUPLICATE_KEY_TIME_UNITS * self.timing.time_unit_ms;
        if self.finality.get_foreign_vote_ms().is_some_and(|vote_ms| self.now_ms < vote_ms + report_ms) {
            return Some(NodeFault::DuplicateKey);
        }
        if !self.peers.by_id.is_empty() && self.now_ms > self.diagnosis.last_status_ms + self.timing.download_timeout_ms
        {
            return Some(NodeFault::NoReplies);
        }
        if let Some(step) = self.pending_step {
            let seconds = step.unix_offset_ms.abs_diff(self.chain.clock.unix_offset_ms) / 1000;
            return Some(NodeFault::ClockAhead { seconds });
        }
        let samples = Some(&self.diagnosis.arrival_offsets_ms).filter(|samples| samples.len() == CLOCK_SAMPLE_COUNT)?;
        let leads_ms = samples.iter().map(|offset_ms| offset_ms.saturating_add(self.chain.clock.unix_offset_ms));
        let lead_ms = leads_ms.min_by_key(|lead_ms| lead_ms.unsigned_abs())?;
        let seconds = lead_ms.unsigned_abs() / 1000;
        let fault = if lead_ms > 0 { NodeFault::ClockAhead { seconds } } else { NodeFault::ClockBehind { seconds } };
        (lead_ms.unsigned_abs() > self.timing.clock_tolerance_ms).then_some(fault)
    }
}
