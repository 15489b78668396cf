//! The operations on one pack, wherever it lies.

use std::io;
use std::sync::Arc;

use zinvault_fs::BackgroundSync;

use super::super::files::DataFile;
use super::disk::build_disk_error;
use super::{Disks, Location, PackKey};
use crate::{IoContext, StoreResult};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    /// It may create the file, and adds at most this many bytes.
    Write(usize),
}

/// A file of sealed chunks.
pub(in crate::replica) struct PackFile {
    /// Where it lies without configured disks.
    pub default_file: DataFile,
    pub disks: Option<Arc<Disks>>,
    pub key: PackKey,
}

impl Disks {
    pub(super) fn get_file(&self, disk_index: usize, (volume_id, number): PackKey) -> DataFile {
        DataFile::for_pack(&self.disks[disk_index].config.path, volume_id, number)
    }

    /// Finds the pack's disk, and chooses one for a new pack that is written.
    fn find_disk_index(&self, key: PackKey, access: Access, default_file: &DataFile) -> StoreResult<usize> {
        if let Some(location) = self.find_location(key) {
            return Ok(location.disk_index);
        }
        // A second file would split the pack's content when that disk returns.
        if let Some(index) = self.find_unlisted_index().filter(|_| key.1 < self.first_new_number) {
            return Err(build_disk_error(&self.get_file(index, key).path, "the disk is not available"));
        }
        let (error_kind, chosen_index) = match access {
            Access::Read => (io::ErrorKind::NotFound, None),
            Access::Write(_) => {
                (io::ErrorKind::StorageFull, self.choose_disk(key.0, |_, status| status.free_bytes > 0))
            }
        };
        let disk_index =
            chosen_index.ok_or(io::Error::from(error_kind)).with_path("find a disk for", &default_file.path)?;
        let location = Location { disk_index, write_count: 1, listed_size: Default::default() };
        Ok(self.placement.lock().locations.entry(key).or_insert(location).disk_index)
    }

    /// Deletes the file if its disk is reachable. Otherwise the disk's next listing finds it, and it is deleted then.
    pub(super) fn remove_file(&self, disk_index: usize, key: PackKey) -> StoreResult<()> {
        let (disk, file) = (&self.disks[disk_index], self.get_file(disk_index, key));
        let result =
            disk.run_operation(false, move || file.get_length().and_then(|length| file.remove().map(|()| length)));
        result
            .map(|length| disk.add_used_bytes(-(length as i64)))
            .or_else(|error| disk.get_status().fault.map(drop).ok_or(error))
    }

    pub(in crate::replica) fn has_duplicates(&self, volume_id: zinvault_ledger::ids::VolumeId) -> bool {
        self.placement.lock().duplicates.iter().any(|(key, _)| key.0 == volume_id)
    }

    /// Deletes the unused files of the packs that satisfy `predicate`. The caller holds the lock of their volume's log.
    pub(in crate::replica) fn remove_duplicates(&self, predicate: impl Fn(PackKey) -> bool) -> StoreResult<()> {
        let duplicates = Vec::from_iter(self.placement.lock().duplicates.extract_if(.., |&(key, _)| predicate(key)));
        let get_directory_id = |index: usize| self.disks[index].get_status().directory_id;
        // A disk that was absent at the start can turn out to be the directory of another.
        let is_other_file = |&(key, index): &(PackKey, usize)| {
            self.find_location(key).is_none_or(|it| get_directory_id(it.disk_index) != get_directory_id(index))
        };
        duplicates.into_iter().filter(is_other_file).try_for_each(|(key, disk_index)| self.remove_file(disk_index, key))
    }
}

impl PackFile {
    fn run_operation<T: Send + 'static>(
        &self,
        disks: &Disks,
        access: Access,
        operation: impl FnOnce(DataFile) -> StoreResult<T> + Send + 'static,
    ) -> StoreResult<T> {
        let disk_index = disks.find_disk_index(self.key, access, &self.default_file)?;
        let (disk, file) = (&disks.disks[disk_index], disks.get_file(disk_index, self.key));
        let result = disk.run_operation(access != Access::Read, move || operation(file));
        if let Access::Write(byte_count) = access {
            disk.add_used_bytes(byte_count as i64);
            disks.placement.lock().locations.entry(self.key).and_modify(|location| location.write_count += 1);
        }
        result
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StoreResult<()> {
        let Some(disks) = &self.disks else { return self.default_file.read_at(offset, buffer) };
        let length = buffer.len();
        loop {
            let get_disk_index = || disks.find_location(self.key).map(|location| location.disk_index);
            let (disk_index, mut bytes) = (get_disk_index(), vec![0; length]);
            match self.run_operation(disks, Access::Read, move |file| file.read_at(offset, &mut bytes).map(|()| bytes))
            {
                // The pack has moved meanwhile.
                Err(_) if get_disk_index() != disk_index => {}
                result => return result.map(|bytes| buffer.copy_from_slice(&bytes)),
            }
        }
    }

    /// See [`DataFile::write_at`].
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> StoreResult<()> {
        let Some(disks) = &self.disks else { return self.default_file.write_at(offset, bytes) };
        let bytes = bytes.to_vec();
        self.run_operation(disks, Access::Write(bytes.len()), move |file| file.write_at(offset, &bytes))
    }

    /// See [`DataFile::stream_at`].
    pub fn stream_at(&self, offset: u64, bytes: &[u8], background_sync: &mut BackgroundSync) -> StoreResult<()> {
        let Some(disks) = &self.disks else { return self.default_file.stream_at(offset, bytes, background_sync) };
        let (bytes, mut sync) = (bytes.to_vec(), std::mem::take(background_sync));
        let access = Access::Write(bytes.len());
        *background_sync =
            self.run_operation(disks, access, move |file| file.stream_at(offset, &bytes, &mut sync).map(|()| sync))?;
        Ok(())
    }

    /// Waits for `background_sync`, and then makes all writes durable.
    pub fn finish_sync(&self, mut background_sync: BackgroundSync) -> StoreResult<()> {
        let sync_file =
            move |file: DataFile| background_sync.join_sync().with_path("sync", &file.path).and_then(|()| file.sync());
        match &self.disks {
            Some(disks) => self.run_operation(disks, Access::Read, sync_file),
            None => ({ sync_file })(DataFile { path: self.default_file.path.clone() }),
        }
    }

    pub fn sync(&self) -> StoreResult<()> {
        self.finish_sync(BackgroundSync::default())
    }

    pub fn truncate(&self, length: u64) -> StoreResult<()> {
        let Some(disks) = &self.disks else { return self.default_file.truncate(length) };
        self.run_operation(disks, Access::Write(0), move |file| file.truncate(length))
    }

    /// Returns zero if the file is missing or its disk is faulty, so that the volume's log can still be loaded.
    pub fn get_length(&self) -> StoreResult<u64> {
        let Some(disks) = &self.disks else { return self.default_file.get_length() };
        let Some(Location { disk_index, .. }) = disks.find_location(self.key) else { return Ok(0) };
        let result = self.run_operation(disks, Access::Read, |file| file.get_length());
        result.or_else(|error| disks.disks[disk_index].get_status().fault.map(|_| 0).ok_or(error))
    }

    /// Returns whether the pack's disk is faulty, while the volume has other packs, all on healthy disks.
    pub fn has_failed_alone(&self) -> bool {
        let Some(disks) = &self.disks else { return false };
        let is_faulty = |index: usize| disks.disks[index].get_status().fault.is_some();
        let own_index = disks.find_location(self.key).map(|location| location.disk_index);
        let mut other_indices = disks.list_disk_indices(self.key.0);
        other_indices.iter().position(|index| Some(*index) == own_index).map(|it| other_indices.remove(it));
        own_index.or_else(|| disks.find_unlisted_index()).is_some_and(is_faulty)
            && !other_indices.is_empty()
            && !other_indices.into_iter().any(is_faulty)
    }

    pub fn remove(&self) -> StoreResult<()> {
        let Some(disks) = &self.disks else { return self.default_file.remove() };
        if let Some(location) = disks.find_location(self.key) {
            disks.remove_file(location.disk_index, self.key)?;
            disks.placement.lock().locations.remove(&self.key);
        }
        disks.remove_duplicates(|key| key == self.key)
    }
}
