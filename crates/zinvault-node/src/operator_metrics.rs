//! The metrics of the operator's entry on the ledger, which each scrape reads from the last final block.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use zinvault_ledger::idle_reason::IdleReason;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::operator::Operator;
use zinvault_ledger::state::State;

use crate::chain_handle::ChainHandle;

/// The name, the help text and the value of a metric.
type OperatorMetric = (&'static str, &'static str, fn(&Operator, &State) -> u64);

const GAUGES: [OperatorMetric; 13] = [
    ("operator_suspended", "1 if none of the operator's copies counts", |it, _| it.has_suspended_copies().into()),
    ("operator_maintenance", "1 during a maintenance window", |it, _| it.maintenance.is_some().into()),
    ("operator_stored_bytes", "Saved bytes of which the operator is a holder", |it, _| it.usage.sealed_bytes),
    ("operator_reserved_bytes", "Capacity in use, with standby copies and open volumes", |it, _| {
        it.usage.reserved_bytes
    }),
    ("operator_capacity_bytes", "Declared capacity", |it, _| it.profile.capacity_bytes),
    ("operator_active_capacity_bytes", "Capacity that the network has admitted", |it, _| it.active_capacity_bytes),
    ("operator_open_volumes", "Volumes that take uploads and that it holds", |it, _| it.usage.open_volume_count),
    ("operator_weight", "Weight in the voter set", |it, state| {
        state.voters().find_voter(&it.id).map_or(0, |(_, voter)| voter.weight)
    }),
    ("total_weight", "Weight of all voters", |_, state| state.voters().compute_total_weight()),
    ("operator_bond_credits", "Bond", |it, _| it.bond),
    ("operator_open_audits", "Unanswered audits and demands", |it, state| {
        state.list_obligations(&it.id).count() as u64
    }),
    ("operator_overdue_audits", "Unanswered audits and demands whose deadline has passed", |it, state| {
        state.list_obligations(&it.id).filter(|(_, obligation)| obligation.is_overdue).count() as u64
    }),
    ("operator_pay_ppm", "Part of its storage pay and weight that the audits' estimates leave it", |it, _| {
        it.discount_amount(zinvault_ledger::parameters::PARTS_PER_MILLION)
    }),
];

const COUNTERS: [OperatorMetric; 4] = [
    ("operator_passed_audits", "Audits and demands that were answered", |it, _| it.passed_audit_count),
    ("operator_failed_audits", "Audits and demands that missed their deadline", |it, _| it.failed_audit_count),
    ("operator_storage_earnings_credits", "Pay for storage", |it, _| it.storage_earnings),
    ("operator_block_earnings_credits", "Rewards for blocks", |it, _| it.block_earnings),
];

pub(crate) struct OperatorCollector {
    pub(crate) operator_id: OperatorId,
    pub(crate) chain: ChainHandle,
}

impl std::fmt::Debug for OperatorCollector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("OperatorCollector").field(&self.operator_id).finish()
    }
}

impl Collector for OperatorCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let view = self.chain.get_view();
        let (state, build_gauge) =
            (&view.finalized.state, |value: u64| ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
        let operator = state.get_operator(&self.operator_id);
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        encode_metric(
            "operator_registered",
            "1 if the ledger lists the operator",
            &build_gauge(operator.is_some().into()),
        )?;
        let Some(operator) = operator else { return Ok(()) };
        for (name, help, get_value) in GAUGES {
            encode_metric(name, help, &build_gauge(get_value(operator, state)))?;
        }
        for (name, help, get_value) in COUNTERS {
            encode_metric(name, help, &ConstCounter::new(get_value(operator, state)))?;
        }
        let reasons = operator.list_idle_reasons(state.list_operators(), state.parameters(), state.ledger_time_ms());
        let help = "1 for each reason for which it gets no new volumes, or fewer";
        let mut family = encoder.encode_descriptor("operator_idle", help, None, MetricType::Gauge)?;
        for reason in IdleReason::ALL {
            let labels = [("reason", reason.get_texts().0)];
            build_gauge(reasons.contains(reason).into()).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }
}
