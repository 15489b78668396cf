//! Handles steps of the system clock.
//!
//! Timestamps only grow, so a final block from the future makes all later ones wrong until that time. A large forward
//! step is therefore pending at first, and the engine continues the earlier time on the monotonic clock. If such a block
//! is final all the same, the engine continues its time more slowly.

use zinvault_ledger::ids::Height;

use super::Engine;
use super::clock::Slew;
use crate::backend::Backend;

/// A step of up to this length applies at once.
const MAX_IMMEDIATE_STEP_MS: i64 = 120_000;
/// A longer step applies after this many time units, unless a final block confirms it earlier.
const STEP_DELAY_TIME_UNITS: u64 = 360;
/// It also applies after this many time units without a final block although a quorum is connected.
const STALL_TIME_UNITS: u64 = 8;
/// The slewed time stops this many idle intervals after the last final block.
const MAX_SLEW_ADVANCE_INTERVALS: u64 = 12;

#[derive(Debug, Clone, Copy)]
pub(super) struct PendingStep {
    pub unix_offset_ms: i64,
    start_ms: u64,
    /// The last final height, and the time since which it has not changed while a quorum was connected.
    stall: (Height, u64),
    /// Whether the network was on this node's time before the step.
    was_time_confirmed: bool,
}

impl<B: Backend> Engine<B> {
    /// Sets the Unix time less the monotonic time, which is zero at the start. Call this when the Unix clock is stepped.
    pub fn set_unix_offset(&mut self, offset_ms: i64) {
        let is_similar = |step: &PendingStep| step.unix_offset_ms.abs_diff(offset_ms) <= MAX_IMMEDIATE_STEP_MS as u64;
        let new_step = PendingStep {
            unix_offset_ms: offset_ms,
            start_ms: self.now_ms,
            stall: (self.finalized_height(), self.now_ms),
            was_time_confirmed: self.is_time_confirmed(),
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

    /// Returns whether this process has finalized a new block, and knows of no block that is far ahead of its clock.
    fn is_time_confirmed(&self) -> bool {
        let witnessed = self.pending_blocks.values().filter(|pending| pending.witness.is_some());
        let mut timestamps_ms = witnessed.map(|it| it.timestamp_ms()).chain(self.chain.tree.list_timestamps_ms());
        self.diagnosis.has_clock_sample() && !timestamps_ms.any(|timestamp_ms| self.is_far_ahead(timestamp_ms))
    }

    fn is_far_ahead(&self, timestamp_ms: u64) -> bool {
        timestamp_ms > self.chain.clock.get_system_ms().saturating_add(MAX_IMMEDIATE_STEP_MS as u64 / 2)
    }

    /// Slews the clock from the last final block while that is ahead of the system clock. Every node starts again at the
    /// arrival of each final block, which keeps their clocks together.
    pub(super) fn update_clock_slew(&mut self) {
        let (root, clock) = (self.chain.tree.root(), &mut self.chain.clock);
        let (timestamp_ms, tolerance_ms) = (root.state().timestamp_ms(), self.timing.clock_tolerance_ms);
        // A network waits for the time of its genesis document.
        if root.block().height == 0 || clock.slew.is_some_and(|slew| slew.timestamp_ms == timestamp_ms) {
            return;
        }
        // Without the tolerance, slightly postdated blocks could move the time ahead step by step.
        let min_lead_ms = if clock.slew.is_some() { 0 } else { tolerance_ms };
        let arrival_ms = root.gossip_arrival_ms.into_iter().chain(root.extendable_since_ms).min();
        clock.slew = (timestamp_ms > clock.get_system_ms().saturating_add(min_lead_ms)).then(|| Slew {
            start_ms: arrival_ms.unwrap_or(self.now_ms).max(self.now_ms.saturating_sub(tolerance_ms)),
            timestamp_ms,
            max_advance_ms: MAX_SLEW_ADVANCE_INTERVALS * self.timing.idle_interval_ms,
        });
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
        // A stall may have another cause, so it moves a confirmed time by no more than the delay.
        let is_short = step.unix_offset_ms.abs_diff(self.chain.clock.unix_offset_ms) <= delay_ms;
        if self.is_far_ahead(self.finalized.state.timestamp_ms())
            || ((is_short || !step.was_time_confirmed)
                && self.poll_elapsed(step.stall.1, STALL_TIME_UNITS * self.timing.time_unit_ms))
            || self.poll_elapsed(step.start_ms, delay_ms)
        {
            (self.chain.clock.unix_offset_ms, self.pending_step) = (step.unix_offset_ms, None);
        }
    }
}
