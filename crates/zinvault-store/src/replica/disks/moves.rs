//! Moves packs off the disks that are being drained or are nearly full.

use super::super::ReplicaStore;
use super::super::files::DataFile;
use super::{DiskStatus, Disks, Location, PackKey};
use crate::{IoContext, StoreResult, durable};

/// The bytes that are copied and synced at a time.
const PIECE_BYTES: u64 = 8 << 20;
/// The unfinished copy on the target disk. One pack moves at a time.
const TEMPORARY_NAME: &str = "moving.tmp";

fn must_shed_packs(status: &DiskStatus) -> bool {
    status.config.drain || status.fault.is_none() && status.free_bytes < status.get_headroom()
}

impl Disks {
    fn get_temporary_file(&self, disk_index: usize) -> DataFile {
        DataFile { path: self.disks[disk_index].config.path.join(TEMPORARY_NAME) }
    }

    /// Copies the pack to the temporary file of `target_index`. Returns `false` if that was cancelled.
    fn copy_pack(
        &self,
        (key, length): (PackKey, u64),
        [source_index, target_index]: [usize; 2],
        is_cancelled: &dyn Fn() -> bool,
    ) -> StoreResult<bool> {
        let target_file = self.get_temporary_file(target_index);
        self.disks[target_index].run_operation(true, move || target_file.truncate(0))?;
        for offset in (0..length).step_by(PIECE_BYTES as usize) {
            if is_cancelled() {
                return Ok(false);
            }
            let (source_file, target_file) = (self.get_file(source_index, key), self.get_temporary_file(target_index));
            let mut bytes = vec![0; PIECE_BYTES.min(length - offset) as usize];
            let read_piece = move || source_file.read_at(offset, &mut bytes).map(|()| bytes);
            let bytes = self.disks[source_index].run_operation(false, read_piece)?;
            let write_piece = move || target_file.write_at(offset, &bytes).and_then(|()| target_file.sync());
            self.disks[target_index].run_operation(true, write_piece)?;
        }
        Ok(true)
    }
}

impl ReplicaStore {
    /// Tries once to move each pack that should leave its disk, and returns how many have moved. A pack that is written
    /// meanwhile stays until a later call. Calls must not overlap.
    pub fn move_packs(&self, is_cancelled: &dyn Fn() -> bool) -> usize {
        let Some(disks) = &self.environment.disks else { return 0 };
        let shedding = Vec::from_iter(disks.list_statuses().iter().map(must_shed_packs));
        let locations = disks.placement.lock().locations.clone().into_iter();
        let mut moved_count = 0;
        for (key, _) in locations.filter(|(_, it)| shedding[it.disk_index]).take_while(|_| !is_cancelled()) {
            match self.move_pack(disks, key, is_cancelled) {
                Ok(has_moved) => moved_count += usize::from(has_moved),
                Err(error) => {
                    tracing::warn!(%error, volume_id = key.0, "cannot move a copy to another disk");
                    error.is_data_loss().then(|| self.get_files(key.0).queue_healing());
                }
            }
        }
        moved_count
    }

    fn move_pack(&self, disks: &Disks, key: PackKey, is_cancelled: &dyn Fn() -> bool) -> StoreResult<bool> {
        let Some(source) = disks.find_location(key) else { return Ok(false) };
        let disk = &disks.disks[source.disk_index];
        if !must_shed_packs(&disk.get_status()) || disk.check_reachable().is_err() {
            return Ok(false);
        }
        let length = self.get_files(key.0).get_pack(key.1).get_length()?;
        // Twice the headroom keeps a pack from moving back. A duplicate on the target must not be overwritten.
        let headroom_factor = if disk.config.drain { 1 } else { 2 };
        let has_room = |index, status: &DiskStatus| {
            status.free_bytes >= length + headroom_factor * status.get_headroom()
                && index != source.disk_index
                && !disks.placement.lock().duplicates.contains(&(key, index))
        };
        let Some(target_index) = disks.choose_disk(key.0, has_room) else { return Ok(false) };
        let result = disks.copy_pack((key, length), [source.disk_index, target_index], is_cancelled);
        let result =
            result.and_then(|is_copied| Ok(is_copied && self.switch_location(disks, key, source, target_index)?));
        match result {
            Ok(true) => disks.disks[target_index].add_used_bytes(length as i64),
            _ => {
                let file = disks.get_temporary_file(target_index);
                drop(disks.disks[target_index].run_operation(false, move || file.remove()));
            }
        }
        result
    }

    /// Every write holds the lock of the volume's log, or has pinned its pack under that lock.
    fn switch_location(&self, disks: &Disks, key: PackKey, source: Location, target_index: usize) -> StoreResult<bool> {
        let slot = self.get_slot(key.0)?;
        let log = slot.log.lock();
        if log.pinned_packs.contains(&key.1) || disks.find_location(key) != Some(source) {
            return Ok(false);
        }
        let (temporary, target) = (disks.get_temporary_file(target_index), disks.get_file(target_index, key));
        disks.disks[target_index].run_operation(true, move || {
            std::fs::rename(&temporary.path, &target.path).with_path("rename", &temporary.path)?;
            durable::sync_parent_directory(&target.path)
        })?;
        let location = Location { disk_index: target_index, write_count: source.write_count + 1, ..source };
        disks.placement.lock().locations.insert(key, location);
        // After a power loss, the old file could otherwise return and be preferred to one that has changed since.
        let directory = disks.disks[source.disk_index].config.path.clone();
        let result = disks.remove_file(source.disk_index, key).and_then(|()| {
            disks.disks[source.disk_index].run_operation(false, move || durable::sync_directory(&directory))
        });
        if let Err(error) = result {
            tracing::warn!(%error, volume_id = key.0, "cannot delete the old file of a moved copy");
        }
        Ok(true)
    }
}
