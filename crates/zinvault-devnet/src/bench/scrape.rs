//! Samples the nodes' `/metrics`, at a total rate that does not grow with the network.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{MissedTickBehavior, interval_at};

use super::Run;
use crate::cluster::NodeInfo;
use crate::probe::get_response;

const MAX_SCRAPES_PER_SECOND: u32 = 100;
const MIN_SCRAPE_INTERVAL: Duration = Duration::from_secs(1);

/// One scrape of one node. A metric that the node lacks is 0.
#[derive(Debug, Clone, Default)]
pub struct Sample {
    /// From the start of the run.
    pub offset: Duration,
    pub cpu_seconds: f64,
    pub memory_bytes: f64,
    pub received_bytes: f64,
    pub sent_bytes: f64,
    pub tip_height: u64,
    pub last_reorg_height: u64,
    pub reorged_block_count: f64,
    /// Element `n` counts the reorgs that replaced more than `n` blocks.
    pub deeper_reorg_counts: [u32; 9],
}

impl Sample {
    pub fn parse_metrics(text: &str, offset: Duration) -> Self {
        let values: HashMap<_, _> =
            text.lines().filter_map(|line| line.strip_prefix("zinvault_")?.rsplit_once(' ')).collect();
        let get_value = |name: &str| values.get(name).and_then(|value| value.parse().ok()).unwrap_or(0.0);
        let count_deeper_reorgs = |depth| {
            get_value("reorg_depth_blocks_count") - get_value(&format!("reorg_depth_blocks_bucket{{le=\"{depth}.0\"}}"))
        };
        Self {
            offset,
            cpu_seconds: get_value("process_cpu_seconds_total"),
            memory_bytes: get_value("process_resident_memory_bytes"),
            received_bytes: get_value("p2p_received_bytes_total"),
            sent_bytes: get_value("p2p_sent_bytes_total"),
            tip_height: get_value("tip_height") as u64,
            last_reorg_height: get_value("last_reorg_height") as u64,
            reorged_block_count: get_value("reorg_depth_blocks_sum"),
            deeper_reorg_counts: std::array::from_fn(|depth| count_deeper_reorgs(depth) as u32),
        }
    }
}

/// What is known of one node.
#[derive(Debug, Clone, Default)]
pub struct NodeHistory {
    pub samples: Vec<Sample>,
    /// Set while the node does not answer: the last offset at which it is known to have run.
    pub failure_offset: Option<Duration>,
}

/// Fills [`Run::node_histories`]. It never returns.
pub async fn scrape_nodes(run: &Run) {
    join_all(run.cluster.nodes.iter().map(|node| scrape_node(run, node))).await;
}

async fn scrape_node(run: &Run, node: &NodeInfo) {
    let node_count = run.cluster.nodes.len() as u32;
    let period = (Duration::from_secs(1) * node_count / MAX_SCRAPES_PER_SECOND).max(MIN_SCRAPE_INTERVAL);
    let mut ticks = interval_at(run.start_time + period * node.index as u32 / node_count, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let result =
            async { get_response(&run.http, format!("{}/metrics", node.process.url)).await?.text().await }.await;
        let result = result.map(|text| Sample::parse_metrics(&text, run.start_time.elapsed()));
        let history = &mut run.node_histories.lock()[node.index];
        let last_offset = history.samples.last().map_or(Duration::ZERO, |sample| sample.offset);
        history.failure_offset = result.is_err().then(|| history.failure_offset.unwrap_or(last_offset));
        history.samples.extend(result);
    }
}
