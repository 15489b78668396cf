//! `zinvault node`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use zinvault_node::Node;
use zinvault_node::config::NodeConfig;

use crate::process::{build_runtime, listen_for_shutdown};

/// Threads for disk I/O and signature checks. They start on demand.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// How long the exit waits for disk I/O in progress. Every store survives an interruption.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The arguments of `zinvault node`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Runs a node until SIGINT or SIGTERM, or until one of its services fails.
pub fn run(arguments: Arguments) -> Result<()> {
    let config = NodeConfig::read_file(&arguments.config)?;
    let runtime = build_runtime(config.threads.network.get(), MAX_BLOCKING_THREAD_COUNT)?;
    let (stop, node) = runtime.block_on(async { anyhow::Ok((listen_for_shutdown()?, Node::start(config)?)) })?;
    let result = runtime.block_on(node.run_until(stop));
    // `node` holds the lock on the data directory until the last write has ended.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}
