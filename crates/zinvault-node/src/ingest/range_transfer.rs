//! Streams a large file into staging, from a client or from another operator, in bounded memory.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::DealId;
use zinvault_net::{InboundRequest, Protocol, RequestError};
use zinvault_seal::content::count_segments;
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::errors::{convert_content_mismatch, convert_store_error};
use super::messages::{MAX_CONTROL_LENGTH, RangeRequest};
use crate::run_blocking;

/// The segments that a co-holder requests ahead. At a round trip of 0.4 s it allows 60 MB/s for each file.
const FETCH_WINDOW_SEGMENTS: usize = 24;
const MAX_CONCURRENT_READS: usize = 8;
/// A co-holder that fetches a file more slowly than this counts as failed.
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 256 << 10;

/// The transfers that this node has offered. Only their receivers may read staged bytes.
#[derive(Default)]
pub(super) struct RangeActivity {
    transfers: Mutex<HashMap<(PublicKey, DealId), Weak<Notify>>>,
}

impl RangeActivity {
    /// Returns a signal that is notified at each request. The offer ends when the signal is dropped.
    fn offer_file(&self, peer: PublicKey, deal_id: DealId) -> Arc<Notify> {
        let mut transfers = self.transfers.lock();
        transfers.retain(|_, signal| signal.strong_count() > 0);
        let entry = transfers.entry((peer, deal_id)).or_default();
        let signal = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&signal);
        signal
    }

    /// Returns whether the file is on offer to `peer`.
    fn record_request(&self, peer: PublicKey, deal_id: DealId) -> bool {
        let signal = self.transfers.lock().get(&(peer, deal_id)).and_then(Weak::upgrade);
        signal.inspect(|signal| signal.notify_waiters()).is_some()
    }
}

/// Sends the request `body` about the staged file of `deal`, and waits while `peer` keeps fetching that file.
///
/// `extra_timeout` is the further time that `peer` may need after the last segment.
pub(super) async fn send_streamed_request(
    ingest: &Ingest,
    peer: PublicKey,
    protocol: Protocol,
    deal: &Deal,
    body: Bytes,
    extra_timeout: Duration,
) -> Result<Bytes, RequestError> {
    let request_signal = ingest.range_activity.offer_file(peer, deal.compute_id());
    let stall_timeout = get_stall_timeout(ingest) + extra_timeout;
    let wait_for_stall =
        async { while tokio::time::timeout(stall_timeout, request_signal.notified()).await.is_ok() {} };
    let total_timeout = stall_timeout + Duration::from_secs(deal.size / MIN_TRANSFER_BYTES_PER_SECOND);
    tokio::select! {
        response = ingest.context.network.request(peer, protocol, body, total_timeout) => response,
        () = wait_for_stall => Err(RequestError::Timeout),
    }
}

/// Allows for the transmission of a whole window of segments.
fn get_stall_timeout(ingest: &Ingest) -> Duration {
    ingest.get_request_timeout() + Duration::from_secs(8)
}

/// Serves the segments of offered files.
pub(super) async fn serve_requests(ingest: Arc<Ingest>) -> anyhow::Result<()> {
    let read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
    let context = &ingest.context;
    loop {
        let permit = read_permits.clone().acquire_owned().await?;
        let InboundRequest { peer, body, responder } = context.network.next_request(Protocol::IngestRange).await;
        let Ok(RangeRequest { deal_id, segment_index }) = codec::decode(&body, MAX_CONTROL_LENGTH) else {
            context.network.report_misbehavior(peer);
            continue;
        };
        if ingest.range_activity.record_request(peer, deal_id)
            && let Some(file) = context.staging.get_file(&deal_id)
        {
            tokio::task::spawn_blocking(move || {
                match file.read_segment(segment_index) {
                    Ok(segment) => responder.respond(segment),
                    Err(error) => tracing::warn!(%error, segment_index, "cannot serve a segment of a staged file"),
                }
                drop(permit);
            });
        }
    }
}

/// Durably stages the file of `deal` from the entry holder `peer`, unless it is staged already.
pub(super) async fn fetch_large_file(ingest: &Ingest, peer: PublicKey, deal: Deal) -> Result<(), WireError> {
    let context = ingest.context.clone();
    if run_blocking(move || context.staging.extend_large_file(&deal)).await.map_err(convert_store_error)? {
        return Ok(());
    }
    let (deal_id, timeout) = (deal.compute_id(), get_stall_timeout(ingest));
    let fetch_segment = |segment_index| async move {
        let body = codec::encode(&RangeRequest { deal_id, segment_index });
        ingest.context.network.request(peer, Protocol::IngestRange, body, timeout).await.map_err(|error| {
            WireError::new(ErrorCode::Unavailable, format!("cannot fetch segment {segment_index}: {error}"))
        })
    };
    let segments = futures::stream::iter(0..count_segments(deal.size)).map(fetch_segment);
    stage_large_file(ingest, deal, segments.buffered(FETCH_WINDOW_SEGMENTS)).await
}

/// Writes the file's `segments`, checks them against `deal`, and makes them durable.
pub(super) async fn stage_large_file(
    ingest: &Ingest,
    deal: Deal,
    segments: impl Stream<Item = Result<Bytes, WireError>>,
) -> Result<(), WireError> {
    let _reservation = ingest.stream_quota.try_reserve(deal.account_id, 1)?;
    let context = ingest.context.clone();
    let mut writer =
        run_blocking(move || context.staging.create_large_file(deal)).await.map_err(convert_store_error)?;
    let mut segments = pin!(segments.take(count_segments(deal.size) as usize));
    let mut next_segment = segments.try_next().await?;
    while let Some(segment) = next_segment {
        let write_segment = run_blocking(move || writer.append(&segment).map(|()| writer).map_err(convert_store_error));
        (writer, next_segment) = tokio::try_join!(write_segment, segments.try_next())?;
    }
    let context = ingest.context.clone();
    run_blocking(move || {
        let file = writer.verify().map_err(convert_content_mismatch)?;
        context.staging.add_large_file(file).map_err(convert_store_error)
    })
    .await
}
