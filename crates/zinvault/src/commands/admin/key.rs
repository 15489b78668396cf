//! `zinvault key`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::json;
use zinvault_client::AccountKey;
use zinvault_client::key_file::{generate_key_file, read_key_file};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::records::AccountAction;
use zinvault_node::keys::generate_node_key;

use super::{ConfigArguments, submit_action};
use crate::output::Output;
use crate::process::run_async;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a secret key file that only its owner can read. An existing file is never replaced.
    Generate {
        path: PathBuf,
        /// Make a node's key, with its signing mark beside it, instead of an account's or the treasury's.
        #[arg(long)]
        node: bool,
    },
    /// Show a key file's public key, and the ids that it yields as a first key.
    Show { path: PathBuf },
    /// Replace the account's key. The account keeps its id, balance and files.
    Rotate {
        /// The new key file.
        path: PathBuf,
        #[command(flatten)]
        config: ConfigArguments,
    },
}

pub fn run(command: Command, output: Output) -> Result<()> {
    let keyring = match command {
        Command::Generate { path, node: true } => generate_node_key(&path)?,
        Command::Generate { path, node: false } => generate_key_file(&path)?,
        Command::Show { path } => read_key_file(&path)?,
        Command::Rotate { path, config } => {
            let new_key = read_key_file(&path)?.public_key();
            check_key_unused(&config, new_key)?;
            let account = submit_action(&config, AccountAction::RotateKey { new_key })?.account;
            let text = format!(
                "Rotated. Set key_file = {path:?} and account_id = \"{}\" in the configuration.",
                account.account_id
            );
            return output.print_result(&account, text);
        }
    };
    let public_key = keyring.public_key();
    let (account_id, operator_id) = (AccountId::from_first_key(&public_key), OperatorId::from_first_key(&public_key));
    output.print_result(
        &json!({ "public_key": public_key, "account_id": account_id, "operator_id": operator_id }),
        format_args!("public key   {public_key}\naccount id   {account_id}\noperator id  {operator_id}"),
    )
}

/// Refuses the first key of another account, which commands without `account_id` would then act on.
fn check_key_unused(config: &ConfigArguments, key: PublicKey) -> Result<()> {
    run_async(config.run_with_client(async |client, config| {
        let account_id = AccountId::from_first_key(&key);
        if account_id != AccountKey::from_config(config)?.id && client.get_account_entry(account_id).await?.is_some() {
            bail!("the new key is the first key of account {account_id}; generate another");
        }
        Ok(())
    }))
}
