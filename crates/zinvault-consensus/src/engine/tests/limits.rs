//! What one peer or one voter can make a node store or forward.

use std::sync::Arc;

use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS, VerifiedBatch};
use zinvault_ledger::block::MAX_BODY_LENGTH;
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_seal::Hash;

use super::probe::{Probe, build_candidate_message, build_delayed_block, get_block_ref, witness_block};
use super::{WITNESS_TIMEOUT_MS, derive_peer_id, start_chain};
use crate::engine::pending::PendingBlock;
use crate::engine::pool::Pool;
use crate::*;

#[test]
fn status_after_a_disconnect_leaves_no_peer_entry() {
    let Probe { mut engine, now_ms } = Probe::start(&start_chain(), Vec::new());
    let (peer, status) = (derive_peer_id(0), Message::Status { status: Status::default(), expects_reply: false });
    engine.handle_peer_disconnected(now_ms, peer);
    engine.handle_message(now_ms, peer, Delivery::Direct, &status);
    assert!(!engine.peers.by_id.contains_key(&peer));
}

#[test]
fn gossiped_candidate_with_attached_batches_is_not_forwarded() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let mut built = build_delayed_block(&chain, 0);
    built.batches.push(chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"unrelated"));
    probe.advance_to(built.block.header().timestamp_ms);
    let message = build_candidate_message(&built);
    let verdict = probe.engine.handle_message(probe.now_ms, derive_peer_id(0), Delivery::Gossip, &message);
    assert_eq!(verdict, Verdict::Reject(MessageError::NotGossip));
}

#[test]
fn pending_block_stops_collecting_batches_above_the_body_limit() {
    let mut chain = start_chain();
    let deal = chain.build_deal(derive_account_id(0), b"content");
    let mut deals = chain.acknowledge_deals(0, vec![chain.sign_deal(deal); MAX_BATCH_RECORDS]);
    let mut batches = Vec::new();
    while batches.iter().map(VerifiedBatch::encoded_length).sum::<usize>() <= MAX_BODY_LENGTH {
        deals.volume_id += 1;
        batches.push(RealBackend.restore_batch(&Arc::new(Batch::Deals(deals.clone()))));
    }
    let mut block = build_delayed_block(&chain, 0).block;
    block.batch_hashes = batches.iter().map(VerifiedBatch::hash).chain([Hash::ZERO]).collect();
    let mut pending = PendingBlock::new(0, Arc::new(block), &Pool::default());
    assert!(batches.iter().all(|batch| pending.offer_batch(batch)));
    assert!(pending.is_complete() && pending.list_batches().is_empty());
    assert!(RealBackend.apply_candidate(&chain.state, &pending.block, Vec::new()).is_err());
}

#[test]
fn equivocating_witness_exceeds_its_limit_only_with_ancestors_of_a_certified_block() {
    let chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    probe.advance_to(probe.now_ms + 10_000);
    for delay_ms in 0..8 {
        let (mut fork, mut template) = (chain.clone(), chain.run_lottery());
        template.timestamp_ms += delay_ms;
        let parent = fork.produce_block_from(template, Vec::new());
        let child = build_delayed_block(&fork, 0);
        let deliver_fork = |probe: &mut Probe| {
            for (built, rank) in [(&child, delay_ms as u16 / 2), (&parent, 3)] {
                let witness = witness_block(&chain, built, rank);
                probe.deliver_message(&Message::Block { block: Arc::new(built.block.clone()), witness });
            }
        };
        deliver_fork(&mut probe);
        assert_eq!(probe.engine.chain.tree.get(&get_block_ref(&parent)).is_some(), delay_ms < 4);
        if delay_ms == 7 {
            probe.deliver_certificate(&fork, &child);
            deliver_fork(&mut probe);
            assert_eq!(probe.get_tip(), get_block_ref(&child));
        }
    }
}

#[test]
fn equivocating_witness_does_not_block_the_download_of_a_final_block() {
    let chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    (0..4).for_each(|delay_ms| drop(probe.deliver_block(&chain, &build_delayed_block(&chain, delay_ms), 0)));
    let built = build_delayed_block(&chain, 4);
    let (finalized, witness) = (get_block_ref(&built), witness_block(&chain, &built, 0));
    probe.deliver_message(&Message::Status { status: Status { finalized, ..Status::default() }, expects_reply: false });
    probe.advance_to(probe.now_ms + 2 * chain.genesis.parameters.time_unit_ms());
    let stored = StoredBlock { block: Arc::new(built.block), witness, batches: Vec::new() };
    probe.deliver_message(&Message::Response {
        request: Request::FinalBlocks { height: 1, first_batch_index: 0 },
        response: Arc::new(Response::FinalBlocks(vec![FinalBlock { stored, certificate: None }])),
    });
    assert!(probe.engine.chain.tree.get(&finalized).is_some());
}

#[test]
fn block_of_a_late_rank_or_a_future_time_is_not_applied_stored_or_relayed_early() {
    for (rank, delay_ms, wait_ms) in [(6, 0, 6 * WITNESS_TIMEOUT_MS), (0, 60_000, 60_000)] {
        let mut chain = start_chain();
        let mut probe = Probe::start(&chain, Vec::new());
        let parent = chain.produce_block(Vec::new());
        probe.advance_to(chain.run_lottery().timestamp_ms);
        probe.deliver_block(&chain, &parent, 0);
        probe.take_actions();
        let built = build_delayed_block(&chain, delay_ms);
        let message =
            Message::Block { block: Arc::new(built.block.clone()), witness: witness_block(&chain, &built, rank) };
        assert_eq!(probe.deliver_message(&message), Verdict::Ignore);
        assert!(probe.engine.chain.tree.get(&get_block_ref(&built)).is_none());
        assert!(probe.take_actions().is_empty());
        probe.advance_to(probe.now_ms + wait_ms);
        assert_eq!(probe.get_tip(), get_block_ref(&built));
    }
}

#[test]
fn incomplete_siblings_do_not_displace_a_block_that_a_vote_names() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let batch = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"content");
    let siblings = [0, 1, 2, 3].map(|delay_ms| {
        let mut template = chain.run_lottery();
        template.timestamp_ms += delay_ms;
        chain.build_block(template, vec![batch.clone()])
    });
    let voted_block = get_block_ref(&siblings[0]);
    probe.engine.request_voted_block(derive_peer_id(1), voted_block.hash);
    siblings.iter().for_each(|built| drop(probe.deliver_block(&chain, built, 0)));
    probe.deliver_message(&Message::Batches { block_hash: voted_block.hash, batches: vec![batch.to_shared()] });
    assert!(probe.engine.chain.tree.get(&voted_block).is_some());
}
