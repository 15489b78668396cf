//! Fetches receipts soon after a gateway has them, over far fewer connections than there are pending uploads.
//!
//! The oldest uploads hold long polls, and the others queue behind them, which costs one request for each receipt.
//! If slow uploads occupy all long polls while the gateway has other receipts, a sweep has each queued upload ask once.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use reqwest::StatusCode;
use serde::Deserialize;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep};
use zinvault_client::{SERVER_TIMING_HEADER, StageDurations};
use zinvault_ledger::ids::{FileId, Height};

use crate::probe::get_json;

const LONG_POLL_MS: u64 = 50_000;
/// Other clients' pending uploads hide ready receipts from the count, so a sweep also follows this many blocks.
const MAX_BLOCKS_BETWEEN_SWEEPS: u64 = 3;

#[derive(Deserialize)]
struct GatewayStatus {
    tip_height: Height,
    pending_uploads: usize,
}

/// A receipt that is not verified yet.
#[derive(Debug)]
pub struct ReceiptResponse {
    pub json: Bytes,
    pub stage_durations: Option<StageDurations>,
}

/// The receipt requests to one gateway.
pub struct ReceiptFetcher {
    gateway_url: String,
    block_interval: Duration,
    confirmation_depth: u64,
    http: reqwest::Client,
    long_poll_permits: Semaphore,
    sweep_permits: Semaphore,
    /// The gateway's tip at the latest sweep. Each waiting upload holds one receiver.
    sweeps: watch::Sender<Height>,
    tip_height: AtomicU64,
    response_count: AtomicU64,
}

impl ReceiptFetcher {
    /// Uses up to `connection_count` connections for long polls, and a quarter of that for sweeps.
    pub fn new(
        gateway_url: &str,
        block_interval: Duration,
        confirmation_depth: u64,
        connection_count: usize,
    ) -> Result<Self> {
        Ok(Self {
            gateway_url: gateway_url.to_owned(),
            block_interval,
            confirmation_depth,
            http: super::build_http_client()?,
            long_poll_permits: Semaphore::new(connection_count),
            sweep_permits: Semaphore::new(connection_count.div_ceil(4)),
            sweeps: watch::Sender::new(0),
            tip_height: AtomicU64::new(0),
            response_count: AtomicU64::new(0),
        })
    }

    /// Follows the gateway's status while uploads queue, and starts the sweeps. It never returns.
    pub async fn schedule_sweeps(&self) {
        let mut next_sweep_time = Instant::now();
        loop {
            let previous_response_count = self.response_count.load(Relaxed);
            sleep((self.block_interval / 100).max(Duration::from_millis(50))).await;
            if self.long_poll_permits.available_permits() > 0 {
                continue;
            }
            let waiting_count = self.sweeps.receiver_count();
            let Ok(status) = get_json::<GatewayStatus>(&self.http, format!("{}/v1/status", self.gateway_url)).await
            else {
                continue;
            };
            self.tip_height.store(status.tip_height, Relaxed);
            let is_blocked =
                waiting_count > status.pending_uploads && self.response_count.load(Relaxed) == previous_response_count;
            let is_due = status.tip_height >= *self.sweeps.borrow() + MAX_BLOCKS_BETWEEN_SWEEPS;
            if (is_blocked || is_due) && Instant::now() >= next_sweep_time {
                self.sweeps.send_replace(status.tip_height);
                next_sweep_time = Instant::now() + self.block_interval / 10;
            }
        }
    }

    /// Waits for the receipt of an upload that was just accepted. Holding the permit delays the next request.
    pub async fn wait_for_receipt(
        &self,
        file_id: FileId,
        token: &str,
    ) -> Result<(ReceiptResponse, SemaphorePermit<'_>)> {
        // The deal takes one block and its seals another.
        let earliest_height = self.tip_height.load(Relaxed) + 2 + self.confirmation_depth;
        let mut sweeps = self.sweeps.subscribe();
        let mut long_poll_permit = pin!(self.long_poll_permits.acquire());
        let permit = loop {
            tokio::select! {
                biased;
                permit = &mut long_poll_permit => break permit?,
                result = sweeps.changed() => result?,
            }
            if *sweeps.borrow() >= earliest_height {
                let permit = self.sweep_permits.acquire().await?;
                if let Some(receipt) = Box::pin(self.request_receipt(file_id, token, 0)).await? {
                    return Ok((receipt, permit));
                }
            }
        };
        loop {
            if let Some(receipt) = Box::pin(self.request_receipt(file_id, token, LONG_POLL_MS)).await? {
                return Ok((receipt, permit));
            }
            sleep(self.block_interval / 100).await;
        }
    }

    async fn request_receipt(&self, file_id: FileId, token: &str, wait_ms: u64) -> Result<Option<ReceiptResponse>> {
        let url = format!("{}/v1/files/{file_id}/receipt?wait_ms={wait_ms}", self.gateway_url);
        let response = self.http.get(url).bearer_auth(token).send().await?;
        self.response_count.fetch_add(1, Relaxed);
        let timing = response.headers().get(SERVER_TIMING_HEADER);
        let stage_durations = timing.and_then(|header| StageDurations::parse_header(header.to_str().ok()?));
        match (response.status(), response.bytes().await?) {
            (StatusCode::OK, json) => Ok(Some(ReceiptResponse { json, stage_durations })),
            (StatusCode::ACCEPTED | StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _) => Ok(None),
            (status, body) => bail!("the receipt request got status {status}: {}", String::from_utf8_lossy(&body)),
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;

    use super::*;

    #[tokio::test]
    async fn slow_upload_does_not_delay_the_receipt_behind_it() {
        let [slow_id, saved_id] = [b"slow", b"fast"].map(|content| FileId::from(blake3::hash(content)));
        let router = axum::Router::new()
            .route("/v1/status", get(async || r#"{"tip_height": 2, "pending_uploads": 1}"#))
            .route(&format!("/v1/files/{slow_id}/receipt"), get(std::future::pending::<()>))
            .route(&format!("/v1/files/{saved_id}/receipt"), get(async || "receipt"));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let fetcher = ReceiptFetcher::new(&url, Duration::from_secs(1), 0, 1).unwrap();
        tokio::select! {
            biased;
            result = fetcher.wait_for_receipt(slow_id, "token") => panic!("the slow upload ended: {result:?}"),
            result = fetcher.wait_for_receipt(saved_id, "token") => assert_eq!(result.unwrap().0.json, "receipt"),
            _ = tokio::time::timeout(Duration::from_secs(10), fetcher.schedule_sweeps()) => panic!("no sweep in 10 s"),
        }
    }
}
