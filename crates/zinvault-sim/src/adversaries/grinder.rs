//! A coalition with unlimited CPU that abuses its turns as first witness.

use std::collections::BTreeMap;

use zinvault_consensus::{ChainView, Message};
use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;
use zinvault_ledger::transition::BlockTemplate;

use super::coalition::{Coalition, Parent};
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The variants tried of one block. They make the coalition's next ticket due this many times sooner.
const VARIANT_COUNT: u64 = 128;

/// Its witnesses sign no honest candidate. As first witness it signs its own block, however late, and tries variants
/// of that block until the challenge also gives it the next one. Those blocks censor all records.
pub struct Grinder {
    coalition: Coalition,
    /// The block that is due first at each height. The height is the timer token.
    planned_blocks: BTreeMap<u64, (Parent, BlockTemplate)>,
}

impl Grinder {
    /// Hides all candidates from the members' engines.
    pub fn new(world: &mut World, coalition: Coalition) -> Self {
        for node in &mut world.nodes[..coalition.member_count] {
            node.inbound_filter = |message| !matches!(message, Message::Candidate { .. });
        }
        Self { coalition, planned_blocks: BTreeMap::new() }
    }
}

/// If the coalition is the first witness on the new tip of member 0, returns its block with the time until it is due.
pub(super) fn plan_own_block(
    world: &World,
    coalition: Coalition,
    previous: Option<&ChainView>,
    view: &ChainView,
) -> Option<(Parent, BlockTemplate, u64)> {
    if previous?.challenge == view.challenge || coalition.find_best_witness(world, &view.tip.state)?.0 > 0 {
        return None;
    }
    let parent = Parent { state: view.tip.state.clone(), witness: world.backend.find_witness(view)? };
    let template = coalition.run_lottery(world, &parent)?;
    let delay_ms = template.timestamp_ms.saturating_sub(GENESIS_TIMESTAMP_MS + world.now_ms());
    Some((parent, template, delay_ms))
}

impl Actor for Grinder {
    fn handle_view(&mut self, world: &mut World, index: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {
        if index == 0
            && let Some((parent, template, delay_ms)) = plan_own_block(world, self.coalition, previous, view)
        {
            let height = view.tip.block.height + 1;
            self.planned_blocks.insert(height, (parent, template));
            world.set_timer(delay_ms.saturating_sub(VARIANT_COUNT), height);
        }
    }

    fn handle_timer(&mut self, world: &mut World, height: u64) {
        let Some((parent, template)) = self.planned_blocks.remove(&height) else { return };
        let variants = (template.timestamp_ms..).take(VARIANT_COUNT as usize).filter_map(|timestamp_ms| {
            let variant = BlockTemplate { timestamp_ms, ..template.clone() };
            let block = self.coalition.build_own_block(world, &parent.state, variant)?;
            Some((self.coalition.run_lottery(world, &block.as_parent)?.timestamp_ms, block.message))
        });
        if let Some((_, message)) = variants.min_by_key(|(next_due_ms, _)| *next_due_ms) {
            (0..self.coalition.member_count).for_each(|member| world.publish_message(member, message.clone()));
            world.send_message(0, 0, message);
        }
    }
}
