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
    /// Check the configuration and the files that it names, and exit. The gateway may be running.
    #[arg(long)]
    check: bool,
}

/// Serves until SIGINT or SIGTERM.
pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let config = GatewayConfig::read_file(&arguments.config)?;
    if arguments.check {
        Gateway::check_config(&config)?;
        return output.print_valid_config(&arguments.config);
    }
    run_async(async {
        let shutdown = listen_for_shutdown()?;
        let gateway = Gateway::start(&config).await?;
        let format_url = |address| format!("{}://{address}", if config.tls.is_some() { "https" } else { "http" });
        let (url, s3_url) = (format_url(gateway.local_addr()?), gateway.s3_addr()?.map(format_url));
        let text =
            s3_url.iter().fold(format!("listening on {url}"), |text, url| format!("{text}, and for S3 on {url}"));
        output.print_result(&serde_json::json!({"url": url, "s3_url": s3_url}), text)?;
        gateway.serve(shutdown).await;
        Ok(())
    })
}
