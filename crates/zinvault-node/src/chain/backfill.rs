//! Fetches the headers and finality proofs that a snapshot skipped or damage destroyed, and serves them to other nodes.
//!
//! Receipts of old files need both. Consensus needs neither, so it does not wait for this.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::IndexedRandom;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::header::{Header, SignedHeader};
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_net::{MAX_BODY_LENGTH, Protocol};
use zinvault_store::StoreResult;
use zinvault_store::chain::{ChainReader, ChainStore, ValueFile};

use super::messages::BackfillRequest;
use crate::{NodeContext, run_blocking};

const MAX_REQUEST_LENGTH: usize = 64;
/// A response ends with the item that takes it past this length.
const TARGET_RESPONSE_LENGTH: usize = 2 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The failures after which the wait between requests reaches its cap of one time unit.
const MAX_BACKOFF_STEPS: u32 = 32;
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
        let height = views.wait_for(|view| view.is_synced()).await?.finalized.block.height;
        if let Err(error) = fill_gaps_below(&context, height).await {
            tracing::warn!("cannot backfill the history below height {height}: {error:#}");
            tokio::time::sleep(context.time_unit() * 6).await;
            continue;
        }
        let store = &context.chain_store;
        let is_pass_due =
            |final_height| store.skipped_height() > height || final_height > height + PASS_INTERVAL_BLOCKS;
        views.wait_for(|view| view.finalized.block.height > height && is_pass_due(view.finalized.block.height)).await?;
    }
}

async fn fill_gaps_below(context: &Arc<NodeContext>, final_height: Height) -> Result<()> {
    let progress = update_progress(context, |_| {}).await?;
    if final_height > progress.header_height {
        fill_headers(context, progress.header_height + 1, final_height).await?;
        update_progress(context, move |progress| progress.header_height = final_height).await?;
    }
    let read_final = move |_: &NodeContext, store: &ChainStore| Ok(store.read_header(final_height)?);
    let Some(SignedHeader { header, .. }) = use_store(context, read_final).await? else { return Ok(()) };
    let set_count = header.get_set_id(context.parameters()) + u64::from(header.is_handover(context.parameters()));
    if set_count > progress.proven_set_count {
        fill_proofs(context, progress.proven_set_count, set_count).await?;
        update_progress(context, move |progress| progress.proven_set_count = set_count).await?;
    }
    Ok(())
}

async fn heal_history(context: Arc<NodeContext>) -> Result<()> {
    loop {
        tokio::time::sleep(context.time_unit() * 6).await;
        if let Err(error) = refetch_missing_values(&context).await {
            tracing::warn!("cannot heal the stored history: {error:#}");
        }
    }
}

/// Fetches what reads have missed, except in a long gap that a pass is about to fill.
async fn refetch_missing_values(context: &Arc<NodeContext>) -> Result<()> {
    let (store, progress) = (&context.chain_store, update_progress(context, |_| {}).await?);
    let last_height =
        context.chain.get_view().finalized.block.height.min(progress.header_height + PASS_INTERVAL_BLOCKS);
    for height in store.missing_headers.take_keys().into_iter().rev() {
        // A header is checked by its child, so the walk starts at the next one that is stored.
        let find_stored = move |_: &NodeContext, store: &ChainStore| {
            Ok((height.max(1)..=last_height).find(|&key| matches!(store.read_header(key), Ok(Some(_)))))
        };
        if let Some(stored_height) = use_store(context, find_stored).await? {
            fill_headers(context, height.max(1), stored_height).await?;
        }
    }
    for &set_id in store.missing_proofs.take_keys().range(..progress.proven_set_count) {
        fill_proofs(context, set_id, set_id + 1).await?;
    }
    Ok(())
}

/// Runs `work` on a blocking thread.
async fn use_store<T: Send + 'static>(
    context: &Arc<NodeContext>,
    work: impl FnOnce(&NodeContext, &ChainStore) -> Result<T> + Send + 'static,
) -> Result<T> {
    let context = context.clone();
    run_blocking(move || work(&context, &context.chain_store)).await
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

/// Asks random peers until `store_items` accepts a response, and returns its result.
async fn fetch_items<T: BorshDeserialize, R: Send + 'static>(
    context: &Arc<NodeContext>,
    request: BackfillRequest,
    store_items: impl FnOnce(&NodeContext, &[T]) -> Result<R> + Clone + Send + 'static,
) -> R {
    let fetch_once = || async {
        let peer = *context.network.list_peers().choose(&mut rand::rng()).context("no peer is connected")?;
        anyhow::Ok(context.network.request(peer, Protocol::Sync, codec::encode(&request), REQUEST_TIMEOUT).await?)
    };
    let mut failure_count = 0u32;
    loop {
        let (response, store_items) = (fetch_once().await, store_items.clone());
        let result = use_store(context, move |context, _| {
            let items: Vec<T> = codec::decode(&response?, MAX_BODY_LENGTH)?;
            ensure!(!items.is_empty(), "the peer lacks the first item");
            store_items(context, &items)
        });
        match result.await {
            Ok(value) => return value,
            Err(error) if failure_count == MAX_BACKOFF_STEPS => {
                tracing::warn!(?request, "old receipts are unavailable until a peer sends the history: {error:#}");
            }
            Err(error) => tracing::debug!(?request, "cannot fetch the history: {error:#}"),
        }
        failure_count = failure_count.saturating_add(1);
        tokio::time::sleep(context.time_unit() * failure_count.min(MAX_BACKOFF_STEPS) / MAX_BACKOFF_STEPS).await;
    }
}

/// Walks down from the stored header at `last`, so that each header is checked by the hash in its child.
async fn fill_headers(context: &Arc<NodeContext>, first: Height, last: Height) -> Result<()> {
    let read_last = move |_: &NodeContext, store: &ChainStore| store.read_header(last)?.context("no final header");
    let mut child = use_store(context, read_last).await?.header;
    while child.height > first {
        let last = child.height - 1;
        // Stored headers are written again, since a power loss may have kept them without their accumulator nodes.
        let headers: Vec<SignedHeader> = use_store(context, move |_, store| {
            let headers = (first..=last).rev().take(SCAN_LENGTH).map_while(|key| store.read_header(key).transpose());
            Ok(headers.collect::<StoreResult<_>>()?)
        })
        .await?;
        let store_headers = move |context: &NodeContext, headers: &[_]| store_ancestors(context, child, headers);
        child = if headers.is_empty() {
            fetch_items(context, BackfillRequest::Headers { first, last }, store_headers).await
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

/// Completes the proofs of the sets from `first` to below `end`. Their headers must be stored.
async fn fill_proofs(context: &Arc<NodeContext>, first: u64, mut end: u64) -> Result<()> {
    while end > first {
        let last = end - 1;
        if use_store(context, move |_, store| Ok(store.read_finality_proof(last)?.is_some())).await? {
            end = last;
            continue;
        }
        let store_proofs = move |context: &NodeContext, proofs: &[FinalityProof]| {
            (first..=last).rev().zip(proofs).try_for_each(|(set_id, proof)| store_proof(context, set_id, proof))?;
            Ok(proofs.len() as u64)
        };
        end = end.saturating_sub(fetch_items(context, BackfillRequest::Proofs { first, last }, store_proofs).await);
    }
    Ok(())
}

fn store_proof(context: &NodeContext, set_id: u64, proof: &FinalityProof) -> Result<()> {
    let stored_header = context.chain_store.read_header(proof.header.height)?;
    let is_handover =
        proof.header.is_handover(context.parameters()) && proof.header.get_set_id(context.parameters()) == set_id;
    if !is_handover || stored_header.is_none_or(|stored| stored.header != proof.header) {
        bail!("the proof for voter set {set_id} is not of that set's handover block");
    }
    // The header is final and commits to the set, so the proof's own voters can be trusted.
    TrustedVoters::from_genesis(context.network_id, proof.voters.clone()).verify_finality(proof)?;
    Ok(context.chain_store.write_old_proof(proof)?)
}
