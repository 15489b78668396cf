//! Fetches and verifies each chain proof once, however many receipts share it.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use super::LightClient;
use crate::ClientError;
use crate::receipt::SharedProof;
use crate::transport::{CallError, Node};
use crate::wire::ChainProofRequest;

/// When the cache is full, the oldest entry is evicted.
const CACHE_CAPACITY: usize = 64;

type ProofResult = Result<Arc<SharedProof>, ClientError>;

/// Recent chain proofs, and the requests for them that are running.
pub(crate) struct ProofCache {
    light_client: Arc<LightClient>,
    entries: Mutex<VecDeque<(ChainProofRequest, Shared<BoxFuture<'static, ProofResult>>)>>,
}

impl ProofCache {
    /// Creates an empty cache.
    pub fn new(light_client: Arc<LightClient>) -> Self {
        Self { light_client, entries: Mutex::default() }
    }

    /// Fetches the verified proof without the cache, whose entries may end at an old certificate.
    pub async fn fetch_current_proof(&self, request: ChainProofRequest) -> ProofResult {
        fetch_proof(self.light_client.clone(), request).await
    }

    /// Returns the verified proof. Concurrent callers share one request, and a failure is not cached.
    pub fn get_proof(&self, request: ChainProofRequest) -> impl Future<Output = ProofResult> + use<> {
        let mut entries = self.entries.lock();
        if let Some(index) = entries.iter().position(|(key, _)| *key == request) {
            if !matches!(entries[index].1.peek(), Some(Err(_))) {
                return entries[index].1.clone();
            }
            entries.remove(index);
        }
        // A separate task, because a shared future wakes all of its waiters each time that it makes progress.
        let task = tokio::spawn(fetch_proof(self.light_client.clone(), request));
        let proof = task.map(|result| result.map_err(|error| ClientError::Unavailable(error.to_string()))?);
        let proof = proof.boxed().shared();
        entries.push_front((request, proof.clone()));
        entries.truncate(CACHE_CAPACITY);
        proof
    }
}

async fn fetch_proof(light_client: Arc<LightClient>, request: ChainProofRequest) -> ProofResult {
    let light_client = &*light_client;
    let call_node = |node: Arc<Node>| async move {
        let proof = node.send_request(&request).await?;
        // The checkpoint convinces this client, and the founders convince anyone who verifies the receipt later.
        light_client.verify_anchor(&node, &proof.anchor).await?;
        let network = &light_client.network;
        let proof = SharedProof::verify(&proof, network.founders(), network.confirmation_depth())
            .map_err(CallError::from_invalid)?;
        if !proof.matches_request(&request) {
            return Err(CallError::Invalid(format!("the chain proof does not answer {request:?}")));
        }
        Ok(Arc::new(proof))
    };
    let mut hedge = light_client.hedge_across_nodes(call_node);
    hedge.prioritize_nodes(light_client.status.borrow().source.iter().cloned().collect());
    hedge.get_first_response("the chain proof of a receipt").await
}
