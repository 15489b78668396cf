//! A large file whose segments arrive in any order, and can be read before the last one has arrived.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_seal::content::{SEGMENT_LENGTH, Subtree};

use super::{ContentMismatch, LargeFileWriter, VerifiedLargeFile};
use crate::{IoContext, StoreError, StoreResult};

/// Reads the segments of a [`PartialFile`], also after that has been staged or dropped.
///
/// Each one has exactly the bytes that were written, and is the deal's only if [`PartialFile::verify`] succeeds.
#[derive(Debug)]
pub struct PartialFileReader {
    path: PathBuf,
    file: File,
    size: u64,
    content_offset: u64,
    /// The hash of each segment that has been written.
    checksums: Mutex<BTreeMap<u64, blake3::Hash>>,
}

impl PartialFileReader {
    /// Reads a segment that has been written.
    pub fn read_segment(&self, segment_index: u64) -> StoreResult<Vec<u8>> {
        let checksum = self.checksums.lock().get(&segment_index).copied();
        let checksum = checksum
            .ok_or_else(|| StoreError::InvalidArgument(format!("segment {segment_index} has not been written")))?;
        let mut bytes = vec![0; self.get_segment_length(segment_index)?];
        self.file.read_exact_at(&mut bytes, self.get_offset(segment_index)).with_path("read", &self.path)?;
        if blake3::hash(&bytes) != checksum {
            return Err(StoreError::corrupt(&self.path, format!("segment {segment_index} has changed on disk")));
        }
        Ok(bytes)
    }

    fn get_offset(&self, segment_index: u64) -> u64 {
        self.content_offset + segment_index * SEGMENT_LENGTH as u64
    }

    fn get_segment_length(&self, segment_index: u64) -> StoreResult<usize> {
        let segment = Subtree::for_segment(self.size, segment_index);
        Ok(segment.map_err(|error| StoreError::InvalidArgument(error.to_string()))?.byte_count())
    }
}

/// Dropping it deletes what it has written.
#[derive(Debug)]
pub struct PartialFile {
    writer: LargeFileWriter,
    reader: Arc<PartialFileReader>,
    segment_count: u64,
}

impl PartialFile {
    /// Wraps `writer`, to which nothing has been appended.
    pub fn new(writer: LargeFileWriter) -> StoreResult<Self> {
        let (path, mut file) = (writer.file.path().to_owned(), writer.file.as_file());
        let content_offset = std::io::Seek::stream_position(&mut file).with_path("inspect", &path)?;
        let file = file.try_clone().with_path("open", &path)?;
        let reader =
            PartialFileReader { path, file, size: writer.deal.size, content_offset, checksums: Mutex::default() };
        Ok(Self { writer, reader: Arc::new(reader), segment_count: 0 })
    }

    /// Returns the reader that sees all later writes.
    pub fn reader(&self) -> &Arc<PartialFileReader> {
        &self.reader
    }

    /// Returns how many segments have been written from the start of the file without a gap.
    pub fn segment_count(&self) -> u64 {
        self.segment_count
    }

    /// Writes one segment, unless it has been written before. Drop the file after any error.
    pub fn write_segment(&mut self, segment_index: u64, bytes: &[u8]) -> StoreResult<()> {
        let reader = &self.reader;
        let (length, expected_length) = (bytes.len(), reader.get_segment_length(segment_index)?);
        if length != expected_length {
            let message = format!("segment {segment_index} has {length} bytes, expected {expected_length}");
            return Err(StoreError::InvalidArgument(message));
        }
        let is_written = |index| reader.checksums.lock().contains_key(&index);
        if is_written(segment_index) {
            return Ok(());
        }
        if segment_index == self.segment_count {
            self.writer.append(bytes)?;
            self.segment_count += 1;
        } else {
            reader.file.write_all_at(bytes, reader.get_offset(segment_index)).with_path("write", &reader.path)?;
        }
        let checksum = blake3::hash(bytes);
        reader.checksums.lock().insert(segment_index, checksum);
        while is_written(self.segment_count) {
            self.writer.append(&reader.read_segment(self.segment_count)?)?;
            self.segment_count += 1;
        }
        Ok(())
    }

    /// Compares the written segments with the deal.
    pub fn verify(self) -> Result<VerifiedLargeFile, ContentMismatch> {
        self.writer.verify()
    }
}
