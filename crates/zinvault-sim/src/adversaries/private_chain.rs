//! A coalition that builds a fork alone, with backdated timestamps.

use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;

use super::coalition::{Coalition, Parent};
use crate::simulation::Actor;
use crate::world::World;

const RELEASE_INTERVAL_MS: u64 = 40_000;

/// Periodically publishes the longest chain that its members can produce and witness on the last final block, with
/// every timestamp as early as the lottery allows. After a stall, that chain reaches the cap.
pub struct PrivateChain(pub Coalition);

impl PrivateChain {
    fn release_chain(&self, world: &mut World) -> Option<()> {
        let final_hash = world.final_state.tip_hash();
        let mut known_blocks =
            world.nodes.iter().filter_map(|node| node.get_view()).flat_map(|view| &view.recent_blocks);
        let witness = known_blocks.find(|block| block.header().parent_hash == final_hash)?.header().parent_witness?;
        let mut parent = Parent { state: world.final_state.clone(), witness };
        for _ in 0..=world.config.parameters.confirmation_depth {
            let template = self.0.run_lottery(world, &parent)?;
            if template.timestamp_ms > GENESIS_TIMESTAMP_MS + world.now_ms() {
                break;
            }
            let block = self.0.build_own_block(world, &parent.state, template)?;
            (0..self.0.member_count).for_each(|member| world.publish_message(member, block.message.clone()));
            *world.metrics.extra_figures.entry("private_blocks").or_default() += 1.0;
            parent = block.as_parent;
        }
        Some(())
    }
}

impl Actor for PrivateChain {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        self.release_chain(world);
        world.set_timer(RELEASE_INTERVAL_MS, token);
    }
}
