//! Carries messages between engines, and tells them about their connections.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use zinvault_consensus::{Message, Verdict};
use zinvault_ledger::block::Block;

use super::bulk::BulkGossip;
use super::events::Event;
use super::inbox::{PARALLEL_STEP_MS, Packet, Route};
use super::machine::Direction;
use super::{Node, NodeIndex, StreamKind, World};
use crate::report::Property;

/// The longest time in which nodes notice that a peer has appeared or disappeared.
const MAX_DETECTION_DELAY_MS: u64 = 6_000;
/// Gossip drops a message that would wait this long for its sender's link.
const MAX_GOSSIP_QUEUE_MS: u64 = 10_000;

impl World {
    /// Sends `message` over the link from `sender` to `receiver`.
    pub fn send_message(&mut self, sender: NodeIndex, receiver: NodeIndex, message: Message) {
        self.send_to_nodes(sender, &[receiver], message);
    }

    pub(super) fn send_to_nodes(&mut self, sender: NodeIndex, receivers: &[NodeIndex], message: Message) {
        let packet = Packet::new(sender, Route::Direct, message);
        for &receiver in receivers {
            if let Some(delay_ms) = self.transmit_packet(sender, receiver, &packet) {
                self.events.schedule(delay_ms, Event::Packet { sender, receiver, packet: packet.clone() });
            }
        }
    }

    /// Sends bytes of a request or a response between two holders. Returns their delay, or `None` if they never arrive.
    pub fn send_bytes(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        kind: StreamKind,
        byte_count: u64,
    ) -> Option<u64> {
        let (now_ms, delay_ms) = (self.now_ms(), self.network.get_delay_ms(sender, receiver));
        self.can_exchange(sender, receiver).then(|| {
            let credit_ms = (self.stream_windows.as_mut())
                .map_or(now_ms, |it| it.reserve_credit(now_ms, (sender, receiver, kind), 2 * delay_ms, byte_count));
            let sent_ms = self.nodes[sender].machine.charge_file_bytes(now_ms, Direction::Send, byte_count);
            (sent_ms.max(credit_ms) - now_ms).max(self.receive_client_bytes(receiver, byte_count)) + delay_ms
        })
    }

    /// Returns the time that the bytes of a client's request take on the downlink of `receiver`.
    pub fn receive_client_bytes(&mut self, receiver: NodeIndex, byte_count: u64) -> u64 {
        let now_ms = self.now_ms();
        self.nodes[receiver].machine.charge_file_bytes(now_ms, Direction::Receive, byte_count) - now_ms
    }

    /// Gossips `message` from `origin`. Each node that accepts it forwards it to its mesh.
    pub fn publish_message(&mut self, origin: NodeIndex, message: Message) {
        let (now_ms, peer_count) = (self.now_ms(), self.network.connections[origin].len() as u64);
        if let Some(bulk_gossip) = self.bulk_gossip.as_mut().filter(|_| BulkGossip::can_carry(&message)) {
            let packet = Packet::new(origin, Route::Bulk, message);
            let sent_ms =
                self.nodes[origin].machine.charge_message(now_ms, Direction::Send, packet.byte_count, peer_count);
            return bulk_gossip.publish_packet(sent_ms, packet);
        }
        let mut arrival_times_ms = vec![u64::MAX; self.nodes.len()];
        arrival_times_ms[origin] = 0;
        self.forward_gossip(origin, origin, &Packet::new(origin, Route::Gossip(Mutex::new(arrival_times_ms)), message));
    }

    /// Charges both ends for one copy of `packet`. Returns its delay, or `None` if it is lost.
    fn transmit_packet(&mut self, sender: NodeIndex, receiver: NodeIndex, packet: &Packet) -> Option<u64> {
        let (now_ms, transit_ms) = (self.now_ms(), self.network.draw_transit_ms(sender, receiver, &mut self.random)?);
        let sent_ms = self.nodes[sender].machine.charge_message(now_ms, Direction::Send, packet.byte_count, 1);
        let received_ms = self.nodes[receiver].machine.charge_message(now_ms, Direction::Receive, packet.byte_count, 1);
        // Waiting for the next parallel step then rounds the delay to the nearest step.
        let rounding_ms = if self.bulk_gossip.is_some() { PARALLEL_STEP_MS / 2 } else { 0 };
        Some((sent_ms.max(received_ms) - now_ms + transit_ms).saturating_sub(rounding_ms).max(1))
    }

    /// Has `sender` relay `packet`, which it got from `source`.
    fn forward_gossip(&mut self, source: NodeIndex, sender: NodeIndex, packet: &Arc<Packet>) {
        let Route::Gossip(arrival_times_ms) = &packet.route else { return };
        let (mut arrival_times_ms, now_ms) = (arrival_times_ms.lock(), self.now_ms());
        let neighbors = if sender == packet.origin { &self.network.connections } else { &self.network.mesh };
        for receiver in neighbors[sender].clone().into_iter().filter(|&receiver| receiver != source) {
            if self.nodes[sender].machine.get_link_free_ms(Direction::Send) < now_ms + MAX_GOSSIP_QUEUE_MS
                && let Some(delay_ms) = self.transmit_packet(sender, receiver, packet)
                && now_ms + delay_ms < arrival_times_ms[receiver]
            {
                arrival_times_ms[receiver] = now_ms + delay_ms;
                self.events.schedule(delay_ms, Event::Packet { sender, receiver, packet: packet.clone() });
            }
        }
    }

    /// Relays an accepted message, or reports the rejection of an honest one.
    pub(super) fn handle_verdict(
        &mut self,
        sender: NodeIndex,
        receiver: NodeIndex,
        packet: &Arc<Packet>,
        verdict: Verdict,
    ) {
        match verdict {
            Verdict::Accept => self.forward_gossip(sender, receiver, packet),
            Verdict::Reject(error) if self.nodes[sender].is_honest => {
                let message = describe_message(&packet.message);
                let description = format!("node {receiver} rejected {message} from node {sender}: {error}");
                self.report_violation(Property::Validity, description);
            }
            Verdict::Reject(_) | Verdict::Ignore => {}
        }
    }

    /// Assigns each node to a side. Nodes on different sides do not hear each other, except that with `is_one_way` a
    /// lower side hears a higher one.
    pub fn partition_network(&mut self, sides: Vec<u8>, is_one_way: bool) {
        tracing::info!("{} sides {sides:?}, one way: {is_one_way}", self.format_time());
        self.network.set_sides(sides, is_one_way);
        self.schedule_overlay_update();
    }

    /// Changes the delay of each link between two nodes for which `choose_delay_ms` returns one.
    pub fn set_link_delays(&mut self, choose_delay_ms: impl Fn(NodeIndex, NodeIndex) -> Option<u64>) {
        for (first, row) in self.network.delays_ms.iter_mut().enumerate() {
            for (second, delay_ms) in row.iter_mut().enumerate() {
                *delay_ms = choose_delay_ms(first, second).map_or(*delay_ms, |new_ms| new_ms as u16);
            }
        }
        if let Some(bulk_gossip) = &mut self.bulk_gossip {
            bulk_gossip.update_delays(&self.network);
        }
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
pub(super) fn describe_message(message: &Message) -> String {
    let describe_block = |block: &Block| format!("{} {:.8}", block.header().height, block.compute_hash().to_string());
    match message {
        Message::Candidate { block, .. } => format!("candidate {}", describe_block(block)),
        Message::Block { block, witness } => format!("block {} with rank {}", describe_block(block), witness.rank),
        other => format!("{other:?}").chars().take(240).collect(),
    }
}
