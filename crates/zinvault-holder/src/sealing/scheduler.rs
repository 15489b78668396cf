//! Decides which sealing tasks run, and when a failed one runs again.

use std::collections::BTreeMap;

use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::transition::MAX_CONCURRENT_REPAIRS;

use super::decoding::{find_decodable_volume, rank_decoding};
use super::repair_progress::RepairProgress;
use super::{SealingTask, TaskKind, plan_sealing_tasks};
use crate::Action;
use crate::context::Context;

/// The first delay before a failed task runs again, as a divisor of the time unit.
const BACKOFF_DIVISOR: u64 = 10;
/// That delay doubles up to this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// A redundant repair starts only while fewer repairs than this run, and no needed one. See `journal/decisions/repair-windows.md`.
const REDUNDANT_REPAIR_SLOTS: usize = 2;

struct RunningTask {
    task: SealingTask,
    is_of_current_round: bool,
    /// Whether the task may decode a volume whose holders do not serve it.
    is_decoding_retry: bool,
    is_cancelled: bool,
}

#[derive(Default)]
struct Backoff {
    failure_count: u32,
    /// The failures of decoding retries, by which the volumes take turns.
    decoding_failure_count: u32,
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
    progress: RepairProgress,
}

impl Scheduler {
    pub fn is_running(&self, volume_id: VolumeId) -> bool {
        self.running_tasks.contains_key(&volume_id)
    }

    pub fn find_decoding_volume_id(&self) -> Option<VolumeId> {
        self.running_tasks.values().find(|running| running.is_decoding_retry).map(|running| running.task.volume_id)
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

    fn list_foreground_repairs(&self) -> impl Iterator<Item = &RunningTask> {
        self.running_tasks.values().filter(|running| self.is_foreground_repair(&running.task))
    }

    fn is_repairing(&self) -> bool {
        self.list_foreground_repairs().next().is_some()
    }

    /// Returns whether a repair runs that is not redundant, and that no failure has shown to lack a source.
    fn runs_needed_repair(&self, context: &Context) -> bool {
        let mut volume_ids = self.list_foreground_repairs().map(|running| running.task.volume_id);
        volume_ids.any(|id| !self.backoffs.contains_key(&id) && !self.progress.is_redundant(context, id))
    }

    /// Finds the failed repair that should decode its volume next, and whether another replacement seems to do that.
    ///
    /// That one's progress may be false, so such a volume is only last in the order, and waits for the needed repairs.
    fn find_next_decoding(&self, context: &Context) -> Option<(VolumeId, bool)> {
        let tasks = self.waiting_tasks.iter().chain(self.running_tasks.values().map(|running| &running.task));
        let rank_task = |task: &SealingTask| {
            let failure_count = self.backoffs.get(&task.volume_id)?.decoding_failure_count;
            let volume = find_decodable_volume(context, task)?;
            let is_speculative = self.progress.is_decoded_by_other(context, volume);
            if is_speculative
                && (self.progress.is_repaired_by_others(context, volume)
                    || self.progress.has_faster_leader(context, volume)
                    || self.runs_needed_repair(context))
            {
                return None;
            }
            let rank = rank_decoding(volume, &context.operator_id);
            Some((failure_count, task.kind.is_background(), is_speculative, rank, volume.id))
        };
        let startable_tasks = tasks.filter(|task| !(task.kind.is_background() && self.is_repairing()));
        startable_tasks
            .filter_map(rank_task)
            .min()
            .map(|(.., is_speculative, _, volume_id)| (volume_id, is_speculative))
    }

    /// Selects the failed repair whose retry may decode its volume. That reads a whole parity group, so one runs at a time.
    fn select_decoding_retry(&self, context: &Context) -> Option<VolumeId> {
        if self.find_decoding_volume_id().is_some() {
            return None;
        }
        self.find_next_decoding(context).map(|(volume_id, _)| volume_id)
    }

    /// Replaces the waiting tasks by those of the tip, and cancels the running ones that left the chain.
    ///
    /// While a repair runs, background copies are cancelled too, and later resume from their last commit. Redundant
    /// repairs yield to the others in the same way.
    pub fn start_round(&mut self, context: &mut Context) {
        self.waiting_tasks = plan_sealing_tasks(context.tip(), &context.operator_id);
        let decoding_id = self.find_decoding_volume_id();
        self.progress.handle_tip(context, &self.waiting_tasks, decoding_id);
        self.waiting_tasks.sort_by_cached_key(|task| self.progress.is_redundant(context, task.volume_id));
        let has_task = |volume_id: VolumeId| self.waiting_tasks.iter().any(|task| task.volume_id == volume_id);
        self.backoffs.retain(|volume_id, _| has_task(*volume_id));
        self.finished_targets.retain(|volume_id, _| has_task(*volume_id));
        let (is_repairing, runs_needed_repair) = (self.is_repairing(), self.runs_needed_repair(context));
        let has_needed_work =
            runs_needed_repair || self.find_next_decoding(context).is_some_and(|(_, is_speculative)| !is_speculative);
        for (&volume_id, running) in &mut self.running_tasks {
            running.is_of_current_round = false;
            context.push_action(Action::RetainVersions { volume_id, tip_height: context.tip().height() });
            let target = &running.task.target;
            let is_on_chain = (context.tip().get_volume(volume_id))
                .is_some_and(|volume| volume.has_prefix(target) || target.deal_count < volume.saved_prefix.deal_count);
            let is_preempted = if running.task.kind.is_background() {
                is_repairing
            } else if running.is_decoding_retry {
                context.tip().get_volume(volume_id).is_some_and(|volume| {
                    self.progress.is_repaired_by_others(context, volume)
                        || self.progress.has_faster_leader(context, volume)
                        || has_needed_work && self.progress.is_decoded_by_other(context, volume)
                })
            } else {
                runs_needed_repair && running.task.kind.is_repair() && self.progress.is_redundant(context, volume_id)
            };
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
        // The link limits a decoding retry and not the sealing rate, so it takes no slot.
        let copying_repairs = || self.list_foreground_repairs().filter(|running| !running.is_decoding_retry);
        let mut foreground_count = copying_repairs().count();
        let mut retry_count = copying_repairs().filter(|it| self.backoffs.contains_key(&it.task.volume_id)).count();
        let (decoding_id, is_repairing) = (self.select_decoding_retry(context), self.is_repairing());
        let mut runs_needed_repair = self.runs_needed_repair(context);
        let Self { waiting_tasks, running_tasks, backoffs, finished_targets, progress } = self;
        let mut background_count = running_tasks.values().filter(|running| running.task.kind.is_background()).count();
        waiting_tasks.retain(|task| {
            let is_redundant = progress.is_redundant(context, task.volume_id);
            let (volume_id, is_repair) = (task.volume_id, task.kind.is_repair());
            let backoff = backoffs.get(&volume_id);
            let is_decoding_retry = decoding_id == Some(volume_id);
            let has_slot = || {
                if task.kind.is_background() {
                    return !is_repairing && foreground_count == 0 && background_count < MAX_CONCURRENT_REPAIRS;
                }
                let slot_count = match (is_redundant, runs_needed_repair) {
                    (false, _) => MAX_CONCURRENT_REPAIRS,
                    (true, false) => REDUNDANT_REPAIR_SLOTS,
                    (true, true) => 0,
                };
                // A volume whose holders are all gone fails again and again, and must not occupy every slot.
                is_decoding_retry
                    || foreground_count < slot_count && (backoff.is_none() || retry_count < MAX_CONCURRENT_REPAIRS / 2)
            };
            let needs_slot = is_repair && finished_targets.get(&volume_id) != Some(&task.target);
            if (needs_slot && (!has_slot() || context.free_disk_bytes == 0))
                || running_tasks.contains_key(&volume_id)
                || backoff.is_some_and(|backoff| !context.is_due(backoff.retry_ms))
            {
                return true;
            }
            let is_foreground = needs_slot && !task.kind.is_background() && !is_decoding_retry;
            runs_needed_repair |= is_foreground && backoff.is_none() && !is_redundant;
            foreground_count = foreground_count.saturating_add(is_foreground.into());
            background_count = background_count.saturating_add(task.kind.is_background().into());
            retry_count = retry_count.saturating_add((is_foreground && backoff.is_some()).into());
            let is_due_for_retry = backoff.is_some_and(|backoff| backoff.failure_count % 2 == 1);
            let is_retry = is_decoding_retry || is_due_for_retry && find_decodable_volume(context, task).is_none();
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
        let RunningTask { task, is_decoding_retry, .. } =
            self.running_tasks.remove(&volume_id).filter(|it| !it.is_cancelled)?;
        let previous = self.backoffs.remove(&volume_id).unwrap_or_default();
        let Err(error) = result else {
            self.finished_targets.insert(volume_id, task.target);
            return Some(task);
        };

        self.finished_targets.remove(&volume_id);
        let failure_count = previous.failure_count.saturating_add(1);
        if failure_count.is_power_of_two() {
            tracing::warn!(volume_id, failure_count, "cannot extend the replica: {error}");
        }
        let factor = 2u64.pow(previous.failure_count.min(MAX_BACKOFF_DOUBLINGS));
        let retry_ms = context.add_delay((context.time_unit_ms() / BACKOFF_DIVISOR).saturating_mul(factor));
        let decoding_failure_count = previous.decoding_failure_count.saturating_add(is_decoding_retry.into());
        self.backoffs.insert(volume_id, Backoff { failure_count, decoding_failure_count, retry_ms });
        if !self.waiting_tasks.iter().any(|waiting| waiting.volume_id == volume_id) {
            self.waiting_tasks.push(task);
        }
        None
    }
}
