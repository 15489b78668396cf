//! How many volumes a block visits beside those of its records. The limits follow the block's duration.

use super::Transition;
use crate::ids::{OperatorId, VolumeId};

/// The visits of a second of ledger time. A repair of 400,000 volumes in 15 minutes needs a third of them.
const VISITS_PER_SECOND: u64 = 500;
/// With it, an archive of up to [`SMALL_ARCHIVE_VOLUME_COUNT`] volume ids shows a failure within a few blocks.
const SMALL_ARCHIVE_VISITS_PER_BLOCK: u64 = 128;
const SMALL_ARCHIVE_VOLUME_COUNT: VolumeId = 1 << 16;
const MIN_VISITS_PER_BLOCK: u64 = 32;
const MAX_VISITS_PER_BLOCK: u64 = 4_096;

impl Transition<'_> {
    /// Computes the most volumes that this block visits for sweeps and background timers.
    pub(super) fn compute_visit_limit(&self) -> usize {
        let duration_ms = if self.parent.is_idle() { 0 } else { self.state.globals.clock.last_step_ms };
        let is_small = self.state.next_volume_id() <= SMALL_ARCHIVE_VOLUME_COUNT;
        let min_count = if is_small { SMALL_ARCHIVE_VISITS_PER_BLOCK } else { MIN_VISITS_PER_BLOCK };
        (VISITS_PER_SECOND * duration_ms / 1_000).clamp(min_count, MAX_VISITS_PER_BLOCK) as usize
    }

    /// Has the operator's volumes reconciled: in this block if uploads depend on them, and otherwise by a sweep.
    pub(crate) fn mark_operator_volumes_dirty(&mut self, operator_id: &OperatorId) {
        if self.state.rules().defers_volume_visits {
            self.dirty_volume_ids.extend(self.state.list_upload_volume_ids(operator_id));
            self.state.start_sweep(*operator_id);
        } else {
            self.dirty_volume_ids.extend(self.state.list_copy_volume_ids(operator_id));
        }
    }

    /// Marks the due volumes dirty, and returns the visits that remain for sweeps.
    pub(super) fn mark_due_volumes_dirty(&mut self) -> usize {
        let limit = if self.state.rules().defers_volume_visits { self.compute_visit_limit() } else { usize::MAX };
        let [upload_ids, other_ids] =
            self.state.take_due_volume_ids(if self.state.count_sweeps() > 0 { limit / 2 } else { limit });
        self.dirty_volume_ids.extend(upload_ids.iter().chain(&other_ids));
        limit - other_ids.len()
    }

    /// Takes the next volume to reconcile. Sweeps advance when none is dirty, since reconciling one can start a sweep.
    pub(super) fn take_dirty_volume_id(&mut self, remaining_visit_count: &mut usize) -> Option<VolumeId> {
        if self.dirty_volume_ids.is_empty() {
            let volume_ids = self.state.take_swept_volume_ids(*remaining_visit_count);
            *remaining_visit_count -= volume_ids.len();
            self.dirty_volume_ids.extend(volume_ids);
        }
        self.dirty_volume_ids.pop_first()
    }
}
