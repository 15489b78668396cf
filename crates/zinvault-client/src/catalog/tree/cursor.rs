//! Reads runs and tables as one sorted sequence.

use std::cmp::Reverse;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::join_all;

use super::block::Block;
use super::{BlockReader, Record, Run, Table, get_next_key, replace_time, split_time};
use crate::ClientError;
use crate::catalog::build_read_error;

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
        Cursor { sources: self.clone(), positions: None, min_key: prefix.clone(), prefix }
    }

    pub async fn get_value(&self, key: Vec<u8>) -> Option<Bytes> {
        let key_length = key.len();
        let record = self.open_cursor(key).read_record().await;
        record.filter(|(key, _)| key.len() == key_length).map(|(_, value)| value)
    }

    /// `source_index` counts the runs, then the tables.
    async fn find_position(&self, source_index: usize, key: &[u8]) -> Position {
        match self.runs.get(source_index) {
            Some(run) => self.search_run(run, key.to_vec()).await.unwrap_or_default(),
            None => {
                let record = self.tables[source_index - self.runs.len()].find_first_record(key);
                Position { records: record.into_iter().collect(), index: 0 }
            }
        }
    }

    async fn search_run(&self, run: &Run, mut key: Vec<u8>) -> Option<Position> {
        let (mut pointer, mut last_key) = (run.root, None);
        loop {
            match self.reader.read_block(pointer).await.as_deref() {
                Ok(Block::Leaf(records)) => {
                    let mut position = Position { records: records.clone(), index: 0 };
                    position.skip_to_key(&key);
                    return Some(position);
                }
                Ok(Block::Branch(children)) => {
                    let child = children.get(children.partition_point(|(child_key, _)| **child_key < *key))?;
                    (pointer, last_key) = (child.1.resolve_file(pointer.file_id), Some(child.0.clone()));
                }
                Err(error) => {
                    let is_expired = matches!(error, ClientError::NotFound { .. })
                        && run.max_expiry_ms <= crate::time::get_current_time_ms();
                    if !is_expired {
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
    prefix: Vec<u8>,
    min_key: Vec<u8>,
}

impl Cursor {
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

    /// Returns the next record.
    pub async fn peek_record(&mut self) -> Option<Record> {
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
        exhausted_indices.into_iter().zip(new_positions).for_each(|(index, position)| positions[index] = position);

        let records = self.positions.insert(positions).iter().enumerate().filter_map(|(index, position)| {
            let ((key, value), run) = (position.get_record()?, sources.runs.get(index));
            let (time_ms, rest) = split_time(value);
            Some((key, Reverse((run.map_or(time_ms, |run| run.order.time.convert_time(time_ms)), rest)), value))
        });
        let (key, Reverse((time_ms, _)), value) = records.min().filter(|(key, ..)| key.starts_with(&self.prefix))?;
        Some((key.clone(), replace_time(value, |_| time_ms)))
    }
}
