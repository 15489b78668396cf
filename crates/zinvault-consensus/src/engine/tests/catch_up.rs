//! Nodes that come back with an old or empty disk, and peers that do not help.

use std::sync::Arc;

use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::{GENESIS_TIMESTAMP_MS, TestChain, derive_account_id};

use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use super::{build_config, derive_peer_id};
use crate::message::TARGET_MESSAGE_LENGTH;
use crate::*;

fn restart_with_empty_disk(network: &mut TestNetwork, index: usize) {
    network.nodes[index].store = MemoryStore::default();
    network.start_nodes([index]);
}

#[test]
fn node_with_an_empty_disk_signs_nothing_until_it_has_caught_up() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 14);
    network.partition_at(2);
    network.run_for(200);
    (0..2).for_each(|index| restart_with_empty_disk(&mut network, index));
    let mark = network.nodes[0].mark.clone();
    network.run_for(30_000);
    assert!(matches!(network.get_view(0).unsynced_reason, Some(UnsyncedReason::CatchingUp { .. })));
    assert_eq!(network.nodes[0].mark, mark);

    network.partition_at(0);
    network.stop_nodes(5..ALL_NODES.end);
    let height = network.get_view(2).tip.block.height;
    network.wait_until_final(0..5, height + 2);
    assert_eq!((network.nodes[0].installed_snapshot_count, network.rejections), (0, Vec::new()));
}

#[test]
fn node_without_peers_is_never_synced() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.stop_nodes(ALL_NODES);
    network.run_for(200);
    network.start_nodes([0]);
    network.run_for(60_000);
    assert_eq!(network.get_view(0).unsynced_reason, Some(UnsyncedReason::WaitingForPeers));
}

#[test]
fn stale_observer_is_not_synced_by_another_observer() {
    let chain = TestChain::new(Parameters::dev(), 4, 1);
    for (peer_index, expected) in [(0, true), (4, false)] {
        let (start_ms, peer) = (GENESIS_TIMESTAMP_MS + 86_400_000, derive_peer_id(peer_index));
        let mut engine =
            Engine::new(start_ms, build_config(&chain, Vec::new()), RealBackend, StoredChain::default(), None).unwrap();
        engine.handle_peer_connected(start_ms, peer);
        for now_ms in (start_ms..start_ms + 60_000).step_by(500) {
            let status = Message::Status { status: Status::default(), expects_reply: false };
            engine.handle_message(now_ms, peer, Delivery::Direct, &status);
            engine.handle_timeout(now_ms);
        }
        assert_eq!(engine.build_view().is_synced(), expected, "peer {peer_index}");
    }
}

#[test]
fn statuses_of_voters_that_the_node_drew_make_it_synced_at_once_and_those_of_others_do_not() {
    let chain = TestChain::new(Parameters::dev(), 60, 1);
    for (are_drawn, now_ms) in [(true, GENESIS_TIMESTAMP_MS + 86_400_000), (false, GENESIS_TIMESTAMP_MS)] {
        let mut engine =
            Engine::new(now_ms, build_config(&chain, Vec::new()), RealBackend, StoredChain::default(), None).unwrap();
        engine.handle_timeout(now_ms);
        let actions: Vec<_> = std::iter::from_fn(|| engine.poll_action()).collect();
        let is_drawn = |peer| actions.iter().any(|action| matches!(action, Action::Connect(dialed) if *dialed == peer));
        for peer in (0..60).map(derive_peer_id).filter(|&peer| is_drawn(peer) == are_drawn).take(30) {
            engine.handle_peer_connected(now_ms, peer);
            let status = Message::Status { status: Status::default(), expects_reply: false };
            engine.handle_message(now_ms, peer, Delivery::Direct, &status);
        }
        assert_eq!(engine.build_view().is_synced(), are_drawn);
    }
}

#[test]
fn node_without_a_mark_abstains_until_a_newer_certificate() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.stop_nodes(0..3);
    network.run_for(2_000);
    network.nodes[0].mark = None;
    restart_with_empty_disk(&mut network, 0);
    network.run_for(40_000);
    let view = network.get_view(0);
    assert!(view.is_synced() && view.is_abstaining && view.pause_reason.is_some());
    assert!(network.nodes[0].mark.as_ref().is_none_or(|mark| mark.witness_height == 0));

    network.start_nodes([1]);
    network.wait_for_views(0..1, |view| !view.is_abstaining);
    network.stop_nodes([1]);
    network.wait_until_final(0..1, view.tip.block.height + 5);
}

#[test]
fn peers_that_claim_a_long_chain_and_serve_nothing_do_not_block_sync() {
    let mut network = TestNetwork::start();
    network.filter = Box::new(|from, _, mut message| {
        match &mut message {
            Message::Status { status, .. } if from < 3 => status.finalized.height += 1_000_000,
            Message::Response { .. } if from < 3 => return None,
            _ => {}
        }
        Some(message)
    });
    network.wait_until_final(ALL_NODES, 15);
    restart_with_empty_disk(&mut network, OBSERVER);
    network.wait_for_views(ALL_NODES, |view| view.is_synced());
    assert!(network.get_view(OBSERVER).finalized.block.height >= 15);
    for _ in 0..300 {
        network.run_for(50);
        assert!(ALL_NODES.map(|index| network.get_view(index)).all(|view| view.is_synced()));
    }
}

#[test]
fn node_takes_a_verified_snapshot_when_peers_have_pruned_the_blocks() {
    let mut network = TestNetwork::start();
    let volume_id = network.upload_file(1);
    network.wait_until_saved(ALL_NODES, volume_id);
    network.partition_at(1);
    network.wait_until_final(1..ALL_NODES.end, 40);
    network.nodes.iter_mut().for_each(|node| node.store.prune_blocks(u64::MAX));
    let mut corrupted_count = 0;
    network.filter = Box::new(move |_, _, mut message| {
        if let Message::Response { response, .. } = &mut message
            && let Response::SnapshotBytes(bytes) = Arc::make_mut(response)
            && corrupted_count < 2
        {
            corrupted_count += 1;
            bytes[1_000 * corrupted_count] ^= 1;
        }
        Some(message)
    });
    network.wait_until_final(ALL_NODES, 42);
    assert_eq!(network.nodes[0].installed_snapshot_count, 1);
    assert!(matches!(network.rejections[..], [MessageError::Snapshot { .. }, MessageError::Snapshot { .. }]));

    // The node restarts from the snapshot, and its vote is needed.
    network.start_nodes([0]);
    network.stop_nodes(5..ALL_NODES.end);
    network.wait_until_final(0..5, 46);
}

#[test]
fn synced_node_catches_up_when_no_peer_has_the_proof_of_its_voter_set() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.partition_at(1);
    network.wait_until_final(1..ALL_NODES.end, 40);
    network.nodes.iter_mut().for_each(|node| node.store.prune_blocks(u64::MAX));
    network.filter = Box::new(|_, _, mut message| {
        if let Message::Response { request: Request::FinalityProof { set_id: 0 | 1 }, response } = &mut message {
            *response = Arc::new(Response::Unavailable);
        }
        Some(message)
    });
    network.wait_until_final(ALL_NODES, 42);
}

#[test]
fn block_larger_than_a_message_is_pulled_and_downloaded_in_parts() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 1);
    network.stop_nodes([OBSERVER]);
    network.filter = Box::new(|_, to, message| (to != 1 || !matches!(message, Message::Batch(_))).then_some(message));
    let volume_id = network.chain.find_writable_volume().unwrap();
    let mut body_length = 0;
    for content in 0..3 {
        let deal = network.chain.build_deal(derive_account_id(0), &[content]);
        let deals = network.chain.acknowledge_deals(volume_id, vec![network.chain.sign_deal(deal); MAX_BATCH_RECORDS]);
        let batch = network.chain.verify_batch(Batch::Deals(deals));
        body_length += batch.encoded_length();
        network.drive_node(0, |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
    }
    assert!(body_length > TARGET_MESSAGE_LENGTH);
    network.wait_until_final(0..OBSERVER, 10);
    network.filter = Box::new(|_, _, message| (!matches!(message, Message::Batches { .. })).then_some(message));
    network.start_nodes([OBSERVER]);
    network.wait_until_final(ALL_NODES, 10);
    let view = network.get_view(OBSERVER);
    assert!(view.recent_blocks.iter().flat_map(|block| &block.applied.appended).any(|deals| deals.entries.len() == 3));
}

#[test]
fn node_without_a_mark_and_with_a_slow_clock_does_not_resume_on_old_certificates() {
    let mut network = TestNetwork::start();
    network.stop_nodes(5..OBSERVER);
    network.wait_until_final(0..5, 9);
    // The others have no quorum without node 0, so every certificate is older than its restart.
    network.stop_nodes([0]);
    network.run_for(5_000);
    network.nodes[0].mark = None;
    network.filter = Box::new(|from, to, message| match message {
        _ if to != 0 => Some(message),
        Message::Status { .. } if from == 1 => {
            Some(Message::Status { status: Status::default(), expects_reply: false })
        }
        _ => None,
    });
    restart_with_empty_disk(&mut network, 0);
    network.drive_node(0, |engine, _| engine.set_unix_offset(-3_600_000));
    network.wait_for_views(0..1, ChainView::is_synced);
    network.partition_at(0);
    network.wait_until_final(0..1, network.get_view(1).finalized.block.height);
    network.run_for(10_000);
    assert!(network.get_view(0).is_abstaining);
}

#[test]
fn node_that_catches_up_needs_a_lock_quorum_or_the_conflict_wait() {
    for (online_count, prunes_blocks) in [(5, false), (5, true), (6, false), (6, true)] {
        let mut network = TestNetwork::start();
        network.nodes.iter_mut().for_each(|node| node.config.snapshot_interval = 1 + 15 * u64::from(!prunes_blocks));
        network.start_nodes(ALL_NODES);
        network.stop_nodes(online_count..ALL_NODES.end);
        network.wait_until_final(0..online_count, 8);
        network.nodes.iter_mut().for_each(|node| node.store.prune_blocks(u64::MAX));
        network.start_nodes([OBSERVER]);
        let delay_bound_ms = network.chain.genesis.parameters.delay_bound_ms;
        network.run_for(2 * finality::compute_gossip_bound_ms(delay_bound_ms, OBSERVER));
        assert_eq!(network.get_view(OBSERVER).finalized.block.height > 0, online_count == 6);
        network.wait_until_final(OBSERVER..ALL_NODES.end, 8);
    }
}

#[test]
fn voters_that_report_false_tips_do_not_prolong_an_abstention_indefinitely() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.filter = Box::new(|from, _, mut message| {
        if let (1 | 2, Message::Status { status, .. }) = (from, &mut message) {
            status.tip.height = u64::MAX;
        }
        Some(message)
    });
    network.nodes[0].mark = None;
    network.start_nodes([0]);
    assert!(network.get_view(0).is_abstaining);
    network.wait_for_views(0..1, |view| !view.is_abstaining);
}

/// A node outside the voter set gets only lock quorums, and no certificate of a round.
#[test]
fn operator_without_weight_ends_its_abstention() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.nodes[OBSERVER].config.keyrings = vec![zinvault_ledger::test_utils::derive_operator_keyring(OBSERVER)];
    network.nodes[OBSERVER].mark = None;
    network.filter = Box::new(|_, to, message| {
        let has_round = match &message {
            Message::Finality(crate::finality::FinalityMessage::Certificate(certificate)) => {
                !certificate.is_lock_quorum()
            }
            other => matches!(other, Message::Finality(_)),
        };
        (to != OBSERVER || !has_round).then_some(message)
    });
    restart_with_empty_disk(&mut network, OBSERVER);
    assert!(network.get_view(OBSERVER).is_abstaining);
    network.wait_until_final(ALL_NODES, 12);
    assert!(!network.get_view(OBSERVER).is_abstaining);
}
