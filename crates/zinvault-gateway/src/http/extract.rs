//! Parses the parts of a request. Every rejection has the API's JSON error body.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri, header};
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::discard_body;
use zinvault_ledger::ids::FileId;

use crate::accounts::{Account, Accounts};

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

/// Finds the account that the bearer token selects.
pub(super) fn authenticate_account(accounts: &Accounts, headers: &HeaderMap) -> Result<Arc<Account>, WireError> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let Some((_, token)) = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer")) else {
        return Err(WireError::new(ErrorCode::Unauthorized, "the header `Authorization: Bearer TOKEN` is missing"));
    };
    let account = accounts.find_by_token(token.trim()).cloned();
    account.ok_or_else(|| WireError::new(ErrorCode::Unauthorized, "the bearer token selects no account"))
}
