//! Tests of the finality component alone. The simulator tests it together with the engine.

mod locks;
mod network;
mod transport;

use std::sync::Arc;

use rand::Rng;
use zinvault_ledger::certificate::{
    BlockRef, Certificate, MAX_ANCESTRY_LENGTH, PrecommitGroup, VoteKind, compute_vote_digest,
};
use zinvault_ledger::header::Header;
use zinvault_seal::Hash;

use self::network::*;
use super::*;

fn make_votes(network: &TestNetwork, round: u64, kind: VoteKind, target: BlockRef, indices: &[u16]) -> VoteBatch {
    make_votes_after(network, GENESIS, round, kind, target, indices)
}

/// Signs as members of the set that finalizes the children of `base`.
fn make_votes_after(
    network: &TestNetwork,
    base: BlockRef,
    round: u64,
    kind: VoteKind,
    target: BlockRef,
    indices: &[u16],
) -> VoteBatch {
    let voters = network.nodes[0].host.get_voter_set_after(&base).unwrap();
    let digest = compute_vote_digest(&Hash::ZERO, &voters.compute_hash(), round, kind, &target);
    let signatures = indices.iter().map(|&index| (index, make_signature(&make_key(index.into()), &digest))).collect();
    VoteBatch { set_id: voters.set_id, round, kind, target, signatures }
}

fn make_certificate(network: &TestNetwork, target: BlockRef, indices: &[u16]) -> FinalityMessage {
    convert_to_certificate(make_votes(network, 1, VoteKind::Precommit, target, indices))
}

fn convert_to_certificate(precommits: VoteBatch) -> FinalityMessage {
    let VoteBatch { set_id, round, target, signatures, .. } = precommits;
    let groups = vec![PrecommitGroup { target, signatures }];
    FinalityMessage::Certificate(Arc::new(Certificate { set_id, round, target, groups, ancestry: Vec::new() }))
}

/// Starts only the node with `key_index` of a network of four voters, and gives it two rival blocks at height 1.
fn start_lone_node(key_index: usize) -> (TestNetwork, [BlockRef; 2]) {
    let mut network = TestNetwork::new(0, &[1; 4], [key_index]);
    network.producer_count = 0;
    let blocks = [network.make_block(GENESIS), network.make_block(GENESIS)];
    blocks.iter().for_each(|&block| network.import_chain(0, block));
    (network, blocks)
}

fn assert_progress(network: &mut TestNetwork, duration_ms: u64, context: &str) {
    let start_height = network.list_final_heights().into_iter().max().unwrap();
    network.run_for(duration_ms);
    let statuses: Vec<_> = network.nodes.iter().map(|node| node.finality.get_status()).collect();
    let heights = network.list_final_heights();
    assert!(heights.iter().all(|&height| height > start_height + 3), "{context}: {heights:?} {statuses:#?}");
}

#[test]
fn voters_and_observers_finalize_each_block_in_one_round_across_handovers() {
    let mut network = TestNetwork::new(1, &[1; 20], 0..22);
    network.run_for(20 * BLOCK_INTERVAL_MS + 900);
    assert!(network.list_final_heights().iter().all(|&height| height >= 19), "{:?}", network.list_final_heights());
    let status = network.nodes[0].finality.get_status();
    assert_eq!((status.set_id, status.round), (2, 5));
    let certificates = network.published.iter().filter(|message| !message.is_vote());
    assert!(certificates.count() <= 4 * 20);

    network.producer_count = 0;
    network.run_for(2_000);
    network.published.clear();
    network.run_for(30_000);
    assert_eq!(network.published, []);
    assert_eq!(network.nodes[0].finality.poll_timeout(), None);
}

#[test]
fn only_a_side_with_two_thirds_of_the_weight_finalizes() {
    let mut network = TestNetwork::new(2, &[5, 2, 1, 1, 1], 0..5);
    (2..5).for_each(|index| network.nodes[index].side = 1);
    network.run_for(30_000);
    let heights = network.list_final_heights();
    assert!(heights[0] > 0 && heights[2..] == [0; 3], "{heights:?}");
    (2..5).for_each(|index| network.nodes[index].side = 0);
    assert_progress(&mut network, 10_000, "after the partition");
}

#[test]
fn certificate_counts_twice_the_gossip_bound_after_its_relay() {
    let (mut network, [block, _]) = start_lone_node(4);
    let certificate = make_certificate(&network, block, &[0, 1, 2]);
    assert_eq!(network.deliver(0, 0, Delivery::Direct, &certificate), Verdict::Accept);
    network.run_for(CONFLICT_WAIT_MS - 20);
    assert_eq!((network.list_final_heights(), &network.published), (vec![0], &vec![certificate]));
    network.run_for(20);
    assert_eq!(network.list_final_heights(), [1]);
}

#[test]
fn conflicting_certificate_during_the_wait_halts_the_node() {
    for is_rival_higher in [false, true] {
        let (mut network, [block, mut rival]) = start_lone_node(4);
        if is_rival_higher {
            rival = network.make_block(rival);
            network.import_chain(0, rival);
        }
        network.deliver(0, 0, Delivery::Gossip, &make_certificate(&network, block, &[0, 1, 2]));
        network.run_for(DELAY_BOUND_MS);
        network.deliver(0, 0, Delivery::Gossip, &make_certificate(&network, rival, &[1, 2, 3]));
        network.run_for(5_000);
        assert!(network.nodes[0].finality.get_status().is_halted);
        assert_eq!((network.list_final_heights(), network.published.len()), (vec![0], 3));
    }
}

#[test]
fn invalid_messages_are_rejected_and_unusable_ones_ignored() {
    let (mut network, [block, rival]) = start_lone_node(0);
    let vote = |round, kind, target, index| FinalityMessage::Votes(make_votes(&network, round, kind, target, &[index]));
    let forged = VoteBatch { target: rival, ..make_votes(&network, 1, VoteKind::Prevote, block, &[1]) };
    let past_handover = BlockRef { height: EPOCH_LENGTH + 1, ..block };
    let cases = [
        (FinalityMessage::Votes(forged), Verdict::Reject),
        (vote(1, VoteKind::Prevote, block, 4), Verdict::Reject),
        (vote(1, VoteKind::Prevote, past_handover, 1), Verdict::Ignore),
        (vote(1, VoteKind::PrimaryProposal, block, 2), Verdict::Reject),
        (make_certificate(&network, block, &[1, 2]), Verdict::Reject),
        (make_certificate(&network, past_handover, &[1, 2, 3]), Verdict::Ignore),
        (vote(u64::MAX, VoteKind::Prevote, block, 1), Verdict::Ignore),
        (vote(1, VoteKind::Prevote, block, 1), Verdict::Accept),
        (vote(1, VoteKind::Prevote, block, 1), Verdict::Ignore),
        (vote(1, VoteKind::Prevote, rival, 1), Verdict::Accept),
        (vote(1, VoteKind::Prevote, GENESIS, 1), Verdict::Ignore),
    ];
    for (message, expected) in cases {
        assert_eq!(network.deliver(0, 0, Delivery::Gossip, &message), expected, "{message:?}");
    }
    network.run_for(20);
    assert_eq!(network.equivocators, [1]);
}

#[test]
fn vote_for_an_unseen_block_is_held_and_the_block_is_requested() {
    let (mut network, [parent, _]) = start_lone_node(0);
    let block = network.make_block(parent);
    let votes = FinalityMessage::Votes(make_votes(&network, 1, VoteKind::Precommit, block, &[1, 2, 3]));
    network.deliver(7, 0, Delivery::Gossip, &votes);
    let node = &mut network.nodes[0];
    node.finality.advance(DELAY_BOUND_MS, &node.host);
    let expected = FinalityAction::FetchBlock { block, peer: Some(make_key(7)) };
    assert!(std::iter::from_fn(|| node.finality.poll_action()).any(|action| action == expected));
    assert_eq!(node.finality.get_status().certified, GENESIS);
    network.now_ms = DELAY_BOUND_MS;
    network.import_chain(0, block);
    network.run_for(20);
    assert_eq!(network.nodes[0].finality.get_status().certified, block);
}

#[test]
fn node_without_a_mark_abstains_until_a_newer_certificate() {
    let mut network = TestNetwork::new(3, &[1; 4], 0..4);
    network.run_for(5_300);
    (network.nodes[0].mark, network.nodes[0].disk) = (None, network.empty_disk.clone());
    network.restart_node(0);
    network.producer_count = 0;
    network.run_for(5_000);
    assert!(network.nodes[0].finality.is_abstaining() && network.nodes[0].mark.is_none());
    network.producer_count = 1;
    network.run_for((CONFIRMATION_DEPTH + 3) * BLOCK_INTERVAL_MS);
    network.remove_last_node();
    assert_progress(&mut network, 8_000, "with the restarted node in the quorum");
}

#[test]
fn own_vote_that_the_mark_lacks_starts_an_abstention_that_survives_a_restart() {
    let (mut network, [block, _]) = start_lone_node(0);
    let own_vote = FinalityMessage::Votes(make_votes(&network, 2, VoteKind::Prevote, block, &[0]));
    network.deliver(0, 0, Delivery::Gossip, &own_vote);
    network.run_for(2_000);
    network.restart_node(0);
    network.run_for(2_000);
    assert_eq!((network.published, network.sent_to_voters), (Vec::new(), Vec::new()));
}

/// Voter 0 runs on two nodes, so it equivocates. Every finalization is checked against all earlier ones.
#[test]
fn random_faults_never_split_the_chain_or_stop_it_for_good() {
    for seed in 0..120 {
        let voter_count = 4 + seed as usize % 4;
        let mut network = TestNetwork::new(seed, &vec![1; voter_count], (0..=voter_count).chain([0]));
        network.producer_count = 3;
        for _ in 0..30 {
            inject_random_fault(&mut network);
            let duration_ms = network.random.random_range(0..2_000);
            network.run_for(duration_ms);
        }
        network.nodes.iter_mut().for_each(|node| node.side = 0);
        network.loss_probability = 0.0;
        assert_progress(&mut network, 20_000, &format!("seed {seed}"));
        assert!(network.equivocators.iter().all(|&index| index == 0), "seed {seed}");
    }
}

fn inject_random_fault(network: &mut TestNetwork) {
    let node_count = network.nodes.len();
    let index = network.random.random_range(0..node_count);
    match network.random.random_range(0..7) {
        0 => (0..node_count).for_each(|index| network.nodes[index].side = network.random.random_range(0..2)),
        1 => network.loss_probability = network.random.random_range(0.0..0.5),
        2 => network.restart_node(index),
        3 => (0..node_count).for_each(|index| network.restart_node(index)),
        4 => {
            network.nodes[1].disk = network.empty_disk.clone();
            network.restart_node(1);
        }
        _ => network.nodes.iter_mut().for_each(|node| node.side = 0),
    }
}

#[test]
fn certificate_from_the_keys_of_a_superseded_set_is_ignored() {
    let mut network = TestNetwork::new(4, &[1; 4], 0..4);
    let rival = network.make_block(GENESIS);
    network.run_for((EPOCH_LENGTH + 2) * BLOCK_INTERVAL_MS);
    let certificate = make_certificate(&network, rival, &[0, 1, 2, 3]);
    assert_eq!(network.deliver(1, 0, Delivery::Gossip, &certificate), Verdict::Ignore);
    assert_progress(&mut network, 6_000, "after the old certificate");
}

#[test]
fn start_and_end_of_an_abstention_are_stored_without_a_vote() {
    let (mut network, [parent, _]) = start_lone_node(0);
    network.nodes[0].finality.abstain();
    network.run_for(20);
    network.restart_node(0);
    network.run_for(20);
    assert!(network.nodes[0].finality.is_abstaining());

    let block = extend_certified_chain(&mut network, parent, CONFIRMATION_DEPTH + 1);
    assert!(network.nodes[0].finality.is_abstaining());
    certify_in_own_round(&mut network, block);
    network.run_for(20);
    network.restart_node(0);
    assert!(!network.nodes[0].finality.is_abstaining());
}

#[test]
fn certificate_padded_with_a_long_fabricated_chain_is_rejected() {
    for (length, expected) in [(MAX_ANCESTRY_LENGTH, Verdict::Accept), (MAX_ANCESTRY_LENGTH + 1, Verdict::Reject)] {
        let (mut network, [target, _]) = start_lone_node(4);
        let (mut tip, mut ancestry) = (target, Vec::new());
        for _ in 0..length {
            let header = Header { height: tip.height + 1, parent_hash: tip.hash, ..Header::default() };
            tip = BlockRef::from(&header);
            ancestry.push(header);
        }
        let groups = [(target, &[0, 1, 2][..]), (tip, &[3])].map(|(target, indices)| PrecommitGroup {
            target,
            signatures: make_votes(&network, 1, VoteKind::Precommit, target, indices).signatures,
        });
        let certificate = Arc::new(Certificate { set_id: 0, round: 1, target, groups: groups.into(), ancestry });
        assert_eq!(network.deliver(0, 0, Delivery::Gossip, &FinalityMessage::Certificate(certificate)), expected);
    }
}

/// Delivers a certificate of the first set for `block`, whose height is also the round.
fn certify_in_own_round(network: &mut TestNetwork, block: BlockRef) {
    let precommits = make_votes(network, block.height, VoteKind::Precommit, block, &[1, 2, 3]);
    network.deliver(2, 0, Delivery::Gossip, &convert_to_certificate(precommits));
}

/// Finalizes `block` and new descendants by the conflict wait, and returns the uncertified descendant at `height`.
fn extend_certified_chain(network: &mut TestNetwork, mut block: BlockRef, height: u64) -> BlockRef {
    while block.height < height {
        certify_in_own_round(network, block);
        network.run_for(CONFLICT_WAIT_MS);
        block = network.make_block(block);
        network.import_chain(0, block);
    }
    block
}

/// Starts a lone node. Also returns its uncertified handover block, and the next set's precommits for a child of it.
fn start_node_before_handover(key_index: usize) -> (TestNetwork, BlockRef, VoteBatch) {
    let (mut network, [first, _]) = start_lone_node(key_index);
    let handover = extend_certified_chain(&mut network, first, EPOCH_LENGTH);
    let child = network.make_block(handover);
    network.import_chain(0, child);
    let votes = make_votes_after(&network, handover, 1, VoteKind::Precommit, child, &[1, 2, 3]);
    (network, handover, votes)
}

#[test]
fn floods_for_the_next_voter_set_displace_neither_its_votes_nor_its_certificate() {
    for is_voter in [true, false] {
        let (mut network, handover, votes) = start_node_before_handover(if is_voter { 0 } else { 4 });
        for sequence in 0..8_000 {
            // Many peers forge votes, and voter 1 signs valid ones for any round and target.
            let target = BlockRef { hash: Hash(network.random.random()), ..votes.target };
            let signed = make_votes_after(&network, handover, 1 + sequence % 8, VoteKind::Prevote, target, &[1]);
            let forged = VoteBatch { target, ..votes.clone() };
            for message in [convert_to_certificate(forged.clone()), FinalityMessage::Votes(forged)] {
                network.deliver(sequence as usize, 0, Delivery::Gossip, &message);
            }
            network.deliver(1, 0, Delivery::Gossip, &FinalityMessage::Votes(signed));
        }
        let expected = votes.target;
        let message = if is_voter { FinalityMessage::Votes(votes) } else { convert_to_certificate(votes) };
        assert_eq!(network.deliver(2, 0, Delivery::Gossip, &message), Verdict::Accept);
        certify_in_own_round(&mut network, handover);
        assert_eq!(network.nodes[0].finality.get_status().certified, expected, "is_voter = {is_voter}");
    }
}

#[test]
fn forged_messages_of_the_next_voter_set_are_rejected() {
    let (mut network, _, votes) = start_node_before_handover(0);
    let forged = VoteBatch { round: 2, ..votes };
    for message in [convert_to_certificate(forged.clone()), FinalityMessage::Votes(forged)] {
        assert_eq!(network.deliver(1, 0, Delivery::Gossip, &message), Verdict::Reject, "{message:?}");
    }
}
