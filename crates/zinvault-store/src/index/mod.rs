//! The index from file id to deals: a log-structured merge tree of 16-byte entries.
//!
//! The index is derived data. It has no write-ahead log: a crash loses what was inserted since the last flush.
//! It records exactly which deals it contains, so its owner can always find and refill the gaps.
//! Memory grows with the number of volumes, never with the number of files.

mod coverage;
mod damage;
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
pub use zinvault_ledger::file_keys::FileKey;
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
    /// See [`FileIndex::take_extended_volumes`].
    extended_volume_ids: BTreeSet<VolumeId>,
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
        let index = Self {
            directory: directory.to_owned(),
            next_run_number: manifest.runs.iter().map(|run| run.number + 1).max().unwrap_or(0).into(),
            manifest: Mutex::new(manifest),
            contents: RwLock::new(Contents { runs, coverage, ..Contents::default() }),
            reset_count: AtomicU64::new(0),
        };
        index.isolate_damage().map(|()| index)
    }

    /// Adds consecutive final deals of one volume. Repeating a call has no effect. Visible, not yet durable.
    pub fn insert(&self, volume_id: VolumeId, first_deal_index: u32, keys: &[FileKey]) -> StoreResult<()> {
        if self.contents.read().buffer.len() >= MAX_BUFFERED_ENTRIES {
            self.flush()?;
        }
        let _manifest = self.manifest.lock();
        let mut contents = self.contents.write();
        let deal_indices = first_deal_index..first_deal_index.saturating_add(keys.len() as u32);
        contents.buffer.extend(list_entries(volume_id, first_deal_index, keys));
        contents.coverage.insert(volume_id, deal_indices);
        contents.extended_volume_ids.insert(volume_id);
        Ok(())
    }

    /// Adds the deals that the index lacks among each volume's first ones, whose keys are given. Many become a run at once.
    pub fn fill_gaps(&self, volumes: &[(VolumeId, Vec<FileKey>)]) -> StoreResult<()> {
        let mut gaps = Vec::new();
        for (volume_id, keys) in volumes {
            let ranges = self.list_gaps(*volume_id, keys.len() as u32).into_iter();
            gaps.extend(ranges.map(|gap| (*volume_id, gap.start, &keys[gap.start as usize..gap.end as usize])));
        }
        let key_count = gaps.iter().map(|(_, _, keys)| keys.len()).sum();
        if key_count < MAX_BUFFERED_ENTRIES {
            return gaps.into_iter().try_for_each(|(volume_id, start, keys)| self.insert(volume_id, start, keys));
        }
        let mut entries = Vec::with_capacity(key_count);
        gaps.iter().for_each(|&(volume_id, start, keys)| entries.extend(list_entries(volume_id, start, keys)));
        entries.sort_unstable();
        entries.dedup();
        let run = self.create_run(entries.into_iter().map(Ok))?;
        let manifest = self.manifest.lock();
        let mut contents = self.contents.write();
        contents.runs.push(run);
        for (volume_id, start, keys) in gaps {
            contents.coverage.insert(volume_id, start..start + keys.len() as u32);
            contents.extended_volume_ids.insert(volume_id);
        }
        drop((contents, manifest));
        self.flush()
    }

    /// Returns and forgets the volumes whose gaps may have shrunk since the last call.
    pub fn take_extended_volumes(&self) -> BTreeSet<VolumeId> {
        let _manifest = self.manifest.lock();
        std::mem::take(&mut self.contents.write().extended_volume_ids)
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

    /// Returns the sorted entries in the non-empty range `keys` that pass `filter`. It fails if some may be lost.
    pub fn scan(
        &self,
        keys: RangeInclusive<FileKey>,
        filter: impl Fn(&IndexEntry) -> bool,
    ) -> StoreResult<Vec<IndexEntry>> {
        let reset_count = self.get_reset_count();
        let result = self.scan_once(&keys, &filter);
        if !matches!(result, Err(StoreError::Corrupt { .. })) {
            return result;
        }
        self.isolate_damage()?;
        // The search may only have passed the damaged page on its way.
        if self.get_reset_count() == reset_count { self.scan_once(&keys, &filter) } else { result }
    }

    fn scan_once(
        &self,
        keys: &RangeInclusive<FileKey>,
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
        for run in &runs {
            if run.list_lost_ranges().any(|lost| lost.start() <= keys.end() && keys.start() <= lost.end()) {
                return Err(StoreError::corrupt(&run.path, "the requested keys are in a range that is being restored"));
            }
            let mut cursors = [run.scan(first.key)?];
            while let Some(entry) = pop_smallest_entry(&mut cursors)?.filter(|entry| *entry <= last) {
                entries.extend(Some(entry).filter(&filter));
            }
        }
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
        let runs = self.contents.read().runs.clone();
        // A merge would forget which range a run has lost.
        let intact_runs = runs.rsplit(|run| run.list_lost_ranges().next().is_some()).next().unwrap_or_default();
        let inputs = select_runs_to_merge(intact_runs).to_vec();
        drop(runs);
        if inputs.is_empty() {
            return Ok(());
        }
        let merged = self.merge_runs(&inputs, is_cancelled).or_else(|error| self.isolate_damage().and(Err(error)))?;
        let mut manifest = self.manifest.lock();
        let mut runs = self.contents.read().runs.clone();
        let is_inputs = |window: &[Arc<Run>]| window.iter().zip(&inputs).all(|(run, input)| Arc::ptr_eq(run, input));
        let Some(start) = runs.windows(inputs.len()).position(is_inputs) else {
            // A reset, damage or another merge has replaced the inputs.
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
}

fn list_entries(volume_id: VolumeId, first_deal_index: u32, keys: &[FileKey]) -> impl Iterator<Item = IndexEntry> {
    let entries =
        (first_deal_index..u32::MAX).zip(keys).map(move |(deal_index, &key)| IndexEntry { key, volume_id, deal_index });
    entries.filter(|entry| entry.key != FileKey::NONE)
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
