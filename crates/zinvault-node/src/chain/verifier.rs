//! Checks the signatures of gossiped batches off the engine's thread.

use std::sync::Arc;

use futures::StreamExt;
use tokio::sync::mpsc;
use zinvault_consensus::Message;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::NetworkId;
use zinvault_net::{GossipValidation, InboundMessage, Topic, Verdict};

use super::gossip_groups::stream_groups;
use crate::{NodeContext, run_blocking};

/// Verified groups that wait for the engine. When it is full, gossip waits in the network's per-peer queues.
const QUEUE_LENGTH: usize = 16;

/// A batch whose verdict the engine still has to give.
pub(super) type GossipedBatch = (VerifiedBatch, GossipValidation);

/// Starts the verifier, and returns its output.
pub(super) fn spawn(context: &Arc<NodeContext>) -> mpsc::Receiver<Vec<GossipedBatch>> {
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    context.spawn_service("batch-verifier", verify_batches(context.clone(), sender));
    receiver
}

async fn verify_batches(context: Arc<NodeContext>, output: mpsc::Sender<Vec<GossipedBatch>>) -> anyhow::Result<()> {
    let (groups, network_id) = (stream_groups(&context, Topic::Batches), context.network_id);
    let verify_group = |messages: Vec<InboundMessage>| {
        let batches = messages.into_iter().filter_map(move |message| verify_batch(&network_id, message));
        run_blocking(move || batches.collect::<Vec<_>>())
    };
    let mut verified_groups = groups.map(verify_group).buffered(context.config.threads.network.get()).boxed();
    while let Some(batches) = verified_groups.next().await
        && output.send(batches).await.is_ok()
    {}
    Ok(())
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
