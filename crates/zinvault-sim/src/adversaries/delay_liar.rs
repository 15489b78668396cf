//! A coalition that tries to move the pace by lying about link delays.

use std::collections::BTreeMap;

use zinvault_consensus::{Action, Message};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::records::{OperatorAction, OperatorRecord, Signable};

use super::coalition::Coalition;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

const REPORT_TOKEN: u64 = 0;
const REPORT_INTERVAL_MS: u64 = 5_000;

/// Its members report `link_delay_ms`, and hold each reply to a ping for a round trip of that delay.
pub struct DelayLiar {
    coalition: Coalition,
    link_delay_ms: u32,
    /// By timer token.
    held_replies: BTreeMap<u64, (NodeIndex, Action)>,
    last_token: u64,
}

impl DelayLiar {
    /// Makes the members of `coalition` claim `link_delay_ms`.
    pub fn new(coalition: Coalition, link_delay_ms: u32) -> Self {
        Self { coalition, link_delay_ms, held_replies: BTreeMap::new(), last_token: REPORT_TOKEN }
    }

    fn sign_report(&self, world: &World, member: NodeIndex) -> Option<Batch> {
        let (node, link_delay_ms) = (&world.nodes[member], self.link_delay_ms);
        let (state, operator_id) = (&node.get_view()?.tip.state, node.operator_id?);
        let action = OperatorAction::ReportLinkDelay { link_delay_ms };
        let record = OperatorRecord { operator_id, challenge: state.latest_challenge(), action };
        (state.get_reported_link_delay_ms(&operator_id) != Some(link_delay_ms.into()))
            .then(|| Batch::Operator(record.sign(state.network_id(), &node.keyring)))
    }
}

impl Actor for DelayLiar {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        if let Some((member, reply)) = self.held_replies.remove(&token) {
            return world.perform_action(member, reply);
        }
        for member in 0..self.coalition.member_count {
            if let Some(report) = self.sign_report(world, member) {
                world.publish_message(member, Message::Batch(report.into()));
            }
        }
        world.set_timer(REPORT_INTERVAL_MS, REPORT_TOKEN);
    }

    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        match action {
            _ if !self.coalition.has_node(index) => Some(action),
            // Without measurements, the member's engine reports nothing.
            Action::Send { message: Message::Ping { .. }, .. } => None,
            Action::Send { message: Message::Pong { .. }, .. } => {
                self.last_token += 1;
                self.held_replies.insert(self.last_token, (index, action));
                world.set_timer(2 * u64::from(self.link_delay_ms), self.last_token);
                None
            }
            _ => Some(action),
        }
    }
}
