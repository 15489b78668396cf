//! Builds a new version of a volume copy from an existing one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use zinvault_fs::BackgroundSync;
use zinvault_ledger::deal::DealEntry;
use zinvault_seal::content::{GROUP_CHUNK_COUNT, get_outboard_length};
use zinvault_seal::{CHUNK_LENGTH, Chunk, Hash, merkle};

use super::deals::StoredDeal;
use super::extent::{Extent, PackNumber, push_extent};
use super::log::{Durability, VolumeSlot};
use super::version::{STRIPE_CHUNK_COUNT, StoredVersion, VersionDelta, check_first_chunk, ensure_argument};
use super::volume::LogRecord;
use crate::StoreResult;

/// Small appends are collected up to this length, so that a block of small files takes few system calls.
const BUFFER_LENGTH: usize = 256 << 10;

/// Reduces a stream of leaves that starts at a stripe boundary to the hashes of the stripes.
#[derive(Default)]
pub(super) struct StripeHasher {
    stripes: Vec<Hash>,
    /// The leaves after the last complete stripe.
    remaining_leaves: Vec<Hash>,
}

impl StripeHasher {
    pub fn push_leaves(&mut self, leaves: &[Hash]) {
        self.remaining_leaves.extend_from_slice(leaves);
        let length = self.remaining_leaves.len() / STRIPE_CHUNK_COUNT as usize * STRIPE_CHUNK_COUNT as usize;
        self.stripes
            .extend(merkle::compute_subtree_roots(&self.remaining_leaves[..length], STRIPE_CHUNK_COUNT.ilog2()));
        self.remaining_leaves.drain(..length);
    }

    pub fn finalize(mut self) -> Vec<Hash> {
        self.stripes.extend((!self.remaining_leaves.is_empty()).then(|| merkle::compute_root(self.remaining_leaves)));
        self.stripes
    }
}

/// A version under construction. Deals and chunks are appended independently, in any interleaving.
///
/// It holds no lock between calls. Nothing is visible before [`Self::commit`]. Drop the writer after any error.
pub struct VersionWriter {
    slot: Arc<VolumeSlot>,
    base: StoredVersion,
    delta: VersionDelta,
    /// `None` until the first chunk is appended.
    hasher: Option<StripeHasher>,
    pack_number: PackNumber,
    /// Chunks that follow `delta.new_extents` and are not yet written, all sealed under `buffered_salt`.
    buffered_chunks: Vec<Chunk>,
    buffered_salt: Hash,
    /// Deals that follow `delta.new_deals`, with offsets into `buffered_outboards`.
    buffered_deals: Vec<StoredDeal>,
    buffered_outboards: Vec<u8>,
    pack_sync: BackgroundSync,
    has_written_chunks: bool,
    has_written_outboards: bool,
}

impl VersionWriter {
    pub(super) fn new(slot: Arc<VolumeSlot>, base: StoredVersion, pack_number: PackNumber) -> Self {
        slot.log.lock().pinned_packs.push(pack_number);
        let (kept_deal_count, kept_chunk_count) = (base.deals().deal_count(), base.chunk_count());
        Self {
            slot,
            base,
            delta: VersionDelta { kept_deal_count, kept_chunk_count, ..VersionDelta::default() },
            hasher: None,
            pack_number,
            buffered_chunks: Vec::new(),
            buffered_salt: Hash::ZERO,
            buffered_deals: Vec::new(),
            buffered_outboards: Vec::new(),
            pack_sync: BackgroundSync::default(),
            has_written_chunks: false,
            has_written_outboards: false,
        }
    }

    /// Returns the number of deals so far.
    pub fn deal_count(&self) -> u32 {
        self.delta.kept_deal_count + (self.delta.new_deals.len() + self.buffered_deals.len()) as u32
    }

    /// Returns the number of sealed positions so far.
    pub fn chunk_count(&self) -> u64 {
        self.delta.chunk_count() + self.buffered_chunks.len() as u64
    }

    /// Keeps at most `deal_count` deals and `chunk_count` chunks of the base. Call it before appending anything.
    pub fn truncate(&mut self, deal_count: u32, chunk_count: u64) -> StoreResult<()> {
        let is_unchanged = self.hasher.is_none() && self.deal_count() == self.delta.kept_deal_count;
        ensure_argument(is_unchanged, || "truncate was called after an append".to_owned())?;
        self.delta.kept_deal_count = self.delta.kept_deal_count.min(deal_count);
        let deal_chunk_count = self.base.deals().count_chunks(self.delta.kept_deal_count);
        self.delta.kept_chunk_count = self.delta.kept_chunk_count.min(chunk_count).min(deal_chunk_count);
        Ok(())
    }

    /// Appends the next deal of the volume, with the verified `outboard` of its whole file.
    pub fn push_deal(&mut self, entry: DealEntry, outboard: &[u8]) -> StoreResult<()> {
        let expected_position = match self.buffered_deals.last().or(self.delta.new_deals.last()) {
            Some(deal) => deal.entry.end_chunk(),
            None => self.base.deals().count_chunks(self.delta.kept_deal_count),
        };
        check_first_chunk(&entry, expected_position)?;
        let expected_length = get_outboard_length(entry.size);
        ensure_argument(outboard.len() as u64 == expected_length, || {
            format!("the outboard has {} bytes, expected {expected_length}", outboard.len())
        })?;
        if self.buffered_outboards.len() + outboard.len() > BUFFER_LENGTH {
            self.flush_deals()?;
        }
        if outboard.len() > BUFFER_LENGTH {
            let outboard_offset = self.write_outboards(outboard)?;
            self.delta.new_deals.push(StoredDeal { entry, outboard_offset });
        } else {
            self.buffered_deals.push(StoredDeal { entry, outboard_offset: self.buffered_outboards.len() as u64 });
            self.buffered_outboards.extend_from_slice(outboard);
        }
        Ok(())
    }

    /// Appends chunks that were sealed under `salt`, with their `leaves`. They may span files.
    pub fn append_sealed(&mut self, salt: Hash, sealed: &[Chunk], leaves: &[Hash]) -> StoreResult<()> {
        ensure_argument(sealed.len() == leaves.len(), || {
            format!("{} leaves were given for {} chunks", leaves.len(), sealed.len())
        })?;
        self.get_hasher()?.push_leaves(leaves);
        if salt != self.buffered_salt || (self.buffered_chunks.len() + sealed.len()) * CHUNK_LENGTH >= BUFFER_LENGTH {
            self.flush_chunks()?;
        }
        if size_of_val(sealed) >= BUFFER_LENGTH {
            return self.write_chunks(salt, sealed);
        }
        self.buffered_salt = salt;
        self.buffered_chunks.extend_from_slice(sealed);
        Ok(())
    }

    /// Appends the chunks that `source`, a version of the same volume, has at `positions`, without copying them.
    pub fn reuse_chunks(&mut self, source: &StoredVersion, positions: Range<u64>) -> StoreResult<()> {
        ensure_argument(source.volume_id() == self.base.volume_id(), || {
            format!("the source is volume {}, expected {}", source.volume_id(), self.base.volume_id())
        })?;
        self.flush_chunks()?;
        for part in source.scan_sealed(positions.clone()) {
            self.get_hasher()?.push_leaves(&part?.1.leaves);
        }
        for extent in source.list_extents(positions) {
            let first_position = self.delta.chunk_count();
            push_extent(&mut self.delta.new_extents, Extent { first_position, ..extent });
        }
        Ok(())
    }

    /// Makes the version durable and then visible.
    ///
    /// A version that ends inside a file must end at a multiple of [`GROUP_CHUNK_COUNT`] chunks of that file, because
    /// the proof of a chunk needs the plaintext of its whole group.
    pub fn commit(mut self) -> StoreResult<Arc<StoredVersion>> {
        self.flush_chunks()?;
        self.flush_deals()?;
        self.check_group_alignment()?;
        self.delta.new_stripes = std::mem::take(self.get_hasher()?).finalize();
        self.sync_data_files()?;

        let mut log = self.slot.log.lock();
        let volume = self.slot.get_snapshot();
        volume.check_version(&self.base)?;
        let pack_numbers = self.delta.new_extents.iter().map(|extent| extent.pack_number);
        let other_packs: BTreeSet<_> = pack_numbers.filter(|number| *number != self.pack_number).collect();
        ensure_argument(other_packs.is_empty() || other_packs.is_subset(&volume.list_pack_numbers()), || {
            format!("a version with reused chunks in packs {other_packs:?} has been retired")
        })?;
        let (number, base_number) = (volume.last_version_number + 1, self.base.number);
        let record = LogRecord::AddVersion { number, base_number, delta: std::mem::take(&mut self.delta) };
        self.slot.append_records(&mut log, &[record], Durability::Immediate)?.get_version(number)
    }

    fn check_group_alignment(&self) -> StoreResult<()> {
        let end = self.chunk_count();
        let kept_entry =
            self.base.deals().find_by_position(end).filter(|(index, _)| *index < self.delta.kept_deal_count);
        let mut new_entries = self.delta.new_deals.iter().map(|deal| &deal.entry);
        let entry = kept_entry.map(|(_, entry)| entry).or_else(|| new_entries.find(|entry| entry.end_chunk() > end));
        let chunk_index = entry.map_or(0, |entry| end - entry.first_chunk);
        ensure_argument(chunk_index.is_multiple_of(GROUP_CHUNK_COUNT), || {
            format!("the version ends at chunk {chunk_index} of a file, expected a multiple of {GROUP_CHUNK_COUNT}")
        })
    }

    /// Returns the hasher, first feeding it the kept leaves of the last, partial stripe.
    fn get_hasher(&mut self) -> StoreResult<&mut StripeHasher> {
        if self.hasher.is_none() {
            let end = self.delta.kept_chunk_count;
            let leaves = self.base.read_sealed(end - end % STRIPE_CHUNK_COUNT..end)?.leaves;
            self.hasher.get_or_insert_default().push_leaves(&leaves);
        }
        Ok(self.hasher.get_or_insert_default())
    }

    fn flush_chunks(&mut self) -> StoreResult<()> {
        let mut chunks = std::mem::take(&mut self.buffered_chunks);
        if !chunks.is_empty() {
            self.write_chunks(self.buffered_salt, &chunks)?;
            chunks.clear();
        }
        self.buffered_chunks = chunks;
        Ok(())
    }

    fn write_chunks(&mut self, salt: Hash, sealed: &[Chunk]) -> StoreResult<()> {
        let (pack_number, chunk_count) = (self.pack_number, sealed.len() as u64);
        let pack_index = self.slot.allocator.lock().allocate_chunks(pack_number, chunk_count);
        let extent = Extent { first_position: self.delta.chunk_count(), chunk_count, pack_number, pack_index, salt };
        self.base.files.get_pack(pack_number).stream_at(
            extent.byte_offset(),
            sealed.as_flattened(),
            &mut self.pack_sync,
        )?;
        self.has_written_chunks = true;
        push_extent(&mut self.delta.new_extents, extent);
        Ok(())
    }

    fn flush_deals(&mut self) -> StoreResult<()> {
        let outboards = std::mem::take(&mut self.buffered_outboards);
        let offset = if outboards.is_empty() { 0 } else { self.write_outboards(&outboards)? };
        let relocate_deal = |deal: StoredDeal| StoredDeal { outboard_offset: offset + deal.outboard_offset, ..deal };
        self.delta.new_deals.extend(self.buffered_deals.drain(..).map(relocate_deal));
        Ok(())
    }

    fn write_outboards(&mut self, outboards: &[u8]) -> StoreResult<u64> {
        let offset = self.slot.allocator.lock().allocate_outboard_bytes(outboards.len() as u64);
        self.base.files.get_outboards().write_at(offset, outboards)?;
        self.has_written_outboards = true;
        Ok(offset)
    }

    /// Syncs the pack and the outboards concurrently, so that they share one commit of the file system's journal.
    fn sync_data_files(&mut self) -> StoreResult<()> {
        let (pack, pack_sync) = (self.base.files.get_pack(self.pack_number), std::mem::take(&mut self.pack_sync));
        let outboards = self.base.files.get_outboards();
        match (self.has_written_chunks, self.has_written_outboards) {
            (false, false) => Ok(()),
            (false, true) => outboards.sync(),
            (true, false) => pack.finish_sync(pack_sync),
            (true, true) => std::thread::scope(|scope| {
                let outboard_thread = scope.spawn(|| outboards.sync());
                let result = pack.finish_sync(pack_sync);
                result.and(outboard_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            }),
        }
    }
}

impl Drop for VersionWriter {
    fn drop(&mut self) {
        let mut log = self.slot.log.lock();
        if let Some(index) = log.pinned_packs.iter().position(|number| *number == self.pack_number) {
            log.pinned_packs.swap_remove(index);
        }
        // A commit takes the extents, so any that remain were abandoned.
        if !self.delta.new_extents.is_empty()
            && !log.pinned_packs.contains(&self.pack_number)
            && let Err(error) = self.slot.release_pack_tail(self.pack_number)
        {
            tracing::warn!(%error, "cannot release the space of an abandoned version");
        }
    }
}
