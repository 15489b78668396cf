//! Computes the price of a `put`, and checks before its first payment that it can finish.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use serde::Serialize;

use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{ClientError, FileDigest};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Credits;

use super::naming::build_local_write;
use super::put::listing::{FILES_PER_WRITE, SavedFile, describe_files, find_old_entry};
use super::scan::{Scan, ScanTotals, ScannedContent};
use super::{Archive, ArchiveError, FileReport, IoContext, PutOptions};

const MAX_CONCURRENT_QUOTES: usize = 4096;
/// The disk space of a compact receipt.
const RECEIPT_BYTES: u64 = 4096;
/// With the next two, an upper bound of what one run adds to the catalog, merges included.
const MAX_CATALOG_BYTES_PER_RUN: u64 = 8 << 20;
const MAX_CATALOG_BYTES_PER_FILE: u64 = 8 << 10;
const MAX_CATALOG_BYTES_PER_PATH_BYTE: u64 = 32;

/// What a run would cost now.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Quote {
    pub file_count: u64,
    /// The distinct contents that the account has not stored yet.
    pub new_file_count: u64,
    pub new_byte_count: u64,
    pub failed_count: u64,
    /// The price of the catalog's new files.
    pub manifest_price: Credits,
    /// The total, which includes `manifest_price`.
    pub price: Credits,
}

impl Archive {
    /// Computes the price of [`Archive::put_paths`], without sending or paying anything.
    ///
    /// The catalog's part is exact for up to 5,000 files, unless another writer changes the catalog meanwhile.
    pub async fn quote_paths(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
        report_failure: impl Fn(FileReport),
    ) -> Result<Quote, ArchiveError> {
        let (scan, _) = self.prepare_scan(paths, options).await?;
        let attaches_entries = self.attaches_entries(&scan).await?;
        Ok(self.quote_scan(scan, options, attaches_entries, report_failure).await?.0)
    }

    /// Also returns whether the run changes nothing.
    async fn quote_scan(
        &self,
        scan: Arc<Scan>,
        options: &PutOptions,
        attaches_entries: bool,
        report_failure: impl Fn(FileReport),
    ) -> Result<(Quote, bool), ArchiveError> {
        let (mut quote, mut new_file_ids, mut saved_files) = (Quote::default(), HashSet::new(), Vec::new());
        let (catalog, mut batches) = (self.catalog()?, scan.clone().hash_files(self).chunks(MAX_CONCURRENT_QUOTES));
        let (view, mut is_unchanged) = (catalog.get_local_view(), true);
        let mut quote_files = async |files: Vec<SavedFile>| {
            let change = describe_files(&view, &files, !attaches_entries).await;
            is_unchanged &= change.only_keeps_paths();
            if change.is_empty() { Ok(0) } else { catalog.quote_write(&change.into(), false) }
        };
        while let Some(files) = batches.next().await {
            let mut lookups = Vec::new();
            for file in files {
                quote.file_count += 1;
                match file.content {
                    Ok(content) => lookups.push(async move {
                        self.find_live_deal(&content).await.map(|deal| (deal, content, file.root))
                    }),
                    Err(error) => {
                        quote.failed_count += 1;
                        report_failure(FileReport { path: file.path, result: Err(error) });
                    }
                }
            }
            let mut results = futures::stream::iter(lookups).buffer_unordered(MAX_CONCURRENT_QUOTES);
            while let Some((live_deal, content, root)) = results.try_next().await? {
                let deal = live_deal.unwrap_or_else(|| self.predict_deal(&content.digest));
                let is_new_file = live_deal.is_none() && new_file_ids.insert(deal.file_id);
                if is_new_file {
                    quote.new_file_count += 1;
                    quote.new_byte_count += deal.size;
                    quote.price += deal.price;
                }
                let path = options.store_manifest.then_some(&content.archive_path);
                if attaches_entries && is_new_file && content.expired_deal.is_none() {
                    let write =
                        build_local_write(&view, path, find_old_entry(&view, path).await.as_ref(), &content, &root)
                            .await;
                    quote.manifest_price += catalog.quote_write(&write, true)?;
                } else {
                    saved_files.push(SavedFile {
                        deal,
                        path: path.cloned(),
                        local_file: content.to_local_file(),
                        root,
                        expired_deal: content.expired_deal,
                    });
                }
                if saved_files.len() == FILES_PER_WRITE {
                    quote.manifest_price += quote_files(std::mem::take(&mut saved_files)).await?;
                }
            }
        }
        quote.manifest_price += quote_files(saved_files).await?;
        if options.store_manifest {
            quote.manifest_price += self.quote_empty_directories(scan).await?;
        }
        quote.manifest_price += match catalog.quote_absorption().await? {
            0 if quote.manifest_price > 0 => catalog.quote_compaction().await?,
            price => price,
        };
        Ok((Quote { price: quote.price + quote.manifest_price, ..quote }, is_unchanged && quote.new_file_count == 0))
    }

    async fn find_live_deal(&self, content: &ScannedContent) -> Result<Option<DealEntry>, ClientError> {
        match &content.local_receipt {
            Some(receipt) => Ok(Some(*receipt.entry())),
            None => self.client.find_live_deal(self.account.id, content.digest.file_id).await,
        }
    }

    /// Builds a deal that takes as many bytes in the catalog as a new deal for `digest`, and replaces any listed one.
    pub(super) fn predict_deal(&self, &FileDigest { file_id, sha256, size }: &FileDigest) -> DealEntry {
        DealEntry {
            account_id: self.account.id,
            file_id,
            sha256,
            size,
            sequence: u32::MAX,
            price: self.client.network().compute_price(size),
            first_chunk: 0,
            height: u64::MAX,
            recorded_at_ms: 0,
            expires_at_ms: u64::MAX,
        }
    }

    /// Fails if the balance or the local disk cannot cover the run. Only a run that may fail hashes its files for this.
    ///
    /// Returns `false` for a run that changes nothing and cannot pay for an entry that says so.
    pub(super) async fn check_run_can_finish(
        &self,
        scan: &Arc<Scan>,
        totals: &ScanTotals,
        options: &PutOptions,
        attaches_entries: bool,
    ) -> Result<bool, ArchiveError> {
        self.check_directories()?;
        let (account_id, directory) = (self.account.id, self.receipts.directory());
        let balance = self.client.get_account(account_id).await?.balance;
        let disk = rustix::fs::statvfs(directory).with_path("inspect", directory)?;
        let free_bytes = if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) };
        let max_catalog_bytes = MAX_CATALOG_BYTES_PER_RUN
            + MAX_CATALOG_BYTES_PER_FILE * totals.file_count
            + MAX_CATALOG_BYTES_PER_PATH_BYTE * totals.path_byte_count;
        let max_price = totals.max_price.saturating_add(self.client.network().compute_price(max_catalog_bytes));
        if max_price <= balance && RECEIPT_BYTES * totals.file_count <= free_bytes {
            return Ok(true);
        }
        let (Quote { price, new_file_count, .. }, is_unchanged) =
            self.quote_scan(scan.clone(), options, attaches_entries, |_| {}).await?;
        if price > balance && is_unchanged {
            tracing::warn!(
                balance,
                price,
                "the balance is too low for an entry, so an earlier upload may still replace the unchanged paths"
            );
            return Ok(false);
        }
        if price > balance {
            let message = format!(
                "account {account_id} has a balance of {balance} credits, below the price of {price}; nothing was stored"
            );
            return Err(ClientError::Refused(WireError::new(ErrorCode::InsufficientBalance, message)).into());
        }
        if RECEIPT_BYTES * new_file_count > free_bytes {
            let message = format!("it has {free_bytes} free bytes, too few for {new_file_count} receipts");
            return Err(std::io::Error::other(message)).with_path("save the receipts in", directory);
        }
        Ok(true)
    }
}
