//! `zinvault expiries` and `zinvault renew`.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use zinvault_archive::{
    Archive, ArchiveError, Expiries, OwnedFile, RenewalOptions, RenewalQuote, RenewedFile, StoredFile,
};
use zinvault_catalog::{Change, View};
use zinvault_client::ClientError;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_ledger::ids::FileId;

use super::report::{Reporter, describe_path, format_path, merge_fields};
use super::session::{ArchiveArguments, PaymentArguments};
use crate::output::Output;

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

/// Reports each file that has expired, or whose term is unknown, as a failure.
async fn find_expiries(archive: &Archive, view: &View, end_ms: u64, reporter: &Reporter) -> Result<Expiries> {
    let expiries = archive.find_expiries(view, end_ms).await?;
    if let Err(error) = view.check_unexpired().await {
        reporter.report_failure(json!({"account_id": archive.account.id, "expired": true}), archive.account.id, error);
    }
    for (file_id, error) in &expiries.failures {
        reporter.report_failure(json!({"file_id": file_id}), file_id, error);
    }
    expiries.expired_files.iter().for_each(|file| report_expired_file(reporter, file));
    Ok(expiries)
}

fn report_expired_file(reporter: &Reporter, OwnedFile { file_id, path, expires_at_ms, .. }: &OwnedFile) {
    let expires_at = (*expires_at_ms > 0).then(|| format_timestamp(*expires_at_ms));
    let fields = json!({"file_id": file_id, "expired": true, "expires_at": expires_at});
    reporter.report_failure(
        merge_fields(fields, path.as_deref().map(describe_path).unwrap_or_default()),
        path.as_deref().map_or_else(|| file_id.to_string(), format_path),
        format_args!("it has expired and is no longer stored; store it again, or run `renew --stop {file_id}`"),
    );
}

pub async fn list_expiries(arguments: ExpiriesArguments, output: Output) -> Result<()> {
    arguments.archive.warn_of_missing_receipt_directory();
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let (view, reporter) = (archive.catalog()?.fetch_view().await?, Reporter::new(output));
        let expiries = find_expiries(archive, &view, compute_end_time(arguments.within), &reporter).await?;
        if let Some(expires_at) = expiries.catalog_expiry_ms.map(format_timestamp) {
            let text = format!("{expires_at}  a part of the catalog, which `renew --within` renews");
            output.print_result(&json!({"catalog": true, "expires_at": expires_at, "renew": true}), text)?;
        }
        let partly_renewed_files = expiries.partly_renewed_files.into_iter().map(|file| (file, true));
        let mut files =
            Vec::from_iter(partly_renewed_files.chain(expiries.expiring_files.into_iter().map(|file| (file, false))));
        files.sort_by_key(|(file, _)| file.expires_at_ms);
        for (file, is_partly_renewed) in files {
            let OwnedFile { file_id, size, is_renewed, .. } = file;
            let (expires_at, path) = (format_timestamp(file.expires_at_ms), file.path.as_deref());
            let mut fields = json!({"file_id": file_id, "size": size, "expires_at": expires_at, "renew": is_renewed});
            let mut remark = if is_renewed { "" } else { "  (not renewed)" };
            if is_partly_renewed {
                (fields["partly_renewed"], remark) = (true.into(), "  (its older paths and first receipt)");
            }
            let text = format!("{expires_at}  {file_id}  {}{remark}", path.map(format_path).unwrap_or_default());
            output.print_result(&merge_fields(fields, path.map(describe_path).unwrap_or_default()), text.trim_end())?;
        }
        view.check_complete()?;
        expiries.catalog_terms.error.map_or(Ok(()), Err)?;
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

pub async fn renew_files(arguments: RenewArguments, output: Output) -> Result<()> {
    let operation = arguments.archive.run_with_archive(async |archive, _| {
        let (view, reporter) = (archive.catalog()?.fetch_view().await?, Reporter::new(output));
        let quote = match (&arguments.stop[..], &arguments.resume[..]) {
            ([], []) => arguments.renew_selected_files(archive, &view, &reporter).await?,
            _ => arguments.set_rules(archive, &view, output).await?,
        };
        if let Some(quote @ RenewalQuote { file_count, price, manifest_price }) = quote {
            let text =
                format!("renewing {file_count} files costs {price} credits, {manifest_price} of them for the catalog");
            output.print_result(&quote, text)?;
        }
        view.check_complete()?;
        reporter.check_no_failures()
    });
    operation.await
}

fn report_renewal(reporter: &Reporter, file_id: FileId, result: Result<RenewedFile, ArchiveError>) {
    let RenewedFile { receipt, receipt_path, has_new_deal } = match result {
        Ok(file) => file,
        Err(error) => return reporter.report_failure(json!({"file_id": file_id}), file_id, error),
    };
    let expires_at = format_timestamp(receipt.entry().expires_at_ms);
    let text = match has_new_deal {
        true => format!("renewed until {expires_at}"),
        false => format!("already paid until {expires_at}; nothing was charged"),
    };
    let stored = StoredFile { receipt, receipt_path: receipt_path.unwrap_or_default() };
    reporter.report_receipt(json!({"renewed": has_new_deal}), text, &stored);
}

/// Both methods return the quote of a dry run.
impl RenewArguments {
    async fn set_rules(&self, archive: &Archive, view: &View, output: Output) -> Result<Option<RenewalQuote>> {
        let (paths, is_renewed) = if self.stop.is_empty() { (&self.resume, true) } else { (&self.stop, false) };
        let mut change = Change::default();
        for path in paths {
            archive.add_renewal_rule(view, &mut change, path.as_os_str().as_bytes(), is_renewed).await?;
        }
        let price = archive.catalog()?.quote_write(&change.clone().into(), false)?;
        if self.payment.dry_run {
            return Ok(Some(RenewalQuote { file_count: 0, price, manifest_price: price }));
        }
        archive.check_balance(price, "no rule was changed").await?;
        archive.catalog()?.queue_change(change);
        archive.publish_catalog(self.payment.get_timeout(&archive.client)).await?;
        for path in paths {
            let text = format!("{} {} be renewed", format_path(path), if is_renewed { "will" } else { "will not" });
            output.print_result(&merge_fields(describe_path(path), json!({"renew": is_renewed})), text)?;
        }
        Ok(None)
    }

    async fn renew_selected_files(
        &self,
        archive: &Archive,
        view: &View,
        reporter: &Reporter,
    ) -> Result<Option<RenewalQuote>> {
        let options = RenewalOptions {
            end_ms: compute_end_time(self.within.unwrap_or(Duration::MAX)),
            renews_withheld_files: !self.file_ids.is_empty(),
            is_forced: self.force,
            saves_receipts: true,
            timeout: self.payment.get_timeout(&archive.client),
        };
        let mut expiries = Expiries::default();
        let file_ids = if self.file_ids.is_empty() {
            self.archive.warn_of_missing_receipt_directory();
            expiries = find_expiries(archive, view, options.end_ms, reporter).await?;
            expiries.list_renewable_ids()
        } else {
            BTreeSet::from_iter(&self.file_ids).into_iter().copied().collect()
        };
        let report_file = |file_id, result| match result {
            // The network has dropped the file since `find_expiries`.
            Err(ArchiveError::Client(ClientError::NotFound { .. }))
                if let Some(file) = expiries
                    .expiring_files
                    .iter()
                    .find(|file| file.file_id == file_id && file.expires_at_ms <= get_current_time_ms()) =>
            {
                report_expired_file(reporter, file)
            }
            result => report_renewal(reporter, file_id, result),
        };
        if self.payment.dry_run {
            return Ok(Some(archive.quote_renewals(&file_ids, options, &report_file).await?));
        }
        archive.renew_files(&file_ids, options, &report_file).await?;
        Ok(None)
    }
}
