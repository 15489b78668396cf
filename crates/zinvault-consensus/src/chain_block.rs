//! A block together with its batches, before and after it is applied.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::{Header, WitnessProof};
use zinvault_ledger::state::State;
use zinvault_ledger::transition::AppliedBlock;
use zinvault_seal::Hash;

/// A valid block with the result of applying it.
#[derive(Debug)]
pub struct ChainBlock {
    pub hash: Hash,
    pub block: Arc<Block>,
    /// In the order of `block.batch_hashes`.
    pub batches: Vec<VerifiedBatch>,
    pub applied: AppliedBlock,
}

impl ChainBlock {
    /// Joins `block` with its batches and its result.
    pub fn new(block: Arc<Block>, batches: Vec<VerifiedBatch>, applied: AppliedBlock) -> Arc<Self> {
        Arc::new(Self { hash: block.compute_hash(), block, batches, applied })
    }

    /// Returns the header.
    pub fn header(&self) -> &Header {
        self.block.header()
    }

    /// Returns the state after the block.
    pub fn state(&self) -> &State {
        &self.applied.state
    }

    /// Returns the height and the hash.
    pub fn to_ref(&self) -> BlockRef {
        BlockRef { height: self.header().height, hash: self.hash }
    }

    /// Sums the encoded lengths of the batches.
    pub fn sum_batch_bytes(&self) -> usize {
        self.batches.iter().map(VerifiedBatch::encoded_length).sum()
    }

    /// Returns the form in which the block is stored.
    pub fn to_stored(&self, witness: WitnessProof) -> StoredBlock {
        let batches = self.batches.iter().map(VerifiedBatch::to_shared).collect();
        StoredBlock { block: self.block.clone(), witness, batches }
    }
}

/// A witnessed block with its batches.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    /// Any valid proof for this block. The child may commit to another one.
    pub witness: WitnessProof,
    pub batches: Vec<Arc<Batch>>,
}
