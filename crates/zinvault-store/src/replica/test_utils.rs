//! Fills stores for tests. The network id and the operator id are zero.

use std::path::Path;

use zinvault_ledger::chunk_proof::derive_seal_key;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::OperatorId;
use zinvault_seal::content::hash_content;
use zinvault_seal::test_data::generate_bytes;
use zinvault_seal::{ChunkRun, Hash, SealKey, pad_to_chunks, seal_runs};

use super::{ReplicaStore, ReplicaStoreConfig, SealedChunks, VersionWriter};

/// Opens a store under `directory` with one sealing round.
pub fn open_store(directory: &Path, cache_bytes: u64) -> ReplicaStore {
    ReplicaStore::open(build_config(directory, cache_bytes)).unwrap()
}

/// Builds the configuration of [`open_store`].
pub fn build_config(directory: &Path, cache_bytes: u64) -> ReplicaStoreConfig {
    ReplicaStoreConfig {
        replica_directory: directory.join("replicas"),
        disks: Vec::new(),
        metadata_directory: directory.join("volumes"),
        network_id: Hash::ZERO,
        operator_id: OperatorId::ZERO,
        seal_rounds: 1,
        cache_bytes,
    }
}

/// Derives the key under which such a store holds the file of `entry`.
pub fn derive_key(entry: &DealEntry) -> SealKey {
    derive_seal_key(&Hash::ZERO, &OperatorId::ZERO, entry)
}

/// A pseudorandom file and its sealed form.
#[derive(Clone)]
pub struct SealedFile {
    pub content: Vec<u8>,
    pub entry: DealEntry,
    pub outboard: Vec<u8>,
    pub salt: Hash,
    pub sealed: SealedChunks,
}

impl SealedFile {
    /// Generates `size` bytes from `seed`, and seals them under a salt of repeated `salt_byte`.
    pub fn new(seed: u64, size: usize, salt_byte: u8) -> Self {
        Self::from_content(generate_bytes(seed, size), salt_byte)
    }

    /// Seals `content` under a salt of repeated `salt_byte`.
    pub fn from_content(content: Vec<u8>, salt_byte: u8) -> Self {
        let digest = hash_content(&content);
        let entry = DealEntry {
            account_id: Default::default(),
            file_id: digest.file_id,
            sha256: digest.sha256,
            size: digest.size,
            sequence: 0,
            price: 1,
            first_chunk: 0,
            height: 1,
            recorded_at_ms: 0,
            expires_at_ms: 1,
        };
        let (salt, mut chunks) = (Hash([salt_byte; 32]), pad_to_chunks(&content));
        let leaves =
            seal_runs(&mut [ChunkRun { key: derive_key(&entry), salt, first_index: 0, chunks: &mut chunks }], 1);
        Self { content, entry, outboard: digest.outboard, salt, sealed: SealedChunks { chunks, leaves } }
    }

    /// Appends the deal at the writer's next position.
    pub fn push_deal(&self, writer: &mut VersionWriter) {
        writer.push_deal(DealEntry { first_chunk: writer.chunk_count(), ..self.entry }, &self.outboard).unwrap();
    }

    /// Appends the deal and its chunks.
    pub fn append_to(&self, writer: &mut VersionWriter) {
        self.push_deal(writer);
        writer.append_sealed(self.salt, &self.sealed.chunks, &self.sealed.leaves).unwrap();
    }
}

/// Generates and seals one file of each of `sizes`.
pub fn seal_files(sizes: &[usize], salt_byte: u8) -> Vec<SealedFile> {
    sizes.iter().map(|&size| SealedFile::new(size as u64, size, salt_byte)).collect()
}
