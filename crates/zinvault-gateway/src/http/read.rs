//! `GET` and `HEAD /v1/files/{file_id}`.

use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::SemaphorePermit;
use zinvault_client::encryption::{FileKey, Trailer, is_possible_stored_size};
use zinvault_client::receipt::Receipt;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{AccountKey, ClientError, FileReader, ReadCache};
use zinvault_ledger::ids::FileId;

use super::Services;
use super::decryption::{FILE_KEY_HEADER, select_content};
use super::extract::{FileIdParameter, authorize_owner_read};
use super::range::{Selection, select_range};
use crate::uploads::Upload;

/// The headers that say how a client treats a file.
pub(super) struct Presentation {
    pub cache_control: HeaderValue,
    /// They replace those of [`DEFAULT_CONTENT_HEADERS`].
    pub content_headers: HeaderMap,
}

/// Anyone can store a file, so a browser must never run one in the gateway's origin.
const DEFAULT_CONTENT_HEADERS: [(HeaderName, HeaderValue); 4] = [
    (header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream")),
    (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox")),
    (header::ACCEPT_RANGES, HeaderValue::from_static("bytes")),
];

pub(super) async fn get_file(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
    request: Request,
) -> Result<Response, WireError> {
    services.read_admission.wait_for_turn().await;
    let (Parts { method, headers, .. }, _) = request.into_parts();
    let account = authorize_owner_read(&services, &headers, file_id).await?.map(|grant| grant.key.clone());
    // The file can be withheld at any time, and with a token it may be withheld already.
    let cache_control =
        HeaderValue::from_static(if account.is_some() { "private, no-cache" } else { "public, no-cache" });
    let mut presentation = Presentation { cache_control, content_headers: HeaderMap::new() };
    let mut file = open_requested_file(&services, file_id, account, &method, &headers).await?;
    if is_possible_stored_size(file.reader.size()) || headers.contains_key(FILE_KEY_HEADER) {
        file = Box::pin(select_content(&services, file, &headers, &mut presentation)).await?;
    }
    respond_with_file(file, &method, &headers, presentation).await
}

/// The result of a request's `If-Match` and `If-None-Match`.
struct Preconditions {
    has_other_tag: bool,
    is_cached: bool,
    needs_content: bool,
}

fn evaluate_preconditions(method: &Method, headers: &HeaderMap, etag: &str) -> Preconditions {
    let is_match = |tag: &str| tag == etag || tag == "*";
    let has_other_tag =
        headers.contains_key(header::IF_MATCH) && !list_members(headers, header::IF_MATCH).any(is_match);
    let is_cached = list_members(headers, header::IF_NONE_MATCH).any(|tag| is_match(tag.trim_start_matches("W/")));
    Preconditions { has_other_tag, is_cached, needs_content: method != Method::HEAD && !has_other_tag && !is_cached }
}

/// Opens a file for a `GET` or `HEAD` with `headers`. `account` may also read its withheld deals.
pub(super) async fn open_requested_file<'a>(
    services: &'a Services,
    file_id: FileId,
    account: Option<Arc<AccountKey>>,
    method: &Method,
    headers: &HeaderMap,
) -> Result<OpenFile<'a>, WireError> {
    let needs_content = evaluate_preconditions(method, headers, &format!("\"{file_id}\"")).needs_content;
    open_file(services, file_id, account, headers, needs_content).await
}

/// Answers a `GET` or `HEAD` with `headers`.
pub(super) async fn respond_with_file(
    file: OpenFile<'_>,
    method: &Method,
    headers: &HeaderMap,
    Presentation { cache_control, content_headers }: Presentation,
) -> Result<Response, WireError> {
    let etag = format!("\"{}{}\"", file.file_id, if file.is_decrypted { "-plaintext" } else { "" });
    let get_header = |name: HeaderName| headers.get(name).and_then(|value| value.to_str().ok());
    let Preconditions { has_other_tag, is_cached, needs_content } = evaluate_preconditions(method, headers, &etag);
    let size = file.reader.size();
    if has_other_tag {
        let error = WireError::new(ErrorCode::BadRequest, format!("If-Match does not list the file's ETag {etag}"));
        return Ok((StatusCode::PRECONDITION_FAILED, error).into_response());
    }
    let range = get_header(header::RANGE).filter(|_| get_header(header::IF_RANGE).is_none_or(|tag| tag == etag));
    let cache_headers = ([(header::ETAG, &*etag)], [(header::CACHE_CONTROL, cache_control)]);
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
    let content_length = [(header::CONTENT_LENGTH, HeaderValue::from(range.end - range.start))];
    let body = if needs_content { file.build_body(range).await? } else { Body::empty() };
    Ok((status, cache_headers, DEFAULT_CONTENT_HEADERS, content_headers, content_length, content_range, body)
        .into_response())
}

/// A file that the reader may have.
pub(super) struct OpenFile<'a> {
    services: &'a Services,
    pub file_id: FileId,
    pub reader: FileReader,
    is_decrypted: bool,
    /// `None` until the read needs a holder.
    permit: Option<SemaphorePermit<'a>>,
}

impl OpenFile<'_> {
    /// Returns the plaintext of the private file with `trailer`.
    pub fn decrypt(self, key: &FileKey, trailer: &Trailer) -> Result<Self, WireError> {
        Ok(Self { reader: self.reader.decrypt(key, trailer)?, is_decrypted: true, ..self })
    }

    /// A failure of the first part can still be a status. A later one closes the connection short of the length.
    pub async fn build_body(self, range: Range<u64>) -> Result<Body, WireError> {
        let Self { services, file_id, reader, permit, .. } = self;
        if let Some(bytes) = reader.find_buffered_range(range.clone()) {
            return Ok(bytes.into());
        }
        let _permit = if permit.is_some() { permit } else { Some(services.read_admission.acquire_permit().await?) };
        let mut parts = reader.read_range(range);
        let first_part = parts.try_next().await?;
        Ok(Body::from_stream(futures::stream::iter(first_part.map(Ok)).chain(parts).inspect(move |result| {
            if let Err(error) = result {
                tracing::warn!(%file_id, %error, "read aborted");
            }
        })))
    }
}

/// Lists the members of all list headers with `name`.
pub(super) fn list_members(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    headers.get_all(name).into_iter().flat_map(|value| value.to_str().unwrap_or_default().split(',')).map(str::trim)
}

/// Returns the cache, unless the request with `headers` demands an answer from the holders.
pub(super) fn select_cache<'a>(services: &'a Services, headers: &HeaderMap) -> Option<&'a Arc<ReadCache>> {
    let is_bypassed = list_members(headers, header::CACHE_CONTROL).any(|it| it.eq_ignore_ascii_case("no-cache"));
    (!is_bypassed).then_some(&services.uploads.read_cache)
}

/// Opens a file for the request with `headers`. `account` may also read its withheld deals.
pub(super) async fn open_file<'a>(
    services: &'a Services,
    file_id: FileId,
    account: Option<Arc<AccountKey>>,
    headers: &HeaderMap,
    needs_content: bool,
) -> Result<OpenFile<'a>, WireError> {
    let cache = select_cache(services, headers);
    if let Some(cache) = cache
        && let Some(reader) = cache.find_file(file_id, account.clone()).await
    {
        return Ok(OpenFile { services, file_id, reader, is_decrypted: false, permit: None });
    }
    let permit = Some(services.read_admission.acquire_permit().await?);
    let result = match cache {
        Some(cache) => Box::pin(cache.open_file(file_id, account, needs_content)).await,
        None => Box::pin(services.client.open_permitted_file(file_id, account)).await,
    };
    let is_unexpired = |receipt: &Receipt| receipt.entry().expires_at_ms > get_current_time_ms();
    let is_expected = |upload: &Arc<Upload>| upload.result.get().is_none_or(|it| it.as_ref().is_ok_and(is_unexpired));
    match result {
        Err(ClientError::NotFound { .. }) if services.uploads.list_uploads(&file_id).iter().any(is_expected) => {
            Err(WireError::new(ErrorCode::Unavailable, format!("file {file_id} is not saved yet")))
        }
        result => Ok(OpenFile { services, file_id, reader: result?, is_decrypted: false, permit }),
    }
}
