//! A loaded volume: its current snapshot and the append-only log that it is replayed from.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use zinvault_fs::append_log::{Integrity, LogWriter};
use zinvault_seal::CHUNK_LENGTH;

use super::allocator::SpaceAllocator;
use super::disks::PackFile;
use super::extent::PackNumber;
use super::files::VolumeFiles;
use super::lookup::{LogStamp, LookupFile};
use super::volume::{LogRecord, StoredVolume};
use crate::log_file::{LoadedLog, encode_record, replace_log};
use crate::{IoContext, StoreResult, durable};

/// A log is rewritten once it exceeds this multiple of its volume's memory.
const COMPACTION_FACTOR: u64 = 6;
/// A shorter log is replayed about as fast as a look-up file is read.
const MIN_LOOKUP_LOG_LENGTH: u64 = 64 << 10;

pub(super) struct VolumeSlot {
    snapshot: RwLock<Arc<StoredVolume>>,
    /// Serializes writers. Readers never take this lock.
    pub log: Mutex<LogState>,
    pub allocator: Mutex<SpaceAllocator>,
}

#[derive(Default)]
pub(super) struct LogState {
    /// The length that the log file had after the last read or write.
    length: u64,
    /// `None` if the next write must replace the file.
    writer: Option<LogWriter>,
    /// The file may hold records that the snapshot lacks, so a copy of it is kept.
    may_hide_records: bool,
    /// The packs to which open writers append, once for each writer.
    pub pinned_packs: Vec<PackNumber>,
}

/// Whether appended records must be on disk before they become visible.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Durability {
    Immediate,
    Deferred,
}

impl VolumeSlot {
    /// Replays every readable record, except versions whose base is lost.
    ///
    /// If no version is left, and the kept damaged log is whole again, as after a transient read error, that becomes the log.
    pub fn load(files: VolumeFiles) -> StoreResult<Self> {
        let (path, damaged_path) = (files.get_log().path, files.get_damaged_log().path);
        let slot = Self::replay_log(files.clone())?;
        if !slot.get_snapshot().versions().is_empty()
            || !damaged_path.exists()
            || !LoadedLog::read_renamed(&path, &damaged_path).is_ok_and(|log| !log.integrity.may_hide_records())
        {
            return Ok(slot);
        }
        std::fs::rename(&damaged_path, &path).with_path("restore", &path)?;
        durable::sync_parent_directory(&path)?;
        Self::replay_log(files)
    }

    fn replay_log(files: VolumeFiles) -> StoreResult<Self> {
        let file = files.get_log();
        let loaded = LoadedLog::read(&file.path)?;
        let (mut volume, mut allocator) = (StoredVolume::new_empty(files), SpaceAllocator::default());
        let mut integrity = loaded.integrity;
        for record in loaded.decode_values(&file.path) {
            let record = record?;
            match volume.apply_record(&record) {
                Ok(()) => allocator.reserve_record(&record),
                Err(_) => integrity = Integrity::RecordsLost,
            }
        }
        if integrity != Integrity::Intact {
            integrity.log_fault(&file.path);
            volume.files.queue_healing();
        }
        let may_hide_records = integrity.may_hide_records();
        if may_hide_records {
            // A lost record may have made the refresh copy a version, which further windows would overwrite.
            volume.apply_record(&LogRecord::ClearRefresh)?;
        }
        allocator.reserve_whole_packs(|number| volume.files.get_pack(number).get_length())?;
        if may_hide_records || volume.files.get_damaged_log().path.exists() {
            allocator.reserve_outboard_bytes(volume.files.get_outboards().get_length()?);
            volume.files.queue_healing();
        }
        let writer = loaded.writer.filter(|_| !may_hide_records);
        let log = LogState { length: file.get_length()?, writer, may_hide_records, pinned_packs: Vec::new() };
        Ok(Self { snapshot: RwLock::new(Arc::new(volume)), log: Mutex::new(log), allocator: Mutex::new(allocator) })
    }

    pub fn get_snapshot(&self) -> Arc<StoredVolume> {
        self.snapshot.read().clone()
    }

    /// Appends `records` and publishes the resulting snapshot. On failure the snapshot is unchanged.
    pub fn append_records(
        &self,
        log: &mut LogState,
        records: &[LogRecord],
        durability: Durability,
    ) -> StoreResult<Arc<StoredVolume>> {
        let mut volume = StoredVolume::clone(&self.get_snapshot());
        records.iter().try_for_each(|record| volume.apply_record(record))?;
        records.iter().for_each(|record| self.allocator.lock().reserve_record(record));
        let file = volume.files.get_log();
        // A length that differs means that the file was truncated or deleted.
        let is_appendable =
            file.get_length()? == log.length && log.length <= COMPACTION_FACTOR * volume.estimate_memory_bytes();
        if let Some(mut writer) = log.writer.take().filter(|_| is_appendable) {
            let new_records = records.iter().map(encode_record);
            writer.append_records(file.open_for_writing()?, new_records).with_path("write", &file.path)?;
            if durability == Durability::Immediate {
                file.sync()?;
            }
            (log.length, log.writer) = (writer.length(), Some(writer));
        } else {
            rewrite_log(log, &volume)?;
        }
        let volume = Arc::new(volume);
        *self.snapshot.write() = volume.clone();
        Ok(volume)
    }

    /// Appends `record`, and deletes the packs that it leaves unused once it is durable.
    pub fn append_removal(&self, log: &mut LogState, record: LogRecord) -> StoreResult<()> {
        let old_packs = self.get_snapshot().list_pack_numbers();
        let volume = self.append_records(log, &[record], Durability::Deferred)?;
        for &number in old_packs.difference(&volume.list_pack_numbers()) {
            if !log.pinned_packs.contains(&number) {
                volume.files.get_log().sync()?;
                volume.files.get_pack(number).remove()?;
                self.allocator.lock().remove_pack(number);
            }
        }
        Ok(())
    }

    /// Replaces the log with that of the snapshot after `change`, and publishes that snapshot.
    pub fn rewrite_with(&self, change: impl FnOnce(&mut StoredVolume)) -> StoreResult<()> {
        let mut log = self.log.lock();
        let mut volume = StoredVolume::clone(&self.get_snapshot());
        change(&mut volume);
        rewrite_log(&mut log, &volume)?;
        *self.snapshot.write() = Arc::new(volume);
        Ok(())
    }

    /// Writes the look-up file, unless the log is short, is being written or needs healing.
    pub fn write_lookup_file(&self) -> StoreResult<()> {
        let Some(log) = self.log.try_lock().filter(|log| log.writer.is_some()) else { return Ok(()) };
        let volume = self.get_snapshot();
        let log_stamp = LogStamp::read(&volume.files).filter(|stamp| stamp.length == log.length);
        let log_stamp = log_stamp.filter(|stamp| stamp.length >= MIN_LOOKUP_LOG_LENGTH);
        log_stamp.map_or(Ok(()), |log_stamp| LookupFile::write(&volume, log_stamp))
    }

    /// Cuts off what abandoned writers appended to a pack. The caller holds the log's lock, and no writer is open.
    pub fn release_pack_tail(&self, pack_number: PackNumber) -> StoreResult<()> {
        let pack = self.get_snapshot().files.get_pack(pack_number);
        match self.allocator.lock().release_unlogged_chunks(pack_number) {
            0 => pack.remove(),
            chunk_count => pack.truncate(chunk_count * CHUNK_LENGTH as u64),
        }
    }

    /// Rewrites the log from memory unless the file is intact and compact, and returns whether it was damaged.
    pub fn heal_log(&self) -> StoreResult<bool> {
        let mut log = self.log.lock();
        let volume = self.get_snapshot();
        let file = volume.files.get_log();
        let loaded = LoadedLog::read(&file.path)?;
        let is_damaged =
            loaded.integrity != Integrity::Intact || log.may_hide_records || file.get_length()? != log.length;
        if is_damaged {
            rewrite_log(&mut log, &volume)?;
        } else if !loaded.is_compact
            && let Err(error) = rewrite_log(&mut log, &volume)
        {
            tracing::debug!(%error, "cannot compact a volume log");
        }
        Ok(is_damaged)
    }

    /// Lists the packs that no version, refresh copy or writer uses.
    pub fn list_unreferenced_packs(&self, log: &LogState) -> StoreResult<Vec<PackFile>> {
        let volume = self.get_snapshot();
        let numbers = &volume.files.list_pack_files()? - &volume.list_pack_numbers();
        let numbers = numbers.into_iter().filter(|number| !log.pinned_packs.contains(number));
        Ok(numbers.map(|number| volume.files.get_pack(number)).collect())
    }

    /// Deletes the volume's files, the log first, so that a crash leaves no version without its bytes.
    pub fn remove_files(&self, log: &mut LogState) -> StoreResult<()> {
        let files = &self.get_snapshot().files;
        files.get_log().remove()?;
        *log = LogState::default();
        *self.snapshot.write() = Arc::new(StoredVolume::new_empty(files.clone()));
        files.get_log().create_parent_directory()?;
        durable::sync_parent_directory(&files.get_log().path)?;
        files.get_lookup().remove()?;
        files.get_outboards().remove()?;
        files.get_damaged_log().remove()?;
        self.list_unreferenced_packs(log)?.iter().try_for_each(PackFile::remove)
    }
}

fn rewrite_log(log: &mut LogState, volume: &StoredVolume) -> StoreResult<()> {
    let path = volume.files.get_log().path;
    let damaged_path = volume.files.get_damaged_log().path;
    // A link also keeps the pages that cannot be read now. A log without versions displaces no earlier one.
    if log.may_hide_records && path.exists() && !(volume.versions().is_empty() && damaged_path.exists()) {
        volume.files.get_damaged_log().remove()?;
        std::fs::hard_link(&path, &damaged_path)
            .or_else(|_| std::fs::copy(&path, &damaged_path).map(drop))
            .with_path("keep", &damaged_path)?;
        durable::sync_parent_directory(&damaged_path)?;
    }
    log.writer = None;
    let writer = replace_log(&path, volume.list_records())?;
    (log.length, log.writer, log.may_hide_records) = (writer.length(), Some(writer), false);
    Ok(())
}
