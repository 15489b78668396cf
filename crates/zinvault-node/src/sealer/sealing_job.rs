//! Runs one [`SealingTask`] as a pipeline: read or fetch, seal on the pool, append, and commit at intervals.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::Either;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use zinvault_consensus::ChainView;
use zinvault_holder::sealing::{SealingTask, TaskKind, UploadTicket, WorkClass, get_commit_interval_ms};
use zinvault_ledger::ids::CHUNK_BYTES;
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;
use zinvault_store::StoreResult;
use zinvault_store::replica::{StoredVersion, VersionWriter};

use super::Sealer;
use super::deal_entries::load_entries;
use super::maintenance::copy_saved_proofs;
use super::plaintext::release_sealed_files;
use super::pool::WorkOrder;
use super::salvage::{PlanningFailure, is_source_damaged};
use super::sealing_plan::{Base, PlannedSegment, SealingPlan, SegmentSource, plan_segments};
use super::work_unit::{SealedUnit, SegmentBuffer, WorkUnit, split_into_units};
use crate::run_blocking;
use crate::transfer::{SegmentRange, SegmentStream, VolumeSource};

/// The units of about 1 MiB that a job has outstanding for each thread. They keep the pool busy during a commit.
const UNITS_PER_THREAD: usize = 3;

/// A durable version that a job has produced.
#[derive(Clone)]
pub(crate) struct Progress {
    pub version: Arc<StoredVersion>,
    pub ticket: Option<UploadTicket>,
}

#[derive(Clone)]
pub(super) struct SealingJob {
    pub sealer: Arc<Sealer>,
    /// The tip whose state gave the task, and whose challenge is the salt.
    pub view: Arc<ChainView>,
    pub task: SealingTask,
    /// Set for every second attempt after a failure. It avoids stored chunks of other forks, and asks more peers.
    pub is_retry: bool,
    /// Makes the job commit what it has and return.
    pub cancellation: CancellationToken,
    pub progress_sender: mpsc::Sender<Progress>,
}

impl SealingJob {
    /// Runs the job, and returns the bytes that it sealed for the next block's deadline.
    pub async fn run(self) -> anyhow::Result<u64> {
        let volume = self.view.tip.state.get_volume(self.task.volume_id).context("the volume is not on the ledger")?;
        let mut source = if self.task.kind == TaskKind::Standby && !self.is_retry {
            let holder_ids = volume.order_holders_for_standby(&self.sealer.operator_id);
            VolumeSource::new(&self.sealer.context.network, &self.view.tip.state, volume.id, &holder_ids)
        } else {
            self.sealer.build_source(&self.view.tip.state, volume, self.is_retry)
        };
        if self.is_retry || volume.needs_decoding() {
            source = source.with_parity(&self.sealer.context, &self.view.tip.state, volume, true);
        }
        let result = self.extend_copy(volume, &source).await;
        if self.is_retry
            && self.task.kind.is_repair()
            && let Err(error) = &result
            && error.is::<PlanningFailure>()
        {
            self.salvage_longest_prefix(volume, &source, error).await;
        }
        result
    }

    /// Extends the copy to the task's target, or else as far as `source` allows.
    pub(super) async fn extend_copy(&self, volume: &Volume, source: &VolumeSource) -> anyhow::Result<u64> {
        let Some(plan) = self.cancellation.run_until_cancelled(self.build_plan(volume, source, !self.is_retry)).await
        else {
            return Ok(0);
        };
        let SealingPlan { base, segments } = plan.context(PlanningFailure)?;
        let needs_peers = segments.iter().any(|segment| matches!(segment.source, SegmentSource::Peers));
        let max_file_bytes = segments.iter().map(|segment| segment.entry.size).max().unwrap_or(0);
        let class = WorkClass::select(&self.view.tip.state, &self.task, needs_peers, max_file_bytes);
        let commit_interval = Duration::from_millis(get_commit_interval_ms(&self.view.tip.state, self.task.kind));
        let missing_bytes = (self.task.target.chunk_count - base.chunk_count) * CHUNK_BYTES;
        let segments: Arc<[PlannedSegment]> = segments.into();
        let result =
            self.write_units(base, &segments, commit_interval, self.seal_units(source, &segments, class).boxed()).await;
        // Only a retry has asked every source, parity included.
        if self.is_retry && self.task.kind.is_repair() && result.as_ref().is_err_and(is_source_damaged) {
            let salvage =
                async { self.salvage_segments(source, self.build_plan(volume, source, true).await?, class).await };
            self.cancellation.run_until_cancelled(salvage).await.transpose()?;
            self.report_salvage(volume.saved_prefix, None).await;
        }
        result?;
        Ok(if class == WorkClass::Upload { missing_bytes } else { 0 })
    }

    async fn build_plan(
        &self,
        volume: &Volume,
        source: &VolumeSource,
        allows_reuse: bool,
    ) -> anyhow::Result<SealingPlan> {
        let (context, volume_id) = (self.sealer.context.clone(), volume.id);
        let stored = run_blocking(move || context.replicas.get_volume(volume_id)).await?;
        let versions = stored.map(|stored| stored.versions().to_vec()).unwrap_or_default();
        let context = self.sealer.context.clone();
        // The plan reads stored entries from its base, which has no gaps.
        let bases = Vec::from_iter(versions.iter().filter(|version| !version.has_gaps()).cloned());
        let entries = load_entries(&context, &self.view, volume, &self.task.target, &bases, source).await?;
        if versions.is_empty() && self.task.kind.is_repair() {
            copy_saved_proofs(&self.sealer, &self.view, volume_id, 1, &entries.missing_entries).await;
        }
        let (task, challenge) = (self.task.clone(), self.view.challenge);
        if task.kind == TaskKind::Standby {
            let round_trip = source.find_round_trip_range().unwrap_or_default().1;
            self.sealer.wait_for_incoming_files(&entries.missing_entries, round_trip).await;
        }
        Ok(run_blocking(move || plan_segments(&context, &task, challenge, &versions, &entries, allows_reuse)).await)
    }

    /// Repairs that are not urgent run by their deadlines. With equal shares they would end together, and the threads
    /// would idle while the next ones are assigned and start. See `journal/decisions/repair-rate.md`.
    pub(super) fn get_work_order(&self) -> WorkOrder {
        let volume =
            self.view.tip.state.get_volume(self.task.volume_id).filter(|_| self.task.kind.is_ordinary_repair());
        let deadline_ms = volume.and_then(|volume| volume.find_replica(&self.sealer.operator_id)?.seal_deadline_ms);
        deadline_ms.map(|deadline_ms| (deadline_ms, self.task.volume_id)).unwrap_or_default()
    }

    /// Yields the sealed units in order. An error follows all units that precede its cause.
    fn seal_units<'a>(
        &'a self,
        source: &'a VolumeSource,
        plan: &'a Arc<[PlannedSegment]>,
        class: WorkClass,
    ) -> impl Stream<Item = anyhow::Result<SealedUnit>> + Send + 'a {
        let mut fetched_segments = source.fetch_segments(list_peer_ranges(plan));
        if self.task.kind == TaskKind::Standby && !self.is_retry {
            fetched_segments.skip_slow_start();
        }
        let start_unit = move |(mut units, mut fetched_segments): (std::vec::IntoIter<Range<usize>>, _)| async move {
            let segment_indices = units.next()?;
            let sealing = match receive_buffers(&plan[segment_indices.clone()], &mut fetched_segments).await {
                Ok(buffers) => {
                    let unit = WorkUnit { plan: plan.clone(), segment_indices, buffers };
                    Either::Left(unit.start_sealing(&self.sealer, class, self.get_work_order(), self.view.challenge))
                }
                Err(error) => {
                    units = Vec::new().into_iter();
                    Either::Right(std::future::ready(Err(error)))
                }
            };
            Some((sealing, (units, fetched_segments)))
        };
        futures::stream::unfold((split_into_units(plan).into_iter(), fetched_segments), start_unit)
            .buffered(self.sealer.pool.thread_count() * UNITS_PER_THREAD)
    }

    /// Appends `units` to `base` and reports each commit. What precedes an error is committed too.
    async fn write_units(
        &self,
        mut base: Base,
        plan: &Arc<[PlannedSegment]>,
        commit_interval: Duration,
        mut units: BoxStream<'_, anyhow::Result<SealedUnit>>,
    ) -> anyhow::Result<()> {
        let tickets = &self.task.ticket_positions;
        let mut best_leaf = self.find_stored_ticket(&base).await?;
        let mut written_count = 0;
        let mut outcome = None;
        while outcome.is_none() {
            let commit_time = Instant::now() + commit_interval;
            let mut writer = self.begin_version(&base).await?;
            while outcome.is_none() {
                let next_unit = tokio::select! {
                    biased;
                    () = self.cancellation.cancelled() => None,
                    () = tokio::time::sleep_until(commit_time), if writer.chunk_count() > base.chunk_count => break,
                    unit = units.next() => unit,
                };
                match next_unit.transpose() {
                    Ok(Some(unit)) => {
                        let unit_tickets = unit.list_leaves().filter(|(_, position)| tickets.contains(position));
                        (best_leaf, written_count) = (unit_tickets.chain(best_leaf).min(), unit.get_end_index());
                        writer = run_blocking(move || unit.write_to(&mut writer).map(|()| writer)).await?;
                    }
                    end_or_error => outcome = Some(end_or_error.map(drop)),
                }
            }
            if let Some(version) = self.commit_version(&base, writer, plan.clone(), written_count).await? {
                self.sealer.commit_progress.notify_waiters();
                let (deal_count, chunk_count) = (version.deals().deal_count(), version.chunk_count());
                let (sealer, sealed_version, previous_chunk_count) =
                    (self.sealer.clone(), version.clone(), base.chunk_count);
                base = Base { version: Some(version.clone()), deal_count, chunk_count };
                let ticket =
                    best_leaf.map(|(leaf, position)| UploadTicket { challenge: self.view.challenge, leaf, position });
                self.progress_sender.send(Progress { version, ticket }).await.ok().context("the sealer has stopped")?;
                run_blocking(move || release_sealed_files(&sealer, &sealed_version, previous_chunk_count)).await;
            }
        }
        outcome.unwrap_or(Ok(()))
    }

    /// Finds the best ticket that an earlier job, or an earlier process, has sealed under the same challenge.
    async fn find_stored_ticket(&self, base: &Base) -> StoreResult<Option<(Hash, u64)>> {
        let positions = self.task.ticket_positions.start..self.task.ticket_positions.end.min(base.chunk_count);
        let Some(version) = base.version.clone().filter(|_| !positions.is_empty()) else { return Ok(None) };
        run_blocking(move || Ok(version.read_sealed(positions.clone())?.leaves.into_iter().zip(positions).min())).await
    }

    pub(super) async fn begin_version(&self, base: &Base) -> StoreResult<VersionWriter> {
        let (context, volume_id, base) = (self.sealer.context.clone(), self.task.volume_id, base.clone());
        run_blocking(move || {
            let mut writer = context.replicas.begin_version(volume_id, base.version.as_deref())?;
            writer.truncate(base.deal_count, base.chunk_count).map(|()| writer)
        })
        .await
    }

    /// Returns the durable version with the first `written_count` segments of `plan`, or `None` without progress.
    async fn commit_version(
        &self,
        base: &Base,
        mut writer: VersionWriter,
        plan: Arc<[PlannedSegment]>,
        written_count: usize,
    ) -> StoreResult<Option<Arc<StoredVersion>>> {
        let (context, base) = (self.sealer.context.clone(), base.clone());
        run_blocking(move || {
            if writer.chunk_count() == base.chunk_count {
                // Without new chunks, only a version that a reorg has made too long needs a commit.
                let is_too_long = base.version.as_ref().is_some_and(|version| version.chunk_count() > base.chunk_count);
                if !plan.is_empty() || !is_too_long {
                    return Ok(base.version.filter(|_| plan.is_empty()));
                }
            }
            // A seal record names all deals of a block, so a partial copy needs the entries that follow it too.
            for segment in &plan[written_count..] {
                if segment.deal_index == writer.deal_count() {
                    let Ok(Some(outboard)) = segment.read_local_outboard(&context) else { break };
                    writer.push_deal(segment.entry, &outboard)?;
                }
            }
            writer.commit().map(Some)
        })
        .await
    }
}

pub(super) fn list_peer_ranges(plan: &[PlannedSegment]) -> Vec<SegmentRange> {
    let is_from_peers = |segment: &PlannedSegment| matches!(segment.source, SegmentSource::Peers);
    plan.chunk_by(|left, right| left.deal_index == right.deal_index && is_from_peers(left) == is_from_peers(right))
        .filter(|run| is_from_peers(&run[0]))
        .map(|run| {
            let PlannedSegment { deal_index, entry, segment_index, .. } = run[0];
            let segments = segment_index..segment_index + run.len() as u64;
            SegmentRange { deal_index, entry, segments, needs_outboard: segment_index == 0 }
        })
        .collect()
}

/// Takes the bytes of one unit's `segments` from `fetched_segments`, if they come from peers.
pub(super) async fn receive_buffers(
    segments: &[PlannedSegment],
    fetched_segments: &mut SegmentStream,
) -> anyhow::Result<Vec<SegmentBuffer>> {
    let mut buffers = Vec::new();
    for segment in segments {
        if matches!(segment.source, SegmentSource::Peers) {
            let fetched =
                fetched_segments.next_segment().await?.context("the transfer ended before the last segment")?;
            buffers.push(SegmentBuffer { bytes: fetched.content, outboard: fetched.outboard.map(Into::into) });
        }
    }
    Ok(buffers)
}
