//! Compares the nodes' chains with each other and with the receipts of a load test.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::Height;

use super::Run;
use super::node_report::round_figure;
use crate::cluster::NodeInfo;
use crate::probe::{get_json, get_node_status};

/// The nodes that are compared at every height. For the others, the hash of one block covers its ancestors.
const SAMPLED_NODE_COUNT: usize = 20;
const MAX_CONCURRENT_BLOCK_REQUESTS: usize = 256;

#[derive(Deserialize)]
struct BlockSummary {
    height: Height,
    hash: Hash,
    timestamp_ms: u64,
    depth: u64,
    /// `None` for a pruned block.
    ticket: Option<TicketSummary>,
    #[serde(default)]
    batch_count: u64,
    records: Vec<RecordSummary>,
}

#[derive(Deserialize, PartialEq)]
#[serde(tag = "type", rename_all = "snake_case")]
enum RecordSummary {
    VolumeClosed,
    DealsReleased,
    StandbyChanged {
        status: String,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct TicketSummary {
    kind: String,
}

/// What the final blocks of one period contain.
#[derive(Debug, PartialEq, Serialize)]
pub struct BlockContents {
    batches_per_second: f64,
    /// The share of the blocks that an upload ticket won. Refresh tickets won the others.
    upload_ticket_share: f64,
    /// For any cause.
    closed_volumes: usize,
    /// Those that released deals.
    released_volumes: usize,
    standby_lapses: usize,
}

/// The extent of the comparison. A disagreement is a violation.
#[derive(Clone, Copy, Serialize)]
pub struct Agreement {
    nodes_reachable: usize,
    /// Nodes whose last buried block equals the one that the sampled nodes and the receipts have at its height.
    nodes_agreeing: usize,
    /// The distance between the highest and the lowest tip.
    max_lag_blocks: u64,
}

/// The chain of one run.
pub struct ChainSummary {
    pub agreement: Agreement,
    /// The times between consecutive blocks while a recorded upload waited for its receipt, from the start of the run.
    pub busy_intervals: Vec<Range<Duration>>,
    /// The final blocks that are not pruned, in order, with their times from the start of the run.
    final_blocks: Vec<(Duration, BlockSummary)>,
    /// The time of the last pruned block.
    pruned_offset: Duration,
}

impl ChainSummary {
    pub fn summarize_contents(&self, period: &Range<Duration>) -> BlockContents {
        let blocks = || self.final_blocks.iter().filter(|(offset, _)| period.contains(offset)).map(|(_, block)| block);
        let duration = period.end.saturating_sub(period.start.max(self.pruned_offset));
        let batch_count: u64 = blocks().map(|block| block.batch_count).sum();
        let upload_count = blocks().flat_map(|block| &block.ticket).filter(|ticket| ticket.kind == "upload").count();
        let count_records = |kind| blocks().flat_map(|block| &block.records).filter(|record| **record == kind).count();
        BlockContents {
            closed_volumes: count_records(RecordSummary::VolumeClosed),
            released_volumes: count_records(RecordSummary::DealsReleased),
            standby_lapses: count_records(RecordSummary::StandbyChanged { status: "lapsed".to_owned() }),
            batches_per_second: round_figure(batch_count as f64 / duration.as_secs_f64().max(1.0)),
            upload_ticket_share: round_figure(upload_count as f64 / blocks().count().max(1) as f64),
        }
    }
}

/// Lists the nodes that answer with their tip heights, the highest first and otherwise in random order.
pub async fn list_tips(run: &Run) -> Result<Vec<(&NodeInfo, Height)>> {
    let get_tip = async |node| Some((node, get_node_status(&run.http, node).await.ok()?.tip_height));
    let mut tips: Vec<_> = join_all(run.cluster.nodes.iter().map(get_tip)).await.into_iter().flatten().collect();
    ensure!(!tips.is_empty(), "no node of the cluster answers");
    tips.shuffle(&mut rand::rng());
    tips.sort_by_key(|&(_, height)| Reverse(height));
    Ok(tips)
}

async fn get_blocks(run: &Run, requests: impl Iterator<Item = (&NodeInfo, Height)>) -> Vec<BlockSummary> {
    let responses =
        requests.map(|(node, height)| get_json(&run.http, format!("{}/v1/blocks/{height}", node.process.url)));
    let responses = stream::iter(responses).buffer_unordered(MAX_CONCURRENT_BLOCK_REQUESTS);
    responses.filter_map(async |result| result.ok()).collect().await
}

/// Checks that every node that answers has the same buried blocks, which are those of the receipts.
pub async fn check_chain(run: &Run, first_height: Height) -> Result<ChainSummary> {
    let (tips, depth) = (list_tips(run).await?, run.cluster.confirmation_depth);
    let (max_height, min_height) = (tips[0].1, tips[tips.len() - 1].1);
    let receipt_blocks = run.statistics.lock().receipt_blocks.clone();
    let mut expected_hashes: BTreeMap<_, _> =
        receipt_blocks.iter().map(|(&height, block)| (height, block.hash)).collect();
    let heights = first_height.min(max_height.saturating_sub(depth))..=max_height;
    let requests =
        heights.flat_map(|height| tips.iter().take(SAMPLED_NODE_COUNT).map(move |&(node, _)| (node, height)));
    let mut blocks = BTreeMap::new();
    for block in get_blocks(run, requests).await {
        if block.depth >= depth {
            compare_block(run, &block, *expected_hashes.entry(block.height).or_insert(block.hash));
            blocks.insert(block.height, block);
        } else {
            blocks.entry(block.height).or_insert(block);
        }
    }
    let mut nodes_agreeing = 0;
    for block in get_blocks(run, tips.iter().map(|&(node, height)| (node, height.saturating_sub(depth)))).await {
        if let Some(&expected) = expected_hashes.get(&block.height).filter(|_| block.depth >= depth) {
            nodes_agreeing += usize::from(compare_block(run, &block, expected));
        }
    }

    let to_offset = |timestamp_ms: u64| Duration::from_millis(timestamp_ms.saturating_sub(run.start_timestamp_ms));
    let busy_intervals = blocks.iter().filter_map(|(&height, &BlockSummary { timestamp_ms: start_ms, .. })| {
        let mut unburied_blocks = receipt_blocks.range((height + 1).saturating_sub(depth)..);
        let is_busy = unburied_blocks.any(|(_, block)| block.first_deal_ms <= start_ms);
        is_busy.then_some(to_offset(start_ms)..to_offset(blocks.get(&(height + 1))?.timestamp_ms))
    });
    let agreement = Agreement { nodes_reachable: tips.len(), nodes_agreeing, max_lag_blocks: max_height - min_height };
    let busy_intervals = busy_intervals.collect();
    let (final_blocks, pruned_blocks): (Vec<_>, Vec<_>) = (blocks.into_values())
        .filter(|block| block.depth >= depth && block.timestamp_ms >= run.start_timestamp_ms)
        .map(|block| (to_offset(block.timestamp_ms), block))
        .partition(|(_, block)| block.ticket.is_some());
    let pruned_offset = pruned_blocks.last().map_or(Duration::ZERO, |(offset, _)| *offset);
    Ok(ChainSummary { agreement, busy_intervals, final_blocks, pruned_offset })
}

/// Returns whether the buried `block` has the `expected` hash, and records a violation if not.
fn compare_block(run: &Run, block: &BlockSummary, expected: Hash) -> bool {
    if block.hash != expected {
        run.record_violation(anyhow!(
            "blocks {expected} and {} are both buried at height {}",
            block.hash,
            block.height
        ));
    }
    block.hash == expected
}
