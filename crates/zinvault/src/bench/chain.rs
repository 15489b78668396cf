//! Compares the nodes' chains with each other and with the receipts of a load test.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use serde::Deserialize;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::Height;

use super::Run;
use super::report::Latencies;
use crate::devnet::cluster::NodeInfo;
use crate::devnet::probe::{get_json, get_node_status};

#[derive(Deserialize)]
struct BlockSummary {
    hash: Hash,
    timestamp_ms: u64,
    depth: u64,
}

/// Returns the highest tip among the nodes that answer.
pub async fn get_tip_height(run: &Run) -> Result<Height> {
    let statuses = join_all(run.cluster.nodes.iter().map(|node| get_node_status(&run.http, node))).await;
    statuses.iter().flatten().map(|status| status.tip_height).max().context("no node of the cluster answers")
}

async fn get_block(run: &Run, node: &NodeInfo, height: Height) -> Option<BlockSummary> {
    get_json(&run.http, format!("{}/v1/blocks/{height}", node.process.url)).await.ok()
}

/// Checks that every node that answers has the same buried blocks, which are those of the receipts.
///
/// Returns the block intervals between the first and the last receipt's block.
pub async fn check_chain(run: &Run, first_height: Height) -> Result<Latencies> {
    let mut expected_hashes = run.statistics.lock().receipt_blocks.clone();
    let busy_heights = *expected_hashes.keys().next().unwrap_or(&0)..=*expected_hashes.keys().last().unwrap_or(&0);
    let mut intervals = Latencies::default();
    let mut previous_timestamp_ms = None;
    for height in first_height.max(1)..=get_tip_height(run).await? {
        let blocks = join_all(run.cluster.nodes.iter().map(|node| get_block(run, node, height))).await;
        let mut timestamp_ms = None;
        for block in blocks.iter().flatten().filter(|block| block.depth >= run.cluster.confirmation_depth) {
            timestamp_ms = Some(block.timestamp_ms);
            let expected = *expected_hashes.entry(height).or_insert(block.hash);
            if block.hash != expected {
                run.record_violation(anyhow!(
                    "blocks {expected} and {} are both buried at height {height}",
                    block.hash
                ));
            }
        }
        if let Some((current_ms, previous_ms)) = timestamp_ms.zip(previous_timestamp_ms)
            && busy_heights.contains(&height)
        {
            intervals.record(Duration::from_millis(current_ms.saturating_sub(previous_ms)));
        }
        previous_timestamp_ms = timestamp_ms;
    }
    Ok(intervals)
}
