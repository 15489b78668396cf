//! Keeps an operator's demands, answers and reports until they are final or no longer apply.

use std::collections::BTreeMap;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::Height;
use zinvault_ledger::obligation::ObligationId;
use zinvault_ledger::records::{OperatorAction, OperatorRecord};
use zinvault_seal::Hash;

use crate::Action;
use crate::context::Context;

/// Further demands are dropped. The operator's replicas and obligations bound the number of the other records.
const MAX_DEMAND_COUNT: usize = 256;

struct PendingRecord {
    action: OperatorAction,
    /// The batch and the challenge that it names.
    signed: Option<(VerifiedBatch, Hash)>,
    /// The tip at which the record was last considered, and the height of the first such tip.
    polled: Option<(Hash, Height)>,
}

/// One operator's unfinished records.
#[derive(Default)]
pub(crate) struct RecordOutbox {
    records: Vec<PendingRecord>,
}

impl RecordOutbox {
    /// Adds `action` unless an equal one is pending, and returns whether it did. [`Self::advance`] signs it.
    pub fn push_record(&mut self, action: OperatorAction) -> bool {
        let is_demand = |action: &OperatorAction| matches!(action, OperatorAction::DemandAudit(_));
        let pending = || self.records.iter().map(|record| &record.action);
        let is_full = is_demand(&action) && pending().filter(|other| is_demand(other)).count() >= MAX_DEMAND_COUNT;
        let is_added = !is_full && pending().all(|other| *other != action);
        self.records.extend(is_added.then_some(PendingRecord { action, signed: None, polled: None }));
        is_added
    }

    pub fn has_answer(&self, obligation_id: ObligationId) -> bool {
        self.records.iter().any(|record| record.action.as_answer().is_some_and(|it| it.obligation_id == obligation_id))
    }

    /// Submits each record at most once per tip, with a `Resume` if the ledger waits for one.
    ///
    /// A record is signed again only when its challenge has left the chain, so that no chain can apply it twice.
    pub fn advance(&mut self, context: &mut Context) {
        let (operator_id, tip_hash) = (context.operator_id, context.tip().tip_hash());
        if context.tip().get_operator(&operator_id).is_some_and(|it| it.must_resume()) {
            self.push_record(OperatorAction::Resume);
        }
        let is_polled = |record: &PendingRecord| record.polled.is_some_and(|(hash, _)| hash == tip_hash);
        if self.records.iter().all(is_polled) {
            return;
        }
        let view = context.view.clone();
        let state = &view.tip.state;
        let signed_batches = self.records.iter().filter(|record| !is_polled(record)).flat_map(|record| &record.signed);
        let mut recorded_heights: BTreeMap<_, _> = signed_batches.map(|(batch, _)| (batch.hash(), None)).collect();
        for block in view.recent_blocks.iter().take(if recorded_heights.is_empty() { 0 } else { usize::MAX }) {
            for hash in &block.block.batch_hashes {
                recorded_heights.entry(*hash).and_modify(|height| *height = Some(block.header().height));
            }
        }
        self.records.retain_mut(|record| {
            if is_polled(record) {
                return true;
            }
            let first_height = record.polled.map_or(state.height(), |(_, height)| height);
            record.polled = Some((tip_hash, first_height));
            if let Some(height) = record.signed.as_ref().and_then(|(batch, _)| *recorded_heights.get(&batch.hash())?) {
                return height > view.finalized.block.height;
            }
            if state.has_challenge_expired(first_height) {
                return false;
            }
            record.signed.take_if(|(_, challenge)| state.find_challenge_height(challenge).is_none());
            let (batch, _) = record.signed.get_or_insert_with(|| {
                let challenge = state.latest_challenge();
                let body = OperatorRecord { operator_id, challenge, action: record.action.clone() };
                (context.signer.trust_batch(Batch::Operator(context.sign_record(body))), challenge)
            });
            let result = state.check_batch(batch);
            if result.is_ok() {
                context.push_action(Action::SubmitBatch(batch.clone()));
            }
            matches!(result, Ok(()) | Err(BatchError::TooManyDemands { .. } | BatchError::DemandBudgetExhausted))
        });
    }
}
