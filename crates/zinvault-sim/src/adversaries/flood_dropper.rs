//! A coalition that becomes everybody's nearest mesh peer, and then forwards nothing.

use zinvault_consensus::Action;

use super::coalition::Coalition;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// The members answer probes and accept links, but relay nothing over them.
pub struct FloodDropper {
    coalition: Coalition,
}

impl FloodDropper {
    /// Moves the members to within a millisecond of every node.
    pub fn new(world: &mut World, coalition: Coalition) -> Self {
        world.set_link_delays(|first, second| coalition.has_node(first.min(second)).then_some(1));
        Self { coalition }
    }
}

impl Actor for FloodDropper {
    fn filter_action(&mut self, _: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        (!self.coalition.has_node(index) || !matches!(action, Action::Relay { .. })).then_some(action)
    }
}
