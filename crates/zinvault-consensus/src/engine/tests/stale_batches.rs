//! A node keeps, relays and serves the batches that a block may still name.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::records::{AccountAction, SealRecord};
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_operator_id};
use zinvault_ledger::transition::BuiltBlock;
use zinvault_seal::Hash;

use super::network::{ALL_NODES, TestNetwork};
use super::probe::{Probe, get_block_ref};
use super::{derive_peer_id, start_chain};
use crate::{Action, Delivery, Message, Verdict};

/// Signs a withdrawal with the account's next nonce, so that any other one makes it obsolete.
fn sign_withdrawal(chain: &TestChain, amount: u64) -> VerifiedBatch {
    let action = AccountAction::Withdraw { amount, reference: "x".repeat(256) };
    chain.sign_account_action(derive_account_id(0), action)
}

fn deliver_batch(probe: &mut Probe, batch: &VerifiedBatch) -> Verdict {
    probe.deliver_message(&Message::Batch(batch.to_shared()))
}

/// Takes the actions, and returns the batch count of each answer to a request for batches.
fn take_answer_lengths(probe: &mut Probe) -> Vec<usize> {
    let get_length = |action| match action {
        Action::Send { message: Message::Batches { batches, .. }, .. } => Some(batches.len()),
        _ => None,
    };
    probe.take_actions().into_iter().filter_map(get_length).collect()
}

fn request_batches(probe: &mut Probe, peer_index: usize, built: &BuiltBlock) {
    let indices = (0..built.batches.len() as u16).collect();
    let request = Message::GetBatches { block_hash: get_block_ref(built).hash, indices };
    probe.engine.handle_message(probe.now_ms, derive_peer_id(peer_index), Delivery::Direct, &request);
}

#[test]
fn obsolete_batch_is_relayed_and_completes_a_later_block_without_a_pull() {
    for is_pooled_first in [false, true] {
        let mut chain = start_chain();
        let (mut probe, mut fork) = (Probe::start(&chain, Vec::new()), chain.clone());
        let [winner, loser] = [1, 2].map(|amount| sign_withdrawal(&chain, amount));
        if is_pooled_first {
            assert_eq!(deliver_batch(&mut probe, &loser), Verdict::Accept);
            probe.advance_to(probe.now_ms + chain.state.parameters().time_unit_ms());
        }
        let [block, rival] =
            [(&mut chain, winner), (&mut fork, loser.clone())].map(|(chain, batch)| chain.produce_block(vec![batch]));
        block.batches.iter().for_each(|batch| assert_eq!(deliver_batch(&mut probe, batch), Verdict::Accept));
        probe.deliver_block(&chain, &block, 0);
        if !is_pooled_first {
            assert_eq!(deliver_batch(&mut probe, &loser), Verdict::Accept);
        }
        assert_eq!((probe.get_tip(), probe.engine.get_pool_usage().batch_count), (get_block_ref(&block), 0));

        rival.batches.iter().filter(|batch| **batch != loser).for_each(|batch| drop(deliver_batch(&mut probe, batch)));
        probe.deliver_block(&fork, &rival, 0);
        assert!(probe.engine.chain.tree.get(&get_block_ref(&rival)).is_some(), "is_pooled_first: {is_pooled_first}");
    }
}

#[test]
fn obsolete_batches_are_relayed_only_within_a_quota_that_time_frees() {
    let mut chain = start_chain();
    let (mut probe, old_chain) = (Probe::start(&chain, Vec::new()), chain.clone());
    let block = chain.produce_block(vec![sign_withdrawal(&chain, 1)]);
    block.batches.iter().for_each(|batch| drop(deliver_batch(&mut probe, batch)));
    probe.deliver_block(&chain, &block, 0);
    let is_relayed =
        |probe: &mut Probe, amount| deliver_batch(probe, &sign_withdrawal(&old_chain, amount)) == Verdict::Accept;
    let refused_amount = (2..10_000).find(|&amount| !is_relayed(&mut probe, amount)).expect("the quota is finite");
    assert!(refused_amount > 1_000);

    probe.advance_to(probe.now_ms + 25 * chain.state.parameters().time_unit_ms());
    assert!(!is_relayed(&mut probe, 2), "an old batch must not circulate");
    let child = chain.produce_block(Vec::new());
    child.batches.iter().for_each(|batch| drop(deliver_batch(&mut probe, batch)));
    probe.deliver_block(&chain, &child, 0);
    assert!(is_relayed(&mut probe, refused_amount));
}

#[test]
fn request_for_batches_is_answered_when_they_arrive_and_otherwise_with_none() {
    let mut chain = start_chain();
    let (mut probe, mut fork) = (Probe::start(&chain, Vec::new()), chain.clone());
    let block = chain.produce_block(vec![sign_withdrawal(&chain, 1)]);
    probe.advance_to(block.block.header().timestamp_ms);
    request_batches(&mut probe, 1, &block);
    probe.deliver_block(&chain, &block, 0);
    request_batches(&mut probe, 2, &block);
    assert_eq!(take_answer_lengths(&mut probe), [0; 0]);
    block.batches.iter().for_each(|batch| drop(deliver_batch(&mut probe, batch)));
    assert_eq!(take_answer_lengths(&mut probe), [block.batches.len(); 2]);

    request_batches(&mut probe, 1, &fork.produce_block(vec![sign_withdrawal(&fork, 2)]));
    assert_eq!(take_answer_lengths(&mut probe), [0; 0]);
    probe.advance_to(probe.now_ms + probe.engine.timing.round_trip_ms);
    assert_eq!(take_answer_lengths(&mut probe), [0]);
}

#[test]
fn old_seal_batch_that_only_its_producer_has_accompanies_the_candidate() {
    let mut network = TestNetwork::start();
    network.wait_until_final(ALL_NODES, 4);
    network.chain.state = network.get_view(0).finalized.state.clone();
    let operator_id = derive_operator_id(0);
    let volume = network.chain.state.list_operator_volumes(&operator_id).find(|it| it.is_founding()).unwrap().clone();
    let version = volume.find_replica(&operator_id).unwrap().version;
    let record = SealRecord {
        volume_id: volume.id,
        prefix: volume.prefix,
        sealed_chunk_count: volume.prefix.chunk_count,
        previous_root: version.replica_root,
        replica_root: Hash([7; 32]),
    };
    let batch = network.chain.sign_seals(operator_id, vec![record]);
    let set_filter = |network: &mut TestNetwork, passes_candidates: bool| {
        network.filter = Box::new(move |from, _, message| {
            let is_dropped = match message {
                Message::Batch(_) | Message::GridBatch(_) | Message::Batches { .. } => true,
                Message::Candidate { .. } | Message::Block { .. } | Message::Response { .. } => !passes_candidates,
                _ => false,
            };
            (from != 0 || !is_dropped).then_some(message)
        });
    };
    set_filter(&mut network, false);
    network.drive_node(0, |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
    network.run_for(7 * network.chain.state.pace().witness_timeout_ms);
    set_filter(&mut network, true);
    network.wait_for_views(1..2, |view| {
        view.tip.state.get_volume(volume.id).unwrap().find_replica(&operator_id).unwrap().version.replica_root
            == record.replica_root
    });
}
