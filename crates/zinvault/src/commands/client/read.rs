//! `zinvault get` and `zinvault export-receipt`.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use zinvault_archive::{ArchiveError, Decryption, download_content, read_receipt_file, write_standalone_receipt};
use zinvault_client::config::ClientConfig;
use zinvault_client::{Client, ClientError};
use zinvault_ledger::ids::FileId;

use super::file_key::read_file_key;
use super::report::{describe_path, format_path, merge_fields};
use super::session::{ConfigArguments, open_optional_catalog, read_optional_key};
use crate::output::Output;

#[derive(clap::Args)]
pub struct GetArguments {
    /// The file's BLAKE3 hash in hexadecimal, or its path in the account's catalog.
    #[arg(value_name = "FILE_ID_OR_PATH")]
    source: OsString,
    #[command(flatten)]
    config: ConfigArguments,
    /// The file to write. It appears only when it is complete.
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
    /// Decrypt a private file with the key that `export-key` has written to this file.
    #[arg(long, value_name = "FILE")]
    file_key: Option<PathBuf>,
    /// Write a private file as it is stored, without decrypting it.
    #[arg(long, conflicts_with = "file_key")]
    ciphertext: bool,
}

/// 64 hexadecimal digits are a path only after `./`, or if no stored file has that id.
pub(super) async fn resolve_file_id(client: &Client, config: &ClientConfig, source: &OsStr) -> Result<FileId> {
    let Ok(file_id) = source.to_string_lossy().parse() else { return resolve_path(client, config, source).await };
    if config.key_file.is_some() && matches!(client.find_deal(file_id, None).await, Err(ClientError::NotFound { .. })) {
        return Ok(resolve_path(client, config, source).await.unwrap_or(file_id));
    }
    Ok(file_id)
}

async fn resolve_path(client: &Client, config: &ClientConfig, source: &OsStr) -> Result<FileId> {
    let message = format!("{source:?} is no file id of 64 hexadecimal digits");
    let catalog = open_optional_catalog(client, config)?;
    let view =
        catalog.with_context(|| format!("{message}, and a path needs the account's key_file"))?.fetch_view().await?;
    let entry = match (view.find_entry(source.as_bytes()).await, source.as_bytes().strip_prefix(b"./")) {
        (None, Some(path)) => view.find_entry(path).await,
        (entry, _) => entry,
    };
    view.check_complete()?;
    Ok(entry.with_context(|| format!("{message}, and no path that `zinvault ls` lists"))?.digest.file_id)
}

pub async fn get_file(arguments: GetArguments, output: Output) -> Result<()> {
    let GetArguments { source, config, output: path, file_key, ciphertext } = arguments;
    let decryption = match file_key {
        Some(key_path) => Decryption::FileKey(read_file_key(&key_path)?),
        None if ciphertext => Decryption::Disabled,
        None => Decryption::AccountKey,
    };
    let operation = config.run_with_client(async |client, config| {
        // A public file needs no key, so an unreadable key file must not prevent its download.
        let download = |file_id| {
            download_content(client, file_id, read_optional_key(config).unwrap_or_default(), &decryption, &path)
        };
        // A search for deals waits for several operators, while a download needs one holder.
        if let Ok(file_id) = source.to_string_lossy().parse() {
            match download(file_id).await {
                Err(ArchiveError::Client(ClientError::NotFound { .. })) if config.key_file.is_some() => {}
                result => return Ok((file_id, result?)),
            }
        }
        let file_id = resolve_file_id(client, config, &source).await?;
        Ok((file_id, download(file_id).await?))
    });
    let (file_id, size) = operation.await?;
    let fields = merge_fields(describe_path(&path), json!({"file_id": file_id, "size": size}));
    output.print_result(&fields, format_args!("wrote {size} verified bytes to {}", format_path(&path)))
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// A saved receipt, which is converted offline, or a file id or catalog path, whose earliest receipt is fetched.
    #[arg(value_name = "RECEIPT_OR_FILE_ID_OR_PATH")]
    source: PathBuf,
    #[command(flatten)]
    config: ConfigArguments,
    /// The id is a bundle's. The receipt then covers all of its files.
    #[arg(long)]
    bundle: bool,
    /// The receipt file to write.
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
}

pub async fn export_receipt(arguments: ExportArguments, output: Output) -> Result<()> {
    let ExportArguments { source, config, bundle, output: path } = arguments;
    let receipt = config.run_with_client(async |client, config| {
        // A local file with a catalog path is usually the stored document, and not its receipt.
        let receipt_error =
            match source.exists().then(|| read_receipt_file(&source, &client.network().create_verifier())) {
                Some(Ok(receipt)) => return Ok(receipt),
                result => result.and_then(Result::err),
            };
        let file_id = match (resolve_file_id(client, config, source.as_os_str()).await, receipt_error) {
            (Err(error), Some(receipt_error)) => return Err(error.context(receipt_error)),
            (result, _) => result?,
        };
        let catalog = open_optional_catalog(client, config)?;
        if bundle {
            let bundle =
                client.read_bundle(file_id, read_optional_key(config)?).await.context("cannot read the bundle")?;
            return Ok(zinvault_catalog::fetch_bundle_receipt(client, bundle, catalog.as_deref()).await?);
        }
        Ok(match client.get_receipt(file_id, catalog.map(|catalog| catalog.account_id())).await {
            Err(ClientError::NotFound { .. }) => client.get_receipt(file_id, None).await?,
            result => result?,
        })
    });
    let receipt = receipt.await?;
    write_standalone_receipt(&path, &receipt)?;
    let fields = json!({"file_id": receipt.entry().file_id, "receipt_path": path.to_string_lossy()});
    output.print_result(&fields, format_args!("wrote a standalone receipt to {}", format_path(&path)))
}
