//! Replaces the `time` module in unit tests, so that a test can set the clock of its thread.

use std::cell::Cell;

pub use zinvault_client::time::*;

thread_local! {
    static FIXED_TIME_MS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Returns the time of [`set_current_time_ms`], or else that of the system.
pub fn get_current_time_ms() -> u64 {
    FIXED_TIME_MS.get().unwrap_or_else(zinvault_client::time::get_current_time_ms)
}

/// Stops this thread's clock at `time_ms`.
pub fn set_current_time_ms(time_ms: u64) {
    FIXED_TIME_MS.set(Some(time_ms));
}
