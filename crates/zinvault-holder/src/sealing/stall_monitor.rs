//! Notices that no block becomes final, and then lists the interim copies that fall to this operator.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};

use super::SealingTask;
use crate::Action;
use crate::context::Context;
use crate::interim::{InterimPlanner, get_stall_timeout_ms};

/// What has happened since the last final block arrived.
pub(crate) struct StallMonitor {
    finalized_height: Height,
    stall_time_ms: u64,
    next_probe_ms: u64,
    /// The first probe of a stall only dials the other operators.
    has_dialed: bool,
    planner: InterimPlanner,
    /// The targets of the finished tasks.
    finished_prefixes: BTreeMap<VolumeId, VolumePrefix>,
    /// The number of finished interim tasks.
    pub finished_count: usize,
}

impl StallMonitor {
    pub(super) fn new(context: &Context) -> Self {
        Self {
            finalized_height: context.view.finalized.block.height,
            stall_time_ms: context.add_delay(get_stall_timeout_ms(context.parameters())),
            next_probe_ms: 0,
            has_dialed: false,
            planner: InterimPlanner::default(),
            finished_prefixes: BTreeMap::new(),
            finished_count: 0,
        }
    }

    /// Returns whether the ledger is stalled, and then probes the other operators once per time unit.
    pub(super) fn detect_stall(&mut self, context: &mut Context) -> bool {
        if context.view.finalized.block.height != self.finalized_height {
            *self = Self::new(context);
        }
        let is_stalled = context.is_due(self.stall_time_ms);
        if is_stalled && context.is_due(self.next_probe_ms) {
            self.next_probe_ms = context.schedule_after(context.time_unit_ms());
            context.push_action(Action::ProbeOperators);
        }
        is_stalled
    }

    pub(super) fn record_finished_task(&mut self, task: &SealingTask) {
        self.finished_prefixes.insert(task.volume_id, task.target);
    }

    /// Returns the interim tasks that are left, unless the stall has ended or the probe was its first.
    pub(super) fn plan_unfinished_tasks(
        &mut self,
        context: &Context,
        reachable_ids: &BTreeSet<OperatorId>,
    ) -> Option<Vec<SealingTask>> {
        if context.now_ms < self.stall_time_ms || !std::mem::replace(&mut self.has_dialed, true) {
            return None;
        }
        let mut tasks = self.planner.plan_tasks(context.tip(), &context.operator_id, |id| reachable_ids.contains(id));
        let is_finished = |task: &mut SealingTask| self.finished_prefixes.get(&task.volume_id) == Some(&task.target);
        self.finished_count = tasks.extract_if(.., is_finished).count();
        Some(tasks)
    }
}
