//! `zinvault node`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use zinvault_node::Node;
use zinvault_node::config::NodeConfig;

use crate::output::Output;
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
    /// Check the configuration and the files that it names, and exit. The node may be running.
    #[arg(long)]
    check: bool,
}

/// Runs a node until SIGINT or SIGTERM, or until one of its services fails. A second signal skips the wait for
/// accepted uploads.
pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let config = NodeConfig::read_file(&arguments.config)?;
    if arguments.check {
        Node::check_config(config)?;
        return output.print_valid_config(&arguments.config);
    }
    let runtime = build_runtime(config.threads.network.get(), MAX_BLOCKING_THREAD_COUNT)?;
    let (stop, node) = runtime.block_on(async { anyhow::Ok((listen_for_shutdown()?, Node::start(config)?)) })?;
    let shutdown = node.context().shutdown.clone();
    let result = runtime.block_on(node.run_until(async {
        stop.await;
        if let Ok(second_signal) = listen_for_shutdown() {
            tokio::spawn(async move {
                second_signal.await;
                shutdown.cancel();
            });
        }
    }));
    // `node` holds the lock on the data directory until the last write has ended.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}
