//! Keys, leaf hashes, and sealing of many chunks in one call.

use crate::batch_hash::hash_each;
use crate::field::Word;
use crate::{Chunk, Hash, Kernel, sloth};

const COPY_DOMAIN: &[u8; 32] = b"zinvault/v1/seal-copy-key\0\0\0\0\0\0\0";
const CHUNK_DOMAIN: &[u8; 32] = b"zinvault/v1/seal-chunk-key\0\0\0\0\0\0";

/// Identifies one operator's copy of one deal's file. It is public: anyone can seal and unseal with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SealKey {
    digest: Hash,
    file_id: Hash,
}

impl SealKey {
    /// Derives the key.
    pub fn new(network_id: &Hash, operator_id: &[u8; 32], deal_id: &[u8; 32], file_id: &Hash) -> Self {
        let input = [network_id.0, *operator_id, *deal_id, file_id.0];
        Self { digest: blake3::keyed_hash(COPY_DOMAIN, input.as_flattened()).into(), file_id: *file_id }
    }

    /// Returns the id of the file.
    pub fn file_id(&self) -> &Hash {
        &self.file_id
    }
}

/// Consecutive chunks of one file under one salt.
#[derive(Debug)]
pub struct ChunkRun<'a> {
    /// The copy that the chunks belong to.
    pub key: SealKey,
    /// The challenge at sealing time.
    pub salt: Hash,
    /// The index of `chunks[0]` in its file.
    pub first_index: u64,
    /// The chunks, which are converted in place.
    pub chunks: &'a mut [Chunk],
}

/// Seals padded plaintext in place with `rounds` passes, and returns the leaf hashes of all chunks in order.
///
/// Chunks of different runs share vector lanes. Full speed needs a total of 32 chunks, or many more.
pub fn seal_runs(runs: &mut [ChunkRun<'_>], rounds: u32) -> Vec<Hash> {
    Kernel::detect().seal_runs(runs, rounds)
}

/// Reverses [`seal_runs`] in place. Any bytes decode, so the caller must verify the result against the file id.
pub fn unseal_runs(runs: &mut [ChunkRun<'_>], rounds: u32) {
    Kernel::detect().unseal_runs(runs, rounds);
}

/// Computes a sealed chunk's leaf in the replica tree, which is also its lottery ticket.
///
/// The input length separates leaves from the tree's parent nodes, whatever `salt` is.
pub fn hash_leaf(salt: &Hash, sealed: &Chunk) -> Hash {
    blake3::keyed_hash(&salt.0, sealed).into()
}

/// Computes [`hash_leaf`] for each of `sealed`, one chunk per vector lane.
pub fn hash_leaves(salt: &Hash, sealed: &[Chunk]) -> Vec<Hash> {
    hash_each(&salt.0, sealed).into_iter().map(Hash).collect()
}

impl Kernel {
    /// Runs [`seal_runs`] on this kernel.
    pub fn seal_runs(&self, runs: &mut [ChunkRun<'_>], rounds: u32) -> Vec<Hash> {
        let chunk_keys = derive_chunk_keys(runs);
        let mut chunks: Vec<&mut Chunk> = runs.iter_mut().flat_map(|run| run.chunks.iter_mut()).collect();
        sloth::encode_chunks(self, &mut chunks, &chunk_keys, rounds);
        runs.iter().flat_map(|run| hash_leaves(&run.salt, run.chunks)).collect()
    }

    /// Runs [`unseal_runs`] on this kernel.
    pub fn unseal_runs(&self, runs: &mut [ChunkRun<'_>], rounds: u32) {
        let chunk_keys = derive_chunk_keys(runs);
        for (chunk, chunk_key) in runs.iter_mut().flat_map(|run| run.chunks.iter_mut()).zip(&chunk_keys) {
            sloth::decode_chunk(self, chunk, chunk_key, rounds);
        }
    }
}

fn derive_chunk_keys(runs: &[ChunkRun<'_>]) -> Vec<Word> {
    let mut inputs = Vec::with_capacity(runs.iter().map(|run| run.chunks.len()).sum());
    for run in runs {
        let mut input = [0; blake3::BLOCK_LEN];
        input[..32].copy_from_slice(blake3::keyed_hash(&run.key.digest.0, &run.salt.0).as_bytes());
        inputs.extend((0..run.chunks.len() as u64).map(|offset| {
            let mut chunk_input = input;
            chunk_input[32..40].copy_from_slice(&run.first_index.wrapping_add(offset).to_le_bytes());
            chunk_input
        }));
    }
    hash_each(CHUNK_DOMAIN, &inputs)
}
