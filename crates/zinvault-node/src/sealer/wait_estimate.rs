//! Estimates how long a new filing would wait for the sealing threads. See `journal/decisions/gateway-overload.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zinvault_holder::sealing::WorkClass;

use super::Sealer;
use super::part::PART_CHUNK_COUNT;
use super::presealing::PIECE_CHUNK_COUNT;

/// The weight of a new sample is the reciprocal of this.
const SMOOTHING_DIVISOR: u64 = 8;

/// The elapsed time in which one thread seals one chunk. It includes the thread's waits for a CPU.
#[derive(Default)]
pub(super) struct ChunkDuration {
    smoothed_ns: AtomicU64,
}

impl ChunkDuration {
    /// Adds a call of the kernel. One that leaves vector lanes empty is ignored, since a backlog fills them.
    pub fn record_part(&self, chunk_count: u64, duration: Duration) {
        if chunk_count >= PIECE_CHUNK_COUNT {
            let sample_ns = duration.as_nanos() as u64 / chunk_count;
            // Concurrent calls may lose a sample.
            let smoothed_ns = match self.smoothed_ns.load(Ordering::Relaxed) {
                0 => sample_ns,
                old_ns => (old_ns * (SMOOTHING_DIVISOR - 1) + sample_ns) / SMOOTHING_DIVISOR,
            };
            self.smoothed_ns.store(smoothed_ns, Ordering::Relaxed);
        }
    }

    fn compute_wait_ms(&self, chunk_count: u64, thread_count: usize) -> u64 {
        chunk_count * self.smoothed_ns.load(Ordering::Relaxed) / thread_count as u64 / 1_000_000
    }
}

impl Sealer {
    /// Estimates the time that the queued chunks of ordinary volumes need. Other work yields to them.
    pub fn estimate_wait_ms(&self) -> u64 {
        let job_chunk_count = (self.pool.count_queued_work(WorkClass::Upload) * PART_CHUNK_COUNT) as u64;
        let chunk_count = job_chunk_count + self.presealed_pieces.lock().filing_chunk_count;
        self.chunk_duration.compute_wait_ms(chunk_count, self.pool.thread_count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_follows_the_measured_rate_and_ignores_short_parts() {
        let duration = ChunkDuration::default();
        assert_eq!(duration.compute_wait_ms(1_000, 2), 0);
        duration.record_part(100, Duration::from_millis(10));
        duration.record_part(1, Duration::from_secs(1));
        assert_eq!(duration.compute_wait_ms(1_000, 2), 50);
        (0..30).for_each(|_| duration.record_part(100, Duration::from_millis(80)));
        assert!((390..=400).contains(&duration.compute_wait_ms(1_000, 2)));
    }
}
