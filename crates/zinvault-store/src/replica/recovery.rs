//! Decides about sealed bytes that the store finds but cannot account for.

use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::content::GROUP_CHUNK_COUNT;

use super::disks::PackFile;
use super::{ReplicaStore, StoredVersion};
use crate::{StoreError, StoreResult};

/// A shorter file may decode correctly under a wrong key by chance.
const MIN_DECISIVE_FILE_SIZE: u64 = 8;

impl ReplicaStore {
    /// Deletes the packs that no version uses, and a damaged log that was kept, if a version has all of `saved_prefix`
    /// and every byte of it verifies. Until then, those files may be the only trace of the saved files.
    pub fn remove_unreferenced_files(&self, volume_id: VolumeId, saved_prefix: &VolumePrefix) -> StoreResult<()> {
        let Some(slot) = self.find_slot(volume_id)? else { return Ok(()) };
        let damaged_log = self.get_files(volume_id).get_damaged_log();
        let duplicating_disks = self.environment.disks.as_ref().filter(|disks| disks.has_duplicates(volume_id));
        if slot.list_unreferenced_packs(&slot.log.lock())?.is_empty()
            && !damaged_log.path.exists()
            && duplicating_disks.is_none()
        {
            return Ok(());
        }
        if let Some(version) = slot.get_snapshot().find_version_with(saved_prefix)
            && version.chunk_count() >= saved_prefix.chunk_count
            && version.find_damage(None)?.is_empty()
        {
            let log = slot.log.lock();
            tracing::info!(volume_id, "deleting the files that a verified copy has replaced");
            slot.list_unreferenced_packs(&log)?.iter().try_for_each(PackFile::remove)?;
            duplicating_disks.map_or(Ok(()), |disks| disks.remove_duplicates(|key| key.0 == volume_id))?;
            damaged_log.remove()?;
        }
        Ok(())
    }

    /// Returns whether the stored copies were sealed by another operator or for another network.
    pub fn has_foreign_copies(&self) -> bool {
        let volumes = self.list_volumes().into_iter().filter_map(|volume_id| self.get_volume(volume_id).ok()?);
        volumes.filter_map(|volume| volume.versions().last()?.is_foreign()).next().unwrap_or(false)
    }
}

impl StoredVersion {
    /// Decodes one intact group under the store's own key. Returns `None` if damage prevents a decision.
    fn is_foreign(&self) -> Option<bool> {
        let (deal_index, entry) = self.deals().iter_from(0).find(|(_, entry)| {
            entry.size >= MIN_DECISIVE_FILE_SIZE && !self.has_gap(entry.first_chunk..entry.end_chunk())
        })?;
        self.read_sealed(entry.first_chunk..entry.end_chunk().min(entry.first_chunk + GROUP_CHUNK_COUNT)).ok()?;
        self.read_outboard(deal_index).ok()?;
        match self.read_group(deal_index, 0) {
            Ok(_) => Some(false),
            Err(error) => matches!(error, StoreError::Damaged { .. }).then_some(true),
        }
    }
}
