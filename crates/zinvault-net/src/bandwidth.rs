//! The operator's limits on all of a node's traffic, with peers and with HTTP clients. See `journal/decisions/bandwidth-limit.md`.
//!
//! No socket is ever paused, since votes and audits would wait behind the file data in it. File data instead waits
//! for its tokens before it is queued for sending, or after it has arrived, which slows its sender's window. All other
//! bytes are taken from the same bucket afterwards.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::{NetworkStatistics, Protocol};

/// A message of at most this length never waits.
pub const MAX_UNLIMITED_LENGTH: usize = 16 << 10;
/// The classes take turns in pieces of this length.
const PIECE_LENGTH: usize = 32 << 10;
/// The bucket holds the bytes of this long. Reads leave half of them to the other classes.
const BURST_SECONDS: f64 = 0.5;
/// Bytes that never wait take at most this part of the rate, so that a flood of small messages stops no repair.
const MAX_UNLIMITED_SHARE: f64 = 0.75;
/// Such bytes are forgotten if they exceed what that part pays in this long.
const MAX_DEBT_SECONDS: f64 = 10.0;

/// One direction of the node's traffic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

/// A kind of traffic that waits for the limit. Uploads and repairs share it equally, and reads get the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TrafficClass {
    Upload,
    /// Also a standby's fetches, the file index, and catching up with the chain.
    Repair,
    PublicRead,
}

impl Protocol {
    /// Returns the class of a request or response of `length` bytes, or `None` if it never waits.
    fn classify_traffic(self, length: usize) -> Option<TrafficClass> {
        match self {
            _ if length <= MAX_UNLIMITED_LENGTH => None,
            Self::Audit | Self::Attestation | Self::Withholding => None,
            Self::Ingest | Self::IngestRange | Self::IngestPush | Self::Relay => Some(TrafficClass::Upload),
            Self::Replica | Self::Decoding | Self::Index | Self::Sync => Some(TrafficClass::Repair),
        }
    }
}

struct Bucket {
    token_count: f64,
    refilled_at: Instant,
    /// The bytes of all classes so far.
    classified_bytes: u64,
    /// The most by which the sockets' bytes have exceeded those.
    unlimited_bytes: u64,
    /// The part of `unlimited_bytes` that has not been taken from `token_count` yet.
    debt_bytes: f64,
}

struct Limiter {
    bytes_per_second: f64,
    bucket: Mutex<Bucket>,
    /// Keeps each class in order of arrival.
    class_turns: [tokio::sync::Mutex<()>; 3],
    /// Makes uploads and repairs alternate.
    piece_turn: tokio::sync::Mutex<()>,
    waiting_bytes: [AtomicU64; 3],
}

/// Bytes that count as waiting until they are paid, or until this is dropped.
struct QueuedBytes {
    bandwidth: Bandwidth,
    direction: Direction,
    class: TrafficClass,
    byte_count: u64,
}

/// The limits of both directions. Without one, nothing waits.
#[derive(Clone)]
pub struct Bandwidth {
    limiters: Arc<[OnceLock<Limiter>; 2]>,
    statistics: Arc<NetworkStatistics>,
}

impl Limiter {
    /// Takes `length` tokens if `min_count` are there, and otherwise returns the time until they may be.
    fn take_tokens(&self, length: usize, min_count: f64, socket_bytes: u64) -> Option<Duration> {
        let (mut bucket, now, rate) = (self.bucket.lock(), Instant::now(), self.bytes_per_second);
        let new_bytes = socket_bytes.saturating_sub(bucket.classified_bytes + bucket.unlimited_bytes);
        let refill = (now - std::mem::replace(&mut bucket.refilled_at, now)).as_secs_f64() * rate;
        let debt_bytes = bucket.debt_bytes + new_bytes as f64;
        let paid_bytes = debt_bytes.min(refill * MAX_UNLIMITED_SHARE);
        bucket.unlimited_bytes += new_bytes;
        bucket.debt_bytes = (debt_bytes - paid_bytes).min(rate * MAX_UNLIMITED_SHARE * MAX_DEBT_SECONDS);
        bucket.token_count = (bucket.token_count + refill - paid_bytes).min(rate * BURST_SECONDS);
        if bucket.token_count < min_count {
            return Some(
                Duration::from_secs_f64((min_count - bucket.token_count) / rate).max(Duration::from_millis(1)),
            );
        }
        bucket.token_count -= length as f64;
        None
    }
}

impl Bandwidth {
    pub(crate) fn new(statistics: Arc<NetworkStatistics>) -> Self {
        Self { limiters: Arc::default(), statistics }
    }

    /// Limits `direction` to `bytes_per_second`. Only the first call for a direction counts.
    pub fn set_limit(&self, direction: Direction, bytes_per_second: NonZeroU64) {
        let bytes_per_second = bytes_per_second.get() as f64;
        self.limiters[direction as usize].get_or_init(|| Limiter {
            bytes_per_second,
            bucket: Mutex::new(Bucket {
                token_count: bytes_per_second * BURST_SECONDS,
                refilled_at: Instant::now(),
                classified_bytes: 0,
                unlimited_bytes: self.count_socket_bytes(direction),
                debt_bytes: 0.0,
            }),
            class_turns: Default::default(),
            piece_turn: Default::default(),
            waiting_bytes: Default::default(),
        });
    }

    fn find_limiter(&self, direction: Direction) -> Option<&Limiter> {
        self.limiters[direction as usize].get()
    }

    /// Returns whether `direction` has a limit.
    pub fn is_limited(&self, direction: Direction) -> bool {
        self.find_limiter(direction).is_some()
    }

    fn count_socket_bytes(&self, direction: Direction) -> u64 {
        let counters = match direction {
            Direction::Inbound => [&self.statistics.received_bytes, &self.statistics.http_received_bytes],
            Direction::Outbound => [&self.statistics.sent_bytes, &self.statistics.http_sent_bytes],
        };
        counters.iter().map(|counter| counter.load(Ordering::Relaxed)).sum()
    }

    /// Counts the bytes of `class` that wait for the limit.
    pub fn count_waiting_bytes(&self, direction: Direction, class: TrafficClass) -> u64 {
        self.find_limiter(direction).map_or(0, |limiter| limiter.waiting_bytes[class as usize].load(Ordering::Relaxed))
    }

    /// Estimates how long a further upload would wait for the limits.
    pub fn estimate_upload_wait(&self) -> Duration {
        let estimate_wait = |direction| {
            let [upload, repair] =
                [TrafficClass::Upload, TrafficClass::Repair].map(|it| self.count_waiting_bytes(direction, it));
            Some(Duration::from_secs_f64(
                (upload + repair.min(upload)) as f64 / self.find_limiter(direction)?.bytes_per_second,
            ))
        };
        [Direction::Inbound, Direction::Outbound].into_iter().filter_map(estimate_wait).sum()
    }

    /// Waits until the limit allows `length` bytes, which are about to be sent or have just been received. Meanwhile they
    /// count as waiting, with the `further_length` bytes that follow them.
    pub fn wait_for_tokens(
        &self,
        direction: Direction,
        class: TrafficClass,
        length: usize,
        further_length: usize,
    ) -> impl Future<Output = ()> + Send + use<> {
        let task = self.find_limiter(direction).map(|limiter| {
            let byte_count = (length + further_length) as u64;
            limiter.waiting_bytes[class as usize].fetch_add(byte_count, Ordering::Relaxed);
            let queued = QueuedBytes { bandwidth: self.clone(), direction, class, byte_count };
            // A caller that is no longer polled would otherwise keep its turn.
            AbortOnDropHandle::new(tokio::spawn(queued.pay_bytes(length)))
        });
        OptionFuture::from(task).map(drop)
    }

    /// Returns the class in which a request or response of `length` bytes waits, if it does.
    pub(crate) fn find_message_class(
        &self,
        direction: Direction,
        protocol: Protocol,
        length: usize,
    ) -> Option<TrafficClass> {
        protocol.classify_traffic(length).filter(|_| self.is_limited(direction))
    }

    /// Waits until the limit allows that message.
    pub(crate) async fn wait_for_message(&self, direction: Direction, protocol: Protocol, length: usize) {
        if let Some(class) = self.find_message_class(direction, protocol, length) {
            self.wait_for_tokens(direction, class, length, 0).await;
        }
    }
}

impl QueuedBytes {
    async fn pay_bytes(mut self, length: usize) {
        let (bandwidth, direction, class) = (&self.bandwidth, self.direction, self.class);
        let Some(limiter) = bandwidth.find_limiter(direction) else { return };
        // The sockets count the bytes too: received ones already, and others once they are paid.
        let classify_bytes =
            |at: Direction| limiter.bucket.lock().classified_bytes += u64::from(at == direction) * length as u64;
        classify_bytes(Direction::Inbound);
        let is_read = class == TrafficClass::PublicRead;
        let min_count = if is_read { limiter.bytes_per_second * BURST_SECONDS / 2.0 } else { 0.0 };
        let _class_turn = limiter.class_turns[class as usize].lock().await;
        for offset in (0..length).step_by(PIECE_LENGTH) {
            let _piece_turn = if is_read { None } else { Some(limiter.piece_turn.lock().await) };
            let piece_length = PIECE_LENGTH.min(length - offset);
            while let Some(wait) = limiter.take_tokens(piece_length, min_count, bandwidth.count_socket_bytes(direction))
            {
                tokio::time::sleep(wait).await;
            }
            self.byte_count -= piece_length as u64;
            limiter.waiting_bytes[class as usize].fetch_sub(piece_length as u64, Ordering::Relaxed);
        }
        classify_bytes(Direction::Outbound);
    }
}

impl Drop for QueuedBytes {
    fn drop(&mut self) {
        if let Some(limiter) = self.bandwidth.find_limiter(self.direction) {
            limiter.waiting_bytes[self.class as usize].fetch_sub(self.byte_count, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 4_000_000;
    const DURATION_S: u64 = 20;

    /// Offers each class, and then the traffic that never waits, its percentage of the rate in messages of its length.
    /// Returns the percentages that the sockets carry.
    async fn measure_shares(direction: Direction, offers: [(u64, u64); 4]) -> [u64; 4] {
        let statistics = Arc::new(NetworkStatistics::default());
        let bandwidth = Bandwidth::new(statistics.clone());
        bandwidth.set_limit(direction, NonZeroU64::new(RATE).unwrap());
        let socket_bytes =
            if direction == Direction::Inbound { &statistics.received_bytes } else { &statistics.sent_bytes };
        let classes = [Some(TrafficClass::Upload), Some(TrafficClass::Repair), Some(TrafficClass::PublicRead), None];
        let totals = [0; 4].map(AtomicU64::new);
        let run_sender = async |index: usize| {
            let (percent, length) = offers[index];
            let mut interval =
                tokio::time::interval(Duration::from_secs_f64(100.0 * length as f64 / (RATE * percent) as f64));
            loop {
                interval.tick().await;
                socket_bytes.fetch_add(u64::from(direction == Direction::Inbound) * length, Ordering::Relaxed);
                if let Some(class) = classes[index] {
                    bandwidth.wait_for_tokens(direction, class, length as usize, 0).await;
                }
                socket_bytes.fetch_add(u64::from(direction == Direction::Outbound) * length, Ordering::Relaxed);
                totals[index].fetch_add(length, Ordering::Relaxed);
            }
        };
        let senders = futures::future::join_all((0..4).filter(|&index| offers[index].0 > 0).map(run_sender));
        tokio::time::timeout(Duration::from_secs(DURATION_S), senders).await.unwrap_err();
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(classes.iter().flatten().all(|&class| bandwidth.count_waiting_bytes(direction, class) == 0));
        totals.map(|total| 100 * total.into_inner() / (RATE * DURATION_S))
    }

    #[tokio::test(start_paused = true)]
    async fn reads_yield_first_uploads_and_repairs_share_the_rest_and_votes_never_wait() {
        for direction in [Direction::Inbound, Direction::Outbound] {
            for (percents, expected) in [
                ([0, 0, 500, 0], [0, 0, 100, 0]),
                ([30, 20, 500, 10], [30, 20, 40, 10]),
                ([500, 500, 500, 20], [40, 40, 0, 20]),
                ([10, 500, 500, 0], [10, 90, 0, 0]),
                ([0, 500, 0, 200], [0, 25, 0, 200]),
            ] {
                let lengths = [200_000, 1_000_000, 32_000, 2_000];
                let shares = measure_shares(direction, std::array::from_fn(|it| (percents[it], lengths[it]))).await;
                let is_close = shares.iter().zip(expected).all(|(share, expected)| share.abs_diff(expected) <= 4);
                assert!(is_close, "{direction:?}: offers of {percents:?} get {shares:?}, expected {expected:?}");
            }
        }
    }
}
