//! The task that runs spot checks, answers obligations and submits the resulting records.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use zinvault_consensus::ChainView;
use zinvault_holder::audit::{AuditOutbox, SpotCheck, SpotCheckKind, SpotCheckPlanner};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::obligation::ObligationId;
use zinvault_ledger::records::{AuditAnswer, OperatorAction, OperatorRecord, Signable};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use super::answers::build_answer;
use super::inventory::Inventory;
use super::spot_check::{CheckFailure, run_check};
use crate::{NodeContext, run_blocking};

/// Above this many unfinished tasks, routine checks are skipped until their next period.
const MAX_TASK_COUNT: usize = 1_024;
/// The scans that read the disk at a time, and separately the answers to demands, which never wait behind a scan.
const ANSWER_CONCURRENCY: usize = 2;
/// Routine checks are spread over this many planning steps in each time unit.
const STEPS_PER_INTERVAL: u32 = 4;

enum TaskResult {
    Checked(SpotCheck, Result<(), CheckFailure>),
    Answered(ObligationId, Option<AuditAnswer>),
    InventoryTaken(Inventory, Vec<OperatorAction>),
}

pub(super) struct Auditor {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    /// `None` while a task uses it.
    inventory: Option<Inventory>,
    inventory_tip_hash: Hash,
    planner: SpotCheckPlanner,
    outbox: AuditOutbox,
    tasks: FuturesUnordered<BoxFuture<'static, TaskResult>>,
    answers_in_progress: BTreeSet<ObligationId>,
    scan_permits: Arc<Semaphore>,
    demand_permits: Arc<Semaphore>,
    check_count: Counter,
    failed_check_count: Counter,
    answer_count: Counter,
}

impl Auditor {
    pub fn new(context: Arc<NodeContext>, operator_id: OperatorId) -> Self {
        let metrics = &context.metrics;
        Self {
            operator_id,
            inventory: Some(Inventory::default()),
            inventory_tip_hash: Hash::ZERO,
            planner: SpotCheckPlanner::new(operator_id, rand::random()),
            outbox: AuditOutbox::new(operator_id),
            tasks: FuturesUnordered::new(),
            answers_in_progress: BTreeSet::new(),
            scan_permits: Arc::new(Semaphore::new(ANSWER_CONCURRENCY)),
            demand_permits: Arc::new(Semaphore::new(ANSWER_CONCURRENCY)),
            check_count: metrics.register_counter("spot_checks", "Spot checks of other operators' copies"),
            failed_check_count: metrics.register_counter("failed_spot_checks", "Spot checks without valid proofs"),
            answer_count: metrics.register_counter("audit_answers", "Answers built for demands and scheduled audits"),
            context,
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let start = tokio::time::Instant::now();
        let mut views = self.context.chain.subscribe();
        let mut steps = tokio::time::interval(self.context.time_unit() / STEPS_PER_INTERVAL);
        steps.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let needs_planning = tokio::select! {
                changed = views.changed() => changed.map(|()| true)?,
                _ = steps.tick() => true,
                Some(result) = self.tasks.next() => {
                    self.handle_result(result);
                    false
                }
            };
            let view = self.context.chain.get_view();
            if view.is_synced() {
                self.submit_records(&view);
                if needs_planning {
                    self.start_checks(start.elapsed().as_millis() as u64, &view.tip.state);
                    self.start_answers(&view.tip.state);
                    self.start_inventory(&view);
                }
            }
        }
    }

    fn start_checks(&mut self, now_ms: u64, state: &State) {
        for check in self.planner.plan_checks(now_ms, state) {
            let is_skipped = check.kind == SpotCheckKind::Routine && self.tasks.len() >= MAX_TASK_COUNT;
            let Some(holder) = state.get_operator(&check.holder_id).filter(|_| !is_skipped) else { continue };
            let (context, peer) = (self.context.clone(), holder.keys.transport_key);
            self.tasks.push(Box::pin(async move {
                let result = run_check(&context, peer, check.clone()).await;
                TaskResult::Checked(check, result)
            }));
        }
    }

    fn start_answers(&mut self, state: &State) {
        for (volume_id, obligation) in self.outbox.list_unanswered(state) {
            let obligation_id = obligation.id;
            if !self.answers_in_progress.insert(obligation_id) {
                continue;
            }
            let permits = if obligation.scan.is_some() { &self.scan_permits } else { &self.demand_permits }.clone();
            let (replicas, obligation) = (self.context.replicas.clone(), obligation.clone());
            let retry_delay = self.context.time_unit();
            self.tasks.push(Box::pin(async move {
                let permit = permits.acquire().await;
                let result = run_blocking(move || build_answer(&replicas, volume_id, &obligation)).await;
                drop(permit);
                if let Err(error) = &result {
                    tracing::warn!(volume_id, obligation_id, %error, "cannot answer an audit");
                    tokio::time::sleep(retry_delay).await;
                }
                TaskResult::Answered(obligation_id, result.ok())
            }));
        }
    }

    fn start_inventory(&mut self, view: &Arc<ChainView>) {
        let Some(mut inventory) = self.inventory.take_if(|_| self.inventory_tip_hash != view.tip.block.hash) else {
            return;
        };
        self.inventory_tip_hash = view.tip.block.hash;
        let (replicas, view, operator_id) = (self.context.replicas.clone(), view.clone(), self.operator_id);
        self.tasks.push(Box::pin(run_blocking(move || {
            let reports = inventory.list_loss_reports(&replicas, &view.tip.state, &operator_id);
            TaskResult::InventoryTaken(inventory, reports)
        })));
    }

    fn handle_result(&mut self, result: TaskResult) {
        match result {
            TaskResult::Checked(check, result) => {
                self.check_count.inc();
                match result {
                    Ok(()) => self.planner.handle_success(&check),
                    Err(failure) => self.handle_failed_check(&check, failure),
                }
            }
            TaskResult::InventoryTaken(inventory, reports) => {
                self.inventory = Some(inventory);
                for report in reports {
                    if self.outbox.push_action(report.clone()) {
                        tracing::warn!(?report, "reporting the loss of a recorded copy");
                    }
                }
            }
            TaskResult::Answered(obligation_id, answer) => {
                self.answers_in_progress.remove(&obligation_id);
                if let Some(answer) = answer {
                    self.answer_count.inc();
                    self.outbox.push_action(OperatorAction::AnswerAudit(answer));
                }
            }
        }
    }

    fn handle_failed_check(&mut self, check: &SpotCheck, CheckFailure { cause, report }: CheckFailure) {
        self.failed_check_count.inc();
        if let Some(report) = report {
            self.outbox.push_action(OperatorAction::ReportBadChunk(report));
        }
        if let Some(demand) = self.planner.handle_failure(check, &self.context.chain.get_view().tip.state) {
            let SpotCheck { volume_id, holder_id, kind, .. } = check;
            tracing::info!(volume_id, %holder_id, ?kind, %cause, "demanding an audit after a failed spot check");
            self.outbox.push_action(OperatorAction::DemandAudit(demand));
        }
    }

    fn submit_records(&mut self, view: &ChainView) {
        let context = &self.context;
        let recorded_batches = view.recent_blocks.iter().flat_map(|block| {
            let is_final = block.header().height <= view.finalized.block.height;
            block.block.batch_hashes.iter().map(move |hash| (*hash, is_final))
        });
        let sign_record = |record: OperatorRecord| {
            VerifiedBatch::assume_verified(Batch::Operator(record.sign(&context.network_id, &context.keyring)))
        };
        for batch in self.outbox.poll_batches(&view.tip.state, recorded_batches, sign_record) {
            // A batch that finds the engine's queue full is offered again at the next tip.
            context.chain.queue_batch(batch);
        }
    }
}
