//! The report of a load test.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Run;
use super::chain::{Agreement, BlockContents, ChainSummary};
use super::node_report::{NodeUsage, Reorgs};
use super::resources::LocalUsage;
use super::stages::StageReport;
use super::statistics::{Latencies, SavedFile, Violations};
use super::time_table::TimeTable;
use crate::faults::repair::RepairReport;

/// The result of a load test. Upload and read times run from the scheduled send.
#[derive(Serialize)]
pub struct Report {
    uploads: u64,
    pub receipts: u64,
    receipts_per_minute: u64,
    #[serde(flatten)]
    overall: PeriodReport,
    /// The p99 of the uploads in the last block interval before a quiet phase or the end of the load.
    last_uploads_p99_s: Option<f64>,
    batch_receipt_max_s: Option<f64>,
    /// Refused requests, retries included.
    refused: u64,
    /// The refusals that were a closed connection instead of status 429 or 503.
    refused_by_reset: u64,
    refusal_p50_s: Option<f64>,
    refusal_p99_s: Option<f64>,
    /// Uploads that were still refused after the last retry.
    abandoned: u64,
    /// How late the generator sent uploads. If this is large, the full rate was not offered.
    send_delay_p99_s: Option<f64>,
    reads: u64,
    /// Reads that failed explicitly.
    read_errors: u64,
    read_p50_s: Option<f64>,
    read_p99_s: Option<f64>,
    /// The highest resident memory of any node, in each third of the load.
    node_max_memory_by_third_mib: [u64; 3],
    #[serde(flatten)]
    local_usage: LocalUsage,
    #[serde(flatten)]
    agreement: Agreement,
    #[serde(flatten)]
    repair: Option<RepairReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    phases: Vec<PhaseReport>,
    pub time_table: TimeTable,
    #[serde(flatten)]
    pub violations: Violations,
}

#[derive(Serialize)]
struct PhaseReport {
    rate: u32,
    start_s: u64,
    #[serde(flatten)]
    figures: PeriodReport,
}

/// The figures for the uploads that were scheduled, and the blocks that were made, in one period.
#[derive(Serialize)]
struct PeriodReport {
    /// Uploads that were accepted during the load and ended in a receipt, for each minute of load.
    saved_per_minute: u64,
    receipt_p50_s: Option<f64>,
    receipt_p99_s: Option<f64>,
    receipt_max_s: Option<f64>,
    block_interval_count: u64,
    block_interval_mean_s: f64,
    block_interval_p99_s: Option<f64>,
    #[serde(flatten)]
    block_contents: BlockContents,
    #[serde(flatten)]
    reorgs: Reorgs,
    #[serde(flatten)]
    node_usage: NodeUsage,
    #[serde(flatten)]
    stages: StageReport,
}

impl PeriodReport {
    fn new(run: &Run, files: &[SavedFile], chain: &ChainSummary, period: &Range<Duration>) -> Self {
        let latencies = collect_latencies(files, std::slice::from_ref(period));
        let intervals = chain.busy_intervals.iter().filter(|interval| period.contains(&interval.start));
        let intervals: Latencies = intervals.map(get_length).collect();
        let intersect_period = |other: Range<Duration>| other.start.max(period.start)..other.end.min(period.end);
        let load_periods: Vec<_> = run.schedule.list_load_periods().into_iter().map(intersect_period).collect();
        let nodes = run.node_histories.lock();
        let sending_period = intersect_period(Duration::ZERO..run.schedule.get_duration());
        Self {
            saved_per_minute: compute_saved_per_minute(files, &load_periods),
            receipt_p50_s: latencies.get_quantile_s(0.5),
            receipt_p99_s: latencies.get_quantile_s(0.99),
            receipt_max_s: latencies.get_quantile_s(1.0),
            block_interval_count: intervals.get_count(),
            block_interval_mean_s: intervals.get_mean_s(),
            block_interval_p99_s: intervals.get_quantile_s(0.99),
            block_contents: chain.summarize_contents(&sending_period),
            reorgs: Reorgs::new(&nodes, period),
            node_usage: NodeUsage::new(&nodes, &sending_period),
            stages: StageReport::new(files.iter().filter(|file| period.contains(&file.send_offset))),
        }
    }
}

fn get_length(period: &Range<Duration>) -> Duration {
    period.end.saturating_sub(period.start)
}

fn collect_latencies(files: &[SavedFile], send_periods: &[Range<Duration>]) -> Latencies {
    let files = files.iter().filter(|file| send_periods.iter().any(|period| period.contains(&file.send_offset)));
    files.map(SavedFile::get_latency).collect()
}

fn compute_saved_per_minute(files: &[SavedFile], load_periods: &[Range<Duration>]) -> u64 {
    let files = files.iter().filter(|file| load_periods.iter().any(|period| period.contains(&file.accept_offset)));
    let load_duration: Duration = load_periods.iter().map(get_length).sum();
    (files.count() as u64 * 60).checked_div(load_duration.as_secs()).unwrap_or(0)
}

/// The rate at which receipts came. It is below the offered rate if they took longer than the sending did.
/// The first and last percent are left out of that span, since the latency figures cover stragglers.
fn compute_receipts_per_minute(files: &[SavedFile], load_periods: &[Range<Duration>]) -> u64 {
    let mut offsets: Vec<_> = files.iter().map(|file| file.receipt_offset).collect();
    offsets.sort_unstable();
    let get_percentile = |percent: usize| offsets.get(offsets.len() * percent / 100).copied().unwrap_or_default();
    let quiet_duration = load_periods.windows(2).map(|pair| pair[1].start - pair[0].end).sum();
    let span = (get_percentile(99) - get_percentile(1)).saturating_sub(quiet_duration).div_f64(0.98);
    (files.len() as f64 * 60.0 / span.max(load_periods.iter().map(get_length).sum()).as_secs_f64()) as u64
}

pub fn build_report(run: &Run, chain: ChainSummary, local_usage: LocalUsage, time_table: TimeTable) -> Report {
    let statistics = run.statistics.lock();
    let (files, load_periods) = (&statistics.saved_files, run.schedule.list_load_periods());
    let get_last_interval =
        |period: &Range<Duration>| period.end.saturating_sub(run.cluster.block_interval())..period.end;
    let last_intervals: Vec<_> = load_periods.iter().map(get_last_interval).collect();
    let phases = run.arguments.phases.iter().flat_map(|schedule| &schedule.phases).map(|phase| PhaseReport {
        rate: phase.rate_per_minute,
        start_s: phase.period.start.as_secs(),
        figures: PeriodReport::new(run, files, &chain, &phase.period),
    });
    let third = run.schedule.get_duration() / 3;
    let get_memory_mib = |index: u32| {
        NodeUsage::new(&run.node_histories.lock(), &(third * index..third * (index + 1))).node_max_memory_mib
    };
    Report {
        uploads: statistics.upload_count,
        receipts: statistics.receipt_count,
        receipts_per_minute: compute_receipts_per_minute(files, &load_periods),
        overall: PeriodReport::new(run, files, &chain, &(Duration::ZERO..Duration::MAX)),
        last_uploads_p99_s: collect_latencies(files, &last_intervals).get_quantile_s(0.99),
        batch_receipt_max_s: Latencies::from_iter(statistics.migrated_files.iter().map(SavedFile::get_latency))
            .get_quantile_s(1.0),
        refused: statistics.refusal_count,
        refused_by_reset: statistics.refusal_count.saturating_sub(statistics.refusal_latency.get_count()),
        refusal_p50_s: statistics.refusal_latency.get_quantile_s(0.5),
        refusal_p99_s: statistics.refusal_latency.get_quantile_s(0.99),
        abandoned: statistics.abandoned_count,
        send_delay_p99_s: statistics.send_delay.get_quantile_s(0.99),
        reads: statistics.read_latency.get_count(),
        read_errors: statistics.read_error_count,
        read_p50_s: statistics.read_latency.get_quantile_s(0.5),
        read_p99_s: statistics.read_latency.get_quantile_s(0.99),
        node_max_memory_by_third_mib: [0, 1, 2].map(get_memory_mib),
        local_usage,
        phases: phases.collect(),
        agreement: chain.agreement,
        repair: time_table.failure.repair.clone(),
        violations: time_table.violations.clone(),
        time_table,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_rate_ignores_quiet_phases_receipt_times_and_late_acceptance() {
        let files = [(1, 80), (29, 300), (95, 170), (125, 200)].map(|(accept_s, receipt_s)| SavedFile {
            file_id: blake3::hash(b"").into(),
            client_index: 0,
            size: 0,
            send_offset: Duration::ZERO,
            accept_offset: Duration::from_secs(accept_s),
            receipt_offset: Duration::from_secs(receipt_s),
            stage_durations: None,
            seal_distance: 1,
            volume_id: 1,
            end_chunk: 1,
        });
        let load_periods = [0, 90].map(|start_s| Duration::from_secs(start_s)..Duration::from_secs(start_s + 30));
        assert_eq!(compute_saved_per_minute(&files, &load_periods), 3);
    }
}
