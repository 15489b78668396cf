//! Links, partitions and the gossip overlay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::Rng;
use rand::seq::{IndexedRandom, index::sample};

use super::NodeIndex;
use crate::config::WorldConfig;

/// The peers that each node dials, as the real node does. It has about as many inbound connections.
const DIALED_PEER_COUNT: usize = 10;
/// The least number of peers to which a node forwards gossip.
const MESH_PEER_COUNT: usize = 4;

/// Who can reach whom, and how fast. Any two nodes can exchange direct messages; gossip uses the overlay.
#[derive(Debug)]
pub struct SimulatedNetwork {
    /// For each node, the delays to the nodes with a lower index.
    pub(super) delays_ms: Vec<Vec<u16>>,
    peers: Vec<Vec<NodeIndex>>,
    /// Nodes hear each other only if their sides are equal.
    sides: Vec<u8>,
    /// The side of each running node when the overlay was last rebuilt.
    detected_sides: Vec<Option<u8>>,
    /// Whether a higher side is still heard by a lower one.
    is_one_way: bool,
    /// The probability that one transmission is lost.
    pub loss_probability: f64,
    /// The most that is added at random to one transmission's delay, which also reorders messages.
    pub jitter_ms: u64,
    /// For each node, the overlay peers to which it is connected.
    pub(super) connections: Vec<Vec<NodeIndex>>,
    /// For each node, the connected peers to which it forwards gossip.
    pub(super) mesh: Vec<Vec<NodeIndex>>,
}

fn add_edge(neighbors: &mut [Vec<NodeIndex>], first: NodeIndex, second: NodeIndex) {
    if first != second && !neighbors[first].contains(&second) {
        neighbors[first].push(second);
        neighbors[second].push(first);
    }
}

impl SimulatedNetwork {
    pub(crate) fn new(config: &WorldConfig, random: &mut impl Rng) -> Self {
        let node_count = config.node_count;
        let build_row = |first| (0..first).map(|second| config.compute_link_delay_ms(first, second) as u16).collect();
        let delays_ms = (0..node_count).map(build_row).collect();
        let mut peers = vec![Vec::new(); node_count];
        for index in 0..node_count {
            for peer in sample(random, node_count, node_count.min(DIALED_PEER_COUNT + 1)) {
                add_edge(&mut peers, index, peer);
            }
        }
        let (connections, mesh) = (vec![Vec::new(); node_count], vec![Vec::new(); node_count]);
        let sides = vec![0; node_count];
        Self {
            delays_ms,
            peers,
            sides,
            detected_sides: vec![None; node_count],
            is_one_way: false,
            loss_probability: 0.0,
            jitter_ms: 0,
            connections,
            mesh,
        }
    }

    /// Returns the fixed one-way delay between two nodes.
    pub fn get_delay_ms(&self, first: NodeIndex, second: NodeIndex) -> u64 {
        self.delays_ms[first.max(second)].get(first.min(second)).map_or(0, |&delay_ms| delay_ms.into())
    }

    /// Returns whether a message from `sender` gets to `receiver`.
    pub fn is_open(&self, sender: NodeIndex, receiver: NodeIndex) -> bool {
        self.sides[sender] == self.sides[receiver] || (self.is_one_way && self.sides[sender] > self.sides[receiver])
    }

    /// Returns whether two nodes believe that they are connected. They notice a change only after some seconds.
    pub fn is_connected(&self, first: NodeIndex, second: NodeIndex) -> bool {
        self.detected_sides[first].is_some() && self.detected_sides[first] == self.detected_sides[second]
    }

    pub(super) fn set_sides(&mut self, sides: Vec<u8>, is_one_way: bool) {
        (self.sides, self.is_one_way) = (sides, is_one_way);
    }

    /// Draws the delay of one transmission, or `None` if it is lost.
    pub(super) fn draw_transit_ms(&self, sender: NodeIndex, receiver: NodeIndex, random: &mut impl Rng) -> Option<u64> {
        if !self.is_open(sender, receiver) || (self.loss_probability > 0.0 && random.random_bool(self.loss_probability))
        {
            return None;
        }
        let jitter_ms = if self.jitter_ms > 0 { random.random_range(0..=self.jitter_ms) } else { 0 };
        Some(self.get_delay_ms(sender, receiver) + jitter_ms)
    }

    /// Connects the running overlay peers that hear each other, and draws a new mesh among them.
    pub(crate) fn rebuild_overlay(&mut self, is_running: &[bool], random: &mut impl Rng) {
        for index in 0..self.peers.len() {
            self.detected_sides[index] = is_running[index].then_some(self.sides[index]);
            let is_connected = |&peer: &NodeIndex| is_running[index] && is_running[peer] && self.is_open(peer, index);
            let connections: Vec<_> = self.peers[index].iter().copied().filter(is_connected).collect();
            self.mesh[index].clear();
            self.connections[index] = connections;
        }
        for (index, connections) in self.connections.iter().enumerate() {
            for &peer in connections.choose_multiple(random, connections.len()) {
                if self.mesh[index].len() < MESH_PEER_COUNT {
                    add_edge(&mut self.mesh, index, peer);
                }
            }
        }
    }

    /// Computes when gossip from `origin` reaches each node if every node forwards it: to all of the origin's peers
    /// first, and then along the mesh after `hop_delay_ms`. `u16::MAX` means never.
    pub(crate) fn compute_gossip_delays_ms(&self, origin: NodeIndex, hop_delay_ms: u16) -> Vec<u16> {
        let mut delays_ms = vec![u16::MAX; self.peers.len()];
        let mut queue = BinaryHeap::from([Reverse((0u16, origin))]);
        while let Some(Reverse((delay_ms, index))) = queue.pop() {
            if delay_ms < delays_ms[index] {
                delays_ms[index] = delay_ms;
                let delay_ms = if index == origin { delay_ms } else { delay_ms.saturating_add(hop_delay_ms) };
                let neighbors = if index == origin { &self.connections[index] } else { &self.mesh[index] };
                for &peer in neighbors.iter().filter(|&&peer| delays_ms[peer] == u16::MAX && self.is_open(index, peer))
                {
                    queue.push(Reverse((delay_ms.saturating_add(self.get_delay_ms(index, peer) as u16), peer)));
                }
            }
        }
        delays_ms
    }
}
