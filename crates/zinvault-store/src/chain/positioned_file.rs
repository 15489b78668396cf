//! A file that is read and written at offsets, in checksummed frames or raw.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;

use crate::durable::{self, FRAME_HEADER_LENGTH};
use crate::{IoContext, StoreError, StoreResult};

/// The longest stored value.
const MAX_VALUE_LENGTH: usize = 1 << 30;

/// Encodes `value` as one frame.
pub(super) fn encode_frame(value: &impl BorshSerialize) -> Vec<u8> {
    let mut frame = Vec::new();
    durable::append_frame(&mut frame, &codec::encode(value));
    frame
}

pub(super) struct PositionedFile {
    file: File,
    path: PathBuf,
}

struct OffsetReader<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for OffsetReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&length| self.offset += length as u64)
    }
}

impl PositionedFile {
    /// Opens the file at `path`, or returns `None` if it does not exist.
    pub fn open(path: &Path) -> StoreResult<Option<Self>> {
        let file = durable::ignore_not_found(File::options().read(true).write(true).open(path));
        Ok(file.with_path("open", path)?.map(|file| Self { file, path: path.to_owned() }))
    }

    /// Opens the file at `path`, or durably creates it.
    pub fn open_or_create(path: &Path) -> StoreResult<Self> {
        if let Some(file) = Self::open(path)? {
            return Ok(file);
        }
        let file = File::create_new(path).with_path("create", path)?;
        durable::sync_parent_directory(path)?;
        Ok(Self { file, path: path.to_owned() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    pub fn get_length(&self) -> StoreResult<u64> {
        Ok(self.file.metadata().with_path("get the length of", &self.path)?.len())
    }

    pub fn set_length(&self, length: u64) -> StoreResult<()> {
        self.file.set_len(length).with_path("truncate", &self.path)
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> StoreResult<()> {
        self.file.write_all_at(bytes, offset).with_path("write", &self.path)
    }

    /// See [`crate::durable::punch_hole`].
    pub fn punch_hole(&self, range: std::ops::Range<u64>) -> StoreResult<()> {
        crate::durable::punch_hole(&self.file, range).with_path("punch a hole in", &self.path)
    }

    pub fn read_bytes(&self, offset: u64, length: usize) -> StoreResult<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset).with_path("read", &self.path)?;
        Ok(bytes)
    }

    pub fn open_reader(&self, offset: u64) -> impl Read {
        OffsetReader { file: &self.file, offset }
    }

    /// Reads `N` bytes, or returns `None` if they lie past the end, are in a bad sector or are all zero, as unwritten bytes are.
    pub fn read_array<const N: usize>(&self, offset: u64) -> StoreResult<Option<[u8; N]>> {
        let mut bytes = [0; N];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            result => self.ignore_bad_sector(offset, result.map(|()| (bytes != [0; N]).then_some(bytes))),
        }
    }

    /// Treats the value at `offset` as missing if its read failed on a bad sector.
    fn ignore_bad_sector<T>(&self, offset: u64, result: io::Result<Option<T>>) -> StoreResult<Option<T>> {
        match result {
            Err(error) if zinvault_fs::is_bad_sector(&error) => {
                tracing::warn!(path = %self.path.display(), offset, %error, "ignoring an unreadable value");
                Ok(None)
            }
            result => result.with_path("read", &self.path),
        }
    }

    /// Reads the frame at `offset`, and returns its value and its end. A missing or damaged frame is `None`.
    pub fn read_frame<T: BorshDeserialize>(&self, offset: u64) -> StoreResult<Option<(T, u64)>> {
        let mut reader = self.open_reader(offset);
        let Some(payload) = self.ignore_bad_sector(offset, durable::read_frame(&mut reader, MAX_VALUE_LENGTH))? else {
            if self.read_array::<FRAME_HEADER_LENGTH>(offset)?.is_some() {
                tracing::warn!(path = %self.path.display(), offset, "ignoring a torn or damaged value");
            }
            return Ok(None);
        };
        let value =
            codec::decode(&payload, MAX_VALUE_LENGTH).map_err(|error| StoreError::corrupt(&self.path, error))?;
        Ok(Some((value, offset + (FRAME_HEADER_LENGTH + payload.len()) as u64)))
    }

    /// Like [`Self::read_frame`], without the frame's end.
    pub fn read_value<T: BorshDeserialize>(&self, offset: u64) -> StoreResult<Option<T>> {
        Ok(self.read_frame(offset)?.map(|(value, _)| value))
    }

    /// Makes all earlier writes durable. A failure never counts as a full disk: the kernel may have dropped the
    /// pages, so a retry could succeed without writing them.
    pub fn sync(&self) -> StoreResult<()> {
        zinvault_fs::sync_data(&self.file).map_err(|source| StoreError::SyncFailed { path: self.path.clone(), source })
    }
}
