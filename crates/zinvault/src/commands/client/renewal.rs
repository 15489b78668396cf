//! `zinvault expiries` and `zinvault renew`.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use serde_json::json;
use tokio::sync::Semaphore;
use zinvault_client::archive::{Archive, ArchiveError, OwnedFile};
use zinvault_client::catalog::{Change, Draft, View};
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_ledger::ids::FileId;

use super::report::{Reporter, describe_path, format_path, merge_fields};
use super::session::{ArchiveArguments, PaymentArguments};
use crate::output::Output;

/// Bounds the temporary files of running renewals. Each counts as at least 1 MiB, and a larger file runs alone.
const MAX_TEMPORARY_MIB: u64 = 4096;
/// Bounds the unpublished catalog records in memory.
const FILES_PER_PUBLICATION: usize = 30_000;

#[derive(clap::Args)]
pub struct ExpiriesArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// List the files whose term ends within this time, such as `90days` or `20years`.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, default_value = "1year")]
    within: Duration,
}

fn compute_end_time(within: Duration) -> u64 {
    get_current_time_ms().saturating_add(within.as_millis().try_into().unwrap_or(u64::MAX))
}

async fn select_files(archive: &Archive, view: &View, end_ms: u64, reporter: &Reporter) -> Result<Vec<OwnedFile>> {
    let report_failure = |file_id, error| reporter.report_failure(json!({"file_id": file_id}), file_id, error);
    Ok(archive.list_expiring_files(view, end_ms, report_failure).await?)
}

pub async fn list_expiries(arguments: ExpiriesArguments, output: Output) -> Result<()> {
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let (view, reporter) = (archive.catalog()?.fetch_view().await?, Reporter::new(output));
        for file in select_files(archive, &view, compute_end_time(arguments.within), &reporter).await? {
            let OwnedFile { file_id, size, is_renewed, .. } = file;
            let (expires_at, path) = (format_timestamp(file.expires_at_ms), file.path.as_deref());
            let fields = json!({"file_id": file_id, "size": size, "expires_at": expires_at, "renew": is_renewed});
            let remark = if is_renewed { "" } else { "  (not renewed)" };
            let text = format!("{expires_at}  {file_id}  {}{remark}", path.map(format_path).unwrap_or_default());
            output.print_result(&merge_fields(fields, path.map(describe_path).unwrap_or_default()), text.trim_end())?;
        }
        view.check_complete()?;
        reporter.check_no_failures()
    });
    operation.await
}

#[derive(clap::Args)]
pub struct RenewArguments {
    /// The files to renew. The new term starts now, not at the end of the old one.
    #[arg(value_name = "FILE_ID", required_unless_present_any = ["within", "stop", "resume"])]
    file_ids: Vec<FileId>,
    /// Renew the files whose term ends within this time, such as `90days`.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    within: Option<Duration>,
    /// Also renew a file whose last renewal has over half of its term left.
    #[arg(long)]
    force: bool,
    /// From now on, `--within` skips this path, the paths below it, or the file with this id.
    #[arg(long, value_name = "PATH_OR_FILE_ID", conflicts_with_all = ["file_ids", "within", "force", "resume"])]
    stop: Vec<PathBuf>,
    /// Undo `--stop` for this path, the paths below it, or the file with this id.
    #[arg(long, value_name = "PATH_OR_FILE_ID", conflicts_with_all = ["file_ids", "within", "force"])]
    resume: Vec<PathBuf>,
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    payment: PaymentArguments,
}

/// One `renew`, or its quote.
struct RenewalRun<'a> {
    archive: &'a Archive,
    arguments: &'a RenewArguments,
    end_ms: u64,
    timeout: Duration,
    reporter: Reporter,
    disk_permits: Semaphore,
    /// The next three fields collect the quote of a dry run.
    draft: Draft,
    due_count: AtomicU64,
    due_price: AtomicU64,
}

pub async fn renew_files(arguments: RenewArguments, output: Output) -> Result<()> {
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let run = RenewalRun {
            archive,
            arguments: &arguments,
            end_ms: compute_end_time(arguments.within.unwrap_or(Duration::MAX)),
            timeout: arguments.payment.get_timeout(&archive.client),
            reporter: Reporter::new(output),
            disk_permits: Semaphore::new(MAX_TEMPORARY_MIB as usize),
            draft: Draft::default(),
            due_count: AtomicU64::new(0),
            due_price: AtomicU64::new(0),
        };
        let view = archive.catalog()?.fetch_view().await?;
        match (&arguments.stop[..], &arguments.resume[..]) {
            ([], []) => run.renew_selected_files(&view).await?,
            (paths, []) => run.set_rules(&view, paths, false, output).await?,
            (_, paths) => run.set_rules(&view, paths, true, output).await?,
        }
        if arguments.payment.dry_run {
            let catalog_price = archive.catalog()?.quote_draft(run.draft).await?;
            let (file_count, price) = (run.due_count.into_inner(), run.due_price.into_inner() + catalog_price);
            let fields = json!({"file_count": file_count, "price": price, "manifest_price": catalog_price});
            let text =
                format!("renewing {file_count} files costs {price} credits, {catalog_price} of them for the catalog");
            output.print_result(&fields, text)?;
        }
        view.check_complete()?;
        run.reporter.check_no_failures()
    });
    operation.await
}

impl RenewalRun<'_> {
    async fn set_rules(&self, view: &View, paths: &[PathBuf], is_renewed: bool, output: Output) -> Result<()> {
        let mut change = Change::default();
        for path in paths {
            self.archive.add_renewal_rule(view, &mut change, path.as_os_str().as_bytes(), is_renewed).await?;
        }
        self.publish_change(change).await?;
        for path in paths.iter().filter(|_| !self.arguments.payment.dry_run) {
            let text = format!("{} {} be renewed", format_path(path), if is_renewed { "will" } else { "will not" });
            output.print_result(&merge_fields(describe_path(path), json!({"renew": is_renewed})), text)?;
        }
        Ok(())
    }

    async fn publish_change(&self, change: Change) -> Result<()> {
        if self.arguments.payment.dry_run {
            self.draft.add_change(change);
            return Ok(());
        }
        self.archive.catalog()?.apply_change(change).await?;
        Ok(self.archive.publish_catalog(self.timeout).await?)
    }

    async fn renew_selected_files(&self, view: &View) -> Result<()> {
        let file_ids: Vec<_> = match &self.arguments.file_ids[..] {
            [] => select_files(self.archive, view, self.end_ms, &self.reporter)
                .await?
                .into_iter()
                .filter_map(|file| file.is_renewed.then_some(file.file_id))
                .collect(),
            file_ids => BTreeSet::from_iter(file_ids).into_iter().copied().collect(),
        };
        if !self.arguments.payment.dry_run {
            self.archive.check_directories()?;
        }
        for file_ids in file_ids.chunks(FILES_PER_PUBLICATION) {
            let previous_due_count = self.due_count.load(Ordering::Relaxed);
            let renew_file = async |&file_id: &FileId| {
                if let Err(error) = self.renew_file(file_id).await {
                    self.reporter.report_failure(json!({"file_id": file_id}), file_id, error);
                }
            };
            futures::stream::iter(file_ids).for_each_concurrent(MAX_TEMPORARY_MIB as usize, renew_file).await;
            if self.due_count.load(Ordering::Relaxed) > previous_due_count {
                self.publish_change(view.copy_settings().await).await?;
            }
        }
        self.publish_change(Change::default()).await
    }

    async fn renew_file(&self, file_id: FileId) -> Result<(), ArchiveError> {
        let mut renewal = self.archive.plan_renewal(file_id).await?;
        let last_deal = *renewal.last_deal();
        renewal.is_due = (renewal.is_due || self.arguments.force) && last_deal.expires_at_ms <= self.end_ms;
        if renewal.is_due {
            self.due_count.fetch_add(1, Ordering::Relaxed);
            self.due_price.fetch_add(self.archive.client.network().compute_price(last_deal.size), Ordering::Relaxed);
        }
        if self.arguments.payment.dry_run {
            self.draft.add_change(self.archive.predict_renewal(&renewal).await?);
            return Ok(());
        }
        let _permit =
            self.disk_permits.acquire_many(last_deal.size.div_ceil(1 << 20).min(MAX_TEMPORARY_MIB) as u32).await;
        let stored = self.archive.renew_file(&renewal, self.timeout).await?;
        let expires_at = format_timestamp(stored.receipt.entry().expires_at_ms);
        let text = match renewal.is_due {
            true => format!("renewed until {expires_at}"),
            false => format!("already paid until {expires_at}; nothing was charged"),
        };
        self.reporter.report_receipt(json!({"renewed": renewal.is_due}), text, &stored);
        Ok(())
    }
}
