//! The second step of a look-up: one request per volume asks its holders for the deals of many files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::oneshot;
use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::saved::{SavedError, SavedProof};

use crate::ClientError;
use crate::chain::{ChainStatus, LightClient, ProofCache, StateReader};
use crate::receipt::{Receipt, VolumeProof};
use crate::term::has_most_of_term_left;
use crate::time::get_current_time_ms;
use crate::transport::{CallError, Hedge, Node, QueryBatch};
use crate::wire::{
    ChainProofRequest, DealQuery, DealsRequest, DealsResponse, MAX_QUERY_DEALS, RecoverDealsRequest,
    RecoverStatusRequest, StoredDeal,
};

const MAX_CONCURRENT_REQUESTS: usize = 64;
/// The number of holders that must agree that a volume has no reusable deal for a query. One alone could make an account
/// pay twice, or hide a saved file.
const ABSENCE_QUORUM: usize = 2;
/// The operators that are asked if the holders do not answer.
const MAX_OTHER_NODES: usize = 4;

/// A query with the holders to send it to.
pub(super) struct HolderQuery {
    pub query: DealQuery,
    pub operator_ids: Vec<OperatorId>,
    pub min_height: Height,
    /// Whether a recovered proof may name a later block than the file's receipt.
    pub accepts_later_proof: bool,
}

/// The holders' answer to a [`HolderQuery`].
pub(super) struct VolumeDeals {
    pub deals: Vec<FoundDeal>,
    /// Set if no deal is reusable, and some holder has not confirmed that.
    pub is_unconfirmed: bool,
}

/// A deal as a holder reported it. It matches the query, but is not proven.
#[derive(Debug, Clone)]
pub(crate) struct FoundDeal {
    pub volume_id: VolumeId,
    pub entry: DealEntry,
    pub state: DealState,
}

impl FoundDeal {
    /// Orders deals from worst to best: a saved one beats any other, and a later expiry beats an earlier one.
    pub fn get_rank(&self) -> (bool, u64) {
        (matches!(self.state, DealState::Saved(_)), self.entry.expires_at_ms)
    }

    /// Returns whether the deal has not expired at `now_ms`.
    pub fn is_live(&self, now_ms: u64) -> bool {
        self.entry.expires_at_ms > now_ms
    }

    /// Returns whether a write of the same bytes at `now_ms` needs no other deal.
    pub fn is_reusable(&self, now_ms: u64) -> bool {
        self.is_live(now_ms) && has_most_of_term_left(&self.entry, now_ms)
    }
}

/// See [`StoredDeal`].
#[derive(Debug, Clone)]
pub(crate) enum DealState {
    Pending,
    Saved(Box<UnverifiedReceipt>),
}

/// The parts of a receipt that come from a holder.
#[derive(Debug, Clone)]
pub(crate) struct UnverifiedReceipt {
    deal: DealProof,
    catalog_entry: Option<Box<DealProof>>,
    volume: Arc<UnverifiedVolumeProof>,
}

#[derive(Debug)]
struct UnverifiedVolumeProof {
    proof: SavedProof,
    source: Arc<Node>,
    verification: OnceLock<Result<Arc<VolumeProof>, SavedError>>,
}

impl UnverifiedReceipt {
    /// Returns the height of the block that records the last copy.
    pub fn seal_height(&self) -> Height {
        self.volume.proof.saved.seal_height()
    }

    /// Returns whether a chain at `status` proves the receipt without a wait.
    pub fn is_buried(&self, status: &ChainStatus, confirmation_depth: u64) -> bool {
        self.is_buried_at(status.tip_height, confirmation_depth)
            && status.reported_final_height >= self.volume.proof.outcome_height
    }

    /// Returns whether a chain of `tip_height` is long enough to prove the receipt.
    pub fn is_buried_at(&self, tip_height: Height, confirmation_depth: u64) -> bool {
        tip_height >= self.seal_height().saturating_add(confirmation_depth).max(self.volume.proof.outcome_height)
    }

    /// Fetches the chain proof and verifies the receipt.
    pub async fn verify(self: Box<Self>, proofs: &ProofCache) -> Result<Receipt, ClientError> {
        let (seal_height, outcome_height) = (self.seal_height(), self.volume.proof.outcome_height);
        let chain = proofs.get_proof(ChainProofRequest { seal_height, outcome_height }).await?;
        let Self { deal, catalog_entry, volume } = *self;
        let verification = volume.verification.get_or_init(|| VolumeProof::verify(volume.proof.clone(), chain));
        verification
            .clone()
            .and_then(|verified| Receipt::new(deal, verified)?.with_catalog_entry(catalog_entry.as_deref()))
            .map_err(|error| {
                volume.source.record_error(&CallError::from_invalid(&error));
                ClientError::Unavailable(format!("{} sent an invalid receipt: {error}", volume.source.url))
            })
    }
}

pub(super) async fn query_holders(
    light_client: Arc<LightClient>,
    state: Arc<StateReader>,
    batch: QueryBatch<HolderQuery, VolumeDeals>,
) {
    let mut batches_by_volume = BTreeMap::<_, Vec<_>>::new();
    for item in batch {
        batches_by_volume.entry((item.0.query.volume_id, item.0.accepts_later_proof)).or_default().push(item);
    }
    futures::stream::iter(batches_by_volume)
        .for_each_concurrent(MAX_CONCURRENT_REQUESTS, |((volume_id, _), batch)| {
            query_volume(&light_client, &state, volume_id, batch)
        })
        .await;
}

async fn query_volume(
    light_client: &LightClient,
    state: &StateReader,
    volume_id: VolumeId,
    batch: QueryBatch<HolderQuery, VolumeDeals>,
) {
    let operator_ids: BTreeSet<_> = batch.iter().flat_map(|(item, _)| &item.operator_ids).copied().collect();
    let accepts_later_proofs = batch.iter().all(|(item, _)| item.accepts_later_proof);
    let request = &DealsRequest {
        min_height: batch.iter().map(|(item, _)| item.min_height).max().unwrap_or(0),
        queries: batch.iter().map(|(item, _)| item.query).collect(),
    };
    let call_node = |node: Arc<Node>| async move {
        let response = node.send_long_poll(request, light_client.network.time_unit()).await?;
        parse_response(&node, &request.queries, response)
    };
    let holders = light_client.resolve_operators(&operator_ids).await;
    let is_final = request.min_height <= light_client.status.borrow().reported_final_height;
    let delay = if is_final { &light_client.query_delay } else { &light_client.finality_delay };
    let mut hedge = Hedge::new(holders, delay, call_node);

    let mut open_queries = Vec::from_iter(batch.into_iter().map(|(item, sender)| {
        Some(OpenQuery { sender, has_account: item.query.account_id.is_some(), answer_count: 0, deals: Vec::new() })
    }));
    let mut response_count = 0;
    while open_queries.iter().any(Option::is_some) {
        // Once a quorum reports no deal, the remaining holders get a short time to contradict it.
        let mut timeout = Duration::MAX;
        if open_queries.iter().flatten().all(|query| query.answer_count >= ABSENCE_QUORUM && !query.contradicts_index())
        {
            hedge.start_calls(operator_ids.len());
            timeout = light_client.query_delay.get_delay();
        }
        let Ok(Some((_, results))) = tokio::time::timeout(timeout, hedge.wait_for_response()).await else { break };
        response_count += 1;
        for (open_query, result) in open_queries.iter_mut().zip(results) {
            let Some(deals) = result else { continue };
            let Some(query) = open_query.take() else { continue };
            let now_ms = get_current_time_ms();
            if deals.iter().any(|deal| deal.is_reusable(now_ms)) {
                let _ = query.sender.send(Ok(VolumeDeals { deals, is_unconfirmed: false }));
            } else {
                let deals = if query.has_live_deal(now_ms) { query.deals } else { deals };
                *open_query = Some(OpenQuery { answer_count: query.answer_count + 1, deals, ..query });
            }
        }
    }
    // Any node can prove the deals that were saved just before their holders failed, and recover older ones.
    let call_other_node = |node: Arc<Node>| async move {
        let results = call_node(node.clone()).await?;
        if results.iter().all(Option::is_some) {
            return Ok(results);
        }
        let recovery = RecoverDealsRequest { queries: request.queries.clone() };
        let response = match accepts_later_proofs {
            true => node.send_long_poll(&RecoverStatusRequest(recovery), light_client.network.time_unit()).await,
            false => node.send_long_poll(&recovery, light_client.network.time_unit()).await,
        };
        let Ok(response) = response else { return Ok(results) };
        let recovered = parse_response(&node, &request.queries, response)?;
        Ok(Vec::from_iter(results.into_iter().zip(recovered).map(|(result, recovered)| result.or(recovered))))
    };
    let is_unanswered = |query: &OpenQuery| {
        query.answer_count < ABSENCE_QUORUM && !query.has_live_deal(get_current_time_ms())
            || query.contradicts_index() && response_count < operator_ids.len()
    };
    let others = open_queries.iter().flatten().any(is_unanswered).then(|| light_client.directory.list_operators());
    let others = others.into_iter().flatten().take(MAX_OTHER_NODES).collect();
    let mut other_hedge = Hedge::new(others, &light_client.query_delay, call_other_node);
    let mut has_queued_custodians = false;
    while open_queries.iter().flatten().any(is_unanswered) {
        let Some((_, results)) = other_hedge.wait_for_response().await else {
            if std::mem::replace(&mut has_queued_custodians, true) {
                break;
            }
            // Only custodians can decode deal entries that share a shard segment with a withheld file.
            let Some(custodian_ids) = Box::pin(state.find_recovery_custodians(&[volume_id])).await else { break };
            other_hedge.prioritize_nodes(light_client.resolve_operators(&custodian_ids).await);
            continue;
        };
        for (open_query, result) in open_queries.iter_mut().zip(results) {
            let deals =
                Vec::from_iter(result.into_iter().flatten().filter(|it| matches!(it.state, DealState::Saved(_))));
            if let Some(query) = open_query.take_if(|_| !deals.is_empty()) {
                let _ = query.sender.send(Ok(VolumeDeals { deals, is_unconfirmed: false }));
            }
        }
    }
    for query in open_queries.into_iter().flatten() {
        let build_error = || hedge.build_error(&format!("the deals of volume {volume_id}"));
        let is_unconfirmed = query.answer_count < operator_ids.len();
        let result = if is_unanswered(&query) { Err(build_error()) } else { Ok(query.deals) };
        let _ = query.sender.send(result.map(|deals| VolumeDeals { deals, is_unconfirmed }));
    }
}

/// A query for which no holder has reported a reusable deal so far.
struct OpenQuery {
    sender: oneshot::Sender<Result<VolumeDeals, ClientError>>,
    has_account: bool,
    answer_count: usize,
    /// The first answer with a live deal, or else the last one.
    deals: Vec<FoundDeal>,
}

impl OpenQuery {
    /// Returns whether the holders deny every deal of a file that the indexes list. All of them must then do so.
    fn contradicts_index(&self) -> bool {
        !self.has_account && self.deals.is_empty()
    }

    fn has_live_deal(&self, now_ms: u64) -> bool {
        self.deals.iter().any(|deal| deal.is_live(now_ms))
    }
}

fn parse_response(
    source: &Arc<Node>,
    queries: &[DealQuery],
    response: DealsResponse,
) -> Result<Vec<Option<Vec<FoundDeal>>>, CallError> {
    if response.results.len() != queries.len() {
        let (found, expected) = (response.results.len(), queries.len());
        return Err(CallError::Invalid(format!("the response has {found} results, expected {expected}")));
    }
    let volume_proofs: Vec<_> = (response.saved_proofs.into_iter())
        .map(|proof| Arc::new(UnverifiedVolumeProof { proof, source: source.clone(), verification: OnceLock::new() }))
        .collect();
    let parse_deals = |query, deals: Vec<StoredDeal>| {
        let mut deals = deals.into_iter().peekable();
        let parse_next_deal = || {
            let (deal, entry) = (deals.next()?, deals.next_if(|next| matches!(next, StoredDeal::AttachedEntry(_))));
            Some(parse_deal(query, deal, entry, &volume_proofs))
        };
        std::iter::from_fn(parse_next_deal).take(MAX_QUERY_DEALS).collect()
    };
    (queries.iter().zip(response.results))
        .map(|(query, deals)| deals.map(|deals| parse_deals(query, deals)).transpose())
        .collect()
}

fn parse_deal(
    query: &DealQuery,
    deal: StoredDeal,
    next_deal: Option<StoredDeal>,
    volume_proofs: &[Arc<UnverifiedVolumeProof>],
) -> Result<FoundDeal, CallError> {
    let catalog_entry = if let Some(StoredDeal::AttachedEntry(proof)) = next_deal { Some(proof.into()) } else { None };
    let (entry, state) = match deal {
        StoredDeal::AttachedEntry(_) => return Err(CallError::from_invalid("a catalog entry follows no deal")),
        StoredDeal::Pending(entry) => (entry, DealState::Pending),
        StoredDeal::Saved { proof, saved_proof_index } => {
            let volume = (volume_proofs.get(saved_proof_index as usize).cloned())
                .ok_or_else(|| CallError::Invalid(format!("saved_proof_index {saved_proof_index} is out of range")))?;
            (proof.entry, DealState::Saved(Box::new(UnverifiedReceipt { deal: proof, catalog_entry, volume })))
        }
    };
    if entry.file_id != query.file_id || query.account_id.is_some_and(|account_id| account_id != entry.account_id) {
        return Err(CallError::Invalid(format!("deal {} does not match {query:?}", entry.compute_deal_id())));
    }
    Ok(FoundDeal { volume_id: query.volume_id, entry, state })
}
