//! An account's catalog: every deal that it made and every name that it gave, encrypted and stored on the network.
//!
//! The ledger holds one pointer for each account, which names the catalog's head. `docs/catalog.md` has the design.

mod condition;
mod manifest;
#[doc(hidden)]
pub mod memory_store;
mod outbox;
mod publish;
mod records;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;
mod tree;
mod uploads;
mod view;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::Instant;
use zinvault_ledger::ids::{AccountId, Credits, FileId};

pub use condition::{Condition, EtagSet};
pub use manifest::{ArchivePath, ManifestEntry, encode_manifest};
use outbox::Outbox;
pub use publish::Draft;
pub use records::{Attributes, Change, Entry, EntryDocument, ListedDeal, ListedFile, Origin, PathVersion};
use snapshot::Snapshot;
pub use snapshot::{Revision, get_real_time};
pub use store::CatalogStore;
use tree::{BlockReader, Secret, Sources, Table};
pub(crate) use uploads::Catalogs;
pub use view::{EntryCursor, FileCursor, Naming, RenewalRules, Setting, View, compute_next_time, is_at_or_below};

use crate::{AccountKey, ClientError};

/// How long a caller that can do without the newest state waits for it.
const REFRESH_TIMEOUT_TIME_UNITS: u32 = 3;

fn build_read_error(file_id: FileId, cause: impl std::fmt::Display) -> ClientError {
    ClientError::Catalog(format!("cannot read catalog file {file_id}: {cause}"))
}

/// One process's handle of an account's catalog. Any number of processes may write to one catalog.
pub struct Catalog {
    account: Arc<AccountKey>,
    secret: Secret,
    store: Arc<dyn CatalogStore>,
    reader: Arc<BlockReader>,
    outbox: Arc<Outbox>,
    snapshot: Mutex<Arc<Snapshot>>,
    /// When the last refresh started, and its result. Held while `snapshot` is being replaced.
    last_refresh: tokio::sync::Mutex<Option<(Instant, Result<(), ClientError>)>>,
    /// Guards the prices of the files that were stored since this process's last published head.
    publication_lock: tokio::sync::Mutex<Mutex<HashMap<FileId, Credits>>>,
    /// Holds the cache of a catalog without a directory.
    temporary_directory: Option<TempDir>,
}

impl Catalog {
    /// Opens the catalog without any network I/O. `directory` keeps its cache and its unpublished changes.
    pub fn open(
        store: Arc<dyn CatalogStore>,
        account: Arc<AccountKey>,
        directory: Option<PathBuf>,
    ) -> Result<Self, ClientError> {
        let temporary_directory = directory.is_none().then(tempfile::tempdir).transpose();
        let temporary_directory = temporary_directory
            .map_err(|cause| ClientError::Catalog(format!("cannot create a directory for the catalog: {cause}")))?;
        let cache_parent = directory.as_deref().or(temporary_directory.as_ref().map(TempDir::path));
        let reader = BlockReader::new(store.clone(), cache_parent.map(|path| path.join("cache")).unwrap_or_default());
        let error = Some(ClientError::Catalog("the catalog has not been loaded from the network yet".into()));
        Ok(Self {
            secret: Secret::from(&account.keyring),
            account,
            store,
            reader: Arc::new(reader),
            outbox: Outbox::open(directory)?,
            snapshot: Mutex::new(Arc::new(Snapshot { error, ..Snapshot::default() })),
            last_refresh: Default::default(),
            publication_lock: Default::default(),
            temporary_directory,
        })
    }

    /// Returns the id of the account.
    pub fn account_id(&self) -> AccountId {
        self.account.id
    }

    /// Returns whether an applied change outlives this process before it is published.
    pub fn has_directory(&self) -> bool {
        self.temporary_directory.is_none()
    }

    /// Returns the number of unpublished records.
    pub fn count_unpublished_records(&self) -> usize {
        self.outbox.count_records()
    }

    /// Makes `change` durable on the local disk and visible in later views. After an error it is in memory only.
    pub async fn apply_change(&self, change: Change) -> Result<(), ClientError> {
        if change.0.is_empty() { Ok(()) } else { self.outbox.append_records(change.0).await }
    }

    /// Returns the catalog as of the last final block.
    pub async fn fetch_view(&self) -> Result<View, ClientError> {
        self.refresh_snapshot().await.map(|_| self.get_local_view())
    }

    /// Returns the catalog as of at most one time unit ago, or the last known state if the network does not answer.
    pub async fn get_recent_view(&self) -> View {
        let time_unit = self.store.time_unit();
        let min_start_time = Instant::now().checked_sub(time_unit).unwrap_or_else(Instant::now);
        let refresh = Box::pin(self.refresh_since(min_start_time));
        if self.snapshot.lock().error.is_some() {
            let _ = refresh.await;
        } else {
            let _ = tokio::time::timeout(REFRESH_TIMEOUT_TIME_UNITS * time_unit, refresh).await;
        }
        self.get_local_view()
    }

    /// Returns the last known state, without any network I/O.
    pub fn get_local_view(&self) -> View {
        // A publication replaces the snapshot before it removes its table, so this order misses no record.
        let tables = self.outbox.list_tables();
        self.build_view(self.snapshot.lock().clone(), tables)
    }

    /// Returns the earlier state, or the manifest, with the id `revision_id`.
    pub async fn fetch_revision_view(&self, revision_id: FileId) -> Result<View, ClientError> {
        self.read_revision(revision_id).await?;
        Ok(self.build_view(Arc::new(self.load_snapshot(Some(revision_id)).await), Vec::new()))
    }

    fn build_view(&self, snapshot: Arc<Snapshot>, mut tables: Vec<Arc<Table>>) -> View {
        tables.push(snapshot.migrated_records.clone());
        View { sources: Sources::new(&self.reader, snapshot.head.list_runs(), tables), snapshot }
    }

    async fn refresh_snapshot(&self) -> Result<Arc<Snapshot>, ClientError> {
        Box::pin(self.refresh_since(Instant::now())).await.map(|()| self.snapshot.lock().clone())
    }

    /// Reads the account's pointer and loads its snapshot, unless a refresh has started after `min_start_time`.
    async fn refresh_since(&self, min_start_time: Instant) -> Result<(), ClientError> {
        let mut last_refresh = self.last_refresh.lock().await;
        if let Some((_, result)) = last_refresh.as_ref().filter(|(start_time, _)| *start_time > min_start_time) {
            return result.clone();
        }
        let start_time = Instant::now();
        self.reader.clear_errors();
        let (result, snapshot) = (self.store.read_account(&self.account).await, self.snapshot.lock().clone());
        if let Ok(account) = &result
            && (account.manifest != snapshot.head_id || snapshot.error.is_some() || snapshot.file_ids.is_empty())
        {
            let new_snapshot = self.load_snapshot(account.manifest).await;
            *self.snapshot.lock() = Arc::new(new_snapshot);
        }
        last_refresh.insert((start_time, result.map(drop))).1.clone()
    }

    /// Moves to the head that this process has just published, unless a refresh has moved past `previous_id`.
    async fn adopt_own_head(&self, head_id: FileId, previous_id: Option<FileId>) {
        let _guard = self.last_refresh.lock().await;
        if self.snapshot.lock().head_id == previous_id {
            let new_snapshot = self.load_snapshot(Some(head_id)).await;
            *self.snapshot.lock() = Arc::new(new_snapshot);
        }
    }
}
