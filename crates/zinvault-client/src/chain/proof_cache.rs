//! Fetches and verifies each chain proof once, however many receipts share it.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use zinvault_ledger::light::ChainProof;

use super::LightClient;
use crate::ClientError;
use crate::receipt::SharedProof;
use crate::transport::{CallError, Hedge, HedgeDelay, Node};
use crate::wire::ChainProofRequest;
use crate::wire::time::CHAIN_PROOF_WAIT_TIME_UNITS;

/// When the cache is full, the oldest entry is evicted.
const CACHE_CAPACITY: usize = 64;
/// The most nodes that hold one request at a time. All of them answer when its block is certified.
const MAX_CALL_COUNT: usize = 8;

/// This many nodes are asked at once, so that a frozen or lagging one delays no receipt.
const FIRST_CALL_COUNT: usize = 2;

type ProofResult = Result<Arc<SharedProof>, ClientError>;

/// Recent chain proofs, and the requests for them that are running.
pub(crate) struct ProofCache {
    light_client: Arc<LightClient>,
    /// Longer than that of queries, because a node holds the request until the last header is certified.
    hedge_delay: Arc<HedgeDelay>,
    entries: Mutex<VecDeque<(ChainProofRequest, Shared<BoxFuture<'static, ProofResult>>)>>,
}

impl ProofCache {
    /// Creates an empty cache.
    pub fn new(light_client: Arc<LightClient>) -> Self {
        let time_unit = light_client.network.time_unit();
        Self {
            light_client,
            hedge_delay: Arc::new(HedgeDelay::new(time_unit / 10, time_unit)),
            entries: Mutex::default(),
        }
    }

    /// Fetches the verified proof without the cache, whose entries may end at an old certificate.
    pub async fn fetch_current_proof(&self, request: ChainProofRequest) -> ProofResult {
        fetch_proof(self.light_client.clone(), self.hedge_delay.clone(), request).await
    }

    /// Returns the verified proof. Concurrent callers share one request, and a failure is not cached.
    pub async fn get_proof(&self, request: ChainProofRequest) -> ProofResult {
        if let Some(proof) = self.find_proof(request) {
            return Ok(proof);
        }
        // The seal records of one block have their outcomes in several, and one proof has the headers of them all.
        let ChainProofRequest { seal_height, outcome_height } = request;
        if outcome_height <= seal_height.saturating_add(self.light_client.network.confirmation_depth()) {
            let proof = self.get_shared_proof(ChainProofRequest { seal_height, outcome_height: seal_height }).await?;
            if proof.matches_request(&request) {
                return Ok(proof);
            }
        }
        self.get_shared_proof(request).await
    }

    /// Returns a proof for `request` that has been verified already.
    pub fn find_proof(&self, request: ChainProofRequest) -> Option<Arc<SharedProof>> {
        let entries = self.entries.lock();
        let mut proofs = entries.iter().filter_map(|(_, proof)| proof.peek()?.as_ref().ok());
        proofs.find(|proof| proof.matches_request(&request)).cloned()
    }

    /// Verifies the answer to `request` that `node` has pushed, and caches it.
    pub async fn add_proof(
        &self,
        node: &Node,
        request: ChainProofRequest,
        proof: &ChainProof,
    ) -> Result<Arc<SharedProof>, CallError> {
        let proof = verify_proof(&self.light_client, node, request, proof).await?;
        let entry = std::future::ready(Ok(proof.clone())).boxed().shared();
        // `peek` sees a result only after a poll.
        drop(entry.clone().now_or_never());
        let mut entries = self.entries.lock();
        entries.push_front((request, entry));
        entries.truncate(CACHE_CAPACITY);
        Ok(proof)
    }

    /// Waits until the block at `seal_height` has k others on top, and starts the request for its proof.
    pub async fn prefetch_proof(&self, seal_height: u64) {
        let last_height = seal_height.saturating_add(self.light_client.network.confirmation_depth());
        self.light_client.wait_for_status(|status| status.tip_height >= last_height).await;
        drop(self.get_shared_proof(ChainProofRequest { seal_height, outcome_height: seal_height }));
    }

    fn get_shared_proof(&self, request: ChainProofRequest) -> impl Future<Output = ProofResult> + use<> {
        let mut entries = self.entries.lock();
        if let Some(index) = entries.iter().position(|(key, _)| *key == request) {
            if !matches!(entries[index].1.peek(), Some(Err(_))) {
                return entries[index].1.clone();
            }
            entries.remove(index);
        }
        // A separate task, because a shared future wakes all of its waiters each time that it makes progress.
        let task = tokio::spawn(fetch_proof(self.light_client.clone(), self.hedge_delay.clone(), request));
        let proof = task.map(|result| result.map_err(|error| ClientError::Unavailable(error.to_string()))?);
        let proof = proof.boxed().shared();
        entries.push_front((request, proof.clone()));
        entries.truncate(CACHE_CAPACITY);
        proof
    }
}

async fn fetch_proof(
    light_client: Arc<LightClient>,
    hedge_delay: Arc<HedgeDelay>,
    request: ChainProofRequest,
) -> ProofResult {
    let light_client = &*light_client;
    let call_node = |node: Arc<Node>| async move {
        let proof =
            node.send_long_poll(&request, CHAIN_PROOF_WAIT_TIME_UNITS * light_client.network.time_unit()).await?;
        verify_proof(light_client, &node, request, &proof).await
    };
    let mut hedge =
        Hedge::new(light_client.directory.list_nodes(), &hedge_delay, call_node).with_max_concurrency(MAX_CALL_COUNT);
    hedge.prioritize_nodes(light_client.list_followed_nodes());
    hedge.start_calls(FIRST_CALL_COUNT);
    hedge.get_first_response("the chain proof of a receipt").await
}

async fn verify_proof(
    light_client: &LightClient,
    node: &Node,
    request: ChainProofRequest,
    proof: &ChainProof,
) -> Result<Arc<SharedProof>, CallError> {
    // The founders convince anyone who verifies the receipt later, and the checkpoint convinces this client.
    let network = &light_client.network;
    let verify_votes = |checks: &[_]| light_client.verified_votes.verify_votes(checks);
    let verified = SharedProof::verify_with(proof, network.founders(), network.confirmation_depth(), verify_votes)
        .map_err(CallError::from_invalid)?;
    // The first check has verified the anchor's signatures.
    if light_client.get_checkpoint().verify_finality_with(&proof.anchor, |_| true).is_err() {
        light_client.verify_certified(node, &proof.anchor).await?;
    }
    if !verified.matches_request(&request) {
        return Err(CallError::Invalid(format!("the chain proof does not answer {request:?}")));
    }
    Ok(Arc::new(verified))
}
