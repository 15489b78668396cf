//! An account's files as a whole: storing directories, restoring and renewing them, and what they cost.

mod bagit;
mod download;
mod empty_directories;
mod expiry;
mod group_writer;
mod naming;
mod output_path;
mod path_renewal;
mod privacy;
mod put;
mod put_progress;
mod quote;
mod receipt_store;
mod renew;
mod renewal_run;
mod restore;
mod restore_plan;
mod scan;
mod stable_file;
mod statement;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use zinvault_ledger::ids::{Credits, FileId};

pub use bagit::{ValidatedFiles, validate_bag};
pub use download::{Decryption, download_content, download_file};
pub use expiry::{Expiries, OwnedFile};
pub use privacy::{Privacy, hash_plaintext};
pub use put::bundle::PreparedBundle;
pub use put::{FileReport, PutOptions, PutSummary, StoredFile};
pub use put_progress::{PutCounts, PutProgress};
pub use quote::Quote;
pub use receipt_store::{ReceiptStore, read_receipt_file, write_standalone_receipt};
pub use renew::Renewal;
pub use renewal_run::{RenewalOptions, RenewalQuote, RenewedFile};
pub use statement::{LineKind, StatementLine};

pub use zinvault_catalog::ArchivePath;
use zinvault_catalog::{Catalog, CatalogClient};
use zinvault_client::receipt::{Receipt, ReceiptError, ReceiptForm};
use zinvault_client::run_blocking;
use zinvault_client::wire::{ErrorCode, SEGMENT_LENGTH, WireError};
use zinvault_client::{AccountKey, Client, ClientError};

/// The default time that a small file may wait for its receipt: one hour at production timing.
pub const DEFAULT_TIMEOUT_TIME_UNITS: u32 = 360;
pub const DEFAULT_RECEIPT_DIRECTORY: &str = "zinvault-receipts";

/// Bounds the memory of the files that are being downloaded or written, beside the segments that are fetched ahead.
const MAX_DOWNLOAD_BYTES: u32 = 128 << 20;
/// What a file of several segments counts against that. It also bounds the number of open files.
const LARGE_DOWNLOAD_BYTES: u32 = 8 << 20;
const MAX_CONCURRENT_LOOKUPS: usize = 2048;
/// As long as a standalone receipt with 600 voters.
const PROBE_FILE_LENGTH: usize = 128 << 10;

/// Why an operation on local files and the network failed.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error(transparent)]
    Bundle(#[from] zinvault_catalog::BundleError),
    #[error("cannot {action} {path:?}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: std::io::Error },
    #[error("no result within the timeout of {timeout_s} s; the same command resumes without paying twice")]
    Timeout { timeout_s: u64 },
    #[error("nothing was stored, since {paths:?} contain no files")]
    NoFiles { paths: Vec<PathBuf> },
    #[error("nothing was stored, since {path:?} is no valid bag; it has {problem_count} problems:\n  {problems}")]
    InvalidBag { path: PathBuf, problem_count: usize, problems: String },
    #[error(
        "nothing was stored, since the catalog has {path:?} and the bag does not, so the restored bag would be \
         invalid; give the bag a new name with --as"
    )]
    FormerBagFile { path: PathBuf },
    #[error("the account's catalog has no path or file id {path:?}; `zinvault ls` lists them")]
    UnknownPath { path: String },
    #[error(
        "cannot tell whether other files have the name of {path:?}; try again later, or name it with --as: {cause}"
    )]
    UnverifiedName { path: PathBuf, cause: ClientError },
    #[error(
        "nothing was stored, since {path:?} is private and this run would store files of its tree in public; \
         pass --encrypt, or --allow-public"
    )]
    PrivateTree { path: PathBuf },
    #[error(
        "file {file_id} is private; reading it needs the key_file of the account that stored it, or --file-key; \
         --ciphertext writes it as it is stored"
    )]
    MissingFileKey { file_id: FileId },
    #[error("file {file_id} is not private, so it has no key")]
    PublicFile { file_id: FileId },
    #[error("the catalog does not list this run's files yet, so run the same command again: {0}")]
    Unpublished(Box<ArchiveError>),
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
    reservations: Arc<path_renewal::Reservations>,
}

impl Archive {
    /// Creates the handle. `receipt_directory` is created when the first receipt is saved.
    pub fn new(client: Arc<Client>, account: Arc<AccountKey>, receipt_directory: &Path) -> Self {
        let receipts = Arc::new(ReceiptStore::new(receipt_directory, account.id, client.network().create_verifier()));
        Self {
            client,
            account,
            receipts,
            download_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_BYTES as usize)),
            reservations: Arc::default(),
        }
    }

    /// Returns the account's catalog.
    pub fn catalog(&self) -> Result<Arc<Catalog>, ClientError> {
        self.client.open_catalog(&self.account)
    }

    /// Like [`Catalog::publish_changes`], with a timeout.
    pub async fn publish_catalog(&self, timeout: Duration) -> Result<(), ArchiveError> {
        let result = put::apply_timeout(timeout, self.catalog()?.publish_changes()).await;
        result.map_err(|error| ArchiveError::Unpublished(error.into()))
    }

    /// Fails if the account cannot pay `price`. The message ends with `detail`.
    pub async fn check_balance(&self, price: Credits, detail: &str) -> Result<(), ArchiveError> {
        let (account_id, balance) = (self.account.id, self.client.get_account(self.account.id).await?.balance);
        if price > balance {
            let message = format!(
                "account {account_id} has a balance of {balance} credits, below the price of {price}; {detail}"
            );
            return Err(ClientError::Refused(WireError::new(ErrorCode::InsufficientBalance, message)).into());
        }
        Ok(())
    }

    /// Fails unless receipts and the catalog's cache can be written to the local disk. Call it before paying.
    pub fn check_directories(&self) -> Result<(), ArchiveError> {
        let catalog_directory = self.client.get_catalog_directory(&self.account.id);
        for directory in self.receipts.list_directories().into_iter().chain(catalog_directory) {
            let file = zinvault_fs::create_temporary_file(&directory.join("probe"), zinvault_fs::DEFAULT_MODE);
            let result = file.and_then(|mut file| file.write_all(&vec![0; PROBE_FILE_LENGTH]));
            result.with_path("write to", &directory)?;
        }
        Ok(())
    }

    /// Saves `receipt` in the receipt directory.
    async fn keep_receipt(&self, receipt: Receipt, form: ReceiptForm) -> Result<StoredFile, ArchiveError> {
        Ok(StoredFile { receipt_path: self.receipts.save_receipt(receipt.clone(), form).await?, receipt })
    }

    /// Waits until there is memory for the download of a file of `size` bytes.
    async fn reserve_download(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        let length = if size <= SEGMENT_LENGTH { size as u32 } else { LARGE_DOWNLOAD_BYTES };
        self.download_permits.acquire_many(length).await.ok()
    }
}
