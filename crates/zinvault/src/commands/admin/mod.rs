//! The commands of founders, operators and the treasury. None needs another party's secret key.

mod action;
mod deposit;
mod genesis;
mod key;
mod operator;
mod parameters;
mod signatures;
mod treasury;
mod treasury_submission;
mod unlisted_withdrawal;
mod upgrade_data;
mod withdraw;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_ledger::crypto::PublicKey;

use self::action::{submit_action, submit_built_action};
use super::client::session::ConfigArguments;
use crate::output::Output;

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
    /// Show the network's parameters, and propose or approve new values.
    #[command(subcommand)]
    Parameters(parameters::Command),
    /// Credit an account against an outside payment, as the treasury.
    #[command(subcommand)]
    Deposit(deposit::Command),
    /// Remove credits from the account, for the treasury to pay out.
    Withdraw(withdraw::Arguments),
    /// List deposits and withdrawals, and withhold a file under every account.
    #[command(subcommand)]
    Treasury(treasury::Command),
    /// Migrate a stopped node of protocol version 1, 2 or 3, from a block on which the operators agree.
    #[command(subcommand)]
    UpgradeData(upgrade_data::Command),
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Key(command) => key::run(command, output),
            Self::Genesis(arguments) => genesis::run(arguments, output),
            Self::Operator(command) => operator::run(command, output),
            Self::Parameters(command) => parameters::run(command, output),
            Self::Deposit(command) => deposit::run(command, output),
            Self::Treasury(command) => treasury::run(command, output),
            Self::UpgradeData(command) => upgrade_data::run(command, output),
            Self::Withdraw(arguments) => withdraw::run(arguments, output),
        }
    }
}

fn parse_public_key(text: &str) -> Result<PublicKey> {
    check_public_key(text.parse()?)
}

fn check_public_key(key: PublicKey) -> Result<PublicKey> {
    ensure!(key.has_prime_order(), "{key} is not a public key; it may be an id. `zinvault key show` prints both");
    Ok(key)
}

fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let json = zinvault_fs::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&json).with_context(|| format!("{} is not JSON of the expected form", path.display()))
}

/// Replaces only a file of the same kind, so that a mistaken `--output` destroys no key.
fn write_json_file<T: Serialize + DeserializeOwned>(path: &Path, value: &T) -> Result<()> {
    let has_content = path.metadata().is_ok_and(|metadata| metadata.len() > 0);
    ensure!(
        !has_content || read_json_file::<T>(path).is_ok(),
        "--output {} exists and is a file of another kind",
        path.display()
    );
    replace_file(path, &serde_json::to_vec_pretty(value)?, DEFAULT_MODE)
        .with_context(|| format!("cannot write {}", path.display()))
}
