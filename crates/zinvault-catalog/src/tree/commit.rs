//! Builds the files of one checkpoint: a run of new records, some steps of merges, and the head.
//!
//! Runs of similar size are merged in groups. Each new byte allows merges to write [`MERGE_BYTES_PER_BYTE`] bytes, one
//! part at a time, so no commit pays for a rewrite of the whole catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::SinkExt;
use futures::channel::mpsc::Sender;
use zinvault_client::ClientError;
use zinvault_ledger::ids::{Credits, FileId};

use super::block::{Block, BlockPointer, Child};
use super::head::{MAGIC, Merge};
use super::{BlockReader, Charge, Cursor, Head, Record, Run, RunOrder, RunTime, Secret, Sources, Table, get_next_key};
use crate::CatalogStore;
use crate::records::{BUCKET_SECTION, RENEWAL_SECTION};

pub(super) const LEAF_LENGTH: u64 = 16 << 10;
const PART_LENGTH: u64 = 2 << 20;
/// This many runs of one tier are merged. Each tier's runs are this many times larger than those of the tier below.
const MERGE_INPUT_COUNT: usize = 8;
const LOWEST_TIER_UNIT: u64 = 1 << 10;
/// Exceeds the number of tiers of a catalog of 1 TB, so that merges keep up.
const MERGE_BYTES_PER_BYTE: u64 = 12;

/// A file of a commit.
pub struct CommitFile {
    pub file_id: FileId,
    pub bytes: Bytes,
    /// Until this time, readers take its absence for an error.
    pub min_expiry_ms: u64,
}

/// One attempt to extend a catalog. It sends its files to `files`, the head last.
pub struct Commit<'a> {
    head: Head,
    head_file: Vec<u8>,
    /// Their files are not stored yet, so no merge can read them.
    new_runs: Vec<Run>,
    secrets: [Secret; 2],
    store: &'a dyn CatalogStore,
    reader: &'a Arc<BlockReader>,
    prices: BTreeMap<FileId, Credits>,
    /// The length of the records in `new_runs`.
    new_byte_count: u64,
    files: Sender<CommitFile>,
}

/// A run that is being written.
struct RunWriter {
    input: Cursor,
    parts: Vec<Child>,
    run: Option<Run>,
    max_expiry_ms: u64,
    order: RunOrder,
}

pub(super) fn get_record_length((key, value): &Record) -> u64 {
    (2 * size_of::<u32>() + key.len() + value.len()) as u64
}

pub(super) fn append_block(file: &mut Vec<u8>, secret: &Secret, block: Block) -> Child {
    match block {
        Block::Branch(mut children) if children.len() == 1 => children.remove(0),
        _ => (block.get_last_key(), BlockPointer::append_value(file, secret, &block)),
    }
}

/// Reads the current buckets if `inputs` has any, and likewise the renewal rules.
///
/// A merge gives `inputs` a new term. A setting in them would otherwise outlive one in another run that overrides it.
async fn read_overriding_settings(inputs: &Sources, all_runs: &Sources) -> Arc<Table> {
    let settings = Arc::<Table>::default();
    for section in [BUCKET_SECTION, RENEWAL_SECTION] {
        if inputs.open_cursor(vec![section]).peek_record().await.is_some() {
            settings.insert_records(all_runs.read_records(vec![section]).await);
        }
    }
    settings
}

impl Run {
    /// Returns whether it only keeps the expiry of a run that a merge has found expired.
    pub fn is_tombstone(&self) -> bool {
        self.part_count == 0
    }
}

impl Merge {
    fn count_remaining_bytes(&self) -> u64 {
        let input_bytes: u64 = self.inputs.iter().map(|run| run.byte_count).sum();
        input_bytes.saturating_sub(self.output.map_or(0, |run| run.byte_count))
    }
}

impl<'a> Commit<'a> {
    /// Starts from `head`. Both of `secrets` can read the result.
    pub fn new(
        head: Head,
        secrets: [Secret; 2],
        store: &'a dyn CatalogStore,
        reader: &'a Arc<BlockReader>,
        files: Sender<CommitFile>,
    ) -> Self {
        let (head_file, new_runs, prices) = (MAGIC.to_vec(), Vec::new(), BTreeMap::new());
        Self { head, head_file, new_runs, secrets, store, reader, prices, new_byte_count: 0, files }
    }

    /// Adds the records of `tables` as one run.
    pub async fn add_run(&mut self, tables: Vec<Arc<Table>>, max_expiry_ms: u64, end_position: u64) {
        let order = RunOrder { time: RunTime::Stored, end_position };
        let input = Sources::new(self.reader, [], tables).open_cursor(Vec::new());
        let mut writer = RunWriter { input, parts: Vec::new(), run: None, max_expiry_ms, order };
        while let Some(leaves) = self.read_part(&mut writer).await {
            self.new_byte_count += self.write_part(&mut writer, leaves).await;
        }
        self.new_runs.extend(writer.run);
    }

    /// Continues the merges, writes the head and returns its id and the price of all files.
    ///
    /// `listing_byte_count` is the length of the listings that the checkpoint adds to the head.
    pub async fn finish(mut self, time_ms: u64, listing_byte_count: u64) -> (FileId, Credits) {
        // What exceeds one part is spent only if this checkpoint has earned it.
        let earned_allowance = MERGE_BYTES_PER_BYTE * (self.new_byte_count + listing_byte_count);
        let total_allowance = self.head.merge_allowance + earned_allowance;
        self.head.merge_allowance = total_allowance.min(earned_allowance.max(self.get_next_part_length() * 9 / 8));
        let saved_allowance = total_allowance - self.head.merge_allowance;
        self.start_merges();
        let all_runs = Sources::new(self.reader, self.head.list_runs(), Vec::new());
        for mut merge in std::mem::take(&mut self.head.merges) {
            let result = self.continue_merge(&mut merge, &all_runs).await;
            match result.inspect_err(|error| tracing::warn!(%error, "postponing a merge of catalog files")) {
                Ok(true) => self.new_runs.extend(merge.output),
                _ => self.head.merges.push(merge),
            }
        }
        self.head.merge_allowance = self.get_next_part_length().min(self.head.merge_allowance + saved_allowance);
        self.head.idle_runs.append(&mut self.new_runs);

        let mut charge = Charge { time_ms, previous_id: self.head.previous_id, price: 0 };
        let file_prices = std::mem::take(&mut self.prices);

        self.head.charges.extend(file_prices.iter().map(|(&id, &price)| Charge {
            time_ms,
            previous_id: Some(id),
            price,
        }));
        let encode_head = |charge: Charge| {
            let charges = [&self.head.charges[..], &[charge]].concat();
            Head { charges, ..self.head.clone() }.encode_file(self.head_file.clone(), &self.secrets)
        };
        charge.price = self.store.compute_price(encode_head(charge).len() as u64);
        let file = encode_head(charge);
        let max_expiry_ms = self.head.list_runs().map(|run| run.max_expiry_ms).max().unwrap_or(0);
        (self.send_file(file, max_expiry_ms).await, charge.price + file_prices.values().sum::<u64>())
    }

    fn get_next_part_length(&self) -> u64 {
        self.get_part_length(
            self.head.merges.iter().filter_map(|merge| Some(merge.output?.part_count)).max().unwrap_or(0),
        )
    }

    /// The smallest merge comes first, since it removes the most runs for its bytes.
    fn start_merges(&mut self) {
        let mut runs_by_tier = BTreeMap::<u32, Vec<Run>>::new();
        for run in self.head.idle_runs.extract_if(.., |run| !run.is_tombstone()) {
            let tier = (run.byte_count / LOWEST_TIER_UNIT).max(1).ilog(MERGE_INPUT_COUNT as u64);
            runs_by_tier.entry(tier).or_default().push(run);
        }
        for inputs in runs_by_tier.into_values() {
            if inputs.len() >= MERGE_INPUT_COUNT {
                self.head.merges.push(Merge { inputs, output: None });
            } else {
                self.head.idle_runs.extend(inputs);
            }
        }
        self.head.merges.sort_by_key(Merge::count_remaining_bytes);
    }

    /// Writes as many parts as the allowance covers, and returns whether `merge` is complete.
    async fn continue_merge(&mut self, merge: &mut Merge, all_runs: &Sources) -> Result<bool, ClientError> {
        if !self.is_next_part_allowed(merge) {
            return Ok(false);
        }
        let mut sources = Sources::new(self.reader, merge.inputs.clone(), Vec::new());
        sources.tables = vec![read_overriding_settings(&sources, all_runs).await];
        let max_expiry_ms = merge.inputs.iter().map(|run| run.max_expiry_ms).max().unwrap_or(0);
        let end_position = merge.inputs.iter().map(|run| run.order.end_position).max().unwrap_or(0);
        let order = RunOrder { time: RunTime::Stored, end_position };
        let mut writer = RunWriter {
            input: sources.open_merge_cursor(),
            parts: Vec::new(),
            run: merge.output,
            max_expiry_ms,
            order,
        };
        if let Some(Run { root, part_count, .. }) = merge.output {
            let block = self.reader.read_block(root).await?;
            writer.input.skip_to_key(get_next_key(&block.get_last_key()));
            writer.parts = match &*block {
                Block::Branch(parts) if part_count > 1 => parts.clone(),
                _ => vec![(block.get_last_key(), root)],
            };
        }
        while self.is_next_part_allowed(merge) {
            let leaves = self.read_part(&mut writer).await;
            let is_complete = writer.input.peek_record().await.is_none();
            // The output replaces the inputs, so it must not lack a record.
            sources.first_error.get().cloned().map_or(Ok(()), Err)?;
            if let Some(run) = writer.input.expired_run {
                let tombstones = self.head.idle_runs.extract_if(.., |run| run.is_tombstone());
                let latest =
                    tombstones.chain([Run { part_count: 0, byte_count: 0, ..run }]).max_by_key(|it| it.max_expiry_ms);
                self.head.idle_runs.extend(latest);
            }
            if let Some(leaves) = leaves {
                let byte_count = self.write_part(&mut writer, leaves).await;
                self.head.merge_allowance = self.head.merge_allowance.saturating_sub(byte_count);
                merge.output = writer.run;
            }
            if is_complete {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_next_part_allowed(&self, merge: &Merge) -> bool {
        let part_length = self.get_part_length(merge.output.map_or(0, |run| run.part_count));
        self.head.merge_allowance >= merge.count_remaining_bytes().min(part_length)
    }

    /// The parts of a very long run grow, so that the root in each stays a small fraction of it.
    fn get_part_length(&self, part_count: u32) -> u64 {
        PART_LENGTH.max(u64::from(part_count) << 11).min(self.store.max_file_size() / 4)
    }

    /// Reads the leaves of the next part, or `None` at the end of the input.
    async fn read_part(&self, writer: &mut RunWriter) -> Option<Vec<Vec<Record>>> {
        let (mut leaves, mut length, mut leaf_end) = (Vec::<Vec<Record>>::new(), 0, 0);
        let part_length = self.get_part_length(writer.parts.len() as u32);
        while length <= part_length
            && let Some(record) = writer.input.read_record().await
        {
            if length >= leaf_end {
                leaves.push(Vec::new());
                leaf_end = length + LEAF_LENGTH;
            }
            length += get_record_length(&record);
            leaves.last_mut()?.push(record);
        }
        (!leaves.is_empty()).then_some(leaves)
    }

    /// Returns the length of the records. A short last part goes into the head's file, which saves a deal.
    async fn write_part(&mut self, writer: &mut RunWriter, leaves: Vec<Vec<Record>>) -> u64 {
        let byte_count = leaves.iter().flatten().map(get_record_length).sum::<u64>();
        let is_inline = writer.input.peek_record().await.is_none()
            && self.head_file.len() as u64 + byte_count <= self.get_part_length(0) / 32;
        let (mut own_file, secret) = (MAGIC.to_vec(), &self.secrets[0]);
        let file = if is_inline { &mut self.head_file } else { &mut own_file };

        let previous_file_id = writer.run.and_then(|run| run.root.file_id);
        writer.parts.iter_mut().for_each(|(_, pointer)| *pointer = pointer.resolve_file(previous_file_id));
        let leaves = leaves.into_iter().map(|leaf| append_block(file, secret, Block::Leaf(leaf.into()))).collect();
        writer.parts.push(append_block(file, secret, Block::Branch(leaves)));
        let (_, mut root) = append_block(file, secret, Block::Branch(writer.parts.clone()));
        if !is_inline {
            root.file_id = Some(self.send_file(own_file, writer.max_expiry_ms).await);
        }
        writer.run = Some(Run {
            root,
            part_count: writer.parts.len() as u32,
            byte_count: byte_count + writer.run.map_or(0, |run| run.byte_count),
            max_expiry_ms: writer.max_expiry_ms,
            order: writer.order,
        });
        byte_count
    }

    async fn send_file(&mut self, file: Vec<u8>, min_expiry_ms: u64) -> FileId {
        let file_id = blake3::hash(&file).into();
        self.prices.insert(file_id, self.store.compute_price(file.len() as u64));
        // The receiver stops only with an error, which ends the attempt.
        let _ = self.files.send(CommitFile { file_id, bytes: file.into(), min_expiry_ms }).await;
        file_id
    }
}
