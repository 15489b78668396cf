//! `zinvault verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use zinvault_client::archive::{ArchiveError, read_receipt_file};
use zinvault_client::receipt::{
    Receipt, ReceiptDocument, ReceiptError, ReceiptForm, ReceiptVerifier, format_timestamp, get_current_time_ms,
};
use zinvault_client::{FileDigest, Network, read_checkpoint};
use zinvault_ledger::light::ChainProofError;

use super::report::{format_path, merge_fields};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A receipt that `put` saved or that a gateway sent.
    receipt: PathBuf,
    /// The network's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Trust the voters in this file, from `zinvault checkpoint`, instead of the founders.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Also check that this file is the one that the receipt names.
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
}

pub fn verify_receipt(arguments: Arguments, output: Output) -> Result<()> {
    let network = Network::read_genesis_file(&arguments.genesis)?;
    let verifier = match &arguments.checkpoint {
        Some(path) => ReceiptVerifier::new(read_checkpoint(path, &network)?, network.confirmation_depth()),
        None => network.create_verifier(),
    };
    let receipt = read_receipt_file(&arguments.receipt, &verifier).map_err(explain_rejection)?;
    if let Some(path) = &arguments.file {
        check_file(path, &receipt)?;
    }
    let document = receipt.to_document(ReceiptForm::Compact);
    let fields = merge_fields(receipt.to_summary(), json!({"file_checked": arguments.file.is_some()}));
    output.print_result(&fields, explain_receipt(&receipt, &document, &arguments))
}

fn explain_rejection(error: ArchiveError) -> anyhow::Error {
    let summary = match error {
        ArchiveError::Receipt(ReceiptError::Chain(ChainProofError::UntrustedVoters { .. })) => {
            "the trusted voters did not sign this receipt; if it is older than they are, \
             `zinvault export-receipt FILE_ID` fetches it with a current proof"
        }
        _ => "the receipt is not verified",
    };
    anyhow::Error::new(error).context(summary)
}

fn check_file(path: &Path, receipt: &Receipt) -> Result<()> {
    let found = FileDigest::from_file(path).with_context(|| format!("cannot read {}", format_path(path)))?;
    let expected = FileDigest::from(receipt.entry());
    ensure!(found == expected, "{} does not match the receipt: it has {found}, expected {expected}", format_path(path));
    Ok(())
}

fn explain_receipt(receipt: &Receipt, document: &ReceiptDocument, arguments: &Arguments) -> String {
    let ReceiptDocument { file_id, sha256, size, account_id, price, recorded_at, expires_at, .. } = document;
    let ReceiptDocument { network_id, block_height, confirmation_depth, replicas, .. } = document;
    let saved_at = format_timestamp(receipt.shared_proof().seal_time_ms());
    let operators = replicas.iter().map(|replica| replica.operator_id.to_string()).collect::<Vec<_>>().join("\n      ");
    let file_check = match &arguments.file {
        Some(path) => format!("{} is exactly that file.", format_path(path)),
        None => "No file was compared with the receipt; add --file PATH to do that.".to_owned(),
    };
    let term = if receipt.entry().expires_at_ms > get_current_time_ms() { "runs until" } else { "ENDED on" };
    let trust_root =
        if arguments.checkpoint.is_some() { "operators in the checkpoint" } else { "founders in the genesis file" };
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
