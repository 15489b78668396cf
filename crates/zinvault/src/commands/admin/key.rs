//! `zinvault key`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde_json::json;
use zinvault_catalog::CatalogClient;
use zinvault_client::encryption::derive_account_secret;
use zinvault_client::key_file::{add_former_secrets, generate_key_file, read_key_file};
use zinvault_client::{AccountKey, AccountStatus, Client};
use zinvault_ledger::Hash;
use zinvault_ledger::balance::BalanceCause;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_node::keys::generate_node_key;

use super::ConfigArguments;
use super::action::{check_current_key, fetch_account};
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
        /// The new key file. It gets the secrets that decrypt the private files of the former keys.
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
            let keyring = read_key_file(&path)?;
            let account = run_async(config.run_with_client(async |client, config| {
                let account = AccountKey::from_config(config)?;
                let status = rotate_key(client, &account, &keyring).await?;
                if let Err(error) = keep_former_secrets(client, &account, &keyring, &path).await {
                    tracing::warn!("{error}; without the catalog, only the old key reads its private files");
                }
                Ok(status)
            }))?;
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

/// Lets the key file at `path` decrypt the account's private files without the catalog. Earlier releases cannot read
/// such a file, so that of an account that has stored nothing stays as it is.
async fn keep_former_secrets(client: &Client, account: &Arc<AccountKey>, keyring: &Keyring, path: &Path) -> Result<()> {
    let entry = fetch_account(client, account).await?;
    if entry.manifest.is_some() || entry.balance_totals.get_total(BalanceCause::Storage) != 0 {
        let mut secrets = client.open_catalog(account)?.list_known_secrets();
        secrets.retain(|secret| *secret != derive_account_secret(keyring));
        add_former_secrets(path, secrets.into_iter().map(|secret| Hash(secret.0)))?;
    }
    Ok(())
}

async fn rotate_key(client: &Client, account: &Arc<AccountKey>, new_keyring: &Keyring) -> Result<AccountStatus> {
    let (mut entry, new_key) = (fetch_account(client, account).await?, new_keyring.public_key());
    if entry.key == new_key {
        // A killed command's rotation to another key may be pending.
        client.consume_nonce(&AccountKey::new(new_keyring.clone(), Some(account.id)), entry.nonce).await?;
        entry = fetch_account(client, account).await?;
    }
    if entry.key != new_key {
        check_current_key(account, &entry)?;
        // Commands without `account_id` would act on that other account.
        let derived_id = AccountId::from_first_key(&new_key);
        let is_taken = derived_id != account.id && client.get_account_entry(derived_id).await?.is_some();
        ensure!(!is_taken, "the new key is the first key of account {derived_id}; generate another");
        client.open_catalog(account)?.rotate_key(new_keyring).await?;
    }
    Ok(client.get_account(account.id).await?)
}
