//! `GET /v1/files/{file_id}/receipt`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures::future::select_all;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use zinvault_client::receipt::{Acceptance, Receipt, ReceiptForm, SignedAcceptance};
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{Client, ClientError, Progress, StageDurations};
use zinvault_ledger::ids::{AccountId, FileId};

use super::Services;
use super::extract::{FileIdParameter, authenticate_caller, compute_deadline, parse_query};
use crate::uploads::{NameId, Upload};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    #[serde(default)]
    wait_ms: u64,
    account_id: Option<AccountId>,
    /// Selects the account's latest deal instead of its earliest.
    #[serde(default)]
    latest: bool,
    /// Selects one request's name, which must have succeeded too.
    name_id: Option<NameId>,
    #[serde(default)]
    form: ReceiptForm,
    /// Adds the acceptance to the receipt, if the gateway still knows it.
    #[serde(default)]
    acceptance: bool,
}

/// What a request finds.
enum Finding {
    /// With the time that each stage took, if one of this gateway's uploads has ended in it.
    Receipt(Receipt, Option<StageDurations>),
    Pending(Progress),
    /// A pending upload that repeats the saved deal of the receipt. Its sender may be replacing lost copies, and polls
    /// with the same request as anybody else, so that receipt must not be the result.
    Repetition(Progress, Receipt),
}

impl From<&Receipt> for Finding {
    fn from(receipt: &Receipt) -> Self {
        Self::Receipt(receipt.clone(), None)
    }
}

pub(super) fn build_pending_body(
    file_id: FileId,
    progress: Progress,
    acceptance: Option<SignedAcceptance>,
) -> Json<Value> {
    let mut body = json!({"file_id": file_id, "state": "pending", "progress": progress});
    if let Some(acceptance) = acceptance {
        body["acceptance"] = json!(acceptance.to_document());
    }
    Json(body)
}

/// Signs `acceptance` with its account's key.
pub(super) fn sign_acceptance(services: &Services, acceptance: Acceptance) -> Option<SignedAcceptance> {
    let account = services.accounts.find_by_id(&acceptance.account_id)?;
    Some(acceptance.sign(services.client.network().id(), &account.key.keyring))
}

/// Returns `receipt` with `acceptance`, if there is one.
pub(super) fn add_acceptance(
    services: &Services,
    receipt: Receipt,
    acceptance: Option<Acceptance>,
) -> Result<Receipt, WireError> {
    let result = receipt.with_acceptance(acceptance.and_then(|acceptance| sign_acceptance(services, acceptance)));
    result.map_err(|error| WireError::new(ErrorCode::Unavailable, error))
}

/// Several accounts may have deals for one file. `account_id` selects one, and a bearer token states a preference.
/// Of the selected deals the earliest counts, except that a request which waits for their pending upload gets its receipt.
pub(super) async fn get_receipt(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, WireError> {
    let mut parameters: Parameters = parse_query(&uri)?;
    let finding = services.shutdown.run_wait(Box::pin(find_receipt(&services, file_id, &parameters, &headers))).await;
    let finding = match finding {
        Some(finding) => finding,
        None => {
            parameters.wait_ms = 0;
            Box::pin(find_receipt(&services, file_id, &parameters, &headers)).await
        }
    };
    let find_acceptance = |account_id: Option<AccountId>| {
        let is_selected = |upload: &Arc<Upload>| account_id.map_or(upload.is_pending(), |id| id == upload.account_id);
        services.uploads.list_uploads(&file_id).into_iter().rfind(is_selected)?.acceptance.get().copied()
    };
    let (progress, earlier_receipt) = match finding? {
        Finding::Receipt(receipt, durations) => {
            let acceptance = parameters.acceptance.then(|| find_acceptance(Some(receipt.entry().account_id))).flatten();
            let receipt = add_acceptance(&services, receipt, acceptance)?;
            return Ok(services.recent_proofs.build_response(&receipt, parameters.form, durations));
        }
        Finding::Pending(progress) => (progress, None),
        Finding::Repetition(progress, receipt) => (progress, Some(receipt)),
    };
    let find_token_account = || Some(authenticate_caller(&services, &headers).ok()?.get_account_id());
    let acceptance = find_acceptance(parameters.account_id.or_else(find_token_account));
    let mut body = build_pending_body(file_id, progress, acceptance.and_then(|it| sign_acceptance(&services, it)));
    if let Some(receipt) = earlier_receipt {
        body["earlier_receipt"] = json!(receipt.to_document(ReceiptForm::default()));
    }
    Ok((StatusCode::ACCEPTED, body).into_response())
}

async fn find_receipt(
    services: &Services,
    file_id: FileId,
    parameters: &Parameters,
    headers: &HeaderMap,
) -> Result<Finding, WireError> {
    let deadline = compute_deadline(parameters.wait_ms);
    if let Some(name_id) = &parameters.name_id {
        if timeout_at(deadline, services.uploads.pending_names.wait_for_name(name_id)).await.is_err() {
            let is_selected = |upload: &&Arc<Upload>| parameters.account_id.is_none_or(|id| id == upload.account_id);
            let progress =
                services.uploads.list_uploads(&file_id).iter().rfind(is_selected).map(|it| it.get_progress());
            return Ok(Finding::Pending(progress.unwrap_or_default()));
        }
        if let Some(failure) =
            services.uploads.list_uploads(name_id).iter().find(|it| matches!(it.result.get(), Some(Err(_))))
        {
            return wait_for_upload(failure, deadline).await;
        }
    }
    let finding = wait_for_file(services, file_id, parameters, headers, deadline).await?;
    if let Some(name_id) = parameters.name_id.filter(|_| matches!(finding, Finding::Receipt(..))) {
        Box::pin(services.uploads.check_name_listed(name_id, &file_id, parameters.account_id)).await?;
    }
    Ok(finding)
}

async fn wait_for_file(
    services: &Services,
    file_id: FileId,
    parameters: &Parameters,
    headers: &HeaderMap,
    deadline: Instant,
) -> Result<Finding, WireError> {
    let list_uploads = || match &parameters.name_id {
        Some(name_id) => services.uploads.list_name_uploads(name_id, &file_id),
        None => services.uploads.list_uploads(&file_id),
    };
    let token_account_id = authenticate_caller(services, headers).ok().map(|caller| caller.get_account_id());
    if let Some(account_id) = parameters.account_id.or(token_account_id) {
        let search_network =
            || wait_for_network(&services.client, file_id, Some(account_id), parameters.latest, deadline);
        if let Some(upload) = list_uploads().into_iter().find(|upload| upload.account_id == account_id) {
            if parameters.name_id.is_none() && timeout_at(deadline, upload.pending_names.closed()).await.is_err() {
                services.uploads.pending_names.check_names_paid(&file_id, &account_id)?;
                return Ok(Finding::Pending(upload.get_progress()));
            }
            return match upload.result.get() {
                // Another client may have renewed the file since.
                Some(Ok(receipt)) if parameters.latest => {
                    let search = Box::pin(services.client.get_latest_receipt(file_id, Some(account_id))).await;
                    let later_receipt = ignore_absence(search)?.filter(|it| it.entry().height > receipt.entry().height);
                    Ok(Finding::from(later_receipt.as_ref().unwrap_or(receipt)))
                }
                Some(Ok(receipt)) if receipt.entry().sequence > 0 => {
                    let earlier_receipt = find_earlier_receipt(&services.client, receipt, Some(account_id)).await?;
                    Ok(Finding::from(earlier_receipt.as_ref().unwrap_or(receipt)))
                }
                // The account may have stored the file through another client since.
                Some(Err(_)) => match Box::pin(search_network()).await {
                    Err(ClientError::NotFound { .. }) => wait_for_upload(&upload, deadline).await,
                    result => Ok(result?),
                },
                _ => wait_for_upload(&upload, deadline).await,
            };
        }
        match Box::pin(search_network()).await {
            Err(ClientError::NotFound { .. }) if parameters.account_id.is_none() => {}
            result => return Ok(result?),
        }
    }
    let mut uploads = list_uploads();
    if token_account_id.is_some() {
        uploads.retain(|upload| matches!(upload.result.get(), Some(Ok(_))));
    }
    Box::pin(wait_for_any_account(&services.client, file_id, &uploads, deadline)).await
}

/// Responds with the earliest receipt of any account. Those of `uploads` that are pending or have failed decide the
/// response only while no other account has a receipt.
async fn wait_for_any_account(
    client: &Client,
    file_id: FileId,
    uploads: &[Arc<Upload>],
    deadline: Instant,
) -> Result<Finding, WireError> {
    loop {
        let pending_uploads = Vec::from_iter(uploads.iter().filter(|upload| upload.result.get().is_none()));
        // The sender of a repeated upload names its account, and so waits for that upload instead.
        let earlier_receipts = pending_uploads.iter().filter_map(|upload| upload.earlier_receipt.get());
        let earlier_receipts = earlier_receipts.filter(|receipt| receipt.entry().expires_at_ms > get_current_time_ms());
        let receipts = uploads.iter().filter_map(|upload| upload.result.get()?.as_ref().ok()).chain(earlier_receipts);
        if let Some(receipt) = receipts.min_by_key(|receipt| receipt.entry().height) {
            let earlier_receipt = find_earlier_receipt(client, receipt, None).await?;
            return Ok(Finding::from(earlier_receipt.as_ref().unwrap_or(receipt)));
        }
        let Some(last_upload) = pending_uploads.last() else {
            return match (wait_for_network(client, file_id, None, false, deadline).await, uploads.last()) {
                (Err(ClientError::NotFound { .. }), Some(failed_upload)) => {
                    wait_for_upload(failed_upload, deadline).await
                }
                (result, _) => Ok(result?),
            };
        };
        let position = client.get_chain_position();
        let (is_search_final, saved_receipt) =
            match timeout(get_search_timeout(client), client.find_receipt(file_id, None)).await {
                // An account that sends a saved file again may be replacing lost copies, so it waits for that upload.
                Ok(Ok(Some(receipt)))
                    if pending_uploads.iter().all(|it| it.account_id != receipt.entry().account_id) =>
                {
                    return Ok(Finding::from(&receipt));
                }
                Ok(Ok(Some(receipt))) => (true, Some(receipt)),
                Ok(Err(ClientError::NotFound { .. })) => (true, None),
                _ => (false, None),
            };
        let results = select_all(pending_uploads.iter().map(|upload| Box::pin(upload.result.wait())));
        tokio::select! {
            biased;
            (result, index, _) = results => if let Ok(receipt) = result {
                if !is_search_final && let Some(earlier_receipt) = find_earlier_receipt(client, receipt, None).await? {
                    return Ok(Finding::from(&earlier_receipt));
                }
                return Ok(Finding::Receipt(receipt.clone(), Some(pending_uploads[index].get_stage_durations())));
            },
            () = sleep_until(deadline) => return Ok(match saved_receipt {
                Some(receipt) => Finding::Repetition(last_upload.get_progress(), receipt),
                None => Finding::Pending(last_upload.get_progress()),
            }),
            _ = client.wait_for_chain_change(position), if !is_search_final => {}
        }
    }
}

/// Bounds a search whose failure leaves the gateway with an answer of its own.
fn get_search_timeout(client: &Client) -> Duration {
    2 * client.network().time_unit()
}

/// Finds the earliest receipt, if it precedes `known_receipt`. If the search fails, only an account's first deal stands
/// in for it.
async fn find_earlier_receipt(
    client: &Client,
    known_receipt: &Receipt,
    account_id: Option<AccountId>,
) -> Result<Option<Receipt>, ClientError> {
    let search = Box::pin(client.get_receipt(known_receipt.entry().file_id, account_id));
    let receipt = match known_receipt.entry().sequence {
        0 => timeout(get_search_timeout(client), search).await.ok().and_then(Result::ok),
        _ => ignore_absence(search.await)?,
    };
    Ok(receipt.filter(|it| it.entry().height < known_receipt.entry().height))
}

/// Maps `NotFound` to `None`: the network has no deal once the term of a known receipt has ended.
fn ignore_absence(search: Result<Receipt, ClientError>) -> Result<Option<Receipt>, ClientError> {
    match search {
        Err(ClientError::NotFound { .. }) => Ok(None),
        search => search.map(Some),
    }
}

async fn wait_for_upload(upload: &Upload, deadline: Instant) -> Result<Finding, WireError> {
    match timeout_at(deadline, upload.result.wait()).await {
        Ok(Ok(receipt)) => Ok(Finding::Receipt(receipt.clone(), Some(upload.get_stage_durations()))),
        Ok(Err(error)) if error.code == ErrorCode::NameTaken => Err(error.clone()),
        Ok(Err(error)) => {
            Err(WireError::new(ErrorCode::UploadFailed, format!("the upload failed at no charge: {error}")))
        }
        Err(_) => Ok(Finding::Pending(upload.get_progress())),
    }
}

/// Finds the receipt of a file that another client uploaded, or that this gateway no longer has in memory.
async fn wait_for_network(
    client: &Client,
    file_id: FileId,
    account_id: Option<AccountId>,
    is_latest: bool,
    deadline: Instant,
) -> Result<Finding, ClientError> {
    loop {
        let position = client.get_chain_position();
        let receipt = match is_latest {
            true => client.find_deal(file_id, account_id).await?.receipt,
            false => client.find_receipt(file_id, account_id).await?,
        };
        if let Some(receipt) = receipt {
            return Ok(Finding::from(&receipt));
        }
        if Instant::now() >= deadline || timeout_at(deadline, client.wait_for_chain_change(position)).await.is_err() {
            return Ok(Finding::Pending(Progress::Recorded));
        }
    }
}
