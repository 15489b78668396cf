//! Attacks on finality.

use rand::Rng;

use super::attacks::{finish_attack, start_attack};
use super::{ScenarioOptions, build_filing_load, build_light_load};
use crate::actors::{Fault, RandomFaults};
use crate::adversaries::{Coalition, DoubleSigner, PrivateChain, SilentVoters};
use crate::report::Metrics;

/// Under a third of the weight, the coalition also controls the network. From a third on, delays stay bounded, and
/// honest nodes may halt but must not disagree.
pub(super) fn run_double_signing(seed: u64, options: &ScenarioOptions) -> Metrics {
    let config = options.build_config(seed, 31, 31);
    let duration_ms = options.compute_duration_ms(&config, 60);
    let load = build_light_load(duration_ms);
    let coalition = Coalition::with_weight(config.operator_count, options.attacker_weight.unwrap_or(0.33));
    let is_under_a_third = 3 * coalition.member_count < config.operator_count;
    let mut simulation = start_attack(config, &load, coalition);
    let double_signer = DoubleSigner::new(&mut simulation.world, coalition);
    simulation.add_actor(double_signer);
    simulation.add_actor(PrivateChain::new(coalition));
    if !is_under_a_third {
        simulation.run_for(duration_ms);
        return simulation.into_metrics();
    }
    let mean_gap_ms = simulation.world.random.random_range(20_000..200_000);
    let faults = &[Fault::Partition, Fault::Partition, Fault::LossyLinks, Fault::Heal];
    simulation.add_actor(RandomFaults::new(faults, mean_gap_ms, duration_ms));
    finish_attack(simulation, &load)
}

/// The coalition cuts off as many honest operators as leave it a quorum, and behaves until the ledger has replaced
/// them. It then heals the partition and signs rival blocks and votes with the weight that it has by then.
pub(super) fn run_weight_shift(seed: u64, options: &ScenarioOptions) -> Metrics {
    const ATTACK_DURATION_MS: u64 = 300_000;

    let config = options.build_config(seed, 31, 31);
    let partition_ms = options.compute_duration_ms(&config, 90);
    let coalition = Coalition::with_weight(config.operator_count, options.attacker_weight.unwrap_or(0.33));
    let isolated_nodes = config.operator_count - (config.operator_count - 1) / 3..config.operator_count;
    let sides = (0..config.node_count).map(|index| u8::from(isolated_nodes.contains(&index))).collect();
    let mut simulation = start_attack(config, &build_light_load(partition_ms + ATTACK_DURATION_MS), coalition);
    simulation.world.partition_network(sides, false);
    simulation.run_for(partition_ms);
    simulation.world.heal_network();
    let double_signer = DoubleSigner::new(&mut simulation.world, coalition);
    simulation.add_actor(double_signer);
    simulation.run_for(ATTACK_DURATION_MS);
    simulation.into_metrics()
}

/// Without lock quorums, every block waits for twice the gossip bound.
pub(super) fn run_silent_voters(seed: u64, options: &ScenarioOptions) -> Metrics {
    let config = options.build_config(seed, 1_000, 600);
    let load = build_filing_load(&config, [(60_000, false), (options.compute_duration_ms(&config, 30), true)]);
    let coalition = Coalition::with_weight(config.operator_count, options.attacker_weight.unwrap_or(0.3));
    let mut simulation = start_attack(config, &load, coalition);
    let silent_voters = SilentVoters::new(&mut simulation.world, coalition);
    simulation.add_actor(silent_voters);
    finish_attack(simulation, &load)
}
