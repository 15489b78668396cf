//! A voter that the quorum needs loses its disk in the middle of a round.

use zinvault_ledger::certificate::VoteKind;

use super::network::{ALL_NODES, TestNetwork};
use crate::finality::FinalityMessage;
use crate::{MemoryStore, Message};

/// Five of the seven operators.
const QUORUM_SIZE: usize = 5;

/// Stops all nodes outside the quorum, restarts node 0 on an empty disk, and waits for new final blocks.
fn assert_progress_after_disk_loss(mut network: TestNetwork) {
    let tip_height = network.get_view(1).tip.block.height;
    network.stop_nodes((QUORUM_SIZE..ALL_NODES.end).chain([0]));
    network.run_for(1_000);
    network.nodes[0].store = MemoryStore::default();
    network.partition_at(0);
    network.start_nodes([0]);
    network.wait_until_final(0..QUORUM_SIZE, tip_height + 2);
    assert_eq!(network.rejections, []);
}

#[test]
fn vote_for_a_block_that_only_the_lost_disk_had_still_counts() {
    let mut network = TestNetwork::start();
    network.wait_for_views(0..QUORUM_SIZE, |view| {
        view.tip.state.is_idle() && view.finalized.block.height > 2 && view.tip.block == view.finalized.block
    });
    network.stop_nodes(QUORUM_SIZE..ALL_NODES.end);
    network.partition_at(1);
    network.run_for(30_000);
    let get_voted_hash = |index| {
        let view = network.get_view(index);
        view.find_recent_block(view.finalized.block.height + 1).unwrap().hash
    };
    assert_ne!(get_voted_hash(0), get_voted_hash(1));
    assert_progress_after_disk_loss(network);
}

/// Node 5 completes a round with a precommit that nobody receives, and only node 0 gets its certificate.
#[test]
fn voter_completes_a_round_that_it_skipped_on_a_certificate_that_is_lost() {
    let mut network = TestNetwork::start();
    network.stop_nodes(QUORUM_SIZE + 1..ALL_NODES.end);
    network.wait_until_final(0..QUORUM_SIZE, 2);
    network.filter = Box::new(|from, to, message| {
        let is_delivered = match &message {
            Message::Finality(FinalityMessage::Certificate(_)) if to == 0 => true,
            Message::Finality(_) if to == 0 => false,
            Message::Finality(FinalityMessage::Votes(batch)) if batch.kind == VoteKind::Prevote => from != 0,
            Message::Finality(_) | Message::Response { .. } => from != 0 && from != QUORUM_SIZE,
            _ => true,
        };
        is_delivered.then_some(message)
    });
    network.run_for(30_000);
    let finalized_height = network.get_view(0).finalized.block.height;
    assert!(finalized_height > network.get_view(1).finalized.block.height);
    // Any further signature, such as a witness proof, has this effect.
    network.nodes[0].mark.as_mut().unwrap().finalized_height = finalized_height;
    assert_progress_after_disk_loss(network);
}

#[test]
fn witness_proofs_of_a_lost_mark_start_no_second_abstention() {
    let mut network = TestNetwork::start();
    while network.nodes[0].mark.as_ref().is_some_and(|mark| !(1..=mark.finalized_height).contains(&mark.witness_height))
    {
        network.run_for(50);
    }
    // Node 0 gets no candidate, so that no new witness proof raises its mark.
    network.filter =
        Box::new(|_, to, message| (to != 0 || !matches!(message, Message::Candidate { .. })).then_some(message));
    (network.nodes[0].mark, network.nodes[0].store) = (None, MemoryStore::default());
    network.start_nodes([0]);
    network.wait_for_views(0..1, |view| !view.is_abstaining);
    assert_progress_after_disk_loss(network);
}

#[test]
fn unsynced_node_reports_that_its_only_peer_has_no_further_block() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 4);
    network.stop_nodes(ALL_NODES);
    network.nodes[..2].iter_mut().for_each(|node| node.store = MemoryStore::default());
    network.start_nodes([0]);
    assert!(!network.get_view(0).peer_progress.has_all_peer_blocks);
    network.start_nodes([1]);
    network.run_for(60_000);
    let view = network.get_view(0);
    assert!(!view.is_synced() && view.peer_progress.has_all_peer_blocks);
}

#[test]
fn backup_from_before_the_loss_of_a_mark_does_not_override_the_new_mark() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 40);
    let backup = network.nodes[0].store.clone();
    (network.nodes[0].mark, network.nodes[0].store) = (None, MemoryStore::default());
    network.start_nodes([0]);
    network.wait_for_views(0..1, |view| !view.is_abstaining);
    network.wait_until_final(ALL_NODES, network.get_view(0).tip.block.height + 2);
    network.stop_nodes([0]);
    network.nodes[0].store = backup;
    let expected = network.nodes[0].mark.clone().unwrap();
    let mark = network.restore_engine(0).unwrap().mark;
    assert_eq!((mark.finalized_height, mark.vote), (expected.finalized_height, expected.vote));
}
