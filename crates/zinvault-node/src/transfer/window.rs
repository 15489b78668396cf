//! The number of requests of about 1 MiB that one transfer keeps in flight.

use std::time::Duration;

pub(super) const MIN_WINDOW: usize = 4;
/// Bounds the memory of one transfer to about this many MiB.
const MAX_WINDOW: usize = 48;
/// The window shrinks when a response takes this much longer than the link requires, long before any timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);

/// It settles at the product of bandwidth and delay, plus what [`MAX_QUEUE_DELAY`] allows.
pub(crate) struct RequestWindow {
    size: usize,
    /// The shortest response time so far, which excludes the queueing that the window itself causes.
    min_duration: Duration,
}

impl RequestWindow {
    pub fn new(size: usize) -> Self {
        Self { size: size.clamp(MIN_WINDOW, MAX_WINDOW), min_duration: Duration::MAX }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Adds `change` to the size, or shrinks it if the response has queued on a link with `round_trip`.
    pub fn record_response(&mut self, duration: Duration, round_trip: Duration, change: isize) {
        self.min_duration = self.min_duration.min(duration);
        let has_queued = duration > round_trip.max(self.min_duration) + MAX_QUEUE_DELAY;
        self.size = self.size.saturating_add_signed(if has_queued { -1 } else { change }).clamp(MIN_WINDOW, MAX_WINDOW);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_settles_at_the_bandwidth_delay_product() {
        for (round_trip_ms, segment_ms, expected) in [(400, 20, 34..=37), (400, 1_000, 4..=4), (4_000, 10, 48..=48)] {
            let (mut window, round_trip) = (RequestWindow::new(1), Duration::from_millis(round_trip_ms));
            for _ in 0..200 {
                let duration = round_trip.max(Duration::from_millis(segment_ms * window.size() as u64));
                window.record_response(duration, round_trip, isize::from(segment_ms < 1_000));
            }
            assert!(expected.contains(&window.size()), "the size is {} at {round_trip:?}", window.size());
        }
    }
}
