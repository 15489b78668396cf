//! Votes that travel through the grid, and the gossip that replaces it.

use rand::seq::SliceRandom;

use super::*;

/// The last row is incomplete.
const VOTER_COUNT: usize = 95;

fn start_grid(silent_count: usize) -> TestNetwork {
    let mut network = TestNetwork::new(5, &[1; VOTER_COUNT], 0..VOTER_COUNT);
    let mut indices: Vec<_> = (1..VOTER_COUNT).collect();
    indices.shuffle(&mut network.random);
    indices[..silent_count].iter().for_each(|&index| network.nodes[index].side = index);
    (network.producer_count, network.max_delay_ms) = (0, DELAY_BOUND_MS / 4);
    network.run_for(4 * DELAY_BOUND_MS);
    network
}

/// Gives every node a new block, and returns how many have certified it and how many have finalized it `duration_ms` later.
fn run_block(network: &mut TestNetwork, duration_ms: u64) -> [usize; 2] {
    let block = network.make_block(network.nodes[0].finality.get_certified());
    (0..VOTER_COUNT).for_each(|index| network.import_chain(index, block));
    network.run_for(duration_ms);
    let count_nodes =
        |get_block: fn(&TestNode) -> BlockRef| network.nodes.iter().filter(|node| get_block(node) == block).count();
    [count_nodes(|node| node.finality.get_certified()), count_nodes(|node| node.host.finalized)]
}

#[test]
fn grid_finalizes_without_gossip_while_a_tenth_of_the_voters_is_silent() {
    let mut network = start_grid(10);
    for _ in 0..3 {
        assert_eq!(run_block(&mut network, 4 * DELAY_BOUND_MS), [VOTER_COUNT - 10; 2]);
    }
    let is_connected = |votes: &VoteBatch| network.nodes[usize::from(votes.signatures[0].0)].side == 0;
    assert!(
        !network
            .published
            .iter()
            .any(|message| matches!(message, FinalityMessage::Votes(votes) if is_connected(votes)))
    );
}

#[test]
fn votes_move_to_gossip_and_stay_there_while_just_a_quorum_is_left() {
    let mut network = start_grid(31);
    assert_eq!(run_block(&mut network, 6 * DELAY_BOUND_MS), [VOTER_COUNT - 31, 0]);
    assert_eq!(run_block(&mut network, 2 * DELAY_BOUND_MS), [VOTER_COUNT - 31, 0]);
}

#[test]
fn voter_that_missed_rounds_rejoins_although_only_lock_quorums_are_published() {
    let mut network = TestNetwork::new(6, &[1; 4], 0..4);
    network.nodes[0].side = 1;
    network.run_for(5 * BLOCK_INTERVAL_MS);
    network.nodes[0].side = 0;
    network.run_for(2 * BLOCK_INTERVAL_MS - 20);
    let [lagging, current] = [0, 1].map(|index| network.nodes[index].finality.get_status().round);
    assert!(current > 4 && lagging == current, "round {lagging}, expected {current}");
}
