//! Measures a link's round trip with pings on its control stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The estimate is the least of this many samples, so that a queue or a busy CPU does not raise it.
const SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RoundTripMeter {
    /// The nonce and send time of the last ping, and whether it has been answered.
    last_ping: Option<(u64, Instant, bool)>,
    samples: VecDeque<Duration>,
}

impl RoundTripMeter {
    /// Returns the nonce of a new ping, unless the last one is unanswered or younger than `interval`.
    ///
    /// The nonce is random, so a peer cannot answer early and appear closer than it is.
    pub fn start_ping(&mut self, now: Instant, interval: Duration) -> Option<u64> {
        if self.last_ping.is_some_and(|(_, sent_at, is_answered)| !is_answered || now - sent_at < interval) {
            return None;
        }
        Some(self.last_ping.insert((rand::random(), now, false)).0)
    }

    pub fn record_pong(&mut self, now: Instant, nonce: u64) {
        if let Some((expected_nonce, sent_at, is_answered @ false)) = &mut self.last_ping
            && *expected_nonce == nonce
        {
            *is_answered = true;
            self.samples.push_front(now - *sent_at);
            self.samples.truncate(SAMPLE_COUNT);
        }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.samples.iter().min().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_is_the_least_recent_sample_and_ignores_wrong_nonces() {
        let (mut meter, mut now, interval) = (RoundTripMeter::default(), Instant::now(), Duration::from_secs(1));
        let estimates_ms = [50, 900, 70, 80, 90].map(|sample_ms| {
            let nonce = meter.start_ping(now, interval).unwrap();
            meter.record_pong(now, !nonce);
            assert_eq!(meter.start_ping(now + interval, interval), None);
            meter.record_pong(now + Duration::from_millis(sample_ms), nonce);
            meter.record_pong(now, nonce);
            assert_eq!(meter.start_ping(now, interval), None);
            now += interval;
            meter.get_round_trip().unwrap().as_millis()
        });
        assert_eq!(estimates_ms, [50, 50, 50, 50, 70]);
    }
}
