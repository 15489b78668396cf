//! `POST /v1/receipts/verify`.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use serde_json::Value;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::read_body;

use super::{Services, acquire_permit};

/// The route is public, so its memory and CPU time are bounded. Further requests are refused.
pub(super) const MAX_CONCURRENT_VERIFICATIONS: usize = 16;
const MAX_BODY_LENGTH: usize = 2 << 20;

pub(super) async fn verify_receipt(
    State(services): State<Arc<Services>>,
    body: Body,
) -> Result<Json<Value>, WireError> {
    // The permit comes second, so that a slow sender does not hold it.
    let json = read_body(body, MAX_BODY_LENGTH).await?;
    let permit = acquire_permit(&services.verification_permits, "verifying other receipts").await?;
    let client = services.client.clone();
    let verification = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let json = zinvault_fs::decode_text(&json).map_err(|error| error.to_string())?;
        let read_proof = |chain_hash: &_| services.recent_proofs.read_proof(chain_hash).map_err(std::io::Error::other);
        let verifier = services.client.network().create_verifier();
        verifier.verify_json_with(json.as_bytes(), read_proof).map_err(|error| error.to_string())
    });
    let result = verification.await.map_err(|error| WireError::new(ErrorCode::Unavailable, error))?;
    let receipt = result.map_err(|error| WireError::new(ErrorCode::InvalidReceipt, error))?;
    // The founders' retired keys could have signed another chain.
    Box::pin(client.refresh_receipt(&receipt)).await?;
    let mut summary = receipt.to_summary();
    if let Some(signed) = receipt.get_acceptance().filter(|signed| !signed.has_first_key()) {
        let account = client.get_account_entry(signed.acceptance.account_id).await?;
        summary["acceptance"] = signed.to_summary(account.is_some_and(|account| account.has_used_key(&signed.key)));
    }
    Ok(Json(summary))
}
