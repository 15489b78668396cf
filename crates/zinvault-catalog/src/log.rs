//! Replays an account's log on its checkpoint: [`apply_entry`] decides each change, and this module turns the result
//! into records.
//!
//! Each position gets the time of its block, or a millisecond more than the position before it if that is later. That
//! time is the rank of the position's records.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::future::join_all;
use zinvault_client::ClientError;
use zinvault_client::wire::StoredEntry;
use zinvault_ledger::account::Account;
use zinvault_ledger::catalog_log::{EntryLeaves, LogLocation, LogPosition};
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Credits;

use crate::entry::LogEntry;
use crate::records::{KeyHash, NAME_SECTION, build_key, hash_path};
use crate::replay::{Position, Status, apply_entry, apply_gap};
use crate::snapshot::Snapshot;
use crate::tree::{Run, RunOrder, RunTime, Secret, Sources, Table};
use crate::versions::{EntrySummary, Versions, load_versions};
use crate::{Catalog, Change, Entry, build_read_error, legacy};

/// The locations that have been fetched, with their positions.
pub(crate) type EntryCache = HashMap<LogLocation, (LogPosition, Arc<[StoredEntry]>)>;

/// The effect of the locations that the checkpoint has not absorbed, apart from the runs of listings.
#[derive(Clone, Default)]
pub(crate) struct AppliedLog {
    /// Later snapshots of the same head add to this table.
    pub records: Arc<Table>,
    /// The time and the price of each entry.
    pub charges: Vec<(u64, Credits)>,
    /// The length of each listing's run.
    pub listing_lengths: Vec<u64>,
    /// The entry that expires first, and the position of its location.
    pub first_entry: Option<(DealEntry, LogPosition)>,
    pub has_expired_location: bool,
    /// Why an entry may be missing or wrongly evaluated.
    pub error: Option<ClientError>,
}

pub(crate) enum DecodedEntry {
    /// With all of its keys.
    Current(Box<LogEntry>, Vec<KeyHash>),
    Legacy(Box<legacy::LogEntry>),
    /// No key of the account decrypts it.
    Foreign,
}

/// Decodes `stored` without reading its listing.
pub(crate) fn decode_entry(secrets: &[Secret], stored: &StoredEntry) -> Result<DecodedEntry, ClientError> {
    let Some(bytes) = secrets.iter().find_map(|secret| secret.decrypt_entry(&stored.bytes)) else {
        return Ok(DecodedEntry::Foreign);
    };
    let result = match LogEntry::has_marker(&bytes) {
        true => codec::decode::<Box<LogEntry>>(&bytes, bytes.len()).map(|mut entry| {
            let keys = entry.list_keys();
            entry.deal = stored.leaves.file.or(entry.deal);
            entry.listing = entry.listing.map(|listing| listing.resolve_file(entry.deal.map(|deal| deal.file_id)));
            DecodedEntry::Current(entry, keys)
        }),
        false => codec::decode(&bytes, bytes.len()).map(DecodedEntry::Legacy),
    };
    result.map_err(|error| build_read_error(stored.leaves.entry.file_id, error))
}

impl Snapshot {
    pub(crate) fn advance_clock(&mut self, block_time_ms: u64) -> u64 {
        let clock_ms = &mut self.head.log_state.get_or_insert_default().clock_ms;
        *clock_ms = block_time_ms.max(*clock_ms + 1);
        *clock_ms
    }
}

impl Catalog {
    /// Extends `snapshot` to the end of the log of `account`, whose head it has.
    pub(crate) async fn apply_log(&self, snapshot: &mut Snapshot, account: &Account) {
        snapshot.log.error = self.start_clock(snapshot).await.err();
        snapshot.ledger_log = account.catalog_log.clone();
        let mut locations = snapshot.deferred_locations.clone();
        locations.extend(list_locations(&account.catalog_log));
        let first_cached_position = locations.keys().next().copied().unwrap_or(LogPosition::MAX);
        let locations = Vec::from_iter(locations.split_off(&snapshot.end_position));
        let mut decoded_locations = Vec::new();
        for (position, result) in self.fetch_locations(&locations, first_cached_position).await {
            let entries = self.decode_location(snapshot, account, result).await;
            snapshot.log.has_expired_location |= entries.as_ref().is_ok_and(Vec::is_empty);
            let entries = entries.map_err(|error| snapshot.log.error = Some(error)).unwrap_or_default();
            decoded_locations.push((position, entries));
        }

        let (mut keys, mut min_version) = (HashSet::new(), snapshot.end_position);
        for (_, entry) in decoded_locations.iter().flat_map(|(_, entries)| entries) {
            if let DecodedEntry::Current(entry, entry_keys) = entry
                && !entry_keys.is_empty()
            {
                keys.extend(entry_keys);
                min_version = min_version.min(entry.if_version);
            }
        }
        // The shared table changes only at the end, so that dropping this future leaves it as it was.
        let new_records = Arc::<Table>::default();
        let first_sources = self.open_sources(snapshot, &new_records);
        let mut versions = load_versions(&first_sources, &keys, min_version..snapshot.end_position).await;
        snapshot.note_error(&first_sources);

        for (location, entries) in decoded_locations.into_iter().filter(|(_, entries)| !entries.is_empty()) {
            if location > snapshot.end_position {
                apply_gap(&mut versions, location - 1);
            }
            self.apply_legacy_commits(snapshot, location, &new_records).await;
            let mut summaries = Vec::new();
            for (index, (leaves, entry)) in (0..).zip(entries) {
                let position = Position { location, index };
                summaries
                    .extend(self.apply_leaves(snapshot, &mut versions, &new_records, position, leaves, entry).await);
            }
            new_records.insert_records([EntrySummary::build_record(location, &summaries)]);
            snapshot.end_position = location + 1;
        }
        self.apply_legacy_commits(snapshot, LogPosition::MAX, &new_records).await;
        snapshot.log.records.insert_records(new_records.list_records());
        snapshot.end_position = snapshot.end_position.max(account.catalog_log.end_position());
    }

    pub(crate) fn open_sources(&self, snapshot: &Snapshot, new_records: &Arc<Table>) -> Sources {
        let tables = vec![new_records.clone(), snapshot.migrated_records.clone(), snapshot.log.records.clone()];
        Sources::new(&self.reader, snapshot.head.list_runs(), tables)
    }

    /// Applies one entry to `snapshot`, `versions` and `new_records`. Returns its summary if it has keys.
    async fn apply_leaves(
        &self,
        snapshot: &mut Snapshot,
        versions: &mut Versions,
        new_records: &Arc<Table>,
        position: Position,
        leaves: EntryLeaves,
        entry: DecodedEntry,
    ) -> Option<EntrySummary> {
        let (time_ms, mut price) = (snapshot.advance_clock(leaves.entry.recorded_at_ms), leaves.entry.price);
        let (sources, first_entry) = (self.open_sources(snapshot, new_records), &mut snapshot.log.first_entry);
        first_entry.take_if(|(first, _)| first.expires_at_ms > leaves.entry.expires_at_ms);
        first_entry.get_or_insert((leaves.entry, position.location));
        let summary = match entry {
            DecodedEntry::Current(entry, keys) => {
                apply_entry(versions, position, &entry.to_replay_entry(&keys));
                let summary = EntrySummary::new(&entry, keys, versions);
                price += entry.listing.and(entry.deal).map_or(0, |deal| deal.price);
                new_records
                    .insert_records(snapshot.build_records(&sources, versions, *entry, &summary, time_ms).await.0);
                Some(summary)
            }
            DecodedEntry::Legacy(entry) => {
                let change = Box::pin(entry.build_records(&sources, time_ms, &leaves)).await;
                let (entry, keys) = entry.convert_result(&change);
                new_records.insert_records(change.0);
                apply_entry(versions, position, &entry.to_replay_entry(&keys));
                Some(EntrySummary::new(&entry, keys, versions))
            }
            DecodedEntry::Foreign => {
                tracing::warn!(id = %leaves.entry.file_id, "no key of the account decrypts a catalog entry");
                None
            }
        };
        snapshot.log.charges.push((time_ms, price));
        snapshot.note_error(&sources);
        summary.filter(EntrySummary::has_keys)
    }

    /// Fetches `locations` through the cache, from which it evicts those below `first_cached_position`.
    pub(crate) async fn fetch_locations(
        &self,
        locations: &[(LogPosition, LogLocation)],
        first_cached_position: LogPosition,
    ) -> Vec<(LogPosition, Result<Arc<[StoredEntry]>, ClientError>)> {
        let mut results = HashMap::new();
        {
            let mut cache = self.entry_cache.lock();
            cache.retain(|_, (position, _)| *position >= first_cached_position);
            results.extend(locations.iter().filter_map(|(_, it)| Some((*it, Ok(cache.get(it)?.1.clone())))));
        }
        let missing_locations = Vec::from_iter(locations.iter().map(|it| it.1).filter(|it| !results.contains_key(it)));
        for (location, result) in self.store.read_log(&self.account, &missing_locations).await {
            let build_error = |error| ClientError::Catalog(format!("cannot read the catalog log: {error}"));
            results.insert(location, result.map(Arc::from).map_err(build_error));
        }
        let mut cache = self.entry_cache.lock();
        let take_result = |&(position, location): &(LogPosition, LogLocation)| {
            let result = results.remove(&location).expect("the store has a result for each location");
            // A volume that is not final yet looks like an expired one.
            cache.extend(
                result
                    .iter()
                    .filter(|entries| !entries.is_empty())
                    .map(|entries| (location, (position, entries.clone()))),
            );
            (position, result)
        };
        locations.iter().map(take_result).collect()
    }

    /// Decodes the entries of a location, and reads the keys of their listings.
    async fn decode_location(
        &self,
        snapshot: &Snapshot,
        account: &Account,
        entries: Result<Arc<[StoredEntry]>, ClientError>,
    ) -> Result<Vec<(EntryLeaves, DecodedEntry)>, ClientError> {
        let secrets = &self.list_secrets(snapshot);
        let decode_with_keys = async |stored: &StoredEntry| match decode_entry(secrets, stored)? {
            DecodedEntry::Foreign if account.key != self.account.keyring.public_key() => {
                Err(build_read_error(stored.leaves.entry.file_id, "the account's key has been rotated"))
            }
            DecodedEntry::Current(entry, _) if entry.listing.is_some() => {
                let pointer = entry.listing.expect("the guard has checked it").keys;
                let keys = Box::pin(self.reader.read_keys(pointer)).await;
                let keys = keys.map_err(|error| build_read_error(pointer.file_id.unwrap_or_default(), error))?;
                Ok((stored.leaves, DecodedEntry::Current(entry, keys)))
            }
            entry => Ok((stored.leaves, entry)),
        };
        let (entries, mut decodings) = (entries?, Vec::new());
        entries.iter().for_each(|stored| decodings.push(decode_with_keys(stored)));
        join_all(decodings).await.into_iter().collect()
    }
}

/// Lists the locations of `log` with their positions.
pub(crate) fn list_locations(
    log: &zinvault_ledger::catalog_log::CatalogLog,
) -> impl Iterator<Item = (LogPosition, LogLocation)> {
    (log.start_position..=LogPosition::MAX).zip(log.locations.iter().copied())
}

impl Snapshot {
    fn note_error(&mut self, sources: &Sources) {
        self.log.error = sources.first_error.get().cloned().or(self.log.error.take());
    }

    /// Builds the records of `entry`, whose result is `summary`. A listing without a rejected key becomes a run instead.
    async fn build_records(
        &mut self,
        sources: &Sources,
        versions: &Versions,
        mut entry: LogEntry,
        summary: &EntrySummary,
        time_ms: u64,
    ) -> Change {
        // An incomplete view shows the likely result. In a complete one, the evidence has expired for good.
        let worst_shown_status = if self.is_complete() { Status::Applied } else { Status::Undecided };
        let is_rejected = |key: &KeyHash| summary.get_status(key) > worst_shown_status;
        if let Some(listing) = entry.listing {
            self.log.listing_lengths.push(listing.run.map_or(0, |run| run.byte_count));
            if summary.failures.iter().all(|(key, _)| !is_rejected(key)) {
                let order =
                    RunOrder { time: RunTime::Assigned { time_ms: Some(time_ms), is_late: false }, end_position: 0 };
                self.head.idle_runs.extend(listing.run.map(|run| Run { order, ..run }));
                return Change::default();
            }
            let listed = Sources { runs: listing.run.into_iter().collect(), tables: Vec::new(), ..sources.clone() };
            entry.change.0 = listed.read_records(Vec::new()).await;
        }
        let mut change = entry.change.assign_time(time_ms, is_rejected);
        let Some(deal) = entry.deal.filter(|_| entry.listing.is_none()) else { return change };
        change.add_deal(&deal);
        let Some(naming) = entry.naming else { return change };
        let key = naming.path.as_deref().map(hash_path);
        let file = naming.into_entry(&deal, time_ms);
        let has_succeeded = match key.filter(is_rejected) {
            None => {
                change.repeat_entry(&file);
                true
            }
            Some(key) if entry.is_conditional => {
                change.add_rejected_version(&file);
                // Another request may have repeated this one.
                let value = Box::pin(sources.get_value(build_key(NAME_SECTION, &file.path))).await;
                let current = value.and_then(|value| Entry::decode(&file.path, &value));
                summary.get_status(&key) == Status::Rejected && current.is_some_and(|it| it.digest == file.digest)
            }
            Some(key) => {
                change.add_rejected_version(&file);
                versions
                    .find_successor(&key, entry.write_id, entry.if_version, None)
                    .is_some_and(|it| !it.is_conditional)
            }
        };
        if has_succeeded && key.is_some() {
            change.add_success(entry.write_id);
        }
        change
    }
}
