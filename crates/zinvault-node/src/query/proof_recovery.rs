//! Recovers receipt proofs that no holder stored.
//!
//! All three holders may be cut off just before a `Saved` outcome and return through a snapshot. The proof then exists
//! only in the blocks that other nodes retain.

use std::sync::Arc;

use anyhow::Context;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::state::State;
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_store::StoreResult;
use zinvault_store::chain::ChainStore;

use super::messages::PeerRequest;
use super::peer_protocol::{draw_peers, send_request};
use crate::transfer::verify_saved_proofs;
use crate::{NodeContext, run_blocking};

const PAGE_BLOCK_COUNT: usize = 16;
/// Bounds one attempt. Each page is stored on arrival, so the next attempt continues after it.
const TIMEOUT_INTERVALS: u32 = 10;

/// Reads the proofs of all volumes in the final block at `height`, if the store has it.
pub(super) fn read_saved_proofs(store: &ChainStore, height: Height) -> Option<Vec<SavedProof>> {
    Some(build_saved_proofs(height, &store.read_block(height).ok()??.outcomes))
}

/// Collects a volume's proofs from one page of blocks. Returns `None` unless the store has the first of them.
pub(super) fn scan_blocks(store: &ChainStore, volume_id: VolumeId, first_height: Height) -> Option<Vec<SavedProof>> {
    let read_proofs = |height| read_saved_proofs(store, height);
    let mut blocks = (first_height..=Height::MAX).take(PAGE_BLOCK_COUNT).map_while(read_proofs).peekable();
    blocks.peek()?;
    Some(blocks.flatten().filter(|proof| proof.saved.volume_id == volume_id).collect())
}

/// Makes one attempt to store the proofs that this node's copy of a volume lacks, as of `final_state`.
async fn search_blocks(context: &Arc<NodeContext>, final_state: &State, volume_id: VolumeId, deals: &[DealEntry]) {
    let try_peers = async {
        for peer in [None].into_iter().chain(draw_peers(context, final_state).into_iter().map(Some)) {
            match copy_proofs(context, peer, final_state, volume_id, deals).await {
                Ok(()) => return,
                Err(error) => tracing::debug!(%error, ?peer, volume_id, "cannot recover receipt proofs"),
            }
        }
    };
    let _ = tokio::time::timeout(TIMEOUT_INTERVALS * context.time_unit(), try_peers).await;
}

/// Like [`search_blocks`]. If no block supplies the next missing proof, `replacement` takes the place of all.
///
/// `deals` are all entries of a copy that is not stored yet. Once it is recorded, other nodes rely on its proofs.
pub(crate) async fn recover_or_replace_proofs(
    context: &Arc<NodeContext>,
    final_state: &State,
    volume_id: VolumeId,
    replacement: Option<Arc<SavedProof>>,
    deals: &[DealEntry],
) -> StoreResult<()> {
    // While an original holder remains, the search can wait until the copy is stored.
    let deals = if replacement.is_some() { deals } else { &[] };
    let Some(deal) = find_unproven_deal(context, final_state, volume_id, deals).await? else { return Ok(()) };
    search_blocks(context, final_state, volume_id, deals).await;
    let has_progress = find_unproven_deal(context, final_state, volume_id, deals).await? != Some(deal);
    let Some(proof) = replacement.filter(|_| !has_progress) else { return Ok(()) };
    let replicas = context.replicas.clone();
    run_blocking(move || replicas.add_saved_proofs(volume_id, 0, &[(*proof).clone()]).and_then(|()| replicas.sync()))
        .await
}

/// Finds the first saved deal without a stored proof, in this node's copy or else in `deals`.
async fn find_unproven_deal(
    context: &NodeContext,
    final_state: &State,
    volume_id: VolumeId,
    deals: &[DealEntry],
) -> StoreResult<Option<DealEntry>> {
    let saved_prefix = final_state.get_volume(volume_id).map(|volume| volume.saved_prefix).unwrap_or_default();
    let replicas = context.replicas.clone();
    let stored = run_blocking(move || replicas.get_volume(volume_id)).await?;
    let position = stored.as_ref().map_or(0, |stored| stored.proven_chunk_count());
    let stored_entry =
        stored.and_then(|stored| Some(*stored.find_version_with(&saved_prefix)?.deals().find_by_position(position)?.1));
    let entry = stored_entry.or_else(|| deals.iter().find(|entry| entry.end_chunk() > position).copied());
    Ok(entry.filter(|entry| entry.first_chunk < saved_prefix.chunk_count))
}

/// Without a `peer`, it reads this node's own blocks.
async fn copy_proofs(
    context: &Arc<NodeContext>,
    peer: Option<PublicKey>,
    final_state: &State,
    volume_id: VolumeId,
    deals: &[DealEntry],
) -> anyhow::Result<()> {
    let saved_prefix = final_state.get_volume(volume_id).map(|volume| volume.saved_prefix).unwrap_or_default();
    let Some(deal) = find_unproven_deal(context, final_state, volume_id, deals).await? else { return Ok(()) };

    for first_height in (deal.height + 1..=final_state.height()).step_by(PAGE_BLOCK_COUNT) {
        let shared = context.clone();
        let response = match peer {
            Some(peer) => send_request(context, peer, PeerRequest::SavedProofs { volume_id, first_height }).await,
            None => run_blocking(move || scan_blocks(&shared.chain_store, volume_id, first_height)).await,
        };
        let proofs: Vec<SavedProof> =
            response.with_context(|| format!("no response for first_height {first_height}"))?;
        let Some(proven_chunk_count) = proofs.last().map(|proof| proof.saved.saved_chunk_count) else { continue };
        let shared = context.clone();
        run_blocking(move || store_proofs(&shared, volume_id, deal.first_chunk, &proofs)).await?;
        if proven_chunk_count >= saved_prefix.chunk_count {
            return Ok(());
        }
    }
    anyhow::bail!("no proof reaches saved_chunk_count {}", saved_prefix.chunk_count)
}

fn store_proofs(
    context: &Arc<NodeContext>,
    volume_id: VolumeId,
    previous_count: u64,
    proofs: &[SavedProof],
) -> anyhow::Result<()> {
    verify_saved_proofs(volume_id, proofs, |heights| crate::chain::read_final_headers(context, heights))?;
    context.replicas.add_saved_proofs(volume_id, previous_count, proofs)?;
    Ok(context.replicas.sync()?)
}
