//! The delivery of votes and batches in a large network.
//!
//! Each message reaches each node at the first tick after its shortest gossip path, without an event per hop. The
//! votes for one target that arrive in one tick are merged into one message, and nodes take their deliveries in
//! parallel.

use rayon::prelude::*;
use zinvault_consensus::finality::{FinalityMessage, VoteBatch};
use zinvault_consensus::{Delivery, Message, PeerId};
use zinvault_ledger::batch::VerifiedBatch;

use super::network::Network;
use super::node::Node;
use super::{NodeIndex, trust_batch};

/// The interval between deliveries, which is the most that this stand-in adds to a delay.
pub(super) const TICK_MS: u64 = 250;

enum Payload {
    Votes(VoteBatch),
    Batch(VerifiedBatch),
}

struct Transmission {
    origin: NodeIndex,
    origin_id: PeerId,
    sent_ms: u64,
    /// The delay up to which it has been delivered, exclusive.
    delivered_ms: u16,
    payload: Payload,
}

/// The gossip delays from one origin to every node, and the largest finite one.
struct Delays {
    by_node: Vec<u16>,
    max_ms: u16,
}

#[derive(Default)]
pub(super) struct BulkGossip {
    delays: Vec<Delays>,
    in_flight: Vec<Transmission>,
}

impl BulkGossip {
    pub fn update_delays(&mut self, network: &Network) {
        let compute_delays = |origin| {
            let by_node = network.compute_gossip_delays_ms(origin);
            let max_ms = by_node.iter().copied().filter(|&delay_ms| delay_ms < u16::MAX).max().unwrap_or(0);
            Delays { by_node, max_ms }
        };
        self.delays = (0..network.connections.len()).into_par_iter().map(compute_delays).collect();
    }

    /// Takes over the gossip of `message` if it is a vote or a batch, and otherwise returns it.
    pub fn publish(&mut self, now_ms: u64, origin: NodeIndex, origin_id: PeerId, message: Message) -> Option<Message> {
        let payload = match message {
            Message::Finality(FinalityMessage::Votes(votes)) => Payload::Votes(votes),
            Message::Batch(batch) => Payload::Batch(trust_batch(batch)),
            other => return Some(other),
        };
        self.in_flight.push(Transmission { origin, origin_id, sent_ms: now_ms, delivered_ms: 0, payload });
        None
    }

    /// Delivers all that has arrived since the last call.
    pub fn deliver_arrivals(&mut self, now_ms: u64, nodes: &mut [Node]) {
        let get_age_ms = |item: &Transmission| (now_ms - item.sent_ms + 1).min(u16::MAX.into()) as u16;
        let mut arrivals = vec![Vec::new(); nodes.len()];
        for item in &self.in_flight {
            let window_ms = item.delivered_ms..get_age_ms(item);
            for (index, delay_ms) in self.delays[item.origin].by_node.iter().enumerate() {
                if window_ms.contains(delay_ms) && index != item.origin {
                    arrivals[index].push(item);
                }
            }
        }
        nodes.par_iter_mut().zip(arrivals).with_min_len(16).for_each(|(node, items)| deliver_to(now_ms, node, &items));
        self.in_flight.retain_mut(|item| {
            item.delivered_ms = get_age_ms(item);
            item.delivered_ms <= self.delays[item.origin].max_ms
        });
    }
}

fn deliver_to(now_ms: u64, node: &mut Node, items: &[&Transmission]) {
    let (clock_ms, is_operator) = (node.read_clock_ms(now_ms), node.operator_id.is_some());
    let Some(engine) = node.get_running_engine() else { return };
    let mut merged_votes: Vec<(PeerId, VoteBatch)> = Vec::new();
    for item in items {
        match &item.payload {
            Payload::Batch(batch) => drop(engine.handle_gossiped_batch(clock_ms, batch.clone())),
            Payload::Votes(_) if !is_operator => {}
            Payload::Votes(votes) => {
                let get_key = |batch: &VoteBatch| (batch.kind, batch.round, batch.set_id, batch.target);
                match merged_votes.iter_mut().find(|(_, merged)| get_key(merged) == get_key(votes)) {
                    Some((_, merged)) => merged.signatures.extend_from_slice(&votes.signatures),
                    None => merged_votes.push((item.origin_id, votes.clone())),
                }
            }
        }
    }
    for (peer, votes) in merged_votes {
        engine.handle_message(clock_ms, peer, Delivery::Gossip, &Message::Finality(FinalityMessage::Votes(votes)));
    }
}
