//! The messages between engines.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::activation::Readiness;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::codec::{self, DecodeError};
use zinvault_ledger::error::{BatchError, BlockError};
use zinvault_ledger::header::{SignedHeader, WitnessProof};
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{ChainProofError, FinalityProof};
use zinvault_ledger::records::Signed;
use zinvault_seal::Hash;

use crate::finality::FinalityMessage;
use crate::mesh::MeshMessage;

/// The limit on an encoded message.
pub const MAX_MESSAGE_LENGTH: usize = 8 << 20;
/// The length at which a sender stops adding batches, blocks or snapshot bytes to a message.
pub(crate) const TARGET_MESSAGE_LENGTH: usize = 2 << 20;
/// The `set_id` with which [`Request::FinalityProof`] asks for the proof of the last final block.
pub const LATEST_SET_ID: u64 = u64::MAX;

/// A gossip topic. Only voters need [`Topic::Votes`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Blocks,
    Votes,
    Batches,
    /// Releases that predate [`Message::Readiness`] do not subscribe to it.
    Readiness,
}

/// A message from one engine to another. Clones share the large parts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Records for the pool.
    Batch(Arc<Batch>),
    /// A block without a witness, and those of its batches that the receiver is likely to lack.
    Candidate { block: Arc<Block>, batches: Vec<Arc<Batch>> },
    /// A witnessed block.
    Block { block: Arc<Block>, witness: WitnessProof },
    /// Votes and certificates.
    Finality(FinalityMessage),
    /// The sender's chain.
    Status { status: Status, expects_reply: bool },
    /// Asks for the block `hash` and its ancestors that are above `above_height` and not final.
    GetBlocks { hash: Hash, above_height: Height },
    /// Asks for batches of the block or candidate `block_hash`, by their index in it.
    GetBatches { block_hash: Hash, indices: Vec<u16> },
    /// Answers [`Message::GetBatches`], in several parts if the sender is still receiving them. Empty if it has none.
    Batches { block_hash: Hash, batches: Vec<Arc<Batch>> },
    /// Asks for data from the receiver's chain store.
    Request(Request),
    /// Answers [`Message::Request`].
    Response { request: Request, response: Arc<Response> },
    /// A voter is ready for the next protocol version.
    Readiness(Signed<Readiness>),
    /// Measures a round trip.
    Ping { nonce: u64 },
    /// Answers [`Message::Ping`].
    Pong { nonce: u64 },
    /// A batch on its way through the voter grid, from its author or from a neighbor of that.
    GridBatch(Arc<Batch>),
    /// Only for a peer that has the near mesh.
    Mesh(MeshMessage),
}

impl Message {
    /// Returns the topic on which the message may be gossiped, or `None` if it only travels directly.
    pub fn get_topic(&self) -> Option<Topic> {
        match self {
            Self::Batch(_) => Some(Topic::Batches),
            Self::Readiness(_) => Some(Topic::Readiness),
            // No signature covers the attachment, so any peer could make new gossip out of one valid candidate.
            Self::Candidate { batches, .. } if !batches.is_empty() => None,
            Self::Finality(FinalityMessage::RelayedVotes(_)) => None,
            Self::Finality(message) if message.is_vote() => Some(Topic::Votes),
            Self::Candidate { .. } | Self::Block { .. } | Self::Finality(_) => Some(Topic::Blocks),
            Self::Status { .. }
            | Self::GetBlocks { .. }
            | Self::GetBatches { .. }
            | Self::Batches { .. }
            | Self::Ping { .. }
            | Self::Pong { .. }
            | Self::GridBatch(_)
            | Self::Mesh(_)
            | Self::Request(_)
            | Self::Response { .. } => None,
        }
    }

    /// Encodes the message with the format version.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Returns the bytes with which every encoded [`MeshMessage::Flood`] starts, and no other message.
    pub fn encode_flood_prefix() -> Vec<u8> {
        // The format version, and the tags of the two variants.
        Self::Mesh(MeshMessage::Flood(Arc::default())).encode()[..3].to_vec()
    }

    /// Decodes the output of [`Message::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(bytes, MAX_MESSAGE_LENGTH)
    }
}

/// What a node claims about its chain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub finalized: BlockRef,
    pub tip: BlockRef,
    /// The lowest rank among the known witnesses of `tip`.
    pub tip_witness_rank: u16,
}

/// A read of a peer's chain store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Final blocks from `height` on, without the first `first_batch_index` batches of the first block.
    FinalBlocks { height: Height, first_batch_index: u16 },
    /// The proof of the highest final block of voter set `set_id`.
    FinalityProof { set_id: u64 },
    /// The description of the latest state snapshot.
    SnapshotInfo,
    /// Bytes from `offset` on of the snapshot at `height`.
    SnapshotBytes { height: Height, offset: u64 },
}

/// The answer to a [`Request`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The peer has pruned the data or never had it.
    Unavailable,
    /// Consecutive blocks. The batches of the last one may be cut short.
    FinalBlocks(Vec<crate::storage::FinalBlock>),
    FinalityProof(Arc<FinalityProof>),
    SnapshotInfo(Box<SnapshotInfo>),
    SnapshotBytes(Vec<u8>),
}

/// The block after which a state snapshot was taken, and the proof that it is final.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotAnchor {
    pub signed_header: SignedHeader,
    pub witness: WitnessProof,
    pub proof: Arc<FinalityProof>,
}

impl SnapshotAnchor {
    /// Checks that `signed_header` is the header of `proof`, with its producer's signature.
    pub(crate) fn verify_header(&self, network_id: &zinvault_ledger::ids::NetworkId) -> Result<(), BlockError> {
        let check = self.signed_header.to_signature_check(network_id);
        let is_valid =
            self.signed_header.header == self.proof.header && check.key.verify(&check.digest, &check.signature);
        is_valid.then_some(()).ok_or(BlockError::BadSignature)
    }
}

/// Describes a stored snapshot.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotInfo {
    pub anchor: SnapshotAnchor,
    /// The length of the output of `State::encode_snapshot`.
    pub length: u64,
}

/// The engine's judgement of a message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// Valid and useful. A gossiped message is forwarded.
    Accept,
    /// Outdated, or impossible to judge yet. It is not forwarded, and the sender is not to blame.
    Ignore,
    /// No honest peer sends this.
    Reject(MessageError),
}

/// Why a message counts against its sender.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("invalid block: {0}")]
    Block(#[from] BlockError),
    #[error("invalid batch: {0}")]
    Batch(#[from] BatchError),
    #[error("invalid finality proof: {0}")]
    Proof(#[from] ChainProofError),
    #[error("invalid vote or certificate")]
    Finality,
    #[error("a flood has a batch under another hash, or of a kind or length that is not flooded")]
    Flood,
    #[error("the message may not be gossiped")]
    NotGossip,
    #[error("the signature of a readiness statement is invalid")]
    Readiness,
    #[error("the response does not answer {request:?}")]
    WrongResponse { request: Request },
    #[error("the snapshot at height {height} is invalid: {cause}")]
    Snapshot { height: Height, cause: String },
}
