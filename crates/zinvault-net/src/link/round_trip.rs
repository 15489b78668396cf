//! Measures a link's round trip, and detects queues on its path, with pings on the control stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The estimate is the least sample of this many periods, so that a queue or a busy CPU does not raise it.
const PERIOD_COUNT: usize = 4;
/// A sample shows a queue if it exceeds the estimate by this and by a third.
const MAX_JITTER: Duration = Duration::from_millis(10);

pub(super) struct RoundTripMeter {
    period: Duration,
    /// The nonce and send time of the unanswered ping.
    open_ping: Option<(u64, Instant)>,
    /// The start of each recent period, newest first, with its least sample.
    periods: VecDeque<(Instant, Duration)>,
    last_sample: Duration,
}

impl RoundTripMeter {
    pub fn new(period: Duration) -> Self {
        Self { period, open_ping: None, periods: VecDeque::new(), last_sample: Duration::ZERO }
    }

    /// Returns whether the last period has ended.
    pub fn is_ping_due(&self, now: Instant) -> bool {
        self.periods.front().is_none_or(|&(start, _)| now - start >= self.period)
    }

    /// Returns the nonce of a new ping, unless one is unanswered.
    ///
    /// The nonce is random, so a peer cannot answer early and appear closer than it is.
    pub fn start_ping(&mut self, now: Instant) -> Option<u64> {
        self.open_ping.is_none().then(|| self.open_ping.insert((rand::random(), now)).0)
    }

    /// Returns whether the path has a queue, or `None` for a wrong `nonce`. One late sample may be a lost packet, so
    /// it takes two in a row.
    pub fn record_pong(&mut self, now: Instant, nonce: u64) -> Option<bool> {
        let (_, sent_at) = self.open_ping.take_if(|(expected_nonce, _)| *expected_nonce == nonce)?;
        let sample = now - sent_at;
        if self.is_ping_due(sent_at) {
            self.periods.push_front((sent_at, sample));
            self.periods.truncate(PERIOD_COUNT);
        }
        self.periods[0].1 = self.periods[0].1.min(sample);
        let previous_sample = std::mem::replace(&mut self.last_sample, sample);
        Some(sample.min(previous_sample) > self.get_round_trip()? * 4 / 3 + MAX_JITTER)
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.periods.iter().map(|&(_, sample)| sample).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate in milliseconds and the verdict on a queue after each sample. Pings are 1 s apart.
    fn record_samples<const N: usize>(period: Duration, samples_ms: [u64; N]) -> [(u128, bool); N] {
        let (mut meter, mut now) = (RoundTripMeter::new(period), Instant::now());
        samples_ms.map(|sample_ms| {
            let nonce = meter.start_ping(now).unwrap();
            assert_eq!((meter.record_pong(now, !nonce), meter.start_ping(now)), (None, None));
            let has_queue = meter.record_pong(now + Duration::from_millis(sample_ms), nonce).unwrap();
            assert_eq!((meter.record_pong(now, nonce), meter.is_ping_due(now)), (None, false));
            now += Duration::from_secs(1);
            (meter.get_round_trip().unwrap().as_millis(), has_queue)
        })
    }

    #[test]
    fn estimate_is_the_least_sample_of_the_recent_periods() {
        let results = record_samples(Duration::from_secs(1), [50, 900, 70, 80, 90]);
        assert_eq!(results.map(|(estimate_ms, _)| estimate_ms), [50, 50, 50, 50, 70]);
    }

    #[test]
    fn only_consecutive_late_samples_show_a_queue() {
        let results = record_samples(Duration::from_secs(60), [150, 300, 200, 300, 300, 300, 150]);
        assert_eq!(results, [false, false, false, false, true, true, false].map(|has_queue| (150, has_queue)));
    }
}
