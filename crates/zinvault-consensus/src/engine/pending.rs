//! Blocks that are not in the tree yet, because they lack a witness, their parent or batches, or lie above the cap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::block::{Block, MAX_BODY_LENGTH};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::WitnessProof;
use zinvault_seal::Hash;

use super::pool::Pool;
use super::tree::{TicketOrder, get_parent_ref};
use crate::action::PeerId;
use crate::chain_block::ChainBlock;

#[derive(Debug)]
pub(crate) struct PendingBlock {
    pub block: Arc<Block>,
    /// A verified proof, or `None` for a candidate.
    pub witness: Option<WitnessProof>,
    /// The peer to ask first for what is missing.
    pub source: Option<PeerId>,
    /// Whether the header and the ticket have been checked against the parent's state.
    pub is_verified: bool,
    /// Whether this node will not witness the candidate.
    pub is_refused: bool,
    /// Whether a peer has sent the block as a final one, on request.
    pub is_downloaded: bool,
    pub is_gossiped: bool,
    /// Whether this node has passed the candidate on to its first witness.
    pub is_relayed: bool,
    /// Whether this node has passed the witnessed block on through the grid, or need not.
    pub is_block_relayed: bool,
    /// Set if the block has arrived as a candidate.
    pub ticket_order: TicketOrder,
    pub arrival_ms: u64,
    pub last_pull_ms: Option<u64>,
    pub pull_count: u32,
    /// The result of applying the block, once it is known.
    pub applied: Option<Arc<ChainBlock>>,
    /// Whether the block had a witness when this node last forwarded it over the mesh.
    flooded_witness_state: Option<bool>,
    collected: BTreeMap<Hash, VerifiedBatch>,
    collected_bytes: usize,
    missing: BTreeSet<Hash>,
}

impl PendingBlock {
    /// Starts with the batches that `pool` has.
    pub fn new(now_ms: u64, block: Arc<Block>, pool: &Pool) -> Self {
        let mut pending = Self {
            block: block.clone(),
            witness: None,
            source: None,
            is_verified: false,
            is_refused: false,
            is_downloaded: false,
            is_gossiped: false,
            is_relayed: false,
            is_block_relayed: false,
            ticket_order: TicketOrder::default(),
            arrival_ms: now_ms,
            last_pull_ms: None,
            pull_count: 0,
            applied: None,
            flooded_witness_state: None,
            collected: BTreeMap::new(),
            collected_bytes: 0,
            missing: block.batch_hashes.iter().copied().collect(),
        };
        for batch in block.batch_hashes.iter().filter_map(|hash| pool.find_batch(hash)) {
            pending.offer_batch(batch);
        }
        pending
    }

    pub fn lacks_batch(&self, hash: &Hash) -> bool {
        self.missing.contains(hash)
    }

    pub fn parent(&self) -> BlockRef {
        get_parent_ref(self.block.header())
    }

    pub fn timestamp_ms(&self) -> u64 {
        self.block.header().timestamp_ms
    }

    pub fn is_candidate_on(&self, parent: &BlockRef) -> bool {
        self.witness.is_none() && self.parent() == *parent
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty() || self.applied.is_some()
    }

    /// Returns whether the block is verified and has its batches, and has not been flooded in its current state.
    pub fn is_ready_to_flood(&self) -> bool {
        let has_batches = self.applied.is_some() || self.collected.len() == self.block.batch_hashes.len();
        (self.is_verified || self.applied.is_some())
            && has_batches
            && self.flooded_witness_state != Some(self.witness.is_some())
    }

    pub fn mark_flooded(&mut self) {
        self.flooded_witness_state = Some(self.witness.is_some());
    }

    /// Takes `batch` if the block lacks it, and returns whether it did.
    ///
    /// A block whose batches exceed [`MAX_BODY_LENGTH`] drops them and counts as complete, so that it fails to apply.
    /// So does one with a batch of a later version, for which older peers would penalize the node that relays it.
    pub fn offer_batch(&mut self, batch: &VerifiedBatch) -> bool {
        let was_missing = self.missing.remove(&batch.hash());
        if was_missing {
            self.collected.insert(batch.hash(), batch.clone());
            self.collected_bytes += batch.encoded_length();
        }
        let is_foreign = was_missing && !batch.batch().is_in_version(self.block.header().protocol_version);
        if is_foreign || self.collected_bytes > MAX_BODY_LENGTH {
            self.collected.clear();
            self.missing.clear();
        }
        was_missing
    }

    pub fn get_batch(&self, index: usize) -> Option<&VerifiedBatch> {
        self.collected.get(self.block.batch_hashes.get(index)?)
    }

    pub fn find_batch(&self, hash: &Hash) -> Option<&VerifiedBatch> {
        self.collected.get(hash)
    }

    /// Lists the batches that have arrived, in the block's order.
    pub fn list_batches(&self) -> Vec<VerifiedBatch> {
        self.block.batch_hashes.iter().filter_map(|hash| self.collected.get(hash)).cloned().collect()
    }

    pub fn list_missing_indices(&self) -> impl Iterator<Item = u16> {
        let indexed_hashes = (0..=u16::MAX).zip(&self.block.batch_hashes);
        indexed_hashes.filter(|(_, hash)| self.missing.contains(hash)).map(|(index, _)| index)
    }
}
