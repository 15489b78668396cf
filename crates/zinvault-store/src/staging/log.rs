//! The log of small files. A record is a deal frame followed by the file's bytes, whose checksum is the file id.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufReader, IoSlice, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_ledger::deal::Deal;
use zinvault_seal::content::{OutboardHasher, Subtree};

use super::{Location, StagedFile, VerifiedSmallFile};
use crate::{IoContext, StoreError, StoreResult, durable};

pub(super) const EXTENSION: &str = "log";

/// A log file is deleted only as a whole, so this bounds the removed bytes that the newest one retains.
const MAX_LOG_FILE_LENGTH: u64 = 8 << 20;
/// Compaction frees at least this many bytes for each that it copies.
const MIN_COMPACTION_RATIO: u64 = 4;

/// Estimates the space of a record. It is positive even for an empty file.
fn estimate_record_length(deal: &Deal) -> u64 {
    deal.size + size_of::<Deal>() as u64
}

/// One file of the log. It is deleted when its last record has been removed and its last handle is dropped.
#[derive(Debug)]
struct LogFile {
    path: PathBuf,
    file: File,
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
    fn new(path: PathBuf, file: File, live_length: u64, written_length: u64) -> Arc<Self> {
        Arc::new(Self {
            path,
            file,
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
        let log_file = Self::new(path, file, 0, 0);
        durable::sync_directory(directory)?;
        Ok(log_file)
    }

    fn is_appendable(&self) -> bool {
        !self.has_failed.load(Ordering::SeqCst)
            && !self.is_closed.load(Ordering::SeqCst)
            && self.written_length.load(Ordering::SeqCst) < MAX_LOG_FILE_LENGTH
    }

    fn append_slices(&self, mut slices: &mut [IoSlice<'_>]) -> StoreResult<()> {
        while !slices.is_empty() {
            let length = self.record_failure((&self.file).write_vectored(slices)).with_path("write", &self.path)?;
            self.written_length.fetch_add(length as u64, Ordering::SeqCst);
            IoSlice::advance_slices(&mut slices, length);
        }
        Ok(())
    }

    fn sync_prefix(&self, length: u64) -> StoreResult<()> {
        let mut synced_length = self.synced_length.lock();
        if *synced_length < length {
            if self.has_failed.load(Ordering::SeqCst) {
                return Err(StoreError::corrupt(&self.path, "an earlier write or sync failed"));
            }
            let written_length = self.written_length.load(Ordering::SeqCst);
            self.record_failure(self.file.sync_data()).with_path("sync", &self.path)?;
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
        if *self.live_length.get_mut() == 0 {
            super::delete_file(&self.path);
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
        let frames: Vec<Vec<u8>> = files.iter().map(|file| super::encode_deal_frame(&file.deal)).collect();
        let records = || frames.iter().zip(files);
        let mut slices: Vec<IoSlice<'_>> =
            records().flat_map(|(frame, file)| [IoSlice::new(frame), IoSlice::new(&file.content)]).collect();

        let mut active_file = self.active_file.lock();
        let log_file = match active_file.upgrade().filter(|log_file| log_file.is_appendable()) {
            Some(log_file) => log_file,
            None => LogFile::create(directory)?,
        };
        *active_file = Arc::downgrade(&log_file);
        let mut offset = log_file.written_length.load(Ordering::SeqCst);
        log_file.append_slices(&mut slices)?;
        drop(active_file);

        let mut staged_files = Vec::with_capacity(files.len());
        for (frame, file) in records() {
            let content_offset = offset + frame.len() as u64;
            let record = LogRecord { log_file: log_file.clone(), content_offset, outboard: file.outboard.clone() };
            staged_files.push(StagedFile { deal: file.deal, location: Location::Log(record) });
            offset = content_offset + file.deal.size;
        }
        log_file.sync_prefix(offset)?;
        let added_length = files.iter().map(|file| estimate_record_length(&file.deal)).sum();
        log_file.live_length.fetch_add(added_length, Ordering::SeqCst);
        Ok(staged_files)
    }
}

/// Lists the intact records of the log file at `path`. Nothing is appended to a recovered file.
pub(super) fn recover_log_file(path: PathBuf) -> StoreResult<Vec<StagedFile>> {
    let file = File::open(&path).with_path("open", &path)?;
    // The earlier process may have died before it synced records that will now replace a durable copy.
    file.sync_data().with_path("sync", &path)?;
    let mut reader = BufReader::new(&file);
    let (mut records, mut content, mut offset) = (Vec::new(), Vec::new(), 0);
    while let Some((deal, frame_length)) = super::read_deal_frame(&mut reader, &path)? {
        content.clear();
        reader.by_ref().take(deal.size).read_to_end(&mut content).with_path("read", &path)?;
        let mut hasher = OutboardHasher::default();
        hasher.update(&content);
        let (file_id, outboard) = hasher.finalize();
        if file_id == deal.file_id {
            records.push((deal, offset + frame_length, Bytes::from(outboard)));
        }
        offset += frame_length + deal.size;
    }
    let live_length = records.iter().map(|(deal, ..)| estimate_record_length(deal)).sum();
    let log_file = LogFile::new(path, file, live_length, offset);
    let build_staged_file = |(deal, content_offset, outboard)| {
        let record = LogRecord { log_file: log_file.clone(), content_offset, outboard };
        StagedFile { deal, location: Location::Log(record) }
    };
    Ok(records.into_iter().map(build_staged_file).collect())
}
