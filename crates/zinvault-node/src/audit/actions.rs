//! Performs the holder's audit actions. Each returns the event that the holder expects.

use std::sync::Arc;
use std::time::Duration;

use zinvault_holder::Event;
use zinvault_holder::attestation::AppendCheck;
use zinvault_holder::audit::SpotCheck;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::obligation::Obligation;

use super::{answers, append_check, spot_check};
use crate::metrics::Counter;
use crate::{NodeContext, run_blocking};

pub(crate) struct Auditor {
    context: Arc<NodeContext>,
    check_count: Counter,
    failed_check_count: Counter,
    passed_append_count: Counter,
    answer_count: Counter,
}

impl Auditor {
    pub(super) fn new(context: &Arc<NodeContext>) -> Arc<Self> {
        let metrics = &context.metrics;
        Arc::new(Self {
            context: context.clone(),
            check_count: metrics.register_counter("spot_checks", "Spot checks of other operators' replicas"),
            failed_check_count: metrics.register_counter("failed_spot_checks", "Spot checks without valid proofs"),
            passed_append_count: metrics
                .register_counter("early_checks", "Presealed appends that passed their early check"),
            answer_count: metrics.register_counter("audit_answers", "Answers built for demands and scheduled audits"),
        })
    }

    pub async fn run_spot_check(self: Arc<Self>, mut check: SpotCheck, timeout_ms: u64) -> Event {
        let result = spot_check::run_check(&self.context, &mut check, Duration::from_millis(timeout_ms)).await;
        self.check_count.inc();
        self.failed_check_count.inc_by(result.is_err().into());
        Event::SpotCheckFinished { check, result }
    }

    pub async fn run_append_check(self: Arc<Self>, check: AppendCheck, timeout_ms: u64) -> Event {
        let result = append_check::run_check(&self.context, check.clone(), Duration::from_millis(timeout_ms)).await;
        self.passed_append_count.inc_by(result.is_some().into());
        Event::AppendCheckFinished { check, result }
    }

    pub async fn build_answer(self: Arc<Self>, volume_id: VolumeId, obligation: Obligation) -> Event {
        let (context, obligation_id) = (self.context.clone(), obligation.id);
        let holder_id = context.operator_id.expect("only an operator has obligations");
        let result = answers::build_answer(context, holder_id, volume_id, obligation).await;
        self.answer_count.inc_by(result.is_ok().into());
        Event::AnswerBuilt { obligation_id, result: result.map_err(|error| error.to_string()) }
    }

    pub async fn find_versions(self: Arc<Self>, mut versions: Vec<(VolumeId, ReplicaVersion)>) -> Event {
        run_blocking(move || {
            let replicas = &self.context.replicas;
            versions.retain(|(volume_id, version)| matches!(replicas.has_version(*volume_id, version), Ok(false)));
            Event::VersionsSearched { missing_versions: versions }
        })
        .await
    }
}
