//! The upload: `POST` to [`UPLOAD_PATH`] with the signed deal in [`DEAL_HEADER`] and the file's bytes as the body.
//! If the deal has a catalog entry, the entry's bytes precede the file's.
//!
//! The operator answers `200` with an encoded [`UploadResponse`] once all three holders have the bytes on disk and
//! have acknowledged the deal. Sending a deal again, to any operator and under any expiry tick, is harmless. An
//! operator that refuses a small file reads the body first, so that the client sees the error and keeps its connection.

use axum::http::HeaderMap;
use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::VolumeId;

use crate::{ErrorCode, WireError};

/// The route of uploads.
pub const UPLOAD_PATH: &str = "/rpc/v1/upload";
/// The request header that holds the encoded [`SignedDeal`] in hexadecimal.
pub const DEAL_HEADER: &str = "zinvault-deal";

const MAX_SIGNED_DEAL_LENGTH: usize = 1024;

/// States that three holders have acknowledged the deal. A hint: only a receipt shows that the file is saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadResponse {
    pub volume_id: VolumeId,
}

/// Encodes the value of [`DEAL_HEADER`].
pub fn encode_deal_header(deal: &SignedDeal) -> String {
    hex::encode(codec::encode(deal))
}

/// Decodes the deal in [`DEAL_HEADER`], without checking its signature.
pub fn decode_deal_header(headers: &HeaderMap) -> Result<SignedDeal, WireError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        WireError::new(ErrorCode::BadRequest, format!("invalid {DEAL_HEADER} header: {cause}"))
    };
    let value = headers.get(DEAL_HEADER).ok_or_else(|| to_error(&"it is missing"))?;
    let bytes = hex::decode(value.as_bytes()).map_err(|error| to_error(&error))?;
    codec::decode(&bytes, MAX_SIGNED_DEAL_LENGTH).map_err(|error| to_error(&error))
}
