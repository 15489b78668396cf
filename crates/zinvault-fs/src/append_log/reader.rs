//! Reads every record of a log that has an intact copy. It never changes the file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;

use super::format::{FILE_HEADER, FORMAT_VERSION, FRAME_HEADER_LENGTH, FrameHeader, FrameKey, NO_RECORD_INDEX};
use super::{LogWriter, Record};
use crate::bad_sector::PAGE_LENGTH;

const READ_LENGTH: usize = 16 << 10;

/// The worst fault in a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Integrity {
    Intact,
    /// Some bytes are damaged, and every record was still read.
    Degraded,
    /// The last append is incomplete, as it may be after a crash. Damage to it looks the same.
    TornTail,
    /// A record before the end of the log is unreadable.
    RecordsLost,
}

impl Integrity {
    /// Returns whether the file may hold records that were not read.
    pub fn may_hide_records(self) -> bool {
        self >= Self::TornTail
    }

    /// Logs the fault, if there is one, of the log at `path`.
    pub fn log_fault(self, path: &Path) {
        let path = path.display();
        match self {
            Self::Intact => {}
            Self::TornTail => tracing::warn!(%path, "the end of a log is torn or damaged"),
            Self::Degraded => tracing::warn!(%path, "a log is damaged; all of its records were recovered"),
            Self::RecordsLost => tracing::error!(%path, "a log is damaged; its unreadable records are skipped"),
        }
    }
}

/// The result of [`scan_log`].
#[derive(Debug)]
pub struct LogScan {
    /// Ascending by index. After a torn append, a record's content may be incomplete or lie past the end of the file.
    pub records: Vec<Record>,
    pub integrity: Integrity,
    /// Appends after the end of the file and of every record's content. It overwrites only the marker of a frame that
    /// ends after the file does.
    pub writer: LogWriter,
    /// False if the file has neither the header nor a record of this format.
    pub is_recognized: bool,
}

/// Reads the log in `file`, whose path is `path`.
pub fn scan_log(path: &Path, file: &File) -> io::Result<LogScan> {
    let file_length = file.metadata()?.len();
    let key = FrameKey::new(path);
    let mut reader =
        FrameReader { path, file, file_length, key, buffer: Vec::new(), buffer_offset: 0, torn_offset: None };
    let has_header = reader.check_file_header()?;
    let (mut offset, mut length) = (FILE_HEADER.len() as u64, if has_header { FILE_HEADER.len() as u64 } else { 0 });
    let (mut records, mut content_ends) = (BTreeMap::new(), BTreeMap::new());
    let (mut frame_count, mut has_damage) = (0, false);
    while offset < file_length {
        let Some(record) = reader.read_frame(offset)? else {
            offset += 1;
            continue;
        };
        has_damage |= offset != length;
        offset += (FRAME_HEADER_LENGTH + record.payload.len()) as u64;
        if !record.content.is_empty() {
            content_ends.insert(record.content.start, record.content.end);
        }
        while let Some(end) = content_ends.remove(&offset) {
            offset = end;
        }
        length = offset;
        if record.index != NO_RECORD_INDEX {
            frame_count += 1;
            records.entry(record.index).or_insert(record);
        }
    }
    let records = Vec::from_iter(records.into_values());
    let (record_count, content_end) = records.last().map_or((0, 0), |record| (record.index + 1, record.content.end));
    let integrity = if records.len() != record_count as usize {
        Integrity::RecordsLost
    } else if length != file_length || (!has_damage && frame_count != 2 * records.len()) {
        Integrity::TornTail
    } else if has_damage {
        Integrity::Degraded
    } else {
        Integrity::Intact
    };
    // A partial file header is written again.
    let end = if file_length < FILE_HEADER.len() as u64 { 0 } else { file_length.max(length).max(content_end) };
    Ok(LogScan {
        records,
        integrity,
        is_recognized: length > 0,
        writer: LogWriter { key: reader.key, length: end, record_count, torn_offset: reader.torn_offset },
    })
}

struct FrameReader<'a> {
    path: &'a Path,
    file: &'a File,
    file_length: u64,
    key: FrameKey,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The last frame, if it ends after the file does.
    torn_offset: Option<u64>,
}

impl FrameReader<'_> {
    /// Returns whether the header is intact. The header of a later release is an error.
    fn check_file_header(&mut self) -> io::Result<bool> {
        let header = self.read_bytes(0, FILE_HEADER.len())?.unwrap_or_default();
        match crate::frame::read_frame(&mut &*header, header.len())?.as_deref() {
            Some(&[found, ..]) if found > FORMAT_VERSION => {
                let message = format!("the log's format version is {found}, expected at most {FORMAT_VERSION}");
                Err(io::Error::new(io::ErrorKind::InvalidData, message))
            }
            _ => Ok(header == *FILE_HEADER),
        }
    }

    fn read_frame(&mut self, offset: u64) -> io::Result<Option<Record>> {
        let marker = self.key.compute_marker(offset);
        if self.read_bytes(offset, marker.len())? != Some(&marker) {
            return Ok(None);
        }
        self.torn_offset = Some(offset);
        let Some(bytes) = self.read_bytes(offset, FRAME_HEADER_LENGTH)? else { return Ok(None) };
        let header: FrameHeader = borsh::from_slice(bytes)?;
        let payload = self.read_bytes(offset + FRAME_HEADER_LENGTH as u64, header.payload_length as usize)?;
        let record = payload.map(|payload| Record {
            index: header.index,
            payload: payload.to_vec(),
            content: header.content.clone(),
        });
        self.torn_offset = record.is_none().then_some(offset);
        Ok(record.filter(|record| self.key.build_header(offset, record) == header))
    }

    /// Returns `None` if the range ends after the file does.
    fn read_bytes(&mut self, offset: u64, length: usize) -> io::Result<Option<&[u8]>> {
        let end = offset + length as u64;
        if end > self.file_length {
            return Ok(None);
        }
        if offset < self.buffer_offset || end > self.buffer_offset + self.buffer.len() as u64 {
            self.buffer_offset = offset - offset % PAGE_LENGTH;
            let buffer_end = end.max(offset + READ_LENGTH as u64).min(self.file_length);
            self.buffer.resize((buffer_end - self.buffer_offset) as usize, 0);
            crate::read_skipping_bad_sectors(self.path, self.file, &mut self.buffer, self.buffer_offset)?;
        }
        Ok(Some(&self.buffer[(offset - self.buffer_offset) as usize..][..length]))
    }
}
