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
use crate::devnet::cluster::NodeInfo;
use crate::devnet::probe::{get_json, get_node_status};

/// The nodes that are compared at every height. For the others, the hash of one block covers its ancestors.
const SAMPLED_NODE_COUNT: usize = 20;
const MAX_CONCURRENT_BLOCK_REQUESTS: usize = 64;

#[derive(Deserialize)]
struct BlockSummary {
    height: Height,
    hash: Hash,
    timestamp_ms: u64,
    depth: u64,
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
    let mut timestamps_ms = BTreeMap::new();
    for height in first_height.min(max_height.saturating_sub(depth))..=max_height {
        for block in get_blocks(run, tips.iter().take(SAMPLED_NODE_COUNT).map(|&(node, _)| (node, height))).await {
            timestamps_ms.insert(height, block.timestamp_ms);
            if block.depth >= depth {
                compare_block(run, &block, *expected_hashes.entry(height).or_insert(block.hash));
            }
        }
    }
    let mut nodes_agreeing = 0;
    for block in get_blocks(run, tips.iter().map(|&(node, height)| (node, height.saturating_sub(depth)))).await {
        if let Some(&expected) = expected_hashes.get(&block.height).filter(|_| block.depth >= depth) {
            nodes_agreeing += usize::from(compare_block(run, &block, expected));
        }
    }

    let to_offset = |timestamp_ms: u64| Duration::from_millis(timestamp_ms.saturating_sub(run.start_timestamp_ms));
    let busy_intervals = timestamps_ms.iter().filter_map(|(&height, &start_ms)| {
        let mut unburied_blocks = receipt_blocks.range((height + 1).saturating_sub(depth)..);
        let is_busy = unburied_blocks.any(|(_, block)| block.first_deal_ms <= start_ms);
        is_busy.then_some(to_offset(start_ms)..to_offset(*timestamps_ms.get(&(height + 1))?))
    });
    let agreement = Agreement { nodes_reachable: tips.len(), nodes_agreeing, max_lag_blocks: max_height - min_height };
    Ok(ChainSummary { agreement, busy_intervals: busy_intervals.collect() })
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
