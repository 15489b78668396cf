//! The error type of every store.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

/// The result of a store operation.
pub type StoreResult<T> = Result<T, StoreError>;

/// A local storage failure. It never counts against a peer.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A system call failed.
    #[error("cannot {operation} {}: {source}", path.display())]
    Io { operation: &'static str, path: PathBuf, source: io::Error },
    /// Stored bytes fail their checksum or do not decode.
    #[error("{} is corrupt: {reason}", path.display())]
    Corrupt { path: PathBuf, reason: String },
    /// Part of a volume copy is missing or does not match its hashes. The volume is queued for healing.
    #[error("the copy of volume {volume_id} is damaged: {reason}")]
    Damaged { volume_id: u32, reason: String },
    /// A sync of the chain store failed and must not be retried.
    #[error("cannot sync {}: {source}", path.display())]
    SyncFailed { path: PathBuf, source: io::Error },
    /// A write would exceed the quota or the free space of the file system.
    #[error("{required_bytes} bytes are required, but only {available_bytes} are available")]
    DiskFull { required_bytes: u64, available_bytes: u64 },
    /// The arguments contradict what is stored.
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
}

impl StoreError {
    /// Builds [`StoreError::Corrupt`].
    pub fn corrupt(path: impl Into<PathBuf>, reason: impl Display) -> Self {
        Self::Corrupt { path: path.into(), reason: reason.to_string() }
    }

    /// Returns whether the cause is a lack of disk space or quota.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::DiskFull { .. })
            || matches!(self.io_kind(), Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }

    /// Returns whether the cause is a missing file or directory.
    pub fn is_not_found(&self) -> bool {
        self.io_kind() == Some(io::ErrorKind::NotFound)
    }

    /// Returns whether stored bytes are missing or unreadable, as opposed to a transient lack of resources.
    pub fn is_data_loss(&self) -> bool {
        match self {
            Self::Io { source, .. } => {
                matches!(source.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
                    || rustix::io::Errno::from_io_error(source) == Some(rustix::io::Errno::IO)
            }
            other => matches!(other, Self::Damaged { .. } | Self::Corrupt { .. }),
        }
    }

    /// Returns the kind of the failed system call, if one failed.
    pub fn io_kind(&self) -> Option<io::ErrorKind> {
        match self {
            Self::Io { source, .. } => Some(source.kind()),
            _ => None,
        }
    }
}

/// Adds the operation and the path to an I/O error.
pub trait IoContext<T> {
    /// `operation` completes the phrase "cannot ... PATH", for example `"open"`.
    fn with_path(self, operation: &'static str, path: impl AsRef<Path>) -> StoreResult<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, operation: &'static str, path: impl AsRef<Path>) -> StoreResult<T> {
        self.map_err(|source| StoreError::Io { operation, path: path.as_ref().to_owned(), source })
    }
}
