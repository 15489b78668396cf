//! The refresh copy: a new pack that is written window by window beside the old one, and then becomes a version.
//!
//! Each chunk lies at its position, so a window that wraps around overwrites the earlier one. Windows are not synced.
//! Their checksums reveal those that a power loss dropped, which then count as missing.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::{CHUNK_LENGTH, Chunk, Hash, hash_leaves};

use super::disks::PackFile;
use super::extent::{Extent, PackNumber, push_extent};
use super::log::Durability;
use super::scrub::split_positions;
use super::version::{VersionDelta, ensure_argument};
use super::volume::LogRecord;
use super::writer::StripeHasher;
use super::{ReplicaStore, StoredVersion, StoredVolume};
use crate::StoreResult;

const READ_CHUNK_COUNT: u64 = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RefreshWindow {
    extent: Extent,
    /// The BLAKE3 hash of the sealed bytes.
    checksum: Hash,
}

/// The disjoint windows of an unfinished refresh copy, by first position.
#[derive(Debug, Clone, Default)]
pub(super) struct RefreshDraft {
    windows: OrdMap<u64, RefreshWindow>,
}

impl RefreshDraft {
    /// Inserts `window` and removes every window that it overlaps.
    pub fn insert_window(&mut self, window: RefreshWindow) {
        let (start, end) = (window.extent.first_position, window.extent.end_position());
        while let Some((&position, earlier)) = self.windows.range(..end).next_back()
            && earlier.extent.end_position() > start
        {
            self.remove_window(position);
        }
        self.windows.insert(start, window);
    }

    pub fn remove_window(&mut self, first_position: u64) {
        self.windows.remove(&first_position);
    }

    pub fn list_windows(&self) -> impl Iterator<Item = &RefreshWindow> {
        self.windows.values()
    }

    pub fn window_count(&self) -> usize {
        self.windows.len()
    }

    pub fn pack_number(&self) -> Option<PackNumber> {
        self.list_windows().next().map(|window| window.extent.pack_number)
    }
}

impl StoredVolume {
    /// Returns whether the volume has an unfinished refresh copy.
    pub fn has_refresh(&self) -> bool {
        self.refresh.window_count() > 0
    }

    /// Lists the positions below `chunk_count` that the refresh copy lacks.
    pub fn list_missing_refresh_ranges(&self, chunk_count: u64) -> Vec<Range<u64>> {
        let extents = || self.refresh.list_windows().map(|window| window.extent);
        let gap_starts = [0].into_iter().chain(extents().map(|extent| extent.end_position()));
        let gap_ends = extents().map(|extent| extent.first_position).chain([chunk_count]);
        gap_starts.zip(gap_ends).map(|(start, end)| start..end.min(chunk_count)).filter(|gap| !gap.is_empty()).collect()
    }
}

impl ReplicaStore {
    /// Writes chunks that were sealed under `salt` into the refresh copy. They are visible but not yet durable.
    ///
    /// An earlier window that is overwritten in part counts as missing as a whole.
    pub fn write_refresh_window(
        &self,
        volume_id: VolumeId,
        first_position: u64,
        salt: Hash,
        sealed: &[Chunk],
    ) -> StoreResult<()> {
        ensure_argument(!sealed.is_empty(), || format!("the refresh window at position {first_position} is empty"))?;
        let checksum = blake3::hash(sealed.as_flattened()).into();
        self.discard_failed_refresh(volume_id)?;
        let slot = self.get_slot(volume_id)?;
        let mut log = slot.log.lock();
        let volume = slot.get_snapshot();
        let pack_number = volume.refresh.pack_number().unwrap_or_else(|| self.allocate_pack_number(&volume));
        let chunk_count = sealed.len() as u64;
        let extent = Extent { first_position, chunk_count, pack_number, pack_index: first_position, salt };
        volume.files.get_pack(pack_number).write_at(extent.byte_offset(), sealed.as_flattened())?;
        let record = LogRecord::AddRefreshWindow(RefreshWindow { extent, checksum });
        slot.append_records(&mut log, &[record], Durability::Deferred).map(drop)
    }

    /// Turns the refresh copy into a durable version with the deals and the length of `source`.
    ///
    /// Returns `None` if positions are missing or fail their checksum. [`StoredVolume::list_missing_refresh_ranges`]
    /// then lists them. After a commit, the next window starts a new refresh copy.
    pub fn commit_refresh(&self, source: &StoredVersion) -> StoreResult<Option<Arc<StoredVersion>>> {
        self.discard_failed_refresh(source.volume_id())?;
        let slot = self.get_slot(source.volume_id())?;
        let mut log = slot.log.lock();
        let volume = slot.get_snapshot();
        volume.check_version(source)?;
        let is_complete = volume.list_missing_refresh_ranges(source.chunk_count()).is_empty();
        let Some(pack_number) = volume.refresh.pack_number().filter(|_| is_complete) else { return Ok(None) };

        let pack = volume.files.get_pack(pack_number);
        let mut delta = VersionDelta { kept_deal_count: source.deals().deal_count(), ..VersionDelta::default() };
        let mut hasher = StripeHasher::default();
        let mut invalid_positions = Vec::new();
        for window in volume.refresh.list_windows() {
            if window.extent.end_position() > source.chunk_count() || !hash_window(&pack, window, &mut hasher)? {
                invalid_positions.push(window.extent.first_position);
            }
            push_extent(&mut delta.new_extents, window.extent);
        }
        if !invalid_positions.is_empty() {
            slot.append_removal(&mut log, LogRecord::RemoveRefreshWindows(invalid_positions))?;
            return Ok(None);
        }
        delta.new_stripes = hasher.finalize();
        pack.sync()?;
        let number = volume.last_version_number + 1;
        // In this order, a torn append never leaves a version whose pack later windows would overwrite.
        let records = [LogRecord::ClearRefresh, LogRecord::AddVersion { number, base_number: source.number, delta }];
        slot.append_records(&mut log, &records, Durability::Immediate)?.get_version(number).map(Some)
    }

    /// Discards a refresh copy whose disk has failed while the old copy is intact, so that it restarts on another disk.
    fn discard_failed_refresh(&self, volume_id: VolumeId) -> StoreResult<()> {
        let volume = self.get_slot(volume_id)?.get_snapshot();
        match volume.refresh.pack_number() {
            Some(number) if volume.files.get_pack(number).has_failed_alone() => self.discard_refresh(volume_id),
            _ => Ok(()),
        }
    }

    /// Deletes the unfinished refresh copy, if there is one.
    pub fn discard_refresh(&self, volume_id: VolumeId) -> StoreResult<()> {
        let Some(slot) = self.find_slot(volume_id)?.filter(|slot| slot.get_snapshot().has_refresh()) else {
            return Ok(());
        };
        slot.append_removal(&mut slot.log.lock(), LogRecord::ClearRefresh)
    }
}

/// Feeds the leaves of `window` to `hasher`, and returns whether the window is intact.
fn hash_window(pack: &PackFile, window: &RefreshWindow, hasher: &mut StripeHasher) -> StoreResult<bool> {
    let extent = &window.extent;
    let mut checksum = blake3::Hasher::new();
    for part in split_positions(extent.first_position..extent.end_position(), READ_CHUNK_COUNT) {
        let mut chunks = vec![[0; CHUNK_LENGTH]; (part.end - part.start) as usize];
        match pack.read_at(extent.clip(part.start, part.end).byte_offset(), chunks.as_flattened_mut()) {
            Err(error) if error.is_data_loss() => return Ok(false),
            other => other?,
        }
        checksum.update(chunks.as_flattened());
        hasher.push_leaves(&hash_leaves(&extent.salt, &chunks));
    }
    Ok(Hash::from(checksum.finalize()) == window.checksum)
}
