//! A coalition that signs whatever keeps honest nodes apart.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use zinvault_consensus::finality::{FinalityMessage, VoteBatch, compute_gossip_bound_ms};
use zinvault_consensus::{Action, ChainView, Delivery, Message};
use zinvault_ledger::certificate::{LOCK_ROUND, VoteKind, compute_vote_digest};
use zinvault_ledger::transition::BlockTemplate;

use super::coalition::{Coalition, Parent};
use super::grinder::plan_own_block;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World, make_vote_signature};

/// The situation in which the coalition tries to get both sides to finalize.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Strategy {
    /// Both sides get every vote at once, so that both may reach a lock quorum.
    TwoLockQuorums,
    /// One side gets no lock votes and has to wait. The other gets its votes at some point of that wait.
    LockQuorumAgainstWait,
    /// The same with the last blocks of a voter set, so that the faster side moves on to the next set.
    Handover,
    /// The same, and nodes of the waiting side restart just after their lock, one of them without its mark.
    Restarts,
}

enum Step {
    SignTwoBlocks(Box<(Parent, BlockTemplate)>),
    Deliver(NodeIndex, Vec<Message>),
    Restart(NodeIndex),
}

/// As first witness it signs two blocks, one for each side. It answers each honest prevote with the prevotes, precommits
/// and lock votes of all members for the same block. It reaches every node at once, across any partition.
pub struct DoubleSigner {
    coalition: Coalition,
    strategy: Strategy,
    /// For each node, whether it is on the side that gets no lock votes.
    is_waiting_side: Vec<bool>,
    /// How long the other side's precommits and lock votes are withheld after the last two blocks.
    release_delay_ms: u64,
    /// The height of those blocks.
    fork_height: u64,
    has_erased_mark: bool,
    /// The set id, round and node of each vote that the coalition has reacted to.
    handled_votes: BTreeSet<(u64, u64, NodeIndex)>,
    /// By timer token.
    planned_steps: BTreeMap<u64, Step>,
    last_token: u64,
}

fn deliver_at_once(world: &mut World, receiver: NodeIndex, message: &Message) {
    let peer = world.nodes[0].peer_id;
    world.call_engine(receiver, |engine, now_ms| engine.handle_message(now_ms, peer, Delivery::Direct, message));
}

impl DoubleSigner {
    /// Creates the actor, with a strategy and two sides drawn at random.
    pub fn new(world: &mut World, coalition: Coalition) -> Self {
        let strategies =
            [Strategy::TwoLockQuorums, Strategy::LockQuorumAgainstWait, Strategy::Handover, Strategy::Restarts];
        let strategy = *strategies.choose(&mut world.random).expect("the list is not empty");
        // With 49% of the weight, a lock quorum takes over half of the honest weight and a certificate over a third.
        let is_waiting = |index| if strategy == Strategy::TwoLockQuorums { index % 2 == 0 } else { index % 5 < 2 };
        Self {
            coalition,
            strategy,
            is_waiting_side: (0..world.nodes.len()).map(is_waiting).collect(),
            release_delay_ms: 0,
            fork_height: 0,
            has_erased_mark: false,
            handled_votes: BTreeSet::new(),
            planned_steps: BTreeMap::new(),
            last_token: 0,
        }
    }

    fn plan_step(&mut self, world: &mut World, delay_ms: u64, step: Step) {
        self.last_token += 1;
        self.planned_steps.insert(self.last_token, step);
        world.set_timer(delay_ms, self.last_token);
    }

    fn answer_prevote(&mut self, world: &mut World, voter: NodeIndex, prevote: &VoteBatch) -> Option<()> {
        let state = world.nodes[voter].get_view()?.finalized.state.clone();
        let set = state.next_voters().into_iter().chain([state.voters()]).find(|set| set.set_id == prevote.set_id)?;
        let steps =
            [(prevote.round, VoteKind::Prevote), (prevote.round, VoteKind::Precommit), (LOCK_ROUND, VoteKind::Lock)];
        let [prevotes, precommits, locks] = steps.map(|(round, kind)| {
            let digest = compute_vote_digest(state.network_id(), &set.compute_hash(), round, kind, &prevote.target);
            let members = (0..).zip(&set.voters).filter(|(_, it)| self.coalition.has_operator(world, &it.operator_id));
            let signatures =
                members.map(|(index, it)| (index, make_vote_signature(&it.signing_key, &digest))).collect();
            Message::Finality(FinalityMessage::Votes(VoteBatch { round, kind, signatures, ..*prevote }))
        });
        self.plan_step(world, 0, Step::Deliver(voter, vec![prevotes]));
        let is_forked = (state.height() + 1..=prevote.target.height).contains(&self.fork_height);
        let (delay_ms, messages) = match self.is_waiting_side[voter] {
            _ if self.strategy == Strategy::TwoLockQuorums || !is_forked => (0, vec![precommits, locks]),
            true => (0, vec![precommits]),
            false => (self.release_delay_ms, vec![precommits, locks]),
        };
        self.plan_step(world, delay_ms, Step::Deliver(voter, messages));
        Some(())
    }

    fn sign_two_blocks(&mut self, world: &mut World, parent: &Parent, mut template: BlockTemplate) {
        let gossip_bound_ms =
            compute_gossip_bound_ms(world.config.parameters.delay_bound_ms, world.config.operator_count);
        self.release_delay_ms = world.random.random_range(0..3 * gossip_bound_ms) >> world.random.random_range(0..8);
        self.fork_height = parent.state.height() + 1;
        for is_waiting_side in [false, true] {
            template.timestamp_ms += 1;
            let Some(block) = self.coalition.build_own_block(world, &parent.state, template.clone()) else { continue };
            for index in (0..world.nodes.len()).filter(|&index| self.is_waiting_side[index] == is_waiting_side) {
                deliver_at_once(world, index, &block.message);
            }
        }
    }
}

impl Actor for DoubleSigner {
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let is_member = self.coalition.has_node(index);
        if matches!(action, Action::Halt(_)) && !is_member {
            *world.metrics.extra_figures.entry("halted_nodes").or_default() += 1.0;
        }
        // A member that flooded one side's votes or blocks to the other would warn it.
        if is_member && matches!(action, Action::Relay { .. }) {
            return None;
        }
        let (Action::Publish(Message::Finality(message)) | Action::Send { message: Message::Finality(message), .. }) =
            &action
        else {
            return Some(action);
        };
        match message {
            // Members send neither their engines' votes nor certificates or evidence that would warn a side.
            _ if is_member => return None,
            FinalityMessage::Votes(vote)
                if vote.kind == VoteKind::Prevote && self.handled_votes.insert((vote.set_id, vote.round, index)) =>
            {
                self.answer_prevote(world, index, vote);
            }
            FinalityMessage::Votes(vote) if vote.kind == VoteKind::Lock && vote.target.height == self.fork_height => {
                let is_victim = self.strategy == Strategy::Restarts && self.is_waiting_side[index];
                if is_victim && self.handled_votes.insert((vote.set_id, LOCK_ROUND, index)) {
                    self.plan_step(world, 0, Step::Restart(index));
                }
            }
            _ => {}
        }
        Some(action)
    }

    fn handle_view(&mut self, world: &mut World, index: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {
        let is_near_handover =
            view.tip.state.handover_height().is_some_and(|height| (1..=2).contains(&(height - view.tip.block.height)));
        if index == 0
            && (self.strategy != Strategy::Handover || is_near_handover)
            && let Some((parent, template, delay_ms)) = plan_own_block(world, self.coalition, previous, view)
        {
            self.plan_step(world, delay_ms, Step::SignTwoBlocks(Box::new((parent, template))));
        }
    }

    fn handle_timer(&mut self, world: &mut World, token: u64) {
        match self.planned_steps.remove(&token) {
            Some(Step::SignTwoBlocks(plan)) => self.sign_two_blocks(world, &plan.0, plan.1),
            Some(Step::Deliver(index, messages)) => messages.iter().for_each(|it| deliver_at_once(world, index, it)),
            Some(Step::Restart(index)) => {
                world.stop_node(index);
                world.nodes[index].mark.take_if(|_| !std::mem::replace(&mut self.has_erased_mark, true));
                world.start_node(index);
            }
            None => {}
        }
    }

    fn finish_run(&mut self, world: &mut World) {
        let has_halted = world.metrics.extra_figures.contains_key("halted_nodes");
        world.metrics.extra_figures.insert("mean_halted_runs", f64::from(has_halted));
    }
}
