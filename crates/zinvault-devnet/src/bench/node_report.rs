//! Summarizes the nodes' metrics over a period of a load test.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::scrape::{NodeHistory, Sample};

/// The nodes' resource use. Means and maxima are taken over nodes, of each node's average rate and highest memory.
#[derive(Serialize)]
pub struct NodeUsage {
    /// Summed over all nodes.
    node_cpu_cores: f64,
    node_mean_cpu_cores: f64,
    node_max_cpu_cores: f64,
    node_mean_memory_mib: u64,
    pub node_max_memory_mib: u64,
    /// Traffic between nodes, without that of the HTTP API.
    node_mean_received_mbit_s: f64,
    node_max_received_mbit_s: f64,
    node_mean_sent_mbit_s: f64,
    node_max_sent_mbit_s: f64,
}

impl NodeUsage {
    pub fn new(nodes: &[NodeHistory], period: &Range<Duration>) -> Self {
        let summarize_rate = |select: fn(&Sample) -> f64| {
            Summary::new(list_series(nodes, period).filter_map(|samples| {
                let duration = samples.last()?.offset - samples.first()?.offset;
                (!duration.is_zero()).then(|| sum_increases(samples, select) / duration.as_secs_f64())
            }))
        };
        let cpu = summarize_rate(|sample| sample.cpu_seconds);
        let received = summarize_rate(|sample| sample.received_bytes * 8e-6);
        let sent = summarize_rate(|sample| sample.sent_bytes * 8e-6);
        let find_max_memory = |samples: &[Sample]| samples.iter().map(|sample| sample.memory_bytes).reduce(f64::max);
        let memory = Summary::new(list_series(nodes, period).filter_map(find_max_memory));
        Self {
            node_cpu_cores: cpu.sum,
            node_mean_cpu_cores: cpu.mean,
            node_max_cpu_cores: cpu.max,
            node_mean_memory_mib: memory.mean as u64 >> 20,
            node_max_memory_mib: memory.max as u64 >> 20,
            node_mean_received_mbit_s: received.mean,
            node_max_received_mbit_s: received.max,
            node_mean_sent_mbit_s: sent.mean,
            node_max_sent_mbit_s: sent.max,
        }
    }
}

/// The blocks that left nodes' best chains.
#[derive(Debug, PartialEq, Serialize)]
pub struct Reorgs {
    /// The share of heights at which any node replaced its tip. Each scrape shows one such height at most.
    reorged_height_fraction: f64,
    /// The blocks that the average node replaced, for each new height.
    node_mean_reorged_fraction: f64,
    max_reorg_depth: usize,
}

impl Reorgs {
    pub fn new(nodes: &[NodeHistory], period: &Range<Duration>) -> Self {
        let (mut heights, mut max_reorg_depth) = (BTreeSet::new(), 0);
        for pair in list_series(nodes, period).flat_map(|samples| samples.windows(2)) {
            let mut counts = pair[0].deeper_reorg_counts.into_iter().zip(pair[1].deeper_reorg_counts);
            if let Some(index) = counts.rposition(|(before, after)| after > before) {
                heights.insert(pair[1].last_reorg_height);
                max_reorg_depth = max_reorg_depth.max(index + 1);
            }
        }
        let find_max_height = |select: fn(&[Sample]) -> Option<&Sample>| {
            list_series(nodes, period).filter_map(select).map(|sample| sample.tip_height).max().unwrap_or(0)
        };
        // A reorg may replace a block from before the period.
        let base_height =
            heights.first().map_or(u64::MAX, |height| height.saturating_sub(1)).min(find_max_height(<[_]>::first));
        let height_count = find_max_height(<[_]>::last).saturating_sub(base_height).max(1) as f64;
        let compute_fraction = |samples| sum_increases(samples, |sample| sample.reorged_block_count) / height_count;
        Self {
            reorged_height_fraction: round_figure(heights.len() as f64 / height_count),
            node_mean_reorged_fraction: Summary::new(list_series(nodes, period).map(compute_fraction)).mean,
            max_reorg_depth,
        }
    }
}

struct Summary {
    sum: f64,
    mean: f64,
    max: f64,
}

impl Summary {
    fn new(values: impl Iterator<Item = f64>) -> Self {
        let (count, sum, max) =
            values.fold((0, 0.0, 0.0), |(count, sum, max), value| (count + 1, sum + value, value.max(max)));
        Self { sum: round_figure(sum), mean: round_figure(sum / f64::from(count.max(1))), max: round_figure(max) }
    }
}

pub fn round_figure(value: f64) -> f64 {
    (value * 1e4).round() / 1e4
}

/// Lists each node's samples in `period`.
fn list_series<'a>(nodes: &'a [NodeHistory], period: &Range<Duration>) -> impl Iterator<Item = &'a [Sample]> {
    let series = nodes.iter().map(|node| {
        let find_index = |offset| node.samples.partition_point(|sample| sample.offset < offset);
        &node.samples[find_index(period.start)..find_index(period.end)]
    });
    series.filter(|samples| !samples.is_empty())
}

/// A counter falls when its node restarts.
fn sum_increases(samples: &[Sample], select: fn(&Sample) -> f64) -> f64 {
    samples.windows(2).map(|pair| (select(&pair[1]) - select(&pair[0])).max(0.0)).sum()
}

#[cfg(test)]
mod tests {
    use zinvault_node::metrics::{Histogram, Metrics};

    use super::*;

    #[test]
    fn reorgs_before_the_period_are_left_out() {
        let metrics = Metrics::default();
        let depths = metrics.register_metric("reorg_depth_blocks", "", Histogram::new((1..=8).map(f64::from)));
        let gauges = ["tip_height", "last_reorg_height"].map(|name| metrics.register_gauge(name, ""));
        let samples = [(10, 5.0), (20, 2.0), (30, 1.0)].map(|(height, depth)| {
            depths.observe(depth);
            for gauge in &gauges {
                gauge.set(height);
            }
            Sample::parse_metrics(&metrics.encode_text(), Duration::from_secs(height as u64))
        });
        let nodes = [NodeHistory { samples: samples.into(), failure_offset: None }];
        let expected = Reorgs { reorged_height_fraction: 0.1, node_mean_reorged_fraction: 0.15, max_reorg_depth: 2 };
        assert_eq!(Reorgs::new(&nodes, &(Duration::ZERO..Duration::MAX)), expected);
    }
}
