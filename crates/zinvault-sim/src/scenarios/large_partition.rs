//! A large network splits in half for a minute during the peak.

use super::{ScenarioOptions, build_filing_load, start_under_load};
use crate::checks::{UsageSample, check_recovery};
use crate::report::Metrics;
use crate::simulation::Simulation;
use crate::world::World;

const PARTITION_START_MS: u64 = 120_000;
const PARTITION_DURATION_MS: u64 = 60_000;
/// The time after the partition over which the nodes' usage is reported.
const MEASURED_RECOVERY_MS: u64 = 120_000;
/// The time before the partition that counts as normal.
const WINDOW_MS: u64 = 60_000;
/// The time after the partition by which the block rate should be normal.
const SETTLING_MS: u64 = 30_000;

/// The means over all nodes for one period.
struct Period {
    block_interval_ms: f64,
    received_mbit_s: f64,
}

fn measure_period(simulation: &mut Simulation, duration_ms: u64) -> Period {
    let sum_heights =
        |world: &World| world.nodes.iter().filter_map(|node| Some(node.get_view()?.tip.block.height)).sum::<u64>();
    let (start_heights, start_usage) = (sum_heights(&simulation.world), UsageSample::new(&simulation.world));
    simulation.run_for(duration_ms);
    let world = &simulation.world;
    let [_, (received_mbit_s, _), ..] = start_usage.compute_rates(&UsageSample::new(world));
    let block_count = sum_heights(world).saturating_sub(start_heights).max(1) as f64 / world.nodes.len() as f64;
    Period { block_interval_ms: duration_ms as f64 / block_count, received_mbit_s }
}

pub(super) fn run_large_partition(seed: u64, options: &ScenarioOptions) -> Metrics {
    let config = options.build_config(seed, 1_000, 600);
    let remaining_ms = options.compute_duration_ms(&config, 18);
    let load = build_filing_load(&config, [(PARTITION_START_MS + PARTITION_DURATION_MS + remaining_ms, true)]);
    let sides = (0..config.node_count).map(|index| (index % 2) as u8).collect();
    let mut simulation = start_under_load(config, &load);
    simulation.run_for(PARTITION_START_MS - WINDOW_MS);
    let normal = measure_period(&mut simulation, WINDOW_MS);
    simulation.world.partition_network(sides, false);
    simulation.run_for(PARTITION_DURATION_MS);
    simulation.world.heal_network();
    let heal_height = simulation.world.final_state.height();
    let (heal_usage, measured_ms) = (UsageSample::new(&simulation.world), remaining_ms.min(MEASURED_RECOVERY_MS));
    let settling = measure_period(&mut simulation, SETTLING_MS);
    let settled = measure_period(&mut simulation, measured_ms.saturating_sub(SETTLING_MS));
    let metrics = &mut simulation.world.metrics;
    metrics.set_figure("block_interval_ratio_after_heal", settled.block_interval_ms / normal.block_interval_ms);
    metrics.set_figure(
        "traffic_ratio_after_heal",
        settling.received_mbit_s.max(settled.received_mbit_s) / normal.received_mbit_s,
    );
    let [(cores, _), (received_mbit_s, _), ..] = heal_usage.compute_rates(&UsageSample::new(&simulation.world));
    simulation.world.metrics.set_figure("node_cores_after_heal", cores);
    simulation.world.metrics.set_figure("node_received_mbit_s_after_heal", received_mbit_s);
    simulation.run_for(remaining_ms - measured_ms);
    let block_count = simulation.world.final_state.height() - heal_height;
    simulation.world.metrics.extra_figures.insert("mean_final_blocks_after_heal", block_count as f64);
    check_recovery(&mut simulation);
    simulation.into_metrics()
}
