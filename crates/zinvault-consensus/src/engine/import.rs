//! Validates witnessed blocks and moves them into the tree.

use std::sync::Arc;

use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::error::BlockError;
use zinvault_ledger::header::WitnessProof;

use super::Engine;
use super::pending::PendingBlock;
use super::tree::{TreeNode, get_parent_ref};
use crate::action::{Action, PeerId};
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::message::{MessageError, Verdict};
use crate::storage::{JournalRecord, StoreWrite};
use crate::voter_sets::get_voters_at;

/// The most blocks that one witness can have pending at one height. A new one displaces the oldest.
const MAX_PENDING_PER_WITNESS: usize = 2;
/// The most blocks of one witness and height that are taken without being asked for.
const MAX_UNREQUESTED_PER_WITNESS: usize = 4;
const MAX_INVALID_HASH_COUNT: usize = 256;

impl<B: Backend> Engine<B> {
    pub(super) fn receive_block(
        &mut self,
        peer: PeerId,
        block: &Arc<Block>,
        witness: &WitnessProof,
    ) -> Result<Verdict, MessageError> {
        let key = BlockRef::from(block.header());
        if key.height <= self.finalized_height()
            || self.invalid_hashes.contains(&key.hash)
            || self.chain.config.is_excluded_by_checkpoint(self.chain.tree.root().state(), &key)
        {
            return Ok(Verdict::Ignore);
        }
        // The block just above the cap is kept, because its certificate is usually about to count here too.
        if key.height > self.chain.tree.cap_height() + 1 {
            return Ok(Verdict::Ignore);
        }
        let voters = get_voters_at(self.chain.tree.root().state(), key.height);
        // A block that a restart has dropped names the old set. Its witness proof may be valid under another rank.
        if block.header().voter_set_hash != voters.compute_hash() {
            return Ok(Verdict::Ignore);
        }
        self.chain.backend.verify_witness(self.chain.network_id(), voters, key.height, &key.hash, witness)?;
        if key.height > self.mark.witness_height && self.chain.is_own_witness(voters, key.height, witness) {
            tracing::warn!(height = key.height, "a peer has a witness proof of this node that its mark does not cover");
            self.finality.abstain(self.now_ms);
        }

        let parent = self.chain.tree.get(&get_parent_ref(block.header()));
        let is_verified = parent.is_some();
        match parent {
            Some(parent) => self.chain.backend.verify_candidate(parent.state(), block)?,
            None if !block.is_body_committed() => return Err(BlockError::BodyNotCommitted.into()),
            None => {}
        }
        if self.chain.tree.get(&key).is_some() {
            self.improve_witness(&key, *witness);
        } else if self.reserve_witness_slot(&key, witness.rank) {
            let pending = self.pending_blocks.entry(key);
            let pending = pending.or_insert_with(|| PendingBlock::new(self.now_ms, block.clone(), &self.pool));
            if is_verified {
                // An unverified copy may have another signature.
                pending.block = block.clone();
                pending.is_verified = true;
            }
            pending.witness = pending.witness.filter(|known| known.rank <= witness.rank).or(Some(*witness));
            pending.source = Some(peer);
            self.wake_now();
        } else {
            return Ok(Verdict::Ignore);
        }
        Ok(if is_verified { Verdict::Accept } else { Verdict::Ignore })
    }

    /// Returns whether a vote or a certificate names `key` or one of its pending descendants.
    fn is_block_needed(&self, key: &BlockRef) -> bool {
        self.finality.is_required(&key.hash)
            || self.requested_hashes.contains(&key.hash)
            || self
                .pending_blocks
                .iter()
                .any(|(child, pending)| pending.parent() == *key && self.is_block_needed(child))
    }

    /// Bounds what a witness that signs many blocks of one height can occupy.
    fn reserve_witness_slot(&mut self, key: &BlockRef, rank: u16) -> bool {
        if self.chain.tree.count_witnessed(key.height, rank) >= MAX_UNREQUESTED_PER_WITNESS
            && !self.is_block_needed(key)
        {
            return false;
        }
        let rivals = self.pending_blocks.iter().filter(|(block, pending)| {
            *block != key && block.height == key.height && pending.witness.is_some_and(|witness| witness.rank == rank)
        });
        if rivals.clone().count() >= MAX_PENDING_PER_WITNESS
            && let Some((&oldest, _)) =
                rivals.min_by_key(|(block, pending)| (self.finality.is_required(&block.hash), pending.arrival_ms))
        {
            self.pending_blocks.remove(&oldest);
        }
        true
    }

    fn improve_witness(&mut self, key: &BlockRef, witness: WitnessProof) {
        if let Some(node) = self.chain.tree.get_mut(key)
            && witness.rank < node.witness_rank()
        {
            node.witness = Some(witness);
            self.wake_now();
        }
    }

    /// Imports every witnessed block that has its parent and its batches and is not above the cap.
    pub(super) fn import_pending_blocks(&mut self) {
        let cap_height = self.chain.tree.cap_height();
        let blocks =
            self.pending_blocks.iter().filter(|(key, pending)| key.height <= cap_height && pending.is_complete());
        let ready_blocks: Vec<_> = blocks.filter_map(|(key, pending)| Some((*key, pending.witness?))).collect();
        for (key, witness) in ready_blocks {
            if let Some(body) = self.apply_pending_block(&key) {
                self.pending_blocks.remove(&key);
                let record = JournalRecord::Block(body.to_stored(witness));
                self.actions.push_back(Action::Persist(StoreWrite::Journal(record)));
                self.chain.tree.insert_node(self.now_ms, TreeNode::from_block(body, witness));
            }
        }
    }

    /// Applies a complete pending block if its parent is in the tree. An invalid block is dropped.
    pub(super) fn apply_pending_block(&mut self, key: &BlockRef) -> Option<Arc<ChainBlock>> {
        let pending = self.pending_blocks.get_mut(key)?;
        let parent = self.chain.tree.get(&pending.parent())?.state();
        if pending.applied.is_none() {
            let backend = &self.chain.backend;
            let verified = if pending.is_verified { Ok(()) } else { backend.verify_candidate(parent, &pending.block) };
            match verified.and_then(|()| backend.apply_candidate(parent, &pending.block, pending.list_batches())) {
                Ok(body) => pending.applied = Some(body),
                Err(error) => {
                    tracing::warn!(%error, height = key.height, hash = %key.hash, "dropped an invalid block");
                    self.pending_blocks.remove(key);
                    // The hash does not cover the signature, so a valid copy may follow.
                    if error != BlockError::BadSignature {
                        self.invalid_hashes.truncate(MAX_INVALID_HASH_COUNT);
                        self.invalid_hashes.push_front(key.hash);
                    }
                    return None;
                }
            }
        }
        self.pending_blocks.get(key)?.applied.clone()
    }
}
