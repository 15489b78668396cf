//! Measures one real node in a network of 600 operators and 40,000 volumes, and prints one JSON object.
//!
//! The node first joins a long chain from an empty disk, through one pruned peer. It then votes and relays while it is
//! fed the ledger traffic of the upload peak. It holds no replicas, so the figures are the ledger's cost alone.
//! The environment variable `ZINVAULT_PROGRAM` selects another build of the node.

#[path = "../common/mod.rs"]
mod common;
mod feeder;

use std::path::Path;

use anyhow::{Context, Result};
use clap::Parser;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zinvault_client::wire::{ChainProofRequest, FinalityRequest};
use zinvault_devnet::bench::resources::sample_processes;
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_node::config::Role;

use common::generator::{AVERAGE_DEAL_COUNT, Generator};
use common::node_process::NodeProcess;
use feeder::{BLOCK_INTERVAL, NEIGHBOR_COUNT};

#[derive(Parser)]
struct Arguments {
    /// The length of the chain to join.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(2_000..))]
    chain_blocks: u64,
    /// The blocks of peak traffic. The replay window fills in 40.
    #[arg(long, default_value_t = 48)]
    traffic_blocks: u32,
    #[arg(long, default_value_t = 40_000)]
    uploads_per_minute: usize,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let mut generator = Generator::new();
    std::fs::write(directory.path().join("genesis.json"), generator.chain.genesis.to_json())?;
    eprintln!("generating {} blocks in {}", arguments.chain_blocks, directory.path().display());
    generator.write_chain_store(&directory.path().join("source/chain"), arguments.chain_blocks)?;
    let (node, join) = measure_join(directory.path(), arguments.chain_blocks).await?;
    eprintln!("{join}");
    let peak = measure_peak(&node, &mut generator, &arguments).await?;
    println!("{}", json!({"join": join, "peak": peak}));
    Ok(())
}

async fn measure_join(directory: &Path, block_count: u64) -> Result<(NodeProcess, Value)> {
    let source = NodeProcess::start(directory, "source", u64::MAX, Role::Operator, None)?;
    let started_at = Instant::now();
    source.wait_for_metric("finalized_height", block_count).await?;
    let restart_s = started_at.elapsed().as_secs_f64();

    let node = NodeProcess::start(directory, "measured", 0, Role::Operator, Some(source.config.p2p.listen))?;
    let started_at = Instant::now();
    node.wait_for_metric("finalized_height", block_count).await?;
    node.wait_for_metric("synced", 1).await?;
    let synced_s = started_at.elapsed().as_secs_f64();
    node.wait_for_response(FinalityRequest { set_id: Some(0) }).await?;
    let history_s = started_at.elapsed().as_secs_f64();

    let chain_directory = node.config.chain_directory();
    let proof_paths = std::fs::read_dir(chain_directory.join("proofs"))?.flatten().map(|entry| entry.path());
    let lasting_paths = proof_paths.chain(["headers", "accumulator"].map(|name| chain_directory.join(name)));
    let lasting_bytes = lasting_paths.map(|path| Ok(path.metadata()?.len())).sum::<Result<u64>>()?;
    let figures = json!({
        "restart_s": restart_s,
        "synced_s": synced_s,
        "history_complete_s": history_s,
        "snapshot_bytes": chain_directory.join("snapshot").metadata()?.len(),
        "lasting_chain_bytes_per_file": lasting_bytes as f64 / block_count as f64 / AVERAGE_DEAL_COUNT as f64,
        "shared_proof_bytes": node.wait_for_response(ChainProofRequest { seal_height: 1, outcome_height: 3 }).await?,
    });
    Ok((node, figures))
}

async fn measure_peak(node: &NodeProcess, generator: &mut Generator, arguments: &Arguments) -> Result<Value> {
    let (mut tip, deal_count) = (None, arguments.uploads_per_minute.div_ceil(6));
    let schedules: Vec<_> =
        (0..arguments.traffic_blocks).map(|_| feeder::schedule_interval(generator, &mut tip, deal_count)).collect();
    let tip = tip.context("traffic_blocks is 0")?;
    let neighbors = feeder::start_neighbors(&generator.chain.genesis, &node.config)?;
    node.wait_for_metric("peers", NEIGHBOR_COUNT as u64).await?;
    sleep(BLOCK_INTERVAL / 2).await;

    let get_counter = async |name: &str| node.get_metric(name).await.context("the node does not answer");
    let read_counters = async || {
        let (received, sent) =
            (get_counter("p2p_received_bytes_total").await?, get_counter("p2p_sent_bytes_total").await?);
        anyhow::Ok([received, sent, get_counter("chain_sync_seconds_count").await?])
    };
    let (initial_counters, started_at) = (read_counters().await?, Instant::now());
    let duration = BLOCK_INTERVAL * arguments.traffic_blocks;
    let replay_all = async {
        for (index, schedule) in (0..).zip(&schedules) {
            feeder::replay_interval(&neighbors, schedule, started_at + BLOCK_INTERVAL * index).await;
        }
    };
    let ((cpu_cores, max_memory_mib), ()) =
        tokio::join!(sample_processes([&node.info].into_iter(), duration), replay_all);
    node.wait_for_metric("tip_height", tip.header().height).await?;
    node.wait_for_metric("finalized_height", tip.header().height - 1).await?;
    let lag_s = started_at.elapsed().saturating_sub(duration).as_secs_f64();
    let counters = read_counters().await?;
    let [received_bytes, sent_bytes, vote_count] = [0, 1, 2].map(|index| counters[index] - initial_counters[index]);

    let saved_proofs = build_saved_proofs(tip.header().height, &tip.applied.outcomes);
    let saved_proof_bytes = saved_proofs.iter().map(|proof| codec::encode(proof).len()).max().unwrap_or(0);
    let max_deal_path_length = (2 * generator.chain.genesis.parameters.volume_deal_limit).ilog2() as usize;
    Ok(json!({
        "cpu_cores": cpu_cores,
        "max_memory_mib": max_memory_mib,
        "received_mbit_s": received_bytes * 8e-6 / duration.as_secs_f64(),
        "sent_mbit_s": sent_bytes * 8e-6 / duration.as_secs_f64(),
        "last_block_lag_s": lag_s,
        "own_vote_count": vote_count,
        "batches_per_block": tip.batches.len(),
        "max_receipt_proof_bytes": size_of::<DealEntry>() + 32 * max_deal_path_length + saved_proof_bytes,
    }))
}
