//! Detects faults of the node's own setup, which would otherwise look like faults of the network.

use std::collections::VecDeque;

use super::Engine;
use crate::backend::Backend;
use crate::view::NodeFault;

/// The number of samples in a row that must disagree with the local clock.
const CLOCK_SAMPLE_COUNT: usize = 4;
/// A vote of another process is reported for this many time units.
const DUPLICATE_KEY_TIME_UNITS: u64 = 12;

#[derive(Debug)]
struct ClockSample {
    /// When the first block of the sample arrived.
    start_ms: u64,
    /// The monotonic time of arrival less the timestamp.
    offset_ms: i64,
}

#[derive(Debug, Default)]
pub(super) struct Diagnosis {
    /// For the latest final blocks that gossip brought, newest first.
    clock_samples: VecDeque<ClockSample>,
    /// When a status last arrived, or the first peer connected.
    pub last_status_ms: u64,
}

impl Diagnosis {
    /// The blocks of one time unit make one sample, because a node that was paused gets many late ones at once.
    pub fn record_final_block(&mut self, timestamp_ms: u64, arrival_ms: u64, time_unit_ms: u64) {
        let offset_ms = arrival_ms.wrapping_sub(timestamp_ms) as i64;
        if let Some(newest) = self.clock_samples.front_mut()
            && arrival_ms < newest.start_ms + time_unit_ms
        {
            newest.offset_ms = offset_ms.min(newest.offset_ms);
            return;
        }
        self.clock_samples.push_front(ClockSample { start_ms: arrival_ms, offset_ms });
        self.clock_samples.truncate(CLOCK_SAMPLE_COUNT);
    }

    pub fn has_clock_sample(&self) -> bool {
        !self.clock_samples.is_empty()
    }

    /// Returns whether the timestamps lose over an eighth of the time, as they do while the whole network slews.
    fn is_chain_slewing(&self) -> bool {
        self.clock_samples.front().zip(self.clock_samples.back()).is_some_and(|(newest, oldest)| {
            newest.offset_ms.saturating_sub(oldest.offset_ms) > (newest.start_ms - oldest.start_ms) as i64 / 8
        })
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
        let samples = Some(&self.diagnosis.clock_samples).filter(|samples| samples.len() == CLOCK_SAMPLE_COUNT)?;
        let leads_ms = samples.iter().map(|it| it.offset_ms.saturating_add(self.chain.clock.unix_offset_ms));
        let lead_ms = leads_ms.min_by_key(|lead_ms| lead_ms.unsigned_abs())?;
        let seconds = lead_ms.unsigned_abs() / 1000;
        let fault = if lead_ms > 0 { NodeFault::ClockAhead { seconds } } else { NodeFault::ClockBehind { seconds } };
        let is_chain_ahead = lead_ms < 0 && self.diagnosis.is_chain_slewing();
        (lead_ms.unsigned_abs() > self.timing.clock_tolerance_ms && !is_chain_ahead).then_some(fault)
    }
}
