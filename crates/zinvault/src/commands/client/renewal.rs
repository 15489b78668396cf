//! `zinvault expiries` and `zinvault renew`.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use serde_json::json;
use tokio::sync::Semaphore;
use zinvault_client::archive::{Archive, ArchivePath, OwnedFile};
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::report::{Reporter, describe_path, format_path, merge_fields};
use super::session::{ArchiveArguments, PaymentArguments};
use crate::output::Output;

/// Bounds the temporary files of running renewals. Each counts as at least 1 MiB, and a larger file runs alone.
const MAX_TEMPORARY_MIB: u64 = 4096;

#[derive(clap::Args)]
pub struct ExpiriesArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// List the files whose term ends within this time, such as `90days` or `20years`.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, default_value = "1year")]
    within: Duration,
}

pub async fn list_expiries(arguments: ExpiriesArguments, output: Output) -> Result<()> {
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let reporter = Reporter::new(output);
        for (deal, path) in select_deals(archive, &[], Some(arguments.within), &reporter).await? {
            let (expires_at, path) = (format_timestamp(deal.expires_at_ms), path.as_ref().map(ArchivePath::as_path));
            let fields = json!({"file_id": deal.file_id, "size": deal.size, "expires_at": expires_at});
            let text = format!("{expires_at}  {}  {}", deal.file_id, path.map(format_path).unwrap_or_default());
            output.print_result(&merge_fields(fields, path.map(describe_path).unwrap_or_default()), text.trim_end())?;
        }
        reporter.check_no_failures()
    });
    operation.await
}

#[derive(clap::Args)]
pub struct RenewArguments {
    /// The files to renew. The new term starts now, not at the end of the old one.
    #[arg(value_name = "FILE_ID", required_unless_present = "within")]
    file_ids: Vec<FileId>,
    /// Renew the files whose term ends within this time, such as `90days`.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    within: Option<Duration>,
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    payment: PaymentArguments,
}

pub async fn renew_files(arguments: RenewArguments, output: Output) -> Result<()> {
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let reporter = Reporter::new(output);
        let deals = select_deals(archive, &arguments.file_ids, arguments.within, &reporter).await?;
        let deals: Vec<_> = deals.into_iter().map(|(deal, _)| deal).collect();
        if arguments.payment.dry_run {
            let price: u64 = deals.iter().map(|deal| archive.client.network().compute_price(deal.size)).sum();
            let text = format!("renewing {} files costs {price} credits", deals.len());
            output.print_result(&json!({"file_count": deals.len(), "price": price}), text)?;
        } else {
            renew_deals(archive, &deals, arguments.payment.get_timeout(&archive.client), &reporter).await;
        }
        reporter.check_no_failures()
    });
    operation.await
}

async fn renew_deals(archive: &Archive, deals: &[DealEntry], timeout: Duration, reporter: &Reporter) {
    let disk_permits = Semaphore::new(MAX_TEMPORARY_MIB as usize);
    let renew_deal = async |deal: &DealEntry| {
        let _permit = disk_permits.acquire_many(deal.size.div_ceil(1 << 20).min(MAX_TEMPORARY_MIB) as u32).await;
        match archive.renew_deal(deal, timeout).await {
            Ok(stored) => {
                let expires_at = format_timestamp(stored.receipt.entry().expires_at_ms);
                reporter.report_receipt(json!({}), format_args!("renewed until {expires_at}"), &stored);
            }
            Err(error) => reporter.report_failure(json!({"file_id": deal.file_id}), deal.file_id, error),
        }
    };
    futures::stream::iter(deals).for_each_concurrent(MAX_TEMPORARY_MIB as usize, renew_deal).await;
}

/// Returns the latest deals for `file_ids`, or else for all of the account's files, earliest expiry first.
async fn select_deals(
    archive: &Archive,
    file_ids: &[FileId],
    within: Option<Duration>,
    reporter: &Reporter,
) -> Result<Vec<(DealEntry, Option<ArchivePath>)>> {
    let files = match file_ids {
        [] => archive.list_owned_files().await?,
        _ => file_ids.iter().map(|file_id| (*file_id, None)).collect(),
    };
    let file_count = files.len();
    let end_ms = u128::from(get_current_time_ms()) + within.unwrap_or(Duration::MAX).as_millis();
    let (mut files, mut deals) = (std::pin::pin!(archive.find_latest_deals(files)), Vec::new());
    while let Some(OwnedFile { file_id, path, deal }) = files.next().await {
        match deal {
            Ok(deal) if u128::from(deal.expires_at_ms) <= end_ms => deals.push((deal, path)),
            Ok(_) => {}
            Err(error) => reporter.report_failure(json!({"file_id": file_id}), file_id, error),
        }
    }
    tracing::info!("selected {} of {file_count} files", deals.len());
    deals.sort_by_key(|(deal, _)| (deal.expires_at_ms, deal.file_id));
    Ok(deals)
}
