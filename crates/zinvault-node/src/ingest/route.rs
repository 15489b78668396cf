//! The HTTP handlers of an upload. Every check that needs no file bytes runs before the body is read.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use zinvault_holder::ingest::{Destination, get_max_inline_size};
use zinvault_http::Encoded;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::VolumeId;
use zinvault_wire::{
    AdmissionRequest, ErrorCode, MAX_BUFFERED_FILE_SIZE, Resumption, SEALING_WAIT_HEADER, UploadResponse, WireError,
    decode_deal_header, decode_resumption_header, decode_volume_header,
};

use super::Ingest;
use super::body_reader::BodyReader;
use super::relay::relay_upload;
use super::replication::UploadResult;
use super::streamed_body::stage_streamed_body;
use super::upload::Upload;

pub(super) async fn handle_admission(ingest: Arc<Ingest>, request: AdmissionRequest) -> Result<(), WireError> {
    let result = reserve_upload(&ingest, request.deal, request.volume_id).and_then(|upload| {
        let is_connected = |peer: &_| ingest.context.network.is_connected(peer);
        ingest.call_holder(|mut it| it.grant_admission(&upload.deal.deal, request.volume_id, is_connected))
    });
    ingest.deferred_count.inc_by(result.is_err().into());
    result
}

pub(super) async fn handle_upload(
    State(ingest): State<Arc<Ingest>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    answer_upload(ingest, headers, body, false).await
}

pub(super) async fn handle_parallel_upload(
    State(ingest): State<Arc<Ingest>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    answer_upload(ingest, headers, body, true).await
}

/// With `is_parallel`, the body has only the catalog entry.
async fn answer_upload(
    ingest: Arc<Ingest>,
    headers: HeaderMap,
    body: Body,
    is_parallel: bool,
) -> Result<Response, WireError> {
    let (signed_deal, requested_id) = (decode_deal_header(&headers)?, decode_volume_header(&headers)?);
    let resumption = decode_resumption_header(&headers)?;
    let (offset, size) = (resumption.map_or(0, |it| it.offset), signed_deal.deal.size);
    if offset > size || (offset > 0 && size <= MAX_BUFFERED_FILE_SIZE) {
        let message = format!("the offset is {offset}, expected at most the size {size} of a streamed file");
        return Err(WireError::new(ErrorCode::BadRequest, message));
    }
    if is_parallel && (resumption.is_none() || size <= MAX_BUFFERED_FILE_SIZE) {
        let message = format!("a parallel upload needs a resumption header, and a size above {MAX_BUFFERED_FILE_SIZE}");
        return Err(WireError::new(ErrorCode::BadRequest, message));
    }
    let reader = BodyReader::new(body, signed_deal.deal.body_length() - if is_parallel { size } else { offset });
    let volume_id = run_upload(&ingest, signed_deal, requested_id, resumption, reader, is_parallel).await?;
    let wait_ms = ingest.call_holder(|holder| holder.estimate_sealing_wait_ms(volume_id));
    Ok(([(SEALING_WAIT_HEADER, wait_ms)], Encoded(UploadResponse { volume_id })).into_response())
}

/// Takes one upload to its acknowledgements or its refusal, and counts the result.
pub(super) async fn run_upload(
    ingest: &Arc<Ingest>,
    signed_deal: SignedDeal,
    requested_id: Option<VolumeId>,
    resumption: Option<Resumption>,
    mut reader: BodyReader,
    is_parallel: bool,
) -> UploadResult {
    let start_time = Instant::now();
    match accept_upload(ingest, signed_deal, requested_id, resumption, &mut reader, is_parallel).await {
        Ok(volume_id) => {
            ingest.accepted_count.inc();
            ingest.acknowledgement_seconds.observe(start_time.elapsed().as_secs_f64());
            Ok(volume_id)
        }
        Err(error) => {
            ingest.refused_count.inc();
            tracing::debug!(%error, size = signed_deal.deal.size, "refusing an upload");
            reader.discard_remainder().await;
            Err(error)
        }
    }
}

fn reserve_upload(ingest: &Ingest, signed_deal: SignedDeal, volume_id: Option<VolumeId>) -> Result<Upload, WireError> {
    let max_inline_size = get_max_inline_size(&ingest.context.chain.get_view().tip.state);
    Upload::reserve(ingest, signed_deal, volume_id, signed_deal.deal.size > max_inline_size)
}

async fn accept_upload(
    ingest: &Arc<Ingest>,
    signed_deal: SignedDeal,
    requested_id: Option<VolumeId>,
    resumption: Option<Resumption>,
    reader: &mut BodyReader,
    is_parallel: bool,
) -> UploadResult {
    let (deal, mut upload) = (signed_deal.deal, reserve_upload(ingest, signed_deal, requested_id)?);
    let destination = ingest.admit_upload(&deal, requested_id)?;
    let mut contents = Vec::new();
    if deal.catalog_entry.is_some() {
        contents.push(reader.read_bytes(deal.entry_size()).await?);
    }
    if upload.is_streamed {
        let route = match destination {
            Destination::Volume(id) => ingest.holder.call_ingest(|holder| holder.plan_segment_route(None, id)),
            Destination::Relay => None,
        };
        stage_streamed_body(ingest, upload.deal, resumption, route, (!is_parallel).then_some(reader)).await?;
    } else {
        contents.insert(0, reader.read_bytes(deal.size).await?);
    }
    upload.add_inline_files(ingest, contents).await?;

    let upload = Arc::new(upload);
    if let Destination::Volume(volume_id) = destination {
        let result = ingest.replicate_upload(upload.clone(), volume_id).await;
        // A volume can fail during a long transfer, which the client then need not repeat.
        if result.is_ok() || !upload.is_streamed {
            return result;
        }
    }
    relay_upload(ingest, upload).await
}
