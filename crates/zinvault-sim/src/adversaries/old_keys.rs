//! Founders that have left the network certify another chain with their old keys.

use zinvault_consensus::finality::FinalityMessage;
use zinvault_consensus::{Action, ChainReader, Message, Status, serve_request};

use super::Coalition;
use crate::simulation::Actor;
use crate::world::{Disk, NodeIndex, World};

const PUSH_INTERVAL_MS: u64 = 5_000;

/// The members claim and serve a certified fork from genesis instead of the real chain. They also send every other node
/// the fork's certificates and blocks around that node's final height.
pub struct OldKeyFork {
    pub coalition: Coalition,
    /// The disk of a node that followed the fork.
    pub disk: Disk,
    pub status: Status,
}

impl OldKeyFork {
    fn push_blocks(&self, world: &mut World, receiver: NodeIndex) -> Option<()> {
        let final_height = world.nodes[receiver].get_view()?.finalized.block.height;
        for height in final_height..=final_height + world.config.parameters.confirmation_depth {
            let Ok(Some(block)) = self.disk.chain_store().read_final_block(height) else { continue };
            world.send_message(
                0,
                receiver,
                Message::Block { block: block.stored.block, witness: block.stored.witness },
            );
            if let Some(certificate) = block.certificate {
                world.send_message(0, receiver, Message::Finality(FinalityMessage::Certificate(certificate)));
                *world.metrics.extra_figures.entry("old_key_certificates").or_default() += 1.0;
            }
        }
        Some(())
    }
}

impl Actor for OldKeyFork {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        for receiver in self.coalition.member_count..world.nodes.len() {
            self.push_blocks(world, receiver);
        }
        world.set_timer(PUSH_INTERVAL_MS, token);
    }

    fn filter_action(&mut self, _: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        Some(match action {
            action if !self.coalition.has_node(index) => action,
            Action::Send { peer, message: Message::Status { expects_reply, .. } } => {
                Action::Send { peer, message: Message::Status { status: self.status, expects_reply } }
            }
            Action::Serve { peer, request } => {
                let Ok(message) = serve_request(self.disk.chain_store(), request);
                Action::Send { peer, message }
            }
            action => action,
        })
    }
}
