//! The path of an upload from its HTTP request to a deal batch with three acknowledgements.
//!
//! The operator that the client contacts is the *entry holder*. It checks the deal ([`route`]), reserves sealing
//! capacity ([`admission`]), selects one of its open volumes ([`volume_selection`]) and collects its co-holders'
//! acknowledgements ([`replication`], [`co_holder`]), for small files in batches ([`batcher`]).

mod admission;
mod batcher;
mod co_holder;
mod errors;
mod messages;
mod range_transfer;
mod replication;
mod route;
mod volume_selection;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::records::Acknowledgement;
use zinvault_seal::Hash;
use zinvault_wire::time::get_current_time_ms;
use zinvault_wire::{ErrorCode, UPLOAD_PATH, WireError};

use self::admission::Admission;
use self::range_transfer::RangeActivity;
use self::volume_selection::VolumeSelector;
use crate::NodeContext;
use crate::holder_handle::HolderHandle;
use crate::metrics::{Counter, Histogram};

/// The memory for small files between the start of their request and their acknowledgement. Above it uploads get 429.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// Added to each small file's size, so that [`MAX_BUFFERED_BYTES`] also bounds their number.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
/// The large files that are written at one time. Each buffers a few MiB. Above it uploads get 429.
const MAX_STREAMED_FILES: usize = 24;

/// What the tasks of the upload path share.
struct Ingest {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    admission: Arc<Admission>,
    selector: Mutex<VolumeSelector>,
    range_activity: RangeActivity,
    buffer_permits: Arc<Semaphore>,
    stream_permits: Semaphore,
    small_uploads: mpsc::Sender<batcher::QueuedUpload>,
    accepted_count: Counter,
    refused_count: Counter,
    acknowledgement_seconds: Histogram,
}

impl Ingest {
    fn sign_acknowledgement(&self, deals_hash: &Hash, accepted: &[bool]) -> Acknowledgement {
        let (view, keyring) = (self.context.chain.get_view(), &self.context.keyring);
        Acknowledgement::new(&view.tip.state, keyring, self.operator_id, deals_hash, accepted, get_current_time_ms())
    }

    /// Returns the time allowed for one round trip to a co-holder, with its signature checks and its `fdatasync`.
    fn get_request_timeout(&self) -> Duration {
        Duration::from_millis(3 * self.context.genesis.parameters.delay_bound_ms) + Duration::from_secs(2)
    }
}

/// Returns the upload route of a node that is not an operator.
pub(crate) fn build_observer_router() -> Router {
    let refuse_upload = async || WireError::new(ErrorCode::NoWritableVolume, "this node is not an operator");
    Router::new().route(UPLOAD_PATH, post(refuse_upload))
}

/// Starts the tasks of the upload path and returns its route.
pub(crate) fn start(context: &Arc<NodeContext>, operator_id: OperatorId, holder: Arc<HolderHandle>) -> Router {
    let (small_uploads, small_upload_receiver) = mpsc::channel(MAX_BUFFERED_BYTES / REQUEST_OVERHEAD_BYTES);
    let metrics = &context.metrics;
    let ingest = Arc::new(Ingest {
        context: context.clone(),
        operator_id,
        admission: Arc::new(Admission::new(context.clone(), operator_id, holder)),
        selector: Mutex::new(VolumeSelector::new(operator_id, &context.genesis.parameters)),
        range_activity: RangeActivity::default(),
        buffer_permits: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
        stream_permits: Semaphore::new(MAX_STREAMED_FILES),
        small_uploads,
        accepted_count: metrics.register_counter("uploads_accepted", "Uploads that three holders acknowledged"),
        refused_count: metrics.register_counter("uploads_refused", "Uploads that were answered with an error"),
        acknowledgement_seconds: metrics
            .register_histogram("upload_acknowledgement_seconds", "Time from an upload's request to its acceptance"),
    });
    context.spawn_service("upload batcher", batcher::run_batcher(ingest.clone(), small_upload_receiver));
    context.spawn_service("upload acknowledgements", co_holder::serve_requests(ingest.clone()));
    context.spawn_service("upload ranges", range_transfer::serve_requests(ingest.clone()));
    Router::new().route(UPLOAD_PATH, post(route::handle_upload)).with_state(ingest)
}
