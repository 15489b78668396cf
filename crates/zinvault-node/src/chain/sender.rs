//! Hands the engine's messages to the network.

use bytes::Bytes;
use zinvault_consensus::finality::FinalityMessage;
use zinvault_consensus::{MeshMessage, Message, PeerId};
use zinvault_net::{PeerNetwork, Topic};

/// The earliest [`zinvault_net::LINK_REVISION`] of a release that has the near mesh.
const FIRST_MESH_LINK_REVISION: u64 = 2;

/// Returns the topic on which `message` may be gossiped.
pub(super) fn get_topic(message: &Message) -> Option<Topic> {
    message.get_topic().map(|topic| match topic {
        zinvault_consensus::Topic::Blocks => Topic::Blocks,
        zinvault_consensus::Topic::Votes => Topic::Votes,
        zinvault_consensus::Topic::Batches => Topic::Batches,
        zinvault_consensus::Topic::Readiness => Topic::Readiness,
    })
}

/// Returns whether `message` may overtake the writes before it, because it has no vote or witness proof that the signing
/// mark does not cover yet. The proof in a candidate's header comes from a view, and views follow the writes.
pub(super) fn can_overtake_writes(message: &Message) -> bool {
    match message {
        Message::Finality(message) => matches!(message, FinalityMessage::RelayedVotes(_)),
        // A flood that is sent rather than relayed has a vote of this node.
        Message::Mesh(message) => !matches!(message, MeshMessage::Flood(_)),
        Message::Batch(_)
        | Message::GridBatch(_)
        | Message::Candidate { .. }
        | Message::GetBlocks { .. }
        | Message::GetBatches { .. }
        | Message::Batches { .. }
        | Message::Ping { .. }
        | Message::Pong { .. } => true,
        _ => false,
    }
}

pub(super) struct MessageSender {
    network: PeerNetwork,
    /// The last direct message with its encoding. The engine often sends one message to a whole row of voters.
    last_encoded: Option<(Message, Bytes)>,
}

impl MessageSender {
    pub fn new(network: PeerNetwork) -> Self {
        Self { network, last_encoded: None }
    }

    pub fn send_message(&mut self, peer: PeerId, message: Message) {
        self.last_encoded.take_if(|(last_message, _)| *last_message != message);
        let (_, body) = self.last_encoded.get_or_insert_with(|| (message.clone(), message.encode().into()));
        self.network.send(peer, body.clone());
    }

    /// Sends `message` to those of `peers` that are connected.
    pub fn relay_message(&self, peers: &[PeerId], message: &Message) {
        let body = Bytes::from(message.encode());
        // The engine may not have noticed yet that a peer has restarted with an earlier release, which bans for floods.
        let peers = peers.iter().filter(|peer| self.network.get_link_revision(peer) >= Some(FIRST_MESH_LINK_REVISION));
        peers.for_each(|&peer| self.network.send(peer, body.clone()));
    }

    pub fn publish_message(&self, message: &Message) {
        let topic = get_topic(message).expect("the engine publishes only messages that have a topic");
        self.network.publish(topic, message.encode());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_with_an_own_vote_waits_for_the_signing_mark() {
        let [flood, leave] = [MeshMessage::Flood(Default::default()), MeshMessage::Leave].map(Message::Mesh);
        assert!(!can_overtake_writes(&flood) && can_overtake_writes(&leave));
    }
}
