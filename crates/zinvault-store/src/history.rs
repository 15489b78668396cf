//! The audit and repair history of volumes: one append-only log of proofs for each volume.
//!
//! A volume has a few events a day, so every call reads its whole log and nothing is cached. The other holders supply
//! any event that damage makes unreadable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use zinvault_fs::append_log::Integrity;
use zinvault_fs::parse_padded_number;
use zinvault_ledger::history::{HistoryProof, OutcomePosition};
use zinvault_ledger::ids::{Height, VolumeId};

use crate::log_file::{LoadedLog, encode_record, replace_log};
use crate::{IoContext, StoreResult, durable};

/// One volume's events, oldest first.
pub type VolumeHistory = BTreeMap<OutcomePosition, HistoryProof>;

/// The histories that a node keeps.
pub struct HistoryStore {
    directory: PathBuf,
    /// Every change to a log holds this lock.
    unsynced_volume_ids: Mutex<BTreeSet<VolumeId>>,
}

impl HistoryStore {
    /// Opens or creates the store in `directory`.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        durable::create_directory(directory)?;
        Ok(Self { directory: directory.to_owned(), unsynced_volume_ids: Mutex::default() })
    }

    /// Lists the volumes that have a log, in any order.
    pub fn list_volumes(&self) -> StoreResult<Vec<VolumeId>> {
        let parse_name = |name: &str| VolumeId::try_from(parse_padded_number(name.strip_suffix(".log")?, 0)?).ok();
        Ok(durable::list_own_files(&self.directory, parse_name)?.into_iter().map(|(volume_id, _)| volume_id).collect())
    }

    /// Reads a volume's events, and rewrites its log if that is damaged.
    pub fn read_history(&self, volume_id: VolumeId) -> StoreResult<VolumeHistory> {
        let (history, log) = read_log(&self.build_path(volume_id))?;
        if log.integrity != Integrity::Intact
            && let Err(error) = self.add_proofs(volume_id, [])
        {
            tracing::warn!(%error, volume_id, "cannot rewrite a damaged history");
        }
        Ok(history)
    }

    /// Adds verified `proofs`, in any order, and skips known ones. Visible, and durable after [`Self::sync`].
    pub fn add_proofs(&self, volume_id: VolumeId, proofs: impl IntoIterator<Item = HistoryProof>) -> StoreResult<()> {
        let (path, mut unsynced_volume_ids) = (self.build_path(volume_id), self.unsynced_volume_ids.lock());
        let (mut history, log) = read_log(&path)?;
        log.integrity.log_fault(&path);
        let mut records = Vec::new();
        for proof in proofs {
            history.entry(proof.position).or_insert_with(|| {
                records.push(encode_record(&proof));
                proof
            });
        }
        let Some(mut writer) = log.writer else { return replace_log(&path, history.values()).map(drop) };
        // Known proofs count too: an earlier process may have died before it synced them.
        unsynced_volume_ids.insert(volume_id);
        let file = File::options().write(true).open(&path).with_path("open", &path)?;
        writer.append_records(file, records).map(drop).with_path("write", &path)
    }

    /// Makes all earlier additions durable.
    pub fn sync(&self) -> StoreResult<()> {
        let volume_ids = std::mem::take(&mut *self.unsynced_volume_ids.lock());
        if volume_ids.is_empty() {
            return Ok(());
        }
        let sync_log = |&volume_id: &VolumeId| {
            let path = self.build_path(volume_id);
            durable::ignore_not_found(File::open(&path).and_then(|file| zinvault_fs::sync_data(&file)))
                .map(drop)
                .with_path("sync", &path)
        };
        let result = volume_ids.iter().try_for_each(sync_log).and_then(|()| durable::sync_directory(&self.directory));
        result.inspect_err(|_| self.unsynced_volume_ids.lock().extend(volume_ids))
    }

    /// Durably removes a volume's events at `heights`.
    pub fn remove_proofs(&self, volume_id: VolumeId, heights: &BTreeSet<Height>) -> StoreResult<()> {
        let (path, _lock) = (self.build_path(volume_id), self.unsynced_volume_ids.lock());
        let (mut history, _) = read_log(&path)?;
        history.retain(|position, _| !heights.contains(&position.height));
        replace_log(&path, history.values()).map(drop)
    }

    /// Deletes a volume's log.
    pub fn remove_volume(&self, volume_id: VolumeId) -> StoreResult<()> {
        let _lock = self.unsynced_volume_ids.lock();
        durable::remove_optional_file(&self.build_path(volume_id))
    }

    fn build_path(&self, volume_id: VolumeId) -> PathBuf {
        self.directory.join(format!("{volume_id}.log"))
    }
}

fn read_log(path: &Path) -> StoreResult<(VolumeHistory, LoadedLog)> {
    let log = LoadedLog::read(path)?;
    let proofs = log.decode_values(path).map(|proof| proof.map(|proof: HistoryProof| (proof.position, proof)));
    Ok((proofs.collect::<StoreResult<_>>()?, log))
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::outcome::Outcome;

    use super::*;

    #[test]
    fn log_is_ordered_free_of_duplicates_and_writable_after_a_torn_append() {
        let build_proof = |height| HistoryProof {
            position: OutcomePosition { height, index: 0 },
            outcome: Outcome::RepairAssigned { volume_id: 7, operator_id: Default::default() },
            path: Vec::new(),
        };
        let directory = tempfile::tempdir().unwrap();
        let store = HistoryStore::open(directory.path()).unwrap();
        store.add_proofs(7, [3, 1, 2].map(build_proof)).unwrap();
        let bytes = std::fs::read(store.build_path(7)).unwrap();
        std::fs::write(store.build_path(7), &bytes[..bytes.len() / 2]).unwrap();
        assert!(store.read_history(7).unwrap().into_values().eq([1, 2].map(build_proof)));

        store.add_proofs(7, [1, 3, 3].map(build_proof)).unwrap();
        assert!(store.read_history(7).unwrap().into_values().eq([1, 2, 3].map(build_proof)));
        assert_eq!(std::fs::read(store.build_path(7)).unwrap().len(), bytes.len());
        assert_eq!(store.list_volumes().unwrap(), [7]);
        store.remove_volume(7).unwrap();
        store.sync().unwrap();
        assert!(store.list_volumes().unwrap().is_empty());
    }
}
