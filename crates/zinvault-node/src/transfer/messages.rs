//! The messages of the replica protocol. Every response is a `Result` whose error is a [`Refusal`].

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_seal::content::SEGMENT_LENGTH;
use zinvault_store::StoreError;

/// The most deal entries, receipt proofs or segments in one response.
pub const MAX_ITEM_COUNT: usize = 4_096;
/// The most plaintext or outboard bytes in one response.
pub(super) const MAX_CONTENT_LENGTH: usize = SEGMENT_LENGTH;
pub(super) const MAX_REQUEST_LENGTH: usize = 256 << 10;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FileRef {
    pub deal_index: u32,
    /// Tells apart the deals that different forks have at `deal_index`.
    pub file_id: FileId,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub volume_id: VolumeId,
    pub query: Query,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Yields the next `Vec<DealEntry>` of `prefix`.
    DealEntries { prefix: VolumePrefix, first_index: u32 },
    /// Yields a `Vec<SavedProof>` in ascending order of `saved_chunk_count`.
    SavedProofs { min_chunk_count: u64 },
    /// Yields the next `Vec<u8>` of the outboard.
    Outboard { file: FileRef, offset: u64 },
    /// Yields a `Vec<(Vec<u8>, Vec<Hash>)>`: the content and the path for each file and segment index.
    Segments(Vec<(FileRef, u64)>),
    /// Yields the next `Vec<FileKey>` of `prefix`. Nodes of protocol version 4 lack it.
    FileKeys { prefix: VolumePrefix, first_index: u32 },
}

/// Why a holder does not answer a well-formed request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("the peer does not store the requested data")]
    NotStored,
    #[error("the peer cannot read its copy")]
    Unreadable,
    #[error("the request exceeds the limits of the protocol")]
    TooLarge,
    #[error("the data is withheld")]
    Withheld,
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        tracing::debug!(%error, "refusing a peer's request");
        if matches!(error, StoreError::InvalidArgument(_)) { Self::NotStored } else { Self::Unreadable }
    }
}
