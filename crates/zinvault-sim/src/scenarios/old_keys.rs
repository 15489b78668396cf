//! All founders leave, and then offer a chain of their own from genesis on.

use zinvault_consensus::Status;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::build_profile;
use zinvault_seal::Hash;

use super::{ScenarioOptions, build_light_load, start_under_load};
use crate::actors::{MembershipChange, Owners};
use crate::adversaries::{Coalition, OldKeyFork};
use crate::checks::check_recovery;
use crate::config::WorldConfig;
use crate::report::{Metrics, Property};
use crate::simulation::Simulation;
use crate::world::{Disk, World};

const HANDOVER_TIMEOUT_MS: u64 = 3_600_000;
/// The time for which starting nodes reach only the former founders.
const ECLIPSE_DURATION_MS: u64 = 120_000;

/// Runs the founders alone, without load, until their chain is longer than `height`.
fn build_fork(config: &WorldConfig, coalition: Coalition, height: u64) -> Option<OldKeyFork> {
    let node_count = config.operator_count;
    let config = WorldConfig { node_count, joiner_count: 0, retained_block_count: u64::MAX, ..config.clone() };
    let timeout_ms = 2 * height * config.parameters.idle_interval_ms();
    let mut simulation = Simulation::new(config);
    simulation.run_until(timeout_ms, |world| world.final_state.height() > height);
    let node = &simulation.world.nodes[0];
    let finalized = node.get_view()?.finalized.block;
    let status = Status { finalized, tip: finalized, tip_witness_rank: 0 };
    Some(OldKeyFork { coalition, disk: node.disk.clone(), status })
}

fn build_checkpoint(state: &State) -> TrustedVoters {
    TrustedVoters {
        network_id: *state.network_id(),
        block: BlockRef { height: state.height(), hash: state.tip_hash() },
        voters: state.voters().as_ref().into(),
        next_voter_set_hash: state.next_voters().map_or(Hash::ZERO, |voters| voters.compute_hash()),
        restart_set_hashes: Vec::new(),
    }
}

/// Returns whether no node's final voter set has a founder.
fn are_founders_superseded(world: &World) -> bool {
    let views = world.nodes.iter().filter_map(|node| node.get_view());
    let mut voters = views.flat_map(|view| &view.finalized.state.voters().voters).peekable();
    voters.peek().is_some() && voters.all(|it| world.get_operator_index(&it.operator_id) >= world.config.operator_count)
}

/// Three observers start while they reach only the former founders: one with its disk, one with a checkpoint, and one
/// with only the genesis document. The last has no way to tell the chains apart, and shows that the fork is valid.
pub(super) fn run_old_keys(seed: u64, options: &ScenarioOptions) -> Metrics {
    let mut config = options.build_config(seed, 5, 5);
    config.add_joiners(config.operator_count);
    let observers @ [restarted_node, checkpoint_node, genesis_node] =
        [0, 1, 2].map(|offset| config.node_count + offset);
    config.node_count += observers.len();
    let coalition = Coalition::with_weight(config.operator_count, 1.0);
    let join = MembershipChange::Join { capacity_bytes: build_profile(0).capacity_bytes };
    let changes = (0..config.list_joiners().end)
        .map(|index| (0, index, if coalition.has_node(index) { MembershipChange::Exit } else { join }));
    let duration_ms = options.compute_duration_ms(&config, 120);
    let mut simulation = start_under_load(config.clone(), &build_light_load(duration_ms));
    simulation.add_actor(Owners { pending_changes: changes.collect() });
    simulation.run_until(HANDOVER_TIMEOUT_MS, are_founders_superseded);

    let fork_height =
        simulation.world.final_state.height() + 2 * config.parameters.epoch_ms / config.parameters.time_unit_ms();
    let Some(fork) = build_fork(&config, coalition, fork_height).filter(|_| are_founders_superseded(&simulation.world))
    else {
        simulation.world.report_violation(Property::Progress, "the founders still vote after their exit".to_owned());
        return simulation.into_metrics();
    };
    observers.iter().for_each(|&index| simulation.world.stop_node(index));
    simulation.add_actor(fork);

    let world = &mut simulation.world;
    (0..coalition.member_count).chain([genesis_node]).for_each(|index| world.nodes[index].is_honest = false);
    world.nodes[restarted_node].disk = world.nodes[config.operator_count].disk.clone();
    [checkpoint_node, genesis_node].iter().for_each(|&index| world.nodes[index].disk = Disk::default());
    world.nodes[checkpoint_node].checkpoint = Some(build_checkpoint(&world.final_state));
    let sides = (0..config.node_count).map(|index| u8::from(coalition.has_node(index) || observers.contains(&index)));
    world.partition_network(sides.collect(), false);
    observers.iter().for_each(|&index| world.start_node(index));
    simulation.run_for(ECLIPSE_DURATION_MS);

    let world = &mut simulation.world;
    let deceived_height = world.nodes[genesis_node].get_view().map_or(0, |view| view.finalized.block.height);
    world.metrics.extra_figures.insert("fork_height_without_checkpoint", deceived_height as f64);
    world.stop_node(genesis_node);
    world.heal_network();
    simulation.run_for(duration_ms.saturating_sub(simulation.world.now_ms()));
    check_recovery(&mut simulation);
    simulation.into_metrics()
}
