//! Holders that keep only a part of their chunks, and seal the audits' samples on request.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Beta, Distribution};
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::obligation::Obligation;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::rules::Rules;
use zinvault_ledger::storage_estimate::{
    LongTermEstimate, StorageEstimate, compute_expected_hit_count, compute_required_hit_count, estimate_range_ppm,
};
use zinvault_ledger::test_utils::*;

use crate::support::*;

const AUDITS_PER_DAY: usize = 24;
const FILE_CHUNK_COUNT: u64 = 1_000;

/// The ranges of one audit: of an operator in a small network, of one with 200 full volumes, of one with many
/// small volumes, and of one with the fewest full volumes that get two hits each, where the estimate varies most.
fn list_audit_shapes() -> [Vec<u64>; 4] {
    [vec![2_000], [vec![1 << 20; 7], vec![600_000, 800_000]].concat(), vec![300; 200], vec![1 << 20; 80]]
}

fn get_rules() -> &'static Rules {
    Parameters::production().rules()
}

/// Draws the estimate for a range of `length` chunks, from the exact distribution of its hashes.
fn draw_range_ppm(length: u64, audited_chunk_count: u64, stored_percent: u64, rng: &mut StdRng) -> i64 {
    let (hit_count, stored_count) =
        (compute_required_hit_count(length, audited_chunk_count, get_rules()), length * stored_percent / 100);
    let highest_hash = Beta::new(hit_count as f64, (stored_count - hit_count + 1) as f64).unwrap().sample(rng);
    estimate_range_ppm(length, hit_count, (highest_hash * u64::MAX as f64) as u64, get_rules())
}

/// Runs one audit of a holder that keeps `stored_percent` of each range.
fn simulate_audit(estimate: &mut StorageEstimate, range_lengths: &[u64], stored_percent: u64, rng: &mut StdRng) {
    let audited_chunk_count = range_lengths.iter().sum();
    estimate.start_audit(audited_chunk_count);
    for &length in range_lengths {
        estimate.record_range(length, draw_range_ppm(length, audited_chunk_count, stored_percent, rng));
        assert!(stored_percent < 100 || !estimate.is_deficient(), "an honest holder has {estimate:?}");
    }
}

fn check_honest_years(year_counts: [usize; 4]) {
    let mut rng = StdRng::seed_from_u64(1);
    for (range_lengths, year_count) in list_audit_shapes().into_iter().zip(year_counts) {
        let mut estimate = StorageEstimate::default();
        let run_audit = |_| {
            simulate_audit(&mut estimate, &range_lengths, 100, &mut rng);
            estimate.stored_ppm
        };
        let estimates_ppm: Vec<_> = (0..year_count * 365 * AUDITS_PER_DAY).map(run_audit).collect();
        let mean_ppm = estimates_ppm.iter().sum::<u64>() / estimates_ppm.len() as u64;
        println!("{} ranges: mean_ppm {mean_ppm}, min_ppm {:?}", range_lengths.len(), estimates_ppm.iter().min());
        assert_matches!(mean_ppm, 995_000..1_005_000);
    }
}

#[test]
fn honest_holders_lose_no_pay_in_years_of_audits() {
    check_honest_years([60, 20, 1, 4]);
}

#[test]
#[ignore = "takes minutes"]
fn none_of_600_honest_holders_loses_pay_in_a_year() {
    check_honest_years([600; 4]);
}

#[test]
fn intact_range_has_too_few_hits_with_odds_below_1e_11() {
    for required_count in 1..=200 {
        let mean = compute_expected_hit_count(required_count, get_rules()) as f64;
        let compute_odds = |count| ((1..=count).map(|index| (mean / index as f64).ln()).sum::<f64>() - mean).exp();
        let odds: f64 = (0..required_count).map(compute_odds).sum();
        assert!(odds < 1e-11, "the odds are {odds} for required_count {required_count}");
    }
}

#[test]
fn audit_covers_the_same_copies_as_in_version_4_with_a_quarter_of_the_proofs() {
    let [old, new] = [4, 5].map(|version| {
        let parameters = Parameters { audits_per_scan: 5, ..Parameters::production() }.to_version(version);
        let state = build_state_with_full_volumes(&build_genesis(parameters, 3, 1), 470);
        let obligations = list_scheduled_obligations(&state, derive_operator_id(0));
        let count_hits = |it: &Obligation| it.scan.as_ref().unwrap().required_hit_count as usize;
        assert!(obligations.iter().all(|it| count_hits(it) > 0));
        let chunk_count: u64 = obligations.iter().map(|it| it.scan.as_ref().unwrap().chunk_count()).sum();
        (chunk_count, obligations.iter().map(|it| it.positions.len() + count_hits(it)).sum::<usize>())
    });
    assert!(old.0 == new.0 && new.1 <= 270 && old.1 > 4 * new.1, "{old:?} {new:?}");
}

#[test]
fn holders_that_keep_four_fifths_are_found_within_a_day() {
    let mut rng = StdRng::seed_from_u64(2);
    for range_lengths in list_audit_shapes() {
        let count_audits = |_| {
            let mut estimate = StorageEstimate::default();
            (0..8).for_each(|_| simulate_audit(&mut estimate, &range_lengths, 100, &mut rng));
            (1..=AUDITS_PER_DAY).find(|_| {
                simulate_audit(&mut estimate, &range_lengths, 80, &mut rng);
                estimate.is_deficient()
            })
        };
        let mut audit_counts: Vec<_> = (0..1_000).map(count_audits).collect();
        audit_counts.sort_unstable();
        println!("{} ranges: median {:?}, maximum {:?}", range_lengths.len(), audit_counts[500], audit_counts[999]);
        assert!(!audit_counts.contains(&None));
    }
}

/// Finds the first of `audit_count` audits after which the long-term estimate lowers the holder's pay.
fn find_long_term_discount(
    lengths: &[u64],
    stored_percent: u64,
    audit_count: usize,
    rng: &mut StdRng,
) -> Option<usize> {
    let (mut estimate, chunk_count) = (LongTermEstimate::default(), lengths.iter().sum());
    (0..audit_count).find(|_| {
        for &length in lengths {
            estimate.record_range(length, chunk_count, draw_range_ppm(length, chunk_count, stored_percent, rng));
        }
        estimate.discount_amount(1_000) < 1_000
    })
}

#[test]
fn long_term_estimate_finds_a_missing_twentieth_and_spares_honest_holders() {
    let rng = &mut StdRng::seed_from_u64(3);
    for (lengths, year_count) in list_audit_shapes().into_iter().zip([60, 20, 1, 4]) {
        assert_eq!(find_long_term_discount(&lengths, 100, year_count * 365 * AUDITS_PER_DAY, rng), None);
        for (stored_percent, day_count) in [(90, 7), (95, 21)].repeat(20) {
            assert!(find_long_term_discount(&lengths, stored_percent, day_count * AUDITS_PER_DAY, rng).is_some());
        }
    }
}

#[test]
fn holder_that_drops_a_hundredth_loses_pay_within_a_year() {
    let audit_index = find_long_term_discount(&[2_000], 99, 365 * AUDITS_PER_DAY, &mut StdRng::seed_from_u64(4));
    assert!(audit_index.is_some());
}

#[test]
#[should_panic(expected = "known issue: a holder keeps its pay with 99.5% of its chunks")]
fn holder_that_drops_half_a_percent_loses_pay_within_ten_years() {
    let mut estimate = LongTermEstimate::default();
    (0..3_650 * AUDITS_PER_DAY).for_each(|_| estimate.record_range(2_000, 2_000, 995_000));
    assert!(estimate.discount_amount(1_000) < 1_000, "known issue: a holder keeps its pay with 99.5% of its chunks");
}

fn build_audit_parameters() -> Parameters {
    Parameters {
        volume_bytes: 1 << 20,
        audit_period_ms: 9_000,
        audits_per_scan: 1,
        retention_ms: 1_000_000,
        ..build_parameters()
    }
}

/// Runs `audit_count` periods in which `cheater_id` scans only `stored_percent` of its chunks.
fn run_partial_audits(chain: &mut TestChain, cheater_id: OperatorId, stored_percent: u64, audit_count: u64) {
    chain.offline_ids.insert(cheater_id);
    let end_ms = chain.state.ledger_time_ms() + audit_count * chain.state.parameters().audit_period_ms;
    while chain.state.ledger_time_ms() < end_ms {
        let answers = chain.state.list_obligations(&cheater_id).map(|(volume_id, obligation)| {
            // A short range needs nearly all of its chunks, so the cheater seals it again.
            let is_short = obligation.scan.as_ref().unwrap().chunk_count() < 50;
            let is_scanned = |position: u64| is_short || position * 37 % 100 < stored_percent;
            let answer = chain.holdings.build_partial_answer(volume_id, obligation, is_scanned);
            chain.sign_operator_action(cheater_id, OperatorAction::AnswerAudit(answer))
        });
        chain.run_block(answers.collect());
    }
}

/// Returns the pay and the weight of a holder of 80% of its chunks on its second day, in percent of an honest one's.
fn compare_with_honest_holder(parameters: Parameters) -> [u64; 2] {
    let mut chain = start_chain_with(parameters, 3);
    let (_, [cheater_id, honest_id, _]) = save_upload(&mut chain, (FILE_CHUNK_COUNT << 10) as usize);
    run_partial_audits(&mut chain, cheater_id, 80, AUDITS_PER_DAY as u64);
    let earlier = chain.clone();
    run_partial_audits(&mut chain, cheater_id, 80, 8);
    assert_eq!(get_operator(&chain, cheater_id).failed_audit_count, 0);
    let get_pay = |id| get_operator(&chain, id).storage_earnings - get_operator(&earlier, id).storage_earnings;
    let get_work = |id| get_weight(&chain.state, id) - chain.state.parameters().compute_founder_weight();
    assert!(get_work(honest_id) >= FILE_CHUNK_COUNT);
    [100 * get_pay(cheater_id) / get_pay(honest_id), 100 * get_work(cheater_id) / get_work(honest_id)]
}

#[test]
fn holder_of_four_fifths_loses_pay_and_weight_only_in_version_2() {
    assert_matches!(compare_with_honest_holder(build_audit_parameters().to_version1()), [95..=105, 100]);
    assert_matches!(compare_with_honest_holder(build_audit_parameters()), [45..=74, 45..=74]);
}

#[test]
fn holder_of_nine_tenths_loses_weight_in_every_audit_after_a_week() {
    let count_discounted_audits = |version| {
        let parameters = Parameters { retention_ms: 10_000_000, ..build_audit_parameters() };
        let mut chain = start_chain_with(parameters.to_version(version), 3);
        let (_, [cheater_id, honest_id, _]) = save_upload(&mut chain, (FILE_CHUNK_COUNT << 10) as usize);
        run_partial_audits(&mut chain, cheater_id, 90, 7 * AUDITS_PER_DAY as u64);
        let is_discounted = |_: &u32| {
            run_partial_audits(&mut chain, cheater_id, 90, 1);
            get_operator(&chain, cheater_id).count_work_bytes() < get_operator(&chain, honest_id).count_work_bytes()
        };
        (0..10).filter(is_discounted).count()
    };
    assert_matches!([3, 4].map(count_discounted_audits), [..10, 10]);
}

#[test]
fn unanswered_and_withdrawn_ranges_count_as_empty_and_a_late_answer_counts() {
    let mut chain = start_chain_with(Parameters { audit_period_ms: 100_000, ..build_audit_parameters() }, 3);
    let holder_id = derive_operator_id(0);
    let get_stored_ppm = |chain: &TestChain| get_operator(chain, holder_id).storage_estimate.stored_ppm;
    chain.offline_ids.insert(holder_id);
    chain.run_until(|state| state.list_obligations(&holder_id).next().is_some());

    let mut fork = chain.clone();
    let reports = (0..3).map(|volume_id| {
        let replica_root = get_replica(&chain, volume_id, holder_id).version.replica_root;
        chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root })
    });
    fork.produce_block(reports.collect());
    assert_matches!(get_stored_ppm(&fork), 875_000..=883_000);

    chain.run_until(|state| state.get_operator(&holder_id).unwrap().failed_audit_count > 0);
    assert_matches!(get_stored_ppm(&chain), 875_000..=883_000);
    chain.offline_ids.clear();
    chain.run_block(Vec::new());
    assert_matches!(get_stored_ppm(&chain), 999_000..=1_008_000);
}
