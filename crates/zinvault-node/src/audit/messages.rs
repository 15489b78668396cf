//! The requests between a volume's holders and standbys for attestations.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::chunk_proof::ReplicaVersion;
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
}
