//! The arguments that select a network and an account, and the client that they start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use zinvault_archive::{Archive, DEFAULT_RECEIPT_DIRECTORY, DEFAULT_TIMEOUT_TIME_UNITS};
use zinvault_catalog::{Catalog, CatalogClient, View, fetch_manifest_view};
use zinvault_client::config::ClientConfig;
use zinvault_client::{AccountKey, Client};
use zinvault_ledger::ids::FileId;

#[derive(clap::Args)]
pub struct ConfigArguments {
    /// The client's TOML configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl ConfigArguments {
    /// Selects the configuration at `path`, for a command whose `--config` is optional.
    pub fn new(path: &Path) -> Self {
        Self { config: path.to_owned() }
    }

    /// Runs `operation` with a client, then stores the client's checkpoint for the next command.
    pub async fn run_with_client<T>(
        &self,
        operation: impl AsyncFnOnce(&Arc<Client>, &ClientConfig) -> Result<T>,
    ) -> Result<T> {
        let config = ClientConfig::read_file(&self.config)?;
        let client = Client::from_config(&config)?;
        let result = operation(&client, &config).await;
        client.save_checkpoint().await;
        result
    }
}

async fn check_account(client: &Client, account: &AccountKey) -> Result<()> {
    // Uploads retry until their timeout, so a network that is wholly unreachable is reported here.
    client.check_reachable().await?;
    Ok(client.check_account_id(account).await.map(drop)?)
}

/// Reads the account's key if `config` has one.
pub fn read_optional_key(config: &ClientConfig) -> Result<Option<Arc<AccountKey>>> {
    Ok(config.key_file.as_ref().map(|_| AccountKey::from_config(config)).transpose()?)
}

/// Opens the account's catalog if `config` has a key.
pub fn open_optional_catalog(client: &Client, config: &ClientConfig) -> Result<Option<Arc<Catalog>>> {
    Ok(read_optional_key(config)?.map(|key| client.open_catalog(&key)).transpose()?)
}

#[derive(clap::Args)]
pub struct ArchiveArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// The directory of saved receipts.
    #[arg(long, value_name = "DIR", default_value = DEFAULT_RECEIPT_DIRECTORY)]
    receipt_dir: PathBuf,
}

impl ArchiveArguments {
    /// For a command that reads receipts, since a mistyped directory would hide their files.
    pub fn warn_of_missing_receipt_directory(&self) {
        if self.receipt_dir != Path::new(DEFAULT_RECEIPT_DIRECTORY) && !self.receipt_dir.exists() {
            tracing::warn!(
                "--receipt-dir {:?} does not exist, so only the catalog's files are covered",
                self.receipt_dir
            );
        }
    }

    /// Like [`ConfigArguments::run_with_client`], for an operation on the account's files.
    pub async fn run_with_archive<T>(
        &self,
        operation: impl AsyncFnOnce(&Archive, &ClientConfig) -> Result<T>,
    ) -> Result<T> {
        let run_operation = async |client: &Arc<Client>, config: &ClientConfig| {
            let account = AccountKey::from_config(config)?;
            check_account(client, &account).await?;
            operation(&Archive::new(client.clone(), account, &self.receipt_dir), config).await
        };
        self.config.run_with_client(run_operation).await
    }

    /// Like [`Self::run_with_archive`], for an operation that reads the result of `fetch_view`.
    ///
    /// If the configuration has no key, the view is that of the published manifest `manifest_id`.
    pub async fn run_with_view<T>(
        &self,
        manifest_id: Option<FileId>,
        fetch_view: impl AsyncFnOnce(&Archive) -> Result<View>,
        operation: impl AsyncFnOnce(&Archive, View) -> Result<T>,
    ) -> Result<T> {
        let run_operation = async |client: &Arc<Client>, config: &ClientConfig| {
            if let Some(manifest_id) = manifest_id.filter(|_| config.key_file.is_none()) {
                let archive = Archive::new(client.clone(), AccountKey::generate_anonymous(), &self.receipt_dir);
                let view = fetch_manifest_view(client, manifest_id).await;
                return operation(
                    &archive,
                    view.context("without a key_file, --manifest must be a published manifest")?,
                )
                .await;
            }
            let archive = Archive::new(client.clone(), AccountKey::from_config(config)?, &self.receipt_dir);
            // The check's error is the more useful one.
            let view = async { Ok(fetch_view(&archive).await) };
            let ((), view) = tokio::try_join!(check_account(client, &archive.account), view)?;
            operation(&archive, view?).await
        };
        self.config.run_with_client(run_operation).await
    }
}

#[derive(clap::Args)]
pub struct PaymentArguments {
    /// Quote the exact price, and send and pay nothing.
    #[arg(long)]
    pub dry_run: bool,
    /// How long a file may wait for its receipt, such as `30m`, plus 2 s per MB [default: 360 time units].
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

impl PaymentArguments {
    /// Returns the timeout of a small file.
    pub fn get_timeout(&self, client: &Client) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT_TIME_UNITS * client.network().time_unit())
    }
}
