//! Stores files and directories, or quotes their price.
//!
//! A run keeps no journal. Run again, it skips the files that have a valid local receipt, and the upload's own look-up
//! finds the deals that were paid for without a receipt reaching the disk.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use zinvault_ledger::ids::{Credits, FileId};

use super::catalog::PreparedManifest;
use super::manifest::ManifestBuilder;
use super::put_progress::FileProgress;
use super::scan::{Scan, ScannedFile};
use super::{Archive, ArchiveError, IoContext, PutProgress};
use crate::receipt::{Receipt, ReceiptForm};
use crate::{Content, UploadRequest};

/// Bounds the memory of a run. With receipts after 100 s, it allows 21,000 files a minute.
const MAX_PENDING_FILES: usize = 35_000;
const MAX_UNSENT_FILES: u32 = 1024;
const MAX_CONCURRENT_QUOTES: usize = 4096;
/// A file's timeout grows by its size over this rate, in bytes a second.
const MIN_STORE_RATE: u64 = 500_000;

/// Settings of [`Archive::put_paths`] and [`Archive::quote_paths`].
#[derive(Debug, Clone)]
pub struct PutOptions {
    /// Whether to store a manifest if a directory is among the paths.
    pub store_manifest: bool,
    /// How long a small file may wait for its receipt.
    pub timeout: Duration,
    /// The client's own key file and data directory. They and the receipt directory are never stored.
    pub excluded_paths: Vec<PathBuf>,
}

/// A file with its saved receipt.
#[derive(Debug, Clone)]
pub struct StoredFile {
    pub receipt: Receipt,
    pub receipt_path: PathBuf,
}

/// The result for one local file.
#[derive(Debug)]
pub struct FileReport {
    pub path: PathBuf,
    pub result: Result<StoredFile, ArchiveError>,
}

/// The result of a whole run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PutSummary {
    pub saved_count: u64,
    pub failed_count: u64,
    /// Absent if no manifest was due, or if an upload failed before all files were sent.
    pub manifest_id: Option<FileId>,
}

/// What a run would cost now.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Quote {
    pub file_count: u64,
    /// The distinct contents that the account has not stored yet.
    pub new_file_count: u64,
    pub new_byte_count: u64,
    pub failed_count: u64,
    pub manifest_price: Credits,
    /// The total, which includes `manifest_price`.
    pub price: Credits,
}

/// What the tasks of one run share.
struct Run {
    archive: Archive,
    timeout: Duration,
    progress: PutProgress,
    report_file: Box<dyn Fn(FileReport) + Send + Sync>,
    has_upload_failed: AtomicBool,
}

impl Archive {
    /// Stores every file under `paths` and saves the receipts. Each file's result goes to `report_file` at once.
    pub async fn put_paths(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
        progress: &PutProgress,
        report_file: impl Fn(FileReport) + Send + Sync + 'static,
    ) -> Result<PutSummary, ArchiveError> {
        zinvault_fs::create_directory(self.receipts.directory()).with_path("create", self.receipts.directory())?;
        let (scan, mut manifest) = self.prepare_scan(paths, options)?;
        let file_count = scan.clone().count_files().await;
        progress.0.lock().file_count = file_count;
        let run = Arc::new(Run {
            archive: self.clone(),
            timeout: options.timeout,
            progress: progress.clone(),
            report_file: Box::new(report_file),
            has_upload_failed: AtomicBool::new(false),
        });
        let (mut tasks, unsent_permits) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_UNSENT_FILES as usize)));
        let mut files = scan.hash_files(self.receipts.clone());
        while let Some(file) = files.next().await
            && let Ok(permit) = unsent_permits.clone().acquire_owned().await
        {
            add_manifest_entry(&mut manifest, &file)?;
            tasks.spawn(run.clone().store_file(Box::new(file), FileProgress::new(progress, permit)));
            let result = if tasks.len() < MAX_PENDING_FILES { tasks.try_join_next() } else { tasks.join_next().await };
            if let Some(Err(error)) = result {
                std::panic::resume_unwind(error.into_panic());
            }
        }

        // The manifest follows as soon as all files are sent, and is buried together with the last of them.
        drop(unsent_permits.acquire_many(MAX_UNSENT_FILES).await);
        let mut manifest_result = None;
        if let Some(builder) = manifest.filter(|_| !run.has_upload_failed.load(Ordering::Relaxed)) {
            progress.0.lock().is_storing_manifest = true;
            manifest_result = Some(apply_timeout(options.timeout, self.publish_manifest(builder)).await);
            progress.0.lock().is_storing_manifest = false;
        }
        tasks.join_all().await;
        let (counts, manifest_id) = (progress.get_counts(), manifest_result.transpose()?);
        Ok(PutSummary { saved_count: counts.saved_count, failed_count: counts.failed_count, manifest_id })
    }

    /// Computes the exact price of [`Archive::put_paths`], without sending or paying anything.
    pub async fn quote_paths(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
        report_failure: impl Fn(FileReport),
    ) -> Result<Quote, ArchiveError> {
        let (scan, mut manifest) = self.prepare_scan(paths, options)?;
        let (mut quote, mut seen_file_ids) = (Quote::default(), HashSet::new());
        let mut batches = scan.hash_files(self.receipts.clone()).chunks(MAX_CONCURRENT_QUOTES);
        while let Some(files) = batches.next().await {
            let mut digests = Vec::new();
            for file in files {
                add_manifest_entry(&mut manifest, &file)?;
                quote.file_count += 1;
                match file.entry {
                    Ok(entry) if file.local_receipt.is_none() && seen_file_ids.insert(entry.digest.file_id) => {
                        digests.push(entry.digest);
                    }
                    Ok(_) => {}
                    Err(error) => {
                        quote.failed_count += 1;
                        report_failure(FileReport { path: file.path, result: Err(error) });
                    }
                }
            }
            let prices = futures::stream::iter(&digests).map(|digest| self.client.quote_price(self.account.id, digest));
            let prices: Vec<_> = prices.buffered(MAX_CONCURRENT_QUOTES).try_collect().await?;
            for (digest, price) in digests.iter().zip(prices).filter(|(_, price)| *price > 0) {
                quote.new_file_count += 1;
                quote.new_byte_count += digest.size;
                quote.price += price;
            }
        }
        if let Some(builder) = &mut manifest
            && let PreparedManifest::New(_, digest) =
                self.prepare_manifest(builder, self.get_newest_manifest_id().await?).await?
        {
            quote.manifest_price = self.client.quote_price(self.account.id, &digest).await?;
            quote.price += quote.manifest_price;
        }
        Ok(quote)
    }

    fn prepare_scan(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
    ) -> Result<(Arc<Scan>, Option<ManifestBuilder>), ArchiveError> {
        let excluded_paths = [&options.excluded_paths[..], &[self.receipts.directory().to_owned()]].concat();
        let scan = Scan::new(paths, &excluded_paths, self.client.network())?;
        let has_manifest = options.store_manifest && paths.iter().any(|path| path.is_dir());
        let builder = has_manifest.then(|| ManifestBuilder::new(scan.list_root_names())).transpose();
        Ok((scan, builder.with_path("write a manifest in", &std::env::temp_dir())?))
    }

    /// Saves `receipt` in the receipt directory.
    pub(super) async fn keep_receipt(&self, receipt: Receipt, form: ReceiptForm) -> Result<StoredFile, ArchiveError> {
        Ok(StoredFile { receipt_path: self.receipts.save_receipt(receipt.clone(), form).await?, receipt })
    }
}

fn add_manifest_entry(manifest: &mut Option<ManifestBuilder>, file: &ScannedFile) -> Result<(), ArchiveError> {
    let (Some(builder), Ok(entry)) = (manifest, &file.entry) else { return Ok(()) };
    builder.add_entry(entry).or_else(|error| Err(error).with_path("write a manifest in", &std::env::temp_dir()))
}

pub(super) async fn apply_timeout<T, E: Into<ArchiveError>>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, ArchiveError> {
    let result = tokio::time::timeout(timeout, operation).await;
    result.map_err(|_| ArchiveError::Timeout { timeout_s: timeout.as_secs() })?.map_err(E::into)
}

/// Extends `timeout`, which suits a small file, for a file of `size` bytes.
pub(super) fn scale_timeout(timeout: Duration, size: u64) -> Duration {
    timeout.saturating_add(Duration::from_secs(size / MIN_STORE_RATE))
}

impl Run {
    /// `file` is boxed, because a future keeps the space of its arguments for as long as the file is pending.
    async fn store_file(self: Arc<Self>, file: Box<ScannedFile>, file_progress: Arc<FileProgress>) {
        let path = file.path.clone();
        let result = self.obtain_receipt(file, &file_progress).await;
        {
            let counts = &mut *self.progress.0.lock();
            *(if result.is_ok() { &mut counts.saved_count } else { &mut counts.failed_count }) += 1;
        }
        (self.report_file)(FileReport { path, result });
    }

    async fn obtain_receipt(
        &self,
        file: Box<ScannedFile>,
        progress: &Arc<FileProgress>,
    ) -> Result<StoredFile, ArchiveError> {
        let ScannedFile { path, is_root, entry, local_receipt } = *{ file };
        let (archive, digest) = (&self.archive, entry?.digest);
        let form = if is_root { ReceiptForm::Standalone } else { ReceiptForm::Compact };
        let receipt = match local_receipt {
            Some(receipt) if form == ReceiptForm::Compact => {
                return Ok(StoredFile { receipt, receipt_path: archive.receipts.get_receipt_path(&digest.file_id) });
            }
            Some(receipt) => receipt,
            None => {
                let content = Content::File { path: path.into(), offset: 0 };
                let mut request = UploadRequest::new(archive.account.clone(), digest, content);
                request.observer = Some(progress.clone());
                let upload = Box::pin(archive.client.upload_file(&request));
                let result = apply_timeout(scale_timeout(self.timeout, digest.size), upload).await;
                result.inspect_err(|_| self.has_upload_failed.store(true, Ordering::Relaxed))?
            }
        };
        Box::pin(archive.keep_receipt(receipt, form)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_of_a_pending_file_is_small() {
        fn get_future_size<A, B, C, F>(_: impl Fn(A, B, C) -> F) -> usize {
            size_of::<F>()
        }
        let size = get_future_size(Run::store_file);
        assert!(size <= 512, "each of {MAX_PENDING_FILES} tasks takes {size} bytes");
    }
}
