//! Checks the signatures of gossiped batches off the engine's thread.

use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::mpsc;
use zinvault_consensus::Message;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::NetworkId;
use zinvault_net::{GossipValidation, InboundMessage, Topic, Verdict};

use crate::{NodeContext, run_blocking};

/// Verified batches that wait for the engine. When it is full, gossip waits in the network's per-peer queues.
const QUEUE_LENGTH: usize = 256;
/// The most messages that share one hand-off to a blocking thread.
const MAX_GROUP_LENGTH: usize = 16;

/// A batch whose verdict the engine still has to give.
pub(super) type GossipedBatch = (VerifiedBatch, GossipValidation);

/// Starts one verifier for each network thread, and returns their output.
pub(super) fn spawn(context: &Arc<NodeContext>) -> mpsc::Receiver<GossipedBatch> {
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    for _ in 0..context.config.threads.network.get() {
        context.spawn_service("batch-verifier", verify_batches(context.clone(), sender.clone()));
    }
    receiver
}

async fn verify_batches(context: Arc<NodeContext>, output: mpsc::Sender<GossipedBatch>) -> anyhow::Result<()> {
    let (network, network_id) = (&context.network, context.network_id);
    loop {
        let mut messages = vec![network.next_gossip(Topic::Batches).await];
        let queued_messages = std::iter::from_fn(|| network.next_gossip(Topic::Batches).now_or_never());
        messages.extend(queued_messages.take(MAX_GROUP_LENGTH - 1));
        let verify_all =
            move || messages.into_iter().filter_map(|message| verify_batch(&network_id, message)).collect();
        for batch in run_blocking::<Vec<_>>(verify_all).await {
            if output.send(batch).await.is_err() {
                return Ok(());
            }
        }
    }
}

fn verify_batch(network_id: &NetworkId, message: InboundMessage) -> Option<GossipedBatch> {
    let validation = message.validation?;
    if let Ok(Message::Batch(batch)) = Message::decode(&message.body)
        && let Ok(batch) = Arc::unwrap_or_clone(batch).verify(network_id)
    {
        return Some((batch, validation));
    }
    tracing::debug!(peer = %message.peer, "rejected a gossiped batch");
    validation.report(Verdict::Reject);
    None
}
