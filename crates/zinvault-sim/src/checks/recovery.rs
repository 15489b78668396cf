//! Checks that a network returns to full health after its faults have ended.

use zinvault_ledger::ids::{Height, REPLICA_COUNT};
use zinvault_ledger::volume::Volume;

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
