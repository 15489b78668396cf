//! What a run measures, and the JSON object that it prints.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use zinvault_ledger::ids::Height;

/// The number of violations whose text is kept.
const MAX_DESCRIPTION_COUNT: usize = 8;

/// A property that the simulator checks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Property {
    /// A receipt means three sealed copies by distinct operators, recorded in a buried block.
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
    /// An honest node's message is never rejected, and its disk always restores.
    Validity,
    /// Blocks, finality and receipts resume after the faults end.
    Progress,
}

/// The raw measurements of a run.
#[derive(Debug, Default)]
pub struct Metrics {
    pub violation_counts: BTreeMap<Property, u64>,
    pub violation_descriptions: Vec<String>,
    /// The intervals between final blocks while the ledger was not idle.
    pub block_intervals_ms: Vec<u64>,
    pub receipt_latencies_ms: Vec<u64>,
    /// The times from a block's timestamp until it is final, on each node.
    pub finality_lags_ms: Vec<u64>,
    pub pending_upload_count: usize,
    /// The heights at which some node replaced a block.
    pub reorged_heights: BTreeSet<Height>,
    pub max_reorg_depth: u64,
    /// Figures that only some scenarios have, such as `repair_s`.
    pub extra_figures: BTreeMap<&'static str, f64>,
}

impl Metrics {
    /// Counts a violation.
    pub fn record_violation(&mut self, property: Property, description: String) {
        tracing::error!("violation of {property:?}: {description}");
        *self.violation_counts.entry(property).or_default() += 1;
        if self.violation_descriptions.len() < MAX_DESCRIPTION_COUNT {
            self.violation_descriptions.push(description);
        }
    }
}

/// The result of one run. All times are simulated.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Report {
    pub seed: u64,
    pub nodes: usize,
    pub operators: usize,
    pub violations: u64,
    pub violated_properties: Vec<Property>,
    pub violation_descriptions: Vec<String>,
    pub simulated_s: f64,
    pub final_height: Height,
    /// Equal in two runs only if they made the same chain.
    pub final_hash: String,
    pub block_interval_mean_s: f64,
    pub block_interval_p99_s: f64,
    pub receipt_count: usize,
    pub receipt_p50_s: f64,
    pub receipt_p99_s: f64,
    pub receipt_max_s: f64,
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
            violations: metrics.violation_counts.values().sum(),
            violated_properties: metrics.violation_counts.into_keys().collect(),
            violation_descriptions: metrics.violation_descriptions,
            block_interval_mean_s: to_seconds(interval_sum_ms / metrics.block_intervals_ms.len().max(1) as u64),
            block_interval_p99_s: compute_percentile_s(&mut metrics.block_intervals_ms, 99),
            receipt_count: metrics.receipt_latencies_ms.len(),
            receipt_p50_s: compute_percentile_s(&mut metrics.receipt_latencies_ms, 50),
            receipt_p99_s: compute_percentile_s(&mut metrics.receipt_latencies_ms, 99),
            receipt_max_s: compute_percentile_s(&mut metrics.receipt_latencies_ms, 100),
            finality_lag_p50_s: compute_percentile_s(&mut metrics.finality_lags_ms, 50),
            finality_lag_p99_s: compute_percentile_s(&mut metrics.finality_lags_ms, 99),
            max_reorg_depth: metrics.max_reorg_depth,
            extra_figures: metrics.extra_figures,
            ..Self::default()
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
