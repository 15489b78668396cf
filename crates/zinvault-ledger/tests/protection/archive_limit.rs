//! The archive takes no more than its operators can repair in time, at the rates that repairs have tested.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::catalog_log::STANDALONE_ENTRY_SEQUENCE;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::error::DealError;
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::records::{AccountAction, OperatorAction};
use zinvault_ledger::state::RepairCapacity;
use zinvault_ledger::test_utils::{derive_account_id, derive_operator_id};

use crate::*;

const MIB: u64 = 1 << 20;
const OPERATOR_COUNT: usize = 20;
/// The model's operators seal one volume in each block of 10 s.
const REAL_RATE: u64 = GIB / 10;

/// Starts 1,000 GiB without standbys or parity, on operators that declare the results of `get_rate`.
fn start_archive(version: u8, get_rate: impl Fn(usize) -> u64) -> ModelNetwork {
    let parameters = Parameters { standby_count: 0, parity_group_size: 0, ..build_parameters() };
    let mut genesis = build_genesis(parameters.to_version(version), OPERATOR_COUNT, 1);
    genesis.founders.iter_mut().enumerate().for_each(|(index, it)| it.profile.sealing_rate = get_rate(index));
    let mut network = ModelNetwork::new(genesis, 1_000);
    network.run_for(MINUTE_MS);
    network
}

fn get_capacity(network: &ModelNetwork) -> RepairCapacity {
    network.state().estimate_repair_capacity().unwrap()
}

fn check_deal(network: &mut ModelNetwork, size: u64, sequence: u32) -> Result<(), DealError> {
    let deal = Deal { size, sequence, ..network.chain.build_deal(derive_account_id(0), b"file") };
    network.state().check_deal(&deal).map(drop)
}

fn declare_rate(network: &mut ModelNetwork, index: usize, sealing_rate: u64) {
    let Operator { id: operator_id, owner_id, profile, .. } = get_operator(network, derive_operator_id(index)).clone();
    let action = AccountAction::UpdateOperator { operator_id, profile: OperatorProfile { sealing_rate, ..profile } };
    network.run_block(vec![network.chain.sign_account_action(owner_id, action)]);
}

/// Destroys operator 0, and returns the tested rates of the operators from `first_index` on after the repair's deadline.
fn run_rate_tests(network: &mut ModelNetwork, first_index: usize) -> Vec<u64> {
    network.stop_operators(&[derive_operator_id(0)]);
    network.run_for(REPAIR_DEADLINE_MS);
    let get_rate = |index| get_operator(network, derive_operator_id(index)).tested_sealing_rate;
    (first_index..OPERATOR_COUNT).filter_map(get_rate).collect()
}

#[test]
fn new_files_fill_the_room_and_are_then_refused() {
    let mut network = start_archive(5, |_| 21 * MIB);
    let room_bytes = get_capacity(&network).get_room_bytes();
    assert_eq!((room_bytes / GIB, network.state().get_archive_room_bytes()), (21, Some(room_bytes)));
    let accepted_count = (0..30).filter(|_| network.upload_file(GIB).is_some()).count();
    assert_eq!(accepted_count, 21);
    let message = check_deal(&mut network, GIB, 0).unwrap_err().to_string();
    assert!(message.starts_with("the archive is full") && message.contains("15 minutes"), "{message}");
    assert_eq!(check_deal(&mut network, room_bytes % GIB, 0), Ok(()));

    (0..=OPERATOR_COUNT / 2).for_each(|index| declare_rate(&mut network, index, 48 * MIB));
    assert!(network.upload_file(GIB).is_some());
}

#[test]
fn upgraded_archive_above_the_limit_keeps_its_files_and_takes_renewals_and_catalog_writes() {
    let mut network = start_archive(4, |_| 8 * MIB);
    assert!(get_capacity(&network).find_warning().unwrap().contains("larger"));
    let volume_id = network.upload_file(1_000).unwrap();
    let stored_bytes = get_capacity(&network).stored_bytes;
    network.chain.state = network.state().migrate();
    assert!(matches!(check_deal(&mut network, 1, 0), Err(DealError::ArchiveFull(_))));
    assert_eq!(
        [1, STANDALONE_ENTRY_SEQUENCE].map(|sequence| check_deal(&mut network, 100, sequence)),
        [Ok(()), Ok(())]
    );

    network.stop_operators(&[derive_operator_id(0)]);
    network.run_for(REPAIR_DEADLINE_MS);
    assert_eq!((network.count_degraded_volumes(), get_capacity(&network).stored_bytes), (0, stored_bytes));
    assert_eq!(get_volume(&network, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn repairs_replace_declared_rates_by_real_ones_until_the_next_declaration() {
    let mut network = start_archive(5, |_| 4 * REAL_RATE);
    let declared_limit = get_capacity(&network).max_stored_bytes;
    let rates = run_rate_tests(&mut network, 1);
    assert!(rates.len() > 15 && rates.iter().all(|rate| (REAL_RATE..REAL_RATE * 13 / 10).contains(rate)), "{rates:?}");
    let limit_percent = 100 * get_capacity(&network).max_stored_bytes / declared_limit;
    assert!((22..=30).contains(&limit_percent), "{limit_percent}");

    let index = (1..).find(|&it| get_operator(&network, derive_operator_id(it)).tested_sealing_rate.is_some()).unwrap();
    declare_rate(&mut network, index, 2 * REAL_RATE);
    assert_eq!(get_operator(&network, derive_operator_id(index)).get_counted_sealing_rate(), 2 * REAL_RATE);
}

#[test]
fn operators_that_finish_no_repair_fail_their_test() {
    let mut network = start_archive(5, |_| 10 * REAL_RATE);
    network.chain.non_sealer_ids.extend((10..OPERATOR_COUNT).map(derive_operator_id));
    let rates = run_rate_tests(&mut network, 10);
    assert!(rates.len() > 7 && rates.iter().all(|rate| *rate < REAL_RATE), "{rates:?}");
}

#[test]
fn minority_that_lies_and_stalls_repairs_moves_the_limit_by_under_a_tenth() {
    let run_failure = |liar_rate: Option<u64>| {
        let mut network = start_archive(5, |index| liar_rate.filter(|_| index >= 14).unwrap_or(REAL_RATE));
        network.chain.non_sealer_ids.extend(liar_rate.iter().flat_map(|_| 14..OPERATOR_COUNT).map(derive_operator_id));
        let initial_limit = get_capacity(&network).max_stored_bytes;
        run_rate_tests(&mut network, 1);
        [initial_limit, get_capacity(&network).max_stored_bytes]
    };
    let expected = run_failure(None);
    for limits in [MIB, 1 << 48].map(Some).map(run_failure) {
        assert!(
            limits[0] == expected[0] && limits[1].abs_diff(expected[1]) < expected[1] / 10,
            "{limits:?} {expected:?}"
        );
    }
}

#[test]
fn repairs_that_a_holder_chooses_with_loss_reports_test_nobody() {
    let mut network = start_archive(5, |_| 10 * REAL_RATE);
    let (state, reporter_id) = (network.state().clone(), derive_operator_id(0));
    network.chain.non_sealer_ids.insert(reporter_id);
    let reports = state.list_operator_volumes(&reporter_id).map(|volume| {
        let (volume_id, replica_root) = (volume.id, volume.find_replica(&reporter_id).unwrap().version.replica_root);
        network.chain.sign_operator_action(reporter_id, OperatorAction::ReportLoss { volume_id, replica_root })
    });
    network.run_block(reports.collect());
    assert!(network.run_until(REPAIR_DEADLINE_MS, |state| state.count_short_volumes() == 0));
    assert!(network.state().list_operators().all(|operator| operator.tested_sealing_rate.is_none()));
}

fn record_deal(network: &mut ModelNetwork, size: u64, sequence: u32) {
    let content = network.state().height().to_le_bytes();
    let deal = Deal { size, sequence, ..network.chain.build_deal(derive_account_id(0), &content) };
    let volume_id = network.state().list_open_volumes().next().unwrap().id;
    let deals = network.chain.acknowledge_deals(volume_id, vec![network.chain.sign_deal(deal)]);
    network.run_block(vec![VerifiedBatch::assume_verified(Batch::Deals(deals))]);
    assert!(network.state().has_recent_deal(&deal.compute_id()));
}

fn is_beyond_quota(network: &mut ModelNetwork, size: u64) -> bool {
    match check_deal(network, size, 1) {
        Err(DealError::RenewalQuotaExceeded { .. }) => true,
        result => result.map(|()| false).unwrap(),
    }
}

/// Starts an archive of version 4 that is above the limit of version 5, and in which account 0 has stored 2 GiB.
fn start_full_archive() -> ModelNetwork {
    let mut network = start_archive(4, |_| 8 * MIB);
    (0..2).for_each(|_| record_deal(&mut network, GIB, 0));
    network.chain.state = network.state().migrate();
    network
}

#[test]
fn full_archive_refuses_a_new_file_that_is_marked_as_a_renewal() {
    assert!(is_beyond_quota(&mut start_archive(5, |_| 8 * MIB), GIB));
}

#[test]
fn account_renews_twice_what_it_stored_before_the_archive_was_full_and_gains_no_quota_by_that() {
    let mut network = start_full_archive();
    (0..4).for_each(|_| record_deal(&mut network, GIB, 1));
    assert_eq!([GIB, 200 * MIB].map(|size| is_beyond_quota(&mut network, size)), [true, false]);

    // A deal within a higher limit adds to the quota, and restores it.
    for (sealing_rate, sequence) in [(48 * MIB, 0), (8 * MIB, 1)] {
        (0..=OPERATOR_COUNT / 2).for_each(|index| declare_rate(&mut network, index, sealing_rate));
        record_deal(&mut network, GIB, sequence);
    }
    assert_eq!([5 * GIB, 6 * GIB].map(|size| is_beyond_quota(&mut network, size)), [false, true]);
}

#[test]
fn released_deals_neither_use_nor_earn_a_quota() {
    let release_deal = |network: &mut ModelNetwork, sequence: u32| {
        let stored_bytes = get_capacity(network).stored_bytes;
        network.run_for(MINUTE_MS);
        network.chain.non_sealer_ids.extend((0..OPERATOR_COUNT).map(derive_operator_id));
        record_deal(network, GIB, sequence);
        network.run_for(REPAIR_DEADLINE_MS / 2);
        assert_eq!(get_capacity(network).stored_bytes, stored_bytes);
    };
    let mut network = start_full_archive();
    release_deal(&mut network, 1);
    assert_eq!([4 * GIB, 5 * GIB].map(|size| is_beyond_quota(&mut network, size)), [false, true]);

    let mut network = start_archive(5, |_| 48 * MIB);
    release_deal(&mut network, 0);
    (0..=OPERATOR_COUNT / 2).for_each(|index| declare_rate(&mut network, index, 8 * MIB));
    assert!(is_beyond_quota(&mut network, GIB));
}

/// The time between two drills in [`start_drilled_archive`].
const DRILL_INTERVAL_MS: u64 = 168 * DRILLED_AUDIT_PERIOD_MS / DRILLED_OPERATOR_COUNT as u64;
const DRILLED_AUDIT_PERIOD_MS: u64 = 30_000;
const DRILLED_OPERATOR_COUNT: usize = 10;

/// Starts `volume_count` volumes on operators that declare four times their real rate.
fn start_drilled_archive(volume_count: usize) -> ModelNetwork {
    let parameters = Parameters {
        standby_count: 0,
        parity_group_size: 0,
        audit_period_ms: DRILLED_AUDIT_PERIOD_MS,
        ..build_parameters()
    };
    let mut genesis = build_genesis(parameters, DRILLED_OPERATOR_COUNT, 1);
    genesis.founders.iter_mut().for_each(|founder| founder.profile.sealing_rate = 4 * REAL_RATE);
    ModelNetwork::new(genesis, volume_count)
}

fn list_all_holders(state: &State) -> Vec<Vec<OperatorId>> {
    state.list_volumes().map(|volume| volume.replicas.iter().map(|it| it.operator_id).collect()).collect()
}

fn has_repairers(state: &State) -> bool {
    state.list_busy_volumes().any(|volume| !volume.repairers().is_empty())
}

#[test]
fn drills_test_every_rate_without_a_failure_and_change_no_holder() {
    let mut network = start_drilled_archive(100);
    network.run_for(MINUTE_MS);
    let before = network.state().clone();
    // Operator 0 has the first turn, and finishes nothing.
    network.chain.non_sealer_ids.insert(derive_operator_id(0));
    let is_tested = |state: &State| state.list_operators().all(|it| it.tested_sealing_rate.is_some());
    assert!(network.run_until(11 * DRILL_INTERVAL_MS, |state| is_tested(state) && !has_repairers(state)));

    for index in 0..DRILLED_OPERATOR_COUNT {
        let [old, operator] = [&before, network.state()].map(|it| it.get_operator(&derive_operator_id(index)).unwrap());
        let expected = if index == 0 { 0..REAL_RATE / 8 } else { REAL_RATE..REAL_RATE * 13 / 10 };
        assert!(expected.contains(&operator.get_counted_sealing_rate()), "{operator:?}");
        assert_eq!(operator.usage, old.usage);
        // Each of the seven copies leaves a rounding error.
        assert!(operator.queue_position.abs_diff(old.queue_position) <= 7);
    }
    assert_eq!(list_all_holders(network.state()), list_all_holders(&before));
    let limit_percent =
        100 * get_capacity(&network).max_stored_bytes / before.estimate_repair_capacity().unwrap().max_stored_bytes;
    assert!((24..=32).contains(&limit_percent), "{limit_percent}");
}

#[test]
fn archive_that_the_least_rate_repairs_has_no_drills() {
    assert!(!start_drilled_archive(20).run_until(2 * DRILL_INTERVAL_MS, has_repairers));
}

#[test]
fn stalled_drill_does_not_delay_the_repair_of_its_volumes() {
    let mut network = start_drilled_archive(100);
    network.chain.non_sealer_ids.insert(derive_operator_id(0));
    assert!(network.run_until(2 * DRILL_INTERVAL_MS, has_repairers));
    let volume = network.state().list_busy_volumes().find(|volume| !volume.repairers().is_empty()).unwrap();
    network.stop_operators(&[volume.holder_ids()[0]]);
    network.run_for(REPAIR_DEADLINE_MS);
    assert_eq!(network.count_degraded_volumes(), 0);
}
