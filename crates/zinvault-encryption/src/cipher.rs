//! Encrypts and decrypts the blocks of one file, in any order.

use std::ops::Range;

use aead_stream::{NewStream, StreamBE32, StreamPrimitive};

use crate::FileKey;
use crate::aes_gcm::Aes256Gcm;
use crate::layout::{
    BLOCK_LENGTH, MAX_BODY_LENGTH, PLAINTEXT_BLOCK_LENGTH, TAG_LENGTH, TRAILER_LENGTH, compute_stored_size,
    is_possible_stored_size,
};

const MAGIC: &[u8; 16] = b"zinvault-priv/1\n";
const SIZE_BLOCK_LENGTH: usize = size_of::<u64>() + TAG_LENGTH;

/// Why a file was not decrypted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DecryptionError {
    #[error("the key belongs to another file")]
    WrongKey,
    /// The file's id covers every byte, so its writer has made it this way.
    #[error("its ciphertext is invalid under its key")]
    InvalidCiphertext,
}

/// The last [`TRAILER_LENGTH`] bytes of a private file. A reader fetches a file's end first, which proves its size.
#[derive(Debug, Clone)]
pub struct Trailer {
    stored_size: u64,
    /// STREAM's last block, which has the plaintext's size.
    size_block: [u8; SIZE_BLOCK_LENGTH],
    pub(crate) salt: [u8; 32],
    commitment: [u8; 32],
}

impl Trailer {
    /// Parses the end of `last_bytes`, which end a file of `stored_size` bytes. `None` if it is no private file.
    pub fn parse(stored_size: u64, last_bytes: &[u8]) -> Option<Self> {
        let (rest, commitment) = last_bytes.strip_suffix(MAGIC)?.split_last_chunk()?;
        let (rest, salt) = rest.split_last_chunk()?;
        let trailer = Self { stored_size, size_block: *rest.last_chunk()?, salt: *salt, commitment: *commitment };
        is_possible_stored_size(stored_size).then_some(trailer)
    }

    /// Returns whether the file is encrypted with `key`. No file matches two keys.
    pub fn is_for_key(&self, key: &FileKey) -> bool {
        // `blake3::Hash` compares in constant time.
        key.derive_commitment() == self.commitment && key.salt == self.salt
    }
}

/// A hash of the authentication tags of some blocks. It changes with any byte of their plaintext.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TagHash([u8; 16]);

/// The key of one file, with its sizes.
pub struct FileCipher {
    stream: StreamBE32<Aes256Gcm>,
    key: FileKey,
    plaintext_size: u64,
    body_length: u64,
}

impl FileCipher {
    /// Prepares the encryption of a plaintext of `plaintext_size` bytes. Panics above 64 TiB.
    pub fn new(key: &FileKey, plaintext_size: u64) -> Self {
        assert!(plaintext_size <= MAX_BODY_LENGTH / 2, "plaintext_size is {plaintext_size}, above the format's limit");
        Self::with_stored_size(key, plaintext_size, compute_stored_size(plaintext_size))
    }

    fn with_stored_size(key: &FileKey, plaintext_size: u64, stored_size: u64) -> Self {
        // A key encrypts one plaintext, so the nonce needs no random prefix.
        let stream = StreamBE32::from_aead(Aes256Gcm::new(&key.derive_cipher_key()), &Default::default());
        Self { stream, key: key.clone(), plaintext_size, body_length: stored_size - TRAILER_LENGTH as u64 }
    }

    /// Prepares the decryption of the file with `trailer`.
    pub fn open(key: &FileKey, trailer: &Trailer) -> Result<Self, DecryptionError> {
        if !trailer.is_for_key(key) {
            return Err(DecryptionError::WrongKey);
        }
        let cipher = Self::with_stored_size(key, 0, trailer.stored_size);
        let size_bytes = cipher.stream.decrypt(cipher.count_body_blocks(), true, &trailer.size_block[..]).ok();
        let plaintext_size = size_bytes.and_then(|bytes| bytes.try_into().ok()).map(u64::from_le_bytes);
        let plaintext_size = plaintext_size.filter(|size| compute_stored_size(*size) == trailer.stored_size);
        Ok(Self { plaintext_size: plaintext_size.ok_or(DecryptionError::InvalidCiphertext)?, ..cipher })
    }

    /// Returns the plaintext's size in bytes.
    pub fn plaintext_size(&self) -> u64 {
        self.plaintext_size
    }

    /// Returns the stored file's size in bytes.
    pub fn stored_size(&self) -> u64 {
        self.body_length + TRAILER_LENGTH as u64
    }

    fn count_body_blocks(&self) -> u32 {
        self.body_length.div_ceil(BLOCK_LENGTH as u64) as u32
    }

    /// Returns the offsets of the plaintext bytes in `blocks`. The last blocks may have only padding or the trailer.
    pub fn get_plaintext_range(&self, blocks: Range<u64>) -> Range<u64> {
        let get_offset = |index: u64| index.saturating_mul(PLAINTEXT_BLOCK_LENGTH as u64).min(self.plaintext_size);
        get_offset(blocks.start)..get_offset(blocks.end)
    }

    /// Lists the STREAM position and the stored length of each of `blocks` that the body has.
    fn list_body_blocks(&self, blocks: Range<u64>) -> impl Iterator<Item = (u32, usize)> {
        (blocks.start..blocks.end.min(self.count_body_blocks().into())).map(|position| {
            (position as u32, (self.body_length - position * BLOCK_LENGTH as u64).min(BLOCK_LENGTH as u64) as usize)
        })
    }

    /// Returns the stored bytes in `blocks`, which count in units of [`BLOCK_LENGTH`] up to the file's end.
    ///
    /// Panics unless `plaintext` fills their [`Self::get_plaintext_range`].
    pub fn encrypt_blocks(&self, blocks: Range<u64>, plaintext: &[u8]) -> (Vec<u8>, TagHash) {
        let Range { start, end } = self.get_plaintext_range(blocks.clone());
        assert_eq!(plaintext.len() as u64, end - start, "the plaintext of blocks {blocks:?} has another length");
        let get_offset = |index: u64| index.saturating_mul(BLOCK_LENGTH as u64).min(self.stored_size());
        let length = (get_offset(blocks.end) - get_offset(blocks.start)) as usize;
        let (mut bytes, mut block) = (Vec::with_capacity(length), Vec::with_capacity(length.min(BLOCK_LENGTH)));
        let (mut pieces, mut tag_hasher) = (plaintext.chunks(PLAINTEXT_BLOCK_LENGTH), blake3::Hasher::new());
        for (position, block_length) in self.list_body_blocks(blocks) {
            block.clear();
            block.extend_from_slice(pieces.next().unwrap_or_default());
            block.resize(block_length - TAG_LENGTH, 0);
            self.stream.encrypt_in_place(position, false, &[], &mut block).expect("a block is within GCM's limit");
            tag_hasher.update(&block[block_length - TAG_LENGTH..]);
            bytes.extend_from_slice(&block);
        }
        if bytes.len() < length {
            let size_block =
                self.stream.encrypt(self.count_body_blocks(), true, &self.plaintext_size.to_le_bytes()[..]);
            bytes.extend(size_block.expect("a block is within GCM's limit"));
            bytes.extend([&self.key.salt[..], self.key.derive_commitment().as_bytes(), MAGIC].concat());
        }
        (bytes, TagHash(*tag_hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    /// Returns the part of the plaintext's `range` that lies in `blocks`, whose stored bytes are `bytes`.
    pub fn decrypt_blocks(
        &self,
        blocks: Range<u64>,
        bytes: &[u8],
        range: Range<u64>,
    ) -> Result<Vec<u8>, DecryptionError> {
        let available_range = self.get_plaintext_range(blocks.clone());
        let (start, end) = (range.start.max(available_range.start), range.end.min(available_range.end));
        let (mut plaintext, mut block) = (Vec::with_capacity(end.saturating_sub(start) as usize), Vec::new());
        for (index, (position, block_length)) in self.list_body_blocks(blocks).enumerate() {
            let block_offset = u64::from(position) * PLAINTEXT_BLOCK_LENGTH as u64;
            let clamp_offset = |offset: u64| offset.saturating_sub(block_offset).min(PLAINTEXT_BLOCK_LENGTH as u64);
            let part = clamp_offset(start) as usize..clamp_offset(end) as usize;
            if part.is_empty() {
                continue;
            }
            let ciphertext = bytes.get(index * BLOCK_LENGTH..index * BLOCK_LENGTH + block_length);
            block.clear();
            block.extend_from_slice(ciphertext.ok_or(DecryptionError::InvalidCiphertext)?);
            let result = self.stream.decrypt_in_place(position, false, &[], &mut block);
            result.map_err(|_| DecryptionError::InvalidCiphertext)?;
            plaintext.extend_from_slice(&block[part]);
        }
        Ok(plaintext)
    }
}
