//! Copies the files that follow a segment which no source can read, so that they outlast the damaged copy.
//!
//! The result is a version with gaps. It serves reads and later repairs, and the ledger records it as a salvaged copy.

use std::sync::Arc;

use anyhow::Context;
use futures::{StreamExt, stream};
use zinvault_holder::Event;
use zinvault_holder::sealing::{SealingTask, WorkClass};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::salvage::{MAX_GAP_COUNT, OutcomeProof, PrefixProof, SalvageRecord};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::content::get_outboard_length;
use zinvault_store::replica::StoredVolume;

use super::sealing_job::{SealingJob, list_peer_ranges, receive_buffers};
use super::sealing_plan::{PlannedSegment, SealingPlan, SegmentSource};
use super::work_unit::{SealedUnit, WorkUnit};
use crate::chain::read_final_headers;
use crate::transfer::{TransferError, VolumeSource, verify_saved_proofs};
use crate::{NodeContext, run_blocking};

/// The segments in flight. Each has a request of its own, so that a damaged one fails no other.
const SEGMENT_WINDOW: usize = 32;

enum SalvagedSegment {
    Sealed(SealedUnit),
    /// `outboard` is empty unless the segment is the first of its file.
    Gap {
        outboard: Vec<u8>,
    },
}

/// Returns whether `error` says that no source supplied some data, and that one has it but cannot read it.
pub(super) fn is_source_damaged(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(TransferError::is_unreadable)
}

/// The context of an error that precedes the first segment.
#[derive(Debug, thiserror::Error)]
#[error("cannot plan the copy")]
pub(super) struct PlanningFailure;

/// Describes the newest version that ends with `prefix`. Gaps beyond the limit of a record merge.
pub(super) fn build_salvage_record(stored: &StoredVolume, prefix: VolumePrefix) -> Option<SalvageRecord> {
    let salvaged = stored
        .versions()
        .iter()
        .rfind(|it| it.chunk_count() == prefix.chunk_count && it.deals().starts_with(&prefix))?;
    let mut gaps = salvaged.list_gaps();
    if gaps.len() > MAX_GAP_COUNT {
        gaps[MAX_GAP_COUNT - 1].end = gaps.last()?.end;
        gaps.truncate(MAX_GAP_COUNT);
    }
    let version = ReplicaVersion { replica_root: salvaged.root(), sealed_chunk_count: prefix.chunk_count, prefix };
    let has_chunks = gaps.first() != Some(&(0..prefix.chunk_count));
    has_chunks.then_some(SalvageRecord { volume_id: salvaged.volume_id(), version, gaps })
}

/// Verifies `saved_proof`, and extends it to a proof for the children of `tip`. It blocks.
///
/// The result is `None` while some blocks of the history path are not final.
fn build_prefix_proof(
    context: &Arc<NodeContext>,
    tip: &State,
    volume_id: VolumeId,
    saved_proof: SavedProof,
) -> anyhow::Result<Option<PrefixProof>> {
    let height = saved_proof.outcome_height;
    let mut headers = read_final_headers(context, [height].into());
    verify_saved_proofs(volume_id, std::slice::from_ref(&saved_proof), |_| headers.clone())?;
    let Some((header, (heights, _))) = headers.remove(&height).zip(tip.find_history_peak(height)) else {
        return Ok(None);
    };
    let path = context.chain_store.build_history_path(height, heights.end).ok().flatten();
    Ok(path.map(|mut history_path| {
        history_path.truncate((heights.end - heights.start).ilog2() as usize);
        PrefixProof::Outcome(OutcomeProof { saved_proof, header, history_path }.into())
    }))
}

impl SealingJob {
    /// Copies the longest start of the volume that a source has or that parity decodes, after the planning `error`.
    ///
    /// Only a receipt proof shows that a source's entries are true.
    pub(super) async fn salvage_longest_prefix(&self, volume: &Volume, source: &VolumeSource, error: &anyhow::Error) {
        let parity_prefix = self.view.tip.state.find_parity_prefix(volume.id);
        let parity_prefix = parity_prefix.filter(|prefix| prefix.deal_count < volume.saved_prefix.deal_count);
        let mut proofs = Vec::new();
        if error.downcast_ref().is_some_and(TransferError::is_incomplete_copy) {
            proofs = self.cancellation.run_until_cancelled(source.list_last_stored_proofs()).await.unwrap_or_default();
        }
        proofs.retain(|proof| {
            proof.outcome_height <= self.view.finalized.block.height
                && parity_prefix.is_none_or(|prefix| prefix.deal_count < proof.saved.prefix.deal_count)
        });
        for proof in proofs {
            let (context, view) = (self.sealer.context.clone(), self.view.clone());
            let (volume_id, target) = (volume.id, proof.saved.prefix);
            let build_proof = move || build_prefix_proof(&context, &view.tip.state, volume_id, proof);
            if let Ok(prefix_proof) = run_blocking(build_proof).await
                && self.salvage_prefix(volume, source, target, prefix_proof).await
            {
                return;
            }
        }
        if let Some(target) = parity_prefix {
            self.salvage_prefix(volume, source, target, Some(PrefixProof::ParityGroup)).await;
        }
    }

    /// Returns whether all of `target` that a source can read has been copied.
    async fn salvage_prefix(
        &self,
        volume: &Volume,
        source: &VolumeSource,
        target: VolumePrefix,
        prefix_proof: Option<PrefixProof>,
    ) -> bool {
        let task = SealingTask { target, ticket_positions: 0..0, ..self.task.clone() };
        let result = (Self { task, ..self.clone() }).extend_copy(volume, source).await;
        self.report_salvage(target, prefix_proof).await;
        let error = result.err().filter(|error| !is_source_damaged(error));
        error.inspect(|error| tracing::debug!(volume.id, "cannot copy a proven prefix: {error:#}")).is_none()
    }

    /// Lets the holder record the stored copy of `prefix`, if it has gaps or a `prefix_proof`.
    pub(super) async fn report_salvage(&self, prefix: VolumePrefix, prefix_proof: Option<PrefixProof>) {
        let (replicas, volume_id) = (self.sealer.context.replicas.clone(), self.task.volume_id);
        let record = run_blocking(move || build_salvage_record(&*replicas.get_volume(volume_id).ok()??, prefix)).await;
        if let Some(record) = record.filter(|record| prefix_proof.is_some() || !record.gaps.is_empty()) {
            self.sealer.holder.send_event(Event::VersionSalvaged { record: record.into(), prefix_proof });
        }
    }

    /// Stores every segment of `plan` that a source can read. `plan` must reuse the chunks of an earlier salvage.
    pub(super) async fn salvage_segments(
        &self,
        source: &VolumeSource,
        plan: SealingPlan,
        class: WorkClass,
    ) -> anyhow::Result<()> {
        let (base, segments) = (plan.base, Arc::<[PlannedSegment]>::from(plan.segments));
        let (replicas, volume_id) = (self.sealer.context.replicas.clone(), self.task.volume_id);
        let store = replicas.clone();
        let stored = run_blocking(move || store.get_volume(volume_id)).await?;
        let previous = stored.and_then(|it| it.versions().iter().rfind(|it| it.has_gaps()).cloned());
        // Reads use the longest version, so it must not have a gap where `base` has chunks.
        let is_outdated = previous.as_ref().is_some_and(|it| it.has_gap(0..base.chunk_count));
        if previous.is_some() && !is_outdated && !self.has_fetchable_segment(source, &segments).await {
            return Ok(());
        }

        let mut writer = self.begin_version(&base).await?;
        let results =
            stream::iter(0..segments.len()).map(|index| self.salvage_segment(source, &segments, index, class));
        let mut results = results.buffered(SEGMENT_WINDOW).boxed();
        let (mut has_gap, min_chunk_count) = (false, previous.map_or(0, |it| it.chunk_count()));
        for segment in segments.iter().cloned() {
            let salvaged = match results.next().await.context("a planned segment has no result")? {
                Ok(salvaged) => salvaged,
                Err(_) if has_gap && writer.chunk_count() > min_chunk_count => break,
                Err(error) => return Err(error),
            };
            has_gap |= matches!(salvaged, SalvagedSegment::Gap { .. });
            writer = run_blocking(move || {
                match salvaged {
                    SalvagedSegment::Sealed(unit) => unit.write_to(&mut writer)?,
                    SalvagedSegment::Gap { outboard } => {
                        if segment.deal_index == writer.deal_count() {
                            writer.push_deal(segment.entry, &outboard)?;
                        }
                        writer.append_gap(segment.get_chunk_indices().count())?;
                    }
                }
                anyhow::Ok(writer)
            })
            .await?;
        }
        run_blocking(move || {
            let number = writer.commit()?.number();
            replicas.retain_versions(volume_id, |it| it.number() >= number || !it.has_gaps())
        })
        .await?;
        tracing::warn!(volume_id, "no source can read a part of the volume; stored its readable segments");
        Ok(())
    }

    async fn has_fetchable_segment(&self, source: &VolumeSource, segments: &[PlannedSegment]) -> bool {
        let fetches = stream::iter(0..segments.len()).map(|index| async move {
            let segment = &segments[index..=index];
            matches!(segment[0].source, SegmentSource::Peers)
                && source.fetch_segments(list_peer_ranges(segment)).next_segment().await.is_ok()
        });
        fetches.buffer_unordered(SEGMENT_WINDOW).boxed().any(std::future::ready).await
    }

    async fn salvage_segment(
        &self,
        source: &VolumeSource,
        plan: &Arc<[PlannedSegment]>,
        index: usize,
        class: WorkClass,
    ) -> anyhow::Result<SalvagedSegment> {
        let segment = &plan[index..=index];
        match receive_buffers(segment, &mut source.fetch_segments(list_peer_ranges(segment))).await {
            Ok(buffers) => {
                let unit = WorkUnit { plan: plan.clone(), segment_indices: index..index + 1, buffers };
                unit.start_sealing(&self.sealer, class, self.get_work_order(), self.view.challenge)
                    .await
                    .map(SalvagedSegment::Sealed)
            }
            Err(error) if !is_source_damaged(&error) => Err(error),
            Err(_) if plan[index].segment_index > 0 => Ok(SalvagedSegment::Gap { outboard: Vec::new() }),
            Err(_) => {
                let PlannedSegment { deal_index, entry, .. } = plan[index];
                let outboard = match source.fetch_outboard(deal_index, entry).await {
                    Ok(outboard) => outboard,
                    Err(_) => vec![0; get_outboard_length(entry.size) as usize],
                };
                Ok(SalvagedSegment::Gap { outboard })
            }
        }
    }
}
