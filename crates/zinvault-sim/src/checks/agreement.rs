//! Checks that no two nodes ever have different blocks at one height under `confirmation_depth` others.

use std::collections::BTreeMap;

use zinvault_consensus::{Action, ChainBlock, ChainView, StoreWrite};
use zinvault_ledger::ids::Height;
use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;
use zinvault_seal::Hash;

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Also measures reorgs and the finality lag.
#[derive(Default)]
pub(super) struct AgreementCheck {
    /// Each block that has been confirmed or final on some honest node, with the first such node.
    settled_blocks: BTreeMap<Height, (Hash, NodeIndex)>,
}

impl AgreementCheck {
    fn settle_block(&mut self, world: &mut World, index: NodeIndex, block: &ChainBlock) {
        let height = block.header().height;
        let (hash, first_index) = *self.settled_blocks.entry(height).or_insert((block.hash, index));
        if hash != block.hash {
            let description = format!("nodes {first_index} and {index} settled on different blocks at height {height}");
            world.report_violation(Property::Agreement, description);
        }
    }
}

fn measure_reorg(world: &mut World, previous: &ChainView, view: &ChainView) {
    let is_replaced = |block: &&std::sync::Arc<ChainBlock>| match view.find_recent_block(block.header().height) {
        Some(current) => current.hash != block.hash,
        None => block.header().height > view.tip.block.height,
    };
    for (block, depth) in previous.recent_blocks.iter().rev().take_while(is_replaced).zip(1..) {
        world.metrics.reorged_heights.insert((world.config.seed, block.header().height));
        world.metrics.max_reorg_depth = world.metrics.max_reorg_depth.max(depth);
    }
}

impl Actor for AgreementCheck {
    fn handle_view(&mut self, world: &mut World, index: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {
        let (tip, final_height) = (view.tip.block, view.finalized.block.height);
        tracing::debug!(
            "{} node {index}: tip {} {:.8}, rank {}, final {final_height}, {:?}, abstaining: {}",
            world.format_time(),
            tip.height,
            tip.hash.to_string(),
            view.witness_rank,
            view.unsynced_reason,
            view.is_abstaining,
        );
        if !world.nodes[index].is_honest {
            return;
        }
        if let Some(previous) = previous {
            measure_reorg(world, previous, view);
        }
        let confirmed_height = tip.height.saturating_sub(world.config.parameters.confirmation_depth);
        for block in (final_height + 1..=confirmed_height).filter_map(|height| view.find_recent_block(height)) {
            self.settle_block(world, index, block);
        }
    }

    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        if let Action::Persist(StoreWrite::Finalize { blocks, .. }) = &action
            && world.nodes[index].is_honest
        {
            for (block, _) in blocks {
                self.settle_block(world, index, block);
                let lag_ms = (GENESIS_TIMESTAMP_MS + world.now_ms()).saturating_sub(block.header().timestamp_ms);
                world.metrics.finality_lags_ms.push(lag_ms);
            }
        }
        Some(action)
    }
}
