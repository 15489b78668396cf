//! The routes of the HTTP API.

mod body;
mod extract;
mod range;
mod read;
mod receipt;
mod status;
mod upload;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::routing::{get, post};
use tokio::sync::Semaphore;
use zinvault_client::Client;
use zinvault_client::wire::{ErrorCode, WireError};

use crate::accounts::Accounts;
use crate::admission::Quota;
use crate::uploads::Uploads;

/// Bounds the request bodies that are in memory. Further uploads are refused.
const MAX_BUFFERED_BYTES: u64 = 256 << 20;

/// What the request handlers share.
pub(crate) struct Services {
    pub client: Arc<Client>,
    pub accounts: Accounts,
    pub uploads: Arc<Uploads>,
    buffer_quota: Arc<Quota>,
    read_permits: Arc<Semaphore>,
    read_ahead_permits: Arc<Semaphore>,
}

impl Services {
    /// Bundles the services.
    pub fn new(client: Arc<Client>, accounts: Accounts, uploads: Arc<Uploads>) -> Arc<Self> {
        let buffer_quota = Quota::new("receive buffer bytes", MAX_BUFFERED_BYTES);
        let read_permits = Arc::new(Semaphore::new(read::MAX_CONCURRENT_READS));
        let read_ahead_permits = Arc::new(Semaphore::new(read::MAX_READ_AHEAD_SEGMENTS));
        Arc::new(Self { client, accounts, uploads, buffer_quota, read_permits, read_ahead_permits })
    }
}

/// Builds the router of the whole API.
pub(crate) fn build_router(services: Arc<Services>) -> Router {
    Router::new()
        .route("/v1/files", post(upload::post_file))
        .route("/v1/files/{file_id}", get(read::get_file))
        .route("/v1/files/{file_id}/receipt", get(receipt::get_receipt))
        .route("/v1/files/{file_id}/status", get(status::get_file_status))
        .route("/v1/files/{file_id}/history", get(status::get_file_history))
        .route("/v1/account", get(status::get_account))
        .route("/v1/status", get(status::get_gateway_status))
        .method_not_allowed_fallback(reject_method)
        .fallback(reject_path)
        .with_state(services)
}

async fn reject_path(uri: Uri) -> WireError {
    WireError::new(ErrorCode::NotFound, format!("there is no route {}", uri.path()))
}

async fn reject_method(method: Method, uri: Uri) -> (StatusCode, WireError) {
    let message = format!("route {} does not take method {method}", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, WireError::new(ErrorCode::BadRequest, message))
}
