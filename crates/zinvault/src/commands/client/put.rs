//! `zinvault put`.

use std::collections::HashSet;
use std::fmt::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{DecimalBytes, HumanDuration, ProgressBar, ProgressStyle};
use serde_json::json;
use zinvault_archive::{
    Archive, ArchivePath, FileReport, Privacy, PutCounts, PutOptions, PutProgress, Quote, StoredFile, ValidatedFiles,
    validate_bag,
};

use super::report::{Reporter, describe_path, format_path, merge_fields, print_message};
use super::session::{ArchiveArguments, PaymentArguments};
use crate::output::Output;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// Files and directories. Nothing stored can be deleted, and it is public unless it is encrypted.
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    payment: PaymentArguments,
    /// List the one given path under this path in the catalog, instead of under its last component.
    /// With --bundle and several paths, it is their directory.
    #[arg(long = "as", value_name = "PATH")]
    root_name: Option<PathBuf>,
    /// List the files as `unnamed/FILE_ID` in the catalog, without their names.
    #[arg(long, conflicts_with = "root_name")]
    no_manifest: bool,
    /// Store all files or none, with one filing time and one receipt. A bundle has at most 256 files.
    #[arg(long, conflicts_with = "no_manifest")]
    bundle: bool,
    /// Each PATH is a BagIt bag. Nothing is stored unless all are complete and match their manifests.
    #[arg(long)]
    bagit: bool,
    /// Store the files as private ones, which only the account's key and their exported keys decrypt.
    #[arg(long)]
    encrypt: bool,
    /// Store files in public although their catalog tree has private ones, or their local path was encrypted before.
    #[arg(long, conflicts_with = "encrypt")]
    allow_public: bool,
}

pub async fn put_files(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { paths, archive, payment, root_name, no_manifest, bundle, bagit, encrypt, allow_public } = arguments;
    ensure!(
        root_name.is_none() || bundle || paths.len() == 1,
        "--as needs exactly one PATH, but {} were given",
        paths.len()
    );
    if let Some(name) = root_name.as_ref().filter(|name| name.as_os_str().as_bytes().ends_with(b"/")) {
        ensure!(
            paths.len() > 1 || !paths[0].is_file(),
            "--as needs the whole path of a file, but {name:?} ends in a slash"
        );
    }
    let root_name = root_name.map(|name| ArchivePath::new(name.components().as_path().as_os_str().as_bytes().into()));
    let root_name = root_name.transpose().context("invalid value of --as")?;
    let mut validated_files = ValidatedFiles::new();
    for path in paths.iter().filter(|_| bagit) {
        validated_files.append(&mut validate_bag(path).await?);
    }
    archive
        .run_with_archive(async |archive, config| {
            let defaults = PutOptions::from_config(config, archive.client.network());
            let options = PutOptions {
                store_manifest: !no_manifest,
                root_name,
                timeout: payment.get_timeout(&archive.client),
                validated_files: validated_files.into(),
                privacy: Privacy { encrypts_all: encrypt, allows_public: allow_public, ..defaults.privacy },
                ..defaults
            };
            match (bundle, payment.dry_run) {
                (false, false) => store_paths(archive, &paths, &options, output).await,
                (false, true) => {
                    let reporter = Reporter::new(output);
                    let quote = archive.quote_paths(&paths, &options, |report| reporter.report_file(report)).await?;
                    print_quote(archive, quote, output).await.and_then(|()| reporter.check_no_failures())
                }
                (true, false) => store_bundle(archive, &paths, &options, output).await,
                (true, true) => {
                    let quote = archive.quote_bundle(archive.prepare_bundle(&paths, &options).await?).await?;
                    print_quote(archive, quote, output).await
                }
            }
        })
        .await
}

async fn print_quote(archive: &Archive, quote: Quote, output: Output) -> Result<()> {
    let balance = archive.client.get_account(archive.account.id).await?.balance;
    let Quote { file_count, new_file_count, new_byte_count, manifest_price, price, .. } = quote;
    let text = format!(
        "{new_file_count} of {file_count} files are new ({new_byte_count} bytes).\n\
         Price: {price} credits, of which {manifest_price} for the catalog. Balance: {balance} credits."
    );
    output.print_result(&merge_fields(json!(quote), json!({"balance": balance})), text)
}

/// Each file's line names the bundle's receipt.
async fn store_bundle(archive: &Archive, paths: &[PathBuf], options: &PutOptions, output: Output) -> Result<()> {
    let bundle = archive.prepare_bundle(paths, options).await.context("nothing of the bundle was stored")?;
    let local_paths = bundle.list_paths();
    let log_progress = Arc::new(|progress| tracing::info!("the bundle's slowest file is at the stage: {progress}"));
    let StoredFile { receipt, receipt_path } = archive.put_bundle(bundle, options, log_progress).await?;
    let (reporter, bundle_id) = (Reporter::new(output), receipt.entry().file_id);
    let file_receipts = receipt.get_bundle().into_iter().flat_map(|saved| &saved.receipts);
    for (path, file_receipt) in local_paths.iter().zip(file_receipts) {
        let stored = StoredFile { receipt: file_receipt.clone(), receipt_path: receipt_path.clone() };
        let subject = merge_fields(describe_path(path), json!({"bundle_id": bundle_id}));
        reporter.report_receipt(subject, format_path(path), &stored);
    }
    if !output.is_json() {
        print_message(format_args!("receipt of bundle {bundle_id}: {}", format_path(&receipt_path)));
    }
    Ok(())
}

async fn store_paths(archive: &Archive, paths: &[PathBuf], options: &PutOptions, output: Output) -> Result<()> {
    let bar = if output.is_json() { ProgressBar::hidden() } else { ProgressBar::new(0) };
    bar.set_style(ProgressStyle::with_template("{elapsed_precise} {bar:24} {wide_msg}")?);
    let (reporter, progress) = (Arc::new(Reporter::new(output)), PutProgress::default());
    let (task_reporter, task_bar) = (reporter.clone(), bar.clone());
    let named_paths: HashSet<_> = paths.iter().cloned().collect();
    let report_file = move |report: FileReport| {
        let shows_receipt_path = !output.is_json() && named_paths.contains(&report.path);
        let receipt_path =
            report.result.as_ref().ok().filter(|_| shows_receipt_path).map(|file| format_path(&file.receipt_path));
        task_bar.suspend(|| {
            task_reporter.report_file(report);
            if let Some(receipt_path) = receipt_path {
                print_message(format_args!("receipt: {receipt_path}"));
            }
        });
    };
    let result = tokio::select! {
        result = archive.put_paths(paths, options, &progress, report_file) => result,
        never = show_progress(&progress, &bar) => match never {},
    };
    bar.finish_and_clear();
    let summary = result?;
    let receipt_dir = archive.receipts.directory().display();
    tracing::info!(saved_count = summary.saved_count, %receipt_dir, "receipts saved");
    if summary.replaced_count > 0 {
        tracing::warn!("{} paths have a new version; `ls --versions` lists the earlier ones", summary.replaced_count);
    }
    let failed_count = summary.failed_count;
    ensure!(failed_count == 0, "{failed_count} of the files have no receipt; the same command retries only those");
    Ok(())
}

/// Draws `bar` on a terminal, and otherwise logs each change.
async fn show_progress(progress: &PutProgress, bar: &ProgressBar) -> std::convert::Infallible {
    let mut shown_counts = PutCounts::default();
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let counts = progress.get_counts();
        bar.set_length(counts.byte_count);
        bar.set_position(counts.sent_byte_count);
        let text = format_counts(&counts, bar.per_sec());
        if bar.is_hidden() && counts != shown_counts {
            tracing::info!("{text}");
        }
        bar.set_message(text);
        shown_counts = counts;
    }
}

fn format_counts(counts: &PutCounts, bytes_per_second: f64) -> String {
    let mut text = format!("{}/{} saved", counts.saved_count, counts.file_count);
    if counts.failed_count > 0 {
        let _ = write!(text, ", {} failed", counts.failed_count);
    }
    let _ = write!(text, ", {} of {}", DecimalBytes(counts.sent_byte_count), DecimalBytes(counts.byte_count));
    let remaining_bytes = counts.byte_count.saturating_sub(counts.sent_byte_count);
    if remaining_bytes > 0
        && bytes_per_second >= 1.0
        && let Ok(remaining_time) = Duration::try_from_secs_f64(remaining_bytes as f64 / bytes_per_second)
    {
        let _ = write!(text, " at {}/s, {} left", DecimalBytes(bytes_per_second as u64), HumanDuration(remaining_time));
    }
    for (stage, count) in counts.counts_by_stage.iter().rev() {
        let _ = write!(text, ", {count} {stage}");
    }
    text + if counts.is_publishing_catalog { ", publishing the catalog" } else { "" }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_and_remaining_time_are_shown_only_while_bytes_move() {
        let counts =
            PutCounts { file_count: 3, byte_count: 72_000_000, sent_byte_count: 12_000_000, ..Default::default() };
        assert_eq!(format_counts(&counts, 2e6), "0/3 saved, 12.00 MB of 72.00 MB at 2.00 MB/s, 30 seconds left");
        for rate in [0.0, f64::NAN] {
            assert_eq!(format_counts(&counts, rate), "0/3 saved, 12.00 MB of 72.00 MB");
        }
    }
}
