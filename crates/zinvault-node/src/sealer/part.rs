//! The input of one call of the sealing kernel.

use std::ops::Range;
use std::time::Instant;

use zinvault_seal::{CHUNK_LENGTH, Chunk, ChunkRun, Hash, SealKey, seal_runs};
use zinvault_store::replica::SealedChunks;

use super::Sealer;

/// The chunks of a full part. They fill the kernel's lanes, and take 5 to 25 ms at four rounds.
pub(super) const PART_CHUNK_COUNT: usize = 128;

/// Plaintext chunks, of one file or of many.
pub(super) struct Part {
    chunks: Vec<Chunk>,
    /// Each file's key, and the indices in that file of its chunks.
    runs: Vec<(SealKey, Range<u64>)>,
}

impl Part {
    pub fn new() -> Self {
        Self { chunks: Vec::with_capacity(PART_CHUNK_COUNT), runs: Vec::new() }
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    /// Appends the plaintext `bytes`, which start at chunk `first_index` of their file, and pads the last chunk.
    pub fn push_run(&mut self, key: SealKey, first_index: u64, bytes: &[u8]) {
        let (start, chunk_count) = (self.chunks.len(), zinvault_seal::count_chunks(bytes.len() as u64));
        self.chunks.resize(start + chunk_count as usize, [0; CHUNK_LENGTH]);
        self.chunks[start..].as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        self.runs.push((key, first_index..first_index + chunk_count));
    }

    /// Like [`Self::push_run`] on the last of `parts`, adding parts so that none exceeds [`PART_CHUNK_COUNT`].
    pub fn append_bytes(parts: &mut Vec<Self>, key: SealKey, mut first_index: u64, mut bytes: &[u8]) {
        loop {
            let mut part = parts.pop_if(|part| part.chunks.len() < PART_CHUNK_COUNT).unwrap_or_else(Self::new);
            let head;
            (head, bytes) = bytes.split_at(bytes.len().min((PART_CHUNK_COUNT - part.chunks.len()) * CHUNK_LENGTH));
            part.push_run(key, first_index, head);
            first_index += zinvault_seal::count_chunks(head.len() as u64);
            parts.push(part);
            if bytes.is_empty() {
                return;
            }
        }
    }

    pub fn seal(mut self, sealer: &Sealer, salt: Hash) -> SealedChunks {
        let (mut runs, mut remaining_chunks) = (Vec::new(), &mut self.chunks[..]);
        for (key, indices) in self.runs {
            let chunks;
            (chunks, remaining_chunks) = remaining_chunks.split_at_mut(indices.clone().count());
            runs.push(ChunkRun { key, salt, first_index: indices.start, chunks });
        }
        let start_time = Instant::now();
        let leaves = seal_runs(&mut runs, sealer.parameters().seal_rounds());
        sealer.chunk_duration.record_part(leaves.len() as u64, start_time.elapsed());
        sealer.sealed_bytes.inc_by((leaves.len() * CHUNK_LENGTH) as u64);
        SealedChunks { chunks: self.chunks, leaves }
    }
}
