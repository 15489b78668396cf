//! Operators that lie about their sealing rate or stall repairs.

use zinvault_ledger::Hash;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, OperatorAction, SealRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::volume::Replica;

use crate::support::*;

const LIAR_INDEX: usize = 29;

/// Starts 30 operators with 200 full copies each, of which the last declares `sealing_rate`.
fn start_with_liar(parameters: Parameters, sealing_rate: u64) -> TestChain {
    let mut genesis = build_genesis(parameters, 30, 0);
    genesis.founders[LIAR_INDEX].profile.sealing_rate = sealing_rate;
    let mut chain = TestChain::from_genesis(genesis);
    chain.state = build_state_with_full_volumes(&chain.genesis, 2_000);
    chain.run_until(State::is_idle);
    chain
}

fn build_production_parameters() -> Parameters {
    Parameters { standby_count: 0, refresh_window_chunks: 1, ..Parameters::production() }
}

/// Produces empty blocks, one for each time unit.
fn wait_for_units(chain: &mut TestChain, unit_count: u64) {
    for _ in 0..unit_count {
        let mut template = chain.run_lottery();
        let timestamp_ms = chain.state.timestamp_ms() + chain.state.parameters().time_unit_ms;
        template.timestamp_ms = template.timestamp_ms.max(timestamp_ms);
        chain.produce_block_from(template, Vec::new());
    }
}

/// Takes the first operators offline, and runs until their silence under a request is unusual.
fn silence_operators(chain: &mut TestChain, silent_count: usize) {
    let (checker_id, silent_ids) = (derive_operator_id(20), (0..silent_count).map(derive_operator_id));
    chain.offline_ids.extend(silent_ids.clone());
    let requests = (0..).zip(silent_ids).map(|(volume_id, id)| sign_silence_report(chain, checker_id, volume_id, id));
    chain.produce_block(requests.collect());
    wait_for_units(chain, 8);
}

fn list_working_repairers(state: &State) -> impl Iterator<Item = (VolumeId, &Replica)> {
    let repairers = state.list_volumes().flat_map(|volume| volume.repairers().iter().map(|it| (volume.id, it)));
    repairers.filter(|(_, repairer)| repairer.fault.is_none())
}

/// Omits a volume whose three holders are all silent, since no operator could repair it.
fn list_liar_repairs(state: &State) -> Vec<VolumeId> {
    let liar_id = derive_operator_id(LIAR_INDEX);
    let has_source = |volume_id: &VolumeId| state.get_volume(*volume_id).is_some_and(|it| it.has_repair_source());
    let repairers = list_working_repairers(state).filter(|(_, repairer)| repairer.operator_id == liar_id);
    repairers.map(|(volume_id, _)| volume_id).filter(has_source).collect()
}

/// Returns the number of early repairs after three deaths, and the liar's repairs once it has any.
fn capture_repairs(chain: &mut TestChain) -> (usize, Vec<VolumeId>) {
    silence_operators(chain, 3);
    let early_count = list_working_repairers(&chain.state).count();
    if early_count == 0 {
        wait_for_units(chain, 13);
    }
    (early_count, list_liar_repairs(&chain.state))
}

/// Has the liar declare 1 MiB/s and record made-up progress for 15 minutes. Counts the repairs that it keeps.
fn hold_repairs(chain: &mut TestChain, volume_ids: &[VolumeId]) -> usize {
    let operator_id = derive_operator_id(LIAR_INDEX);
    let profile = OperatorProfile { sealing_rate: 1 << 20, ..build_profile(LIAR_INDEX) };
    let owner_id = get_operator(chain, operator_id).owner_id;
    include_batch(chain, chain.sign_account_action(owner_id, AccountAction::UpdateOperator { operator_id, profile }));
    for step in 1..=9 {
        let records = volume_ids.iter().filter_map(|&volume_id| {
            let volume = get_volume(chain, volume_id);
            Some(SealRecord {
                volume_id,
                prefix: volume.prefix,
                sealed_chunk_count: (u64::from(step) * 10_000).min(volume.prefix.chunk_count - 1),
                previous_root: volume.find_replica(&operator_id)?.version.replica_root,
                replica_root: Hash([step; 32]),
            })
        });
        let records: Vec<_> = records.collect();
        chain.produce_block(Vec::from_iter((!records.is_empty()).then(|| chain.sign_seals(operator_id, records))));
        wait_for_units(chain, 9);
    }
    list_liar_repairs(&chain.state).iter().filter(|volume_id| volume_ids.contains(volume_id)).count()
}

#[test]
fn declared_rate_captures_and_stalls_repair_in_version_1() {
    let parameters = Parameters { audit_period_ms: 100_000_000, ..build_production_parameters() }.to_version1();
    let mut chain = start_with_liar(parameters, 1 << 48);
    let (early_count, volume_ids) = capture_repairs(&mut chain);
    assert_matches!((early_count, volume_ids.len()), (0, 350..));
    assert_eq!(hold_repairs(&mut chain, &volume_ids), volume_ids.len());
}

#[test]
fn declared_rate_gains_one_window_and_no_time() {
    let parameters = Parameters { audit_period_ms: 100_000_000, ..build_production_parameters() };
    let mut chain = start_with_liar(parameters, 1 << 48);
    let (early_count, volume_ids) = capture_repairs(&mut chain);
    assert_matches!((early_count - volume_ids.len(), volume_ids.len()), (208..=220, 15..=17));

    let mut fork = chain.clone();
    wait_for_units(&mut fork, 5);
    assert_eq!(list_liar_repairs(&fork.state).len(), 0, "the liar must lose its repairs and get no others");
    assert_eq!(hold_repairs(&mut chain, &volume_ids), 0);
}

#[test]
fn low_declared_rate_or_a_full_disk_gets_no_repair_that_others_can_take() {
    let mut chain = start_with_liar(build_production_parameters(), 20 << 20);
    let full_id = derive_operator_id(10);
    chain.produce_block(vec![chain.sign_operator_action(full_id, OperatorAction::SetDiskFull(true))]);
    let (early_count, volume_ids) = capture_repairs(&mut chain);
    assert_matches!((early_count, volume_ids.len()), (200.., 0));
    assert!(list_working_repairers(&chain.state).all(|(_, repairer)| repairer.operator_id != full_id));
}

#[test]
fn feigned_silence_of_a_quarter_turns_early_repair_off_only_in_version_1() {
    let count_early_repairs = |parameters, silent_count| {
        let mut chain = start_with_liar(parameters, 48 << 20);
        silence_operators(&mut chain, silent_count);
        list_working_repairers(&chain.state).count()
    };
    assert_eq!(count_early_repairs(build_production_parameters().to_version1(), 3 + 8), 0);
    assert_matches!([11, 15].map(|count| count_early_repairs(build_production_parameters(), count)), [(152..), 0]);
}

/// Saves a file and runs until one of its holders is suspended.
fn lose_holder(chain: &mut TestChain) -> VolumeId {
    let (volume_id, [dead_id, checker_id, _]) = save_upload(chain, 3_000);
    chain.offline_ids.insert(dead_id);
    chain.run_block(vec![sign_heartbeat_requests(chain, checker_id, &[dead_id])]);
    chain.run_until(|state| state.get_operator(&dead_id).unwrap().is_suspended);
    volume_id
}

fn list_working_ids(chain: &TestChain, volume_id: VolumeId) -> Vec<OperatorId> {
    list_working_repairers(&chain.state).filter(|(id, _)| *id == volume_id).map(|(_, it)| it.operator_id).collect()
}

#[test]
fn each_stall_adds_a_spare_and_the_first_finished_replacement_cancels_the_others() {
    let mut chain = start_chain_with(Parameters { standby_count: 0, ..build_parameters() }, 16);
    let volume_id = lose_holder(&mut chain);
    for expected_counts in [(1, 1), (2, 3), (3, 5), (3, 5)] {
        let repairer_count = get_volume(&chain, volume_id).repairers().len();
        assert_eq!((list_working_ids(&chain, volume_id).len(), repairer_count), expected_counts);
        wait_for_units(&mut chain, 6);
    }
    chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 3);
    assert_eq!(get_volume(&chain, volume_id).repairers(), []);
}

#[test]
fn repair_that_is_within_its_deadline_but_behind_gets_a_spare() {
    let mut genesis = build_genesis(Parameters { min_sealing_rate: 1, standby_count: 0, ..build_parameters() }, 16, 4);
    genesis.founders.iter_mut().for_each(|founder| founder.profile.sealing_rate = 500);
    let mut chain = TestChain::from_genesis(genesis);
    let volume_id = lose_holder(&mut chain);
    let suspension_ms = chain.state.ledger_time_ms();
    for (elapsed_ms, expected_count) in [(27_000, 1), (30_000, 2), (40_000, 3)] {
        while chain.state.ledger_time_ms() < suspension_ms + elapsed_ms {
            wait_for_units(&mut chain, 1);
        }
        assert_eq!(list_working_ids(&chain, volume_id).len(), expected_count);
    }
}

#[test]
fn open_demands_hold_back_a_promotion_only_in_version_1() {
    for (parameters, copy_count) in [(build_parameters().to_version1(), 2), (build_parameters(), 3)] {
        let mut chain = start_chain_with(parameters, 7);
        let (volume_id, [dead_id, demander_id, _]) = save_upload(&mut chain, 3_000);
        chain.offline_ids.insert(dead_id);
        chain.run_block(vec![sign_demand(&chain, demander_id, volume_id, dead_id)]);
        chain.run_until(|state| {
            state.get_volume(volume_id).unwrap().repairers().iter().any(|it| it.attested_chunk_count() > 0)
        });
        let repairer_id = list_working_ids(&chain, volume_id)[0];
        chain.produce_block(vec![sign_demand(&chain, demander_id, volume_id, repairer_id)]);
        wait_for_units(&mut chain, 10);
        assert_eq!(get_volume(&chain, volume_id).count_good_copies(), copy_count);
    }
}
