//! Keeps an operator's demands, answers and reports until they are final or no longer apply.

use std::collections::BTreeMap;

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::obligation::Obligation;
use zinvault_ledger::records::{OperatorAction, OperatorRecord};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

/// Further demands are dropped. The operator's copies and obligations bound the number of the other records.
const MAX_DEMAND_COUNT: usize = 256;

#[derive(Debug)]
struct PendingRecord {
    action: OperatorAction,
    /// The batch and the challenge that it names.
    signed: Option<(VerifiedBatch, Hash)>,
    /// The tip at which the record was last considered, and the height of the first such tip.
    polled: Option<(Hash, Height)>,
}

/// One operator's unfinished audit records.
#[derive(Debug)]
pub struct AuditOutbox {
    operator_id: OperatorId,
    records: Vec<PendingRecord>,
}

impl AuditOutbox {
    /// Creates an empty outbox.
    pub fn new(operator_id: OperatorId) -> Self {
        Self { operator_id, records: Vec::new() }
    }

    /// Adds `action` unless an equal one is pending, and returns whether it did. [`Self::poll_batches`] signs it.
    pub fn push_action(&mut self, action: OperatorAction) -> bool {
        let is_demand = |action: &OperatorAction| matches!(action, OperatorAction::DemandAudit(_));
        let pending = || self.records.iter().map(|record| &record.action);
        let is_full = is_demand(&action) && pending().filter(|other| is_demand(other)).count() >= MAX_DEMAND_COUNT;
        let is_added = !is_full && pending().all(|other| *other != action);
        self.records.extend(is_added.then_some(PendingRecord { action, signed: None, polled: None }));
        is_added
    }

    /// Lists the operator's obligations in `state` that have no answer here.
    pub fn list_unanswered<'a>(&'a self, state: &'a State) -> impl Iterator<Item = (VolumeId, &'a Obligation)> {
        state.list_obligations(&self.operator_id).filter(|(_, obligation)| {
            !self.records.iter().any(|record| {
                matches!(&record.action, OperatorAction::AnswerAudit(answer) if answer.obligation_id == obligation.id)
            })
        })
    }

    /// Returns the batches to submit at the tip of `state`, with a `Resume` if the operator is suspended. Each record
    /// yields at most one batch per tip.
    ///
    /// `recorded_batches` gives the batch hashes of the recent blocks, each with whether its block is final. A record
    /// is signed again only when its challenge has left the chain, so that no chain can apply it twice.
    pub fn poll_batches(
        &mut self,
        state: &State,
        recorded_batches: impl IntoIterator<Item = (Hash, bool)>,
        mut sign_record: impl FnMut(OperatorRecord) -> VerifiedBatch,
    ) -> Vec<VerifiedBatch> {
        let (operator_id, tip_hash) = (self.operator_id, state.tip_hash());
        if state.get_operator(&operator_id).is_some_and(|operator| operator.is_suspended && !operator.is_expelled) {
            self.push_action(OperatorAction::Resume);
        }
        let is_polled = |record: &PendingRecord| record.polled.is_some_and(|(hash, _)| hash == tip_hash);
        let mut batches = Vec::new();
        if self.records.iter().all(is_polled) {
            return batches;
        }
        let recorded_batches = BTreeMap::from_iter(recorded_batches);
        self.records.retain_mut(|record| {
            if is_polled(record) {
                return true;
            }
            let first_height = record.polled.map_or(state.height(), |(_, height)| height);
            record.polled = Some((tip_hash, first_height));
            if let Some(is_final) = record.signed.as_ref().and_then(|(batch, _)| recorded_batches.get(&batch.hash())) {
                return !is_final;
            }
            if state.has_challenge_expired(first_height) {
                return false;
            }
            record.signed.take_if(|(_, challenge)| state.find_challenge_height(challenge).is_none());
            let (batch, _) = record.signed.get_or_insert_with(|| {
                let challenge = state.latest_challenge();
                (sign_record(OperatorRecord { operator_id, challenge, action: record.action.clone() }), challenge)
            });
            let result = state.check_batch(batch);
            batches.extend(result.is_ok().then(|| batch.clone()));
            matches!(result, Ok(()) | Err(BatchError::TooManyDemands { .. }))
        });
        batches
    }
}
