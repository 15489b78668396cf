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
use crate::finality::{Delivery, FinalityHost};
use crate::message::{MessageError, Verdict};
use crate::storage::{JournalRecord, StoreWrite};
use crate::voter_sets::get_voters_at;

const MAX_INVALID_HASH_COUNT: usize = 256;

impl<B: Backend> Engine<B> {
    pub(super) fn receive_block(
        &mut self,
        peer: PeerId,
        delivery: Delivery,
        block: &Arc<Block>,
        witness: &WitnessProof,
    ) -> Result<Verdict, MessageError> {
        let key = BlockRef::from(block.header());
        if key.height <= self.finalized_height()
            || self.chain.get_restart_height().is_some_and(|base_height| key.height > base_height)
            || self.sync.is_excluded_by_proof(&key)
            || self.invalid_hashes.contains(&key.hash)
            || self.chain.config.is_excluded_by_checkpoint(self.chain.tree.root().state(), &key)
        {
            return Ok(Verdict::Ignore);
        }
        // The block just above the cap is kept, because its certificate is usually about to count here too.
        if key.height > self.chain.tree.cap_height() + 1 {
            return Ok(Verdict::Ignore);
        }
        // A block arrives by gossip and on two paths of the grid, and its candidate before it. Each part is verified once.
        if let Some(known) = self.chain.tree.get_mut(&key)
            && known.witness == Some(*witness)
            && known.body.as_ref().is_some_and(|body| body.block == *block)
        {
            known.gossip_arrival_ms = known.gossip_arrival_ms.or((delivery == Delivery::Gossip).then_some(self.now_ms));
            return Ok(Verdict::Accept);
        }
        let known = self.pending_blocks.get(&key);
        let is_witness_known = known.is_some_and(|known| known.witness == Some(*witness));
        let is_block_known = known.is_some_and(|known| known.is_verified && known.block == *block);
        let voters = get_voters_at(self.chain.tree.root().state(), key.height);
        // A block that a restart has dropped names the old set. Its witness proof may be valid under another rank.
        if block.header().voter_set_hash != voters.compute_hash() {
            return Ok(Verdict::Ignore);
        }
        if !is_witness_known {
            let subject = block.compute_witness_subject();
            self.chain.backend.verify_witness(self.chain.network_id(), voters, key.height, &subject, witness)?;
        }
        if key.height > self.mark.witness_height && self.chain.is_own_witness(voters, key.height, witness) {
            tracing::warn!(height = key.height, "a peer has a witness proof of this node that its mark does not cover");
            self.finality.abstain();
        }

        let parent = self.chain.tree.get(&get_parent_ref(block.header()));
        let is_verified = parent.is_some();
        match parent {
            Some(_) if is_block_known => {}
            Some(parent) => self.chain.backend.verify_candidate(parent.state(), block)?,
            None if !block.is_body_committed() => return Err(BlockError::BodyNotCommitted.into()),
            None => {}
        }
        if self.chain.tree.get(&key).is_some() {
            // Any voter can witness a known block again, so a proof of a higher rank is not relayed.
            return Ok(if self.improve_witness(&key, *witness) { Verdict::Accept } else { Verdict::Ignore });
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
            pending.is_gossiped |= delivery == Delivery::Gossip;
            self.wake_now();
        } else {
            return Ok(Verdict::Ignore);
        }
        let is_early =
            self.pending_blocks.get(&key).is_some_and(|pending| self.compute_admission_ms(pending) > self.now_ms);
        Ok(if is_verified && !is_early { Verdict::Accept } else { Verdict::Ignore })
    }

    /// Passes the admitted block `key` on as soon as its parent is in the tree, whichever of the two has arrived first.
    fn relay_admitted_block(&mut self, key: &BlockRef) {
        if let Some(pending) = self.pending_blocks.get_mut(key).filter(|pending| !pending.is_block_relayed)
            && let Some((parent, witness)) = self.chain.tree.get(&pending.parent()).zip(pending.witness)
        {
            pending.is_block_relayed = true;
            pending.is_verified =
                pending.is_verified || self.chain.backend.verify_candidate(parent.state(), &pending.block).is_ok();
            if pending.is_verified && self.chain.is_synced {
                self.relay_block(key, witness);
            }
        }
    }

    /// Keeps `witness` if it has the lowest known rank, and returns whether it has.
    fn improve_witness(&mut self, key: &BlockRef, witness: WitnessProof) -> bool {
        let Some(node) = self.chain.tree.get_mut(key).filter(|node| witness.rank <= node.witness_rank()) else {
            return false;
        };
        if witness.rank < node.witness_rank() {
            node.witness = Some(witness);
            if let Some(parent) = node.header().map(get_parent_ref) {
                self.record_witness_latency(&parent, witness.rank);
            }
            self.wake_now();
        }
        true
    }

    /// Records that a child of `parent` with a witness of `rank` is available now.
    fn record_witness_latency(&mut self, parent: &BlockRef, rank: u16) {
        if let Some(node) = self.chain.tree.get(parent).filter(|node| node.absent_ranks.count_timeouts(rank) == 0) {
            let start_ms = node.first_candidate_ms.unwrap_or(self.now_ms).max(node.extendable_since_ms.unwrap_or(0));
            self.witness_latency.record_block(parent.height + 1, self.now_ms.saturating_sub(start_ms));
        }
    }

    /// Imports every witnessed block that has its parent and its batches and is not above the cap.
    pub(super) fn import_pending_blocks(&mut self) {
        let cap_height = self.chain.tree.cap_height();
        for key in self.poll_admitted_blocks() {
            self.relay_admitted_block(&key);
            self.flood_pending_block(&key);
            let pending =
                self.pending_blocks.get(&key).filter(|pending| key.height <= cap_height && pending.is_complete());
            if let Some(&PendingBlock { witness: Some(witness), is_gossiped, arrival_ms, .. }) = pending
                && let Some(body) = self.apply_pending_block(&key)
            {
                self.pending_blocks.remove(&key);
                self.record_batch_deliveries(&body);
                self.record_witness_latency(&get_parent_ref(body.header()), witness.rank);
                let record = JournalRecord::Block(body.to_stored(witness));
                self.actions.push_back(Action::Persist(StoreWrite::Journal(record)));
                let node = TreeNode {
                    pace: self.compute_route_pace(body.state()),
                    resume_ms: Some(self.get_block_spacing_ms()).filter(|&ms| ms > 0).map(|ms| self.now_ms + ms),
                    prompt_window_ms: self.get_prompt_window_ms(),
                    gossip_arrival_ms: is_gossiped.then_some(arrival_ms),
                    ..TreeNode::from_block(body, witness)
                };
                self.chain.tree.insert_node(self.now_ms, node);
                self.mark_absent_witnesses(&key);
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
