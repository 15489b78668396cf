//! Verifies and keeps the candidates of other producers.

use std::sync::Arc;

use zinvault_ledger::batch::Batch;
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::BlockRef;

use super::Engine;
use super::pending::PendingBlock;
use super::tree::get_parent_ref;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::finality::Delivery;
use crate::message::{Message, MessageError, Verdict};

/// The most candidates kept for one parent. Each producer has one, and a further producer displaces the oldest.
const MAX_CANDIDATES_PER_PARENT: usize = 32;
/// The most unverified candidates that wait for their parent. Each peer has one of each [`Delivery`].
const MAX_EARLY_CANDIDATE_COUNT: usize = 8;

/// A message with a candidate that has overtaken its parent.
pub(super) struct EarlyCandidate {
    source: (PeerId, Delivery),
    block: Arc<Block>,
    batches: Vec<Arc<Batch>>,
}

impl<B: Backend> Engine<B> {
    pub(super) fn receive_candidate(
        &mut self,
        peer: PeerId,
        delivery: Delivery,
        block: &Arc<Block>,
        batches: &[Arc<Batch>],
    ) -> Result<Verdict, MessageError> {
        let header = block.header();
        let key = BlockRef::from(header);
        let known = self.pending_blocks.get(&key);
        if known.is_none() && key.height <= self.tip.height {
            return Ok(Verdict::Ignore);
        }
        let Some(parent) = self.chain.tree.get(&get_parent_ref(header)) else {
            let (source, block, batches) = ((peer, delivery), block.clone(), batches.to_vec());
            self.hold_early_candidate(EarlyCandidate { source, block, batches });
            return Ok(Verdict::Ignore);
        };
        if known.is_none_or(|known| !known.is_verified || known.block != *block) {
            self.chain.backend.verify_candidate(parent.state(), block)?;
        }
        if let Some(known) = self.pending_blocks.get_mut(&key) {
            (known.block, known.is_verified) = (block.clone(), true);
        } else {
            let is_reissued_early = self.list_candidates(parent.block()).any(|(_, known)| {
                known.block.header().producer_id == header.producer_id
                    && header.timestamp_ms < known.timestamp_ms() + parent.state().pace().witness_timeout_ms
            });
            if is_reissued_early
                || self.chain.clock.get_unix_ms().abs_diff(header.timestamp_ms) > self.timing.clock_tolerance_ms
                || self.chain.tree.get(&key).is_some()
                || self.invalid_hashes.contains(&key.hash)
            {
                return Ok(Verdict::Ignore);
            }
            let mut pending = PendingBlock::new(self.now_ms, block.clone(), &self.pool);
            (pending.is_verified, pending.source) = (true, Some(peer));
            self.insert_candidate(key, pending);
        }
        self.collect_batches(&key, batches)?;
        if delivery == Delivery::Direct {
            self.relay_candidate(peer, &key, batches);
        }
        Ok(Verdict::Accept)
    }

    fn hold_early_candidate(&mut self, candidate: EarlyCandidate) {
        let parent = get_parent_ref(candidate.block.header());
        if parent.height > self.chain.tree.cap_height() + 1 {
            return;
        }
        if self.pending_blocks.get(&parent).is_none_or(|pending| pending.witness.is_none()) {
            let above_height = parent.height.saturating_sub(1).min(self.tip.height);
            self.send_message(candidate.source.0, Message::GetBlocks { hash: parent.hash, above_height });
        }
        self.early_candidates.retain(|known| known.source != candidate.source);
        if self.early_candidates.len() == MAX_EARLY_CANDIDATE_COUNT {
            self.early_candidates.pop_front();
        }
        self.early_candidates.push_back(candidate);
    }

    /// Receives the early candidates whose parent has arrived, and drops those that the tip has passed.
    pub(super) fn replay_early_candidates(&mut self) {
        for candidate in std::mem::take(&mut self.early_candidates) {
            let (EarlyCandidate { source: (peer, delivery), block, batches }, header) =
                (&candidate, candidate.block.header());
            if header.height > self.tip.height && self.chain.tree.get(&get_parent_ref(header)).is_none() {
                self.early_candidates.push_back(candidate);
            } else if let Err(error) = self.receive_candidate(*peer, *delivery, block, batches) {
                tracing::warn!(%peer, %error, "dropped an invalid candidate");
            }
        }
    }

    pub(super) fn list_candidates(&self, parent: BlockRef) -> impl Iterator<Item = (&BlockRef, &PendingBlock)> + Clone {
        self.pending_blocks.iter().filter(move |(_, pending)| pending.is_candidate_on(&parent))
    }

    /// Computes the local time from which `candidate`, whose parent is the tip, counts.
    pub(super) fn compute_candidate_due_ms(&self, candidate: &PendingBlock) -> u64 {
        self.tip_node().compute_candidate_due_ms(self.chain.clock, &candidate.block, candidate.ticket_order)
    }

    pub(super) fn insert_candidate(&mut self, key: BlockRef, mut candidate: PendingBlock) {
        let rivals = self.list_candidates(candidate.parent());
        let producer_id = candidate.block.header().producer_id;
        let previous = rivals.clone().find(|(_, rival)| rival.block.header().producer_id == producer_id);
        let is_full = rivals.clone().count() >= MAX_CANDIDATES_PER_PARENT;
        let oldest = rivals.min_by_key(|(_, rival)| rival.arrival_ms).filter(|_| is_full);
        if let Some((&displaced, _)) = previous.or(oldest) {
            self.pending_blocks.remove(&displaced);
        }
        if let Some(parent) = self.chain.tree.get_mut(&candidate.parent()) {
            if !candidate.block.batch_hashes.is_empty() {
                parent.first_batch_ms.get_or_insert(self.now_ms);
            }
            candidate.ticket_order = parent.compute_ticket_order(&candidate.block);
            let due_ms = parent.compute_candidate_due_ms(self.chain.clock, &candidate.block, candidate.ticket_order);
            let keep_earlier = |known_ms: Option<u64>| Some(self.now_ms.max(due_ms).min(known_ms.unwrap_or(u64::MAX)));
            parent.first_candidate_ms = keep_earlier(parent.first_candidate_ms);
            // A candidate that is due only after the idle delay competes with no block before then.
            if !parent.is_ticket_late(candidate.ticket_order)
                && due_ms <= self.now_ms + parent.state().pace().witness_timeout_ms
            {
                parent.first_prompt_candidate_ms = keep_earlier(parent.first_prompt_candidate_ms);
            }
        }
        self.pending_blocks.insert(key, candidate);
        self.wake_now();
    }
}
