//! The files of a volume copy.
//!
//! Every operation opens its file by name. A cached descriptor would keep a deleted file readable until the next
//! restart, and so hide the loss from audits.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_fs::BackgroundSync;
use zinvault_fs::{DAMAGED_EXTENSION, parse_padded_number};
use zinvault_ledger::ids::VolumeId;

use super::ReplicaStoreConfig;
use super::disks::{Disks, PackFile};
use super::extent::PackNumber;
use crate::{IoContext, StoreError, StoreResult, durable};

/// What all volumes of a store share.
#[derive(Debug)]
pub(super) struct StoreEnvironment {
    pub config: ReplicaStoreConfig,
    pub disks: Option<Arc<Disks>>,
    pub damaged_volumes: Mutex<BTreeSet<VolumeId>>,
}

/// Locates the files of one volume.
#[derive(Debug, Clone)]
pub(super) struct VolumeFiles {
    pub environment: Arc<StoreEnvironment>,
    pub volume_id: VolumeId,
}

impl VolumeFiles {
    pub fn config(&self) -> &ReplicaStoreConfig {
        &self.environment.config
    }

    pub fn get_pack(&self, number: PackNumber) -> PackFile {
        let default_file = DataFile::for_pack(&self.config().replica_directory, self.volume_id, number);
        PackFile { default_file, disks: self.environment.disks.clone(), key: (self.volume_id, number) }
    }

    pub fn get_outboards(&self) -> DataFile {
        DataFile { path: self.config().metadata_directory.join(format!("{}.outboards", self.volume_id)) }
    }

    pub fn get_log(&self) -> DataFile {
        DataFile { path: self.config().metadata_directory.join(format!("{}.log", self.volume_id)) }
    }

    pub fn get_lookup(&self) -> DataFile {
        DataFile { path: self.config().metadata_directory.join(format!("{}.lookup", self.volume_id)) }
    }

    pub fn get_damaged_log(&self) -> DataFile {
        DataFile { path: self.get_log().path.with_added_extension(DAMAGED_EXTENSION) }
    }

    /// Lists the numbers of the volume's packs on disk.
    pub fn list_pack_files(&self) -> StoreResult<BTreeSet<PackNumber>> {
        if let Some(disks) = &self.environment.disks {
            return Ok(disks.list_pack_numbers(self.volume_id));
        }
        let parse_name =
            |name: &str| FileName::parse(name).filter(|name| name.volume_id == self.volume_id)?.pack_number;
        let files = durable::list_own_files(&self.config().replica_directory, parse_name)?;
        Ok(files.into_iter().map(|(number, _)| number).collect())
    }

    pub fn queue_healing(&self) {
        self.environment.damaged_volumes.lock().insert(self.volume_id);
    }

    /// Queues the volume for healing and returns the error for the failed read.
    pub fn report_damage(&self, cause: impl std::fmt::Display) -> StoreError {
        self.queue_healing();
        StoreError::Damaged { volume_id: self.volume_id, reason: cause.to_string() }
    }
}

/// The name of one of the store's files.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileName {
    pub volume_id: VolumeId,
    /// `None` for a metadata file.
    pub pack_number: Option<PackNumber>,
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
        let (volume_id, suffix) = name.split_once('.')?;
        let pack_number = match suffix {
            "log" | "lookup" | "outboards" => None,
            _ => Some(parse_padded_number(suffix.strip_suffix(".pack")?, 0)?),
        };
        Some(Self { volume_id: parse_padded_number(volume_id, 0)?.try_into().ok()?, pack_number })
    }
}

/// A file that is read and written by offset.
pub(super) struct DataFile {
    pub path: PathBuf,
}

impl DataFile {
    pub fn for_pack(directory: &Path, volume_id: VolumeId, number: PackNumber) -> Self {
        Self { path: directory.join(format!("{volume_id}.{number}.pack")) }
    }

    pub fn open(&self) -> StoreResult<File> {
        File::open(&self.path).with_path("open", &self.path)
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> StoreResult<()> {
        self.open()?.read_exact_at(buffer, offset).with_path("read", &self.path)
    }

    /// Writes `bytes`, creating the file if necessary. They are durable only after [`Self::sync`].
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> StoreResult<()> {
        self.open_for_writing()?.write_all_at(bytes, offset).with_path("write", &self.path)
    }

    /// Like [`Self::write_at`], for one of many writes that `background_sync` flushes and evicts meanwhile.
    pub fn stream_at(&self, offset: u64, bytes: &[u8], background_sync: &mut BackgroundSync) -> StoreResult<()> {
        let file = self.open_for_writing()?;
        file.write_all_at(bytes, offset).with_path("write", &self.path)?;
        background_sync.extend_eviction_range(offset..offset + bytes.len() as u64);
        background_sync.record_write(&file, bytes.len()).with_path("sync", &self.path)
    }

    pub fn truncate(&self, length: u64) -> StoreResult<()> {
        self.open_for_writing()?.set_len(length).with_path("truncate", &self.path)
    }

    pub fn sync(&self) -> StoreResult<()> {
        zinvault_fs::sync_data(&self.open()?).with_path("sync", &self.path)
    }

    /// Returns the length in bytes, or zero if the file is missing.
    pub fn get_length(&self) -> StoreResult<u64> {
        let metadata = durable::ignore_not_found(fs::metadata(&self.path)).with_path("inspect", &self.path)?;
        Ok(metadata.map_or(0, |metadata| metadata.len()))
    }

    pub fn remove(&self) -> StoreResult<()> {
        durable::remove_optional_file(&self.path)
    }

    pub fn create_parent_directory(&self) -> StoreResult<()> {
        self.path.parent().map_or(Ok(()), durable::create_directory)
    }

    pub fn open_for_writing(&self) -> StoreResult<File> {
        let existing = durable::ignore_not_found(OpenOptions::new().write(true).open(&self.path));
        if let Some(file) = existing.with_path("open", &self.path)? {
            return Ok(file);
        }
        self.create_parent_directory()?;
        let created = OpenOptions::new().write(true).create(true).truncate(false).open(&self.path);
        let file = created.with_path("create", &self.path)?;
        durable::sync_parent_directory(&self.path)?;
        Ok(file)
    }
}
