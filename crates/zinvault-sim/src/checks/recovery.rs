//! Checks that a network returns to full health after its faults have ended.

use rand::Rng;
use rand::seq::SliceRandom;
use zinvault_ledger::ids::{Height, REPLICA_COUNT};
use zinvault_ledger::volume::Volume;
use zinvault_ledger::voters::sum_weights;

use crate::report::{Property, to_seconds};
use crate::simulation::Simulation;
use crate::world::{NodeIndex, World};

/// The time after a failure within which every saved file is back at three copies.
pub const REPAIR_DEADLINE_MS: u64 = 15 * 60_000;

/// Counts the holders of `volume` that are in good standing, are running and have its saved files on disk.
pub fn count_live_copies(world: &World, volume: &Volume) -> usize {
    let saved = volume.saved_prefix;
    let holders = volume.list_good_copies(saved.chunk_count);
    holders
        .map(|holder| &world.nodes[world.get_operator_index(&holder.operator_id)])
        .filter(|node| node.is_running() && node.disk.files.sealed_prefixes.contains(&saved.deal_root))
        .count()
}

fn find_lagging_node(world: &World, target_height: Height) -> Option<String> {
    let honest_nodes = world.nodes.iter().enumerate().filter(|(_, node)| node.is_honest);
    let (index, view) = honest_nodes
        .filter_map(|(index, node)| Some((index, node.get_view()?)))
        .find(|(_, view)| view.finalized.block.height < target_height || !view.is_synced() || view.is_abstaining)?;
    Some(format!(
        "node {index} has final height {} and tip height {}, expected {target_height} ({:?}, {:?}, abstaining: {})",
        view.finalized.block.height, view.tip.block.height, view.unsynced_reason, view.pause_reason, view.is_abstaining,
    ))
}

/// Describes the uploads that have no receipt, if there are any.
pub fn find_pending_uploads(world: &World) -> Option<String> {
    let pending_count = world.metrics.pending_upload_count;
    (pending_count > 0).then(|| format!("{pending_count} uploads have no receipt"))
}

fn find_short_volume(world: &World) -> Option<String> {
    let mut volumes = world.final_state.list_volumes().filter(|volume| volume.saved_prefix.deal_count > 0);
    let volume = volumes.find(|volume| count_live_copies(world, volume) < REPLICA_COUNT)?;
    Some(format!("volume {} has {} live copies", volume.id, count_live_copies(world, volume)))
}

/// Runs until every running node has finalized new blocks, every upload has a receipt and every saved file has three
/// copies. Whatever is missing at the repair deadline is a violation.
pub fn check_recovery(simulation: &mut Simulation) {
    let start_ms = simulation.world.now_ms();
    let target_height =
        simulation.world.final_state.height() + simulation.world.config.parameters.confirmation_depth + 2;
    let list_violations = |world: &World| {
        let stall = find_lagging_node(world, target_height).or_else(|| find_pending_uploads(world));
        let findings = [(Property::Progress, stall), (Property::Durability, find_short_volume(world))];
        findings.into_iter().filter_map(|(property, description)| Some((property, description?)))
    };
    simulation.run_until(REPAIR_DEADLINE_MS, |world| list_violations(world).next().is_none());
    let world = &mut simulation.world;
    for (property, description) in list_violations(world) {
        world.report_violation(property, description);
    }
    world.metrics.extra_figures.insert("recovery_s", to_seconds(world.now_ms() - start_ms));
}

/// Isolates a voter for a while, stops as many others as the quorum can spare, and restarts that voter without its chain
/// store. The chain must then advance, which takes that voter's votes.
pub fn check_minimal_quorum(simulation: &mut Simulation) {
    let world = &mut simulation.world;
    let mut indices = Vec::from_iter(0..world.config.operator_count);
    indices.shuffle(&mut world.random);
    let (wiped_index, mut stopped_indices) = (indices[0], Vec::new());
    for &index in &indices[1..] {
        stopped_indices.push(index);
        if !has_quorum_without(world, &stopped_indices) {
            stopped_indices.pop();
        }
    }
    if !has_quorum_without(world, &[wiped_index]) {
        return;
    }
    // What the isolated voter shares only with nodes that stop is lost as well.
    let is_isolated = |index| index == wiped_index || (stopped_indices.contains(&index) && world.random.random());
    let sides = (0..world.nodes.len()).map(is_isolated).map(Into::into).collect();
    let (is_one_way, isolation_ms) = (world.random.random_bool(0.2), world.random.random_range(0..120_000));
    if world.random.random() {
        stopped_indices.iter().for_each(|&index| world.stop_node(index));
    }
    world.partition_network(sides, is_one_way);
    simulation.run_for(isolation_ms);

    let world = &mut simulation.world;
    stopped_indices.iter().chain([&wiped_index]).for_each(|&index| world.stop_node(index));
    let disk = &mut world.nodes[wiped_index].disk;
    disk.files = std::mem::take(disk).files;
    world.heal_network();
    world.start_node(wiped_index);
    let target_height = world.final_state.height() + world.config.parameters.confirmation_depth + 1;
    // Weight may move to the stopped voters.
    let is_done =
        |world: &World| world.final_state.height() >= target_height || !has_quorum_without(world, &stopped_indices);
    simulation.run_until(REPAIR_DEADLINE_MS, is_done);
    let world = &mut simulation.world;
    if !is_done(world) {
        let lag = find_lagging_node(world, target_height).unwrap_or_default();
        let description = format!("a quorum stalls after node {wiped_index} has lost its chain store: {lag}");
        world.report_violation(Property::Progress, description);
    }
    stopped_indices.iter().for_each(|&index| world.start_node(index));
}

fn has_quorum_without(world: &World, indices: &[NodeIndex]) -> bool {
    world.final_state.next_voters().into_iter().chain([world.final_state.voters()]).all(|set| {
        let others = set.voters.iter().filter(|voter| !indices.contains(&world.get_operator_index(&voter.operator_id)));
        sum_weights(others) >= set.compute_quorum_weight()
    })
}

/// Runs until the operators on `leavers` have handed over all their copies, which is due within the repair deadline.
pub fn check_exits(simulation: &mut Simulation, leavers: &[NodeIndex]) {
    let find_holder = |world: &World| {
        let has_copies = |operator_id| world.final_state.list_operator_volumes(&operator_id).next().is_some();
        leavers.iter().find(|&&index| world.nodes[index].operator_id.is_some_and(has_copies))
    };
    simulation.run_until(REPAIR_DEADLINE_MS, |world| find_holder(world).is_none());
    if let Some(index) = find_holder(&simulation.world) {
        simulation.world.report_violation(Property::Progress, format!("node {index} still has copies after its exit"));
    }
}
