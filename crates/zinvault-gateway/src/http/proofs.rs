//! The two forms of a receipt's response, and `GET /v1/proofs/{chain_hash}` for the part that a compact one leaves out.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use hashlink::LruCache;
use parking_lot::Mutex;
use zinvault_client::receipt::{Receipt, ReceiptForm, SharedProof};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{SERVER_TIMING_HEADER, StageDurations};
use zinvault_ledger::Hash;

use super::Services;

/// About 40 MB with 600 voters. A proof's bytes depend on the node that built it, so it cannot be fetched again.
const MAX_PROOF_COUNT: usize = 512;

/// The chain proofs of the latest compact receipts.
pub(super) struct RecentProofs(Mutex<LruCache<Hash, Arc<SharedProof>>>);

impl Default for RecentProofs {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_PROOF_COUNT)))
    }
}

impl RecentProofs {
    /// Responds with `receipt`, and with the `durations` of the upload that has ended in it.
    pub fn build_response(&self, receipt: &Receipt, form: ReceiptForm, durations: Option<StageDurations>) -> Response {
        if form == ReceiptForm::Compact {
            self.0.lock().insert(receipt.shared_proof().hash(), receipt.shared_proof().clone());
        }
        let timing = durations.map(|durations| [(SERVER_TIMING_HEADER, durations.to_header())]);
        (timing, Json(receipt.to_document(form))).into_response()
    }

    /// Returns the text of a proof. Only a new receipt prolongs its stay.
    pub fn read_proof(&self, chain_hash: &Hash) -> Result<String, WireError> {
        let proof = self.0.lock().peek(chain_hash).cloned().ok_or_else(|| {
            let message = format!("the gateway does not have chain proof {chain_hash}; request the receipt again");
            WireError::new(ErrorCode::NotFound, message)
        })?;
        Ok(proof.as_base64().to_owned())
    }
}

pub(super) async fn get_proof(
    State(services): State<Arc<Services>>,
    path: Result<Path<Hash>, axum::extract::rejection::PathRejection>,
) -> Result<Response, WireError> {
    let to_error = |cause: String| WireError::new(ErrorCode::BadRequest, format!("invalid chain_hash: {cause}"));
    let proof = services.recent_proofs.read_proof(&path.map_err(|rejection| to_error(rejection.body_text()))?.0)?;
    let headers =
        [(header::CONTENT_TYPE, "text/plain"), (header::CACHE_CONTROL, "public, max-age=31536000, immutable")];
    Ok((headers, proof).into_response())
}
