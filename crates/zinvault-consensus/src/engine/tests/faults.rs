//! Progress with and without faults.

use zinvault_ledger::ids::AccountId;
use zinvault_ledger::records::{AccountAction, OperatorAction, ProvenKeys};
use zinvault_ledger::test_utils::{derive_operator_id, derive_operator_keyring, derive_owner_keyring};

use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use super::{CONFIRMATION_DEPTH, OPERATOR_COUNT};
use crate::{ChainView, MemoryStore, Message, NodeFault, PauseReason};

fn get_last_interval_ms(view: &ChainView) -> u64 {
    let [.., parent, tip] = view.recent_blocks.as_slice() else { return 0 };
    tip.header().timestamp_ms - parent.header().timestamp_ms
}

#[test]
fn lone_upload_on_an_idle_network_is_buried_at_full_pace_and_blocks_slow_again() {
    let mut network = TestNetwork::start();
    let idle_interval_ms = network.chain.genesis.parameters.idle_interval_ms();
    network.wait_for_views(ALL_NODES, |view| get_last_interval_ms(view) >= idle_interval_ms);
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    assert!(get_last_interval_ms(&network.get_view(0)) < idle_interval_ms);
    network.wait_for_views(ALL_NODES, |view| get_last_interval_ms(view) >= idle_interval_ms);
    assert_eq!(network.rejections, []);
}

#[test]
fn link_delay_report_waits_for_the_next_idle_block() {
    let mut network = TestNetwork::start();
    let (operator_id, idle_interval_ms) = (derive_operator_id(0), network.chain.genesis.parameters.idle_interval_ms());
    network.wait_for_views(ALL_NODES, |view| get_last_interval_ms(view) >= idle_interval_ms);
    network.chain.state = network.get_view(0).tip.state.clone();
    let height = network.chain.state.height();
    let report = network.chain.sign_operator_action(operator_id, OperatorAction::ReportLinkDelay { link_delay_ms: 77 });
    network.drive_node(0, |engine, now_ms| engine.submit_batch(now_ms, report).unwrap());
    network.wait_for_views(0..1, |view| view.tip.state.height() > height);
    let view = network.get_view(0);
    assert_eq!(view.tip.state.get_reported_link_delay_ms(&operator_id), Some(77));
    assert!(get_last_interval_ms(&view) >= idle_interval_ms);
}

#[test]
fn dead_witnesses_and_lost_messages_only_cost_time() {
    let mut network = TestNetwork::start();
    network.loss_rate = 0.3;
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    network.stop_nodes(0..2);
    network.wait_until_final(2..ALL_NODES.end, 30);
    assert_eq!(network.rejections, []);
}

#[test]
fn node_without_gossip_follows_by_pulling() {
    let mut network = TestNetwork::start();
    network.filter = Box::new(|_, to, message| {
        let is_pushed = matches!(message, Message::Batch(_) | Message::Candidate { .. } | Message::Finality(_));
        (to != OBSERVER || !is_pushed).then_some(message)
    });
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
}

#[test]
fn partition_without_a_quorum_stalls_at_the_cap_and_the_reorg_loses_no_batch() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.partition_at(3);
    network.run_for(2_000);
    let volume_ids = [0, 3].map(|index| network.upload_file(index));
    network.run_for(60_000);
    for index in ALL_NODES {
        let view = network.get_view(index);
        let finalized_height = view.finalized.block.height;
        assert!(finalized_height <= 4);
        assert_eq!(view.tip.block.height, finalized_height + CONFIRMATION_DEPTH);
        assert_eq!(view.pause_reason, Some(PauseReason::NoQuorum { finalized_height }));
    }
    assert_ne!(network.get_view(0).tip.block, network.get_view(3).tip.block);

    network.partition_at(0);
    volume_ids.into_iter().for_each(|volume_id| network.wait_until_saved(ALL_NODES, volume_id));
    assert_eq!(network.rejections, []);
}

#[test]
fn network_recovers_from_power_losses_that_last_a_day() {
    let mut network = TestNetwork::start();
    for round in 1..=12 {
        let height = network.get_view(0).tip.block.height;
        network.wait_until_final(ALL_NODES, height + 1);
        network.wait_for_views(0..1, |view| view.tip.block.height > view.finalized.block.height);
        // Each loss strikes at another point of the finality round.
        network.run_for(25 * round);
        network.stop_nodes(ALL_NODES);
        network.nodes.iter_mut().for_each(|node| node.store = node.durable_store.clone());
        network.run_for(86_400_000);
        network.start_nodes(ALL_NODES);
    }
    assert_eq!(network.rejections, []);
}

#[test]
fn all_operators_rotate_their_keys_and_a_new_node_follows_from_genesis() {
    let mut network = TestNetwork::start();
    let derive_new_keyring = |index| derive_operator_keyring(100 + index);
    (0..OPERATOR_COUNT).for_each(|index| network.nodes[index].config.keyrings.push(derive_new_keyring(index)));
    network.start_nodes(ALL_NODES);
    network.wait_until_final(ALL_NODES, 2);
    for index in 0..OPERATOR_COUNT {
        let owner_id = AccountId::from_first_key(&derive_owner_keyring(index).public_key());
        let keys = ProvenKeys::new(network.chain.state.network_id(), &derive_new_keyring(index), &owner_id);
        network.chain.add_keyring(derive_new_keyring(index));
        let action = AccountAction::RotateOperatorKeys { operator_id: derive_operator_id(index), keys };
        let batch = network.chain.sign_account_action(owner_id, action);
        network.drive_node(index, |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
    }
    network.wait_until_final(ALL_NODES, 25);
    (0..OPERATOR_COUNT).for_each(|index| network.nodes[index].config.keyrings = vec![derive_new_keyring(index)]);
    network.start_nodes(ALL_NODES);
    network.wait_until_final(ALL_NODES, 50);

    // No founder's key signs any more, so the new node has to verify the handover between the two sets of keys.
    network.nodes.iter_mut().for_each(|node| node.store.prune_blocks(u64::MAX));
    network.nodes[OBSERVER].store = MemoryStore::default();
    network.start_nodes([OBSERVER]);
    network.wait_until_final(ALL_NODES, 52);
}

#[test]
fn correcting_three_of_seven_clocks_just_after_the_sync_does_not_pause_finality() {
    for offset_ms in [60_000, -60_000] {
        let mut network = TestNetwork::start();
        network.wait_until_final(ALL_NODES, 2);
        let set_offsets = |network: &mut TestNetwork, offset_ms| {
            for index in 0..3 {
                network.drive_node(index, |engine, _| engine.set_unix_offset(offset_ms));
            }
        };
        network.start_nodes(0..3);
        set_offsets(&mut network, offset_ms);
        network.wait_for_views(0..3, ChainView::is_synced);
        set_offsets(&mut network, 0);
        let (start_ms, tip_height) = (network.now_ms, network.get_view(3).tip.block.height);
        network.wait_until_final(ALL_NODES, tip_height + 2);
        assert!(network.now_ms - start_ms < 15_000, "two blocks took {} ms", network.now_ms - start_ms);
    }
}

#[test]
fn node_with_a_wrong_clock_follows_the_chain_and_reports_its_clock() {
    let mut network = TestNetwork::start();
    for (index, offset_ms) in [(0, 60_500), (1, -60_500)] {
        network.drive_node(index, |engine, _| engine.set_unix_offset(offset_ms));
    }
    network.wait_until_final(ALL_NODES, 8);
    let faults = [0, 1, 2].map(|index| network.get_view(index).fault);
    assert!(
        matches!(
            faults,
            [Some(NodeFault::ClockAhead { seconds: 60..=61 }), Some(NodeFault::ClockBehind { seconds: 59..=60 }), None]
        ),
        "{faults:?}"
    );
    network.drive_node(0, |engine, _| engine.set_unix_offset(0));
    assert_eq!(network.get_view(0).fault, None);
}

#[test]
fn blocks_that_arrive_late_at_once_are_no_sign_of_a_wrong_clock() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 8);
    let fault = network.drive_node(0, |engine, now_ms| {
        let time_unit_ms = engine.timing.time_unit_ms;
        for index in 0..20 {
            engine.diagnosis.record_final_block(
                now_ms - 60_000 + 125 * index,
                now_ms + time_unit_ms + index,
                time_unit_ms,
            );
        }
        engine.find_fault()
    });
    assert_eq!(fault, Some(None));
}

#[test]
fn node_whose_replies_go_to_another_process_reports_that() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 1);
    network.filter = Box::new(|_, to, message| (to != 0 || message.get_topic().is_some()).then_some(message));
    network.run_for(3 * network.chain.genesis.parameters.time_unit_ms());
    assert_eq!([0, 1].map(|index| network.get_view(index).fault), [Some(NodeFault::NoReplies), None]);
    network.partition_at(0);
    network.wait_for_views(0..1, |view| view.fault.is_none());
}

#[test]
fn node_that_sees_new_votes_of_its_key_abstains_and_reports_a_duplicate() {
    let mut network = TestNetwork::start();
    network.nodes[OBSERVER].config.keyrings = vec![derive_operator_keyring(0)];
    network.start_nodes([OBSERVER]);
    // The second process gets votes but no blocks, so the first one always signs earlier.
    network.filter = Box::new(|from, to, message| {
        let is_status = matches!(message, Message::Status { .. });
        (is_status || (from != OBSERVER && (to != OBSERVER || matches!(message, Message::Finality(_)))))
            .then_some(message)
    });
    network.stop_nodes(5..OBSERVER);
    network.wait_for_views(OBSERVER..ALL_NODES.end, |view| {
        view.is_abstaining && view.fault == Some(NodeFault::DuplicateKey)
    });
}
