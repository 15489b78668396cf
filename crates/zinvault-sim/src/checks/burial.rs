//! Measures the chain's part of an upload's wait, and how many blocks fresh uploads win.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::{ChainBlock, ChainView};
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::ids::Height;

use crate::report::compute_percentile_s;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// A block is *buried* on a node once the block `confirmation_depth` above it is certified there.
#[derive(Default)]
pub(super) struct BurialMeter {
    /// When the first node adopted a block with deals at each height.
    adoption_times_ms: BTreeMap<Height, u64>,
    burial_times_ms: Vec<u64>,
    upload_ticket_count: usize,
}

fn get_certified_height(view: &ChainView) -> Height {
    view.certificates.iter().map(|certificate| certificate.target.height).fold(view.finalized.block.height, u64::max)
}

impl Actor for BurialMeter {
    fn handle_view(&mut self, world: &mut World, _: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {
        if view.recent_blocks.last().is_some_and(|tip| !tip.applied.appended.is_empty()) {
            self.adoption_times_ms.entry(view.tip.block.height).or_insert(world.now_ms());
        }
        let Some(previous) = previous.filter(|previous| previous.unsynced_reason.is_none()) else { return };
        let certified_heights = get_certified_height(previous) + 1..=get_certified_height(view);
        let heights = certified_heights.filter_map(|it| it.checked_sub(world.config.parameters.confirmation_depth));
        let start_times_ms = heights.filter_map(|height| self.adoption_times_ms.get(&height));
        self.burial_times_ms.extend(start_times_ms.map(|start_ms| world.now_ms() - start_ms));
    }

    fn handle_final_block(&mut self, _: &mut World, block: &Arc<ChainBlock>) {
        self.upload_ticket_count += usize::from(block.block.ticket.kind == TicketKind::Upload);
    }

    fn finish_run(&mut self, world: &mut World) {
        for (name, percent) in [("burial_p50_s", 50), ("burial_p99_s", 99)] {
            world.metrics.set_figure(name, compute_percentile_s(&mut self.burial_times_ms, percent));
        }
        let upload_share = self.upload_ticket_count as f64 / self.adoption_times_ms.len().max(1) as f64;
        world.metrics.set_figure("mean_upload_block_share", upload_share);
    }
}
