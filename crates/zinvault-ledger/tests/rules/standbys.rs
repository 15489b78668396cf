//! Standbys: what a receipt waits for, and what silent standbys and false reports achieve.

use zinvault_ledger::Hash;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{OperatorAction, SealRecord};
use zinvault_ledger::standby::{Protection, StandbyStatus};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};

use crate::support::*;

fn list_standby_ids(chain: &TestChain, volume_id: VolumeId) -> Vec<OperatorId> {
    get_volume(chain, volume_id).list_current_standbys().map(|standby| standby.operator_id).collect()
}

fn run_until_protected(chain: &mut TestChain, volume_id: VolumeId) {
    chain.run_until(|state| state.get_volume(volume_id).unwrap().list_protecting_standbys().count() == 2);
}

fn sign_false_record(chain: &TestChain, standby_id: OperatorId) -> VerifiedBatch {
    let record = SealRecord { replica_root: Hash([1; 32]), ..chain.build_standby_records(&standby_id)[0] };
    chain.sign_seals(standby_id, vec![record])
}

#[test]
fn two_standbys_have_a_file_in_the_block_that_saves_it() {
    let mut chain = start_chain();
    let (volume_id, holder_ids) = record_upload(&mut chain, 5 << 10);
    chain.run_block(Vec::new());
    let (volume, standby_ids) = (get_volume(&chain, volume_id), list_standby_ids(&chain, volume_id));
    assert_eq!((volume.saved_prefix.deal_count, volume.find_protection()), (1, Some(Protection::Standbys)));
    assert_eq!((standby_ids.len(), volume.list_source_ids()), (2, [&holder_ids[..], &standby_ids].concat()));
}

#[test]
fn silent_standby_delays_the_receipt_for_three_blocks_and_is_replaced() {
    let mut chain = start_chain();
    let (volume_id, _) = record_upload(&mut chain, 5 << 10);
    let (silent_id, deal_height) = (list_standby_ids(&chain, volume_id)[0], chain.state.height());
    chain.offline_ids.insert(silent_id);
    chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
    assert_eq!((get_volume(&chain, volume_id).saved_prefix.deal_count, chain.state.height()), (1, deal_height + 4));
    run_until_protected(&mut chain, volume_id);
    assert!(get_volume(&chain, volume_id).find_standby(&silent_id).is_none());
}

#[test]
fn deals_that_no_standby_acknowledges_are_released_and_never_saved() {
    let mut chain = start_chain();
    let (volume_id, holder_ids) = record_upload(&mut chain, 5 << 10);
    let standby_ids = list_standby_ids(&chain, volume_id);
    chain.offline_ids.extend(&standby_ids);
    // An outsider cannot acknowledge in their place.
    let is_outsider = |id: &OperatorId| !holder_ids.contains(id) && !standby_ids.contains(id);
    let outsider_id = chain.state.list_operators().map(|operator| operator.id).find(is_outsider).unwrap();
    let forged = chain.sign_seals(outsider_id, chain.build_standby_records(&standby_ids[0]));
    assert_matches!(chain.state.check_batch(&forged), Err(BatchError::NotHolder { .. }));

    let blocks = chain.run_until(State::is_idle);
    assert!(list_outcomes(&blocks).any(|outcome| matches!(outcome, Outcome::DealsReleased { .. })));
    assert!(!list_outcomes(&blocks).any(|outcome| matches!(outcome, Outcome::Saved(_))));
    assert!(standby_ids.iter().all(|id| get_operator(&chain, *id).freeze.slot_count == 1));
    assert!(holder_ids.iter().all(|id| get_operator(&chain, *id).freeze.slot_count == 0));
}

#[test]
fn small_networks_keep_the_standbys_that_they_can_and_outlast_the_only_one() {
    for (operator_count, protection) in [(3, Protection::None), (4, Protection::Standbys)] {
        let mut chain = start_chain_with(build_parameters(), operator_count);
        let (volume_id, _) = save_upload(&mut chain, 5 << 10);
        assert_eq!(list_standby_ids(&chain, volume_id).len(), operator_count - 3);
        assert_eq!(get_volume(&chain, volume_id).find_protection(), Some(protection));

        chain.offline_ids.extend(list_standby_ids(&chain, volume_id));
        assert_eq!(save_upload(&mut chain, 5 << 10).0, volume_id);
        assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 2);
        let counts = chain.state.count_volumes_by_protection();
        assert_eq!((counts.none, counts.standbys), (1, 0));
    }
}

#[test]
fn standbys_replace_lost_holders_first_and_get_successors() {
    let mut chain = start_chain_with(build_parameters(), 12);
    let (volume_id, holder_ids) = save_upload(&mut chain, 5 << 10);
    let standby_ids = list_standby_ids(&chain, volume_id);
    chain.offline_ids.extend(holder_ids);
    chain.run_block(vec![sign_heartbeat_requests(&chain, standby_ids[0], &holder_ids)]);
    chain
        .run_until(|state| state.get_volume(volume_id).unwrap().holder_ids().iter().all(|id| !holder_ids.contains(id)));
    assert!(standby_ids.iter().all(|id| get_volume(&chain, volume_id).holder_ids().contains(id)));
    run_until_protected(&mut chain, volume_id);
}

#[test]
fn dismissal_takes_two_holders_and_two_holders_cannot_repeat_it_forever() {
    let mut chain = start_chain();
    let (volume_id, holder_ids) = save_upload(&mut chain, 5 << 10);
    for required_count in [2, 2, 3] {
        let [standby_id, other_id] = list_standby_ids(&chain, volume_id)[..] else { panic!("expected two standbys") };
        let action = OperatorAction::ReportStandby { volume_id, standby_id };
        let by_standby = chain.sign_operator_action(other_id, action.clone());
        assert_matches!(chain.state.check_batch(&by_standby), Err(BatchError::NotHolder { .. }));
        for &holder_id in &holder_ids[..required_count] {
            assert!(list_standby_ids(&chain, volume_id).contains(&standby_id));
            let report = chain.sign_operator_action(holder_id, action.clone());
            include_batch(&mut chain, report.clone());
            assert!(chain.state.check_batch(&report).is_err());
        }
        // It stays a source until its replacement has the files.
        let volume = get_volume(&chain, volume_id);
        assert_eq!(volume.find_standby(&standby_id).unwrap().status, StandbyStatus::Dismissed);
        assert!(volume.list_source_ids().contains(&standby_id));
        run_until_protected(&mut chain, volume_id);
        assert!(get_volume(&chain, volume_id).find_standby(&standby_id).is_none());
        assert_eq!(get_operator(&chain, standby_id).storage_earnings, 0);
    }
}

#[test]
fn standbys_earn_about_what_holders_do_over_a_whole_term() {
    let parameters =
        Parameters { retention_ms: 300_000, audit_period_ms: 30_000, parity_group_size: 0, ..build_parameters() };
    let mut chain = start_chain_with(parameters, 7);
    let (volume_id, holder_ids) = save_upload(&mut chain, 60 << 10);
    let standby_ids = list_standby_ids(&chain, volume_id);
    let equal_share = 3 * get_replica(&chain, volume_id, holder_ids[0]).escrow / 5;
    let sum_own_escrow = |id| chain.state.list_operator_volumes(id).map(|it| it.find_replica(id).unwrap().escrow).sum();
    let other_escrows: Vec<u64> = standby_ids.iter().map(sum_own_escrow).collect();
    chain.run_until(|state| state.get_volume(volume_id).is_none());
    for (standby_id, other_escrow) in standby_ids.into_iter().zip(other_escrows) {
        let earnings = get_operator(&chain, standby_id).storage_earnings;
        let expected = equal_share * 8 / 10..=equal_share * 13 / 10 + other_escrow;
        assert!(expected.contains(&earnings), "a standby earned {earnings}, expected {expected:?}");
    }
}

#[test]
fn upgrade_gives_old_volumes_standbys() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    let volume_ids = [64 << 10, 64 << 10, 5 << 10].map(|size| save_upload(&mut chain, size).0);
    assert_eq!(chain.state.count_volumes_by_protection().none, 3);
    chain.activate_next_version();
    volume_ids.into_iter().for_each(|volume_id| run_until_protected(&mut chain, volume_id));
    assert_eq!(chain.state.count_volumes_by_protection().none, 0);
}

#[test]
fn in_version_4_a_late_standby_is_replaced_if_it_does_not_catch_up_or_is_late_a_third_time() {
    // For each delay, whether the standby then sends its record, and whether it is expected to stay.
    for delays in [&[(false, false)][..], &[(true, true), (true, true), (true, false)]] {
        let parameters =
            Parameters { min_delay_ms: 100, lottery_mean_ms: 50, delay_bound_ms: 50, ..build_parameters() };
        let mut chain = start_chain_with(parameters.to_version(4), 7);
        let (volume_id, _) = save_upload(&mut chain, 5 << 10);
        let late_id = list_standby_ids(&chain, volume_id)[0];
        for &(is_returning, is_kept) in delays {
            chain.offline_ids.insert(late_id);
            assert_eq!(record_upload(&mut chain, 5 << 10).0, volume_id);
            chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
            assert_eq!(get_volume(&chain, volume_id).find_standby(&late_id).unwrap().status, StandbyStatus::Lapsed);
            chain.offline_ids.retain(|_| !is_returning);
            run_until_protected(&mut chain, volume_id);
            assert_eq!(list_standby_ids(&chain, volume_id).contains(&late_id), is_kept);
        }
    }
}

#[test]
fn file_is_not_saved_on_the_word_of_its_standbys() {
    let is_saved = |version| {
        let mut chain = start_chain_with(build_parameters().to_version(version), 7);
        let (volume_id, _) = record_upload(&mut chain, 5 << 10);
        let standby_ids = list_standby_ids(&chain, volume_id);
        chain.offline_ids.extend(&standby_ids);
        let batches = standby_ids.iter().map(|id| sign_false_record(&chain, *id)).collect();
        chain.run_block(batches);
        chain.run_until(State::is_idle);
        chain.state.get_volume(volume_id).is_some_and(|volume| volume.saved_prefix.deal_count > 0)
    };
    assert_eq!([3, 4].map(is_saved), [true, false]);
}

#[test]
fn standby_that_is_dismissed_for_an_outage_keeps_its_accrued_pay() {
    let mut chain = start_chain_with(Parameters { retention_ms: 300_000, ..build_parameters() }, 7);
    let (volume_id, holder_ids) = save_upload(&mut chain, 60 << 10);
    let standby_id = list_standby_ids(&chain, volume_id)[0];
    let start_ms = get_volume(&chain, volume_id).find_standby(&standby_id).unwrap().paid_until_ms;
    let outage_end_ms = chain.state.ledger_time_ms() + 2 * chain.state.parameters().grace_ms;
    chain.run_until(|state| state.ledger_time_ms() >= outage_end_ms);
    let earlier_earnings = get_operator(&chain, standby_id).storage_earnings;
    for &holder_id in &holder_ids[..2] {
        let report = chain.sign_operator_action(holder_id, OperatorAction::ReportStandby { volume_id, standby_id });
        include_batch(&mut chain, report);
    }
    let earnings = get_operator(&chain, standby_id).storage_earnings;
    let paid_ms = chain.state.ledger_time_ms() - chain.state.parameters().grace_ms - start_ms;
    let expected = get_volume(&chain, volume_id).holders()[0].escrow * paid_ms / 300_000;
    let payment = earnings - earlier_earnings;
    assert!(payment.abs_diff(expected) < expected / 10, "the payment is {payment}, expected about {expected}");
}

#[test]
fn standby_that_misses_an_upload_keeps_its_accrued_pay() {
    let is_paid = |version| {
        let mut chain =
            start_chain_with(Parameters { retention_ms: 300_000, ..build_parameters() }.to_version(version), 7);
        let (volume_id, _) = save_upload(&mut chain, 20 << 10);
        let standby_id = list_standby_ids(&chain, volume_id)[0];
        chain.offline_ids.insert(standby_id);
        let upload = chain.build_upload(derive_account_id(0), volume_id, b"filing");
        include_batch(&mut chain, upload);
        chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
        assert!(!list_standby_ids(&chain, volume_id).contains(&standby_id));
        get_operator(&chain, standby_id).storage_earnings > 0
    };
    assert_eq!([3, 4].map(is_paid), [false, true]);
}

#[test]
fn second_standby_does_not_count_before_its_check() {
    let save_file = |version| {
        let mut chain = start_chain_with(build_parameters().to_version(version), 7);
        let (volume_id, _) = record_upload(&mut chain, 5 << 10);
        let liar_id = list_standby_ids(&chain, volume_id)[0];
        chain.offline_ids.insert(liar_id);
        chain.run_block(vec![sign_false_record(&chain, liar_id)]);
        chain.run_until(|state| state.get_volume(volume_id).unwrap().saved_prefix.deal_count == 1);
        get_volume(&chain, volume_id).list_protecting_standbys().count()
    };
    assert_eq!([3, 4].map(save_file), [2, 1]);
}

#[test]
fn new_standbys_of_a_closed_volume_protect_and_replace_nothing_before_their_checks() {
    let replace_standbys = |version| {
        let mut chain = start_chain_with(build_parameters().to_version(version), 9);
        let (volume_id, holder_ids) = save_upload(&mut chain, 64 << 10);
        assert!(!get_volume(&chain, volume_id).is_open());
        let old_ids = list_standby_ids(&chain, volume_id);
        let sign_reports = |&standby_id: &OperatorId| {
            let action = OperatorAction::ReportStandby { volume_id, standby_id };
            [0, 1].map(|index| chain.sign_operator_action(holder_ids[index], action.clone()))
        };
        chain.produce_block(old_ids.iter().flat_map(sign_reports).collect());
        while get_volume(&chain, volume_id).list_good_standbys(0).count() < 2 {
            assert!(chain.produce_block(Vec::new()).applied.state.height() < 1_000);
        }
        let liars = get_volume(&chain, volume_id).list_good_standbys(0);
        let batches = liars.map(|liar| sign_false_record(&chain, liar.operator_id)).collect();
        chain.produce_block(batches);
        run_for_intervals(&mut chain, 3);
        let volume = get_volume(&chain, volume_id);
        assert_eq!(volume.list_current_standbys().count(), 2);
        (volume.find_protection().unwrap(), old_ids.iter().all(|id| volume.list_source_ids().contains(id)))
    };
    assert_eq!([3, 4].map(replace_standbys), [(Protection::Standbys, false), (Protection::None, true)]);
}

#[test]
fn standbys_of_a_volume_that_closed_during_their_full_disks_return() {
    let count_standbys = |version| {
        let mut chain = start_chain_with(build_parameters().to_version(version), 5);
        let (volume_id, [holder_id, ..]) = save_upload(&mut chain, 5 << 10);
        let standby_ids = list_standby_ids(&chain, volume_id);
        for (operator_ids, is_full) in [(&standby_ids, true), (&vec![holder_id], true), (&standby_ids, false)] {
            chain.run_block(Vec::new());
            let sign_report = |id: &OperatorId| chain.sign_operator_action(*id, OperatorAction::SetDiskFull(is_full));
            chain.run_block(operator_ids.iter().map(sign_report).collect());
        }
        get_volume(&chain, volume_id).list_protecting_standbys().count()
    };
    assert_eq!([3, 4].map(count_standbys), [0, 2]);
}
