//! A failure changes a bounded number of volumes in each block, and takes effect for uploads at once.

use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::saved::Saved;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::derive_operator_id;
use zinvault_ledger::volume::{ReplicaStatus, SuspensionReason};

use crate::*;

const FAST_BLOCK_MS: u64 = 250;

/// Starts 20 operators with 450 copies each, which no standby or parity protects.
fn start_aged_network(parameters: Parameters) -> ModelNetwork {
    start_network(Parameters { standby_count: 0, parity_group_size: 0, ..parameters }, 20, 3_000)
}

fn list_statuses(state: &State, operator_id: OperatorId) -> Vec<ReplicaStatus> {
    let replicas = state.list_operator_volumes(&operator_id).filter_map(|volume| volume.find_replica(&operator_id));
    replicas.map(|replica| replica.status).collect()
}

/// Runs slow blocks until shortly before the deadline of the heartbeats, and fast ones until the suspension.
fn run_until_suspension(network: &mut ModelNetwork, operator_id: OperatorId) {
    network.run_for(network.state().parameters().deadline_ms - 20_000);
    network.block_interval_ms = FAST_BLOCK_MS;
    assert!(network.run_until(MINUTE_MS, |state| state.get_operator(&operator_id).unwrap().is_suspended));
}

#[test]
fn suspension_reaches_all_copies_with_its_own_time_and_few_volumes_in_each_block() {
    let mut network = start_aged_network(build_parameters());
    let failed_ids = [1, 2, 3, 4].map(derive_operator_id);
    network.stop_operators(&failed_ids);
    run_until_suspension(&mut network, failed_ids[0]);
    assert!(failed_ids.iter().all(|&id| get_operator(&network, id).has_suspended_copies()));
    let (since_ms, mut block_count) = (network.state().ledger_time_ms(), 0);
    while network.state().count_sweeps() > 0 {
        let parent = network.state().clone();
        network.run_block(Vec::new());
        let changed_count = network.state().list_changed_volume_ids(&parent).len();
        assert!(changed_count <= 256, "the block changes {changed_count} volumes");
        block_count += 1;
    }
    assert!((5..20).contains(&block_count), "the sweep takes {block_count} blocks");
    let expected = ReplicaStatus::Suspended { reason: SuspensionReason::OperatorSilent, since_ms };
    for operator_id in failed_ids {
        assert!(list_statuses(network.state(), operator_id).iter().all(|status| *status == expected));
    }
    network.block_interval_ms = 10_000;
    assert!(
        network.run_until(HOUR_MS, |state| state.count_short_volumes() < 100),
        "only volumes without a copy remain"
    );
}

#[test]
fn open_volumes_and_unsaved_deals_do_not_wait_for_the_sweep() {
    // With so small an archive for its windows, no early repair closes the operator's volumes before the suspension.
    let mut genesis = build_genesis(Parameters { standby_count: 0, parity_group_size: 0, ..build_parameters() }, 40, 1);
    genesis.founders.iter_mut().for_each(|founder| founder.profile.sealing_rate = GIB);
    let mut network = ModelNetwork::new(genesis, 4_000);
    network.run_for(MINUTE_MS);
    let volume = network.state().list_open_volumes().next().unwrap();
    let (volume_id, failed_id) = (volume.id, volume.holder_ids()[0]);
    // The operator goes on sealing, and only withholds its heartbeat.
    network.manual_heartbeat_ids.push(failed_id);
    network.run_block(network.sign_heartbeat_requests(&[failed_id]));
    let deadline_ms = network.state().ledger_time_ms() + network.state().parameters().deadline_ms;
    network.run_for(network.state().parameters().deadline_ms - 20_000);
    network.block_interval_ms = FAST_BLOCK_MS;
    assert!(network.run_until(MINUTE_MS, |state| state.ledger_time_ms() + 2 * FAST_BLOCK_MS >= deadline_ms));
    assert_eq!(network.upload_file(1_000), Some(volume_id));
    network.run_block(Vec::new());

    assert!(get_operator(&network, failed_id).is_suspended && network.state().count_sweeps() == 1);
    assert!(list_statuses(network.state(), failed_id).contains(&ReplicaStatus::Active));
    assert!(network.state().list_open_volumes().all(|volume| volume.find_replica(&failed_id).is_none()));
    network.run_for(5_000);
    let names_failed_operator =
        |saved: &Saved| saved.volume_id == volume_id && saved.seals.iter().any(|seal| seal.operator_id == failed_id);
    assert_eq!(network.count_outcomes(|it| matches!(it, Outcome::Saved(saved) if names_failed_operator(saved))), 0);
}

#[test]
fn return_during_the_sweep_leaves_no_copy_suspended() {
    let mut network = start_aged_network(build_parameters());
    let failed_ids = [1, 2].map(derive_operator_id);
    network.stop_operators(&failed_ids);
    run_until_suspension(&mut network, failed_ids[0]);
    network.run_block(Vec::new());
    assert_eq!(network.state().count_sweeps(), 2);
    network.chain.offline_ids.clear();
    assert!(network.run_until(MINUTE_MS, State::is_idle));
    for operator_id in failed_ids {
        assert!(list_statuses(network.state(), operator_id).iter().all(|status| *status == ReplicaStatus::Active));
    }
}

#[test]
fn early_repair_of_version_4_continues_or_ends_after_the_upgrade() {
    let mut network = start_aged_network(build_parameters().to_version(4));
    let [dead_id, returning_id] = [1, 2].map(derive_operator_id);
    network.stop_operators(&[dead_id, returning_id]);
    network.run_for(70_000);
    assert!(list_statuses(network.state(), returning_id).contains(&ReplicaStatus::Unresponsive));
    network.chain.state = network.state().migrate();
    network.chain.offline_ids.retain(|operator_id| *operator_id == dead_id);
    network.run_for(40_000);
    assert!(list_statuses(network.state(), returning_id).iter().all(|status| *status != ReplicaStatus::Unresponsive));
    assert!(list_statuses(network.state(), dead_id).iter().all(|status| *status == ReplicaStatus::Unresponsive));
    assert!(network.run_until(REPAIR_DEADLINE_MS, |state| state.list_operator_copies(&dead_id).next().is_none()));
}
