//! `zinvault verify`.

mod claims;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use zinvault_archive::{ArchiveError, read_receipt_file, write_standalone_receipt};
use zinvault_client::bundle::Bundle;
use zinvault_client::config::ClientConfig;
use zinvault_client::receipt::{
    Acceptance, Receipt, ReceiptDocument, ReceiptError, ReceiptForm, ReceiptVerifier, SignedAcceptance,
};
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::{FileDigest, Network, read_checkpoint};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::light::ChainProofError;

use self::claims::{CheckedAcceptance, describe_bundle_file, list_bundle_files, name_bundle_file, read_acceptance};
use super::file_key::KeyArguments;
use super::report::{format_path, merge_fields};
use super::session::ConfigArguments;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A receipt that `put` saved or that a gateway sent.
    #[arg(required_unless_present = "acceptance")]
    receipt: Option<PathBuf>,
    /// A gateway's response with status 202, whose signed time is checked and shown beside the receipt's.
    #[arg(long, value_name = "FILE")]
    acceptance: Option<PathBuf>,
    /// The public key that must have signed the acceptance. Offline, it is needed once the account has rotated its key.
    #[arg(long, value_name = "HEX")]
    account_key: Option<PublicKey>,
    /// The network's genesis file, to verify offline.
    #[arg(long, value_name = "FILE", required_unless_present = "config", conflicts_with_all = ["config", "output"])]
    genesis: Option<PathBuf>,
    /// A client configuration, to also prove the receipt against the network's current voters.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// With `--config`: write the receipt with the current proof, which a recent checkpoint verifies offline.
    #[arg(long, short, value_name = "PATH", requires = "receipt")]
    output: Option<PathBuf>,
    /// Trust the voters in this file, from `zinvault checkpoint`, instead of the founders.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Also check that this file is the one that the receipt names, or one of its bundle.
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    #[command(flatten)]
    keys: KeyArguments,
}

impl Arguments {
    fn read_network(&self) -> Result<Network> {
        let genesis_path = match &self.config {
            Some(config_path) => ClientConfig::read_file(config_path)?.genesis,
            None => self.genesis.clone().context("--genesis is required")?,
        };
        Ok(Network::read_genesis_file(&genesis_path)?)
    }

    /// Checks the key of `signed`. That of `--acceptance` must be the account's.
    async fn check_acceptance(&self, signed: SignedAcceptance) -> Result<CheckedAcceptance> {
        let acceptance = CheckedAcceptance::check_key(signed, self.account_key, self.config.as_deref()).await?;
        self.acceptance.iter().try_for_each(|_| acceptance.require_account_key())?;
        Ok(acceptance)
    }

    /// Checks `--file` against the file with `digest`, or against its `bundle`. Returns the fields and the text of the result.
    async fn check_file(&self, digest: FileDigest, bundle: Option<&Bundle>) -> Result<(Value, String)> {
        let Some(path) = &self.file else {
            let text = "No file was compared; add --file PATH to do that.";
            return Ok((json!({"file_checked": false, "file_encrypted": false}), text.to_owned()));
        };
        let candidates = bundle.map_or(std::slice::from_ref(&digest), |bundle| &bundle.files);
        let (index, is_plaintext) = self.keys.check_file(path, candidates, self.config.as_deref()).await?;
        let (path, mut fields) = (format_path(path), json!({"file_checked": true, "file_encrypted": is_plaintext}));
        let name = bundle.map(|bundle| name_bundle_file(bundle, index));
        bundle.iter().for_each(|bundle| fields["bundle_file"] = describe_bundle_file(bundle, index));
        let text = match (name, is_plaintext) {
            (None, false) => format!("{path} is exactly that file."),
            (None, true) => format!("That file is private, and {path} is exactly its plaintext."),
            (Some(name), false) => format!("{path} is exactly the bundle's {name}."),
            (Some(name), true) => format!("{path} is exactly the plaintext of the bundle's private {name}."),
        };
        Ok((fields, text))
    }
}

/// Verifies `--acceptance` without a receipt.
async fn verify_acceptance(arguments: &Arguments, path: &Path, output: Output) -> Result<()> {
    let (signed, bundle) = read_acceptance(path, &arguments.read_network()?)?;
    let (acceptance, Acceptance { account_id, digest, .. }) =
        (arguments.check_acceptance(signed).await?, signed.acceptance);
    let (fields, file_check) = arguments.check_file(digest, bundle.as_ref()).await?;
    let FileDigest { file_id, sha256, size } = digest;
    let subject = json!({"file_id": file_id, "sha256": sha256, "size": size, "account_id": account_id});
    let mut fields = merge_fields(subject, fields);
    fields["acceptance"] = acceptance.to_summary();
    let subject = match &bundle {
        Some(bundle) => format!("bundle {file_id}, which has these files:{}", list_bundle_files(bundle)),
        None => format!("a file with {digest}."),
    };
    let claim = acceptance.explain_claim(None);
    output.print_result(
        &fields,
        format_args!("The acceptance is validly signed. It is for {subject}\n\n{claim}\n\n{file_check}"),
    )
}

pub async fn verify_receipt(arguments: Arguments, output: Output) -> Result<()> {
    let Some(receipt_path) = &arguments.receipt else {
        return verify_acceptance(&arguments, arguments.acceptance.as_ref().context("RECEIPT is required")?, output)
            .await;
    };
    let result = match &arguments.config {
        Some(config_path) => verify_online(&arguments, receipt_path, config_path).await,
        None => verify_offline(&arguments, receipt_path),
    };
    let mut receipt = result.map_err(|error| explain_pending_upload(&arguments, receipt_path, error))?;
    if let Some(path) = &arguments.acceptance {
        receipt = receipt.with_acceptance(Some(read_acceptance(path, &arguments.read_network()?)?.0))?;
    }
    let bundle = receipt.get_bundle().map(|saved| &saved.bundle);
    let (fields, mut findings) = arguments.check_file(receipt.entry().into(), bundle).await?;
    let mut fields = merge_fields(receipt.to_summary(), fields);
    if let Some(signed) = receipt.get_acceptance() {
        let acceptance = arguments.check_acceptance(signed).await?;
        fields["acceptance"] = acceptance.to_summary();
        findings = format!("{}\n\n{findings}", acceptance.explain_claim(Some(&receipt)));
    }
    let mut text = explain_receipt(&receipt, &findings, &arguments);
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

fn verify_offline(arguments: &Arguments, receipt_path: &Path) -> Result<Receipt> {
    read_receipt_file(receipt_path, &create_verifier(arguments, &arguments.read_network()?)?).map_err(explain_rejection)
}

/// Checks every field of the receipt from the founders, then proves its blocks from a current certificate.
async fn verify_online(arguments: &Arguments, receipt_path: &Path, config_path: &Path) -> Result<Receipt> {
    let config = ConfigArguments::new(config_path);
    let verification = config.run_with_client(async |client, _| {
        let verifier = create_verifier(arguments, client.network())?;
        let old_receipt = read_receipt_file(receipt_path, &client.network().create_verifier());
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

/// Says so if the rejected file is a gateway's response with status 202.
fn explain_pending_upload(arguments: &Arguments, path: &Path, error: anyhow::Error) -> anyhow::Error {
    let is_malformed = matches!(error.downcast_ref(), Some(ArchiveError::Receipt(ReceiptError::Json(_))));
    match is_malformed && arguments.read_network().is_ok_and(|network| read_acceptance(path, &network).is_ok()) {
        true => error.context("this is no receipt, but the acceptance of a pending upload; pass it as --acceptance"),
        false => error,
    }
}

fn explain_receipt(receipt: &Receipt, findings: &str, arguments: &Arguments) -> String {
    let document = receipt.to_plain().to_document(ReceiptForm::Compact);
    let ReceiptDocument { file_id, sha256, size, account_id, recorded_at, .. } = &document;
    let ReceiptDocument { network_id, block_height, confirmation_depth, replicas, .. } = &document;
    let saved_at = format_timestamp(receipt.compute_saved_at_ms());
    let operators = replicas.iter().map(|replica| replica.operator_id.to_string()).collect::<Vec<_>>().join("\n      ");
    let (mut price, expires_at_ms) = (receipt.entry().price, receipt.compute_expires_at_ms());
    let (content, copies) = match receipt.get_bundle() {
        None => (
            format!(
                "A file of {size} bytes with these hashes existed on {recorded_at}, when the ledger recorded it:\
                 \n      BLAKE3  {file_id}\
                 \n      SHA-256 {sha256}"
            ),
            format!(
                "As of {saved_at} (block {block_height}), these three operators had each recorded a sealed copy:\
                 \n      {operators}\
                 \n  - That block is final, and {confirmation_depth} more blocks were built on it."
            ),
        ),
        Some(saved) => {
            price = saved.compute_price(receipt.entry());
            (
                format!(
                    "On {recorded_at}, the ledger recorded bundle {file_id}, which consists of the files with these \
                     BLAKE3 hashes:{}",
                    list_bundle_files(&saved.bundle)
                ),
                format!(
                    "As of {saved_at}, three operators had recorded a sealed copy of each file.\
                     \n  - Those blocks are final, and {confirmation_depth} more blocks were built on each."
                ),
            )
        }
    };
    let expires_at = format_timestamp(expires_at_ms);
    let term = if expires_at_ms > get_current_time_ms() { "runs until" } else { "ENDED on" };
    let trust_root = match (&arguments.checkpoint, &arguments.config) {
        (Some(_), _) => "operators in the checkpoint",
        (None, Some(_)) => "operators in the client's last checkpoint, or else the founders,",
        (None, None) => "founders in the genesis file",
    };
    format!(
        "The receipt is valid. It proves that:\n\
         \n  - {content}\
         \n  - Account {account_id} paid {price} credits to store it.\
         \n    The paid term {term} {expires_at}.\
         \n  - {copies}\n\
         \n{findings}\
         \nThe receipt does not show that the copies exist today; `zinvault status FILE_ID` shows their current state.\
         \nThe proof assumes that the {trust_root} are more than two thirds honest, by weight.\
         \nNetwork: {network_id}"
    )
}
