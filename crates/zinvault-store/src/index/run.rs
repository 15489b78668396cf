//! A run: an immutable file of sorted, distinct entries in checksummed pages.
//!
//! Keys are hashes, so interpolating in a table of fixed size nearly always finds a key's page in one read. A small
//! run also has a filter in memory, so a look-up reads only the few large runs.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::filter::KeyFilter;
use super::{FileKey, IndexEntry};
use crate::durable::{FRAME_HEADER_LENGTH, append_frame, read_frame, remove_optional_file, sync_directory};
use crate::{IoContext, StoreError, StoreResult};

const PAGE_LENGTH: usize = 4096;
const ENTRY_LENGTH: usize = 16;
const PAGE_ENTRY_COUNT: usize = (PAGE_LENGTH - FRAME_HEADER_LENGTH) / ENTRY_LENGTH;
/// A long merge syncs every 16 MiB, so that its dirty pages never delay the node's other syncs for long.
const PAGES_PER_SYNC: u64 = 4096;
/// After this many reads a search bisects, so keys that were ground to cluster cost a logarithmic number of reads.
const MAX_INTERPOLATION_READS: usize = 5;
/// The number of equal parts of the key space whose first entries a run's table locates.
const BUCKET_COUNT: usize = 4096;
/// Run sizes grow geometrically, so the filters of all runs up to this size take at most 7 MiB together.
const MAX_FILTERED_ENTRY_COUNT: u64 = 1 << 22;
/// A longer sequence of damaged pages counts as the loss of the run.
const MAX_DAMAGED_PAGE_COUNT: usize = 4096;

/// What the manifest records of a run.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RunInfo {
    pub(super) number: u64,
    pub(super) entry_count: u64,
    /// The index of the first entry of each bucket, up to the last bucket that has one.
    bucket_starts: Arc<[u64]>,
}

impl RunInfo {
    /// Estimates the index of the first entry whose key is at least `key`.
    fn estimate_entry_index(&self, key: FileKey) -> u64 {
        let (bucket, fraction) = split_key(key);
        let get_start = |bucket: usize| self.bucket_starts.get(bucket).copied().unwrap_or(self.entry_count);
        get_start(bucket) + (get_start(bucket + 1) - get_start(bucket)).carrying_mul(fraction, 0).1
    }
}

/// Returns the bucket of `key`, and its offset in that bucket as a fraction of 2^64.
fn split_key(key: FileKey) -> (usize, u64) {
    let (fraction, bucket) = key.0.carrying_mul(BUCKET_COUNT as u64, 0);
    (bucket as usize, fraction)
}

/// Consecutive pages that cannot be read. Searches and merges skip them.
#[derive(Debug, Clone)]
pub(super) struct Damage {
    pages: Range<u64>,
    /// From the last key before the pages to the first one after them.
    pub(super) keys: RangeInclusive<FileKey>,
    /// Whether other runs have the entries of `keys` again.
    pub(super) is_restored: bool,
}

/// A change of `damages` makes a new value, so a search or a merge never sees one.
#[derive(Debug, Clone)]
pub(super) struct Run {
    pub(super) info: RunInfo,
    pub(super) path: PathBuf,
    pub(super) damages: Vec<Damage>,
    file: Arc<File>,
    filter: Option<Arc<KeyFilter>>,
    /// The pages whose read has failed since the last [`Self::isolate_failed_pages`].
    failed_pages: Arc<Mutex<BTreeSet<u64>>>,
}

fn build_run_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.run"))
}

pub(super) fn parse_run_name(name: &str) -> Option<u64> {
    zinvault_fs::parse_padded_number(name.strip_suffix(".run")?, 12)
}

fn encode_entry(entry: IndexEntry) -> [u8; ENTRY_LENGTH] {
    (u128::from(entry.key.0) << 64 | u128::from(entry.volume_id) << 32 | u128::from(entry.deal_index)).to_le_bytes()
}

fn decode_entry(bytes: &[u8; ENTRY_LENGTH]) -> IndexEntry {
    let bits = u128::from_le_bytes(*bytes);
    IndexEntry { key: FileKey((bits >> 64) as u64), volume_id: (bits >> 32) as u32, deal_index: bits as u32 }
}

impl Run {
    /// Durably writes `entries`, which must be sorted and distinct. A failure leaves no file.
    pub(super) fn create(
        directory: &Path,
        number: u64,
        entries: impl Iterator<Item = StoreResult<IndexEntry>>,
    ) -> StoreResult<Self> {
        let path = build_run_path(directory, number);
        let (entry_count, bucket_starts) =
            write_pages(&path, entries).or_else(|error| remove_optional_file(&path).and(Err(error)))?;
        sync_directory(directory)?;
        Self::open(directory, RunInfo { number, entry_count, bucket_starts: bucket_starts.into() })
    }

    /// Reads all of a small run, to build its filter, and the last page of a large one. A damaged page is noted.
    pub(super) fn open(directory: &Path, info: RunInfo) -> StoreResult<Self> {
        let path = build_run_path(directory, info.number);
        if !info.bucket_starts.iter().chain([&info.entry_count]).is_sorted() {
            return Err(StoreError::corrupt(&path, "the manifest's bucket_starts do not ascend to entry_count"));
        }
        let file = File::open(&path).with_path("open", &path)?.into();
        let mut run = Self { info, file, path, filter: None, damages: Vec::new(), failed_pages: Arc::default() };
        let file_length = run.file.metadata().with_path("read", &run.path)?.len();
        if run.count_pages() > file_length / PAGE_LENGTH as u64 {
            let message =
                format!("the manifest's entry_count {} does not fit in {file_length} bytes", run.info.entry_count);
            return Err(StoreError::corrupt(&run.path, message));
        }
        let result = if run.info.entry_count <= MAX_FILTERED_ENTRY_COUNT {
            run.build_filter().map(|filter| run.filter = Some(filter.into()))
        } else {
            run.read_page(run.count_pages() - 1).map(drop)
        };
        if run.has_failed_pages() { Ok(run) } else { result.map(|()| run) }
    }

    pub(super) fn has_failed_pages(&self) -> bool {
        !self.failed_pages.lock().is_empty()
    }

    /// Returns the run with a [`Damage`] for each page whose read has failed, or `None` if their bounds are not found.
    pub(super) fn isolate_failed_pages(&self) -> Option<Self> {
        let (mut run, failed_pages) = (self.clone(), std::mem::take(&mut *self.failed_pages.lock()));
        for page_index in failed_pages {
            if run.find_damage(page_index).is_none() {
                let before = self.find_readable_page((0..page_index).rev())?;
                let after = self.find_readable_page(page_index + 1..self.count_pages())?;
                let (start, first_key) =
                    before.map_or((0, FileKey(0)), |(index, page)| (index + 1, page[page.len() - 1].key));
                let (end, last_key) =
                    after.map_or((self.count_pages(), FileKey(u64::MAX)), |(index, page)| (index, page[0].key));
                (first_key <= last_key).then_some(())?;
                run.damages.push(Damage { pages: start..end, keys: first_key..=last_key, is_restored: false });
            }
        }
        Some(run)
    }

    /// Finds the first readable one of `page_indices`, if there is one. It gives up after `MAX_DAMAGED_PAGE_COUNT`.
    fn find_readable_page(
        &self,
        mut page_indices: impl Iterator<Item = u64>,
    ) -> Option<Option<(u64, Vec<IndexEntry>)>> {
        let mut nearest_indices = page_indices.by_ref().take(MAX_DAMAGED_PAGE_COUNT);
        let page = nearest_indices.find_map(|index| Some((index, self.read_stored_page(index).ok()?)));
        (page.is_some() || page_indices.next().is_none()).then_some(page)
    }

    fn find_damage(&self, page_index: u64) -> Option<&Damage> {
        self.damages.iter().find(|damage| damage.pages.contains(&page_index))
    }

    /// Lists the key ranges in which the run has lost entries that no other run has.
    pub(super) fn list_lost_ranges(&self) -> impl Iterator<Item = &RangeInclusive<FileKey>> {
        self.damages.iter().filter(|damage| !damage.is_restored).map(|damage| &damage.keys)
    }

    fn build_filter(&self) -> StoreResult<KeyFilter> {
        let mut filter = KeyFilter::with_capacity(self.info.entry_count);
        for page_index in 0..self.count_pages() {
            self.read_page(page_index)?.iter().for_each(|entry| filter.insert(entry.key));
        }
        Ok(filter)
    }

    /// Returns false only if the run has no entry with `key`. It does not read the disk.
    pub(super) fn may_contain(&self, key: FileKey) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.may_contain(key))
    }

    /// Starts one read of all pages that a search for `key` is likely to need, and does not wait for it.
    #[cfg(target_os = "linux")]
    pub(super) fn prefetch_pages(&self, key: FileKey) {
        // In a bucket of n entries, the estimate's standard deviation is at most half the square root of n.
        let margin = 3 * (self.info.entry_count / BUCKET_COUNT as u64).isqrt() / 2 + 1;
        let estimate = self.info.estimate_entry_index(key);
        let [first_offset, last_offset] = [estimate.saturating_sub(margin), estimate + margin]
            .map(|entry_index| entry_index / PAGE_ENTRY_COUNT as u64 * PAGE_LENGTH as u64);
        let length = std::num::NonZeroU64::new(last_offset - first_offset + PAGE_LENGTH as u64);
        // If the hint fails, the search reads the pages itself.
        let _ = rustix::fs::fadvise(&*self.file, first_offset, length, rustix::fs::Advice::WillNeed);
    }

    /// Iterates over the entries whose key is at least `first_key`.
    pub(super) fn scan(&self, first_key: FileKey) -> StoreResult<RunCursor<'_>> {
        // Invariant: pages before `low` end below `first_key`, and `high_page` is page `high`, which does not.
        let (mut low, mut high, mut high_page) = (0, self.count_pages(), Vec::new());
        let (mut low_key, mut high_key) = (0, u64::MAX);
        let mut read_count = 0;
        while low < high {
            let offset = if read_count == 0 {
                u128::from((self.info.estimate_entry_index(first_key) / PAGE_ENTRY_COUNT as u64).min(high - 1))
            } else if read_count < MAX_INTERPOLATION_READS {
                u128::from(first_key.0 - low_key) * u128::from(high - low) / (u128::from(high_key - low_key) + 1)
            } else {
                u128::from(high - low) / 2
            };
            let page_index = low + offset as u64;
            let page = self.read_page(page_index)?;
            read_count += 1;
            // A damaged page has no entries, and sorts like the last key before it.
            let (page_first_key, page_last_key) = match self.find_damage(page_index) {
                Some(damage) => (*damage.keys.start(), *damage.keys.start()),
                None => (page[0].key, page[page.len() - 1].key),
            };
            if page_last_key < first_key {
                (low, low_key) = (page_index + 1, page_last_key.0);
                continue;
            }
            (high, high_key, high_page) = (page_index, page_first_key.0, page);
            if page_first_key < first_key {
                break;
            }
        }
        high_page.retain(|entry| entry.key >= first_key);
        Ok(RunCursor { run: self, entries: high_page.into_iter(), next_page_index: high + 1 })
    }

    fn count_pages(&self) -> u64 {
        self.info.entry_count.div_ceil(PAGE_ENTRY_COUNT as u64)
    }

    /// Returns at least one entry, unless the page is known to be damaged.
    fn read_page(&self, page_index: u64) -> StoreResult<Vec<IndexEntry>> {
        if self.find_damage(page_index).is_some() {
            return Ok(Vec::new());
        }
        let result = self.read_stored_page(page_index);
        if matches!(result, Err(StoreError::Corrupt { .. })) {
            self.failed_pages.lock().insert(page_index);
        }
        result
    }

    fn read_stored_page(&self, page_index: u64) -> StoreResult<Vec<IndexEntry>> {
        let build_error = || StoreError::corrupt(&self.path, format!("page {page_index} is truncated or damaged"));
        let mut page = [0; PAGE_LENGTH];
        match self.file.read_exact_at(&mut page, page_index * PAGE_LENGTH as u64) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof || zinvault_fs::is_bad_sector(&error) => {
                return Err(build_error());
            }
            result => result.with_path("read", &self.path)?,
        }
        let payload = read_frame(&mut &page[..], PAGE_LENGTH).with_path("read", &self.path)?;
        let payload = payload.filter(|payload| payload.len() >= ENTRY_LENGTH).ok_or_else(build_error)?;
        Ok(payload.as_chunks().0.iter().map(decode_entry).collect())
    }
}

/// Returns the number of entries written, and the index at which each bucket starts.
fn write_pages(path: &Path, entries: impl Iterator<Item = StoreResult<IndexEntry>>) -> StoreResult<(u64, Vec<u64>)> {
    let mut writer = BufWriter::with_capacity(64 * PAGE_LENGTH, File::create(path).with_path("create", path)?);
    let mut entries = entries.peekable();
    let (mut payload, mut page) = (Vec::new(), Vec::new());
    let (mut entry_count, mut page_count, mut bucket_starts) = (0, 0, Vec::new());
    while entries.peek().is_some() {
        for entry in entries.by_ref().take(PAGE_ENTRY_COUNT) {
            let entry = entry?;
            bucket_starts.resize(split_key(entry.key).0 + 1, entry_count);
            payload.extend_from_slice(&encode_entry(entry));
            entry_count += 1;
        }
        append_frame(&mut page, &payload);
        page.resize(PAGE_LENGTH, 0);
        writer.write_all(&page).with_path("write", path)?;
        payload.clear();
        page.clear();
        page_count += 1;
        if page_count % PAGES_PER_SYNC == 0 || entries.peek().is_none() {
            writer.flush().and_then(|()| zinvault_fs::sync_all(writer.get_ref())).with_path("sync", path)?;
        }
    }
    Ok((entry_count, bucket_starts))
}

/// A position in a run.
pub(super) struct RunCursor<'a> {
    run: &'a Run,
    entries: std::vec::IntoIter<IndexEntry>,
    next_page_index: u64,
}

impl RunCursor<'_> {
    fn peek_entry(&mut self) -> StoreResult<Option<IndexEntry>> {
        while self.entries.len() == 0 && self.next_page_index < self.run.count_pages() {
            self.entries = self.run.read_page(self.next_page_index)?.into_iter();
            self.next_page_index += 1;
        }
        Ok(self.entries.as_slice().first().copied())
    }
}

/// Removes the smallest entry from all `cursors` that have it, and returns it.
pub(super) fn pop_smallest_entry(cursors: &mut [RunCursor<'_>]) -> StoreResult<Option<IndexEntry>> {
    let mut smallest: Option<IndexEntry> = None;
    for cursor in cursors.iter_mut() {
        if let Some(entry) = cursor.peek_entry()? {
            smallest = Some(smallest.map_or(entry, |smallest| smallest.min(entry)));
        }
    }
    for cursor in cursors.iter_mut().filter(|cursor| cursor.entries.as_slice().first() == smallest.as_ref()) {
        cursor.entries.next();
    }
    Ok(smallest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_rejects_an_entry_count_that_exceeds_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let info = Run::create(directory.path(), 0, std::iter::empty()).unwrap().info;
        let error = Run::open(directory.path(), RunInfo { entry_count: u64::MAX, ..info }).unwrap_err();
        assert!(matches!(error, StoreError::Corrupt { .. }), "{error}");
    }
}
