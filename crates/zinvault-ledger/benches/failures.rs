//! Measures what failures and hostile operators add to a block, with 600 operators and 40,000 volumes in parity groups.
//!
//! Times are the thread's CPU time, for two blocks a second under the rules of version 2 and of the current version.

use cpu_time::ThreadTime;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, OperatorAction};
use zinvault_ledger::test_utils::{ModelNetwork, build_genesis, derive_operator_id, protect_closed_volumes};

/// Applies `block_count` blocks with the results of `build_batches`, and prints their times.
fn measure_blocks(
    network: &mut ModelNetwork,
    name: &str,
    block_count: usize,
    build_batches: impl Fn(&ModelNetwork) -> Vec<VerifiedBatch>,
) {
    let mut times_ms = Vec::from_iter((0..block_count).map(|_| {
        let (template, batches) = (network.build_template(), build_batches(network));
        let start = ThreadTime::now();
        network.chain.state = network.chain.build_block(template, batches).applied.state;
        start.elapsed().as_secs_f64() * 1e3
    }));
    times_ms.sort_by(f64::total_cmp);
    let (version, median_ms, max_ms) =
        (network.state().protocol_version(), times_ms[block_count / 2], times_ms[block_count - 1]);
    println!("version {version}, {name:<40} median {median_ms:8.3} ms, maximum {max_ms:8.3} ms of {block_count}");
}

fn toggle_disk_reports(network: &ModelNetwork) -> Vec<VerifiedBatch> {
    let operators = network.state().list_operators().take(150);
    Vec::from_iter(
        operators.map(|it| network.chain.sign_operator_action(it.id, OperatorAction::SetDiskFull(!it.is_disk_full))),
    )
}

fn main() {
    let parameters = Parameters { audit_period_ms: 1 << 38, refresh_window_chunks: 1, ..Parameters::production() };
    for parameters in [parameters.to_version2(), parameters] {
        let mut network = ModelNetwork::new(build_genesis(parameters, 600, 1), 40_000);
        network.chain.state = protect_closed_volumes(network.state());
        network.run_for(60_000);
        network.block_interval_ms = 500;
        measure_blocks(&mut network, "no records", 100, |_| Vec::new());
        measure_blocks(&mut network.clone(), "150 operators toggle SetDiskFull", 40, toggle_disk_reports);

        let operator = network.state().get_operator(&derive_operator_id(100)).unwrap().clone();
        let profile = OperatorProfile { capacity_bytes: operator.usage.sealed_bytes, ..operator.profile };
        let action = AccountAction::UpdateOperator { operator_id: operator.id, profile };
        network.run_block(vec![network.chain.sign_account_action(operator.owner_id, action)]);
        network.stop_operators(&Vec::from_iter((1..=60).map(derive_operator_id)));
        measure_blocks(&mut network, "60 silent operators and a full one", 420, |_| Vec::new());
    }
}
