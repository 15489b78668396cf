//! A map from dense integer keys to values of any length, whose oldest keys can be deleted.
//!
//! Consecutive keys share a segment file, which starts with a table of the offsets of their frames. Opening reads no
//! value, and memory does not grow with the key count.

use std::collections::BTreeSet;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use zinvault_fs::parse_padded_number;

use super::positioned_file::{PositionedFile, encode_frame};
use crate::{StoreResult, durable};

/// The keys of one segment file.
pub const KEYS_PER_SEGMENT: u64 = 32;
const OFFSET_LENGTH: u64 = 8;

pub(super) struct SegmentMap {
    directory: PathBuf,
    /// The first keys of the segments with unsynced writes. Its lock also serializes writers.
    unsynced_segments: Mutex<BTreeSet<u64>>,
}

fn get_first_key(key: u64) -> u64 {
    key - key % KEYS_PER_SEGMENT
}

fn get_table_offset(key: u64) -> u64 {
    key % KEYS_PER_SEGMENT * OFFSET_LENGTH
}

impl SegmentMap {
    pub fn open(directory: PathBuf) -> StoreResult<Self> {
        durable::create_directory(&directory)?;
        Ok(Self { directory, unsynced_segments: Mutex::default() })
    }

    fn get_path(&self, key: u64) -> PathBuf {
        self.directory.join(format!("{:012}", get_first_key(key)))
    }

    /// Sets the value of `key`. It is visible at once, and durable after [`Self::sync`].
    pub fn write_value(&self, key: u64, value: &impl BorshSerialize) -> StoreResult<()> {
        let mut unsynced_segments = self.unsynced_segments.lock();
        unsynced_segments.insert(get_first_key(key));
        let segment = PositionedFile::open_or_create(&self.get_path(key))?;
        let offset = segment.get_length()?.max(KEYS_PER_SEGMENT * OFFSET_LENGTH);
        segment.write_bytes(offset, &encode_frame(&(key, value)))?;
        segment.write_bytes(get_table_offset(key), &offset.to_le_bytes())
    }

    /// Reads the value of `key`. One that was never written, was deleted or is damaged is `None`.
    pub fn read_value<T: BorshDeserialize>(&self, key: u64) -> StoreResult<Option<T>> {
        let Some(segment) = PositionedFile::open(&self.get_path(key))? else {
            return Ok(None);
        };
        match segment.read_array(get_table_offset(key))?.map(u64::from_le_bytes) {
            Some(offset) if offset < segment.get_length()? => {
                // After a power loss, an offset that outlived its frame may point to a later frame of another key.
                let entry = segment.read_value::<(u64, T)>(offset)?;
                Ok(entry.filter(|(stored_key, _)| *stored_key == key).map(|(_, value)| value))
            }
            _ => Ok(None),
        }
    }

    /// Includes the value of `key` in the next [`Self::sync`].
    pub fn mark_unsynced(&self, key: u64) {
        self.unsynced_segments.lock().insert(get_first_key(key));
    }

    pub fn sync(&self) -> StoreResult<()> {
        // The lock is held throughout, or a concurrent call could return before these segments are durable.
        let mut unsynced_segments = self.unsynced_segments.lock();
        std::mem::take(&mut *unsynced_segments).into_iter().try_for_each(|first_key| {
            PositionedFile::open(&self.get_path(first_key))?.map_or(Ok(()), |segment| segment.sync())
        })
    }

    /// Deletes the segments whose keys are all below `end_key`.
    pub fn delete_below(&self, end_key: u64) -> StoreResult<()> {
        self.delete_segments(|index| index < end_key / KEYS_PER_SEGMENT)
    }

    /// Deletes the segments whose indices satisfy `is_obsolete`.
    pub fn delete_segments(&self, is_obsolete: impl Fn(u64) -> bool) -> StoreResult<()> {
        for (first_key, path) in durable::list_own_files(&self.directory, |name| parse_padded_number(name, 12))? {
            if is_obsolete(first_key / KEYS_PER_SEGMENT) {
                durable::remove_optional_file(&path)?;
            }
        }
        Ok(())
    }
}
