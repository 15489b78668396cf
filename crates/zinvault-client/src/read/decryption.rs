//! Reads the plaintext of a private file. Segments are verified and cached as they are stored, and decrypted last.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use zinvault_encryption::{BLOCK_LENGTH, DecryptionError, FileCipher, PLAINTEXT_BLOCK_LENGTH, TRAILER_LENGTH};
use zinvault_ledger::ids::FileId;

use super::FileReader;
use crate::ClientError;
use crate::encryption::{FileKey, Trailer, is_possible_stored_size};
use crate::wire::{ErrorCode, SEGMENT_LENGTH, WireError};

const BLOCKS_PER_SEGMENT: u64 = SEGMENT_LENGTH / BLOCK_LENGTH as u64;
pub(super) const PLAINTEXT_SEGMENT_LENGTH: u64 = BLOCKS_PER_SEGMENT * PLAINTEXT_BLOCK_LENGTH as u64;
const _: () = assert!(SEGMENT_LENGTH.is_multiple_of(BLOCK_LENGTH as u64));

fn convert_error(file_id: FileId, error: DecryptionError) -> ClientError {
    ClientError::Refused(WireError::new(ErrorCode::BadRequest, format!("cannot decrypt file {file_id}: {error}")))
}

/// Returns the part of the plaintext's `range` that lies in `segment`, which has the index `segment_index`.
pub(super) fn decrypt_segment(
    cipher: &FileCipher,
    file_id: FileId,
    segment: &[u8],
    segment_index: u64,
    range: Range<u64>,
) -> Result<Bytes, ClientError> {
    let blocks = segment_index * BLOCKS_PER_SEGMENT..(segment_index + 1) * BLOCKS_PER_SEGMENT;
    cipher.decrypt_blocks(blocks, segment, range).map(Bytes::from).map_err(|error| convert_error(file_id, error))
}

impl FileReader {
    /// Returns the trailer if the file is private. For nearly all public files the size decides, without a request.
    pub async fn read_trailer(&self) -> Result<Option<Trailer>, ClientError> {
        if !is_possible_stored_size(self.size) {
            return Ok(None);
        }
        let parts = Self { cipher: None, ..self.clone() }.read_range(self.size - TRAILER_LENGTH as u64..self.size);
        Ok(Trailer::parse(self.size, &parts.map_ok(Vec::from).try_concat().await?))
    }

    /// Returns the reader of the plaintext, to which its size and its ranges then refer.
    pub fn decrypt(self, key: &FileKey, trailer: &Trailer) -> Result<Self, ClientError> {
        let cipher = FileCipher::open(key, trailer).map_err(|error| convert_error(self.source.file_id, error))?;
        Ok(Self { cipher: Some(Arc::new(cipher)), ..self })
    }
}
