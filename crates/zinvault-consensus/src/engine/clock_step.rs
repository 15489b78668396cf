//! Delays large forward steps of the system clock.
//!
//! Timestamps only grow, so a final block from the future stops the chain until that time. While a step is pending, the
//! engine continues the earlier time on the monotonic clock.

use zinvault_ledger::ids::Height;

use super::Engine;
use crate::backend::Backend;

/// A step of up to this length applies at once. It is also the longest stall that such a step can cause.
const MAX_IMMEDIATE_STEP_MS: i64 = 120_000;
/// A longer step applies after this many time units, unless a final block confirms it earlier.
const STEP_DELAY_TIME_UNITS: u64 = 360;
/// It also applies after this many time units without a final block although a quorum is connected.
const STALL_TIME_UNITS: u64 = 8;

#[derive(Debug, Clone, Copy)]
pub(super) struct PendingStep {
    pub unix_offset_ms: i64,
    start_ms: u64,
    /// The last final height, and the time since which it has not changed while a quorum was connected.
    stall: (Height, u64),
}

impl<B: Backend> Engine<B> {
    /// Sets the Unix time less the monotonic time, which is zero at the start. Call this when the Unix clock is stepped.
    pub fn set_unix_offset(&mut self, offset_ms: i64) {
        let is_similar = |step: &PendingStep| step.unix_offset_ms.abs_diff(offset_ms) <= MAX_IMMEDIATE_STEP_MS as u64;
        let new_step = PendingStep {
            unix_offset_ms: offset_ms,
            start_ms: self.now_ms,
            stall: (self.finalized_height(), self.now_ms),
        };
        let step = self.pending_step.take().filter(is_similar).unwrap_or(new_step);
        // A return to the time base of the start undoes a backward step.
        if offset_ms.saturating_sub(self.chain.clock.unix_offset_ms.max(0)) > MAX_IMMEDIATE_STEP_MS {
            self.pending_step = Some(PendingStep { unix_offset_ms: offset_ms, ..step });
        } else {
            self.chain.clock.unix_offset_ms = offset_ms;
        }
        self.wake_now();
    }

    /// Applies the pending step once it has lasted, or once the last final block shows that the earlier time is behind.
    /// A stall shows that too, because no block becomes final while a third of the weight is on each time.
    pub(super) fn apply_due_clock_step(&mut self) {
        let Some(mut step) = self.pending_step else { return };
        if step.stall.0 != self.finalized_height() || !self.peers.has_heard_quorum() {
            step.stall = (self.finalized_height(), self.now_ms);
            self.pending_step = Some(step);
        }
        let delay_ms = STEP_DELAY_TIME_UNITS * self.timing.time_unit_ms;
        // A stall may have another cause, so it confirms only a step that would stop the chain no longer than its delay.
        let is_short = step.unix_offset_ms.abs_diff(self.chain.clock.unix_offset_ms) <= delay_ms;
        let max_timestamp_ms = self.chain.clock.get_unix_ms().saturating_add(MAX_IMMEDIATE_STEP_MS as u64 / 2);
        if self.finalized.state.timestamp_ms() > max_timestamp_ms
            || (is_short && self.poll_elapsed(step.stall.1, STALL_TIME_UNITS * self.timing.time_unit_ms))
            || self.poll_elapsed(step.start_ms, delay_ms)
        {
            (self.chain.clock.unix_offset_ms, self.pending_step) = (step.unix_offset_ms, None);
        }
    }
}
