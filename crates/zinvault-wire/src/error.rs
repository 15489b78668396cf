//! The error body that nodes and gateways send: `{"error": {"code", "message"}}`.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};

/// The machine-readable cause of a failed request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed or exceeds a protocol limit.
    BadRequest,
    /// A signature is not by the account's current key.
    BadSignature,
    /// The bytes do not have the stated size, BLAKE3 hash or SHA-256 hash.
    DigestMismatch,
    /// The deal's `expiry_tick` has passed, or lies too far ahead. The client signs the deal again.
    BadExpiry,
    /// The ledger does not accept the submitted record.
    InvalidRecord,
    /// The receipt does not verify.
    InvalidReceipt,
    /// The bearer token is missing or unknown.
    Unauthorized,
    /// The account does not exist, or its balance is below the price.
    InsufficientBalance,
    /// The server has no such file, block or voter set.
    NotFound,
    /// The ledger already holds a deal with this id.
    AlreadyRecorded,
    /// The upload ended without a receipt and without a charge.
    UploadFailed,
    /// The file is above the network's size limit.
    FileTooLarge,
    /// A queue or an account's share of it is full.
    Busy,
    /// The node is catching up.
    Syncing,
    /// The operator has no open volume whose other holders are reachable.
    NoWritableVolume,
    /// A temporary failure, such as a disk error or unreachable peers. Codes of later releases decode to this.
    #[serde(other)]
    Unavailable,
}

impl ErrorCode {
    /// Returns the HTTP status that carries this code.
    pub fn to_status(self) -> StatusCode {
        match self {
            Self::BadRequest
            | Self::BadSignature
            | Self::DigestMismatch
            | Self::BadExpiry
            | Self::InvalidRecord
            | Self::InvalidReceipt => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::InsufficientBalance => StatusCode::PAYMENT_REQUIRED,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::AlreadyRecorded => StatusCode::CONFLICT,
            Self::UploadFailed => StatusCode::GONE,
            Self::FileTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Syncing | Self::NoWritableVolume | Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// A failed request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct WireError {
    pub code: ErrorCode,
    /// Names the parameters and values that caused the failure.
    pub message: String,
}

impl WireError {
    /// Creates an error.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }
}

/// The JSON body of every failed request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: WireError,
}
