//! Confines a damaged page to its range of keys. Look-ups in that range fail until the owner has inserted it again.
//!
//! The page stays in its file until the next merge. After a restart it is found, and its range restored, once more.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::manifest::Manifest;
use super::run::Run;
use super::{Contents, FileIndex, FileKey, IndexEntry, MAX_BUFFERED_ENTRIES};
use crate::StoreResult;

/// A smaller index is rebuilt whole. That is as cheap, is verified against the ledger, and needs no other index.
const MIN_REPAIRED_ENTRY_COUNT: u64 = MAX_BUFFERED_ENTRIES as u64;
/// So is an index that has lost a range of more keys than this.
const MAX_LOST_KEY_COUNT: u64 = u64::MAX / 8;

impl FileIndex {
    /// Finds a range of keys in which entries are lost.
    pub fn find_damaged_range(&self) -> Option<RangeInclusive<FileKey>> {
        self.contents.read().runs.iter().find_map(|run| run.list_lost_ranges().next().cloned())
    }

    /// Adds entries of a damaged range. They cover no deal that was not covered. Visible, not yet durable.
    pub fn insert_entries(&self, entries: &[IndexEntry]) -> StoreResult<()> {
        if self.contents.read().buffer.len() >= MAX_BUFFERED_ENTRIES {
            self.flush()?;
        }
        let _manifest = self.manifest.lock();
        self.contents.write().buffer.extend(entries);
        Ok(())
    }

    /// States that [`Self::insert_entries`] has added all entries of `keys`, a result of [`Self::find_damaged_range`].
    pub fn mark_range_restored(&self, keys: &RangeInclusive<FileKey>) -> StoreResult<()> {
        self.flush()?;
        let _manifest = self.manifest.lock();
        let mut contents = self.contents.write();
        for run in contents.runs.iter_mut().filter(|run| run.list_lost_ranges().any(|lost| lost == keys)) {
            let mut restored = Run::clone(run);
            restored.damages.iter_mut().for_each(|damage| damage.is_restored |= damage.keys == *keys);
            *run = Arc::new(restored);
        }
        tracing::info!(first_key = keys.start().0, last_key = keys.end().0, "restored a range of the file index");
        Ok(())
    }

    /// Durably empties the index.
    pub fn reset(&self) -> StoreResult<()> {
        self.reset_locked(&mut self.manifest.lock())
    }

    fn reset_locked(&self, manifest: &mut Manifest) -> StoreResult<()> {
        let mut contents = self.contents.write();
        self.reset_count.fetch_add(1, Ordering::SeqCst);
        *contents = Contents { runs: std::mem::take(&mut contents.runs), ..Contents::default() };
        drop(contents);
        *manifest = Manifest::default();
        self.replace_runs(manifest, Vec::new())
    }

    /// Records the key range of each page whose read has failed, or empties the index if that is the cheaper repair.
    pub(super) fn isolate_damage(&self) -> StoreResult<()> {
        let mut manifest = self.manifest.lock();
        let mut runs = self.contents.read().runs.clone();
        for run in runs.iter_mut().filter(|run| run.has_failed_pages()) {
            let is_repairable = |run: &Run| {
                self.count_entries() >= MIN_REPAIRED_ENTRY_COUNT
                    && run.list_lost_ranges().all(|keys| keys.end().0 - keys.start().0 <= MAX_LOST_KEY_COUNT)
            };
            let Some(isolated) = run.isolate_failed_pages().filter(is_repairable) else {
                tracing::warn!(path = %run.path.display(), "emptying the damaged file index");
                return self.reset_locked(&mut manifest);
            };
            tracing::warn!(path = %run.path.display(), "a page of the file index is damaged; restoring its range");
            *run = Arc::new(isolated);
        }
        self.contents.write().runs = runs;
        Ok(())
    }
}
