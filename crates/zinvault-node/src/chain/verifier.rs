//! Checks the signatures of gossiped batches off the engine's thread.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zinvault_consensus::Message;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::NetworkId;
use zinvault_net::{GossipValidation, InboundMessage, Topic, Verdict};

use crate::{NodeContext, run_blocking};

/// Verified batches that wait for the engine. When it is full, gossip waits in the network's per-peer queues.
const QUEUE_LENGTH: usize = 256;
/// The most messages that share one hand-off to a blocking thread.
const MAX_GROUP_LENGTH: usize = 64;
/// Thread wake-ups cost more than the signatures of a small batch, so arrivals wait for one another: at most 25 ms
/// with 10 s blocks. See journal/node-threads.md.
const GROUPS_PER_BLOCK: u32 = 400;

/// A batch whose verdict the engine still has to give.
pub(super) type GossipedBatch = (VerifiedBatch, GossipValidation);

/// Starts the verifier, and returns its output.
pub(super) fn spawn(context: &Arc<NodeContext>) -> mpsc::Receiver<GossipedBatch> {
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    context.spawn_service("batch-verifier", verify_batches(context.clone(), sender));
    receiver
}

async fn verify_batches(context: Arc<NodeContext>, output: mpsc::Sender<GossipedBatch>) -> anyhow::Result<()> {
    let (network, network_id) = (&context.network, context.network_id);
    let group_interval = context.block_interval() / GROUPS_PER_BLOCK;
    let groups = stream::unfold(Instant::now(), |start_time| async move {
        sleep_until(start_time).await;
        let mut messages = vec![network.next_gossip(Topic::Batches).await];
        let queued_messages = std::iter::from_fn(|| network.next_gossip(Topic::Batches).now_or_never());
        messages.extend(queued_messages.take(MAX_GROUP_LENGTH - 1));
        let delay = if messages.len() < MAX_GROUP_LENGTH { group_interval } else { Duration::ZERO };
        Some((messages, Instant::now() + delay))
    });
    let verify_group = |messages: Vec<InboundMessage>| {
        let batches = messages.into_iter().filter_map(move |message| verify_batch(&network_id, message));
        run_blocking(move || batches.collect::<Vec<_>>())
    };
    let mut verified_groups = groups.map(verify_group).buffered(context.config.threads.network.get()).boxed();
    while let Some(batches) = verified_groups.next().await {
        for batch in batches {
            if output.send(batch).await.is_err() {
                return Ok(());
            }
        }
    }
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
