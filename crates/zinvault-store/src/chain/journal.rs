//! The log of what is not final yet: blocks, and the signer's state.
//!
//! Peers can supply all of it again, so each value is stored once, as the content of a record.

use std::path::Path;

use zinvault_consensus::JournalRecord;
use zinvault_fs::append_log::{Integrity, LogWriter, NewRecord, scan_log};
use zinvault_ledger::ids::Height;

use super::positioned_file::{PositionedFile, encode_frame};
use crate::log_file::LoadedLog;
use crate::{IoContext, StoreResult};

/// The log is rewritten once it exceeds this plus [`COMPACTION_FACTOR`] times its length after the last rewrite.
const MIN_COMPACTION_LENGTH: u64 = 2 << 20;
const COMPACTION_FACTOR: u64 = 8;

pub(super) struct Journal {
    file: PositionedFile,
    writer: LogWriter,
    /// False if the file is damaged or of version 1. It must then be compacted before the first append.
    pub is_appendable: bool,
    compacted_length: u64,
    is_synced: bool,
    /// The records that are not obsolete. They share their content with the engine.
    live_records: Vec<JournalRecord>,
}

impl Journal {
    /// Reads every intact block, and the signer's state as of the first lost record. A later state could depend on that
    /// record; with an earlier one the node acts as it does on an old disk.
    pub fn open(path: &Path) -> StoreResult<Self> {
        let file = PositionedFile::open_or_create(path)?;
        let scan = scan_log(path, file.as_file()).with_path("read", path)?;
        let (mut integrity, mut records) = (scan.integrity, Vec::new());
        for record in &scan.records {
            match file.read_value(record.content.start)? {
                Some(value) => records.push((record.index as usize > records.len(), value)),
                None => integrity = integrity.max(Integrity::TornTail),
            }
        }
        if !scan.is_recognized {
            let log = LoadedLog::read(path)?;
            integrity = log.integrity;
            let values = log.decode_values(path).map(|value| Ok((integrity == Integrity::RecordsLost, value?)));
            records = values.collect::<StoreResult<_>>()?;
        }
        let is_appendable = scan.is_recognized && integrity == Integrity::Intact;
        let mut journal = Self {
            file,
            writer: scan.writer,
            is_appendable,
            compacted_length: 0,
            is_synced: false,
            live_records: Vec::new(),
        };
        for (follows_loss, record) in records {
            if follows_loss {
                integrity = Integrity::RecordsLost;
            }
            if !follows_loss || !matches!(record, JournalRecord::Signer { .. }) {
                journal.add_live_record(record);
            }
        }
        integrity.log_fault(path);
        journal.sync()?;
        Ok(journal)
    }

    pub fn live_records(&self) -> &[JournalRecord] {
        &self.live_records
    }

    /// Appends `record`. It may be repeated after a failure.
    pub fn append_record(&mut self, record: &JournalRecord) -> StoreResult<()> {
        let frame = encode_frame(record);
        self.is_synced = false;
        let new_record = NewRecord { payload: Vec::new(), content: &frame };
        let result = self.writer.append_records(self.file.as_file(), [new_record]).with_path("write", self.file.path());
        result.or_else(|error| self.file.set_length(self.writer.length()).and(Err(error)))?;
        self.add_live_record(record.clone());
        Ok(())
    }

    fn add_live_record(&mut self, record: JournalRecord) {
        if matches!(record, JournalRecord::Signer { .. }) {
            self.live_records.retain(|earlier| !matches!(earlier, JournalRecord::Signer { .. }));
        }
        self.live_records.push(record);
    }

    /// Marks the blocks up to `final_height` as obsolete.
    pub fn release_blocks(&mut self, final_height: Height) {
        self.live_records.retain(|record| match record {
            JournalRecord::Block(stored) => stored.block.header().height > final_height,
            JournalRecord::Signer { .. } => true,
        });
    }

    pub fn is_compaction_due(&self) -> bool {
        self.writer.length() > MIN_COMPACTION_LENGTH + COMPACTION_FACTOR * self.compacted_length
    }

    /// Durably rewrites the log without its obsolete records. The final blocks must be durable first.
    pub fn compact(&mut self) -> StoreResult<()> {
        let (path, frames) = (self.file.path(), Vec::from_iter(self.live_records.iter().map(encode_frame)));
        let new_records = frames.iter().map(|content| NewRecord { payload: Vec::new(), content });
        let writer = LogWriter::replace_log(path, new_records).with_path("replace", path)?;
        self.file = PositionedFile::open_or_create(path)?;
        (self.compacted_length, self.writer, self.is_appendable, self.is_synced) =
            (writer.length(), writer, true, true);
        Ok(())
    }

    pub fn sync(&mut self) -> StoreResult<()> {
        if !self.is_synced {
            self.file.sync()?;
            self.is_synced = true;
        }
        Ok(())
    }
}
