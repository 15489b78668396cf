//! Applies a fault during a load test, and reports the uploads around it and the repair after it.

use std::fmt::{Display, Formatter};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Run;
use super::samples::HostSamples;
use super::statistics::Latencies;
use crate::faults::injection::{ActiveFault, FaultKind, Impact, Victims};
use crate::faults::repair::{Failures, RepairReport, RepairTimer, Repairs};

/// Uploads from this long before a fault may still be under way at its start.
const LEAD_MS: u64 = 10_000;
/// The uploads of this long after a fault's start, or its end, count as affected.
const TAIL_MS: u64 = 20_000;
/// The time after a fault's end from which uploads should be unaffected.
const RECOVERY_MS: u64 = 30_000;

/// The options for a fault. With several hosts, give the same ones to each.
#[derive(clap::Args)]
pub struct FaultArguments {
    /// A fault to apply to the nodes of this host during the run.
    #[arg(long, value_enum, conflicts_with_all = ["kill_operators", "measure_repair"])]
    fault: Option<FaultKind>,
    /// The fraction of all operators that the fault hits, and at least that of the holders of active volumes.
    #[arg(long, default_value_t = 0.1, requires = "fault", value_parser = parse_fraction)]
    fault_fraction: f64,
    /// Seconds from the start to the fault [default: half of the duration].
    #[arg(long, visible_alias = "kill-after", value_name = "SECONDS")]
    fault_after: Option<u32>,
    /// Seconds after which the fault, and the wait for its repair, end [default: with the sending; for kill and
    /// freeze, with the repair].
    #[arg(long, value_name = "SECONDS")]
    fault_duration: Option<u32>,
    /// Selects the operators.
    #[arg(long, default_value_t = 0)]
    fault_seed: u64,
    /// Like --fault kill, for this many operators of this host.
    #[arg(long, default_value_t = 0)]
    kill_operators: usize,
    /// Reports the repair time for operators that something else stops, such as `zinvault devnet kill`.
    #[arg(long)]
    measure_repair: bool,
}

fn parse_fraction(text: &str) -> Result<f64> {
    let fraction: f64 = text.parse()?;
    ensure!(fraction > 0.0 && fraction <= 1.0, "the fraction must be above 0 and at most 1");
    Ok(fraction)
}

/// What one host has applied and measured.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FaultSamples {
    /// The kind, and the milliseconds from the start of the run in which it was in effect.
    fault: Option<(FaultKind, Range<u64>)>,
    impact: Impact,
    repairs: Option<Repairs>,
}

/// The figures of all hosts whose samples were given.
#[derive(Serialize)]
pub struct FailureReport {
    #[serde(skip_serializing_if = "Option::is_none")]
    fault: Option<FaultReport>,
    #[serde(flatten)]
    pub repair: Option<RepairReport>,
}

#[derive(Serialize)]
struct FaultReport {
    kind: FaultKind,
    start_s: f64,
    end_s: f64,
    node_count: usize,
    active_volumes: usize,
    /// The active volumes with a holder among the affected nodes.
    hit_volumes: usize,
    /// The uploads that were sent until 10 s before the start.
    before: WindowReport,
    /// From 10 s before the start to 20 s after it.
    onset: WindowReport,
    /// From 10 s before the start to 20 s after the end.
    whole: WindowReport,
    /// From 30 s after the end.
    after: WindowReport,
}

#[derive(Serialize)]
struct WindowReport {
    receipts: u64,
    p50_s: Option<f64>,
    p90_s: Option<f64>,
    p95_s: Option<f64>,
    p99_s: Option<f64>,
    max_s: Option<f64>,
}

impl WindowReport {
    fn new(hosts: &[HostSamples], period_ms: Range<u64>) -> Self {
        let uploads = hosts.iter().flat_map(|host| &host.uploads).filter(|upload| period_ms.contains(&upload.send_ms));
        let latencies: Latencies = uploads.map(|upload| Duration::from_millis(upload.wait_ms)).collect();
        let [p50_s, p90_s, p95_s, p99_s, max_s] = [0.5, 0.9, 0.95, 0.99, 1.0].map(|it| latencies.get_quantile_s(it));
        Self { receipts: latencies.get_count(), p50_s, p90_s, p95_s, p99_s, max_s }
    }
}

impl FailureReport {
    pub fn new(hosts: &[HostSamples]) -> Self {
        let (mut impact, mut repairs) = (Impact::default(), None::<Repairs>);
        for samples in hosts.iter().map(|host| host.failure.clone()) {
            impact.merge(samples.impact);
            samples.repairs.into_iter().for_each(|other| repairs.get_or_insert_default().merge(other));
        }
        let faults = hosts.iter().filter_map(|host| host.failure.fault.clone());
        let fault = faults.max_by_key(|(_, period_ms)| period_ms.end).map(|(kind, Range { start, end })| {
            let first_ms = start.saturating_sub(LEAD_MS);
            FaultReport {
                kind,
                start_s: start as f64 / 1e3,
                end_s: end as f64 / 1e3,
                node_count: impact.node_indices.len(),
                active_volumes: impact.active_volume_ids.len(),
                hit_volumes: impact.hit_volume_ids.len(),
                before: WindowReport::new(hosts, 0..first_ms),
                onset: WindowReport::new(hosts, first_ms..start + TAIL_MS),
                whole: WindowReport::new(hosts, first_ms..end + TAIL_MS),
                after: WindowReport::new(hosts, end + RECOVERY_MS..u64::MAX),
            }
        });
        Self { fault, repair: repairs.as_ref().map(Repairs::summarize) }
    }
}

impl Display for FailureReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        if let Some(fault) = &self.fault {
            let FaultReport { kind, start_s, end_s, node_count, active_volumes, hit_volumes, .. } = fault;
            write!(formatter, "\n{kind:?} from {start_s:.0} s to {end_s:.0} s: {node_count} nodes, ")?;
            writeln!(formatter, "with holders of {hit_volumes} of the {active_volumes} active volumes.\n")?;
            writeln!(formatter, "| uploads, in seconds | receipts | p50 | p90 | p95 | p99 | slowest |")?;
            writeln!(formatter, "|{}", " --- |".repeat(7))?;
            let windows = [&fault.before, &fault.onset, &fault.whole, &fault.after];
            for (name, window) in ["before", "onset", "whole", "after"].into_iter().zip(windows) {
                let seconds = [window.p50_s, window.p90_s, window.p95_s, window.p99_s, window.max_s];
                let cells = seconds.map(|seconds| seconds.map_or(String::new(), |seconds| format!("{seconds:.2}")));
                writeln!(formatter, "| {name} | {} | {} |", window.receipts, cells.join(" | "))?;
            }
        }
        self.repair.iter().try_for_each(|repair| writeln!(formatter, "\n{repair}"))
    }
}

/// Returns once the fault has ended, and no affected volume awaits its repair.
pub async fn apply_fault(run: &Run) -> Result<FaultSamples> {
    let arguments = &run.arguments.fault;
    let (kind, victims) = match (arguments.fault, arguments.kill_operators) {
        (Some(kind), _) => (kind, Victims::Fraction(arguments.fault_fraction)),
        (None, count @ 1..) => (FaultKind::Kill, Victims::LocalCount(count)),
        (None, 0) => {
            let repairs = arguments.measure_repair.then(|| time_repairs(run, || list_silent_operators(run), None));
            return Ok(FaultSamples { repairs: OptionFuture::from(repairs).await, ..FaultSamples::default() });
        }
    };
    let to_duration = |seconds: u32| Duration::from_secs(seconds.into());
    let offset = arguments.fault_after.map_or(run.schedule.get_duration() / 2, to_duration);
    let fault =
        ActiveFault::start(&run.cluster, (kind, victims, arguments.fault_seed), run.start_time + offset).await?;
    let (start_time, impact) = (Instant::now(), fault.impact.clone());
    let end_time = arguments.fault_duration.map(|seconds| start_time + to_duration(seconds));
    let mut repairs = None;
    if kind.needs_repair() {
        let failed_ids = impact.node_indices.iter().filter_map(|&index| run.cluster.nodes[index].operator_id);
        let failures: Failures = failed_ids.map(|operator_id| (operator_id, start_time)).collect();
        repairs = Some(time_repairs(run, || failures.clone(), end_time).await);
    } else {
        sleep_until(end_time.unwrap_or(run.start_time + run.schedule.get_duration())).await;
    }
    drop(fault);
    let to_offset_ms = |time: Instant| (time - run.start_time).as_millis() as u64;
    Ok(FaultSamples { fault: Some((kind, to_offset_ms(start_time)..to_offset_ms(Instant::now()))), impact, repairs })
}

async fn time_repairs(run: &Run, list_failures: impl Fn() -> Failures, end_time: Option<Instant>) -> Repairs {
    let mut timer = RepairTimer::default();
    let timing = timer.run(&run.cluster, list_failures, || run.are_uploads_finished());
    let result = match end_time {
        Some(end_time) => timeout_at(end_time, timing).await.unwrap_or(Ok(())),
        None => timing.await,
    };
    result.and(timer.repairs.require_timely()).unwrap_or_else(|error| run.record_violation(error));
    timer.repairs
}

fn list_silent_operators(run: &Run) -> Failures {
    let histories = run.node_histories.lock();
    let find_failure_time = |index: usize| Some(run.start_time + histories[index].failure_offset?);
    run.cluster.nodes.iter().filter_map(|node| node.operator_id.zip(find_failure_time(node.index))).collect()
}
