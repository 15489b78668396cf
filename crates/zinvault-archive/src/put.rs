//! Stores files and directories, and lists them in the catalog.
//!
//! Run again, it skips readable files with a valid local receipt, and the upload's own look-up finds the deals that
//! were paid for without a receipt reaching the disk.

pub(crate) mod bundle;
pub(crate) mod listing;
mod receipts;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use zinvault_catalog::{Catalog, CatalogClient, PendingWrite};
use zinvault_client::config::ClientConfig;
use zinvault_client::receipt::{Receipt, ReceiptForm};
use zinvault_client::{ClientError, Network, UploadRequest};

use self::listing::{FILES_PER_WRITE, SavedFile};
use super::bagit::check_no_former_files;
use super::naming::{build_nested_root, build_root, has_other_shape, select_roots};
use super::put_progress::FileProgress;
use super::scan::{Root, Scan, ScanTotals, ScannedContent, ScannedFile};
use super::stable_file::QUIET_PERIOD;
use super::{
    Archive, ArchiveError, ArchivePath, DEFAULT_TIMEOUT_TIME_UNITS, IoContext, Privacy, PutProgress, ValidatedFiles,
    run_blocking,
};

/// Bounds the memory of a run. It allows 120,000 files a minute with receipts after 12 s, and 17,000 after 82 s.
const MAX_PENDING_FILES: usize = 24_000;
/// The stored files that are being read back. Each holds one segment.
const MAX_CONCURRENT_READS: usize = 64;
const MAX_UNSENT_FILES: usize = 1024;
/// A run of up to this many files and no directory attaches each name to its file's deal.
const MAX_ATTACHED_ENTRIES: usize = 32;
/// A file's timeout grows by its size over this rate, in bytes a second.
const MIN_STORE_RATE: u64 = 500_000;

/// Settings of [`Archive::put_paths`] and [`Archive::quote_paths`].
#[derive(Debug, Clone)]
pub struct PutOptions {
    /// Whether the catalog gets the files' paths. It lists their deals in any case.
    pub store_manifest: bool,
    /// The path in the catalog of the one given path, in place of its last component, or the directory of several.
    pub root_name: Option<ArchivePath>,
    /// How long a small file may wait for its receipt.
    pub timeout: Duration,
    /// The client's own key file and data directory. They and the receipt directory are never stored.
    pub excluded_paths: Vec<PathBuf>,
    pub privacy: Privacy,
    /// The results of [`validate_bag`](crate::validate_bag) for the given paths that are bags.
    pub validated_files: Arc<ValidatedFiles>,
    /// How long a file must be unchanged to count as complete.
    pub quiet_period: Duration,
}

impl PutOptions {
    /// Returns the defaults of `zinvault put`.
    pub fn from_config(config: &ClientConfig, network: &Network) -> Self {
        Self {
            store_manifest: true,
            root_name: None,
            timeout: DEFAULT_TIMEOUT_TIME_UNITS * network.time_unit(),
            excluded_paths: config.key_file.iter().chain(&config.data_dir).cloned().collect(),
            privacy: Privacy { prefixes: config.encrypt_prefixes.clone(), ..Privacy::default() },
            quiet_period: QUIET_PERIOD,
            validated_files: Arc::default(),
        }
    }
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
    /// The paths that had other content before.
    pub replaced_count: u64,
}

/// What the tasks of one run share.
struct Run {
    archive: Archive,
    catalog: Arc<Catalog>,
    attaches_entries: bool,
    /// Unset if the run changes nothing, and the account cannot pay for an entry that says so.
    keeps_paths: bool,
    options: PutOptions,
    progress: PutProgress,
    report_file: Box<dyn Fn(FileReport) + Send + Sync>,
    /// The paths that have been reported as failed.
    failed_paths: Mutex<HashSet<PathBuf>>,
    /// Set once every file has been reported. Later passes list files under other names, and report new failures only.
    is_repeating: AtomicBool,
    read_permits: Semaphore,
    replaced_count: AtomicU64,
}

impl Archive {
    /// Stores every file under `paths`, saves the receipts and publishes the catalog.
    ///
    /// Each file's result goes to `report_file` at once.
    pub async fn put_paths(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
        progress: &PutProgress,
        report_file: impl Fn(FileReport) + Send + Sync + 'static,
    ) -> Result<PutSummary, ArchiveError> {
        zinvault_fs::create_directory(self.receipts.directory()).with_path("create", self.receipts.directory())?;
        let catalog = self.catalog()?;
        apply_timeout(options.timeout, catalog.publish_changes()).await?;
        let (mut scan, totals) = self.prepare_scan(paths, options).await?;
        let attaches_entries = self.attaches_entries(&scan).await?;
        let keeps_paths = self.check_run_can_finish(&scan, &totals, options, attaches_entries).await?;
        progress.set_totals(totals.file_count, totals.byte_count);
        let run = Arc::new(Run {
            archive: self.clone(),
            catalog: catalog.clone(),
            attaches_entries,
            keeps_paths,
            options: options.clone(),
            progress: progress.clone(),
            report_file: Box::new(report_file),
            replaced_count: AtomicU64::new(0),
            failed_paths: Mutex::default(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            is_repeating: false.into(),
        });
        loop {
            let (sender, mut receiver) = mpsc::channel(FILES_PER_WRITE);
            let listing = run.list_files(futures::stream::poll_fn(move |context| receiver.poll_recv(context))).boxed();
            let ((), result, ()) = tokio::join!(run.store_files(scan.clone(), sender), listing, run.absorb_listings());
            result.map_err(|error| ArchiveError::Unpublished(error.into()))?;
            if keeps_paths && options.store_manifest {
                let result = apply_timeout(options.timeout, self.store_empty_directories(scan.clone())).await;
                result.map_err(|error| ArchiveError::Unpublished(error.into()))?;
            }
            let revoked_roots = scan.roots.iter().filter(|root| root.is_revoked());
            let unlisted_paths = Vec::from_iter(revoked_roots.map(|root| root.path.clone()));
            if unlisted_paths.is_empty() {
                break;
            }
            run.is_repeating.store(true, Ordering::Relaxed);
            let result = self.prepare_scan(&unlisted_paths, options).await;
            (scan, _) = result.map_err(|error| ArchiveError::Unpublished(error.into()))?;
        }
        if let Err(error) = apply_timeout(options.timeout, catalog.compact_if_due()).await {
            tracing::warn!(%error, "the files are listed, but a later run must compact the catalog's log");
        }
        let (counts, replaced_count) = (progress.get_counts(), run.replaced_count.load(Ordering::Relaxed));
        Ok(PutSummary { saved_count: counts.saved_count, failed_count: counts.failed_count, replaced_count })
    }

    /// Returns whether the run of `scan` attaches its entries to its files' deals.
    pub(super) async fn attaches_entries(&self, scan: &Scan) -> Result<bool, ArchiveError> {
        let view = self.catalog()?.get_local_view();
        let mut attaches_entries = scan.roots.len() <= MAX_ATTACHED_ENTRIES;
        for root in &scan.roots {
            // Deletions may not fit into an entry, and must wait until the file that causes them is stored.
            attaches_entries =
                attaches_entries && !root.path.is_dir() && !has_other_shape(&view, root.name.as_bytes()).await;
        }
        Ok(attaches_entries)
    }

    pub(super) async fn prepare_scan(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
    ) -> Result<(Arc<Scan>, ScanTotals), ArchiveError> {
        let excluded_paths = [&options.excluded_paths[..], &[self.receipts.directory().to_owned()]].concat();
        let catalog_directory = self.client.get_catalog_directory(&self.account.id);
        let (mut scan, view) = (Scan::new(&excluded_paths, self.client.network()), self.catalog()?.fetch_view().await?);
        (scan.quiet_period, scan.validated_files) = (options.quiet_period, options.validated_files.clone());
        let root_paths = scan.remove_excluded_paths(paths, catalog_directory.as_deref().and_then(Path::parent));
        let roots = match &options.root_name {
            None if options.store_manifest => select_roots(&scan, &root_paths, &view).await?,
            Some(directory) if paths.len() > 1 => {
                root_paths.iter().map(|path| build_nested_root(path, directory)).collect::<Result<_, _>>()?
            }
            name => root_paths.iter().map(|path| build_root(path, name.clone())).collect::<Result<_, _>>()?,
        };
        for root in roots.iter().filter(|_| options.store_manifest && !options.validated_files.is_empty()) {
            check_no_former_files(&view, root).await?;
        }
        let scan = Arc::new(self.apply_privacy(scan.with_roots(roots), options, &view).await?);
        let totals = scan.clone().compute_totals().await;
        if totals.file_count == 0 {
            return Err(ArchiveError::NoFiles { paths: paths.to_vec() });
        }
        Ok((scan, totals))
    }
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

/// A [`ScannedFile`] that could be read.
struct PendingFile {
    path: PathBuf,
    is_root: bool,
    root: Arc<Root>,
    content: ScannedContent,
}

impl Run {
    async fn store_files(self: &Arc<Self>, scan: Arc<Scan>, saved_files: mpsc::Sender<SavedFile>) {
        let (mut tasks, unsent_permits) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_UNSENT_FILES)));
        let mut files = scan.hash_files(&self.archive);
        while let Some(ScannedFile { path, is_root, root, content }) = files.next().await
            && let Ok(permit) = unsent_permits.clone().acquire_owned().await
        {
            match content {
                Ok(content) => {
                    let progress = FileProgress::new(&self.progress, content.digest.size, permit);
                    let file = Box::new(PendingFile { path, is_root, root, content });
                    tasks.spawn(self.clone().store_file(file, progress, saved_files.clone()));
                }
                Err(error) => self.report_result(path, Err(error)),
            }
            let result = if tasks.len() < MAX_PENDING_FILES { tasks.try_join_next() } else { tasks.join_next().await };
            if let Some(Err(error)) = result {
                std::panic::resume_unwind(error.into_panic());
            }
        }
        tasks.join_all().await;
        self.progress.0.lock().is_publishing_catalog = true;
    }

    fn report_result(&self, path: PathBuf, result: Result<StoredFile, ArchiveError>) {
        let is_repeating = self.is_repeating.load(Ordering::Relaxed);
        let is_new_failure = result.is_err() && self.failed_paths.lock().insert(path.clone());
        if is_repeating && !is_new_failure {
            return;
        }
        {
            let counts = &mut *self.progress.0.lock();
            counts.saved_count = counts.saved_count.saturating_sub(is_repeating.into());
            *(if result.is_ok() { &mut counts.saved_count } else { &mut counts.failed_count }) += 1;
        }
        (self.report_file)(FileReport { path, result });
    }

    /// `file` and the steps are boxed, because a future keeps their space for as long as the file is pending.
    async fn store_file(
        self: Arc<Self>,
        file: Box<PendingFile>,
        progress: Arc<FileProgress>,
        saved_files: mpsc::Sender<SavedFile>,
    ) {
        let result = match self.attaches_entries {
            true => Box::pin(self.store_with_entry(&file, &progress)).await,
            false => Box::pin(self.obtain_receipt(&file, &progress, None)).await.map(|receipt| (receipt, false)),
        };
        let result = Box::pin(async { self.finish_file(&file, result?, saved_files).await }).await;
        self.report_result(file.path, result);
    }

    fn get_archive_path<'a>(&self, file: &'a PendingFile) -> Option<&'a ArchivePath> {
        self.options.store_manifest.then_some(&file.content.archive_path)
    }

    /// A receipt does not show that a copy is left, so the file is read back. After a failure, the upload checks it again.
    async fn is_still_stored(&self, receipt: &Receipt) -> bool {
        let (Archive { client, account, .. }, file_id) = (&self.archive, receipt.entry().file_id);
        // A deal that the catalog lacks may be from a chain that the network has rejected.
        if !self.catalog.get_local_view().has_deal(receipt.entry()).await {
            match client.find_deal(file_id, Some(account.id)).await.map(|deal| deal.entry) {
                Err(ClientError::NotFound { .. }) => return false,
                Ok(deal) if deal.sequence == receipt.entry().sequence && deal != *receipt.entry() => return false,
                _ => {}
            }
        }
        let _permit = self.read_permits.acquire().await;
        Box::pin(client.is_deal_readable(receipt.saved().volume_id, receipt.entry(), account)).await
    }

    async fn obtain_receipt(
        &self,
        file: &PendingFile,
        progress: &Arc<FileProgress>,
        write: Option<&PendingWrite>,
    ) -> Result<Receipt, ArchiveError> {
        if let Some(receipt) = &file.content.local_receipt
            && Box::pin(self.is_still_stored(receipt)).await
        {
            return Ok(receipt.clone());
        }
        let content = file.content.content.clone();
        let mut request = UploadRequest::new(self.archive.account.clone(), file.content.digest, content);
        request.observer = Some(progress.clone());
        let upload = match write {
            Some(write) => self.archive.client.save_with_write(&self.catalog, &request, write).boxed(),
            None => self.archive.client.save_deal(&request).boxed(),
        };
        apply_timeout(scale_timeout(self.options.timeout, request.digest.size), upload).await
    }

    /// The stored bytes are those of the hash, so a file that has changed since its last read has not failed.
    async fn finish_file(
        &self,
        file: &PendingFile,
        (receipt, is_listed): (Receipt, bool),
        saved_files: mpsc::Sender<SavedFile>,
    ) -> Result<StoredFile, ArchiveError> {
        let (path, version) = (file.path.clone(), file.content.version);
        if run_blocking(move || version.is_outdated(&path)).await {
            tracing::warn!("{:?} has changed since it was read; run `put` again to store its new content", file.path);
        }
        if !is_listed {
            let saved_file = SavedFile {
                deal: *receipt.entry(),
                path: self.get_archive_path(file).cloned(),
                local_file: file.content.to_local_file(),
                root: file.root.clone(),
                expired_deal: file.content.expired_deal.clone(),
            };
            // The receiver outlives every sender.
            let _ = saved_files.send(saved_file).await;
        }
        if file.content.local_receipt.as_ref().is_some_and(|it| it.entry() == receipt.entry()) && !file.is_root {
            return Ok(StoredFile {
                receipt_path: self.archive.receipts.get_receipt_path(&receipt.entry().file_id),
                receipt,
            });
        }
        let form = if file.is_root { ReceiptForm::Standalone } else { ReceiptForm::Compact };
        Box::pin(self.save_receipts(receipt, form)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_of_a_pending_file_is_small() {
        fn get_future_size<A, B, C, D, F>(_: impl Fn(A, B, C, D) -> F) -> usize {
            size_of::<F>()
        }
        let size = get_future_size(Run::store_file);
        assert!(size <= 512, "each of {MAX_PENDING_FILES} tasks takes {size} bytes");
    }
}
