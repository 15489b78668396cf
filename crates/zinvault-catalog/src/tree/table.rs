//! Sorted records in memory.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use parking_lot::RwLock;

use super::{Record, get_next_key};

/// A key and its value in one allocation, which takes half the memory of a [`Record`]. It compares by key.
struct PackedRecord {
    bytes: Box<[u8]>,
    key_length: usize,
}

impl PackedRecord {
    fn key(&self) -> &[u8] {
        &self.bytes[..self.key_length]
    }
}

impl Borrow<[u8]> for PackedRecord {
    fn borrow(&self) -> &[u8] {
        self.key()
    }
}

impl Ord for PackedRecord {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key().cmp(other.key())
    }
}

impl PartialOrd for PackedRecord {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for PackedRecord {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for PackedRecord {}

#[derive(Default)]
pub struct Table(RwLock<BTreeSet<PackedRecord>>);

impl Table {
    pub fn insert_records(&self, records: impl IntoIterator<Item = Record>) {
        let mut packed_records = self.0.write();
        for (key, value) in records {
            let record = PackedRecord { bytes: [&key[..], &value].concat().into(), key_length: key.len() };
            if packed_records.get(record.key()).is_none_or(|current| current.bytes < record.bytes) {
                packed_records.replace(record);
            }
        }
    }

    /// Finds the first record whose key is at least `key`.
    pub fn find_first_record(&self, key: &[u8]) -> Option<Record> {
        let packed_records = self.0.read();
        let record = packed_records.range::<[u8], _>((Bound::Included(key), Bound::Unbounded)).next()?;
        let mut bytes = Bytes::copy_from_slice(&record.bytes);
        Some((bytes.split_to(record.key_length), bytes))
    }

    /// Holds no lock between records.
    pub fn list_records(&self) -> impl Iterator<Item = Record> + Send {
        std::iter::successors(self.find_first_record(&[]), |(key, _)| self.find_first_record(&get_next_key(key)))
    }
}
