//! The messages of the replica protocol. Every response is a `Result` whose error is a [`Refusal`].

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_net::{MAX_BODY_LENGTH, Network, Protocol, RequestError};
use zinvault_seal::content::SEGMENT_LENGTH;
use zinvault_store::StoreError;

/// The most deal entries, receipt proofs or segments in one response.
pub(super) const MAX_ITEM_COUNT: usize = 4_096;
/// The most plaintext or outboard bytes in one response.
pub(super) const MAX_CONTENT_LENGTH: usize = SEGMENT_LENGTH;
pub(super) const MAX_REQUEST_LENGTH: usize = 256 << 10;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct FileRef {
    pub deal_index: u32,
    /// Tells apart the deals that different forks have at `deal_index`.
    pub file_id: FileId,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Request {
    pub volume_id: VolumeId,
    pub query: Query,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Query {
    /// Yields the next `Vec<DealEntry>` of `prefix`.
    DealEntries { prefix: VolumePrefix, first_index: u32 },
    /// Yields a `Vec<SavedProof>` in ascending order of `saved_chunk_count`.
    SavedProofs { min_chunk_count: u64 },
    /// Yields the next `Vec<u8>` of the outboard.
    Outboard { file: FileRef, offset: u64 },
    /// Yields a `Vec<(Vec<u8>, Vec<Hash>)>`: the content and the path for each file and segment index.
    Segments(Vec<(FileRef, u64)>),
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
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        tracing::debug!(%error, "refusing a peer's request");
        if matches!(error, StoreError::InvalidArgument(_)) { Self::NotStored } else { Self::Unreadable }
    }
}

/// Why one peer gave no usable response.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    NoResponse(#[from] RequestError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("invalid response: {0}")]
    Invalid(String),
}

impl PeerError {
    pub(crate) fn invalid(cause: impl std::fmt::Display) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// Sends one request and decodes its response, without verifying it.
pub(crate) async fn send_request<T: BorshDeserialize>(
    network: &Network,
    peer: PublicKey,
    protocol: Protocol,
    request: &impl BorshSerialize,
    timeout: Duration,
) -> Result<T, PeerError> {
    let body = network.request(peer, protocol, codec::encode(request), timeout).await?;
    Ok(codec::decode::<Result<T, Refusal>>(&body, MAX_BODY_LENGTH).map_err(PeerError::invalid)??)
}
