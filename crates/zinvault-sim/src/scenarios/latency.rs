//! The time to a receipt under one condition of the network.

use std::ops::RangeInclusive;

use clap::ValueEnum;
use zinvault_ledger::pace::Pace;
use zinvault_ledger::upload_order::VolumeRole;
use zinvault_ledger::volume::Volume;

use super::{ScenarioOptions, build_filing_load, start_under_load};
use crate::adversaries::{Coalition, DelayLiar, FloodDropper, ShareMeter};
use crate::checks::{UsageSample, check_recovery};
use crate::config::WorldConfig;
use crate::report::{Metrics, Property, compute_percentile_s, to_seconds};
use crate::simulation::Simulation;
use crate::world::World;

/// The voters report their link delays within this time, before the load starts.
const WARM_UP_MS: u64 = 40_000;
const LOAD_BEFORE_FAILURE_MS: u64 = 20_000;
const FAULT_MS: u64 = WARM_UP_MS + LOAD_BEFORE_FAILURE_MS;
/// The figures `fault_receipt_*` cover the uploads from this long before a failure to [`ONSET_TAIL_MS`] after it.
const ONSET_LEAD_MS: u64 = 10_000;
const ONSET_TAIL_MS: u64 = 20_000;
const PARTITION_MS: u64 = 60_000;
const MAX_SETTLING_MS: u64 = 120_000;
/// The time after an overload or a partition from which receipts count again.
const OVERLOAD_RECOVERY_MS: u64 = 30_000;
const STARVATION_MS: u64 = 5_000;
/// A starved node has this part of the CPU that it needs, and its sealing rate is divided by the other.
const STARVED_CPU_PERMILLE: f64 = 900.0;
const STARVED_RATE_DIVISOR: u64 = 8;
/// The delay of the links of distant operators.
const DISTANT_DELAY_MS: u64 = 200;

/// What happens during the scenario `latency`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, ValueEnum)]
pub enum Condition {
    /// Peak load without faults
    #[default]
    Steady,
    /// One upload a minute, so that most meet an idle network
    Idle,
    /// `--fault-fraction` of the operators is killed
    Killed,
    /// That fraction is frozen
    Frozen,
    /// That fraction is slow: half of it has a fifth of its CPU, and the rest 10 Mbit/s
    Slow,
    /// Every 5 s, another `--fault-fraction` of the operators (1%) has too little CPU, as on a busy hypervisor
    Starved,
    /// The nodes with even and with odd indices are cut off from each other for 60 s
    Partition,
    /// The links change to delays of 0 to 2 s, and back
    LinkChange,
    /// A tenth of the operators is 200 ms from every node; its block share is `attacker_block_share`
    Distant,
    /// 30% of the weight reports the longest delay and answers pings late
    Slowing,
    /// 30% of the weight reports no delay
    Rushing,
    /// A tenth of the weight is 1 ms from every node, and forwards nothing over the mesh
    Dropping,
    /// For the first half of the load, every node has half the CPU that it used before
    Overload,
}

pub(super) fn run_latency(seed: u64, options: &ScenarioOptions) -> Metrics {
    let options = ScenarioOptions { max_delay_ms: options.max_delay_ms.or(Some(200)), ..options.clone() };
    let config = WorldConfig { has_catalog_traffic: true, ..options.build_config(seed, 1_000, 600) };
    let (operator_count, link_delay_ms) = (config.operator_count, config.link_delay_ms.clone());
    let duration_ms = options.compute_duration_ms(&config, 30);
    let mut load = build_filing_load(&config, [(WARM_UP_MS, false), (duration_ms, true)]);
    if options.condition == Condition::Idle {
        load.phases[1].1 = 1;
    }
    let mut simulation = start_under_load(config, &load);
    let tenth = Coalition::with_weight(operator_count, 0.1);
    let mut measured_period_ms = None;
    match options.condition {
        Condition::Steady | Condition::Idle => {}
        Condition::Killed | Condition::Frozen | Condition::Slow => {
            simulation.run_for(FAULT_MS);
            simulation.world.metrics.receipt_latencies_ms.clear();
            fail_operators(&mut simulation.world, options.condition, options.fault_fraction.unwrap_or(0.1));
            measured_period_ms = Some(FAULT_MS - ONSET_LEAD_MS..FAULT_MS + ONSET_TAIL_MS);
        }
        Condition::Starved => {
            starve_operators(&mut simulation, options.fault_fraction.unwrap_or(0.01), WARM_UP_MS + duration_ms);
            measured_period_ms = Some(FAULT_MS..u64::MAX);
        }
        Condition::Partition => {
            simulation.run_for(FAULT_MS);
            let sides = (0..simulation.world.nodes.len()).map(|index| (index % 2) as u8).collect();
            simulation.world.partition_network(sides, false);
            simulation.run_for(PARTITION_MS);
            simulation.world.heal_network();
            measured_period_ms = Some(FAULT_MS + PARTITION_MS + OVERLOAD_RECOVERY_MS..u64::MAX);
        }
        Condition::LinkChange => {
            simulation.run_for(WARM_UP_MS + duration_ms / 5);
            change_links(&mut simulation, 0..=2_000, "slow_down_s");
            simulation.run_for(duration_ms / 3);
            change_links(&mut simulation, link_delay_ms, "speed_up_s");
        }
        Condition::Overload => overload_nodes(&mut simulation, duration_ms / 2),
        Condition::Distant => {
            let is_distant = |first: usize, second| tenth.has_node(first.min(second));
            simulation.world.set_link_delays(|first, second| is_distant(first, second).then_some(DISTANT_DELAY_MS));
            let meter = ShareMeter::new(&mut simulation.world, tenth);
            simulation.add_actor(meter);
        }
        Condition::Dropping => {
            let coalition = Coalition::with_weight(operator_count, options.attacker_weight.unwrap_or(0.1));
            let dropper = FloodDropper::new(&mut simulation.world, coalition);
            simulation.add_actor(dropper);
        }
        Condition::Slowing | Condition::Rushing => {
            let coalition = Coalition::with_weight(operator_count, options.attacker_weight.unwrap_or(0.3));
            let link_delay_ms = if options.condition == Condition::Slowing { 2_000 } else { 0 };
            simulation.add_actor(DelayLiar::new(coalition, link_delay_ms));
        }
    }
    if simulation.world.now_ms() < WARM_UP_MS {
        simulation.run_for(WARM_UP_MS - simulation.world.now_ms());
        // The first blocks have the slowest pace under any condition.
        simulation.world.metrics.block_intervals_ms.clear();
    }
    simulation.run_for(load.compute_duration_ms().saturating_sub(simulation.world.now_ms()));
    check_recovery(&mut simulation);
    let metrics = &mut simulation.world.metrics;
    if let Some(period_ms) = measured_period_ms {
        let uploads = metrics.timed_latencies_ms.iter().filter(|(start_ms, _)| period_ms.contains(start_ms));
        let mut latencies_ms = Vec::from_iter(uploads.map(|(_, latency_ms)| *latency_ms));
        for (name, percent) in [("fault_receipt_p50_s", 50), ("fault_receipt_p99_s", 99), ("fault_receipt_max_s", 100)]
        {
            metrics.set_figure(name, compute_percentile_s(&mut latencies_ms, percent));
        }
    }
    let charged_count = simulation.world.final_state.list_operators().filter(|it| it.freeze.end_ms > 0).count();
    simulation.world.metrics.set_figure("charged_operators", charged_count as f64);
    simulation.into_metrics()
}

/// Fails `fraction` of the operators, and at least that fraction of the holders of the active volumes.
fn fail_operators(world: &mut World, condition: Condition, fraction: f64) {
    let (state, operator_count) = (world.final_state.clone(), world.config.operator_count);
    let volumes = state.list_upload_volumes().into_iter().filter(|it| it.role == VolumeRole::Active && !it.is_bulk);
    let holder_ids = volumes.filter_map(|it| state.get_volume(it.volume_id)).flat_map(Volume::holder_ids);
    let active_indices = Vec::from_iter(holder_ids.map(|id| world.get_operator_index(&id)));
    let (active, others): (Vec<_>, Vec<_>) = (0..operator_count).partition(|index| active_indices.contains(index));
    let [active_count, count] = [active.len(), operator_count].map(|total| (total as f64 * fraction).ceil() as usize);
    for (rank, index) in active.into_iter().take(active_count).chain(others).take(count).enumerate() {
        match condition {
            Condition::Killed => world.stop_node(index),
            Condition::Frozen => world.pause_node(index),
            _ if rank % 2 == 0 => world.nodes[index].machine.link_mbit_s = 10,
            _ => world.nodes[index].machine.millicores /= 5,
        }
    }
}

/// Measures the cores that the mean node uses under load, and runs until [`FAULT_MS`].
fn measure_needed_cores(simulation: &mut Simulation) -> f64 {
    simulation.run_for(WARM_UP_MS + LOAD_BEFORE_FAILURE_MS / 2);
    let start_usage = UsageSample::new(&simulation.world);
    simulation.run_for(LOAD_BEFORE_FAILURE_MS / 2);
    let [(needed_cores, _), ..] = start_usage.compute_rates(&UsageSample::new(&simulation.world));
    needed_cores
}

/// Until `end_ms`, gives `fraction` of the operators in turn less CPU than the mean node needs.
fn starve_operators(simulation: &mut Simulation, fraction: f64, end_ms: u64) {
    let millicores = (STARVED_CPU_PERMILLE * measure_needed_cores(simulation)).ceil() as u64;
    let operator_count = simulation.world.config.operator_count;
    let mut indices = (0..operator_count).cycle();
    while simulation.world.now_ms() < end_ms {
        let starved_indices = Vec::from_iter(indices.by_ref().take((operator_count as f64 * fraction).ceil() as usize));
        for &index in &starved_indices {
            let node = &mut simulation.world.nodes[index];
            (node.machine.millicores, node.sealing_rate) = (millicores, node.sealing_rate / STARVED_RATE_DIVISOR);
        }
        simulation.run_for(STARVATION_MS);
        let World { nodes, config, .. } = &mut simulation.world;
        for index in starved_indices {
            nodes[index].machine.millicores = config.millicores;
            nodes[index].sealing_rate *= STARVED_RATE_DIVISOR;
        }
    }
}

/// Reports the figures of an overload of `duration_ms` with the prefix `overload_`, and leaves the metrics to what follows.
fn overload_nodes(simulation: &mut Simulation, duration_ms: u64) {
    let needed_cores = measure_needed_cores(simulation);
    let world = &mut simulation.world;
    world.nodes.iter_mut().for_each(|node| node.machine.millicores = (500.0 * needed_cores).ceil() as u64);
    let start_height = world.final_state.height();
    world.metrics.reorged_heights.clear();
    simulation.run_for(duration_ms);

    let world = &mut simulation.world;
    let block_count = (world.final_state.height() - start_height).max(1);
    world.metrics.set_figure("overload_block_interval_s", to_seconds(duration_ms / block_count));
    let reorged_fraction = world.metrics.reorged_heights.len() as f64 / block_count as f64;
    world.metrics.set_figure("overload_reorged_height_fraction", reorged_fraction);
    world.nodes.iter_mut().for_each(|node| node.machine.millicores = world.config.millicores);
    simulation.run_for(OVERLOAD_RECOVERY_MS);
    let metrics = &mut simulation.world.metrics;
    let receipt_p99_s = compute_percentile_s(&mut std::mem::take(&mut metrics.receipt_latencies_ms), 99);
    metrics.set_figure("overload_receipt_p99_s", receipt_p99_s);
    metrics.block_intervals_ms.clear();
}

/// Scales the link delays to `delays_ms`, and reports as `figure` how long the pace takes to get within a factor of 1.5 of its target.
fn change_links(simulation: &mut Simulation, delays_ms: RangeInclusive<u64>, figure: &'static str) {
    let world = &mut simulation.world;
    let start_ms = world.now_ms();
    let expected_ms = Pace::new(&world.config.parameters, delays_ms.start().midpoint(*delays_ms.end())).round_trip_ms;
    world.config.link_delay_ms = delays_ms;
    let config = world.config.clone();
    world.set_link_delays(|first, second| Some(config.compute_link_delay_ms(first, second)));
    let is_settled =
        |world: &World| (expected_ms * 2 / 3..=expected_ms * 3 / 2).contains(&world.final_state.pace().round_trip_ms);
    simulation.run_until(MAX_SETTLING_MS, is_settled);
    let world = &mut simulation.world;
    world.metrics.set_figure(figure, to_seconds(world.now_ms() - start_ms));
    if !is_settled(world) {
        let description =
            format!("the pace is {:?}, expected a round trip of {expected_ms} ms", world.final_state.pace());
        world.report_violation(Property::Progress, description);
    }
}
