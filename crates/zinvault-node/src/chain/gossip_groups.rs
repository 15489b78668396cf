//! Collects frequent, small gossip messages into groups.
//!
//! Thread wake-ups and system calls cost more than checking a vote or a small batch. A group shares one hand-off
//! between threads, and is relayed to each neighbor in one write. See journal/node-threads.md.

use futures::{FutureExt, Stream, stream};
use tokio::time::{Instant, sleep_until};
use zinvault_net::{InboundMessage, Topic};

use crate::NodeContext;

const MAX_GROUP_LENGTH: usize = 64;
/// A group ends with the message that reaches this size.
const TARGET_GROUP_BYTES: usize = 256 << 10;
/// With 10 s blocks, a message waits at most 50 ms on each hop.
const GROUPS_PER_BLOCK: u32 = 200;

/// Streams the messages of `topic`. One that arrives after a pause, or behind a full group, does not wait.
pub(super) fn stream_groups(context: &NodeContext, topic: Topic) -> impl Stream<Item = Vec<InboundMessage>> {
    let (network, group_interval) = (&context.network, context.time_unit() / GROUPS_PER_BLOCK);
    stream::unfold(Instant::now(), move |start_time| async move {
        if start_time > Instant::now() {
            sleep_until(start_time).await;
        }
        let mut messages = vec![network.next_gossip(topic).await];
        let mut byte_count = messages[0].body.len();
        while messages.len() < MAX_GROUP_LENGTH && byte_count < TARGET_GROUP_BYTES {
            let Some(message) = network.next_gossip(topic).now_or_never() else {
                return Some((messages, Instant::now() + group_interval));
            };
            byte_count += message.body.len();
            messages.push(message);
        }
        Some((messages, start_time))
    })
}
