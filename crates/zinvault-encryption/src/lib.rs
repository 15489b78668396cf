//! The format of private files, which `docs/reference/private-file-format.md` specifies.
//!
//! A stored file is the padded plaintext under STREAM with AES-256-GCM, and a [`Trailer`]. Encryption is deterministic:
//! a file's key derives from its account's secret and its content, so equal content is stored and paid for once.

mod aes_gcm;
mod cipher;
mod keys;
mod layout;
#[cfg(test)]
mod tests;

pub use cipher::{DecryptionError, FileCipher, TagHash, Trailer};
pub use keys::{AccountSecret, FileKey, FileKeyError};
pub use layout::{BLOCK_LENGTH, PLAINTEXT_BLOCK_LENGTH, TRAILER_LENGTH, compute_stored_size, is_possible_stored_size};
