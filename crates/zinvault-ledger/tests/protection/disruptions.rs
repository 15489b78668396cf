//! Operators that raise false alarms of a failure, by late heartbeats or by reports of a full disk.

use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::derive_operator_id;

use crate::*;

/// Starts 30 operators with 200 copies each, so that the silence of two is a mass failure.
fn start_large_archive(parameters: Parameters) -> ModelNetwork {
    start_network(Parameters { standby_count: 0, ..parameters }, 30, 2_000)
}

fn count_assigned_repairs(network: &ModelNetwork) -> usize {
    network.count_outcomes(|outcome| matches!(outcome, Outcome::RepairAssigned { .. }))
}

/// Requests the heartbeats of `operator_ids`, which answer after `delay_ms`.
fn answer_late(network: &mut ModelNetwork, operator_ids: &[OperatorId], delay_ms: u64) {
    network.manual_heartbeat_ids = operator_ids.to_vec();
    network.run_block(network.sign_heartbeat_requests(operator_ids));
    network.run_for(delay_ms - network.block_interval_ms);
    network.manual_heartbeat_ids.clear();
    network.run_block(Vec::new());
}

/// Two halves of `member_ids` answer after 180 s, in turns, so that one of them is always late.
fn alternate_late_answers(network: &mut ModelNetwork, member_ids: &[OperatorId], cycle_count: usize) {
    network.manual_heartbeat_ids = member_ids.to_vec();
    for block_index in 0..19 * cycle_count {
        let mut batches = Vec::new();
        for (half, offset) in member_ids.chunks(member_ids.len() / 2).zip([0, 10]) {
            let sign_answer = |id: &OperatorId| network.chain.sign_operator_action(*id, OperatorAction::Resume);
            match (block_index + offset) % 19 {
                0 => batches.extend(network.sign_heartbeat_requests(half)),
                18 => batches.extend(half.iter().map(sign_answer)),
                _ => {}
            }
        }
        network.run_block(batches);
    }
}

#[test]
fn a_coalition_that_always_answers_late_soon_starts_no_repair_stops_no_group_and_is_penalized() {
    let member_ids = [1, 2, 3, 4].map(derive_operator_id);
    let results = run_in_both_versions(|parameters| {
        let mut network = start_large_archive(parameters);
        alternate_late_answers(&mut network, &member_ids, 4);
        network.outcomes.clear();
        let bond = get_operator(&network, member_ids[3]).bond;
        alternate_late_answers(&mut network, &member_ids, 3);
        let has_paid = get_operator(&network, member_ids[3]).bond + network.state().parameters().demand_deposit < bond;
        let has_new_parity = network.count_outcomes(|outcome| matches!(outcome, Outcome::ParityStarted { .. })) > 0;
        let is_penalized = has_paid && member_ids.iter().all(|id| is_on_probation(&network, *id));
        (count_assigned_repairs(&network) > 0, has_new_parity, is_penalized)
    });
    assert_eq!(results, [(true, false, false), (false, true, true)]);
}

#[test]
fn two_long_outages_cost_nothing_and_the_final_failure_still_gets_early_repair() {
    let mut network = start_large_archive(build_parameters());
    let operator_ids = [1, 2, 3].map(derive_operator_id);
    let bond = get_operator(&network, operator_ids[0]).bond;
    (0..2).for_each(|_| answer_late(&mut network, &operator_ids, 180_000));
    assert!(!is_on_probation(&network, operator_ids[0]) && get_operator(&network, operator_ids[0]).bond == bond);
    network.outcomes.clear();
    network.stop_operators(&operator_ids);
    network.run_for(MINUTE_MS);
    assert!(count_assigned_repairs(&network) > 200);
}

#[test]
fn requests_of_others_and_lone_reboots_never_use_up_the_budget() {
    let mut network = start_network(build_parameters(), 30, 60);
    let operator_id = derive_operator_id(1);
    (0..10).for_each(|_| answer_late(&mut network, &[operator_id], 120_000));
    assert_eq!((count_assigned_repairs(&network), get_operator(&network, operator_id).disruption_refill_ms), (0, 0));
}

#[test]
fn an_operator_that_keeps_returning_within_the_grace_period_loses_its_copies() {
    let results = run_in_both_versions(|parameters| {
        let mut network = start_network(parameters, 12, 0);
        let (volume_id, [operator_id, ..]) = save_file(&mut network, GIB);
        [3, 1].map(|suspension_count| {
            (0..suspension_count).for_each(|_| answer_late(&mut network, &[operator_id], 260_000));
            get_volume(&network, volume_id).holder_ids().contains(&operator_id)
        })
    });
    assert_eq!(results, [[true, true], [true, false]]);
}

#[test]
fn toggling_a_full_disk_closes_few_volumes_and_costs_bond() {
    for operator_count in [3, 12] {
        let [(old_count, old_cost), (new_count, new_cost)] = run_in_both_versions(|parameters| {
            let mut network = start_network(parameters, operator_count, 0);
            network.block_interval_ms = 1_000;
            let operator = get_operator(&network, derive_operator_id(1)).clone();
            for _ in 0..300 {
                let is_full = get_operator(&network, operator.id).is_disk_full;
                network.run_action(operator.id, OperatorAction::SetDiskFull(!is_full));
            }
            let closed_count = network.count_outcomes(|outcome| matches!(outcome, Outcome::VolumeClosed { .. }));
            network.run_for(network.state().parameters().deadline_ms);
            network.run_action(operator.id, OperatorAction::SetDiskFull(false));
            assert!(!get_operator(&network, operator.id).is_disk_full);
            (closed_count, operator.bond - get_operator(&network, operator.id).bond)
        });
        println!("{operator_count} operators: {old_count} and {new_count} volumes closed");
        assert!(old_count > 100 && old_cost == 0 && new_count <= 30 && new_cost > 0);
    }
}
