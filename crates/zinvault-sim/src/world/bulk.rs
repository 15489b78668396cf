//! The delivery of gossiped batches and votes in a large network.
//!
//! Each message reaches each node at the first tick after its shortest gossip path, without an event per hop. A tick
//! is as long as a real node waits to form a group of such messages, and each earlier hop adds half of that.

use std::sync::Arc;

use rayon::prelude::*;
use zinvault_consensus::Message;
use zinvault_consensus::finality::{FinalityMessage, VoteBatch};

use super::NodeIndex;
use super::inbox::{GROUP_INTERVAL_MS, Packet, Route};
use super::network::SimulatedNetwork;
use super::node::Node;

/// The nodes that gossip from one origin reaches, each after its delay, nearest first.
type Receivers = Arc<[(u16, u16)]>;

struct Transmission {
    packet: Arc<Packet>,
    sent_ms: u64,
    receivers: Receivers,
    delivered_count: usize,
}

#[derive(Default)]
pub(super) struct BulkGossip {
    /// By origin.
    receivers: Vec<Receivers>,
    in_flight: Vec<Transmission>,
}

impl BulkGossip {
    pub fn update_delays(&mut self, network: &SimulatedNetwork) {
        let list_receivers = |origin| {
            let delays_ms = network.compute_gossip_delays_ms(origin, GROUP_INTERVAL_MS as u16 / 2).into_iter().zip(0..);
            let is_receiver = |&(delay_ms, index): &(u16, u16)| delay_ms < u16::MAX && usize::from(index) != origin;
            let mut receivers: Vec<_> = delays_ms.filter(is_receiver).collect();
            receivers.sort_unstable();
            receivers.into()
        };
        self.receivers = (0..network.connections.len()).into_par_iter().map(list_receivers).collect();
    }

    pub fn can_carry(message: &Message) -> bool {
        matches!(message, Message::Batch(_) | Message::Finality(FinalityMessage::Votes(_)))
    }

    /// Takes over the gossip of `packet`, which leaves its origin at `sent_ms`.
    pub fn publish_packet(&mut self, sent_ms: u64, packet: Arc<Packet>) {
        let receivers = self.receivers[packet.origin].clone();
        self.in_flight.push(Transmission { packet, sent_ms, receivers, delivered_count: 0 });
    }

    /// Puts all that has arrived since the last call into the inboxes, and returns the nodes that got something.
    pub fn deliver_arrivals(&mut self, now_ms: u64, nodes: &mut [Node], network: &SimulatedNetwork) -> Vec<NodeIndex> {
        let mut arrivals = vec![Vec::new(); nodes.len()];
        for Transmission { packet, sent_ms, receivers, delivered_count } in &mut self.in_flight {
            let has_arrived = |(delay_ms, _): &&(u16, u16)| *sent_ms + u64::from(*delay_ms) <= now_ms;
            for &(_, index) in receivers[*delivered_count..].iter().take_while(has_arrived) {
                *delivered_count += 1;
                if network.is_open(packet.origin, index.into()) {
                    arrivals[usize::from(index)].push(&*packet);
                }
            }
        }
        let receivers = (0..nodes.len()).filter(|&index| !arrivals[index].is_empty()).collect();
        (nodes.par_iter_mut().zip(arrivals).zip(&network.mesh).with_min_len(64))
            .for_each(|((node, packets), mesh)| fill_inbox(now_ms, node, &packets, mesh.len()));
        self.in_flight.retain(|item| item.delivered_count < item.receivers.len());
        receivers
    }
}

/// The votes for one target are charged singly, and merged into one message for speed.
fn fill_inbox(now_ms: u64, node: &mut Node, packets: &[&Arc<Packet>], mesh_size: usize) {
    let mut merged_votes: Vec<(NodeIndex, VoteBatch)> = Vec::new();
    for &packet in packets {
        let Some(process) = node.process.as_mut().filter(|it| it.deferred_events.is_none()) else { return };
        let Message::Finality(FinalityMessage::Votes(votes)) = &packet.message else {
            process.inbox.push_message(now_ms, packet.origin, packet.clone());
            continue;
        };
        if node.operator_id.is_none() {
            continue;
        }
        node.charge_relay(now_ms, packet.byte_count, mesh_size);
        let get_key = |batch: &VoteBatch| (batch.kind, batch.round, batch.set_id, batch.target);
        match merged_votes.iter_mut().find(|(_, merged)| get_key(merged) == get_key(votes)) {
            Some((_, merged)) => merged.signatures.extend_from_slice(&votes.signatures),
            None => merged_votes.push((packet.origin, votes.clone())),
        }
    }
    let Some(process) = &mut node.process else { return };
    for (origin, votes) in merged_votes {
        let message = Message::Finality(FinalityMessage::Votes(votes));
        process.inbox.push_message(now_ms, origin, Packet::new(origin, Route::Bulk, message));
    }
}
