//! The fallback for pushed blocks and batches that did not arrive: asking a peer, and answering such requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::Height;
use zinvault_seal::Hash;

use super::Engine;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::message::{Message, MessageError, TARGET_MESSAGE_LENGTH};

/// After this many attempts a block is dropped. A peer's status or a vote brings it back if it matters.
const MAX_PULL_COUNT: u32 = 16;
const MAX_REQUESTED_HASH_COUNT: usize = 64;
const MAX_HELD_REQUEST_COUNT: usize = 256;
const MAX_HELD_REQUESTS_PER_PEER: usize = 8;
/// A peer that lacks more batches of one block asks again after each answer.
const MAX_HELD_INDEX_COUNT: usize = 4_096;

/// A [`Message::GetBatches`], reduced to the batches that this node does not have yet.
#[derive(Debug)]
pub(super) struct BatchRequest {
    peer: PeerId,
    block_hash: Hash,
    indices: Vec<u16>,
    deadline_ms: u64,
}

impl<B: Backend> Engine<B> {
    pub(super) fn request_blocks(&mut self, peer: PeerId, hash: Hash) {
        self.send_message(peer, Message::GetBlocks { hash, above_height: self.finalized_height() });
    }

    /// Asks for a block that a vote or a certificate names.
    pub(super) fn request_voted_block(&mut self, peer: PeerId, hash: Hash) {
        self.record_requested_hash(hash);
        self.request_blocks(peer, hash);
    }

    /// Exempts the block `hash` from the limit on blocks per witness and height.
    pub(super) fn record_requested_hash(&mut self, hash: Hash) {
        self.requested_hashes.truncate(MAX_REQUESTED_HASH_COUNT);
        self.requested_hashes.push_front(hash);
    }

    pub(super) fn pull_witnessed_blocks(&mut self) {
        for key in self.poll_admitted_blocks() {
            self.pull_block(&key);
        }
    }

    /// Asks for what a pending block lacks, from its source, and on a retry from others too.
    pub(super) fn pull_block(&mut self, key: &BlockRef) {
        let Some(pending) = self.pending_blocks.get(key) else { return };
        let (parent, last_pull_ms) = (pending.parent(), pending.last_pull_ms);
        let lacks_parent = self.chain.tree.get(&parent).is_none()
            && self.pending_blocks.get(&parent).is_none_or(|parent| parent.witness.is_none());
        let pull_count = pending.pull_count;
        if (pending.is_complete() && !lacks_parent)
            || last_pull_ms.is_some_and(|pull_ms| !self.poll_elapsed(pull_ms, self.compute_pull_timeout_ms(pull_count)))
        {
            return;
        }
        let is_on_dead_fork = lacks_parent && parent.height <= self.finalized_height();
        let Some(pending) =
            self.pending_blocks.get_mut(key).filter(|pending| pending.pull_count < MAX_PULL_COUNT && !is_on_dead_fork)
        else {
            self.pending_blocks.remove(key);
            return;
        };
        let other_count = if pending.pull_count == 0 { 0 } else { 2 };
        let mut peers = self.peers.sample_peers(other_count, |peer, _| Some(*peer) != pending.source);
        peers.extend(pending.source);
        pending.pull_count += 1;
        pending.last_pull_ms = Some(self.now_ms);
        let indices: Vec<_> = pending.list_missing_indices().collect();
        for peer in peers {
            if lacks_parent {
                self.request_blocks(peer, parent.hash);
            }
            if !indices.is_empty() {
                self.send_message(peer, Message::GetBatches { block_hash: key.hash, indices: indices.clone() });
            }
        }
        self.poll_deadline(self.now_ms + self.compute_pull_timeout_ms(pull_count + 1));
    }

    /// A source answers as soon as it can, but others may be faster, so the first retry follows a typical round trip.
    fn compute_pull_timeout_ms(&self, pull_count: u32) -> u64 {
        let pace = self.get_pace();
        let first_ms =
            2 * pace.link_delay_ms.max(pace.round_trip_ms / 3) + self.get_link_timeout_ms() - pace.witness_timeout_ms;
        let backoff_ms = pull_count.checked_sub(1).map(|retry_count| first_ms << retry_count);
        backoff_ms.unwrap_or(u64::MAX).min(self.timing.round_trip_ms)
    }

    pub(super) fn receive_pulled_batches(
        &mut self,
        peer: PeerId,
        block_hash: &Hash,
        batches: &[Arc<Batch>],
    ) -> Result<(), MessageError> {
        let Some(&key) = self.pending_blocks.keys().find(|key| key.hash == *block_hash) else { return Ok(()) };
        let has_progress = self.collect_batches(&key, batches)?;
        let Some(pending) = self.pending_blocks.get_mut(&key) else { return Ok(()) };
        if has_progress {
            // The peer may have more than fit into one message.
            (pending.source, pending.last_pull_ms, pending.pull_count) = (Some(peer), None, 0);
            self.wake_now();
        } else if batches.is_empty() && pending.source == Some(peer) && pending.pull_count == 1 {
            pending.last_pull_ms = None;
            self.wake_now();
        }
        Ok(())
    }

    /// Verifies those of `batches` that the pending block `key` lacks, and returns whether there were any.
    pub(super) fn collect_batches(&mut self, key: &BlockRef, batches: &[Arc<Batch>]) -> Result<bool, MessageError> {
        let Some(pending) = self.pending_blocks.get(key).filter(|pending| !pending.is_complete()) else {
            return Ok(false);
        };
        let by_hash = batches.iter().map(|batch| (self.chain.backend.hash_batch(batch), batch.clone()));
        let missing: BTreeMap<_, _> = by_hash.filter(|(hash, _)| pending.lacks_batch(hash)).collect();
        let mut has_progress = false;
        for verified in self.verify_new_batches(&Vec::from_iter(missing.into_values())) {
            has_progress |= self.offer_batch(&verified?);
        }
        Ok(has_progress)
    }

    fn find_witnessed_block(&self, hash: &Hash) -> Option<(Arc<ChainBlock>, WitnessProof)> {
        let final_block = self.recent_final_blocks.iter().find(|(block, _)| block.hash == *hash).cloned();
        final_block.or_else(|| self.chain.tree.find_by_hash(hash)?.to_witnessed_body())
    }

    pub(super) fn serve_blocks(&mut self, peer: PeerId, hash: Hash, above_height: Height) {
        let peer_cap_height = above_height.saturating_add(self.chain.parameters().confirmation_depth);
        let find_parent = |(block, _): &(Arc<ChainBlock>, _)| self.find_witnessed_block(&block.header().parent_hash);
        let blocks: Vec<_> = std::iter::successors(self.find_witnessed_block(&hash), find_parent)
            .skip_while(|(block, _)| block.header().height - 1 > peer_cap_height)
            .take_while(|(block, _)| block.header().height > above_height)
            .collect();
        for (body, witness) in blocks.into_iter().rev() {
            self.send_message(peer, Message::Block { block: body.block.clone(), witness });
        }
    }

    /// Sends the requested batches that this node has, and holds the request for the others until it has them.
    pub(super) fn serve_batches(&mut self, peer: PeerId, block_hash: Hash, indices: &[u16]) {
        self.held_requests.retain(|held| (held.peer, held.block_hash) != (peer, block_hash));
        let peer_request_count = self.held_requests.iter().filter(|held| held.peer == peer).count();
        let has_slot =
            self.held_requests.len() < MAX_HELD_REQUEST_COUNT && peer_request_count < MAX_HELD_REQUESTS_PER_PEER;
        let deadline_ms = self.now_ms + if has_slot { self.timing.round_trip_ms } else { 0 };
        let indices = indices.iter().copied().take(MAX_HELD_INDEX_COUNT).collect();
        self.answer_batch_request(BatchRequest { peer, block_hash, indices, deadline_ms });
    }

    pub(super) fn answer_held_requests(&mut self) {
        std::mem::take(&mut self.held_requests).into_iter().for_each(|request| self.answer_batch_request(request));
    }

    /// An empty answer tells the peer to ask another.
    fn answer_batch_request(&mut self, mut request: BatchRequest) {
        let BatchRequest { peer, block_hash, deadline_ms, .. } = request;
        let body = self.find_witnessed_block(&block_hash);
        let pending = self.pending_blocks.iter().find(|(key, _)| key.hash == block_hash);
        let find_batch = |&index: &u16| match &body {
            Some((body, _)) => body.batches.get(usize::from(index)),
            None => pending?.1.get_batch(index.into()),
        };
        let batches = take_message_batches(request.indices.iter().filter_map(find_batch));
        request.indices.retain(|index| body.is_none() && find_batch(index).is_none());
        let is_held = !request.indices.is_empty() && !self.poll_deadline(deadline_ms);
        if !batches.is_empty() || !is_held {
            self.send_message(peer, Message::Batches { block_hash, batches });
        }
        self.held_requests.extend(is_held.then_some(request));
    }
}

/// Takes as many of `batches` as one message carries.
pub(super) fn take_message_batches<'a>(batches: impl Iterator<Item = &'a VerifiedBatch>) -> Vec<Arc<Batch>> {
    take_batches(batches, TARGET_MESSAGE_LENGTH)
}

/// Takes the first of `batches` that fit into `max_length` bytes.
pub(super) fn take_batches<'a>(batches: impl Iterator<Item = &'a VerifiedBatch>, max_length: usize) -> Vec<Arc<Batch>> {
    let mut length = 0;
    batches
        .take_while(|batch| {
            length += batch.encoded_length();
            length <= max_length
        })
        .map(|batch| batch.to_shared())
        .collect()
}
