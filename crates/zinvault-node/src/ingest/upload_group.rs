//! The route of several small uploads in one request. Each of them is then an ordinary upload.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use zinvault_http::read_body;
use zinvault_wire::{MAX_GROUP_LENGTH, SEALING_WAIT_HEADER, UploadGroup, WireError, decode_volume_header};

use super::Ingest;
use super::body_reader::BodyReader;
use super::route::run_upload;

/// Until the body is complete, its bytes count against the server's limit on incomplete requests.
pub(super) async fn handle_upload_group(
    State(ingest): State<Arc<Ingest>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    let requested_id = decode_volume_header(&headers)?;
    let UploadGroup(uploads) = UploadGroup::decode(&read_body(body, MAX_GROUP_LENGTH).await?)?;
    ingest.group_count.inc();
    let uploads = uploads.into_iter().map(|(signed_deal, body)| {
        let reader = BodyReader::new(body.into(), signed_deal.deal.body_length());
        run_upload(&ingest, signed_deal, requested_id, None, reader, false)
    });
    let results = futures::future::join_all(uploads).await;
    let wait_ms = ingest.call_holder(|holder| requested_id.map_or(0, |id| holder.estimate_sealing_wait_ms(id)));
    let errors = Vec::from_iter(results.into_iter().map(Result::err));
    Ok(([(SEALING_WAIT_HEADER, wait_ms)], Json(errors)).into_response())
}
