//! The monotonic clock of the client's state machines.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the milliseconds since the first call.
pub(crate) fn read_ms() -> u64 {
    START_TIME.elapsed().as_millis() as u64
}

/// Returns the time until [`read_ms`] reaches `time_ms`.
pub(crate) fn measure_until(time_ms: u64) -> Duration {
    Duration::from_millis(time_ms.saturating_sub(read_ms()))
}
