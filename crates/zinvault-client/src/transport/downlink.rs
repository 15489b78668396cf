//! The client's estimate of its downlink, and the window of bytes that all its reads together keep in flight.
//!
//! The window is the delivery rate times a few round trips. That keeps a fast, distant link busy, and gives each
//! transfer on a slow link enough of it to show progress. See `journal/decisions/read-window.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use zinvault_config::fit_to_file_limit;

/// The rate, in bytes a second, that is assumed before the first transfer.
const INITIAL_RATE: f64 = 65_536.0;
const MIN_WINDOW_BYTES: f64 = 131_072.0;
const MAX_WINDOW_BYTES: f64 = 268_435_456.0;
/// What a request, its referral and the response's headers add to a transfer.
const REQUEST_OVERHEAD_BYTES: u64 = 1024;
/// Each transfer needs a connection.
const MAX_TRANSFER_COUNT: usize = 2048;
/// Beyond the window, one transfer may run for each this many bytes a second, because loss limits each connection.
const RATE_PER_EXTRA_TRANSFER: f64 = 32_768.0;
const EXTRA_TRANSFER_COUNTS: (f64, f64) = (2.0, 8.0);
/// The window covers this many round trips and [`BASE_HORIZON`], up to [`MAX_HORIZON`].
const HORIZON_ROUND_TRIPS: u32 = 4;
const BASE_HORIZON: Duration = Duration::from_millis(250);
const MAX_HORIZON: Duration = Duration::from_secs(6);
/// A transfer met no queue if it took at most this much longer than its round trips on new connections.
const MAX_UNQUEUED_DELAY: Duration = Duration::from_millis(40);
/// Such a transfer widens a window that is in use by this many times its bytes.
const UNQUEUED_GAIN: f64 = 7.0;
/// With a longer round trip, a window that [`UNQUEUED_GAIN`] has made too wide would cause timeouts.
const MAX_GAIN_ROUND_TRIP: Duration = Duration::from_millis(600);
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Window {
    limit_bytes: f64,
    /// Bytes a second. It follows a higher sample at once, and lower ones only from transfers that met a queue.
    rate: f64,
    in_flight_bytes: u64,
    transfer_count: usize,
    /// Those of the transfers that have waited for the window.
    queued_count: usize,
    max_transfer_count: usize,
    delivered_bytes: u64,
}

impl Window {
    fn has_room(&self, length: u64) -> bool {
        let extra_count = (self.rate / RATE_PER_EXTRA_TRANSFER).clamp(EXTRA_TRANSFER_COUNTS.0, EXTRA_TRANSFER_COUNTS.1);
        let fits_window = (self.in_flight_bytes + length) as f64 <= self.limit_bytes;
        // Forced transfers cannot starve the queue.
        fits_window && self.transfer_count < self.max_transfer_count || self.queued_count < extra_count as usize
    }

    fn record_delivery(&mut self, reservation: &Reservation, length: u64, round_trip: Duration) {
        self.delivered_bytes += length;
        let duration = reservation.start_time.elapsed().max(Duration::from_millis(1));
        let rate_sample =
            (self.delivered_bytes - reservation.previously_delivered_bytes) as f64 / duration.as_secs_f64();
        let horizon = (HORIZON_ROUND_TRIPS * round_trip + BASE_HORIZON).min(MAX_HORIZON).as_secs_f64();
        self.rate = self.rate.max(rate_sample);
        if duration > 2 * round_trip + MAX_UNQUEUED_DELAY {
            // The transfers of one window together move the estimates about half of the way.
            let weight = 0.5 * reservation.length as f64 / self.in_flight_bytes as f64;
            self.rate += (rate_sample - self.rate) * weight;
            self.limit_bytes += (self.rate * horizon - self.limit_bytes) * weight;
        } else if round_trip <= MAX_GAIN_ROUND_TRIP && 8.0 * self.in_flight_bytes as f64 >= self.limit_bytes {
            self.limit_bytes += UNQUEUED_GAIN * length as f64;
        }
        self.limit_bytes = self.limit_bytes.max(rate_sample * horizon).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

/// The window that all reads of one client share.
#[derive(Debug)]
pub(crate) struct Downlink {
    window: Mutex<Window>,
    /// Serves the callers of [`Downlink::reserve`] in order.
    queue: tokio::sync::Mutex<()>,
    release_signal: Notify,
}

/// One transfer's share of the window, until drop.
#[derive(Debug)]
pub(crate) struct Reservation {
    downlink: Arc<Downlink>,
    length: u64,
    is_queued: bool,
    start_time: Instant,
    previously_delivered_bytes: u64,
}

impl Downlink {
    /// Creates a window that suits a slow link.
    pub fn new() -> Arc<Self> {
        let window = Window {
            limit_bytes: MIN_WINDOW_BYTES,
            rate: INITIAL_RATE,
            in_flight_bytes: 0,
            transfer_count: 0,
            queued_count: 0,
            // The pool of connections has a sixteenth of the limit, and other calls need some of them.
            max_transfer_count: fit_to_file_limit(MAX_TRANSFER_COUNT, 20),
            delivered_bytes: 0,
        };
        Arc::new(Self { window: Mutex::new(window), queue: Default::default(), release_signal: Notify::new() })
    }

    /// Waits until the window has room for `length` bytes.
    pub async fn reserve(self: &Arc<Self>, length: u64) -> Reservation {
        let _turn = self.queue.lock().await;
        loop {
            {
                let mut window = self.window.lock();
                if window.has_room(length) {
                    return self.add_transfer(&mut window, length, true);
                }
            }
            self.release_signal.notified().await;
        }
    }

    /// Counts `length` bytes that a consumer is waiting for, even if the window is full.
    pub fn force_reserve(self: &Arc<Self>, length: u64) -> Reservation {
        self.add_transfer(&mut self.window.lock(), length, false)
    }

    fn add_transfer(self: &Arc<Self>, window: &mut Window, length: u64, is_queued: bool) -> Reservation {
        let length = length + REQUEST_OVERHEAD_BYTES;
        window.in_flight_bytes += length;
        window.transfer_count += 1;
        window.queued_count += usize::from(is_queued);
        let previously_delivered_bytes = window.delivered_bytes;
        Reservation {
            downlink: self.clone(),
            length,
            is_queued,
            start_time: Instant::now(),
            previously_delivered_bytes,
        }
    }
}

/// The load that one transfer shares the link with.
#[derive(Debug, Clone, Copy)]
pub(super) struct LinkLoad {
    /// How long the bytes of the other transfers may delay a response.
    pub queue_delay: Duration,
    /// An equal share of the link's rate, in bytes a second.
    pub fair_rate: f64,
    pub transfer_count: usize,
}

impl Reservation {
    /// Returns the reserved bytes.
    pub(super) fn get_length(&self) -> u64 {
        self.length
    }

    pub(super) fn measure_load(&self) -> LinkLoad {
        let Window { rate, in_flight_bytes, transfer_count, .. } = *self.downlink.window.lock();
        let queue_delay_s = ((in_flight_bytes - self.length) as f64 / rate).min(MAX_QUEUE_DELAY.as_secs_f64());
        let fair_rate = rate / transfer_count as f64;
        LinkLoad { queue_delay: Duration::from_secs_f64(queue_delay_s), fair_rate, transfer_count }
    }

    /// Records that `length` bytes have arrived, after one request to `node`.
    pub fn record_response(&self, length: u64, node: &super::Node) {
        self.record_delivery(length, node.round_trip.get_minimum().unwrap_or_default());
    }

    /// Records that `length` bytes have arrived, after requests whose least round trips add up to `round_trip`.
    pub(super) fn record_delivery(&self, length: u64, round_trip: Duration) {
        self.downlink.window.lock().record_delivery(self, length + REQUEST_OVERHEAD_BYTES, round_trip);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut window = self.downlink.window.lock();
        window.in_flight_bytes -= self.length;
        window.transfer_count -= 1;
        window.queued_count -= usize::from(self.is_queued);
        drop(window);
        self.downlink.release_signal.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    /// Reads `transfer_count` times `length` bytes over a link with one queue. Returns the fraction of the time for
    /// which the link was busy, and the longest transfer.
    async fn simulate_link(rate: f64, round_trip_ms: u64, length: u64, transfer_count: usize) -> (f64, Duration) {
        let (downlink, start_time) = (&Downlink::new(), Instant::now());
        let (round_trip, send_duration) =
            (Duration::from_millis(round_trip_ms), Duration::from_secs_f64(length as f64 / rate));
        let idle_time = &Mutex::new(start_time);
        let run_transfer = |_| async move {
            let reservation = downlink.reserve(length).await;
            sleep(round_trip).await;
            let end_time = Instant::now().max(*idle_time.lock()) + send_duration;
            *idle_time.lock() = end_time;
            sleep_until(end_time).await;
            reservation.record_delivery(length, round_trip);
            reservation.start_time.elapsed()
        };
        let transfers = futures::stream::iter(0..transfer_count).map(run_transfer).buffer_unordered(4096);
        let max_duration = transfers.collect::<Vec<_>>().await.into_iter().max().unwrap();
        (send_duration.as_secs_f64() * transfer_count as f64 / start_time.elapsed().as_secs_f64(), max_duration)
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_every_link_without_a_long_queue() {
        for (rate, round_trip_ms, length, transfer_count, max_duration_s) in [
            (125e3, 50, 8 << 10, 1000, 2.0),
            (125e3, 50, 1 << 20, 20, 60.0),
            (125e3, 4000, 8 << 10, 2000, 8.0),
            (6e6, 200, 280 << 10, 1000, 4.0),
            (6e6, 1, 1 << 20, 200, 2.0),
            (300e6, 400, 1 << 20, 8000, 2.0),
        ] {
            let (utilization, max_duration) = simulate_link(rate, round_trip_ms, length, transfer_count).await;
            let case = format!("{length} bytes at {rate} B/s and {round_trip_ms} ms: {utilization}, {max_duration:?}");
            assert!(utilization > 0.85 && max_duration.as_secs_f64() < max_duration_s, "{case}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn forced_transfers_never_wait_and_leave_two_queued_ones() {
        let downlink = Downlink::new();
        let forced = Vec::from_iter((0..100).map(|_| downlink.force_reserve(1 << 20)));
        let _queued = (downlink.reserve(1).await, downlink.reserve(1).await);
        assert!(tokio::time::timeout(Duration::from_secs(60), downlink.reserve(1)).await.is_err());
        drop(forced);
        assert_eq!(downlink.reserve(1).await.measure_load().transfer_count, 3);
    }
}
