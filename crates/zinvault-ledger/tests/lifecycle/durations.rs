//! Durations keep their length in seconds at any block rate, and a few producers cannot make them pass.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::{AppliedBlock, BlockTemplate};

use crate::support::*;

/// Produces blocks at chosen times, without the lottery.
struct PacedChain {
    chain: TestChain,
    template: BlockTemplate,
}

impl PacedChain {
    fn start() -> Self {
        let mut chain =
            start_chain_with(Parameters { price_per_file: 1 << 36, seal_rounds: 1, ..Parameters::production() }, 7);
        save_upload(&mut chain, 100);
        Self { template: chain.run_lottery(), chain }
    }

    fn add_block(&mut self, interval_ms: u64, producer_index: usize, batches: Vec<VerifiedBatch>) -> AppliedBlock {
        let (timestamp_ms, producer_id) =
            (self.chain.state.timestamp_ms() + interval_ms, derive_operator_id(producer_index));
        let built =
            self.chain.build_block(BlockTemplate { timestamp_ms, producer_id, ..self.template.clone() }, batches);
        self.chain.adopt_block(&built.applied);
        built.applied
    }

    /// Returns the records of all operators but the last.
    fn perform_duties(&mut self) -> Vec<VerifiedBatch> {
        let (salt, operator_ids) = (self.chain.state.latest_challenge(), (0..6).map(derive_operator_id));
        let mut batches = Vec::from_iter(operator_ids.clone().flat_map(|id| self.chain.perform_duties(id, salt)));
        operator_ids.for_each(|id| batches.extend(self.chain.attest_versions(id, &batches)));
        batches
    }

    /// Demands an audit of operator 6, which never answers.
    fn sign_demand(&self) -> VerifiedBatch {
        sign_demand(&self.chain, derive_operator_id(5), 5, derive_operator_id(6))
    }
}

fn has_failed_audit(applied: &AppliedBlock) -> bool {
    applied.outcomes.iter().any(|outcome| matches!(outcome, Outcome::AuditFailed { .. }))
}

#[test]
fn durations_are_the_same_at_every_block_rate() {
    for interval_ms in [300, 1_000, 10_000] {
        let mut paced = PacedChain::start();
        let chain = &mut paced.chain;
        let start = chain.state.clone();
        let [recorded, unsent] = [b"first", b"other"].map(|content| chain.build_deal(derive_account_id(0), content));
        let has_live_holders =
            |volume: &&_| !zinvault_ledger::volume::Volume::holder_ids(volume).contains(&derive_operator_id(6));
        let volume_id = start.list_open_volumes().find(has_live_holders).unwrap().id;
        let mut batches = vec![chain.build_upload(derive_account_id(0), volume_id, b"first"), paced.sign_demand()];
        let mut blocks = Vec::new();
        for index in 0..900_000 / interval_ms as usize {
            paced.chain.mark_busy();
            blocks.push(paced.add_block(interval_ms, index % 6, batches));
            let is_duty_due = (index as u64 * interval_ms) % 5_000 < interval_ms;
            batches = if is_duty_due { paced.perform_duties() } else { Vec::new() };
        }

        let assert_near = |name: &str, found: u64, expected: u64, tolerance: u64| {
            assert!(
                found.abs_diff(expected) <= tolerance,
                "{name} is {found} at {interval_ms} ms, expected {expected}"
            );
        };
        let measure_s = |has_passed: &dyn Fn(&AppliedBlock) -> bool| {
            let block = blocks.iter().find(|block| has_passed(block));
            block.map_or(u64::MAX, |block| (block.state.timestamp_ms() - start.timestamp_ms()) / 1_000)
        };
        assert_near("deadline", measure_s(&has_failed_audit), 205, 5);
        assert_near("challenge lifetime", measure_s(&|it| it.state.has_challenge_expired(start.height())), 315, 5);
        assert_near("deal lifetime", measure_s(&|it| it.state.check_deal(&unsent).is_err()), 405, 5);
        assert_near("replay window", measure_s(&|it| !it.state.has_recent_deal(&recorded.compute_id())), 810, 10);
        let [second_s, third_s] =
            [2, 3].map(|step| measure_s(&|it| it.state.voters().set_id == start.voters().set_id + step));
        assert_near("epoch", third_s - second_s, 240, 10);

        let [first, last] = [100_000 / interval_ms as usize, blocks.len()].map(|count| &blocks[count - 1].state);
        let remaining_ppm = last.producer_pool() * 1_000_000 / first.producer_pool();
        assert_near("producers' pool after 80 payouts of 0.2%", remaining_ppm, 852_000, 500);
        let mut job = start.list_operators().find_map(|operator| operator.refresh).unwrap();
        job.prefix.chunk_count = u64::MAX;
        let count_chunks = |state: &State| job.get_window(state).count() as u64;
        // A window's length follows the interval before the parent.
        assert_near("refresh work", blocks[1..].iter().map(|block| count_chunks(&block.state)).sum(), 90 * 256, 1_000);
    }
}

/// After a stall of a day, any timestamp within that day is valid.
#[test]
fn two_producers_cannot_make_a_deadline_pass_after_a_stall() {
    let mut paced = PacedChain::start();
    let demand_ms = paced.add_block(1_000, 2, vec![paced.sign_demand()]).state.ledger_time_ms();
    for index in 0..100 {
        assert!(!has_failed_audit(&paced.add_block(864_000, index % 2, Vec::new())));
    }
    assert!(paced.chain.state.confirmed_time_ms() <= demand_ms);
    let failures: Vec<_> = (2..5).map(|index| has_failed_audit(&paced.add_block(864_000, index, Vec::new()))).collect();
    assert_eq!(failures, [false, false, true]);
}
