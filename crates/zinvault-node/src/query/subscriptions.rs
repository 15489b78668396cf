//! The long polls of clients with pending uploads.
//!
//! The first request that needs a block's deals or a chain proof prepares it for all others. Without requests, nothing
//! is computed.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};
use zinvault_consensus::{ChainBlock, ChainView};
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::outcome::{AppendedDeals, Outcome};
use zinvault_ledger::signers::SignerSet;
use zinvault_ledger::{Hash, codec};
use zinvault_wire::{
    BlockEvents, ChainProofRequest, ErrorCode, MAX_PUSHED_DEALS, NextEventsRequest, ProofPosition, ReceiptGroup,
    ReceiptsRequest, ReceiptsResponse, SUBSCRIPTION_WAIT_TIME_UNITS, WireError,
};

use super::QueryService;
use super::proofs::Prover;
use super::routes::{check_batch_length, handle_events};
use super::saved_deals::{OutcomeProver, build_outcome_provers};
use crate::metrics::{Counter, Metrics};

/// The most requests that are held at a time. Each has up to 64 KiB of account ids.
const MAX_HELD_REQUESTS: usize = 2_048;
/// The entries of each cache. Requests concern the last 2k final blocks.
const CACHE_CAPACITY: usize = 32;
/// The most chain proofs in one response. The holders supply the receipts of further blocks.
const MAX_GROUP_COUNT: usize = 16;

/// Values that concurrent requests compute once. When it is full, the lowest key is evicted.
struct SharedCache<K, V>(Mutex<BTreeMap<K, Arc<OnceCell<Arc<V>>>>>);

impl<K: Ord + Copy, V> SharedCache<K, V> {
    async fn get_or_compute(
        &self,
        key: K,
        compute: impl Future<Output = Result<V, WireError>>,
    ) -> Result<Arc<V>, WireError> {
        let cell = {
            let mut cells = self.0.lock();
            let cell = cells.entry(key).or_default().clone();
            if cells.len() > CACHE_CAPACITY {
                cells.pop_first();
            }
            cell
        };
        cell.get_or_try_init(async || compute.await.map(Arc::new)).await.cloned()
    }
}

/// A chain proof in the parts of a [`ReceiptGroup`].
struct SplitChainProof {
    partial_proof: Vec<u8>,
    voter_set_hash: Hash,
    voters: SignerSet,
    trust_steps: Vec<FinalityProof>,
}

pub(super) struct Subscriptions {
    permits: Semaphore,
    /// By the height of a final block.
    outcomes: SharedCache<Height, Vec<OutcomeProver>>,
    chain_proofs: SharedCache<ChainProofRequest, SplitChainProof>,
    pushed_count: Counter,
}

impl Subscriptions {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            permits: Semaphore::new(MAX_HELD_REQUESTS),
            outcomes: SharedCache(Mutex::default()),
            chain_proofs: SharedCache(Mutex::default()),
            pushed_count: metrics.register_counter("pushed_receipts", "Receipts sent to subscribed clients"),
        }
    }

    fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, WireError> {
        let build_error =
            || WireError::new(ErrorCode::Busy, format!("the node holds {MAX_HELD_REQUESTS} subscriptions"));
        self.permits.try_acquire().map_err(|_| build_error())
    }
}

fn compute_deadline(service: &QueryService) -> Instant {
    Instant::now() + SUBSCRIPTION_WAIT_TIME_UNITS * service.context.time_unit()
}

pub(super) async fn handle_next_events(
    service: Arc<QueryService>,
    NextEventsRequest(request): NextEventsRequest,
) -> Result<Vec<BlockEvents>, WireError> {
    check_batch_length("account_ids", request.account_ids.as_deref().unwrap_or_default())?;
    let (_permit, mut views) = (service.subscriptions.acquire_permit()?, service.context.chain.subscribe());
    let has_block = views.wait_for(|view| !view.is_synced() || view.tip.block.height >= request.first_height);
    drop(timeout_at(compute_deadline(&service), has_block).await);
    handle_events(service.clone(), request).await
}

pub(super) async fn handle_receipts(
    service: Arc<QueryService>,
    mut request: ReceiptsRequest,
) -> Result<ReceiptsResponse, WireError> {
    check_batch_length("account_ids", &request.account_ids)?;
    request.account_ids.sort_unstable();
    request.account_ids.dedup();
    let (_permit, mut views) = (service.subscriptions.acquire_permit()?, service.context.chain.subscribe());
    let (deadline, first_tip_height) = (compute_deadline(&service), service.context.require_synced()?.tip.block.height);
    // A deal that is sent after the request is recorded above `first_tip_height`.
    let max_certified_height = first_tip_height + service.context.parameters().confirmation_depth;
    let get_position = |view: &ChainView| ProofPosition {
        certified_height: view.get_certified_block().height.min(max_certified_height),
        finalized_height: view.finalized.block.height,
    };
    loop {
        let view = service.context.require_synced()?;
        let position = get_position(&view);
        match build_groups(&service, &view, &request, position).await {
            Ok(groups) if !groups.is_empty() || position.certified_height > first_tip_height => {
                return Ok(ReceiptsResponse { position, groups });
            }
            Ok(_) => request.known_position = position,
            // Around a handover, a block below the certified one may have no certificate until it is final.
            Err(error) if error.code == ErrorCode::NotFound => {}
            Err(error) => return Err(error),
        }
        drop(view);
        let change = views.wait_for(|view| !view.is_synced() || get_position(view) != position);
        if !matches!(timeout_at(deadline, change).await, Ok(Ok(_))) {
            return Ok(ReceiptsResponse { position: request.known_position, groups: Vec::new() });
        }
    }
}

/// Proves the receipts of `request` that have become provable between its position and `position`.
async fn build_groups(
    service: &Arc<QueryService>,
    view: &Arc<ChainView>,
    request: &ReceiptsRequest,
    position: ProofPosition,
) -> Result<Vec<ReceiptGroup>, WireError> {
    let depth = service.context.parameters().confirmation_depth;
    let is_due = |it: ChainProofRequest| position.can_prove(it, depth) && !request.known_position.can_prove(it, depth);
    let (mut outcomes_by_proof, mut remaining_count) = (BTreeMap::<_, Vec<_>>::new(), MAX_PUSHED_DEALS);
    for (parent, block) in view.recent_blocks.iter().zip(view.recent_blocks.iter().skip(1)) {
        let outcome_height = block.header().height;
        let is_due_outcome = |outcome: &Outcome| match outcome {
            Outcome::Saved(saved) => is_due(ChainProofRequest { seal_height: saved.seal_height(), outcome_height }),
            _ => false,
        };
        if !block.applied.outcomes.iter().any(is_due_outcome) {
            continue;
        }
        let prepare = async { prepare_outcomes(service, view.clone(), parent.clone(), block.clone()).await };
        for prover in service.subscriptions.outcomes.get_or_compute(outcome_height, prepare).await?.iter() {
            let mut key = ChainProofRequest::from(&prover.proof);
            if is_due(key) && remaining_count > 0 && prover.has_deal_of(&request.account_ids) {
                // A proof has the headers of the k blocks above its seal block in any case.
                if key.outcome_height <= key.seal_height + depth {
                    key.outcome_height = key.seal_height;
                }
                let outcome = prover.prove_deals(&request.account_ids, remaining_count);
                remaining_count -= outcome.deals.len();
                outcomes_by_proof.entry(key).or_default().push(outcome);
            }
        }
    }
    let mut groups = Vec::new();
    for (key, outcomes) in outcomes_by_proof.into_iter().take(MAX_GROUP_COUNT) {
        let proof =
            service.subscriptions.chain_proofs.get_or_compute(key, split_chain_proof(service, view, key)).await?;
        let has_newer_steps = proof.trust_steps.last().is_none_or(|step| step.voters.set_id > request.trusted_set_id);
        groups.push(ReceiptGroup {
            partial_chain_proof: proof.partial_proof.clone(),
            voters: (proof.voter_set_hash != request.known_voter_set_hash).then(|| proof.voters.clone()),
            trust_steps: has_newer_steps.then(|| proof.trust_steps.clone()),
            outcomes,
        });
    }
    let outcomes = groups.iter().flat_map(|group| &group.outcomes);
    service.subscriptions.pushed_count.inc_by(outcomes.map(|outcome| outcome.deals.len() as u64).sum());
    Ok(groups)
}

async fn prepare_outcomes(
    service: &Arc<QueryService>,
    view: Arc<ChainView>,
    parent: Arc<ChainBlock>,
    block: Arc<ChainBlock>,
) -> Result<Vec<OutcomeProver>, WireError> {
    let prepare = move |service: &QueryService| {
        let mut stored_blocks = BTreeMap::<Height, Option<Vec<AppendedDeals>>>::new();
        let read_entries = |height, volume_id| {
            let read_block = || Some(service.context.chain_store.read_block(height).ok()??.appended);
            let appended = match view.find_recent_block(height) {
                Some(block) => &block.applied.appended,
                None => stored_blocks.entry(height).or_insert_with(read_block).as_ref()?,
            };
            Some(appended.iter().find(|deals| deals.volume_id == volume_id)?.entries.clone())
        };
        Ok(build_outcome_provers(parent.state(), &block.applied.outcomes, read_entries))
    };
    service.run_query(prepare).await
}

async fn split_chain_proof(
    service: &Arc<QueryService>,
    view: &Arc<ChainView>,
    request: ChainProofRequest,
) -> Result<SplitChainProof, WireError> {
    let view = view.clone();
    let split = move |service: &QueryService| {
        let mut proof = Prover::new(&service.context.chain_store, &view)?.prove_chain(request, &service.trust_path)?;
        let (voters, trust_steps) = (std::mem::take(&mut proof.anchor.voters), std::mem::take(&mut proof.trust_steps));
        let voter_set_hash = proof.anchor.header.voter_set_hash;
        Ok(SplitChainProof { partial_proof: codec::encode(&proof), voter_set_hash, voters, trust_steps })
    };
    service.run_query(split).await
}
