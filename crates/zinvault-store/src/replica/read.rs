//! Verified reads of a version: sealed chunks, plaintext and chunk proofs.
//!
//! No method returns a byte that it has not checked against the replica tree or the file id. A mismatch or an
//! unreadable file yields [`StoreError::Damaged`] and queues the volume for healing.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion, derive_seal_key};
use zinvault_ledger::deal::{DealEntry, DealProof, VolumePrefix};
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::content::{self, ContentError, GROUP_CHUNK_COUNT, SEGMENT_CHUNK_COUNT, Subtree};
use zinvault_seal::merkle::MerkleTree;
use zinvault_seal::{CHUNK_LENGTH, Chunk, ChunkRun, Hash, SealedChunk, hash_leaves, unseal_runs};

use super::deals::StoredDeal;
use super::extent::Extent;
use super::files::VolumeFiles;
use super::version::{STRIPE_CHUNK_COUNT, ensure_argument};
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

/// The metadata of a version, in memory or in a look-up file.
pub(super) trait VersionLayout {
    fn get_files(&self) -> &VolumeFiles;

    fn get_root(&self) -> Hash;

    fn get_chunk_count(&self) -> u64;

    /// Returns whether the deals are known to start with `prefix`.
    fn has_prefix(&self, prefix: &VolumePrefix) -> bool;

    fn read_deal(&self, deal_index: u32) -> StoreResult<Option<StoredDeal>>;

    /// Counts the deals that end at or before `position`.
    fn find_deal_index(&self, position: u64) -> StoreResult<u32>;

    /// Builds the path of a deal in a prefix of `deal_count` entries for which [`Self::has_prefix`] holds.
    fn build_deal_path(&self, deal_index: u32, deal_count: u32) -> StoreResult<Option<Vec<Hash>>>;

    /// Lists the parts of the extents that lie in `positions`.
    fn read_extents(&self, positions: Range<u64>) -> StoreResult<Vec<Extent>>;

    fn read_stripe_hash(&self, stripe_index: u64) -> StoreResult<Hash>;

    fn build_stripe_path(&self, stripe_index: u64) -> StoreResult<Vec<Hash>>;
}

/// Reads one version, whether or not its volume is loaded. See [`super::ReplicaStore::read_version`].
#[derive(Clone, Copy)]
pub struct VersionReader<'a>(pub(super) &'a dyn VersionLayout);

impl VersionReader<'_> {
    /// Returns the number of sealed positions.
    pub fn chunk_count(&self) -> u64 {
        self.0.get_chunk_count()
    }

    /// Returns whether the version is known to start with the deals of `prefix`.
    pub fn has_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.0.has_prefix(prefix)
    }

    /// Returns whether the version is known to be the one that a seal record describes.
    pub fn is_recorded_as(&self, recorded: &ReplicaVersion) -> bool {
        self.0.get_root() == recorded.replica_root && self.has_prefix(&recorded.prefix)
    }

    /// Reads the entry at `deal_index`, if the version has one.
    pub fn read_entry(&self, deal_index: u32) -> StoreResult<Option<DealEntry>> {
        Ok(self.0.read_deal(deal_index)?.map(|deal| deal.entry))
    }

    /// Returns the positions of the stripe that contains `position`.
    pub(super) fn get_stripe_positions(&self, position: u64) -> Range<u64> {
        let start = position - position % STRIPE_CHUNK_COUNT;
        start..self.chunk_count().min(start + STRIPE_CHUNK_COUNT)
    }

    pub(super) fn check_positions(&self, positions: &Range<u64>) -> StoreResult<()> {
        let (volume_id, chunk_count) = (self.volume_id(), self.chunk_count());
        ensure_argument(positions.start <= positions.end && positions.end <= chunk_count, || {
            format!("positions {positions:?} are outside the {chunk_count} sealed chunks of volume {volume_id}")
        })
    }

    fn volume_id(&self) -> VolumeId {
        self.0.get_files().volume_id
    }

    /// Reads the sealed chunks at `positions`.
    pub fn read_sealed(&self, positions: Range<u64>) -> StoreResult<SealedChunks> {
        self.check_positions(&positions)?;
        if positions.is_empty() {
            return Ok(SealedChunks::default());
        }
        let aligned =
            self.get_stripe_positions(positions.start).start..self.get_stripe_positions(positions.end - 1).end;
        let mut sealed = self.read_and_hash(aligned.clone()).map_err(|error| self.classify_error(error))?;
        if let Some(stripe) = self.list_mismatched_stripes(aligned.start, &sealed.leaves)?.first() {
            return Err(self
                .0
                .get_files()
                .report_damage(format_args!("positions {stripe:?} do not match the replica root")));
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
        self.read_subtree(&deal, Subtree::for_segment(deal.entry.size, segment_index)?)
    }

    /// Reads group `group_index` of the file of deal `deal_index`.
    pub fn read_group(&self, deal_index: u32, group_index: u64) -> StoreResult<VerifiedContent> {
        let deal = self.get_deal(deal_index)?;
        self.read_subtree(&deal, Subtree::for_group(deal.entry.size, group_index)?)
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
            let content = self.read_subtree(&self.get_deal(deal_index)?, subtree)?.content;
            let source = &content[(chunk_index - subtree.chunk_range().start) as usize * CHUNK_LENGTH..];
            let target = chunks[(position - positions.start) as usize..].as_flattened_mut();
            let length = source.len().min(target.len());
            target[..length].copy_from_slice(&source[..length]);
            position = entry.first_chunk + subtree.chunk_range().end;
        }
        Ok(chunks)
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
            let stripe_path = self.0.build_stripe_path(neighbors[0] / STRIPE_CHUNK_COUNT)?;
            for &position in neighbors {
                let (deal_index, entry) = self.locate_position(position)?;
                let path = self.0.build_deal_path(deal_index, deal_count)?.ok_or_else(|| {
                    StoreError::InvalidArgument(format!("position {position} is not in a prefix of {deal_count} deals"))
                })?;
                let deal = DealProof { entry, deal_index, path };
                let index = position - stripe_positions.start;
                let mut replica_path = stripe_tree.build_path(index).unwrap_or_default();
                replica_path.extend_from_slice(&stripe_path);
                let chunk = SealedChunk {
                    sealed: Box::new(stripe.chunks[index as usize]),
                    salt: self.0.read_extents(position..position + 1)?.first().map_or(Hash::ZERO, |extent| extent.salt),
                    content_path: self.build_cached_content_path(position, &mut cached_group)?,
                };
                proofs.push(ChunkProof { position, chunk, deal, replica_path });
            }
        }
        Ok(proofs)
    }

    pub(super) fn get_deal(&self, deal_index: u32) -> StoreResult<StoredDeal> {
        self.0.read_deal(deal_index)?.ok_or_else(|| {
            StoreError::InvalidArgument(format!("volume {} has no deal at index {deal_index}", self.volume_id()))
        })
    }

    /// Reads and hashes the chunks at `positions` without comparing them with the replica tree.
    pub(super) fn read_and_hash(&self, positions: Range<u64>) -> StoreResult<SealedChunks> {
        let chunks = self.read_unverified(positions.clone())?;
        let mut leaves = Vec::with_capacity(chunks.len());
        for extent in self.0.read_extents(positions)? {
            leaves.extend(hash_leaves(&extent.salt, &chunks[leaves.len()..][..extent.chunk_count as usize]));
        }
        Ok(SealedChunks { chunks, leaves })
    }

    /// Lists the stripes for which `leaves`, which cover whole stripes from `first_position` on, are wrong.
    pub(super) fn list_mismatched_stripes(&self, first_position: u64, leaves: &[Hash]) -> StoreResult<Vec<Range<u64>>> {
        let mut hasher = StripeHasher::default();
        hasher.push_leaves(leaves);
        let mut mismatches = Vec::new();
        for (index, stripe_hash) in (first_position / STRIPE_CHUNK_COUNT..).zip(hasher.finalize()) {
            if stripe_hash != self.0.read_stripe_hash(index)? {
                mismatches.push(self.get_stripe_positions(index * STRIPE_CHUNK_COUNT));
            }
        }
        Ok(mismatches)
    }

    /// Splits `chunks`, which start at `first_position`, wherever the file or the salt changes.
    pub(super) fn split_into_runs<'a>(
        &self,
        first_position: u64,
        mut chunks: &'a mut [Chunk],
    ) -> StoreResult<Vec<ChunkRun<'a>>> {
        let config = self.0.get_files().config();
        let mut runs = Vec::new();
        for extent in self.0.read_extents(first_position..first_position + chunks.len() as u64)? {
            let mut position = extent.first_position;
            while position < extent.end_position() {
                let (_, entry) = self.locate_position(position)?;
                let end = entry.end_chunk().min(extent.end_position());
                let key = derive_seal_key(&config.network_id, &config.operator_id, &entry);
                let head;
                (head, chunks) = chunks.split_at_mut((end - position) as usize);
                runs.push(ChunkRun { key, salt: extent.salt, first_index: position - entry.first_chunk, chunks: head });
                position = end;
            }
        }
        Ok(runs)
    }

    pub(super) fn classify_error(&self, error: StoreError) -> StoreError {
        if error.is_data_loss() { self.0.get_files().report_damage(error) } else { error }
    }

    fn locate_position(&self, position: u64) -> StoreResult<(u32, DealEntry)> {
        let deal_index = self.0.find_deal_index(position)?;
        self.read_entry(deal_index)?.map(|entry| (deal_index, entry)).ok_or_else(|| {
            StoreError::InvalidArgument(format!("volume {} has no deal at position {position}", self.volume_id()))
        })
    }

    pub(super) fn read_unverified(&self, positions: Range<u64>) -> StoreResult<Vec<Chunk>> {
        self.check_positions(&positions)?;
        let mut chunks = vec![[0; CHUNK_LENGTH]; (positions.end - positions.start) as usize];
        for extent in self.0.read_extents(positions.clone())? {
            let target =
                &mut chunks[(extent.first_position - positions.start) as usize..][..extent.chunk_count as usize];
            self.0.get_files().get_pack(extent.pack_number).read_at(extent.byte_offset(), target.as_flattened_mut())?;
        }
        Ok(chunks)
    }

    fn read_subtree(&self, deal: &StoredDeal, subtree: Subtree) -> StoreResult<VerifiedContent> {
        let (entry, chunk_range) = (&deal.entry, subtree.chunk_range());
        let positions = entry.first_chunk + chunk_range.start..entry.first_chunk + chunk_range.end;
        let mut chunks = self.read_unverified(positions.clone()).map_err(|error| self.classify_error(error))?;
        unseal_runs(&mut self.split_into_runs(positions.start, &mut chunks)?, self.0.get_files().config().seal_rounds);
        let mut content = chunks.into_flattened();
        content.truncate(subtree.byte_count());
        let path = self.read_path(deal, subtree).map_err(|error| self.classify_error(error))?;
        subtree.verify(&entry.file_id, &content, &path).map_err(|error| self.0.get_files().report_damage(error))?;
        Ok(VerifiedContent { content, path })
    }

    fn read_path(&self, deal: &StoredDeal, subtree: Subtree) -> StoreResult<Vec<Hash>> {
        if subtree.byte_count() as u64 == deal.entry.size {
            return Ok(Vec::new());
        }
        let outboards = self.0.get_files().get_outboards();
        let file = outboards.open()?;
        subtree.build_path(|offset| {
            let mut node = Hash::ZERO;
            file.read_exact_at(&mut node.0, deal.outboard_offset + offset).with_path("read", &outboards.path)?;
            Ok(node)
        })
    }
}
