//! Tells a disk that is not mounted, or that belongs to another node, from a new one.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::super::ReplicaStoreConfig;
use super::super::files::FileName;

/// The file in each disk's directory that names its node.
pub const DISK_MARKER_NAME: &str = "zinvault-disk";

#[derive(Debug, thiserror::Error)]
pub(super) enum MarkerError {
    #[error("{0}")]
    Foreign(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub(super) struct DiskMarker {
    directory: PathBuf,
    content: String,
    /// Holds the mount point of `directory`, outside that disk.
    record_path: PathBuf,
    /// Whether `directory` is the one that the node uses without configured disks.
    is_default: bool,
}

impl DiskMarker {
    pub fn new(directory: &Path, config: &ReplicaStoreConfig) -> Self {
        let absolute = PathBuf::from_iter(std::path::absolute(directory).unwrap_or_default().components());
        let name = format!("disk-{:.16}.mount", blake3::hash(absolute.as_os_str().as_bytes()).to_hex().as_str());
        Self {
            directory: directory.to_owned(),
            content: format!("network {}\noperator {}\n", config.network_id, config.operator_id),
            record_path: config.metadata_directory.join(name),
            is_default: directory == config.replica_directory,
        }
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.join(DISK_MARKER_NAME)
    }

    /// Checks the marker, or creates it on a new disk. Returns whether it was created.
    pub fn check_or_create(&self) -> Result<bool, MarkerError> {
        match crate::durable::ignore_not_found(std::fs::read(self.get_path()))? {
            Some(content) if content == self.content.as_bytes() => {
                // Without the record, an unmounted disk would later pass for a new one.
                if !self.record_path.exists() {
                    self.record_mount_point();
                }
                Ok(false)
            }
            Some(_) => {
                Err(MarkerError::Foreign(format!("its file {DISK_MARKER_NAME} names another operator or network")))
            }
            None => self.create().map(|()| true),
        }
    }

    fn create(&self) -> Result<(), MarkerError> {
        match crate::durable::ignore_not_found(std::fs::read(&self.record_path))? {
            Some(recorded) => self.check_mounted(Path::new(std::ffi::OsStr::from_bytes(&recorded)))?,
            // The node deletes the packs that the ledger does not assign to it.
            None if !self.is_default && !zinvault_fs::list_own_files(&self.directory, FileName::parse)?.is_empty() => {
                return Err(MarkerError::Foreign("it has copies that this node did not put there".to_owned()));
            }
            None => zinvault_fs::create_leaf_directory(&self.directory)?,
        }
        zinvault_fs::replace_single_writer_file(&self.get_path(), self.content.as_bytes())?;
        self.record_mount_point();
        Ok(())
    }

    fn check_mounted(&self, recorded: &Path) -> io::Result<()> {
        if !self.directory.try_exists()? {
            return Err(io::Error::other("the directory does not exist; mount its disk, or create it on a new one"));
        }
        if !zinvault_fs::find_mount_point(&self.directory)?.starts_with(recorded) {
            let (recorded, record_path) = (recorded.display(), self.record_path.display());
            return Err(io::Error::other(format!(
                "nothing is mounted at {recorded}; mount a disk, or delete {record_path}"
            )));
        }
        Ok(())
    }

    /// A node must start with a full `data_dir`. The next probe tries again.
    fn record_mount_point(&self) {
        let mount_point = zinvault_fs::find_mount_point(&self.directory);
        let write_record =
            |it: PathBuf| zinvault_fs::replace_single_writer_file(&self.record_path, it.as_os_str().as_bytes());
        if let Err(error) = mount_point.and_then(write_record) {
            tracing::debug!(%error, path = %self.record_path.display(), "cannot record the mount point of a disk");
        }
    }
}
