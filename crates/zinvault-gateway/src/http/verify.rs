//! `POST /v1/receipts/verify`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use serde_json::Value;
use zinvault_client::wire::{ErrorCode, WireError};

use super::Services;

/// The route is public, so its memory and CPU time are bounded. Further requests are refused.
pub(super) const MAX_CONCURRENT_VERIFICATIONS: usize = 16;
const MAX_BODY_LENGTH: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn verify_receipt(
    State(services): State<Arc<Services>>,
    body: Body,
) -> Result<Json<Value>, WireError> {
    let permit = (services.verification_permits.clone().try_acquire_owned())
        .map_err(|_| WireError::new(ErrorCode::Busy, "the gateway is busy verifying other receipts"))?;
    let Ok(Ok(json)) = tokio::time::timeout(BODY_TIMEOUT, to_bytes(body, MAX_BODY_LENGTH)).await else {
        let message = format!("expected a body of at most {MAX_BODY_LENGTH} bytes within {BODY_TIMEOUT:?}");
        return Err(WireError::new(ErrorCode::BadRequest, message));
    };
    let verification = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let json = zinvault_fs::decode_text(&json).map_err(|error| error.to_string())?;
        services.client.network().create_verifier().verify_json(json.as_bytes()).map_err(|error| error.to_string())
    });
    let result = verification.await.map_err(|error| WireError::new(ErrorCode::Unavailable, error))?;
    Ok(Json(result.map_err(|error| WireError::new(ErrorCode::InvalidReceipt, error))?.to_summary()))
}
