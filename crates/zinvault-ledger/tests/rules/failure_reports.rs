//! Reports that release a volume's deals or end a standby at once, and what false ones achieve.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::{BatchError, DealError};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::standby::StandbyStatus;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::BuiltBlock;
use zinvault_ledger::upload_order::VolumeHealth;

use crate::support::*;

/// A report counts for ten blocks, and no other timeout ends within them.
fn build_slow_parameters() -> Parameters {
    Parameters { time_unit_ms: 10_000, release_ms: 30_000, ..build_parameters() }
}

fn start_slow_chain() -> TestChain {
    start_chain_with(build_slow_parameters(), 9)
}

fn sign_reports(
    chain: &TestChain,
    reporter_ids: &[OperatorId],
    volume_id: VolumeId,
    sealer_id: OperatorId,
) -> Vec<VerifiedBatch> {
    let action = OperatorAction::ReportFailedSealer { volume_id, sealer_id, timestamp_ms: chain.state.timestamp_ms() };
    reporter_ids.iter().map(|id| chain.sign_operator_action(*id, action.clone())).collect()
}

fn run_reports(
    chain: &mut TestChain,
    reporter_ids: &[OperatorId],
    volume_id: VolumeId,
    sealer_id: OperatorId,
) -> BuiltBlock {
    chain.run_block(sign_reports(chain, reporter_ids, volume_id, sealer_id))
}

fn count_released_deals(built: &BuiltBlock) -> u32 {
    let count_deals = |outcome: &Outcome| match outcome {
        Outcome::DealsReleased { deal_count, .. } => *deal_count,
        _ => 0,
    };
    built.applied.outcomes.iter().map(count_deals).sum()
}

fn list_standby_ids(chain: &TestChain, volume_id: VolumeId) -> Vec<OperatorId> {
    get_volume(chain, volume_id).list_current_standbys().map(|standby| standby.operator_id).collect()
}

/// Saves one file, and records a second one whose first holder is offline.
fn stall_upload(chain: &mut TestChain) -> (VolumeId, [OperatorId; 3], BuiltBlock) {
    let (volume_id, holder_ids) = save_upload(chain, 2_000);
    chain.offline_ids.insert(holder_ids[0]);
    let upload = chain.build_upload(derive_account_id(0), volume_id, b"filing");
    (volume_id, holder_ids, chain.run_block(vec![upload]))
}

#[test]
fn second_report_releases_the_deal_with_its_date_and_touches_no_bond_or_escrow() {
    let mut chain = start_slow_chain();
    let (volume_id, holder_ids @ [failed_id, first_id, second_id], built) = stall_upload(&mut chain);
    let (entry, balance) = (built.applied.appended[0].entries[0], get_balance(&chain, derive_account_id(0)));
    let list_funds = |chain: &TestChain| {
        holder_ids.map(|id| (get_operator(chain, id).bond, get_replica(chain, volume_id, id).escrow))
    };
    let (funds, late_batch) = (list_funds(&chain), chain.build_upload(derive_account_id(1), volume_id, b"late"));
    assert_eq!(count_released_deals(&run_reports(&mut chain, &[first_id], volume_id, failed_id)), 0);
    let restored = chain.run_block(Vec::new());
    let restored = State::from_snapshot(&chain.genesis, restored.block.header(), &chain.state.encode_snapshot());
    assert_eq!(restored.unwrap().get_volume(volume_id), chain.state.get_volume(volume_id));

    let built = run_reports(&mut chain, &[second_id], volume_id, failed_id);
    assert_eq!((count_released_deals(&built), list_funds(&chain)), (1, funds));
    assert_eq!(get_balance(&chain, derive_account_id(0)), balance + entry.price);
    assert_eq!(holder_ids.map(|id| get_operator(&chain, id).freeze.slot_count), [1, 0, 1]);
    assert!(get_operator(&chain, failed_id).must_resume() && get_volume(&chain, volume_id).failure_reports.is_empty());
    let expected = BatchError::NoDealApplies(DealError::VolumeClosed { volume_id });
    assert_eq!(chain.state.check_batch(&late_batch), Err(expected));

    let retry = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"filing");
    assert_eq!(chain.run_block(vec![retry]).applied.appended[0].entries[0].recorded_at_ms, entry.recorded_at_ms);
}

#[test]
fn one_holder_releases_the_deals_with_a_late_report_or_by_reporting_both_others() {
    for is_late in [true, false] {
        let mut chain = start_slow_chain();
        let (volume_id, [failed_id, other_id, reporter_id], _) = stall_upload(&mut chain);
        let action = OperatorAction::ReportSilentHolder { volume_id, holder_id: failed_id };
        let reports = match is_late {
            true => vec![chain.sign_operator_action(reporter_id, action)],
            false => [failed_id, other_id].map(|id| sign_reports(&chain, &[reporter_id], volume_id, id)).concat(),
        };
        assert_eq!(count_released_deals(&chain.run_block(reports)), 1);
        assert_eq!(get_operator(&chain, reporter_id).freeze.slot_count, 1);
    }
}

#[test]
fn block_with_the_reports_still_saves_what_it_can_and_announces_the_release() {
    let mut chain = start_slow_chain();
    let (volume_id, [failed_id, first_id, second_id]) = record_upload(&mut chain, 2_000);
    let built = run_reports(&mut chain, &[first_id, second_id], volume_id, failed_id);
    assert_eq!((count_released_deals(&built), get_volume(&chain, volume_id).saved_prefix.deal_count), (0, 1));
    assert!(built.applied.list_releases().map(|(id, _)| id).eq([volume_id]));
}

#[test]
fn reports_of_outsiders_and_standbys_and_old_or_repeated_ones_do_not_count() {
    let mut chain = start_slow_chain();
    let (volume_id, [holder_id, first_id, second_id]) = save_upload(&mut chain, 2_000);
    let standby_id = list_standby_ids(&chain, volume_id)[0];
    let check_report = |chain: &TestChain, reporter_id, sealer_id| {
        chain.state.check_batch(&sign_reports(chain, &[reporter_id], volume_id, sealer_id)[0])
    };
    assert_matches!(check_report(&chain, standby_id, holder_id), Err(BatchError::NotHolder { .. }));
    assert_eq!(check_report(&chain, first_id, first_id), Err(BatchError::Stale));
    assert_eq!(check_report(&chain, first_id, OperatorId::ZERO), Err(BatchError::Stale));
    let timestamp_ms = chain.state.timestamp_ms() + 60_000;
    let action = OperatorAction::ReportFailedSealer { volume_id, sealer_id: holder_id, timestamp_ms };
    assert_eq!(chain.state.check_batch(&chain.sign_operator_action(first_id, action)), Err(BatchError::Stale));

    let old_report = sign_reports(&chain, &[second_id], volume_id, holder_id).remove(0);
    run_reports(&mut chain, &[first_id], volume_id, holder_id);
    assert_eq!(check_report(&chain, first_id, holder_id), Err(BatchError::Stale));
    // The first block after a partition.
    let mut template = chain.run_lottery();
    template.timestamp_ms += 60_000;
    chain.produce_block_from(template, Vec::new());
    assert_eq!(chain.state.check_batch(&old_report), Err(BatchError::Stale));
    run_reports(&mut chain, &[second_id], volume_id, holder_id);
    assert!(get_volume(&chain, volume_id).is_open());
}

#[test]
fn silent_standby_lapses_at_the_report_of_all_three_holders_and_nobody_is_charged() {
    let mut chain = start_slow_chain();
    let (volume_id, holder_ids) = save_upload(&mut chain, 2_000);
    let standby_id = list_standby_ids(&chain, volume_id)[0];
    chain.offline_ids.insert(standby_id);
    let upload = chain.build_upload(derive_account_id(0), volume_id, b"filing");
    chain.run_block(vec![upload]);
    run_reports(&mut chain, &holder_ids[..2], volume_id, standby_id);
    assert!(get_volume(&chain, volume_id).has_waiting_receipts());
    run_reports(&mut chain, &holder_ids[2..], volume_id, standby_id);
    let volume = get_volume(&chain, volume_id);
    assert_eq!(volume.find_standby(&standby_id).unwrap().status, StandbyStatus::Lapsed);
    assert!(volume.is_open() && volume.saved_prefix.deal_count == 2);
    assert!(chain.state.list_operators().all(|operator| operator.freeze.slot_count == 0));
}

#[test]
fn reported_standby_of_an_unused_volume_is_replaced_before_the_first_upload() {
    let mut chain = start_slow_chain();
    let volume_id = chain.find_writable_volume().unwrap();
    let (holder_ids, standby_id) = (get_volume(&chain, volume_id).holder_ids(), list_standby_ids(&chain, volume_id)[0]);
    run_reports(&mut chain, &holder_ids, volume_id, standby_id);
    let standby_ids = list_standby_ids(&chain, volume_id);
    assert!(standby_ids.len() == 2 && !standby_ids.contains(&standby_id));
}

#[test]
fn deals_whose_last_standby_is_reported_are_released_and_not_saved() {
    let mut chain = start_slow_chain();
    let (volume_id, holder_ids) = save_upload(&mut chain, 2_000);
    let standby_ids = list_standby_ids(&chain, volume_id);
    chain.offline_ids.extend(&standby_ids);
    let upload = chain.build_upload(derive_account_id(0), volume_id, b"filing");
    chain.run_block(vec![upload]);
    let blocks = Vec::from_iter(standby_ids.iter().map(|id| run_reports(&mut chain, &holder_ids, volume_id, *id)));
    assert!(blocks.iter().map(count_released_deals).eq([0, 1]));
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn operator_with_an_overdue_heartbeat_gets_no_new_volume_and_costs_its_reporters_no_slot() {
    let mut chain = start_chain_with(build_parameters(), 12);
    let volume_id = chain.find_writable_volume().unwrap();
    let silent_id = get_volume(&chain, volume_id).holder_ids()[0];
    chain.offline_ids.insert(silent_id);
    let other_id = (0..2).map(derive_operator_id).find(|id| *id != silent_id).unwrap();
    chain.run_block(vec![sign_heartbeat_requests(&chain, other_id, &[silent_id])]);
    chain.run_until(|state| state.assess_volume(state.get_volume(volume_id).unwrap()) == VolumeHealth::Silent);
    let list_volumes = |chain: &TestChain| {
        let volumes = chain.state.list_open_volumes().filter(|volume| volume.holder_ids().contains(&silent_id));
        Vec::from_iter(volumes.map(|volume| (volume.id, volume.holder_ids())))
    };
    let reports = Vec::from_iter(list_volumes(&chain).into_iter().flat_map(|(volume_id, holder_ids)| {
        let reporter_ids = Vec::from_iter(holder_ids.into_iter().filter(|id| *id != silent_id));
        sign_reports(&chain, &reporter_ids, volume_id, silent_id)
    }));
    assert!(!reports.is_empty());
    chain.run_block(reports);
    assert_eq!(list_volumes(&chain), []);
    assert!(chain.state.list_operators().all(|it| (it.freeze.slot_count > 0) == (it.id == silent_id)));
}

#[test]
fn version_4_rejects_the_reports_and_its_stalled_deals_are_released_by_them_after_the_upgrade() {
    let parameters = Parameters { release_ms: 3_600_000, ..build_slow_parameters() };
    let mut chain = start_chain_with(parameters.to_version(4), 9);
    let (volume_id, [failed_id, first_id, second_id], _) = stall_upload(&mut chain);
    let report = sign_reports(&chain, &[first_id], volume_id, failed_id).remove(0);
    assert_eq!(chain.state.check_batch(&report), Err(BatchError::WrongVersion { version: 4 }));
    let action = OperatorAction::ReportSilentHolder { volume_id, holder_id: failed_id };
    assert_eq!(count_released_deals(&chain.run_block(vec![chain.sign_operator_action(first_id, action)])), 0);
    chain.activate_next_version();
    assert_eq!(count_released_deals(&run_reports(&mut chain, &[first_id, second_id], volume_id, failed_id)), 1);
}
