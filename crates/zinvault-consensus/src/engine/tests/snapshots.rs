//! Downloads of blocks and of a snapshot of several parts, from peers that the test plays.

use std::sync::{Arc, LazyLock};

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::genesis::GenesisAccount;
use zinvault_ledger::test_utils::{Holdings, TestChain};

use super::network::{OBSERVER, TestNetwork};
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
    /// The same store with all blocks.
    archive_store: MemoryStore,
    status: Status,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| build_fixture(start_chain()));

/// The order in which a peer answers the requests in flight.
#[derive(Clone, Copy)]
enum ResponseOrder {
    OldestFirst,
    NewestFirst,
    /// The first part, which lets the node request the last, and then the newest.
    FirstPartThenNewest,
}

fn build_fixture(mut chain: TestChain) -> Fixture {
    let keys = (0..u32::MAX).map(|index| PublicKey(hash_value("test-key", &index).0)).filter(PublicKey::is_valid);
    chain.genesis.accounts.extend(keys.take(36_000).map(|key| GenesisAccount { key, balance: 1 }));
    chain.holdings = Holdings::new(&chain.genesis);
    let mut network = TestNetwork::start_from_chain(chain);
    // The chain ends at a snapshot.
    for height in 17.. {
        network.wait_until_final(0..1, height);
        let info = network.nodes[0].store.read_snapshot_info().unwrap();
        if info.is_some_and(|info| info.anchor.proof.certificate.target == network.get_view(0).finalized.block) {
            break;
        }
    }
    let archive_store = network.nodes[0].store.clone();
    let mut store = archive_store.clone();
    store.prune_blocks(u64::MAX);
    let status = Status { finalized: network.get_view(0).finalized.block, ..Status::default() };
    Fixture { now_ms: network.now_ms, config: network.nodes[OBSERVER].config.clone(), store, archive_store, status }
}

impl Probe {
    fn start_unsynced() -> Self {
        Self::start_with_empty_store(&FIXTURE, false)
    }

    fn start_with_empty_store(fixture: &Fixture, is_archive: bool) -> Self {
        let (now_ms, config) = (fixture.now_ms, EngineConfig { is_archive, ..fixture.config.clone() });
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
        self.take_request_in_order(index, ResponseOrder::NewestFirst)
    }

    fn take_request_in_order(&mut self, index: usize, order: ResponseOrder) -> Option<Request> {
        let peer_id = derive_peer_id(index);
        let mut requests = self.engine.actions.iter().enumerate().filter_map(|(position, action)| match action {
            Action::Send { peer, message: Message::Request(request) } if *peer == peer_id => Some((position, *request)),
            _ => None,
        });
        let (position, request) = match order {
            ResponseOrder::OldestFirst => requests.next()?,
            ResponseOrder::NewestFirst => requests.next_back()?,
            ResponseOrder::FirstPartThenNewest => {
                requests.max_by_key(|(_, request)| matches!(request, Request::SnapshotBytes { offset: 0, .. }))?
            }
        };
        self.engine.actions.remove(position);
        Some(request)
    }

    /// Answers requests until none is left, each part after `delay_ms`, and returns the number of parts.
    fn serve_snapshot(&mut self, index: usize, delay_ms: u64) -> usize {
        let (part_count, errors) = self.serve_edited_snapshot(index, delay_ms, ResponseOrder::NewestFirst, |_, _| {});
        assert_eq!(errors, []);
        part_count
    }

    /// Does [`Self::serve_snapshot`] with `order` and `edit_response`. Also returns the error of each rejected
    /// response, with the number of parts delivered by then.
    fn serve_edited_snapshot(
        &mut self,
        index: usize,
        delay_ms: u64,
        order: ResponseOrder,
        mut edit_response: impl FnMut(Request, &mut Response),
    ) -> (usize, Vec<(usize, MessageError)>) {
        let (mut part_count, mut errors) = (0, Vec::new());
        while let Some(request) = self.take_request_in_order(index, order) {
            let Ok(Message::Response { mut response, .. }) = serve_request(&FIXTURE.store, request) else {
                panic!("no response to {request:?}");
            };
            if let Request::SnapshotBytes { .. } = request {
                self.advance_to(self.now_ms + delay_ms);
                part_count += 1;
            }
            edit_response(request, Arc::make_mut(&mut response));
            let message = Message::Response { request, response };
            match self.engine.handle_message(self.now_ms, derive_peer_id(index), Delivery::Direct, &message) {
                Verdict::Reject(error) => errors.push((part_count, error)),
                verdict => assert_eq!(verdict, Verdict::Accept),
            }
        }
        (part_count, errors)
    }

    /// Answers one request from the archive store, with at most `block_count` blocks.
    fn serve_blocks(&mut self, index: usize, block_count: usize, includes_certificates: bool) {
        let Some(request) = self.take_request(index) else { return };
        let Ok(mut message) = serve_request(&FIXTURE.archive_store, request);
        if let Message::Response { response, .. } = &mut message
            && let Response::FinalBlocks(blocks) = Arc::make_mut(response)
        {
            blocks.truncate(block_count);
            blocks.iter_mut().for_each(|block| drop(block.certificate.take_if(|_| !includes_certificates)));
        }
        self.deliver_from_peer(index, &message);
    }

    fn has_installed_snapshot(&self) -> bool {
        self.engine.actions.iter().any(|action| matches!(action, Action::Persist(StoreWrite::InstallSnapshot(_))))
    }

    fn has_caught_up(&self) -> bool {
        self.engine.finalized.block == FIXTURE.status.finalized
    }
}

#[test]
fn snapshot_is_assembled_from_parts_that_arrive_out_of_order() {
    for (order, expected_indices) in
        [(ResponseOrder::NewestFirst, [3, 2, 1, 0, 4]), (ResponseOrder::FirstPartThenNewest, [0, 4, 3, 2, 1])]
    {
        let (mut probe, mut part_indices) = (Probe::start_unsynced(), Vec::new());
        probe.connect_peer(HONEST_PEER);
        let (_, errors) = probe.serve_edited_snapshot(HONEST_PEER, 0, order, |request, _| {
            if let Request::SnapshotBytes { offset, .. } = request {
                part_indices.push(offset as usize / TARGET_MESSAGE_LENGTH);
            }
        });
        assert_eq!(errors, []);
        assert_eq!(part_indices, expected_indices);
        assert!(probe.has_caught_up());
    }
}

#[test]
fn slow_peer_is_replaced_at_the_deadline() {
    let mut probe = Probe::start_unsynced();
    probe.connect_peer(FAULTY_PEER);
    // No part times out, and the last one arrives just after the deadline of four timeouts.
    probe.serve_snapshot(FAULTY_PEER, 4 * probe.engine.timing.download_timeout_ms / PART_COUNT as u64 + 1);
    assert!(!probe.has_caught_up());
    probe.connect_peer(HONEST_PEER);
    probe.serve_snapshot(HONEST_PEER, 0);
    assert!(probe.has_caught_up());
}

#[test]
fn slow_peer_is_kept_until_the_deadline() {
    let mut probe = Probe::start_unsynced();
    probe.connect_peer(HONEST_PEER);
    let delay_ms = 4 * probe.engine.timing.download_timeout_ms / PART_COUNT as u64 - 1;
    assert_eq!(probe.serve_snapshot(HONEST_PEER, delay_ms), PART_COUNT);
    assert!(probe.has_caught_up());
}

/// Has a peer claim `claimed_length`, or else the true length, and send zeros after `valid_part_count` parts. Returns the
/// numbers of parts that the node has requested and received when it rejects the snapshot.
fn count_parts_until_rejection(
    claimed_length: Option<u64>,
    valid_part_count: usize,
    order: ResponseOrder,
) -> (usize, usize) {
    let mut probe = Probe::start_unsynced();
    probe.connect_peer(FAULTY_PEER);
    let length = claimed_length.unwrap_or(FIXTURE.store.read_snapshot_info().unwrap().unwrap().length);
    let delay_ms = probe.engine.timing.download_timeout_ms / 5;
    let (part_count, errors) =
        probe.serve_edited_snapshot(FAULTY_PEER, delay_ms, order, |request, response| match (request, response) {
            (_, Response::SnapshotInfo(info)) => info.length = length,
            (Request::SnapshotBytes { offset, .. }, response)
                if offset as usize >= valid_part_count * TARGET_MESSAGE_LENGTH =>
            {
                *response = Response::SnapshotBytes(vec![0; TARGET_MESSAGE_LENGTH.min((length - offset) as usize)]);
            }
            _ => {}
        });
    let [(received_count, MessageError::Snapshot { .. })] = errors[..] else {
        panic!("{errors:?} after {part_count} parts");
    };
    probe.connect_peer(HONEST_PEER);
    probe.serve_snapshot(HONEST_PEER, 0);
    assert!(probe.has_caught_up());
    (part_count, received_count)
}

#[test]
fn download_with_an_inflated_length_ends_at_the_first_part() {
    // A peer that delays the first part gets no request beyond the initial ones.
    for (order, received_count) in [(ResponseOrder::OldestFirst, 1), (ResponseOrder::NewestFirst, PART_COUNT - 1)] {
        let part_counts = [0, 1].map(|valid_count| count_parts_until_rejection(Some(1 << 30), valid_count, order));
        assert_eq!(part_counts, [(PART_COUNT - 1, received_count); 2]);
    }
}

#[test]
#[should_panic(expected = "known issue: a snapshot of the true length is verified only after its last part")]
fn download_ends_at_the_first_invalid_part() {
    let (_, received_count) = count_parts_until_rejection(None, 1, ResponseOrder::OldestFirst);
    assert_eq!(received_count, 2, "known issue: a snapshot of the true length is verified only after its last part");
}

/// Returns the length that is claimed by the first peer from which the node requests a part.
fn find_accepted_length(claimed_lengths: &[u64]) -> u64 {
    let mut probe = Probe::start_unsynced();
    let info = FIXTURE.store.read_snapshot_info().unwrap().unwrap();
    (0..claimed_lengths.len()).for_each(|index| probe.connect_peer(index));
    for (index, &length) in claimed_lengths.iter().enumerate().cycle().take(1_000) {
        while let Some(request) = probe.take_request(index) {
            let response = match request {
                Request::SnapshotBytes { .. } => return length,
                Request::SnapshotInfo => Response::SnapshotInfo(Box::new(SnapshotInfo { length, ..info.clone() })),
                _ => Response::Unavailable,
            };
            probe.deliver_from_peer(index, &Message::Response { request, response: Arc::new(response) });
        }
        probe.advance_to(probe.now_ms + 20);
    }
    panic!("none of the lengths {claimed_lengths:?} is accepted");
}

#[test]
fn majority_of_peers_cannot_make_a_young_network_download_a_long_snapshot() {
    for honest_index in 0..7 {
        let mut lengths = [u64::MAX, 2 << 30].repeat(3);
        lengths.insert(honest_index, 1 << 20);
        assert_eq!(find_accepted_length(&lengths), 1 << 20, "{lengths:?}");
    }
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

/// How a faulty peer that claims all blocks treats a request for them.
#[derive(Debug, Clone, Copy)]
enum Fault {
    StaysSilent,
    Reconnects,
    /// Sends one block at a time without its certificate, and never reaches a timeout.
    WithholdsCertificates,
    WithholdsCertificatesAndReconnects,
}

/// Runs an archive node beside two faulty peers for at most 60 download timeouts. The honest peer connects first, lets
/// its first request time out, and then answers with `serve_honest_peer`.
fn sync_archive_node(fault: Fault, serve_honest_peer: impl Fn(&mut Probe)) -> Probe {
    let mut probe = Probe::start_with_empty_store(&FIXTURE, true);
    let timeout_ms = probe.engine.timing.download_timeout_ms;
    let faulty_indices = [1, 2];
    [HONEST_PEER].into_iter().chain(faulty_indices).for_each(|index| probe.connect_peer(index));
    probe.advance_to(probe.now_ms + timeout_ms);
    for index in faulty_indices.repeat(90) {
        probe.advance_to(probe.now_ms + timeout_ms / 3);
        if matches!(fault, Fault::WithholdsCertificates | Fault::WithholdsCertificatesAndReconnects) {
            probe.serve_blocks(index, 1, false);
        }
        if matches!(fault, Fault::Reconnects | Fault::WithholdsCertificatesAndReconnects) {
            probe.engine.handle_peer_disconnected(probe.now_ms, derive_peer_id(index));
            probe.connect_peer(index);
        }
        serve_honest_peer(&mut probe);
        if probe.has_caught_up() {
            break;
        }
    }
    probe
}

const FAULTS: [Fault; 4] =
    [Fault::StaysSilent, Fault::Reconnects, Fault::WithholdsCertificates, Fault::WithholdsCertificatesAndReconnects];

#[test]
fn archive_node_takes_a_snapshot_when_only_faulty_peers_claim_the_blocks() {
    let results = FAULTS.map(|fault| sync_archive_node(fault, |probe| _ = probe.serve_snapshot(HONEST_PEER, 0)));
    assert_eq!(results.map(|probe| probe.has_caught_up()), [true; 4], "{FAULTS:?}");
}

#[test]
fn archive_node_gets_every_block_from_a_peer_that_failed_once_despite_faulty_peers() {
    let results = FAULTS.map(|fault| sync_archive_node(fault, |probe| probe.serve_blocks(HONEST_PEER, 1, true)));
    assert_eq!(results.map(|probe| probe.has_caught_up() && !probe.has_installed_snapshot()), [true; 4], "{FAULTS:?}");
}

#[test]
fn archive_node_does_not_skip_blocks_because_its_first_peer_has_pruned_them() {
    const ARCHIVE_PEER: usize = 2;
    let mut probe = Probe::start_with_empty_store(&FIXTURE, true);
    probe.connect_peer(HONEST_PEER);
    probe.serve_snapshot(HONEST_PEER, 0);
    probe.connect_peer(ARCHIVE_PEER);
    // The first request for blocks times out.
    for _ in 0..2 {
        probe.advance_to(probe.now_ms + probe.engine.timing.download_timeout_ms);
        probe.serve_snapshot(HONEST_PEER, 0);
    }
    probe.serve_blocks(ARCHIVE_PEER, usize::MAX, true);
    assert_eq!((probe.has_caught_up(), probe.has_installed_snapshot()), (true, false));
}
