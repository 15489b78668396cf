//! Limits the rate of a peer's gossip frames. Gossipsub reports no control message, so its stream is metered instead.

use std::time::Duration;

use crate::rate_limit::TokenBucket;

/// Follows the frames of a stream. Both the negotiation and gossipsub prefix each with its length as a varint.
pub(crate) struct GossipMeter {
    rate_limit: TokenBucket,
    /// The part of the length prefix that has been read, and its number of bits.
    prefix: (usize, u32),
    remaining_length: usize,
}

impl GossipMeter {
    pub fn new() -> Self {
        Self { rate_limit: TokenBucket::for_gossip_frames(), prefix: (0, 0), remaining_length: 0 }
    }

    /// Charges the frames that start in `bytes`, and returns how long the stream must not be read.
    pub fn consume_bytes(&mut self, mut bytes: &[u8]) -> Duration {
        let mut delay = Duration::ZERO;
        loop {
            let skipped_length = self.remaining_length.min(bytes.len());
            self.remaining_length -= skipped_length;
            let Some((&byte, rest)) = bytes[skipped_length..].split_first() else { return delay };
            let (length, bit_count) = self.prefix;
            self.prefix = (length | usize::from(byte & 0x7f) << bit_count, bit_count + 7);
            // Gossipsub refuses a frame whose length needs over four bytes.
            if byte < 0x80 || self.prefix.1 == 28 {
                self.remaining_length = std::mem::take(&mut self.prefix).0;
                delay = self.rate_limit.consume_message(self.remaining_length);
            }
            bytes = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_frames_count_like_messages_wherever_reads_end() {
        let long_frame = [[0x80, 0x80, 0x40].as_slice(), &[0; 1 << 20]].concat();
        let mut meter = GossipMeter::new();
        assert!(
            [&long_frame[..1], &long_frame[1..9], &long_frame[9..]].iter().all(|it| meter.consume_bytes(it).is_zero())
        );
        assert!(meter.consume_bytes(&[1, 0xff].repeat(4_000_000)) > Duration::from_secs(1));
    }
}
