//! A write: the content of one catalog entry, and the rule by which every reader turns it into records.

pub(crate) mod order;
pub(crate) mod outcome;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Height;

use super::confirmation::{Confirmation, find_confirmation};
use super::records::{
    DELETION_SECTION, FILE_SECTION, NAME_SECTION, NONCE_LENGTH, WRITE_SECTION, build_key, decode_value,
};
use super::tree::{PROVISIONAL_TIME_FLAG, Sources, replace_time, split_time};
use super::{Attributes, Change, Entry, ListedFile};

/// The directory of the uploads that have no name. Each is named by its file id.
const UNNAMED_DIRECTORY: &str = "unnamed";

/// The name of an upload.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Naming {
    /// `None` lists a new deal as `unnamed/FILE_ID`.
    pub path: Option<Vec<u8>>,
    pub attributes: Attributes,
}

impl Naming {
    pub(crate) fn into_entry(self, deal: &DealEntry, time_ms: u64) -> Entry {
        let path = self.path.unwrap_or_else(|| format!("{UNNAMED_DIRECTORY}/{}", deal.file_id).into());
        Entry::new(path, deal, self.attributes, time_ms)
    }
}

/// Makes a write a compare-and-swap: it applies only if `path` has not changed since the writer read it.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    pub(crate) path: Vec<u8>,
    pub(crate) time_ms: u64,
}

/// Names the overlapping writes of one process to one path.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SeriesId {
    /// A block that was final before the first of them, so that runs of older entries need no search. It is 0 if
    /// the network had no catalog logs, because the runs of that time have no heights.
    pub height: Height,
    pub nonce: u64,
}

impl SeriesId {
    fn to_key(self) -> Vec<u8> {
        build_key(WRITE_SECTION, &[self.height.to_be_bytes(), self.nonce.to_be_bytes()].concat())
    }

    /// Finds the highest counter among the series' writes in `sources`, with that write's time if it was applied.
    pub async fn find_last_write(self, sources: &Sources) -> Option<(u32, Option<u64>)> {
        let runs = sources.runs.iter().filter(|run| self.height == 0 || run.order.max_height > self.height);
        self.search_all_runs(&Sources { runs: runs.copied().collect(), ..sources.clone() }).await
    }

    pub async fn search_all_runs(self, sources: &Sources) -> Option<(u32, Option<u64>)> {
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

/// Changes that take effect together, at one position of the account's log.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Write {
    /// The name of the file that goes with the write. Without one, only its deal is listed.
    pub naming: Option<Naming>,
    pub change: Change,
    pub guard: Option<Guard>,
    /// When an earlier process accepted the write. It replaces no change after that time. While the accepting process
    /// runs, the time is provisional and limits nothing.
    pub accepted_at_ms: Option<u64>,
}

impl From<Naming> for Write {
    fn from(naming: Naming) -> Self {
        Self { naming: Some(naming), ..Self::default() }
    }
}

impl From<Change> for Write {
    fn from(change: Change) -> Self {
        Self { change, ..Self::default() }
    }
}

/// Returns the path in the `key` of a name, a deletion or a version.
fn get_record_path(key: &[u8]) -> Option<&[u8]> {
    match *key.first()? {
        NAME_SECTION => key.get(1..),
        DELETION_SECTION => key.get(1 + NONCE_LENGTH..),
        FILE_SECTION => ListedFile::split_key(key)?.1.get(1 + NONCE_LENGTH..),
        _ => None,
    }
}

impl Write {
    pub(crate) fn is_unconditional_on_a_path(&self) -> bool {
        self.guard.is_none() && self.list_paths().next().is_some()
    }

    /// Records `time_ms` as the start of a new, unconditional write to some path.
    pub(crate) fn set_start_time(&mut self, time_ms: u64) {
        if self.is_unconditional_on_a_path() {
            self.accepted_at_ms.get_or_insert(time_ms | PROVISIONAL_TIME_FLAG);
        }
    }

    /// Returns when the write began, if it is ordered by its block: it is not resumed, and no guard makes it fail.
    pub(crate) fn get_start_time(&self) -> Option<u64> {
        self.accepted_at_ms?.checked_sub(PROVISIONAL_TIME_FLAG)
    }

    /// Returns the time after which a resumed write replaces no change.
    pub(crate) fn get_time_limit(&self) -> Option<u64> {
        self.accepted_at_ms.filter(|&time_ms| time_ms < PROVISIONAL_TIME_FLAG)
    }

    /// Lists the paths that it sets or deletes.
    pub(crate) fn list_paths(&self) -> impl Iterator<Item = &[u8]> {
        let changed_paths = self.change.0.iter().filter_map(|(key, _)| key.strip_prefix(&[NAME_SECTION]));
        self.naming.iter().filter_map(|naming| naming.path.as_deref()).chain(changed_paths)
    }
}

/// A write with its identity. It can be stored, and resumed by another process.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StampedWrite {
    pub(crate) stamp: Stamp,
    pub write: Write,
}

impl StampedWrite {
    /// Computes the time of the write at a position of `position_time_ms`. A resumed write keeps the time of its
    /// acceptance, but follows the writes that it supersedes.
    async fn compute_time(&self, sources: &Sources, position_time_ms: u64) -> u64 {
        let Some(mut time_ms) = self.write.get_time_limit() else { return position_time_ms };
        for series_id in [&[self.stamp.series_id][..], &self.stamp.superseded_ids].concat() {
            if let Some((_, Some(last_time_ms))) = series_id.search_all_runs(sources).await {
                time_ms = time_ms.max((last_time_ms & !PROVISIONAL_TIME_FLAG) + 1);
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
    /// Returns the records of the entry at a position of `time_ms`. `sources` has everything before that position.
    pub async fn evaluate_at(&self, sources: &Sources, time_ms: u64) -> Change {
        self.evaluate_with_leaf(sources, time_ms, None).await
    }

    /// Like [`LogEntry::evaluate_at`]. An entry in the log has a `leaf`, which orders it among concurrent writes.
    pub async fn evaluate_with_leaf(&self, sources: &Sources, time_ms: u64, leaf: Option<&DealEntry>) -> Change {
        let StampedWrite { stamp: Stamp { series_id, counter, superseded_ids }, write } = &self.stamped;
        let (time_ms, mut change) = (self.stamped.compute_time(sources, time_ms).await, Change::default());
        self.deal.iter().for_each(|deal| change.add_deal(deal));
        let entry = write.naming.clone().zip(self.deal).map(|(naming, deal)| naming.into_entry(&deal, time_ms));
        let last_write = match write.get_time_limit() {
            // Its first process may have committed it before the network had catalog logs.
            Some(_) => series_id.search_all_runs(sources).await,
            None => series_id.find_last_write(sources).await,
        };
        if let Some((last_counter, last_time_ms)) = last_write
            && last_counter >= *counter
        {
            // A superseded write counts as the version just before the one that superseded it.
            if let Some(version_time_ms) = last_time_ms.filter(|_| last_counter > *counter).map(|time_ms| time_ms - 1) {
                change.add_success(*series_id, *counter);
                entry
                    .iter()
                    .for_each(|it| change.add_version(it.digest.file_id, it.digest.size, &it.path, version_time_ms));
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
                change.add_success(*series_id, *counter);
            }
            change.add_record(series_id.to_key(), (*counter).into(), 0, &None::<u64>);
            return change;
        }
        let mut later_times = match leaf {
            Some(leaf) => self.find_later_changes(sources, leaf, time_ms, &mut change).await,
            None => Default::default(),
        };
        for path in Vec::from_iter(write.list_paths().filter(|_| write.get_time_limit().is_some())) {
            if let Some(confirmation) = Box::pin(self.stamped.find_later_confirmation(sources, path, time_ms)).await {
                later_times.insert(path, confirmation.content_time_ms.min(time_ms + 1));
            }
        }
        let get_path_time = |path: &[u8]| later_times.get(path).map_or(time_ms, |later_time_ms| later_time_ms - 1);
        if let Some(entry) = entry {
            change.set_entry(&Entry { modified_at_ms: get_path_time(&entry.path), ..entry });
        }
        for (key, value) in &write.change.0 {
            let time_ms = get_record_path(key).map_or(time_ms, get_path_time);
            change.0.push((key.clone(), replace_time(value, |own_time_ms| own_time_ms.min(time_ms))));
        }
        let time_ms = write.list_paths().map(get_path_time).max().unwrap_or(time_ms);
        change.add_record(series_id.to_key(), (*counter).into(), 0, &Some(time_ms));
        change.keep_last_success(*series_id, last_write);
        for id in superseded_ids {
            change.keep_last_success(*id, id.find_last_write(sources).await);
            change.add_record(id.to_key(), u32::MAX.into(), 0, &Some(time_ms));
        }
        change
    }
}
