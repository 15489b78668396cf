//! Short partitions that end in a reorg of half of the nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use zinvault_consensus::{ChainBlock, ChainView};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::outcome::Outcome;

use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Long enough for one or two blocks on each side.
const PARTITION_DURATION_MS: u64 = 30_000;
const CONNECTED_DURATION_MS: u64 = 90_000;
const HEAL_TOKEN: u64 = 1;

/// Splits the nodes into random halves for a quarter of the time, until the run has its `repair_s`. Counts the repair
/// assignments and completions in the blocks that are dropped.
#[derive(Default)]
pub struct ForcedReorgs {
    /// For each block that has been some node's tip and whose height is not final.
    repair_outcome_counts: BTreeMap<BlockRef, usize>,
}

impl Actor for ForcedReorgs {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        if token == HEAL_TOKEN {
            world.heal_network();
            world.set_timer(CONNECTED_DURATION_MS, 0);
        } else if !world.metrics.extra_figures.contains_key("repair_s") {
            let sides = (0..world.nodes.len()).map(|_| world.random.random_range(0..2)).collect();
            world.partition_network(sides, false);
            world.set_timer(PARTITION_DURATION_MS, HEAL_TOKEN);
        }
    }

    fn handle_view(&mut self, world: &mut World, _: NodeIndex, _: Option<&ChainView>, view: &ChainView) {
        let is_repair = |it: &&Outcome| matches!(it, Outcome::RepairAssigned { .. } | Outcome::RepairCompleted { .. });
        let tip = view.find_recent_block(view.tip.block.height);
        if let Some(tip) = tip.filter(|tip| tip.header().height > world.final_state.height()) {
            let count_repairs = || tip.applied.outcomes.iter().filter(is_repair).count();
            self.repair_outcome_counts.entry(tip.to_ref()).or_insert_with(count_repairs);
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        self.repair_outcome_counts.remove(&block.to_ref());
        let dropped_blocks = self.repair_outcome_counts.extract_if(.., |key, _| key.height <= block.header().height);
        let dropped_count: usize = dropped_blocks.map(|(_, count)| count).sum();
        *world.metrics.extra_figures.entry("reorged_repair_outcomes").or_default() += dropped_count as f64;
    }
}
