//! Reads runs and tables as one sorted sequence.

use std::cmp::Reverse;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::join_all;
use zinvault_client::ClientError;

use super::block::Block;
use super::{BlockReader, Record, Run, RunTime, Table, get_next_key, replace_time, split_time};
use crate::build_read_error;
use crate::records::{NAME_SECTION, Rank};

/// What a cursor merges. Clones share `first_error`.
#[derive(Clone)]
pub struct Sources {
    pub reader: Arc<BlockReader>,
    pub runs: Arc<[Run]>,
    pub tables: Vec<Arc<Table>>,
    /// Cursors skip what they cannot read, and keep the first cause here. An expired file is no error.
    pub first_error: Arc<OnceLock<ClientError>>,
}

/// Some consecutive records of one source. It has ended if `index` is out of range.
#[derive(Default)]
struct Position {
    records: Arc<[Record]>,
    index: usize,
    /// The source, if the search has passed an expired part of it.
    expired_run: Option<Run>,
}

impl Position {
    fn get_record(&self) -> Option<&Record> {
        self.records.get(self.index)
    }

    fn skip_to_key(&mut self, key: &[u8]) {
        self.index += self.records[self.index..].partition_point(|(record_key, _)| **record_key < *key);
    }
}

impl Sources {
    pub fn new(reader: &Arc<BlockReader>, runs: impl IntoIterator<Item = Run>, tables: Vec<Arc<Table>>) -> Self {
        Self { reader: reader.clone(), runs: runs.into_iter().collect(), tables, first_error: Arc::default() }
    }

    /// Opens a cursor over the keys that start with `prefix`.
    pub fn open_cursor(&self, prefix: Vec<u8>) -> Cursor {
        let (sources, min_key) = (self.clone(), prefix.clone());
        Cursor { sources, positions: None, expired_run: None, hides_names: true, min_key, prefix }
    }

    /// Opens a cursor over all keys. It includes the names that readers skip, since those replace older records.
    pub(super) fn open_merge_cursor(&self) -> Cursor {
        Cursor { hides_names: false, ..self.open_cursor(Vec::new()) }
    }

    /// Reads all records whose keys start with `prefix`.
    pub async fn read_records(&self, prefix: Vec<u8>) -> Vec<Record> {
        let (mut cursor, mut records) = (self.open_cursor(prefix), Vec::new());
        while let Some(record) = cursor.read_record().await {
            records.push(record);
        }
        records
    }

    pub async fn get_value(&self, key: Vec<u8>) -> Option<Bytes> {
        self.search_key(key).await.0
    }

    /// Returns the value of `key`, and whether the search has passed an expired run.
    pub async fn search_key(&self, key: Vec<u8>) -> (Option<Bytes>, bool) {
        let (key_length, mut cursor) = (key.len(), self.open_cursor(key));
        let record = cursor.read_record().await.filter(|(key, _)| key.len() == key_length);
        (record.map(|(_, value)| value), cursor.expired_run.is_some())
    }

    /// `source_index` counts the runs, then the tables.
    async fn find_position(&self, source_index: usize, key: &[u8]) -> Position {
        match self.runs.get(source_index) {
            Some(run) if run.is_tombstone() => Position { expired_run: Some(*run), ..Position::default() },
            Some(run) => {
                let mut position = Position::default();
                self.search_run(run, key.to_vec(), &mut position).await;
                position
            }
            None => {
                let record = self.tables[source_index - self.runs.len()].find_first_record(key);
                Position { records: record.into_iter().collect(), ..Position::default() }
            }
        }
    }

    async fn search_run(&self, run: &Run, mut key: Vec<u8>, position: &mut Position) -> Option<()> {
        let (mut pointer, mut last_key) = (run.root, None);
        loop {
            match self.reader.read_block(pointer).await.as_deref() {
                Ok(Block::Leaf(records)) => {
                    position.records = records.clone();
                    position.skip_to_key(&key);
                    return Some(());
                }
                Ok(Block::Branch(children)) => {
                    let child = children.get(children.partition_point(|(child_key, _)| **child_key < *key))?;
                    (pointer, last_key) = (child.1.resolve_file(pointer.file_id), Some(child.0.clone()));
                }
                Err(error) => {
                    let is_expired = matches!(error, ClientError::NotFound { .. })
                        && run.max_expiry_ms <= crate::time::get_current_time_ms();
                    if is_expired {
                        position.expired_run = Some(*run);
                    } else {
                        let _ = self.first_error.set(build_read_error(pointer.file_id.unwrap_or_default(), error));
                    }
                    (pointer, key) = (run.root, get_next_key(&last_key.take()?));
                }
            }
        }
    }
}

/// A position among the merged records.
pub struct Cursor {
    sources: Sources,
    /// One for each source, after the first read.
    positions: Option<Vec<Position>>,
    /// Of the runs with an expired part that it has passed, that with the latest expiry.
    pub(super) expired_run: Option<Run>,
    /// Whether it skips the names that `expired_run` may have replaced.
    hides_names: bool,
    prefix: Vec<u8>,
    min_key: Vec<u8>,
}

impl Cursor {
    /// Returns the latest `max_expiry_ms` of the expired runs that it has passed.
    pub fn get_expired_run_expiry(&self) -> Option<u64> {
        self.expired_run.map(|run| run.max_expiry_ms)
    }

    /// Skips the keys below `key`. It never moves back.
    pub fn skip_to_key(&mut self, key: Vec<u8>) {
        if key > self.min_key {
            self.min_key = key;
        }
    }

    /// Returns the next record and moves past it.
    pub async fn read_record(&mut self) -> Option<Record> {
        let record = self.peek_record().await?;
        self.min_key = get_next_key(&record.0);
        Some(record)
    }

    /// Returns the next record. It skips an expired name that an expired run may have replaced or deleted.
    pub async fn peek_record(&mut self) -> Option<Record> {
        loop {
            let ((key, value), run) = self.find_next_record().await?;
            let may_be_replaced = |(run, expired_run): (Run, Run)| {
                // A merged run has records of any age.
                let is_newer = run.order.time != RunTime::Stored && run.max_expiry_ms > expired_run.max_expiry_ms;
                let expiry_ms = Rank::split_value(&value).map_or(0, |(rank, _)| rank.expiry_ms);
                key.starts_with(&[NAME_SECTION]) && !is_newer && (1..=expired_run.max_expiry_ms).contains(&expiry_ms)
            };
            if !self.hides_names || !run.zip(self.expired_run).is_some_and(may_be_replaced) {
                return Some((key, value));
            }
            self.min_key = get_next_key(&key);
        }
    }

    /// Returns the next record, with its run unless it is in a table.
    async fn find_next_record(&mut self) -> Option<(Record, Option<Run>)> {
        let (sources, key) = (&self.sources, &self.min_key[..]);
        let source_count = sources.runs.len() + sources.tables.len();
        let mut exhausted_indices = Vec::from_iter(0..if self.positions.is_none() { source_count } else { 0 });
        // If this future is dropped, the next read searches every source again.
        let mut positions = self.positions.take().unwrap_or_default();
        positions.resize_with(source_count, Position::default);
        for (index, position) in positions.iter_mut().enumerate() {
            if position.get_record().is_some_and(|(record_key, _)| **record_key < *key) {
                position.skip_to_key(key);
                exhausted_indices.extend(position.get_record().is_none().then_some(index));
            }
        }
        let new_positions = join_all(exhausted_indices.iter().map(|&index| sources.find_position(index, key))).await;
        let expired_runs = new_positions.iter().filter_map(|position| position.expired_run);
        self.expired_run = expired_runs.chain(self.expired_run).max_by_key(|run| run.max_expiry_ms);
        exhausted_indices.into_iter().zip(new_positions).for_each(|(index, position)| positions[index] = position);

        let records = self.positions.insert(positions).iter().enumerate().filter_map(|(index, position)| {
            let ((key, value), run) = (position.get_record()?, sources.runs.get(index));
            let (time_ms, rest) = split_time(value);
            Some((key, Reverse((run.map_or(time_ms, |run| run.order.time.convert_time(time_ms)), rest)), value, index))
        });
        let (key, Reverse((time_ms, _)), value, index) =
            records.min().filter(|(key, ..)| key.starts_with(&self.prefix))?;
        Some(((key.clone(), replace_time(value, |_| time_ms)), sources.runs.get(index).copied()))
    }
}
