//! Decides when the operator's obligations are answered.

use std::collections::BTreeMap;

use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::obligation::ObligationId;
use zinvault_ledger::records::OperatorAction;

use super::Inventory;
use crate::Action;
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// The scans that read the disk at a time, and separately the answers to demands, which never wait behind a scan.
const ANSWER_CONCURRENCY: usize = 2;

struct RunningAnswer {
    volume_id: VolumeId,
    is_scan: bool,
}

#[derive(Default)]
pub(crate) struct Answers {
    running_answers: BTreeMap<ObligationId, RunningAnswer>,
    /// When an answer that failed, or that the ledger refused, may be built again.
    retry_times_ms: BTreeMap<ObligationId, u64>,
    needs_planning: bool,
}

impl Answers {
    pub fn handle_tip(&mut self) {
        self.needs_planning = true;
    }

    pub fn handle_result(
        &mut self,
        context: &Context,
        outbox: &mut RecordOutbox,
        inventory: &mut Inventory,
        obligation_id: ObligationId,
        result: Result<OperatorAction, String>,
    ) {
        let Some(RunningAnswer { volume_id, .. }) = self.running_answers.remove(&obligation_id) else { return };
        let retry_delay_ms = match result {
            Ok(answer) => {
                outbox.push_record(answer);
                context.time_unit_ms() / 4
            }
            Err(error) => {
                tracing::warn!(volume_id, obligation_id, error, "cannot answer an audit");
                inventory.request_search(volume_id);
                context.time_unit_ms()
            }
        };
        self.retry_times_ms.insert(obligation_id, context.add_delay(retry_delay_ms));
        self.needs_planning = true;
    }

    pub fn advance(&mut self, context: &mut Context, outbox: &RecordOutbox) {
        let due_retry_count = self.retry_times_ms.extract_if(.., |_, time_ms| context.is_due(*time_ms)).count();
        if !std::mem::take(&mut self.needs_planning) && due_retry_count == 0 {
            return;
        }
        let view = context.view.clone();
        for (volume_id, obligation) in view.tip.state.list_obligations(&context.operator_id) {
            let is_scan = obligation.scan.is_some();
            if self.running_answers.values().filter(|running| running.is_scan == is_scan).count() < ANSWER_CONCURRENCY
                && !self.running_answers.contains_key(&obligation.id)
                && !self.retry_times_ms.contains_key(&obligation.id)
                && !outbox.has_answer(obligation.id)
            {
                self.running_answers.insert(obligation.id, RunningAnswer { volume_id, is_scan });
                context.push_action(Action::BuildAnswer { volume_id, obligation: obligation.clone() });
            }
        }
    }
}
