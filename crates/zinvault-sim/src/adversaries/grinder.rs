//! A coalition with unlimited CPU that abuses its turns as first witness.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::{Action, Backend, ChainView, Message};
use zinvault_ledger::block::Block;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;
use zinvault_ledger::transition::BlockTemplate;

use super::coalition::{Coalition, Parent};
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The variants tried of one block. They make the coalition's next ticket due this many times sooner.
const VARIANT_COUNT: u64 = 128;

/// As first witness it signs its own block if that can still replace the next rank's, and tries variants of that block
/// until the challenge also gives it the next one. Those blocks censor all records.
///
/// Otherwise it looks ahead: it signs an honest candidate only if the challenge gives it an early ticket, and else
/// withholds its output, so that the next rank draws again.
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

    /// Witnesses the honest `block` if that beats both the coalition's own block and a new draw.
    fn witness_if_favorable(&self, world: &World, block: &Arc<Block>) -> Option<WitnessProof> {
        let header = block.header();
        let (parent, own_template) = self.planned_blocks.get(&header.height)?;
        let pace = parent.state.pace();
        let is_own_block_in_time =
            own_template.timestamp_ms < header.timestamp_ms + pace.witness_timeout_ms + pace.min_delay_ms;
        if is_own_block_in_time || header.parent_hash != parent.state.tip_hash() {
            return None;
        }
        // The backend has the result of every block that an engine has built.
        let state = world.backend.apply_candidate(&parent.state, block, Vec::new()).ok()?.state().clone();
        let (rank, witness_index) = self.coalition.find_best_witness(world, &parent.state)?;
        let digest = WitnessProof::compute_digest(state.network_id(), &state.tip_hash());
        let witness = WitnessProof { rank, vrf: world.nodes[witness_index].keyring.prove_vrf(&digest) };
        // A ticket within two lottery means wins more often than a new draw of a fifth of the weight does.
        let max_due_ms = state.compute_lottery_start_ms(rank) + 2 * pace.lottery_mean_ms;
        (self.coalition.run_lottery(world, &Parent { state, witness })?.timestamp_ms < max_due_ms).then_some(witness)
    }

    fn publish_block(&self, world: &mut World, message: Message) {
        (0..self.coalition.member_count).for_each(|member| world.publish_message(member, message.clone()));
        world.send_message(0, 0, message);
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
            self.publish_block(world, message);
        }
    }

    fn filter_action(&mut self, world: &mut World, _: NodeIndex, action: Action) -> Option<Action> {
        if let Action::Publish(Message::Candidate { block, .. }) = &action
            && let Some(witness) = self.witness_if_favorable(world, block)
        {
            self.planned_blocks.remove(&block.header().height);
            self.publish_block(world, Message::Block { block: block.clone(), witness });
        }
        Some(action)
    }
}
