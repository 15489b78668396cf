//! The receive windows of the request streams between holders.

use std::collections::BTreeMap;

use super::NodeIndex;

/// The most that a window grows to.
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// The bytes that a holder sends on each ingest stream before its first upload.
const INGEST_WARM_UP_BYTES: u64 = 6 << 20;

/// Each pair of nodes has one first-in, first-out stream of each kind in each direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StreamKind {
    Ingest,
    Relay,
    Replica,
    Attestation,
}

/// A stream carries one window in each round trip, and the window doubles after a round trip that used half of it.
#[derive(Debug)]
struct Window {
    capacity_bytes: u64,
    round_start_ms: u64,
    round_bytes: u64,
}

impl Window {
    fn start_round(&mut self, start_ms: u64) {
        if 2 * self.round_bytes >= self.capacity_bytes {
            self.capacity_bytes = (2 * self.capacity_bytes).min(MAX_WINDOW_BYTES).max(self.capacity_bytes);
        }
        (self.round_start_ms, self.round_bytes) = (start_ms, 0);
    }

    /// Returns the time at which the last of `byte_count` bytes has credit.
    fn reserve_credit(&mut self, now_ms: u64, round_trip_ms: u64, mut byte_count: u64) -> u64 {
        if now_ms >= self.round_start_ms + round_trip_ms {
            self.start_round(now_ms);
        }
        loop {
            let granted_bytes = byte_count.min(self.capacity_bytes - self.round_bytes);
            self.round_bytes += granted_bytes;
            byte_count -= granted_bytes;
            if byte_count == 0 {
                return self.round_start_ms.max(now_ms);
            }
            self.start_round(self.round_start_ms + round_trip_ms);
        }
    }
}

#[derive(Debug)]
pub(super) struct StreamWindows {
    initial_bytes: u64,
    /// By sender, receiver and kind.
    windows: BTreeMap<(NodeIndex, NodeIndex, StreamKind), Window>,
}

impl StreamWindows {
    pub fn new(initial_bytes: u64) -> Self {
        Self { initial_bytes, windows: BTreeMap::new() }
    }

    /// Returns the time at which the sender of `stream` may send the last of `byte_count` further bytes.
    pub fn reserve_credit(
        &mut self,
        now_ms: u64,
        stream: (NodeIndex, NodeIndex, StreamKind),
        round_trip_ms: u64,
        byte_count: u64,
    ) -> u64 {
        let warm_up_bytes = if stream.2 == StreamKind::Ingest { INGEST_WARM_UP_BYTES / 2 } else { 0 };
        let capacity_bytes = self.initial_bytes.max(warm_up_bytes);
        let window =
            self.windows.entry(stream).or_insert(Window { capacity_bytes, round_start_ms: now_ms, round_bytes: 0 });
        window.reserve_credit(now_ms, round_trip_ms, byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cold_stream_doubles_its_window_in_each_round_trip_and_stays_warm() {
        let (mut windows, stream) = (StreamWindows::new(256 << 10), (0, 1, StreamKind::Replica));
        assert_eq!(windows.reserve_credit(0, stream, 1_000, 2 << 20), 3_000);
        assert_eq!(windows.reserve_credit(10, stream, 1_000, 1), 3_000);
        assert_eq!(windows.reserve_credit(9_000, stream, 1_000, 2 << 20), 9_000);
    }
}
