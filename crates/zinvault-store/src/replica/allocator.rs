//! Hands out space at the end of a volume's packs and of its outboard file.
//!
//! An end is never before the log's, so an append to a truncated file leaves room for healing. Nor is it before the end
//! of a loaded pack, whose last chunks may belong to a lost record. A refresh reclaims those that a crash left unused.

use std::collections::BTreeMap;

use zinvault_seal::CHUNK_LENGTH;
use zinvault_seal::content::get_outboard_length;

use super::extent::PackNumber;
use super::volume::LogRecord;
use crate::StoreResult;

#[derive(Default)]
pub(super) struct SpaceAllocator {
    packs: BTreeMap<PackNumber, PackEnds>,
    outboard_end: u64,
}

/// Chunk indices in one pack.
#[derive(Default)]
struct PackEnds {
    logged: u64,
    allocated: u64,
}

impl SpaceAllocator {
    /// Marks the space that `record` refers to as used.
    pub fn reserve_record(&mut self, record: &LogRecord) {
        let LogRecord::AddVersion { delta, .. } = record else { return };
        for extent in &delta.new_extents {
            let ends = self.packs.entry(extent.pack_number).or_default();
            ends.logged = ends.logged.max(extent.pack_index + extent.chunk_count);
            ends.allocated = ends.allocated.max(ends.logged);
        }
        for deal in &delta.new_deals {
            self.outboard_end = self.outboard_end.max(deal.outboard_offset + get_outboard_length(deal.entry.size));
        }
    }

    /// Marks all that the known packs hold as used. `get_length` returns a pack's length in bytes.
    pub fn reserve_whole_packs(&mut self, get_length: impl Fn(PackNumber) -> StoreResult<u64>) -> StoreResult<()> {
        for (&number, ends) in &mut self.packs {
            ends.logged = ends.logged.max(get_length(number)?.div_ceil(CHUNK_LENGTH as u64));
            ends.allocated = ends.logged;
        }
        Ok(())
    }

    /// Marks the first `length` bytes of the outboard file as used.
    pub fn reserve_outboard_bytes(&mut self, length: u64) {
        self.outboard_end = self.outboard_end.max(length);
    }

    /// Returns the index of the first of `chunk_count` unused chunks.
    pub fn allocate_chunks(&mut self, pack_number: PackNumber, chunk_count: u64) -> u64 {
        let ends = self.packs.entry(pack_number).or_default();
        ends.allocated += chunk_count;
        ends.allocated - chunk_count
    }

    /// Returns the offset of `length` unused bytes.
    pub fn allocate_outboard_bytes(&mut self, length: u64) -> u64 {
        self.outboard_end += length;
        self.outboard_end - length
    }

    /// Frees the chunks after the last logged one, and returns the remaining chunk count of the pack.
    pub fn release_unlogged_chunks(&mut self, pack_number: PackNumber) -> u64 {
        let ends = self.packs.entry(pack_number).or_default();
        ends.allocated = ends.logged;
        ends.logged
    }

    pub fn remove_pack(&mut self, pack_number: PackNumber) {
        self.packs.remove(&pack_number);
    }
}
