//! Orders a guarded write after the process's earlier writes to its path.
//!
//! It waits for them, so that its condition sees their effect. A *preemptible* write is superseded instead, and fails:
//! if both succeeded, no serial order would explain the result.

use zinvault_client::ClientError;

use super::PendingWrite;
use crate::series::Series;
use crate::{Catalog, Write};

/// The unfinished writes to one path at the start of a request.
pub struct EarlierWrites(Vec<Series>);

impl PendingWrite {
    /// Lets a later guarded write supersede this one. The caller must then check [`Catalog::is_preempted`].
    pub fn allow_preemption(&self) {
        self.state.preempting_ids.get_or_init(Default::default);
    }
}

impl Catalog {
    /// Returns whether an unconditional write of the process to `path` may still take effect.
    pub fn has_pending_write(&self, path: &[u8]) -> bool {
        !self.series.lock().get_series(path).is_empty()
    }

    /// Waits until the process's current writes to `path` have ended, except the preemptible ones if `may_preempt`.
    pub async fn wait_for_writes(&self, path: &[u8], may_preempt: bool) -> EarlierWrites {
        let all_series = self.series.lock().close_series(path);
        for series in &all_series {
            for write in series.pending_writes.values() {
                if !may_preempt || write.preempting_ids.get().is_none() {
                    write.end_signal.cancelled().await;
                }
            }
        }
        EarlierWrites(all_series)
    }

    /// Begins `write`, whose guard was read after [`Catalog::wait_for_writes`] returned `earlier`. None of those writes
    /// applies after it.
    pub async fn begin_write_after(&self, write: Write, earlier: &EarlierWrites) -> PendingWrite {
        let (mut pending, view) = (self.begin_write(write), self.get_local_view());
        for series in &earlier.0 {
            pending.stamped.stamp.supersede_series(series);
            let saved_counter = series.id.find_last_write(&view.sources).await.map(|(counter, _)| counter);
            let unsaved_writes = series.pending_writes.iter().filter(|(counter, _)| Some(**counter) > saved_counter);
            for ids in unsaved_writes.filter_map(|(_, write)| write.preempting_ids.get()) {
                ids.lock().push(pending.stamped.stamp.series_id);
            }
        }
        pending
    }

    /// Returns whether a guarded write has superseded `write`, which the network has.
    pub async fn is_preempted(&self, write: &PendingWrite) -> Result<bool, ClientError> {
        let series_ids = write.state.preempting_ids.get().map(|ids| ids.lock().clone()).unwrap_or_default();
        for series_id in series_ids {
            let view = self.get_recent_view().await;
            let last_write = series_id.find_last_write(&view.sources).await;
            view.check_complete()?;
            if matches!(last_write, Some((_, Some(_)))) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
