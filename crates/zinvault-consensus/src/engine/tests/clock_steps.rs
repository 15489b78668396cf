//! Steps of a day in the system clocks.

use std::ops::Range;

use super::network::{ALL_NODES, TestNetwork};
use crate::{Message, NodeFault};

const DAY_MS: u64 = 86_400_000;

fn start_network() -> TestNetwork {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network
}

fn set_offsets(network: &mut TestNetwork, indices: Range<usize>, offset_ms: u64) {
    for index in indices {
        network.drive_node(index, |engine, _| engine.set_unix_offset(offset_ms as i64));
    }
}

#[test]
fn chain_keeps_the_true_time_while_the_clocks_of_a_quorum_are_briefly_a_day_ahead() {
    let mut network = start_network();
    for (offset_ms, expected_fault) in [(DAY_MS, Some(NodeFault::ClockAhead { seconds: 86_400 })), (0, None)] {
        set_offsets(&mut network, 0..5, offset_ms);
        network.wait_until_final(ALL_NODES, network.get_view(0).tip.block.height + 3);
        assert!(network.get_view(0).tip.state.timestamp_ms() <= network.now_ms);
        assert_eq!(network.get_view(0).fault, expected_fault);
    }
}

#[test]
fn lasting_step_applies_after_its_delay_and_a_confirmed_step_at_once() {
    let mut network = start_network();
    set_offsets(&mut network, 1..ALL_NODES.end, DAY_MS);
    network.run_for(380 * network.chain.genesis.parameters.time_unit_ms());
    assert!(network.get_view(0).finalized.state.timestamp_ms() > network.now_ms + DAY_MS / 2);
    set_offsets(&mut network, 0..1, DAY_MS);
    network.run_for(1);
    assert_eq!(network.nodes[0].engine.as_ref().unwrap().chain.clock.unix_offset_ms, DAY_MS as i64);
}

#[test]
fn only_a_short_step_applies_soon_if_finality_stalls() {
    for (offset_ms, is_applied) in [(300_000, true), (DAY_MS, false)] {
        let mut network = start_network();
        for index in 0..3 {
            network.nodes[index].engine.as_mut().unwrap().chain.clock.unix_offset_ms = offset_ms as i64;
        }
        set_offsets(&mut network, 3..6, offset_ms);
        // Otherwise the nodes that are ahead may follow and finalize the others' blocks.
        network.filter = Box::new(|from, to, message| {
            (from < 3 || to >= 3 || !matches!(message, Message::Block { .. })).then_some(message)
        });
        network.run_for(12 * network.chain.genesis.parameters.time_unit_ms());
        network.filter = Box::new(|_, _, message| Some(message));
        network.run_for(18 * network.chain.genesis.parameters.time_unit_ms());
        assert_eq!(network.get_view(3).finalized.state.timestamp_ms() > network.now_ms + offset_ms / 2, is_applied);
    }
}

/// Finalizes blocks on clocks that are `error_ms` ahead from the start, and then corrects the clocks.
fn start_ahead_and_correct(error_ms: u64) -> TestNetwork {
    let mut network = start_network();
    network.stop_nodes(ALL_NODES);
    network.run_for(error_ms);
    network.start_nodes(ALL_NODES);
    network.wait_until_final(ALL_NODES, 6);
    set_clocks_back(&mut network, ALL_NODES, error_ms);
    network
}

fn set_clocks_back(network: &mut TestNetwork, indices: Range<usize>, error_ms: u64) {
    for index in indices {
        network.drive_node(index, |engine, _| engine.set_unix_offset(-(error_ms as i64)));
    }
}

#[test]
fn chain_resumes_after_a_quorum_has_started_with_clocks_a_day_ahead() {
    let mut network = start_ahead_and_correct(DAY_MS);
    let height = network.get_view(0).tip.block.height;
    network.run_for(120_000);
    assert!(network.get_view(0).finalized.block.height > height + 2);

    // Nodes that start minutes apart find a common time again.
    network.stop_nodes(ALL_NODES);
    for index in ALL_NODES {
        network.start_nodes([index]);
        set_clocks_back(&mut network, index..index + 1, DAY_MS);
        network.run_for(60_000);
    }
    for _ in 0..3 {
        network.wait_until_final(ALL_NODES, network.get_view(0).finalized.block.height + 4);
    }
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    assert_eq!(Vec::from_iter(ALL_NODES.filter_map(|index| network.get_view(index).fault)), []);
}

#[test]
fn timestamps_return_to_the_corrected_clocks_within_four_times_the_error() {
    let error_ms = 200_000;
    let mut network = start_ahead_and_correct(error_ms);
    for _ in 0..8 {
        let height = network.get_view(0).finalized.block.height;
        network.run_for(error_ms / 2);
        assert!(network.get_view(0).finalized.block.height > height);
    }
    assert!(network.get_view(0).tip.state.timestamp_ms() <= network.now_ms - error_ms);
}

#[test]
#[should_panic(expected = "known issue: timestamps stay ahead after the clocks are corrected")]
fn first_blocks_after_a_correction_have_the_true_time() {
    let mut network = start_ahead_and_correct(DAY_MS);
    network.wait_until_final(ALL_NODES, network.get_view(0).tip.block.height + 2);
    let is_true_time = network.get_view(0).tip.state.timestamp_ms() <= network.now_ms - DAY_MS;
    assert!(is_true_time, "known issue: timestamps stay ahead after the clocks are corrected");
}

#[test]
fn finality_resumes_soon_after_clocks_that_started_a_day_behind_are_corrected() {
    for correction_delay_ms in [0, 300_000] {
        let mut network = start_network();
        network.stop_nodes(ALL_NODES);
        network.start_nodes(ALL_NODES);
        for node in &mut network.nodes[3..] {
            node.engine.as_mut().unwrap().chain.clock.unix_offset_ms = DAY_MS as i64;
        }
        network.run_for(correction_delay_ms);
        set_offsets(&mut network, 0..3, DAY_MS);
        let true_time_ms = network.now_ms + DAY_MS;
        network.wait_for_views(ALL_NODES, |view| view.finalized.state.timestamp_ms() > true_time_ms);
    }
}
