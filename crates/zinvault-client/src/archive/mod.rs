//! Whole directories: storing them with a manifest, listing and restoring them, and renewing their files.

mod catalog;
mod download;
mod group_writer;
mod manifest;
mod put;
mod put_progress;
mod receipt_store;
mod renew;
mod restore;
mod scan;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};

pub use catalog::ManifestSummary;
pub use manifest::{ArchivePath, ManifestEntry};
pub use put::{FileReport, PutOptions, PutSummary, Quote, StoredFile};
pub use put_progress::{PutCounts, PutProgress};
pub use receipt_store::{ReceiptStore, read_receipt_file, write_standalone_receipt};
pub use renew::OwnedFile;

use crate::receipt::ReceiptError;
use crate::run_blocking;
use crate::{AccountKey, Client, ClientError, FileReader};

/// Bounds the segments that concurrent downloads hold in memory.
const MAX_BUFFERED_SEGMENTS: usize = 48;

/// Why an operation on local files and the network failed.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error("cannot {action} {path:?}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: std::io::Error },
    #[error("no result within the timeout of {timeout_s} s; the same command resumes without paying twice")]
    Timeout { timeout_s: u64 },
}

/// Adds the action and the path to an I/O error.
trait IoContext<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, ArchiveError>;
}

impl<T, E: Into<std::io::Error>> IoContext<T> for Result<T, E> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T, ArchiveError> {
        self.map_err(|cause| ArchiveError::Io { action, path: path.to_owned(), cause: cause.into() })
    }
}

/// One account's files on the network, with its local directory of receipts.
#[derive(Clone)]
pub struct Archive {
    pub client: Arc<Client>,
    pub account: Arc<AccountKey>,
    pub receipts: Arc<ReceiptStore>,
    download_permits: Arc<Semaphore>,
}

impl Archive {
    /// Creates the handle. `receipt_directory` is created when the first receipt is saved.
    pub fn new(client: Arc<Client>, account: Arc<AccountKey>, receipt_directory: &Path) -> Self {
        let receipts = Arc::new(ReceiptStore::new(receipt_directory, account.id, client.network().create_verifier()));
        Self { client, account, receipts, download_permits: Arc::new(Semaphore::new(MAX_BUFFERED_SEGMENTS)) }
    }

    /// Waits until there is memory for the download of a file of `size` bytes.
    async fn reserve_download(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        self.download_permits.acquire_many(FileReader::count_buffered_segments(size)).await.ok()
    }
}
