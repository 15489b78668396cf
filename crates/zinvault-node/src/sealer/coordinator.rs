//! Starts the jobs that each tip calls for, and has their results signed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::sync::CancellationToken;
use zinvault_consensus::ChainView;
use zinvault_holder::sealing::{CopyKind, CopyTask, MAX_CONCURRENT_REPAIRS, RateEstimator, plan_copy_tasks};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;
use zinvault_store::replica::StoredVersion;

use super::copy_job::{CopyJob, Progress};
use super::round::Round;
use super::stall_monitor::StallMonitor;
use super::{Sealer, refresh};
use crate::metrics::{Gauge, Histogram};
use crate::run_blocking;

/// How often in a sealing window finished copies are signed while other jobs still run.
const TICKS_PER_WINDOW: u32 = 6;
/// A job waits while this many of its reports are unread.
const PROGRESS_QUEUE_LENGTH: usize = 64;
/// The delay before a failed job runs again doubles from one tick up to this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;

enum JobResult {
    Copy { volume_id: VolumeId, result: anyhow::Result<u64> },
    RefreshWindow { challenge: Hash, result: anyhow::Result<()> },
    RefreshCopy { volume_id: VolumeId, result: anyhow::Result<Arc<StoredVersion>> },
}

struct RunningJob {
    task: CopyTask,
    start_time: Instant,
    cancellation: CancellationToken,
}

struct Backoff {
    failure_count: u32,
    retry_time: Instant,
}

struct Coordinator {
    sealer: Arc<Sealer>,
    round: Round,
    jobs: JoinSet<JobResult>,
    progress_sender: mpsc::Sender<Progress>,
    /// The round's tasks that no job has started, the most urgent first.
    waiting_tasks: Vec<CopyTask>,
    running_jobs: BTreeMap<VolumeId, RunningJob>,
    backoffs: BTreeMap<VolumeId, Backoff>,
    /// The latest durable version of each volume that has work in this round.
    copies: BTreeMap<VolumeId, Progress>,
    needs_refresh_window: bool,
    /// The refresh copies that are being finished (`None`), or that wait for their record to become final.
    refresh_copies: BTreeMap<VolumeId, Option<Progress>>,
    stall_monitor: StallMonitor,
    rate_estimator: RateEstimator,
    /// The upload bytes sealed in this round, and the longest time that one volume took.
    upload_sample: (u64, Duration),
    backlog_bytes: Gauge,
    sealing_seconds: Histogram,
}

pub(super) async fn run_coordinator(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    let mut views = sealer.context.chain.subscribe();
    let (progress_sender, mut progress_receiver) = mpsc::channel(PROGRESS_QUEUE_LENGTH);
    let mut ticks = tokio::time::interval(sealer.get_sealing_window() / TICKS_PER_WINDOW);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut coordinator = Coordinator::new(sealer, progress_sender);
    let mut has_started_round = false;
    loop {
        let mut should_sign = false;
        tokio::select! {
            Some(progress) = progress_receiver.recv() => coordinator.record_progress(progress),
            Some(result) = coordinator.jobs.join_next() => should_sign = coordinator.handle_result(result?),
            result = views.changed() => if result.is_err() { return Ok(()) },
            _ = ticks.tick() => should_sign = true,
        }
        // A job's last report precedes its result.
        while let Ok(progress) = progress_receiver.try_recv() {
            coordinator.record_progress(progress);
        }
        let view = views.borrow_and_update().clone();
        // A node that restarts during a stall may find too few peers to become synced.
        let is_stalled = coordinator.stall_monitor.detect_stall(&view);
        if !view.is_synced() && !is_stalled {
            continue;
        }
        if !has_started_round || !coordinator.round.is_current(&view) {
            has_started_round = true;
            coordinator.start_round(view);
            ticks.reset();
        } else if should_sign {
            coordinator.sign_records();
        }
        if is_stalled {
            coordinator.add_interim_tasks();
        }
        coordinator.start_copy_jobs();
    }
}

impl Coordinator {
    fn new(sealer: Arc<Sealer>, progress_sender: mpsc::Sender<Progress>) -> Self {
        let metrics = &sealer.context.metrics;
        Self {
            round: Round::new(&sealer, sealer.context.chain.get_view()),
            jobs: JoinSet::new(),
            progress_sender,
            waiting_tasks: Vec::new(),
            running_jobs: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            copies: BTreeMap::new(),
            needs_refresh_window: false,
            refresh_copies: BTreeMap::new(),
            stall_monitor: StallMonitor::new(sealer.clone()),
            rate_estimator: RateEstimator::new(sealer.parameters()),
            upload_sample: (0, Duration::ZERO),
            backlog_bytes: metrics.register_gauge("sealing_backlog_bytes", "Assigned bytes without a seal record"),
            sealing_seconds: metrics.register_histogram("sealing_seconds", "Time to seal one block's part of a volume"),
            sealer,
        }
    }

    fn start_round(&mut self, view: Arc<ChainView>) {
        let previous = std::mem::replace(&mut self.round, Round::new(&self.sealer, view.clone()));
        let (state, operator_id) = (&view.tip.state, self.sealer.operator_id);
        self.needs_refresh_window = true;
        self.start_refresh_window();
        self.waiting_tasks = plan_copy_tasks(state, &operator_id);
        let has_task = |volume_id: &VolumeId| self.waiting_tasks.iter().any(|task| task.volume_id == *volume_id);
        self.backoffs.retain(|volume_id, _| has_task(volume_id));
        // A finished copy is looked up again in each round, since healing may have retired it.
        self.copies.retain(|volume_id, _| self.running_jobs.contains_key(volume_id));
        for (volume_id, job) in &self.running_jobs {
            self.sealer.mark_active(*volume_id, state.height());
            let is_on_chain = state.get_volume(*volume_id).is_some_and(|volume| {
                volume.has_prefix(&job.task.target) || job.task.target.deal_count < volume.saved_prefix.deal_count
            });
            if !is_on_chain || !has_task(volume_id) {
                job.cancellation.cancel();
            }
        }
        self.update_refresh_copies(&previous.view);
        if let Some(operator) = state.get_operator(&operator_id) {
            let (sealed_bytes, duration) = std::mem::take(&mut self.upload_sample);
            let declared_rate = operator.profile.sealing_rate;
            let rate_limit = self.rate_estimator.record_block(sealed_bytes, duration.as_millis() as u64, declared_rate);
            self.sealer.context.sealing.rate_limit.store(rate_limit, Ordering::Relaxed);
            self.backlog_bytes.set(operator.usage.backlog_bytes as i64);
        }
    }

    fn record_progress(&mut self, progress: Progress) {
        self.copies.insert(progress.version.volume_id(), progress);
    }

    fn sign_records(&mut self) {
        self.round.sign_records(&self.sealer, self.copies.values().chain(self.refresh_copies.values().flatten()));
        // The window's volume may have been sealed or healed since its last attempt.
        self.start_refresh_window();
    }

    fn start_refresh_window(&mut self) {
        if std::mem::take(&mut self.needs_refresh_window) {
            let (sealer, view) = (self.sealer.clone(), self.round.view.clone());
            let seal_window = move || JobResult::RefreshWindow {
                challenge: view.challenge,
                result: refresh::seal_window(&sealer, &view),
            };
            self.jobs.spawn(run_blocking(seal_window));
        }
    }

    /// Finishes the refresh job that ended after `previous_view`, and forgets the copies whose record is final.
    fn update_refresh_copies(&mut self, previous_view: &ChainView) {
        let (view, operator_id) = (&self.round.view, &self.sealer.operator_id);
        let (tip, finalized) = (&view.tip.state, &view.finalized.state);
        let find_recorded =
            |state: &State, volume_id| Some(state.get_volume(volume_id)?.find_replica(operator_id)?.version);
        if let Some(job) = previous_view.tip.state.get_operator(operator_id).and_then(|operator| operator.refresh)
            && job.is_finished(tip)
            && !self.refresh_copies.contains_key(&job.volume_id)
            && let Some(recorded) = find_recorded(tip, job.volume_id)
        {
            let volume_id = job.volume_id;
            let finish_copy = refresh::finish_copy(self.sealer.clone(), volume_id, recorded, view.challenge);
            self.jobs.spawn(async move { JobResult::RefreshCopy { volume_id, result: finish_copy.await } });
            self.refresh_copies.insert(volume_id, None);
        }
        self.refresh_copies.retain(|&volume_id, copy| {
            self.sealer.mark_active(volume_id, tip.height());
            copy.as_ref().is_none_or(|Progress { version, .. }| {
                find_recorded(tip, volume_id)
                    .is_some_and(|recorded| recorded.sealed_chunk_count == version.chunk_count())
                    && find_recorded(finalized, volume_id)
                        .is_none_or(|recorded| recorded.replica_root != version.root())
            })
        });
    }

    fn add_interim_tasks(&mut self) {
        let state = &self.round.view.tip.state;
        let Some(mut new_tasks) = self.stall_monitor.poll_interim_tasks(state) else { return };
        let is_assigned = |task: &CopyTask| {
            state.get_volume(task.volume_id).is_some_and(|volume| volume.needs_sealing_by(&self.sealer.operator_id))
        };
        self.waiting_tasks.retain(is_assigned);
        new_tasks.retain(|task| !self.running_jobs.contains_key(&task.volume_id));
        self.waiting_tasks.append(&mut new_tasks);
        self.waiting_tasks.sort_by_key(|task| task.kind);
    }

    fn start_copy_jobs(&mut self) {
        for task in std::mem::take(&mut self.waiting_tasks) {
            if !self.can_start_job(&task) {
                self.waiting_tasks.push(task);
                continue;
            }
            let (volume_id, cancellation) = (task.volume_id, CancellationToken::new());
            self.sealer.mark_active(volume_id, self.round.view.tip.block.height);
            let job = CopyJob {
                sealer: self.sealer.clone(),
                view: self.round.view.clone(),
                task: task.clone(),
                is_retry: self.backoffs.get(&volume_id).is_some_and(|backoff| backoff.failure_count % 2 == 1),
                cancellation: cancellation.clone(),
                progress_sender: self.progress_sender.clone(),
            };
            self.jobs.spawn(async move { JobResult::Copy { volume_id, result: job.run().await } });
            self.running_jobs.insert(volume_id, RunningJob { task, start_time: Instant::now(), cancellation });
        }
    }

    fn can_start_job(&self, task: &CopyTask) -> bool {
        let is_backed_off =
            self.backoffs.get(&task.volume_id).is_some_and(|backoff| Instant::now() < backoff.retry_time);
        let has_repair_capacity = || {
            let repair_count = self.running_jobs.values().filter(|job| job.task.kind != CopyKind::Upload).count();
            // A volume whose holders are all gone fails again and again, and must not occupy every slot.
            let limit = MAX_CONCURRENT_REPAIRS >> usize::from(self.backoffs.contains_key(&task.volume_id));
            repair_count < limit && self.sealer.context.sealing.get_free_disk_bytes() > 0
        };
        !self.running_jobs.contains_key(&task.volume_id)
            && !is_backed_off
            && (task.kind == CopyKind::Upload || has_repair_capacity())
    }

    /// Returns whether the job was the last upload job of the round.
    fn handle_result(&mut self, result: JobResult) -> bool {
        match result {
            JobResult::Copy { volume_id, result } => return self.handle_copy_result(volume_id, result),
            JobResult::RefreshWindow { challenge, result: Err(error) } => {
                tracing::debug!("cannot seal the refresh window: {error:#}");
                self.needs_refresh_window |= challenge == self.round.view.challenge;
            }
            JobResult::RefreshWindow { result: Ok(()), .. } => {}
            JobResult::RefreshCopy { volume_id, result: Ok(version) } => {
                self.refresh_copies.insert(volume_id, Some(Progress { version, ticket: None }));
            }
            JobResult::RefreshCopy { volume_id, result: Err(error) } => {
                tracing::warn!(volume_id, "cannot finish the refresh copy: {error:#}");
                self.refresh_copies.remove(&volume_id);
            }
        }
        false
    }

    fn handle_copy_result(&mut self, volume_id: VolumeId, result: anyhow::Result<u64>) -> bool {
        let Some(RunningJob { task, start_time, cancellation }) = self.running_jobs.remove(&volume_id) else {
            return false;
        };
        let is_upload = task.kind == CopyKind::Upload;
        match result {
            _ if cancellation.is_cancelled() => {}
            Ok(upload_bytes) => {
                self.backoffs.remove(&volume_id);
                self.stall_monitor.record_finished_task(&task);
                if upload_bytes > 0 {
                    let (sealed_bytes, duration) = self.upload_sample;
                    self.upload_sample = (sealed_bytes + upload_bytes, duration.max(start_time.elapsed()));
                    self.sealing_seconds.observe(start_time.elapsed().as_secs_f64());
                }
            }
            Err(error) => {
                let failure_count = self.backoffs.get(&volume_id).map_or(0, |backoff| backoff.failure_count) + 1;
                if failure_count.is_power_of_two() {
                    tracing::warn!(volume_id, failure_count, "cannot extend the copy: {error:#}");
                }
                let tick_count = 1 << (failure_count - 1).min(MAX_BACKOFF_DOUBLINGS);
                let retry_time = Instant::now() + self.sealer.get_sealing_window() / TICKS_PER_WINDOW * tick_count;
                self.backoffs.insert(volume_id, Backoff { failure_count, retry_time });
                if !self.waiting_tasks.iter().any(|waiting| waiting.volume_id == volume_id) {
                    self.waiting_tasks.push(task);
                }
            }
        }
        let mut open_tasks = self.running_jobs.values().map(|job| &job.task).chain(&self.waiting_tasks);
        is_upload && open_tasks.all(|task| task.kind != CopyKind::Upload)
    }
}
