//! `POST /v1/files`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use serde::Deserialize;
use tokio::time::Instant;
use zinvault_catalog::{ArchivePath, Catalog, Guard, View, Write};
use zinvault_client::receipt::ReceiptForm;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::{convert_body_error, discard_body};
use zinvault_ledger::ids::FileId;

use super::Services;
use super::body::receive_upload;
use super::extract::{authenticate_caller, compute_deadline, parse_query};
use super::privacy::check_privacy_headers;
use super::receipt::{add_acceptance, build_pending_body, sign_acceptance};
use super::recheck::read_current_entry;
use crate::accounts::QUOTE_TIMEOUT;
use crate::tokens::Scope;
use crate::uploads::{
    Commitment, Listing, ListingReceiver, Submission, build_concurrent_write_error, build_name_taken_error,
    build_write, compute_flow_id,
};

const MAX_CONTENT_TYPE_LENGTH: usize = 255;
/// How long an upload with `replaces` waits for the catalog.
const REPLACES_TIMEOUT: Duration = Duration::from_secs(10);
const REPLACES_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Parameters {
    wait: bool,
    wait_ms: u64,
    name: Option<String>,
    /// The id of the file that `name` must have now, or `none`.
    replaces: Option<String>,
    form: ReceiptForm,
    encrypt: Option<bool>,
    /// Adds the acceptance to the receipt, which earlier releases then reject.
    acceptance: bool,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            wait: true,
            wait_ms: 50_000,
            name: None,
            replaces: None,
            form: ReceiptForm::Standalone,
            encrypt: None,
            acceptance: false,
        }
    }
}

pub(super) async fn post_file(
    State(services): State<Arc<Services>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    let mut body = body.into_data_stream();
    let (
        deadline,
        Parameters { form, acceptance: has_acceptance, .. },
        Submission { upload, acceptance, name_id, has_separate_name },
        listing_receiver,
    ) = match Box::pin(accept_upload(&services, &uri, &headers, &mut body)).await {
        Ok(accepted) => accepted,
        Err(error) => {
            discard_body(&headers, body);
            return Err(error);
        }
    };
    // These share the connection's read buffer, which a waiting request should not keep alive.
    drop((uri, headers, body));
    let file_id = upload.file_id;
    let wait_for_result = async {
        let receipt = upload.result.wait().await.clone()?;
        // The sender is dropped if the request has nothing to list.
        listing_receiver.await.unwrap_or(Ok(true))?.then_some(receipt).ok_or_else(build_concurrent_write_error)
    };
    if let Some(deadline) = deadline
        && let Some(Ok(result)) = services.shutdown.run_wait(tokio::time::timeout_at(deadline, wait_for_result)).await
    {
        let location = [(header::LOCATION, format!("/v1/files/{file_id}"))];
        let receipt = add_acceptance(&services, result?, has_acceptance.then_some(acceptance))?;
        let response = services.recent_proofs.build_response(&receipt, form, Some(upload.get_stage_durations()));
        return Ok((StatusCode::CREATED, location, response).into_response());
    }
    let mut location = format!("/v1/files/{file_id}/receipt");
    if has_separate_name && name_id.is_some()
        || services.uploads.list_uploads(&file_id).len() > 1
        || !upload.pending_names.is_closed()
        || upload.earlier_receipt.get().is_some()
    {
        location += &format!("?account_id={}", upload.account_id);
        location.extend(name_id.map(|name_id| format!("&name_id={name_id}")));
    }
    for (is_set, parameter) in [(form == ReceiptForm::Compact, "form=compact"), (has_acceptance, "acceptance=true")] {
        if is_set {
            location += &format!("{}{parameter}", if location.contains('?') { '&' } else { '?' });
        }
    }
    let mut body = build_pending_body(file_id, upload.get_progress(), sign_acceptance(&services, acceptance));
    if let Some(name_id) = name_id {
        body["name_id"] = name_id.to_string().into();
    }
    Ok((StatusCode::ACCEPTED, [(header::LOCATION, location)], body).into_response())
}

/// Makes every check that can refuse the upload, the cheapest first, and returns once the upload is durable.
///
/// The result begins with the deadline of a request that waits for its receipt.
async fn accept_upload(
    services: &Services,
    uri: &Uri,
    headers: &HeaderMap,
    body: &mut BodyDataStream,
) -> Result<(Option<Instant>, Parameters, Submission, ListingReceiver), WireError> {
    let caller = authenticate_caller(services, headers)?;
    let parameters: Parameters = parse_query(uri)?;
    let path = parameters.name.as_deref().unwrap_or_default().as_bytes();
    let grant = caller.authorize_path(Scope::Write, path)?;
    let is_private = grant.select_encryption(path, parameters.encrypt)?;
    check_privacy_headers(headers)?;
    if let Some(Err(error)) = parameters.name.clone().map(|name| ArchivePath::new(name.into())) {
        return Err(WireError::new(ErrorCode::BadRequest, format!("invalid name: {error}")));
    }
    let (account_id, declared_size) = (grant.key.id, body.size_hint().exact());
    let catalog = services.uploads.get_catalog(&account_id);
    let (guard, current_id) = Box::pin(evaluate_replaces(catalog, &parameters)).await?;
    // A guard does not supersede an earlier request, which would replace the file once its body has arrived.
    if guard.is_some() && parameters.name.as_ref().is_some_and(|name| catalog.has_pending_write(name.as_bytes())) {
        return Err(build_concurrent_write_error());
    }
    // The write begins with the request, so a slow body does not let it replace a later request's.
    let mut write =
        catalog.begin_write(Write { guard, ..build_write(parameters.name.clone(), get_content_type(headers)) });
    let transfer_start = Instant::now();
    let flow_id = compute_flow_id(headers, path);
    let received =
        receive_upload(services, &grant, flow_id, &mut body.map_err(convert_body_error), declared_size, is_private)
            .await?;
    write.set_plaintext(received.plaintext.as_ref());
    if let (Some(name), Some(replaces)) = (&parameters.name, &parameters.replaces) {
        let accepted_ids = [replaces.parse().ok(), Some(received.digest.file_id)];
        if current_id.is_some() && !accepted_ids.contains(&current_id) {
            return Err(build_name_taken_error());
        }
        let refresh_timeout = transfer_start.elapsed().min(QUOTE_TIMEOUT);
        match Box::pin(read_current_entry(catalog, name.as_bytes(), refresh_timeout)).await {
            Some(Some(entry)) if !accepted_ids.contains(&Some(entry.digest.file_id)) => {
                return Err(build_name_taken_error());
            }
            Some(None) if current_id.is_some() => return Err(build_concurrent_write_error()),
            _ => {}
        }
    }
    let (mut listing, listing_receiver) = Listing::new(catalog.clone(), write, Commitment::Durable);
    listing.is_exclusive = parameters.replaces.is_some();
    let deadline = parameters.wait.then(|| compute_deadline(parameters.wait_ms));
    let probe_timeout = deadline.map_or(QUOTE_TIMEOUT, |deadline| QUOTE_TIMEOUT.max(deadline - Instant::now()));
    Ok((
        deadline,
        parameters,
        services.uploads.submit_upload(&grant, received, listing, probe_timeout).await?,
        listing_receiver,
    ))
}

/// Returns the guard for `replaces`, and the name's current file.
///
/// During an outage, the last known state can accept an upload, because its guard detects any later change. That
/// state cannot refuse one.
async fn evaluate_replaces(
    catalog: &Catalog,
    parameters: &Parameters,
) -> Result<(Option<Guard>, Option<FileId>), WireError> {
    let Some(replaces) = &parameters.replaces else { return Ok((None, None)) };
    let expected_id = (replaces != "none").then(|| replaces.parse::<FileId>()).transpose();
    let (Some(name), Ok(expected_id)) = (&parameters.name, expected_id) else {
        let message = format!("`replaces` needs `name`, and must be a file id or `none`; it is {replaces:?}");
        return Err(WireError::new(ErrorCode::BadRequest, message));
    };
    let evaluate_in = async |view: View| {
        let (entry, guard) = (view.find_entry(name.as_bytes()).await, view.get_guard());
        let current_id = entry.filter(|it| !it.is_expired(get_current_time_ms())).map(|it| it.digest.file_id);
        view.check_complete().map(|()| (Some(guard), current_id))
    };
    let evaluate_in_last_state = async {
        tokio::time::sleep(QUOTE_TIMEOUT).await;
        let result = evaluate_in(catalog.find_view_with_own_writes()?).await;
        result.ok().filter(|&(_, current_id)| current_id.is_none() || current_id == expected_id)
    };
    let evaluate_in_current_state = async {
        loop {
            match evaluate_in(catalog.get_recent_view().await).await {
                Ok(result) => return result,
                Err(_) => tokio::time::sleep(REPLACES_RETRY_INTERVAL).await,
            }
        }
    };
    let evaluation = async {
        tokio::select! {
            result = evaluate_in_current_state => result,
            Some(result) = evaluate_in_last_state => result,
        }
    };
    let message = "cannot check `replaces`, because the account's catalog is unreachable";
    let result = tokio::time::timeout(REPLACES_TIMEOUT, evaluation).await;
    result.map_err(|_| WireError::new(ErrorCode::Unavailable, message))
}

/// Ignores the types that HTTP clients send when their user states none.
pub(super) fn get_content_type(headers: &HeaderMap) -> Option<String> {
    let content_type = headers.get(header::CONTENT_TYPE)?.to_str().ok()?;
    let is_default = ["", "application/octet-stream", "application/x-www-form-urlencoded"].contains(&content_type);
    (!is_default && content_type.len() <= MAX_CONTENT_TYPE_LENGTH).then(|| content_type.to_owned())
}
