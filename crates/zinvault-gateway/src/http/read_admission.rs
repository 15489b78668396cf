//! Bounds the reads that wait for a holder.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use zinvault_client::wire::{ErrorCode, WireError};

use super::ADMISSION_TIMEOUT;

/// The reads that are fetching their first segment. The server bounds the segments that wait for a client.
const MAX_CONCURRENT_READS: usize = 1024;
/// After a refusal, no read waits for a permit for this long.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(1);

/// A burst of reads waits for permits. While an overload lasts, a read that finds none is refused at once.
pub(super) struct ReadAdmission {
    permits: Semaphore,
    refusal_time: Mutex<Option<Instant>>,
}

impl Default for ReadAdmission {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENT_READS), refusal_time: Mutex::default() }
    }
}

impl ReadAdmission {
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
