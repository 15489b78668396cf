//! `GET` and `HEAD /v1/files/{file_id}`.

use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use zinvault_client::receipt::Receipt;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{AccountKey, ClientError, FileReader};
use zinvault_ledger::ids::FileId;

use super::extract::{FileIdParameter, authenticate_account};
use super::range::{Selection, select_range};
use super::{Services, acquire_permit};
use crate::uploads::Upload;

/// The reads that are fetching their first segment. The server bounds the segments that wait for a client.
pub(super) const MAX_CONCURRENT_READS: usize = 1024;
/// The segments that all reads together fetch ahead of their clients.
pub(super) const MAX_READ_AHEAD_SEGMENTS: usize = 256;

pub(super) async fn get_file(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, WireError> {
    let _permit = acquire_permit(&services.read_permits, "fetching other files").await?;
    let account = authenticate_account(&services.accounts, &headers).ok().map(|account| account.key.clone());
    // The file can be withheld at any time, and with a token it may be withheld already.
    let cache_control = if account.is_some() { "private, no-cache" } else { "public, no-cache" };
    let reader = open_file(&services, file_id, account).await?;
    let (size, etag) = (reader.size(), format!("\"{file_id}\""));
    let get_header = |name: HeaderName| headers.get(name).and_then(|value| value.to_str().ok());
    let is_match = |tag: &str| tag == etag || tag == "*";
    if headers.contains_key(header::IF_MATCH) && !list_tags(&headers, header::IF_MATCH).any(is_match) {
        let error = WireError::new(ErrorCode::BadRequest, format!("If-Match does not list the file's ETag {etag}"));
        return Ok((StatusCode::PRECONDITION_FAILED, error).into_response());
    }
    let is_cached = list_tags(&headers, header::IF_NONE_MATCH).any(|tag| is_match(tag.trim_start_matches("W/")));
    let range = get_header(header::RANGE).filter(|_| get_header(header::IF_RANGE).is_none_or(|tag| tag == etag));
    let cache_headers = [(header::ETAG, &*etag), (header::CACHE_CONTROL, cache_control)];
    if is_cached {
        return Ok((StatusCode::NOT_MODIFIED, cache_headers).into_response());
    }
    let (status, content_range, range) = match range.map_or(Selection::Whole, |range| select_range(range, size)) {
        Selection::Whole => (StatusCode::OK, None, 0..size),
        Selection::Part(range) => {
            let content_range = [(header::CONTENT_RANGE, format!("bytes {}-{}/{size}", range.start, range.end - 1))];
            (StatusCode::PARTIAL_CONTENT, Some(content_range), range)
        }
        Selection::Unsatisfiable => {
            let error =
                WireError::new(ErrorCode::BadRequest, format!("the range lies outside the file's {size} bytes"));
            let content_range = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
            return Ok((StatusCode::RANGE_NOT_SATISFIABLE, content_range, error).into_response());
        }
    };
    let content_headers = [
        (header::CONTENT_LENGTH, &*(range.end - range.start).to_string()),
        // Anyone can store a file, so a browser must never run one in the gateway's origin.
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "sandbox"),
        (header::ACCEPT_RANGES, "bytes"),
    ];
    let body =
        if method == Method::HEAD { Body::empty() } else { stream_range(&services, file_id, reader, range).await? };
    Ok((status, cache_headers, content_headers, content_range, body).into_response())
}

/// Streams the verified bytes in `range` of a file whose size the caller knows.
pub(super) async fn open_body(
    services: &Services,
    file_id: FileId,
    account: Option<Arc<AccountKey>>,
    range: Range<u64>,
) -> Result<Body, WireError> {
    let _permit = acquire_permit(&services.read_permits, "fetching other files").await?;
    stream_range(services, file_id, open_file(services, file_id, account).await?, range).await
}

/// A failure of the first part can still be a status. A later one closes the connection short of the length.
async fn stream_range(
    services: &Services,
    file_id: FileId,
    reader: FileReader,
    range: Range<u64>,
) -> Result<Body, WireError> {
    let mut parts = reader.share_read_ahead(services.read_ahead_permits.clone()).read_range(range);
    let first_part = parts.try_next().await?;
    Ok(Body::from_stream(futures::stream::iter(first_part.map(Ok)).chain(parts).inspect(move |result| {
        if let Err(error) = result {
            tracing::warn!(%file_id, %error, "read aborted");
        }
    })))
}

/// Lists the entity tags in all headers with `name`.
fn list_tags(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    headers.get_all(name).into_iter().flat_map(|value| value.to_str().unwrap_or_default().split(',')).map(str::trim)
}

/// `account` may also read its withheld deals.
async fn open_file(
    services: &Services,
    file_id: FileId,
    account: Option<Arc<AccountKey>>,
) -> Result<FileReader, WireError> {
    let is_unexpired = |receipt: &Receipt| receipt.entry().expires_at_ms > get_current_time_ms();
    let is_expected = |upload: &Arc<Upload>| upload.result.get().is_none_or(|it| it.as_ref().is_ok_and(is_unexpired));
    match services.client.open_permitted_file(file_id, account).await {
        Err(ClientError::NotFound { .. }) if services.uploads.list_uploads(&file_id).iter().any(is_expected) => {
            Err(WireError::new(ErrorCode::Unavailable, format!("file {file_id} is not saved yet")))
        }
        result => Ok(result?),
    }
}
