//! Measures the network layer alone. Each scenario prints one JSON object.
//!
//! `link` and `mesh` start their peers in a child process. For real delay and loss, run `serve` on one host and
//! `link --server ADDRESS` on another.

mod link;
mod measure;
mod mesh;
mod server;

use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use clap::{Parser, Subcommand};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio_util::task::AbortOnDropHandle;
use zinvault_ledger::Hash;
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_net::faults::FaultConfig;
use zinvault_net::{NetworkConfig, PeerNetwork, Topic};

/// Clients have the indices below it, and servers those from it on.
const FIRST_SERVER_INDEX: u32 = 16;

#[derive(Parser)]
struct Arguments {
    /// The emulated one-way delay.
    #[arg(long, global = true)]
    delay_ms: Option<u64>,
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
    #[command(subcommand)]
    mode: Option<Mode>,
}

#[derive(Subcommand)]
enum Mode {
    /// Uploads, large transfers and the small messages beside them, on one link. The default.
    Link {
        #[arg(long)]
        server: Option<SocketAddr>,
    },
    /// One node's CPU time and memory with many connections, idle and for each small message.
    Mesh {
        #[arg(long, default_value_t = 100)]
        peer_count: u32,
    },
    /// Runs the peers of the other modes, and prints their addresses.
    Serve {
        #[arg(long, default_value = "127.0.0.1:0")]
        listen: SocketAddr,
        #[arg(long, default_value_t = 1)]
        count: u32,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments { delay_ms, mode, .. } = Arguments::parse();
    match mode.unwrap_or(Mode::Link { server: None }) {
        Mode::Link { server: Some(address) } => link::run_scenarios(address, delay_ms).await,
        Mode::Link { server: None } => {
            let (_child, addresses) = spawn_servers(1, delay_ms).await?;
            link::run_scenarios(addresses[0], delay_ms).await
        }
        Mode::Mesh { peer_count } => {
            let (_child, addresses) = spawn_servers(peer_count, delay_ms).await?;
            mesh::run_scenarios(&addresses, delay_ms).await
        }
        Mode::Serve { listen, count } => server::run_servers(listen, count, delay_ms).await,
    }
}

async fn spawn_servers(count: u32, delay_ms: Option<u64>) -> anyhow::Result<(Child, Vec<SocketAddr>)> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["serve", &format!("--count={count}")]).args(delay_ms.map(|it| format!("--delay-ms={it}")));
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let line = BufReader::new(child.stdout.take().context("stdout is not piped")?).lines().next_line().await?;
    Ok((child, serde_json::from_str(&line.context("the servers did not start")?)?))
}

fn build_keyring(index: u32) -> Keyring {
    Keyring::from_seed(blake3::hash(&index.to_le_bytes()).as_bytes())
}

fn get_key(index: u32) -> PublicKey {
    build_keyring(index).transport_public_key()
}

/// Starts a node with the production profile's timers, which may dial the host of `peer_address`.
fn start_node(
    index: u32,
    listen_address: SocketAddr,
    peer_address: SocketAddr,
    delay_ms: Option<u64>,
) -> anyhow::Result<(PeerNetwork, AbortOnDropHandle<()>)> {
    let config = NetworkConfig {
        network_id: Hash::ZERO,
        listen_address,
        advertise_address: None,
        bootstrap_addresses: Vec::new(),
        founder_addresses: vec![peer_address.to_string()],
        max_connection_count: 384,
        topics: Topic::ALL.into(),
        max_gossip_bytes_per_second: None,
        time_unit: Duration::from_secs(10),
        faults: delay_ms.map(|delay_ms| FaultConfig {
            node_index: index,
            min_link_delay_ms: delay_ms,
            max_link_delay_ms: delay_ms,
            ..FaultConfig::default()
        }),
    };
    let (network, service) = PeerNetwork::start(config, &build_keyring(index))?;
    Ok((network, AbortOnDropHandle::new(tokio::spawn(service))))
}
