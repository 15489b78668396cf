//! Logs that a server lacks connections or descriptors: at once, then in summaries, and when that has ended.

use std::io;
use std::time::Duration;

use tokio::time::Instant;

const SUMMARY_INTERVAL: Duration = Duration::from_secs(10);

/// What has happened since the last line.
#[derive(Default)]
struct Shortage {
    refused_count: u64,
    evicted_count: u64,
    accept_error: Option<io::Error>,
}

pub(super) struct ShortageLog {
    max_connection_count: usize,
    unreported: Option<Shortage>,
    /// Set during a shortage.
    next_report_time: Option<Instant>,
}

impl ShortageLog {
    pub fn new(max_connection_count: usize) -> Self {
        Self { max_connection_count, unreported: None, next_report_time: None }
    }

    pub fn record_admission(&mut self, is_admitted: bool, evicted_count: u64) {
        if !is_admitted || evicted_count > 0 {
            let shortage = self.unreported.get_or_insert_default();
            shortage.refused_count += u64::from(!is_admitted);
            shortage.evicted_count += evicted_count;
        }
    }

    pub fn record_accept_error(&mut self, error: io::Error) {
        self.unreported.get_or_insert_default().accept_error = Some(error);
    }

    /// Waits until a line is due, and logs it. Cancellation loses nothing.
    pub async fn report_periodically(&mut self) {
        match self.next_report_time {
            Some(time) => tokio::time::sleep_until(time).await,
            None if self.unreported.is_none() => std::future::pending().await,
            None => {}
        }
        self.next_report_time = self.unreported.as_ref().map(|_| Instant::now() + SUMMARY_INTERVAL);
        let Some(Shortage { refused_count, evicted_count, accept_error }) = self.unreported.take() else {
            return tracing::info!("the HTTP server accepts all connections again");
        };
        let max_connection_count = self.max_connection_count;
        match accept_error {
            Some(error) => tracing::warn!(%error, evicted_count, "cannot accept HTTP connections"),
            None => tracing::warn!(
                max_connection_count,
                refused_count,
                evicted_count,
                "the HTTP server is at its connection limit, which depends on the limit on open files (ulimit -n)"
            ),
        }
    }
}
