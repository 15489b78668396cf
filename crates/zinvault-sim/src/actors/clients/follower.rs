//! The clients' view of the chain: the best tip among a few nodes, which are replaced when they fall behind.

use std::sync::Arc;

use rand::Rng;
use zinvault_consensus::ChainView;
use zinvault_upload::ChainPosition;

use crate::world::{NodeIndex, World};

const POLLER_COUNT: usize = 3;
/// A poller changes its node after one in this many periods, and sooner if the node falls behind.
const PERIODS_PER_NODE: u32 = 32;

#[derive(Default)]
pub(super) struct Follower {
    followed_nodes: [NodeIndex; POLLER_COUNT],
    pub view: Option<Arc<ChainView>>,
    /// When a followed node reached `view`.
    pub update_ms: u64,
}

impl Follower {
    pub fn get_position(&self) -> ChainPosition {
        self.view.as_ref().map_or_else(ChainPosition::default, |view| ChainPosition {
            tip_height: view.tip.block.height,
            finalized_height: view.finalized.block.height,
            finalized_tick: view.finalized.state.tick(),
        })
    }

    pub fn is_following(&self, index: NodeIndex) -> bool {
        self.followed_nodes.contains(&index)
    }

    pub fn replace_nodes(&mut self, world: &mut World) {
        let tip_height = self.get_position().tip_height;
        for index in &mut self.followed_nodes {
            let is_behind = world.nodes[*index].get_synced_view().is_none_or(|it| it.tip.block.height + 1 < tip_height);
            if is_behind || world.random.random_ratio(1, PERIODS_PER_NODE) {
                *index = world.random.random_range(0..world.config.list_joiners().end);
            }
        }
    }

    /// Adopts the best view of the followed nodes, and returns whether it is ahead of the previous one.
    pub fn update_view(&mut self, world: &World) -> bool {
        let get_heights = |view: &&Arc<ChainView>| {
            (view.finalized.block.height, view.tip.block.height, view.get_certified_block().height)
        };
        let views = self.followed_nodes.iter().filter_map(|&index| world.nodes[index].get_synced_view());
        // A client verifies finality, so it does not follow a fork that former voters have certified.
        let views = views.filter(|view| view.finalized.block.height <= world.final_state.height());
        let best = views.max_by_key(get_heights);
        let is_ahead = best.as_ref().map(get_heights) > self.view.as_ref().as_ref().map(get_heights);
        if is_ahead {
            (self.view, self.update_ms) = (best.cloned(), world.now_ms());
        }
        is_ahead
    }
}
