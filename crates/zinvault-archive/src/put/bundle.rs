//! Stores files and directories as one bundle.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::StreamExt;
use zinvault_catalog::{BundleFile, BundleUpload};
use zinvault_client::bundle::check_file_count;
use zinvault_client::receipt::ReceiptForm;
use zinvault_client::{ClientError, Content, FileDigest, FlowId, ProgressObserver};

use super::{PutOptions, StoredFile, apply_timeout, scale_timeout};
use crate::naming::build_naming;
use crate::scan::{Scan, ScannedFile};
use crate::{Archive, ArchiveError, IoContext, Quote, run_blocking};

/// Files are copied in pieces of this many bytes.
const PIECE_LENGTH: usize = 1 << 20;

/// A bundle that has been hashed, and that nothing has been sent or paid for.
pub struct PreparedBundle {
    upload: BundleUpload,
    scan: Arc<Scan>,
    /// The local path and the stored content of each file.
    files: Vec<(PathBuf, Content)>,
}

impl PreparedBundle {
    /// Lists the local paths in the order of the bundle's files.
    pub fn list_paths(&self) -> Vec<PathBuf> {
        self.files.iter().map(|(path, _)| path.clone()).collect()
    }

    fn list_digests(&self) -> &[FileDigest] {
        &self.upload.get_bundle().files
    }

    /// Copies the files, in their order, into one file without a name in `directory`. A file that changed during the
    /// upload would otherwise fail after others are paid for.
    async fn copy_files(&self, directory: &Path) -> Result<File, ArchiveError> {
        let mut copy = tempfile::tempfile_in(directory).with_path("write to", directory)?;
        for ((path, content), digest) in self.files.iter().zip(self.list_digests()) {
            let mut hasher = blake3::Hasher::new();
            for position in (0..digest.size).step_by(PIECE_LENGTH) {
                let length = (digest.size - position).min(PIECE_LENGTH as u64) as usize;
                let piece = content.read_range(position, length).await.with_path("store", path)?;
                hasher.update(&piece);
                copy = run_blocking(move || copy.write_all(&piece).map(|()| copy))
                    .await
                    .with_path("write to", directory)?;
            }
            if digest.file_id != hasher.finalize().into() {
                return Err(std::io::Error::other("it has changed since it was hashed")).with_path("store", path);
            }
        }
        Ok(copy)
    }
}

impl Archive {
    /// Hashes and names every file under `paths`. It fails if any of them cannot be stored.
    ///
    /// With several paths, [`PutOptions::root_name`] is their directory.
    pub async fn prepare_bundle(
        &self,
        paths: &[PathBuf],
        options: &PutOptions,
    ) -> Result<PreparedBundle, ArchiveError> {
        let (scan, totals) = self.prepare_scan(paths, options).await?;
        check_file_count(totals.file_count as usize).map_err(ClientError::Refused)?;
        let (catalog, mut scanned_files) = (self.catalog()?, scan.clone().hash_files(self));
        let (view, mut bundle_files, mut files) = (catalog.get_local_view(), Vec::new(), Vec::new());
        while let Some(ScannedFile { path, root, content, .. }) = scanned_files.next().await {
            let scanned = content?;
            let (archive_path, digest) = (&scanned.archive_path, scanned.digest);
            let old_entry = view.find_entry(archive_path.as_bytes()).await;
            let naming =
                build_naming(Some(archive_path), old_entry.as_ref(), digest.file_id, &scanned.to_local_file(), &root);
            let to_error = |_| std::io::Error::other("the paths of a bundle must be UTF-8");
            let text = str::from_utf8(archive_path.as_bytes()).map_err(to_error).with_path("store", &path)?;
            bundle_files.push(BundleFile { path: text.to_owned(), digest, attributes: naming.attributes });
            files.push((path, scanned.content));
        }
        let mut private_origins = zinvault_catalog::Change::default();
        for root in &scan.roots {
            private_origins.append(root.describe_privacy(&view).await);
        }
        Ok(PreparedBundle { upload: BundleUpload::begin(&catalog, bundle_files, private_origins)?, scan, files })
    }

    /// Computes the price of [`Archive::put_bundle`]. The bundle's index counts as a part of the catalog.
    pub async fn quote_bundle(&self, mut bundle: PreparedBundle) -> Result<Quote, ArchiveError> {
        let (file_count, index_digest) = (bundle.files.len() as u64, bundle.upload.get_bundle().compute_digest());
        let (client, group) = (&self.client, &mut bundle.upload.group);
        let mut digests = group.list_new_files(client).await?;
        let price = group.sum_prices(client, &digests)
            + self.quote_empty_directories(bundle.scan).await?
            + self.catalog()?.quote_compaction().await?;
        digests.retain(|digest| *digest != index_digest);
        let file_price: u64 = digests.iter().map(|digest| client.network().compute_price(digest.size)).sum();
        let (new_file_count, new_byte_count) = (digests.len() as u64, digests.iter().map(|digest| digest.size).sum());
        Ok(Quote {
            file_count,
            new_file_count,
            new_byte_count,
            failed_count: 0,
            manifest_price: price - file_price,
            price,
        })
    }

    /// Stores all files of `bundle` or none, lists them, and saves the bundle's receipt.
    pub async fn put_bundle(
        &self,
        mut bundle: PreparedBundle,
        options: &PutOptions,
        observer: Arc<dyn ProgressObserver>,
    ) -> Result<StoredFile, ArchiveError> {
        let (client, directory) = (&self.client, self.receipts.directory());
        for directory in self.receipts.list_directories() {
            zinvault_fs::create_directory(&directory).with_path("create", &directory)?;
        }
        self.check_directories()?;
        self.receipts.check_receipt_path(&bundle.upload.get_bundle().compute_digest().file_id)?;
        bundle.upload.group.reserve_price(client, options.timeout).await?;
        let (copy, sizes) =
            (bundle.copy_files(directory).await?, Vec::from_iter(bundle.list_digests().iter().map(|it| it.size)));
        let path: Arc<Path> = Path::new(&format!("/dev/fd/{}", copy.as_raw_fd())).into();
        let get_content = |index: usize| Content::File { path: path.clone(), offset: sizes[..index].iter().sum() };
        let saving = bundle.upload.save_bundle(client, get_content, FlowId::default(), Some(observer));
        let receipt = apply_timeout(scale_timeout(options.timeout, sizes.iter().sum()), saving).await?;
        bundle.upload.group.release_reservation();
        let stored = self.keep_receipt(receipt, ReceiptForm::Standalone).await?;
        if let Err(error) = apply_timeout(options.timeout, self.store_empty_directories(bundle.scan)).await {
            tracing::warn!(%error, "the bundle is listed, but its empty directories are not");
        }
        if let Err(error) = apply_timeout(options.timeout, self.catalog()?.compact_if_due()).await {
            tracing::warn!(%error, "the bundle is listed, but a later run must compact the catalog's log");
        }
        Ok(stored)
    }
}
