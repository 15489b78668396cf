//! Fetches the recent headers and finality proofs that a snapshot skipped or damage destroyed, and the roots
//! of the older pages. It serves all of them to other nodes.
//!
//! Receipts need them. Consensus needs none, so it does not wait for this.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::header::{Header, SignedHeader};
use zinvault_ledger::ids::Height;
use zinvault_ledger::state::State;
use zinvault_net::Protocol;
use zinvault_seal::merkle::NodeId;
use zinvault_store::StoreResult;
use zinvault_store::chain::{ChainReader, ChainStore, SegmentKind, ValueFile};

use super::messages::BackfillRequest;
use super::old_chain::{
    Urgency, fetch_items, fill_page_roots, fill_proofs, find_recent_start, list_restart_child_heights, load_headers,
    load_proof, retain_segments, use_store,
};
use crate::{NodeContext, run_blocking};

const MAX_REQUEST_LENGTH: usize = 64;
/// A response ends with the item that takes it past this length.
const TARGET_RESPONSE_LENGTH: usize = 2 << 20;
/// The stored headers that one blocking call checks.
const SCAN_LENGTH: usize = 4096;
/// Final blocks between two updates of the progress file, which bounds the scan after a restart.
const PASS_INTERVAL_BLOCKS: u64 = 1024;

/// The part of the history that is durable and has no gap.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Progress {
    header_height: Height,
    proven_set_count: u64,
}

pub(super) fn spawn(context: &Arc<NodeContext>) {
    context.spawn_service("backfill-server", serve_requests(context.clone()));
    context.spawn_service("backfill", fill_gaps(context.clone()));
    context.spawn_service("history-healing", heal_history(context.clone()));
    context.spawn_service("segment-retention", retain_segments(context.clone()));
}

async fn serve_requests(context: Arc<NodeContext>) -> Result<()> {
    loop {
        let inbound = context.network.next_request(Protocol::Sync).await;
        let Ok(request) = codec::decode(&inbound.body, MAX_REQUEST_LENGTH) else {
            context.network.report_misbehavior(inbound.peer);
            continue;
        };
        let store = context.chain_store.clone();
        let read_response = move || match request {
            BackfillRequest::Headers { first, last } => encode_items(first..=last, |key| store.read_header(key)),
            BackfillRequest::Proofs { first, last } => encode_items(first..=last, |key| store.read_finality_proof(key)),
            BackfillRequest::Nodes { level, first, last } => {
                encode_items(first..=last, |index| store.read_history_node(NodeId { level, index }))
            }
        };
        match run_blocking(read_response).await {
            Ok(response) => inbound.responder.respond(response),
            Err(error) => tracing::warn!(%error, ?request, "cannot serve a peer's request"),
        }
    }
}

/// Encodes the items of `keys` in descending order, down to the first missing one.
fn encode_items<T: BorshSerialize>(
    keys: RangeInclusive<u64>,
    read_item: impl Fn(u64) -> StoreResult<Option<T>>,
) -> StoreResult<Vec<u8>> {
    let (mut items, mut length) = (Vec::new(), 0);
    for key in keys.rev() {
        let Some(item) = read_item(key)?.filter(|_| length < TARGET_RESPONSE_LENGTH) else { break };
        length += borsh::object_length(&item).unwrap_or(TARGET_RESPONSE_LENGTH);
        items.push(item);
    }
    Ok(codec::encode(&items))
}

/// Makes a pass once the node has caught up, after each installed snapshot, and periodically.
async fn fill_gaps(context: Arc<NodeContext>) -> Result<()> {
    let mut views = context.chain.subscribe();
    loop {
        let state = views.wait_for(|view| view.is_synced()).await?.finalized.state.clone();
        let height = state.height();
        if let Err(error) = fill_gaps_below(&context, state).await {
            tracing::warn!("cannot backfill the history below height {height}: {error:#}");
            tokio::time::sleep(context.time_unit()).await;
            continue;
        }
        let store = &context.chain_store;
        let is_pass_due =
            |final_height| store.skipped_height() > height || final_height > height + PASS_INTERVAL_BLOCKS;
        views.wait_for(|view| view.finalized.block.height > height && is_pass_due(view.finalized.block.height)).await?;
    }
}

async fn fill_gaps_below(context: &Arc<NodeContext>, state: State) -> Result<()> {
    let (final_height, recent_start) = (state.height(), find_recent_start(context, &state).await?);
    drop(state);
    let progress = update_progress(context, |_| {}).await?;
    let first_height = recent_start.max(progress.header_height + 1);
    if final_height > progress.header_height {
        fill_headers(context, first_height, final_height).await?;
        fill_page_roots(context, progress.header_height + 1..first_height, Urgency::Background).await?;
        update_progress(context, move |progress| progress.header_height = final_height).await?;
    }
    let Some(header) = read_header(context, final_height).await? else { return Ok(()) };
    let set_count = header.get_set_id(context.parameters()) + u64::from(header.is_handover(context.parameters()));
    if set_count > progress.proven_set_count {
        let first_set_id = progress.proven_set_count.max(find_set_id(context, recent_start).await?);
        fill_proofs(context, first_set_id..set_count, Urgency::Background).await?;
        update_progress(context, move |progress| progress.proven_set_count = set_count).await?;
    }
    Ok(())
}

async fn read_header(context: &Arc<NodeContext>, height: Height) -> Result<Option<Header>> {
    load_headers(context, [height].into()).await;
    use_store(context, move |_, store| Ok(store.read_header(height)?.map(|signed| signed.header))).await
}

async fn find_set_id(context: &Arc<NodeContext>, height: Height) -> Result<u64> {
    if height == 0 {
        return Ok(0);
    }
    let header = read_header(context, height).await?.with_context(|| format!("no header at height {height}"))?;
    Ok(header.get_set_id(context.parameters()))
}

async fn heal_history(context: Arc<NodeContext>) -> Result<()> {
    loop {
        tokio::time::sleep(context.time_unit() * 6).await;
        load_headers(&context, list_restart_child_heights(&context)).await;
        if let Err(error) = refetch_missing_values(&context).await {
            tracing::warn!("cannot heal the stored history: {error:#}");
        }
    }
}

/// Fetches what reads have missed, except in a long gap that a pass is about to fill, or in a segment that is not kept.
async fn refetch_missing_values(context: &Arc<NodeContext>) -> Result<()> {
    let (store, progress) = (&context.chain_store, update_progress(context, |_| {}).await?);
    let last_height =
        context.chain.get_view().finalized.block.height.min(progress.header_height + PASS_INTERVAL_BLOCKS);
    let (mut old_heights, set_ids) = (store.missing_headers.take_keys(), store.missing_proofs.take_keys());
    if old_heights.is_empty() && set_ids.is_empty() {
        return Ok(());
    }
    let recent_start = find_recent_start(context, &context.chain.get_view().finalized.state).await?;
    let recent_heights = old_heights.split_off(&recent_start);
    load_headers(context, select_kept_keys(context, SegmentKind::Headers, old_heights).await?).await;
    for height in recent_heights.into_iter().rev() {
        // A header is checked by its child, so the walk starts at the next one that is stored.
        let find_stored = move |_: &Arc<NodeContext>, store: &ChainStore| {
            Ok((height.max(1)..=last_height).find(|&key| matches!(store.read_header(key), Ok(Some(_)))))
        };
        if let Some(stored_height) = use_store(context, find_stored).await? {
            fill_headers(context, height.max(1), stored_height).await?;
        }
    }
    let mut old_set_ids = set_ids;
    let recent_set_ids = old_set_ids.split_off(&find_set_id(context, recent_start).await?);
    for &set_id in (&select_kept_keys(context, SegmentKind::Proofs, old_set_ids).await? | &recent_set_ids)
        .range(..progress.proven_set_count)
    {
        load_proof(context, set_id).await;
    }
    Ok(())
}

async fn select_kept_keys(
    context: &Arc<NodeContext>,
    kind: SegmentKind,
    mut keys: BTreeSet<u64>,
) -> Result<BTreeSet<u64>> {
    use_store(context, move |_, store| {
        let kept_indices = store.list_kept_segments(kind)?;
        keys.retain(|&key| kept_indices.contains(&store.get_segment(kind, key).index));
        Ok(keys)
    })
    .await
}

async fn update_progress(
    context: &Arc<NodeContext>,
    update: impl FnOnce(&mut Progress) + Send + 'static,
) -> Result<Progress> {
    use_store(context, |context, store| {
        let (mut file, stored) = ValueFile::open(&context.config.chain_directory().join("backfill"))?;
        let mut progress: Progress = stored.unwrap_or_default();
        update(&mut progress);
        if Some(progress) != stored {
            store.sync_history()?;
            file.write_value(&progress)?;
        }
        Ok(progress)
    })
    .await
}

/// Walks down from the stored header at `last`, so that each header is checked by the hash in its child.
async fn fill_headers(context: &Arc<NodeContext>, first: Height, last: Height) -> Result<()> {
    let read_last = move |_: &Arc<NodeContext>, store: &ChainStore| store.read_header(last)?.context("no final header");
    let mut child = use_store(context, read_last).await?.header;
    while child.height > first {
        let last = child.height - 1;
        // Stored headers are written again, since a power loss may have kept them without their accumulator nodes.
        let headers: Vec<SignedHeader> = use_store(context, move |_, store| {
            let headers = (first..=last).rev().take(SCAN_LENGTH).map_while(|key| store.read_header(key).transpose());
            Ok(headers.collect::<StoreResult<_>>()?)
        })
        .await?;
        let store_headers = move |context: &Arc<NodeContext>, headers: &[_]| store_ancestors(context, child, headers);
        child = if headers.is_empty() {
            fetch_items(context, BackfillRequest::Headers { first, last }, Urgency::Background, store_headers).await?
        } else {
            use_store(context, move |context, _| store_headers(context, &headers)).await?
        };
    }
    Ok(())
}

/// Stores `headers` if they are the ancestors of `child` in descending order, and returns the lowest.
fn store_ancestors(context: &NodeContext, mut child: Header, headers: &[SignedHeader]) -> Result<Header> {
    let checks: Vec<_> = headers.iter().map(|signed| signed.to_signature_check(&context.network_id)).collect();
    ensure!(verify_signatures(&checks), "a header below height {} has an invalid signature", child.height);
    for signed in headers {
        ensure!(signed.header.compute_hash() == child.parent_hash, "wrong parent for height {}", child.height);
        context.chain_store.write_old_header(signed)?;
        child.clone_from(&signed.header);
    }
    Ok(child)
}
