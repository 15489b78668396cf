//! A coalition with unlimited CPU that abuses its turns as first witness.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::{Action, ChainView, Message};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::block::Block;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::lottery::{TicketDraw, list_witnesses};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;
use zinvault_ledger::transition::BlockTemplate;
use zinvault_ledger::volume::Volume;

use super::coalition::{Coalition, OwnBlock, Parent, build_whole_record, sign_seal_records};
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The variants tried of a block whose child the coalition witnesses too. Each gives that child another challenge.
const VARIANT_COUNT: u64 = 16;
/// The coalition's odds at a height whose challenge it has not chosen.
const UNCHOSEN_ODDS: f64 = 0.2;

/// As first witness it signs one of its own prompt tickets if it has any. Those blocks censor all records. Otherwise
/// it collects the honest candidates, and uses a late ticket if none is prompt or if it can extend that block itself.
///
/// Among its options it takes the one whose challenge is best for its next ticket, or withholds its output so that the
/// next rank draws again. If it has a prompt ticket for the next height, it shows the block first to its members, then
/// to the next witness, and only then to the other producers.
pub struct Grinder {
    coalition: Coalition,
    turns: BTreeMap<Height, Turn>,
    /// By timer token.
    steps: BTreeMap<u64, (Height, Step)>,
    step_count: u64,
}

/// A height that the coalition witnesses first.
struct Turn {
    parent: Parent,
    honest_candidates: Vec<Arc<Block>>,
    is_decided: bool,
}

enum Step {
    SignOwnBlock { is_late: bool },
    SignHonestCandidate,
    SendBlock(NodeIndex, Message),
    PublishBlock(Message),
}

fn evaluate_template(state: &State, template: &BlockTemplate) -> TicketDraw {
    state.evaluate_ticket(&template.producer_id, &template.ticket).unwrap_or_default()
}

/// Signs records for the deals of `parent`'s tip, which an honest holder seals one block later.
fn sign_early_seals(world: &World, parent: &State, operator_id: OperatorId) -> Option<VerifiedBatch> {
    let has_new_deals = |volume: &&Volume| volume.appends.last().is_some_and(|it| it.height == parent.height());
    let volumes = parent.list_unsealed_volumes(&operator_id).filter(has_new_deals);
    let records = Vec::from_iter(volumes.filter_map(|volume| build_whole_record(volume, &operator_id)));
    (!records.is_empty()).then(|| sign_seal_records(world, parent, operator_id, records))
}

impl Grinder {
    /// Hides all candidates from the members' engines.
    pub fn new(world: &mut World, coalition: Coalition) -> Self {
        for node in &mut world.nodes[..coalition.member_count] {
            node.inbound_filter = |message| !matches!(message, Message::Candidate { .. });
        }
        Self { coalition, turns: BTreeMap::new(), steps: BTreeMap::new(), step_count: 0 }
    }

    fn schedule_step(&mut self, world: &mut World, delay_ms: u64, height: Height, step: Step) {
        self.step_count += 1;
        self.steps.insert(self.step_count, (height, step));
        world.set_timer(delay_ms, self.step_count);
    }

    fn is_first_witness(&self, world: &World, parent: &State) -> bool {
        self.coalition.find_best_witness(world, parent).is_some_and(|(rank, _)| rank == 0)
    }

    fn list_prompt_templates(&self, world: &World, parent: &Parent) -> Vec<BlockTemplate> {
        let mut templates = self.coalition.list_templates(world, parent);
        templates.retain(|template| evaluate_template(&parent.state, template).delay_ms == 0);
        templates
    }

    /// Estimates how many of the next blocks on `parent` the coalition wins, looking `depth` own turns ahead.
    fn estimate_wins(&self, world: &World, parent: &Parent, depth: u32) -> f64 {
        let templates = self.list_prompt_templates(world, parent).into_iter();
        let estimates = templates.map(|template| {
            let score = evaluate_template(&parent.state, &template).score as f64 / TicketDraw::MEAN_BEST_SCORE as f64;
            if depth == 0 || !self.is_first_witness(world, &parent.state) {
                return (-score / 4.0).exp();
            }
            let block = self.coalition.build_own_block(world, &parent.state, template);
            block.map_or(0.0, |block| 1.0 + self.estimate_wins(world, &block.as_parent, depth - 1))
        });
        estimates.fold(0.0, f64::max)
    }

    fn choose_block(&self, world: &World, blocks: impl Iterator<Item = OwnBlock>) -> Option<(f64, OwnBlock)> {
        let rated = blocks.map(|block| (self.estimate_wins(world, &block.as_parent, 1), block));
        rated.max_by(|left, right| left.0.total_cmp(&right.0))
    }

    fn choose_own_block(&self, world: &World, parent: &Parent, is_late: bool) -> Option<OwnBlock> {
        let templates = match is_late {
            true => Vec::from_iter(self.coalition.run_lottery(world, parent)),
            false => self.list_prompt_templates(world, parent),
        };
        let build_variants = |template: BlockTemplate| {
            let redrawn = self.build_redrawing_variants(world, &parent.state, &template);
            let mut variants = (template.timestamp_ms..).map_while(move |timestamp_ms| {
                self.coalition.build_own_block(world, &parent.state, BlockTemplate { timestamp_ms, ..template.clone() })
            });
            let first = variants.next();
            let has_next_turn = first.as_ref().is_some_and(|it| self.is_first_witness(world, &it.as_parent.state));
            let variants = variants.take(if has_next_turn { VARIANT_COUNT as usize - 1 } else { 0 });
            // Among equal estimates the last one is chosen.
            redrawn.into_iter().chain(first).chain(variants)
        };
        Some(self.choose_block(world, templates.into_iter().flat_map(build_variants))?.1)
    }

    /// Builds the variants of a block that keep its challenge but might change the members' tickets: one with the latest
    /// timestamp that is not held back, which may end a refresh job, and one with each member's early seal record.
    fn build_redrawing_variants(&self, world: &World, parent: &State, template: &BlockTemplate) -> Vec<OwnBlock> {
        let timestamp_ms = template.timestamp_ms + parent.pace().witness_timeout_ms;
        let late = (BlockTemplate { timestamp_ms, ..template.clone() }, Vec::new());
        let member_ids = world.nodes[..self.coalition.member_count].iter().filter_map(|node| node.operator_id);
        let batches = member_ids.filter_map(|member_id| sign_early_seals(world, parent, member_id));
        let variants = batches.map(|batch| (template.clone(), vec![batch])).chain([late]);
        variants.filter_map(|(it, batches)| self.coalition.build_own_block_with(world, parent, it, batches)).collect()
    }

    fn choose_honest_candidate(&self, world: &World, turn: &Turn) -> Option<OwnBlock> {
        let parent = &turn.parent.state;
        let (rank, witness_index) = self.coalition.find_best_witness(world, parent)?;
        let blocks = turn.honest_candidates.iter().filter_map(|block| {
            let state = world.backend.find_built_block(parent, block)?.state().clone();
            let keyring = &world.nodes[witness_index].keyring;
            let witness = WitnessProof::new(state.network_id(), keyring, rank, &state.get_witness_subject());
            let message = Message::Block { block: block.clone(), witness };
            Some(OwnBlock { message, as_parent: Parent { state, witness } })
        });
        self.choose_block(world, blocks).filter(|(win_count, _)| *win_count > UNCHOSEN_ODDS).map(|(_, block)| block)
    }

    fn release_block(&mut self, world: &mut World, OwnBlock { message, as_parent }: OwnBlock) {
        let (state, mut public_delay_ms) = (&as_parent.state, 0);
        (0..self.coalition.member_count).for_each(|member| world.send_message(member, member, message.clone()));
        let next_witness = list_witnesses(state.network_id(), state.child_voters(), state.height() + 1).next();
        if let Some(index) = next_witness.map(|voter| world.get_operator_index(&voter.operator_id))
            && !self.coalition.has_node(index)
            && !self.list_prompt_templates(world, &as_parent).is_empty()
        {
            let link_delay_ms = state.pace().link_delay_ms;
            self.schedule_step(world, link_delay_ms / 2, state.height(), Step::SendBlock(index, message.clone()));
            public_delay_ms = 2 * link_delay_ms;
        }
        self.schedule_step(world, public_delay_ms, state.height(), Step::PublishBlock(message));
    }

    fn collect_candidate(&mut self, world: &mut World, block: &Arc<Block>) {
        let header = block.header();
        let Some(turn) = self.turns.get_mut(&header.height).filter(|turn| !turn.is_decided) else { return };
        let state = &turn.parent.state;
        if header.parent_hash == state.tip_hash()
            && state.evaluate_ticket(&header.producer_id, &block.ticket).is_some_and(|draw| draw.delay_ms == 0)
            && !turn.honest_candidates.contains(block)
        {
            turn.honest_candidates.push(block.clone());
            if let (1, delay_ms) = (turn.honest_candidates.len(), state.pace().link_delay_ms) {
                self.schedule_step(world, delay_ms, header.height, Step::SignHonestCandidate);
            }
        }
    }
}

/// If the coalition is the first witness on the new tip of a member, returns its best block with the time until it is due.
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
        let height = view.tip.block.height + 1;
        if index < self.coalition.member_count
            && self.turns.get(&height).is_none_or(|turn| turn.parent.state.tip_hash() != view.tip.block.hash)
            && let Some((parent, template, delay_ms)) = plan_own_block(world, self.coalition, previous, view)
        {
            let is_late = evaluate_template(&parent.state, &template).delay_ms > 0;
            let delay_ms = delay_ms.max(if is_late { parent.state.pace().prompt_window_ms } else { 0 });
            self.turns.retain(|turn_height, _| *turn_height > view.finalized.block.height);
            self.turns.insert(height, Turn { parent, honest_candidates: Vec::new(), is_decided: false });
            self.schedule_step(world, delay_ms, height, Step::SignOwnBlock { is_late });
        }
    }

    fn handle_timer(&mut self, world: &mut World, token: u64) {
        let Some((height, step)) = self.steps.remove(&token) else { return };
        let members = 0..self.coalition.member_count;
        let block = match (step, self.turns.get(&height).filter(|turn| !turn.is_decided)) {
            (Step::SendBlock(index, message), _) => {
                return members.for_each(|member| world.send_message(member, index, message.clone()));
            }
            (Step::PublishBlock(message), _) => {
                return members.for_each(|member| world.publish_message(member, message.clone()));
            }
            (Step::SignOwnBlock { is_late }, Some(turn)) => {
                let is_uncontested = !is_late || turn.honest_candidates.is_empty();
                let block = self.choose_own_block(world, &turn.parent, is_late);
                block.filter(|block| is_uncontested || self.is_first_witness(world, &block.as_parent.state))
            }
            (Step::SignHonestCandidate, Some(turn)) => self.choose_honest_candidate(world, turn),
            _ => None,
        };
        if let Some(block) = block {
            self.turns.entry(height).and_modify(|turn| turn.is_decided = true);
            self.release_block(world, block);
        }
    }

    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        if let Action::Publish(message) | Action::Send { message, .. } | Action::Relay { message, .. } = &action {
            match message {
                Message::Candidate { block, .. } if !self.coalition.has_node(index) => {
                    self.collect_candidate(world, block)
                }
                Message::Block { block, witness }
                    if self.coalition.has_node(index)
                        && witness.rank == 0
                        && self.turns.contains_key(&block.header().height) =>
                {
                    return None;
                }
                _ => {}
            }
        }
        Some(action)
    }
}
