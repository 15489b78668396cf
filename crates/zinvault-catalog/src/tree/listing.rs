//! A listing: one file with the records of a long change, which readers use as a run.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zinvault_client::ClientError;
use zinvault_ledger::ids::FileId;

use super::block::Block;
use super::commit::{LEAF_LENGTH, append_block, get_record_length};
use super::head::MAGIC;
use super::{BlockPointer, BlockReader, Run, RunOrder, Secret, Table};
use crate::Change;
use crate::records::{KEPT_KEY_SECTION, KeyHash, Rank};

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// `None` if the change only keeps paths.
    pub run: Option<Run>,
    /// A leaf with one record. Its key makes the file unique, and its value has the keys of the entry's condition.
    pub keys: BlockPointer,
}

impl Listing {
    /// Completes the pointers of a listing that lies in `file_id`.
    pub fn resolve_file(self, file_id: Option<FileId>) -> Self {
        let run = self.run.map(|run| Run { root: run.root.resolve_file(file_id), ..run });
        Self { run, keys: self.keys.resolve_file(file_id) }
    }
}

/// Builds the listing of `change`, and its file. The run's `max_expiry_ms` is at least `min_expiry_ms`.
pub fn build_listing(secret: &Secret, change: &Change, keys: &[KeyHash], min_expiry_ms: u64) -> (Listing, Bytes) {
    let (table, mut file, mut leaves) = (Table::default(), MAGIC.to_vec(), Vec::<Vec<_>>::new());
    table.insert_records(change.0.iter().filter(|(key, _)| key[0] != KEPT_KEY_SECTION).cloned());
    let (mut byte_count, mut max_expiry_ms) = (0, min_expiry_ms);
    for record in table.list_records() {
        let mut leaf = leaves
            .pop_if({
                let is_open = byte_count < leaves.len() as u64 * LEAF_LENGTH;
                move |_| is_open
            })
            .unwrap_or_default();
        byte_count += get_record_length(&record);
        max_expiry_ms = max_expiry_ms.max(Rank::split_value(&record.1).map_or(0, |(rank, _)| rank.expiry_ms));
        leaf.push(record);
        leaves.push(leaf);
    }
    let run = (byte_count > 0).then(|| {
        let children =
            leaves.into_iter().map(|leaf| append_block(&mut file, secret, Block::Leaf(leaf.into()))).collect();
        let (_, root) = append_block(&mut file, secret, Block::Branch(children));
        Run { root, part_count: 1, byte_count, max_expiry_ms, order: RunOrder::default() }
    });
    let key_record = (rand::random::<[u8; 16]>().to_vec().into(), keys.as_flattened().to_vec().into());
    let (_, keys) = append_block(&mut file, secret, Block::Leaf([key_record].into()));
    (Listing { run, keys }, file.into())
}

impl BlockReader {
    /// Reads the block of [`Listing::keys`].
    pub async fn read_keys(&self, pointer: BlockPointer) -> Result<Vec<KeyHash>, ClientError> {
        Ok(match &*self.read_block(pointer).await? {
            Block::Leaf(records) => records.iter().flat_map(|(_, value)| value.as_chunks().0).copied().collect(),
            Block::Branch(_) => Vec::new(),
        })
    }
}
