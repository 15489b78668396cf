//! `zinvault gateway`.

mod token;

use std::path::PathBuf;

use anyhow::{Context, Result};
use zinvault_client::config::GatewayConfig;
use zinvault_gateway::Gateway;

use crate::output::Output;
use crate::process::{listen_for_shutdown, run_async};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The gateway's TOML configuration file.
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    /// Check the configuration and the files that it names, and exit. The gateway may be running.
    #[arg(long)]
    check: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Manage tokens with limited rights. The gateway may be running.
    #[command(subcommand)]
    Token(token::Command),
}

/// Serves until SIGINT or SIGTERM. A second signal does not wait for the requests in progress.
pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    if let Some(Command::Token(command)) = arguments.command {
        return command.run(output);
    }
    let config_path = arguments.config.context("--config FILE is required")?;
    let config = GatewayConfig::read_file(&config_path)?;
    if arguments.check {
        Gateway::check_config(&config)?;
        return output.print_valid_config(&config_path);
    }
    run_async(async {
        let shutdown = listen_for_shutdown()?;
        let gateway = Gateway::start(&config).await?;
        let format_url = |address| format!("{}://{address}", if config.tls.is_some() { "https" } else { "http" });
        let (url, s3_url) = (format_url(gateway.local_addr()?), gateway.s3_addr()?.map(format_url));
        let text =
            s3_url.iter().fold(format!("listening on {url}"), |text, url| format!("{text}, and for S3 on {url}"));
        let private_url = gateway.private_addr()?.map(|address| format!("http://{address}"));
        output.print_result(&serde_json::json!({"url": url, "s3_url": s3_url, "private_url": private_url}), text)?;
        let first_signal = listen_for_shutdown()?;
        let second_signal = async {
            first_signal.await;
            listen_for_shutdown()?.await;
            Ok(())
        };
        tokio::select! {
            () = gateway.serve(shutdown) => Ok(()),
            result = second_signal => result,
        }
    })
}
