//! How running tasks share the sealing threads, and how often they make their progress durable.

use zinvault_ledger::state::State;

use super::{SealingTask, TaskKind, get_sealing_window_ms};

/// Each commit takes two rounds of syncs.
const MAX_COMMITS_PER_TIME_UNIT: u64 = 40;

/// A queue of the sealing threads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WorkClass {
    /// Uploads whose seal records are due in the next block.
    Upload,
    /// Uploads with a bulk file, or in a bulk volume. Under overload they must still progress fast enough not to be released.
    LargeUpload,
    /// Parity, background copies, and the missed windows of a refresh.
    Bulk,
    Repair,
}

impl WorkClass {
    /// The order in which busy queues are served. Uploads keep half of the threads during a repair.
    pub const SERVICE_CYCLE: [Self; 13] = {
        use WorkClass::{Bulk, LargeUpload, Repair, Upload};
        [
            Upload,
            Repair,
            LargeUpload,
            Upload,
            Repair,
            Upload,
            LargeUpload,
            Repair,
            Upload,
            Repair,
            LargeUpload,
            Upload,
            Bulk,
        ]
    };

    /// Finds the queue that gets a turn of this class. Large uploads inherit the turns that small ones leave, or a
    /// repair would take most of those and slow the uploads until they are released.
    pub fn find_served_class(self, has_work: impl Fn(&Self) -> bool) -> Option<Self> {
        [self].into_iter().chain((self == Self::Upload).then_some(Self::LargeUpload)).find(has_work)
    }

    /// Selects the queue of a task whose largest missing file has `max_file_bytes`.
    pub fn select(state: &State, task: &SealingTask, needs_peers: bool, max_file_bytes: u64) -> Self {
        let kind = task.kind;
        let is_bulk = state.parameters().is_bulk_file(max_file_bytes) || state.is_bulk_volume(task.volume_id);
        match (needs_peers && kind != TaskKind::Standby, is_bulk) {
            _ if kind.is_background() => Self::Bulk,
            (true, _) => Self::Repair,
            (false, true) => Self::LargeUpload,
            (false, false) => Self::Upload,
        }
    }
}

/// Returns the time between the commits of a long task. Every block can record the recent progress of an upload.
pub fn get_commit_interval_ms(state: &State, kind: TaskKind) -> u64 {
    let parameters = state.parameters();
    let period_ms = if kind.is_repair() { parameters.time_unit_ms() } else { get_sealing_window_ms(state) };
    period_ms.div_ceil(2).max(parameters.time_unit_ms() / MAX_COMMITS_PER_TIME_UNIT)
}
