//! The receiver of an offer or of a relayed upload fetches the segments of a large file that no push has brought.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use zinvault_holder::ingest::SegmentRoute;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::DealId;
use zinvault_ledger::records::KeyedDeal;
use zinvault_net::{InboundRequest, Protocol, RequestError};
use zinvault_seal::content::count_segments;
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::errors::convert_store_error;
use super::messages::{MAX_CONTROL_LENGTH, RangeRequest};
use super::segment_window::WindowError;
use super::transfers::{Sender, Transfer};
use crate::run_blocking;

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

/// Sends the request `body` about the staged file of `deal`, once any push of it to `peer` has ended, and waits
/// while `peer` keeps fetching that file.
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
    let transfer_timeout = Duration::from_secs(deal.size / MIN_TRANSFER_BYTES_PER_SECOND);
    let push = ingest.pushes.lock().wait_for_push(peer, deal.compute_id());
    if tokio::time::timeout(ingest.get_stall_timeout() + transfer_timeout, push).await != Ok(false) {
        return Err(RequestError::Timeout);
    }
    let request_signal = ingest.range_activity.offer_file(peer, deal.compute_id());
    let stall_timeout = ingest.get_stall_timeout() + extra_timeout;
    let wait_for_stall =
        async { while tokio::time::timeout(stall_timeout, request_signal.notified()).await.is_ok() {} };
    let total_timeout = stall_timeout + transfer_timeout;
    tokio::select! {
        response = ingest.context.network.request(peer, protocol, body, total_timeout) => response,
        () = wait_for_stall => Err(RequestError::Timeout),
    }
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

/// Durably stages the file of `keyed` from `peer`, unless it is staged already. It continues an earlier transfer.
pub(super) async fn fetch_large_file(
    ingest: &Arc<Ingest>,
    peer: PublicKey,
    keyed: KeyedDeal,
    route: Option<SegmentRoute>,
) -> Result<(), WireError> {
    let (deal, sender) = (keyed.deal, Sender::Peer(peer));
    if ingest.extend_staged_file(deal).await? {
        return Ok(());
    }
    let _reservation = ingest.stream_quota.try_reserve(deal.account_id, 1)?;
    if let Some(transfer) = ingest.find_transfer(sender, deal.compute_id()) {
        match fetch_missing_segments(ingest, peer, &transfer).await {
            // It may have started with another expiry, or with bytes that the peer had not verified.
            Ok(()) if ingest.extend_staged_file(deal).await? => return Ok(()),
            Err(error) if transfer.file.count_readable_segments().is_some() => return Err(error),
            _ => {}
        }
    }
    fetch_missing_segments(ingest, peer, &*ingest.start_transfer(sender, None, keyed, route).await?).await
}

async fn fetch_missing_segments(ingest: &Ingest, peer: PublicKey, transfer: &Transfer) -> Result<(), WireError> {
    let (file, deal_id) = (&transfer.file, transfer.file.deal.compute_id());
    let fetch_segment = |segment_index| async move {
        let body = codec::encode(&RangeRequest { deal_id, segment_index });
        let response = ingest.context.network.request(peer, Protocol::IngestRange, body, Duration::MAX).await;
        let bytes = response.map_err(|error| {
            WireError::new(ErrorCode::Unavailable, format!("cannot fetch segment {segment_index}: {error}"))
        })?;
        ingest.write_segment(transfer, segment_index, bytes).await
    };
    let indices = file.count_readable_segments().unwrap_or(0)..count_segments(file.deal.size);
    ingest.transfer_segments(peer, None, indices, fetch_segment).await.map_err(|error| match error {
        WindowError::Request(error) => error,
        _ => WireError::new(ErrorCode::Unavailable, "no segment has arrived within the timeout"),
    })
}

impl Ingest {
    /// If the large file of `deal` is staged, keeps it until the deal's expiry and returns `true`.
    pub(super) async fn extend_staged_file(&self, deal: Deal) -> Result<bool, WireError> {
        let context = self.context.clone();
        run_blocking(move || context.staging.extend_large_file(&deal)).await.map_err(convert_store_error)
    }
}
