//! Networks in which a coalition of founders cheats.

use rand::Rng;
use zinvault_ledger::test_utils::build_profile;

use super::{ScenarioOptions, build_filing_load, build_light_load, start_under_load};
use crate::actors::{Load, MembershipChange, Owners};
use crate::adversaries::{Coalition, Grinder, JunkUploader, PrivateChain, ShareMeter, TicketForger};
use crate::baseline::{Conditions, run_baseline};
use crate::checks::check_recovery;
use crate::config::{Detail, WorldConfig};
use crate::report::Metrics;
use crate::simulation::Simulation;

/// The factor by which a grinder's hardware exceeds an ordinary operator's, in the baseline.
const GRINDER_SPEED_FACTOR: u64 = 10;
/// With a fifth of the capacity, each identity then has a little less than the least bond pays for.
const IDENTITIES_PER_FOUNDER: usize = 3;

/// A network under alternating peak and quiet, whose volumes are so small that sealed bytes soon outweigh the
/// founders' starting weight.
fn plan_share_attack(seed: u64, options: &ScenarioOptions) -> (WorldConfig, Load, Coalition) {
    let mut config = WorldConfig { detail: Detail::Bulk, ..options.build_config(seed, 30, 30) };
    config.parameters.volume_bytes = 256 << 20;
    let phase_ms = options.compute_duration_ms(&config, 1_000) / 8;
    let load = build_filing_load(&config, (0..12).map(|index| (phase_ms, index % 2 == 0)));
    let coalition = Coalition::with_weight(config.operator_count, options.attacker_weight.unwrap_or(0.2));
    (config, load, coalition)
}

fn run_baseline_attack(config: &WorldConfig, load: &Load, coalition: Coalition, speed_factor: u64) -> Metrics {
    let sealing_rate = build_profile(0).sealing_rate;
    let (attacker_count, junk_rate) =
        (coalition.member_count, coalition.member_count as u64 * sealing_rate * speed_factor);
    run_baseline(config, load, &Conditions { attacker_count, junk_rate, ..Conditions::default() })
}

pub(super) fn start_attack(config: WorldConfig, load: &Load, coalition: Coalition) -> Simulation {
    let mut simulation = start_under_load(config, load);
    let meter = ShareMeter::new(&mut simulation.world, coalition);
    simulation.add_actor(meter);
    simulation
}

fn start_junk_attack(config: WorldConfig, load: &Load, coalition: Coalition) -> Simulation {
    let mut simulation = start_attack(config, load, coalition);
    let peak_bytes_per_second = load.phases[0].1 * load.mean_file_bytes / 60;
    simulation.add_actor(JunkUploader::new(coalition, peak_bytes_per_second, load.compute_duration_ms()));
    simulation
}

pub(super) fn finish_attack(mut simulation: Simulation, load: &Load) -> Metrics {
    simulation.run_for(load.compute_duration_ms());
    check_recovery(&mut simulation);
    simulation.into_metrics()
}

pub(super) fn run_junk_mining(seed: u64, options: &ScenarioOptions) -> Metrics {
    let (config, load, coalition) = plan_share_attack(seed, options);
    if options.baseline {
        return run_baseline_attack(&config, &load, coalition, 1);
    }
    let mut simulation = start_junk_attack(config, &load, coalition);
    let forger = TicketForger::new(&mut simulation.world, 0);
    simulation.add_actor(forger);
    finish_attack(simulation, &load)
}

/// One founder registers many identities, which bring its share of the capacity to the attacker's weight, and steers
/// junk to them.
pub(super) fn run_small_identities(seed: u64, options: &ScenarioOptions) -> Metrics {
    let (mut config, load, _) = plan_share_attack(seed, options);
    let founder_count = config.operator_count;
    config.node_count = founder_count;
    config.add_joiners(IDENTITIES_PER_FOUNDER * founder_count);
    let share = options.attacker_weight.unwrap_or(0.2);
    let founder_capacity_count = (founder_count - 1) as f64 * share / (1.0 - share) - 1.0;
    let total_bytes = (founder_capacity_count * build_profile(0).capacity_bytes as f64) as u64;
    let capacity_bytes = (total_bytes / config.joiner_count as u64).max(config.parameters.volume_bytes);
    let changes = config.list_joiners().map(|index| (0, index, MembershipChange::Join { capacity_bytes }));
    let coalition = Coalition { member_count: 1, first_identity_index: founder_count };
    let mut simulation = start_junk_attack(config, &load, coalition);
    simulation.add_actor(Owners { pending_changes: changes.collect() });
    finish_attack(simulation, &load)
}

/// An even partition stalls the chain at its cap. Shortly before it ends, the coalition starts to release private
/// chains whose timestamps lie at the start of the stall. Its witnesses grind throughout.
pub(super) fn run_backdating(seed: u64, options: &ScenarioOptions) -> Metrics {
    const PARTITION_START_MS: u64 = 120_000;

    let config = options.build_config(seed, 31, 31);
    let stall_ms = options.compute_duration_ms(&config, 60);
    let coalition = Coalition::with_weight(config.operator_count, options.attacker_weight.unwrap_or(0.33));
    let sides = (0..config.node_count).map(|index| (index % 2) as u8).collect();
    let mut simulation = start_attack(config, &build_light_load(PARTITION_START_MS + stall_ms), coalition);
    let grinder = Grinder::new(&mut simulation.world, coalition);
    simulation.add_actor(grinder);
    simulation.run_for(PARTITION_START_MS);
    simulation.world.partition_network(sides, false);
    simulation.run_for(stall_ms);
    simulation.add_actor(PrivateChain::new(coalition));
    let lead_ms = simulation.world.random.random_range(0..120_000);
    simulation.run_for(lead_ms);
    simulation.world.heal_network();
    check_recovery(&mut simulation);
    simulation.into_metrics()
}

pub(super) fn run_grinding(seed: u64, options: &ScenarioOptions) -> Metrics {
    let (config, load, coalition) = plan_share_attack(seed, options);
    if options.baseline {
        return run_baseline_attack(&config, &load, coalition, GRINDER_SPEED_FACTOR);
    }
    let mut simulation = start_attack(config, &load, coalition);
    let grinder = Grinder::new(&mut simulation.world, coalition);
    simulation.add_actor(grinder);
    finish_attack(simulation, &load)
}
