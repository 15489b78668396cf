//! Refuses uploads whose headers ask for privacy in a way that is not implemented. A stored file cannot be deleted.

use axum::http::{HeaderMap, HeaderName};
use zinvault_client::wire::{ErrorCode, WireError};

use super::decryption::FILE_KEY_HEADER;

/// A header asks for privacy if any word of its name is one of these, as in `x-goog-encryption-key`.
const WORDS: [&str; 3] = ["encrypt", "encryption", "grant"];
/// It also does if its name ends with one of these. `x-private-ip`, which a proxy may add, does not.
const LAST_WORDS: [&str; 6] = ["acl", "confidential", "encrypted", "privacy", "private", "visibility"];

/// Returns whether the header `name` asks for encryption or access control. User metadata never does.
pub(super) fn is_privacy_header(name: &HeaderName) -> bool {
    let mut words = name.as_str().split(['-', '_']);
    !name.as_str().starts_with("x-amz-meta-")
        && (words.clone().any(|word| WORDS.contains(&word))
            || words.next_back().is_some_and(|word| LAST_WORDS.contains(&word)))
}

/// Fails if any of `headers` asks for encryption or access control.
pub(super) fn check_privacy_headers(headers: &HeaderMap) -> Result<(), WireError> {
    let Some(name) = headers.keys().find(|name| is_privacy_header(name) || *name == FILE_KEY_HEADER) else {
        return Ok(());
    };
    let message =
        format!("the header {name} is not supported: a file is public unless it has encrypt=true; nothing was stored");
    Err(WireError::new(ErrorCode::BadRequest, message))
}
