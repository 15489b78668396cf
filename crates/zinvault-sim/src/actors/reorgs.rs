//! Short partitions that end in a reorg of half of the nodes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use rand::Rng;
use zinvault_consensus::{ChainBlock, ChainView};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;

use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Long enough for one or two blocks on each side.
const PARTITION_DURATION_MS: u64 = 30_000;
const CONNECTED_DURATION_MS: u64 = 90_000;
/// The numbers of unfinished repairs at which the further partitions start.
const AIMED_REPAIR_COUNTS: [usize; 2] = [8, 0];
const HEAL_TOKEN: u64 = 1;

/// Splits the nodes into random halves for a quarter of the time, until the run has its `repair_s`. With an odd seed, two
/// more partitions hit the last repairs: while they fetch, and between their record and its finality.
///
/// Counts the repair assignments and completions in the blocks that are dropped.
#[derive(Default)]
pub struct ForcedReorgs {
    /// For each block that has been some node's tip and whose height is not final.
    repair_outcome_counts: BTreeMap<BlockRef, usize>,
    heal_ms: u64,
    aimed_partition_count: usize,
}

impl ForcedReorgs {
    /// Draws two sides, with the replacements of `volumes` apart from their holders.
    fn start_partition(&mut self, world: &mut World, volumes: &[&Volume]) {
        let mut sides: Vec<u8> = (0..world.nodes.len()).map(|_| world.random.random_range(0..2)).collect();
        for replica in volumes.iter().flat_map(|volume| &volume.replicas) {
            sides[world.get_operator_index(&replica.operator_id)] = replica.is_holder().into();
        }
        world.partition_network(sides, false);
        self.heal_ms = world.now_ms() + PARTITION_DURATION_MS;
        world.set_timer(PARTITION_DURATION_MS, HEAL_TOKEN);
    }

    fn aim_at_last_repairs(&mut self, world: &mut World, state: &State) {
        let Some(&max_count) = AIMED_REPAIR_COUNTS.get(self.aimed_partition_count) else { return };
        let is_in_repair = |volume: &&Volume| !volume.repairers().is_empty() && volume.count_good_copies() > 0;
        let volumes: Vec<_> = state.list_busy_volumes().filter(is_in_repair).take(max_count + 1).collect();
        if volumes.len() <= max_count && world.metrics.extra_figures.contains_key("suspension_s") {
            self.start_partition(world, &volumes);
            self.aimed_partition_count += 1;
            world.metrics.set_figure("aimed_partitions", self.aimed_partition_count as f64);
        }
    }
}

impl Actor for ForcedReorgs {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        let is_connected = world.now_ms() >= self.heal_ms;
        if token == HEAL_TOKEN {
            if is_connected {
                world.heal_network();
            }
        } else if !world.metrics.extra_figures.contains_key("repair_s") {
            if is_connected {
                self.start_partition(world, &[]);
            }
            world.set_timer(PARTITION_DURATION_MS + CONNECTED_DURATION_MS, token);
        }
    }

    fn handle_view(&mut self, world: &mut World, _: NodeIndex, _: Option<&ChainView>, view: &ChainView) {
        let is_repair = |it: &&Outcome| matches!(it, Outcome::RepairAssigned { .. } | Outcome::RepairCompleted { .. });
        let tip = view.find_recent_block(view.tip.block.height);
        if let Some(tip) = tip.filter(|tip| tip.header().height > world.final_state.height()) {
            let Entry::Vacant(entry) = self.repair_outcome_counts.entry(tip.to_ref()) else { return };
            entry.insert(tip.applied.outcomes.iter().filter(is_repair).count());
            if world.config.seed % 2 == 1 {
                self.aim_at_last_repairs(world, tip.state());
            }
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        self.repair_outcome_counts.remove(&block.to_ref());
        let dropped_blocks = self.repair_outcome_counts.extract_if(.., |key, _| key.height <= block.header().height);
        let dropped_count: usize = dropped_blocks.map(|(_, count)| count).sum();
        *world.metrics.extra_figures.entry("reorged_repair_outcomes").or_default() += dropped_count as f64;
    }
}
