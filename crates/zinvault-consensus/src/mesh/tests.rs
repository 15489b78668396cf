//! One voter's choice of links among peers that the test plays.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::crypto::PublicKey;
use zinvault_seal::Hash;

use super::{MeshLinks, MeshMessage, RoundContext};
use crate::action::PeerId;
use crate::message::Message;

const PEER_COUNT: u8 = 40;
const INTERVAL_MS: u64 = 2_500;

fn get_peer(index: u8) -> PeerId {
    PublicKey([index; 32])
}

/// The round trip to each peer is ten milliseconds for each unit of its index.
struct Harness {
    links: MeshLinks,
    now_ms: u64,
    legacy_indices: BTreeSet<u8>,
    silent_indices: BTreeSet<u8>,
    full_indices: BTreeSet<u8>,
    probed_indices: BTreeSet<u8>,
    /// The peers from this index on are neighbors.
    first_neighbor_index: usize,
}

impl Harness {
    fn new() -> Self {
        let [legacy_indices, silent_indices, full_indices, probed_indices] = Default::default();
        Self {
            links: MeshLinks::new(Hash::ZERO),
            now_ms: 0,
            legacy_indices,
            silent_indices,
            full_indices,
            probed_indices,
            first_neighbor_index: 0,
        }
    }

    /// Returns the indices of the three nearest links afterwards.
    fn run_rounds(&mut self, round_count: usize) -> Vec<u8> {
        let weights: BTreeMap<_, _> = (0..PEER_COUNT).map(|index| (get_peer(index), 1)).collect();
        for _ in 0..round_count {
            self.now_ms += INTERVAL_MS;
            let context = RoundContext {
                now_ms: self.now_ms,
                interval_ms: INTERVAL_MS,
                timeout_ms: 2 * INTERVAL_MS,
                is_voter: true,
                scores_links: true,
                needs_extra_links: false,
                neighbors: &Vec::from_iter(weights.keys().copied().skip(self.first_neighbor_index)),
                grid_peers: &[],
                weights: &weights,
            };
            for (peer, message) in self.links.run_round(&context) {
                self.probed_indices.insert(peer.0[0]);
                self.answer_message(peer, message);
            }
        }
        self.links.list_voters().map(|peer| peer.0[0]).take(3).collect()
    }

    fn answer_message(&mut self, peer: PeerId, message: Message) {
        let (index, reply_ms) = (peer.0[0], self.now_ms + 10 * u64::from(peer.0[0]));
        match message {
            _ if self.silent_indices.contains(&index) => {}
            Message::Ping { nonce } if self.legacy_indices.contains(&index) => {
                self.links.handle_legacy_reply(reply_ms, &peer, nonce);
            }
            _ if self.legacy_indices.contains(&index) => panic!("legacy peer {index} got {message:?}"),
            Message::Mesh(MeshMessage::Join { .. }) if self.full_indices.contains(&index) => {
                self.links.handle_refusal(reply_ms, &peer);
            }
            Message::Ping { nonce } | Message::Mesh(MeshMessage::Join { nonce }) => {
                assert_eq!(self.links.handle_reply(self.now_ms, peer, nonce ^ 1, None), None);
                if let Some(nonce) = self.links.handle_reply(reply_ms, peer, nonce, None) {
                    self.links.handle_reply(2 * reply_ms - self.now_ms, peer, nonce, None);
                }
            }
            _ => {}
        }
    }
}

#[test]
fn nearest_peers_are_chosen_and_silent_or_full_ones_are_replaced() {
    let mut harness = Harness::new();
    assert_eq!(harness.run_rounds(2), [0, 1, 2]);
    assert!(harness.links.reaches_all_nodes());
    (harness.silent_indices, harness.full_indices) = ([0].into(), [2].into());
    assert_eq!(harness.run_rounds(5), [1, 3, 4]);
}

#[test]
fn nearest_peers_are_chosen_again_after_a_partition_although_their_connections_have_closed() {
    let mut harness = Harness::new();
    harness.run_rounds(8);
    (harness.silent_indices, harness.first_neighbor_index) = ((0..PEER_COUNT).step_by(2).collect(), 20);
    assert_eq!(harness.run_rounds(24), [1, 3, 5]);
    harness.silent_indices.clear();
    assert_eq!(harness.run_rounds(8), [0, 1, 2]);
}

#[test]
fn peer_that_returns_without_the_mesh_gets_only_pings_and_keeps_gossip_on_until_its_upgrade() {
    let mut harness = Harness::new();
    harness.run_rounds(2);
    harness.links.remove_peer(&get_peer(1));
    harness.legacy_indices.insert(1);
    assert_eq!(harness.run_rounds(2), [0, 2, 3]);
    assert!(!harness.links.reaches_all_nodes());

    harness.links.remove_peer(&get_peer(1));
    harness.legacy_indices.clear();
    assert_eq!(harness.run_rounds(2), [0, 1, 2]);
    assert!(harness.links.reaches_all_nodes());
}

#[test]
fn nearest_peer_that_delivers_nothing_is_replaced_and_the_others_stay() {
    let mut harness = Harness::new();
    for _ in 0..20 {
        harness.links.record_new_items(1_000);
        (1..PEER_COUNT).for_each(|index| harness.links.record_delivery(&get_peer(index), 100));
        harness.run_rounds(1);
    }
    assert_eq!(harness.run_rounds(1), [1, 2, 3]);
}

#[test]
fn observers_cannot_take_the_slots_of_voters_and_a_subscription_expires() {
    let mut harness = Harness::new();
    let accepted_count =
        (100..200).filter(|&index| harness.links.accept_subscription(0, get_peer(index), false)).count();
    assert!((1..16).contains(&accepted_count));
    assert!(harness.links.accept_subscription(0, get_peer(39), true));
    assert!(harness.links.accept_subscription(2 * INTERVAL_MS, get_peer(100), false));
    harness.run_rounds(4);
    assert_eq!(Vec::from_iter(harness.links.list_observers()), [get_peer(100)]);
}

#[test]
fn far_peers_get_no_further_message_so_that_their_connections_can_close() {
    let mut harness = Harness::new();
    harness.run_rounds(8);
    assert_eq!(std::mem::take(&mut harness.probed_indices).len(), usize::from(PEER_COUNT));
    harness.run_rounds(40);
    let linked_indices = harness.links.list_voters().map(|peer| peer.0[0]);
    assert_eq!(harness.probed_indices, (0..12).chain(linked_indices).collect());
}
