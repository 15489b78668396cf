//! `zinvault gateway`.

use std::path::PathBuf;

use anyhow::Result;
use zinvault_client::config::GatewayConfig;
use zinvault_gateway::Gateway;

use crate::output::Output;
use crate::process::{listen_for_shutdown, run_async};

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's TOML configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Serves until SIGINT or SIGTERM.
pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let config = GatewayConfig::read_file(&arguments.config)?;
    run_async(async {
        let shutdown = listen_for_shutdown()?;
        let gateway = Gateway::start(&config).await?;
        let url = format!("http://{}", gateway.local_addr()?);
        // A full log disk must not prevent the start.
        let _ = output.print_result(&serde_json::json!({"url": url}), format_args!("listening on {url}"));
        gateway.serve(shutdown).await;
        Ok(())
    })
}
