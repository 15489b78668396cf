//! What a run measures, and the JSON object that it prints.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use zinvault_ledger::ids::Height;
use zinvault_seal::{Hash, merkle};

use crate::config::WorldConfig;

/// The number of violations whose text is kept.
const MAX_DESCRIPTION_COUNT: usize = 8;

/// A property that the simulator checks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Property {
    /// A receipt means three sealed copies by distinct operators, recorded in a confirmed block.
    Receipt,
    /// A saved file's deal, against which reads are verified, never leaves its volume.
    SavedContent,
    /// Nodes never disagree about a block under `confirmation_depth` others.
    Agreement,
    /// Some holder has each saved file, and it is back at three copies in time.
    Durability,
    /// Every block is won by a listed chunk of a recorded, paid file.
    UsefulWork,
    /// Credits are conserved, and no deal is charged twice.
    Credits,
    /// An honest node never contradicts its own signature.
    Signing,
    /// An honest node's message is never rejected, its disk always restores, and nothing panics.
    Validity,
    /// Blocks, finality and receipts resume after the faults end.
    Progress,
}

/// The raw measurements of a run.
#[derive(Debug, Clone, Default)]
pub struct Metrics {
    pub seed_count: u64,
    pub failed_seeds: Vec<u64>,
    pub node_count: usize,
    pub operator_count: usize,
    pub simulated_ms: u64,
    pub block_count: u64,
    pub chain_digest: Hash,
    pub violation_counts: BTreeMap<Property, u64>,
    pub violation_descriptions: Vec<String>,
    /// The intervals between final blocks while the ledger was not idle.
    pub block_intervals_ms: Vec<u64>,
    pub receipt_latencies_ms: Vec<u64>,
    /// Each upload's start time and latency, in one run.
    pub timed_latencies_ms: Vec<(u64, u64)>,
    /// The latencies of the last uploads before a quiet phase.
    pub last_filer_latencies_ms: Vec<u64>,
    /// The times from a block's timestamp until it is final, on each node.
    pub finality_lags_ms: Vec<u64>,
    pub started_upload_count: usize,
    pub pending_upload_count: usize,
    /// The seeds and heights at which some node replaced a block.
    pub reorged_heights: BTreeSet<(u64, Height)>,
    pub max_reorg_depth: u64,
    /// Figures that only some scenarios have, such as `repair_s`.
    pub extra_figures: BTreeMap<&'static str, f64>,
}

impl Metrics {
    /// Completes the measurements of one finished run.
    pub fn describe_run(self, config: &WorldConfig, simulated_ms: u64) -> Self {
        let WorldConfig { seed, node_count, operator_count, .. } = *config;
        let failed_seeds = Vec::from_iter((!self.violation_counts.is_empty()).then_some(seed));
        Self { seed_count: 1, failed_seeds, node_count, operator_count, simulated_ms, ..self }
    }

    /// Adds the measurements of another run. Of sizes and of `extra_figures`, the greater is kept, except that
    /// a figure whose name starts with `mean_` is averaged over the seeds.
    pub fn merge_run(mut self, other: Self) -> Self {
        self.seed_count += other.seed_count;
        let other_share = other.seed_count as f64 / self.seed_count as f64;
        self.failed_seeds.extend(other.failed_seeds);
        self.node_count = self.node_count.max(other.node_count);
        self.operator_count = self.operator_count.max(other.operator_count);
        self.simulated_ms += other.simulated_ms;
        self.block_count += other.block_count;
        self.chain_digest = merkle::hash_parent(&self.chain_digest, &other.chain_digest);
        for (property, count) in other.violation_counts {
            *self.violation_counts.entry(property).or_default() += count;
        }
        self.violation_descriptions.extend(other.violation_descriptions);
        self.violation_descriptions.truncate(MAX_DESCRIPTION_COUNT);
        self.block_intervals_ms.extend(other.block_intervals_ms);
        self.receipt_latencies_ms.extend(other.receipt_latencies_ms);
        self.last_filer_latencies_ms.extend(other.last_filer_latencies_ms);
        self.finality_lags_ms.extend(other.finality_lags_ms);
        self.reorged_heights.extend(other.reorged_heights);
        self.max_reorg_depth = self.max_reorg_depth.max(other.max_reorg_depth);
        for (name, value) in other.extra_figures {
            let known = self.extra_figures.entry(name).or_insert(value);
            *known = if name.starts_with("mean_") { *known + (value - *known) * other_share } else { known.max(value) };
        }
        self
    }

    /// Sets one of `extra_figures`, rounded to three decimals.
    pub fn set_figure(&mut self, name: &'static str, value: f64) {
        self.extra_figures.insert(name, (value * 1e3).round() / 1e3);
    }

    /// Counts a violation.
    pub fn record_violation(&mut self, property: Property, description: String) {
        tracing::error!("violation of {property:?}: {description}");
        *self.violation_counts.entry(property).or_default() += 1;
        if self.violation_descriptions.len() < MAX_DESCRIPTION_COUNT {
            self.violation_descriptions.push(description);
        }
    }
}

/// The result of one run, or of several with their samples pooled. All times are simulated.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Report {
    pub seed_count: u64,
    pub failed_seeds: Vec<u64>,
    pub nodes: usize,
    pub operators: usize,
    pub violations: u64,
    pub violated_properties: Vec<Property>,
    pub violation_descriptions: Vec<String>,
    pub simulated_s: f64,
    pub block_count: u64,
    /// Equal in two reports only if their runs made the same chains.
    pub chain_digest: Hash,
    /// The number of samples behind the two figures for block intervals.
    pub block_interval_count: usize,
    pub block_interval_mean_s: f64,
    pub block_interval_p99_s: f64,
    pub receipt_count: usize,
    pub receipt_p50_s: f64,
    pub receipt_p99_s: f64,
    pub receipt_max_s: f64,
    pub last_filer_receipt_p99_s: f64,
    pub finality_lag_p50_s: f64,
    pub finality_lag_p99_s: f64,
    pub reorged_height_fraction: f64,
    pub max_reorg_depth: u64,
    #[serde(flatten)]
    pub extra_figures: BTreeMap<&'static str, f64>,
}

impl From<Metrics> for Report {
    fn from(mut metrics: Metrics) -> Self {
        let interval_sum_ms: u64 = metrics.block_intervals_ms.iter().sum();
        Self {
            seed_count: metrics.seed_count,
            failed_seeds: metrics.failed_seeds,
            nodes: metrics.node_count,
            operators: metrics.operator_count,
            violations: metrics.violation_counts.values().sum(),
            violated_properties: metrics.violation_counts.into_keys().collect(),
            violation_descriptions: metrics.violation_descriptions,
            simulated_s: to_seconds(metrics.simulated_ms),
            block_count: metrics.block_count,
            chain_digest: metrics.chain_digest,
            block_interval_count: metrics.block_intervals_ms.len(),
            block_interval_mean_s: to_seconds(interval_sum_ms / metrics.block_intervals_ms.len().max(1) as u64),
            block_interval_p99_s: compute_percentile_s(&mut metrics.block_intervals_ms, 99),
            receipt_count: metrics.receipt_latencies_ms.len(),
            receipt_p50_s: compute_percentile_s(&mut metrics.receipt_latencies_ms, 50),
            receipt_p99_s: compute_percentile_s(&mut metrics.receipt_latencies_ms, 99),
            receipt_max_s: compute_percentile_s(&mut metrics.receipt_latencies_ms, 100),
            last_filer_receipt_p99_s: compute_percentile_s(&mut metrics.last_filer_latencies_ms, 99),
            finality_lag_p50_s: compute_percentile_s(&mut metrics.finality_lags_ms, 50),
            finality_lag_p99_s: compute_percentile_s(&mut metrics.finality_lags_ms, 99),
            reorged_height_fraction: metrics.reorged_heights.len() as f64 / metrics.block_count.max(1) as f64,
            max_reorg_depth: metrics.max_reorg_depth,
            extra_figures: metrics.extra_figures,
        }
    }
}

/// Converts milliseconds to seconds.
pub fn to_seconds(duration_ms: u64) -> f64 {
    duration_ms as f64 / 1_000.0
}

/// Computes the nearest-rank percentile of `samples_ms` in seconds, or 0 if there are none.
pub fn compute_percentile_s(samples_ms: &mut [u64], percent: usize) -> f64 {
    let index = (samples_ms.len() * percent).div_ceil(100).checked_sub(1);
    index.map_or(0.0, |index| to_seconds(*samples_ms.select_nth_unstable(index).1))
}
