//! The reads of a loaded version.

use std::ops::Range;

use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_seal::{Chunk, Hash, content};

use super::deals::{StoredDeal, find_partition_point};
use super::extent::Extent;
use super::files::VolumeFiles;
use super::read::{SealedChunks, VerifiedContent, VersionLayout, VersionReader};
use super::version::StoredVersion;
use crate::StoreResult;

impl StoredVersion {
    pub(super) fn to_reader(&self) -> VersionReader<'_> {
        VersionReader(self)
    }

    /// See [`VersionReader::read_sealed`].
    pub fn read_sealed(&self, positions: Range<u64>) -> StoreResult<SealedChunks> {
        self.to_reader().read_sealed(positions)
    }

    /// See [`VersionReader::read_segment`].
    pub fn read_segment(&self, deal_index: u32, segment_index: u64) -> StoreResult<VerifiedContent> {
        self.to_reader().read_segment(deal_index, segment_index)
    }

    /// See [`VersionReader::read_group`].
    pub fn read_group(&self, deal_index: u32, group_index: u64) -> StoreResult<VerifiedContent> {
        self.to_reader().read_group(deal_index, group_index)
    }

    /// See [`VersionReader::read_plaintext`].
    pub fn read_plaintext(&self, positions: Range<u64>) -> StoreResult<Vec<Chunk>> {
        self.to_reader().read_plaintext(positions)
    }

    /// See [`VersionReader::build_content_path`].
    pub fn build_content_path(&self, position: u64) -> StoreResult<Vec<Hash>> {
        self.to_reader().build_content_path(position)
    }

    /// See [`VersionReader::build_chunk_proofs`].
    pub fn build_chunk_proofs(&self, deal_count: u32, positions: &[u64]) -> StoreResult<Vec<ChunkProof>> {
        self.to_reader().build_chunk_proofs(deal_count, positions)
    }

    /// Reads the outboard of the file of deal `deal_index`.
    pub fn read_outboard(&self, deal_index: u32) -> StoreResult<Vec<u8>> {
        let entry = self.to_reader().get_deal(deal_index)?.entry;
        let outboard = self.read_unverified_outboard(deal_index, 0..u64::MAX)?;
        content::verify_outboard(&entry.file_id, entry.size, &outboard)
            .map_err(|error| self.files.report_damage(error))?;
        Ok(outboard)
    }

    /// Reads the part of an outboard that lies in `byte_range`, for a peer that verifies the whole.
    pub fn read_unverified_outboard(&self, deal_index: u32, byte_range: Range<u64>) -> StoreResult<Vec<u8>> {
        let deal = self.to_reader().get_deal(deal_index)?;
        let end = byte_range.end.min(content::get_outboard_length(deal.entry.size));
        if byte_range.start >= end {
            return Ok(Vec::new());
        }
        let outboards = self.files.get_outboards();
        let read_at = |offset, bytes: &mut [u8]| {
            outboards
                .read_at(deal.outboard_offset + offset, bytes)
                .map_err(|error| self.to_reader().classify_error(error))
        };
        // Reading the last byte first limits the allocation to the file's length, whatever size the log states.
        read_at(end - 1, &mut [0])?;
        let mut bytes = vec![0; (end - byte_range.start) as usize];
        read_at(byte_range.start, &mut bytes)?;
        Ok(bytes)
    }
}

impl VersionLayout for StoredVersion {
    fn get_files(&self) -> &VolumeFiles {
        &self.files
    }

    fn get_root(&self) -> Hash {
        self.root()
    }

    fn get_chunk_count(&self) -> u64 {
        self.chunk_count()
    }

    fn has_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.deals().starts_with(prefix)
    }

    fn read_deal(&self, deal_index: u32) -> StoreResult<Option<StoredDeal>> {
        Ok(self.deals().stored.get(deal_index as usize).copied())
    }

    fn find_deal_index(&self, position: u64) -> StoreResult<u32> {
        Ok(find_partition_point(&self.deals().stored, |deal| deal.entry.end_chunk() <= position) as u32)
    }

    fn build_deal_path(&self, deal_index: u32, deal_count: u32) -> StoreResult<Option<Vec<Hash>>> {
        Ok(self.deals().build_proof(deal_index, deal_count).map(|proof| proof.path))
    }

    fn read_extents(&self, positions: Range<u64>) -> StoreResult<Vec<Extent>> {
        Ok(self.list_extents(positions).collect())
    }

    fn read_stripe_hash(&self, stripe_index: u64) -> StoreResult<Hash> {
        Ok(self.stripes.get_leaf(stripe_index))
    }

    fn build_stripe_path(&self, stripe_index: u64) -> StoreResult<Vec<Hash>> {
        Ok(self.stripes.build_path(stripe_index, self.stripes.leaf_count()))
    }
}
