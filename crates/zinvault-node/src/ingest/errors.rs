//! Maps local failures to the errors that an uploading client receives.

use zinvault_holder::admission::AdmissionError;
use zinvault_ledger::error::DealError;
use zinvault_store::StoreError;
use zinvault_store::staging::ContentMismatch;
use zinvault_wire::{ErrorCode, WireError};

pub(super) fn convert_deal_error(error: DealError) -> WireError {
    let code = match error {
        DealError::TooLarge { .. } => ErrorCode::FileTooLarge,
        DealError::Expired { .. } | DealError::ExpiryTooFar { .. } => ErrorCode::BadExpiry,
        DealError::Replay => ErrorCode::AlreadyRecorded,
        DealError::UnknownAccount { .. } | DealError::InsufficientBalance { .. } => ErrorCode::InsufficientBalance,
        DealError::WrongKey { .. } => ErrorCode::BadSignature,
        DealError::VolumeClosed { .. } | DealError::NotAcknowledged => ErrorCode::NoWritableVolume,
    };
    WireError::new(code, error)
}

pub(super) fn convert_admission_error(error: AdmissionError) -> WireError {
    let code = match error {
        AdmissionError::PendingCharges { .. } => ErrorCode::InsufficientBalance,
        AdmissionError::SealingBacklog { .. } | AdmissionError::AccountShare { .. } => ErrorCode::Busy,
        AdmissionError::DiskFull { .. } => ErrorCode::NoWritableVolume,
    };
    WireError::new(code, error)
}

/// Logs the error. The client's message omits local paths.
pub(super) fn convert_store_error(error: StoreError) -> WireError {
    tracing::warn!(%error, "cannot stage an upload");
    let cause = if error.is_disk_full() { "is full" } else { "failed" };
    WireError::new(ErrorCode::NoWritableVolume, format!("the operator's disk {cause}"))
}

pub(super) fn convert_content_mismatch(error: ContentMismatch) -> WireError {
    WireError::new(ErrorCode::DigestMismatch, error)
}
