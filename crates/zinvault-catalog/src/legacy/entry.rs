//! The log entry of earlier releases, and the rule that turns it into records.
//!
//! | key | value |
//! | --- | --- |
//! | `W` series | the counter of the series' last write, and its time if it was applied |
//! | `W` series, counter | nothing; that write has succeeded |

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::catalog_log::{EntryLeaves, LogPosition};
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Height;

use super::confirmation::{Confirmation, find_confirmation};
use crate::records::{FILE_SECTION, KeyHash, NAME_SECTION, build_key, decode_value, get_record_path, hash_record_key};
use crate::tree::{Sources, UNASSIGNED_TIME, replace_time, split_time};
use crate::{Change, Entry, Naming, View, WriteId};

const WRITE_SECTION: u8 = b'W';

/// Makes a write a compare-and-swap: it applies only if `path` has not changed since the writer read it.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Guard {
    pub(crate) path: Vec<u8>,
    pub(crate) time_ms: u64,
}

/// Names the overlapping writes of one process to one path.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SeriesId {
    /// A block that was final before the first of them.
    pub height: Height,
    pub nonce: u64,
}

impl SeriesId {
    fn to_key(self) -> Vec<u8> {
        build_key(WRITE_SECTION, &[self.height.to_be_bytes(), self.nonce.to_be_bytes()].concat())
    }

    fn to_success_key(self, counter: u32) -> Vec<u8> {
        [&self.to_key()[..], &counter.to_be_bytes()].concat()
    }

    /// Finds the highest counter among the series' writes in `sources`, with that write's time if it was applied.
    pub async fn find_last_write(self, sources: &Sources) -> Option<(u32, Option<u64>)> {
        let value = sources.get_value(self.to_key()).await?;
        decode_value(&value).map(|(rank, time_ms)| (rank.time_ms as u32, time_ms))
    }
}

/// Identifies a write, so that readers ignore its repeats, and orders it among the writes of its process.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stamp {
    pub series_id: SeriesId,
    pub counter: u32,
    /// The other series of the same paths. None of their writes applies after this one.
    pub superseded_ids: Vec<SeriesId>,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Write {
    pub naming: Option<Naming>,
    pub change: Change,
    pub guard: Option<Guard>,
    /// When an earlier process accepted the write. It replaces no change after that time. While the accepting process
    /// runs, the time is provisional and limits nothing.
    pub accepted_at_ms: Option<u64>,
}

impl Write {
    /// Returns when the write began, if it is ordered by its block: it is not resumed, and no guard makes it fail.
    pub(crate) fn get_start_time(&self) -> Option<u64> {
        self.accepted_at_ms?.checked_sub(UNASSIGNED_TIME)
    }

    /// Returns the time after which a resumed write replaces no change.
    pub(crate) fn get_time_limit(&self) -> Option<u64> {
        self.accepted_at_ms.filter(|&time_ms| time_ms < UNASSIGNED_TIME)
    }

    /// Lists the paths that it sets or deletes.
    pub(crate) fn list_paths(&self) -> impl Iterator<Item = &[u8]> {
        let changed_paths = self.change.0.iter().filter_map(|(key, _)| key.strip_prefix(&[NAME_SECTION]));
        self.naming.iter().filter_map(|naming| naming.path.as_deref()).chain(changed_paths)
    }
}

/// A write in the spool or the log entry of an earlier release.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StampedWrite {
    pub(crate) stamp: Stamp,
    pub(crate) write: Write,
}

impl StampedWrite {
    /// Converts a spool record of protocol version 2.
    pub fn from_naming(naming: Naming, accepted_at_ms: u64) -> Self {
        let stamp = Stamp { series_id: SeriesId { height: 0, nonce: rand::random() }, ..Stamp::default() };
        Self { stamp, write: Write { naming: Some(naming), accepted_at_ms: Some(accepted_at_ms), ..Write::default() } }
    }

    pub(super) fn get_id(&self) -> WriteId {
        borsh::from_slice(&codec::encode(&(self.stamp.series_id, self.stamp.counter))[1..]).expect("both have 20 bytes")
    }

    /// Computes the time of the write at a position of `position_time_ms`. A resumed write keeps the time of its
    /// acceptance, but follows the writes that it supersedes.
    async fn compute_time(&self, sources: &Sources, position_time_ms: u64) -> u64 {
        let Some(mut time_ms) = self.write.get_time_limit() else { return position_time_ms };
        for series_id in [&[self.stamp.series_id][..], &self.stamp.superseded_ids].concat() {
            if let Some((_, Some(last_time_ms))) = series_id.find_last_write(sources).await {
                time_ms = time_ms.max((last_time_ms & !UNASSIGNED_TIME) + 1);
            }
        }
        time_ms.min(position_time_ms)
    }

    /// Finds a confirmation of `path` after the start of this guarded or resumed write, whose own time is `time_ms`.
    async fn find_later_confirmation(&self, sources: &Sources, path: &[u8], time_ms: u64) -> Option<Confirmation> {
        find_confirmation(sources, path).await.filter(|confirmation| match &self.write.guard {
            None => confirmation.start_time_ms >= time_ms,
            // The guard of a `put` has the time of the whole state that it has read. Others have that of the path.
            Some(guard) if self.write.get_start_time().is_some() => confirmation.time_ms > guard.time_ms,
            Some(_) => {
                confirmation.fails_conditions
                    && (1..=confirmation.observed_height).contains(&self.stamp.series_id.height)
            }
        })
    }
}

/// The plaintext of a catalog entry.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogEntry {
    pub stamped: StampedWrite,
    /// An attached entry omits it, since the log names the deal.
    pub deal: Option<DealEntry>,
}

impl LogEntry {
    /// Describes the entry for the replay: it has changed the keys in `change`, which is its result.
    pub fn convert_result(&self, change: &Change) -> (crate::LogEntry, Vec<KeyHash>) {
        let keys =
            change.0.iter().filter(|(key, _)| key[0] != FILE_SECTION).filter_map(|(key, _)| hash_record_key(key));
        let mut entry = crate::LogEntry::new(self.stamped.get_id(), Default::default());
        entry.if_version = LogPosition::MAX;
        (entry, std::collections::BTreeSet::from_iter(keys).into_iter().collect())
    }

    /// Returns the records of the entry at a position of `time_ms`. `sources` has everything before that position.
    pub async fn build_records(&self, sources: &Sources, time_ms: u64, leaves: &EntryLeaves) -> Change {
        let StampedWrite { stamp: Stamp { series_id, counter, superseded_ids }, write } = &self.stamped;
        let (time_ms, mut change) = (self.stamped.compute_time(sources, time_ms).await, Change::default());
        let deal = leaves.file.or(self.deal).inspect(|deal| change.add_deal(deal));
        let entry = write.naming.clone().zip(deal).map(|(naming, deal)| naming.into_entry(&deal, time_ms));
        let last_write = series_id.find_last_write(sources).await;
        if let Some((last_counter, last_time_ms)) = last_write
            && last_counter >= *counter
        {
            // A superseded write counts as the version just before the one that superseded it.
            if let Some(version_time_ms) = last_time_ms.filter(|_| last_counter > *counter).map(|time_ms| time_ms - 1) {
                change.add_record(series_id.to_success_key(*counter), 0, 0, &());
                entry.iter().for_each(|it| change.add_version(it, version_time_ms));
                for (key, value) in write.change.0.iter().filter(|(key, _)| key.first() == Some(&FILE_SECTION)) {
                    change.0.push((key.clone(), replace_time(value, |own_time_ms| own_time_ms.min(version_time_ms))));
                }
            }
            change.add_record(series_id.to_key(), last_counter.into(), 0, &last_time_ms);
            return change;
        }
        if let Some(guard) = &write.guard
            && let Some(value) = sources.get_value(build_key(NAME_SECTION, &guard.path)).await
            && (split_time(&value).0 > guard.time_ms
                || Box::pin(self.stamped.find_later_confirmation(sources, &guard.path, time_ms)).await.is_some())
        {
            if entry.zip(Entry::decode(&guard.path, &value)).is_some_and(|(own, current)| own.digest == current.digest)
            {
                change.add_record(series_id.to_success_key(*counter), 0, 0, &());
            }
            change.add_record(series_id.to_key(), (*counter).into(), 0, &None::<u64>);
            return change;
        }
        let mut later_times = self.find_later_changes(sources, &leaves.entry, time_ms, &mut change).await;
        for path in Vec::from_iter(write.list_paths().filter(|_| write.get_time_limit().is_some())) {
            if let Some(confirmation) = Box::pin(self.stamped.find_later_confirmation(sources, path, time_ms)).await {
                later_times.insert(path, confirmation.content_time_ms.min(time_ms + 1));
            }
        }
        let get_path_time = |path: &[u8]| later_times.get(path).map_or(time_ms, |later_time_ms| later_time_ms - 1);
        if let Some(entry) = entry {
            change.repeat_entry(&Entry { modified_at_ms: get_path_time(&entry.path), ..entry });
        }
        for (key, value) in &write.change.0 {
            let time_ms = get_record_path(key).map_or(time_ms, get_path_time);
            change.0.push((key.clone(), replace_time(value, |own_time_ms| own_time_ms.min(time_ms))));
        }
        let time_ms = write.list_paths().map(get_path_time).max().unwrap_or(time_ms);
        change.add_record(series_id.to_key(), (*counter).into(), 0, &Some(time_ms));
        keep_last_success(&mut change, *series_id, last_write);
        for id in superseded_ids {
            keep_last_success(&mut change, *id, id.find_last_write(sources).await);
            change.add_record(id.to_key(), u32::MAX.into(), 0, &Some(time_ms));
        }
        change
    }
}

/// Keeps the result of `last_write`, whose series' record is being replaced.
fn keep_last_success(change: &mut Change, series_id: SeriesId, last_write: Option<(u32, Option<u64>)>) {
    if let Some((counter, Some(_))) = last_write.filter(|it| it.0 != u32::MAX) {
        change.add_record(series_id.to_success_key(counter), 0, 0, &());
    }
}

impl View {
    pub(crate) async fn has_legacy_success(&self, write_id: WriteId) -> bool {
        let (series_id, counter) =
            borsh::from_slice::<(SeriesId, u32)>(&write_id.to_bytes()).expect("both have 20 bytes");
        matches!(series_id.find_last_write(&self.sources).await, Some((last_counter, Some(_))) if last_counter == counter)
            || self.sources.get_value(series_id.to_success_key(counter)).await.is_some()
    }
}
