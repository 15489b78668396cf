//! Verified reads of a version: sealed chunks, plaintext and chunk proofs.
//!
//! No method returns a byte that it has not checked against the replica tree or the file id. A mismatch or an
//! unreadable file yields [`StoreError::Damaged`] and queues the volume for healing.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use zinvault_ledger::chunk_proof::{ChunkProof, derive_seal_key};
use zinvault_ledger::deal::DealEntry;
use zinvault_seal::content::{self, ContentError, GROUP_CHUNK_COUNT, SEGMENT_CHUNK_COUNT, Subtree};
use zinvault_seal::merkle::MerkleTree;
use zinvault_seal::{CHUNK_LENGTH, Chunk, ChunkRun, Hash, SealedChunk, hash_leaves, unseal_runs};

use super::deals::StoredDeal;
use super::version::{STRIPE_CHUNK_COUNT, StoredVersion};
use super::writer::StripeHasher;
use crate::{IoContext, StoreError, StoreResult};

impl From<ContentError> for StoreError {
    fn from(error: ContentError) -> Self {
        Self::InvalidArgument(error.to_string())
    }
}

/// Consecutive sealed chunks with their leaf hashes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SealedChunks {
    pub chunks: Vec<Chunk>,
    pub leaves: Vec<Hash>,
}

/// A group or segment of a file, verified against the file id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedContent {
    /// The plaintext, without padding.
    pub content: Vec<u8>,
    /// The path to the file id.
    pub path: Vec<Hash>,
}

impl StoredVersion {
    /// Reads the sealed chunks at `positions`.
    pub fn read_sealed(&self, positions: Range<u64>) -> StoreResult<SealedChunks> {
        self.check_positions(&positions)?;
        if positions.is_empty() {
            return Ok(SealedChunks::default());
        }
        let aligned =
            self.get_stripe_positions(positions.start).start..self.get_stripe_positions(positions.end - 1).end;
        let mut sealed = self.read_and_hash(aligned.clone()).map_err(|error| self.classify_error(error))?;
        if let Some(stripe) = self.list_mismatched_stripes(aligned.start, &sealed.leaves).next() {
            return Err(self.files.report_damage(format_args!("positions {stripe:?} do not match the replica root")));
        }
        let (start, end) = ((positions.start - aligned.start) as usize, (positions.end - aligned.start) as usize);
        sealed.chunks.truncate(end);
        sealed.chunks.drain(..start);
        sealed.leaves.truncate(end);
        sealed.leaves.drain(..start);
        Ok(sealed)
    }

    /// Reads segment `segment_index` of the file of deal `deal_index`.
    pub fn read_segment(&self, deal_index: u32, segment_index: u64) -> StoreResult<VerifiedContent> {
        let deal = self.get_deal(deal_index)?;
        self.read_subtree(deal, Subtree::for_segment(deal.entry.size, segment_index)?)
    }

    /// Reads group `group_index` of the file of deal `deal_index`.
    pub fn read_group(&self, deal_index: u32, group_index: u64) -> StoreResult<VerifiedContent> {
        let deal = self.get_deal(deal_index)?;
        self.read_subtree(deal, Subtree::for_group(deal.entry.size, group_index)?)
    }

    /// Reads the padded plaintext at `positions`, which may span files.
    pub fn read_plaintext(&self, positions: Range<u64>) -> StoreResult<Vec<Chunk>> {
        self.check_positions(&positions)?;
        let mut chunks = vec![[0; CHUNK_LENGTH]; (positions.end - positions.start) as usize];
        let mut position = positions.start;
        while position < positions.end {
            let (deal_index, entry) = self.locate_position(position)?;
            let chunk_index = position - entry.first_chunk;
            let subtree =
                if chunk_index.is_multiple_of(SEGMENT_CHUNK_COUNT) && positions.end - position >= SEGMENT_CHUNK_COUNT {
                    Subtree::for_segment(entry.size, chunk_index / SEGMENT_CHUNK_COUNT)?
                } else {
                    Subtree::for_group(entry.size, chunk_index / GROUP_CHUNK_COUNT)?
                };
            let content = self.read_subtree(self.get_deal(deal_index)?, subtree)?.content;
            let source = &content[(chunk_index - subtree.chunk_range().start) as usize * CHUNK_LENGTH..];
            let target = chunks[(position - positions.start) as usize..].as_flattened_mut();
            let length = source.len().min(target.len());
            target[..length].copy_from_slice(&source[..length]);
            position = entry.first_chunk + subtree.chunk_range().end;
        }
        Ok(chunks)
    }

    /// Reads the outboard of the file of deal `deal_index`.
    pub fn read_outboard(&self, deal_index: u32) -> StoreResult<Vec<u8>> {
        let entry = &self.get_deal(deal_index)?.entry;
        let outboard = self.read_unverified_outboard(deal_index, 0..u64::MAX)?;
        content::verify_outboard(&entry.file_id, entry.size, &outboard)
            .map_err(|error| self.files.report_damage(error))?;
        Ok(outboard)
    }

    /// Reads the part of an outboard that lies in `byte_range`, for a peer that verifies the whole.
    pub fn read_unverified_outboard(&self, deal_index: u32, byte_range: Range<u64>) -> StoreResult<Vec<u8>> {
        let deal = self.get_deal(deal_index)?;
        let end = byte_range.end.min(content::get_outboard_length(deal.entry.size));
        if byte_range.start >= end {
            return Ok(Vec::new());
        }
        let outboards = self.files.get_outboards();
        let read_at = |offset, bytes: &mut [u8]| {
            outboards.read_at(deal.outboard_offset + offset, bytes).map_err(|error| self.classify_error(error))
        };
        // Reading the last byte first limits the allocation to the file's length, whatever size the log states.
        read_at(end - 1, &mut [0])?;
        let mut bytes = vec![0; (end - byte_range.start) as usize];
        read_at(byte_range.start, &mut bytes)?;
        Ok(bytes)
    }

    /// Builds the path from the plaintext at `position` to its file id. It holds under every salt.
    pub fn build_content_path(&self, position: u64) -> StoreResult<Vec<Hash>> {
        self.build_cached_content_path(position, &mut None)
    }

    /// Decodes the group of `position` unless `cached_group` has it, under the position of its first chunk.
    fn build_cached_content_path(
        &self,
        position: u64,
        cached_group: &mut Option<(u64, VerifiedContent)>,
    ) -> StoreResult<Vec<Hash>> {
        let (deal_index, entry) = self.locate_position(position)?;
        let chunk_index = position - entry.first_chunk;
        let group_start = position - chunk_index % GROUP_CHUNK_COUNT;
        let (_, group) = match cached_group.take().filter(|(start, _)| *start == group_start) {
            Some(cached) => cached_group.insert(cached),
            None => cached_group.insert((group_start, self.read_group(deal_index, chunk_index / GROUP_CHUNK_COUNT)?)),
        };
        // The verified path of the group is exactly the sequence of outboard nodes that the chunk's path needs.
        let mut group_path = group.path.iter().copied();
        let read_node = |_| Ok::<_, StoreError>(group_path.next().unwrap_or_default());
        content::build_chunk_path(entry.size, chunk_index, &group.content, read_node)
    }

    /// Builds the proof of each of `positions`, with deal paths against the prefix of `deal_count` entries.
    ///
    /// Neighbors in `positions` that lie in one stripe share its read and its hashing, and those in one group its decoding.
    pub fn build_chunk_proofs(&self, deal_count: u32, positions: &[u64]) -> StoreResult<Vec<ChunkProof>> {
        let (mut proofs, mut cached_group) = (Vec::with_capacity(positions.len()), None);
        for neighbors in positions.chunk_by(|left, right| left / STRIPE_CHUNK_COUNT == right / STRIPE_CHUNK_COUNT) {
            neighbors.iter().try_for_each(|&position| self.check_positions(&(position..position.saturating_add(1))))?;
            let stripe_positions = self.get_stripe_positions(neighbors[0]);
            let stripe = self.read_sealed(stripe_positions.clone())?;
            let stripe_tree: MerkleTree = stripe.leaves.into_iter().collect();
            let stripe_path = self.stripes.build_path(neighbors[0] / STRIPE_CHUNK_COUNT, self.stripes.leaf_count());
            for &position in neighbors {
                let (deal_index, _) = self.locate_position(position)?;
                let deal = self.deals().build_proof(deal_index, deal_count).ok_or_else(|| {
                    StoreError::InvalidArgument(format!("position {position} is not in a prefix of {deal_count} deals"))
                })?;
                let index = position - stripe_positions.start;
                let mut replica_path = stripe_tree.build_path(index).unwrap_or_default();
                replica_path.extend_from_slice(&stripe_path);
                let chunk = SealedChunk {
                    sealed: Box::new(stripe.chunks[index as usize]),
                    salt: self.get_salt(position).unwrap_or_default(),
                    content_path: self.build_cached_content_path(position, &mut cached_group)?,
                };
                proofs.push(ChunkProof { position, chunk, deal, replica_path });
            }
        }
        Ok(proofs)
    }

    pub(super) fn get_deal(&self, deal_index: u32) -> StoreResult<&StoredDeal> {
        self.deals().stored.get(deal_index as usize).ok_or_else(|| {
            StoreError::InvalidArgument(format!("volume {} has no deal at index {deal_index}", self.volume_id()))
        })
    }

    /// Reads and hashes the chunks at `positions` without comparing them with the replica tree.
    pub(super) fn read_and_hash(&self, positions: Range<u64>) -> StoreResult<SealedChunks> {
        let chunks = self.read_unverified(positions.clone())?;
        let mut leaves = Vec::with_capacity(chunks.len());
        for extent in self.list_extents(positions) {
            leaves.extend(hash_leaves(&extent.salt, &chunks[leaves.len()..][..extent.chunk_count as usize]));
        }
        Ok(SealedChunks { chunks, leaves })
    }

    /// Lists the stripes for which `leaves`, which cover whole stripes from `first_position` on, are wrong.
    pub(super) fn list_mismatched_stripes(
        &self,
        first_position: u64,
        leaves: &[Hash],
    ) -> impl Iterator<Item = Range<u64>> {
        let mut hasher = StripeHasher::default();
        hasher.push_leaves(leaves);
        (first_position / STRIPE_CHUNK_COUNT..)
            .zip(hasher.finalize())
            .filter(|(index, stripe_hash)| *stripe_hash != self.stripes.get_leaf(*index))
            .map(|(index, _)| self.get_stripe_positions(index * STRIPE_CHUNK_COUNT))
    }

    /// Splits `chunks`, which start at `first_position`, wherever the file or the salt changes.
    pub(super) fn split_into_runs<'a>(
        &self,
        first_position: u64,
        mut chunks: &'a mut [Chunk],
    ) -> StoreResult<Vec<ChunkRun<'a>>> {
        let config = self.files.config();
        let mut runs = Vec::new();
        for extent in self.list_extents(first_position..first_position + chunks.len() as u64) {
            let mut position = extent.first_position;
            while position < extent.end_position() {
                let (_, entry) = self.locate_position(position)?;
                let end = entry.end_chunk().min(extent.end_position());
                let key = derive_seal_key(&config.network_id, &config.operator_id, entry);
                let head;
                (head, chunks) = chunks.split_at_mut((end - position) as usize);
                runs.push(ChunkRun { key, salt: extent.salt, first_index: position - entry.first_chunk, chunks: head });
                position = end;
            }
        }
        Ok(runs)
    }

    fn classify_error(&self, error: StoreError) -> StoreError {
        if error.is_data_loss() { self.files.report_damage(error) } else { error }
    }

    fn locate_position(&self, position: u64) -> StoreResult<(u32, &DealEntry)> {
        self.deals().find_by_position(position).ok_or_else(|| {
            StoreError::InvalidArgument(format!("volume {} has no deal at position {position}", self.volume_id()))
        })
    }

    pub(super) fn read_unverified(&self, positions: Range<u64>) -> StoreResult<Vec<Chunk>> {
        self.check_positions(&positions)?;
        let mut chunks = vec![[0; CHUNK_LENGTH]; (positions.end - positions.start) as usize];
        for extent in self.list_extents(positions.clone()) {
            let target =
                &mut chunks[(extent.first_position - positions.start) as usize..][..extent.chunk_count as usize];
            self.files.get_pack(extent.pack_number).read_at(extent.byte_offset(), target.as_flattened_mut())?;
        }
        Ok(chunks)
    }

    fn read_subtree(&self, deal: &StoredDeal, subtree: Subtree) -> StoreResult<VerifiedContent> {
        let (entry, chunk_range) = (&deal.entry, subtree.chunk_range());
        let positions = entry.first_chunk + chunk_range.start..entry.first_chunk + chunk_range.end;
        let mut chunks = self.read_unverified(positions.clone()).map_err(|error| self.classify_error(error))?;
        unseal_runs(&mut self.split_into_runs(positions.start, &mut chunks)?, self.files.config().seal_rounds);
        let mut content = chunks.into_flattened();
        content.truncate(subtree.byte_count());
        let path = self.read_path(deal, subtree).map_err(|error| self.classify_error(error))?;
        subtree.verify(&entry.file_id, &content, &path).map_err(|error| self.files.report_damage(error))?;
        Ok(VerifiedContent { content, path })
    }

    fn read_path(&self, deal: &StoredDeal, subtree: Subtree) -> StoreResult<Vec<Hash>> {
        if subtree.byte_count() as u64 == deal.entry.size {
            return Ok(Vec::new());
        }
        let outboards = self.files.get_outboards();
        let file = outboards.open()?;
        subtree.build_path(|offset| {
            let mut node = Hash::ZERO;
            file.read_exact_at(&mut node.0, deal.outboard_offset + offset).with_path("read", &outboards.path)?;
            Ok(node)
        })
    }
}
