//! Maintains the links of the [near mesh](crate::mesh), and dispatches its messages.

use super::Engine;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::mesh::{MeshMessage, RoundContext, is_probe_nonce};
use crate::message::Message;
use crate::voter_grid::VoterGrid;

const ROUNDS_PER_TIME_UNIT: u64 = 4;
/// Fewer voters are each other's nearest, and send everything directly.
const MIN_VOTER_COUNT: usize = 9;
/// On faster links, a relay costs more time than any detour saves.
const MIN_LINK_DELAY_MS: u64 = 10;

impl<B: Backend> Engine<B> {
    fn is_mesh_useful(&self) -> bool {
        let state = self.chain.tree.root().state();
        state.child_voters().voters.len() >= MIN_VOTER_COUNT && state.pace().link_delay_ms >= MIN_LINK_DELAY_MS
    }

    /// Returns whether this node forwards what it receives. An observer does not.
    pub(super) fn is_mesh_relay(&self) -> bool {
        self.peers.voter_weights.own_weight > 0 && self.chain.is_synced && !self.mesh_links.is_empty()
    }

    pub(super) fn maintain_mesh_links(&mut self) {
        if !self.poll_deadline(self.mesh_links.next_round_ms) {
            return;
        }
        let interval_ms = self.timing.time_unit_ms.div_ceil(ROUNDS_PER_TIME_UNIT);
        self.mesh_links.next_round_ms = self.now_ms + interval_ms;
        self.poll_deadline(self.mesh_links.next_round_ms);
        let messages = if self.chain.is_synced && self.is_mesh_useful() {
            let grid_peers = self.list_grid_peers();
            let mut neighbors = Vec::from_iter(grid_peers.iter().chain(self.peers.by_id.keys()).copied());
            neighbors.sort_unstable();
            neighbors.dedup();
            let is_voter = self.peers.voter_weights.own_weight > 0;
            let is_single_row = VoterGrid::new(self.chain.tree.root().state().child_voters()).is_single_row();
            self.mesh_links.run_round(&RoundContext {
                now_ms: self.now_ms,
                interval_ms,
                timeout_ms: interval_ms + self.timing.round_trip_ms,
                is_voter,
                scores_links: is_voter && !is_single_row && self.chain.queue_delay.get_average_ms() == 0,
                needs_extra_links: self.mesh_health.needs_fallback(self.now_ms),
                neighbors: &neighbors,
                grid_peers: &grid_peers,
                weights: &self.peers.voter_weights.by_peer,
            })
        } else {
            self.mesh_links.close_links()
        };
        messages.into_iter().for_each(|(peer, message)| self.send_message(peer, message));
    }

    pub(super) fn answer_ping(&mut self, peer: PeerId, nonce: u64) {
        let reply = match is_probe_nonce(nonce) {
            true => Message::Mesh(self.build_probe_reply(nonce)),
            false => Message::Pong { nonce },
        };
        self.send_message(peer, reply);
    }

    fn build_probe_reply(&self, nonce: u64) -> MeshMessage {
        MeshMessage::ProbeReply { nonce, legacy_distance: self.mesh_links.compute_legacy_distance() }
    }

    pub(super) fn receive_mesh_message(&mut self, peer: PeerId, message: &MeshMessage) {
        let is_peer_voter = self.peers.voter_weights.by_peer.contains_key(&peer);
        match *message {
            MeshMessage::ProbeReply { nonce, legacy_distance } => {
                if let Some(nonce) = self.mesh_links.handle_reply(self.now_ms, peer, nonce, legacy_distance) {
                    self.send_message(peer, Message::Ping { nonce });
                }
            }
            MeshMessage::Join { nonce } => {
                // A node that is still catching up soon forwards too, and a refusal would exclude it for long.
                let is_accepted = self.peers.voter_weights.own_weight > 0
                    && self.mesh_links.accept_subscription(self.now_ms, peer, is_peer_voter);
                let reply = if is_accepted { self.build_probe_reply(nonce) } else { MeshMessage::Refusal };
                self.send_message(peer, Message::Mesh(reply));
            }
            MeshMessage::Refusal => self.mesh_links.handle_refusal(self.now_ms, &peer),
            MeshMessage::Leave => self.mesh_links.end_subscription(&peer),
            MeshMessage::Flood(ref flood) => {
                if is_peer_voter && self.floods.push_inbound(peer, flood.clone()) {
                    self.exchange_floods();
                }
            }
        }
    }
}
