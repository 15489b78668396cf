//! Restores the records that a transient read error hid, from the log that was kept as damaged.

use super::log::{Durability, VolumeSlot};
use super::version::StoredVersion;
use super::volume::{LogRecord, StoredVolume};
use crate::StoreResult;
use crate::log_file::LoadedLog;

impl VolumeSlot {
    /// Adds what only the kept log has, if that is whole again, and returns whether there was anything.
    ///
    /// A version is added only if no present one is longer, and if its bytes verify, since they may have been reclaimed.
    pub fn restore_hidden_records(&self) -> StoreResult<bool> {
        let snapshot = self.get_snapshot();
        let Some(kept) = replay_kept_log(&snapshot) else { return Ok(false) };
        let mut versions = Vec::new();
        for version in kept.versions().iter().filter(|version| snapshot.lacks_version(version)) {
            versions.extend(version.find_damage(None)?.is_empty().then_some(version));
        }

        let mut log = self.log.lock();
        let volume = self.get_snapshot();
        if !volume.files.get_damaged_log().path.exists() {
            return Ok(false);
        }
        versions.retain(|version| volume.lacks_version(version));
        let (mut records, mut base_number) = (Vec::new(), 0);
        let mut base = &StoredVersion::new_empty(volume.files.clone());
        for (number, version) in (volume.last_version_number + 1..).zip(versions) {
            records.push(LogRecord::AddVersion { number, base_number, delta: version.compute_delta(base) });
            (base_number, base) = (number, version);
        }
        let proofs = Vec::from_iter(kept.list_saved_proofs(0).filter(|it| !volume.contains_saved_proof(it)).cloned());
        records.extend((!proofs.is_empty()).then_some(LogRecord::AddSavedProofs(proofs)));
        let proof_gap = volume.compute_proof_gap(0, kept.proven_chunk_count());
        records.extend((proof_gap != volume.proof_gap).then_some(LogRecord::SetProofGap(proof_gap)));
        if !records.is_empty() {
            self.append_records(&mut log, &records, Durability::Immediate)?;
        }
        Ok(!records.is_empty())
    }
}

impl StoredVolume {
    fn lacks_version(&self, version: &StoredVersion) -> bool {
        (self.versions().iter())
            .all(|own| own.root() != version.root() && (own.has_gaps() || own.chunk_count() <= version.chunk_count()))
    }
}

/// Returns `None` unless every record of the kept log is readable and applies.
fn replay_kept_log(volume: &StoredVolume) -> Option<StoredVolume> {
    let (path, kept_path) = (volume.files.get_log().path, volume.files.get_damaged_log().path);
    let loaded = LoadedLog::read_renamed(&path, &kept_path).ok().filter(|log| !log.integrity.may_hide_records())?;
    let mut kept = StoredVolume::new_empty(volume.files.clone());
    loaded.decode_values(&kept_path).try_for_each(|record| kept.apply_record(&record?)).ok()?;
    Some(kept)
}
