//! A survivor of a restart votes, and then loses both its disk and its signing mark.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use zinvault_ledger::certificate::VoteKind;
use zinvault_ledger::ids::Height;
use zinvault_ledger::test_utils::derive_operator_id;

use super::OPERATOR_COUNT;
use super::lost_quorum::{SURVIVORS, configure_restart};
use super::network::{ALL_NODES, TestNetwork};
use crate::finality::FinalityMessage;
use crate::{ChainReader, MemoryStore, Message, PauseReason, Restart};

fn erase_disk_and_mark(network: &mut TestNetwork, index: usize) {
    network.stop_nodes([index]);
    (network.nodes[index].store, network.nodes[index].mark) = (MemoryStore::default(), None);
    // The messages in flight are lost with the connections.
    network.run_for(1_000);
}

/// Stops all nodes and configures a restart of three. Returns the height of its base and their indices. The first is a
/// quorum with either of the others.
fn configure_restart_of_three(network: &mut TestNetwork) -> (Height, [usize; 3]) {
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    let set_id = network.get_view(0).finalized.state.voters().set_id;
    network.wait_for_views(ALL_NODES, |view| {
        view.finalized.state.voters().set_id >= set_id + 2 && view.tip.block == view.finalized.block
    });
    let base = network.get_view(0).finalized.clone();
    network.stop_nodes(ALL_NODES);
    let get_weight = |index| base.state.child_voters().find_voter(&derive_operator_id(index)).unwrap().1.weight;
    let mut indices: [usize; OPERATOR_COUNT] = std::array::from_fn(|index| index);
    indices.sort_by_key(|&index| get_weight(index));
    let [first_index, second_index, lost_indices @ .., heaviest_index] = indices;
    assert!(get_weight(heaviest_index) + get_weight(first_index) > 2 * get_weight(second_index));
    let restart = Restart::new(base.block, lost_indices.map(derive_operator_id).into());
    network.nodes.iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    (base.block.height, [heaviest_index, first_index, second_index])
}

#[test]
fn survivor_with_over_a_third_abstains_while_it_may_have_finalized_a_block_with_an_offline_one() {
    let mut network = TestNetwork::start();
    let (base_height, [heaviest_index, early_index, late_index]) = configure_restart_of_three(&mut network);
    network.start_nodes([heaviest_index, early_index]);
    network.wait_until_final(early_index..early_index + 1, base_height + 1);
    network.stop_nodes([early_index]);
    erase_disk_and_mark(&mut network, heaviest_index);
    network.start_nodes([heaviest_index, late_index]);
    network.run_for(120_000);
    let final_blocks = network.nodes.iter().filter_map(|node| node.store.read_final_block(base_height + 1).unwrap());
    let final_hashes = BTreeSet::from_iter(final_blocks.map(|block| block.stored.block.compute_hash()));
    assert_eq!(final_hashes.len(), 1, "the final children of the base differ");
    let view = network.get_view(heaviest_index);
    assert_eq!((view.finalized.block.height, view.is_synced(), view.is_abstaining), (base_height, true, true));
    network.start_nodes([early_index]);
    network.wait_until_final(late_index..late_index + 1, base_height + 1);
}

#[test]
fn survivor_with_over_a_third_votes_once_all_others_report_the_base() {
    let mut network = TestNetwork::start();
    let (base_height, indices) = configure_restart_of_three(&mut network);
    erase_disk_and_mark(&mut network, indices[0]);
    network.start_nodes(indices);
    indices.into_iter().for_each(|index| network.wait_until_final(index..index + 1, base_height + 1));
}

#[test]
#[should_panic(expected = "known issue: a survivor without its disk and its mark votes twice")]
fn survivor_votes_once_in_the_first_round_of_a_restart() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.stop_nodes(0..3);
    network.wait_for_views(SURVIVORS, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let base_height = configure_restart(&mut network, true);
    network.stop_nodes(SURVIVORS);
    let is_first_block_delayed = Rc::new(Cell::new(false));
    let shared_flag = is_first_block_delayed.clone();
    let prevote_targets = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_targets = prevote_targets.clone();
    // No peer receives a vote that it could show to its signer.
    network.filter = Box::new(move |from, to, message| {
        let is_first_block =
            matches!(&message, Message::Block { block, .. } if block.header().height == base_height + 1);
        if to == 3 && is_first_block && shared_flag.get() {
            return None;
        }
        if let (3, Message::Finality(FinalityMessage::Votes(votes))) = (from, &message)
            && (votes.round, votes.kind) == (1, VoteKind::Prevote)
        {
            shared_targets.borrow_mut().insert(votes.target);
        }
        (!matches!(message, Message::Finality(_))).then_some(message)
    });
    network.start_nodes(SURVIVORS);
    network.run_for(60_000);
    assert_eq!(prevote_targets.borrow().len(), 1);
    erase_disk_and_mark(&mut network, 3);
    // The first prevote was for the first block. Now the later ones arrive before it, so the tip passes it at once.
    is_first_block_delayed.set(true);
    network.start_nodes([3]);
    network.run_for(5_000);
    is_first_block_delayed.set(false);
    network.run_for(55_000);
    assert_eq!(prevote_targets.borrow().len(), 1, "known issue: a survivor without its disk and its mark votes twice");
}

/// Restarts the idle chain without the operator `lost_index`, after all lower ones, and returns the height of the base.
fn restart_idle_chain(network: &mut TestNetwork, lost_index: usize, has_conflicting_mark: bool) -> Height {
    let survivors = lost_index + 1..ALL_NODES.end;
    network
        .wait_for_views(survivors.clone(), |view| view.tip.block.height > 0 && view.tip.block == view.finalized.block);
    let base = survivors.clone().map(|index| network.get_view(index).get_certified_block()).max().unwrap();
    network.stop_nodes(ALL_NODES);
    let restart = Restart { has_conflicting_mark, ..Restart::new(base, vec![derive_operator_id(lost_index)]) };
    network.nodes.iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    network.start_nodes(survivors.clone());
    network.wait_until_final(survivors, base.height + 3);
    base.height
}

/// Starts the node `index` with its mark and an empty disk, and returns whether the mark's final height falls while it catches up.
fn is_mark_lowered_by_empty_disk(network: &mut TestNetwork, index: usize) -> bool {
    let get_marked_height = |network: &TestNetwork| network.nodes[index].mark.as_ref().unwrap().finalized_height;
    network.stop_nodes([index]);
    let (marked_height, mut is_lowered) = (get_marked_height(network), false);
    network.nodes[index].store = MemoryStore::default();
    network.start_nodes([index]);
    for _ in 0..60_000 {
        network.run_for(1);
        is_lowered |= get_marked_height(network) < marked_height;
    }
    assert!(network.get_view(index).finalized.block.height >= marked_height);
    is_lowered
}

#[test]
fn has_conflicting_mark_of_an_earlier_restart_resets_no_mark() {
    let mut network = TestNetwork::start();
    restart_idle_chain(&mut network, 0, true);
    restart_idle_chain(&mut network, 1, false);
    assert!(!is_mark_lowered_by_empty_disk(&mut network, 3));
}

#[test]
#[should_panic(expected = "known issue: has_conflicting_mark resets a mark that was created after its restart")]
fn has_conflicting_mark_resets_no_later_mark() {
    let mut network = TestNetwork::start();
    let base_height = restart_idle_chain(&mut network, 0, true);
    erase_disk_and_mark(&mut network, 3);
    network.start_nodes([3]);
    network.wait_for_views(3..4, |view| view.finalized.block.height > base_height && !view.is_abstaining);
    assert!(
        !is_mark_lowered_by_empty_disk(&mut network, 3),
        "known issue: has_conflicting_mark resets a mark that was created after its restart"
    );
}
