//! Counts the files of one `put` by stage, and their bytes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use zinvault_client::{Progress, ProgressObserver};

/// A snapshot of a running `put`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PutCounts {
    pub file_count: u64,
    pub saved_count: u64,
    pub failed_count: u64,
    /// The size of all files, less the bytes that have turned out to need no transfer.
    pub byte_count: u64,
    pub sent_byte_count: u64,
    /// The running uploads. A stage without any is absent.
    pub counts_by_stage: BTreeMap<Progress, u64>,
    pub is_publishing_catalog: bool,
}

impl PutCounts {
    fn enter_stage(&mut self, stage: Progress) {
        *self.counts_by_stage.entry(stage).or_default() += 1;
    }

    fn leave_stage(&mut self, stage: Progress) {
        if let Some(count @ 2..) = self.counts_by_stage.remove(&stage) {
            self.counts_by_stage.insert(stage, count - 1);
        }
    }
}

/// Counters that a `put` updates and a display reads. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct PutProgress(pub(super) Arc<Mutex<PutCounts>>);

impl PutProgress {
    /// Returns the current counts.
    pub fn get_counts(&self) -> PutCounts {
        self.0.lock().clone()
    }

    pub(super) fn set_totals(&self, file_count: u64, byte_count: u64) {
        let mut counts = self.0.lock();
        (counts.file_count, counts.byte_count) = (file_count, byte_count);
    }
}

/// Counts one upload for as long as it exists.
pub(super) struct FileProgress {
    progress: PutProgress,
    size: u64,
    /// The most bytes that any transfer has sent.
    sent_length: AtomicU64,
    /// The permit is returned once the bytes are sent.
    state: Mutex<(Progress, Option<OwnedSemaphorePermit>)>,
}

impl FileProgress {
    pub fn new(progress: &PutProgress, size: u64, unsent_permit: OwnedSemaphorePermit) -> Arc<Self> {
        progress.0.lock().enter_stage(Progress::Sending);
        let state = Mutex::new((Progress::Sending, Some(unsent_permit)));
        Arc::new(Self { progress: progress.clone(), size, sent_length: AtomicU64::new(0), state })
    }
}

impl ProgressObserver for FileProgress {
    fn report_progress(&self, stage: Progress) {
        if stage != Progress::Sending {
            self.report_sent_length(self.size);
        }
        let (previous_stage, _permit) = std::mem::replace(&mut *self.state.lock(), (stage, None));
        let mut counts = self.progress.0.lock();
        counts.leave_stage(previous_stage);
        counts.enter_stage(stage);
    }

    fn report_sent_length(&self, sent_length: u64) {
        let previous_length = self.sent_length.fetch_max(sent_length, Ordering::Relaxed);
        self.progress.0.lock().sent_byte_count += sent_length.saturating_sub(previous_length);
    }
}

impl Drop for FileProgress {
    fn drop(&mut self) {
        let mut counts = self.progress.0.lock();
        counts.leave_stage(self.state.get_mut().0);
        let unsent_length = self.size.saturating_sub(*self.sent_length.get_mut());
        counts.byte_count = counts.byte_count.saturating_sub(unsent_length).max(counts.sent_byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resent_bytes_count_once_and_skipped_files_leave_the_total() {
        let (progress, permits) = (PutProgress::default(), Arc::new(tokio::sync::Semaphore::new(2)));
        progress.set_totals(2, 1_300);
        let [sent_file, skipped_file] =
            [1_000, 300].map(|size| FileProgress::new(&progress, size, permits.clone().try_acquire_owned().unwrap()));
        let get_byte_counts = || (progress.get_counts().sent_byte_count, progress.get_counts().byte_count);
        [400, 100, 600].into_iter().for_each(|length| sent_file.report_sent_length(length));
        assert_eq!(get_byte_counts(), (600, 1_300));
        [Progress::Sent, Progress::Sending, Progress::Sent].into_iter().for_each(|it| sent_file.report_progress(it));
        drop((sent_file, skipped_file));
        assert_eq!(get_byte_counts(), (1_000, 1_000));
    }
}
