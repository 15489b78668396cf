//! Replacements that report losses or stall, and copies whose audits are overdue.

use zinvault_ledger::error::BatchError;
use zinvault_ledger::records::{AuditDemand, OperatorAction};
use zinvault_ledger::state::State;

use crate::*;

/// Waits until the operator has recorded a copy, and has it report that copy as lost.
fn report_loss(network: &mut ModelNetwork, volume_id: VolumeId, operator_id: OperatorId) {
    let find_version = |volume: &Volume| Some(volume.find_replica(&operator_id)?.version);
    assert!(network.run_until(REPAIR_DEADLINE_MS, |state| {
        state.get_volume(volume_id).and_then(find_version).is_some_and(|version| version.sealed_chunk_count > 0)
    }));
    let replica_root = find_version(get_volume(network, volume_id)).unwrap().replica_root;
    network.run_action(operator_id, OperatorAction::ReportLoss { volume_id, replica_root });
}

/// Saves a file on four operators, and returns its volume, a holder and the standby.
fn start_four_operators(parameters: Parameters) -> (ModelNetwork, VolumeId, OperatorId, OperatorId) {
    let mut network = start_network(parameters, 4, 0);
    let (volume_id, [holder_id, ..]) = save_file(&mut network, GIB);
    let standby_id = get_volume(&network, volume_id).standbys.copies[0].operator_id;
    (network, volume_id, holder_id, standby_id)
}

#[test]
fn a_replacement_that_reports_two_losses_is_penalized_and_the_repair_starts_again() {
    let results = run_in_both_versions(|parameters| {
        let (mut network, volume_id, holder_id, standby_id) = start_four_operators(parameters);
        network.stop_operators(&[holder_id]);
        (0..2).for_each(|_| report_loss(&mut network, volume_id, standby_id));
        network.run_for(REPAIR_DEADLINE_MS / 2);
        let result = (network.count_degraded_volumes(), is_on_probation(&network, standby_id));
        migrate_network(&mut network);
        network.run_for(MINUTE_MS);
        assert_eq!(network.count_degraded_volumes(), 0);
        result
    });
    assert_eq!(results, [(1, false), (0, true)]);
}

#[test]
fn a_replacement_that_never_seals_cannot_keep_a_rebuilt_copy_from_counting() {
    let results = run_in_both_versions(|parameters| {
        let (mut network, volume_id, holder_id, standby_id) = start_four_operators(parameters);
        network.chain.non_sealer_ids.insert(standby_id);
        (0..2).for_each(|_| report_loss(&mut network, volume_id, holder_id));
        network.run_for(REPAIR_DEADLINE_MS / 2);
        network.count_degraded_volumes()
    });
    assert_eq!(results, [1, 0]);
}

#[test]
fn a_copy_with_an_overdue_audit_gets_no_more_and_its_holder_evades_no_penalty() {
    let [(old_count, old_ppm, _), (new_count, new_ppm, demand_result)] = run_in_both_versions(|parameters| {
        let mut network = start_network(Parameters { audit_period_ms: 10 * MINUTE_MS, ..parameters }, 3, 0);
        let (volume_id, [holder_id, checker_id, _]) = save_file(&mut network, GIB);
        network.stop_operators(&[holder_id]);
        network.run_for(4 * HOUR_MS);
        // An audit whose run wraps around has two obligations in one volume, with one deadline.
        let obligations = network.state().list_obligations(&holder_id).filter(|(id, _)| *id == volume_id);
        let audit_count = std::collections::BTreeSet::from_iter(obligations.map(|(_, it)| it.deadline_ms)).len();
        let stored_ppm = get_operator(&network, holder_id).storage_estimate.stored_ppm;
        let demand = OperatorAction::DemandAudit(AuditDemand { volume_id, holder_id, positions: Vec::new() });
        let demand_result = network.state().check_batch(&network.chain.sign_operator_action(checker_id, demand));

        network.chain.offline_ids.clear();
        network.run_for(MINUTE_MS);
        assert_eq!(network.count_degraded_volumes(), 0);
        (audit_count, stored_ppm, demand_result)
    });
    assert!(old_count >= 23 && new_count == 1, "{old_count} and {new_count} audits are open");
    assert!(new_ppm <= old_ppm, "stored_ppm is {new_ppm}, expected at most {old_ppm}");
    assert_eq!(demand_result, Err(BatchError::Stale));
}

#[test]
fn repair_that_fits_into_the_windows_is_divided_evenly() {
    let [old_count, new_count] = [4, 5].map(|version| {
        let parameters = Parameters { standby_count: 0, parity_group_size: 0, ..build_parameters() };
        let mut network = start_network(parameters.to_version(version), 100, 1_000);
        let failed_ids = Vec::from_iter((1..=10).map(zinvault_ledger::test_utils::derive_operator_id));
        network.stop_operators(&failed_ids);
        let count_repairs =
            |state: &State, id: &OperatorId| state.list_unsealed_volumes(id).filter(|it| !it.is_founding()).count();
        let count_all = |state: &State| state.list_operators().map(|it| count_repairs(state, &it.id)).sum::<usize>();
        network.chain.non_sealer_ids = network.state().list_operators().map(|operator| operator.id).collect();
        assert!(network.run_until(5 * MINUTE_MS, |state| count_all(state) > 270));
        network.state().list_operators().map(|operator| count_repairs(network.state(), &operator.id)).max().unwrap()
    });
    assert!(new_count <= 4 && old_count > new_count, "the busiest operator has {old_count} and {new_count} repairs");
}
