//! Hold-back, tie-break, the cap, and what certificates override.

use std::sync::Arc;

use super::probe::{Probe, build_delayed_block, get_block_ref, witness_block};
use super::{CONFIRMATION_DEPTH, OPERATOR_COUNT, WITNESS_TIMEOUT_MS, start_chain};
use crate::finality::compute_gossip_bound_ms;
use crate::{Action, Message, UnsyncedReason};

#[test]
fn high_rank_block_is_held_back_from_its_parents_arrival_and_loses_the_tie() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let parent = chain.produce_block(Vec::new());
    let [backdated, rival] = [0, 1].map(|delay_ms| build_delayed_block(&chain, delay_ms));
    let arrival_ms = probe.now_ms + 100_000;
    probe.advance_to(arrival_ms);
    probe.deliver_block(&chain, &parent, 0);
    probe.deliver_block(&chain, &backdated, 3);
    probe.advance_to(arrival_ms + 3 * WITNESS_TIMEOUT_MS - 1);
    assert_eq!(probe.get_tip(), get_block_ref(&parent));
    assert_eq!(probe.engine.poll_timeout(), probe.now_ms + 1);
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(probe.get_tip(), get_block_ref(&backdated));

    probe.deliver_block(&chain, &rival, 2);
    assert_eq!(probe.get_tip(), get_block_ref(&rival));
    probe.deliver_block(&chain, &backdated, 1);
    assert_eq!(probe.get_tip(), get_block_ref(&backdated));
    assert_eq!(probe.engine.build_view().challenge, witness_block(&chain, &backdated, 1).compute_challenge());
}

#[test]
fn block_from_the_future_is_held_back_unless_it_is_certified() {
    let chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let built = build_delayed_block(&chain, 3_600_000);
    probe.deliver_message(&Message::Block {
        block: Arc::new(built.block.clone()),
        witness: witness_block(&chain, &built, 0),
    });
    assert_eq!(probe.get_tip().height, 0);
    probe.deliver_certificate(&chain, &built);
    assert_eq!(probe.get_tip(), get_block_ref(&built));
}

#[test]
fn block_above_the_cap_waits_until_a_certificate_counts() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let blocks: Vec<_> = (0..=CONFIRMATION_DEPTH).map(|_| chain.produce_block(Vec::new())).collect();
    for built in blocks.iter().rev() {
        probe.deliver_block(&chain, built, 0);
    }
    probe.deliver_certificate(&chain, &blocks[0]);
    probe.advance_to(
        probe.now_ms + 2 * compute_gossip_bound_ms(chain.genesis.parameters.delay_bound_ms, OPERATOR_COUNT) - 1,
    );
    assert_eq!(probe.get_tip().height, CONFIRMATION_DEPTH);
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(probe.get_tip().height, CONFIRMATION_DEPTH + 1);
}

#[test]
fn certificate_moves_the_tip_to_a_shorter_fork_and_a_conflicting_one_halts_the_node() {
    let mut chain = start_chain();
    let mut probe = Probe::start(&chain, Vec::new());
    let short_fork = build_delayed_block(&chain, 1);
    let long_fork = [chain.produce_block(Vec::new()), chain.produce_block(Vec::new())];
    for built in long_fork.iter().chain([&short_fork]) {
        probe.deliver_block(&chain, built, 0);
    }
    assert_eq!(probe.get_tip(), get_block_ref(&long_fork[1]));
    probe.deliver_certificate(&chain, &short_fork);
    assert_eq!(probe.get_tip(), get_block_ref(&short_fork));

    probe.deliver_certificate(&chain, &long_fork[1]);
    probe.advance_to(probe.now_ms + 10_000);
    assert!(probe.take_actions().iter().any(|action| matches!(action, Action::Halt(_))));
    let view = probe.engine.build_view();
    assert_eq!((view.unsynced_reason, view.finalized.block.height), (Some(UnsyncedReason::Halted), 0));
}
