//! `zinvault get` and `zinvault export-receipt`.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use zinvault_client::archive::{read_receipt_file, write_standalone_receipt};
use zinvault_client::{AccountKey, ClientError};
use zinvault_ledger::ids::FileId;

use super::report::{describe_path, format_path, merge_fields};
use super::session::ConfigArguments;
use crate::output::Output;

#[derive(clap::Args)]
pub struct GetArguments {
    /// The file's BLAKE3 hash in hexadecimal.
    file_id: FileId,
    #[command(flatten)]
    config: ConfigArguments,
    /// The file to write. It appears only when it is complete.
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
}

pub async fn get_file(arguments: GetArguments, output: Output) -> Result<()> {
    let GetArguments { file_id, config, output: path } = arguments;
    let size = config.run_with_client(async |client, _| Ok(client.download_file(file_id, &path).await?)).await?;
    let fields = merge_fields(describe_path(&path), json!({"file_id": file_id, "size": size}));
    output.print_result(&fields, format_args!("wrote {size} verified bytes to {}", format_path(&path)))
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// A saved receipt, which is converted offline, or a file id, whose receipt is fetched from the network.
    #[arg(value_name = "RECEIPT_OR_FILE_ID")]
    source: PathBuf,
    #[command(flatten)]
    config: ConfigArguments,
    /// The receipt file to write.
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
}

pub async fn export_receipt(arguments: ExportArguments, output: Output) -> Result<()> {
    let ExportArguments { source, config, output: path } = arguments;
    let receipt = config.run_with_client(async |client, config| {
        let Some(file_id) = source.to_str().and_then(|text| text.parse().ok()) else {
            return Ok(read_receipt_file(&source, &client.network().create_verifier())?);
        };
        let account = config.key_file.as_ref().map(|_| AccountKey::from_config(config)).transpose()?;
        Ok(match client.get_receipt(file_id, account.map(|account| account.id)).await {
            Err(ClientError::NotFound { .. }) => client.get_receipt(file_id, None).await?,
            result => result?,
        })
    });
    let receipt = receipt.await?;
    write_standalone_receipt(&path, &receipt)?;
    let fields = json!({"file_id": receipt.entry().file_id, "receipt_path": path.to_string_lossy()});
    output.print_result(&fields, format_args!("wrote a standalone receipt to {}", format_path(&path)))
}
