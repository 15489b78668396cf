//! Calls about files: where they are, their deals with proofs, and their bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::Hash;
use zinvault_ledger::deal::{DealEntry, DealProof, VolumePrefix};
use zinvault_ledger::ids::{AccountId, FileId, Height, OperatorId, VolumeId};
use zinvault_ledger::saved::SavedProof;

/// The unit of a verified read. A segment is one subtree of the file's BLAKE3 tree.
pub const SEGMENT_LENGTH: u64 = zinvault_seal::content::SEGMENT_LENGTH as u64;
/// The most volumes that a node lists for one file. A [`LookupPageRequest`] gets those that a full list omits.
pub const MAX_FILE_VOLUMES: usize = 1024;
/// A full list in a [`LookupResponse`] starts with this many of the newest volumes. The others are the oldest.
pub const NEWEST_FILE_VOLUMES: usize = MAX_FILE_VOLUMES / 4 * 3;
/// The most deals that a holder returns for one [`DealQuery`]. It prefers the first, then saved and newer ones.
pub const MAX_QUERY_DEALS: usize = 8;

/// Asks any node's index which volumes may contain each file.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupRequest {
    pub file_ids: Vec<FileId>,
}

/// Asks for the newest [`MAX_FILE_VOLUMES`] volumes below `before_volume_id` that may contain one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupPageRequest {
    pub file_id: FileId,
    pub before_volume_id: VolumeId,
}

/// A hint. It may list a volume that does not contain the file. Only a full list omits any up to `indexed_height`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupResponse {
    /// The index covers every deal up to this final block. A node whose index has gaps answers `Syncing`.
    pub indexed_height: Height,
    /// In the order of the request.
    pub files: Vec<Vec<VolumeLocation>>,
}

/// A volume and the operators to ask for it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeLocation {
    pub volume_id: VolumeId,
    /// Every operator that may have a copy, suspended ones included. Holders in good standing come first.
    pub operator_ids: Vec<OperatorId>,
}

/// Asks a holder for the final deals of some files in its volumes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealsRequest {
    /// The holder first waits until it has processed the final block at this height. After one block interval
    /// without that, it answers `Syncing`.
    pub min_height: Height,
    pub queries: Vec<DealQuery>,
}

/// Selects the deals for one file in one volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealQuery {
    pub volume_id: VolumeId,
    pub file_id: FileId,
    /// `None` selects all accounts.
    pub account_id: Option<AccountId>,
}

impl DealQuery {
    /// Returns whether the query selects `entry`, a deal of its volume.
    pub fn is_match(&self, entry: &DealEntry) -> bool {
        entry.file_id == self.file_id && self.account_id.is_none_or(|id| id == entry.account_id)
    }
}

/// Asks any node's index for the indices of the deals that may match each query, whatever their accounts.
///
/// Releases without protocol version 4 lack this route and that of [`DealProofsRequest`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealIndicesRequest {
    /// See [`DealsRequest::min_height`].
    pub min_height: Height,
    pub queries: Vec<DealQuery>,
}

/// Asks a holder to prove the deals at `deal_indices` against `prefix`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealProofsRequest {
    pub volume_id: VolumeId,
    pub prefix: VolumePrefix,
    pub deal_indices: Vec<u32>,
}

/// The deals that a holder has.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealsResponse {
    /// Each proof appears once, however many deals share it.
    pub saved_proofs: Vec<SavedProof>,
    /// In the order of the request. `None` if the node lacks that volume's deals, or some of them and found no match.
    pub results: Vec<Option<Vec<StoredDeal>>>,
}

/// A deal in a final block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StoredDeal {
    /// No final `Saved` outcome covers the deal yet. A hint.
    Pending(DealEntry),
    /// `proof` leads to the prefix in `saved_proofs[saved_proof_index]`, the first outcome that covers the deal.
    Saved { proof: DealProof, saved_proof_index: u32 } = 2,
    /// The catalog entry of the preceding `Saved` deal, with a proof to the same prefix.
    AttachedEntry(DealProof),
}

/// Asks any node for the bytes from `segment_index * SEGMENT_LENGTH` on. An empty file has one empty segment.
///
/// An index past the end selects the last segment, which is the one that proves the file's size.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentRequest {
    pub file_id: FileId,
    pub segment_index: u64,
}

/// The bytes, or where to find them. A holder that cannot read its copy answers `Unavailable`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SegmentResponse {
    /// The node holds the file.
    Segment(Segment),
    /// The node does not hold the file. The fields are those of a [`LookupResponse`].
    NotHeld { indexed_height: Height, volumes: Vec<VolumeLocation> },
}

/// One segment with its proof against the file id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub file_size: u64,
    /// The BLAKE3 chaining values of the siblings, from the segment up to the root. Empty for a file of one segment.
    pub path: Vec<Hash>,
    pub bytes: Vec<u8>,
}

/// What a [`ReadRequest`] asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub enum FilePart {
    /// See [`SegmentRequest::segment_index`].
    Segment(u64),
    /// The file's last chunk of at most 1 KiB, which is the smallest proof of its size.
    LastChunk,
}

/// Like a [`SegmentRequest`], for a reader that keeps the bytes or needs only the file's size.
///
/// Earlier releases lack the route, and answer `NotFound`, or `Syncing` while they catch up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    pub file_id: FileId,
    pub part: FilePart,
}

/// The answer to a [`ReadRequest`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadResponse {
    /// For [`FilePart::LastChunk`], the [`Segment`] has that chunk and its path.
    pub content: SegmentResponse,
    /// The expiry of the deal whose copy was read, if that deal is saved. A hint.
    pub expires_at_ms: Option<u64>,
}

/// Asks any node to fetch a segment of a saved file from an operator that it reaches, or to decode it from parity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoverSegmentRequest(pub SegmentRequest);

/// A [`SegmentRequest`] that the node answers only from the copies or the parity of one deal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealSegmentRequest {
    pub segment: SegmentRequest,
    pub deal: DealAddress,
    /// Makes the node answer as for a [`RecoverSegmentRequest`].
    pub is_recovery: bool,
}

/// The position at which the chunks of a deal begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealAddress {
    pub volume_id: VolumeId,
    pub first_chunk: u64,
}

/// Like [`RecoverSegmentRequest`], for the saved deals of one volume. Their proofs are the first ones, unless all holders are lost.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoverDealsRequest {
    pub queries: Vec<DealQuery>,
}

/// Like [`RecoverDealsRequest`], with the ledger's latest proofs where the node lacks the first ones. They show that a
/// file is saved, but may name a later block than its receipt.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoverStatusRequest(pub RecoverDealsRequest);
