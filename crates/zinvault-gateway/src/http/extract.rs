//! Parses the parts of a request. Every rejection has the API's JSON error body.

use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri, header};
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::discard_body;
use zinvault_ledger::ids::FileId;

use super::Services;
use crate::authorization::{Caller, Grant};
use crate::tokens::Scope;

/// A longer `wait_ms` is reduced to this.
const MAX_WAIT: Duration = Duration::from_secs(3600);

/// The `{file_id}` of the path.
pub(super) struct FileIdParameter(pub FileId);

impl<S: Send + Sync> FromRequestParts<S> for FileIdParameter {
    type Rejection = WireError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, WireError> {
        let to_error = |cause: String| WireError::new(ErrorCode::BadRequest, format!("invalid file_id: {cause}"));
        let path = Path::<String>::from_request_parts(parts, state).await;
        let text = path.map_err(|rejection| to_error(rejection.body_text()))?;
        text.parse::<FileId>().map(Self).map_err(|error| to_error(error.to_string()))
    }
}

/// The middleware of the API's routes without parameters. The web page takes any query, since links add tracking keys.
pub(super) async fn check_empty_query(request: Request) -> Result<Request, WireError> {
    let path = request.uri().path();
    let Some(query) = request.uri().query().filter(|query| !query.is_empty() && path.starts_with("/v1/")) else {
        return Ok(request);
    };
    let error = WireError::new(ErrorCode::BadRequest, format!("route {path} takes no query, but got {query:?}"));
    let (parts, body) = request.into_parts();
    discard_body(&parts.headers, body.into_data_stream());
    Err(error)
}

/// Parses the query string. `T` must have `#[serde(deny_unknown_fields)]`.
pub(super) fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, WireError> {
    // `Query` would replace such bytes, and thus give different names one value.
    if urlencoding::decode(uri.query().unwrap_or_default()).is_err() {
        return Err(WireError::new(ErrorCode::BadRequest, "the query is not percent-encoded UTF-8"));
    }
    let query = Query::try_from_uri(uri);
    query.map(|query| query.0).map_err(|rejection| WireError::new(ErrorCode::BadRequest, rejection.body_text()))
}

/// Returns the time at which a wait of `wait_ms` from now ends.
pub(super) fn compute_deadline(wait_ms: u64) -> Instant {
    Instant::now() + Duration::from_millis(wait_ms).min(MAX_WAIT)
}

/// Finds the holder of the bearer token.
pub(super) fn authenticate_caller(services: &Services, headers: &HeaderMap) -> Result<Caller, WireError> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let Some((_, token)) = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer")) else {
        return Err(WireError::new(ErrorCode::Unauthorized, "the header `Authorization: Bearer TOKEN` is missing"));
    };
    services.credentials.find_by_secret(token.trim())
}

/// Returns the permission to read `file_id` as its owner. A request without it reads as the public does.
pub(super) async fn authorize_owner_read(
    services: &Services,
    headers: &HeaderMap,
    file_id: FileId,
) -> Result<Option<Grant>, WireError> {
    if !headers.contains_key(header::AUTHORIZATION) {
        return Ok(None);
    }
    let grant =
        async { authenticate_caller(services, headers)?.authorize_file(Scope::Read, file_id, &services.uploads).await };
    match grant.await {
        Err(error) if matches!(error.code, ErrorCode::Unauthorized | ErrorCode::Forbidden) => Ok(None),
        result => result.map(Some),
    }
}
