//! The model of every operator's storage side: sealing, repair, tickets, audits and spot checks.

mod audits;
mod sealing;
mod tickets;

use rand::Rng;
use zinvault_consensus::ChainView;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::crypto::Signature;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::records::{KeyedSignature, Signed};
use zinvault_seal::Hash;

use self::audits::Auditor;
pub(crate) use self::sealing::commit_to_ticket;
use self::sealing::{Sealer, Uplinks};
use self::tickets::TicketCache;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World, trust_batch};

/// One operator's node, at its current view.
struct HolderContext<'a> {
    world: &'a mut World,
    index: NodeIndex,
    operator_id: OperatorId,
    view: &'a ChainView,
}

impl HolderContext<'_> {
    /// Attaches the operator's key. The simulated backend does not verify the signature.
    fn sign_record<T>(&self, body: T) -> Signed<T> {
        let key = self.world.nodes[self.index].keyring.public_key();
        Signed { body, signer: KeyedSignature { key, signature: Signature::ZERO } }
    }

    /// Gives `batch` to the engine. A refused record is built again from a later state, so the error is dropped.
    fn submit_batch(&mut self, batch: Batch) -> VerifiedBatch {
        let batch = trust_batch(batch);
        self.world.call_engine(self.index, |engine, now_ms| drop(engine.submit_batch(now_ms, batch.clone())));
        batch
    }
}

/// What one operator's storage side has in memory.
#[derive(Default)]
struct Holder {
    /// The tip and the challenge for which the duties were last started.
    round: Option<(Hash, Hash)>,
    sealer: Sealer,
    auditor: Auditor,
}

/// Makes each operator do what the ledger at its tip expects of it.
pub struct Holders {
    holders: Vec<Holder>,
    tickets: TicketCache,
    uplinks: Uplinks,
}

/// Set in the token of an operator's periodic timer. The rest of a token is the node index plus one.
const PERIODIC_FLAG: u64 = 1 << 32;

impl Holders {
    /// Creates the model for all operators of `world`.
    pub fn new(world: &World) -> Self {
        let operator_count = world.config.list_joiners().end;
        let holders = std::iter::repeat_with(Holder::default).take(operator_count).collect();
        Self { holders, tickets: TicketCache::default(), uplinks: Uplinks::new(operator_count) }
    }

    fn perform_duties(&mut self, world: &mut World, index: NodeIndex, is_periodic: bool) {
        let node = &world.nodes[index];
        let (Some(operator_id), Some(view)) = (node.operator_id, node.get_synced_view().cloned()) else { return };
        let mut context = HolderContext { world, index, operator_id, view: &view };
        let holder = &mut self.holders[index];
        let round = Some((view.tip.block.hash, view.challenge));
        let is_new_round = std::mem::replace(&mut holder.round, round) != round;
        if is_new_round {
            holder.sealer.start_round();
            holder.auditor.answer_ledger(&mut context);
        }
        holder.auditor.report_failed_checks(&mut context);
        let mut delays_ms = holder.sealer.advance_jobs(&mut context, &mut self.uplinks);
        if is_new_round || is_periodic {
            delays_ms.extend(holder.auditor.start_spot_checks(&mut context));
        }
        for delay_ms in delays_ms {
            context.world.set_timer(delay_ms, index as u64 + 1);
        }
        holder.sealer.submit_results(&mut context, &mut self.tickets);
    }
}

impl Actor for Holders {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        let interval_ms = world.config.parameters.block_interval_ms();
        let Some(index) = ((token & !PERIODIC_FLAG) as usize).checked_sub(1) else {
            for index in 0..self.holders.len() as u64 {
                let delay_ms = world.random.random_range(0..interval_ms);
                world.set_timer(delay_ms, PERIODIC_FLAG | (index + 1));
            }
            return;
        };
        let is_periodic = token & PERIODIC_FLAG != 0;
        if is_periodic {
            world.set_timer(interval_ms, token);
        }
        self.perform_duties(world, index, is_periodic);
    }

    fn handle_view(&mut self, world: &mut World, index: NodeIndex, previous: Option<&ChainView>, view: &ChainView) {
        if previous.is_none_or(|previous| previous.tip.block != view.tip.block) {
            let unfinalized =
                view.recent_blocks.iter().filter(|block| block.header().height > view.finalized.block.height);
            unfinalized.for_each(|block| world.content.record_block(block));
        }
        if let Some(holder) = self.holders.get_mut(index) {
            if previous.is_none_or(|previous| !previous.is_synced()) {
                *holder = Holder::default();
            }
            self.perform_duties(world, index, false);
        }
    }

    fn handle_final_block(&mut self, world: &mut World, block: &std::sync::Arc<zinvault_consensus::ChainBlock>) {
        world.content.record_block(block);
        self.tickets.prune_below(block.header().height);
    }
}
