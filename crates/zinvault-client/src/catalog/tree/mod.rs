//! An encrypted, log-structured merge tree whose files are ordinary stored files.
//!
//! Of two values for one key, the greater byte string wins. Merging is thus commutative and idempotent: runs have no
//! order, and a record may be written any number of times.

mod block;
mod commit;
mod cursor;
mod head;
mod reader;

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use parking_lot::RwLock;

pub(super) use block::Secret;
pub(super) use commit::Commit;
pub(super) use cursor::{Cursor, Sources};
pub(super) use head::{Charge, Head, Run, UnreadFile};
pub(super) use reader::BlockReader;

/// A key and its value.
pub(super) type Record = (Bytes, Bytes);

/// Returns the lowest key above `key`.
pub(super) fn get_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// Sorted records in memory.
#[derive(Default)]
pub(super) struct Table(pub RwLock<BTreeMap<Bytes, Bytes>>);

impl Table {
    pub fn insert_records(&self, records: impl IntoIterator<Item = Record>) {
        let mut values = self.0.write();
        for (key, value) in records {
            let current_value = values.entry(key).or_default();
            if value > *current_value {
                *current_value = value;
            }
        }
    }

    /// Finds the first record whose key is at least `key`.
    pub fn find_first_record(&self, key: &[u8]) -> Option<Record> {
        let values = self.0.read();
        let record = values.range::<[u8], _>((Bound::Included(key), Bound::Unbounded)).next();
        record.map(|(key, value)| (key.clone(), value.clone()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().is_empty()
    }
}
