//! `zinvault bench-reads`: the read benchmarks. They run on a local network of any release, and compare every byte.

mod commands;
mod connection;
mod dataset;
mod latency;
mod load;
mod slow_link;

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use self::dataset::Dataset;
use super::statistics::Latencies;
use crate::cluster::Cluster;

/// Measure reads on a running local network, through its first gateway and with its first account.
#[derive(clap::Args)]
pub struct Arguments {
    /// The network's cluster.json.
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Receives the files, which the first run stores with `put`.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The number of files.
    #[arg(long, value_name = "COUNT")]
    files: std::num::NonZeroUsize,
    /// The size of each file.
    #[arg(long, value_name = "BYTES")]
    size: usize,
    /// Selects the files' content.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// The latency of first and repeated reads, of HEAD and 304, and of reads whose nearest holder is paused.
    Latency,
    /// The rate of Zipf-distributed reads.
    Load(load::Arguments),
    /// The rate at which the gateway streams the first file from its holders.
    Stream,
    /// The time of `zinvault restore`.
    Restore(commands::Arguments),
    /// The time of `zinvault get` of the first file.
    Get(commands::Arguments),
}

/// Runs one benchmark, and returns its figures. It fails on a wrong byte.
pub fn run(arguments: Arguments) -> Result<Value> {
    let cluster = Cluster::read_file(&arguments.cluster)?;
    let dataset = Dataset::create(&arguments.directory, arguments.files.get(), arguments.size, arguments.seed)?;
    dataset.store_files(&cluster)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        match arguments.scenario {
            Scenario::Latency => latency::measure_latency(&cluster, &dataset).await,
            Scenario::Load(arguments) => load::measure_load(&cluster, dataset, arguments).await,
            Scenario::Stream => latency::measure_stream(&cluster, &dataset).await,
            Scenario::Restore(arguments) => commands::measure_restore(&cluster, &dataset, arguments).await,
            Scenario::Get(arguments) => commands::measure_get(&cluster, &dataset, arguments).await,
        }
    })
}

fn get_gateway_url(cluster: &Cluster) -> Result<&str> {
    Ok(&cluster.gateways.first().context("the network has no gateway")?.url)
}

fn summarize_latencies(latencies: &Latencies) -> Value {
    let [p50_ms, p99_ms] =
        [0.5, 0.99].map(|it| latencies.get_quantile_s(it).map(|seconds| round_figure(1e3 * seconds)));
    json!({"count": latencies.get_count(), "p50_ms": p50_ms, "p99_ms": p99_ms})
}

fn round_figure(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
