//! An account's catalog: every deal that it made and every name that it gave, encrypted and stored on the network.
//!
//! The ledger holds one pointer for each account, which names the catalog's checkpoint, and a log of the entries that the
//! checkpoint has not absorbed. `docs/guide/catalog.md` has the design.
//!
//! ```no_run
//! # async fn store_and_read() -> Result<(), Box<dyn std::error::Error>> {
//! use zinvault_catalog::CatalogClient;
//! use zinvault_client::config::ClientConfig;
//! use zinvault_client::{AccountKey, Client, UploadRequest};
//!
//! let config = ClientConfig::read_file("client.toml".as_ref())?;
//! let (client, account) = (Client::from_config(&config)?, AccountKey::from_config(&config)?);
//! let receipt = client.upload_file(&UploadRequest::from_bytes(account, "a filing")).await?;
//! let bytes = client.open_file(receipt.entry().file_id).await?.read_to_vec().await?;
//! assert_eq!(bytes, b"a filing");
//! client.publish_catalogs().await?;
//! # Ok(())
//! # }
//! ```

mod bundle;
mod checkpoint;
mod compaction;
mod condition;
mod encryption;
mod entry;
mod history;
mod legacy;
mod log;
mod manifest;
mod manifest_terms;
#[doc(hidden)]
pub mod memory_store;
mod public;
mod queue;
mod records;
mod relisting;
mod renewal;
pub mod replay;
mod revisions;
mod session;
mod snapshot;
mod store;
mod tail;
#[cfg(test)]
mod tests;
#[cfg(test)]
#[path = "test_clock.rs"]
mod time;
mod tree;
mod uploads;
mod versions;
mod view;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::Instant;
use zinvault_client::{AccountKey, ClientError};

use zinvault_ledger::ids::{AccountId, FileId, Height};

pub use bundle::{BundleError, BundleFile, BundlePlan, BundleUpload, fetch_bundle_receipt};
pub use condition::{Condition, EtagSet};

pub use manifest::{ArchivePath, ManifestEntry, encode_manifest};
use manifest_terms::TermCache;

pub use entry::{Guard, LogEntry, Naming, Write};
pub use legacy::StampedWrite as LegacyWrite;
pub use public::fetch_manifest_view;
pub use queue::Draft;
pub use records::get_root_name;
pub use records::{Attributes, Change, Entry, EntryDocument, ListedDeal, ListedFile, Origin, PathVersion};
pub use renewal::CatalogTerms;
pub use replay::WriteId;
use snapshot::Snapshot;
pub use snapshot::{Revision, get_real_time};
pub use store::{CatalogStore, SavedEntry};
use tree::{BlockReader, Secret, Sources};
pub use uploads::CatalogClient;
pub use view::{EntryCursor, FileCursor, RenewalRules, Setting, View, is_at_or_below, normalize_text};
pub use writer::PendingWrite;

pub use zinvault_client::AccountState;
#[cfg(not(test))]
use zinvault_client::time;

/// How long a reader waits for the state that a node reports to have the account's last change.
const CHANGE_TIMEOUT_TIME_UNITS: u32 = 6;
/// With two round trips, it bounds the time until a reader sees another process's write.
const MAX_VIEW_AGE: Duration = Duration::from_millis(500);
/// Leaves the rest of [`MAX_VIEW_AGE`] for the refresh.
const REFRESH_AHEAD_AGE: Duration = Duration::from_millis(200);

fn build_read_error(file_id: FileId, cause: impl std::fmt::Display) -> ClientError {
    ClientError::Catalog(format!("cannot read catalog file {file_id}: {cause}"))
}

/// One process's handle of an account's catalog. Any number of processes may write to one catalog.
pub struct Catalog {
    account: Arc<AccountKey>,
    secret: Secret,
    store: Arc<dyn CatalogStore>,
    reader: Arc<BlockReader>,
    terms: Arc<TermCache>,
    /// Has the cache, and possibly the outbox of an earlier release.
    directory: PathBuf,
    snapshot: Mutex<Arc<Snapshot>>,
    /// When the last refresh started, and its result. Held while `snapshot` is being replaced.
    last_refresh: tokio::sync::Mutex<Option<(Instant, Result<(), ClientError>)>>,
    /// The start time in `last_refresh` if that has succeeded, for readers that must not wait for the next refresh.
    last_success_time: Mutex<Option<Instant>>,
    is_refreshing_ahead: AtomicBool,
    checkpoint_lock: tokio::sync::Mutex<()>,
    entry_cache: Mutex<log::EntryCache>,
    session: Arc<Mutex<session::Session>>,
    tail: tail::Tail,
    queued_changes: Mutex<Draft>,
    /// The changes that are being published, or whose publication has failed.
    sent_changes: tokio::sync::Mutex<Draft>,
    /// The state of this block has every write that this process has acknowledged.
    min_height: AtomicU64,
    compaction: compaction::Trigger,
    /// Holds the cache of a catalog without a directory.
    _temporary_directory: Option<TempDir>,
}

impl Catalog {
    /// Opens the catalog without any network I/O. `directory` keeps its cache.
    pub fn open(
        store: Arc<dyn CatalogStore>,
        account: Arc<AccountKey>,
        directory: Option<PathBuf>,
    ) -> Result<Self, ClientError> {
        let temporary_directory = directory.is_none().then(tempfile::tempdir).transpose();
        let temporary_directory = temporary_directory
            .map_err(|cause| ClientError::Catalog(format!("cannot create a directory for the catalog: {cause}")))?;
        let directory = directory.or(temporary_directory.as_ref().map(|it| it.path().into())).unwrap_or_default();
        let reader = BlockReader::new(store.clone(), directory.join("cache"));
        let error = Some(ClientError::Catalog("the catalog has not been loaded from the network yet".into()));
        Ok(Self {
            secret: Secret::from(&account.keyring),
            terms: Arc::new(TermCache::new(store.clone(), account.id)),
            account,
            compaction: compaction::Trigger::new(store.time_unit()),
            store,
            reader: Arc::new(reader),
            directory,
            snapshot: Mutex::new(Arc::new(Snapshot { error, ..Snapshot::default() })),
            last_refresh: Default::default(),
            last_success_time: Default::default(),
            is_refreshing_ahead: Default::default(),
            checkpoint_lock: Default::default(),
            entry_cache: Default::default(),
            session: Default::default(),
            tail: Default::default(),
            queued_changes: Default::default(),
            sent_changes: Default::default(),
            min_height: Default::default(),
            _temporary_directory: temporary_directory,
        })
    }

    /// Returns the id of the account.
    pub fn account_id(&self) -> AccountId {
        self.account.id
    }

    /// Returns the catalog with every change that any process has acknowledged before the call.
    pub async fn fetch_view(&self) -> Result<View, ClientError> {
        let (change_height, snapshot) =
            tokio::join!(self.store.find_last_change(&self.account), self.refresh_snapshot());
        // Stale nodes give a low hint, and the state that they prove may precede a block that is known to be final.
        let change_height = change_height.max(self.store.get_final_height());
        if snapshot?.height < change_height {
            // The height is a hint, so it may never be reached.
            let timeout = CHANGE_TIMEOUT_TIME_UNITS * self.store.time_unit();
            drop(tokio::time::timeout(timeout, self.store.read_account(&self.account, change_height)).await);
            self.refresh_snapshot().await?;
        }
        Ok(self.get_local_view())
    }

    /// Returns the catalog as of half a second ago or later, with all writes that this process has acknowledged. If
    /// the network does not answer, it returns the last known state, for which [`View::check_complete`] fails.
    pub async fn get_recent_view(&self) -> View {
        if self.last_success_time.lock().is_some_and(|time| time.elapsed() < MAX_VIEW_AGE)
            && let Some(view) = self.find_view_with_own_writes()
        {
            return view;
        }
        let min_start_time = Instant::now().checked_sub(MAX_VIEW_AGE).unwrap_or_else(Instant::now);
        let result = Box::pin(self.refresh_since(min_start_time, self.min_height.load(Ordering::Relaxed))).await;
        let view = self.get_local_view();
        if let Err(error) = result {
            let _ = view.sources.first_error.set(error);
        }
        view
    }

    /// Starts a refresh in the background if the state is aging, so that a series of readers never waits for one.
    pub fn refresh_ahead(self: &Arc<Self>) {
        let success_time = *self.last_success_time.lock();
        let Some(success_time) = success_time.filter(|time| time.elapsed() >= REFRESH_AHEAD_AGE) else { return };
        if !self.is_refreshing_ahead.swap(true, Ordering::Relaxed) {
            let catalog = self.clone();
            tokio::spawn(async move {
                // The next reader gets the error.
                let _ = catalog.refresh_since(success_time, 0).await;
                catalog.is_refreshing_ahead.store(false, Ordering::Relaxed);
            });
        }
    }

    /// Returns the last known state, without any network I/O.
    pub fn get_local_view(&self) -> View {
        self.build_view(self.snapshot.lock().clone())
    }

    /// Like [`Catalog::get_local_view`], unless that state lacks a write that this process has acknowledged.
    pub fn find_view_with_own_writes(&self) -> Option<View> {
        Some(self.get_local_view()).filter(|view| view.snapshot.height >= self.min_height.load(Ordering::Relaxed))
    }

    fn build_view(&self, snapshot: Arc<Snapshot>) -> View {
        let tables = vec![snapshot.migrated_records.clone(), snapshot.log.records.clone()];
        let sources = Sources::new(&self.reader, snapshot.head.list_runs(), tables);
        View { sources, snapshot, terms: self.terms.clone(), resolves_terms: false }
    }

    async fn refresh_snapshot(&self) -> Result<Arc<Snapshot>, ClientError> {
        let refresh = Box::pin(self.refresh_since(Instant::now(), self.min_height.load(Ordering::Relaxed)));
        refresh.await.map(|()| self.snapshot.lock().clone())
    }

    /// Loads the account's state, unless a refresh has started after `min_start_time` and reached `min_height`.
    async fn refresh_since(&self, min_start_time: Instant, min_height: Height) -> Result<(), ClientError> {
        let mut last_refresh = self.last_refresh.lock().await;
        let old_snapshot = self.snapshot.lock().clone();
        if let Some((_, result)) = last_refresh.as_ref().filter(|(start_time, _)| *start_time > min_start_time)
            && (result.is_err() || old_snapshot.height >= min_height)
        {
            return result.clone();
        }
        let start_time = Instant::now();
        self.reader.clear_errors();
        let result = self.store.read_account(&self.account, self.min_height.load(Ordering::Relaxed)).await;
        if let &Ok(AccountState { ref account, height }) = &result {
            self.session.lock().set_end_position(account.catalog_log.end_position());
            let (head_id, mut snapshot) = (account.manifest, Snapshot::clone(&old_snapshot));
            if head_id != snapshot.head_id
                || !snapshot.is_complete()
                || head_id.is_some() && snapshot.file_ids.is_empty()
            {
                let empty_snapshot = Snapshot { head_id, ..Snapshot::default() };
                snapshot = self.load_snapshot(empty_snapshot, account.catalog_log.last_commit).await;
            }
            self.apply_log(&mut snapshot, account).await;
            *self.snapshot.lock() = Arc::new(Snapshot { height, ..snapshot });
        }
        *self.last_success_time.lock() = result.is_ok().then_some(start_time);
        last_refresh.insert((start_time, result.map(drop))).1.clone()
    }
}
