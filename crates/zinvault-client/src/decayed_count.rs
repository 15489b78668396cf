//! Measures a recent rate of events.

use std::time::Duration;

use tokio::time::Instant;

/// A count of events, each decayed by its age.
#[derive(Debug, Clone, Copy, Default)]
pub struct DecayedCount(Option<(f64, Instant)>);

impl DecayedCount {
    /// Returns the count for the time constant `period`.
    pub fn get_count(self, period: Duration) -> f64 {
        self.0.map_or(0.0, |(count, time)| count * (-time.elapsed().div_duration_f64(period)).exp())
    }

    /// Counts an event at the current time.
    pub fn add_event(&mut self, period: Duration) {
        self.0 = Some((self.get_count(period) + 1.0, Instant::now()));
    }
}
