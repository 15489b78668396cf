//! An operator's answers to the ledger, and its spot checks of other holders.

use rand::Rng;
use zinvault_holder::audit::{SpotCheck, SpotCheckPlanner};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::Height;
use zinvault_ledger::records::{AuditAnswer, OperatorAction, OperatorRecord};

use super::HolderContext;

/// One operator's audit duties.
#[derive(Default)]
pub(super) struct Auditor {
    /// The tip height at which the operator began to compare its disk with the ledger.
    inventory_height: Option<Height>,
    planner: Option<SpotCheckPlanner>,
    /// The checks that get no valid answer, each with the time of its timeout.
    failing_checks: Vec<(u64, SpotCheck)>,
}

fn submit_action(context: &mut HolderContext, action: OperatorAction) {
    let challenge = context.view.tip.state.latest_challenge();
    let record = OperatorRecord { operator_id: context.operator_id, challenge, action };
    context.submit_batch(Batch::Operator(context.sign_record(record)));
}

impl Auditor {
    /// Ends a suspension, answers the obligations on intact copies, and reports lost copies.
    pub fn answer_ledger(&mut self, context: &mut HolderContext) {
        let (state, operator_id) = (&context.view.tip.state, context.operator_id);
        let sealed_prefixes = &context.world.nodes[context.index].disk.files.sealed_prefixes;
        let mut actions = Vec::new();
        if state.get_operator(&operator_id).is_some_and(|operator| operator.is_suspended) {
            actions.push(OperatorAction::Resume);
        }
        for (volume_id, obligation) in state.list_obligations(&operator_id) {
            if sealed_prefixes.contains(&obligation.version.prefix.deal_root) {
                let answer =
                    AuditAnswer { volume_id, obligation_id: obligation.id, samples: Vec::new(), hits: Vec::new() };
                actions.push(OperatorAction::AnswerAudit(answer));
            }
        }
        // A record signed before the start can enter the chain for as long as its challenge is valid.
        let start_height = *self.inventory_height.get_or_insert(state.height());
        if !state.has_challenge_expired(start_height + 32) {
            actions.extend(state.list_operator_volumes(&operator_id).filter_map(|volume| {
                let version = volume.find_replica(&operator_id)?.version;
                let is_lost = version.sealed_chunk_count > 0 && !sealed_prefixes.contains(&version.prefix.deal_root);
                is_lost
                    .then_some(OperatorAction::ReportLoss { volume_id: volume.id, replica_root: version.replica_root })
            }));
        }
        actions.into_iter().for_each(|action| submit_action(context, action));
    }

    /// Starts the spot checks that are due. Returns the timeouts of those that will fail.
    pub fn start_spot_checks(&mut self, context: &mut HolderContext) -> Vec<u64> {
        let HolderContext { world, index, operator_id, view } = context;
        let planner = self.planner.get_or_insert_with(|| SpotCheckPlanner::new(*operator_id, world.random.random()));
        let mut timeouts_ms = Vec::new();
        for check in planner.plan_checks(world.now_ms(), &view.tip.state) {
            let holder = world.get_operator_index(&check.holder_id);
            let has_copy = world.nodes[holder].disk.files.sealed_prefixes.contains(&check.version.prefix.deal_root);
            if has_copy && world.can_exchange(*index, holder) {
                planner.handle_success(&check);
            } else {
                let timeout_ms = check.get_timeout_ms(view.tip.state.parameters());
                timeouts_ms.push(timeout_ms);
                self.failing_checks.push((world.now_ms() + timeout_ms, check));
            }
        }
        timeouts_ms
    }

    /// Demands audits for the spot checks that have timed out.
    pub fn report_failed_checks(&mut self, context: &mut HolderContext) {
        let (Some(planner), now_ms) = (&mut self.planner, context.world.now_ms()) else { return };
        for (_, check) in self.failing_checks.extract_if(.., |(timeout_ms, _)| *timeout_ms <= now_ms) {
            if let Some(demand) = planner.handle_failure(&check, &context.view.tip.state) {
                submit_action(context, OperatorAction::DemandAudit(demand));
            }
        }
    }
}
