//! Runs every operator's planner and outbox against the real ledger, with some holders failing their checks.

use std::collections::BTreeMap;

use rand::SeedableRng;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AuditDemand, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_seal::Hash;

use super::spot_checks::sample_positions;
use super::*;

struct AuditedChain {
    chain: TestChain,
    auditors: BTreeMap<OperatorId, (SpotCheckPlanner, AuditOutbox)>,
    recorded_batches: Vec<(Hash, Height)>,
    demand_count: usize,
}

impl AuditedChain {
    fn start(operator_count: usize) -> Self {
        let parameters = Parameters { refresh_window_chunks: 2, upload_ticket_limit: 2, ..Parameters::dev() };
        let mut chain = TestChain::new(parameters, operator_count, 1);
        chain.run_until(State::is_idle);
        let operator_ids = chain.state.list_operators().map(|operator| operator.id);
        let auditors = operator_ids.map(|id| (id, (SpotCheckPlanner::new(id, id.0), AuditOutbox::new(id)))).collect();
        Self { chain, auditors, recorded_batches: Vec::new(), demand_count: 0 }
    }

    fn record_upload(&mut self, size: usize) -> (VolumeId, [OperatorId; 3]) {
        let volume_id = self.chain.find_writable_volume().unwrap();
        let upload = self.chain.build_upload(derive_account_id(0), volume_id, &vec![7; size]);
        self.chain.produce_block(vec![upload]);
        (volume_id, self.chain.state.get_volume(volume_id).unwrap().holder_ids())
    }

    /// Runs the checks that are due, which fail for offline holders and wherever `has_chunk` is false.
    fn collect_batches(&mut self, has_chunk: impl Fn(&SpotCheck, u64) -> bool) -> Vec<VerifiedBatch> {
        let (chain, state) = (&self.chain, &self.chain.state);
        let mut batches = Vec::new();
        for (id, (planner, outbox)) in self.auditors.iter_mut().filter(|(id, _)| !chain.offline_ids.contains(id)) {
            for check in planner.plan_checks(state.timestamp_ms(), state) {
                let is_online = !chain.offline_ids.contains(&check.holder_id);
                if is_online && check.positions.iter().all(|&position| has_chunk(&check, position)) {
                    planner.handle_success(&check);
                } else if let Some(demand) = planner.handle_failure(&check, state) {
                    outbox.push_action(OperatorAction::DemandAudit(demand));
                }
            }
            let recorded = self.recorded_batches.iter().map(|&(hash, height)| (hash, height + 3 <= state.height()));
            batches
                .extend(outbox.poll_batches(state, recorded, |record| chain.sign_operator_action(*id, record.action)));
        }
        batches
    }

    fn run_block(&mut self) {
        let batches = self.collect_batches(|_, _| true);
        let built = self.chain.run_block(batches);
        self.recorded_batches.extend(built.batches.iter().map(|batch| (batch.hash(), self.chain.state.height())));
        let is_demand = |outcome: &&Outcome| matches!(outcome, Outcome::AuditOpened { demander: Some(_), .. });
        self.demand_count += built.applied.outcomes.iter().filter(is_demand).count();
    }

    fn run_for_intervals(&mut self, interval_count: u64) {
        let end_ms = self.chain.state.timestamp_ms() + self.chain.state.parameters().intervals_to_ms(interval_count);
        while self.chain.state.timestamp_ms() < end_ms {
            self.run_block();
        }
    }

    fn is_suspended(&self, operator_id: &OperatorId) -> bool {
        self.chain.state.get_operator(operator_id).unwrap().is_suspended
    }
}

#[test]
fn samples_are_distinct_and_hit_every_contiguous_fifth() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    assert_eq!(sample_positions(&mut rng, 5..8, 30), [5, 6, 7]);
    for length in 30..300 {
        let positions = sample_positions(&mut rng, 0..length, 30);
        assert!(positions.len() == 30 && positions.is_sorted_by(|left, right| left < right) && positions[29] < length);
        for start in 0..=length - length / 5 {
            assert!(positions.iter().any(|position| (start..start + length / 5).contains(position)));
        }
    }
}

#[test]
fn both_co_holders_demand_the_missing_fifth_of_a_new_record_for_the_next_block() {
    let mut audited = AuditedChain::start(7);
    let (volume_id, [cheater_id, ..]) = audited.record_upload(100 << 10);
    audited.run_block();
    let batches = audited.collect_batches(|check, position| check.holder_id != cheater_id || position < 80);
    audited.chain.produce_block(batches);
    let obligations: Vec<_> = audited.chain.state.list_obligations(&cheater_id).collect();
    assert_eq!(obligations.len(), 2);
    assert!(obligations.iter().all(|(id, obligation)| *id == volume_id && obligation.positions.last() >= Some(&80)));
}

#[test]
fn a_volume_whose_holders_all_die_on_an_idle_network_is_detected_and_they_can_resume() {
    let mut audited = AuditedChain::start(12);
    let holder_ids = audited.chain.state.get_volume(0).unwrap().holder_ids();
    audited.chain.offline_ids.extend(holder_ids);
    audited.run_for_intervals(45);
    assert!(holder_ids.iter().all(|id| audited.is_suspended(id)));
    assert!(audited.demand_count <= 3 * 4, "{} demands were recorded", audited.demand_count);

    audited.chain.offline_ids.clear();
    let batches = audited.collect_batches(|_, _| true);
    audited.chain.produce_block(batches);
    assert!(!holder_ids.iter().any(|id| audited.is_suspended(id)));
}

#[test]
fn a_reboot_of_twelve_intervals_draws_demands_but_fails_no_audit() {
    let mut audited = AuditedChain::start(7);
    let (_, [holder_id, ..]) = audited.record_upload(5_000);
    audited.run_for_intervals(20);
    assert_eq!(audited.demand_count, 0);
    audited.chain.offline_ids.insert(holder_id);
    audited.run_for_intervals(12);
    audited.chain.offline_ids.clear();
    audited.run_for_intervals(30);
    assert!(audited.demand_count > 0);
    assert_eq!(audited.chain.state.get_operator(&holder_id).unwrap().failed_audit_count, 0);
}

#[test]
fn a_demand_is_submitted_again_after_a_reorg_but_not_once_it_is_recorded() {
    let mut audited = AuditedChain::start(7);
    let [demander_id, holder_id, _] = audited.chain.state.get_volume(0).unwrap().holder_ids();
    let mut fork = audited.chain.clone();
    let upload = audited.chain.build_upload(derive_account_id(0), fork.find_writable_volume().unwrap(), b"dead fork");
    audited.chain.produce_block(vec![upload]);
    audited.run_block();
    let demand = OperatorAction::DemandAudit(AuditDemand { volume_id: 0, holder_id, positions: vec![0] });
    audited.auditors.get_mut(&demander_id).unwrap().1.push_action(demand);
    audited.run_block();
    assert_eq!((audited.demand_count, audited.collect_batches(|_, _| true).len()), (1, 0));

    for _ in 0..4 {
        fork.run_block(Vec::new());
    }
    (audited.chain, audited.recorded_batches, audited.demand_count) = (fork, Vec::new(), 0);
    audited.run_for_intervals(20);
    assert_eq!(audited.demand_count, 1);
}

#[test]
fn failed_routine_checks_yield_two_demands_per_tip_until_they_fail_five_times() {
    let mut audited = AuditedChain::start(7);
    let (state, (planner, _)) = (&audited.chain.state, audited.auditors.values_mut().next().unwrap());
    planner.plan_checks(0, state);
    let mut checks = planner.plan_checks(60_000, state);
    checks.truncate(6);
    let demand_counts = [(); 5].map(|()| checks.iter().filter_map(|it| planner.handle_failure(it, state)).count());
    assert_eq!(demand_counts, [2, 0, 0, 0, 6]);
}
