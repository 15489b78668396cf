//! The path of an upload from its HTTP request to a deal batch with three acknowledgements.
//!
//! The decisions are in [`zinvault_holder::ingest`]. This module receives the bytes from the client ([`route`]),
//! takes them to the entry holder ([`relay`]), and from there ([`replication`]) to its co-holders ([`co_holder`]).
//! The segments of a large file travel ahead of its offer ([`transfers`]).

mod body_reader;
mod co_holder;
mod early_upload;
mod errors;
mod messages;
mod parallel_upload;
mod probe;
mod push_receiver;
mod push_sender;
mod range_transfer;
mod relay;
mod replication;
mod reservation;
mod route;
mod segment_window;
mod streamed_body;
mod transfers;
mod upload;
mod upload_group;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use zinvault_holder::ingest::{Destination, get_request_timeout_ms};
use zinvault_http::RouterExt;
use zinvault_http::quota::Quota;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::VolumeId;
use zinvault_wire::{ErrorCode, UPLOAD_PATH, WireError};

use self::push_sender::Pushes;
use self::range_transfer::RangeActivity;
use self::replication::PendingUploads;
use self::transfers::Transfers;
use crate::NodeContext;
use crate::holder_handle::HolderHandle;
use crate::metrics::{Counter, Histogram};
use crate::sealer::Sealer;

/// The memory for small files between the start of their request and their acknowledgement, in each class of volumes.
/// One account gets half.
const MAX_BUFFERED_BYTES: u64 = 128 << 20;
/// Added to each small file's size, so that [`MAX_BUFFERED_BYTES`] also bounds their number.
const REQUEST_OVERHEAD_BYTES: u64 = 8 << 10;
/// The large files that are written at one time. Each buffers a few MiB. One account gets half.
const MAX_STREAMED_FILES: u64 = 48;
/// The requests that bring segments of those files, each with a buffer of one. One account gets half.
const MAX_SEGMENT_REQUESTS: u64 = 128;
/// The file bytes on their way to standbys. It covers the rate limit of a volume on the slowest link.
const MAX_FORWARDED_BYTES: usize = 64 << 20;
/// The segments of all large files that are in flight between this node and its peers, beyond two for each file.
const MAX_SEGMENTS_IN_FLIGHT: usize = 192;
/// The lowest rate that a request between operators is expected to get. Probes find a silent holder much sooner.
const MIN_PEER_BYTES_PER_SECOND: u64 = 256 << 10;

/// What the tasks of the upload path share.
pub(crate) struct Ingest {
    context: Arc<NodeContext>,
    holder: Arc<HolderHandle>,
    sealer: Arc<Sealer>,
    range_activity: RangeActivity,
    /// For the ordinary and for the bulk volumes, so that a migration leaves room for its account's filings.
    buffer_quotas: [Arc<Quota>; 2],
    stream_quota: Arc<Quota>,
    connection_quota: Arc<Quota>,
    forwarding_permits: Arc<Semaphore>,
    segment_permits: Semaphore,
    transfers: Mutex<Transfers>,
    transfer_started: Notify,
    pushes: Mutex<Pushes>,
    pending_uploads: Mutex<PendingUploads>,
    accepted_count: Counter,
    refused_count: Counter,
    deferred_count: Counter,
    relayed_count: Counter,
    segment_request_count: Counter,
    group_count: Counter,
    acknowledgement_seconds: Histogram,
}

impl Ingest {
    fn get_request_timeout(&self) -> Duration {
        Duration::from_millis(get_request_timeout_ms(self.context.parameters()))
    }

    /// Returns the timeout of a request to another operator that carries `byte_count` bytes of files.
    fn get_transfer_timeout(&self, byte_count: usize) -> Duration {
        self.get_request_timeout() + Duration::from_secs(byte_count as u64 / MIN_PEER_BYTES_PER_SECOND)
    }

    /// Calls the holder, after giving it the current wait for the bandwidth limit and the sealing threads.
    fn call_holder<T>(&self, call: impl FnOnce(zinvault_holder::ingest::Ingest) -> T) -> T {
        let link_wait_ms = self.context.network.bandwidth().estimate_upload_wait().as_millis() as u64;
        let wait_ms = self.sealer.estimate_wait_ms() + link_wait_ms;
        self.holder.call_ingest(|mut holder| {
            holder.set_sealing_wait(wait_ms);
            call(holder)
        })
    }

    fn admit_upload(&self, deal: &Deal, requested_id: Option<VolumeId>) -> Result<Destination, WireError> {
        let is_connected = |peer: &_| self.context.network.is_connected(peer);
        self.call_holder(|mut holder| holder.admit_upload(deal, requested_id, is_connected))
    }

    /// Returns whether `peer` is connected and takes files without an offer, which link revision 1 does not.
    fn takes_early_copies(&self, peer: &PublicKey) -> bool {
        self.context.network.is_connected(peer) && self.context.network.get_link_revision(peer) > Some(1)
    }

    /// Counts `error` against `peer` if no honest operator's request causes it.
    fn blame_sender(&self, peer: PublicKey, error: &WireError) {
        if matches!(error.code, ErrorCode::BadRequest | ErrorCode::DigestMismatch) {
            self.context.network.report_misbehavior(peer);
        }
    }
}

/// Returns the upload route of a node that is not an operator.
pub(crate) fn build_observer_router() -> Router {
    let refuse_upload = async || WireError::new(ErrorCode::NoWritableVolume, "this node is not an operator");
    Router::new().route(UPLOAD_PATH, post(refuse_upload))
}

/// Starts the tasks of the upload path and returns its route.
pub(crate) fn start(
    context: &Arc<NodeContext>,
    holder: Arc<HolderHandle>,
    sealer: Arc<Sealer>,
) -> (Arc<Ingest>, Router) {
    let metrics = &context.metrics;
    let ingest = Arc::new(Ingest {
        context: context.clone(),
        holder,
        sealer,
        range_activity: RangeActivity::default(),
        buffer_quotas: [MAX_BUFFERED_BYTES; 2].map(|limit| Quota::new("upload buffer bytes", limit)),
        stream_quota: Quota::new("transfers of large files", MAX_STREAMED_FILES),
        connection_quota: Quota::new("connections for segments", MAX_SEGMENT_REQUESTS),
        forwarding_permits: Arc::new(Semaphore::new(MAX_FORWARDED_BYTES)),
        segment_permits: Semaphore::new(MAX_SEGMENTS_IN_FLIGHT),
        transfers: Mutex::default(),
        transfer_started: Notify::new(),
        pushes: Mutex::default(),
        pending_uploads: Mutex::default(),
        accepted_count: metrics.register_counter("uploads_accepted", "Uploads that three holders acknowledged"),
        refused_count: metrics.register_counter("uploads_refused", "Uploads that were answered with an error"),
        deferred_count: metrics.register_counter("admissions_refused", "Uploads refused before any byte was sent"),
        relayed_count: metrics.register_counter("uploads_relayed", "Accepted uploads whose volume this node selected"),
        segment_request_count: metrics
            .register_counter("segment_requests", "Connections that brought segments of a large file"),
        group_count: metrics.register_counter("upload_groups", "Requests that brought several small uploads"),
        acknowledgement_seconds: metrics
            .register_histogram("upload_acknowledgement_seconds", "Time from an upload's request to its acceptance"),
    });
    context.spawn_service("upload acknowledgements", co_holder::serve_requests(ingest.clone()));
    context.spawn_service("upload ranges", range_transfer::serve_requests(ingest.clone()));
    context.spawn_service("pushed uploads", push_receiver::serve_requests(ingest.clone()));
    context.spawn_service("interrupted uploads", transfers::abandon_idle_transfers(ingest.clone()));
    context.spawn_service("relayed uploads", relay::serve_requests(ingest.clone()));
    let router = Router::new()
        .route(UPLOAD_PATH, post(route::handle_upload))
        .route(zinvault_wire::PARALLEL_UPLOAD_PATH, post(route::handle_parallel_upload))
        .route(zinvault_wire::UPLOAD_SEGMENTS_PATH, post(parallel_upload::handle_segments))
        .route(zinvault_wire::UPLOAD_GROUP_PATH, post(upload_group::handle_upload_group))
        .route_request(route::handle_admission)
        .route_request(streamed_body::handle_offset_request);
    let router = router.route(zinvault_wire::EARLY_UPLOAD_PATH, post(early_upload::handle_early_upload));
    (ingest.clone(), router.with_state(ingest))
}
