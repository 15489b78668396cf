//! Maps local failures to the errors that an uploading client receives.

use zinvault_store::StoreError;
use zinvault_store::staging::ContentMismatch;
use zinvault_wire::{ErrorCode, WireError};

/// Logs the error. The client's message omits local paths.
pub(super) fn convert_store_error(error: StoreError) -> WireError {
    tracing::warn!(%error, "cannot stage an upload");
    let cause = if error.is_disk_full() { "is full" } else { "failed" };
    WireError::new(ErrorCode::NoWritableVolume, format!("the operator's disk {cause}"))
}

pub(super) fn convert_content_mismatch(error: ContentMismatch) -> WireError {
    WireError::new(ErrorCode::DigestMismatch, error)
}
