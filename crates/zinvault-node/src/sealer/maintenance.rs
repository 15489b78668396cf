//! Applies the retention rules to the staging store and the replica store, and fills gaps in the receipt proofs.
//!
//! A pass visits only the volumes with recent or unfinished changes, so that idle volumes stay out of memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::StreamExt;
use zinvault_consensus::ChainView;
use zinvault_holder::retention::{ReplicaRetention, compute_min_staged_expiry};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{DealId, Height, VolumeId};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::volume::{ReplicaStatus, Volume};
use zinvault_store::StoreResult;
use zinvault_store::replica::{StoredVersion, StoredVolume};

use super::Sealer;
use super::plaintext::{list_sealed_deals, restore_orphaned_files};
use crate::{NodeContext, run_blocking};

const MAX_CONCURRENT_PROOF_FETCHES: usize = 8;
/// After twelve hours in the production profile, no node retains the blocks with the missing proofs.
const MAX_GAP_PASS_COUNT: u32 = 4320;

/// A volume that passes visit until nothing about it can change any more.
#[derive(Default)]
struct WatchedVolume {
    last_active_height: Height,
    /// The staged files that end at or before this position have been removed.
    released_chunk_count: u64,
    /// The final saved length at the previous pass. The indexer has had one pass to store the proofs up to it.
    expected_saved_chunk_count: u64,
    /// The consecutive passes that have found receipt proofs missing.
    gap_pass_count: u32,
    /// Set while only the passage of blocks can allow further deletions.
    is_waiting_to_settle: bool,
}

#[derive(Default)]
struct Maintenance {
    watched_volumes: BTreeMap<VolumeId, WatchedVolume>,
    /// The tip at the first pass. The previous process signed nothing much later.
    start_height: Option<Height>,
}

pub(super) async fn run_maintenance(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    let context = &sealer.context;
    let staged_gauge = context.metrics.register_gauge("staged_bytes", "Plaintext that waits for its final seal");
    let mut maintenance = Maintenance::default();
    loop {
        tokio::time::sleep(sealer.context.time_unit()).await;
        let Ok(view) = context.require_synced() else { continue };
        let proof_gaps;
        (maintenance, proof_gaps) = {
            let (sealer, view) = (sealer.clone(), view.clone());
            run_blocking(move || {
                let proof_gaps = maintenance.run_pass(&sealer, &view);
                (maintenance, proof_gaps)
            })
            .await
        };
        staged_gauge.set(context.staging.get_staged_bytes() as i64);
        let fill_gap =
            |(volume_id, min_chunk_count)| copy_saved_proofs(&sealer, &view, volume_id, min_chunk_count, &[]);
        futures::stream::iter(proof_gaps).for_each_concurrent(MAX_CONCURRENT_PROOF_FETCHES, fill_gap).await;
    }
}

/// Stores the peers' receipt proofs from `min_chunk_count` on. After a failure, a later pass tries again.
///
/// `deals` are the volume's entries if this node has no copy yet.
pub(super) async fn copy_saved_proofs(
    sealer: &Sealer,
    view: &ChainView,
    volume_id: VolumeId,
    min_chunk_count: u64,
    deals: &[DealEntry],
) {
    let Some((volume, final_volume)) = view
        .tip
        .state
        .get_volume(volume_id)
        .filter(|it| !it.is_shard())
        .zip(view.finalized.state.get_volume(volume_id))
    else {
        return;
    };
    let (context, replicas) = (sealer.context.clone(), sealer.context.replicas.clone());
    let (lacks_headers, final_height) = (Arc::new(AtomicBool::new(false)), view.finalized.block.height);
    let shared_flag = lacks_headers.clone();
    let read_headers = move |mut heights: BTreeSet<_>| {
        heights.retain(|height| (1..=final_height).contains(height));
        let headers = crate::chain::read_final_headers(&context, heights.clone());
        shared_flag.fetch_or(headers.len() < heights.len(), Ordering::Relaxed);
        headers
    };
    let copy_proofs = async {
        let source = sealer.build_source(&view.tip.state, volume, true);
        let proofs =
            source.fetch_saved_proofs(min_chunk_count..=final_volume.saved_prefix.chunk_count, read_headers).await?;
        let store_proofs =
            move || replicas.add_saved_proofs(volume_id, min_chunk_count - 1, &proofs).and_then(|()| replicas.sync());
        anyhow::Ok(run_blocking(store_proofs).await?)
    };
    if let Err(error) = copy_proofs.await {
        tracing::debug!(volume_id, "cannot copy receipt proofs: {error:#}");
        if lacks_headers.load(Ordering::Relaxed) {
            return;
        }
        // The ledger's proof covers every file, but names a later block than the first receipts of most.
        let is_original_holder = |proof: &SavedProof, id| proof.saved.seals.iter().any(|seal| seal.operator_id == id);
        let has_original_holder = |proof: &SavedProof| {
            volume.holders().iter().any(|it| {
                it.status == ReplicaStatus::Active
                    && it.last_loss_ms.is_none()
                    && is_original_holder(proof, it.operator_id)
            })
        };
        let replacement = final_volume.parity.last_saved.clone().filter(|proof| !has_original_holder(proof));
        let state = &view.finalized.state;
        if let Err(error) =
            crate::query::recover_or_replace_proofs(&sealer.context, state, volume_id, replacement, deals).await
        {
            tracing::warn!(%error, volume_id, "cannot store a receipt proof");
        }
    }
}

impl Maintenance {
    /// Returns the volumes that lack receipt proofs, each with the lowest `saved_chunk_count` to fetch.
    fn run_pass(&mut self, sealer: &Sealer, view: &ChainView) -> Vec<(VolumeId, u64)> {
        let (context, operator_id) = (&sealer.context, &sealer.operator_id);
        let (tip, finalized) = (&view.tip.state, &view.finalized.state);
        self.update_watched_volumes(sealer, view);
        let min_staged_expiry = compute_min_staged_expiry(finalized, operator_id);
        let mut proof_gaps = Vec::new();
        self.watched_volumes.retain(|&volume_id, watched| {
            let last_active_height = watched.last_active_height;
            let retention = ReplicaRetention { finalized, tip, operator_id, volume_id, last_active_height };
            if watched.is_waiting_to_settle && !retention.is_settled() {
                return true;
            }
            maintain_volume(sealer, &retention, min_staged_expiry, watched, &mut proof_gaps).unwrap_or_else(|error| {
                tracing::warn!(%error, volume_id, "cannot remove obsolete data");
                true
            })
        });
        context.staging.remove_expired_files(min_staged_expiry);
        if let Err(error) = context.staging.compact_log() {
            tracing::warn!(%error, "cannot compact the staging log");
        }
        proof_gaps
    }

    fn update_watched_volumes(&mut self, sealer: &Sealer, view: &ChainView) {
        let is_first_pass = self.start_height.is_none();
        let max_signed_height = view.tip.block.height + sealer.parameters().confirmation_depth;
        let start_height = *self.start_height.get_or_insert(max_signed_height);
        let create_entry = || WatchedVolume { last_active_height: start_height, ..WatchedVolume::default() };
        for (volume_id, height) in std::mem::take(&mut *sealer.active_heights.lock()) {
            let watched = self.watched_volumes.entry(volume_id).or_insert_with(create_entry);
            (watched.last_active_height, watched.is_waiting_to_settle) =
                (watched.last_active_height.max(height), false);
        }
        let operator = view.tip.state.get_operator(&sealer.operator_id);
        let refresh_volume_id = operator.and_then(|operator| Some(operator.refresh?.volume_id));
        for volume_id in sealer.context.replicas.list_volumes() {
            let volume = view.finalized.state.get_volume(volume_id);
            let is_assigned = volume.is_some_and(|volume| volume.find_recorded_version(&sealer.operator_id).is_some());
            let may_have_work = || !volume.is_some_and(|volume| is_settled_copy(sealer, volume));
            if (is_first_pass && may_have_work()) || !is_assigned || Some(volume_id) == refresh_volume_id {
                self.watched_volumes.entry(volume_id).or_insert_with(create_entry);
            }
        }
    }
}

/// Returns true only if the copy of the final `volume` needs no maintenance. It does not load the copy's log.
fn is_settled_copy(sealer: &Sealer, volume: &Volume) -> bool {
    let proven_chunk_count = if volume.is_shard() { 0 } else { volume.saved_prefix.chunk_count };
    let recorded = volume.find_recorded_version(&sealer.operator_id);
    let complete_version = recorded.filter(|recorded| recorded.sealed_chunk_count >= volume.prefix.chunk_count);
    !volume.is_open()
        && !volume.has_waiting_receipts()
        && complete_version
            .is_some_and(|it| sealer.context.replicas.is_settled_copy(volume.id, &it, proven_chunk_count))
}

/// Returns whether later passes have to visit the volume again.
fn maintain_volume(
    sealer: &Sealer,
    retention: &ReplicaRetention<'_>,
    min_staged_expiry: Height,
    watched: &mut WatchedVolume,
    proof_gaps: &mut Vec<(VolumeId, u64)>,
) -> StoreResult<bool> {
    let (replicas, volume_id) = (&sealer.context.replicas, retention.volume_id);
    let stored = replicas.get_volume(volume_id)?;
    if let Some(stored) = &stored {
        // The pass's own tip may be older than the newest version, whose deals would then look orphaned.
        let view = sealer.context.chain.get_view();
        restore_orphaned_files(sealer, stored.versions(), view.tip.state.get_volume(volume_id), min_staged_expiry)?;
    }
    let final_volume = retention.finalized.get_volume(volume_id);
    let (Some(volume), Some(recorded)) = (final_volume, retention.find_final_version()) else {
        // The ledger notices a dead holder only after a deadline, so the holders must also be reachable now.
        let mut holder_ids = final_volume.into_iter().flat_map(|volume| volume.holder_ids());
        let should_remove = retention.may_remove_replica()
            && holder_ids.all(|id| sealer.probe_operator(retention.tip, &id))
            && !sealer.active_heights.lock().contains_key(&volume_id);
        if should_remove {
            replicas.remove_volume(volume_id)?;
            tracing::info!(volume_id, "removed a copy that the ledger no longer assigns");
        }
        return Ok(!should_remove);
    };
    let Some(stored) = stored else { return Ok(!retention.is_settled()) };

    let saved_chunk_count = volume.saved_prefix.chunk_count;
    let proven_chunk_count = if volume.is_shard() { saved_chunk_count } else { stored.proven_chunk_count() };
    if proven_chunk_count < std::mem::replace(&mut watched.expected_saved_chunk_count, saved_chunk_count) {
        proof_gaps.push((volume_id, proven_chunk_count + 1));
        watched.gap_pass_count = watched.gap_pass_count.saturating_add(1);
    } else {
        watched.gap_pass_count = 0;
    }
    if watched.gap_pass_count > MAX_GAP_PASS_COUNT {
        replicas.abandon_proof_gap(volume_id)?;
    }
    // Without the recorded version, the others are what a rebuild starts from.
    let Some(final_version) = stored.find_version(&recorded) else { return Ok(true) };
    release_staged_files(&sealer.context, final_version, saved_chunk_count, watched);
    let is_complete = recorded.sealed_chunk_count >= volume.prefix.chunk_count;
    // A settled version that is longer than a complete copy belongs to a dead fork or to voided deals.
    let max_chunk_count = if is_complete && retention.is_settled() { final_version.chunk_count() } else { u64::MAX };
    let newest_number = stored.versions().last().map_or(0, |version| version.number());
    replicas.retain_versions(volume_id, |version| {
        let is_orphaned =
            version.chunk_count() > max_chunk_count && !sealer.active_heights.lock().contains_key(&volume_id);
        version.number() > newest_number
            || (!is_orphaned && retention.must_keep_version(&version.root(), version.chunk_count()))
    })?;
    let has_refresh = retain_refresh_copy(sealer, retention, &stored)?;

    let has_open_work = volume.has_waiting_receipts() || proven_chunk_count < saved_chunk_count || !is_complete;
    let is_recent = retention.finalized.height() <= watched.last_active_height + sealer.parameters().confirmation_depth;
    watched.is_waiting_to_settle = !has_open_work && !is_recent;
    Ok(has_open_work || has_refresh || !retention.is_settled() || stored.versions().len() > 1)
}

/// Removes the plaintext of the saved files that `final_version` covers. Others may still move to another volume.
fn release_staged_files(
    context: &NodeContext,
    final_version: &StoredVersion,
    saved_chunk_count: u64,
    watched: &mut WatchedVolume,
) {
    let entries = list_sealed_deals(final_version)
        .map(|(_, entry)| entry)
        .skip_while(|entry| entry.end_chunk() > saved_chunk_count);
    let deal_ids: Vec<DealId> = (entries.take_while(|entry| entry.end_chunk() > watched.released_chunk_count))
        .map(|entry| entry.compute_deal_id())
        .collect();
    context.staging.remove_files(&deal_ids);
    watched.released_chunk_count = final_version.chunk_count().min(saved_chunk_count);
}

/// Discards the windows of a refresh job that ended unfinished, and returns whether any remain.
fn retain_refresh_copy(sealer: &Sealer, retention: &ReplicaRetention<'_>, stored: &StoredVolume) -> StoreResult<bool> {
    let has_job = [retention.finalized, retention.tip].iter().any(|state| {
        let job = state.get_operator(&sealer.operator_id).and_then(|operator| operator.refresh);
        job.is_some_and(|job| job.volume_id == retention.volume_id)
    });
    if stored.has_refresh() && !has_job && retention.is_settled() {
        return sealer.context.replicas.discard_refresh(retention.volume_id).map(|()| false);
    }
    Ok(stored.has_refresh())
}
