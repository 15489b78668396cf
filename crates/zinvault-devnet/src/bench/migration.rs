//! One account's migration beside the filings: named files at a rate, or large scans.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::phases::Schedule;
use super::samples::{HostSamples, UploadSample};
use super::time_table::{StageRow, compute_saved_rates, list_stage_rows, list_uploads};
use super::upload::UploadClass;
use super::workload::{PlannedUpload, plan_uploads};
use super::{Run, start_uploads};

/// The options of a migration.
#[derive(clap::Args)]
pub struct MigrationArguments {
    /// Named files a minute that one account sends through one gateway, reported apart, such as 0:15,40000:300.
    #[arg(long, value_name = "RATE:SECONDS,...")]
    migration_phases: Option<Schedule>,
    /// The mean of their log-normal sizes, in bytes.
    #[arg(long, default_value_t = 280_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    migration_mean_size: u64,
    /// Large files that the same account sends, spread over the run and reported with the migration.
    #[arg(long, default_value_t = 0)]
    batch_files: u32,
    /// The size of each of those files, in bytes.
    #[arg(long, default_value_t = 72_000_000)]
    batch_file_size: usize,
    /// The index of that account, which also keeps its filings. By default it is the last one, which then has none.
    #[arg(long, value_name = "INDEX")]
    migration_client: Option<usize>,
}

impl MigrationArguments {
    /// Counts the first accounts, among `client_count`, that send filings.
    pub fn count_filing_clients(&self, client_count: usize) -> usize {
        let has_files = self.migration_phases.is_some() || self.batch_files > 0;
        (client_count - usize::from(has_files && self.migration_client.is_none())).max(1)
    }
}

pub(super) async fn send_migration(run: &Arc<Run>) -> Result<()> {
    let (arguments, client_count) = (&run.arguments.migration, run.cluster.clients.len());
    let client_index = arguments.migration_client.unwrap_or(client_count - 1);
    ensure!(client_index < client_count, "--migration-client is {client_index}, expected less than {client_count}");
    let (schedule, duration) = (arguments.migration_phases.clone().unwrap_or_default(), run.schedule.get_duration());
    ensure!(
        schedule.get_duration() <= duration,
        "--migration-phases lasts {:?}, expected at most the {duration:?} of the filings",
        schedule.get_duration()
    );
    let files = plan_uploads(schedule.plan_arrivals(1.0)?, arguments.migration_mean_size, 1, 1)?;
    let scans = (0..arguments.batch_files).map(|index| PlannedUpload {
        offset: duration * index / arguments.batch_files,
        client_index,
        gateway_index: 0,
        size: arguments.batch_file_size,
        content_seed: rand::random(),
    });
    tokio::join!(
        start_uploads(run, files.map(|file| PlannedUpload { client_index, ..file }), UploadClass::Migration),
        start_uploads(run, scans, UploadClass::Migration),
    );
    Ok(())
}

/// Builds the catalog path of `upload`. Each second of a run has a directory of its own.
pub fn build_name(start_timestamp_ms: u64, upload: &PlannedUpload) -> String {
    let file_name = &blake3::hash(&upload.content_seed).to_hex()[..16];
    format!("migration/{start_timestamp_ms}/{:05}/{file_name}.tiff", upload.offset.as_secs())
}

/// The figures of the migration's files in one period.
#[derive(Serialize)]
pub struct MigrationReport {
    /// Those that were scheduled in the period and have a verified receipt.
    pub receipts: usize,
    /// Of the whole run.
    pub refused: u64,
    /// The receipts that arrived in the period. They fall short of the offered rate if a backlog grows.
    pub saved_per_minute: f64,
    pub saved_mb_s: f64,
    /// The bytes of the whole migration, over the time from its first send to its last receipt.
    pub overall_mb_s: f64,
    pub stages: Vec<StageRow>,
}

impl MigrationReport {
    /// Returns `None` if no file of a migration has a receipt.
    pub fn new(hosts: &[HostSamples], period_ms: &Range<u64>) -> Option<Self> {
        let all_files = || hosts.iter().flat_map(|host| &host.migrated_files);
        let start_ms = all_files().map(|file| file.send_ms).min()?;
        let duration = Duration::from_millis(all_files().map(UploadSample::get_receipt_ms).max()? - start_ms);
        let byte_count: usize = all_files().map(|file| file.size).sum();
        let files = list_uploads(all_files(), period_ms);
        let (saved_per_minute, saved_mb_s) = compute_saved_rates(all_files(), period_ms);
        Some(Self {
            receipts: files.len(),
            refused: hosts.iter().map(|host| host.migration_refusal_count).sum(),
            saved_per_minute,
            saved_mb_s,
            overall_mb_s: super::node_report::round_figure(byte_count as f64 / 1e6 / duration.as_secs_f64()),
            stages: list_stage_rows(&files),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_backlog_lowers_the_saved_rate() {
        // Ten files of 1 MB are sent each second, and five are saved.
        let files = (0..600).map(|index| UploadSample {
            send_ms: index * 100,
            wait_ms: index * 100 + 100,
            size: 1_000_000,
            ..UploadSample::default()
        });
        let hosts = [HostSamples { migrated_files: files.collect(), ..HostSamples::default() }];
        let report = MigrationReport::new(&hosts, &(20_000..60_000)).unwrap();
        assert_eq!((report.receipts, report.saved_per_minute, report.saved_mb_s), (400, 300.0, 5.0));
        assert!(MigrationReport::new(&[HostSamples::default()], &(0..1)).is_none());
    }
}
