//! What a load test records while it runs.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use zinvault_client::StageDurations;
use zinvault_client::receipt::Receipt;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{FileId, Height, VolumeId};

use super::samples::STAGE_COUNT;
use super::upload::UploadClass;

const MAX_REPORTED_VIOLATIONS: usize = 5;

/// A distribution of times, to four significant digits.
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        const DAY_US: u64 = 86_400_000_000;
        Self(Histogram::new_with_max(DAY_US, 4).expect("the bounds are valid"))
    }
}

impl FromIterator<Duration> for Latencies {
    fn from_iter<I: IntoIterator<Item = Duration>>(values: I) -> Self {
        let mut latencies = Self::default();
        values.into_iter().for_each(|latency| latencies.record(latency));
        latencies
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_mean_s(&self) -> f64 {
        self.0.mean().round() / 1e6
    }

    pub fn get_quantile_s(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e6)
    }
}

/// A file whose receipt was verified. The offsets count from the start of the run.
#[derive(Debug, Clone, Copy)]
pub struct SavedFile {
    pub file_id: FileId,
    pub client_index: usize,
    pub size: usize,
    /// The scheduled send.
    pub send_offset: Duration,
    pub accept_offset: Duration,
    pub receipt_offset: Duration,
    /// `None` if the gateway did not report them.
    pub stage_durations: Option<StageDurations>,
    /// The height of the receipt's block less that of the deal's block.
    pub seal_distance: u64,
    pub volume_id: VolumeId,
    /// The position in the volume at which the file ends.
    pub end_chunk: u64,
}

impl SavedFile {
    pub fn get_latency(&self) -> Duration {
        self.receipt_offset - self.send_offset
    }

    /// Lists the gateway's stages, and then the rest of the latency.
    pub fn list_stage_durations(&self) -> Option<[Duration; STAGE_COUNT]> {
        let durations = self.stage_durations?.to_array();
        let remainder = self.get_latency().saturating_sub(durations.iter().sum());
        Some(std::array::from_fn(|index| durations.get(index).copied().unwrap_or(remainder)))
    }
}

/// A block that receipts name.
#[derive(Debug, Clone, Copy)]
pub struct ReceiptBlock {
    pub hash: Hash,
    /// The timestamp of the earliest block with a deal of those receipts.
    pub first_deal_ms: u64,
}

/// The broken promises of a run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Violations {
    #[serde(rename = "violations")]
    pub count: u64,
    first_violations: Vec<String>,
}

impl Violations {
    pub fn record_violation(&mut self, description: String) {
        self.count += 1;
        if self.first_violations.len() < MAX_REPORTED_VIOLATIONS {
            tracing::error!("{description}");
            self.first_violations.push(description);
        }
    }

    /// Adds the violations of another host.
    pub fn merge_violations(&mut self, other: &Self) {
        self.count += other.count;
        self.first_violations.extend_from_slice(&other.first_violations);
        self.first_violations.truncate(MAX_REPORTED_VIOLATIONS);
    }

    /// Fails if there is any violation.
    pub fn require_none(&self) -> Result<()> {
        match self.first_violations.first() {
            Some(description) => bail!("{} violations, the first: {description}", self.count),
            None => Ok(()),
        }
    }
}

/// The running totals of a load test.
#[derive(Default)]
pub struct Statistics {
    pub upload_count: u64,
    pub receipt_count: u64,
    pub refusal_count: u64,
    /// Those of `refusal_count` that concern the migration.
    pub migration_refusal_count: u64,
    pub abandoned_count: u64,
    pub read_error_count: u64,
    pub violations: Violations,
    pub read_latency: Latencies,
    /// The account of each filing that was still refused after its last retry.
    pub abandoned_client_indices: Vec<usize>,
    pub refusal_latency: Latencies,
    /// From the scheduled send of an upload until the generator has a connection for it.
    pub send_delay: Latencies,
    /// The filings, in the order in which their receipts were verified.
    pub saved_files: Vec<SavedFile>,
    pub migrated_files: Vec<SavedFile>,
    /// Each with the id of its index, and the size of all its files.
    pub bundles: Vec<SavedFile>,
    pub receipt_blocks: BTreeMap<Height, ReceiptBlock>,
}

impl Statistics {
    pub fn record_saved_file(&mut self, file: SavedFile, class: UploadClass) {
        match class {
            UploadClass::Migration => self.migrated_files.push(file),
            UploadClass::Filing => self.saved_files.push(file),
        }
    }

    pub fn record_refusal(&mut self, class: UploadClass) {
        self.refusal_count += 1;
        self.migration_refusal_count += u64::from(class == UploadClass::Migration);
    }

    /// Counts `receipt`, and does [`Self::record_block`].
    pub fn record_receipt(&mut self, receipt: &Receipt) -> Result<()> {
        self.receipt_count += 1;
        self.record_block(receipt)
    }

    /// Fails if an earlier receipt names another block at the same height.
    pub fn record_block(&mut self, receipt: &Receipt) -> Result<()> {
        let (entry, block) = (receipt.entry(), receipt.shared_proof().seal_block());
        let new_block = ReceiptBlock { hash: block.hash, first_deal_ms: entry.recorded_at_ms };
        let known_block = self.receipt_blocks.entry(block.height).or_insert(new_block);
        known_block.first_deal_ms = known_block.first_deal_ms.min(entry.recorded_at_ms);
        ensure!(known_block.hash == block.hash, "receipts name two blocks at height {}", block.height);
        Ok(())
    }
}
