//! A file of the promises that gateways made during a load test, and its check after a crash of the whole network.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zinvault_ledger::Hash;

use super::read::try_read_file;
use super::statistics::Violations;
use super::upload::{AcceptedUpload, UploadClass, fetch_verified_receipt};
use super::{Run, chain};

/// Below the downloads of 1 MiB that one gateway admits.
const MAX_CONCURRENT_READS: usize = 200;

/// One line of the file. An upload has one when it is accepted, and another with the block of its receipt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    #[serde(flatten)]
    pub upload: AcceptedUpload,
    pub block_hash: Option<Hash>,
}

impl Entry {
    /// Uses one unbuffered write, since the generator may be killed with the network.
    pub fn append_to(&self, mut file: &File) -> Result<()> {
        file.write_all((serde_json::to_string(self)? + "\n").as_bytes()).context("cannot write the --record file")
    }
}

/// The result of `--check-record`.
#[derive(Serialize)]
pub struct CheckReport {
    /// Uploads that had a receipt in the recorded run.
    earlier_receipts: usize,
    /// Uploads that were accepted, but had no receipt yet.
    pending_uploads: usize,
    #[serde(flatten)]
    agreement: chain::Agreement,
    #[serde(flatten)]
    pub violations: Violations,
}

/// Checks that every upload in the file at `path` is saved and readable, and that no receipt has changed its block.
pub async fn check_record(run: &Arc<Run>, path: &Path) -> Result<CheckReport> {
    let entries = read_entries(run, path).with_context(|| format!("cannot read record file {}", path.display()))?;
    // A gateway refuses the downloads that exceed its buffers.
    run.read_permits.forget_permits(run.read_permits.available_permits().saturating_sub(MAX_CONCURRENT_READS));
    for &entry in &entries {
        let shared_run = run.clone();
        run.uploads.spawn(async move {
            check_entry(&shared_run, entry).await.unwrap_or_else(|error| shared_run.record_violation(error));
        });
    }
    run.uploads.close();
    run.uploads.wait().await;
    let first_height = run.statistics.lock().receipt_blocks.keys().next().copied().unwrap_or_default();
    let agreement = chain::check_chain(run, first_height).await?.agreement;
    let earlier_receipts = entries.iter().filter(|entry| entry.block_hash.is_some()).count();
    let violations = run.statistics.lock().violations.clone();
    Ok(CheckReport { earlier_receipts, pending_uploads: entries.len() - earlier_receipts, agreement, violations })
}

/// Returns the last entry of each upload. A last line without its newline is an interrupted write.
fn read_entries(run: &Run, path: &Path) -> Result<Vec<Entry>> {
    let mut entries = BTreeMap::new();
    for line in std::fs::read_to_string(path)?.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        let entry: Entry = serde_json::from_str(line)?;
        let AcceptedUpload { file_id, gateway_index, client_index, .. } = entry.upload;
        ensure!(
            gateway_index < run.cluster.gateways.len() && client_index < run.cluster.clients.len(),
            "the cluster lacks gateway {gateway_index} or client {client_index}"
        );
        entries.insert(file_id, entry);
    }
    ensure!(!entries.is_empty(), "it lists no upload");
    Ok(entries.into_values().collect())
}

async fn check_entry(run: &Arc<Run>, entry: Entry) -> Result<()> {
    let (file_id, deadline) = (entry.upload.file_id, run.start_time + run.timeout());
    let (receipt, ..) = fetch_verified_receipt(run, entry.upload, UploadClass::Filing, deadline).await?;
    let found = receipt.shared_proof().seal_block().hash;
    let expected = entry.block_hash.unwrap_or(found);
    ensure!(found == expected, "the receipt of file {file_id} names block {found}, but named {expected} before");
    run.statistics.lock().record_receipt(&receipt)?;
    drop(receipt);
    ensure!(try_read_file(run, file_id, false).await?, "saved file {file_id} is not readable");
    Ok(())
}
