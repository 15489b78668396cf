//! `GET` and `HEAD /v1/files/{file_id}`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{ClientError, FileReader};
use zinvault_ledger::ids::FileId;

use super::Services;
use super::extract::FileIdParameter;
use super::range::{Selection, select_range};

/// Each read holds one segment in memory.
pub(super) const MAX_CONCURRENT_READS: usize = 1024;
/// The further segments of all long reads. The bound is separate, so that long reads cannot block short ones.
pub(super) const MAX_READ_AHEAD_SEGMENTS: usize = 1024;
/// A read that finds no free memory within this time is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn get_file(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, WireError> {
    let read_permit = reserve_segments(&services.read_permits, 1).await?;
    let reader = open_file(&services, file_id).await?;
    let (size, etag) = (reader.size(), format!("\"{file_id}\""));
    let get_header = |name: HeaderName| headers.get(name).and_then(|value| value.to_str().ok());
    let is_cached = get_header(header::IF_NONE_MATCH).is_some_and(|tags| {
        tags.split(',').map(|tag| tag.trim().trim_start_matches("W/")).any(|tag| tag == etag || tag == "*")
    });
    let range = get_header(header::RANGE).filter(|_| get_header(header::IF_RANGE).is_none_or(|tag| tag == etag));
    let cache_headers = [(header::ETAG, &*etag), (header::CACHE_CONTROL, "public, max-age=31536000, immutable")];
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
        (header::ACCEPT_RANGES, "bytes"),
    ];
    let body = if method == Method::HEAD {
        Body::empty()
    } else {
        let read_ahead_count = FileReader::count_buffered_segments(range.end - range.start) - 1;
        let permits = [read_permit, reserve_segments(&services.read_ahead_permits, read_ahead_count).await?];
        // A failure of the first part can still be a status. A later one closes the connection short of the length.
        let mut parts = reader.read_range(range);
        let first_part = parts.try_next().await?;
        Body::from_stream(futures::stream::iter(first_part.map(Ok)).chain(parts).inspect(move |result| {
            let _held_until_the_body_ends = &permits;
            if let Err(error) = result {
                tracing::warn!(%file_id, %error, "read aborted");
            }
        }))
    };
    Ok((status, cache_headers, content_headers, content_range, body).into_response())
}

async fn reserve_segments(permits: &Arc<Semaphore>, segment_count: u32) -> Result<OwnedSemaphorePermit, WireError> {
    let acquisition = permits.clone().acquire_many_owned(segment_count);
    let permit = tokio::time::timeout(ADMISSION_TIMEOUT, acquisition).await.ok().and_then(Result::ok);
    let message = "the gateway is busy: all read buffers are in use";
    permit.ok_or_else(|| WireError::new(ErrorCode::Busy, message))
}

async fn open_file(services: &Services, file_id: FileId) -> Result<FileReader, WireError> {
    let is_known = || services.uploads.list_uploads(&file_id).iter().any(|upload| !upload.has_failed());
    match services.client.open_file(file_id).await {
        Err(ClientError::NotFound { .. }) if is_known() => {
            Err(WireError::new(ErrorCode::Unavailable, format!("file {file_id} is not saved yet")))
        }
        result => Ok(result?),
    }
}
