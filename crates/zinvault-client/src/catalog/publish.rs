//! Publishes changes: stores the files of a commit, then sets the account's pointer to its head.
//!
//! The account's nonce makes the second step a compare-and-swap. A writer that loses builds on the winner's head.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::records::AccountAction;

use super::outbox::Batch;
use super::records::{NAME_SECTION, Rank};
use super::snapshot::Snapshot;
use super::tree::{Commit, Head, Secret, Sources, Table};
use super::{Catalog, Change};
use crate::ClientError;

/// Bounds the parts in memory.
const MAX_CONCURRENT_FILES: usize = 32;
const MAX_HEAD_CHARGES: usize = 16;
const MAX_ROOT_NAMES: usize = 4;
/// The cache is cleaned after about one in this many commits.
const COMMITS_PER_CLEANUP: u32 = 16;
/// The delay after repeated failures grows to this many time units.
const MAX_RETRY_TIME_UNITS: u32 = 6;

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

/// Describes the changed paths of `table` in `head`, and returns the greatest time and expiry of its records.
fn summarize_records(table: &Table, head: &mut Head) -> Rank {
    let mut max_rank = Rank::default();
    for (key, value) in table.list_records() {
        let (rank, _) = Rank::split_value(&value).unwrap_or_default();
        max_rank.time_ms = max_rank.time_ms.max(rank.time_ms);
        max_rank.expiry_ms = max_rank.expiry_ms.max(rank.expiry_ms);
        if let [NAME_SECTION, path @ ..] = &key[..] {
            let root_name = path.split(|&byte| byte == b'/').next().unwrap_or_default().to_vec();
            head.changed_path_count += 1;
            if head.root_names.len() < MAX_ROOT_NAMES && !head.root_names.contains(&root_name) {
                head.root_names.push(root_name);
            }
        }
    }
    max_rank
}

impl Catalog {
    /// Returns once every change that was applied before the call is in the catalog that the ledger names.
    ///
    /// It waits out an outage of the network, so apply a timeout if you need one. Dropping the future loses nothing.
    pub async fn publish_changes(&self) -> Result<(), ClientError> {
        while self.outbox.count_records() > 0 {
            let paid_prices = self.publication_lock.lock().await;
            let batch = self.outbox.freeze_batch().await;
            let is_resumed = batch.is_resumed;
            match self.publish_batch(batch, None, &paid_prices).await {
                Ok(_) if is_resumed => {}
                Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                result => return result.map(drop),
            }
        }
        Ok(())
    }

    /// Publishes changes as they are applied, in batches of about one time unit. It never returns.
    pub async fn run_publisher(&self) {
        let mut time_unit_count = 1;
        loop {
            self.outbox.wait_for_records().await;
            // A writer that lost retries at once, so this delay also lets it win the next time.
            let delay = self.store.time_unit() * time_unit_count;
            tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            time_unit_count = match Box::pin(self.publish_changes()).await {
                Ok(()) => 1,
                Err(error) => {
                    tracing::warn!(%error, account_id = %self.account.id, "cannot publish the catalog yet");
                    MAX_RETRY_TIME_UNITS.min(2 * time_unit_count)
                }
            };
        }
    }

    /// Computes what [`Catalog::publish_changes`] would cost now if `draft` were applied first.
    pub async fn quote_draft(&self, draft: Draft) -> Result<Credits, ClientError> {
        self.outbox.list_tables().iter().for_each(|table| draft.0.insert_records(table.list_records()));
        if draft.0.is_empty() {
            return Ok(0);
        }
        let (snapshot, (sender, receiver)) = (self.refresh_snapshot().await?, mpsc::channel(0));
        let commit = self.build_commit(&snapshot, &draft.0, self.secret, HashMap::new(), sender);
        Ok(tokio::join!(commit, receiver.count()).0.1)
    }

    /// Replaces the account's key on the ledger by that of `new_keyring`, which can then read the catalog.
    ///
    /// The old key cannot read the changes that follow.
    pub async fn rotate_key(&self, new_keyring: &Keyring) -> Result<(), ClientError> {
        let (new_key, mut readable_head_id) = (new_keyring.public_key(), None);
        loop {
            let account = self.store.read_account(&self.account).await?;
            if account.key == new_key {
                return Ok(());
            } else if account.manifest == readable_head_id {
                self.store.submit_action(&self.account, account.nonce, AccountAction::RotateKey { new_key }).await?;
            } else {
                let paid_prices = self.publication_lock.lock().await;
                let batch = self.outbox.freeze_batch().await;
                readable_head_id = self.publish_batch(batch, Some(new_keyring.into()), &paid_prices).await?;
            }
        }
    }

    /// Returns the new head. With `next_secret`, it writes one even without changes.
    async fn publish_batch(
        &self,
        batch: Batch,
        next_secret: Option<Secret>,
        paid_prices: &Mutex<HashMap<FileId, Credits>>,
    ) -> Result<Option<FileId>, ClientError> {
        let head_id = loop {
            let snapshot = self.refresh_snapshot().await?;
            let is_done =
                batch.table.is_empty() || (batch.is_resumed && self.is_published(&snapshot, &batch.table).await);
            if is_done && next_secret.is_none() {
                break None;
            }
            let next_secret = next_secret.unwrap_or(self.secret);
            let head_id = self.store_commit(&snapshot, &batch.table, next_secret, paid_prices).await?;
            if self.replace_head(snapshot.head_id, head_id).await? {
                paid_prices.lock().clear();
                self.adopt_own_head(head_id, snapshot.head_id).await;
                break Some(head_id);
            }
            tracing::debug!("another writer has changed the catalog; building on its head");
        };
        self.outbox.remove_batch().await;
        if rand::random_ratio(1, COMMITS_PER_CLEANUP) {
            let snapshot = self.get_local_view().snapshot;
            if let Err(error) = self.reader.remove_unused_files(&snapshot.head, snapshot.file_ids.clone()).await {
                tracing::debug!(%error, "cannot clean the catalog's cache");
            }
        }
        Ok(head_id)
    }

    /// Only a whole batch counts as published, because a renewal repeats published records on purpose.
    async fn is_published(&self, snapshot: &Snapshot, table: &Table) -> bool {
        let sources = Sources::new(&self.reader, snapshot.head.list_runs(), Vec::new());
        for (key, value) in table.list_records() {
            if sources.get_value(key.to_vec()).await.is_none_or(|published_value| published_value < value) {
                return false;
            }
        }
        true
    }

    /// Returns the head's id once every file of the commit has a receipt.
    async fn store_commit(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        next_secret: Secret,
        paid_prices: &Mutex<HashMap<FileId, Credits>>,
    ) -> Result<FileId, ClientError> {
        let ((sender, receiver), earlier_prices) = (mpsc::channel(0), paid_prices.lock().clone());
        let store_file = |(file_id, bytes): (FileId, Bytes)| async move {
            self.store.write_file(&self.account, bytes.clone()).await?;
            paid_prices.lock().insert(file_id, self.store.compute_price(bytes.len() as u64));
            self.reader.cache_file(file_id, bytes).await;
            Ok::<_, ClientError>(())
        };
        let commit = async { Ok(self.build_commit(snapshot, table, next_secret, earlier_prices, sender).await) };
        let uploads = receiver.map(store_file).buffer_unordered(MAX_CONCURRENT_FILES).try_collect::<()>().boxed();
        Ok(tokio::try_join!(Box::pin(commit), uploads)?.0.0)
    }

    async fn build_commit(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        next_secret: Secret,
        earlier_prices: HashMap<FileId, Credits>,
        files: mpsc::Sender<(FileId, Bytes)>,
    ) -> (FileId, Credits) {
        let mut head = Head { previous_id: snapshot.head_id, ..snapshot.head.clone() };
        let max_rank = summarize_records(table, &mut head);
        let max_expiry_ms = head.list_runs().map(|run| run.max_expiry_ms).fold(max_rank.expiry_ms, u64::max);
        // Charges form a run of their own, so that the parts of `table` are the same in every attempt.
        let (mut charges, charge_table) = (Change::default(), Arc::<Table>::default());
        if head.charges.len() >= MAX_HEAD_CHARGES {
            head.charges.drain(..).for_each(|charge| charges.add_charge(&charge));
            charge_table.insert_records(charges.0);
        }
        let mut commit = Commit::new(head, [self.secret, next_secret], &*self.store, &self.reader, files);
        commit.add_run(vec![table.clone(), snapshot.migrated_records.clone()], max_expiry_ms).await;
        commit.add_run(vec![charge_table], max_expiry_ms).await;
        commit.finish(max_rank.time_ms, earlier_prices).await
    }

    /// Returns `false` if another writer replaced `previous_id` first.
    async fn replace_head(&self, previous_id: Option<FileId>, head_id: FileId) -> Result<bool, ClientError> {
        loop {
            let account = self.store.read_account(&self.account).await?;
            if account.manifest != previous_id {
                return Ok(account.manifest == Some(head_id));
            }
            let action = AccountAction::SetManifest { manifest: head_id };
            self.store.submit_action(&self.account, account.nonce, action).await?;
        }
    }
}
