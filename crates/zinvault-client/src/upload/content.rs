//! The bytes of an upload and their digests.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tokio::task::spawn_blocking;
use zinvault_ledger::Hash;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use crate::encryption::EncryptedContent;

/// What a deal states about a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileDigest {
    pub file_id: FileId,
    pub sha256: Hash,
    pub size: u64,
}

impl FileDigest {
    /// Hashes `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut hasher = FileHasher::default();
        hasher.update(bytes);
        hasher.finalize()
    }

    /// Hashes the file at `path` in constant memory. Blocks the thread.
    pub fn from_file(path: &Path) -> io::Result<Self> {
        let (mut file, mut hasher) = (File::open(path)?, FileHasher::default());
        let mut buffer = [0; 64 << 10];
        loop {
            match file.read(&mut buffer) {
                Ok(0) => return Ok(hasher.finalize()),
                Ok(length) => hasher.update(&buffer[..length]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

impl std::fmt::Display for FileDigest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "size {}, BLAKE3 {} and SHA-256 {}", self.size, self.file_id, self.sha256)
    }
}

impl From<&DealEntry> for FileDigest {
    fn from(entry: &DealEntry) -> Self {
        Self { file_id: entry.file_id, sha256: entry.sha256, size: entry.size }
    }
}

/// Computes a [`FileDigest`] incrementally.
#[derive(Debug, Clone, Default)]
pub struct FileHasher {
    blake3: Box<blake3::Hasher>,
    sha256: Sha256,
}

impl FileHasher {
    /// Appends `bytes`.
    pub fn update(&mut self, bytes: &[u8]) {
        self.blake3.update(bytes);
        self.sha256.update(bytes);
    }

    /// Returns the digest of all appended bytes.
    pub fn finalize(self) -> FileDigest {
        let (file_id, size) = (self.blake3.finalize().into(), self.blake3.count());
        FileDigest { file_id, sha256: Hash(self.sha256.finalize().into()), size }
    }
}

/// What every write to a file changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileVersion {
    size: u64,
    modified_at: (i64, i64),
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        Self { size: metadata.len(), modified_at: (metadata.mtime(), metadata.mtime_nsec()) }
    }
}

impl FileVersion {
    /// Returns the modification time in nanoseconds since the Unix epoch.
    pub fn get_modified_ns(&self) -> i128 {
        i128::from(self.modified_at.0) * 1_000_000_000 + i128::from(self.modified_at.1)
    }

    /// Returns whether the file at `path` exists with another version.
    pub fn is_outdated(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|metadata| Self::from(&metadata) != *self)
    }
}

/// Where the bytes of an upload are. They must stay there until the upload ends, since it may send them again.
#[derive(Debug, Clone)]
pub enum Content {
    Memory(Bytes),
    /// The bytes start at `offset`. The file is open only while they are being sent.
    File {
        path: Arc<Path>,
        offset: u64,
    },
    /// A whole file. Once it has another `version`, reads fail, so that an upload is not completed and charged.
    VersionedFile {
        path: Arc<Path>,
        version: FileVersion,
    },
    /// See [`Plaintext::encrypt_content`](crate::encryption::Plaintext::encrypt_content).
    Encrypted(Arc<EncryptedContent>),
}

impl Content {
    /// Reads `length` bytes at `position` in the content.
    pub async fn read_range(&self, position: u64, length: usize) -> io::Result<Bytes> {
        match self.clone() {
            Self::Memory(_) => self.read_range_blocking(position, length),
            content => spawn_blocking(move || content.read_range_blocking(position, length)).await?,
        }
    }

    pub(crate) fn read_range_blocking(&self, position: u64, length: usize) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) if position + length as u64 <= bytes.len() as u64 => {
                Ok(bytes.slice(position as usize..position as usize + length))
            }
            Self::Memory(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            Self::File { path, offset } => read_file_range(path, offset + position, length),
            Self::VersionedFile { path, version } if version.is_outdated(path) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "the file has changed since it was hashed"))
            }
            Self::VersionedFile { path, .. } => read_file_range(path, position, length),
            Self::Encrypted(content) => content.read_range(position, length),
        }
    }

    /// Opens content that is not encrypted, at its start. The reader may go on after its end. Blocks the thread.
    pub(crate) fn open_reader(&self) -> io::Result<Box<dyn Read + '_>> {
        let (path, offset) = match self {
            Self::Memory(bytes) => return Ok(Box::new(&bytes[..])),
            Self::File { path, offset } => (path, *offset),
            Self::VersionedFile { path, .. } => (path, 0),
            Self::Encrypted(_) => return Err(io::Error::other("the content is encrypted already")),
        };
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(Box::new(file))
    }
}

fn read_file_range(path: &Path, offset: u64, length: usize) -> io::Result<Bytes> {
    let mut buffer = vec![0; length];
    File::open(path)?.read_exact_at(&mut buffer, offset)?;
    Ok(buffer.into())
}
