//! Blocks: the encrypted nodes of a run's B-tree.
//!
//! Each block has its own ChaCha20-Poly1305 key, which its parent holds. The key is a keyed hash of the plaintext, so
//! it encrypts only one message, and a repeated commit produces the same files and pays for them once.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use zinvault_client::encryption::{AccountSecret, derive_account_secret};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::{Hash, codec};

use super::Record;

const ENTRY_SALT_LENGTH: usize = 16;

/// The secret from which an account's key derives the keys of blocks.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Secret([u8; 32]);

impl From<&Keyring> for Secret {
    fn from(keyring: &Keyring) -> Self {
        Self(derive_account_secret(keyring).0)
    }
}

impl From<Secret> for AccountSecret {
    fn from(secret: Secret) -> Self {
        Self(secret.0)
    }
}

impl Secret {
    /// Encrypts a catalog entry. The result starts with a keyed hash of the plaintext, from which its key derives.
    pub fn encrypt_entry(&self, plaintext: Vec<u8>) -> Vec<u8> {
        let salt = &self.derive_key("catalog-entry-salt", &plaintext).0[..ENTRY_SALT_LENGTH];
        [salt, &encrypt_bytes(&self.derive_key("catalog-entry", salt), plaintext)].concat()
    }

    /// Reverses [`Secret::encrypt_entry`], unless another secret has encrypted `entry`.
    pub fn decrypt_entry(&self, entry: &[u8]) -> Option<Vec<u8>> {
        let (salt, ciphertext) = entry.split_at_checked(ENTRY_SALT_LENGTH)?;
        decrypt_bytes(&self.derive_key("catalog-entry", salt), ciphertext.to_vec()).ok()
    }

    pub(super) fn derive_key(&self, domain: &'static str, message: &[u8]) -> Hash {
        blake3::keyed_hash(&codec::hash_value(domain, &self.0).0, message).into()
    }
}

fn build_cipher(key: &Hash) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("a ChaCha20 key has 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

/// `key` must encrypt no other plaintext.
pub(super) fn encrypt_bytes(key: &Hash, mut bytes: Vec<u8>) -> Vec<u8> {
    let (cipher, nonce) = build_cipher(key);
    cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("a block is shorter than 256 GiB");
    bytes
}

fn decrypt_bytes(key: &Hash, mut bytes: Vec<u8>) -> io::Result<Vec<u8>> {
    let (cipher, nonce) = build_cipher(key);
    let plaintext = cipher.open_in_place(nonce, Aad::empty(), &mut bytes);
    let length = plaintext.map_err(|_| io::Error::other("it is damaged or encrypted to another key"))?.len();
    bytes.truncate(length);
    Ok(bytes)
}

/// Reverses [`encrypt_bytes`] and [`codec::encode`].
pub(super) fn decrypt_value<T: BorshDeserialize>(key: &Hash, bytes: Vec<u8>) -> io::Result<T> {
    codec::decode(&decrypt_bytes(key, bytes)?, usize::MAX).map_err(io::Error::other)
}

/// Where a block is, and its key.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct BlockPointer {
    /// `None` in a stored pointer means the file that contains the pointer.
    pub file_id: Option<FileId>,
    pub offset: u32,
    pub length: u32,
    pub key: Hash,
}

impl BlockPointer {
    /// Encrypts `value` and appends it to `file`.
    pub(super) fn append_value(file: &mut Vec<u8>, secret: &Secret, value: &impl BorshSerialize) -> Self {
        let plaintext = codec::encode(value);
        let (key, offset) = (secret.derive_key("catalog-block", &plaintext), file.len() as u32);
        file.extend(encrypt_bytes(&key, plaintext));
        Self { file_id: None, offset, length: file.len() as u32 - offset, key }
    }

    /// Completes a pointer that is stored in the file `container_id`.
    pub(super) fn resolve_file(self, container_id: Option<FileId>) -> Self {
        Self { file_id: self.file_id.or(container_id), ..self }
    }
}

/// The last key below a block, and that block.
pub(super) type Child = (bytes::Bytes, BlockPointer);

/// Both kinds are sorted by key, and never empty.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Block {
    Leaf(std::sync::Arc<[Record]>),
    Branch(Vec<Child>),
}

impl Block {
    pub fn get_last_key(&self) -> bytes::Bytes {
        match self {
            Self::Leaf(records) => records.last().map(|(key, _)| key.clone()).unwrap_or_default(),
            Self::Branch(children) => children.last().map(|(key, _)| key.clone()).unwrap_or_default(),
        }
    }
}
