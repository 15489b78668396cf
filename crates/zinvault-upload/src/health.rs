//! What a client remembers of nodes' failures and latencies.

const MIN_BACKOFF_MS: u64 = 500;
const MAX_BACKOFF_MS: u64 = 15_000;

/// While a node backs off, it is tried only after all others.
#[derive(Debug, Clone, Copy, Default)]
pub struct NodeHealth {
    backoff_start_ms: u64,
    /// 0 after a success.
    backoff_ms: u64,
}

impl NodeHealth {
    /// Returns whether the node failed recently.
    pub fn is_backing_off(&self, now_ms: u64) -> bool {
        now_ms.saturating_sub(self.backoff_start_ms) < self.backoff_ms
    }

    /// Restarts the back-off of a node that has failed, so that one request probes it and the others keep avoiding it.
    pub fn record_attempt(&mut self, now_ms: u64) {
        self.backoff_start_ms = now_ms;
    }

    /// Ends the back-off.
    pub fn record_success(&mut self) {
        self.backoff_ms = 0;
    }

    /// Starts or doubles the back-off.
    pub fn record_failure(&mut self, now_ms: u64) {
        self.backoff_start_ms = now_ms;
        self.backoff_ms = self.backoff_ms.saturating_mul(2).clamp(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    }
}

/// The smoothed latency of one kind of request.
#[derive(Debug, Clone, Copy, Default)]
pub struct LatencyEstimate {
    /// Eight times the latency, which keeps the precision of small values.
    scaled_latency_ms: u64,
}

impl LatencyEstimate {
    /// Adds the latency of a successful request, with a weight of one eighth.
    pub fn record_latency(&mut self, latency_ms: u64) {
        let scaled_ms = self.scaled_latency_ms;
        self.scaled_latency_ms = scaled_ms.saturating_sub(scaled_ms / 8).saturating_add(latency_ms);
    }

    /// Returns how long to wait for a node before asking another: three times the latency.
    pub fn get_hedge_delay_ms(&self) -> u64 {
        self.scaled_latency_ms.saturating_mul(3) / 8
    }
}

/// The mean and the mean deviation of the time to an acknowledgement, smoothed as TCP does for its round trip.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct AcknowledgementTimes {
    sample_count: u32,
    mean_ms: u64,
    deviation_ms: u64,
}

impl AcknowledgementTimes {
    /// Fewer samples say little about the other entry holders.
    const MIN_SAMPLE_COUNT: u32 = 8;

    pub fn record_duration(&mut self, duration_ms: u64) {
        if self.sample_count == 0 {
            (self.mean_ms, self.deviation_ms) = (duration_ms, duration_ms / 2);
        }
        self.sample_count = self.sample_count.saturating_add(1);
        self.deviation_ms =
            self.deviation_ms.saturating_mul(7).saturating_add(self.mean_ms.abs_diff(duration_ms)).div_ceil(8);
        self.mean_ms = self.mean_ms.saturating_mul(7).saturating_add(duration_ms).div_ceil(8);
    }

    /// Returns the time after which a transfer is overdue whose bytes may need `transmission_ms`, if that is known.
    pub fn find_timeout_ms(&self, transmission_ms: u64) -> Option<u64> {
        let margin_ms = self.deviation_ms.saturating_mul(4).max(self.mean_ms).max(transmission_ms);
        (self.sample_count >= Self::MIN_SAMPLE_COUNT).then_some(self.mean_ms.saturating_add(margin_ms))
    }
}
