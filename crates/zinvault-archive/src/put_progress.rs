//! Counts the files of one `put` by stage.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use zinvault_client::{Progress, ProgressObserver};

/// A snapshot of a running `put`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PutCounts {
    pub file_count: u64,
    pub saved_count: u64,
    pub failed_count: u64,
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
}

/// Counts one upload for as long as it exists.
pub(super) struct FileProgress {
    progress: PutProgress,
    /// The permit is returned once the bytes are sent.
    state: Mutex<(Progress, Option<OwnedSemaphorePermit>)>,
}

impl FileProgress {
    pub fn new(progress: &PutProgress, unsent_permit: OwnedSemaphorePermit) -> Arc<Self> {
        progress.0.lock().enter_stage(Progress::Sending);
        Arc::new(Self { progress: progress.clone(), state: Mutex::new((Progress::Sending, Some(unsent_permit))) })
    }
}

impl ProgressObserver for FileProgress {
    fn report_progress(&self, stage: Progress) {
        let (previous_stage, _permit) = std::mem::replace(&mut *self.state.lock(), (stage, None));
        let mut counts = self.progress.0.lock();
        counts.leave_stage(previous_stage);
        counts.enter_stage(stage);
    }
}

impl Drop for FileProgress {
    fn drop(&mut self) {
        self.progress.0.lock().leave_stage(self.state.get_mut().0);
    }
}
