//! Brings pages of headers, their roots and finality proofs into the chain store, and verifies them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use futures::StreamExt;
use tokio::sync::Semaphore;
use zinvault_consensus::Restart;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::header::{Header, SignedHeader};
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_ledger::version::is_live;
use zinvault_seal::Hash;
use zinvault_seal::merkle::{self, NodeId};
use zinvault_store::chain::{ChainReader, ChainStore, PAGE_LEVEL};

use super::{MAX_CONCURRENT_FETCHES, Urgency, fetch_items, use_store};
use crate::NodeContext;
use crate::chain::messages::BackfillRequest;

pub(super) const PAGE_LENGTH: u64 = 1 << PAGE_LEVEL;
/// The levels by which one request descends the block accumulator. Its response has 32 KiB.
const LEVELS_PER_REQUEST: u32 = 10;
/// A single page needs few nodes, and those are mostly stored already.
const ON_DEMAND_LEVELS_PER_REQUEST: u32 = 4;
const ON_DEMAND_TIMEOUT_UNITS: u32 = 2;

/// Tries to give the chain store the header and the history path of each of `heights` that is final.
pub(crate) async fn load_headers(context: &Arc<NodeContext>, mut heights: BTreeSet<Height>) {
    // The last pages are never deleted, so a new receipt costs no read here.
    let final_height = context.chain.get_view().finalized.block.height;
    heights.retain(|height| (1..final_height.saturating_sub(2 * PAGE_LENGTH)).contains(height));
    if heights.is_empty() {
        return;
    }
    let load_pages = async {
        let missing_indices = use_store(context, move |context, store| {
            let missing_heights = heights.into_iter().filter(|&height| !is_provable(store, height, final_height));
            let indices = BTreeSet::from_iter(missing_heights.map(|height| height / PAGE_LENGTH));
            context.old_chain.mark_pages_used(indices.iter().copied());
            Ok(indices)
        });
        let load_page = |index: u64| {
            fetch_on_demand(context, &context.old_chain.page_permits, async move {
                fill_page_roots(context, index * PAGE_LENGTH..(index + 1) * PAGE_LENGTH, Urgency::OnDemand).await?;
                fill_pages(context, index..index + 1, Urgency::OnDemand).await
            })
        };
        let indices = futures::stream::iter(missing_indices.await.unwrap_or_default());
        indices.for_each_concurrent(MAX_CONCURRENT_FETCHES, load_page).await;
    };
    let _ = tokio::time::timeout(ON_DEMAND_TIMEOUT_UNITS * context.time_unit(), load_pages).await;
}

/// Lists the heights of the first blocks after the configured restarts. Every node keeps their headers for its status.
pub(crate) fn list_restart_child_heights(context: &NodeContext) -> BTreeSet<Height> {
    context.config.chain.restarts.iter().map(|restart| restart.base.height.saturating_add(1)).collect()
}

fn is_provable(store: &ChainStore, height: Height, final_height: Height) -> bool {
    matches!(store.read_header(height), Ok(Some(_)))
        && matches!(store.build_history_path(height, final_height), Ok(Some(_)))
}

/// Returns those of the final headers at `heights` that are stored or can be fetched. Call it on a blocking thread.
pub(crate) fn read_final_headers(context: &Arc<NodeContext>, heights: BTreeSet<Height>) -> BTreeMap<Height, Header> {
    let load = context.shutdown.run_until_cancelled(load_headers(context, heights.clone()));
    tokio::runtime::Handle::current().block_on(load);
    let read_header = |height| Some((height, context.chain_store.read_header(height).ok()??.header));
    heights.into_iter().filter_map(read_header).collect()
}

/// Tries to give the chain store the proof of voter set `set_id`, if that set has handed over.
pub(crate) async fn load_proof(context: &Arc<NodeContext>, set_id: u64) {
    if set_id < context.chain.get_view().finalized.state.voters().set_id && !has_proof(context, set_id).await {
        let fetch = fetch_on_demand(
            context,
            &context.old_chain.proof_permits,
            fill_proofs(context, set_id..set_id + 1, Urgency::OnDemand),
        );
        let _ = tokio::time::timeout(ON_DEMAND_TIMEOUT_UNITS * context.time_unit(), fetch).await;
    }
}

/// A failure is only logged, because the caller's read then reports what is missing.
async fn fetch_on_demand(context: &NodeContext, permits: &Semaphore, fetch: impl Future<Output = Result<()>>) {
    let _permit = permits.acquire().await;
    context.old_chain.fetched_count.fetch_add(1, Ordering::Relaxed);
    if let Err(error) = fetch.await {
        tracing::debug!("cannot fetch an old part of the chain: {error:#}");
    }
}

/// Completes the accumulator nodes above the pages of `heights`, and their siblings, from the final state's peaks down.
pub(in crate::chain) async fn fill_page_roots(
    context: &Arc<NodeContext>,
    heights: Range<Height>,
    urgency: Urgency,
) -> Result<()> {
    let mut verified_nodes = Vec::from_iter(context.chain.get_view().finalized.state.history().list_peak_nodes());
    while let Some((id, root)) = verified_nodes.pop() {
        let overlap = heights.start.max(id.index << id.level)..heights.end.min((id.index + 1) << id.level);
        if id.level <= PAGE_LEVEL || overlap.is_empty() {
            continue;
        }
        let level_count = if urgency == Urgency::OnDemand { ON_DEMAND_LEVELS_PER_REQUEST } else { LEVELS_PER_REQUEST };
        let level = id.level.saturating_sub(level_count).max(PAGE_LEVEL);
        let (first, count) = (id.index << (id.level - level), 1 << (id.level - level));
        let list_ids = move || (first..first + count).map(move |index| NodeId { level, index });
        let is_valid =
            move |nodes: &[Hash]| nodes.len() as u64 == count && merkle::compute_root(nodes.to_vec()) == root;
        let read_nodes = use_store(context, move |_, store| {
            Ok(Vec::from_iter(list_ids().map_while(|id| store.read_history_node(id).ok()?)))
        });
        let mut nodes = read_nodes.await?;
        if !is_valid(&nodes) {
            let store_nodes = move |context: &Arc<NodeContext>, nodes: &[Hash]| {
                let nodes = Vec::from_iter(nodes.iter().rev().copied());
                ensure!(is_valid(&nodes), "the nodes of level {level} do not have the root of {id:?}");
                list_ids().zip(&nodes).try_for_each(|(id, node)| context.chain_store.write_history_node(id, *node))?;
                Ok(nodes)
            };
            let request = BackfillRequest::Nodes { level, first, last: first + count - 1 };
            nodes = fetch_items(context, request, urgency, store_nodes).await?;
        }
        verified_nodes.extend(list_ids().zip(nodes));
    }
    Ok(())
}

/// The genesis has no header.
pub(super) fn get_page_heights(indices: &Range<u64>) -> RangeInclusive<Height> {
    (indices.start * PAGE_LENGTH).max(1)..=indices.end * PAGE_LENGTH - 1
}

/// Verifies `headers`, in descending order, against the stored roots of the pages `indices`.
pub(super) fn verify_pages(context: &NodeContext, indices: Range<u64>, headers: &[SignedHeader]) -> Result<()> {
    let (first, last) = get_page_heights(&indices).into_inner();
    let (store, expected_count) = (&context.chain_store, last + 1 - first);
    ensure!(headers.len() as u64 == expected_count, "got {} headers, expected {expected_count}", headers.len());
    let genesis_hash = (indices.start == 0).then_some(context.network_id);
    let hashes = genesis_hash.into_iter().chain(headers.iter().rev().map(|signed| signed.header.compute_hash()));
    for (index, root) in indices.zip(merkle::compute_subtree_roots(&Vec::from_iter(hashes), PAGE_LEVEL)) {
        let expected = store.read_history_node(NodeId { level: PAGE_LEVEL, index })?;
        ensure!(Some(root) == expected, "page {index} has root {root}, expected {expected:?}");
    }
    let checks = Vec::from_iter(headers.iter().map(|signed| signed.to_signature_check(&context.network_id)));
    ensure!(verify_signatures(&checks), "a header from height {first} to {last} has an invalid signature");
    Ok(())
}

/// Completes the headers of the pages `indices`, which fit one response. Their roots must be stored.
pub(super) async fn fill_pages(context: &Arc<NodeContext>, indices: Range<u64>, urgency: Urgency) -> Result<()> {
    let (first, last) = get_page_heights(&indices).into_inner();
    let is_complete = use_store(context, move |_, store| {
        Ok((first..=last).all(|height| matches!(store.read_header(height), Ok(Some(_)))))
    });
    if is_complete.await? {
        return Ok(());
    }
    let store_pages = move |context: &Arc<NodeContext>, headers: &[SignedHeader]| {
        verify_pages(context, indices, headers)?;
        Ok(headers.iter().try_for_each(|signed| context.chain_store.write_old_header(signed))?)
    };
    fetch_items(context, BackfillRequest::Headers { first, last }, urgency, store_pages).await
}

async fn has_proof(context: &Arc<NodeContext>, set_id: u64) -> bool {
    matches!(use_store(context, move |_, store| Ok(store.read_finality_proof(set_id)?)).await, Ok(Some(_)))
}

/// Returns the highest block that `restarts` may have adopted without a certificate while `final_height` was the last
/// final one, or else `final_height`.
fn find_last_uncertified_height(restarts: &[Restart], final_height: Height, confirmation_depth: u64) -> Height {
    let base_heights = restarts.iter().filter(|it| it.is_base_uncertified).map(|it| it.base.height);
    BTreeSet::from_iter(base_heights).into_iter().fold(final_height, |height, base_height| {
        if base_height.saturating_sub(height) <= confirmation_depth { height.max(base_height) } else { height }
    })
}

/// Completes the proofs of `set_ids`. Each is of a handover block, unless a restart has left that without a certificate.
pub(in crate::chain) async fn fill_proofs(
    context: &Arc<NodeContext>,
    set_ids: Range<u64>,
    urgency: Urgency,
) -> Result<()> {
    let Range { start: first, mut end } = set_ids;
    while end > first {
        let last = end - 1;
        if has_proof(context, last).await {
            end = last;
            continue;
        }
        let store_proofs = move |context: &Arc<NodeContext>, proofs: &[FinalityProof]| {
            let proofs = Vec::from_iter((first..=last).rev().zip(proofs));
            let confirmation_depth = context.parameters().confirmation_depth;
            let find_end_height = |header: &Header| match header.is_handover(context.parameters()) {
                true => header.height,
                // The base of an offline migration lies at most this far above the last certificate. New nodes do not know it.
                false if !is_live(header.protocol_version) => header.height.saturating_add(confirmation_depth),
                false => {
                    find_last_uncertified_height(&context.config.chain.restarts, header.height, confirmation_depth)
                }
            };
            let heights = proofs.iter().flat_map(|(_, proof)| [proof.header.height, find_end_height(&proof.header)]);
            let headers = read_final_headers(context, heights.collect());
            for &(set_id, proof) in &proofs {
                let (header, parameters) = (&proof.header, context.parameters());
                let is_last_proof = (headers.get(&find_end_height(header)))
                    .is_some_and(|end| end.is_handover(parameters) || end.get_set_id(parameters) > set_id);
                ensure!(
                    is_last_proof
                        && header.get_set_id(parameters) == set_id
                        && headers.get(&header.height) == Some(header),
                    "the proof for voter set {set_id} is not of that set's last certified block"
                );
                // The header is final and commits to the set, so the proof's own voters can be trusted.
                TrustedVoters::from_genesis(context.network_id, proof.voters.clone()).verify_finality(proof)?;
                context.chain_store.write_old_proof(proof)?;
            }
            Ok(proofs.len() as u64)
        };
        end -= fetch_items(context, BackfillRequest::Proofs { first, last }, urgency, store_proofs).await?;
    }
    Ok(())
}
