//! Gossip topics, validation verdicts and the gossipsub settings.

use std::time::Duration;

use libp2p::PeerId;
use libp2p::gossipsub::{self, IdentTopic, MessageAcceptance, MessageAuthenticity, MessageId, TopicHash};
use tokio::sync::mpsc;

use crate::MAX_GOSSIP_LENGTH;

/// A kind of gossip. Each has its own mesh and its own inbound queue.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Topic {
    /// Blocks and witness proofs.
    Blocks,
    /// Finality votes and certificates.
    Votes,
    /// Records that wait for a block.
    Batches,
    /// Operators' readiness for the next protocol version.
    Readiness,
}

impl Topic {
    /// All topics, in the order of their discriminants.
    pub const ALL: [Self; 4] = [Self::Blocks, Self::Votes, Self::Batches, Self::Readiness];

    fn name(self) -> &'static str {
        match self {
            Self::Blocks => "blocks/1",
            Self::Votes => "votes/1",
            Self::Batches => "batches/1",
            Self::Readiness => "readiness/1",
        }
    }

    pub(crate) fn to_gossipsub(self) -> IdentTopic {
        IdentTopic::new(self.name())
    }

    pub(crate) fn from_hash(hash: &TopicHash) -> Option<Self> {
        Self::ALL.into_iter().find(|topic| topic.name() == hash.as_str())
    }
}

/// The application's judgement of a gossip message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Valid and new: relay it.
    Accept,
    /// Stale, known or not yet checkable: neither relay it nor blame the sender.
    Ignore,
    /// No honest node relays it: count it against the sender.
    Reject,
}

pub(crate) type VerdictReport = (MessageId, PeerId, Verdict);

/// The pending verdict on one gossip message. Dropping it reports [`Verdict::Ignore`].
#[derive(Debug)]
pub struct GossipValidation {
    message: Option<(MessageId, PeerId)>,
    /// Holds at most one report for each message that the bounded inboxes admitted.
    reports: mpsc::UnboundedSender<VerdictReport>,
}

impl GossipValidation {
    pub(crate) fn new(id: MessageId, source: PeerId, reports: mpsc::UnboundedSender<VerdictReport>) -> Self {
        Self { message: Some((id, source)), reports }
    }

    /// Reports `verdict`.
    pub fn report(mut self, verdict: Verdict) {
        self.send_report(verdict);
    }

    fn send_report(&mut self, verdict: Verdict) {
        if let Some((id, source)) = self.message.take() {
            // Fails only after shutdown.
            let _ = self.reports.send((id, source, verdict));
        }
    }
}

impl Drop for GossipValidation {
    fn drop(&mut self) {
        self.send_report(Verdict::Ignore);
    }
}

impl From<Verdict> for MessageAcceptance {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Accept => Self::Accept,
            Verdict::Ignore => Self::Ignore,
            Verdict::Reject => Self::Reject,
        }
    }
}

fn compute_message_id(message: &gossipsub::Message) -> MessageId {
    // The topic is included, or the same bytes sent first on a wrong topic would suppress the real message.
    let hash = blake3::Hasher::new().update(message.topic.as_str().as_bytes()).update(&message.data).finalize();
    MessageId::new(&hash.as_bytes()[..16])
}

/// Builds gossipsub, subscribed to `topics`. journal/decisions/network.md explains the values.
pub(crate) fn build_gossip(topics: &[Topic], time_unit: Duration) -> gossipsub::Behaviour {
    let heartbeat_interval = (time_unit / 10).max(Duration::from_millis(250));
    let config = gossipsub::ConfigBuilder::default()
        // Payloads carry their own signatures.
        .validation_mode(gossipsub::ValidationMode::Anonymous)
        .message_id_fn(compute_message_id)
        .validate_messages()
        // Gossipsub compares this with its read buffer, which also holds up to 8 KiB of the next message.
        .max_transmit_size(MAX_GOSSIP_LENGTH + (32 << 10))
        .max_control_message_size(MAX_GOSSIP_LENGTH / 2)
        // The author reaches all of its peers at once, which makes up for a narrow mesh and bridges one that a
        // partition has split. It costs a receiver at most one more copy.
        .flood_publish(true)
        .mesh_outbound_min(1)
        .mesh_n_low(3)
        .mesh_n(4)
        .mesh_n_high(6)
        .retain_scores(2)
        .gossip_lazy(2)
        .gossip_factor(0.0)
        .heartbeat_initial_delay(heartbeat_interval)
        .heartbeat_interval(heartbeat_interval)
        // An announced message must still be there after a round trip of 4 s.
        .history_gossip(2)
        .history_length(10)
        .iwant_followup_time(heartbeat_interval * 8)
        // Short, because a record or a vote is published again when it is not final after a few blocks.
        .duplicate_cache_time(heartbeat_interval * 12)
        .prune_backoff(heartbeat_interval * 8)
        .graft_flood_threshold(heartbeat_interval)
        .connection_handler_queue_len(2048)
        .publish_queue_duration(heartbeat_interval * 10)
        .forward_queue_duration(heartbeat_interval * 10)
        .idontwant_message_size_threshold(16 << 10)
        .build()
        .expect("the gossip settings are consistent");
    let mut gossip = gossipsub::Behaviour::new(MessageAuthenticity::Anonymous, config)
        .expect("anonymous messages match the validation mode");
    for topic in topics {
        gossip.subscribe(&topic.to_gossipsub()).expect("the subscription filter allows every topic");
    }
    gossip
}
