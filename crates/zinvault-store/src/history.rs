//! The audit and repair history of volumes: one append-only log of proofs for each volume.
//!
//! A volume has a few events a day, so every call reads its whole log and nothing is cached. Damage cuts a log short,
//! and the other holders supply the rest again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use zinvault_ledger::codec;
use zinvault_ledger::history::{HistoryProof, OutcomePosition};
use zinvault_ledger::ids::VolumeId;

use crate::{IoContext, StoreError, StoreResult, durable};

const MAX_PROOF_LENGTH: usize = 4096;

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
        let entries = std::fs::read_dir(&self.directory).with_path("list", &self.directory)?;
        Ok(entries.filter_map(|entry| entry.ok()?.path().file_stem()?.to_str()?.parse().ok()).collect())
    }

    /// Reads a volume's events.
    pub fn read_history(&self, volume_id: VolumeId) -> StoreResult<VolumeHistory> {
        Ok(read_log(&self.build_path(volume_id))?.0)
    }

    /// Adds verified `proofs`, in any order, and skips known ones. Visible, and durable after [`Self::sync`].
    pub fn add_proofs(&self, volume_id: VolumeId, proofs: impl IntoIterator<Item = HistoryProof>) -> StoreResult<()> {
        let (path, mut unsynced_volume_ids) = (self.build_path(volume_id), self.unsynced_volume_ids.lock());
        let (mut history, intact_length) = read_log(&path)?;
        let mut frames = Vec::new();
        for proof in proofs {
            history.entry(proof.position).or_insert_with(|| {
                durable::append_frame(&mut frames, &codec::encode(&proof));
                proof
            });
        }
        // Known proofs count too: an earlier process may have died before it synced them.
        unsynced_volume_ids.insert(volume_id);
        durable::create_directory(&self.directory)?;
        let mut file = File::options().append(true).create(true).open(&path).with_path("open", &path)?;
        file.set_len(intact_length).and_then(|()| file.write_all(&frames)).with_path("write", &path)
    }

    /// Makes all earlier additions durable.
    pub fn sync(&self) -> StoreResult<()> {
        let volume_ids = std::mem::take(&mut *self.unsynced_volume_ids.lock());
        if volume_ids.is_empty() {
            return Ok(());
        }
        let sync_log = |&volume_id: &VolumeId| {
            let path = self.build_path(volume_id);
            durable::ignore_not_found(File::open(&path).and_then(|file| file.sync_data()))
                .map(drop)
                .with_path("sync", &path)
        };
        let result = volume_ids.iter().try_for_each(sync_log).and_then(|()| durable::sync_directory(&self.directory));
        result.inspect_err(|_| self.unsynced_volume_ids.lock().extend(volume_ids))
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

/// Returns the events before the first damaged frame, and their length in bytes.
fn read_log(path: &Path) -> StoreResult<(VolumeHistory, u64)> {
    let bytes = durable::read_optional_file(path)?.unwrap_or_default();
    let (mut remaining, mut history, mut intact_length) = (&bytes[..], VolumeHistory::new(), 0);
    while let Some(payload) = durable::read_frame(&mut remaining, MAX_PROOF_LENGTH).with_path("read", path)? {
        let proof: HistoryProof =
            codec::decode(&payload, MAX_PROOF_LENGTH).map_err(|error| StoreError::corrupt(path, error))?;
        history.insert(proof.position, proof);
        intact_length = (bytes.len() - remaining.len()) as u64;
    }
    Ok((history, intact_length))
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
        std::fs::write(store.build_path(7), &bytes[..bytes.len() - 1]).unwrap();
        assert!(store.read_history(7).unwrap().into_values().eq([1, 3].map(build_proof)));

        store.add_proofs(7, [1, 2, 2].map(build_proof)).unwrap();
        assert_eq!(std::fs::read(store.build_path(7)).unwrap(), bytes);
        assert_eq!(store.list_volumes().unwrap(), [7]);
        store.remove_volume(7).unwrap();
        store.sync().unwrap();
        assert!(store.list_volumes().unwrap().is_empty());
    }
}
