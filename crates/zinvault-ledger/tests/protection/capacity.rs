//! Networks that run out of space: repair goes first, then parity.

use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::{AccountAction, OperatorAction};
use zinvault_ledger::test_utils::derive_operator_id;

use crate::*;

/// Starts twelve operators with room for `capacity_gib` volumes each.
fn start_small_operators(parameters: Parameters, capacity_gib: u64, volume_count: usize) -> ModelNetwork {
    let mut genesis = build_genesis(parameters, 12, 1);
    genesis.founders.iter_mut().for_each(|founder| founder.profile.capacity_bytes = capacity_gib * GIB);
    ModelNetwork::new(genesis, volume_count)
}

/// Returns a network whose copies took 70% of the capacity when it left version 1.
fn upgrade_large_archive() -> ModelNetwork {
    let mut network = start_small_operators(build_parameters().to_version1(), 200, 560);
    network.run_for(MINUTE_MS);
    migrate_network(&mut network);
    network
}

fn count_degraded_after_failure(network: &mut ModelNetwork) -> usize {
    network.stop_operators(&[derive_operator_id(3)]);
    network.run_for(REPAIR_DEADLINE_MS);
    network.count_degraded_volumes()
}

#[track_caller]
fn assert_parity_completes(network: &mut ModelNetwork) {
    let is_done = network.run_until(6 * HOUR_MS, |state| {
        let counts = state.count_volumes_by_protection();
        counts.none == 0 && counts.standbys < 4
    });
    assert!(is_done, "{:?}", network.state().count_volumes_by_protection());
}

#[test]
fn standbys_that_took_all_space_give_it_to_repair_and_then_to_parity() {
    let mut network = upgrade_large_archive();
    // Groups start once in a tick, and standbys take the room in the blocks between.
    let block_interval_ms = std::mem::replace(&mut network.block_interval_ms, 1_000);
    network.run_for(20 * MINUTE_MS);
    let counts = network.state().count_volumes_by_protection();
    assert!(network.state().forming_groups().is_empty() && counts.parity < 280, "{counts:?}");
    network.block_interval_ms = block_interval_ms;
    assert!(count_degraded_after_failure(&mut network) > 0);

    migrate_network(&mut network);
    network.run_for(REPAIR_DEADLINE_MS / 2);
    assert_eq!(network.count_degraded_volumes(), 0);
    assert_parity_completes(&mut network);
}

#[test]
fn standbys_of_an_upgraded_archive_leave_room_for_repair_and_parity() {
    let mut network = upgrade_large_archive();
    migrate_network(&mut network);
    network.run_for(HOUR_MS / 4);
    assert_eq!(count_degraded_after_failure(&mut network.clone()), 0);
    assert_parity_completes(&mut network);
}

#[test]
fn uploads_are_refused_before_they_take_the_room_for_a_repair() {
    let [old_count, new_count] = run_in_both_versions(|parameters| {
        let mut network = start_small_operators(parameters, 40, 0);
        for _ in 0..12 {
            while network.upload_file(GIB).is_some() {}
            network.run_for(10 * MINUTE_MS);
        }
        count_degraded_after_failure(&mut network)
    });
    assert!(old_count > 0 && new_count == 0, "{old_count} and {new_count} volumes are degraded");
}

#[test]
fn a_declared_lack_of_space_evicts_no_standby_while_nothing_needs_the_room() {
    let mut network = start_network(build_parameters(), 12, 0);
    let (volume_id, _) = save_file(&mut network, GIB);
    let standbys = &get_volume(&network, volume_id).standbys.copies;
    let (operator, full_id) = (get_operator(&network, standbys[0].operator_id).clone(), standbys[1].operator_id);
    let profile = OperatorProfile { capacity_bytes: GIB, ..operator.profile };
    let action = AccountAction::UpdateOperator { operator_id: operator.id, profile };
    network.run_block(vec![network.chain.sign_account_action(operator.owner_id, action)]);
    network.run_action(full_id, OperatorAction::SetDiskFull(true));
    network.run_for(HOUR_MS);
    assert_eq!(network.count_outcomes(|outcome| matches!(outcome, Outcome::StandbyEnded { .. })), 0);
}

#[test]
fn later_uploads_leave_the_room_for_the_repair_of_a_large_file() {
    let mut network = start_small_operators(Parameters { standby_count: 0, ..build_parameters() }, 40, 0);
    network.run_for(MINUTE_MS);
    let volume_id = network.upload_file(12 * GIB).unwrap();
    for _ in 0..12 {
        network.run_for(10 * MINUTE_MS);
        while network.upload_file(GIB).is_some() {}
    }
    let [holder_id, ..] = get_volume(&network, volume_id).holder_ids();
    network.stop_operators(&[holder_id]);
    network.run_for(REPAIR_DEADLINE_MS);
    assert!(!get_volume(&network, volume_id).holder_ids().contains(&holder_id));
    assert_eq!(network.count_degraded_volumes(), 0);
}
