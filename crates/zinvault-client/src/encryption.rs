//! Encrypts the content of an upload. `zinvault-catalog` selects the key, since it knows an account's former keys.

use std::io::{self, Read};
use std::ops::Range;

use bytes::Bytes;
pub use zinvault_encryption::{AccountSecret, FileKey, Trailer, compute_stored_size, is_possible_stored_size};
use zinvault_encryption::{BLOCK_LENGTH, FileCipher, TagHash};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::FileId;

use crate::{AccountKey, Content, FileDigest, FileHasher};

/// Content is encrypted in pieces of this many blocks, which is what a transfer reads at a time.
const BLOCKS_PER_PIECE: u64 = 4;
const PIECE_LENGTH: u64 = BLOCKS_PER_PIECE * BLOCK_LENGTH as u64;

/// Derives the secret with which the key `keyring` encrypts its account's catalog and private files.
pub fn derive_account_secret(keyring: &Keyring) -> AccountSecret {
    AccountSecret(keyring.derive_secret("catalog-secret"))
}

/// Returns whether `path` starts with any of the `encrypt_prefixes` of a configuration.
///
/// The empty path stands for an upload without a name.
pub fn has_private_prefix(encrypt_prefixes: &[String], path: &[u8]) -> bool {
    let path = if path.is_empty() { b"unnamed/" } else { path };
    encrypt_prefixes.iter().any(|prefix| path.starts_with(prefix.as_bytes()))
}

impl AccountKey {
    /// Lists the secret of this key, and then those of the former keys that its key file has.
    pub fn list_secrets(&self) -> Vec<AccountSecret> {
        [&[derive_account_secret(&self.keyring)], &self.former_secrets[..]].concat()
    }
}

fn get_piece_blocks(piece_index: u64) -> Range<u64> {
    piece_index * BLOCKS_PER_PIECE..(piece_index + 1) * BLOCKS_PER_PIECE
}

fn build_change_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the file has changed since it was hashed")
}

/// The content of a private file. Neither field may leave the organization. Every method that reads blocks the thread.
#[derive(Clone)]
pub struct Plaintext {
    pub digest: FileDigest,
    pub content: Content,
}

impl Plaintext {
    /// Hashes `bytes`.
    pub fn from_bytes(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { digest: FileDigest::from_bytes(&bytes), content: Content::Memory(bytes) }
    }

    /// Derives the key under which `secret` stores this content.
    pub fn derive_key(&self, secret: &AccountSecret) -> FileKey {
        secret.derive_file_key(&self.digest.file_id.0)
    }

    /// Passes the stored file to `consume_piece`, in order.
    ///
    /// It fails at the end if the content does not match its digest. No piece may be sent before that, since two
    /// ciphertexts under one key would reveal their plaintexts.
    pub fn encrypt_pieces(
        &self,
        key: &FileKey,
        mut consume_piece: impl FnMut(Vec<u8>, TagHash) -> io::Result<()>,
    ) -> io::Result<()> {
        let (cipher, mut reader) = (FileCipher::new(key, self.digest.size), self.content.open_reader()?);
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), Vec::new());
        for blocks in (0..cipher.stored_size().div_ceil(PIECE_LENGTH)).map(get_piece_blocks) {
            let Range { start, end } = cipher.get_plaintext_range(blocks.clone());
            buffer.resize((end - start) as usize, 0);
            reader.read_exact(&mut buffer)?;
            hasher.update(&buffer);
            let (piece, tag_hash) = cipher.encrypt_blocks(blocks, &buffer);
            consume_piece(piece, tag_hash)?;
        }
        (FileId::from(hasher.finalize()) == self.digest.file_id).then_some(()).ok_or_else(build_change_error)
    }

    /// Computes the id of the stored file.
    pub fn compute_file_id(&self, key: &FileKey) -> io::Result<FileId> {
        let mut hasher = blake3::Hasher::new();
        self.encrypt_pieces(key, |piece, _| io::Write::write_all(&mut hasher, &piece))?;
        Ok(hasher.finalize().into())
    }

    /// Returns whether any of `keys` encrypts this content to the file `stored`.
    pub fn is_stored_as(&self, stored: &FileDigest, keys: impl IntoIterator<Item = FileKey>) -> io::Result<bool> {
        for key in keys.into_iter().filter(|_| compute_stored_size(self.digest.size) == stored.size) {
            if self.compute_file_id(&key)? == stored.file_id {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the stored file, for an upload. Its content is encrypted again whenever it is read.
    pub fn encrypt_content(&self, key: FileKey) -> io::Result<(FileDigest, Content)> {
        let (mut hasher, mut tag_hashes) = (FileHasher::default(), Vec::new());
        self.encrypt_pieces(&key, |piece, tag_hash| {
            hasher.update(&piece);
            tag_hashes.push(tag_hash);
            Ok(())
        })?;
        let (plaintext, plaintext_size) = (self.content.clone(), self.digest.size);
        let content = EncryptedContent { plaintext, plaintext_size, key, tag_hashes: tag_hashes.into() };
        Ok((hasher.finalize(), Content::Encrypted(content.into())))
    }
}

/// The ciphertext of other content.
pub struct EncryptedContent {
    pub(crate) plaintext: Content,
    pub(crate) plaintext_size: u64,
    key: FileKey,
    /// One for each piece. A file can change and keep its version, and its new bytes must not get the old key.
    tag_hashes: Box<[TagHash]>,
}

impl std::fmt::Debug for EncryptedContent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("EncryptedContent").finish_non_exhaustive()
    }
}

impl EncryptedContent {
    /// Reads `length` bytes of ciphertext at `position`. Blocks the thread.
    pub(crate) fn read_range(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let (cipher, end) = (FileCipher::new(&self.key, self.plaintext_size), position.saturating_add(length as u64));
        if end > cipher.stored_size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if length == 0 {
            return Ok(Bytes::new());
        }
        let mut bytes = Vec::new();
        for piece_index in position / PIECE_LENGTH..end.div_ceil(PIECE_LENGTH) {
            let range = cipher.get_plaintext_range(get_piece_blocks(piece_index));
            let plaintext = self.plaintext.read_range_blocking(range.start, (range.end - range.start) as usize)?;
            let (piece, tag_hash) = cipher.encrypt_blocks(get_piece_blocks(piece_index), &plaintext);
            if tag_hash != self.tag_hashes[piece_index as usize] {
                return Err(build_change_error());
            }
            if bytes.is_empty() { bytes = piece } else { bytes.extend_from_slice(&piece) }
        }
        let offset = (position % PIECE_LENGTH) as usize;
        Ok(Bytes::from(bytes).slice(offset..offset + length))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn create_file(size: usize) -> (tempfile::NamedTempFile, Plaintext, FileKey) {
        let (file, bytes) = (tempfile::NamedTempFile::new().unwrap(), Vec::from_iter((0..size).map(|it| it as u8)));
        std::fs::write(file.path(), &bytes).unwrap();
        let content = Content::File { path: file.path().into(), offset: 0 };
        let plaintext = Plaintext { digest: FileDigest::from_bytes(&bytes), content };
        let key = plaintext.derive_key(&AccountSecret([1; 32]));
        (file, plaintext, key)
    }

    #[tokio::test]
    async fn any_range_of_encrypted_content_matches_its_digest() {
        for size in [0, 262_080, 700_000] {
            let (_file, plaintext, key) = create_file(size);
            let (digest, content) = plaintext.encrypt_content(key.clone()).unwrap();
            let bytes = content.read_range(0, digest.size as usize).await.unwrap();
            assert_eq!(FileDigest::from_bytes(&bytes), digest);
            for (start, end) in [(0, 0), (5, 1100), (bytes.len() / 3, bytes.len()), (bytes.len(), bytes.len())] {
                assert!(content.read_range(start as u64, end - start).await.unwrap() == bytes[start..end]);
            }
            assert!(content.read_range(1, bytes.len()).await.is_err());
            let other_key = plaintext.derive_key(&AccountSecret([2; 32]));
            assert!(!plaintext.is_stored_as(&digest, [other_key.clone()]).unwrap());
            assert!(plaintext.is_stored_as(&digest, [other_key, key]).unwrap());
        }
    }

    #[tokio::test]
    async fn changed_bytes_are_never_returned_under_the_old_key() {
        let (file, plaintext, key) = create_file(700_000);
        let (_, content) = plaintext.encrypt_content(key.clone()).unwrap();
        file.as_file().write_all_at(b"edited", 300_000).unwrap();
        assert!(content.read_range(0, 1000).await.is_ok());
        assert!(content.read_range(299_000, 2000).await.unwrap_err().to_string().contains("has changed"));
        assert!(plaintext.encrypt_content(key).unwrap_err().to_string().contains("has changed"));
    }
}
