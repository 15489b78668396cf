//! Operators whose nodes report a bandwidth limit.

use zinvault_ledger::error::BatchError;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::derive_operator_id;

use crate::*;

fn build_report(bytes_per_second: Option<u64>) -> OperatorAction {
    OperatorAction::ReportRateLimit { bytes_per_second }
}

#[test]
fn limited_operator_gets_no_repair_and_no_standby_of_an_open_volume_while_others_can() {
    let [unlimited_counts, limited_counts] = [None, Some(2 << 20)].map(|limit| {
        let (mut network, operator_id) = (start_network(build_parameters(), 12, 100), derive_operator_id(1));
        network.run_action(operator_id, build_report(limit));
        let first_id = network.state().next_volume_id();
        for _ in 0..30 {
            save_file(&mut network, GIB);
        }
        let standby_volumes = network.state().list_standby_volumes(&operator_id);
        let standby_count = standby_volumes.filter(|it| it.id >= first_id && it.standbys.assignment_count <= 3).count();
        network.outcomes.clear();
        network.stop_operators(&[derive_operator_id(2)]);
        network.run_for(REPAIR_DEADLINE_MS);
        assert_eq!(network.count_degraded_volumes(), 0);
        let is_own = |it: &Outcome| matches!(it, Outcome::RepairAssigned { operator_id: id, .. } if *id == operator_id);
        (standby_count, network.count_outcomes(is_own))
    });
    assert!(unlimited_counts.0 > 0 && unlimited_counts.1 > 0, "{unlimited_counts:?}");
    assert!(limited_counts.0 == 0 && limited_counts.1 < unlimited_counts.1, "{limited_counts:?}");
}

#[test]
fn report_cannot_raise_a_rate_go_below_the_minimum_be_replayed_or_move_the_archive_limit() {
    let (mut network, operator_id) = (start_network(build_parameters(), 12, 0), derive_operator_id(1));
    let get_rate = |network: &ModelNetwork| get_operator(network, operator_id).get_sealing_rate();
    let (declared_rate, capacity) = (get_rate(&network), network.state().estimate_repair_capacity());
    let first = network.chain.sign_operator_action(operator_id, build_report(Some(0)));
    network.run_block(vec![first.clone()]);
    assert_eq!(get_rate(&network), network.state().parameters().min_sealing_rate);
    assert_eq!(network.state().estimate_repair_capacity(), capacity);
    let early = network.chain.sign_operator_action(operator_id, build_report(None));
    assert_eq!(network.state().check_batch(&early), Err(BatchError::Stale));
    network.run_for(MINUTE_MS);
    network.run_action(operator_id, build_report(Some(u64::MAX)));
    network.run_for(MINUTE_MS);
    assert_eq!((get_rate(&network), network.state().check_batch(&first)), (declared_rate, Err(BatchError::Stale)));
    assert_snapshot_restores(&network);

    let earlier = start_network(build_parameters().to_version(4), 4, 0);
    let report = earlier.chain.sign_operator_action(operator_id, build_report(Some(1 << 21)));
    assert_eq!(earlier.state().check_batch(&report), Err(BatchError::WrongVersion { version: 4 }));
}
