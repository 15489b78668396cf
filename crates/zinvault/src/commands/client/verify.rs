//! `zinvault verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use zinvault_archive::{ArchiveError, read_receipt_file, write_standalone_receipt};
use zinvault_client::receipt::{Receipt, ReceiptDocument, ReceiptError, ReceiptForm, ReceiptVerifier};
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::{Network, read_checkpoint};
use zinvault_ledger::light::ChainProofError;

use super::file_key::KeyArguments;
use super::report::{format_path, merge_fields};
use super::session::ConfigArguments;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A receipt that `put` saved or that a gateway sent.
    receipt: PathBuf,
    /// The network's genesis file, to verify offline.
    #[arg(long, value_name = "FILE", required_unless_present = "config", conflicts_with_all = ["config", "output"])]
    genesis: Option<PathBuf>,
    /// A client configuration, to also prove the receipt against the network's current voters.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// With `--config`: write the receipt with the current proof, which a recent checkpoint verifies offline.
    #[arg(long, short, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Trust the voters in this file, from `zinvault checkpoint`, instead of the founders.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Also check that this file is the one that the receipt names.
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    #[command(flatten)]
    keys: KeyArguments,
}

pub async fn verify_receipt(arguments: Arguments, output: Output) -> Result<()> {
    let receipt = match &arguments.config {
        Some(config_path) => verify_online(&arguments, config_path).await?,
        None => verify_offline(&arguments)?,
    };
    let is_plaintext = if let Some(path) = &arguments.file {
        arguments.keys.check_file(path, &receipt.entry().into(), arguments.config.as_deref()).await?
    } else {
        false
    };
    let mut fields = merge_fields(
        receipt.to_summary(),
        json!({"file_checked": arguments.file.is_some(), "file_encrypted": is_plaintext}),
    );
    let mut text = explain_receipt(&receipt, &receipt.to_document(ReceiptForm::Compact), &arguments, is_plaintext);
    if let Some(path) = &arguments.output {
        write_standalone_receipt(path, &receipt)?;
        fields["receipt_path"] = path.to_string_lossy().into();
        text += &format!("\nWrote the receipt with the current proof to {}.", format_path(path));
    }
    output.print_result(&fields, text)
}

fn create_verifier(arguments: &Arguments, network: &Network) -> Result<ReceiptVerifier> {
    Ok(match &arguments.checkpoint {
        Some(path) => ReceiptVerifier::new(read_checkpoint(path, network)?, network.confirmation_depth()),
        None => network.create_verifier(),
    })
}

fn verify_offline(arguments: &Arguments) -> Result<Receipt> {
    let network = Network::read_genesis_file(arguments.genesis.as_ref().context("--genesis is required")?)?;
    read_receipt_file(&arguments.receipt, &create_verifier(arguments, &network)?).map_err(explain_rejection)
}

/// Checks every field of the receipt from the founders, then proves its blocks from a current certificate.
async fn verify_online(arguments: &Arguments, config_path: &Path) -> Result<Receipt> {
    let config = ConfigArguments::new(config_path);
    let verification = config.run_with_client(async |client, _| {
        let verifier = create_verifier(arguments, client.network())?;
        let old_receipt = read_receipt_file(&arguments.receipt, &client.network().create_verifier());
        let receipt = client.refresh_receipt(&old_receipt.map_err(explain_rejection)?).await;
        let receipt = receipt.context("the receipt is not verified against the current voters")?;
        let json = serde_json::to_vec(&receipt.to_document(ReceiptForm::Standalone))?;
        verifier.verify_json(&json).map_err(|error| explain_rejection(error.into()))
    });
    verification.await
}

fn explain_rejection(error: ArchiveError) -> anyhow::Error {
    let summary = match error {
        ArchiveError::Receipt(ReceiptError::Chain(ChainProofError::UntrustedVoters { set_id, trusted_set_id })) => {
            if set_id < trusted_set_id {
                "the receipt cannot be judged offline, because the voters changed between it and the checkpoint; \
                 `zinvault verify RECEIPT --config FILE --output NEW_RECEIPT` fetches the proof that links them"
            } else {
                "the receipt is not verified, because it is signed by voters that the trusted ones do not lead to; \
                 try a newer file from `zinvault checkpoint`, or a genesis file with the current restart_set_hashes"
            }
        }
        _ => "the receipt is not verified",
    };
    anyhow::Error::new(error).context(summary)
}

fn explain_receipt(receipt: &Receipt, document: &ReceiptDocument, arguments: &Arguments, is_plaintext: bool) -> String {
    let ReceiptDocument { file_id, sha256, size, account_id, price, recorded_at, expires_at, .. } = document;
    let ReceiptDocument { network_id, block_height, confirmation_depth, replicas, .. } = document;
    let saved_at = format_timestamp(receipt.shared_proof().seal_time_ms());
    let operators = replicas.iter().map(|replica| replica.operator_id.to_string()).collect::<Vec<_>>().join("\n      ");
    let file_check = match &arguments.file {
        Some(path) if is_plaintext => {
            format!("That file is private, and {} is exactly its plaintext.", format_path(path))
        }
        Some(path) => format!("{} is exactly that file.", format_path(path)),
        None => "No file was compared with the receipt; add --file PATH to do that.".to_owned(),
    };
    let term = if receipt.entry().expires_at_ms > get_current_time_ms() { "runs until" } else { "ENDED on" };
    let trust_root = match (&arguments.checkpoint, &arguments.config) {
        (Some(_), _) => "operators in the checkpoint",
        (None, Some(_)) => "operators in the client's last checkpoint, or else the founders,",
        (None, None) => "founders in the genesis file",
    };
    format!(
        "The receipt is valid. It proves that:\n\
         \n  - A file of {size} bytes with these hashes existed on {recorded_at}, when the ledger recorded it:\
         \n      BLAKE3  {file_id}\
         \n      SHA-256 {sha256}\
         \n  - Account {account_id} paid {price} credits to store it.\
         \n    The paid term {term} {expires_at}.\
         \n  - As of {saved_at} (block {block_height}), these three operators had each recorded a sealed copy:\
         \n      {operators}\
         \n  - That block is final, and {confirmation_depth} more blocks were built on it.\n\
         \n{file_check}\
         \nThe receipt does not show that the copies exist today; `zinvault status FILE_ID` shows their current state.\
         \nThe proof assumes that the {trust_root} are more than two thirds honest, by weight.\
         \nNetwork: {network_id}"
    )
}
