//! An account's secret, and the key of one file.

use std::fmt;
use std::str::FromStr;

use crate::Trailer;

const KEY_PREFIX: &str = "zinvault-file-key-1:";

/// BLAKE3's key derivation, over the concatenation of `key` and `message`.
fn derive_key(context: &str, key: &[u8; 32], message: &[u8]) -> [u8; 32] {
    blake3::Hasher::new_derive_key(context).update(key).update(message).finalize().into()
}

/// The secret of one of an account's keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct AccountSecret(pub [u8; 32]);

impl AccountSecret {
    /// Derives the key for the plaintext whose BLAKE3 hash is `plaintext_hash`. It must encrypt no other plaintext.
    pub fn derive_file_key(&self, plaintext_hash: &[u8; 32]) -> FileKey {
        self.expand_salt(derive_key("zinvault private file 1 salt", &self.0, plaintext_hash))
    }

    /// Returns the key of the file with `trailer`, if this secret has encrypted it.
    pub fn recover_file_key(&self, trailer: &Trailer) -> Option<FileKey> {
        Some(self.expand_salt(trailer.salt)).filter(|key| trailer.is_for_key(key))
    }

    fn expand_salt(&self, salt: [u8; 32]) -> FileKey {
        FileKey { salt, secret: derive_key("zinvault private file 1 file key", &self.0, &salt) }
    }
}

/// Decrypts one file. It reveals nothing about the account's secret or its other files.
#[derive(Clone)]
pub struct FileKey {
    /// Public, in the file's trailer.
    pub(crate) salt: [u8; 32],
    secret: [u8; 32],
}

impl FileKey {
    pub(crate) fn derive_cipher_key(&self) -> [u8; 32] {
        derive_key("zinvault private file 1 cipher key", &self.secret, &self.salt)
    }

    /// AES-GCM alone allows a ciphertext that is valid under two keys, and thus one receipt for two documents.
    pub(crate) fn derive_commitment(&self) -> blake3::Hash {
        derive_key("zinvault private file 1 commitment", &self.secret, &self.salt).into()
    }

    /// Returns the text that [`FileKey::from_str`] parses. There is no `Display`, so that no log gets it by accident.
    pub fn export_text(&self) -> String {
        format!("{KEY_PREFIX}{}{}", hex::encode(self.salt), hex::encode(self.secret))
    }
}

/// The error does not quote the text, which may be a mistyped key.
#[derive(Debug, thiserror::Error)]
#[error("it is no file key; expected `{KEY_PREFIX}` and 128 hexadecimal digits")]
pub struct FileKeyError;

impl FromStr for FileKey {
    type Err = FileKeyError;

    fn from_str(text: &str) -> Result<Self, FileKeyError> {
        let mut halves = [[0; 32]; 2];
        let digits = text.trim().strip_prefix(KEY_PREFIX).ok_or(FileKeyError)?;
        hex::decode_to_slice(digits, halves.as_flattened_mut()).map_err(|_| FileKeyError)?;
        Ok(Self { salt: halves[0], secret: halves[1] })
    }
}

impl fmt::Debug for AccountSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AccountSecret").finish_non_exhaustive()
    }
}

impl fmt::Debug for FileKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FileKey").finish_non_exhaustive()
    }
}
