//! Reads and replaces the append logs whose records are encoded values, in either format version.

use std::fs::File;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_fs::append_log::{Integrity, LogWriter, NewRecord, scan_log};
use zinvault_fs::version1;
use zinvault_ledger::codec;

use crate::{IoContext, StoreError, StoreResult, durable};

/// All that is readable of one log.
pub(crate) struct LoadedLog {
    payloads: Vec<Vec<u8>>,
    pub integrity: Integrity,
    /// `None` if the file is missing, damaged or of version 1. The next write then replaces it.
    pub writer: Option<LogWriter>,
    /// Whether one append wrote all records, so that the two copies of each lie half the file apart.
    pub is_compact: bool,
}

impl LoadedLog {
    /// Reads the file at `path` without changing it. A missing file is an empty log.
    pub fn read(path: &Path) -> StoreResult<Self> {
        Self::read_renamed(path, path)
    }

    /// Reads the log that was written at `path`, and now lies at `current_path`.
    pub fn read_renamed(path: &Path, current_path: &Path) -> StoreResult<Self> {
        let Some(file) = durable::ignore_not_found(File::open(current_path)).with_path("open", current_path)? else {
            return Ok(Self { payloads: Vec::new(), integrity: Integrity::Intact, writer: None, is_compact: true });
        };
        let scan = scan_log(path, &file).with_path("read", path)?;
        if !scan.is_recognized {
            let mut bytes = vec![0; file.metadata().with_path("inspect", path)?.len() as usize];
            zinvault_fs::read_skipping_bad_sectors(path, &file, &mut bytes, 0).with_path("read", path)?;
            let (payloads, integrity) = version1::decode_log(&mut bytes);
            return Ok(Self { payloads, integrity, writer: None, is_compact: false });
        }
        Ok(Self {
            is_compact: scan.records.windows(2).all(|pair| pair[0].content.end == pair[1].content.start),
            payloads: scan.records.into_iter().map(|record| record.payload).collect(),
            integrity: scan.integrity,
            writer: (scan.integrity == Integrity::Intact).then_some(scan.writer),
        })
    }

    /// Decodes the records. Their checksums hold, so one that does not decode is another release's, and an error.
    pub fn decode_values<T: BorshDeserialize>(&self, path: &Path) -> impl Iterator<Item = StoreResult<T>> {
        let values = self.payloads.iter().map(|payload| codec::decode(payload, payload.len()));
        values.map(move |value| value.map_err(|error| StoreError::corrupt(path, error)))
    }
}

pub(crate) fn encode_record(value: impl BorshSerialize) -> NewRecord<'static> {
    codec::encode(&value).into()
}

/// Durably creates or replaces the log at `path`, and its directory if that was deleted.
pub(crate) fn replace_log(
    path: &Path,
    values: impl IntoIterator<Item = impl BorshSerialize>,
) -> StoreResult<LogWriter> {
    durable::create_directory(zinvault_fs::get_parent_directory(path))?;
    LogWriter::replace_log(path, values.into_iter().map(encode_record)).with_path("replace", path)
}
