//! The choice among prompt tickets, and what a late ticket may win.

use std::ops::Range;

use zinvault_ledger::lottery::TicketDraw;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::{TestChain, derive_operator_id};
use zinvault_ledger::transition::BuiltBlock;

use super::probe::{Probe, build_candidate_message, get_block_ref};
use super::witnessing::{start_witness, take_witnessed_hashes};
use super::{OPERATOR_COUNT, WITNESS_TIMEOUT_MS, start_chain};
use crate::Message;

/// A parent with three children of different producers.
struct Draw {
    chain: TestChain,
    parent: BuiltBlock,
    best: BuiltBlock,
    /// Its ticket is prompt too.
    second: BuiltBlock,
    late: BuiltBlock,
}

/// Varies the producer of the first block until the lottery on it has two prompt tickets and a late one.
fn find_draw() -> Draw {
    find_draw_on(&start_chain())
}

fn find_draw_on(genesis_chain: &TestChain) -> Draw {
    let try_producer = |index| {
        let mut chain = genesis_chain.clone();
        let parent = chain.produce_block_from(chain.draw_ticket(derive_operator_id(index), None)?, Vec::new());
        let draw_ticket = |index| chain.draw_ticket(derive_operator_id(index), chain.witness_tip(0));
        let mut templates = Vec::from_iter((0..OPERATOR_COUNT).filter_map(draw_ticket));
        templates.sort_by_key(|template| chain.state.evaluate_ticket(&template.producer_id, &template.ticket));
        let start_ms = chain.state.compute_lottery_start_ms(0);
        let late_index = templates.iter().position(|it| it.timestamp_ms > start_ms).filter(|&index| index >= 2)?;
        let [best, second, late] = [0, 1, late_index].map(|it| chain.build_block(templates[it].clone(), Vec::new()));
        Some(Draw { chain, parent, best, second, late })
    };
    (0..OPERATOR_COUNT).find_map(try_producer).expect("most draws have two prompt tickets and a late one")
}

/// Delivers the parent when all tickets on it are overdue.
fn deliver_parent(probe: &mut Probe, draw: &Draw) {
    probe.advance_to(draw.late.block.header().timestamp_ms);
    probe.deliver_block(&draw.chain, &draw.parent, 0);
}

#[test]
fn witness_takes_the_best_ticket_that_arrives_within_half_a_vote_step_and_20_ms() {
    for (arrival_delay_ms, is_best_in_time) in [(79, true), (81, false)] {
        let draw = find_draw();
        let mut probe = start_witness(&draw.chain, 2, 0);
        probe.engine.vote_step.record_precommit(0, 1, 0);
        probe.engine.vote_step.record_certified_height(120, 1);
        deliver_parent(&mut probe, &draw);
        probe.take_actions();
        probe.deliver_message(&build_candidate_message(&draw.second));
        probe.advance_to(probe.now_ms + arrival_delay_ms);
        probe.deliver_message(&build_candidate_message(&draw.best));
        probe.advance_to(probe.now_ms + 1);
        let expected = if is_best_in_time { &draw.best } else { &draw.second };
        assert_eq!(take_witnessed_hashes(&mut probe), [expected.block.compute_hash()]);
    }
}

#[test]
fn second_witness_waits_for_the_measured_routes_and_not_for_the_slowest_links() {
    let chain = TestChain::new(Parameters { seal_rounds: 1, ..Parameters::production() }, OPERATOR_COUNT, 1);
    let draw = find_draw_on(&chain);
    // A link delay and a witness timeout: without a vote step, for one of 200 ms, and at the lower bound.
    for (vote_step_ms, expected_wait_ms) in [(0, 2_000 + 4_000), (200, 300 + 900), (10, 166 + 500)] {
        let mut probe = start_witness(&draw.chain, 2, 1);
        probe.engine.vote_step.record_precommit(0, 1, 0);
        probe.engine.vote_step.record_certified_height(vote_step_ms, 1);
        deliver_parent(&mut probe, &draw);
        probe.take_actions();
        probe.deliver_message(&build_candidate_message(&draw.best));
        assert_signs_after(&mut probe, expected_wait_ms, &draw.best);
    }
}

fn assert_signs_after(probe: &mut Probe, wait_ms: u64, expected: &BuiltBlock) {
    if wait_ms > 0 {
        probe.advance_to(probe.now_ms + wait_ms - 1);
        assert_eq!(take_witnessed_hashes(probe), [], "signed before {wait_ms} ms");
        probe.advance_to(probe.now_ms + 1);
    }
    assert_eq!(take_witnessed_hashes(probe), [expected.block.compute_hash()], "not signed after {wait_ms} ms");
}

/// Delivers a candidate whose score is in `scores`, in units of the mean best one, to its first witness. The first voter
/// has reported `first_delay_ms`, and all others 20 ms.
fn deliver_candidate_after_reports(first_delay_ms: u32, scores: Range<u64>) -> (Probe, BuiltBlock) {
    let genesis_chain = start_chain();
    let reports = Vec::from_iter((0..OPERATOR_COUNT).map(|index| {
        let link_delay_ms = if index == 0 { first_delay_ms } else { 20 };
        genesis_chain.sign_operator_action(derive_operator_id(index), OperatorAction::ReportLinkDelay { link_delay_ms })
    }));
    let try_producers = |pair_index: usize| {
        let mut chain = genesis_chain.clone();
        let [parent_id, child_id] = [pair_index / OPERATOR_COUNT, pair_index % OPERATOR_COUNT].map(derive_operator_id);
        let parent = chain.produce_block_from(chain.draw_ticket(parent_id, None)?, reports.clone());
        let template = chain.draw_ticket(child_id, chain.witness_tip(0))?;
        let score = chain.state.evaluate_ticket(&child_id, &template.ticket)?.score / TicketDraw::MEAN_BEST_SCORE;
        scores.contains(&score).then(|| (chain.build_block(template, Vec::new()), parent, chain))
    };
    let (child, parent, chain) = (0..OPERATOR_COUNT.pow(2)).find_map(try_producers).unwrap();
    let mut probe = start_witness(&chain, 2, 0);
    probe.advance_to(child.block.header().timestamp_ms);
    reports.iter().for_each(|report| drop(probe.deliver_message(&Message::Batch(report.to_shared()))));
    probe.deliver_block(&chain, &parent, 0);
    probe.take_actions();
    probe.deliver_message(&build_candidate_message(&child));
    (probe, child)
}

#[test]
fn witness_waits_a_round_trip_of_the_distant_voters_only_before_it_signs_a_high_score() {
    for (first_delay_ms, scores, expected_wait_ms) in [(100, 2..3, 200), (100, 0..1, 0), (30, 2..3, 0)] {
        let (mut probe, child) = deliver_candidate_after_reports(first_delay_ms, scores);
        assert_signs_after(&mut probe, expected_wait_ms, &child);
    }
}

/// The first voter delivers the candidate at the time of its timestamp, which refutes its report.
#[test]
#[should_panic(expected = "known issue: a false delay report of one voter delays a block")]
fn witness_does_not_wait_for_a_near_voter_that_reports_a_long_delay() {
    let (mut probe, child) = deliver_candidate_after_reports(100, 2..3);
    let is_signed = take_witnessed_hashes(&mut probe) == [child.block.compute_hash()];
    assert!(is_signed, "known issue: a false delay report of one voter delays a block");
}

#[test]
fn late_block_is_adopted_after_the_prompt_window_if_no_prompt_candidate_appears() {
    let draw = find_draw();
    let mut probe = Probe::start(&draw.chain, Vec::new());
    deliver_parent(&mut probe, &draw);
    probe.deliver_block(&draw.chain, &draw.late, 0);
    probe.advance_to(probe.now_ms + draw.chain.state.pace().prompt_window_ms - 1);
    assert_eq!(probe.get_tip(), get_block_ref(&draw.parent));
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(probe.get_tip(), get_block_ref(&draw.late));
}

#[test]
fn late_block_waits_for_the_next_ranks_while_a_prompt_candidate_exists_and_loses_the_tie() {
    let draw = find_draw();
    let mut probe = Probe::start(&draw.chain, Vec::new());
    deliver_parent(&mut probe, &draw);
    probe.deliver_block(&draw.chain, &draw.late, 0);
    probe.deliver_message(&build_candidate_message(&draw.second));
    probe.advance_to(probe.now_ms + 4 * WITNESS_TIMEOUT_MS - 1);
    assert_eq!(probe.get_tip(), get_block_ref(&draw.parent));
    probe.advance_to(probe.now_ms + 1);
    assert_eq!(probe.get_tip(), get_block_ref(&draw.late));
    probe.deliver_block(&draw.chain, &draw.second, 2);
    assert_eq!(probe.get_tip(), get_block_ref(&draw.second));
    probe.restart_with_journal(usize::MAX);
    probe.advance_to(probe.now_ms + 10 * WITNESS_TIMEOUT_MS);
    assert_eq!(probe.get_tip(), get_block_ref(&draw.second));
}

#[test]
fn late_block_is_adopted_once_the_next_first_witness_extends_it() {
    for (rank, is_adopted) in [(0, true), (1, false)] {
        let mut draw = find_draw();
        let mut probe = Probe::start(&draw.chain, Vec::new());
        deliver_parent(&mut probe, &draw);
        probe.deliver_block(&draw.chain, &draw.late, 0);
        probe.deliver_message(&build_candidate_message(&draw.second));
        draw.chain.adopt_block(&draw.late.applied);
        // With a batch, the child need not wait for the idle delay, which is longer than the hold-back.
        let batch = draw
            .chain
            .sign_operator_action(derive_operator_id(0), OperatorAction::ReportLinkDelay { link_delay_ms: 1 });
        probe.deliver_message(&Message::Batch(batch.to_shared()));
        let mut template = draw.chain.run_lottery();
        template.timestamp_ms -= draw.chain.state.idle_exemption_ms();
        let child = draw.chain.produce_block_from(template, vec![batch]);
        probe.deliver_block(&draw.chain, &child, rank);
        probe.advance_to(probe.now_ms + WITNESS_TIMEOUT_MS);
        assert_eq!(probe.get_tip(), get_block_ref(if is_adopted { &child } else { &draw.parent }));
    }
}
