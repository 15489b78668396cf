//! Ledger time while one small producer has an advantage in every lottery.

use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::BlockTemplate;

use crate::support::*;

/// Runs four deadlines of timestamps in which three of four voters play only fallback tickets, each `latency_ms` late.
/// Returns the rate of ledger time and the share of the blocks that those tickets win, both in percent.
fn run_with_one_ordinary_producer(latency_ms: u64, is_busy: bool) -> (u64, u64) {
    let mut chain = start_chain_with(build_parameters(), 4);
    let (_, holder_ids) = save_upload(&mut chain, 3_000);
    let other_id = (0..4).map(derive_operator_id).find(|operator_id| !holder_ids.contains(operator_id)).unwrap();
    let (start, duration_ms) = (chain.state.clone(), 4 * chain.state.parameters().deadline_ms);
    let mut fallback_count = 0;
    while chain.state.timestamp_ms() < start.timestamp_ms() + duration_ms {
        if is_busy {
            chain.mark_busy();
        }
        let parent_witness = chain.witness_tip(0);
        let fallbacks = holder_ids.map(|producer_id| {
            let ticket =
                chain.state.seal_founding_ticket(&producer_id, chain.compute_challenge(parent_witness)).unwrap();
            let timestamp_ms = chain.state.compute_due_ms(&producer_id, &ticket, 0).unwrap() + latency_ms;
            BlockTemplate { parent_witness, timestamp_ms, producer_id, ticket, activation: None }
        });
        let templates = fallbacks.into_iter().chain(chain.draw_ticket(other_id, parent_witness));
        let template = templates.min_by_key(|template| template.timestamp_ms).unwrap();
        fallback_count += u64::from(template.producer_id != other_id);
        chain.produce_block_from(template, Vec::new());
    }
    let elapsed_ms = chain.state.ledger_time_ms() - start.ledger_time_ms();
    (100 * elapsed_ms / duration_ms, 100 * fallback_count / (chain.state.height() - start.height()))
}

#[test]
fn ledger_time_runs_while_only_one_voter_has_ordinary_tickets() {
    for is_busy in [true, false] {
        let (rate_percent, fallback_percent) = run_with_one_ordinary_producer(0, is_busy);
        assert!(
            rate_percent >= 70 && fallback_percent <= 30,
            "is_busy {is_busy}: {rate_percent}%, {fallback_percent}%"
        );
    }
}

#[test]
fn ledger_time_runs_while_all_voters_but_one_are_slow() {
    let (rate_percent, _) = run_with_one_ordinary_producer(build_parameters().idle_delay_ms * 2 / 3, true);
    assert!(rate_percent >= 60, "{rate_percent}%");
}
