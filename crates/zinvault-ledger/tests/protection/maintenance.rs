//! Maintenance windows, for honest operators and for those that abuse them.

use std::collections::BTreeSet;

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::maintenance::MaintenanceError;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::{AccountAction, AuditDemand, OperatorAction};
use zinvault_ledger::test_utils::{derive_operator_id, replace_volume};
use zinvault_ledger::volume::SuspensionReason;

use crate::*;

/// Starts a network whose volumes have no standby and no parity, so that only holders and replacements have copies.
fn start_archive(operator_count: usize, volume_count: usize) -> ModelNetwork {
    let parameters = Parameters { standby_count: 0, parity_group_size: 0, ..build_parameters() };
    start_network(parameters, operator_count, volume_count)
}

fn sign_owner_action(network: &ModelNetwork, operator_id: OperatorId, action: AccountAction) -> VerifiedBatch {
    network.chain.sign_account_action(get_operator(network, operator_id).owner_id, action)
}

fn request_window(network: &mut ModelNetwork, operator_id: OperatorId, duration_ms: u64) -> Result<(), BatchError> {
    let batch = sign_owner_action(network, operator_id, AccountAction::StartMaintenance { operator_id, duration_ms });
    network.state().check_batch(&batch)?;
    network.run_block(vec![batch]);
    assert!(get_operator(network, operator_id).maintenance.is_some());
    Ok(())
}

fn is_ready(state: &State, operator_id: OperatorId) -> bool {
    state.get_operator(&operator_id).unwrap().maintenance.is_some_and(|window| window.ready_ms.is_some())
}

fn start_window(network: &mut ModelNetwork, operator_id: OperatorId, duration_ms: u64) {
    request_window(network, operator_id, duration_ms).unwrap();
    assert!(network.run_until(REPAIR_DEADLINE_MS, |state| is_ready(state, operator_id)));
}

/// Brings the operator online. Its node ends the window as soon as it owes no heartbeat.
fn restart_node(network: &mut ModelNetwork, operator_id: OperatorId) {
    network.chain.offline_ids.remove(&operator_id);
    network.run_block(Vec::new());
    network.run_action(operator_id, OperatorAction::EndMaintenance);
    assert!(get_operator(network, operator_id).maintenance.is_none());
}

fn list_held_ids(network: &ModelNetwork, operator_id: OperatorId) -> BTreeSet<VolumeId> {
    let volumes = network.state().list_operator_volumes(&operator_id).filter(|it| it.saved_prefix.deal_count > 0);
    volumes.filter(|volume| volume.holder_ids().contains(&operator_id)).map(|volume| volume.id).collect()
}

fn count_assigned_repairs(network: &ModelNetwork) -> usize {
    network.count_outcomes(|outcome| matches!(outcome, Outcome::RepairAssigned { .. }))
}

fn count_passed_audits(network: &ModelNetwork, expected_id: OperatorId) -> usize {
    network.count_outcomes(|it| matches!(it, Outcome::AuditPassed { operator_id, .. } if *operator_id == expected_id))
}

fn sign_demand(network: &ModelNetwork, volume_id: VolumeId, holder_id: OperatorId) -> VerifiedBatch {
    let sender_id = get_volume(network, volume_id).holder_ids().into_iter().find(|id| *id != holder_id).unwrap();
    let demand = AuditDemand { volume_id, holder_id, positions: Vec::new() };
    network.chain.sign_operator_action(sender_id, OperatorAction::DemandAudit(demand))
}

/// Starts a window of two hours, stops the node, and runs until every volume has three live copies again.
fn leave_for_two_hours(network: &mut ModelNetwork, operator_id: OperatorId) {
    start_window(network, operator_id, 2 * HOUR_MS);
    network.stop_operators(&[operator_id]);
    network.run_for(REPAIR_DEADLINE_MS - MINUTE_MS);
    assert_eq!((network.count_degraded_volumes(), network.state().count_short_volumes()), (0, 0));
}

#[test]
fn operator_keeps_its_copies_and_their_pay_after_two_hours_and_pays_its_substitutes() {
    let (mut network, operator_id) = (start_network(build_parameters(), 12, 40), derive_operator_id(1));
    for _ in 0..12 {
        save_file(&mut network, GIB);
    }
    let mut without_window = network.clone();
    let (held_ids, before) = (list_held_ids(&network, operator_id), get_operator(&network, operator_id).clone());
    let get_limit = |network: &ModelNetwork| network.state().estimate_repair_capacity().unwrap().max_stored_bytes;
    let max_stored_bytes = get_limit(&network);
    leave_for_two_hours(&mut network, operator_id);
    assert_snapshot_restores(&network);
    for volume in held_ids.iter().map(|&volume_id| get_volume(&network, volume_id)) {
        let copy_ids = BTreeSet::from_iter(volume.list_file_copy_ids(0..1));
        assert!(copy_ids.len() == 3 && !copy_ids.contains(&operator_id));
        assert!(volume.list_auditable_copies(0..1).iter().all(|(id, _)| copy_ids.contains(id)));
    }
    network.run_for(2 * HOUR_MS - REPAIR_DEADLINE_MS);
    assert!(network.state().list_busy_volumes().all(|volume| !held_ids.contains(&volume.id)));
    assert_eq!(get_limit(&network), max_stored_bytes);

    network.outcomes.clear();
    let held_ids = list_held_ids(&network, operator_id).intersection(&held_ids).copied().collect::<BTreeSet<_>>();
    restart_node(&mut network, operator_id);
    network.run_for(MINUTE_MS);
    let after = get_operator(&network, operator_id).clone();
    assert!(after.usage.sealed_bytes >= before.usage.sealed_bytes && count_passed_audits(&network, operator_id) > 10);
    for volume in held_ids.iter().map(|&volume_id| get_volume(&network, volume_id)) {
        assert!(volume.holder_ids().contains(&operator_id) && volume.repairers().is_empty());
        assert_eq!(volume.count_good_copies(), 3);
    }
    assert_eq!((after.failed_audit_count, after.probation_end_ms, after.disruption_refill_ms), (0, 0, 0));

    // The substitutes get a day of the copies' pay, which is twelve times the pay for the window.
    let (fees, pay) = (before.bond - after.bond, after.storage_earnings - before.storage_earnings);
    assert!(pay > 0 && (6 * pay..13 * pay).contains(&fees), "fees are {fees}, and the pay is {pay}");
    assert_eq!(after.monthly_earnings.iter().map(|month| month.fees).sum::<u64>(), fees);
    assert_eq!(after.monthly_earnings.iter().map(|month| month.storage).sum::<u64>(), after.storage_earnings);
    assert_eq!(after.monthly_earnings.iter().map(|month| month.blocks).sum::<u64>(), after.block_earnings);

    without_window.stop_operators(&[operator_id]);
    without_window.run_for(REPAIR_DEADLINE_MS);
    assert!(list_held_ids(&without_window, operator_id).is_empty());
}

#[test]
fn restart_of_every_node_in_turn_seals_nothing_again() {
    let [unannounced_count, announced_count] = [false, true].map(|is_announced| {
        let mut network = start_archive(10, 300);
        for operator_id in (0..10).map(derive_operator_id) {
            save_file(&mut network, GIB / 8);
            if is_announced {
                start_window(&mut network, operator_id, 10 * MINUTE_MS);
                assert!(network.state().list_open_volumes().all(|it| it.find_recorded_version(&operator_id).is_none()));
            }
            network.stop_operators(&[operator_id]);
            save_file_beside(&mut network, operator_id);
            network.run_for(190_000);
            restart_node(&mut network, operator_id);
        }
        count_assigned_repairs(&network)
    });
    assert!(unannounced_count > 100 && announced_count == 0, "{unannounced_count} and {announced_count} repairs");
}

/// Saves a file if the stopped operator has announced its absence. Otherwise its volumes would stall.
fn save_file_beside(network: &mut ModelNetwork, operator_id: OperatorId) {
    if get_operator(network, operator_id).maintenance.is_some() {
        save_file(network, GIB / 8);
    }
}

#[test]
fn handover_closes_the_open_volumes_of_a_holder_or_standby_and_waits_for_their_deals() {
    for is_standby in [false, true] {
        let mut network = start_network(build_parameters(), 12, 0);
        let volume_id = network.upload_file(GIB / 8).unwrap();
        let volume = get_volume(&network, volume_id).clone();
        let operator_id = if is_standby { volume.standbys.copies[0].operator_id } else { volume.holder_ids()[0] };
        network.block_interval_ms = 500;
        network.chain.non_sealer_ids.extend(volume.holder_ids());
        request_window(&mut network, operator_id, HOUR_MS).unwrap();
        assert!(!network.run_until(8_000, |state| is_ready(state, operator_id)));
        assert!(!get_volume(&network, volume_id).is_open() && get_volume(&network, volume_id).has_waiting_receipts());
        network.chain.non_sealer_ids.clear();
        assert!(network.run_until(MINUTE_MS, |state| is_ready(state, operator_id)));
        assert_eq!(get_volume(&network, volume_id).saved_prefix.deal_count, 1);
        assert_eq!(network.count_outcomes(|outcome| matches!(outcome, Outcome::StandbyChanged { .. })), 0);
    }
}

#[test]
fn overlapping_windows_stay_within_two_percent_and_leave_every_volume_two_live_copies() {
    let mut network = start_archive(200, 3_000);
    let first_id = derive_operator_id(0);
    // Co-holders of one volume come first, so that all its holders ask.
    let shared = network.state().list_operator_volumes(&first_id).find(|it| !it.is_founding() && !it.is_open());
    let applicant_ids = shared.unwrap().holder_ids().into_iter().chain((1..200).map(derive_operator_id));
    let mut absent_ids = Vec::new();
    for operator_id in applicant_ids {
        match request_window(&mut network, operator_id, HOUR_MS) {
            Ok(()) => absent_ids.push(operator_id),
            Err(BatchError::Maintenance(MaintenanceError::WeightLimit { .. } | MaintenanceError::AlreadyStarted)) => {
                continue;
            }
            Err(error) => panic!("{error}"),
        }
        let voters = network.state().voters();
        let absent_weight: u64 = absent_ids.iter().map(|id| voters.find_voter(id).unwrap().1.weight).sum();
        assert!(50 * absent_weight <= voters.compute_total_weight());
        assert!(network.run_until(REPAIR_DEADLINE_MS, |state| is_ready(state, operator_id)));
        network.stop_operators(&[operator_id]);
        for volume in network.state().list_volumes().filter(|it| !it.is_founding() && it.prefix.deal_count > 0) {
            let complete = volume.replicas.iter().filter(|it| it.attested_chunk_count() == volume.prefix.chunk_count);
            assert!(complete.filter(|it| !absent_ids.contains(&it.operator_id)).count() >= 2, "volume {}", volume.id);
        }
    }
    assert!(absent_ids.len() >= 3);
    network.run_for(REPAIR_DEADLINE_MS - MINUTE_MS);
    assert_eq!(network.count_degraded_volumes(), 0);
    absent_ids.iter().for_each(|&operator_id| restart_node(&mut network, operator_id));
    network.run_for(2 * MINUTE_MS);
    assert_eq!(network.state().list_busy_volumes().count(), 0);
}

#[test]
fn small_network_admits_one_operator_at_a_time_and_keeps_its_quorum() {
    let get_error =
        |network: &mut ModelNetwork, index| match request_window(network, derive_operator_id(index), HOUR_MS) {
            Err(BatchError::Maintenance(error)) => error,
            result => panic!("the result is {result:?}"),
        };
    assert!(matches!(get_error(&mut start_archive(3, 0), 0), MaintenanceError::NoQuorum { .. }));
    let mut network = start_archive(8, 100);
    start_window(&mut network, derive_operator_id(0), HOUR_MS);
    assert!(matches!(get_error(&mut network, 1), MaintenanceError::WeightLimit { .. }));
    restart_node(&mut network, derive_operator_id(0));

    network.stop_operators(&[derive_operator_id(2)]);
    assert_eq!(get_error(&mut network, 2), MaintenanceError::OperatorSilent);
    network.run_for(MINUTE_MS);
    assert!(matches!(get_error(&mut network, 1), MaintenanceError::RepairRunning { .. }));
    network.run_for(REPAIR_DEADLINE_MS);
    assert_eq!(get_error(&mut network, 2), MaintenanceError::OperatorSilent);
    start_window(&mut network, derive_operator_id(1), HOUR_MS);
}

#[test]
fn failure_of_others_during_a_window_is_repaired_in_time_and_leaves_the_absent_operator_its_copies() {
    let (mut network, operator_id) = (start_archive(50, 1_000), derive_operator_id(0));
    let (failed_ids, held_ids) = ([1, 2, 3, 4].map(derive_operator_id), list_held_ids(&network, operator_id));
    start_window(&mut network, operator_id, HOUR_MS);
    network.stop_operators(&[[operator_id].as_slice(), &failed_ids].concat());
    let is_lost = |volume: &&Volume| volume.holder_ids().iter().all(|id| network.chain.offline_ids.contains(id));
    let lost_count = network.state().list_volumes().filter(|it| !it.is_founding()).filter(is_lost).count();
    network.run_for(REPAIR_DEADLINE_MS - MINUTE_MS);
    assert!(network.count_degraded_volumes() <= lost_count);
    restart_node(&mut network, operator_id);
    network.run_for(5 * MINUTE_MS);
    assert!(list_held_ids(&network, operator_id).is_superset(&held_ids));
}

#[test]
fn operator_that_misses_its_window_or_exits_loses_its_copies_and_their_pay() {
    for is_exiting in [false, true] {
        let (mut network, operator_id) = (start_archive(12, 40), derive_operator_id(1));
        leave_for_two_hours(&mut network, operator_id);
        let end = sign_owner_action(&network, operator_id, AccountAction::EndMaintenance { operator_id });
        assert_eq!(network.state().check_batch(&end), Err(BatchError::Stale));
        let storage_earnings = get_operator(&network, operator_id).storage_earnings;
        match is_exiting {
            true => network.run_block(vec![sign_owner_action(
                &network,
                operator_id,
                AccountAction::ExitOperator { operator_id },
            )]),
            false => network.run_for(2 * HOUR_MS - REPAIR_DEADLINE_MS + 4 * MINUTE_MS),
        }
        assert!(list_held_ids(&network, operator_id).is_empty() && network.count_degraded_volumes() == 0);
        assert_eq!(get_operator(&network, operator_id).storage_earnings, storage_earnings);
    }
}

#[test]
fn returning_copy_counts_only_after_its_audit_and_a_deleted_one_is_replaced() {
    let (mut network, operator_id) = (start_archive(12, 40), derive_operator_id(1));
    let held_ids = list_held_ids(&network, operator_id);
    leave_for_two_hours(&mut network, operator_id);
    // The operator sends its heartbeat, reports one loss, and answers no audit.
    network.run_action(operator_id, OperatorAction::Resume);
    for volume in held_ids.iter().map(|&volume_id| get_volume(&network, volume_id)) {
        let copy = volume.find_replica(&operator_id).unwrap();
        assert!(
            copy.is_in_maintenance() && copy.obligations[0].scan.is_some() && volume.list_substitutes().count() == 1
        );
    }
    let volume_id = *held_ids.last().unwrap();
    let replica_root = get_volume(&network, volume_id).find_replica(&operator_id).unwrap().version.replica_root;
    network.run_action(operator_id, OperatorAction::ReportLoss { volume_id, replica_root });
    assert_eq!(list_held_ids(&network, operator_id).len(), held_ids.len() - 1);
    let storage_earnings = get_operator(&network, operator_id).storage_earnings;
    for _ in 0..REPAIR_DEADLINE_MS / network.block_interval_ms {
        network.run_action(operator_id, OperatorAction::Resume);
        assert_eq!(network.count_degraded_volumes(), 0);
    }
    let operator = get_operator(&network, operator_id);
    assert!(list_held_ids(&network, operator_id).is_empty() && operator.storage_earnings == storage_earnings);
    assert!(operator.failed_audit_count as usize >= held_ids.len() - 1);
}

#[test]
fn window_excuses_no_earlier_demand_and_hides_no_missing_copy() {
    let (mut network, operator_id) = (start_archive(12, 40), derive_operator_id(1));
    let [earlier_id, later_id] = [1, 2].map(|index| *list_held_ids(&network, operator_id).iter().nth(index).unwrap());
    // The operator answers heartbeats, and nothing else.
    network.chain.offline_ids.insert(operator_id);
    network.run_block(vec![sign_demand(&network, earlier_id, operator_id)]);
    request_window(&mut network, operator_id, 2 * HOUR_MS).unwrap();
    network.run_block(vec![sign_demand(&network, later_id, operator_id)]);
    assert!(!network.run_until(2 * MINUTE_MS, |state| is_ready(state, operator_id)));
    network.run_for(6 * MINUTE_MS);
    assert!(!list_held_ids(&network, operator_id).contains(&earlier_id) && is_on_probation(&network, operator_id));
    let copy_ids = Vec::from_iter(get_volume(&network, later_id).list_file_copy_ids(0..1));
    assert!(copy_ids.len() == 3 && !copy_ids.contains(&operator_id));

    // The later demand may be an attack on an honest operator, whose late answer therefore keeps the copy.
    restart_node(&mut network, operator_id);
    network.run_for(MINUTE_MS);
    assert!(list_held_ids(&network, operator_id).contains(&later_id));
    assert_eq!(get_volume(&network, later_id).count_good_copies(), 3);
}

#[test]
fn window_does_not_hide_a_fault_of_the_copy() {
    let (mut network, operator_id) = (start_archive(12, 40), derive_operator_id(1));
    let mut volume = get_volume(&network, *list_held_ids(&network, operator_id).last().unwrap()).clone();
    let (volume_id, copy) = (volume.id, volume.replicas.iter_mut().find(|it| it.operator_id == operator_id).unwrap());
    copy.fault = Some(SuspensionReason::BadChunk);
    replace_volume(&mut network.chain.state, volume);
    leave_for_two_hours(&mut network, operator_id);
    assert!(!list_held_ids(&network, operator_id).contains(&volume_id));
}

#[test]
fn repeated_windows_postpone_few_audits_close_few_volumes_and_take_a_fiftieth_of_the_time() {
    const TOTAL_MS: u64 = 60 * HOUR_MS;

    for (duration_ms, max_window_count) in [(MINUTE_MS, 8), (2 * HOUR_MS, 2)] {
        let (mut network, operator_id) = (start_archive(8, 8), derive_operator_id(1));
        network.block_interval_ms = 18_000;
        let (end_ms, mut window_count, mut absent_ms) = (network.state().ledger_time_ms() + TOTAL_MS, 0, 0);
        while network.state().ledger_time_ms() < end_ms {
            window_count += u64::from(request_window(&mut network, operator_id, duration_ms).is_ok());
            absent_ms += u64::from(get_operator(&network, operator_id).maintenance.is_some()) * 4 * MINUTE_MS;
            network.run_for(4 * MINUTE_MS);
        }
        assert!(window_count <= max_window_count && absent_ms <= 3 * HOUR_MS + TOTAL_MS / 50, "{window_count} windows");
        assert!(count_passed_audits(&network, operator_id) as u64 >= TOTAL_MS / HOUR_MS - 5);
    }
}

#[test]
fn window_draws_no_new_holder_and_costs_the_closed_volumes() {
    let (mut network, operator_id) = (start_archive(12, 40), derive_operator_id(1));
    let list_holders = |network: &ModelNetwork| {
        Vec::from_iter(network.state().list_volumes().filter(|it| it.prefix.deal_count > 0).map(Volume::holder_ids))
    };
    let list_positions = |state: &State| Vec::from_iter(state.list_operators().map(|it| it.queue_position));
    let (holder_ids, position) = (list_holders(&network), get_operator(&network, operator_id).queue_position);
    assert!(get_operator(&network, operator_id).usage.open_volume_count > 0);
    start_window(&mut network, operator_id, HOUR_MS);
    assert!(get_operator(&network, operator_id).queue_position > position);
    let positions = list_positions(network.state());
    network.stop_operators(&[operator_id]);
    network.run_for(REPAIR_DEADLINE_MS);
    restart_node(&mut network, operator_id);
    network.run_for(MINUTE_MS);
    assert!(list_holders(&network) == holder_ids);
    // A position has 32 fractional bits, and each cancelled copy may leave a rounding error of one.
    assert!(list_positions(network.state()).iter().zip(positions).all(|(new, old)| new.abs_diff(old) <= 16));
}

#[test]
fn only_the_owner_starts_a_window_and_an_old_record_ends_no_later_one() {
    let (mut network, operator_id) = (start_archive(8, 0), derive_operator_id(1));
    let start = AccountAction::StartMaintenance { operator_id, duration_ms: HOUR_MS };
    let foreign = sign_owner_action(&network, derive_operator_id(2), start);
    assert!(matches!(network.state().check_batch(&foreign), Err(BatchError::NotOwner { .. })));
    for duration_ms in [0, 2 * HOUR_MS + 1, u64::MAX] {
        let result = request_window(&mut network, operator_id, duration_ms);
        assert!(matches!(result, Err(BatchError::Maintenance(MaintenanceError::WrongDuration { .. }))));
    }
    let old_end = network.chain.sign_operator_action(operator_id, OperatorAction::EndMaintenance);
    start_window(&mut network, operator_id, HOUR_MS);
    assert_eq!(network.state().check_batch(&old_end), Err(BatchError::Stale));
    network.run_block(vec![sign_owner_action(&network, operator_id, AccountAction::EndMaintenance { operator_id })]);
    assert!(get_operator(&network, operator_id).is_assignable());
}

#[test]
fn version4_has_no_window_and_one_can_start_during_its_repairs_after_the_upgrade() {
    let parameters = Parameters { standby_count: 0, parity_group_size: 0, ..build_parameters() }.to_version(4);
    let (mut network, operator_id) = (start_network(parameters, 40, 200), derive_operator_id(1));
    let result = request_window(&mut network, operator_id, HOUR_MS);
    assert_eq!(result, Err(BatchError::WrongVersion { version: 4 }));
    assert!(network.state().list_operators().all(|operator| operator.monthly_earnings.is_empty()));
    network.stop_operators(&[derive_operator_id(2)]);
    network.run_for(210_000);
    migrate_network(&mut network);
    let held_ids = list_held_ids(&network, operator_id);
    leave_for_two_hours(&mut network, operator_id);
    restart_node(&mut network, operator_id);
    assert!(list_held_ids(&network, operator_id).is_superset(&held_ids));
}
