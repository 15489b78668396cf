//! A coalition that builds a fork alone, with backdated timestamps.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::{ChainBlock, Message};
use zinvault_holder::Action;
use zinvault_holder::ingest::IngestAction;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::test_utils::GENESIS_TIMESTAMP_MS;
use zinvault_seal::Hash;

use super::coalition::{Coalition, Parent};
use crate::report::to_seconds;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World, trust_batch};

const RELEASE_INTERVAL_MS: u64 = 40_000;

/// Periodically publishes the longest chain that its members can produce and witness on the last final block, with
/// every timestamp as early as the lottery allows. After a stall, that chain reaches the cap. It records the
/// latest uploads, in whose acknowledgements the members state the time zero.
pub struct PrivateChain {
    coalition: Coalition,
    /// For each block, the time from its timestamp until the coalition first built it.
    backdatings_ms: BTreeMap<Hash, u64>,
    /// The deals that were acknowledged since the last final block.
    deal_batches: Vec<VerifiedBatch>,
}

impl PrivateChain {
    /// Creates the actor, which releases its first chain at once.
    pub fn new(coalition: Coalition) -> Self {
        Self { coalition, backdatings_ms: BTreeMap::new(), deal_batches: Vec::new() }
    }

    fn release_chain(&mut self, world: &mut World) -> Option<()> {
        let final_hash = world.final_state.tip_hash();
        let mut known_blocks =
            world.nodes.iter().filter_map(|node| node.get_view()).flat_map(|view| &view.recent_blocks);
        let witness = known_blocks.find(|block| block.header().parent_hash == final_hash)?.header().parent_witness?;
        let mut parent = Parent { state: world.final_state.clone(), witness };
        for _ in 0..=world.config.parameters.confirmation_depth {
            let mut template = self.coalition.run_lottery(world, &parent)?;
            // A member's engine may have published the block with the exact due time.
            template.timestamp_ms += 1;
            if template.timestamp_ms > GENESIS_TIMESTAMP_MS + world.now_ms() {
                break;
            }
            let block =
                self.coalition.build_own_block_with(world, &parent.state, template, self.deal_batches.clone())?;
            for member in 0..self.coalition.member_count {
                let batches = self.deal_batches.iter().filter(|_| parent.state.tip_hash() == final_hash);
                batches.for_each(|batch| world.publish_message(member, Message::Batch(batch.to_shared())));
                world.publish_message(member, block.message.clone());
            }
            *world.metrics.extra_figures.entry("private_blocks").or_default() += 1.0;
            parent = block.as_parent;
            let backdating_ms = GENESIS_TIMESTAMP_MS + world.now_ms() - parent.state.timestamp_ms();
            self.backdatings_ms.entry(parent.state.tip_hash()).or_insert(backdating_ms);
        }
        Some(())
    }
}

impl Actor for PrivateChain {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        self.release_chain(world);
        world.set_timer(RELEASE_INTERVAL_MS, token);
    }

    fn filter_holder_action(&mut self, world: &mut World, _: NodeIndex, mut action: Action) -> Option<Action> {
        if let Action::Ingest(IngestAction::AcceptUploads { batch, .. }) = &mut action
            && let Batch::Deals(mut deals) = batch.batch().clone()
        {
            for member in
                deals.acknowledgements.iter_mut().filter(|it| self.coalition.has_operator(world, &it.operator_id))
            {
                member.clock_ms = member.clock_ms.map(|_| 0);
            }
            *batch = trust_batch(Batch::Deals(deals));
            self.deal_batches.push(batch.clone());
        }
        Some(action)
    }

    fn handle_final_block(&mut self, world: &mut World, block: &Arc<ChainBlock>) {
        self.deal_batches.clear();
        let max_backdating_s = world.metrics.extra_figures.entry("max_backdating_s").or_default();
        *max_backdating_s = max_backdating_s.max(to_seconds(self.backdatings_ms.remove(&block.hash).unwrap_or(0)));
        let has_succeeded = *max_backdating_s > to_seconds(RELEASE_INTERVAL_MS);
        world.metrics.extra_figures.insert("mean_backdating_success", f64::from(has_succeeded));
    }
}
