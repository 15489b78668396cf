//! Carries messages between engines, and tells them about their connections.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use zinvault_consensus::{Delivery, Message, Verdict};

use zinvault_ledger::block::Block;

use super::events::{Event, Gossip};
use super::{Node, NodeIndex, World};
use crate::report::Property;

/// The longest time in which nodes notice that a peer has appeared or disappeared.
const MAX_DETECTION_DELAY_MS: u64 = 6_000;

impl World {
    /// Sends `message` over the link from `sender` to `receiver`.
    pub fn send_message(&mut self, sender: NodeIndex, receiver: NodeIndex, message: Message) {
        if let Some(delay_ms) = self.network.draw_transit_ms(sender, receiver, &mut self.random) {
            self.events.schedule(delay_ms.max(1), Event::Direct { sender, receiver, message: Box::new(message) });
        }
    }

    /// Sends bytes of a request or a response between two nodes. Returns their delay, or `None` if they never arrive.
    pub fn send_bytes(&mut self, sender: NodeIndex, receiver: NodeIndex, byte_count: u64) -> Option<u64> {
        self.can_exchange(sender, receiver).then(|| self.network.get_delay_ms(sender, receiver) + byte_count / 125_000)
    }

    /// Returns the time that the bytes of a client's request take on the downlink of `receiver`.
    pub fn receive_client_bytes(&mut self, _receiver: NodeIndex, byte_count: u64) -> u64 {
        byte_count / 125_000
    }

    /// Gossips `message` from `origin`. Each node that accepts it forwards it to its mesh.
    pub fn publish_message(&mut self, origin: NodeIndex, message: Message) {
        let message = match &mut self.bulk_gossip {
            Some(bulk_gossip) => bulk_gossip.publish(self.events.now_ms(), origin, self.nodes[origin].peer_id, message),
            None => Some(message),
        };
        if let Some(message) = message {
            let mut arrival_times_ms = vec![u64::MAX; self.nodes.len()];
            arrival_times_ms[origin] = 0;
            let gossip = Gossip { origin, message, arrival_times_ms: Mutex::new(arrival_times_ms) };
            self.forward_gossip(origin, &Arc::new(gossip));
        }
    }

    fn forward_gossip(&mut self, sender: NodeIndex, gossip: &Arc<Gossip>) {
        let network = &self.network;
        let mut arrival_times_ms = gossip.arrival_times_ms.lock();
        for &receiver in if sender == gossip.origin { &network.connections[sender] } else { &network.mesh[sender] } {
            if let Some(delay_ms) = network.draw_transit_ms(sender, receiver, &mut self.random)
                && self.events.now_ms() + delay_ms.max(1) < arrival_times_ms[receiver]
            {
                arrival_times_ms[receiver] = self.events.now_ms() + delay_ms.max(1);
                self.events.schedule(delay_ms.max(1), Event::Gossip { sender, receiver, gossip: gossip.clone() });
            }
        }
    }

    pub(super) fn receive_gossip(&mut self, sender: NodeIndex, receiver: NodeIndex, gossip: &Arc<Gossip>) {
        let is_first_copy = std::mem::take(&mut gossip.arrival_times_ms.lock()[receiver]) != 0;
        if is_first_copy && self.receive_message(sender, receiver, Delivery::Gossip, &gossip.message) {
            self.forward_gossip(receiver, gossip);
        }
    }

    /// Returns whether the receiver accepted the message.
    pub(super) fn receive_message(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        delivery: Delivery,
        message: &Message,
    ) -> bool {
        if !(self.nodes[receiver].inbound_filter)(message) {
            return false;
        }
        let peer = self.nodes[sender].peer_id;
        let verdict =
            self.call_engine(receiver, |engine, now_ms| engine.handle_message(now_ms, peer, delivery, message));
        tracing::trace!("{} {sender} to {receiver}: {verdict:?} for {}", self.format_time(), describe_message(message));
        if let Some(Verdict::Reject(error)) = &verdict
            && self.nodes[sender].is_honest
        {
            let description =
                format!("node {receiver} rejected {} from node {sender}: {error}", describe_message(message));
            self.report_violation(Property::Validity, description);
        }
        verdict == Some(Verdict::Accept)
    }

    /// Assigns each node to a side. Nodes on different sides do not hear each other, except that with `is_one_way` a
    /// lower side hears a higher one.
    pub fn partition_network(&mut self, sides: Vec<u8>, is_one_way: bool) {
        tracing::info!("{} sides {sides:?}, one way: {is_one_way}", self.format_time());
        self.network.set_sides(sides, is_one_way);
        self.schedule_overlay_update();
    }

    /// Ends any partition, loss and jitter.
    pub fn heal_network(&mut self) {
        (self.network.loss_probability, self.network.jitter_ms) = (0.0, 0);
        self.partition_network(vec![0; self.nodes.len()], false);
    }

    /// Returns whether a request from `first` to `second` would be answered now.
    pub fn can_exchange(&self, first: NodeIndex, second: NodeIndex) -> bool {
        let are_running = self.nodes[first].is_running() && self.nodes[second].is_running();
        are_running && self.network.is_open(first, second) && self.network.is_open(second, first)
    }

    pub(super) fn schedule_overlay_update(&mut self) {
        if !std::mem::replace(&mut self.is_overlay_update_scheduled, true) {
            self.events.schedule(self.random.random_range(0..MAX_DETECTION_DELAY_MS), Event::OverlayUpdate);
        }
    }

    pub(super) fn update_overlay(&mut self) {
        self.is_overlay_update_scheduled = false;
        let is_running: Vec<_> = self.nodes.iter().map(Node::is_running).collect();
        self.network.rebuild_overlay(&is_running, &mut self.random);
        if let Some(bulk_gossip) = &mut self.bulk_gossip {
            bulk_gossip.update_delays(&self.network);
        }
        for index in (0..self.nodes.len()).filter(|&index| is_running[index]) {
            let Some(process) = &mut self.nodes[index].process else { continue };
            let peers = self.network.connections[index].clone();
            let old_peers = std::mem::replace(&mut process.connected_peers, peers.clone());
            for &peer in old_peers.iter().filter(|peer| !peers.contains(peer)) {
                let peer_id = self.nodes[peer].peer_id;
                self.call_engine(index, |engine, now_ms| engine.handle_peer_disconnected(now_ms, peer_id));
            }
            for &peer in peers.iter().filter(|peer| !old_peers.contains(peer)) {
                let peer_id = self.nodes[peer].peer_id;
                self.call_engine(index, |engine, now_ms| engine.handle_peer_connected(now_ms, peer_id));
            }
        }
    }
}

/// Summarizes `message` in one line.
fn describe_message(message: &Message) -> String {
    let describe_block = |block: &Block| format!("{} {:.8}", block.header().height, block.compute_hash().to_string());
    match message {
        Message::Candidate { block, .. } => format!("candidate {}", describe_block(block)),
        Message::Block { block, witness } => format!("block {} with rank {}", describe_block(block), witness.rank),
        other => format!("{other:?}").chars().take(240).collect(),
    }
}
