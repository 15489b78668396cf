//! A coalition that signs whatever keeps honest nodes apart.

use std::collections::BTreeMap;

use zinvault_consensus::finality::{FinalityMessage, VoteBatch};
use zinvault_consensus::{Action, ChainView, Delivery, Message};
use zinvault_ledger::certificate::{VoteKind, compute_vote_digest};
use zinvault_ledger::transition::BlockTemplate;

use super::coalition::{Coalition, Parent};
use super::grinder::plan_own_block;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World, make_vote_signature};

/// As first witness it signs two blocks, one for the even nodes and one for the odd ones. It answers each honest
/// prevote with the prevotes and precommits of all members for the same block. It reaches every node at once, across
/// any partition.
pub struct DoubleSigner {
    coalition: Coalition,
    /// By height, which is the timer token.
    planned_blocks: BTreeMap<u64, (Parent, BlockTemplate)>,
}

fn deliver_at_once(world: &mut World, receiver: NodeIndex, message: &Message) {
    let peer = world.nodes[0].peer_id;
    world.call_engine(receiver, |engine, now_ms| engine.handle_message(now_ms, peer, Delivery::Direct, message));
}

impl DoubleSigner {
    /// Creates the actor.
    pub fn new(coalition: Coalition) -> Self {
        Self { coalition, planned_blocks: BTreeMap::new() }
    }

    fn echo_vote(&self, world: &mut World, voter: NodeIndex, vote: &VoteBatch) -> Option<()> {
        let state = world.nodes[voter].get_view()?.finalized.state.clone();
        let set = state.next_voters().into_iter().chain([state.voters()]).find(|set| set.set_id == vote.set_id)?;
        for kind in [VoteKind::Prevote, VoteKind::Precommit] {
            let digest = compute_vote_digest(state.network_id(), &set.compute_hash(), vote.round, kind, &vote.target);
            let members = (0..).zip(&set.voters).filter(|(_, it)| self.coalition.has_operator(world, &it.operator_id));
            let signatures =
                members.map(|(index, it)| (index, make_vote_signature(&it.signing_key, &digest))).collect();
            let votes = FinalityMessage::Votes(VoteBatch { kind, signatures, ..*vote });
            deliver_at_once(world, voter, &Message::Finality(votes));
        }
        Some(())
    }
}

impl Actor for DoubleSigner {
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let is_member = self.coalition.has_node(index);
        match &action {
            Action::Publish(Message::Finality(FinalityMessage::Votes(_))) if is_member => return None,
            Action::Publish(Message::Finality(FinalityMessage::Votes(vote))) => {
                self.echo_vote(world, index, vote);
            }
            Action::Halt(_) if !is_member => *world.metrics.extra_figures.entry("halted_nodes").or_default() += 1.0,
            _ => {}
        }
        Some(action)
    }

    fn handle_view(&mut self, world: &mut World, index: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {
        if index == 0
            && let Some((parent, template, delay_ms)) = plan_own_block(world, self.coalition, previous, view)
        {
            world.set_timer(delay_ms, parent.state.height() + 1);
            self.planned_blocks.insert(parent.state.height() + 1, (parent, template));
        }
    }

    fn handle_timer(&mut self, world: &mut World, height: u64) {
        let Some((parent, mut template)) = self.planned_blocks.remove(&height) else { return };
        for parity in 0..2 {
            template.timestamp_ms += 1;
            if let Some(block) = self.coalition.build_own_block(world, &parent.state, template.clone()) {
                (parity..world.nodes.len()).step_by(2).for_each(|index| deliver_at_once(world, index, &block.message));
            }
        }
    }
}
