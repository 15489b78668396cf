//! Keeps the changes of a killed process from replacing later ones.
//!
//! Each name, bucket and renewal rule in an outbox log has a *guard record*: the published time that its writer saw.
//! The adopting process compares that time with the catalog after every refresh, so no writer's clock decides.
//!
//! An entry can still be saved between the last comparison and the commit. The commit therefore either applies only
//! to an unchanged log, or gives the adopted changes times that precede any such entry.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use zinvault_client::ClientError;

use super::confirmation::{Confirmation, find_confirmation};
use super::outbox::Batch;
use super::records::{BUCKET_SECTION, INTENT_SECTION, NAME_SECTION, RENEWAL_SECTION, build_key};
use super::snapshot::Snapshot;
use super::tree::{PROVISIONAL_TIME_FLAG, Record, Sources, Table, replace_time, split_time};
use super::{Catalog, Change, Entry, View};

/// Precedes the guarded key. Guard records exist in outbox logs only.
const GUARD_SECTION: u8 = b'G';

/// A record of an earlier process that replaces the value of its key.
#[derive(Clone)]
pub(crate) struct GuardedRecord {
    record: Record,
    /// Zero in a log without guard records, whose records thus replace no value.
    observed_time_ms: u64,
}

/// The adopted records that no later change is known to conflict with.
#[derive(Default)]
pub(crate) struct AdoptedRecords {
    guarded_records: Vec<GuardedRecord>,
    /// Set once a complete view has included them. Its user may have skipped an equal write.
    were_verified: bool,
}

fn needs_guard((key, value): &Record) -> bool {
    split_time(value).0 >= PROVISIONAL_TIME_FLAG
        && matches!(key[..], [BUCKET_SECTION | NAME_SECTION | RENEWAL_SECTION, ..])
}

fn get_writer_time(value: &[u8]) -> u64 {
    split_time(value).0 & !PROVISIONAL_TIME_FLAG
}

fn build_guard_record(key: &[u8], observed_time_ms: u64) -> Record {
    (build_key(GUARD_SECTION, key).into(), Bytes::copy_from_slice(&observed_time_ms.to_be_bytes()))
}

/// Lists the times of the values that a record at `key` overrides. Renewal rules override each other across keys.
async fn list_overridden_times(sources: &Sources, key: &[u8]) -> Vec<u64> {
    if key[0] != RENEWAL_SECTION {
        return Vec::from_iter(sources.get_value(key.to_vec()).await.map(|value| split_time(&value).0));
    }
    let (mut cursor, mut times) = (sources.open_cursor(vec![RENEWAL_SECTION]), Vec::new());
    while let Some((_, value)) = cursor.read_record().await {
        times.push(split_time(&value).0);
    }
    times
}

async fn find_name_confirmation(sources: &Sources, key: &[u8]) -> Option<Confirmation> {
    Box::pin(find_confirmation(sources, key.strip_prefix(&[NAME_SECTION])?)).await
}

/// Builds the record of the version or the deletion that accompanies a name's record.
fn build_history_record((key, value): &Record) -> Option<Record> {
    let (path, time_ms, mut change) = (key.strip_prefix(&[NAME_SECTION])?, split_time(value).0, Change::default());
    match Entry::decode(path, value) {
        Some(Entry { digest, .. }) => change.add_version(digest.file_id, digest.size, path, time_ms),
        None => change.remove_entry(path, time_ms),
    }
    change.0.pop()
}

/// Removes `record` and its history record from `table`, and returns those that it had.
pub(crate) fn remove_change(table: &Table, record: &Record) -> Vec<Record> {
    let remove_record =
        |(key, value): &Record| table.remove_record_if(key, |it| get_writer_time(it) == get_writer_time(value));
    [record.clone()].into_iter().chain(build_history_record(record)).filter(remove_record).collect()
}

impl GuardedRecord {
    /// Orders the change in `table` just before the conflicting one at `conflict_time_ms`. A deletion is dropped.
    fn supersede_in(&self, table: &Table, conflict_time_ms: u64) {
        let (key, value) = &self.record;
        let is_deletion = key[0] == NAME_SECTION && Entry::decode(&key[1..], value).is_none();
        let records = remove_change(table, &self.record).into_iter();
        let records = records.filter(|(key, _)| !is_deletion && key[0] != NAME_SECTION);
        table.insert_records(records.map(|(key, value)| (key, replace_time(&value, |_| conflict_time_ms - 1))));
    }

    fn is_in(&self, table: &Table) -> bool {
        let (key, value) = build_history_record(&self.record).unwrap_or_else(|| self.record.clone());
        table.find_first_record(&key).is_some_and(|it| it.0 == key && get_writer_time(&it.1) == get_writer_time(&value))
    }
}

impl AdoptedRecords {
    /// Registers one change of an outbox log, and returns it without its guard records.
    pub fn add_change(&mut self, mut records: Vec<Record>) -> Vec<Record> {
        let guards = records.extract_if(.., |(key, _)| key.starts_with(&[GUARD_SECTION]));
        let times = HashMap::<_, _>::from_iter(guards.map(|(key, value)| (key.slice(1..), split_time(&value).0)));
        for record in records.iter().filter(|record| needs_guard(record)) {
            let observed_time_ms = times.get(&record.0).copied().unwrap_or(0);
            self.guarded_records.push(GuardedRecord { record: record.clone(), observed_time_ms });
        }
        records
    }

    pub fn count_records(&self) -> usize {
        self.guarded_records.len()
    }

    pub fn list_records_in(&self, table: &Table) -> Vec<GuardedRecord> {
        self.guarded_records.iter().filter(|guarded| guarded.is_in(table)).cloned().collect()
    }

    /// Forgets the records that `table` lacks.
    pub fn retain_records_in(&mut self, table: &Table) {
        self.guarded_records.retain(|guarded| guarded.is_in(table));
    }
}

impl View {
    /// Builds the guard records for `records`. An unreadable value makes a guard stricter.
    pub(crate) async fn build_guard_records(&self, records: &[Record]) -> Vec<Record> {
        let mut guards = Vec::new();
        for record in records {
            if needs_guard(record) {
                let mut times = list_overridden_times(&self.sources, &record.0).await;
                if !times.is_empty() {
                    times.extend(find_name_confirmation(&self.sources, &record.0).await.map(|it| it.time_ms));
                }
                guards.push(build_guard_record(&record.0, times.into_iter().max().unwrap_or(0)));
            }
        }
        guards
    }
}

impl Catalog {
    /// Supersedes the adopted changes that conflict with `snapshot`. It fails if a conflict may be unreadable.
    pub(crate) async fn resolve_adopted_records(&self, snapshot: &Snapshot) -> Result<(), ClientError> {
        let guarded_records = self.outbox.adopted.lock().guarded_records.clone();
        if guarded_records.is_empty() {
            return Ok(());
        }
        let (view, mut conflict_times) = (self.build_view(Arc::new(snapshot.clone()), Vec::new()), HashMap::new());
        for GuardedRecord { record, observed_time_ms } in guarded_records {
            let times = list_overridden_times(&view.sources, &record.0).await.into_iter();
            let confirmation = find_name_confirmation(&view.sources, &record.0).await;
            let content_time_ms = confirmation.filter(|it| it.time_ms > observed_time_ms).map(|it| it.content_time_ms);
            let conflict_time_ms = times.filter(|&time_ms| time_ms > observed_time_ms).min().or(content_time_ms);
            conflict_times.extend(conflict_time_ms.map(|time_ms| (record, time_ms)));
        }
        let (tables, result) = (self.outbox.list_tables(), view.check_complete());
        let mut adopted = self.outbox.adopted.lock();
        for guarded in adopted.guarded_records.extract_if(.., |guarded| conflict_times.contains_key(&guarded.record)) {
            tables.iter().for_each(|table| guarded.supersede_in(table, conflict_times[&guarded.record]));
        }
        adopted.were_verified |= result.is_ok();
        result
    }

    /// Copies `batch` with times for its adopted changes that precede every entry after `snapshot`.
    pub(crate) fn backdate_adopted_records(&self, snapshot: &Snapshot, batch: &Batch) -> Batch {
        let table = Arc::<Table>::default();
        table.insert_records(batch.table.list_records());
        // Only in an adopted batch do provisional times count. Unchanged ones keep its parts, which may be paid for.
        let flag = if batch.is_adopted { PROVISIONAL_TIME_FLAG } else { 0 };
        for GuardedRecord { record, observed_time_ms } in self.outbox.adopted.lock().list_records_in(&table) {
            let time_ms = get_writer_time(&record.1).min(snapshot.get_clock()).max(observed_time_ms + 1);
            let convert_record = |(key, value)| (key, replace_time(&value, |_| time_ms | flag));
            table.insert_records(remove_change(&table, &record).into_iter().map(convert_record));
        }
        Batch { table, ..*batch }
    }

    /// Makes the adopted changes in `table` safe to commit on `snapshot`. If their conflicts are unknown, they move to
    /// a log for a later process.
    pub(crate) async fn check_adopted_records(&self, snapshot: &Snapshot, table: &Table) -> Result<(), ClientError> {
        let Err(error) = self.resolve_adopted_records(snapshot).await else { return Ok(()) };
        let mut changes = Vec::new();
        {
            let mut adopted = self.outbox.adopted.lock();
            if adopted.were_verified {
                return Err(error);
            }
            for GuardedRecord { record, observed_time_ms } in
                adopted.guarded_records.extract_if(.., |it| it.is_in(table))
            {
                let guard = build_guard_record(&record.0, observed_time_ms);
                changes.push([remove_change(table, &record), vec![guard]].concat());
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        tracing::warn!(%error, "postponing {} catalog changes of an interrupted command", changes.len());
        // The intents must stay open until the postponed changes are published.
        let closing_records = Vec::from_iter(table.list_records().filter(|(key, _)| key[0] == INTENT_SECTION));
        for record in closing_records {
            table.remove_record_if(&record.0, |_| true);
            changes.push(vec![record]);
        }
        self.outbox.postpone_changes(changes).await
    }
}
