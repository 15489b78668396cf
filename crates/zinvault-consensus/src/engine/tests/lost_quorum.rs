//! The restart after three of seven operators are permanently lost.

use std::sync::Arc;

use zinvault_ledger::certificate::VoteKind;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::test_utils::derive_operator_id;

use super::derive_peer_id;
use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use crate::finality::FinalityMessage;
use crate::{Delivery, JournalRecord, MemoryStore, Message, PauseReason, Restart, RestoreError};

pub(super) const SURVIVORS: std::ops::Range<usize> = 3..ALL_NODES.end;

#[test]
fn survivors_continue_from_the_last_final_block_and_old_proofs_stay_valid() {
    let mut network = TestNetwork::start();
    let volume_id = network.upload_file(0);
    network.wait_until_saved(ALL_NODES, volume_id);
    // One survivor misses the last final blocks, and has to reach the base before it can take part.
    network.stop_nodes([3]);
    network.wait_until_final(4..ALL_NODES.end, 8);
    network.stop_nodes(0..3);
    network.wait_for_views(4..ALL_NODES.end, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let old_proof = network.get_view(4).finality_proof.clone().unwrap();
    let base = old_proof.certificate.target;

    let restart = Restart::new(base, (0..3).map(derive_operator_id).collect());
    network.nodes.iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    for index in SURVIVORS.rev() {
        network.start_nodes([index]);
        network.run_for(5_000);
    }
    network.wait_until_final(SURVIVORS, base.height + 1);
    let new_proof = network.get_view(3).finality_proof.clone().unwrap();
    let mut trusted = network.chain.genesis.build_trusted_voters();
    for proof in [&old_proof, &new_proof, &old_proof] {
        trusted.advance_to(proof).unwrap();
    }

    // Both the replay of a store and the download into an empty one cross the base.
    network.nodes[OBSERVER].store = MemoryStore::default();
    network.nodes[4].store = MemoryStore::default();
    network.start_nodes(SURVIVORS);
    network.wait_for_views(SURVIVORS, |view| {
        let state = &view.finalized.state;
        let volume = state.get_volume(volume_id).unwrap();
        let is_repaired = volume.count_good_copies() == 3
            && !volume.holder_ids().iter().any(|id| restart.lost_operators.contains(id));
        is_repaired && volume.saved_prefix.deal_count == 1 && state.voters().set_id >= 2
    });
}

#[test]
fn base_below_the_last_final_block_is_refused() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 1);
    let base = network.get_view(3).finalized.block;
    network.wait_until_final(ALL_NODES, base.height + 1);
    network.nodes[3].config.restarts.push(Restart::new(base, vec![derive_operator_id(0)]));
    assert!(matches!(network.restore_engine(3), Err(RestoreError::WrongRestartBase { .. })));
}

#[test]
fn survivors_that_have_voted_on_too_low_a_base_continue_from_a_higher_one() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    let lost_ids = Vec::from_iter((0..3).map(derive_operator_id));
    let low_base = (3..5).map(|index| network.get_view(index).get_certified_block()).max().unwrap();
    network.stop_nodes(3..5);
    network.wait_until_final(5..ALL_NODES.end, low_base.height + 1);
    network.stop_nodes(0..3);
    network.run_for(5_000);
    let high_base = (5..ALL_NODES.end).map(|index| network.get_view(index).get_certified_block()).max().unwrap();
    network.stop_nodes(SURVIVORS);
    network.nodes.iter_mut().for_each(|node| node.config.restarts = vec![Restart::new(low_base, lost_ids.clone())]);
    network.start_nodes(3..5);
    network.run_for(30_000);
    network.nodes.iter_mut().for_each(|node| node.config.restarts = vec![Restart::new(high_base, lost_ids.clone())]);
    network.start_nodes(SURVIVORS);
    network.wait_until_final(SURVIVORS, high_base.height + 2);
}

/// Like voters of a conflicting chain, most survivors have marks far above the base, and have moved their chains aside.
#[test]
fn survivors_with_marks_of_a_conflicting_chain_vote_again_from_the_base() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.partition_at(OBSERVER);
    network.wait_until_final(0..OBSERVER, 30);
    let base = network.get_view(OBSERVER).get_certified_block();
    network.stop_nodes(ALL_NODES);
    network.partition_at(0);
    for (index, node) in network.nodes.iter_mut().enumerate() {
        let restart = Restart::new(base, vec![derive_operator_id(0)]);
        node.config.restarts.push(Restart { has_conflicting_mark: index != OBSERVER, ..restart });
        if index != OBSERVER {
            node.store = MemoryStore::default();
        }
    }
    for height in [base.height + 1, base.height + 10] {
        network.start_nodes(1..ALL_NODES.end);
        network.wait_until_final(1..ALL_NODES.end, height);
    }
}

/// Configures the survivors' restart as `docs/operations/recovery.md` describes, and returns the height of its base.
/// Without `uses_precommits`, the base is the highest certified block.
pub(super) fn configure_restart(network: &mut TestNetwork, uses_precommits: bool) -> u64 {
    let running = SURVIVORS.filter(|&index| network.nodes[index].engine.is_some());
    let views = Vec::from_iter(running.map(|index| network.get_view(index)));
    let certified = views.iter().map(|view| view.get_certified_block()).max().unwrap();
    let precommits = views.iter().filter_map(|view| view.uncertified_precommit).filter(|_| uses_precommits);
    let base = precommits.filter(|it| it.block.height > certified.height).max().map_or(certified, |it| it.block);
    let restart = Restart::new(base, (0..3).map(derive_operator_id).collect());
    let restart = Restart { is_base_uncertified: base != certified, ..restart };
    network.nodes[SURVIVORS].iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    base.height
}

#[test]
fn replayed_blocks_of_the_dropped_chain_make_no_survivor_abstain() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.stop_nodes(0..3);
    network.wait_for_views(SURVIVORS, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let journal = network.nodes[3].store.load_chain().journal;
    let base_height = configure_restart(&mut network, false);
    network.start_nodes(SURVIVORS);
    for record in journal {
        let JournalRecord::Block(stored) = record else { continue };
        // No signature covers the rank.
        for (index, rank) in SURVIVORS.flat_map(|index| (0..4).map(move |rank| (index, rank))) {
            let witness = WitnessProof { rank, ..stored.witness };
            let message = Message::Block { block: stored.block.clone(), witness };
            network.drive_node(index, |engine, now_ms| {
                engine.handle_message(now_ms, derive_peer_id(0), Delivery::Gossip, &message)
            });
        }
    }
    assert!(SURVIVORS.into_iter().all(|index| !network.get_view(index).is_abstaining));
    network.wait_until_final(SURVIVORS, base_height + 2);
}

#[test]
fn block_that_only_the_lost_operators_finalized_by_locks_stays_on_the_chain() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.filter = Box::new(|from, to, message| {
        let has_locks = match &message {
            Message::Finality(FinalityMessage::Votes(votes)) => votes.kind == VoteKind::Lock,
            other => matches!(other, Message::Finality(_) | Message::Response { .. }),
        };
        (!has_locks || from >= 3 || to < 3).then_some(message)
    });
    let final_height = network.get_view(0).tip.block.height + 1;
    network.wait_until_final(0..1, final_height);
    let final_block = network.get_view(0).finalized.block;
    assert!(SURVIVORS.into_iter().all(|index| network.get_view(index).finalized.block < final_block));
    network.stop_nodes(0..3);
    let base_height = configure_restart(&mut network, false);
    network.start_nodes(SURVIVORS);
    network.wait_until_final(SURVIVORS, base_height + 1);
    assert_eq!(network.get_view(3).find_recent_block(final_block.height).unwrap().hash, final_block.hash);
}

#[test]
fn survivor_takes_neither_blocks_nor_a_snapshot_of_the_dropped_chain() {
    for prunes_blocks in [false, true] {
        let mut network = TestNetwork::start();
        network.nodes[0].config.snapshot_interval = 1;
        network.start_nodes([0]);
        network.wait_until_final(ALL_NODES, 2);
        // The survivors come back from these backups, so the chain that node 0 keeps is dropped.
        let backups: Vec<_> = network.nodes.iter().map(|node| (node.store.clone(), node.mark.clone())).collect();
        let base_height = configure_restart(&mut network, false);
        network.wait_until_final(ALL_NODES, base_height + 8);
        network.stop_nodes(1..ALL_NODES.end);
        SURVIVORS.for_each(|index| (network.nodes[index].store, network.nodes[index].mark) = backups[index].clone());
        network.nodes[0].store.prune_blocks(if prunes_blocks { u64::MAX } else { 0 });
        network.nodes[OBSERVER].store = MemoryStore::default();
        network.start_nodes([OBSERVER]);
        network.run_for(30_000);
        assert!(network.get_view(OBSERVER).finalized.block.height <= base_height);

        network.stop_nodes([0]);
        network.nodes[..3].iter_mut().for_each(|node| node.store = MemoryStore::default());
        network.start_nodes(3..OBSERVER);
        network.wait_until_final(SURVIVORS, base_height + 2);
    }
}

#[test]
fn lock_quorums_after_a_restart_have_every_online_survivor() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    let base = ALL_NODES.map(|index| network.get_view(index).get_certified_block()).max().unwrap();
    network.stop_nodes(ALL_NODES);
    let restart = Restart::new(base, vec![derive_operator_id(0)]);
    network.nodes.iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    network.start_nodes(1..ALL_NODES.end);
    for (height, expected_count) in [(base.height + 3, 6), (base.height + 7, 5)] {
        network.wait_until_final(SURVIVORS, height);
        for proof in SURVIVORS.map(|index| network.get_view(index).finality_proof.clone().unwrap()) {
            assert!(proof.certificate.is_lock_quorum());
            assert_eq!(proof.certificate.list_signers(&proof.voters).unwrap().len(), expected_count);
        }
        network.stop_nodes([1]);
    }
}

#[test]
fn lost_operator_among_much_later_voters_does_not_mark_the_dropped_chain() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    let base = network.get_view(0).finalized.clone();
    network.wait_until_final(ALL_NODES, 20);
    let view = network.get_view(0);
    let (state, proof) = (&view.finalized.state, view.finality_proof.as_ref().unwrap());
    let last_id = state.list_operators().max_by_key(|operator| operator.registration_index).unwrap().id;
    let restart = Restart::new(base.block, vec![last_id]);
    let mut genesis = network.chain.genesis.clone();
    assert!(restart.is_state_dropped(&genesis, state));
    // An operator that registers again has a `registration_index` above those of the founders.
    genesis.founders.pop();
    assert!(!restart.is_state_dropped(&genesis, state));
    assert!([&base.state, state].iter().all(|state| !restart.is_proof_dropped(&genesis, state, proof)));
    let restart = Restart { lost_operators: (0..5).map(derive_operator_id).collect(), ..restart };
    assert!(restart.is_proof_dropped(&genesis, &base.state, proof));
}

#[test]
fn new_node_is_not_synced_until_it_trusts_a_restart_by_under_a_third() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    let base = ALL_NODES.map(|index| network.get_view(index).get_certified_block()).max().unwrap();
    network.stop_nodes(ALL_NODES);
    let restart = Restart::new(base, (0..5).map(derive_operator_id).collect());
    network.nodes[5..OBSERVER].iter_mut().for_each(|node| node.config.restarts.push(restart.clone()));
    network.start_nodes(5..OBSERVER);
    network.wait_until_final(5..OBSERVER, base.height + 1);
    let set_hash = network.get_view(5).find_recent_block(base.height + 1).unwrap().header().voter_set_hash;
    network.wait_until_final(5..OBSERVER, 20);

    network.nodes[5..OBSERVER].iter_mut().for_each(|node| node.store.prune_blocks(u64::MAX));
    network.nodes[OBSERVER].store = MemoryStore::default();
    network.start_nodes([OBSERVER]);
    network.run_for(120_000);
    let view = network.get_view(OBSERVER);
    assert!(!view.is_synced() && !view.peer_progress.has_all_peer_blocks);

    let config = &mut network.nodes[OBSERVER].config;
    config.restarts.push(restart);
    Arc::make_mut(&mut config.genesis).restart_set_hashes.push(set_hash);
    network.start_nodes([OBSERVER]);
    network.wait_until_final(5..ALL_NODES.end, network.get_view(5).tip.block.height + 1);
}

/// Stops three operators that alone have a certificate, configures the restart, and returns their last final block's proof.
pub(super) fn lose_operators_with_certificate(network: &mut TestNetwork) -> Arc<FinalityProof> {
    network.filter = Box::new(|from, to, message| {
        let has_precommits = match &message {
            Message::Finality(FinalityMessage::Votes(votes)) => votes.kind == VoteKind::Precommit,
            other => matches!(other, Message::Finality(_) | Message::Response { .. }),
        };
        (!has_precommits || from >= 3 || to < 3).then_some(message)
    });
    network.run_for(60_000);
    let proof = network.get_view(0).finality_proof.clone().unwrap();
    let is_behind = |index| network.get_view(index).get_certified_block().height < proof.header.height;
    assert!(SURVIVORS.filter(|&index| network.nodes[index].engine.is_some()).all(is_behind));
    network.stop_nodes(0..3);
    assert!(configure_restart(network, true) >= proof.header.height, "the restart drops a final block");
    network.stop_nodes(SURVIVORS);
    // The messages in flight are lost with the connections.
    network.run_for(1_000);
    proof
}

#[test]
fn block_that_only_the_lost_operators_certified_stays_on_the_chain() {
    let mut has_handover_base = false;
    for min_height in 0.. {
        let mut network = TestNetwork::start();
        network.wait_until_final(ALL_NODES, min_height);
        let lost_proof = lose_operators_with_certificate(&mut network);
        network.start_nodes(SURVIVORS);
        // This also compares the final blocks with those of the lost operators.
        network.wait_until_final(SURVIVORS, lost_proof.header.height + 1);
        let view = network.get_view(3);
        let base = view.find_recent_block(lost_proof.header.height).unwrap();
        assert_eq!(base.to_ref(), lost_proof.certificate.target);
        let mut trusted = network.chain.genesis.build_trusted_voters();
        trusted.advance_to(&lost_proof).unwrap();
        trusted.advance_to(view.finality_proof.as_ref().unwrap()).unwrap();
        assert_eq!(network.rejections, []);
        if lost_proof.voters.set_id > 0 {
            break;
        }
        has_handover_base |= base.state().child_voters().set_id > 0;
    }
    assert!(has_handover_base);
}

#[test]
fn uncertified_base_is_reached_by_late_restarted_and_new_nodes() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 1);
    network.stop_nodes([3]);
    network.wait_until_final(4..ALL_NODES.end, 8);
    let base = lose_operators_with_certificate(&mut network).certificate.target;
    // Two of the four survivors are no quorum, so they start again with the base and its children in their journals.
    for _ in 0..2 {
        network.start_nodes([3, 4]);
        network.wait_for_views(3..5, |view| view.is_synced() && view.tip.block.height > base.height);
        assert!((3..5).all(|index| network.get_view(index).finalized.block.height < base.height));
    }
    network.start_nodes([5]);
    network.wait_until_final(3..6, base.height + 1);

    // Both the replay of a store and the download into an empty one cross the base.
    network.nodes[OBSERVER].store = MemoryStore::default();
    network.nodes[OBSERVER].config.is_archive = true;
    network.start_nodes(SURVIVORS);
    network.wait_until_final(SURVIVORS, base.height + 10);
    assert!(SURVIVORS.into_iter().all(|index| !network.get_view(index).is_abstaining));
    assert_eq!(network.nodes[OBSERVER].installed_snapshot_count, 0);
}

#[test]
#[should_panic(expected = "known issue: no survivor has the blocks that a lost quorum finalized alone")]
fn block_that_a_lost_quorum_finalized_alone_stays_on_the_chain() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.partition_at(5);
    network.wait_until_final(0..5, network.get_view(0).tip.block.height + 2);
    let final_hash = network.get_view(0).finalized.block.hash;
    let mut views = (5..ALL_NODES.end).map(|index| network.get_view(index));
    let has_block = views.any(|view| view.recent_blocks.iter().any(|block| block.hash == final_hash));
    assert!(has_block, "known issue: no survivor has the blocks that a lost quorum finalized alone");
}

#[test]
fn survivors_without_marks_vote_in_a_new_restart_but_not_after_crossing_an_old_one() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.stop_nodes(0..3);
    network.wait_for_views(SURVIVORS, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let base_height = configure_restart(&mut network, true);
    network.stop_nodes(SURVIVORS);
    (3..6).for_each(|index| network.nodes[index].mark = None);
    network.nodes[4].store = MemoryStore::default();
    for running in [3..5, 3..6] {
        network.start_nodes(running);
        network.run_for(30_000);
    }
    network.wait_until_final(3..6, base_height + 1);

    network.stop_nodes([5]);
    (network.nodes[4].store, network.nodes[4].mark) = (MemoryStore::default(), None);
    network.partition_at(4);
    network.start_nodes([4, 6]);
    network.run_for(120_000);
    assert_eq!((network.get_view(4).finalized.block.height, network.get_view(4).is_abstaining), (base_height, true));
    network.partition_at(0);
    network.wait_until_final(4..5, base_height + 1);
    assert!(network.get_view(4).is_abstaining);
}

#[test]
fn survivor_without_a_mark_votes_after_catching_up_to_the_base() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    network.stop_nodes(0..3);
    network.wait_for_views(SURVIVORS, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let base_height = configure_restart(&mut network, true);
    network.stop_nodes(SURVIVORS);
    (network.nodes[5].store, network.nodes[5].mark) = (MemoryStore::default(), None);
    network.start_nodes(3..6);
    network.wait_until_final(3..6, base_height + 1);
}

#[test]
fn second_restart_keeps_the_uncertified_base_of_the_first() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 2);
    let base = lose_operators_with_certificate(&mut network).certificate.target;
    network.start_nodes(3..5);
    network.wait_for_views(3..5, |view| matches!(view.pause_reason, Some(PauseReason::NoQuorum { .. })));
    let lost_ids = Vec::from([0, 1, 2, 5, 6].map(derive_operator_id));
    assert_eq!(configure_restart(&mut network, true), base.height);
    (3..5).for_each(|index| network.nodes[index].config.restarts[1].lost_operators.clone_from(&lost_ids));

    let low_restart = Restart::new(network.get_view(3).get_certified_block(), lost_ids);
    network.nodes[3].config.restarts.push(low_restart);
    assert!(matches!(network.restore_engine(3), Err(RestoreError::UncertifiedBaseDropped { .. })));
    network.nodes[3].config.restarts.pop();

    for height in [base.height + 1, base.height + 10] {
        network.start_nodes(3..5);
        // This also compares the final blocks with those of the lost operators.
        network.wait_until_final(3..5, height);
    }
}
