//! An operator that makes up the bytes of its ticket instead of sealing them.

use std::sync::Arc;

use rand::Rng;
use zinvault_consensus::{Action, Message};
use zinvault_ledger::block::TicketKind;
use zinvault_ledger::transition::{BlockTemplate, build_block};

use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The most random chunks tried for one block.
const MAX_ATTEMPT_COUNT: usize = 1_000;

/// Precedes each of its candidates by one whose refresh ticket is random bytes with a lower hash.
pub struct TicketForger {
    index: NodeIndex,
}

impl TicketForger {
    /// Takes over node `index`.
    pub fn new(world: &mut World, index: NodeIndex) -> Self {
        world.nodes[index].is_honest = false;
        Self { index }
    }

    fn forge_candidate(&self, world: &mut World, message: &Message) -> Option<Message> {
        let Message::Candidate { block, .. } = message else { return None };
        let (header, view) = (block.header(), world.nodes[self.index].get_view()?.clone());
        let is_own = Some(header.producer_id) == world.nodes[self.index].operator_id;
        if !is_own || header.parent_hash != view.tip.block.hash || block.ticket.kind != TicketKind::Refresh {
            return None;
        }
        let mut ticket = block.ticket.clone();
        (0..MAX_ATTEMPT_COUNT).find(|_| {
            world.random.fill(&mut ticket.proof.chunk.sealed[..32]);
            ticket.compute_ticket() < block.ticket.compute_ticket()
        })?;
        let (parent_witness, timestamp_ms) = (header.parent_witness, header.timestamp_ms);
        let template =
            BlockTemplate { parent_witness, timestamp_ms, producer_id: header.producer_id, ticket, activation: None };
        let built = build_block(&view.tip.state, template, [], &world.nodes[self.index].keyring).ok()?;
        *world.metrics.extra_figures.entry("forged_candidates").or_default() += 1.0;
        Some(Message::Candidate { block: Arc::new(built.block), batches: Vec::new() })
    }
}

impl Actor for TicketForger {
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let mut forged_action = (index == self.index).then(|| action.clone());
        if let Some(Action::Send { message, .. } | Action::Publish(message)) = &mut forged_action
            && let Some(forged) = self.forge_candidate(world, message)
        {
            *message = forged;
            world.perform_action(index, forged_action?);
        }
        Some(action)
    }
}
