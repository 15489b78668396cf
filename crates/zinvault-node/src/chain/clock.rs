//! The engine's monotonic clock, and the detection of steps of the Unix clock.

use std::time::Instant;

use zinvault_wire::time::get_current_time_ms;

/// A smaller change of the offset is rounding, or the time between the readings of the two clocks.
const MIN_STEP_MS: u64 = 10;

/// A monotonic clock that starts at the Unix time.
pub(super) struct EngineClock {
    started_at: Instant,
    start_ms: u64,
    unix_offset_ms: i64,
}

impl EngineClock {
    pub fn start() -> Self {
        Self { started_at: Instant::now(), start_ms: get_current_time_ms(), unix_offset_ms: 0 }
    }

    pub fn read_ms(&self) -> u64 {
        self.start_ms + self.started_at.elapsed().as_millis() as u64
    }

    /// Returns the Unix time less the monotonic time, if that has changed since it was last returned.
    pub fn poll_unix_offset(&mut self) -> Option<i64> {
        let offset_ms = get_current_time_ms().wrapping_sub(self.read_ms()) as i64;
        (offset_ms.abs_diff(self.unix_offset_ms) >= MIN_STEP_MS).then(|| {
            self.unix_offset_ms = offset_ms;
            offset_ms
        })
    }
}
