//! Removal and pay after a block with a timestamp far in the future.

use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::*;

use crate::support::*;

const RETENTION_MS: u64 = 400_000;
const ERROR_MS: u64 = 1 << 38;

/// Saves a file, and then produces a block that is `ERROR_MS` ahead.
fn save_file_before_clock_error() -> (TestChain, VolumeId) {
    let parameters =
        Parameters { retention_ms: RETENTION_MS, audit_period_ms: 30_000, audits_per_scan: 1, ..build_parameters() };
    let mut chain = start_chain_with(parameters, 3);
    let (volume_id, _) = save_upload(&mut chain, 100);
    let mut template = chain.run_lottery();
    template.timestamp_ms += ERROR_MS;
    chain.produce_block_from(template, Vec::new());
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
#[should_panic(expected = "known issue: clocks that stay ahead shorten a term")]
fn volume_stays_for_its_term_while_the_clocks_stay_ahead() {
    let (mut chain, volume_id) = save_file_before_clock_error();
    let expires_at_ms = get_volume(&chain, volume_id).expires_at_ms;
    chain.run_until(|state| state.get_volume(volume_id).is_none());
    let true_time_ms = chain.state.timestamp_ms() - ERROR_MS;
    assert!(true_time_ms >= expires_at_ms, "known issue: clocks that stay ahead shorten a term");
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
