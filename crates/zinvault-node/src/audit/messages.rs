//! The requests between a volume's holders and standbys for attestations.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::Hash;
use zinvault_wire::ChunkProofRequest;

/// Every response is a `Result` whose error is a `Refusal`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum AttestationRequest {
    /// Asks the receiver to check this version of the sender's replica. Yields `()`.
    Announce { volume_id: VolumeId, version: ReplicaVersion },
    /// Yields a `Vec<ChunkProof>`.
    Prove(ChunkProofRequest),
    /// Yields a `(Vec<ChunkProof>, Vec<Option<PresealPath>>)`, with each chunk's path to one of `roots`.
    ProvePresealed { request: ChunkProofRequest, roots: Vec<Hash> },
    /// Yields an `AppendProof`, once the receiver has stored the append.
    ProveAppend(AppendRequest),
}

/// Asks for samples of the deals that end `prefix`, and for the leaves under their presealed `roots`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct AppendRequest {
    pub volume_id: VolumeId,
    pub prefix: VolumePrefix,
    /// The first is that at which those deals start.
    pub positions: Vec<u64>,
    pub roots: Vec<Hash>,
}
