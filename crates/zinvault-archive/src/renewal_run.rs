//! Renews the catalog and many files, as far as the balance also covers the entry that keeps their paths.

use std::path::PathBuf;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use serde::Serialize;
use tokio::sync::Semaphore;
use zinvault_catalog::{CatalogTerms, Draft};
use zinvault_client::ClientError;
use zinvault_client::receipt::{Receipt, ReceiptForm};
use zinvault_client::term::can_extend_term;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::ids::{Credits, FileId};

use super::put::apply_timeout;
use super::{Archive, ArchiveError, MAX_CONCURRENT_LOOKUPS, Renewal};

/// Bounds the temporary files of running renewals. Each counts as at least 1 MiB, and a larger file runs alone.
const MAX_TEMPORARY_MIB: u64 = 4096;
/// Bounds the unpublished catalog records in memory.
const FILES_PER_PUBLICATION: usize = 30_000;

/// Settings of [`Archive::renew_files`] and [`Archive::quote_renewals`].
#[derive(Debug, Clone, Copy)]
pub struct RenewalOptions {
    /// A file whose term ends later gets no new deal. `u64::MAX` is for files that the user names, and renews no
    /// other part of the catalog.
    pub end_ms: u64,
    /// Whether withheld files are renewed, as they are if the user names them.
    pub renews_withheld_files: bool,
    /// Also renews a file whose last renewal has over half of its term left.
    pub is_forced: bool,
    /// Whether each file's first and last receipt are written to the receipt directory.
    pub saves_receipts: bool,
    /// How long a small file may wait for its receipt.
    pub timeout: Duration,
}

/// A file whose last deal is listed.
#[derive(Debug, Clone)]
pub struct RenewedFile {
    pub receipt: Receipt,
    pub receipt_path: Option<PathBuf>,
    pub has_new_deal: bool,
}

/// What some renewals would cost now.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct RenewalQuote {
    pub file_count: u64,
    /// The total, which includes `manifest_price`.
    pub price: Credits,
    /// The price of the catalog's new and renewed files.
    pub manifest_price: Credits,
}

type ReportFile<'a> = &'a (dyn Fn(FileId, Result<RenewedFile, ArchiveError>) + Sync);

/// Splits `file_ids` into at least one batch, since the catalog may be due although no file is.
fn split_batches(file_ids: &[FileId]) -> impl Iterator<Item = &[FileId]> {
    file_ids.chunks(FILES_PER_PUBLICATION).chain(file_ids.is_empty().then_some(file_ids))
}

impl Archive {
    /// Computes the price of [`Archive::renew_files`]. Only failures go to `report_file`.
    pub async fn quote_renewals(
        &self,
        file_ids: &[FileId],
        options: RenewalOptions,
        report_file: ReportFile<'_>,
    ) -> Result<RenewalQuote, ArchiveError> {
        let (mut total, mut terms) = (RenewalQuote::default(), self.plan_catalog_renewal(options).await?);
        for file_ids in split_batches(file_ids) {
            let renewals = self.plan_batch(file_ids, options, report_file).await;
            let quote = self.quote_batch(&renewals, &std::mem::take(&mut terms)).await?;
            total.file_count += quote.file_count;
            total.price += quote.price;
            total.manifest_price += quote.manifest_price;
        }
        let price = self.catalog()?.quote_absorption().await?;
        Ok(RenewalQuote { price: total.price + price, manifest_price: total.manifest_price + price, ..total })
    }

    /// Renews the files, and the parts of the catalog that end by `options.end_ms`, and publishes the catalog.
    ///
    /// If the balance is too low for all, the catalog and the first files are renewed.
    pub async fn renew_files(
        &self,
        file_ids: &[FileId],
        options: RenewalOptions,
        report_file: ReportFile<'_>,
    ) -> Result<(), ArchiveError> {
        if options.saves_receipts {
            self.check_directories()?;
        }
        let (catalog, disk_permits) = (self.catalog()?, &Semaphore::new(MAX_TEMPORARY_MIB as usize));
        apply_timeout(options.timeout, catalog.publish_changes()).await?;
        if let Err(error) = apply_timeout(options.timeout, catalog.absorb_listings()).await {
            tracing::warn!(%error, "a later run must compact the catalog's log");
        }
        let mut terms = self.plan_catalog_renewal(options).await?;
        let mut catalog_result = terms.error.take().map_or(Ok(()), |error| Err(error.into()));
        for file_ids in split_batches(file_ids) {
            let mut renewals = self.plan_batch(file_ids, options, report_file).await;
            self.remove_unaffordable_renewals(&mut renewals, &terms, report_file).await?;
            let has_new_deals = renewals.iter().any(|renewal| renewal.is_due);
            let run_renewal = |renewal: Renewal| async move {
                let size_mib = renewal.last_deal().size.div_ceil(1 << 20).min(MAX_TEMPORARY_MIB);
                let _permit = disk_permits.acquire_many(size_mib as u32).await;
                report_file(renewal.last_deal().file_id, self.run_renewal(&renewal, options).await);
            };
            let own_renewals = apply_timeout(options.timeout, catalog.renew_own_files(&mut terms, has_new_deals));
            let renewals = futures::stream::iter(renewals).for_each_concurrent(MAX_TEMPORARY_MIB as usize, run_renewal);
            catalog_result = catalog_result.and(tokio::join!(own_renewals.boxed(), renewals.boxed()).0);
            self.publish_catalog(options.timeout).await?;
        }
        catalog_result.and(apply_timeout(options.timeout, catalog.compact_if_due()).await)
    }

    /// A run for files that the user names renews no catalog file.
    async fn plan_catalog_renewal(&self, options: RenewalOptions) -> Result<CatalogTerms, ArchiveError> {
        match options.end_ms {
            u64::MAX => Ok(self.catalog()?.get_entry_terms(self.client.get_recent_parameters().await.retention_ms)),
            end_ms => self.fetch_catalog_terms(end_ms).await,
        }
    }

    async fn plan_batch(
        &self,
        file_ids: &[FileId],
        options: RenewalOptions,
        report_file: ReportFile<'_>,
    ) -> Vec<Renewal> {
        let term_ms = self.client.get_recent_parameters().await.retention_ms;
        let plan_file = |file_id: FileId| async move {
            let report_error = |error| report_file(file_id, Err(error));
            if !options.renews_withheld_files {
                let order = self.client.find_active_order(file_id, self.account.id).await;
                order.map_err(|error| report_error(error.into())).ok().filter(Option::is_none)?;
            }
            let mut renewal = self.plan_renewal(file_id).await.map_err(report_error).ok()?;
            renewal.is_due = (renewal.is_due || options.is_forced)
                && renewal.last_deal().expires_at_ms <= options.end_ms
                && can_extend_term(renewal.last_deal(), term_ms, get_current_time_ms());
            Some(renewal)
        };
        let plans = futures::stream::iter(Vec::from(file_ids)).map(plan_file).buffered(MAX_CONCURRENT_LOOKUPS);
        plans.filter_map(std::future::ready).collect().boxed().await
    }

    pub(super) async fn quote_batch(
        &self,
        renewals: &[Renewal],
        terms: &CatalogTerms,
    ) -> Result<RenewalQuote, ArchiveError> {
        let (catalog, mut draft, mut quote) = (self.catalog()?, Draft::default(), RenewalQuote::default());
        for renewal in renewals {
            draft.add_change(self.predict_renewal(renewal).await.unwrap_or_default());
            if renewal.is_due {
                quote.file_count += 1;
                quote.price += self.client.network().compute_price(renewal.last_deal().size);
            }
        }
        let manifest_price = catalog.quote_renewal(terms, quote.file_count > 0, draft).await?;
        Ok(RenewalQuote { price: quote.price + manifest_price, manifest_price, ..quote })
    }

    /// Halves `renewals` until the balance covers their deals and their entry, without which the files lose their paths.
    async fn remove_unaffordable_renewals(
        &self,
        renewals: &mut Vec<Renewal>,
        terms: &CatalogTerms,
        report_file: ReportFile<'_>,
    ) -> Result<(), ArchiveError> {
        let (account_id, full_count) = (self.account.id, renewals.len());
        let balance = self.client.get_account(account_id).await?.balance;
        let mut price = self.quote_batch(renewals, terms).await?.price;
        let message =
            format!("account {account_id} has {balance} credits, and renewing {full_count} files costs {price}");
        let refusal = ClientError::Refused(WireError::new(ErrorCode::InsufficientBalance, message));
        while price > balance && !renewals.is_empty() {
            for renewal in renewals.split_off(renewals.len() / 2) {
                report_file(renewal.last_deal().file_id, Err(refusal.clone().into()));
            }
            price = self.quote_batch(renewals, terms).await?.price;
        }
        Ok(())
    }

    async fn run_renewal(&self, renewal: &Renewal, options: RenewalOptions) -> Result<RenewedFile, ArchiveError> {
        if options.saves_receipts {
            self.keep_receipt(renewal.first_receipt.clone(), ReceiptForm::Compact).await?;
        }
        let (receipt, mut receipt_path) = (self.renew_file(renewal, options.timeout).await?, None);
        if options.saves_receipts {
            receipt_path = Some(self.receipts.save_receipt(receipt.clone(), ReceiptForm::Compact).await?);
        }
        Ok(RenewedFile { receipt, receipt_path, has_new_deal: renewal.is_due })
    }
}
