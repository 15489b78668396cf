//! Promises that depend on a quorum, before and during a restart.

use zinvault_ledger::certificate::VoteKind;
use zinvault_ledger::ids::Height;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::derive_operator_id;

use super::lost_quorum::lose_operators_with_certificate;
use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use super::{CONFIRMATION_DEPTH, OPERATOR_COUNT};
use crate::finality::{FinalityMessage, VoteBatch};
use crate::{ChainReader, Message, Restart};

const REPAIR_DEADLINE_TIME_UNITS: u64 = 90;

/// Saves a file, stops one of its holders and other operators, `offline_count` in all, and returns whether a final block
/// has three copies on running operators by the repair deadline.
fn is_repair_recorded(offline_count: usize) -> bool {
    let mut network = TestNetwork::start();
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    let holder_ids = network.get_view(0).finalized.state.get_volume(volume_id).unwrap().holder_ids();
    let (holder_indices, other_indices): (Vec<_>, Vec<_>) =
        (0..OPERATOR_COUNT).partition(|&index| holder_ids.contains(&derive_operator_id(index)));
    let offline_indices = [&holder_indices[..1], &other_indices[..offline_count - 1]].concat();
    let offline_ids = Vec::from_iter(offline_indices.iter().copied().map(derive_operator_id));
    network.stop_nodes(offline_indices);
    for &offline_id in &offline_ids {
        let action = OperatorAction::RequestHeartbeats(vec![offline_id]);
        let batch = network.chain.sign_operator_action(derive_operator_id(holder_indices[1]), action);
        network.drive_node(holder_indices[1], |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
    }
    network.run_for(REPAIR_DEADLINE_TIME_UNITS * network.chain.genesis.parameters.time_unit_ms());
    let view = network.get_view(OBSERVER);
    let volume = view.finalized.state.get_volume(volume_id).unwrap();
    volume.count_good_copies() == 3 && !volume.holder_ids().iter().any(|id| offline_ids.contains(id))
}

#[test]
#[should_panic(expected = "known issue: no repair is recorded while a third of the weight is offline")]
fn repair_is_recorded_while_three_of_seven_operators_are_offline() {
    assert!(is_repair_recorded(2), "no repair is recorded with a quorum online");
    assert!(is_repair_recorded(3), "known issue: no repair is recorded while a third of the weight is offline");
}

#[test]
#[should_panic(expected = "known issue: a block under k others is not final after an uncertified base")]
fn block_under_k_others_is_final_after_a_restart_from_an_uncertified_base() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    lose_operators_with_certificate(&mut network);
    // Two of the four survivors are no quorum.
    network.start_nodes(3..5);
    network.run_for(120_000);
    let view = network.get_view(3);
    let depth = view.tip.block.height - view.finalized.block.height;
    assert!(depth <= CONFIRMATION_DEPTH, "known issue: a block under k others is not final after an uncertified base");
}

/// Has the operators from `lost_index` on precommit a block far above `root_height`, without a certificate. Then stops
/// them, and starts all but `lost_index` again from that block, whose height it returns.
fn restart_from_high_precommit(network: &mut TestNetwork, root_height: Height, lost_index: usize) -> Height {
    // The first round fails, and the chain grows until the second.
    network.partition_at(4);
    network.run_for(60_000);
    network.filter = Box::new(move |_, _, message| {
        let is_withheld = |votes: &VoteBatch| votes.kind == VoteKind::Precommit && votes.target.height > root_height;
        let is_dropped = match &message {
            Message::Finality(FinalityMessage::Votes(votes)) => is_withheld(votes),
            Message::Finality(FinalityMessage::RelayedVotes(batches)) => batches.iter().any(is_withheld),
            Message::Finality(FinalityMessage::RoundSnapshot(snapshot)) => snapshot.votes.iter().any(is_withheld),
            _ => false,
        };
        (!is_dropped).then_some(message)
    });
    network.run_for(60_000);
    let precommits = (lost_index + 1..OBSERVER).filter_map(|index| network.get_view(index).uncertified_precommit);
    let base = precommits.max().unwrap().block;
    let restart = Restart { is_base_uncertified: true, ..Restart::new(base, vec![derive_operator_id(lost_index)]) };
    network.nodes.iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    network.stop_nodes(ALL_NODES);
    network.run_for(1_000);
    network.partition_at(0);
    network.start_nodes(lost_index + 1..ALL_NODES.end);
    base.height
}

#[test]
#[should_panic(expected = "known issue: a voter set that two uncertified bases span has no proof")]
fn every_voter_set_has_a_proof_after_two_uncertified_bases() {
    let mut network = TestNetwork::start();
    network.wait_for_views(ALL_NODES, |view| {
        view.tip.state.is_handover() && view.tip.state.is_idle() && view.finalized.block == view.tip.block
    });
    let handover = network.get_view(0).finalized.clone();
    let set_id = handover.state.child_voters().set_id;
    let first_base_height = restart_from_high_precommit(&mut network, handover.block.height, 0);
    restart_from_high_precommit(&mut network, first_base_height, 1);
    network.wait_for_views(2..ALL_NODES.end, |view| view.finalized.state.voters().set_id > set_id);
    let has_proof = |set_id| network.nodes.iter().any(|node| node.store.read_finality_proof(set_id).unwrap().is_some());
    assert!(has_proof(set_id - 1) && has_proof(set_id + 1));
    assert!(has_proof(set_id), "known issue: a voter set that two uncertified bases span has no proof");
}
