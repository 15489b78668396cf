//! Keeps each volume's history on all of its holders, so that it outlives pruning, outages and repairs.
//!
//! A holder merges the others' events into its own log at once when it starts or the holders change, and otherwise for
//! one volume in each time unit. Every event is verified against the node's own headers.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::history::{HistoryProof, OutcomePosition};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;
use zinvault_store::StoreResult;
use zinvault_store::history::{HistoryStore, VolumeHistory};
use zinvault_wire::HISTORY_PAGE_LENGTH;

use super::indexer::KeptVolumes;
use super::messages::{HistorySyncRequest, PeerRequest};
use super::peer_protocol::send_request;
use crate::{NodeContext, run_blocking};

const MAX_CONCURRENT_VOLUMES: usize = 4;

pub(super) fn answer_sync_request(store: &HistoryStore, request: HistorySyncRequest) -> Option<Vec<HistoryProof>> {
    let history = store.read_history(request.volume_id).ok()?;
    Some(if compute_digest(&history) == request.known_digest { Vec::new() } else { take_page(history, request.after) })
}

pub(super) fn take_page(history: VolumeHistory, after: OutcomePosition) -> Vec<HistoryProof> {
    history.into_values().filter(|proof| proof.position > after).take(HISTORY_PAGE_LENGTH).collect()
}

fn compute_digest(history: &VolumeHistory) -> Hash {
    hash_value("history-positions", &Vec::from_iter(history.keys()))
}

pub(super) async fn sync_histories(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let Some(operator_id) = context.operator_id else { return std::future::pending().await };
    let (mut synced_holders, mut last_volume_id) = (BTreeMap::new(), 0);
    loop {
        tokio::time::sleep(context.time_unit()).await;
        let Ok(view) = context.require_synced() else { continue };
        let state = &view.finalized.state;
        let holders: BTreeMap<VolumeId, Vec<OperatorId>> = (state.list_operator_volumes(&operator_id))
            .map(|volume| (volume.id, volume.replicas.iter().map(|replica| replica.operator_id).collect()))
            .collect();
        let next_volume_id = holders.keys().find(|&&volume_id| volume_id > last_volume_id).or(holders.keys().next());
        last_volume_id = next_volume_id.copied().unwrap_or_default();
        synced_holders.remove(&last_volume_id);
        let syncs: Vec<_> = (holders.iter().filter(|&(volume_id, ids)| synced_holders.get(volume_id) != Some(ids)))
            .map(|(&volume_id, holder_ids)| sync_volume(&context, state, volume_id, holder_ids))
            .collect();
        futures::stream::iter(syncs).buffer_unordered(MAX_CONCURRENT_VOLUMES).count().await;
        synced_holders = holders;

        let shared = context.clone();
        if let Err(error) = run_blocking(move || remove_unkept_histories(&shared)).await {
            tracing::warn!(%error, "cannot remove the histories of volumes that the node no longer holds");
        }
    }
}

async fn sync_volume(context: &Arc<NodeContext>, state: &State, volume_id: VolumeId, holder_ids: &[OperatorId]) {
    let peers = holder_ids.iter().filter_map(|holder_id| Some(state.get_operator(holder_id)?.keys.transport_key));
    let copies =
        peers.filter(|peer| *peer != context.network.local_key()).map(|peer| copy_events(context, peer, volume_id));
    for error in futures::future::join_all(copies).await.into_iter().filter_map(Result::err) {
        tracing::warn!(%error, volume_id, "cannot store a volume's history");
    }
}

/// Stops at a failed request or at a page with an unproven event. A later round tries again.
async fn copy_events(context: &Arc<NodeContext>, peer: PublicKey, volume_id: VolumeId) -> StoreResult<()> {
    let shared = context.clone();
    let history = run_blocking(move || shared.catalog.history.read_history(volume_id)).await?;
    let mut request =
        HistorySyncRequest { volume_id, known_digest: compute_digest(&history), after: OutcomePosition::default() };
    while let Some(page) = send_request(context, peer, PeerRequest::History(request)).await {
        let shared = context.clone();
        let Some(after) = run_blocking(move || store_page(&shared, request, page)).await? else { break };
        request.after = after;
    }
    Ok(())
}

/// Stores the proven events of `page`. If they make a full page, it returns the position of the last.
fn store_page(
    context: &NodeContext,
    request: HistorySyncRequest,
    page: Vec<HistoryProof>,
) -> StoreResult<Option<OutcomePosition>> {
    let mut proven = VolumeHistory::new();
    for proof in page.into_iter().take(HISTORY_PAGE_LENGTH).filter(|proof| proof.position > request.after) {
        let header = context.chain_store.read_header(proof.position.height).ok().flatten();
        if header.is_some_and(|signed| proof.verify(request.volume_id, &signed.header)) {
            proven.insert(proof.position, proof);
        }
    }
    let last_position = proven.keys().nth(HISTORY_PAGE_LENGTH - 1).copied();
    if !proven.is_empty() {
        context.catalog.history.add_proofs(request.volume_id, proven.into_values())?;
    }
    Ok(last_position)
}

fn remove_unkept_histories(context: &NodeContext) -> StoreResult<()> {
    // The view is taken second, so that it is at least as new as the one under which any listed log was created.
    let (volume_ids, view) = (context.catalog.history.list_volumes()?, context.chain.get_view());
    let kept_volumes = KeptVolumes::new(context, &view);
    let mut unkept_ids = volume_ids.into_iter().filter(|&volume_id| !kept_volumes.has_history(volume_id));
    unkept_ids.try_for_each(|volume_id| context.catalog.history.remove_volume(volume_id))
}
