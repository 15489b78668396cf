//! The accounts that register operators and take them out of the network.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::operator::{Membership, OperatorProfile};
use zinvault_ledger::records::{AccountAction, AccountRecord, ProvenKeys, Signed};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{build_profile, derive_account_keyring, derive_owner_keyring};

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{Node, NodeIndex, World, make_signer, trust_batch};

/// The block intervals after which an owner sends a record that is not final again.
const RETRY_INTERVAL_COUNT: u64 = 3;

/// What an owner does with its operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MembershipChange {
    /// Registers a joiner. The funded account with the node's index pays the bond.
    Join { capacity_bytes: u64 },
    /// Starts the exit of a founder.
    Exit,
}

impl MembershipChange {
    fn is_recorded(self, state: &State, node: &Node) -> bool {
        let operator = node.operator_id.and_then(|operator_id| state.get_operator(&operator_id));
        operator.is_some_and(|operator| operator.membership == Membership::Active) != (self == Self::Exit)
    }

    fn build_batch(self, node: &Node, index: NodeIndex) -> Option<Batch> {
        let state = Some(&node.get_synced_view()?.tip.state).filter(|state| !self.is_recorded(state, node))?;
        let key =
            if self == Self::Exit { derive_owner_keyring(index) } else { derive_account_keyring(index) }.public_key();
        let account_id = AccountId::from_first_key(&key);
        let action = match self {
            Self::Join { capacity_bytes } => AccountAction::RegisterOperator {
                keys: ProvenKeys::new(state.network_id(), &node.keyring, &account_id),
                profile: OperatorProfile { capacity_bytes, ..build_profile(index) },
            },
            Self::Exit => AccountAction::ExitOperator { operator_id: node.operator_id? },
        };
        let body = AccountRecord { account_id, nonce: state.get_account(&account_id)?.nonce, action };
        Some(Batch::Account(Signed { body, signer: make_signer(key) }))
    }
}

/// Sends each change through the operator's own node, from its virtual time on and until it is final.
pub struct Owners {
    /// The virtual time, the node and the change.
    pub pending_changes: Vec<(u64, NodeIndex, MembershipChange)>,
}

impl Owners {
    fn remove_final_changes(&mut self, world: &World) {
        self.pending_changes.retain(|&(_, index, change)| !change.is_recorded(&world.final_state, &world.nodes[index]));
    }
}

impl Actor for Owners {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        self.remove_final_changes(world);
        for &(time_ms, index, change) in &self.pending_changes {
            if time_ms <= world.now_ms()
                && let Some(batch) = change.build_batch(&world.nodes[index], index)
            {
                tracing::info!("{} node {index} sends {change:?}", world.format_time());
                world.call_engine(index, |engine, now_ms| drop(engine.submit_batch(now_ms, trust_batch(batch))));
            }
        }
        world.set_timer(world.config.parameters.intervals_to_ms(RETRY_INTERVAL_COUNT), token);
    }

    fn finish_run(&mut self, world: &mut World) {
        self.remove_final_changes(world);
        if !self.pending_changes.is_empty() {
            world.report_violation(Property::Progress, format!("{:?} are not final", self.pending_changes));
        }
    }
}
