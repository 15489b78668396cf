//! The commands of founders, operators and the treasury. None needs another party's secret key.

mod deposit;
mod genesis;
mod key;
mod operator;
mod withdraw;

use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zinvault_client::{AccountKey, AccountStatus};
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_ledger::records::AccountAction;

use super::client::session::ConfigArguments;
use crate::output::Output;
use crate::process::run_async;

/// An administrative subcommand with its arguments.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Make, inspect and rotate keys.
    #[command(subcommand)]
    Key(key::Command),
    /// Assemble a new network's genesis file from its founders' public descriptions.
    Genesis(genesis::Arguments),
    /// Describe, register, inspect, change and retire an operator.
    #[command(subcommand)]
    Operator(operator::Command),
    /// Credit an account against an outside payment, as the treasury.
    #[command(subcommand)]
    Deposit(deposit::Command),
    /// Remove credits from the account, for the treasury to pay out.
    Withdraw(withdraw::Arguments),
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Key(command) => key::run(command, output),
            Self::Genesis(arguments) => genesis::run(arguments, output),
            Self::Operator(command) => operator::run(command, output),
            Self::Deposit(command) => deposit::run(command, output),
            Self::Withdraw(arguments) => withdraw::run(arguments, output),
        }
    }
}

/// Signs `action` with the configured account's key, and waits until it is final.
fn submit_action(config: &ConfigArguments, action: AccountAction) -> Result<AccountStatus> {
    run_async(config.run_with_client(async |client, config| {
        let account = AccountKey::from_config(config)?;
        let nonce = client.get_account(account.id).await?.nonce;
        tracing::info!("waiting until the record is final");
        Ok(client.submit_account_action(&account, nonce, action).await?)
    }))
}

fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let json = zinvault_fs::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&json).with_context(|| format!("{} is not JSON of the expected form", path.display()))
}

fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &serde_json::to_vec_pretty(value)?, DEFAULT_MODE)
        .with_context(|| format!("cannot write {}", path.display()))
}
