//! A checksummed append-only log whose records survive local damage. `docs/internals/storage.md` describes the format.
//!
//! A record has a *payload*, which is checksummed and stored twice, and optionally bulk *content*, which is stored once
//! and which the owner of the log verifies against a hash in the payload. Checksums are keyed by the file's name. A log
//! with users' bytes therefore needs an unpredictable name, so that those bytes cannot pass as records.

mod format;
mod reader;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use format::{FILE_HEADER, FRAME_HEADER_LENGTH, FrameKey, NO_RECORD_INDEX};
pub use reader::{Integrity, LogScan, scan_log};

/// A record in a log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// The number of earlier records.
    pub index: u32,
    pub payload: Vec<u8>,
    /// The offsets of the content in the file.
    pub content: Range<u64>,
}

/// A record to append.
#[derive(Debug, Clone)]
pub struct NewRecord<'a> {
    pub payload: Vec<u8>,
    pub content: &'a [u8],
}

impl From<Vec<u8>> for NewRecord<'_> {
    fn from(payload: Vec<u8>) -> Self {
        Self { payload, content: &[] }
    }
}

/// The end of a log. It holds no file descriptor, and never syncs.
#[derive(Debug, Clone)]
pub struct LogWriter {
    key: FrameKey,
    length: u64,
    record_count: u32,
    /// A frame that lacks its last bytes. An append could supply them by chance, and the frame would then hide the new
    /// record that has its index.
    torn_offset: Option<u64>,
}

impl LogWriter {
    /// Starts an empty log, which will be read under the file name of `path`.
    pub fn new(path: &Path) -> Self {
        Self { key: FrameKey::new(path), length: 0, record_count: 0, torn_offset: None }
    }

    /// Returns the length of the log in bytes.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Appends `new_records` to `file`. After a failure, truncate `file` to [`Self::length`] or stop appending.
    pub fn append_records<'a>(
        &mut self,
        mut file: impl Write + Seek,
        new_records: impl IntoIterator<Item = NewRecord<'a>>,
    ) -> io::Result<Vec<Record>> {
        let (payloads, contents): (Vec<_>, Vec<_>) =
            new_records.into_iter().map(|record| (record.payload, record.content)).unzip();
        let file_header = if self.length == 0 { &FILE_HEADER[..] } else { &[] };
        let start = self.length + file_header.len() as u64;
        let mut end = start + payloads.iter().map(|payload| (FRAME_HEADER_LENGTH + payload.len()) as u64).sum::<u64>();
        let mut records = Vec::with_capacity(payloads.len());
        for ((index, payload), content) in (self.record_count..).zip(payloads).zip(&contents) {
            records.push(Record { index, payload, content: end..end + content.len() as u64 });
            end += content.len() as u64;
        }
        let [first_frames, second_frames] = [start, end].map(|offset| self.key.encode_frames(offset, &records));
        let parts = [file_header, &first_frames].into_iter().chain(contents).chain([&second_frames[..]]);
        if let Some(offset) = self.torn_offset {
            file.seek(SeekFrom::Start(offset))?;
            file.write_all(&self.key.compute_marker(offset).map(|byte| !byte))?;
        }
        file.seek(SeekFrom::Start(self.length))?;
        write_all_slices(file, &mut Vec::from_iter(parts.filter(|part| !part.is_empty()).map(IoSlice::new)))?;
        (self.length, self.torn_offset) = (end + second_frames.len() as u64, None);
        self.record_count += records.len() as u32;
        Ok(records)
    }

    /// Durably replaces the file at `path` by a log of `records`.
    pub fn replace_log<'a>(path: &Path, records: impl IntoIterator<Item = NewRecord<'a>>) -> io::Result<Self> {
        let (mut writer, mut bytes) = (Self::new(path), Vec::new());
        writer.append_records(io::Cursor::new(&mut bytes), records)?;
        crate::replace_single_writer_file(path, &bytes).map(|()| writer)
    }

    /// Positions the empty `file` at the content of a first record that is too long for memory.
    pub fn begin_streamed_record(mut file: &File) -> io::Result<()> {
        file.seek(SeekFrom::Start((FILE_HEADER.len() + FRAME_HEADER_LENGTH) as u64)).map(drop)
    }

    /// Completes the record whose content has been written to `file` since [`Self::begin_streamed_record`].
    pub fn finish_streamed_record(path: &Path, mut file: &File, payload: Vec<u8>) -> io::Result<(Self, Record)> {
        let key = FrameKey::new(path);
        let content = (FILE_HEADER.len() + FRAME_HEADER_LENGTH) as u64..file.stream_position()?;
        let skip_frame = Record { index: NO_RECORD_INDEX, payload: Vec::new(), content: content.clone() };
        file.write_all_at(
            &[&FILE_HEADER[..], &key.encode_frames(FILE_HEADER.len() as u64, [&skip_frame])].concat(),
            0,
        )?;
        let record = Record { index: 0, payload, content };
        file.write_all(&key.encode_frames(record.content.end, [&record, &record]))?;
        Ok((Self { key, length: file.stream_position()?, record_count: 1, torn_offset: None }, record))
    }
}

fn write_all_slices(mut writer: impl Write, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !slices.is_empty() {
        match writer.write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(length) => IoSlice::advance_slices(&mut slices, length),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
