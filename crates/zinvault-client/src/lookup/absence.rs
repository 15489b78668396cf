//! Proves that a volume has no further deal of an account, if some of its holders have not answered.
//!
//! A quorum of indexes lists the file's deal indices, and any holder proves those deals against the ledger's prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::VolumeId;

use super::MAX_CONCURRENT_VOLUMES;
use super::holders::HolderQuery;
use super::index::MIN_DISPUTE_TIMEOUT;
use crate::ClientError;
use crate::chain::{LightClient, Quorum, StateReader};
use crate::transport::{CallError, Hedge, Node, QueryBatch};
use crate::wire::{DealIndicesRequest, DealProofsRequest, MAX_BATCH_LENGTH};

/// An operator's deal indices for each query of a batch.
type IndicesResponse = (Arc<Node>, Vec<Vec<u32>>);

/// Answers each query with the proven entries of all deals that match it.
pub(super) async fn prove_deals(
    light_client: Arc<LightClient>,
    state: Arc<StateReader>,
    batch: QueryBatch<HolderQuery, Vec<DealEntry>>,
) {
    let request = DealIndicesRequest {
        min_height: batch.iter().map(|(item, _)| item.min_height).max().unwrap_or(0),
        queries: batch.iter().map(|(item, _)| item.query).collect(),
    };
    let indices_by_query = match fetch_deal_indices(&light_client, &request).await {
        Ok(indices_by_query) => indices_by_query,
        Err(error) => return batch.into_iter().for_each(|(_, sender)| drop(sender.send(Err(error.clone())))),
    };
    let mut volumes = BTreeMap::<_, (BTreeSet<_>, Vec<_>)>::new();
    for (item, indices) in batch.into_iter().zip(indices_by_query) {
        let (deal_indices, items) = volumes.entry(item.0.query.volume_id).or_default();
        deal_indices.extend(indices);
        items.push(item);
    }
    let (light_client, state) = (&light_client, &state);
    futures::stream::iter(volumes)
        .for_each_concurrent(MAX_CONCURRENT_VOLUMES, |(volume_id, (deal_indices, items))| async move {
            let result = fetch_entries(light_client, state, volume_id, deal_indices).await;
            for (HolderQuery { query, .. }, sender) in items {
                let entries = result.as_ref().map(|entries| entries.iter().filter(|entry| query.is_match(entry)));
                let _ = sender.send(entries.map(|entries| entries.copied().collect()).map_err(Clone::clone));
            }
        })
        .await;
}

/// Returns for each query the list on which a quorum agrees, or else the union of all lists.
async fn fetch_deal_indices(
    light_client: &LightClient,
    request: &DealIndicesRequest,
) -> Result<Vec<Vec<u32>>, ClientError> {
    let call_node = |node: Arc<Node>| async move {
        let lists = node.send_long_poll(request, light_client.network.time_unit()).await?;
        let (found, expected) = (lists.len(), request.queries.len());
        let build_error = || CallError::Invalid(format!("the response has {found} results, expected {expected}"));
        (found == expected).then_some(lists).ok_or_else(build_error)
    };
    let quorum = light_client.resolve_quorum().await;
    let mut hedge = light_client.hedge_across_quorum(&quorum, call_node);
    let (mut responses, true) = hedge.wait_for_quorum(&quorum).await else {
        return Err(hedge.build_error(&format!("the deal indices of {quorum}")));
    };
    let deadline = tokio::time::Instant::now() + MIN_DISPUTE_TIMEOUT;
    let mut lists = Vec::new();
    for query_index in 0..request.queries.len() {
        while find_agreed_list(&quorum, &responses, query_index).is_none()
            && let Ok(Some(response)) = tokio::time::timeout_at(deadline, hedge.wait_for_response()).await
        {
            hedge.start_calls(2);
            responses.push(response);
        }
        let merge_lists = || responses.iter().flat_map(|(_, lists)| &lists[query_index]).copied().collect();
        lists.push(find_agreed_list(&quorum, &responses, query_index).unwrap_or_else(merge_lists));
    }
    Ok(lists)
}

fn find_agreed_list(quorum: &Quorum, responses: &[IndicesResponse], query_index: usize) -> Option<Vec<u32>> {
    let mut nodes_by_list = BTreeMap::<_, Vec<_>>::new();
    for (node, lists) in responses {
        nodes_by_list.entry(&lists[query_index]).or_default().push(node);
    }
    nodes_by_list.into_iter().find_map(|(list, nodes)| quorum.is_reached(nodes).then(|| list.clone()))
}

/// Fetches the proven entries at those of `deal_indices` that the final state has.
async fn fetch_entries(
    light_client: &LightClient,
    state: &StateReader,
    volume_id: VolumeId,
    deal_indices: BTreeSet<u32>,
) -> Result<Vec<DealEntry>, ClientError> {
    let Some(volume) = state.volumes.run_query(volume_id).await? else { return Ok(Vec::new()) };
    let deal_indices = Vec::from_iter(deal_indices.range(..volume.prefix.deal_count).copied());
    // More holders have sealed a shorter prefix.
    let mut prefixes = [volume.saved_prefix].into_iter().chain(volume.appends.iter().map(|append| append.prefix));
    let prefix = prefixes.find(|prefix| deal_indices.last() < Some(&prefix.deal_count)).unwrap_or(volume.prefix);
    drop(prefixes);
    let operator_ids = BTreeSet::from_iter(volume.list_source_ids());
    let mut entries = Vec::new();
    for deal_indices in deal_indices.chunks(MAX_BATCH_LENGTH) {
        let request = &DealProofsRequest { volume_id, prefix, deal_indices: deal_indices.to_vec() };
        let call_node = |node: Arc<Node>| async move { verify_proofs(request, &node.send_request(request).await?) };
        let holders = light_client.resolve_operators(&operator_ids).await;
        let mut hedge = Hedge::new(holders, &light_client.query_delay, call_node);
        let Some((_, proven_entries)) = hedge.wait_for_response().await else {
            return Err(hedge.build_error(&format!("the deal proofs of volume {volume_id}")));
        };
        entries.extend(proven_entries);
    }
    Ok(entries)
}

fn verify_proofs(request: &DealProofsRequest, proofs: &[DealProof]) -> Result<Vec<DealEntry>, CallError> {
    let is_valid = proofs.iter().map(|proof| &proof.deal_index).eq(&request.deal_indices)
        && proofs.iter().all(|proof| proof.verify(&request.prefix));
    let build_error = || CallError::Invalid(format!("the deals of volume {} are unproven", request.volume_id));
    is_valid.then(|| proofs.iter().map(|proof| proof.entry).collect()).ok_or_else(build_error)
}
