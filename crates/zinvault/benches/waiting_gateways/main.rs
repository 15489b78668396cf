//! Measures what the gateways of a full-size network cost one operator. Prints one JSON object.
//!
//! It loads a small running devnet on this host so that each operator has the share of one among `--operators`. A
//! stand-in is the client library with a gateway's background requests. A small network's look-ups ask few operators,
//! so plain requests supply the rest, on as many connections as all samples have to one operator. Certificates are
//! smaller than at full size.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};
use zinvault_client::config::ClientConfig;
use zinvault_client::wire::{LookupRequest, Request};
use zinvault_client::{AccountKey, Client, Network, UploadRequest};
use zinvault_devnet::bench::resources::sample_processes;
use zinvault_devnet::cluster::Cluster;
use zinvault_ledger::{Hash, codec};

/// The distinct operators among the 120 draws of a look-up's sample, if there are 600 of equal weight.
const SAMPLE_SIZE: f64 = 109.0;
/// Uploads and connections reach their steady state before each measurement.
const SETTLING_TIME: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Arguments {
    /// The cluster.json of a running devnet with the production profile and without observers.
    #[arg(long)]
    cluster: PathBuf,
    #[arg(long, default_value_t = 9_000.0)]
    gateways: f64,
    #[arg(long, default_value_t = 600.0)]
    operators: f64,
    #[arg(long, default_value_t = 20_000.0)]
    uploads_per_minute: f64,
    /// The seconds of each measurement.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    duration: u64,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Requests the figures of new blocks as often as a gateway does.
async fn follow_activity(client: Arc<Client>) -> Result<()> {
    let mut next_height = 1;
    loop {
        sleep(client.network().time_unit() / 5).await;
        let blocks = client.fetch_block_activity(next_height).await.unwrap_or_default();
        next_height = blocks.last().map_or(next_height, |block| block.height + 1);
    }
}

/// Uploads small new files through random ones of `clients`. It ends with the first failure.
async fn send_uploads(clients: Vec<Arc<Client>>, accounts: Vec<Arc<AccountKey>>, rate: f64) -> Result<()> {
    let (mut ticks, mut uploads) = (interval(Duration::from_secs_f64(rate.recip())), JoinSet::new());
    loop {
        ticks.tick().await;
        let index = rand::random_range(0..clients.len());
        let account = match clients.len() {
            1 => accounts.choose(&mut rand::rng()).context("the devnet has no account")?,
            _ => &accounts[index % accounts.len()],
        };
        let request = UploadRequest::from_bytes(account.clone(), rand::random::<[u8; 32]>().to_vec());
        let client = clients[index].clone();
        uploads.spawn(async move { client.upload_unlisted_file(&request).await });
        while let Some(result) = uploads.try_join_next() {
            result??;
        }
    }
}

/// Sends one gateway's look-ups to one member of its sample, on a connection of their own.
async fn send_lookups(url: String, period: Duration) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    sleep(period.mul_f64(rand::random())).await;
    let mut ticks = interval(period);
    loop {
        ticks.tick().await;
        let body = codec::encode(&LookupRequest { file_ids: vec![Hash(rand::random())] });
        http.post(format!("{url}{}", LookupRequest::PATH)).body(body).send().await?.error_for_status()?.bytes().await?;
    }
}

async fn measure_operators(cluster: &Cluster, tasks: &mut JoinSet<Result<()>>, duration_s: u64) -> Result<Value> {
    sleep(SETTLING_TIME).await;
    let processes = cluster.nodes.iter().map(|node| &node.process);
    let (cpu_cores, max_memory_mib) = sample_processes(processes, Duration::from_secs(duration_s)).await;
    while let Some(result) = tasks.try_join_next() {
        result??;
    }
    Ok(json!({"operator_cpu_cores": cpu_cores / cluster.nodes.len() as f64, "max_memory_mib": max_memory_mib}))
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    zinvault::process::raise_file_limit();
    let cluster = Cluster::read_file(&arguments.cluster)?;
    let (network, scale) =
        (Network::read_genesis_file(&cluster.genesis)?, cluster.nodes.len() as f64 / arguments.operators);
    let read_account = |path| anyhow::Ok(AccountKey::from_config(&ClientConfig::read_file(path)?)?);
    let accounts = cluster.clients.iter().map(|client| read_account(&client.config)).collect::<Result<Vec<_>>>()?;
    let start_client = || Client::start(network.clone(), &[], None);
    let (upload_rate, mut tasks) = (arguments.uploads_per_minute / 60.0 * scale, JoinSet::new());

    let reference_uploads = tasks.spawn(send_uploads(vec![start_client()?], accounts.clone(), upload_rate));
    let one_gateway = measure_operators(&cluster, &mut tasks, arguments.duration).await?;

    let stand_in_count = (arguments.gateways * scale).ceil() as usize;
    let stand_ins = (0..stand_in_count).map(|_| start_client()).collect::<Result<Vec<_>, _>>()?;
    stand_ins.iter().for_each(|client| drop(tasks.spawn(follow_activity(client.clone()))));
    let idle_gateways = measure_operators(&cluster, &mut tasks, arguments.duration).await?;

    reference_uploads.abort();
    tasks.join_next().await;
    tasks.spawn(send_uploads(stand_ins, accounts, upload_rate));
    let connection_count = (arguments.gateways * SAMPLE_SIZE / arguments.operators) as usize;
    let lookup_period = Duration::from_secs_f64(arguments.gateways / arguments.uploads_per_minute * 60.0);
    for node in cluster.nodes.iter().flat_map(|node| std::iter::repeat_n(node, connection_count)) {
        tasks.spawn(send_lookups(node.process.url.clone(), lookup_period));
    }
    let uploading_gateways = measure_operators(&cluster, &mut tasks, arguments.duration).await?;
    let figures = json!({
        "stand_ins": stand_in_count,
        "lookup_connections_per_operator": connection_count,
        "one_gateway": one_gateway,
        "idle_gateways": idle_gateways,
        "uploading_gateways": uploading_gateways,
    });
    println!("{figures}");
    Ok(())
}
