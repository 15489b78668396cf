//! Lets a gateway that is told to stop finish its requests and uploads, or else hand them over to its next start.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use zinvault_client::Client;
use zinvault_client::wire::{ErrorCode, WireError};

use crate::admission::Quota;

/// A minute in the production profile, which is within systemd's default timeout.
const DEFAULT_WAIT_UNITS: u32 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time for sending the refusals of the requests that remain at the end.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Shutdown {
    /// The requests that began before the signal. Later ones do not delay the stop.
    reads: TaskTracker,
    writes: TaskTracker,
    wait_end: CancellationToken,
    request_end: CancellationToken,
}

fn build_refusal() -> WireError {
    WireError::new(ErrorCode::Unavailable, "the gateway is stopping; send the request again")
}

impl Shutdown {
    /// Fails once the gateway has been told to stop.
    pub fn check_running(&self) -> Result<(), WireError> {
        if self.writes.is_closed() { Err(build_refusal()) } else { Ok(()) }
    }

    /// Counts a request until the result is dropped. A stopping gateway refuses writes, and still serves reads.
    pub fn admit_request(&self, is_read: bool) -> Result<Option<TaskTrackerToken>, WireError> {
        let token = if is_read { &self.reads } else { &self.writes }.token();
        match self.check_running() {
            Ok(()) => Ok(Some(token)),
            Err(_) if is_read => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    /// Runs a wait for a receipt. Returns `None` if the gateway stops first, and the response must be `202`.
    pub fn run_wait<F: Future>(&self, wait: F) -> impl Future<Output = Option<F::Output>> {
        self.wait_end.run_until_cancelled(wait)
    }

    /// Runs a request's handler, unless the gateway stops first.
    pub async fn run_handler<T>(&self, handler: impl Future<Output = T>) -> Result<T, WireError> {
        self.request_end.run_until_cancelled(handler).await.ok_or_else(build_refusal)
    }

    /// Returns when the gateway may exit. `pending_quota` counts the uploads without a receipt.
    pub async fn drain_requests(&self, client: &Client, pending_quota: &Quota, max_wait: Option<Duration>) {
        let (time_unit, start_time) = (client.network().time_unit(), Instant::now());
        let max_wait = max_wait.unwrap_or(DEFAULT_WAIT_UNITS * time_unit);
        self.reads.close();
        self.writes.close();
        tracing::info!(upload_count = pending_quota.get_usage(), "stopping; finishing the uploads in progress");
        let finish_uploads = async {
            while !self.writes.is_empty() || pending_quota.get_usage() > 0 {
                sleep(POLL_INTERVAL).await;
            }
        };
        let detect_pause = async {
            loop {
                let was_pending = pending_quota.get_usage() > 0;
                if timeout(2 * time_unit, client.wait_for_final_block()).await.is_err() && was_pending {
                    return;
                }
            }
        };
        tokio::select! {
            () = finish_uploads => {}
            () = detect_pause => {}
            // The rest is for responses.
            () = sleep(max_wait / 6 * 5) => {}
        }
        self.wait_end.cancel();
        let finish_requests = || futures::future::join(self.reads.wait(), self.writes.wait());
        if timeout(max_wait.saturating_sub(start_time.elapsed()), finish_requests()).await.is_err() {
            self.request_end.cancel();
            let _ = timeout(REFUSAL_TIMEOUT, finish_requests()).await;
        }
        match pending_quota.get_usage() {
            0 => tracing::info!("all accepted uploads have ended"),
            upload_count => tracing::warn!(upload_count, "pending uploads stay in the spool until the next start"),
        }
    }
}
