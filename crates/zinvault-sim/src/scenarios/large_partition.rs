//! A large network splits in half for a minute during the peak.

use super::{ScenarioOptions, build_filing_load, start_under_load};
use crate::checks::{UsageSample, check_recovery};
use crate::report::Metrics;

const PARTITION_START_MS: u64 = 120_000;
const PARTITION_DURATION_MS: u64 = 60_000;
/// The time after the partition over which the nodes' usage is reported.
const MEASURED_RECOVERY_MS: u64 = 120_000;

pub(super) fn run_large_partition(seed: u64, options: &ScenarioOptions) -> Metrics {
    let config = options.build_config(seed, 1_000, 600);
    let remaining_ms = options.compute_duration_ms(&config, 18);
    let load = build_filing_load(&config, [(PARTITION_START_MS + PARTITION_DURATION_MS + remaining_ms, true)]);
    let sides = (0..config.node_count).map(|index| (index % 2) as u8).collect();
    let mut simulation = start_under_load(config, &load);
    simulation.run_for(PARTITION_START_MS);
    simulation.world.partition_network(sides, false);
    simulation.run_for(PARTITION_DURATION_MS);
    simulation.world.heal_network();
    let heal_height = simulation.world.final_state.height();
    let (heal_usage, measured_ms) = (UsageSample::new(&simulation.world), remaining_ms.min(MEASURED_RECOVERY_MS));
    simulation.run_for(measured_ms);
    let [(cores, _), (received_mbit_s, _), _] = heal_usage.compute_rates(&UsageSample::new(&simulation.world));
    simulation.world.metrics.set_figure("node_cores_after_heal", cores);
    simulation.world.metrics.set_figure("node_received_mbit_s_after_heal", received_mbit_s);
    simulation.run_for(remaining_ms - measured_ms);
    let block_count = simulation.world.final_state.height() - heal_height;
    simulation.world.metrics.extra_figures.insert("mean_final_blocks_after_heal", block_count as f64);
    check_recovery(&mut simulation);
    simulation.into_metrics()
}
