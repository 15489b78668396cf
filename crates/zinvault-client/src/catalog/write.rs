//! A write: the content of one catalog entry, and the rule by which every reader turns it into records.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Height;

use super::records::{NAME_SECTION, WRITE_SECTION, build_key, decode_value};
use super::tree::{Sources, replace_time, split_time};
use super::{Attributes, Change, Entry};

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
    pub(super) fn into_entry(self, deal: &DealEntry, time_ms: u64) -> Entry {
        let path = self.path.unwrap_or_else(|| format!("{UNNAMED_DIRECTORY}/{}", deal.file_id).into());
        Entry::new(path, deal, self.attributes, time_ms)
    }
}

/// Makes a write a compare-and-swap: it applies only if `path` has not changed since the writer read it.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    pub(super) path: Vec<u8>,
    pub(super) time_ms: u64,
}

/// Names the overlapping writes of one process to one path.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct SeriesId {
    /// A block that was final before the first of them, so that runs of older entries need no search.
    pub height: Height,
    pub nonce: u64,
}

impl SeriesId {
    fn to_key(self) -> Vec<u8> {
        build_key(WRITE_SECTION, &[self.height.to_be_bytes(), self.nonce.to_be_bytes()].concat())
    }

    /// Finds the highest counter among the series' writes in `sources`, with that write's time if it was applied.
    pub async fn find_last_write(self, sources: &Sources) -> Option<(u32, Option<u64>)> {
        let runs = sources.runs.iter().filter(|run| run.order.max_height > self.height).copied().collect();
        let value = Sources { runs, ..sources.clone() }.get_value(self.to_key()).await?;
        decode_value(&value).map(|(rank, time_ms)| (rank.time_ms as u32, time_ms))
    }
}

/// Identifies a write, so that readers ignore its repeats, and orders it among the writes of its process.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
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
    /// When an earlier release accepted the write. It replaces no change after that time.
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

impl Write {
    /// Lists the paths that it sets or deletes.
    pub(super) fn list_paths(&self) -> impl Iterator<Item = &[u8]> {
        let changed_paths = self.change.0.iter().filter_map(|(key, _)| key.strip_prefix(&[NAME_SECTION]));
        self.naming.iter().filter_map(|naming| naming.path.as_deref()).chain(changed_paths)
    }
}

/// A write with its identity. It can be stored, and resumed by another process.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StampedWrite {
    pub(super) stamp: Stamp,
    pub write: Write,
}

/// The plaintext of a catalog entry.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct LogEntry {
    pub stamped: StampedWrite,
    /// An attached entry omits it, since the log names the deal.
    pub deal: Option<DealEntry>,
}

impl LogEntry {
    /// Returns the records of the entry at a position of `time_ms`. `sources` has everything before that position.
    pub async fn evaluate_at(&self, sources: &Sources, time_ms: u64) -> Change {
        let StampedWrite { stamp: Stamp { series_id, counter, superseded_ids }, write } = &self.stamped;
        let (time_ms, mut change) = (time_ms.min(write.accepted_at_ms.unwrap_or(u64::MAX)), Change::default());
        self.deal.iter().for_each(|deal| change.add_deal(deal));
        let entry = write.naming.clone().zip(self.deal).map(|(naming, deal)| naming.into_entry(&deal, time_ms));
        if let Some((last_counter, last_time_ms)) = series_id.find_last_write(sources).await
            && last_counter >= *counter
        {
            // A superseded write counts as the version just before the one that superseded it.
            if let Some((entry, last_time_ms)) = entry.zip(last_time_ms).filter(|_| last_counter > *counter) {
                change.add_version(entry.digest.file_id, entry.digest.size, &entry.path, last_time_ms - 1);
            }
            change.add_record(series_id.to_key(), last_counter.into(), 0, &last_time_ms);
            return change;
        }
        if let Some(guard) = &write.guard
            && let Some(value) = sources.get_value(build_key(NAME_SECTION, &guard.path)).await
            && split_time(&value).0 > guard.time_ms
        {
            change.add_record(series_id.to_key(), (*counter).into(), 0, &None::<u64>);
            return change;
        }
        entry.iter().for_each(|entry| change.set_entry(entry));
        for (key, value) in &write.change.0 {
            change.0.push((key.clone(), replace_time(value, |own_time_ms| own_time_ms.min(time_ms))));
        }
        change.add_record(series_id.to_key(), (*counter).into(), 0, &Some(time_ms));
        superseded_ids.iter().for_each(|id| change.add_record(id.to_key(), u32::MAX.into(), 0, &Some(time_ms)));
        change
    }
}
