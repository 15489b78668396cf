//! Stamps a process's writes, so that of two overlapping writes to one path, that which began later wins.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use tokio_util::sync::CancellationToken;
use zinvault_ledger::ids::Height;

use super::Attributes;
use super::write::{SeriesId, Stamp, StampedWrite, Write};

/// Bounds the size of an entry. A path has more than one series only after a restart or a write to several paths.
const MAX_SUPERSEDED_SERIES: usize = 64;

/// What other writes of the process see of an unfinished write.
#[derive(Default)]
pub(crate) struct WriteState {
    /// Cancelled once the process no longer sends the write.
    pub end_signal: CancellationToken,
    /// Set if a later conditional write may supersede it instead of waiting. It then lists those writes' series.
    pub preempting_ids: OnceLock<parking_lot::Mutex<Vec<SeriesId>>>,
}

#[derive(Clone)]
pub(crate) struct Series {
    pub id: SeriesId,
    /// `None` once no write may join: another process has used the series, or a write has superseded it.
    last_counter: Option<u32>,
    /// By counter.
    pub pending_writes: BTreeMap<u32, Arc<WriteState>>,
    /// Superseding a write to several paths would also undo it for the others, so later writes wait for its end.
    pub has_several_paths: bool,
}

/// A process's unfinished writes.
#[derive(Default)]
pub(crate) struct SeriesTable {
    /// The series of the unconditional ones.
    series_by_path: HashMap<Vec<u8>, Vec<Series>>,
    /// The series of the guarded ones, by path.
    guarded_ids: HashMap<Vec<u8>, Vec<SeriesId>>,
    /// The namings of those that have ended while their entries may still be saved, by path, series and counter.
    abandoned_attributes: BTreeMap<(Vec<u8>, u64, u32), Attributes>,
}

fn build_naming_key(StampedWrite { stamp, write }: &StampedWrite) -> Option<(Vec<u8>, u64, u32)> {
    Some((write.naming.as_ref()?.path.clone()?, stamp.series_id.nonce, stamp.counter))
}

/// A guarded write depends on its own position, so it joins no series.
fn list_series_paths(write: &Write) -> Vec<&[u8]> {
    write.list_paths().filter(|_| write.guard.is_none()).collect()
}

fn get_guarded_path(write: &Write) -> Option<Vec<u8>> {
    write.guard.as_ref().map(|guard| guard.path.clone())
}

impl SeriesTable {
    /// Lists the pending guarded writes that the unconditional `write` follows.
    pub fn list_guarded_ids(&self, write: &Write) -> Vec<SeriesId> {
        let ids = list_series_paths(write).into_iter().filter_map(|path| self.guarded_ids.get(path));
        ids.flatten().copied().take(MAX_SUPERSEDED_SERIES).collect()
    }

    /// Stamps `write`. Call [`SeriesTable::count_write`] next.
    pub fn stamp_write(&mut self, write: Write, final_height: Height) -> StampedWrite {
        let mut stamp =
            Stamp { series_id: SeriesId { height: final_height, nonce: rand::random() }, ..Stamp::default() };
        let paths = if write.get_time_limit().is_none() { list_series_paths(&write) } else { Vec::new() };
        if let [path] = paths[..]
            && let Some(series) = self.get_series(path).last().filter(|series| !series.has_several_paths)
            && let Some(counter @ ..0x8000_0000) = series.last_counter
        {
            (stamp.series_id, stamp.counter) = (series.id, counter + 1);
        }
        let own_id = stamp.series_id;
        for path in paths {
            for series in self.series_by_path.get_mut(path).into_iter().flatten().filter(|series| series.id != own_id) {
                series.last_counter = None;
                stamp.supersede_series(series);
            }
        }
        StampedWrite { stamp, write }
    }

    /// Counts a write as pending. `last_counter` is `None` if an earlier process has stamped it.
    pub fn count_write(&mut self, stamped: &StampedWrite, last_counter: Option<u32>) -> Arc<WriteState> {
        let (paths, state) = (list_series_paths(&stamped.write), Arc::<WriteState>::default());
        let Stamp { series_id: id, counter, .. } = stamped.stamp;
        if let Some(path) = get_guarded_path(&stamped.write) {
            self.guarded_ids.entry(path).or_default().push(id);
        }
        for path in &paths {
            let all_series = self.series_by_path.entry(path.to_vec()).or_default();
            match all_series.iter_mut().find(|series| series.id == id) {
                Some(series) => {
                    series.last_counter = last_counter;
                    series.pending_writes.insert(counter, state.clone());
                }
                None => all_series.push(Series {
                    id,
                    last_counter,
                    pending_writes: [(counter, state.clone())].into(),
                    has_several_paths: paths.len() > 1,
                }),
            }
        }
        state
    }

    pub fn get_series(&self, path: &[u8]) -> &[Series] {
        self.series_by_path.get(path).map_or(&[], Vec::as_slice)
    }

    /// Returns the series of `path`, which no later write joins.
    pub fn close_series(&mut self, path: &[u8]) -> Vec<Series> {
        self.series_by_path.get_mut(path).into_iter().flatten().for_each(|series| series.last_counter = None);
        self.get_series(path).to_vec()
    }

    /// Lists the pending writes to the paths of `write` that it cannot supersede.
    pub fn list_blocking_writes(&self, write: &Write) -> Vec<Arc<WriteState>> {
        let all_series = list_series_paths(write).into_iter().flat_map(|path| self.get_series(path));
        all_series.filter(|it| it.has_several_paths).flat_map(|it| it.pending_writes.values().cloned()).collect()
    }

    /// Returns whether a write that precedes `stamped` is pending.
    pub fn has_earlier_write(&self, StampedWrite { stamp, write }: &StampedWrite) -> bool {
        list_series_paths(write).into_iter().flat_map(|path| self.get_series(path)).any(|series| {
            match series.id == stamp.series_id {
                true => series.pending_writes.keys().next() < Some(&stamp.counter),
                false => series.has_several_paths || stamp.superseded_ids.contains(&series.id),
            }
        })
    }

    pub fn add_abandoned_write(&mut self, stamped: &StampedWrite) {
        let attributes = stamped.write.naming.as_ref().map(|naming| naming.attributes.clone());
        self.abandoned_attributes.extend(build_naming_key(stamped).zip(attributes));
    }

    pub fn list_abandoned_writes(&self, path: &[u8]) -> Vec<Attributes> {
        let keys = (path.to_vec(), 0, 0)..=(path.to_vec(), u64::MAX, u32::MAX);
        self.abandoned_attributes.range(keys).map(|(_, attributes)| attributes.clone()).collect()
    }

    pub fn remove_write(&mut self, stamped: &StampedWrite) {
        if let Some(key) = build_naming_key(stamped) {
            self.abandoned_attributes.remove(&key);
        }
        if let Some(Entry::Occupied(mut entry)) = get_guarded_path(&stamped.write).map(|it| self.guarded_ids.entry(it))
        {
            entry.get_mut().retain(|id| *id != stamped.stamp.series_id);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
        for path in list_series_paths(&stamped.write) {
            let Entry::Occupied(mut entry) = self.series_by_path.entry(path.to_vec()) else { continue };
            entry.get_mut().retain_mut(|series| {
                if series.id == stamped.stamp.series_id {
                    series.pending_writes.remove(&stamped.stamp.counter);
                }
                !series.pending_writes.is_empty()
            });
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }
}

impl Stamp {
    /// Adds `series` to the superseded ones. A resumed write also follows those that have applied.
    pub fn supersede_series(&mut self, series: &Series) {
        if self.superseded_ids.len() < MAX_SUPERSEDED_SERIES {
            self.superseded_ids.push(series.id);
        }
    }
}
