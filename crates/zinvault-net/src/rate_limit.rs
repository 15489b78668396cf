//! A token bucket.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

const MESSAGE_BYTES_PER_SECOND: f64 = (32 << 20) as f64;

/// Allows `rate_per_second` tokens on average, and bursts of `capacity`.
#[derive(Debug)]
pub(crate) struct TokenBucket {
    rate_per_second: f64,
    capacity: f64,
    token_count: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    pub fn new(rate_per_second: f64, capacity: f64) -> Self {
        Self { rate_per_second, capacity, token_count: capacity, refilled_at: Instant::now() }
    }

    /// Builds the limit on one peer's gossip or direct messages, to be charged by [`Self::consume_message`].
    pub fn for_messages() -> Self {
        Self::new(MESSAGE_BYTES_PER_SECOND, 2.0 * MESSAGE_BYTES_PER_SECOND)
    }

    /// Like [`Self::for_messages`], with the rate `bytes_per_second` if one is given.
    pub fn for_gossip(bytes_per_second: Option<NonZeroU32>) -> Self {
        let rate_per_second = bytes_per_second.map_or(MESSAGE_BYTES_PER_SECOND, |rate| rate.get().into());
        Self { rate_per_second, ..Self::for_messages() }
    }

    /// Builds the limit on all gossip frames. It is four times that on messages, so that a flood of those still exceeds
    /// its own limit, which leads to a ban.
    pub fn for_gossip_frames() -> Self {
        Self::new(4.0 * MESSAGE_BYTES_PER_SECOND, 8.0 * MESSAGE_BYTES_PER_SECOND)
    }

    /// Charges a message of `length` bytes. The fixed part limits a peer to 16,384 messages a second.
    pub fn consume_message(&mut self, length: usize) -> Duration {
        self.consume((length + 2048) as f64, Instant::now())
    }

    /// Takes `cost` tokens, and returns the time until the bucket is no longer overdrawn.
    pub fn consume(&mut self, cost: f64, now: Instant) -> Duration {
        let refill = now.saturating_duration_since(self.refilled_at).as_secs_f64() * self.rate_per_second;
        self.token_count = (self.token_count + refill).min(self.capacity) - cost;
        self.refilled_at = now;
        Duration::from_secs_f64((-self.token_count).max(0.0).abs() / self.rate_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_gossip_rate_is_32_mib_a_second() {
        let (mut bucket, now) = (TokenBucket::for_gossip(None), Instant::now());
        assert_eq!(bucket.consume(f64::from(64 << 20), now), Duration::ZERO);
        assert_eq!(bucket.consume(f64::from(32 << 20), now), Duration::from_secs(1));
    }

    #[test]
    fn burst_is_capped_however_long_the_bucket_was_unused() {
        let mut bucket = TokenBucket::new(2.0, 4.0);
        let now = Instant::now() + Duration::from_secs(100);
        assert_eq!(bucket.consume(4.0, now), Duration::ZERO);
        assert_eq!(bucket.consume(1.0, now), Duration::from_millis(500));
        assert_eq!(bucket.consume(1.0, now + Duration::from_secs(1)), Duration::ZERO);
    }
}
