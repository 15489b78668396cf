//! The measured sealing rate, which limits admission.

use zinvault_ledger::parameters::Parameters;

use crate::admission::get_admission_window_ms;

/// Tracks the rate at which a node really seals uploads, which load on its machine may push below the declared one.
#[derive(Debug, Clone)]
pub struct RateEstimator {
    window_ms: u64,
    min_rate: u64,
    rate_limit: u64,
}

impl RateEstimator {
    /// Starts without a limit.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            window_ms: get_admission_window_ms(parameters),
            min_rate: parameters.min_sealing_rate,
            rate_limit: u64::MAX,
        }
    }

    /// Records that one block's uploads of `sealed_bytes` took `duration_ms`, and returns the limit in bytes a second.
    pub fn record_block(&mut self, sealed_bytes: u64, duration_ms: u64, declared_rate: u64) -> u64 {
        let rate = self.rate_limit.min(declared_rate);
        let measured_rate = sealed_bytes.saturating_mul(1000).checked_div(duration_ms.max(1)).unwrap_or(0);
        // Sealing even a single chunk may be late after a disk stall, which says nothing about the load.
        let is_overloaded =
            duration_ms > self.window_ms && sealed_bytes > (self.min_rate / 1000).saturating_mul(self.window_ms);
        let next_rate = if is_overloaded { rate / 2 } else { rate.saturating_add(rate / 16) };
        self.rate_limit = next_rate.max(measured_rate).max(self.min_rate);
        self.rate_limit
    }
}
