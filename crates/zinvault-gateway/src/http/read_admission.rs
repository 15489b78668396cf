//! Bounds the reads that wait for a holder, and those that wait for a core.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use zinvault_client::wire::{ErrorCode, WireError};

use super::ADMISSION_TIMEOUT;

/// The reads that are fetching their first segment. The server bounds the segments that wait for a client.
const MAX_CONCURRENT_READS: usize = 1024;
/// For each worker thread, the reads that may be in the runtime's queue.
const TURNS_PER_WORKER: usize = 32;
/// After a refusal, no read waits for a permit for this long.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(1);

/// A burst of reads waits for permits. While an overload lasts, a read that finds none is refused at once.
pub(super) struct ReadAdmission {
    permits: Semaphore,
    turns: Semaphore,
    refusal_time: Mutex<Option<Instant>>,
}

impl Default for ReadAdmission {
    fn default() -> Self {
        let turns = Semaphore::new(TURNS_PER_WORKER * tokio::runtime::Handle::current().metrics().num_workers());
        Self { permits: Semaphore::new(MAX_CONCURRENT_READS), turns, refusal_time: Mutex::default() }
    }
}

impl ReadAdmission {
    /// Makes a crowd of reads queue here instead of in the runtime, where each step of an upload would wait behind it.
    pub async fn wait_for_turn(&self) {
        let _turn = self.turns.acquire().await;
        tokio::task::yield_now().await;
    }

    /// Takes a permit, which the caller must not hold while it waits for its client.
    pub async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, WireError> {
        let is_overloaded = self.refusal_time.lock().is_some_and(|time| time.elapsed() < OVERLOAD_PERIOD);
        let permit = match is_overloaded {
            true => self.permits.try_acquire().ok(),
            false => timeout(ADMISSION_TIMEOUT, self.permits.acquire()).await.ok().and_then(Result::ok),
        };
        permit.ok_or_else(|| {
            *self.refusal_time.lock() = Some(Instant::now());
            WireError::new(ErrorCode::Busy, "the gateway is busy fetching other files")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn other_task_waits_for_few_of_many_reads() {
        use std::sync::Arc;
        use std::sync::atomic::{AtomicUsize, Ordering};

        let (admission, read_count) = (Arc::new(ReadAdmission::default()), Arc::new(AtomicUsize::new(0)));
        for _ in 0..5000 {
            let (admission, read_count) = (admission.clone(), read_count.clone());
            tokio::spawn(async move {
                loop {
                    admission.wait_for_turn().await;
                    read_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        while read_count.load(Ordering::Relaxed) < 10_000 {
            tokio::task::yield_now().await;
        }
        let first_count = read_count.load(Ordering::Relaxed);
        let last_count = tokio::spawn(async move { read_count.load(Ordering::Relaxed) }).await.unwrap();
        assert!(last_count - first_count <= TURNS_PER_WORKER, "{} reads ran first", last_count - first_count);
    }

    #[tokio::test(start_paused = true)]
    async fn burst_waits_and_lasting_overload_is_refused_at_once() {
        let admission = ReadAdmission::default();
        let mut permits =
            futures::future::join_all((0..MAX_CONCURRENT_READS).map(|_| admission.acquire_permit())).await;
        let time_refusal = async || {
            let start_time = Instant::now();
            assert_eq!(admission.acquire_permit().await.unwrap_err().code, ErrorCode::Busy);
            start_time.elapsed()
        };
        assert_eq!([time_refusal().await, time_refusal().await], [ADMISSION_TIMEOUT, Duration::ZERO]);
        drop(permits.pop());
        permits.push(Ok(admission.acquire_permit().await.unwrap()));
        tokio::time::advance(OVERLOAD_PERIOD).await;
        assert_eq!(time_refusal().await, ADMISSION_TIMEOUT);
    }
}
