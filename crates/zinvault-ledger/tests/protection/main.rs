//! Repair, standbys and parity never stop for good, on whole archives with production parameters and without bytes.
//!
//! Most tests run their scenario under version 2 as well, which shows that the assertions can fail.

mod archive_limit;
mod capacity;
mod disruptions;
mod groups;
mod maintenance;
mod placement;
mod random_faults;
mod rate_limits;
mod replacements;
mod sweeps;
mod wide_groups;

use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::operator::Operator;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{ModelNetwork, build_genesis};
use zinvault_ledger::volume::Volume;

const GIB: u64 = 1 << 30;
const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const REPAIR_DEADLINE_MS: u64 = 15 * MINUTE_MS;

fn build_parameters() -> Parameters {
    Parameters { refresh_window_chunks: 1, ..Parameters::production() }
}

/// Returns the results of `run_scenario` under version 2 and under the current version.
fn run_in_both_versions<T>(run_scenario: impl Fn(Parameters) -> T) -> [T; 2] {
    [build_parameters().to_version2(), build_parameters()].map(run_scenario)
}

fn start_network(parameters: Parameters, operator_count: usize, volume_count: usize) -> ModelNetwork {
    let mut network = ModelNetwork::new(build_genesis(parameters, operator_count, 1), volume_count);
    network.run_for(MINUTE_MS);
    network
}

fn save_file(network: &mut ModelNetwork, size: u64) -> (VolumeId, [OperatorId; 3]) {
    let volume_id = network.upload_file(size).unwrap();
    assert!(network.run_until(MINUTE_MS, |state| !state.get_volume(volume_id).unwrap().has_waiting_receipts()));
    (volume_id, get_volume(network, volume_id).holder_ids())
}

fn migrate_network(network: &mut ModelNetwork) {
    network.chain.state = network.state().migrate();
}

/// Builds the next block, and asserts that a snapshot of its state has the root of its header.
fn assert_snapshot_restores(network: &ModelNetwork) {
    let built = network.chain.build_block(network.build_template(), Vec::new());
    let snapshot = built.applied.state.encode_snapshot();
    let restored = State::from_snapshot(&network.chain.genesis, built.block.header(), &snapshot).unwrap();
    assert_eq!(restored.forming_groups(), built.applied.state.forming_groups());
}

fn get_volume(network: &ModelNetwork, volume_id: VolumeId) -> &Volume {
    network.state().get_volume(volume_id).unwrap()
}

fn get_operator(network: &ModelNetwork, operator_id: OperatorId) -> &Operator {
    network.state().get_operator(&operator_id).unwrap()
}

fn is_on_probation(network: &ModelNetwork, operator_id: OperatorId) -> bool {
    get_operator(network, operator_id).probation_end_ms > network.state().ledger_time_ms()
}
