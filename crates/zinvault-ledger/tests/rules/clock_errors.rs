//! Removal, pay and notice periods after a block with a timestamp far in the future.

use zinvault_ledger::activation::ActivationError;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::proposal::ParameterChanges;
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;

use crate::support::*;

const RETENTION_MS: u64 = 400_000;
const ERROR_MS: u64 = 1 << 38;

fn start_chain_with_file(version: u8) -> (TestChain, VolumeId) {
    let parameters =
        Parameters { retention_ms: RETENTION_MS, audit_period_ms: 30_000, audits_per_scan: 1, ..build_parameters() };
    let mut chain = start_chain_with(parameters.to_version(version), 3);
    let (volume_id, _) = save_upload(&mut chain, 100);
    (chain, volume_id)
}

fn produce_postdated_block(chain: &mut TestChain, error_ms: u64) {
    let mut template = chain.run_lottery();
    template.timestamp_ms += error_ms;
    chain.produce_block_from(template, Vec::new());
}

/// Saves a file, and then produces a block that is `ERROR_MS` ahead.
fn save_file_before_clock_error() -> (TestChain, VolumeId) {
    let (mut chain, volume_id) = start_chain_with_file(4);
    produce_postdated_block(&mut chain, ERROR_MS);
    (chain, volume_id)
}

#[test]
fn expiry_time_never_passes_the_true_time_after_the_clocks_are_corrected() {
    let (mut chain, volume_id) = save_file_before_clock_error();
    let start_ms = chain.state.timestamp_ms();
    chain.run_until(|state| {
        // Nodes with corrected clocks advance the timestamps at three quarters of the true rate.
        let true_time_ms = start_ms - ERROR_MS + (state.timestamp_ms() - start_ms) * 4 / 3;
        assert_eq!(state.get_expiry_time_ms().saturating_sub(true_time_ms), 0, "at height {}", state.height());
        state.get_volume(volume_id).is_none()
    });
}

#[test]
fn volume_stays_for_its_term_while_the_clocks_stay_ahead() {
    let Parameters { deadline_ms, idle_delay_ms, .. } = build_parameters();
    for (version, error_ms) in [(4, ERROR_MS), (4, deadline_ms / 2), (4, idle_delay_ms), (3, ERROR_MS)] {
        let (mut chain, volume_id) = start_chain_with_file(version);
        if version == 3 {
            chain.activate_next_version();
        }
        produce_postdated_block(&mut chain, error_ms);
        let expires_at_ms = get_volume(&chain, volume_id).expires_at_ms;
        chain.run_until(|state| state.get_volume(volume_id).is_none());
        let delay_ms = (chain.state.timestamp_ms() - error_ms) as i64 - expires_at_ms as i64;
        let is_in_range = (0..RETENTION_MS as i64 / 4).contains(&delay_ms);
        assert!(is_in_range, "version {version}, error_ms {error_ms}: removed {delay_ms} ms after the term");
    }
}

#[test]
fn false_timestamp_does_not_end_the_notice_of_a_parameter_change() {
    let mut chain = start_chain_with(Parameters { notice_ms: RETENTION_MS, ..build_parameters() }, 3);
    let changes = ParameterChanges([("price_per_byte".into(), 2)].into());
    for operator_id in [0, 1, 2].map(derive_operator_id) {
        let action = AccountAction::ApproveChanges { operator_id, changes: changes.clone() };
        chain.run_block(vec![chain.sign_account_action(get_operator(&chain, operator_id).owner_id, action)]);
    }
    produce_postdated_block(&mut chain, ERROR_MS);
    run_for_intervals(&mut chain, 10);
    assert!(chain.state.proposals()[0].effective_ms > Some(chain.state.ledger_time_ms() + RETENTION_MS / 2));
}

/// Returns whether the notice of the version after `version` still runs after a block that is `ERROR_MS` ahead.
fn is_upgrade_notice_kept(version: u8) -> bool {
    let (mut chain, _) = start_chain_with_file(version);
    let not_before_ms = chain.state.timestamp_ms() + ERROR_MS / 2;
    produce_postdated_block(&mut chain, ERROR_MS);
    chain.run_until(State::is_handover);
    matches!(chain.sign_activation(not_before_ms).verify(&chain.state), Err(ActivationError::DuringNotice { .. }))
}

#[test]
fn false_timestamp_does_not_end_the_notice_of_an_upgrade_from_version_4() {
    assert!(is_upgrade_notice_kept(4));
}

#[test]
fn false_timestamp_releases_no_escrow_early() {
    let (mut chain, volume_id) = save_file_before_clock_error();
    let sum_escrows =
        |chain: &TestChain| get_volume(chain, volume_id).holders().iter().map(|holder| holder.escrow).sum::<u64>();
    let (initial_escrow, start_ms) = (sum_escrows(&chain), chain.state.ledger_time_ms());
    chain.run_until(|state| state.ledger_time_ms() > start_ms + RETENTION_MS / 4);
    let escrow = sum_escrows(&chain);
    assert!((initial_escrow * 3 / 5..initial_escrow).contains(&escrow), "{escrow} of {initial_escrow} credits remain");
}

#[test]
#[should_panic(expected = "known issue: repeated clock steps shorten a term")]
fn volume_stays_for_its_term_after_repeated_clock_steps() {
    let (mut chain, volume_id) = start_chain_with_file(4);
    // Ledger time follows the whole of a step that is this short.
    let (step_count, step_ms) = (150, chain.state.parameters().time_unit_ms / 2);
    for _ in 0..step_count {
        chain.mark_busy();
        produce_postdated_block(&mut chain, step_ms);
    }
    let expires_at_ms = get_volume(&chain, volume_id).expires_at_ms;
    chain.run_until(|state| state.get_volume(volume_id).is_none());
    let true_time_ms = chain.state.timestamp_ms() - step_count * step_ms;
    assert!(true_time_ms >= expires_at_ms, "known issue: repeated clock steps shorten a term");
}
