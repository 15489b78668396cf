//! The holders' sealed copies of the first deal, and the route that proves their chunks.

use std::sync::Arc;

use axum::Router;
use zinvault_client::wire::{ChunkProofRequest, ErrorCode, WireError};
use zinvault_http::RouterExt;
use zinvault_ledger::Hash;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion, derive_seal_key};
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::OperatorId;
use zinvault_seal::SealedChunk;
use zinvault_seal::merkle::MerkleTree;

use super::{HOLDERS, MockNetwork};

pub struct SealedCopy {
    pub operator_id: OperatorId,
    pub version: ReplicaVersion,
    /// A request for this chunk fails.
    pub damaged_position: Option<u64>,
    chunks: Vec<SealedChunk>,
    tree: MerkleTree,
}

impl MockNetwork {
    /// Seals the first deal for each holder, and finalizes a state with those copies. It needs `state_version`.
    pub fn seal_first_deal(&self) {
        let (network_id, seal_rounds) = (self.genesis.compute_network_id(), self.genesis.parameters.seal_rounds());
        let chain = &mut *self.chain.lock();
        let (entry, chunk_count) = (chain.entries[0], chain.entries[0].chunk_count());
        let deal_root = MerkleTree::from_iter([entry.compute_leaf()]).compute_root();
        let prefix = VolumePrefix { deal_root, deal_count: 1, chunk_count };
        for operator_id in self.genesis.founders[HOLDERS].iter().map(|founder| founder.compute_id()) {
            let (key, file) = (derive_seal_key(&network_id, &operator_id, &entry), &chain.files[&entry.file_id]);
            let seal_chunk = |index| SealedChunk::from_file(&key, Hash::ZERO, file, index, seal_rounds).unwrap();
            let chunks = Vec::from_iter((0..chunk_count).map(seal_chunk));
            let tree = MerkleTree::from_iter(chunks.iter().map(SealedChunk::compute_leaf));
            let version = ReplicaVersion { replica_root: tree.compute_root(), sealed_chunk_count: chunk_count, prefix };
            chain.sealed_copies.push(SealedCopy { operator_id, version, damaged_position: None, chunks, tree });
        }
        (0..2).for_each(|_| chain.add_block());
    }
}

pub fn build_router(network: Arc<MockNetwork>, index: usize) -> Router {
    Router::new().route_request(prove_chunks).with_state((network, index))
}

async fn prove_chunks(
    (network, index): (Arc<MockNetwork>, usize),
    request: ChunkProofRequest,
) -> Result<Vec<ChunkProof>, WireError> {
    let chain = network.chain.lock();
    let copy = chain.sealed_copies.get(index).ok_or(WireError::new(ErrorCode::NotFound, "the mock has no copy"))?;
    if copy.damaged_position.is_some_and(|position| request.positions.contains(&position)) {
        return Err(WireError::new(ErrorCode::Unavailable, "mock damage"));
    }
    let prove_chunk = |&position: &u64| ChunkProof {
        position,
        chunk: copy.chunks[position as usize].clone(),
        deal: chain.prove_deal(0, &copy.version.prefix).unwrap(),
        replica_path: copy.tree.build_path(position).unwrap(),
    };
    Ok(request.positions.iter().map(prove_chunk).collect())
}
