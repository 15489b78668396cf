//! Keeps a token with a prefix from storing a bundle's index of its own account as an ordinary file.
//!
//! The receipt and the acceptance of that file would prove a bundle with any paths. A name for the index of another
//! writer's bundle would also let the token withhold it.

use zinvault_client::bundle::Bundle;
use zinvault_client::wire::{ErrorCode, WireError};

use crate::authorization::Grant;

/// Compares the start of one file with that of an index.
pub(super) struct IndexFilter {
    /// The bytes that would complete the match. `None` once the file is accepted.
    remaining_bytes: Option<Vec<u8>>,
}

impl IndexFilter {
    pub fn new(grant: &Grant) -> Self {
        let has_prefix = !grant.get_caller().get_rights().prefix.is_empty();
        Self { remaining_bytes: has_prefix.then(|| Bundle::encode_index_start(grant.key.id).into()) }
    }

    /// Checks the file's next `bytes`.
    pub fn check_bytes(&mut self, bytes: &[u8]) -> Result<(), WireError> {
        let Some(remaining_bytes) = self.remaining_bytes.take() else { return Ok(()) };
        if bytes.starts_with(&remaining_bytes) {
            let message = "the file is the index of a bundle of the account, which a token with a prefix may not store";
            return Err(WireError::new(ErrorCode::Forbidden, message));
        }
        self.remaining_bytes = remaining_bytes.strip_prefix(bytes).map(Vec::from);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_does_not_depend_on_the_chunk_length() {
        for (content, is_accepted) in [("start", false), ("start!", false), ("star", true), ("sstart", true)] {
            for chunk_length in 1..=content.len() {
                let mut filter = IndexFilter { remaining_bytes: Some("start".into()) };
                let mut chunks = content.as_bytes().chunks(chunk_length).flat_map(|chunk| [&[][..], chunk]);
                assert_eq!(chunks.all(|chunk| filter.check_bytes(chunk).is_ok()), is_accepted, "{content}");
            }
        }
    }
}
