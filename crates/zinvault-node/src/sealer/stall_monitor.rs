//! Notices that no block becomes final, and then lists the interim copies that fall to this operator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinvault_consensus::ChainView;
use zinvault_holder::interim::{get_stall_timeout_ms, plan_interim_tasks};
use zinvault_holder::sealing::CopyTask;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::state::State;

use super::Sealer;
use crate::metrics::Gauge;

pub(super) struct StallMonitor {
    sealer: Arc<Sealer>,
    finalized_height: Height,
    finalization_time: Instant,
    /// When the other operators were last dialed since `finalization_time`.
    probe_time: Option<Instant>,
    /// What the jobs that finished since `finalization_time` have covered.
    finished_prefixes: BTreeMap<VolumeId, VolumePrefix>,
    interim_copy_count: Gauge,
}

impl StallMonitor {
    pub fn new(sealer: Arc<Sealer>) -> Self {
        let metrics = &sealer.context.metrics;
        Self {
            finalized_height: 0,
            finalization_time: Instant::now(),
            probe_time: None,
            finished_prefixes: BTreeMap::new(),
            interim_copy_count: metrics.register_gauge("interim_copies", "Copies sealed during the current stall"),
            sealer,
        }
    }

    /// Returns whether the last final block of `view` has been the last one for the stall timeout.
    pub fn detect_stall(&mut self, view: &ChainView) -> bool {
        if view.finalized.block.height != self.finalized_height {
            (self.finalized_height, self.finalization_time) = (view.finalized.block.height, Instant::now());
            self.probe_time = None;
            self.finished_prefixes.clear();
            self.interim_copy_count.set(0);
        }
        self.finalization_time.elapsed() >= Duration::from_millis(get_stall_timeout_ms(self.sealer.parameters()))
    }

    pub fn record_finished_task(&mut self, task: &CopyTask) {
        self.finished_prefixes.insert(task.volume_id, task.target);
    }

    /// Returns the unfinished interim tasks once per time unit. The first call of a stall only dials operators.
    pub fn poll_interim_tasks(&mut self, state: &State) -> Option<Vec<CopyTask>> {
        if self.probe_time.is_some_and(|time| time.elapsed() < self.sealer.context.time_unit()) {
            return None;
        }
        let own_id = &self.sealer.operator_id;
        let other_ids = state.list_operators().map(|operator| operator.id).filter(|id| id != own_id);
        let reachable_ids: BTreeSet<_> = other_ids.filter(|id| self.sealer.probe_operator(state, id)).collect();
        self.probe_time.replace(Instant::now())?;
        let (finished_tasks, new_tasks): (Vec<_>, Vec<_>) =
            plan_interim_tasks(state, own_id, |id| reachable_ids.contains(id))
                .into_iter()
                .partition(|task| self.finished_prefixes.get(&task.volume_id) == Some(&task.target));
        self.interim_copy_count.set(finished_tasks.len() as i64);
        Some(new_tasks)
    }
}
