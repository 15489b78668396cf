//! Operators that hold their copies but take no part in finality.

use zinvault_consensus::{Action, Message};

use super::coalition::Coalition;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The members send no vote, relay none, forward nothing over the mesh and witness no block.
pub struct SilentVoters {
    coalition: Coalition,
}

impl SilentVoters {
    /// Hides votes and candidates from the members' engines.
    pub fn new(world: &mut World, coalition: Coalition) -> Self {
        for node in &mut world.nodes[..coalition.member_count] {
            node.inbound_filter = |message| match message {
                Message::Finality(message) => !message.is_vote(),
                other => !matches!(other, Message::Candidate { .. }),
            };
        }
        Self { coalition }
    }
}

impl Actor for SilentVoters {
    fn filter_action(&mut self, _: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let is_finality = matches!(
            &action,
            Action::Publish(Message::Finality(_))
                | Action::Send { message: Message::Finality(_), .. }
                | Action::Relay { .. }
        );
        (!is_finality || !self.coalition.has_node(index)).then_some(action)
    }
}
