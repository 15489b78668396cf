//! Decides what one commit contains: the log's records, the writer's own changes and the list of charges.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use zinvault_client::ClientError;
use zinvault_ledger::ids::{Credits, FileId};

use super::outbox::Batch;
use super::records::{
    BUCKET_SECTION, NAME_SECTION, RENEWAL_SECTION, Rank, WRITE_SECTION, build_key, get_root_name, to_released_key,
};
use super::snapshot::Snapshot;
use super::tree::{
    Charge, Commit, CommitFile, Head, PROVISIONAL_TIME_FLAG, Record, Run, RunOrder, RunTime, Secret, Sources, Table,
    UnreadFile, read_overriding_settings, replace_time, split_time,
};
use super::writer::QueuedWrite;
use super::{Catalog, Change, compute_next_time};
use crate::time::get_current_time_ms;

const DAY_MS: u64 = 86_400_000;
const MAX_HEAD_CHARGES: usize = 16;
/// Keeps the sum of the absorbed entries' prices apart from their commit's own charge, which has the same time.
pub(crate) const ENTRY_CHARGE_ID: FileId = zinvault_ledger::Hash([u8::MAX; 32]);
const MAX_ROOT_NAMES: usize = 4;

/// Describes the changed paths of `table` in `head`, and returns the greatest time and expiry of its records.
fn summarize_records(table: &Table, head: &mut Head) -> Rank {
    let mut max_rank = Rank::default();
    for (key, value) in table.list_records() {
        let (rank, _) = Rank::split_value(&value).unwrap_or_default();
        max_rank.time_ms = max_rank.time_ms.max(rank.time_ms & !PROVISIONAL_TIME_FLAG);
        max_rank.expiry_ms = max_rank.expiry_ms.max(rank.expiry_ms);
        if let [NAME_SECTION, path @ ..] = &key[..] {
            let root_name = get_root_name(path).to_vec();
            head.changed_path_count += 1;
            if head.root_names.len() < MAX_ROOT_NAMES && !head.root_names.contains(&root_name) {
                head.root_names.push(root_name);
            }
        }
    }
    max_rank
}

/// Finds or builds the record by which a batch with provisional times is recognized once it is published.
pub(crate) fn get_batch_marker(table: &Table) -> Option<Record> {
    if let Some(marker) = table.list_records_below(vec![WRITE_SECTION]).find(|(_, value)| value.is_empty()) {
        return Some(marker);
    }
    let mut hasher = blake3::Hasher::new();
    for record in table.list_records().filter(|(_, value)| split_time(value).0 >= PROVISIONAL_TIME_FLAG) {
        hasher.update(&zinvault_ledger::codec::encode(&record));
    }
    let key = build_key(WRITE_SECTION, hasher.finalize().as_bytes());
    (hasher.count() > 0).then(|| (key.into(), Bytes::new()))
}

impl Catalog {
    /// Only a whole batch counts as published, because a renewal repeats published records on purpose.
    pub(crate) async fn is_published(&self, snapshot: &Snapshot, table: &Table) -> bool {
        let sources = Sources::new(&self.reader, snapshot.head.list_runs(), Vec::new());
        if let Some((key, _)) = get_batch_marker(table) {
            return sources.get_value(key.to_vec()).await.is_some();
        }
        for (key, value) in table.list_records() {
            let key = if snapshot.has_log { key } else { to_released_key(key) };
            if sources.get_value(key.to_vec()).await.is_none_or(|published_value| published_value < value) {
                return false;
            }
        }
        true
    }

    /// Returns the records that a commit on `snapshot` adds for `batch` and `writes`.
    ///
    /// Without a log, nothing can come between `snapshot` and the commit. The writes are then evaluated here, and each
    /// change gets a time after that of the value that it replaces, in the format of protocol version 2.
    pub(crate) async fn prepare_batch(
        &self,
        snapshot: &Snapshot,
        batch: &Batch,
        writes: &[Arc<QueuedWrite>],
    ) -> Result<Batch, ClientError> {
        batch.table.insert_records(get_batch_marker(&batch.table));
        if snapshot.has_log {
            // A late batch overtakes no unsaved entry. Without one, the batch gets the head that is paid for again.
            let is_adopted = batch.is_adopted && snapshot.ledger_log.unsaved_count > 0;
            return Ok(Batch { table: batch.table.clone(), is_adopted, ..*batch });
        }
        let order = RunOrder { max_height: u64::MAX, ..RunOrder::default() };
        let runs = Vec::from_iter(snapshot.head.list_runs().map(|run| Run { order, ..run }));
        let published = Sources::new(&self.reader, runs, vec![snapshot.migrated_records.clone()]);
        let (write_records, mut sources, mut time_ms) = (Arc::<Table>::default(), published.clone(), 0);
        sources.tables.push(write_records.clone());
        for write in writes {
            time_ms = compute_next_time(Some(time_ms));
            write_records.insert_records(write.entry.evaluate_at(&sources, time_ms).await.0);
        }
        let table = Arc::<Table>::default();
        for (key, value) in batch.table.list_records().chain(write_records.list_records()) {
            let is_new = split_time(&value).0 >= PROVISIONAL_TIME_FLAG
                && (!batch.is_adopted || write_records.find_first_record(&key) == Some((key.clone(), value.clone())));
            let mut min_time_ms = 0;
            if is_new && [BUCKET_SECTION, NAME_SECTION, RENEWAL_SECTION].contains(&key[0]) {
                min_time_ms = published.get_value(key.to_vec()).await.map_or(0, |value| split_time(&value).0 + 1);
            }
            let value = replace_time(&value, |time_ms| min_time_ms.max(time_ms & !PROVISIONAL_TIME_FLAG));
            // The released key keeps only the last time of each content. Clients of version 2 ignore the other one.
            table.insert_records([(to_released_key(key.clone()), value.clone()), (key, value)]);
        }
        let has_guard = writes.iter().any(|write| write.entry.stamped.write.guard.is_some());
        match snapshot.error.as_ref().or(sources.first_error.get()).filter(|_| has_guard) {
            Some(error) => Err(ClientError::Unavailable(error.to_string())),
            None => Ok(Batch { table, ..*batch }),
        }
    }

    /// If `table` repeats published settings, reads those of `head` that it lacks. They may be newer and override them.
    async fn read_missing_settings(&self, table: &Table, head: &Head) -> Arc<Table> {
        let copies = Arc::<Table>::default();
        for section in [BUCKET_SECTION, RENEWAL_SECTION] {
            let records = table.list_records_below(vec![section]);
            copies.insert_records(records.filter(|(_, value)| split_time(value).0 < PROVISIONAL_TIME_FLAG));
        }
        let all_runs = Sources::new(&self.reader, head.list_runs(), Vec::new());
        let settings = read_overriding_settings(&Sources::new(&self.reader, [], vec![copies.clone()]), &all_runs).await;
        for (key, value) in copies.list_records() {
            settings.remove_record_if(&key, |published_value| *published_value <= *value);
        }
        settings
    }

    pub(crate) async fn build_commit(
        &self,
        snapshot: &Snapshot,
        batch: &Batch,
        next_secret: Secret,
        earlier_prices: HashMap<FileId, Credits>,
        files: mpsc::Sender<CommitFile>,
    ) -> (FileId, Credits) {
        let mut head = Head { previous_id: snapshot.head_id, ..snapshot.head.clone() };
        let (mut log, mut migrated_records) = (snapshot.log.clone(), snapshot.migrated_records.clone());
        if snapshot.has_log && !snapshot.is_complete() {
            // The positions so far have no certain times, so the new head only names the old one.
            let mark = snapshot.ledger_log.last_commit;
            let unread_files = Vec::from_iter(snapshot.head_id.map(|file_id| UnreadFile { file_id, depth: 0, mark }));
            head = Head { previous_id: snapshot.head_id, unread_files, log_state: head.log_state, ..Head::default() };
            head.log_state.get_or_insert_default().clock_ms = 0;
            (log, migrated_records) = Default::default();
        }
        if let Some(state) = head.log_state.as_mut().filter(|_| next_secret != self.secret) {
            state.former_secrets.push(self.secret);
        }
        if let Some(&(time_ms, _)) = log.charges.last() {
            head.charges.push(Charge {
                time_ms,
                previous_id: Some(ENTRY_CHARGE_ID),
                price: log.charges.iter().map(|it| it.1).sum(),
            });
        }
        let [log_rank, own_rank] = [&log.records, &batch.table].map(|table| summarize_records(table, &mut head));
        let max_expiry_ms = head.list_runs().map(|run| run.max_expiry_ms);
        let max_expiry_ms = max_expiry_ms.fold(log_rank.expiry_ms.max(own_rank.expiry_ms), u64::max);
        let mut time_ms = log_rank.time_ms.max(own_rank.time_ms);
        if batch.table.is_empty() {
            // The day instead of the time gives racing and repeated attempts one head, which is paid for once.
            let day_start_ms = get_current_time_ms() / DAY_MS * DAY_MS;
            time_ms = head.charges.iter().map(|charge| charge.time_ms).fold(time_ms.max(day_start_ms), u64::max);
        }
        // The charges of one time are listed as one commit.
        while head.charges.iter().any(|it| it.time_ms == time_ms && it.previous_id != Some(ENTRY_CHARGE_ID)) {
            time_ms += 1;
        }
        // Charges form a run of their own, so that the parts of `batch` are the same in every attempt.
        let (mut charges, charge_table) = (Change::default(), Arc::<Table>::default());
        if head.charges.len() >= MAX_HEAD_CHARGES {
            head.charges.drain(..).for_each(|charge| charges.add_charge(&charge));
            charge_table.insert_records(charges.0);
        }
        let settings = Box::pin(self.read_missing_settings(&batch.table, &head)).await;
        let mut commit = Commit::new(head, [self.secret, next_secret], &*self.store, &self.reader, files);
        let log_order = RunOrder { time: RunTime::Stored, max_height: log.max_height };
        let own_time = snapshot.has_log.then_some(RunTime::Commit { time_ms: None, is_late: batch.is_adopted });
        let own_order = RunOrder { time: own_time.unwrap_or_default(), max_height: 0 };
        commit.add_run(vec![batch.table.clone()], max_expiry_ms, own_order).await;
        commit.add_run(vec![log.records, migrated_records], max_expiry_ms, log_order).await;
        commit.add_run(vec![charge_table, settings], max_expiry_ms, RunOrder::default()).await;
        commit.finish(time_ms, earlier_prices).await
    }
}
