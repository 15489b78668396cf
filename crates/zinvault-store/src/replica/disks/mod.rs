//! Spreads the packs over several disks, and confines the failure of one to its own packs. See `journal/decisions/several-disks.md`.
//!
//! A pack lies on the disk whose directory has its file, so no table on disk can disagree with the files.

mod disk;
mod marker;
mod moves;
mod pack;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use zinvault_ledger::ids::VolumeId;

use self::disk::{Disk, PROBE_TIMEOUT, build_disk_error};
pub use self::disk::{DiskFault, DiskStatus, is_process_limit, is_resource_shortage};
pub use self::marker::DISK_MARKER_NAME;
use self::marker::DiskMarker;
pub(super) use self::pack::PackFile;
use super::extent::PackNumber;
use super::files::FileName;
use super::{ReplicaStore, ReplicaStoreConfig};
use crate::{StoreError, StoreResult, durable};

/// The most space that a disk keeps for its growing packs. A small disk keeps an eighth of its size.
const MAX_HEADROOM_BYTES: u64 = 2 << 30;
/// A disk whose probes take this long gets new packs only if all do.
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(250);
/// How long the store waits at its start for the listing of a disk whose probe has answered.
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);

/// One directory for packs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskConfig {
    pub path: PathBuf,
    pub quota_bytes: Option<u64>,
    /// Whether its packs are to move to the other disks.
    pub drain: bool,
}

type PackKey = (VolumeId, PackNumber);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Location {
    disk_index: usize,
    /// Rises after each change of the file.
    write_count: u64,
    /// Ranks the files of one pack that the listings have found.
    listed_size: (u64, u64, bool),
}

#[derive(Default)]
struct Placement {
    locations: BTreeMap<PackKey, Location>,
    /// Further files of a pack, which an interrupted move leaves behind.
    duplicates: BTreeSet<(PackKey, usize)>,
    /// The disks that have been listed since the start.
    listed_indices: BTreeSet<usize>,
    /// The volumes that listings have found, until the store takes them.
    found_volume_ids: BTreeSet<VolumeId>,
    /// For a smooth weighted round robin.
    credits: BTreeMap<usize, i128>,
}

/// The configured disks of one store.
pub(super) struct Disks {
    disks: Vec<Arc<Disk>>,
    placement: Mutex<Placement>,
    /// No earlier process has used a pack number from this one on, not even on a disk that is absent.
    pub first_new_number: PackNumber,
}

impl std::fmt::Debug for Disks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.disks.iter().map(|disk| &disk.config)).finish()
    }
}

impl DiskStatus {
    fn get_headroom(&self) -> u64 {
        MAX_HEADROOM_BYTES
            .min(self.config.quota_bytes.unwrap_or(u64::MAX).min(self.used_bytes + self.available_bytes) / 8)
    }
}

impl Disks {
    /// Returns `None` without configured disks. The packs of `replica_directory` move to them, unless it is one of them.
    pub fn open(config: &ReplicaStoreConfig, has_default_packs: bool) -> StoreResult<Option<Arc<Self>>> {
        let mut configs = config.disks.clone();
        if configs.is_empty() {
            return Ok(None);
        }
        if has_default_packs && configs.iter().all(|disk| disk.path != config.replica_directory) {
            configs.push(DiskConfig { path: config.replica_directory.clone(), quota_bytes: None, drain: true });
        }
        let create_disk = |disk: DiskConfig| Arc::new(Disk::new(disk.clone(), DiskMarker::new(&disk.path, config)));
        let first_new_number = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let disks = Arc::new(Self {
            disks: configs.into_iter().map(create_disk).collect(),
            placement: Mutex::default(),
            first_new_number,
        });
        for (index, disk) in disks.disks.iter().enumerate() {
            let disks = Arc::downgrade(&disks);
            disk.start_monitor(Box::new(move |is_changed| {
                Weak::upgrade(&disks).map_or(Ok(0), |it| it.scan_disk(index, is_changed))
            }))?;
        }
        let start_time = Instant::now();
        let is_awaited = |disk: &Arc<Disk>| {
            !disk.has_finished_probe()
                && start_time.elapsed() < if disk.is_probing() { PROBE_TIMEOUT } else { LISTING_TIMEOUT }
        };
        while disks.disks.iter().any(is_awaited) {
            std::thread::sleep(Duration::from_millis(5));
        }
        for status in disks.list_statuses() {
            if let Some((fault @ DiskFault::Foreign(_), _)) = status.fault {
                return Err(build_disk_error(&status.config.path, fault));
            }
        }
        disks.check_distinct().map(|()| Some(disks))
    }

    /// Two paths of one directory would make each pack its own duplicate, which is then deleted.
    fn check_distinct(&self) -> StoreResult<()> {
        let mut paths = BTreeMap::new();
        for disk in &self.disks {
            let Some(directory_id) = disk.get_status().directory_id else { continue };
            if let Some(other) = paths.insert(directory_id, &disk.config.path) {
                let (first, second) = (other.display(), disk.config.path.display());
                return Err(StoreError::InvalidArgument(format!(
                    "the disks {first} and {second} are the same directory"
                )));
            }
        }
        Ok(())
    }

    /// Sums the bytes of the disk's packs. If `is_changed`, they also replace those that were known to be on it.
    fn scan_disk(&self, disk_index: usize, is_changed: bool) -> StoreResult<u64> {
        let config = &self.disks[disk_index].config;
        let parse_name = |name: &str| FileName::parse(name).and_then(|it| Some((it.volume_id, it.pack_number?)));
        let files = durable::list_own_files(&config.path, parse_name)?.into_iter();
        let sizes = BTreeMap::from_iter(files.map(|(key, path)| {
            (key, path.metadata().map_or((0, 0), |metadata| (metadata.len(), metadata.blocks() * 512)))
        }));
        if is_changed {
            let placement = &mut *self.placement.lock();
            placement.locations.retain(|key, location| location.disk_index != disk_index || sizes.contains_key(key));
            placement.duplicates.retain(|&(_, index)| index != disk_index);
            for (&key, &(length, allocated_bytes)) in &sizes {
                let found =
                    Location { disk_index, write_count: 0, listed_size: (length, allocated_bytes, !config.drain) };
                let location = placement.locations.entry(key).or_insert(found);
                if location.disk_index != disk_index {
                    let is_better = location.write_count == 0 && found.listed_size > location.listed_size;
                    let unused = if is_better { std::mem::replace(location, found) } else { found };
                    placement.duplicates.insert((key, unused.disk_index));
                }
                placement.found_volume_ids.insert(key.0);
            }
            placement.listed_indices.insert(disk_index);
        }
        Ok(sizes.values().map(|(_, allocated_bytes)| allocated_bytes).sum())
    }

    pub fn list_statuses(&self) -> Vec<DiskStatus> {
        self.disks.iter().map(|disk| disk.get_status()).collect()
    }

    pub fn take_found_volume_ids(&self) -> BTreeSet<VolumeId> {
        std::mem::take(&mut self.placement.lock().found_volume_ids)
    }

    pub fn find_last_pack_number(&self) -> Option<PackNumber> {
        self.placement.lock().locations.keys().map(|&(_, number)| number).max()
    }

    pub fn list_pack_numbers(&self, volume_id: VolumeId) -> BTreeSet<PackNumber> {
        self.placement
            .lock()
            .locations
            .range((volume_id, 0)..=(volume_id, PackNumber::MAX))
            .map(|(key, _)| key.1)
            .collect()
    }

    fn find_location(&self, key: PackKey) -> Option<Location> {
        self.placement.lock().locations.get(&key).copied()
    }

    /// Finds a disk that has been absent since the start, and may thus have any old pack.
    fn find_unlisted_index(&self) -> Option<usize> {
        let placement = self.placement.lock();
        (0..self.disks.len()).find(|index| !placement.listed_indices.contains(index))
    }

    /// Lists the disk of each of the volume's packs.
    fn list_disk_indices(&self, volume_id: VolumeId) -> Vec<usize> {
        let locations = &self.placement.lock().locations;
        locations.range((volume_id, 0)..=(volume_id, PackNumber::MAX)).map(|(_, it)| it.disk_index).collect()
    }

    /// Chooses among the disks that satisfy `is_eligible`, in proportion to their free space.
    ///
    /// A disk that has a pack of `volume_id` and room for more comes first, so that a copy depends on only one disk.
    fn choose_disk(&self, volume_id: VolumeId, is_eligible: impl Fn(usize, &DiskStatus) -> bool) -> Option<usize> {
        let statuses = self.list_statuses().into_iter().enumerate();
        let choices = Vec::from_iter(statuses.filter(|(index, it)| it.takes_copies() && is_eligible(*index, it)));
        let used_indices = self.list_disk_indices(volume_id);
        if let Some((index, _)) =
            choices.iter().find(|(index, it)| used_indices.contains(index) && it.free_bytes > it.get_headroom())
        {
            return Some(*index);
        }
        let get_rank = |it: &DiskStatus| (it.free_bytes <= it.get_headroom(), it.sync_duration >= SLOW_SYNC_DURATION);
        let best_rank = choices.iter().map(|(_, status)| get_rank(status)).min()?;
        let weights = choices.iter().filter(|(_, status)| get_rank(status) == best_rank);
        let weights = Vec::from_iter(weights.map(|(index, status)| (*index, i128::from(status.free_bytes))));
        let credits = &mut self.placement.lock().credits;
        weights.iter().for_each(|&(index, weight)| *credits.entry(index).or_default() += weight);
        let chosen_index = weights.iter().map(|&(index, _)| index).max_by_key(|index| credits[index])?;
        *credits.entry(chosen_index).or_default() -= weights.iter().map(|&(_, weight)| weight).sum::<i128>();
        Some(chosen_index)
    }

    /// Sums the space for new copies. Disks on one file system share what it has left.
    pub fn count_free_bytes(&self) -> u64 {
        let mut sums = BTreeMap::<_, u64>::new();
        for status in self.list_statuses().iter().filter(|status| status.takes_copies()) {
            let sum = sums.entry(status.directory_id.map(|(device, _)| device)).or_default();
            *sum = sum.saturating_add(status.free_bytes).min(status.available_bytes);
        }
        sums.into_values().fold(0, u64::saturating_add)
    }
}

impl ReplicaStore {
    /// Lists the configured disks, followed by `replica_directory` if that is being drained. It does no I/O.
    pub fn list_disks(&self) -> Vec<DiskStatus> {
        self.environment.disks.iter().flat_map(|disks| disks.list_statuses()).collect()
    }

    /// Counts the packs on each of [`Self::list_disks`].
    pub fn count_disk_packs(&self) -> Vec<usize> {
        let Some(disks) = &self.environment.disks else { return Vec::new() };
        let (mut counts, placement) = (vec![0; disks.disks.len()], disks.placement.lock());
        placement.locations.values().for_each(|location| counts[location.disk_index] += 1);
        counts
    }

    /// Measures the space for new copies. With configured disks it does no I/O.
    pub fn measure_free_bytes(&self) -> StoreResult<u64> {
        match &self.environment.disks {
            Some(disks) => Ok(disks.count_free_bytes()),
            None => durable::get_available_bytes(&self.environment.config.replica_directory),
        }
    }

    /// Returns whether the volume has a pack on a configured disk that satisfies `predicate`.
    ///
    /// A volume without any pack counts as being on a disk that has been absent since the start, if there is one, and
    /// otherwise yields `None`. So does every volume without configured disks.
    pub fn is_on_disk(&self, volume_id: VolumeId, predicate: impl Fn(&DiskStatus) -> bool) -> Option<bool> {
        let disks = self.environment.disks.as_ref().filter(|_| self.contains_volume(volume_id))?;
        let mut indices = disks.list_disk_indices(volume_id);
        if indices.is_empty() {
            indices.push(disks.find_unlisted_index()?);
        }
        Some(indices.into_iter().any(|index| predicate(&disks.disks[index].get_status())))
    }
}
