//! Operators that replace a binary of a released protocol version, each at a time of its own.

use rand::Rng;
use zinvault_consensus::{Action, Message, Response};
use zinvault_ledger::header::Header;
use zinvault_ledger::version::{MIN_LIVE_VERSION, is_latest};

use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Restarts each node with the new binary. Until then it neither sends nor decodes anything of a later version.
pub struct RollingUpgrade {
    /// By node index. `None` once the node is upgraded.
    upgrade_times_ms: Vec<Option<u64>>,
}

fn is_known_to_old_release(message: &Message) -> bool {
    let is_old = |header: &Header| !is_latest(header.protocol_version);
    match message {
        Message::Batch(batch) => batch.is_in_version(MIN_LIVE_VERSION),
        Message::Candidate { block, .. } | Message::Block { block, .. } => is_old(block.header()),
        Message::Response { response, .. } => match response.as_ref() {
            Response::FinalBlocks(blocks) => blocks.iter().all(|it| is_old(it.stored.block.header())),
            Response::FinalityProof(proof) => is_old(&proof.header),
            _ => true,
        },
        _ => true,
    }
}

impl RollingUpgrade {
    /// Upgrades the nodes in the first third of `duration_ms`, except for one, which may lag until its end.
    pub fn new(world: &mut World, duration_ms: u64) -> Self {
        let laggard = world.random.random_range(0..world.nodes.len());
        let mut upgrade_times_ms = Vec::new();
        for node in &mut world.nodes {
            node.inbound_filter = is_known_to_old_release;
            let end_ms = if node.index == laggard { duration_ms } else { duration_ms / 3 };
            upgrade_times_ms.push(Some(world.random.random_range(0..=end_ms)));
        }
        Self { upgrade_times_ms }
    }
}

impl Actor for RollingUpgrade {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        let now_ms = world.now_ms();
        for (index, time_ms) in self.upgrade_times_ms.iter_mut().enumerate() {
            if time_ms.take_if(|time_ms| *time_ms <= now_ms).is_some() {
                world.stop_node(index);
                world.nodes[index].inbound_filter = |_| true;
                world.start_node(index);
            }
        }
        if let Some(next_ms) = self.upgrade_times_ms.iter().flatten().min() {
            world.set_timer(next_ms - now_ms, token);
        }
    }

    fn filter_action(&mut self, _: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let is_readiness = matches!(action, Action::Publish(Message::Readiness(_)));
        (!is_readiness || self.upgrade_times_ms[index].is_none()).then_some(action)
    }
}
