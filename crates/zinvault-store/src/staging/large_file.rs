//! A staged file of its own: a log whose first record has the file's bytes and its outboard as content.
//! Later records extend the deal's expiry.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tempfile::NamedTempFile;
use zinvault_fs::BackgroundSync;
use zinvault_fs::append_log::{Integrity, LogWriter};
use zinvault_ledger::codec;
use zinvault_ledger::deal::Deal;
use zinvault_seal::Hash;
use zinvault_seal::content::{ContentHasher, Subtree, get_outboard_length, verify_outboard};

use super::recovery::RecoveredDeals;
use super::{ContentMismatch, Location, StagedFile, VerifiedSmallFile};
use crate::log_file::encode_record;
use crate::replica::VerifiedContent;
use crate::{IoContext, StoreError, StoreResult, durable};

pub(super) const EXTENSION: &str = "file";
pub(super) const PARTIAL_EXTENSION: &str = "partial";

/// Receives a large file. Its memory is the outboard, 0.4% of the file's size.
#[derive(Debug)]
pub struct LargeFileWriter {
    pub(super) deal: Deal,
    pub(super) file: NamedTempFile,
    hasher: ContentHasher,
    background_sync: BackgroundSync,
}

impl LargeFileWriter {
    pub(super) fn create(directory: &Path, deal: Deal) -> StoreResult<Self> {
        let file = super::create_unique_file(directory, PARTIAL_EXTENSION)?;
        LogWriter::begin_streamed_record(file.as_file()).with_path("write", file.path())?;
        Ok(Self { deal, file, hasher: ContentHasher::new(), background_sync: BackgroundSync::default() })
    }

    /// Hashes and writes the next `bytes` of the file.
    pub fn append(&mut self, bytes: &[u8]) -> StoreResult<()> {
        self.hasher.update(bytes);
        self.file.as_file().write_all(bytes).with_path("write", self.file.path())?;
        self.background_sync.record_write(self.file.as_file(), bytes.len()).with_path("sync", self.file.path())
    }

    /// Replaces the deal, for a file whose hashes were unknown at its start.
    pub fn with_deal(self, deal: Deal) -> Self {
        Self { deal, ..self }
    }

    /// Compares the appended bytes with the deal.
    pub fn verify(self) -> Result<VerifiedLargeFile, ContentMismatch> {
        let digest = self.hasher.finalize();
        super::check_digest(&digest, &self.deal)?;
        Ok(VerifiedLargeFile {
            deal: self.deal,
            file: self.file,
            outboard: digest.outboard,
            background_sync: self.background_sync,
        })
    }
}

/// A written file that matches its deal, and is not yet durable.
#[derive(Debug)]
pub struct VerifiedLargeFile {
    deal: Deal,
    file: NamedTempFile,
    outboard: Vec<u8>,
    background_sync: BackgroundSync,
}

impl VerifiedLargeFile {
    pub(super) fn write(directory: &Path, verified: &VerifiedSmallFile) -> StoreResult<Self> {
        let LargeFileWriter { deal, file, background_sync, .. } = LargeFileWriter::create(directory, verified.deal)?;
        file.as_file().write_all(&verified.content).with_path("write", file.path())?;
        Ok(Self { deal, file, outboard: verified.outboard.to_vec(), background_sync })
    }

    pub(super) fn persist(mut self) -> StoreResult<StagedFile> {
        self.background_sync.join_sync().with_path("sync", self.file.path())?;
        let (mut partial_file, path) = (self.file.as_file(), self.file.path().with_extension(EXTENSION));
        let writer = (partial_file.write_all(&self.outboard))
            .and_then(|()| LogWriter::finish_streamed_record(&path, partial_file, codec::encode(&self.deal)))
            .and_then(|written| zinvault_fs::sync_data(partial_file).map(|()| written));
        let (writer, record) = writer.with_path("write", self.file.path())?;
        let file = self.file.persist(&path).map_err(|error| error.error).with_path("rename a file to", &path)?;
        durable::sync_parent_directory(&path).inspect_err(|_| super::delete_file(&path))?;
        Ok(build_staged_file(self.deal, path, file, record.content.start, Some(writer)))
    }
}

#[derive(Debug)]
pub(super) struct LargeFile {
    path: PathBuf,
    file: File,
    content_offset: u64,
    /// `None` for a file of version 1, and after a failed append.
    writer: Mutex<Option<LogWriter>>,
    is_removed: AtomicBool,
}

impl LargeFile {
    pub fn read_segment(&self, deal: &Deal, segment_index: u64) -> StoreResult<VerifiedContent> {
        let segment = Subtree::for_segment(deal.size, segment_index)
            .map_err(|error| StoreError::InvalidArgument(error.to_string()))?;
        let content = self.read_range(segment.byte_range().start, segment.byte_count())?;
        let read_node = |offset| -> Result<Hash, Box<dyn std::error::Error>> {
            let mut node = Hash::ZERO;
            self.file.read_exact_at(&mut node.0, self.content_offset + deal.size + offset)?;
            Ok(node)
        };
        let result = segment
            .build_path(read_node)
            .and_then(|path| Ok(segment.verify(&deal.file_id, &content, &path).map(|()| path)?));
        Ok(VerifiedContent { path: result.map_err(|error| StoreError::corrupt(&self.path, error))?, content })
    }

    pub fn read_outboard(&self, deal: &Deal) -> StoreResult<Vec<u8>> {
        let outboard = self.read_range(deal.size, get_outboard_length(deal.size) as usize)?;
        verify_outboard(&deal.file_id, deal.size, &outboard).map_err(|error| StoreError::corrupt(&self.path, error))?;
        Ok(outboard)
    }

    /// Appends `deal` without syncing, or returns `false` if the file takes no more records.
    pub fn append_deal(&self, deal: &Deal) -> StoreResult<bool> {
        let mut stored_writer = self.writer.lock();
        let Some(mut writer) = stored_writer.take() else { return Ok(false) };
        writer.append_records(&self.file, [encode_record(deal)]).with_path("write", &self.path)?;
        *stored_writer = Some(writer);
        Ok(true)
    }

    pub fn sync(&self) -> StoreResult<()> {
        zinvault_fs::sync_data(&self.file).with_path("sync", &self.path)
    }

    pub fn mark_removed(&self) {
        self.is_removed.store(true, Ordering::SeqCst);
    }

    /// The outboard follows the content.
    pub fn read_range(&self, offset: u64, length: usize) -> StoreResult<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, self.content_offset + offset).with_path("read", &self.path)?;
        Ok(bytes)
    }
}

impl Drop for LargeFile {
    fn drop(&mut self) {
        if *self.is_removed.get_mut() {
            super::delete_file(&self.path);
        }
    }
}

/// Opens the complete file at `path`, or sets it aside if its first record is unreadable.
pub(super) fn recover_large_file(path: PathBuf) -> StoreResult<Option<StagedFile>> {
    let file = File::options().read(true).write(true).open(&path).with_path("open", &path)?;
    let RecoveredDeals { deals, integrity, writer } = RecoveredDeals::read(&path, &file, false)?;
    let (Some(&(_, content_offset)), Some(&(deal, _)), false) =
        (deals.first(), deals.last(), integrity == Integrity::RecordsLost)
    else {
        return zinvault_fs::set_damaged_file_aside(&path).map(|()| None).with_path("rename", &path);
    };
    Ok(Some(build_staged_file(deal, path, file, content_offset, writer)))
}

fn build_staged_file(
    deal: Deal,
    path: PathBuf,
    file: File,
    content_offset: u64,
    writer: Option<LogWriter>,
) -> StagedFile {
    let large_file = LargeFile { path, file, content_offset, writer: Mutex::new(writer), is_removed: false.into() };
    StagedFile { deal, location: Location::OwnFile(Arc::new(large_file)) }
}
