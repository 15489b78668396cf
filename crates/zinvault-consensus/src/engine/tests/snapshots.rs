//! Downloads of a snapshot of several parts, from peers that the test plays.

use std::sync::{Arc, LazyLock};

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::genesis::GenesisAccount;
use zinvault_ledger::test_utils::Holdings;

use super::network::{ALL_NODES, Network, OBSERVER};
use super::probe::Probe;
use super::{derive_peer_id, start_chain};
use crate::message::TARGET_MESSAGE_LENGTH;
use crate::*;

const HONEST_PEER: usize = 0;
const FAULTY_PEER: usize = 1;
/// One more than the number of parts that are requested at a time.
const PART_COUNT: usize = 5;

struct Fixture {
    now_ms: u64,
    config: EngineConfig,
    /// A store that has pruned the blocks below its snapshot.
    store: MemoryStore,
    status: Status,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut chain = start_chain();
    let keys = (0..u32::MAX).map(|index| PublicKey(hash_value("test-key", &index).0)).filter(PublicKey::is_valid);
    chain.genesis.accounts.extend(keys.take(105_000).map(|key| GenesisAccount { key, balance: 1 }));
    chain.holdings = Holdings::new(&chain.genesis);
    let mut network = Network::start_from_chain(chain);
    network.wait_until_final(ALL_NODES, 17);
    let mut store = network.nodes[0].store.clone();
    store.prune_blocks(u64::MAX);
    let status = Status { finalized: network.get_view(0).finalized.block, ..Status::default() };
    Fixture { now_ms: network.now_ms, config: network.nodes[OBSERVER].config.clone(), store, status }
});

impl Probe {
    fn start_unsynced() -> Self {
        let (now_ms, config) = (FIXTURE.now_ms, FIXTURE.config.clone());
        Self { engine: Engine::new(now_ms, config, RealBackend, StoredChain::default(), None).unwrap(), now_ms }
    }

    fn deliver_from_peer(&mut self, index: usize, message: &Message) {
        let verdict = self.engine.handle_message(self.now_ms, derive_peer_id(index), Delivery::Direct, message);
        assert_eq!(verdict, Verdict::Accept);
    }

    fn deliver_status(&mut self, index: usize, status: Status) {
        self.deliver_from_peer(index, &Message::Status { status, expects_reply: false });
    }

    fn connect_peer(&mut self, index: usize) {
        self.engine.handle_peer_connected(self.now_ms, derive_peer_id(index));
        self.deliver_status(index, FIXTURE.status);
    }

    /// Takes the latest unanswered request to the peer at `index`, so parts are answered out of order.
    fn take_request(&mut self, index: usize) -> Option<Request> {
        let peer_id = derive_peer_id(index);
        let (position, request) =
            self.engine.actions.iter().enumerate().rev().find_map(|(position, action)| match action {
                Action::Send { peer, message: Message::Request(request) } if *peer == peer_id => {
                    Some((position, *request))
                }
                _ => None,
            })?;
        self.engine.actions.remove(position);
        Some(request)
    }

    /// Answers requests until none is left, each part after `delay_ms`, and returns the number of parts.
    /// `FAULTY_PEER` claims a length of 1 GiB and sends zeros.
    fn serve_snapshot(&mut self, index: usize, delay_ms: u64) -> usize {
        let mut part_count = 0;
        while let Some(request) = self.take_request(index) {
            let Ok(Message::Response { mut response, .. }) = serve_request(&FIXTURE.store, request) else {
                panic!("no response to {request:?}");
            };
            if let Request::SnapshotBytes { .. } = request {
                self.advance_to(self.now_ms + delay_ms);
                part_count += 1;
                if index == FAULTY_PEER {
                    response = Arc::new(Response::SnapshotBytes(vec![0; TARGET_MESSAGE_LENGTH]));
                }
            } else if let (FAULTY_PEER, Response::SnapshotInfo(info)) = (index, Arc::make_mut(&mut response)) {
                info.length = 1 << 30;
            }
            self.deliver_from_peer(index, &Message::Response { request, response });
        }
        part_count
    }

    fn has_caught_up(&self) -> bool {
        self.engine.finalized.block == FIXTURE.status.finalized
    }
}

#[test]
fn snapshot_is_assembled_from_parts_that_arrive_out_of_order() {
    let mut probe = Probe::start_unsynced();
    probe.connect_peer(HONEST_PEER);
    assert_eq!(probe.serve_snapshot(HONEST_PEER, 0), PART_COUNT);
    assert!(probe.has_caught_up());
}

#[test]
fn slow_peer_with_an_inflated_length_is_replaced_at_the_deadline() {
    let mut probe = Probe::start_unsynced();
    probe.connect_peer(FAULTY_PEER);
    let part_count = probe.serve_snapshot(FAULTY_PEER, probe.engine.timing.download_timeout_ms / 5);
    // The deadline coincides with the 20th part, and three more are requested by then.
    assert_eq!(part_count, 23);
    probe.connect_peer(HONEST_PEER);
    probe.serve_snapshot(HONEST_PEER, 0);
    assert!(probe.has_caught_up());
}

#[test]
fn total_timeout_grows_until_a_slow_link_succeeds() {
    let mut probe = Probe::start_unsynced();
    probe.connect_peer(HONEST_PEER);
    let part_count = probe.serve_snapshot(HONEST_PEER, probe.engine.timing.download_timeout_ms - 1);
    assert_eq!((part_count, probe.has_caught_up()), (PART_COUNT, false));
    probe.advance_to(probe.now_ms + probe.engine.timing.download_timeout_ms / 2);
    probe.serve_snapshot(HONEST_PEER, probe.engine.timing.download_timeout_ms - 1);
    assert!(probe.has_caught_up());
}

#[test]
fn peers_that_reconnect_or_lower_their_claims_do_not_starve_a_peer_that_failed_once() {
    for reconnects in [false, true] {
        let mut probe = Probe::start_unsynced();
        let timeout_ms = probe.engine.timing.download_timeout_ms;
        probe.connect_peer(HONEST_PEER);
        assert!(matches!(probe.take_request(HONEST_PEER), Some(Request::FinalBlocks { .. })));
        probe.serve_snapshot(HONEST_PEER, 0);
        // Two peers alternate, so that one of them is always eligible.
        let faulty_indices = [1, 2];
        faulty_indices.into_iter().for_each(|index| probe.connect_peer(index));
        for index in faulty_indices.repeat(40) {
            probe.advance_to(probe.now_ms + timeout_ms / 3);
            if reconnects {
                probe.engine.handle_peer_disconnected(probe.now_ms, derive_peer_id(index));
            } else {
                probe.deliver_status(index, Status::default());
            }
            probe.connect_peer(index);
            probe.serve_snapshot(HONEST_PEER, 0);
        }
        assert!(probe.has_caught_up(), "reconnects = {reconnects}");
    }
}
