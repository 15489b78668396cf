//! A mock operator's routes for the order of volumes and for uploads whose deal follows their bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::post;
use futures::TryStreamExt;
use zinvault_client::wire::*;
use zinvault_http::{Encoded, RouterExt, convert_body_error};
use zinvault_ledger::upload_order::{UploadVolume, VolumeRole};

use super::MockNetwork;

#[derive(Default)]
pub struct EarlyUploads {
    /// Makes operator 0 the entry holder of the only volume.
    pub has_order: AtomicBool,
    /// Without it, operators lack the route like earlier releases.
    pub is_supported: AtomicBool,
    pub request_count: AtomicUsize,
    pub received_length: AtomicUsize,
    pub deal_count: AtomicUsize,
}

pub fn build_router(network: Arc<MockNetwork>) -> Router {
    Router::new().route(EARLY_UPLOAD_PATH, post(accept_upload)).route_request(get_order).with_state(network)
}

fn check_route(is_enabled: &AtomicBool) -> Result<(), WireError> {
    is_enabled
        .load(Ordering::SeqCst)
        .then_some(())
        .ok_or(WireError::new(ErrorCode::NotFound, "the mock lacks the route"))
}

async fn get_order(network: Arc<MockNetwork>, _: UploadOrderRequest) -> Result<UploadOrder, WireError> {
    let entry_holder_id = network.genesis.founders[0].compute_id();
    let volume = UploadVolume { volume_id: 0, entry_holder_id, is_bulk: false, role: VolumeRole::Active };
    let volumes = Vec::from_iter(network.early_uploads.has_order.load(Ordering::SeqCst).then_some(volume));
    Ok(UploadOrder { tip_height: network.chain.lock().get_tip().height, round_trip_ms: 50, volumes })
}

async fn accept_upload(
    State(network): State<Arc<MockNetwork>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Encoded<UploadResponse>, WireError> {
    let (counts, mut chunks, mut bytes) = (&network.early_uploads, body.into_data_stream(), Vec::new());
    counts.request_count.fetch_add(1, Ordering::SeqCst);
    check_route(&counts.is_supported)?;
    while let Some(chunk) = chunks.try_next().await.map_err(convert_body_error)? {
        counts.received_length.fetch_add(chunk.len(), Ordering::SeqCst);
        bytes.extend(chunk);
    }
    let (deal, mut chain) = (split_early_upload(&headers, &mut bytes)?.deal, network.chain.lock());
    counts.deal_count.fetch_add(1, Ordering::SeqCst);
    chain.files.insert(deal.file_id, bytes.split_off(deal.entry_size() as usize).into());
    chain.files.extend(deal.catalog_entry.map(|attached| (attached.file_id, bytes.into())));
    chain.pool.push(deal);
    Ok(Encoded(UploadResponse { volume_id: 0 }))
}
