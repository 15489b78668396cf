//! An operator's sealed copies of volumes. `docs/internals/storage.md` describes the files.
//!
//! A copy has several immutable [`StoredVersion`]s at a time, because every signed seal record must stay provable
//! until finality excludes it. Versions share their sealed bytes on disk and their metadata in memory. A
//! [`VersionWriter`] derives one version from another, and [`ReplicaStore::retain_versions`] retires old ones.

mod allocator;
mod cache;
mod deals;
mod disks;
mod extent;
mod files;
mod gap;
mod hidden_records;
mod log;
mod lookup;
mod read;
mod recovery;
mod refresh;
mod scrub;
mod shared_tree;
#[cfg(any(test, feature = "test-utils"))]
pub mod test_utils;
#[cfg(test)]
mod tests;
mod version;
mod version_reads;
mod volume;
mod writer;

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::ids::{Height, NetworkId, OperatorId, VolumeId};
use zinvault_ledger::saved::SavedProof;

use self::cache::VolumeCache;
pub use self::deals::DealList;
use self::disks::Disks;
pub use self::disks::{DISK_MARKER_NAME, DiskConfig, DiskFault, DiskStatus, is_process_limit, is_resource_shortage};
use self::extent::PackNumber;
use self::files::{FileName, StoreEnvironment, VolumeFiles};
use self::log::{Durability, VolumeSlot};
use self::lookup::LookupFile;
pub use self::read::{SealedChunks, VerifiedContent, VersionReader};
pub use self::scrub::{Damage, split_positions};
pub use self::version::{STRIPE_CHUNK_COUNT, StoredVersion};
use self::volume::LogRecord;
pub use self::volume::StoredVolume;
pub use self::writer::VersionWriter;
use crate::{StoreResult, durable};

/// A value for [`ReplicaStoreConfig::cache_bytes`] that holds about 30 production volumes.
pub const DEFAULT_CACHE_BYTES: u64 = 64 << 20;

/// The parameters of [`ReplicaStore::open`].
#[derive(Debug, Clone)]
pub struct ReplicaStoreConfig {
    /// Holds the sealed bytes, unless there are `disks`.
    pub replica_directory: PathBuf,
    pub disks: Vec<DiskConfig>,
    /// Holds deal entries, salts, hashes and receipt proofs. It must differ from `replica_directory`.
    pub metadata_directory: PathBuf,
    pub network_id: NetworkId,
    pub operator_id: OperatorId,
    pub seal_rounds: u32,
    /// The memory for loaded volumes. Above it, the least recently used one is unloaded.
    pub cache_bytes: u64,
}

/// Disk space, in bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskUsage {
    /// What the store's files occupy.
    pub used_bytes: u64,
    /// What the file system has left.
    pub available_bytes: u64,
}

/// All volume copies of one operator.
pub struct ReplicaStore {
    environment: Arc<StoreEnvironment>,
    cache: VolumeCache,
    volume_ids: Mutex<BTreeSet<VolumeId>>,
    /// The volumes of an earlier process that have not been loaded yet.
    unrecovered_volumes: Mutex<BTreeSet<VolumeId>>,
    unsynced_volumes: Mutex<BTreeSet<VolumeId>>,
    next_pack_number: AtomicU64,
}

impl ReplicaStore {
    /// Opens or creates the store. It only lists the directories: a volume's log is replayed on first use.
    pub fn open(config: ReplicaStoreConfig) -> StoreResult<Self> {
        let (mut volume_ids, mut last_pack_number) = (BTreeSet::new(), None);
        for directory in [&config.replica_directory, &config.metadata_directory] {
            durable::create_directory(directory)?;
            for (name, _) in durable::list_own_files(directory, FileName::parse)? {
                volume_ids.insert(name.volume_id);
                last_pack_number = last_pack_number.max(name.pack_number);
            }
        }
        let disks = Disks::open(&config, last_pack_number.is_some())?;
        if let Some(disks) = &disks {
            volume_ids.extend(disks.take_found_volume_ids());
            last_pack_number = disks.find_last_pack_number().max(Some(disks.first_new_number));
        }
        Ok(Self {
            cache: VolumeCache::new(config.cache_bytes),
            environment: Arc::new(StoreEnvironment { config, disks, damaged_volumes: Mutex::default() }),
            volume_ids: Mutex::new(volume_ids.clone()),
            next_pack_number: AtomicU64::new(last_pack_number.map_or(0, |number| number + 1)),
            unrecovered_volumes: Mutex::new(volume_ids),
            unsynced_volumes: Mutex::default(),
        })
    }

    /// Lists the volumes that may have files, in ascending order. It does no I/O.
    pub fn list_volumes(&self) -> Vec<VolumeId> {
        let mut volume_ids = self.volume_ids.lock();
        // A disk that returns may have the packs of volumes that were removed meanwhile.
        volume_ids.extend(self.environment.disks.iter().flat_map(|disks| disks.take_found_volume_ids()));
        volume_ids.iter().copied().collect()
    }

    /// Returns whether [`Self::list_volumes`] has the volume.
    pub fn contains_volume(&self, volume_id: VolumeId) -> bool {
        self.volume_ids.lock().contains(&volume_id)
    }

    /// Returns the current snapshot of a volume, or `None` if nothing of it is stored.
    pub fn get_volume(&self, volume_id: VolumeId) -> StoreResult<Option<Arc<StoredVolume>>> {
        Ok(self.find_slot(volume_id)?.map(|slot| slot.get_snapshot()))
    }

    /// Finds the version that a seal record describes.
    pub fn find_version(
        &self,
        volume_id: VolumeId,
        recorded: &ReplicaVersion,
    ) -> StoreResult<Option<Arc<StoredVersion>>> {
        Ok(self.get_volume(volume_id)?.and_then(|volume| volume.find_version(recorded).cloned()))
    }

    /// Returns the first result of `read` on the volume's versions, newest first. For a few reads of a volume that may be
    /// idle, this is far cheaper than [`Self::get_volume`].
    ///
    /// If the volume is not loaded, `read` first gets the version in its look-up file. Unless that yields a result, the
    /// volume is loaded, and `read` gets that version again.
    pub fn read_version<T>(
        &self,
        volume_id: VolumeId,
        read: impl Fn(VersionReader<'_>) -> StoreResult<Option<T>>,
    ) -> StoreResult<Option<T>> {
        let mut lacks_lookup_file = false;
        if self.contains_volume(volume_id) && !self.cache.contains_volume(volume_id) {
            let lookup = LookupFile::open(self.get_files(volume_id));
            if let Some(Ok(Some(result))) = lookup.as_ref().map(|lookup| read(VersionReader(lookup))) {
                return Ok(Some(result));
            }
            lacks_lookup_file = lookup.is_none_or(|lookup| lookup.is_damaged.get());
        }
        let Some(slot) = self.find_slot(volume_id)? else { return Ok(None) };
        if lacks_lookup_file && let Err(error) = slot.write_lookup_file() {
            tracing::debug!(%error, volume_id, "cannot write a volume's look-up file");
        }
        slot.get_snapshot()
            .versions()
            .iter()
            .rev()
            .find_map(|version| read(version.to_reader()).transpose())
            .transpose()
    }

    /// Returns whether [`Self::find_version`] would find `recorded`.
    pub fn has_version(&self, volume_id: VolumeId, recorded: &ReplicaVersion) -> StoreResult<bool> {
        Ok(self.read_version(volume_id, |version| Ok(version.is_recorded_as(recorded).then_some(())))?.is_some())
    }

    /// Builds the proofs of `positions` in the version that a seal record describes, if that is stored.
    pub fn build_chunk_proofs(
        &self,
        volume_id: VolumeId,
        recorded: &ReplicaVersion,
        positions: &[u64],
    ) -> StoreResult<Option<Vec<ChunkProof>>> {
        self.read_version(volume_id, |version| {
            let build_proofs = || version.build_chunk_proofs(recorded.prefix.deal_count, positions);
            version.is_recorded_as(recorded).then(build_proofs).transpose()
        })
    }

    /// Returns true only if the volume has nothing but the version `recorded`, and all receipt proofs up to
    /// `proven_chunk_count`. It reads only the look-up file, and returns false without one.
    pub fn is_settled_copy(&self, volume_id: VolumeId, recorded: &ReplicaVersion, proven_chunk_count: u64) -> bool {
        LookupFile::open(self.get_files(volume_id)).is_some_and(|lookup| {
            VersionReader(&lookup).is_recorded_as(recorded)
                && lookup.get_settled_chunk_count() >= Some(proven_chunk_count)
        })
    }

    /// Starts a version as a copy of `base`, or without deals if `base` is `None`.
    pub fn begin_version(&self, volume_id: VolumeId, base: Option<&StoredVersion>) -> StoreResult<VersionWriter> {
        let slot = self.get_slot(volume_id)?;
        let volume = slot.get_snapshot();
        let base = base.cloned().unwrap_or_else(|| StoredVersion::new_empty(volume.files.clone()));
        volume.check_version(&base)?;
        let last_pack_number = base.extents.last().map(|extent| extent.pack_number);
        Ok(VersionWriter::new(slot, base, last_pack_number.unwrap_or_else(|| self.allocate_pack_number(&volume))))
    }

    /// Retires the versions for which `should_keep` is false, and deletes the packs that only they used.
    ///
    /// A retired version may reappear after a power loss.
    pub fn retain_versions(
        &self,
        volume_id: VolumeId,
        mut should_keep: impl FnMut(&StoredVersion) -> bool,
    ) -> StoreResult<()> {
        let Some(slot) = self.find_slot(volume_id)? else { return Ok(()) };
        let mut log = slot.log.lock();
        let volume = slot.get_snapshot();
        let retired = volume.versions().iter().filter(|version| !should_keep(version));
        let numbers: Vec<_> = retired.map(|version| version.number).collect();
        if numbers.is_empty() { Ok(()) } else { slot.append_removal(&mut log, LogRecord::RetireVersions(numbers)) }
    }

    /// Stores the proofs of consecutive final `Saved` outcomes, and skips known ones. See [`Self::sync`].
    ///
    /// The volume has no other outcome between position `previous_count` and the last of `proofs`. If the stored proofs
    /// end below that position, the rest becomes a gap, which a later call fills.
    pub fn add_saved_proofs(&self, volume_id: VolumeId, previous_count: u64, proofs: &[SavedProof]) -> StoreResult<()> {
        let Some(last_proof) = proofs.last() else { return Ok(()) };
        let slot = self.get_slot(volume_id)?;
        let mut log = slot.log.lock();
        let volume = slot.get_snapshot();
        let gap = volume.compute_proof_gap(previous_count, last_proof.saved.saved_chunk_count);
        let proofs: Vec<_> = proofs.iter().filter(|proof| !volume.contains_saved_proof(proof)).cloned().collect();
        let mut records = Vec::from_iter((!proofs.is_empty()).then_some(LogRecord::AddSavedProofs(proofs)));
        if gap != volume.proof_gap {
            // No prefix of the log may understate the gap.
            let is_growing = previous_count > volume.saved_chunk_count();
            records.insert(if is_growing { 0 } else { records.len() }, LogRecord::SetProofGap(gap));
        }
        if !records.is_empty() {
            slot.append_records(&mut log, &records, Durability::Deferred)?;
            drop(log);
            self.unsynced_volumes.lock().insert(volume_id);
        }
        Ok(())
    }

    /// Durably removes a volume's proofs whose `outcome_height` is one of `heights`.
    pub fn remove_saved_proofs(&self, volume_id: VolumeId, heights: &BTreeSet<Height>) -> StoreResult<()> {
        self.find_slot(volume_id)?
            .map_or(Ok(()), |slot| slot.rewrite_with(|volume| volume.remove_saved_proofs(heights)))
    }

    /// Gives up on the missing proofs of a volume, so that the next later proof serves their files.
    pub fn abandon_proof_gap(&self, volume_id: VolumeId) -> StoreResult<()> {
        let slot = self.get_slot(volume_id)?;
        let mut log = slot.log.lock();
        if slot.get_snapshot().proof_gap.is_some() {
            slot.append_records(&mut log, &[LogRecord::SetProofGap(None)], Durability::Deferred)?;
        }
        Ok(())
    }

    /// Makes all earlier calls of [`Self::add_saved_proofs`] durable.
    pub fn sync(&self) -> StoreResult<()> {
        let mut volume_ids = self.unsynced_volumes.lock();
        while let Some(&volume_id) = volume_ids.first() {
            sync_optional_log(&self.get_files(volume_id))?;
            volume_ids.remove(&volume_id);
        }
        Ok(())
    }

    /// Deletes all that is stored of a volume. It fails while a [`VersionWriter`] of the volume is open.
    pub fn remove_volume(&self, volume_id: VolumeId) -> StoreResult<()> {
        let Some(slot) = self.find_slot(volume_id)? else { return Ok(()) };
        let mut log = slot.log.lock();
        version::ensure_argument(log.pinned_packs.is_empty(), || format!("volume {volume_id} has an open writer"))?;
        slot.remove_files(&mut log)?;
        self.volume_ids.lock().remove(&volume_id);
        Ok(())
    }

    /// Rewrites a volume's log unless it is intact and compact, and restores records that are readable again.
    ///
    /// Returns whether it was damaged or lacked such records.
    pub fn heal_log(&self, volume_id: VolumeId) -> StoreResult<bool> {
        self.find_slot(volume_id)?.map_or(Ok(false), |slot| Ok(slot.heal_log()? | slot.restore_hidden_records()?))
    }

    /// Returns and forgets the volumes in which a read has met damage. It does no I/O.
    pub fn take_damaged_volumes(&self) -> BTreeSet<VolumeId> {
        std::mem::take(&mut self.environment.damaged_volumes.lock())
    }

    /// Measures the disk usage, with one system call for each file.
    pub fn get_usage(&self) -> StoreResult<DiskUsage> {
        let config = &self.environment.config;
        let sum_files = |directory| -> StoreResult<u64> {
            let files = durable::list_own_files(directory, FileName::parse)?;
            Ok(files.iter().filter_map(|(_, path)| Some(path.metadata().ok()?.blocks() * 512)).sum())
        };
        let pack_bytes = match self.environment.disks {
            Some(_) => self.list_disks().iter().map(|disk| disk.used_bytes).sum(),
            None => durable::create_directory(&config.replica_directory)
                .and_then(|()| sum_files(&config.replica_directory))?,
        };
        Ok(DiskUsage {
            used_bytes: pack_bytes + sum_files(&config.metadata_directory)?,
            available_bytes: self.measure_free_bytes()?,
        })
    }

    fn get_files(&self, volume_id: VolumeId) -> VolumeFiles {
        VolumeFiles { environment: self.environment.clone(), volume_id }
    }

    fn find_slot(&self, volume_id: VolumeId) -> StoreResult<Option<Arc<VolumeSlot>>> {
        let is_stored = self.contains_volume(volume_id);
        is_stored.then(|| self.cache.get_or_load(volume_id, || self.load_slot(volume_id))).transpose()
    }

    /// Returns the slot of a volume that is about to be written.
    fn get_slot(&self, volume_id: VolumeId) -> StoreResult<Arc<VolumeSlot>> {
        self.volume_ids.lock().insert(volume_id);
        self.cache.get_or_load(volume_id, || self.load_slot(volume_id))
    }

    fn load_slot(&self, volume_id: VolumeId) -> StoreResult<VolumeSlot> {
        let files = self.get_files(volume_id);
        let slot = VolumeSlot::load(files.clone())?;
        if self.unrecovered_volumes.lock().remove(&volume_id) {
            // The earlier process may have died before it synced a version that this one will sign.
            sync_optional_log(&files)?;
        }
        Ok(slot)
    }

    /// Returns a number above those of all files, and of the packs of `volume` whose files are lost.
    fn allocate_pack_number(&self, volume: &StoredVolume) -> PackNumber {
        let lowest_unused = volume.list_pack_numbers().last().map_or(0, |number| number + 1);
        self.next_pack_number.fetch_max(lowest_unused, Ordering::Relaxed);
        self.next_pack_number.fetch_add(1, Ordering::Relaxed)
    }
}

fn sync_optional_log(files: &VolumeFiles) -> StoreResult<()> {
    files.get_log().sync().or_else(|error| if error.is_not_found() { Ok(()) } else { Err(error) })
}
