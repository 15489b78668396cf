//! Applies an account's log to its committed catalog.
//!
//! Each position gets the time of its block, or a millisecond more than the position before it if that is later. All
//! readers thus give a change the same time, and the times have the order of the positions.

use std::collections::HashMap;
use std::sync::Arc;

use zinvault_client::ClientError;
use zinvault_client::wire::StoredEntry;
use zinvault_ledger::account::Account;
use zinvault_ledger::catalog_log::{LogLocation, LogPosition};
use zinvault_ledger::codec;
use zinvault_ledger::ids::{Credits, Height};

use super::records::CHARGE_SECTION;
use super::snapshot::Snapshot;
use super::tree::{RunTime, Sources, Table, split_time};
use super::write::LogEntry;
use super::write::order::ORDER_SECTION;
use super::{Catalog, Change, build_read_error};

/// The entries of the locations that have been fetched.
pub(crate) type EntryCache = HashMap<LogLocation, Arc<[StoredEntry]>>;

/// The log's effect up to a position.
#[derive(Clone, Default)]
pub(crate) struct AppliedLog {
    /// Later snapshots of the same head add to this table.
    pub records: Arc<Table>,
    /// The time and the price of each entry.
    pub charges: Vec<(u64, Credits)>,
    /// No entry was recorded in a later block.
    pub max_height: Height,
    pub has_expired_location: bool,
    /// Why an entry may be missing or wrongly evaluated.
    pub error: Option<ClientError>,
}

impl Snapshot {
    pub(crate) fn advance_clock(&mut self, block_time_ms: u64) -> u64 {
        let clock_ms = &mut self.head.log_state.get_or_insert_default().clock_ms;
        *clock_ms = block_time_ms.max(*clock_ms + 1);
        *clock_ms
    }

    /// Adds the changes of the commits that precede the location at `position`, and returns their order records.
    pub(crate) fn apply_commits(&mut self, position: LogPosition) -> Change {
        let mut orders = Change::default();
        while let Some((mark, mut run)) = self.unplaced_runs.pop_if(|(mark, _)| mark.position <= position) {
            if let RunTime::Commit { time_ms, is_late } = &mut run.order.time {
                let time_ms = *time_ms.insert(self.advance_clock(mark.time_ms));
                if !*is_late {
                    orders.add_commit_order(mark.time_ms, time_ms);
                }
            }
            self.head.idle_runs.push(run);
        }
        orders
    }
}

impl Catalog {
    /// Extends `snapshot` to the end of the log of `account`, whose head it has.
    pub(crate) async fn apply_log(&self, snapshot: &mut Snapshot, account: &Account) {
        let log = &account.catalog_log;
        let first_position = snapshot.ledger_log.end_position().max(log.start_position);
        let locations = log.locations.get((first_position - log.start_position) as usize..).unwrap_or_default();
        let mut result = self.start_clock(snapshot).await.and(self.fetch_locations(&log.locations).await);
        // The shared table changes only at the end, so that dropping this future leaves it as it was.
        let (new_records, order_records) = (Arc::<Table>::default(), Arc::<Table>::default());
        for (position, location) in (first_position..).zip(locations) {
            order_records.insert_records(self.verify_and_apply_commits(snapshot, position, &new_records).await.0);
            let tables = vec![
                snapshot.migrated_records.clone(),
                snapshot.log.records.clone(),
                new_records.clone(),
                order_records.clone(),
            ];
            let sources = Sources::new(&self.reader, snapshot.head.list_runs(), tables);
            let entries = self.entry_cache.lock().get(location).cloned();
            snapshot.log.has_expired_location |= entries.as_ref().is_some_and(|entries| entries.is_empty());
            for stored in entries.unwrap_or_default().iter() {
                let leaf = &stored.leaves.entry;
                let time_ms = snapshot.advance_clock(leaf.recorded_at_ms);
                snapshot.log.charges.push((time_ms, leaf.price));
                snapshot.log.max_height = snapshot.log.max_height.max(leaf.height);
                match self.decode_entry(snapshot, account, stored) {
                    Ok(Some(entry)) => {
                        let mut records = entry.evaluate_with_leaf(&sources, time_ms, Some(leaf)).await.0;
                        order_records
                            .insert_records(records.extract_if(.., |(key, _)| key.first() == Some(&ORDER_SECTION)));
                        new_records.insert_records(records);
                    }
                    Ok(None) => tracing::warn!(id = %leaf.file_id, "no key of the account decrypts a catalog entry"),
                    Err(error) => result = Err(error),
                }
            }
            result = result.and(sources.first_error.get().cloned().map_or(Ok(()), Err));
        }
        order_records.insert_records(self.verify_and_apply_commits(snapshot, LogPosition::MAX, &new_records).await.0);
        if log.unsaved_count > 0 && !order_records.is_empty() {
            new_records.insert_records(order_records.list_records());
            snapshot.log.max_height = snapshot.log.max_height.max(self.store.get_final_height());
        }
        snapshot.log.records.insert_records(new_records.list_records());
        (snapshot.ledger_log, snapshot.log.error) = (log.clone(), result.err());
    }

    /// Sets the clock past all times that writers' clocks gave before the network had catalog logs.
    async fn start_clock(&self, snapshot: &mut Snapshot) -> Result<(), ClientError> {
        let sources = Sources::new(&self.reader, snapshot.head.list_runs(), Vec::new());
        let state = snapshot.head.log_state.get_or_insert_default();
        if std::mem::take(&mut snapshot.has_writer_times) {
            let mut charges = sources.open_cursor(vec![CHARGE_SECTION]);
            while let Some((_, value)) = charges.read_record().await {
                state.clock_ms = state.clock_ms.max(split_time(&value).0);
            }
            state.clock_ms = snapshot.head.charges.iter().map(|charge| charge.time_ms).fold(state.clock_ms, u64::max);
        }
        sources.first_error.get().cloned().map_or(Ok(()), Err)
    }

    /// Makes the cache hold exactly `locations`, as far as they can be read.
    async fn fetch_locations(&self, locations: &[LogLocation]) -> Result<(), ClientError> {
        let missing_locations = {
            let mut cache = self.entry_cache.lock();
            *cache = locations.iter().filter_map(|location| cache.remove_entry(location)).collect();
            Vec::from_iter(locations.iter().filter(|location| !cache.contains_key(location)).copied())
        };
        let (results, mut last_result) = (self.store.read_log(&self.account, &missing_locations).await, Ok(()));
        for (location, result) in results {
            match result {
                Ok(entries) => drop(self.entry_cache.lock().insert(location, entries.into())),
                Err(error) => last_result = Err(ClientError::Catalog(format!("cannot read the catalog log: {error}"))),
            }
        }
        last_result
    }

    fn decode_entry(
        &self,
        snapshot: &Snapshot,
        account: &Account,
        stored: &StoredEntry,
    ) -> Result<Option<LogEntry>, ClientError> {
        let entry_id = stored.leaves.entry.file_id;
        match self.list_secrets(snapshot).iter().find_map(|secret| secret.decrypt_entry(&stored.bytes)) {
            Some(plaintext) => match codec::decode::<LogEntry>(&plaintext, plaintext.len()) {
                Ok(entry) => Ok(Some(LogEntry { deal: stored.leaves.file.or(entry.deal), ..entry })),
                Err(error) => Err(build_read_error(entry_id, error)),
            },
            None if account.key == self.account.keyring.public_key() => Ok(None),
            None => Err(build_read_error(entry_id, "the account's key has been rotated")),
        }
    }
}
