//! The index from file id to deals: a log-structured merge tree of 16-byte entries.
//!
//! The index is derived data. It has no write-ahead log: a crash loses what was inserted since the last flush, and
//! damage empties it. It records exactly which deals it contains, so its owner can always find and refill the gaps.
//! Memory grows with the number of volumes, never with the number of files.

mod coverage;
mod filter;
mod manifest;
mod run;
#[cfg(all(feature = "test-utils", target_os = "linux"))]
pub mod test_utils;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use zinvault_ledger::ids::{FileId, Height, VolumeId};

use self::coverage::Coverage;
use self::manifest::{Manifest, remove_unlisted_files};
use self::run::{Run, pop_smallest_entry};
use crate::durable::{create_directory, remove_optional_file};
use crate::{IoContext, StoreError, StoreResult};

/// An insertion first flushes a buffer that has this many entries, and fails if that fails.
const MAX_BUFFERED_ENTRIES: usize = 1 << 17;
/// After compaction, each run has at least this many times the entries of all newer runs together.
const RUN_SIZE_RATIO: u64 = 3;

/// The first 64 bits of a file id. Files may share a key, so readers compare the full id in the deal's entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FileKey(pub u64);

impl FileKey {
    /// The key of a leaf that nobody looks up. The index covers it without an entry.
    pub const NONE: Self = Self(u64::MAX - 1);
}

impl From<&FileId> for FileKey {
    fn from(file_id: &FileId) -> Self {
        let key = Self(u64::from_be_bytes(file_id.0.as_chunks().0[0]));
        if key == Self::NONE { Self(u64::MAX) } else { key }
    }
}

/// The location of one deal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct IndexEntry {
    pub key: FileKey,
    pub volume_id: VolumeId,
    pub deal_index: u32,
}

/// What readers see.
#[derive(Debug, Default)]
struct Contents {
    buffer: BTreeSet<IndexEntry>,
    runs: Vec<Arc<Run>>,
    coverage: Coverage,
}

/// The file index. Reads never wait for a flush or a merge.
#[derive(Debug)]
pub struct FileIndex {
    directory: PathBuf,
    /// The manifest on disk. Whoever changes `contents` holds this lock.
    manifest: Mutex<Manifest>,
    contents: RwLock<Contents>,
    next_run_number: AtomicU64,
    reset_count: AtomicU64,
}

impl FileIndex {
    /// Opens or creates the index in `directory`. It reads the manifest, the small runs and one page of each large run.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        create_directory(directory)?;
        let opened = Manifest::read(directory).and_then(|manifest| Ok((manifest.open_runs(directory)?, manifest)));
        let (runs, manifest) = match opened {
            Err(error) if error.is_data_loss() => {
                tracing::warn!(%error, "emptying the damaged file index");
                Manifest::default().write(directory)?;
                Default::default()
            }
            opened => opened?,
        };
        remove_unlisted_files(directory, &runs)?;
        let coverage = manifest.coverage.clone();
        Ok(Self {
            directory: directory.to_owned(),
            next_run_number: manifest.runs.iter().map(|run| run.number + 1).max().unwrap_or(0).into(),
            manifest: Mutex::new(manifest),
            contents: RwLock::new(Contents { buffer: BTreeSet::new(), runs, coverage }),
            reset_count: AtomicU64::new(0),
        })
    }

    /// Adds consecutive final deals of one volume. Repeating a call has no effect. Visible, not yet durable.
    pub fn insert(&self, volume_id: VolumeId, first_deal_index: u32, keys: &[FileKey]) -> StoreResult<()> {
        if self.contents.read().buffer.len() >= MAX_BUFFERED_ENTRIES {
            self.flush()?;
        }
        let _manifest = self.manifest.lock();
        let mut contents = self.contents.write();
        let deal_indices = first_deal_index..first_deal_index.saturating_add(keys.len() as u32);
        let entries =
            deal_indices.clone().zip(keys).map(|(deal_index, &key)| IndexEntry { key, volume_id, deal_index });
        contents.buffer.extend(entries.filter(|entry| entry.key != FileKey::NONE));
        contents.coverage.insert(volume_id, deal_indices);
        Ok(())
    }

    /// Returns the owner's cursor: the height of the last block that it has processed.
    pub fn get_height(&self) -> Height {
        self.manifest.lock().height
    }

    /// Sets the cursor. It becomes durable together with the entries inserted before it.
    pub fn set_height(&self, height: Height) {
        self.manifest.lock().height = height;
    }

    /// Lowers the cursor to `height`, and counts each volume's deals from `get_deal_count` on as missing. Their entries stay.
    pub fn rewind_to(&self, height: Height, get_deal_count: impl Fn(VolumeId) -> u32) {
        let mut manifest = self.manifest.lock();
        manifest.height = manifest.height.min(height);
        self.contents.write().coverage.truncate_volumes(get_deal_count);
    }

    /// Lists the deal indices below `deal_count` that the index lacks. It does not read the disk.
    pub fn list_gaps(&self, volume_id: VolumeId, deal_count: u32) -> Vec<Range<u32>> {
        self.contents.read().coverage.list_gaps(volume_id, deal_count)
    }

    /// Returns how often damage has emptied the open index. Gaps reappear only when this number changes.
    pub fn get_reset_count(&self) -> u64 {
        self.reset_count.load(Ordering::SeqCst)
    }

    /// Counts the entries. An entry that was inserted twice may count twice until compaction.
    pub fn count_entries(&self) -> u64 {
        let contents = self.contents.read();
        contents.buffer.len() as u64 + contents.runs.iter().map(|run| run.info.entry_count).sum::<u64>()
    }

    /// Returns the sorted entries of all deals whose file has the key of `file_id`.
    pub fn look_up(&self, file_id: &FileId) -> StoreResult<Vec<IndexEntry>> {
        self.scan(file_id.into()..=file_id.into(), |_| true)
    }

    /// Returns the sorted entries in the non-empty range `keys` that pass `filter`.
    pub fn scan(
        &self,
        keys: RangeInclusive<FileKey>,
        filter: impl Fn(&IndexEntry) -> bool,
    ) -> StoreResult<Vec<IndexEntry>> {
        let first = IndexEntry { key: *keys.start(), volume_id: 0, deal_index: 0 };
        let last = IndexEntry { key: *keys.end(), volume_id: VolumeId::MAX, deal_index: u32::MAX };
        let contents = self.contents.read();
        let mut entries: Vec<_> = contents.buffer.range(first..=last).copied().filter(&filter).collect();
        let mut runs = contents.runs.clone();
        drop(contents);
        if first.key == last.key {
            runs.retain(|run| run.may_contain(first.key));
            // The reads of all runs overlap, so an uncached look-up waits for the disk once.
            #[cfg(target_os = "linux")]
            runs.iter().for_each(|run| run.prefetch_pages(first.key));
        }
        let result = runs.iter().try_for_each(|run| {
            let mut cursors = [run.scan(first.key)?];
            while let Some(entry) = pop_smallest_entry(&mut cursors)?.filter(|entry| *entry <= last) {
                entries.extend(Some(entry).filter(&filter));
            }
            Ok(())
        });
        self.reset_on_damage(result)?;
        entries.sort_unstable();
        entries.dedup();
        Ok(entries)
    }

    /// Makes all insertions and the cursor durable.
    pub fn flush(&self) -> StoreResult<()> {
        let mut manifest = self.manifest.lock();
        let contents = self.contents.read();
        let mut runs = contents.runs.clone();
        if !contents.buffer.is_empty() {
            runs.push(self.create_run(contents.buffer.iter().copied().map(Ok))?);
        }
        manifest.coverage = contents.coverage.clone();
        drop(contents);
        let result = self.replace_runs(&mut manifest, runs);
        // The buffer is freed after the lock is released.
        let _buffer = std::mem::take(&mut self.contents.write().buffer);
        result
    }

    /// Merges the newest runs if there are too many for their sizes. Durable.
    ///
    /// The longest merge rewrites the whole index, so call this on its own thread. It fails once `is_cancelled` holds.
    pub fn compact(&self, is_cancelled: impl Fn() -> bool) -> StoreResult<()> {
        let inputs = select_runs_to_merge(&self.contents.read().runs).to_vec();
        if inputs.is_empty() {
            return Ok(());
        }
        let merged = self.reset_on_damage(self.merge_runs(&inputs, is_cancelled))?;
        let mut manifest = self.manifest.lock();
        let mut runs = self.contents.read().runs.clone();
        let is_inputs = |window: &[Arc<Run>]| window.iter().zip(&inputs).all(|(run, input)| Arc::ptr_eq(run, input));
        let Some(start) = runs.windows(inputs.len()).position(is_inputs) else {
            // A reset or another merge has replaced the inputs.
            return remove_optional_file(&merged.path);
        };
        runs.splice(start..start + inputs.len(), [merged]);
        self.replace_runs(&mut manifest, runs)
    }

    fn merge_runs(&self, inputs: &[Arc<Run>], is_cancelled: impl Fn() -> bool) -> StoreResult<Arc<Run>> {
        let mut cursors = inputs.iter().map(|run| run.scan(FileKey(0))).collect::<StoreResult<Vec<_>>>()?;
        self.create_run((0..).map_while(|entry_index: usize| {
            if entry_index.is_multiple_of(MAX_BUFFERED_ENTRIES) && is_cancelled() {
                return Some(Err(std::io::ErrorKind::Interrupted.into()).with_path("merge runs in", &self.directory));
            }
            pop_smallest_entry(&mut cursors).transpose()
        }))
    }

    fn create_run(&self, entries: impl Iterator<Item = StoreResult<IndexEntry>>) -> StoreResult<Arc<Run>> {
        create_directory(&self.directory)?;
        Run::create(&self.directory, self.next_run_number.fetch_add(1, Ordering::Relaxed), entries).map(Arc::new)
    }

    /// Makes `runs` visible, then durable, then removes the files of the runs that they replace.
    fn replace_runs(&self, manifest: &mut Manifest, runs: Vec<Arc<Run>>) -> StoreResult<()> {
        manifest.runs = runs.iter().map(|run| run.info.clone()).collect();
        let old_runs = std::mem::replace(&mut self.contents.write().runs, runs);
        manifest.write(&self.directory)?;
        let mut replaced_runs =
            old_runs.iter().filter(|run| manifest.runs.iter().all(|info| info.number != run.info.number));
        replaced_runs.try_for_each(|run| remove_optional_file(&run.path))
    }

    /// Passes `result` on, after emptying the index if it reports a damaged run that is still in use.
    fn reset_on_damage<T>(&self, result: StoreResult<T>) -> StoreResult<T> {
        let Err(error @ StoreError::Corrupt { path, .. }) = &result else { return result };
        let mut manifest = self.manifest.lock();
        let mut contents = self.contents.write();
        if contents.runs.iter().any(|run| run.path == *path) {
            tracing::warn!(%error, "emptying the damaged file index");
            self.reset_count.fetch_add(1, Ordering::SeqCst);
            *contents = Contents { runs: std::mem::take(&mut contents.runs), ..Contents::default() };
            drop(contents);
            *manifest = Manifest::default();
            self.replace_runs(&mut manifest, Vec::new())?;
        }
        result
    }
}

/// Returns the runs from the oldest one that is too small for the runs after it, or no runs.
fn select_runs_to_merge(runs: &[Arc<Run>]) -> &[Arc<Run>] {
    let (mut start, mut newer_entry_count) = (runs.len(), 0);
    for (index, run) in runs.iter().enumerate().rev() {
        if run.info.entry_count < RUN_SIZE_RATIO * newer_entry_count {
            start = index;
        }
        newer_entry_count += run.info.entry_count;
    }
    &runs[start..]
}
