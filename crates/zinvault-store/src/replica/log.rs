//! A loaded volume: its current snapshot and the append-only log that it is replayed from.

use std::io::BufReader;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use zinvault_ledger::codec;
use zinvault_seal::CHUNK_LENGTH;

use super::allocator::SpaceAllocator;
use super::extent::PackNumber;
use super::files::{DataFile, VolumeFiles};
use super::volume::{LogRecord, StoredVolume};
use crate::durable::{self, FRAME_HEADER_LENGTH};
use crate::{IoContext, StoreError, StoreResult};

const MAX_RECORD_LENGTH: usize = 512 << 20;

pub(super) struct VolumeSlot {
    snapshot: RwLock<Arc<StoredVolume>>,
    /// Serializes writers. Readers never take this lock.
    pub log: Mutex<LogState>,
    pub allocator: Mutex<SpaceAllocator>,
}

#[derive(Default)]
pub(super) struct LogState {
    /// The length of the log file's valid records.
    length: u64,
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
    /// Replays the log up to its first invalid frame, which after a crash is the torn tail.
    pub fn load(files: VolumeFiles) -> StoreResult<Self> {
        let file = files.get_log();
        let mut volume = StoredVolume::new_empty(files);
        let mut allocator = SpaceAllocator::default();
        let length = read_frames(&file, |payload| {
            let record = codec::decode(payload, MAX_RECORD_LENGTH);
            let record = record.map_err(|error| StoreError::corrupt(&file.path, error))?;
            volume.apply_record(&record).map(|()| allocator.reserve_record(&record))
        })?;
        let file_length = file.get_length()?;
        if file_length > length {
            tracing::warn!(path = %file.path.display(), length, file_length, "truncating the log at an invalid frame");
            file.truncate(length)?;
        }
        let log = Mutex::new(LogState { length, ..LogState::default() });
        Ok(Self { snapshot: RwLock::new(Arc::new(volume)), log, allocator: Mutex::new(allocator) })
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
        // A length that differs means that an earlier append failed, or that the file was truncated or deleted.
        if file.get_length()? != log.length || log.length > 3 * volume.estimate_memory_bytes() {
            rewrite_log(log, &volume)?;
        } else {
            let frames = encode_frames(records);
            file.write_at(log.length, &frames)?;
            if durability == Durability::Immediate {
                file.sync()?;
            }
            log.length += frames.len() as u64;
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

    /// Cuts off what abandoned writers appended to a pack. The caller holds the log's lock, and no writer is open.
    pub fn release_pack_tail(&self, pack_number: PackNumber) -> StoreResult<()> {
        let pack = self.get_snapshot().files.get_pack(pack_number);
        match self.allocator.lock().release_unlogged_chunks(pack_number) {
            0 => pack.remove(),
            chunk_count => pack.truncate(chunk_count * CHUNK_LENGTH as u64),
        }
    }

    /// Rewrites the log from memory if the file is damaged, and returns whether it was.
    pub fn heal_log(&self) -> StoreResult<bool> {
        let mut log = self.log.lock();
        let volume = self.get_snapshot();
        let is_damaged = read_frames(&volume.files.get_log(), |_| Ok(()))? != log.length;
        if is_damaged {
            rewrite_log(&mut log, &volume)?;
        }
        Ok(is_damaged)
    }

    /// Deletes the volume's files, the log first, so that a crash leaves no version without its bytes.
    pub fn remove_files(&self, log: &mut LogState) -> StoreResult<()> {
        let volume = self.get_snapshot();
        let files = &volume.files;
        files.get_log().remove()?;
        log.length = 0;
        *self.snapshot.write() = Arc::new(StoredVolume::new_empty(files.clone()));
        files.get_log().create_parent_directory()?;
        durable::sync_parent_directory(&files.get_log().path)?;
        files.get_outboards().remove()?;
        volume.list_pack_numbers().into_iter().try_for_each(|number| files.get_pack(number).remove())
    }
}

/// Passes each valid frame's payload to `handle_payload`, and returns the total length of those frames.
fn read_frames(file: &DataFile, mut handle_payload: impl FnMut(&[u8]) -> StoreResult<()>) -> StoreResult<u64> {
    let mut reader = match file.open() {
        Err(error) if error.is_not_found() => return Ok(0),
        other => BufReader::with_capacity(1 << 16, other?),
    };
    let mut length = 0;
    while let Some(payload) = durable::read_frame(&mut reader, MAX_RECORD_LENGTH).with_path("read", &file.path)? {
        handle_payload(&payload)?;
        length += (FRAME_HEADER_LENGTH + payload.len()) as u64;
    }
    Ok(length)
}

fn rewrite_log(log: &mut LogState, volume: &StoredVolume) -> StoreResult<()> {
    let file = volume.files.get_log();
    let frames = encode_frames(volume.list_records());
    file.create_parent_directory()?;
    durable::replace_file(&file.path, &frames)?;
    log.length = frames.len() as u64;
    Ok(())
}

fn encode_frames(records: impl IntoIterator<Item = impl borsh::BorshSerialize>) -> Vec<u8> {
    let mut frames = Vec::new();
    records.into_iter().for_each(|record| durable::append_frame(&mut frames, &codec::encode(&record)));
    frames
}
