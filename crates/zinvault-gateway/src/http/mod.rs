//! The routes of the HTTP API.

mod assets;
mod body;
mod bundle;
mod catalog;
mod decryption;
mod encryption;
mod extract;
mod forwarded_prefix;
mod index_filter;
mod monitoring;
mod observation;
mod privacy;
mod proofs;
mod range;
mod read;
mod read_admission;
mod receipt;
mod recheck;
pub(crate) mod s3;
pub(crate) mod sites;
mod status;
mod upload;
mod verify;
mod withholding;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{from_fn, from_fn_with_state, map_request};
use axum::routing::{get, post};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zinvault_client::Client;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::check_body_fields;
use zinvault_ledger::withholding::OrderKind;

pub(crate) use self::monitoring::Exposure;
use self::observation::{Api, observe_request};
use crate::access_log::AccessLog;
use crate::accounts::Accounts;
use crate::activity::ActivityLog;
use crate::admission::Quota;
use crate::credentials::Credentials;
use crate::metrics::RequestMetrics;
use crate::renewal::RenewalService;
use crate::shutdown::Shutdown;
use crate::uploads::Uploads;

/// Bounds the request bodies that are in memory. Further uploads are refused.
const MAX_BUFFERED_BYTES: u64 = 256 << 20;
/// A request that gets no permit within this time is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

/// What the request handlers share.
pub(crate) struct Services {
    pub client: Arc<Client>,
    pub accounts: Accounts,
    pub credentials: Credentials,
    pub uploads: Arc<Uploads>,
    pub renewal: RenewalService,
    pub activity: ActivityLog,
    pub access_log: AccessLog,
    pub shutdown: Shutdown,
    request_metrics: RequestMetrics,
    recent_proofs: proofs::RecentProofs,
    buffer_quota: Arc<Quota>,
    verification_permits: Arc<Semaphore>,
    read_admission: read_admission::ReadAdmission,
    sites: sites::Sites,
}

impl Services {
    /// Bundles the services.
    pub fn new(
        client: Arc<Client>,
        accounts: Accounts,
        credentials: Credentials,
        uploads: Arc<Uploads>,
        renewal: RenewalService,
        sites: sites::Sites,
        access_log: AccessLog,
    ) -> Arc<Self> {
        Arc::new(Self {
            client,
            accounts,
            credentials,
            uploads,
            renewal,
            activity: ActivityLog::default(),
            access_log,
            shutdown: Shutdown::default(),
            request_metrics: RequestMetrics::default(),
            recent_proofs: Default::default(),
            buffer_quota: Quota::new("receive buffer bytes", MAX_BUFFERED_BYTES),
            verification_permits: Arc::new(Semaphore::new(verify::MAX_CONCURRENT_VERIFICATIONS)),
            read_admission: Default::default(),
            sites,
        })
    }
}

/// Builds the router of the whole API.
pub(crate) fn build_router(services: Arc<Services>, exposure: Exposure) -> Router {
    Router::new()
        .route("/v1/files/{file_id}", get(read::get_file))
        .route("/v1/files/{file_id}/key", get(decryption::get_file_key))
        .route("/v1/files/{file_id}/status", get(status::get_file_status))
        .route("/v1/files/{file_id}/history", get(status::get_file_history))
        .route("/v1/account", get(status::get_account))
        .route("/v1/account/token", get(status::get_token))
        .route("/v1/prices", get(status::get_prices))
        .route("/v1/status", get(status::get_gateway_status))
        .route("/v1/network", get(status::get_network_activity))
        .route("/v1/proofs/{chain_hash}", get(proofs::get_proof))
        .route("/v1/receipts/verify", post(verify::verify_receipt))
        .merge(monitoring::build_router(exposure))
        .merge(assets::build_router())
        .route_layer(map_request(extract::check_empty_query))
        // The handlers below parse their queries, and refuse unknown and repeated keys.
        .route("/v1/files", post(upload::post_file).layer(from_fn(forwarded_prefix::apply_forwarded_prefix)))
        .route(bundle::UPLOAD_PATH, post(bundle::post_bundle).layer(from_fn(forwarded_prefix::apply_forwarded_prefix)))
        .route("/v1/bundles/{file_id}/receipt", get(bundle::get_bundle_receipt))
        .route("/v1/files/{file_id}/receipt", get(receipt::get_receipt))
        .route("/v1/files/{file_id}/withhold", withholding::build_route(OrderKind::Withhold))
        .route("/v1/files/{file_id}/reinstate", withholding::build_route(OrderKind::Reinstate))
        .route("/v1/account/files", get(catalog::list_files))
        .merge(sites::build_router())
        .method_not_allowed_fallback(reject_method)
        .fallback(reject_path)
        .layer(map_request(check_body_fields))
        .layer(map_request(bundle::take_form_type))
        .layer(from_fn_with_state((services.clone(), Api::Http), observe_request))
        .with_state(services)
}

/// Builds the router of `private_listen`.
pub(crate) fn build_private_router(services: Arc<Services>) -> Router {
    monitoring::build_router(Exposure::Private).fallback(reject_path).with_state(services)
}

/// Takes one of `permits`, which the caller must not hold while it waits for its client. `activity` explains a refusal.
async fn acquire_permit(permits: &Arc<Semaphore>, activity: &str) -> Result<OwnedSemaphorePermit, WireError> {
    let permit = tokio::time::timeout(ADMISSION_TIMEOUT, permits.clone().acquire_owned()).await;
    let build_error = || WireError::new(ErrorCode::Busy, format!("the gateway is busy {activity}"));
    permit.ok().and_then(Result::ok).ok_or_else(build_error)
}

async fn reject_path(uri: Uri) -> WireError {
    WireError::new(ErrorCode::NotFound, format!("there is no route {}", uri.path()))
}

async fn reject_method(method: Method, uri: Uri) -> (StatusCode, WireError) {
    let message = format!("route {} does not take method {method}", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, WireError::new(ErrorCode::BadRequest, message))
}
