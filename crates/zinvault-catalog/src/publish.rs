//! Publishes changes: stores the files of a commit, then sets the account's pointer to its head.
//!
//! The account's nonce makes the second step a compare-and-swap. A writer that loses builds on the winner's head.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::records::AccountAction;

use super::intent::can_append_entry;
use super::outbox::Batch;
use super::snapshot::Snapshot;
use super::tree::{CommitFile, Secret, Sources, Table};
use super::writer::QueuedWrite;
use super::{Catalog, Change};

/// Bounds the parts in memory.
const MAX_CONCURRENT_FILES: usize = 32;
/// The cache is cleaned after about one in this many commits.
const COMMITS_PER_CLEANUP: u32 = 16;

/// What makes a commit necessary beside unpublished changes. Every commit absorbs the log.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    Changes,
    /// The log still has the location at this position.
    Compaction(LogPosition),
    Rotation(&'a Keyring),
}

/// Changes whose price is being computed.
#[derive(Default)]
pub struct Draft(Arc<Table>);

impl Draft {
    /// Adds `change`.
    pub fn add_change(&self, change: Change) {
        self.0.insert_records(change.0);
    }

    /// Returns the number of records.
    pub fn count_records(&self) -> usize {
        self.0.count_records()
    }
}

impl Catalog {
    /// Returns once every change that was applied before the call is in the catalog that the ledger names.
    ///
    /// It waits out an outage of the network, so apply a timeout if you need one. Dropping the future loses nothing.
    pub async fn publish_changes(&self) -> Result<(), ClientError> {
        while self.outbox.count_records() > 0 {
            match self.publish_batch(Purpose::Changes).await {
                Ok(Batch { is_resumed: true, .. }) => {}
                Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                result => return result.map(drop),
            }
        }
        Ok(())
    }

    /// Finishes the commit of a process that ended during it. Later views then show where its changes stand.
    pub async fn finish_adopted_commit(&self) -> Result<(), ClientError> {
        if self.outbox.has_adopted_batch() { self.publish_batch(Purpose::Changes).await.map(drop) } else { Ok(()) }
    }

    /// Computes what [`Catalog::publish_changes`] would cost now if `draft` were applied first.
    pub async fn quote_draft(&self, draft: Draft) -> Result<Credits, ClientError> {
        if draft.0.is_empty() && self.outbox.count_records() == 0 {
            return Ok(0);
        }
        self.quote_commit(draft.0).await
    }

    pub(crate) async fn quote_commit(&self, table: Arc<Table>) -> Result<Credits, ClientError> {
        let (mut snapshot, (sender, receiver)) = (self.fetch_base().await?, mpsc::channel(0));
        let (intent_price, closing_records) = self.quote_intents(&mut snapshot, table.list_records()).await?;
        table.insert_records(closing_records.0);
        self.outbox.list_tables().iter().for_each(|own_table| table.insert_records(own_table.list_records()));
        let batch = self.prepare_batch(&snapshot, &Batch { table, ..Batch::default() }, &[]).await?;
        let commit = self.build_commit(&snapshot, &batch, self.secret, HashMap::new(), sender);
        Ok(intent_price + tokio::join!(commit, receiver.count()).0.1)
    }

    /// Replaces the account's key on the ledger by that of `new_keyring`, which can then read the catalog.
    ///
    /// The old key cannot read the changes that follow.
    pub async fn rotate_key(&self, new_keyring: &Keyring) -> Result<(), ClientError> {
        self.publish_batch(Purpose::Rotation(new_keyring)).await.map(drop)
    }

    /// Returns the current snapshot, with a table of log records that no refresh extends.
    async fn fetch_base(&self) -> Result<Snapshot, ClientError> {
        self.refresh_snapshot().await?;
        let _guard = self.last_refresh.lock().await;
        let mut snapshot = Snapshot::clone(&self.snapshot.lock());
        let shared_records = std::mem::take(&mut snapshot.log.records);
        snapshot.log.records.insert_records(shared_records.list_records());
        Ok(snapshot)
    }

    /// Commits the outbox's next batch and the queued writes, unless neither they nor `purpose` need it.
    pub(crate) async fn publish_batch(&self, purpose: Purpose<'_>) -> Result<Batch, ClientError> {
        self.publish_locked(purpose, &*self.publication_lock.lock().await).await
    }

    pub(crate) async fn publish_locked(
        &self,
        purpose: Purpose<'_>,
        paid_prices: &Mutex<HashMap<FileId, Credits>>,
    ) -> Result<Batch, ClientError> {
        let batch = {
            let mut own_intents = self.own_intents.write().await;
            let batch = self.outbox.freeze_batch().await;
            own_intents.retain(|_, _| batch.is_resumed);
            batch
        };
        let new_keyring = if let Purpose::Rotation(keyring) = purpose { Some(keyring) } else { None };
        let has_records = !batch.table.is_empty();
        let (mut is_published, mut has_lost_race, mut is_backdating) = (!has_records, false, false);
        loop {
            let is_queued = |write: &Weak<QueuedWrite>| write.upgrade().is_some_and(|it| it.is_applied.get().is_none());
            self.queued_writes.lock().retain(is_queued);
            if is_published && matches!(purpose, Purpose::Changes) && self.queued_writes.lock().is_empty() {
                break;
            }
            let mut snapshot = self.fetch_base().await?;
            let writes = Vec::from_iter(self.queued_writes.lock().iter().filter_map(Weak::upgrade));
            let writes = if snapshot.has_log { Vec::new() } else { writes };
            is_published = is_published || (batch.is_resumed && self.is_published(&snapshot, &batch.table).await);
            let is_done = match purpose {
                Purpose::Changes => true,
                Purpose::Compaction(position) => snapshot.ledger_log.start_position > position,
                Purpose::Rotation(keyring) => self.rotate_without_commit(keyring, None).await?,
            };
            if is_done && (is_published && writes.is_empty() || new_keyring.is_some()) {
                break;
            }
            // Without a log, a head has no room for the old key's secret, so it must include every earlier head.
            if matches!(purpose, Purpose::Compaction(_)) || new_keyring.is_some() && !snapshot.has_log {
                snapshot.error.clone().or(snapshot.log.error.clone()).map_or(Ok(()), Err)?;
            }
            let unpublished = if is_published { &Batch::default() } else { &batch };
            if !is_published {
                self.check_adopted_records(&snapshot, &batch.table).await?;
                self.check_name_claims(&mut snapshot, &batch.table).await;
            }
            let adopted_count = self.outbox.adopted.lock().count_records();
            let may_overtake =
                snapshot.has_log && !self.outbox.adopted.lock().list_records_in(&unpublished.table).is_empty();
            let is_log_idle = !has_lost_race && snapshot.is_complete() && snapshot.ledger_log.unsaved_count == 0;
            if may_overtake
                && !is_backdating
                && !(snapshot.has_exclusive_commits && is_log_idle && new_keyring.is_none())
            {
                is_backdating = true;
                // An empty entry advances the catalog's clock to the present.
                if can_append_entry(&snapshot) && Box::pin(self.try_append_entry(Change::default())).await {
                    continue;
                }
            }
            let mut prepared = self.prepare_batch(&snapshot, unpublished, &writes).await?;
            if is_backdating {
                prepared = self.backdate_adopted_records(&snapshot, unpublished);
            }
            let next_secret = new_keyring.map_or(self.secret, Secret::from);
            let head_id = self.store_commit(&snapshot, &prepared, next_secret, paid_prices).await?;
            if adopted_count > 0 {
                // An entry that was saved while the files were being stored may supersede an adopted change.
                let current_snapshot = self.refresh_snapshot().await?;
                self.check_adopted_records(&current_snapshot, &batch.table).await?;
                if self.outbox.adopted.lock().count_records() < adopted_count {
                    continue;
                }
            }
            if !self.replace_head(&snapshot, head_id, new_keyring, may_overtake && !is_backdating).await? {
                has_lost_race = true;
                tracing::debug!("another writer has changed the catalog; building on its head");
                continue;
            }
            paid_prices.lock().clear();
            is_published = true;
            let sources = Sources::new(&self.reader, [], vec![prepared.table]);
            for write in writes {
                let last_write = write.entry.stamped.stamp.series_id.find_last_write(&sources).await;
                let _ = write.is_applied.set(last_write.is_none_or(|(_, time_ms)| time_ms.is_some()));
            }
            match new_keyring {
                Some(keyring) if !self.rotate_without_commit(keyring, Some(head_id)).await? => {}
                _ => break,
            }
        }
        if is_published && has_records {
            // Views must not lack the batch between the outbox and the snapshot.
            self.refresh_snapshot().await?;
            self.outbox.remove_batch().await;
        }
        if rand::random_ratio(1, COMMITS_PER_CLEANUP) {
            let snapshot = self.get_local_view().snapshot;
            if let Err(error) = self.reader.remove_unused_files(&snapshot.head, snapshot.file_ids.clone()).await {
                tracing::debug!(%error, "cannot clean the catalog's cache");
            }
        }
        Ok(batch)
    }

    /// Rotates the key if the catalog consists of the head `readable_id` alone. Returns whether the account has the key.
    async fn rotate_without_commit(&self, keyring: &Keyring, readable_id: Option<FileId>) -> Result<bool, ClientError> {
        let new_key = keyring.public_key();
        loop {
            let account = self.store.read_account(&self.account, 0).await?.account;
            if account.key == new_key || account.manifest != readable_id || account.catalog_log.count_locations() > 0 {
                return Ok(account.key == new_key);
            }
            self.store.submit_action(&self.account, account.nonce, AccountAction::RotateKey { new_key }).await?;
        }
    }

    /// Returns the head's id once every file of the commit has a receipt.
    async fn store_commit(
        &self,
        snapshot: &Snapshot,
        batch: &Batch,
        next_secret: Secret,
        paid_prices: &Mutex<HashMap<FileId, Credits>>,
    ) -> Result<FileId, ClientError> {
        let ((sender, receiver), earlier_prices) = (mpsc::channel(0), paid_prices.lock().clone());
        let store_file = |CommitFile { file_id, bytes, min_expiry_ms }| async move {
            self.write_commit_file(snapshot, bytes.clone(), min_expiry_ms).await?;
            paid_prices.lock().insert(file_id, self.store.compute_price(bytes.len() as u64));
            self.reader.cache_file(file_id, bytes).await;
            Ok::<_, ClientError>(())
        };
        let commit = async { Ok(self.build_commit(snapshot, batch, next_secret, earlier_prices, sender).await) };
        let uploads = receiver.map(store_file).buffer_unordered(MAX_CONCURRENT_FILES).try_collect::<()>().boxed();
        Ok(tokio::try_join!(Box::pin(commit), uploads)?.0.0)
    }

    /// Returns `false` if another writer replaced the head of `snapshot` first, or if the network has been upgraded.
    /// If `is_exclusive`, any new entry has that result too.
    async fn replace_head(
        &self,
        snapshot: &Snapshot,
        manifest: FileId,
        new_keyring: Option<&Keyring>,
        is_exclusive: bool,
    ) -> Result<bool, ClientError> {
        let log = &snapshot.ledger_log;
        let absorbed_end = if snapshot.is_complete() { log.end_position() } else { log.start_position };
        let action = match snapshot.has_log {
            true if is_exclusive => AccountAction::CommitWholeLog { manifest, absorbed_end },
            true => {
                AccountAction::CommitCatalog { manifest, absorbed_end, new_key: new_keyring.map(Keyring::public_key) }
            }
            false => AccountAction::SetManifest { manifest },
        };
        loop {
            // An error must not hide a commit that has succeeded, since queued writes would be evaluated again.
            match self.store.read_account(&self.account, 0).await {
                Ok(state) if state.account.manifest == snapshot.head_id && state.has_log == snapshot.has_log => {
                    if is_exclusive && !state.account.catalog_log.ends_at(absorbed_end) {
                        return Ok(false);
                    }
                    match self.store.submit_action(&self.account, state.account.nonce, action.clone()).await {
                        Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                        result => result?,
                    }
                }
                Ok(state) => {
                    self.min_height.fetch_max(state.height, Ordering::Relaxed);
                    return Ok(self.is_ancestor(manifest, state.account.manifest, snapshot.head_id).await);
                }
                Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns whether `head_id` is `current_id` or one of its predecessors after `base_id`.
    async fn is_ancestor(&self, head_id: FileId, mut current_id: Option<FileId>, base_id: Option<FileId>) -> bool {
        while let Some(file_id) = current_id.filter(|&id| id != head_id && Some(id) != base_id) {
            self.reader.clear_errors();
            match self.read_revision(file_id).await {
                Ok(revision) => current_id = revision.previous_id,
                Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                Err(_) => return false,
            }
        }
        current_id == Some(head_id)
    }
}
