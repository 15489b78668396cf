//! The parts of `zinvault verify` about a bundle's files, and about an organization's signed time of acceptance.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use zinvault_client::bundle::Bundle;
use zinvault_client::receipt::{Acceptance, MAX_RECEIPT_LENGTH, Receipt, SignedAcceptance, verify_acceptance_json};
use zinvault_client::time::format_timestamp;
use zinvault_client::{FileDigest, Network};
use zinvault_ledger::crypto::PublicKey;

use crate::commands::client::report::format_path;
use crate::commands::client::session::ConfigArguments;

/// Reads and verifies a gateway's response with status 202.
pub fn read_acceptance(path: &Path, network: &Network) -> Result<(SignedAcceptance, Option<Bundle>)> {
    let json = std::fs::File::open(path).and_then(|file| zinvault_fs::read_text(file, MAX_RECEIPT_LENGTH));
    let json = json.with_context(|| format!("cannot read {}", format_path(path)))?;
    verify_acceptance_json(json.as_bytes(), network.id()).context("the acceptance is not verified")
}

/// A validly signed acceptance, and what links its key to its account.
pub struct CheckedAcceptance {
    pub signed: SignedAcceptance,
    /// `None` if nothing does, so that anybody may have signed it.
    key_evidence: Option<&'static str>,
}

impl CheckedAcceptance {
    /// Compares the key with the account's id, with `account_key`, and with the ledger if there is a `config_path`.
    pub async fn check_key(
        signed: SignedAcceptance,
        account_key: Option<PublicKey>,
        config_path: Option<&Path>,
    ) -> Result<Self> {
        let (key, account_id) = (signed.key, signed.acceptance.account_id);
        let key_evidence = if let Some(expected) = account_key {
            ensure!(key == expected, "the acceptance is signed by key {key}, but --account-key is {expected}");
            Some("the key that --account-key names")
        } else if signed.has_first_key() {
            Some("the account's first key, from which its id is derived")
        } else if let Some(config_path) = config_path {
            let config = ConfigArguments::new(config_path);
            let account =
                config.run_with_client(async |client, _| Ok(client.get_account_entry(account_id).await?)).await?;
            ensure!(
                account.is_some_and(|account| account.has_used_key(&key)),
                "the acceptance is signed by key {key}, which is none of the last five keys of account {account_id}"
            );
            Some("a key that the ledger has for the account")
        } else {
            None
        };
        Ok(Self { signed, key_evidence })
    }

    /// Fails unless the key is known to be the account's.
    pub fn require_account_key(&self) -> Result<()> {
        ensure!(self.key_evidence.is_some(), "the acceptance is not verified: {}", self.explain_unknown_key());
        Ok(())
    }

    fn explain_unknown_key(&self) -> String {
        format!(
            "it is signed by key {}, which is not the first key of account {}. If the account has rotated its key, pass \
             --config to ask the ledger, or --account-key",
            self.signed.key, self.signed.acceptance.account_id
        )
    }

    pub fn to_summary(&self) -> Value {
        self.signed.to_summary(self.key_evidence.is_some())
    }

    /// Explains the acceptance, beside the time that `receipt` proves.
    pub fn explain_claim(&self, receipt: Option<&Receipt>) -> String {
        let Some(key_evidence) = self.key_evidence else {
            return format!(
                "The receipt also has a time of acceptance, which is NOT verified: {}.",
                self.explain_unknown_key()
            );
        };
        let Acceptance { account_id, accepted_at_ms, .. } = self.signed.acceptance;
        let proof = match receipt {
            Some(receipt) => format!("{}  proven by the network", format_timestamp(receipt.entry().recorded_at_ms)),
            None => "unknown: this is no receipt, and does not show that anything is saved".to_owned(),
        };
        format!(
            "Accepted at: {}  the organization's own claim, by its gateway's clock\n\
             Recorded at: {proof}\n\
             Account {account_id} has signed the first time with {key_evidence}.\n\
             The network does not confirm that time, and whoever has that key can sign any time.",
            format_timestamp(accepted_at_ms)
        )
    }
}

/// Names the file at `index` of `bundle`.
pub fn name_bundle_file(bundle: &Bundle, index: usize) -> String {
    let position = format!("file {} of {}", index + 1, bundle.files.len());
    bundle.get_paths().map_or(position.clone(), |it| format!("{position}, {}", format_path(it.paths[index].as_ref())))
}

/// Describes the file at `index` of `bundle` for `--json`.
pub fn describe_bundle_file(bundle: &Bundle, index: usize) -> Value {
    json!({"index": index, "file_id": bundle.files[index].file_id, "path": bundle.get_paths().map(|it| &it.paths[index])})
}

/// Lists the files of `bundle`, one a line.
pub fn list_bundle_files(bundle: &Bundle) -> String {
    let describe_file = |(index, FileDigest { file_id, size, .. }): (usize, &FileDigest)| {
        format!("\n      {file_id}  {size} bytes, {}", name_bundle_file(bundle, index))
    };
    bundle.files.iter().enumerate().map(describe_file).collect()
}
