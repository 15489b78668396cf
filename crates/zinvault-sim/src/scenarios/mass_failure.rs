//! A tenth of the operators, or a whole site, vanishes for good during the peak.

use std::sync::Arc;

use rand::seq::index::sample;
use zinvault_consensus::ChainBlock;
use zinvault_ledger::ids::{CHUNK_BYTES, REPLICA_COUNT, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;

use super::{ScenarioOptions, build_filing_load, start_under_load};
use crate::actors::ForcedReorgs;
use crate::adversaries::Saboteurs;
use crate::baseline::{Conditions, run_baseline};
use crate::checks::{REPAIR_DEADLINE_MS, count_live_copies, find_pending_uploads};
use crate::durability::{compute_storage_factor, draw_failure_sets, has_client_files};
use crate::report::{Metrics, Property, to_seconds};
use crate::simulation::Actor;
use crate::world::World;

/// The time from the start of the peak to the failure.
const FAILURE_TIME_MS: u64 = 180_000;
/// The bytes per second and per founder that repair a tenth of the copies in nine minutes.
const BASELINE_REPAIR_RATE: u64 = 40_000_000;

/// The sites of `site-failure`.
const SITE_COUNT: usize = 5;

/// The repair times of `short_volume_ids` and of `refused_volume_ids`.
const REPAIR_FIGURES: [&str; 2] = ["repair_s", "refused_repair_s"];

/// Stops a tenth of the operators, and measures the time until the last repair is final.
struct MassFailure {
    /// The first founders, which survive and count as no source.
    saboteur_count: usize,
    /// The volumes that have lost a holder and have an honest one left.
    short_volume_ids: Vec<VolumeId>,
    /// The other volumes that have lost a holder, and that honest operators can still copy or decode.
    refused_volume_ids: Vec<VolumeId>,
}

impl MassFailure {
    /// Records when the first repairs are assigned and when all suspensions are final, and the greatest backlog.
    fn record_phases(&self, world: &mut World, state: &State) {
        let mut volumes = self.short_volume_ids.iter().filter_map(|&volume_id| state.get_volume(volume_id));
        let is_assigned = volumes.any(|volume| !volume.repairers().is_empty());
        let is_suspended = (state.list_operators())
            .all(|operator| operator.is_suspended || world.nodes[world.get_operator_index(&operator.id)].is_running());
        let elapsed_s = to_seconds(world.now_ms() - FAILURE_TIME_MS);
        let figures = &mut world.metrics.extra_figures;
        for (name, is_reached) in [("assignment_s", is_assigned), ("suspension_s", is_suspended)] {
            if is_reached {
                figures.entry(name).or_insert(elapsed_s);
            }
        }
        let lapsed_count = state.list_volumes().filter(|it| it.parity.coverage.is_some_and(|it| it.has_lapsed)).count();
        figures.insert("lapsed_parity_volumes", lapsed_count as f64);
        figures.extend((lapsed_count > 0).then_some(("parity_s", elapsed_s)));
        let backlog_bytes = state.list_operators().map(|operator| operator.usage.backlog_bytes).max().unwrap_or(0);
        let max_backlog_gb = figures.entry("max_backlog_gb").or_default();
        *max_backlog_gb = max_backlog_gb.max(backlog_bytes as f64 / 1e9);
    }
}

impl Actor for MassFailure {
    fn handle_timer(&mut self, world: &mut World, _: u64) {
        let operator_count = world.config.operator_count;
        let offsets = match world.config.site_count {
            Some(site_count) => (0..operator_count).step_by(site_count).collect(),
            None => {
                sample(&mut world.random, operator_count - self.saboteur_count, operator_count.div_ceil(10)).into_vec()
            }
        };
        for offset in offsets {
            let index = self.saboteur_count + offset;
            world.stop_node(index);
            world.nodes[index].is_destroyed = true;
        }
        let (mut repair_bytes, mut orphaned_count, mut lost_volume_count, mut lost_file_count) = (0, 0, 0, 0);
        // Only the nodes from `first_index` on count as sources.
        let is_recoverable = |volume: &Volume, first_index| {
            let has_copy = |volume: &Volume| {
                let indices = volume.list_source_ids().into_iter().map(|id| world.get_operator_index(&id));
                indices.filter(|index| *index >= first_index).map(|index| &world.nodes[index]).any(|node| {
                    node.is_running() && node.disk.files.sealed_prefixes.contains(&volume.saved_prefix.deal_root)
                })
            };
            has_copy(volume) || world.final_state.can_decode(volume, has_copy)
        };
        for volume in world.final_state.list_volumes() {
            let is_dead = |holder_id: &_| !world.nodes[world.get_operator_index(holder_id)].is_running();
            let is_source =
                |holder_id: &_| !is_dead(holder_id) && world.get_operator_index(holder_id) >= self.saboteur_count;
            match volume.holder_ids().into_iter().filter(is_dead).count() {
                0 => {}
                REPLICA_COUNT if !has_client_files(volume) => {}
                REPLICA_COUNT if is_recoverable(volume, 0) => {
                    orphaned_count += 1;
                    if self.saboteur_count == 0 {
                        self.short_volume_ids.push(volume.id);
                    } else if is_recoverable(volume, self.saboteur_count) {
                        self.refused_volume_ids.push(volume.id);
                    }
                }
                REPLICA_COUNT => {
                    lost_volume_count += 1;
                    lost_file_count += volume.saved_prefix.deal_count;
                }
                _ if !volume.holder_ids().iter().any(is_source) => {
                    let is_counted = has_client_files(volume) && is_recoverable(volume, self.saboteur_count);
                    self.refused_volume_ids.extend(is_counted.then_some(volume.id));
                }
                dead_count => {
                    repair_bytes += dead_count as u64 * volume.prefix.chunk_count * CHUNK_BYTES;
                    self.short_volume_ids.push(volume.id);
                }
            }
        }
        let figures = [("repaired_tb", repair_bytes as f64 / 1e12), ("lost_volumes", f64::from(lost_volume_count))];
        world.metrics.extra_figures.extend(figures);
        world.metrics.set_figure("refused_volumes", self.refused_volume_ids.len() as f64);
        world.metrics.set_figure("lost_files", lost_file_count.into());
        if lost_file_count > 0 && world.config.site_count.is_some() {
            world.report_violation(
                Property::Durability,
                format!("the loss of one site has lost {lost_file_count} files"),
            );
        }
        world.metrics.set_figure("recoverable_volumes", f64::from(orphaned_count));
        world.metrics.set_figure("storage_factor", compute_storage_factor(&world.final_state));
        for (name, divisor) in [("mean_lossless_tenth_fraction", 10), ("mean_lossless_fifth_fraction", 5)] {
            let estimate = draw_failure_sets(&world.final_state, operator_count.div_ceil(divisor), world.config.seed);
            world.metrics.set_figure(name, estimate.lossless_fraction);
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        self.record_phases(world, block.state());
        for (name, volume_ids) in REPAIR_FIGURES.into_iter().zip([&self.short_volume_ids, &self.refused_volume_ids]) {
            let mut volumes = volume_ids.iter().filter_map(|&volume_id| block.state().get_volume(volume_id));
            if volumes.any(|it| it.prefix.deal_count > 0 && count_live_copies(world, it) < REPLICA_COUNT) {
                world.metrics.extra_figures.remove(name);
            } else {
                let repair_s = to_seconds(world.now_ms() - FAILURE_TIME_MS);
                world.metrics.extra_figures.entry(name).or_insert(repair_s);
            }
        }
    }

    fn finish_run(&mut self, world: &mut World) {
        let deadline_s = to_seconds(get_repair_deadline_ms(world));
        for name in REPAIR_FIGURES {
            let repair_s = world.metrics.extra_figures.get(name).copied();
            if repair_s.is_none_or(|repair_s| repair_s > deadline_s) {
                let description = format!("{name} is {repair_s:?}, expected at most {deadline_s}");
                world.report_violation(Property::Durability, description);
            }
        }
    }
}

/// The 15 minutes hold for the loss of a tenth. A site has twice the copies.
fn get_repair_deadline_ms(world: &World) -> u64 {
    REPAIR_DEADLINE_MS * if world.config.site_count.is_some() { 2 } else { 1 }
}

/// What else works against the repair.
pub(super) enum Hindrance {
    None,
    Reorgs,
    WholeSite,
    Sabotage { records_false_progress: bool },
}

pub(super) fn run_mass_failure(seed: u64, options: &ScenarioOptions, hindrance: Hindrance) -> Metrics {
    let mut config = options.build_config(seed, 1_000, 600);
    config.full_volume_count = options.archive_volumes.unwrap_or(40_000) as usize * config.operator_count / 600;
    config.site_count = matches!(hindrance, Hindrance::WholeSite).then_some(SITE_COUNT);
    let load = build_filing_load(&config, [(options.compute_duration_ms(&config, 180), true)]);
    if options.baseline {
        let repair = (FAILURE_TIME_MS..FAILURE_TIME_MS + 540_000, BASELINE_REPAIR_RATE * config.operator_count as u64);
        return run_baseline(&config, &load, &Conditions { repair, ..Conditions::default() });
    }
    let mut simulation = start_under_load(config, &load);
    let mut saboteur_count = 0;
    if let Hindrance::Sabotage { records_false_progress } = hindrance {
        let share = options.attacker_weight.unwrap_or(0.25).min(0.5);
        saboteur_count = (simulation.world.config.operator_count as f64 * share) as usize;
        let mut saboteurs = Saboteurs::new(&mut simulation.world, 0..saboteur_count);
        saboteurs.records_false_progress = records_false_progress;
        simulation.add_actor(saboteurs);
    }
    simulation.run_for(FAILURE_TIME_MS);
    simulation.add_actor(MassFailure { saboteur_count, short_volume_ids: Vec::new(), refused_volume_ids: Vec::new() });
    if let Hindrance::Reorgs = hindrance {
        simulation.add_actor(ForcedReorgs::default());
    }
    simulation.run_until(load.compute_duration_ms() + 2 * REPAIR_DEADLINE_MS, |world| {
        let [is_repaired, is_refused_repaired] = REPAIR_FIGURES.map(|it| world.metrics.extra_figures.contains_key(it));
        let is_late = world.now_ms() > FAILURE_TIME_MS + get_repair_deadline_ms(world);
        world.metrics.pending_upload_count == 0 && is_repaired && (is_refused_repaired || is_late)
    });
    if let Some(description) = find_pending_uploads(&simulation.world) {
        simulation.world.report_violation(Property::Progress, description);
    }
    simulation.into_metrics()
}
