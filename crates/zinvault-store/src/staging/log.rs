//! The log of small files. A record's payload is a deal, whose file id is the checksum of its content.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_fs::append_log::{Integrity, LogWriter, NewRecord, Record};
use zinvault_ledger::codec;
use zinvault_ledger::deal::Deal;
use zinvault_seal::content::{OutboardHasher, Subtree};

use super::recovery::RecoveredDeals;
use super::{Location, StagedFile, VerifiedSmallFile};
use crate::{IoContext, StoreError, StoreResult, durable};

pub(super) const EXTENSION: &str = "log";

/// A log file is deleted only as a whole, so this bounds the removed bytes that the newest one retains.
const MAX_LOG_FILE_LENGTH: u64 = 8 << 20;
/// Compaction frees at least this many bytes for each that it copies.
const MIN_COMPACTION_RATIO: u64 = 4;

/// Estimates the space of a record. It is positive even for an empty file.
fn estimate_record_length(deal: &Deal) -> u64 {
    deal.size + 3 * size_of::<Deal>() as u64
}

/// One file of the log. It is deleted when its last record has been removed and its last handle is dropped.
#[derive(Debug)]
struct LogFile {
    path: PathBuf,
    file: File,
    /// Unused in a recovered file.
    writer: Mutex<LogWriter>,
    /// Such a file is renamed instead of deleted.
    has_lost_records: bool,
    /// The sum of [`estimate_record_length`] over the records that have not been removed.
    live_length: AtomicU64,
    /// `live_length` at the previous compaction.
    previous_live_length: AtomicU64,
    written_length: AtomicU64,
    /// Held during `fdatasync`, so that a caller that waited for it may find its records already durable.
    synced_length: Mutex<u64>,
    /// After a failed write or sync the file's tail is undefined, and a later sync could falsely report success.
    has_failed: AtomicBool,
    /// Set by compaction, so that the file does not receive its own records.
    is_closed: AtomicBool,
}

impl LogFile {
    fn new(path: PathBuf, file: File, live_length: u64, written_length: u64, has_lost_records: bool) -> Arc<Self> {
        Arc::new(Self {
            writer: Mutex::new(LogWriter::new(&path)),
            path,
            file,
            has_lost_records,
            live_length: live_length.into(),
            previous_live_length: AtomicU64::new(0),
            written_length: written_length.into(),
            synced_length: Mutex::new(0),
            has_failed: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        })
    }

    fn create(directory: &Path) -> StoreResult<Arc<Self>> {
        let kept_file = super::create_unique_file(directory, EXTENSION)?.keep();
        let (file, path) = kept_file.map_err(|error| error.error).with_path("create a file in", directory)?;
        let log_file = Self::new(path, file, 0, 0, false);
        durable::sync_directory(directory)?;
        Ok(log_file)
    }

    fn is_appendable(&self) -> bool {
        !self.has_failed.load(Ordering::SeqCst)
            && !self.is_closed.load(Ordering::SeqCst)
            && self.written_length.load(Ordering::SeqCst) < MAX_LOG_FILE_LENGTH
    }

    /// Returns the records, and the length of the file with them.
    fn append_files(&self, files: &[VerifiedSmallFile]) -> StoreResult<(Vec<Record>, u64)> {
        let mut writer = self.writer.lock();
        let records = files.iter().map(|file| NewRecord { payload: codec::encode(&file.deal), content: &file.content });
        let records = self.record_failure(writer.append_records(&self.file, records)).with_path("write", &self.path)?;
        self.written_length.store(writer.length(), Ordering::SeqCst);
        Ok((records, writer.length()))
    }

    fn sync_prefix(&self, length: u64) -> StoreResult<()> {
        let mut synced_length = self.synced_length.lock();
        if *synced_length < length {
            if self.has_failed.load(Ordering::SeqCst) {
                return Err(StoreError::corrupt(&self.path, "an earlier write or sync failed"));
            }
            let written_length = self.written_length.load(Ordering::SeqCst);
            self.record_failure(zinvault_fs::sync_data(&self.file)).with_path("sync", &self.path)?;
            *synced_length = written_length;
        }
        Ok(())
    }

    fn record_failure<T>(&self, result: std::io::Result<T>) -> std::io::Result<T> {
        result.inspect_err(|_| self.has_failed.store(true, Ordering::SeqCst))
    }
}

impl Drop for LogFile {
    fn drop(&mut self) {
        match (*self.live_length.get_mut(), self.has_lost_records) {
            (0, false) => super::delete_file(&self.path),
            // After a failure, the next start tries again.
            (0, true) => drop(zinvault_fs::set_damaged_file_aside(&self.path)),
            _ => {}
        }
    }
}

/// The position of one file's bytes in the log.
#[derive(Debug, Clone)]
pub(super) struct LogRecord {
    log_file: Arc<LogFile>,
    content_offset: u64,
    /// At most 4 KiB. Recovery recomputes it.
    pub outboard: Bytes,
}

impl LogRecord {
    pub fn read_segment(&self, deal: &Deal, segment_index: u64) -> StoreResult<Vec<u8>> {
        let LogFile { path, file, .. } = &*self.log_file;
        let mut content = vec![0; deal.size as usize];
        file.read_exact_at(&mut content, self.content_offset).with_path("read", path)?;
        Subtree::for_segment(deal.size, segment_index)
            .and_then(|segment| segment.verify(&deal.file_id, &content, &[]))
            .map_err(|error| StoreError::corrupt(path, error))?;
        Ok(content)
    }

    pub fn read_file(&self, deal: &Deal) -> StoreResult<VerifiedSmallFile> {
        let content = self.read_segment(deal, 0)?.into();
        Ok(VerifiedSmallFile { deal: *deal, content, outboard: self.outboard.clone() })
    }

    pub fn mark_removed(&self, deal: &Deal) {
        self.log_file.live_length.fetch_sub(estimate_record_length(deal), Ordering::SeqCst);
    }
}

/// Decides once for each log file whether one compaction moves its records.
#[derive(Default)]
pub(super) struct CompactionSelection(HashMap<*const LogFile, bool>);

impl CompactionSelection {
    /// Returns whether the log file of `record` is sparse, and has not changed since the previous compaction.
    pub fn select_record(&mut self, LogRecord { log_file, .. }: &LogRecord) -> bool {
        *self.0.entry(Arc::as_ptr(log_file)).or_insert_with(|| {
            let live_length = log_file.live_length.load(Ordering::SeqCst);
            let is_selected = log_file.previous_live_length.swap(live_length, Ordering::SeqCst) == live_length
                && live_length * MIN_COMPACTION_RATIO <= log_file.written_length.load(Ordering::SeqCst);
            log_file.is_closed.fetch_or(is_selected, Ordering::SeqCst);
            is_selected
        })
    }
}

/// The append side of the log.
#[derive(Default)]
pub(super) struct Log {
    /// Weak, so that an idle node keeps no plaintext.
    active_file: Mutex<Weak<LogFile>>,
}

impl Log {
    /// Appends `files` and returns when they are durable.
    pub fn append_files(&self, directory: &Path, files: &[VerifiedSmallFile]) -> StoreResult<Vec<StagedFile>> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let mut active_file = self.active_file.lock();
        let log_file = match active_file.upgrade().filter(|log_file| log_file.is_appendable()) {
            Some(log_file) => log_file,
            None => LogFile::create(directory)?,
        };
        *active_file = Arc::downgrade(&log_file);
        let (records, length) = log_file.append_files(files)?;
        drop(active_file);

        let build_staged_file = |(record, file): (Record, &VerifiedSmallFile)| {
            let (content_offset, outboard) = (record.content.start, file.outboard.clone());
            let record = LogRecord { log_file: log_file.clone(), content_offset, outboard };
            StagedFile { deal: file.deal, location: Location::Log(record) }
        };
        let staged_files = records.into_iter().zip(files).map(build_staged_file).collect();
        log_file.sync_prefix(length)?;
        let added_length = files.iter().map(|file| estimate_record_length(&file.deal)).sum();
        log_file.live_length.fetch_add(added_length, Ordering::SeqCst);
        Ok(staged_files)
    }
}

/// Lists the intact records of the log file at `path`. Nothing is appended to a recovered file.
pub(super) fn recover_log_file(path: PathBuf) -> StoreResult<Vec<StagedFile>> {
    let file = File::open(&path).with_path("open", &path)?;
    // The earlier process may have died before it synced records that will now replace a durable copy.
    zinvault_fs::sync_data(&file).with_path("sync", &path)?;
    let file_length = file.metadata().with_path("inspect", &path)?.len();
    let RecoveredDeals { deals, integrity, .. } = RecoveredDeals::read(&path, &file, true)?;
    let mut records = Vec::new();
    for (deal, offset) in deals.into_iter().filter(|(deal, offset)| offset.saturating_add(deal.size) <= file_length) {
        let (mut content, mut hasher) = (vec![0; deal.size as usize], OutboardHasher::default());
        match file.read_exact_at(&mut content, offset).with_path("read", &path) {
            Err(error) if !error.is_data_loss() => return Err(error),
            _ => hasher.update(&content),
        }
        let (file_id, outboard) = hasher.finalize();
        if file_id == deal.file_id {
            records.push((deal, offset, Bytes::from(outboard)));
        } else {
            tracing::warn!(path = %path.display(), file_id = %deal.file_id, "skipping a torn or damaged staged file");
        }
    }
    let live_length = records.iter().map(|(deal, ..)| estimate_record_length(deal)).sum();
    let log_file = LogFile::new(path, file, live_length, file_length, integrity == Integrity::RecordsLost);
    let build_staged_file = |(deal, content_offset, outboard)| {
        let record = LogRecord { log_file: log_file.clone(), content_offset, outboard };
        StagedFile { deal, location: Location::Log(record) }
    };
    Ok(records.into_iter().map(build_staged_file).collect())
}
