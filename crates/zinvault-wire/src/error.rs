//! The error body that nodes and gateways send: `{"error": {"code", "message"}}`.

use axum_core::response::{IntoResponse, Response};
use http::{HeaderValue, StatusCode, header};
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
    /// The token lacks the scope or the path.
    Forbidden,
    /// The price is above what is left of the token's monthly budget.
    BudgetExceeded,
    /// The account does not exist, or its balance is below the price.
    InsufficientBalance,
    /// The server has no such file, block or voter set.
    NotFound,
    /// The ledger already holds a deal with this id.
    AlreadyRecorded,
    /// The name of a conditional upload has other content than the request expects.
    NameTaken,
    /// The upload ended without a receipt and without a charge.
    UploadFailed,
    /// The file is above the network's size limit.
    FileTooLarge,
    /// The archive holds all that its operators can repair in time, and takes no new files.
    ArchiveFull,
    /// A queue or an account's share of it is full.
    Busy,
    /// An order on the ledger forbids serving the file.
    Withheld,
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
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::InsufficientBalance | Self::BudgetExceeded => StatusCode::PAYMENT_REQUIRED,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::AlreadyRecorded | Self::NameTaken => StatusCode::CONFLICT,
            Self::UploadFailed => StatusCode::GONE,
            Self::Withheld => StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS,
            Self::FileTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::ArchiveFull => StatusCode::INSUFFICIENT_STORAGE,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Syncing | Self::NoWritableVolume | Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// What is too busy for an upload, and therefore where the sender may try meanwhile.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RetryScope {
    /// The volume is at its rate limit. The next one may have room.
    Volume,
    /// The account has its share of this operator. Other accounts and other operators are not affected.
    Account,
    /// The ledger does not accept this deal yet, in any volume. Other deals are not affected.
    Deal,
    /// Nodes are behind with blocks, which uploads to further volumes would make worse.
    Network,
    /// One of the volume's holders has no capacity left. Scopes of later releases decode to this.
    #[serde(other)]
    Holder,
}

/// When to repeat a request that was refused with [`ErrorCode::Busy`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retry {
    pub scope: RetryScope,
    pub after_ms: u64,
}

impl Default for Retry {
    /// Stands for a refusal that states no time.
    fn default() -> Self {
        Self { scope: RetryScope::Holder, after_ms: 500 }
    }
}

/// A failed request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct WireError {
    pub code: ErrorCode,
    /// Names the parameters and values that caused the failure.
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry: Option<Retry>,
}

impl WireError {
    /// Creates an error.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), retry: None }
    }

    /// Creates the refusal of an upload for which `scope` may have room after `after_ms`.
    pub fn new_busy(scope: RetryScope, after_ms: u64, message: impl ToString) -> Self {
        Self { retry: Some(Retry { scope, after_ms }), ..Self::new(ErrorCode::Busy, message) }
    }
}

impl IntoResponse for WireError {
    fn into_response(self) -> Response {
        let (status, retry_after_s) =
            (self.code.to_status(), self.retry.map_or(1, |it| it.after_ms.div_ceil(1_000).max(1)));
        let body = serde_json::to_vec(&ErrorBody { error: self }).expect("an error body has only strings and numbers");
        let mut response = (status, [(header::CONTENT_TYPE, "application/json")], body).into_response();
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_s.into());
        } else if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// The JSON body of every failed request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: WireError,
}
