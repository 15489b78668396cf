//! `POST /v1/bundles` and `GET /v1/bundles/{file_id}/receipt`.

mod multipart;
mod receive;

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::FutureExt;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout_at};
use zinvault_catalog::{ArchivePath, fetch_bundle_receipt};
use zinvault_client::bundle::Bundle;
use zinvault_client::receipt::{BundleDocument, Receipt, ReceiptForm};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{ClientError, StageDurations};
use zinvault_http::discard_body;
use zinvault_ledger::ids::FileId;

use super::Services;
use super::extract::{FileIdParameter, authenticate_caller, authorize_owner_read, compute_deadline, parse_query};
use super::privacy::check_privacy_headers;
use super::receipt::{build_pending_body, sign_acceptance};
use crate::authorization::Caller;
use crate::tokens::Scope;
use crate::uploads::Upload;

pub(super) const UPLOAD_PATH: &str = "/v1/bundles";
/// After this time a bundle goes on with the last known prices and state of the catalog.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UploadParameters {
    /// The directory of the files.
    name: String,
    wait: Option<bool>,
    wait_ms: Option<u64>,
    encrypt: Option<bool>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ReceiptParameters {
    wait_ms: u64,
}

/// The `Content-Type` of a bundle's request.
#[derive(Clone)]
pub(super) struct FormType(HeaderValue);

/// The middleware that hides a bundle's `Content-Type` from `check_body_fields`, which refuses every multipart body.
pub(super) async fn take_form_type(mut request: Request) -> Request {
    if request.uri().path() == UPLOAD_PATH
        && let Some(content_type) = request.headers_mut().remove(header::CONTENT_TYPE)
    {
        request.extensions_mut().insert(FormType(content_type));
    }
    request
}

pub(super) async fn post_bundle(
    State(services): State<Arc<Services>>,
    form_type: Option<Extension<FormType>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    let (mut body, form_type) = (body.into_data_stream(), form_type.map(|extension| extension.0));
    let (upload, deadline) = match Box::pin(accept_bundle(&services, &uri, &headers, form_type, &mut body)).await {
        Ok(accepted) => accepted,
        Err(error) => {
            discard_body(&headers, body);
            return Err(error);
        }
    };
    // These share the connection's read buffer, which a waiting request should not keep alive.
    drop((uri, headers, body));
    let location = [(header::LOCATION, format!("{UPLOAD_PATH}/{}/receipt", upload.file_id))];
    if let Some(response) = wait_for_upload(&services, &upload, true, deadline).await {
        return Ok((location, response).into_response());
    }
    upload.result.wait().await.as_ref().map_err(WireError::clone)?;
    let receipt = match services.uploads.find_bundle_receipt(&upload.file_id) {
        Some(receipt) => receipt,
        None => Box::pin(fetch_receipt(&services, upload.file_id, &HeaderMap::new())).await?,
    };
    let response = build_response(&services, receipt, true, Some(upload.get_stage_durations()));
    Ok((StatusCode::CREATED, location, response).into_response())
}

/// Makes every check that can refuse the bundle, and returns once it is durable, with the end of the wait for its receipt.
async fn accept_bundle(
    services: &Services,
    uri: &Uri,
    headers: &HeaderMap,
    form_type: Option<FormType>,
    body: &mut BodyDataStream,
) -> Result<(Arc<Upload>, Instant), WireError> {
    let caller = authenticate_caller(services, headers)?;
    let UploadParameters { name, wait, wait_ms, encrypt } = parse_query(uri)?;
    let directory = name.strip_suffix('/').unwrap_or(&name);
    ArchivePath::new(directory.into())
        .map_err(|error| WireError::new(ErrorCode::BadRequest, format!("invalid name: {error}")))?;
    let prefix = format!("{directory}/");
    let grant = caller.authorize_prefix(Scope::Write, prefix.as_bytes())?;
    check_privacy_headers(headers)?;
    let boundary = multipart::parse_boundary(form_type.as_ref().and_then(|form_type| form_type.0.to_str().ok()))?;
    let catalog = services.uploads.get_catalog(&grant.key.id);
    let request = receive::BundleRequest { grant: &grant, headers, prefix, encrypt };
    let receive_bundle = receive::receive_bundle(services, &request, boundary, body);
    // Both reads overlap with the body's transfer.
    let prefetch = async { tokio::join!(services.client.refresh_prices(), catalog.prefetch_version()) };
    let (received, _) = tokio::try_join!(receive_bundle, tokio::time::timeout(PREFETCH_TIMEOUT, prefetch).map(Ok))?;
    let deadline = compute_deadline(wait_ms.unwrap_or(50_000) * u64::from(wait.unwrap_or(true)));
    Ok((services.uploads.submit_bundle(&grant, received).await?, deadline))
}

/// Returns whether `caller` may list all paths of `bundle`, or has itself written them.
async fn may_see_paths(services: &Services, caller: Option<&Caller>, bundle: &Bundle) -> bool {
    let caller = caller.filter(|caller| caller.get_account_id() == bundle.account_id);
    let Some((caller, paths)) = caller.zip(bundle.get_paths()) else { return false };
    let view = services.uploads.get_catalog(&bundle.account_id).get_local_view();
    for (path, digest) in paths.paths.iter().map(String::as_bytes).zip(&bundle.files) {
        if caller.authorize_path(Scope::List, path).is_err() {
            let Ok(grant) = caller.authorize_path(Scope::Write, path) else { return false };
            let history = view.find_file(&digest.file_id).await.unwrap_or_default().history;
            let mut labels = history.iter().filter(|it| it.path == path).filter_map(|it| it.token.as_deref());
            if !labels.any(|label| Some(label) == grant.get_label()) {
                return false;
            }
        }
    }
    true
}

fn build_response(
    services: &Services,
    receipt: Receipt,
    may_see_paths: bool,
    durations: Option<StageDurations>,
) -> Response {
    let receipt = if may_see_paths { receipt } else { receipt.without_paths() };
    let response = services.recent_proofs.build_response(&receipt, ReceiptForm::Standalone, durations);
    ([(header::CACHE_CONTROL, "no-store")], response).into_response()
}

/// Returns the response with status 202, unless the bundle of `upload` has its result by `deadline`.
async fn wait_for_upload(
    services: &Services,
    upload: &Upload,
    may_see_paths: bool,
    deadline: Instant,
) -> Option<Response> {
    let bundle = upload.bundle.get()?.upgrade()?;
    if let Some(Ok(_)) = services.shutdown.run_wait(timeout_at(deadline, upload.result.wait())).await {
        return None;
    }
    let acceptance = upload.acceptance.get().and_then(|acceptance| sign_acceptance(services, *acceptance));
    let Json(mut body) = build_pending_body(upload.file_id, upload.get_progress(), acceptance);
    let visible_bundle = if may_see_paths { &bundle } else { &bundle.without_paths() };
    body["bundle"] = json!(BundleDocument::from(visible_bundle));
    Some((StatusCode::ACCEPTED, Json(body)).into_response())
}

pub(super) async fn get_bundle_receipt(
    State(services): State<Arc<Services>>,
    FileIdParameter(bundle_id): FileIdParameter,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, WireError> {
    let deadline = compute_deadline(parse_query::<ReceiptParameters>(&uri)?.wait_ms);
    let (caller, uploads) = (authenticate_caller(&services, &headers).ok(), services.uploads.list_uploads(&bundle_id));
    // A restored failure has no size, and does not say whether it is a bundle's.
    let upload = uploads.into_iter().rfind(|upload| upload.bundle.get().is_some() || upload.size == 0);
    if let Some(upload) = &upload
        && let Some(bundle) = upload.bundle.get().and_then(Weak::upgrade)
        && let has_paths = may_see_paths(&services, caller.as_ref(), &bundle).await
        && let Some(response) = wait_for_upload(&services, upload, has_paths, deadline).await
    {
        return Ok(response);
    }
    let failure = upload.as_ref().and_then(|upload| upload.result.get()?.as_ref().err());
    let receipt = match (failure, services.uploads.find_bundle_receipt(&bundle_id)) {
        (Some(error), _) if matches!(error.code, ErrorCode::NameTaken | ErrorCode::UploadFailed) => {
            return Err(error.clone());
        }
        (_, Some(receipt)) => receipt,
        // The account may have stored the bundle through another client since.
        (Some(error), None) => Box::pin(fetch_receipt(&services, bundle_id, &headers))
            .await
            .map_err(|_| WireError::new(ErrorCode::UploadFailed, format!("the bundle failed at no charge: {error}")))?,
        (None, None) => Box::pin(fetch_receipt(&services, bundle_id, &headers)).await?,
    };
    let has_paths = match receipt.get_bundle() {
        Some(saved) => may_see_paths(&services, caller.as_ref(), &saved.bundle).await,
        None => false,
    };
    Ok(build_response(&services, receipt, has_paths, None))
}

/// Builds the receipt from the network. A gateway of the bundle's account also requires that its catalog lists it.
async fn fetch_receipt(services: &Services, bundle_id: FileId, headers: &HeaderMap) -> Result<Receipt, WireError> {
    let convert_error = |error| match error {
        ClientError::NotFound { .. } => {
            let message =
                format!("no bundle {bundle_id} is saved: it is unknown, has failed, or is pending at another gateway");
            WireError::new(ErrorCode::NotFound, message)
        }
        error => error.into(),
    };
    let reader = authorize_owner_read(services, headers, bundle_id).await?.map(|grant| grant.key.clone());
    let bundle = services.client.read_bundle(bundle_id, reader).await.map_err(convert_error)?;
    let catalog =
        services.accounts.find_by_id(&bundle.account_id).map(|it| &**services.uploads.get_catalog(&it.key.id));
    fetch_bundle_receipt(&services.client, bundle, catalog).await.map_err(convert_error)
}
