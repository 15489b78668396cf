//! Answers the requests of peers that are catching up, from the chain store.

use std::collections::HashMap;
use std::sync::Arc;

use tokio::sync::mpsc;
use zinvault_consensus::{Request, serve_request};
use zinvault_ledger::crypto::PublicKey;

use crate::{NodeContext, run_blocking};

/// Further requests are dropped, and their senders turn to other peers.
const QUEUE_LENGTH: usize = 64;
const MAX_REQUESTS_PER_PEER: usize = 4;

/// The requests that wait for the one task that serves them.
pub(super) struct RequestQueue {
    sender: mpsc::Sender<(Arc<PublicKey>, Request)>,
    /// Each queued request holds a clone of its peer's entry, so the reference count is that peer's request count.
    peers: HashMap<PublicKey, Arc<PublicKey>>,
}

async fn send_response(context: &NodeContext, peer: Arc<PublicKey>, request: Request) {
    let store = context.chain_store.clone();
    match run_blocking(move || serve_request(&*store, request).map(|message| message.encode())).await {
        Ok(response) => context.network.send(*peer, response),
        Err(error) => tracing::warn!(%error, ?request, "cannot serve a peer's request"),
    }
}

impl RequestQueue {
    pub fn spawn(context: &Arc<NodeContext>) -> Self {
        let (sender, mut receiver) = mpsc::channel::<(Arc<PublicKey>, Request)>(QUEUE_LENGTH);
        let shared = context.clone();
        context.spawn_service("sync-server", async move {
            let mut proof_tasks = tokio::task::JoinSet::new();
            while let Some((peer, request)) = receiver.recv().await {
                while proof_tasks.try_join_next().is_some() {}
                // An old proof may have to be fetched first, which must not delay other requests.
                if let Request::FinalityProof { set_id } = request
                    && proof_tasks.len() < QUEUE_LENGTH
                {
                    let context = shared.clone();
                    proof_tasks.spawn(async move {
                        super::load_proof(&context, set_id).await;
                        send_response(&context, peer, request).await;
                    });
                } else {
                    send_response(&shared, peer, request).await;
                }
            }
            Ok(())
        });
        Self { sender, peers: HashMap::new() }
    }

    pub fn push_request(&mut self, peer: PublicKey, request: Request) {
        self.peers.retain(|_, entry| Arc::strong_count(entry) > 1);
        let entry = self.peers.entry(peer).or_insert_with(|| Arc::new(peer));
        if Arc::strong_count(entry) <= MAX_REQUESTS_PER_PEER {
            let _ = self.sender.try_send((entry.clone(), request));
        }
    }
}
