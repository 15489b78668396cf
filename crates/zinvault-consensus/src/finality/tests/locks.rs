//! Lock votes, and where they meet the conflict wait, handovers and lost marks.

use zinvault_ledger::certificate::LOCK_ROUND;

use super::*;

const OBSERVER: usize = 4;

/// Starts voter 0 of four, past its startup, with two rival blocks at height 1.
fn start_voter() -> (TestNetwork, [BlockRef; 2]) {
    let (mut network, blocks) = start_lone_node(0);
    network.run_for(2 * DELAY_BOUND_MS);
    (network, blocks)
}

fn gossip_message(network: &mut TestNetwork, build_message: impl FnOnce(&TestNetwork) -> FinalityMessage) -> Verdict {
    let verdict = network.deliver(1, 0, Delivery::Gossip, &build_message(network));
    network.run_for(20);
    verdict
}

fn gossip_certificate(network: &mut TestNetwork, target: BlockRef) {
    gossip_message(network, |network| make_certificate(network, target, &[1, 2, 3]));
}

fn make_locks(network: &TestNetwork, target: BlockRef, indices: &[u16]) -> VoteBatch {
    let base = BlockRef { height: target.height - 1, ..target };
    make_votes_after(network, base, LOCK_ROUND, VoteKind::Lock, target, indices)
}

fn gossip_lock_quorum(network: &mut TestNetwork, target: BlockRef) -> Verdict {
    gossip_message(network, |network| convert_to_certificate(make_locks(network, target, &[1, 2, 3])))
}

fn list_own_locks(network: &TestNetwork) -> Vec<BlockRef> {
    let targets = network.sent_to_voters.iter().filter_map(|message| match message {
        FinalityMessage::Votes(votes) if votes.kind == VoteKind::Lock => Some(votes.target),
        _ => None,
    });
    targets.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}

fn has_published_certificate(network: &TestNetwork, target: BlockRef) -> bool {
    network.published.iter().any(|message| matches!(message, FinalityMessage::Certificate(it) if it.target == target))
}

fn make_descendant(network: &mut TestNetwork, base: BlockRef, height: u64) -> BlockRef {
    (base.height..height).fold(base, |parent, _| network.make_block(parent))
}

#[test]
fn three_quarters_of_the_weight_finalize_at_once_and_less_waits() {
    for (silent_weight, expected_height) in [(25, 1), (26, 0)] {
        let mut network = TestNetwork::new(0, &[25, 25, 25, silent_weight], 0..3);
        network.run_for(BLOCK_INTERVAL_MS);
        network.producer_count = 0;
        network.run_for(4 * DELAY_BOUND_MS);
        assert_eq!(network.list_final_heights(), [expected_height; 3]);
        network.run_for(CONFLICT_WAIT_MS + 2 * DELAY_BOUND_MS);
        assert_eq!(network.list_final_heights(), [1; 3]);
    }
}

#[test]
fn lock_counts_once_for_each_ancestor_and_not_for_a_rival() {
    let (mut network, [parent, rival]) = start_voter();
    let child = network.make_block(parent);
    network.import_chain(0, child);
    gossip_certificate(&mut network, child);
    for (target, index, expected_height) in
        [(child, 1, 0), (parent, 1, 0), (rival, 3, 0), (parent, 2, 1), (child, 2, 2)]
    {
        gossip_message(&mut network, |network| FinalityMessage::Votes(make_locks(network, target, &[index])));
        assert_eq!(network.list_final_heights(), [expected_height]);
    }
}

#[test]
fn lock_quorum_needs_more_weight_than_a_certificate() {
    let mut network = TestNetwork::new(0, &[1; 7], [7]);
    let block = network.make_block(GENESIS);
    let locks = convert_to_certificate(make_locks(&network, block, &[0, 1, 2, 3, 4]));
    assert_eq!(network.deliver(1, 0, Delivery::Gossip, &locks), Verdict::Reject);
    assert_eq!(
        network.deliver(1, 0, Delivery::Gossip, &make_certificate(&network, block, &[0, 1, 2, 3, 4])),
        Verdict::Accept
    );
}

#[test]
fn incomparable_certificate_above_the_cap_stops_locks_and_the_wait_until_headers_decide() {
    for is_conflicting in [false, true] {
        let (mut network, blocks) = start_voter();
        let far_block = make_descendant(&mut network, blocks[usize::from(is_conflicting)], CONFIRMATION_DEPTH + 1);
        gossip_certificate(&mut network, far_block);
        gossip_certificate(&mut network, blocks[0]);
        network.run_for(2 * CONFLICT_WAIT_MS);
        assert_eq!((list_own_locks(&network), network.list_final_heights()), (Vec::new(), vec![0]));

        let headers = network.headers.values().cloned().map(Arc::new).collect();
        gossip_message(&mut network, |_| {
            FinalityMessage::RoundSnapshot(Arc::new(RoundSnapshot { headers, ..RoundSnapshot::default() }))
        });
        assert_eq!(network.nodes[0].finality.get_status().is_halted, is_conflicting);
        let expected = if is_conflicting { (Vec::new(), vec![0]) } else { (vec![blocks[0]], vec![1]) };
        assert_eq!((list_own_locks(&network), network.list_final_heights()), expected);
    }
}

#[test]
fn voter_publishes_the_certificate_of_its_lock_as_soon_as_another_one_may_conflict() {
    let (mut network, [block, rival]) = start_voter();
    gossip_message(&mut network, |network| {
        FinalityMessage::Votes(make_votes(network, 1, VoteKind::Precommit, block, &[1, 2, 3]))
    });
    assert!(list_own_locks(&network) == [block] && !has_published_certificate(&network, block));
    let unknown_block = network.make_block(rival);
    gossip_certificate(&mut network, unknown_block);
    assert!(has_published_certificate(&network, block));
}

#[test]
fn evidence_of_a_conflict_halts_a_node_that_has_no_block() {
    let (mut network, [block, rival]) = start_voter();
    let rival = make_descendant(&mut network, rival, 3);
    network.import_chain(0, rival);
    [block, rival].into_iter().for_each(|target| gossip_certificate(&mut network, target));
    let Some(FinalityMessage::Conflict(conflict)) = network.published.pop() else {
        panic!("no evidence was published")
    };
    let mut network = TestNetwork::new(1, &[1; 4], [OBSERVER]);
    let unlinked = Conflict { headers: conflict.headers[..1].to_vec(), ..Conflict::clone(&conflict) };
    let unsigned = Conflict {
        lower: Arc::new(Certificate { round: 2, ..Certificate::clone(&conflict.lower) }),
        ..Conflict::clone(&conflict)
    };
    for (conflict, expected) in
        [(unlinked.into(), Verdict::Reject), (unsigned.into(), Verdict::Reject), (conflict, Verdict::Accept)]
    {
        assert_eq!(gossip_message(&mut network, |_| FinalityMessage::Conflict(conflict)), expected);
        assert_eq!(network.nodes[0].finality.get_status().is_halted, expected == Verdict::Accept);
    }
}

#[test]
fn restart_publishes_the_certificate_of_a_lock_again_and_restarts_the_wait() {
    let (mut network, [block, _]) = start_voter();
    gossip_certificate(&mut network, block);
    network.run_for(CONFLICT_WAIT_MS - 100);
    (network.published, network.sent_to_voters) = (Vec::new(), Vec::new());
    network.restart_node(0);
    network.run_for(CONFLICT_WAIT_MS - 20);
    assert!(has_published_certificate(&network, block));
    assert_eq!((list_own_locks(&network), network.list_final_heights()), (vec![block], vec![0]));
    network.run_for(20);
    assert_eq!(network.list_final_heights(), [1]);
}

#[test]
fn voter_with_an_empty_disk_locks_only_on_descendants_of_its_marked_lock() {
    for parent_index in 0..2 {
        let (mut network, blocks) = start_voter();
        gossip_certificate(&mut network, blocks[0]);
        network.nodes[0].disk = network.empty_disk.clone();
        network.restart_node(0);
        let child = network.make_block(blocks[parent_index]);
        network.import_chain(0, child);
        gossip_certificate(&mut network, child);
        network.run_for(2 * CONFLICT_WAIT_MS);
        assert_eq!(list_own_locks(&network).contains(&child), parent_index == 0);
    }
}

#[test]
fn voter_without_a_mark_locks_only_in_a_set_that_begins_after_its_abstention() {
    let (mut network, [first, _]) = start_lone_node(0);
    network.nodes[0].mark = None;
    network.restart_node(0);
    network.import_chain(0, first);
    network.run_for(20);
    let handover = extend_certified_chain(&mut network, first, EPOCH_LENGTH);
    assert!(!network.nodes[0].finality.is_abstaining());
    network.restart_node(0);
    let child = network.make_block(handover);
    network.import_chain(0, child);
    network.run_for(2 * DELAY_BOUND_MS);
    certify_in_own_round(&mut network, handover);
    gossip_message(&mut network, |network| {
        convert_to_certificate(make_votes_after(network, handover, 1, VoteKind::Precommit, child, &[1, 2, 3]))
    });
    assert_eq!(list_own_locks(&network), [child]);
}

#[test]
fn nothing_of_the_next_set_counts_or_is_relayed_in_place_of_the_handover() {
    let (mut network, handover, votes) = start_node_before_handover(0);
    let precommits = make_votes(&network, EPOCH_LENGTH, VoteKind::Precommit, handover, &[1, 2, 3]);
    gossip_message(&mut network, |_| FinalityMessage::Votes(precommits));
    assert_eq!(gossip_lock_quorum(&mut network, votes.target), Verdict::Accept);
    // The conflict wait starts with the relay, whose delay depends on the hash of the handover.
    let deadline_ms = network.now_ms + CONFLICT_WAIT_MS;
    while !has_published_certificate(&network, handover) {
        assert!(network.now_ms < deadline_ms, "the certificate of the handover was not relayed");
        network.run_for(20);
    }
    // Each of the two messages above and the one below takes 20 ms of the wait.
    network.run_for(CONFLICT_WAIT_MS - 80);
    assert_eq!(network.list_final_heights(), [handover.height - 1]);
    gossip_message(&mut network, |network| FinalityMessage::Votes(make_locks(network, handover, &[1, 2])));
    assert_eq!(network.list_final_heights(), [votes.target.height]);
}

#[test]
fn old_set_is_compared_for_the_conflict_wait_after_its_handover_is_final() {
    for (delay_ms, expects_halt) in [(CONFLICT_WAIT_MS - 40, true), (CONFLICT_WAIT_MS, false)] {
        let (mut network, handover, _) = start_node_before_handover(OBSERVER);
        let rival = network.make_block(network.nodes[0].host.finalized);
        gossip_lock_quorum(&mut network, handover);
        assert_eq!(network.list_final_heights(), [handover.height]);
        network.run_for(delay_ms);
        gossip_certificate(&mut network, rival);
        assert_eq!(network.nodes[0].finality.get_status().is_halted, expects_halt);
    }
}

#[test]
fn node_that_becomes_unsynced_still_waits() {
    let (mut network, [block, _]) = start_lone_node(OBSERVER);
    gossip_certificate(&mut network, block);
    network.nodes[0].host.is_synced = false;
    network.run_for(CONFLICT_WAIT_MS - 40);
    assert_eq!(network.list_final_heights(), [0]);
}

#[test]
fn precommits_above_the_base_of_a_restart_certify_nothing() {
    let (mut network, [base, _]) = start_voter();
    let child = network.make_block(base);
    network.import_chain(0, child);
    network.nodes[0].host.restart_height = Some(base.height);
    gossip_message(&mut network, |network| {
        FinalityMessage::Votes(make_votes(network, 1, VoteKind::Precommit, child, &[1, 2, 3]))
    });
    assert_eq!(network.nodes[0].finality.get_certified(), GENESIS);
}

#[test]
fn certificate_that_is_lowered_into_the_previous_set_is_not_relayed() {
    let (mut network, handover, votes) = start_node_before_handover(OBSERVER);
    certify_in_own_round(&mut network, handover);
    let FinalityMessage::Certificate(certificate) = convert_to_certificate(votes) else { unreachable!() };
    let lowered = certificate.lower_target(handover.height, |block| network.headers.get(&block.hash)).unwrap();
    assert_eq!(gossip_message(&mut network, |_| FinalityMessage::Certificate(Arc::new(lowered))), Verdict::Ignore);
}

#[test]
fn abstention_ends_although_every_lock_quorum_arrives_before_its_precommits() {
    let (mut network, [mut block, _]) = start_lone_node(0);
    network.nodes[0].finality.abstain();
    network.run_for(20);
    while block.height <= CONFIRMATION_DEPTH {
        gossip_lock_quorum(&mut network, block);
        block = network.make_block(block);
        network.import_chain(0, block);
    }
    network.deliver(1, 0, Delivery::Gossip, &convert_to_certificate(make_locks(&network, block, &[1, 2, 3])));
    let finality = &mut network.nodes[0].finality;
    assert!(finality.is_abstaining());
    let is_round_request = |action| matches!(action, FinalityAction::SendToAnyPeer(FinalityMessage::RoundRequest(_)));
    assert!(std::iter::from_fn(|| finality.poll_action()).any(is_round_request));

    for (indices, is_abstaining) in [(&[1, 2][..], true), (&[1, 2, 3], false)] {
        let precommits = make_votes(&network, block.height, VoteKind::Precommit, block, indices);
        let snapshot = RoundSnapshot { votes: vec![precommits], ..RoundSnapshot::default() };
        network.deliver(1, 0, Delivery::Direct, &FinalityMessage::RoundSnapshot(Arc::new(snapshot)));
        assert_eq!(network.nodes[0].finality.is_abstaining(), is_abstaining);
    }
}
