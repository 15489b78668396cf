//! What a load test records, and the report that it makes of that.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use serde::Serialize;
use zinvault_client::receipt::Receipt;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{FileId, Height, OperatorId, REPLICA_COUNT, VolumeId};

use super::failure::RepairReport;
use super::resources::Usage;
use super::upload::UploadClass;
use super::workload::PlannedUpload;

const MAX_REPORTED_VIOLATIONS: usize = 5;

/// A distribution of times, to four significant digits.
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        const DAY_US: u64 = 86_400_000_000;
        Self(Histogram::new_with_max(DAY_US, 4).expect("the bounds are valid"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    fn get_quantile_s(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e6)
    }
}

/// A file whose receipt was verified.
#[derive(Debug, Clone, Copy)]
pub struct SavedFile {
    pub upload: PlannedUpload,
    pub file_id: FileId,
    /// The time of the receipt, from the start of the run.
    pub receipt_offset: Duration,
}

/// The running totals of a load test.
#[derive(Default)]
pub struct Statistics {
    pub upload_count: u64,
    pub refusal_count: u64,
    pub abandoned_count: u64,
    pub read_error_count: u64,
    pub violation_count: u64,
    pub read_latency: Latencies,
    pub refusal_latency: Latencies,
    /// The filings, in the order of their receipts.
    pub saved_files: Vec<SavedFile>,
    /// The latest saved file of each volume, with the holders that its receipt names.
    pub volume_samples: BTreeMap<VolumeId, (FileId, [OperatorId; REPLICA_COUNT])>,
    /// The blocks that receipts name.
    pub receipt_blocks: BTreeMap<Height, Hash>,
    filing_latency: Latencies,
    batch_latency: Latencies,
    first_violations: Vec<String>,
}

/// The result of a load test. Upload and read times run from the scheduled send.
#[derive(Serialize)]
pub struct Report {
    uploads: u64,
    pub receipts: u64,
    receipts_per_minute: u64,
    receipt_p50_s: Option<f64>,
    receipt_p99_s: Option<f64>,
    receipt_max_s: Option<f64>,
    batch_receipt_max_s: Option<f64>,
    /// Refused requests, retries included.
    refused: u64,
    refusal_p99_s: Option<f64>,
    /// Uploads that were still refused after the last retry.
    abandoned: u64,
    reads: u64,
    /// Reads that failed explicitly.
    read_errors: u64,
    read_p50_s: Option<f64>,
    read_p99_s: Option<f64>,
    block_interval_mean_s: f64,
    block_interval_p99_s: Option<f64>,
    #[serde(flatten)]
    usage: Usage,
    #[serde(flatten)]
    repair: Option<RepairReport>,
    pub violations: u64,
    pub first_violations: Vec<String>,
}

impl Statistics {
    pub fn record_violation(&mut self, description: String) {
        self.violation_count += 1;
        if self.first_violations.len() < MAX_REPORTED_VIOLATIONS {
            tracing::error!("{description}");
            self.first_violations.push(description);
        }
    }

    /// Fails if an earlier receipt names another block at the same height.
    pub fn record_receipt(&mut self, file: SavedFile, class: UploadClass, receipt: &Receipt) -> Result<()> {
        let latency = file.receipt_offset - file.upload.offset;
        match class {
            UploadClass::Batch => self.batch_latency.record(latency),
            UploadClass::Filing => {
                self.filing_latency.record(latency);
                self.saved_files.push(file);
            }
        }
        let saved = receipt.saved();
        self.volume_samples.insert(saved.volume_id, (file.file_id, saved.seals.map(|seal| seal.operator_id)));
        let block = receipt.shared_proof().seal_block();
        let known_hash = *self.receipt_blocks.entry(block.height).or_insert(block.hash);
        ensure!(known_hash == block.hash, "receipts name two blocks at height {}", block.height);
        Ok(())
    }

    /// The rate at which receipts came. It is below the offered rate if they took longer than the sending did.
    /// The first and last percent are left out of that span, since the latency figures cover stragglers.
    fn compute_receipts_per_minute(&self, send_duration: Duration) -> u64 {
        let count = self.saved_files.len();
        let get_offset_s =
            |index| self.saved_files.get(index).map_or(0.0, |file: &SavedFile| file.receipt_offset.as_secs_f64());
        let span_s = (get_offset_s(count * 99 / 100) - get_offset_s(count / 100)) / 0.98;
        (count as f64 * 60.0 / span_s.max(send_duration.as_secs_f64())) as u64
    }

    pub fn build_report(
        &self,
        send_duration: Duration,
        block_intervals: &Latencies,
        usage: Usage,
        repair: Option<RepairReport>,
    ) -> Report {
        Report {
            uploads: self.upload_count,
            receipts: self.filing_latency.0.len() + self.batch_latency.0.len(),
            receipts_per_minute: self.compute_receipts_per_minute(send_duration),
            receipt_p50_s: self.filing_latency.get_quantile_s(0.5),
            receipt_p99_s: self.filing_latency.get_quantile_s(0.99),
            receipt_max_s: self.filing_latency.get_quantile_s(1.0),
            batch_receipt_max_s: self.batch_latency.get_quantile_s(1.0),
            refused: self.refusal_count,
            refusal_p99_s: self.refusal_latency.get_quantile_s(0.99),
            abandoned: self.abandoned_count,
            reads: self.read_latency.0.len(),
            read_errors: self.read_error_count,
            read_p50_s: self.read_latency.get_quantile_s(0.5),
            read_p99_s: self.read_latency.get_quantile_s(0.99),
            block_interval_mean_s: block_intervals.0.mean().round() / 1e6,
            block_interval_p99_s: block_intervals.get_quantile_s(0.99),
            usage,
            repair,
            violations: self.violation_count,
            first_violations: self.first_violations.clone(),
        }
    }
}
