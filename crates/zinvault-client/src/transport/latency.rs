//! The measured round-trip time to one node.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const UNMEASURED: u64 = u64::MAX;
/// A sample above the estimate raises it by this fraction of the difference.
const INCREASE_DIVISOR: u64 = 8;

/// An estimate that follows a lower sample at once and higher ones gradually.
///
/// A new connection, a queue or a slow query only adds to a sample, so one high sample says little about the node.
#[derive(Debug)]
pub(crate) struct RoundTrip {
    estimate_us: AtomicU64,
    min_us: AtomicU64,
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self { estimate_us: UNMEASURED.into(), min_us: UNMEASURED.into() }
    }
}

fn load_duration(microseconds: &AtomicU64) -> Option<Duration> {
    Some(microseconds.load(Ordering::Relaxed)).filter(|value| *value != UNMEASURED).map(Duration::from_micros)
}

impl RoundTrip {
    /// Adds the time from a request to its response's headers.
    pub fn record_sample(&self, sample: Duration) {
        let sample_us = sample.as_micros() as u64;
        self.min_us.fetch_min(sample_us, Ordering::Relaxed);
        // A concurrent sample may be lost, which changes little.
        let estimate_us = self.estimate_us.load(Ordering::Relaxed).min(sample_us);
        self.estimate_us.store(estimate_us + (sample_us - estimate_us) / INCREASE_DIVISOR, Ordering::Relaxed);
    }

    /// Returns the estimate, or `None` before the first sample.
    pub fn get_estimate(&self) -> Option<Duration> {
        load_duration(&self.estimate_us)
    }

    /// Returns the lowest sample, which includes the least time in queues.
    pub fn get_minimum(&self) -> Option<Duration> {
        load_duration(&self.min_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_falls_at_once_and_rises_gradually() {
        let round_trip = RoundTrip::default();
        assert_eq!(round_trip.get_estimate(), None);
        for (sample_ms, expected_ms) in [(200, 200), (100, 100), (900, 200), (1000, 300), (120, 120)] {
            round_trip.record_sample(Duration::from_millis(sample_ms));
            assert_eq!(round_trip.get_estimate(), Some(Duration::from_millis(expected_ms)));
        }
        assert_eq!(round_trip.get_minimum(), Some(Duration::from_millis(100)));
    }
}
