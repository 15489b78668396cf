//! Signers of parity groups that compute nothing.

use std::sync::Arc;

use zinvault_consensus::ChainBlock;
use zinvault_holder::{Action, Event};
use zinvault_ledger::Hash;
use zinvault_ledger::test_utils::derive_shard_digests;

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

/// Each dishonest node signs the same wrong shards for half of the groups, and is silent in the others.
pub struct DishonestSigners;

impl Actor for DishonestSigners {
    fn filter_holder_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        match action {
            Action::EncodeShards(task) if !world.nodes[index].is_honest => {
                if task.group_hash.0[0] % 2 == 0 {
                    let result = Ok(derive_shard_digests(&Hash::ZERO, task.shard_count));
                    world.schedule_holder_event(index, 1, Event::ShardsEncoded { task, result });
                }
                None
            }
            action => Some(action),
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        let (state, wrong) = (block.state(), derive_shard_digests(&Hash::ZERO, 1)[0]);
        let new_volumes =
            (world.final_state.next_volume_id()..state.next_volume_id()).filter_map(|id| state.get_volume(id));
        for shard in new_volumes.filter_map(|volume| volume.parity.shard.as_ref()) {
            let mut signer_ids =
                state.list_group_volumes(shard.group_id).filter(|it| it.is_shard()).flat_map(|it| it.holder_ids());
            if shard.entry.file_id == wrong.file_id
                && signer_ids.any(|id| world.nodes[world.get_operator_index(&id)].is_honest)
            {
                let description = format!("parity group {} has wrong shards despite an honest signer", shard.group_id);
                world.report_violation(Property::Durability, description);
            }
        }
    }

    fn finish_run(&mut self, world: &mut World) {
        let protected_count = world.final_state.list_volumes().filter(|it| it.is_protected_by_parity()).count();
        let requeued_count = world.final_state.list_volumes().filter(|it| it.parity.failure_count > 0).count();
        world.metrics.set_figure("mean_parity_volumes", protected_count as f64);
        world.metrics.set_figure("mean_requeued_parity_volumes", requeued_count as f64);
    }
}
