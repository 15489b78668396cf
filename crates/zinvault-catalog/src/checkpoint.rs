//! Stores a checkpoint, which is the state after a prefix of the log, and makes it the account's head.
//!
//! A checkpoint has no changes of its own. The account's nonce makes its commit a compare-and-swap.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, TryStreamExt};
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::ids::{Credits, FileId};
use zinvault_ledger::records::AccountAction;

use crate::compaction::FULL_LOG_THRESHOLD;
use crate::log::list_locations;
use crate::snapshot::Snapshot;
use crate::time::get_current_time_ms;
use crate::tree::{Charge, Commit, CommitFile, Head, LogRange, Secret, Table, UnreadFile};
use crate::{Catalog, Change};

/// Bounds the parts in memory.
const MAX_CONCURRENT_FILES: usize = 32;
/// The cache is cleaned after about one in this many checkpoints.
const CHECKPOINTS_PER_CLEANUP: u32 = 16;
const DAY_MS: u64 = 86_400_000;
const MAX_HEAD_CHARGES: usize = 16;
/// Keeps the sum of the absorbed entries' prices apart from their checkpoint's own charge, which has the same time.
pub(crate) const ENTRY_CHARGE_ID: FileId = zinvault_ledger::Hash([u8::MAX; 32]);

impl Catalog {
    /// Stores a checkpoint, unless one has absorbed the location at `position`.
    ///
    /// It fails for an incomplete catalog, unless the log is about to be full.
    pub(crate) async fn absorb_location(&self, position: LogPosition) -> Result<(), ClientError> {
        let _guard = self.checkpoint_lock.lock().await;
        loop {
            let snapshot = self.fetch_base().await?;
            if snapshot.absorbed_position.max(snapshot.ledger_log.start_position) > position {
                return Ok(());
            } else if snapshot.ledger_log.count_locations() < FULL_LOG_THRESHOLD {
                snapshot.error.clone().or(snapshot.log.error.clone()).map_or(Ok(()), Err)?;
            }
            if self.commit_checkpoint(&snapshot, None).await? {
                return Ok(());
            }
        }
    }

    /// Replaces the account's key on the ledger by that of `new_keyring`, which can then read the catalog.
    ///
    /// The old key cannot read the changes that follow.
    pub async fn rotate_key(&self, new_keyring: &Keyring) -> Result<(), ClientError> {
        Box::pin(self.publish_changes()).await?;
        let (new_key, _guard) = (new_keyring.public_key(), self.checkpoint_lock.lock().await);
        loop {
            let account = self.store.read_account(&self.account, 0).await?.account;
            if account.key == new_key {
                return Ok(());
            } else if account.manifest.is_none() && account.catalog_log.count_locations() == 0 {
                self.store.submit_action(&self.account, account.nonce, AccountAction::RotateKey { new_key }).await?;
            } else {
                self.commit_checkpoint(&self.fetch_base().await?, Some(new_keyring)).await?;
            }
        }
    }

    /// Computes what a checkpoint would cost now.
    pub(crate) async fn quote_checkpoint(&self) -> Result<Credits, ClientError> {
        let (snapshot, (sender, receiver)) = (self.fetch_base().await?, mpsc::channel(0));
        Ok(tokio::join!(self.build_checkpoint(&snapshot, self.secret, sender), receiver.count()).0.1)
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

    /// Returns `false` if another writer has replaced the head of `snapshot` first.
    async fn commit_checkpoint(&self, snapshot: &Snapshot, new_keyring: Option<&Keyring>) -> Result<bool, ClientError> {
        let ((sender, receiver), next_secret) = (mpsc::channel(0), new_keyring.map_or(self.secret, Secret::from));
        let store_file = |CommitFile { file_id, bytes, min_expiry_ms }| async move {
            let mut deal = self.store.write_file(&self.account, bytes.clone(), 0).await?;
            // An interrupted checkpoint may have stored the same bytes long ago.
            if deal.height <= snapshot.height && deal.expires_at_ms < min_expiry_ms {
                deal = self.store.write_file(&self.account, bytes.clone(), deal.sequence + 1).await?;
            }
            self.reader.cache_file(file_id, bytes).await;
            Ok::<_, ClientError>(deal)
        };
        let checkpoint = async { Ok(self.build_checkpoint(snapshot, next_secret, sender).await) };
        let uploads = receiver.map(store_file).buffer_unordered(MAX_CONCURRENT_FILES).try_collect::<Vec<_>>().boxed();
        let ((manifest, _), deals) = tokio::try_join!(Box::pin(checkpoint), uploads)?;

        // The ledger keeps the last location. Earlier releases fail on its entries, but would only warn of an old head.
        let log = &snapshot.ledger_log;
        let absorbed_end = log.end_position().saturating_sub(1).max(log.start_position);
        let action =
            AccountAction::CommitCatalog { manifest, absorbed_end, new_key: new_keyring.map(Keyring::public_key) };
        let state = loop {
            let result = match self.store.read_account(&self.account, 0).await {
                Ok(state) if state.account.manifest != snapshot.head_id => break state,
                Ok(state) => self.store.submit_action(&self.account, state.account.nonce, action.clone()).await,
                Err(error) => Err(error),
            };
            match result {
                Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                result => result?,
            }
        };
        self.min_height.fetch_max(state.height, Ordering::Relaxed);
        if state.account.manifest != Some(manifest) {
            // A statement counts each id once, so the files that the winner has stored too are not listed twice.
            let mut charges = Change::default();
            for deal in deals {
                charges.add_charge(&Charge {
                    time_ms: deal.recorded_at_ms,
                    previous_id: Some(deal.file_id),
                    price: deal.price,
                });
            }
            self.queue_change(charges);
        } else if rand::random_ratio(1, CHECKPOINTS_PER_CLEANUP)
            && let Ok(snapshot) = self.refresh_snapshot().await
            && let Err(error) = self.reader.remove_unused_files(&snapshot.head, snapshot.file_ids.clone()).await
        {
            tracing::debug!(%error, "cannot clean the catalog's cache");
        }
        Ok(state.account.manifest == Some(manifest))
    }

    /// Sends the files of a checkpoint to `files`. Returns the id of its head, and the price of all files.
    async fn build_checkpoint(
        &self,
        snapshot: &Snapshot,
        next_secret: Secret,
        files: mpsc::Sender<CommitFile>,
    ) -> (FileId, Credits) {
        let (mut head, mut log) = (snapshot.head.clone(), snapshot.log.clone());
        let mut tables = vec![log.records.clone(), snapshot.migrated_records.clone()];
        let mut log_range = LogRange { end_position: snapshot.end_position, deferred_locations: Vec::new() };
        if !snapshot.is_complete() {
            // No result is certain, so the new head only names the old one and the locations that follow it.
            let mark = snapshot.ledger_log.last_commit;
            let unread_files = Vec::from_iter(snapshot.head_id.map(|file_id| UnreadFile { file_id, depth: 0, mark }));
            head = Head { unread_files, log_state: head.log_state, ..Head::default() };
            head.log_state.get_or_insert_default().clock_ms = 0;
            log_range =
                LogRange { end_position: 0, deferred_locations: list_locations(&snapshot.ledger_log).collect() };
            (log, tables) = Default::default();
        }
        (head.previous_id, head.log_range) = (snapshot.head_id, Some(log_range));
        head.log_state
            .get_or_insert_default()
            .former_secrets
            .extend((next_secret != self.secret).then_some(self.secret));
        if let Some(&(time_ms, _)) = log.charges.last() {
            let price = log.charges.iter().map(|(_, price)| price).sum();
            head.charges.push(Charge { time_ms, previous_id: Some(ENTRY_CHARGE_ID), price });
        }
        // The day instead of the time gives racing and repeated attempts one head, which is paid for once.
        let day_start_ms = get_current_time_ms() / DAY_MS * DAY_MS;
        let mut time_ms = head.charges.iter().map(|charge| charge.time_ms).fold(day_start_ms, u64::max);
        // The charges of one time are listed as one checkpoint.
        while head.charges.iter().any(|it| it.time_ms == time_ms && it.previous_id != Some(ENTRY_CHARGE_ID)) {
            time_ms += 1;
        }
        if head.charges.len() >= MAX_HEAD_CHARGES {
            let (mut charges, table) = (Change::default(), Arc::<Table>::default());
            head.charges.drain(..).for_each(|charge| charges.add_charge(&charge));
            table.insert_records(charges.0);
            tables.push(table);
        }
        let mut commit = Commit::new(head, [self.secret, next_secret], &*self.store, &self.reader, files);
        commit.add_run(tables, snapshot.compute_max_expiry(), snapshot.end_position).await;
        commit.finish(time_ms, log.listing_lengths.iter().sum()).await
    }
}
