//! The timeouts follow the voters' reports of their link delays.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::{BatchError, BlockError};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_operator_id};
use zinvault_ledger::transition::{BlockTemplate, verify_candidate};

fn sign_report(chain: &TestChain, index: usize, link_delay_ms: u32) -> VerifiedBatch {
    chain.sign_operator_action(derive_operator_id(index), OperatorAction::ReportLinkDelay { link_delay_ms })
}

/// Records one report for each of the first operators, and returns the resulting round trip.
fn report_delays(chain: &mut TestChain, delays_ms: &[u32]) -> u64 {
    let reports = delays_ms.iter().enumerate().map(|(index, &delay_ms)| sign_report(chain, index, delay_ms)).collect();
    chain.run_block(reports);
    chain.state.pace().round_trip_ms
}

fn start_chain() -> TestChain {
    let parameters = Parameters { seal_rounds: 1, refresh_window_chunks: 4, ..Parameters::production() };
    let mut chain = TestChain::new(parameters, 10, 1);
    // Block 1 repeats the challenge of the genesis document, so records signed at the two cannot be ordered.
    chain.run_block(Vec::new());
    chain
}

#[test]
fn timeouts_follow_the_link_delay_up_to_its_bound_and_the_minimum_delay_does_not() {
    let mut chain = start_chain();
    assert_eq!(chain.state.pace().round_trip_ms, 3_000);
    for (delay_ms, expected_ms) in [(0, 375), (200, 450), (1_000, 2_250), (u32::MAX, 3_000), (100, 375)] {
        assert_eq!(report_delays(&mut chain, &[delay_ms; 10]), expected_ms);
        let pace = chain.state.pace();
        assert_eq!((pace.witness_timeout_ms, pace.min_delay_ms), (expected_ms * 4 / 3, 125));
    }
}

#[test]
fn release_and_windows_of_heights_keep_their_length_in_time_at_any_block_rate() {
    for (percent, expected_block_count) in [(100, 12), (10, 120)] {
        let mut chain = start_chain();
        report_delays(&mut chain, &[1_000; 10]);
        chain.block_round_trip_percent = percent;
        for _ in 0..100 {
            chain.mark_busy();
            chain.run_block(Vec::new());
        }
        let block_count = chain.state.pace().count_blocks(12);
        assert!(block_count.abs_diff(expected_block_count) <= expected_block_count / 4, "{block_count} blocks");

        let volume_id = chain.find_writable_volume().unwrap();
        let upload = chain.build_upload(derive_account_id(0), volume_id, &[1; 5_000]);
        chain.offline_ids.insert(chain.state.get_volume(volume_id).unwrap().holder_ids()[0]);
        chain.run_block(vec![upload]);
        let start_ms = chain.state.ledger_time_ms();
        chain.run_until(|state| state.get_volume(volume_id).is_none_or(|volume| volume.is_truncated));
        let wait_ms = chain.state.ledger_time_ms() - start_ms;
        assert!((12 * 2_250..20 * 2_250).contains(&wait_ms), "released after {wait_ms} ms");
    }
}

#[test]
fn challenge_depends_on_the_parent_and_the_ticket_but_the_proof_on_the_whole_block() {
    let chain = start_chain();
    let template = chain.run_lottery();
    let extend_chain = |template: BlockTemplate, batches| {
        let mut child = chain.clone();
        child.produce_block_from(template, batches);
        let witness = child.witness_tip(0).unwrap();
        assert_eq!(child.state.verify_witness(&witness), Ok(()));
        (child.state, witness)
    };
    let (state, witness) = extend_chain(template.clone(), Vec::new());
    let variant = BlockTemplate { timestamp_ms: template.timestamp_ms + 5_000, ..template.clone() };
    let (variant_state, variant_witness) = extend_chain(variant, vec![sign_report(&chain, 0, 1)]);
    assert_eq!(witness.compute_challenge(), variant_witness.compute_challenge());
    assert!(variant_state.verify_witness(&witness).is_err() && state.verify_witness(&variant_witness).is_err());

    let rival_id = (0..).map(derive_operator_id).find(|id| *id != template.producer_id).unwrap();
    let (_, rival_witness) = extend_chain(chain.draw_ticket(rival_id, template.parent_witness).unwrap(), Vec::new());
    assert_ne!(witness.compute_challenge(), rival_witness.compute_challenge());
}

#[test]
fn upgrade_replaces_the_default_pace_of_version_2_and_no_other() {
    let migrate = |min_delay_ms| {
        let parameters = Parameters { min_delay_ms, seal_rounds: 1, ..Parameters::production() }.to_version2();
        TestChain::new(parameters, 4, 1).state.migrate().parameters().min_delay_ms
    };
    assert_eq!([500, 900].map(migrate), [Parameters::production().min_delay_ms, 900]);
}

#[test]
fn a_minority_can_neither_rush_nor_slow_the_chain() {
    let mut chain = start_chain();
    assert_eq!(report_delays(&mut chain, &[0; 4]), 3_000);
    assert_eq!(report_delays(&mut chain, &[1_000; 10]), 2_250);
    assert_eq!(report_delays(&mut chain, &[0; 4]), 2_250);
    assert_eq!(report_delays(&mut chain, &[u32::MAX; 4]), 2_250);
}

#[test]
fn voters_are_distant_far_above_the_median_and_within_half_a_witness_timeout() {
    let mut chain = start_chain();
    report_delays(&mut chain, &[100; 10]);
    for (delays_ms, expected) in [
        ([165, 100, 100, 100], None),
        ([166, 100, 100, 100], Some((166, 100_000))),
        ([200, 250, 251, 100], Some((250, 200_000))),
        ([170, 180, 190, 200], Some((200, 400_000))),
    ] {
        report_delays(&mut chain, &delays_ms);
        assert_eq!(chain.state.find_distant_voters().map(|it| (it.link_delay_ms, it.weight_ppm)), expected);
    }
}

#[test]
fn an_old_report_cannot_be_replayed() {
    let mut chain = start_chain();
    let old_report = sign_report(&chain, 0, 2_000);
    chain.run_block(vec![old_report.clone()]);
    let withheld_report = sign_report(&chain, 0, 1_500);
    report_delays(&mut chain, &[100]);
    assert_eq!(chain.state.check_batch(&old_report), Err(BatchError::Stale));
    assert_eq!(chain.state.check_batch(&withheld_report), Err(BatchError::Stale));
}

#[test]
fn ending_the_idle_delay_with_a_private_batch_earns_nothing() {
    let mut chain = start_chain();
    let volume_id = chain.state.list_open_volumes().next().unwrap().id;
    let upload = chain.build_upload(derive_account_id(0), volume_id, &[1; 50_000]);
    chain.run_block(vec![upload]);
    chain.run_until(|state| state.is_idle());
    let template = chain.run_lottery();
    let compute_reward = |timestamp_ms| {
        let built =
            chain.build_block(BlockTemplate { timestamp_ms, ..template.clone() }, vec![sign_report(&chain, 0, 1)]);
        chain.state.producer_pool() - built.applied.state.producer_pool()
    };
    assert!(compute_reward(template.timestamp_ms) > 0);
    assert_eq!(compute_reward(template.timestamp_ms - chain.state.idle_exemption_ms()), 0);
}

#[test]
fn only_a_block_with_batches_skips_the_idle_delay() {
    let mut chain = start_chain();
    chain.run_until(|state| state.is_idle());
    let template = chain.run_lottery();
    let due_ms = template.timestamp_ms - chain.state.idle_exemption_ms();
    assert_eq!(chain.state.idle_exemption_ms(), 29_875);
    let verify = |timestamp_ms, batches| {
        let built = chain.build_block(BlockTemplate { timestamp_ms, ..template.clone() }, batches);
        verify_candidate(&chain.state, &built.block)
    };
    assert_eq!(verify(due_ms, vec![sign_report(&chain, 0, 1)]), Ok(()));
    assert!(matches!(verify(due_ms - 1, vec![sign_report(&chain, 0, 1)]), Err(BlockError::Early { .. })));
    assert!(matches!(verify(template.timestamp_ms - 1, Vec::new()), Err(BlockError::Early { .. })));
}
