//! Collects what waits for the engine, the most urgent first.
//!
//! Thread wake-ups and system calls cost more than checking a vote or a small batch, so those are taken in groups. A
//! group shares one verification, and is relayed to each neighbor in one write. See journal/decisions/node-threads.md.

use std::time::Duration;

use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zinvault_consensus::Message;
use zinvault_net::{InboundMessage, PeerNetwork, Topic};

use crate::chain_handle::LocalInput;

/// One turn takes at most this many inputs of each source, so that a flood on one cannot starve another.
const MAX_GROUP_LENGTH: usize = 64;
/// A group ends with the message that reaches this size.
const TARGET_GROUP_BYTES: usize = 256 << 10;
/// With a time unit of 10 s, a gossiped vote or batch waits at most 25 ms on each hop.
const GROUPS_PER_TIME_UNIT: u32 = 400;

/// The sources of messages other than batches, in the order of their priority. `None` is for direct messages.
const URGENT_SOURCES: [Option<Topic>; 3] = [Some(Topic::Blocks), None, Some(Topic::Readiness)];
const GROUPED_SOURCES: [Option<Topic>; 2] = [Some(Topic::Votes), Some(Topic::Batches)];

/// The inputs that the engine handles before the queues are read again.
#[derive(Default)]
pub(super) struct Turn {
    pub local_inputs: Vec<LocalInput>,
    /// The floods of the near mesh. They precede `messages`, whose blocks may need their batches.
    pub floods: Vec<InboundMessage>,
    /// Each with its topic, unless it is a direct message.
    pub messages: Vec<(Option<Topic>, InboundMessage)>,
}

pub(super) struct InputQueues {
    network: PeerNetwork,
    local_inputs: mpsc::Receiver<LocalInput>,
    group_interval: Duration,
    /// A message that arrives after a pause, or behind a full group, does not wait.
    next_group_time: Instant,
}

impl InputQueues {
    pub fn new(network: PeerNetwork, local_inputs: mpsc::Receiver<LocalInput>, time_unit: Duration) -> Self {
        network.defer_direct_messages(Message::encode_flood_prefix());
        Self {
            network,
            local_inputs,
            group_interval: time_unit / GROUPS_PER_TIME_UNIT,
            next_group_time: Instant::now(),
        }
    }

    /// Waits for an input, but not beyond `deadline`, and takes all that are ready. A flood ends the wait only from
    /// `exchange_time` on.
    pub async fn take_turn(&mut self, deadline: Instant, exchange_time: Instant) -> Turn {
        let (mut turn, network) = (Turn::default(), &self.network);
        let (now, due_times) = (Instant::now(), [self.next_group_time, exchange_time]);
        let [is_group_due, is_exchange_due] = due_times.map(|time| time <= now);
        let wake_time = due_times.into_iter().filter(|&time| time > now).fold(deadline, Instant::min);
        let receive = async |topic| match topic {
            Some(topic) => (Some(topic), network.next_gossip(topic).await),
            None => (None, network.next_direct_message().await),
        };
        tokio::select! {
            biased;
            Some(input) = self.local_inputs.recv() => turn.local_inputs.push(input),
            message = receive(URGENT_SOURCES[0]) => turn.messages.push(message),
            message = receive(URGENT_SOURCES[1]) => turn.messages.push(message),
            message = receive(URGENT_SOURCES[2]) => turn.messages.push(message),
            message = receive(GROUPED_SOURCES[0]), if is_group_due => turn.messages.push(message),
            message = receive(GROUPED_SOURCES[1]), if is_group_due => turn.messages.push(message),
            flood = network.next_deferred_message(), if is_exchange_due => turn.floods.push(flood),
            () = sleep_until(wake_time) => {}
        }
        turn.local_inputs.extend(std::iter::from_fn(|| self.local_inputs.try_recv().ok()).take(MAX_GROUP_LENGTH));
        // Returns whether the queue is empty afterwards.
        let mut take_group = |source| {
            let mut byte_count = 0;
            for _ in 0..MAX_GROUP_LENGTH {
                let Some(message) = receive(source).now_or_never() else { return true };
                byte_count += message.1.body.len();
                turn.messages.push(message);
                if byte_count >= TARGET_GROUP_BYTES {
                    break;
                }
            }
            false
        };
        URGENT_SOURCES.into_iter().for_each(|source| _ = take_group(source));
        if self.next_group_time <= Instant::now()
            && GROUPED_SOURCES.map(take_group) == [true; 2]
            && turn.messages.iter().any(|(source, _)| GROUPED_SOURCES.contains(source))
        {
            self.next_group_time = Instant::now() + self.group_interval;
        }
        let floods = std::iter::from_fn(|| network.next_deferred_message().now_or_never());
        let mut byte_count = 0;
        for flood in floods.take(MAX_GROUP_LENGTH) {
            byte_count += flood.body.len();
            turn.floods.push(flood);
            if byte_count >= TARGET_GROUP_BYTES {
                break;
            }
        }
        turn
    }
}
