//! A node's sealing threads, which its running tasks share, and the uplinks of their sources.

use zinvault_holder::Event;
use zinvault_holder::sealing::{TaskKind, WorkClass, get_commit_interval_ms};
use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};

use super::HolderInput;
use super::sealing::{SYNC_DURATION_MS, VersionTemplate};
use crate::world::{NodeIndex, StreamKind, World};

/// The bytes per millisecond at which an operator serves repairs, which is 1 Gbit/s.
const UPLINK_BYTES_PER_MS: u64 = 125_000;
/// The round trips before the first fetched byte: one for the deal entries, and one for the first segment.
const FETCH_ROUND_TRIPS: u64 = 2;
const MAX_RESPONSE_BYTES: u64 = 1 << 20;

/// Where a job can get files that its node has not staged.
pub(super) struct FetchPlan {
    pub peers: Vec<NodeIndex>,
    /// Set if the volume is decoded from its parity group when none of them serves it.
    pub decoding_peers: Option<Vec<NodeIndex>>,
}

/// How a job's files arrive.
#[derive(Clone, Copy)]
enum Supply {
    Local,
    Remote { bytes_per_ms: u64 },
}

struct Job {
    template: VersionTemplate,
    kind: TaskKind,
    class: WorkClass,
    /// `None` if the files are staged.
    fetch_plan: Option<FetchPlan>,
    supply: Supply,
    committed_chunk_count: u64,
    /// The position, in bytes, up to which the replica is sealed.
    sealed_bytes: u64,
    /// The time from which the job progresses at `bytes_per_ms`.
    rate_start_ms: u64,
    bytes_per_ms: u64,
    commit_ms: u64,
    /// Set once the job has to commit what it has and end.
    result: Option<Result<(), &'static str>>,
}

/// Between two steps, each job progresses at a constant rate.
#[derive(Default)]
pub(super) struct SealingPool {
    jobs: Vec<Job>,
    /// The time of the one step event that is not obsolete.
    step_ms: Option<u64>,
}

/// Divides `total_bytes_per_ms` by the queues' turns. As on a node, a job that waits for its files leaves the rest of its
/// share to the others.
fn divide_sealing_rate(jobs: &mut [Job], now_ms: u64, mut total_bytes_per_ms: u64) {
    let get_limit = |job: &Job| match job.supply {
        _ if now_ms < job.rate_start_ms => 0,
        Supply::Local => u64::MAX,
        Supply::Remote { bytes_per_ms } => bytes_per_ms,
    };
    let mut unlimited_jobs = Vec::from_iter(jobs);
    loop {
        let classes = Vec::from_iter(unlimited_jobs.iter().map(|job| job.class));
        let turns =
            WorkClass::SERVICE_CYCLE.iter().filter_map(|turn| turn.find_served_class(|it| classes.contains(it)));
        let turns = Vec::from_iter(turns);
        for job in &mut unlimited_jobs {
            let count_equal = |classes: &[WorkClass]| classes.iter().filter(|it| **it == job.class).count() as u64;
            let class_rate = total_bytes_per_ms * count_equal(&turns) / turns.len() as u64;
            job.bytes_per_ms = (class_rate / count_equal(&classes)).max(1);
        }
        let Some(index) = unlimited_jobs.iter().position(|job| get_limit(job) < job.bytes_per_ms) else { return };
        let job = unlimited_jobs.swap_remove(index);
        job.bytes_per_ms = get_limit(job).max(1);
        total_bytes_per_ms = total_bytes_per_ms.saturating_sub(job.bytes_per_ms);
    }
}

impl World {
    /// Starts sealing the template's target from `first_chunk` on, of which `presealed_bytes` need no more work.
    pub(super) fn add_pool_job(
        &mut self,
        index: NodeIndex,
        template: VersionTemplate,
        kind: TaskKind,
        class: WorkClass,
        (first_chunk, presealed_bytes): (u64, u64),
        fetch_plan: Option<FetchPlan>,
    ) {
        let sources = fetch_plan.as_ref().map_or(&[][..], |plan| &plan.peers);
        let link_delay_ms = sources.iter().map(|&source| self.network.get_delay_ms(index, source)).min();
        // A standby has the deal entries from the block, and asks its nearest holder for the files.
        let response_bytes = (template.target.chunk_count.saturating_sub(first_chunk) * CHUNK_BYTES)
            .min(self.config.initial_window_bytes.map_or(MAX_RESPONSE_BYTES, |_| u64::MAX));
        let nearest_source = sources.iter().min_by_key(|&&source| self.network.get_delay_ms(index, source));
        let standby_delay_ms = nearest_source.filter(|_| kind == TaskKind::Standby).and_then(|&source| {
            Some(
                self.network.get_delay_ms(index, source)
                    + self.send_bytes(source, index, StreamKind::Replica, response_bytes)?,
            )
        });
        let rate_start_ms =
            self.now_ms() + standby_delay_ms.unwrap_or(2 * FETCH_ROUND_TRIPS * link_delay_ms.unwrap_or(0));
        let job = Job {
            template,
            kind,
            class,
            fetch_plan,
            supply: Supply::Local,
            committed_chunk_count: first_chunk,
            sealed_bytes: first_chunk * CHUNK_BYTES + presealed_bytes,
            rate_start_ms,
            bytes_per_ms: 0,
            commit_ms: rate_start_ms + get_commit_interval_ms(&self.final_state, kind),
            result: None,
        };
        self.step_pool(index, |jobs| jobs.push(job));
    }

    pub(super) fn cancel_sealing(&mut self, index: NodeIndex, volume_id: VolumeId) {
        self.step_pool(index, |jobs| {
            jobs.iter_mut().filter(|job| job.template.volume_id == volume_id).for_each(|job| job.result = Some(Ok(())));
        });
    }

    pub(super) fn handle_pool_step(&mut self, index: NodeIndex) {
        let now_ms = self.now_ms();
        if self.get_holder_process(index).and_then(|it| it.pool.step_ms).is_some_and(|step_ms| step_ms <= now_ms) {
            self.step_pool(index, |_| ());
        }
    }

    /// Applies `edit_jobs`, accounts for the time since the last step, and divides the rates anew.
    fn step_pool(&mut self, index: NodeIndex, edit_jobs: impl FnOnce(&mut Vec<Job>)) {
        let Some(process) = self.get_holder_process(index) else { return };
        let SealingPool { mut jobs, step_ms: previous_step_ms } = std::mem::take(&mut process.pool);
        edit_jobs(&mut jobs);
        // A step is late only after a pause, in which nothing was sealed.
        let end_ms = self.now_ms().min(previous_step_ms.unwrap_or(u64::MAX));
        jobs.retain_mut(|job| {
            let target_bytes = job.template.target.chunk_count * CHUNK_BYTES;
            let new_bytes = end_ms.saturating_sub(job.rate_start_ms) * job.bytes_per_ms;
            job.sealed_bytes = target_bytes.min(job.sealed_bytes + new_bytes);
            job.rate_start_ms = job.rate_start_ms.max(self.now_ms());
            job.result = job.result.or((job.sealed_bytes == target_bytes).then_some(Ok(())));
            match self.reserve_supply(index, job) {
                Some(supply) => job.supply = supply,
                None => job.result = Some(Err("no reachable peer has the files")),
            }
            self.report_progress(index, job);
            job.result.is_none()
        });

        divide_sealing_rate(&mut jobs, self.now_ms(), self.nodes[index].sealing_rate / 1_000);
        let mut step_ms = None;
        for job in &jobs {
            let remaining_bytes = job.template.target.chunk_count * CHUNK_BYTES - job.sealed_bytes;
            let is_waiting = self.now_ms() < job.rate_start_ms;
            let end_ms = job.rate_start_ms + if is_waiting { 0 } else { remaining_bytes.div_ceil(job.bytes_per_ms) };
            step_ms = Some(step_ms.unwrap_or(u64::MAX).min(end_ms).min(job.commit_ms));
        }
        if let Some(step_ms) = step_ms.filter(|_| step_ms != previous_step_ms) {
            self.schedule_holder_input(index, step_ms - self.now_ms(), HolderInput::PoolStep);
        }
        let (now_ms, used_rate) = (self.now_ms(), jobs.iter().map(|job| job.bytes_per_ms).sum());
        let idle_rate = (self.nodes[index].sealing_rate / 1_000).saturating_sub(used_rate);
        let process = self.get_holder_process(index).expect("a step stops no process");
        process.presealing.count_progress(now_ms);
        (process.presealing.bytes_per_ms, process.pool) = (idle_rate, SealingPool { jobs, step_ms });
    }

    /// Returns how the job's files arrive until its next commit, or `None` if it has no source.
    fn reserve_supply(&mut self, index: NodeIndex, job: &Job) -> Option<Supply> {
        let (key, now_ms) = ((index, job.template.volume_id), self.now_ms());
        let Some(plan) = &job.fetch_plan else { return Some(Supply::Local) };
        for &source in &plan.peers {
            self.nodes[source].served_fetches.retain(|other_key, end_ms| *other_key != key && *end_ms >= now_ms);
        }
        for &decoder in plan.decoding_peers.iter().flatten().chain([&index]) {
            self.nodes[decoder].served_decodings.retain(|other_key, end_ms| *other_key != key && *end_ms >= now_ms);
        }
        let end_ms = now_ms + get_commit_interval_ms(&self.final_state, job.kind);
        if job.result.is_some() {
            return Some(Supply::Local);
        }
        let sources = plan.peers.iter().copied().filter(|&peer| self.can_fetch_from(index, peer, &job.template.target));
        let Some(source) = sources.min_by_key(|&peer| self.nodes[peer].served_fetches.len()) else {
            let bytes_per_ms = self.reserve_decoding_rate(key, plan.decoding_peers.as_ref()?, end_ms)?;
            return Some(Supply::Remote { bytes_per_ms });
        };
        let served_fetches = &mut self.nodes[source].served_fetches;
        served_fetches.insert(key, end_ms);
        Some(Supply::Remote { bytes_per_ms: UPLINK_BYTES_PER_MS / served_fetches.len() as u64 })
    }

    /// Commits the job's progress if that is due, and reports its end.
    fn report_progress(&mut self, index: NodeIndex, job: &mut Job) {
        if job.result.is_none() && self.now_ms() < job.commit_ms {
            return;
        }
        job.commit_ms = self.now_ms() + get_commit_interval_ms(&self.final_state, job.kind);
        let chunk_count = job.sealed_bytes / CHUNK_BYTES;
        let previous_count = std::mem::replace(&mut job.committed_chunk_count, chunk_count);
        if chunk_count > previous_count || chunk_count == job.template.target.chunk_count {
            let version = self.commit_version(index, &job.template, chunk_count);
            self.schedule_holder_event(index, SYNC_DURATION_MS, Event::VersionSealed(version));
        }
        if let Some(result) = job.result {
            let result = result.map_err(str::to_owned);
            let event = Event::SealingFinished { volume_id: job.template.volume_id, result };
            self.schedule_holder_event(index, SYNC_DURATION_MS, event);
        }
    }
}
