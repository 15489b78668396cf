//! Suspension, grace, replacement and the lapse of founder weight.

use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::volume::{ReplicaStatus, SuspensionReason};

use crate::support::*;

/// Takes `failed_ids` offline, and has a co-holder demand an audit of each one's copy.
fn fail_holders(chain: &mut TestChain, volume_id: VolumeId, failed_ids: &[OperatorId]) {
    chain.offline_ids.extend(failed_ids);
    let demander_id = (0..).map(derive_operator_id).find(|id| !failed_ids.contains(id)).unwrap();
    chain.run_block(failed_ids.iter().map(|&id| sign_demand(chain, demander_id, volume_id, id)).collect());
}

fn run_until_suspended(chain: &mut TestChain, operator_id: OperatorId) {
    chain.run_until(|state| state.get_operator(&operator_id).unwrap().is_suspended);
}

#[test]
fn two_dead_founders_are_replaced_and_lose_their_weight_within_the_deadline() {
    let mut chain = start_chain_with(build_parameters(), 10);
    let (volume_id, [first_id, second_id, _]) = save_upload(&mut chain, 3_000);
    let (dead_ids, failure_ms) = ([first_id, second_id], chain.state.timestamp_ms());
    chain.offline_ids.extend(dead_ids);
    // A copy is spot-checked once in six intervals.
    run_for_intervals(&mut chain, 6);
    fail_holders(&mut chain, volume_id, &dead_ids);
    run_until_suspended(&mut chain, first_id);
    assert!(get_weight(&chain.state, first_id) >= chain.state.parameters().compute_founder_weight());

    chain.run_until(|state| !has_copies(state, first_id) && !has_copies(state, second_id));
    let repair_ms = chain.state.timestamp_ms() - failure_ms;
    assert!(chain.state.list_volumes().all(|volume| volume.count_good_copies() == 3));
    chain.run_until(|state| dead_ids.map(|id| get_weight(state, id)) == [0, 0]);
    let lapse_ms = chain.state.timestamp_ms() - failure_ms;
    println!("repair_ms {repair_ms}, lapse_ms {lapse_ms}");
    assert!(repair_ms < 42_000 && lapse_ms < 80_000);
}

#[test]
fn reboot_of_twelve_intervals_and_six_of_catch_up_costs_nothing() {
    let mut chain = start_chain();
    save_upload(&mut chain, 100);
    let (volume_id, [holder_id, ..]) = record_upload(&mut chain, 3_000);
    fail_holders(&mut chain, volume_id, &[holder_id]);
    let mut blocks = run_for_intervals(&mut chain, 17);
    chain.offline_ids.clear();
    blocks.extend(chain.run_until(State::is_idle));
    let is_penalty =
        |outcome: &&Outcome| matches!(outcome, Outcome::AuditFailed { .. } | Outcome::CopySuspended { .. });
    assert_eq!(list_outcomes(&blocks).find(is_penalty), None);
}

#[test]
fn holder_that_returns_within_the_grace_period_keeps_its_copy() {
    let mut chain = start_chain();
    let (volume_id, holder_ids @ [holder_id, ..]) = save_upload(&mut chain, 3_000);
    let escrow = get_replica(&chain, volume_id, holder_id).escrow;
    fail_holders(&mut chain, volume_id, &[holder_id]);
    run_until_suspended(&mut chain, holder_id);
    assert!(chain.state.list_open_volumes().all(|volume| volume.find_replica(&holder_id).is_none()));
    run_for_intervals(&mut chain, 4);
    assert_eq!(get_volume(&chain, volume_id).repairers()[0].version.sealed_chunk_count, 3);

    chain.produce_block(vec![chain.sign_operator_action(holder_id, OperatorAction::Resume)]);
    let status = get_replica(&chain, volume_id, holder_id).status;
    assert_matches!(status, ReplicaStatus::Suspended { reason: SuspensionReason::MissedAudit, .. });
    chain.offline_ids.clear();
    chain.run_until(State::is_idle);
    assert_eq!(get_volume(&chain, volume_id).holder_ids(), holder_ids);
    assert_eq!(get_replica(&chain, volume_id, holder_id).escrow, escrow);
}

#[test]
fn upload_whose_holder_withholds_its_seal_is_saved_without_a_grace_period_in_version_1() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    let (volume_id, [holder_id, ..]) = record_upload(&mut chain, 3_000);
    let deal_ms = chain.state.ledger_time_ms();
    chain.offline_ids.insert(holder_id);
    chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
    assert!(chain.state.ledger_time_ms() - deal_ms < 26_000);
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn stalled_replacement_is_replaced() {
    let mut chain = start_chain();
    let (volume_id, [holder_id, ..]) = save_upload(&mut chain, 3_000);
    let failure_ms = chain.state.timestamp_ms();
    fail_holders(&mut chain, volume_id, &[holder_id]);
    run_until_suspended(&mut chain, holder_id);
    let stalled_id = get_volume(&chain, volume_id).repairers()[0].operator_id;
    chain.offline_ids.insert(stalled_id);
    chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 3);
    assert!(get_volume(&chain, volume_id).find_replica(&stalled_id).is_none());
    assert!(chain.state.timestamp_ms() - failure_ms < 55_000);
}

#[test]
fn volume_without_holders_stays_and_is_repaired_when_one_returns() {
    let mut chain = start_chain_with(Parameters { standby_count: 0, ..build_parameters() }, 10);
    let (volume_id, holder_ids) = save_upload(&mut chain, 3_000);
    fail_holders(&mut chain, volume_id, &holder_ids);
    let blocks: Vec<_> = (0..70).map(|_| chain.produce_block(Vec::new())).collect();
    let history = list_outcomes(&blocks).filter(|outcome| outcome.volume_id() == Some(volume_id));
    assert_eq!(history.filter(|outcome| matches!(outcome, Outcome::RepairAssigned { .. })).count(), 3);
    assert_eq!(get_volume(&chain, volume_id).count_good_copies(), 0);

    chain.offline_ids.remove(&holder_ids[0]);
    run_for_intervals(&mut chain, 4);
    assert_eq!(get_volume(&chain, volume_id).list_good_copies(3).count(), 3);
}

#[test]
fn holder_may_mend_one_loss_but_is_replaced_after_a_second() {
    let mut chain = start_chain();
    let (volume_id, [holder_id, ..]) = save_upload(&mut chain, 3_000);
    for is_kept in [true, false] {
        let replica_root = get_replica(&chain, volume_id, holder_id).version.replica_root;
        chain.run_block(vec![
            chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root }),
        ]);
        assert_eq!(get_volume(&chain, volume_id).count_good_copies(), 2);
        chain.run_until(State::is_idle);
        assert_eq!(get_volume(&chain, volume_id).holder_ids().contains(&holder_id), is_kept);
    }
}

#[test]
fn restart_without_lost_operators_replaces_their_copies_and_their_votes() {
    let mut chain = start_chain();
    let lost_ids = [0, 2, 4].map(derive_operator_id);
    assert!(chain.state.remove_lost_operators(&[derive_operator_id(7)]).is_err());
    assert!(chain.state.remove_lost_operators(&(0..7).map(derive_operator_id).collect::<Vec<_>>()).is_err());
    chain.state = chain.state.remove_lost_operators(&lost_ids).unwrap();
    chain.offline_ids.extend(lost_ids);
    chain.run_until(|state| state.voters().set_id == 1 && state.is_idle());
    assert_eq!(lost_ids.map(|id| (get_weight(&chain.state, id), has_copies(&chain.state, id))), [(0, false); 3]);
}
