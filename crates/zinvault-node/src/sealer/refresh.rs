//! The refresh job: one window of a volume is sealed anew at each tip, and its chunks are tickets.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use zinvault_consensus::{ChainView, LocalTicket};
use zinvault_holder::sealing::WorkClass;
use zinvault_ledger::block::{TicketKind, TicketProof};
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::operator::RefreshJob;
use zinvault_seal::content::SEGMENT_CHUNK_COUNT;
use zinvault_seal::{ChunkRun, Hash, SealedChunk, seal_runs};
use zinvault_store::replica::{SealedChunks, StoredVersion, split_positions};

use super::Sealer;
use crate::run_blocking;

/// Seals the tip's refresh window, submits its best ticket and writes the window beside the old copy. Without a
/// readable window that has a ticket, the ticket comes from the founding file.
///
/// It runs outside the pool, because the pace of blocks must not depend on the sealing backlog.
pub(super) fn seal_window(sealer: &Sealer, view: &ChainView) -> anyhow::Result<()> {
    let state = &view.tip.state;
    let job = state.get_operator(&sealer.operator_id).and_then(|operator| operator.refresh);
    let result = job.map(|job| seal_job_window(sealer, view, &job));
    if !matches!(result, Some(Ok(true)))
        && let Some(proof) = state.seal_founding_ticket(&sealer.operator_id, view.challenge)
    {
        submit_ticket(sealer, view, proof);
    }
    result.transpose().map(drop)
}

fn submit_ticket(sealer: &Sealer, view: &ChainView, proof: TicketProof) {
    let ticket = LocalTicket { parent_hash: view.tip.block.hash, challenge: view.challenge, proof, seal_batch: None };
    sealer.context.chain.submit_ticket(ticket);
}

/// Returns whether the window has a ticket.
fn seal_job_window(sealer: &Sealer, view: &ChainView, job: &RefreshJob) -> anyhow::Result<bool> {
    let (volume_id, prefix, positions) = (job.volume_id, job.prefix, job.get_window(&view.tip.state));
    let stored = sealer.context.replicas.get_volume(volume_id)?;
    let version = stored.as_ref().and_then(|stored| stored.find_version_with(&prefix));
    let version = version.with_context(|| format!("volume {volume_id} is not stored"))?;
    let salt = view.challenge;
    let window = reseal_positions(sealer, version, positions.clone(), salt)?;

    let is_withheld = |entry: &DealEntry| view.tip.state.is_withheld(entry);
    let is_public = |position| !version.deals().find_by_position(position).is_some_and(|(_, it)| is_withheld(it));
    let best_ticket = window.leaves.iter().zip(positions.clone()).filter(|(_, it)| is_public(*it)).min();
    if let Some((_, position)) = best_ticket {
        let deal = (version.deals().find_by_position(position))
            .and_then(|(deal_index, _)| version.deals().build_proof(deal_index, prefix.deal_count))
            .with_context(|| format!("volume {volume_id} has no deal at position {position}"))?;
        let sealed = Box::new(window.chunks[(position - positions.start) as usize]);
        let content_path = version.build_content_path(position)?;
        let chunk = SealedChunk { sealed, salt, content_path };
        let proof = ChunkProof { position, chunk, deal, replica_path: Vec::new() };
        submit_ticket(sealer, view, TicketProof { kind: TicketKind::Refresh, volume_id, proof });
    }

    // A window that is not written now counts as missed, and is sealed when the job ends.
    if sealer.holder.get_free_disk_bytes() > 0
        && job.renews_copy(&view.tip.state)
        && !job.is_finished(&view.tip.state)
        && let Err(error) =
            sealer.context.replicas.write_refresh_window(volume_id, positions.start, salt, &window.chunks)
    {
        tracing::warn!(%error, volume_id, "cannot write a refresh window");
    }
    Ok(best_ticket.is_some())
}

/// Seals the missed windows of the refresh of `recorded` under `salt`, and returns the durable new copy.
pub(super) async fn finish_refresh(
    sealer: Arc<Sealer>,
    volume_id: VolumeId,
    recorded: ReplicaVersion,
    salt: Hash,
) -> anyhow::Result<Arc<StoredVersion>> {
    // The first commit may find windows that a power loss has dropped.
    for _ in 0..2 {
        let context = sealer.context.clone();
        let stored = run_blocking(move || context.replicas.get_volume(volume_id)).await?;
        let stored = stored.context("the volume is not stored")?;
        let source = stored.find_version(&recorded).context("the recorded version is not stored")?.clone();
        for gap in stored.list_missing_refresh_ranges(source.chunk_count()) {
            for positions in split_positions(gap, SEGMENT_CHUNK_COUNT) {
                anyhow::ensure!(sealer.holder.get_free_disk_bytes() > 0, "the disk is full");
                let (worker, source) = (sealer.clone(), source.clone());
                let seal_gap = move || -> anyhow::Result<()> {
                    let chunks = reseal_positions(&worker, &source, positions.clone(), salt)?.chunks;
                    Ok(worker.context.replicas.write_refresh_window(volume_id, positions.start, salt, &chunks)?)
                };
                sealer.pool.submit_work(WorkClass::Bulk, seal_gap).await?;
            }
        }
        let context = sealer.context.clone();
        if let Some(version) = run_blocking(move || context.replicas.commit_refresh(&source)).await? {
            return Ok(version);
        }
    }
    anyhow::bail!("windows of the refresh copy fail their checksums repeatedly")
}

/// Decodes `positions` of `version`, checks them against their file ids, and seals them under `salt`.
fn reseal_positions(
    sealer: &Sealer,
    version: &StoredVersion,
    positions: Range<u64>,
    salt: Hash,
) -> anyhow::Result<SealedChunks> {
    let mut chunks = version.read_plaintext(positions.clone())?;
    let (mut runs, mut remaining_chunks, mut position) = (Vec::new(), &mut chunks[..], positions.start);
    while position < positions.end {
        let (_, entry) = version.deals().find_by_position(position).context("a sealed position has no deal")?;
        let end = entry.end_chunk().min(positions.end);
        let run_chunks;
        (run_chunks, remaining_chunks) = remaining_chunks.split_at_mut((end - position) as usize);
        let (key, first_index) = (sealer.derive_seal_key(entry), position - entry.first_chunk);
        runs.push(ChunkRun { key, salt, first_index, chunks: run_chunks });
        position = end;
    }
    let leaves = seal_runs(&mut runs, sealer.parameters().seal_rounds());
    Ok(SealedChunks { chunks, leaves })
}
