//! The S3 API. An object is the path `BUCKET/KEY` in its account's catalog.

mod addressing;
mod admission;
mod assembly;
mod authorization;
mod buckets;
mod checksums;
mod completion;
mod conditions;
mod deletion;
mod encryption;
mod keys;
mod listing;
mod multipart;
mod object;
mod operations;
mod parameters;
mod part_store;
mod read;
mod response;
mod session;
mod write;

use std::io;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3ErrorCode};
use zinvault_client::wire::{ErrorCode, WireError};

pub(crate) use self::addressing::Domains;
use self::part_store::PartStore;
use self::session::PathLocks;
use super::Services;
use super::observation::{Api, observe_request};

/// What all S3 requests share.
#[derive(Clone)]
pub(crate) struct Backend {
    services: Arc<Services>,
    domains: Domains,
    parts: Arc<PartStore>,
    path_locks: Arc<PathLocks>,
}

impl Backend {
    /// Resumes the multipart uploads under `data_directory`.
    pub fn open(services: Arc<Services>, domains: Domains, data_directory: &Path) -> io::Result<Self> {
        let parts = PartStore::open(data_directory.join("multipart"), &services.uploads)?.into();
        Ok(Self { services, domains, parts, path_locks: Arc::default() })
    }

    /// Builds the router of the S3 API.
    pub fn build_router(&self) -> Router {
        let mut builder = S3ServiceBuilder::new(self.clone());
        builder.set_auth(authorization::SecretLookup(self.services.clone()));
        builder.set_access(parameters::AccessCheck(self.services.clone()));
        builder.set_host(self.domains.clone());
        let service = builder.build();
        let observer = from_fn_with_state((self.services.clone(), Api::S3), observe_request);
        Router::new().fallback(move |request| handle_request(service, request)).layer(observer)
    }
}

async fn handle_request(service: S3Service, request: Request) -> Response {
    let has_expectation = request.headers().contains_key(header::EXPECT);
    let is_body_empty = request.body().size_hint().exact() == Some(0);
    let response = match admission::admit_request(request) {
        Ok(request) => service.call(request).await.ok(),
        Err(error) => error.to_http_response().ok(),
    };
    let mut response =
        response.map_or_else(|| StatusCode::INTERNAL_SERVER_ERROR.into_response(), response::convert_response);
    // botocore misreads the next response on a connection that sent a final status without `100 Continue`.
    if has_expectation && (is_body_empty || !response.status().is_success()) {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    // A browser must not run a stored page that a presigned URL names.
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("script-src 'none'"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// Builds the response to a request that is refused before `s3s` sees it.
pub(super) fn build_error_response(error: WireError) -> Response {
    let status = error.code.to_status();
    to_s3_error(error).to_http_response().map_or_else(|_| status.into_response(), response::convert_response)
}

fn to_s3_error(error: impl Into<WireError>) -> S3Error {
    let WireError { code, message, .. } = error.into();
    let s3_code = match code {
        ErrorCode::BadRequest => S3ErrorCode::InvalidRequest,
        ErrorCode::FileTooLarge => S3ErrorCode::EntityTooLarge,
        ErrorCode::Unauthorized => S3ErrorCode::InvalidAccessKeyId,
        ErrorCode::Forbidden => S3ErrorCode::AccessDenied,
        ErrorCode::InsufficientBalance | ErrorCode::BudgetExceeded | ErrorCode::BadSignature => {
            S3ErrorCode::AccountProblem
        }
        // Clients repeat `ServiceUnavailable`, which cannot help.
        ErrorCode::ArchiveFull => S3ErrorCode::Custom("ArchiveFull".into()),
        ErrorCode::Busy => S3ErrorCode::SlowDown,
        // The catalog lists the object, so its key exists.
        ErrorCode::NotFound => S3ErrorCode::ServiceUnavailable,
        _ if code.to_status().is_server_error() => S3ErrorCode::ServiceUnavailable,
        _ => S3ErrorCode::Custom(format!("{code:?}").into()),
    };
    let mut error = S3Error::with_message(s3_code, message);
    error.set_status_code(error.status_code().unwrap_or(code.to_status()));
    error
}
