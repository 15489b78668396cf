//! Measures the CPU time that one real gateway process needs for an upload among 600 voters. Prints one JSON object.
//!
//! The operators are the client tests' mocks, each on its own port, with real signatures and proofs and a block every
//! 450 ms. They answer without delay, and every block has its own certificate. The environment variable
//! `ZINVAULT_PROGRAM` selects another build of the gateway. Linux only.

#[path = "../../../zinvault-client/tests/mock_network/mod.rs"]
mod mock_network;

use std::net::TcpListener;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use mock_network::{MockNetwork, PushBehavior};
use rand::RngCore;
use serde_json::json;
use tokio::task::JoinSet;
use zinvault_client::Network;
use zinvault_client::key_file::generate_key_file;
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::ProcessSet;
use zinvault_ledger::genesis::GenesisAccount;

const TOKEN: &str = "benchmark";

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 600)]
    operators: usize,
    #[arg(long, default_value_t = 1.0)]
    uploads_per_second: f64,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    uploads: u32,
    #[arg(long, default_value_t = 280_000)]
    size: usize,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Reads the CPU time of a process, including that of its ended threads, and the number of its threads.
fn read_usage(process: &ProcessInfo) -> Result<(Duration, u64)> {
    let text = std::fs::read_to_string(format!("/proc/{}/stat", process.pid))?;
    let fields = Vec::from_iter(text.rsplit(") ").take(1).flat_map(str::split_whitespace));
    let [user_ticks, system_ticks, thread_count] = [11, 12, 17].map(|index| fields[index].parse::<u64>());
    Ok((Duration::from_millis(10 * (user_ticks? + system_ticks?)), thread_count?))
}

fn start_gateway(directory: &Path, network: &MockNetwork, processes: &mut ProcessSet) -> Result<ProcessInfo> {
    let (address, path) = (TcpListener::bind("127.0.0.1:0")?.local_addr()?, directory.join("gateway.toml"));
    std::fs::write(directory.join("genesis.json"), network.genesis.to_json())?;
    let settings = format!("listen = '{address}'\ngenesis = 'genesis.json'\ndata_dir = 'data'\n");
    std::fs::write(&path, format!("{settings}[[accounts]]\ntoken = '{TOKEN}'\nkey_file = 'account.key'\n"))?;
    let program = std::env::var("ZINVAULT_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_zinvault").to_owned());
    let command = [&program, "gateway", "--config", &path.to_string_lossy()].map(String::from).into();
    let mut process = ProcessInfo { pid: 0, url: format!("http://{address}"), command, log: directory.join("log") };
    processes.start_process(&mut process)?;
    Ok(process)
}

/// Sends `upload_count` new files at a fixed rate, and returns their receipts.
async fn send_uploads(gateway: &ProcessInfo, arguments: &Arguments, upload_count: u32) -> Result<Vec<bytes::Bytes>> {
    let (http, mut uploads) = (reqwest::Client::builder().no_proxy().build()?, JoinSet::new());
    let mut ticks = tokio::time::interval(Duration::from_secs_f64(arguments.uploads_per_second.recip()));
    for _ in 0..upload_count {
        ticks.tick().await;
        let mut content = vec![0; arguments.size];
        rand::rng().fill_bytes(&mut content);
        let request = http.post(format!("{}/v1/files", gateway.url)).bearer_auth(TOKEN).body(content).send();
        uploads.spawn(async move {
            let response = request.await?;
            ensure!(response.status() == 201, "an upload got status {}", response.status());
            Ok(response.bytes().await?)
        });
    }
    uploads.join_all().await.into_iter().collect()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    zinvault::process::raise_file_limit();
    let key = generate_key_file(&directory.path().join("account.key"))?.public_key();
    let network = MockNetwork::start_full_size(arguments.operators, GenesisAccount { key, balance: 1 << 50 }).await;
    network.set_push_behavior(0..arguments.operators, PushBehavior::Honest);
    network.early_uploads.has_order.store(true, Ordering::SeqCst);
    network.early_uploads.is_supported.store(true, Ordering::SeqCst);
    let mut processes = ProcessSet::default();
    let gateway = start_gateway(directory.path(), &network, &mut processes)?;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let first_thread_count = read_usage(&gateway)?.1;
    send_uploads(&gateway, &arguments, 3).await?;

    eprintln!("measuring process {}", gateway.pid);
    let (start_time, start_cpu) = (tokio::time::Instant::now(), read_usage(&gateway)?.0);
    network.lookup_count.store(0, Ordering::SeqCst);
    let receipts = send_uploads(&gateway, &arguments, arguments.uploads).await?;
    let (duration, (busy_cpu, thread_count)) = (start_time.elapsed(), read_usage(&gateway)?);
    tokio::time::sleep(duration).await;
    let idle_cpu = read_usage(&gateway)?.0 - busy_cpu;

    let verifier = Network::from(&network.genesis).create_verifier();
    receipts.iter().try_for_each(|receipt| verifier.verify_json(receipt).map(drop))?;
    let upload_count = f64::from(arguments.uploads);
    let figures = json!({
        "cpu_ms_per_upload": (busy_cpu - start_cpu).as_secs_f64() * 1e3 / upload_count,
        "idle_cpu_ms_per_second": idle_cpu.as_secs_f64() * 1e3 / duration.as_secs_f64(),
        "lookup_requests_per_upload": network.lookup_count.load(Ordering::SeqCst) as f64 / upload_count,
        "thread_count": thread_count.max(first_thread_count),
        "receipt_bytes": receipts[0].len(),
    });
    println!("{figures}");
    Ok(())
}
