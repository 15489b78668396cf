//! Stamps a process's writes, so that of two overlapping writes to one path, that which began later wins.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};

use zinvault_ledger::ids::Height;

use super::write::{SeriesId, Stamp, StampedWrite, Write};

/// Bounds the size of an entry. A path has more than one series only after a restart or a write to several paths.
const MAX_SUPERSEDED_SERIES: usize = 64;

struct Series {
    id: SeriesId,
    /// `None` once no write may join: another process has used the series, or a write has superseded it.
    last_counter: Option<u32>,
    pending_counters: BTreeSet<u32>,
}

/// The series that have unfinished writes, by path.
#[derive(Default)]
pub(super) struct SeriesTable(HashMap<Vec<u8>, Vec<Series>>);

/// Any other write depends on its own position or time, so it neither supersedes nor is superseded.
fn is_unconditional(write: &Write) -> bool {
    write.guard.is_none() && write.accepted_at_ms.is_none()
}

/// Returns the path of a write that a later one may supersede.
fn get_series_path(write: &Write) -> Option<&[u8]> {
    let mut paths = write.list_paths().filter(|_| is_unconditional(write));
    paths.next().filter(|_| paths.next().is_none())
}

impl SeriesTable {
    /// Stamps `write`, and counts it as pending.
    pub fn add_write(&mut self, write: Write, final_height: Height) -> StampedWrite {
        let mut stamp =
            Stamp { series_id: SeriesId { height: final_height, nonce: rand::random() }, ..Stamp::default() };
        let last_series = get_series_path(&write).and_then(|path| self.0.get(path)?.last());
        if let Some(&Series { id, last_counter: Some(counter @ ..0x8000_0000), .. }) = last_series {
            (stamp.series_id, stamp.counter) = (id, counter + 1);
        }
        for path in write.list_paths().filter(|_| is_unconditional(&write)) {
            for series in self.0.get_mut(path).into_iter().flatten().filter(|series| series.id != stamp.series_id) {
                series.last_counter = None;
                stamp.superseded_ids.push(series.id);
            }
        }
        stamp.superseded_ids.truncate(MAX_SUPERSEDED_SERIES);
        let stamped = StampedWrite { stamp, write };
        self.count_write(&stamped, Some(stamped.stamp.counter));
        stamped
    }

    /// Counts a write as pending. `last_counter` is `None` if an earlier process has stamped it.
    pub fn count_write(&mut self, stamped: &StampedWrite, last_counter: Option<u32>) {
        let Some(path) = get_series_path(&stamped.write) else { return };
        let (id, all_series) = (stamped.stamp.series_id, self.0.entry(path.to_vec()).or_default());
        match all_series.iter_mut().find(|series| series.id == id) {
            Some(series) => {
                series.last_counter = last_counter;
                series.pending_counters.insert(stamped.stamp.counter);
            }
            None => all_series.push(Series { id, last_counter, pending_counters: [stamped.stamp.counter].into() }),
        }
    }

    /// Returns whether a write that `stamped` supersedes is pending.
    pub fn has_earlier_write(&self, StampedWrite { stamp, write }: &StampedWrite) -> bool {
        get_series_path(write).and_then(|path| self.0.get(path)).into_iter().flatten().any(|series| {
            stamp.superseded_ids.contains(&series.id)
                || series.id == stamp.series_id && series.pending_counters.first() < Some(&stamp.counter)
        })
    }

    pub fn remove_write(&mut self, stamped: &StampedWrite) {
        if let Some(Entry::Occupied(mut entry)) =
            get_series_path(&stamped.write).map(|path| self.0.entry(path.to_vec()))
        {
            entry.get_mut().retain_mut(|series| {
                if series.id == stamped.stamp.series_id {
                    series.pending_counters.remove(&stamped.stamp.counter);
                }
                !series.pending_counters.is_empty()
            });
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }
}
