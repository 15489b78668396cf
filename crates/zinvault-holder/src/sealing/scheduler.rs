//! Decides which sealing tasks run, and when a failed one runs again.

use std::collections::BTreeMap;

use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::transition::MAX_CONCURRENT_REPAIRS;

use super::plan::is_redundant_repair;
use super::{SealingTask, TaskKind, plan_sealing_tasks};
use crate::Action;
use crate::context::Context;

/// The first delay before a failed task runs again, as a divisor of the time unit.
const BACKOFF_DIVISOR: u64 = 10;
/// That delay doubles up to this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// A redundant repair starts only while fewer repairs than this run. See `journal/repair-windows.md`.
const REDUNDANT_REPAIR_SLOTS: usize = 2;

struct RunningTask {
    task: SealingTask,
    is_of_current_round: bool,
    /// Whether the task may decode a volume whose holders do not serve it.
    is_decoding_retry: bool,
    is_cancelled: bool,
}

struct Backoff {
    failure_count: u32,
    retry_ms: u64,
}

/// Runs at most one task per volume.
#[derive(Default)]
pub(super) struct Scheduler {
    /// The round's tasks that have not started, the most urgent first.
    waiting_tasks: Vec<SealingTask>,
    running_tasks: BTreeMap<VolumeId, RunningTask>,
    backoffs: BTreeMap<VolumeId, Backoff>,
    /// The targets that are sealed but not recorded. Their tasks only look the version up, and need no repair slot.
    finished_targets: BTreeMap<VolumeId, VolumePrefix>,
}

impl Scheduler {
    pub fn is_running(&self, volume_id: VolumeId) -> bool {
        self.running_tasks.contains_key(&volume_id)
    }

    pub fn list_new_upload_volumes(&self) -> impl Iterator<Item = VolumeId> {
        let is_new_upload = |it: &&RunningTask| it.is_of_current_round && it.task.kind == TaskKind::Upload;
        self.running_tasks.values().filter(is_new_upload).map(|running| running.task.volume_id)
    }

    /// Returns whether `task` is a repair, and neither a background copy nor the lookup of a finished version.
    fn is_foreground_repair(&self, task: &SealingTask) -> bool {
        task.kind.is_repair()
            && !task.kind.is_background()
            && self.finished_targets.get(&task.volume_id) != Some(&task.target)
    }

    fn list_foreground_repairs(&self) -> impl Iterator<Item = &SealingTask> {
        self.running_tasks.values().map(|running| &running.task).filter(|task| self.is_foreground_repair(task))
    }

    /// Replaces the waiting tasks by those of the tip, and cancels the running ones that left the chain.
    ///
    /// While a repair runs, background copies are cancelled too, and later resume from their last commit.
    pub fn start_round(&mut self, context: &mut Context) {
        self.waiting_tasks = plan_sealing_tasks(context.tip(), &context.operator_id);
        let has_task = |volume_id: VolumeId| self.waiting_tasks.iter().any(|task| task.volume_id == volume_id);
        self.backoffs.retain(|volume_id, _| has_task(*volume_id));
        self.finished_targets.retain(|volume_id, _| has_task(*volume_id));
        let is_repairing = self.list_foreground_repairs().next().is_some();
        for (&volume_id, running) in &mut self.running_tasks {
            running.is_of_current_round = false;
            context.push_action(Action::RetainVersions { volume_id, tip_height: context.tip().height() });
            let target = &running.task.target;
            let is_on_chain = (context.tip().get_volume(volume_id))
                .is_some_and(|volume| volume.has_prefix(target) || target.deal_count < volume.saved_prefix.deal_count);
            let is_preempted = is_repairing && running.task.kind.is_background();
            if !running.is_cancelled && (is_preempted || !is_on_chain || !has_task(volume_id)) {
                running.is_cancelled = true;
                context.push_action(Action::CancelSealing { volume_id });
            }
        }
    }

    /// Replaces the waiting tasks that the ledger does not assign.
    pub fn replace_interim_tasks(&mut self, context: &Context, mut new_tasks: Vec<SealingTask>) {
        self.waiting_tasks.retain(|task| {
            context.tip().get_volume(task.volume_id).is_some_and(|it| it.needs_sealing_by(&context.operator_id))
        });
        new_tasks.retain(|task| !self.is_running(task.volume_id));
        self.waiting_tasks.append(&mut new_tasks);
        self.waiting_tasks.sort_by_key(|task| task.kind);
    }

    pub fn advance(&mut self, context: &mut Context) {
        let mut foreground_count = self.list_foreground_repairs().count();
        let mut retry_count =
            self.list_foreground_repairs().filter(|task| self.backoffs.contains_key(&task.volume_id)).count();
        // Decoding reads a whole parity group, so one such retry runs at a time, and only after the other repairs.
        let mut may_decode = foreground_count == retry_count
            && !self.running_tasks.values().any(|running| running.is_decoding_retry)
            && !(self.waiting_tasks.iter())
                .any(|task| self.is_foreground_repair(task) && !self.backoffs.contains_key(&task.volume_id));
        let Self { waiting_tasks, running_tasks, backoffs, finished_targets } = self;
        let mut background_count = running_tasks.values().filter(|running| running.task.kind.is_background()).count();
        waiting_tasks.retain(|task| {
            let (volume_id, is_repair) = (task.volume_id, task.kind.is_repair());
            let backoff = backoffs.get(&volume_id);
            let has_slot = || {
                if task.kind.is_background() {
                    return foreground_count == 0 && background_count < MAX_CONCURRENT_REPAIRS;
                }
                let volume = context.tip().get_volume(volume_id);
                let is_redundant = volume.is_some_and(|volume| is_redundant_repair(volume, &context.operator_id));
                let slot_count = if is_redundant { REDUNDANT_REPAIR_SLOTS } else { MAX_CONCURRENT_REPAIRS };
                // A volume whose holders are all gone fails again and again, and must not occupy every slot.
                foreground_count < slot_count && (backoff.is_none() || retry_count < MAX_CONCURRENT_REPAIRS / 2)
            };
            let needs_slot = is_repair && finished_targets.get(&volume_id) != Some(&task.target);
            if (needs_slot && (!has_slot() || context.free_disk_bytes == 0))
                || running_tasks.contains_key(&volume_id)
                || backoff.is_some_and(|backoff| !context.is_due(backoff.retry_ms))
            {
                return true;
            }
            let is_foreground = needs_slot && !task.kind.is_background();
            foreground_count = foreground_count.saturating_add(is_foreground.into());
            background_count = background_count.saturating_add(task.kind.is_background().into());
            retry_count = retry_count.saturating_add((is_foreground && backoff.is_some()).into());
            let is_due_for_retry = backoff.is_some_and(|backoff| backoff.failure_count % 2 == 1);
            let would_decode = is_due_for_retry
                && (context.tip().get_volume(volume_id))
                    .is_some_and(|volume| is_repair && volume.parity.coverage.is_some() && !volume.needs_decoding());
            let is_decoding_retry = would_decode && std::mem::take(&mut may_decode);
            let is_retry = is_due_for_retry && (!would_decode || is_decoding_retry);
            context.push_action(Action::RetainVersions { volume_id, tip_height: context.tip().height() });
            context.push_action(Action::StartSealing { task: task.clone(), view: context.view.clone(), is_retry });
            let running =
                RunningTask { task: task.clone(), is_of_current_round: true, is_decoding_retry, is_cancelled: false };
            running_tasks.insert(volume_id, running);
            false
        });
    }

    /// Returns the task if it has reached its target.
    pub fn handle_result(
        &mut self,
        context: &Context,
        volume_id: VolumeId,
        result: Result<(), String>,
    ) -> Option<SealingTask> {
        let RunningTask { task, .. } = self.running_tasks.remove(&volume_id).filter(|it| !it.is_cancelled)?;
        let previous_failure_count = self.backoffs.remove(&volume_id).map_or(0, |backoff| backoff.failure_count);
        let Err(error) = result else {
            self.finished_targets.insert(volume_id, task.target);
            return Some(task);
        };

        self.finished_targets.remove(&volume_id);
        let failure_count = previous_failure_count.saturating_add(1);
        if failure_count.is_power_of_two() {
            tracing::warn!(volume_id, failure_count, "cannot extend the replica: {error}");
        }
        let factor = 2u64.pow(previous_failure_count.min(MAX_BACKOFF_DOUBLINGS));
        let retry_ms = context.add_delay((context.time_unit_ms() / BACKOFF_DIVISOR).saturating_mul(factor));
        self.backoffs.insert(volume_id, Backoff { failure_count, retry_ms });
        if !self.waiting_tasks.iter().any(|waiting| waiting.volume_id == volume_id) {
            self.waiting_tasks.push(task);
        }
        None
    }
}
