//! Acknowledged plaintext, from its upload until the operator has sealed it or the deal has expired.
//!
//! A file of at most [`MAX_SMALL_FILE_SIZE`] is appended to a shared log, so that one `fdatasync` covers a whole batch.
//! A larger one is streamed to a file of its own. Every read is verified against the file id, because sealing a
//! damaged byte would be provable fraud.
//!
//! Additions are durable when they return. Removals are not, so a removed file may reappear after a restart, until
//! [`StagingStore::remove_expired_files`] is called again.

mod large_file;
mod log;
mod partial_file;
mod presealed_file;
mod recovery;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_ledger::catalog_log::ATTACHED_ENTRY_SEQUENCE;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, FileId, Tick};
use zinvault_seal::Hash;
use zinvault_seal::content::{ContentDigest, SEGMENT_LENGTH, get_outboard_length, hash_content};

use self::large_file::LargeFile;
pub use self::large_file::{LargeFileWriter, VerifiedLargeFile};
use self::log::{CompactionSelection, Log, LogRecord};
pub use self::partial_file::{PartialFile, PartialFileReader};
pub use self::presealed_file::PresealedFile;
use crate::replica::VerifiedContent;
use crate::{IoContext, StoreResult, durable};

/// The largest file that is stored in the log.
pub const MAX_SMALL_FILE_SIZE: u64 = SEGMENT_LENGTH as u64;

/// A file's name is random, because it keys the checksums that tell records from clients' bytes.
const RANDOM_NAME_LENGTH: usize = 16;
/// The files that compaction holds in memory for one sync.
const COMPACTION_BATCH_FILE_COUNT: usize = 64;

/// Why bytes are not the file that a deal names.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ContentMismatch {
    #[error("the content has {actual} bytes, but the deal's size is {expected}")]
    Size { actual: u64, expected: u64 },
    #[error("the content's BLAKE3 hash is {actual}, but the deal's file_id is {expected}")]
    FileId { actual: Hash, expected: Hash },
    #[error("the content's SHA-256 hash is {actual}, but the deal's sha256 is {expected}")]
    Sha256 { actual: Hash, expected: Hash },
}

fn check_digest(digest: &ContentDigest, deal: &Deal) -> Result<(), ContentMismatch> {
    if digest.size != deal.size {
        Err(ContentMismatch::Size { actual: digest.size, expected: deal.size })
    } else if digest.file_id != deal.file_id {
        Err(ContentMismatch::FileId { actual: digest.file_id, expected: deal.file_id })
    } else if digest.sha256 != deal.sha256 && (deal.sequence, deal.sha256) != (ATTACHED_ENTRY_SEQUENCE, Hash::ZERO) {
        Err(ContentMismatch::Sha256 { actual: digest.sha256, expected: deal.sha256 })
    } else {
        Ok(())
    }
}

/// Bytes in memory that match their deal's size, BLAKE3 hash and SHA-256 hash.
#[derive(Debug, Clone)]
pub struct VerifiedSmallFile {
    deal: Deal,
    content: Bytes,
    outboard: Bytes,
}

impl VerifiedSmallFile {
    /// Hashes `content` and compares it with `deal`.
    pub fn new(deal: Deal, content: Bytes) -> Result<Self, ContentMismatch> {
        let digest = hash_content(&content);
        check_digest(&digest, &deal)?;
        Ok(Self { deal, content, outboard: digest.outboard.into() })
    }

    /// Returns the deal that the bytes match.
    pub fn deal(&self) -> &Deal {
        &self.deal
    }

    /// Returns the file's bytes.
    pub fn content(&self) -> &Bytes {
        &self.content
    }
}

/// A staged file. It stays readable through this handle after its removal from the store.
#[derive(Debug, Clone)]
pub struct StagedFile {
    deal: Deal,
    location: Location,
}

#[derive(Debug, Clone)]
enum Location {
    Log(LogRecord),
    OwnFile(Arc<LargeFile>),
}

impl StagedFile {
    /// Returns the account of the file's deal.
    pub fn account_id(&self) -> zinvault_ledger::ids::AccountId {
        self.deal.account_id
    }

    /// Returns the file's length in bytes.
    pub fn size(&self) -> u64 {
        self.deal.size
    }

    /// Returns the last height at which a block may record the file's deal.
    pub fn expiry_tick(&self) -> Tick {
        self.deal.expiry_tick
    }

    /// Reads and verifies one segment of [`SEGMENT_LENGTH`] bytes. The last segment may be shorter.
    pub fn read_segment(&self, segment_index: u64) -> StoreResult<Vec<u8>> {
        Ok(self.read_proven_segment(segment_index)?.content)
    }

    /// Like [`Self::read_segment`], with the segment's path to the file id.
    pub fn read_proven_segment(&self, segment_index: u64) -> StoreResult<VerifiedContent> {
        match &self.location {
            Location::Log(record) => {
                Ok(VerifiedContent { content: record.read_segment(&self.deal, segment_index)?, path: Vec::new() })
            }
            Location::OwnFile(file) => file.read_segment(&self.deal, segment_index),
        }
    }

    /// Reads and verifies the outboard.
    pub fn read_outboard(&self) -> StoreResult<Bytes> {
        match &self.location {
            Location::Log(record) => Ok(record.outboard.clone()),
            Location::OwnFile(file) => file.read_outboard(&self.deal).map(Bytes::from),
        }
    }

    /// Reads the part of the outboard that lies in `byte_range`, for a peer that verifies the whole.
    pub fn read_unverified_outboard(&self, byte_range: Range<u64>) -> StoreResult<Vec<u8>> {
        let end = byte_range.end.min(get_outboard_length(self.deal.size));
        let start = byte_range.start.min(end);
        match &self.location {
            Location::Log(record) => Ok(record.outboard.get(start as usize..end as usize).unwrap_or_default().to_vec()),
            Location::OwnFile(file) => file.read_range(self.deal.size + start, (end - start) as usize),
        }
    }

    fn get_log_record(&self) -> Option<&LogRecord> {
        match &self.location {
            Location::Log(record) => Some(record),
            Location::OwnFile(_) => None,
        }
    }
}

#[derive(Default)]
struct Index {
    files: HashMap<DealId, StagedFile>,
    /// The keys of `files`, by content.
    deal_ids: BTreeSet<(FileId, DealId)>,
    staged_bytes: u64,
}

impl Index {
    /// Keeps the copy with the later expiry, whose stored header outlasts every acknowledgement of the deal.
    fn insert(&mut self, deal_id: DealId, file: StagedFile) {
        if self.files.get(&deal_id).is_some_and(|existing| existing.deal.expiry_tick > file.deal.expiry_tick) {
            return mark_removed(&file);
        }
        self.remove(&deal_id);
        self.staged_bytes += file.deal.size;
        self.deal_ids.insert((file.deal.file_id, deal_id));
        self.files.insert(deal_id, file);
    }

    fn remove(&mut self, deal_id: &DealId) -> Option<StagedFile> {
        let file = self.files.remove(deal_id)?;
        self.staged_bytes -= file.deal.size;
        self.deal_ids.remove(&(file.deal.file_id, *deal_id));
        mark_removed(&file);
        Some(file)
    }
}

/// The disk space is freed when the last handle is dropped.
fn mark_removed(file: &StagedFile) {
    match &file.location {
        Location::Log(record) => record.mark_removed(&file.deal),
        Location::OwnFile(file) => file.mark_removed(),
    }
}

/// The staging directory of one node.
pub struct StagingStore {
    directory: PathBuf,
    log: Log,
    index: Mutex<Index>,
}

impl StagingStore {
    /// Opens or creates `directory`. Incomplete files and log records that a crash left behind are discarded.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        durable::create_directory(directory)?;
        let mut files = Vec::new();
        let parse_extension = |name: &str| {
            let (stem, extension) = name.split_once('.')?;
            zinvault_fs::is_random_name(stem, RANDOM_NAME_LENGTH).then(|| extension.to_owned())
        };
        for (extension, path) in durable::list_own_files(directory, parse_extension)? {
            match extension.as_str() {
                log::EXTENSION => files.extend(log::recover_log_file(path)?),
                large_file::EXTENSION => files.extend(large_file::recover_large_file(path)?),
                large_file::PARTIAL_EXTENSION => durable::remove_optional_file(&path)?,
                _ => {}
            }
        }
        let store = Self { directory: directory.to_owned(), log: Log::default(), index: Mutex::default() };
        store.insert_files(files);
        Ok(store)
    }

    /// Durably adds `files`. Concurrent calls share the `fdatasync` for those up to [`MAX_SMALL_FILE_SIZE`].
    pub fn add_small_files(&self, files: &[VerifiedSmallFile]) -> StoreResult<()> {
        let (small_files, large_files): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|file| file.deal.size <= MAX_SMALL_FILE_SIZE);
        if !small_files.is_empty() {
            self.insert_files(self.log.append_files(&self.directory, &small_files)?);
        }
        large_files.iter().try_for_each(|file| self.add_large_file(VerifiedLargeFile::write(&self.directory, file)?))
    }

    /// Starts to receive the file of `deal`. Dropping the writer deletes what it has written.
    pub fn create_large_file(&self, deal: Deal) -> StoreResult<LargeFileWriter> {
        LargeFileWriter::create(&self.directory, deal)
    }

    /// Creates an empty store for the sealed segments of one file.
    pub fn create_presealed_file(&self) -> StoreResult<PresealedFile> {
        PresealedFile::create(&self.directory)
    }

    /// Durably adds `file`.
    pub fn add_large_file(&self, file: VerifiedLargeFile) -> StoreResult<()> {
        self.insert_files(vec![file.persist()?]);
        Ok(())
    }

    /// If the large file of `deal` is staged, durably keeps it until `deal.expiry_tick` and returns `true`.
    pub fn extend_large_file(&self, deal: &Deal) -> StoreResult<bool> {
        let mut index = self.index.lock();
        let Some(StagedFile { deal: staged_deal, location: Location::OwnFile(file) }) =
            index.files.get_mut(&deal.compute_id())
        else {
            return Ok(false);
        };
        if (staged_deal.size, staged_deal.sha256) != (deal.size, deal.sha256) {
            return Ok(false);
        }
        if staged_deal.expiry_tick < deal.expiry_tick {
            if !file.append_deal(deal)? {
                return Ok(false);
            }
            *staged_deal = *deal;
        }
        let file = file.clone();
        drop(index);
        file.sync().map(|()| true)
    }

    /// Returns the file of `deal_id`, if it is staged. It does no I/O.
    pub fn get_file(&self, deal_id: &DealId) -> Option<StagedFile> {
        self.index.lock().files.get(deal_id).cloned()
    }

    /// Finds the file with `file_id` under any deal. It does no I/O.
    pub fn find_file(&self, file_id: FileId) -> Option<StagedFile> {
        let index = self.index.lock();
        let (_, deal_id) = index.deal_ids.range((file_id, DealId::ZERO)..).next().filter(|key| key.0 == file_id)?;
        index.files.get(deal_id).cloned()
    }

    /// Removes the files of those `deal_ids` that are staged.
    pub fn remove_files(&self, deal_ids: &[DealId]) {
        self.release_files(deal_ids.iter().map(|deal_id| (*deal_id, Tick::MAX)).collect());
    }

    /// Removes the file of each deal in `max_expiry_ticks`, unless it is staged until after the given tick.
    pub fn release_files(&self, max_expiry_ticks: Vec<(DealId, Tick)>) {
        // Dropping a handle may unlink a file, which must happen after the index is unlocked.
        let mut removed_files = Vec::new();
        let mut index = self.index.lock();
        for (deal_id, max_expiry_tick) in max_expiry_ticks {
            if index.files.get(&deal_id).is_some_and(|file| file.deal.expiry_tick <= max_expiry_tick) {
                removed_files.extend(index.remove(&deal_id));
            }
        }
    }

    /// Removes every file whose deal has an expiry tick below `min_expiry_tick`.
    pub fn remove_expired_files(&self, min_expiry_tick: Tick) {
        let expired_files = self.list_files(|file| file.deal.expiry_tick < min_expiry_tick);
        self.release_files(expired_files.iter().map(|(deal_id, file)| (*deal_id, file.deal.expiry_tick)).collect());
    }

    /// Frees the log files that a few records have retained since the previous call, by appending those again.
    pub fn compact_log(&self) -> StoreResult<()> {
        let mut selection = CompactionSelection::default();
        let files = self.list_files(|file| file.get_log_record().is_some_and(|record| selection.select_record(record)));
        for batch in files.chunks(COMPACTION_BATCH_FILE_COUNT) {
            // A damaged record stays where it is, until the sealer or its expiry removes it.
            let (old_files, contents): (Vec<_>, Vec<_>) = (batch.iter())
                .filter_map(|entry @ (_, file)| Some((entry, file.get_log_record()?.read_file(&file.deal).ok()?)))
                .unzip();
            let new_files = self.log.append_files(&self.directory, &contents)?;
            let mut index = self.index.lock();
            for ((deal_id, _), file) in old_files.into_iter().zip(new_files) {
                if index.files.contains_key(deal_id) { index.insert(*deal_id, file) } else { mark_removed(&file) }
            }
        }
        Ok(())
    }

    /// Returns the total size of the staged files.
    pub fn get_staged_bytes(&self) -> u64 {
        self.index.lock().staged_bytes
    }

    fn list_files(&self, mut is_selected: impl FnMut(&StagedFile) -> bool) -> Vec<(DealId, StagedFile)> {
        let index = self.index.lock();
        index
            .files
            .iter()
            .filter(|(_, file)| is_selected(file))
            .map(|(deal_id, file)| (*deal_id, file.clone()))
            .collect()
    }

    fn insert_files(&self, files: Vec<StagedFile>) {
        let deal_ids: Vec<DealId> = files.iter().map(|file| file.deal.compute_id()).collect();
        let mut index = self.index.lock();
        for (deal_id, file) in deal_ids.into_iter().zip(files) {
            index.insert(deal_id, file);
        }
    }
}

/// Creates a file with a unique name in `directory`, which is deleted on drop unless it is persisted.
fn create_unique_file(directory: &Path, extension: &str) -> StoreResult<tempfile::NamedTempFile> {
    let suffix = format!(".{extension}");
    let result =
        tempfile::Builder::new().prefix("").rand_bytes(RANDOM_NAME_LENGTH).suffix(&suffix).tempfile_in(directory);
    result.with_path("create a file in", directory)
}

fn delete_file(path: &Path) {
    if let Err(error) = durable::remove_optional_file(path) {
        tracing::warn!(%error, "a staging file stays on disk until the next restart");
    }
}
