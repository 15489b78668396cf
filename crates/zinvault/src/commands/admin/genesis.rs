//! `zinvault genesis`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use zinvault_client::time::get_current_time_ms;
use zinvault_config::parameters::{build_parameters, format_parameter_help};
use zinvault_fs::{DEFAULT_MODE, create_new_file};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::genesis::{FoundingFile, Genesis, GenesisAccount, Treasury};
use zinvault_ledger::version::PROTOCOL_VERSION;

use super::operator::Description;
use super::parse_public_key;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_long_help = format_parameter_help())]
pub struct Arguments {
    /// The founders' files from `zinvault operator describe`. Seven founders survive two failures.
    #[arg(required = true)]
    founders: Vec<PathBuf>,
    /// A UTF-8 text, such as the network's charter. It is the first stored file.
    #[arg(long, value_name = "FILE")]
    founding_file: PathBuf,
    /// A public key that may sign deposits.
    #[arg(long, required = true, value_parser = parse_public_key)]
    treasury_key: Vec<PublicKey>,
    /// The number of treasury keys that must sign a deposit [default: a majority].
    #[arg(long)]
    treasury_threshold: Option<u32>,
    /// An account that starts with credits.
    #[arg(long, value_name = "PUBLIC_KEY=CREDITS", value_parser = parse_account)]
    account: Vec<GenesisAccount>,
    #[arg(long, default_value = "production", value_parser = ["dev", "production"])]
    profile: String,
    /// Overrides a parameter of the profile. `--help` lists them.
    #[arg(long, value_name = "PARAMETER=VALUE")]
    set: Vec<String>,
    /// The file to create.
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
}

fn parse_account(text: &str) -> Result<GenesisAccount> {
    let (key, balance) = text.split_once('=').context("expected PUBLIC_KEY=CREDITS")?;
    Ok(GenesisAccount { key: parse_public_key(key)?, balance: balance.parse()? })
}

pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let content = std::fs::read_to_string(&arguments.founding_file)
        .with_context(|| format!("cannot read {}", arguments.founding_file.display()))?;
    let founders = arguments.founders.iter().map(|path| Ok(Description::read_file(path)?.operator));
    let threshold = arguments.treasury_threshold.unwrap_or(arguments.treasury_key.len() as u32 / 2 + 1);
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        timestamp_ms: get_current_time_ms(),
        restart_set_hashes: Vec::new(),
        parameters: build_parameters(&arguments.profile, &arguments.set)?,
        founding_file: FoundingFile::new(content),
        treasury: Treasury { keys: arguments.treasury_key, threshold },
        founders: founders.collect::<Result<_>>()?,
        accounts: arguments.account,
    };
    genesis.validate()?;
    let (path, network_id) = (&arguments.output_path, genesis.compute_network_id());
    create_new_file(path, genesis.to_json().as_bytes(), DEFAULT_MODE)
        .with_context(|| format!("cannot create {}", path.display()))?;
    let text = format!("Wrote {}. The network id is {network_id}.", path.display());
    output.print_result(&serde_json::json!({ "network_id": network_id }), text)
}
