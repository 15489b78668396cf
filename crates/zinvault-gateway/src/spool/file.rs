//! One spool file, and the handles of the uploads in it.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use zinvault_client::{Content, FileDigest};
use zinvault_fs::append_log::{LogWriter, NewRecord, Record};
use zinvault_fs::set_damaged_file_aside;
use zinvault_ledger::codec;
use zinvault_ledger::ids::AccountId;

use super::format::{Entry, RecoveredFile, UploadAttributes, UploadHeader, recover_file};

/// The file is deleted when all of its uploads have ended and the last handle is dropped.
pub(super) struct SpoolFile {
    path: Arc<Path>,
    writer: Mutex<LogWriter>,
    /// The records that have not been released. Dropping a record, as a shutdown does, leaves it counted.
    live_record_count: AtomicUsize,
    /// Such a file may hold the only copy of an upload, so it is renamed instead of deleted.
    has_lost_records: bool,
}

impl SpoolFile {
    pub fn new(path: &Path, writer: LogWriter, has_lost_records: bool) -> Arc<Self> {
        Arc::new(Self { path: path.into(), writer: Mutex::new(writer), live_record_count: 0.into(), has_lost_records })
    }

    /// Lists the pending uploads of the file at `path`.
    pub fn recover_records(path: &Path) -> io::Result<Vec<SpoolRecord>> {
        let RecoveredFile { uploads, integrity, writer } = recover_file(path)?;
        integrity.log_fault(path);
        let file = Self::new(path, writer, integrity.may_hide_records());
        Ok(uploads.into_iter().map(|(index, (header, offset))| file.create_record(header, index, offset)).collect())
    }

    pub fn get_length(&self) -> u64 {
        self.writer.lock().length()
    }

    pub fn create_record(self: &Arc<Self>, header: UploadHeader, index: u32, offset: u64) -> SpoolRecord {
        let UploadHeader { account_id, digest, attributes } = header;
        self.live_record_count.fetch_add(1, Ordering::Relaxed);
        SpoolRecord { account_id, digest, attributes, file: self.clone(), index, offset }
    }

    /// Appends `entry` without syncing.
    pub fn append_entry(&self, entry: &Entry) -> io::Result<()> {
        self.append_records([codec::encode(entry).into()], |_| Ok(())).map(drop)
    }

    /// Appends `records` and calls `sync_file`. If either fails, a restart finds none of the records.
    pub fn append_records<'a>(
        &self,
        records: impl IntoIterator<Item = NewRecord<'a>>,
        sync_file: fn(&File) -> io::Result<()>,
    ) -> io::Result<Vec<Record>> {
        let (file, mut writer) = (File::options().write(true).open(&self.path)?, self.writer.lock());
        let previous_writer = writer.clone();
        writer.append_records(&file, records).and_then(|records| sync_file(&file).map(|()| records)).inspect_err(|_| {
            *writer = previous_writer;
            let _ = file.set_len(writer.length()).and_then(|()| file.sync_data());
        })
    }
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        if *self.live_record_count.get_mut() == 0
            && let Err(error) = remove_spool_file(&self.path, self.has_lost_records)
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot delete a spool file");
        }
    }
}

pub(super) fn remove_spool_file(path: &Path, has_lost_records: bool) -> io::Result<()> {
    if has_lost_records { set_damaged_file_aside(path) } else { std::fs::remove_file(path) }
}

/// One upload that is durable in the spool. It is resumed at every start until it is released.
pub(crate) struct SpoolRecord {
    pub account_id: AccountId,
    pub digest: FileDigest,
    /// As of the upload's acceptance, or of the gateway's start.
    pub attributes: UploadAttributes,
    file: Arc<SpoolFile>,
    index: u32,
    offset: u64,
}

impl SpoolRecord {
    /// Returns the location of the bytes.
    pub fn to_content(&self) -> Content {
        self.to_content_at(0)
    }

    /// Returns the location of the bytes from `position` on.
    pub fn to_content_at(&self, position: u64) -> Content {
        Content::File { path: self.file.path.clone(), offset: self.offset + position }
    }

    /// Returns a guard that keeps the bytes on the disk, also after the record's release.
    pub fn hold_content(&self) -> impl Send + use<> {
        self.file.clone()
    }

    /// Marks the uploads as ended. Dropping the last record of a file then deletes the file.
    pub(super) fn mark_ended(mut records: Vec<Self>) {
        records.sort_by_key(|record| Arc::as_ptr(&record.file));
        for group in records.chunk_by(|left, right| Arc::ptr_eq(&left.file, &right.file)) {
            let file = &group[0].file;
            file.live_record_count.fetch_sub(group.len(), Ordering::Relaxed);
            let entries = group.iter().map(|record| codec::encode(&Entry::Ended { index: record.index }).into());
            if let Err(error) = file.append_records(entries, |_| Ok(())) {
                tracing::warn!(%error, path = %file.path.display(), "cannot mark spool records as ended");
            }
        }
    }
}
