//! The route of an upload whose signed deal follows its bytes. Once it is complete, it is an ordinary upload.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use zinvault_http::read_body;
use zinvault_wire::{DEAL_HEADER, MAX_EARLY_REQUEST_LENGTH, WireError, encode_deal_header, split_early_upload};

use super::Ingest;
use super::route::handle_upload;

/// Until its deal arrives, the bytes count against the server's limit on incomplete requests.
pub(super) async fn handle_early_upload(
    ingest: State<Arc<Ingest>>,
    mut headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    let mut bytes = read_body(body, MAX_EARLY_REQUEST_LENGTH).await?;
    let deal = split_early_upload(&headers, &mut bytes)?;
    headers.insert(DEAL_HEADER, HeaderValue::try_from(encode_deal_header(&deal)).expect("the value is hexadecimal"));
    handle_upload(ingest, headers, bytes.into()).await
}
