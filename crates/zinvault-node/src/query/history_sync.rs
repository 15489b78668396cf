//! Keeps each volume's history on all of its keepers, so that it outlives pruning, outages and repairs.
//!
//! A keeper checks its log when it starts or the keepers change, and otherwise for one volume in each time unit. Unless the
//! ledger's count proves the log complete, it merges the others' events into it. Each is verified against a final header.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use rand::seq::SliceRandom;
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
/// The keepers that a periodic check asks. All are asked after a change.
const PERIODIC_PEER_COUNT: usize = 2;
/// The search for obsolete logs lists their directory so rarely that it reads this many a pass on average.
const LISTED_LOGS_PER_PASS: usize = 128;

/// The state of one volume whose history the node keeps.
struct KeptHistory {
    keeper_ids: BTreeSet<OperatorId>,
    /// The passes since `keeper_ids` changed, from 1.
    pass_count: u64,
    has_gaps: bool,
}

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
    let (mut histories, mut last_volume_id) = (BTreeMap::<VolumeId, KeptHistory>::new(), 0);
    let (mut previous_state, mut pass_count) = (None, 0);
    loop {
        tokio::time::sleep(context.time_unit()).await;
        let Ok(view) = context.require_synced() else { continue };
        let state = &view.finalized.state;
        let (previous, current) = (previous_state.replace(state.clone()), state.clone());
        histories = run_blocking(move || update_histories(histories, previous, &current, &operator_id)).await;
        let next_volume_id = histories.range(last_volume_id + 1..).chain(&histories).map(|(id, _)| id).next();
        last_volume_id = next_volume_id.copied().unwrap_or_default();
        let mut syncs = Vec::new();
        for (&volume_id, history) in &mut histories {
            // A gap may be permanent, so the retries back off exponentially.
            if history.has_gaps && history.pass_count.is_power_of_two() {
                syncs.push(sync_volume(&context, state, volume_id, history, usize::MAX));
            } else if volume_id == last_volume_id {
                syncs.push(sync_volume(&context, state, volume_id, history, PERIODIC_PEER_COUNT));
            }
        }
        futures::stream::iter(syncs).buffer_unordered(MAX_CONCURRENT_VOLUMES).count().await;

        pass_count += 1;
        let shared = context.clone();
        if pass_count % (histories.len() / LISTED_LOGS_PER_PASS + 1) == 0
            && !context.config.storage.archive
            && let Err(error) = run_blocking(move || remove_unkept_histories(&shared)).await
        {
            tracing::warn!(%error, "cannot remove the histories of volumes that the node no longer keeps");
        }
    }
}

/// Brings `histories` from `previous` to `state`, and counts a pass for each.
fn update_histories(
    mut histories: BTreeMap<VolumeId, KeptHistory>,
    previous: Option<State>,
    state: &State,
    operator_id: &OperatorId,
) -> BTreeMap<VolumeId, KeptHistory> {
    let changes = state.list_history_changes(previous.as_ref(), operator_id, |id| histories.contains_key(&id));
    for (volume_id, keeper_ids) in changes {
        let previous = histories.remove(&volume_id);
        let Some(keeper_ids) = keeper_ids else { continue };
        let unchanged = previous.filter(|previous| previous.keeper_ids == keeper_ids);
        histories.insert(volume_id, unchanged.unwrap_or(KeptHistory { keeper_ids, pass_count: 0, has_gaps: true }));
    }
    histories.values_mut().for_each(|history| history.pass_count += 1);
    histories
}

async fn sync_volume(
    context: &Arc<NodeContext>,
    state: &State,
    volume_id: VolumeId,
    kept: &mut KeptHistory,
    max_peer_count: usize,
) {
    let Some(count) = state.peek_volume(volume_id).map(|volume| volume.history) else { return };
    let is_counted = count.first_height == Some(0);
    let peers = kept.keeper_ids.iter().filter_map(|keeper_id| Some(state.get_operator(keeper_id)?.keys.transport_key));
    let mut peers = Vec::from_iter(peers.filter(|peer| *peer != context.network.local_key()));
    peers.shuffle(&mut rand::rng());
    peers.truncate(max_peer_count);
    peers.sort_by_cached_key(|peer| context.network.is_connected(peer));
    let merge_logs = async {
        loop {
            let shared = context.clone();
            let history = run_blocking(move || shared.file_locator.history.read_history(volume_id)).await?;
            kept.has_gaps = !count.find_gaps(history.values()).is_empty();
            let Some(peer) = peers.pop().filter(|_| kept.has_gaps || !is_counted) else { return StoreResult::Ok(()) };
            let (known_digest, after) = (compute_digest(&history), OutcomePosition::default());
            copy_events(context, peer, HistorySyncRequest { volume_id, known_digest, after }, Arc::new(history))
                .await?;
        }
    };
    if let Err(error) = merge_logs.await {
        tracing::warn!(%error, volume_id, "cannot store a volume's history");
    }
}

/// Stops at a failed request or at a page with an unproven event. A later pass tries again.
async fn copy_events(
    context: &Arc<NodeContext>,
    peer: PublicKey,
    mut request: HistorySyncRequest,
    known: Arc<VolumeHistory>,
) -> StoreResult<()> {
    while let Some(page) = send_request(context, peer, PeerRequest::History(request)).await {
        let (shared, known) = (context.clone(), known.clone());
        let Some(after) = run_blocking(move || store_page(&shared, request, page, &known)).await? else { break };
        request.after = after;
    }
    Ok(())
}

/// Stores the proven events of `page`. If they make a full page, it returns the position of the last.
fn store_page(
    context: &Arc<NodeContext>,
    request: HistorySyncRequest,
    page: Vec<HistoryProof>,
    known: &VolumeHistory,
) -> StoreResult<Option<OutcomePosition>> {
    let page = page.into_iter().take(HISTORY_PAGE_LENGTH).filter(|proof| proof.position > request.after);
    let mut proven: VolumeHistory = page.map(|proof| (proof.position, proof)).collect();
    let new_heights = proven.keys().filter(|position| !known.contains_key(position)).map(|position| position.height);
    let headers = crate::chain::read_final_headers(context, new_heights.collect());
    proven.retain(|position, proof| {
        known.contains_key(position)
            || headers.get(&position.height).is_some_and(|header| proof.verify(request.volume_id, header))
    });
    let last_position = proven.keys().nth(HISTORY_PAGE_LENGTH - 1).copied();
    proven.retain(|position, _| !known.contains_key(position));
    if !proven.is_empty() {
        context.file_locator.history.add_proofs(request.volume_id, proven.into_values())?;
    }
    Ok(last_position)
}

fn remove_unkept_histories(context: &NodeContext) -> StoreResult<()> {
    // The view is taken second, so that it is at least as new as the one under which any listed log was created.
    let (volume_ids, view) = (context.file_locator.history.list_volumes()?, context.chain.get_view());
    let kept_volumes = KeptVolumes::new(context, &view);
    let mut unkept_ids = volume_ids.into_iter().filter(|&volume_id| !kept_volumes.retains_history(volume_id));
    unkept_ids.try_for_each(|volume_id| context.file_locator.history.remove_volume(volume_id))
}
