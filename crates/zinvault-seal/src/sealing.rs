//! Keys, leaf hashes, and sealing of many chunks in one call.

use crate::batch_hash::{hash_each, hash_with_own_keys};
use crate::field::Word;
use crate::{Chunk, Hash, Kernel, sloth};

const COPY_DOMAIN: &[u8; 32] = b"zinvault/v1/seal-copy-key\0\0\0\0\0\0\0";
const CHUNK_DOMAIN: &[u8; 32] = b"zinvault/v1/seal-chunk-key\0\0\0\0\0\0";

/// Identifies one operator's copy of one deal's file. It is public: anyone can seal and unseal with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SealKey {
    /// The network, operator, deal and file ids. They are hashed on use, together with those of other files.
    ids: [Hash; 4],
}

impl SealKey {
    /// Derives the key.
    pub fn new(network_id: &Hash, operator_id: &[u8; 32], deal_id: &[u8; 32], file_id: &Hash) -> Self {
        Self { ids: [*network_id, Hash(*operator_id), Hash(*deal_id), *file_id] }
    }

    /// Returns the id of the file.
    pub fn file_id(&self) -> &Hash {
        &self.ids[3]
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
        let chunk_keys = derive_chunk_keys(self, runs);
        let mut chunks: Vec<&mut Chunk> = runs.iter_mut().flat_map(|run| run.chunks.iter_mut()).collect();
        sloth::encode_chunks(self, &mut chunks, &chunk_keys, rounds);
        runs.chunk_by(|left, right| left.salt == right.salt)
            .flat_map(|runs| hash_each(&runs[0].salt.0, runs.iter().flat_map(|run| run.chunks.iter())))
            .map(Hash)
            .collect()
    }

    /// Runs [`unseal_runs`] on this kernel.
    pub fn unseal_runs(&self, runs: &mut [ChunkRun<'_>], rounds: u32) {
        let chunk_keys = derive_chunk_keys(self, runs);
        for (chunk, chunk_key) in runs.iter_mut().flat_map(|run| run.chunks.iter_mut()).zip(&chunk_keys) {
            sloth::decode_chunk(self, chunk, chunk_key, rounds);
        }
    }
}

/// Runs each of the three steps of the derivation for all `runs` together.
fn derive_chunk_keys(kernel: &Kernel, runs: &[ChunkRun<'_>]) -> Vec<Word> {
    let (ids, salts): (Vec<_>, Vec<_>) = runs.iter().map(|run| (run.key.ids.map(|id| id.0), run.salt.0)).unzip();
    let mut run_keys = hash_each::<128>(COPY_DOMAIN, ids.as_flattened().as_flattened().as_chunks().0);
    hash_with_own_keys(kernel, &mut run_keys, &salts);
    let mut inputs = Vec::with_capacity(runs.iter().map(|run| run.chunks.len()).sum());
    for (run, run_key) in runs.iter().zip(&run_keys) {
        let mut input = [0; blake3::BLOCK_LEN];
        input[..32].copy_from_slice(run_key);
        inputs.extend((0..run.chunks.len() as u64).map(|offset| {
            let mut chunk_input = input;
            chunk_input[32..40].copy_from_slice(&run.first_index.wrapping_add(offset).to_le_bytes());
            chunk_input
        }));
    }
    hash_each(CHUNK_DOMAIN, &inputs)
}
