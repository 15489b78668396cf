//! The proof that one sealed chunk is the only valid encoding of one chunk of a file.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::{ContentError, Subtree};
use crate::{Chunk, ChunkRun, Hash, SealKey, hash_leaf, pad_to_chunks, seal_runs, unseal_runs};

/// Why a [`SealedChunk`] is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChunkProofError {
    /// The decoded bytes are not that chunk of the file.
    #[error(transparent)]
    Content(#[from] ContentError),
    /// The decoded chunk has a non-zero byte after the end of the file.
    #[error("padding after byte {content_length} of the decoded chunk is not zero")]
    NonZeroPadding {
        /// The number of file bytes in the chunk.
        content_length: usize,
    },
}

/// A sealed chunk with the path from its plaintext to the file id. The ledger adds the replica and deal paths.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedChunk {
    /// The bytes as stored.
    pub sealed: Box<Chunk>,
    /// The challenge at sealing time.
    pub salt: Hash,
    /// See [`crate::content::build_chunk_path`].
    pub content_path: Vec<Hash>,
}

impl SealedChunk {
    /// Seals chunk `chunk_index` of `file` and builds its path. It hashes the whole file, so it suits small ones.
    pub fn from_file(
        key: &SealKey,
        salt: Hash,
        file: &[u8],
        chunk_index: u64,
        rounds: u32,
    ) -> Result<Self, ContentError> {
        let subtree = Subtree::for_chunk(file.len() as u64, chunk_index)?;
        let mut chunks = pad_to_chunks(subtree.slice_bytes(file, 0));
        seal_runs(&mut [ChunkRun { key: *key, salt, first_index: chunk_index, chunks: &mut chunks }], rounds);
        Ok(Self { sealed: Box::new(chunks[0]), salt, content_path: subtree.build_path_from_file(file) })
    }

    /// Computes the leaf hash without verifying anything.
    pub fn compute_leaf(&self) -> Hash {
        hash_leaf(&self.salt, &self.sealed)
    }

    /// Verifies that this is chunk `chunk_index` of the copy `key`, and returns its leaf hash.
    ///
    /// `file_size` must come from the deal, not from the prover.
    pub fn verify(
        &self,
        key: &SealKey,
        file_size: u64,
        chunk_index: u64,
        rounds: u32,
    ) -> Result<Hash, ChunkProofError> {
        let subtree = Subtree::for_chunk(file_size, chunk_index)?;
        let mut chunks = [*self.sealed];
        let run = ChunkRun { key: *key, salt: self.salt, first_index: chunk_index, chunks: &mut chunks };
        unseal_runs(&mut [run], rounds);
        let (content, padding) = chunks[0].split_at(subtree.byte_count());
        subtree.verify(key.file_id(), content, &self.content_path)?;
        if padding.iter().any(|&byte| byte != 0) {
            return Err(ChunkProofError::NonZeroPadding { content_length: content.len() });
        }
        Ok(self.compute_leaf())
    }
}
