//! The routes that report the state of a file, of an account and of the gateway.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use serde_json::{Value, json};
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{ClientError, FileDeal, FileHistory, FileState, FileStatus, Progress};

use super::Services;
use super::extract::{FileIdParameter, authenticate_caller};

/// How long a status waits for a later deal than that of a receipt in memory.
const RENEWAL_SEARCH_TIME_UNITS: u32 = 2;

/// How long a status repeats a failed search for a file whose upload its holders have acknowledged.
const HOLDER_LAG_TIME_UNITS: u32 = 2;
const RETRIES_PER_TIME_UNIT: u32 = 10;

/// Repeats `search` while it finds the holders unavailable. The index can name a new deal's volume before they have
/// finalized its block, and then none of them answers for it.
async fn retry_for_lagging_holders<T, F: Future<Output = Result<T, ClientError>>>(
    search: impl Fn() -> F,
    time_unit: Duration,
) -> Result<T, ClientError> {
    let deadline = tokio::time::Instant::now() + HOLDER_LAG_TIME_UNITS * time_unit;
    loop {
        match search().await {
            Err(ClientError::Unavailable(_)) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(time_unit / RETRIES_PER_TIME_UNIT).await;
            }
            result => return result,
        }
    }
}

pub(super) async fn get_file_status(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
) -> Result<Json<FileStatus>, WireError> {
    let uploads = services.uploads.list_uploads(&file_id);
    let receipts = uploads.iter().filter_map(|upload| upload.result.get()?.clone().ok());
    let search = || Box::pin(services.client.find_status_deal(file_id));
    let deal = match receipts.rev().find(|receipt| receipt.entry().expires_at_ms > get_current_time_ms()) {
        Some(receipt) => {
            let timeout = RENEWAL_SEARCH_TIME_UNITS * services.client.network().time_unit();
            match tokio::time::timeout(timeout, search()).await {
                Ok(Ok(deal)) if deal.receipt.is_some() && deal.entry.expires_at_ms > receipt.entry().expires_at_ms => {
                    Ok(deal)
                }
                Ok(Ok(FileDeal { may_be_renewed, .. })) => Ok(FileDeal { may_be_renewed, ..receipt.into() }),
                _ => Ok(FileDeal::from(receipt)),
            }
        }
        None => match search().await {
            Err(ClientError::Unavailable(_))
                if uploads.iter().any(|upload| upload.is_pending() && upload.get_progress() != Progress::Sending) =>
            {
                retry_for_lagging_holders(search, services.client.network().time_unit()).await
            }
            result => result,
        },
    };
    let pending_upload = uploads.iter().rfind(|upload| upload.result.get().is_none());
    let mut status = match (deal, pending_upload) {
        (Err(ClientError::NotFound { .. }), Some(upload)) => FileStatus::new_unrecorded(file_id, upload.size),
        (deal, _) => services.client.get_deal_status(&deal?).await?,
    };
    if status.state == FileState::Pending {
        status.progress = pending_upload.map(|upload| upload.get_progress());
    }
    Ok(Json(status))
}

pub(super) async fn get_file_history(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
) -> Result<Json<FileHistory>, WireError> {
    Ok(Json(services.client.get_file_history(file_id, None).await?))
}

pub(super) async fn get_account(
    State(services): State<Arc<Services>>,
    headers: HeaderMap,
) -> Result<Json<Value>, WireError> {
    let account = authenticate_caller(&services, &headers)?.authorize_status();
    services.client.check_account_id(&account.key).await?;
    let mut status = json!(services.client.get_account(account.key.id).await?);
    status["expiry_warning"] = services.renewal.get_account_warning(&account.key.id).into();
    status["token"] = account.get_caller().describe_token();
    status["encrypt_prefixes"] = account.list_private_prefixes().into();
    Ok(Json(status))
}

/// Returns the part of [`get_account`] that needs no network, so that a user can sign in during an outage.
pub(super) async fn get_token(
    State(services): State<Arc<Services>>,
    headers: HeaderMap,
) -> Result<Json<Value>, WireError> {
    let account = authenticate_caller(&services, &headers)?.authorize_status();
    let (token, prefixes) = (account.get_caller().describe_token(), account.list_private_prefixes());
    Ok(Json(json!({"account_id": account.key.id, "token": token, "encrypt_prefixes": prefixes})))
}

pub(super) async fn get_prices(State(services): State<Arc<Services>>) -> Json<Value> {
    let parameters = services.client.get_recent_parameters().await;
    Json(json!({
        "price_per_file": parameters.price_per_file,
        "price_per_byte": parameters.price_per_byte,
        "max_file_bytes": parameters.max_file_bytes.min(services.uploads.spool_quota.get_limit()),
        "retention_ms": parameters.retention_ms,
    }))
}

/// A readiness check that answers from memory: it fails until the gateway has verified a final block.
pub(super) async fn get_gateway_status(State(services): State<Arc<Services>>) -> Result<Json<Value>, WireError> {
    let (position, uploads) = (services.client.get_chain_position(), &services.uploads);
    let pause_reason = services.activity.get_pause_reason();
    if position.finalized_height == 0 {
        let message = pause_reason.unwrap_or_else(|| "no operator has reported a final block yet".into());
        return Err(WireError::new(ErrorCode::Syncing, message));
    }
    Ok(Json(json!({
        "network_id": services.client.network().id(),
        "tip_height": position.tip_height,
        "finalized_height": position.finalized_height,
        "pause_reason": pause_reason,
        "expiry_warning": services.renewal.get_public_warning(),
        "pending_uploads": uploads.pending_quota.get_usage(),
        "unsent_uploads": uploads.send_queue.quota.get_usage(),
        "spool_bytes": uploads.spool_quota.get_usage(),
        "read_cache": uploads.read_cache.get_statistics(),
    })))
}

pub(super) async fn get_network_activity(State(services): State<Arc<Services>>) -> Json<Value> {
    Json(json!({"network_id": services.client.network().id(), "blocks": services.activity.list_blocks()}))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn search_is_repeated_only_while_the_holders_may_lag() {
        for (failure_count, expected) in [(0, (true, 1)), (3, (true, 4)), (u32::MAX, (false, 21))] {
            let call_count = Cell::new(0);
            let search = || async {
                let has_failed = call_count.replace(call_count.get() + 1) < failure_count;
                if has_failed { Err(ClientError::Unavailable("no holder has the deal".into())) } else { Ok(()) }
            };
            let result = retry_for_lagging_holders(search, Duration::from_secs(10)).await;
            assert_eq!((result.is_ok(), call_count.get()), expected);
        }
    }
}
