//! The log of what is not final yet: blocks, and the signer's state.

use std::path::Path;

use zinvault_consensus::JournalRecord;
use zinvault_ledger::ids::Height;

use super::positioned_file::{PositionedFile, encode_frame};
use crate::{StoreResult, durable};

/// The log is rewritten once it exceeds this plus [`COMPACTION_FACTOR`] times its length after the last rewrite.
const MIN_COMPACTION_LENGTH: u64 = 2 << 20;
const COMPACTION_FACTOR: u64 = 8;

pub(super) struct Journal {
    file: PositionedFile,
    length: u64,
    compacted_length: u64,
    is_synced: bool,
    /// The records that are not obsolete. They share their content with the engine.
    live_records: Vec<JournalRecord>,
}

impl Journal {
    /// Reads the log up to its first damaged frame, and removes the rest.
    pub fn open(path: &Path) -> StoreResult<Self> {
        let file = PositionedFile::open_or_create(path)?;
        let mut journal = Self { file, length: 0, compacted_length: 0, is_synced: false, live_records: Vec::new() };
        while let Some((record, end)) = journal.file.read_frame(journal.length)? {
            journal.add_live_record(record);
            journal.length = end;
        }
        journal.file.set_length(journal.length)?;
        journal.sync()?;
        Ok(journal)
    }

    pub fn live_records(&self) -> &[JournalRecord] {
        &self.live_records
    }

    /// Appends `record`. After a failure, the next append overwrites the partial frame.
    pub fn append_record(&mut self, record: &JournalRecord) -> StoreResult<()> {
        let frame = encode_frame(record);
        self.is_synced = false;
        self.file.write_bytes(self.length, &frame)?;
        self.length += frame.len() as u64;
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
        self.length > MIN_COMPACTION_LENGTH + COMPACTION_FACTOR * self.compacted_length
    }

    /// Durably rewrites the log without its obsolete records. The final blocks must be durable first.
    pub fn compact(&mut self) -> StoreResult<()> {
        let content = self.live_records.iter().map(encode_frame).collect::<Vec<_>>().concat();
        durable::replace_file(self.file.path(), &content)?;
        self.file = PositionedFile::open_or_create(self.file.path())?;
        (self.length, self.compacted_length, self.is_synced) = (content.len() as u64, content.len() as u64, true);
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
