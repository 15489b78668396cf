//! Checks that an honest node signs one vote per step and witnesses one block per parent, across all its restarts.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::finality::FinalityMessage;
use zinvault_consensus::{Action, ChainBlock, Message};
use zinvault_ledger::certificate::{BlockRef, VoteKind};
use zinvault_ledger::ids::Height;
use zinvault_ledger::lottery::list_witnesses;
use zinvault_seal::Hash;

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The number of past voter sets whose votes are remembered.
const RETAINED_SET_COUNT: u64 = 4;

#[derive(Default)]
pub(super) struct SigningCheck {
    /// By set id, round, step and signer.
    vote_targets: BTreeMap<(u64, u64, VoteKind, NodeIndex), BlockRef>,
    /// By parent hash and witness rank.
    witnessed_hashes: BTreeMap<(Hash, u16), Hash>,
}

/// Returns whether the witness of `rank` at `height` is known to be honest.
fn is_witness_honest(world: &World, height: Height, rank: u16) -> bool {
    let state = &world.final_state;
    let is_past_handover = state.handover_height().is_some_and(|handover_height| height > handover_height);
    let set = state.next_voters().filter(|_| is_past_handover).unwrap_or(state.voters());
    match (height >= state.height()).then_some(set) {
        Some(set) => list_witnesses(state.network_id(), set, height)
            .nth(rank.into())
            .is_some_and(|witness| world.nodes[world.get_operator_index(&witness.operator_id)].is_honest),
        None => world.nodes.iter().all(|node| node.is_honest),
    }
}

impl Actor for SigningCheck {
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let (Action::Publish(message) | Action::Send { message, .. } | Action::Relay { message, .. }) = &action else {
            return Some(action);
        };
        match message {
            _ if !world.nodes[index].is_honest => {}
            Message::Finality(FinalityMessage::Votes(votes)) if votes.kind != VoteKind::Lock => {
                let step = (votes.set_id, votes.round, votes.kind, index);
                if *self.vote_targets.entry(step).or_insert(votes.target) != votes.target {
                    world.report_violation(
                        Property::Signing,
                        format!("two votes for (set, round, step, node) {step:?}"),
                    );
                }
            }
            Message::Block { block, witness } => {
                let (header, hash, rank) = (block.header(), block.compute_hash(), witness.rank);
                if *self.witnessed_hashes.entry((header.parent_hash, rank)).or_insert(hash) != hash
                    && is_witness_honest(world, header.height, rank)
                {
                    let description =
                        format!("rank {rank} witnessed two children of one block at height {}", header.height);
                    world.report_violation(Property::Signing, description);
                }
            }
            _ => {}
        }
        Some(action)
    }

    fn handle_final_block(&mut self, _: &mut World, block: &Arc<ChainBlock>) {
        let first_set_id = block.state().voters().set_id.saturating_sub(RETAINED_SET_COUNT);
        self.vote_targets = self.vote_targets.split_off(&(first_set_id, 0, VoteKind::PrimaryProposal, 0));
    }
}
