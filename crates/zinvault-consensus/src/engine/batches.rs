//! Admits batches to the pool, and keeps the pool in step with the best chain.

use std::sync::Arc;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::error::{BatchError, Rejection};

use super::Engine;
use super::pace::is_delay_report;
use super::pool::Quota;
use super::routing::list_upload_signers;
use crate::action::{Action, PeerId};
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::finality::Delivery;
use crate::message::{Message, MessageError, Verdict};

/// The number of peers that get a repeated batch directly, because gossip may drop it as a duplicate.
const RESEND_PEER_COUNT: usize = 2;
/// The most bytes of its own batches that the node repeats after one block.
const MAX_RESEND_BYTES: usize = 1 << 20;
/// A batch is checked on arrival once its signer has this many waiting and retired bytes, so that replayed batches
/// cannot displace the signer's new ones.
const MAX_UNCHECKED_QUOTA_BYTES: usize = 256 << 10;
/// How long a retired batch is kept: twice as long as another node pools a batch that does not apply yet.
const RETIREMENT_TIME_UNITS: u64 = 24;

impl<B: Backend> Engine<B> {
    /// Handles a gossiped [`Message::Batch`] that the host has verified.
    pub fn handle_gossiped_batch(&mut self, now_ms: u64, batch: VerifiedBatch) -> Verdict {
        self.handle_input(now_ms, |engine| engine.admit_batch(&batch).unwrap_or_else(Verdict::Reject))
    }

    /// Verifies gossiped batches together, handles each, and returns their verdicts in order.
    pub fn handle_gossiped_batches(&mut self, now_ms: u64, batches: &[Arc<Batch>]) -> Vec<Verdict> {
        self.handle_input(now_ms, |engine| {
            let results = engine.verify_new_batches(batches).into_iter();
            results
                .map(|result| result.and_then(|it| engine.admit_batch(&it)).unwrap_or_else(Verdict::Reject))
                .collect()
        })
    }

    /// Verifies those of `batches` that have not arrived on another path before.
    pub(super) fn verify_new_batches(&self, batches: &[Arc<Batch>]) -> Vec<Result<VerifiedBatch, MessageError>> {
        let backend = &self.chain.backend;
        let find_verified = |batch| {
            let hash = backend.hash_batch(batch);
            let find_pending = || self.pending_blocks.values().find_map(|pending| pending.find_batch(&hash));
            let restore_final = || self.pool.is_final(&hash).then(|| backend.restore_batch(batch));
            self.pool.find_batch(&hash).or_else(find_pending).cloned().or_else(restore_final)
        };
        let known: Vec<_> = batches.iter().map(find_verified).collect();
        let new = batches.iter().zip(&known).filter(|(_, known)| known.is_none()).map(|(batch, _)| batch.clone());
        let mut results = backend.verify_batches(self.chain.network_id(), &Vec::from_iter(new)).into_iter();
        let results = known.into_iter().filter_map(|known| known.map(Ok).or_else(|| results.next()));
        results.map(|result| Ok(result.map_err(BatchError::Format)?)).collect()
    }

    /// Pools and gossips one of the node's own batches, and repeats it while it applies and no block includes it.
    ///
    /// A batch that does not apply yet is kept for `2 * confirmation_depth` ticks. One that is applied already or
    /// outdated is an error, and so is a full pool ([`BatchError::BlockFull`]).
    pub fn submit_batch(&mut self, now_ms: u64, batch: VerifiedBatch) -> Result<(), BatchError> {
        self.handle_input(now_ms, |engine| engine.admit_local_batch(&batch))
    }

    pub(super) fn admit_local_batch(&mut self, batch: &VerifiedBatch) -> Result<(), BatchError> {
        if self.pool.get(&batch.hash()).is_none() {
            self.offer_batch(batch);
            // Records of accounts come from outside the node, so they must apply now and stay within their quota.
            let state = self.tip_node().state();
            let is_external = matches!(batch.batch(), Batch::Account(_) | Batch::Deposit(_) | Batch::Withholding(_));
            let result = self.chain.backend.check_batch(state, batch);
            let is_applicable = result.is_ok();
            if let Err(error) = result
                && (is_external || error.classify_rejection() != Rejection::NotYet)
            {
                return Err(error);
            }
            let quota = Quota::find_for_batch(state, batch.batch()).filter(|_| is_external).unwrap_or(Quota::Local);
            if !self.pool.insert_batch(self.now_ms, self.tip.height, batch, quota) {
                return Err(BatchError::BlockFull);
            }
            if is_applicable && !is_delay_report(batch.batch()) {
                self.record_applicable_batch();
            }
        }
        if self.pool.try_mark_sent(self.now_ms, &batch.hash(), u64::MAX) && !self.flood_local_batch(batch) {
            self.send_batch(batch);
            self.actions.push_back(Action::Publish(Message::Batch(batch.to_shared())));
        }
        Ok(())
    }

    pub(super) fn verify_batch(&self, batch: &Arc<Batch>) -> Result<VerifiedBatch, MessageError> {
        Ok(self.chain.backend.verify_batch(self.chain.network_id(), batch).map_err(BatchError::Format)?)
    }

    pub(super) fn receive_batch(&mut self, delivery: Delivery, batch: &Arc<Batch>) -> Result<Verdict, MessageError> {
        let verified = self.verify_batch(batch)?;
        let is_new = self.pool.get(&verified.hash()).is_none();
        let verdict = self.admit_batch(&verified)?;
        if delivery == Delivery::Direct && is_new && verdict == Verdict::Accept {
            self.actions.push_back(Action::Publish(Message::Batch(batch.clone())));
        }
        Ok(verdict)
    }

    pub(super) fn receive_grid_batch(&mut self, peer: PeerId, batch: &Arc<Batch>) -> Result<Verdict, MessageError> {
        // A witness relies on every audit answer in its pool having been gossiped.
        if list_upload_signers(batch).is_empty() {
            return Ok(Verdict::Ignore);
        }
        let verified = self.verify_new_batches(std::slice::from_ref(batch)).swap_remove(0)?;
        let verdict = self.admit_batch(&verified)?;
        if verdict == Verdict::Accept {
            self.relay_batch(peer, &verified);
        }
        Ok(verdict)
    }

    /// A batch that does not apply is forwarded too: it may have overtaken the block or batch that it follows, or apply
    /// to the tip of the next producer.
    pub(super) fn admit_batch(&mut self, batch: &VerifiedBatch) -> Result<Verdict, MessageError> {
        // Under overload, delays outlast gossip's duplicate cache, and a forwarded old batch would circulate forever.
        let is_recent = self.pool.has_arrived_since(batch, self.now_ms.saturating_sub(self.timing.round_trip_ms));
        if self.pool.get(&batch.hash()).is_some() {
            return Ok(if is_recent { Verdict::Accept } else { Verdict::Ignore });
        }
        let is_new = self.pool.find_batch(&batch.hash()).is_none();
        self.offer_batch(batch);
        let state = self.tip_node().state();
        let Some(quota) = Quota::find_for_batch(state, batch.batch()) else { return Ok(Verdict::Ignore) };
        // Deals and seals are relayed whatever the result, and are nearly always in a block before the pool checks them.
        let is_check_deferred = is_new
            && !state.is_idle()
            && matches!(batch.batch(), Batch::Deals(_) | Batch::Seals(_))
            && batch.batch().is_in_version(state.protocol_version())
            && !self.pool.is_final(&batch.hash())
            && self.pool.count_quota_bytes(quota) + batch.encoded_length() <= MAX_UNCHECKED_QUOTA_BYTES;
        let result = if is_check_deferred { Ok(()) } else { self.chain.backend.check_batch(state, batch) };
        let is_applicable = result.is_ok();
        if let Err(error) = result {
            match error.classify_rejection() {
                Rejection::NeverValid => return Err(error.into()),
                // Gossip brings it this late to a node that lags.
                _ if self.pool.is_final(&batch.hash()) => return Ok(Verdict::Ignore),
                // A peer of an earlier version would penalize this node for it.
                _ if matches!(error, BatchError::WrongVersion { .. }) => return Ok(Verdict::Ignore),
                Rejection::Obsolete => {
                    let is_kept = self.pool.retire_batch(self.now_ms, batch, quota);
                    if is_kept && is_new {
                        self.flood_batch(batch);
                    }
                    return Ok(if is_kept && is_recent { Verdict::Accept } else { Verdict::Ignore });
                }
                Rejection::NotYet => {}
            }
        }
        let is_pooled = self.pool.insert_batch(self.now_ms, self.tip.height, batch, quota);
        if is_pooled && is_applicable && !is_delay_report(batch.batch()) {
            self.record_applicable_batch();
        }
        if is_pooled && is_new {
            self.flood_batch(batch);
        }
        Ok(if is_pooled { Verdict::Accept } else { Verdict::Ignore })
    }

    /// Ends the tip's idle delay.
    fn record_applicable_batch(&mut self) {
        if let Some(tip) = self.chain.tree.get_mut(&self.tip).filter(|tip| tip.first_batch_ms.is_none()) {
            tip.first_batch_ms = Some(self.now_ms);
            self.wake_now();
        }
    }

    /// Gives `batch` to the pending blocks that lack it, and returns whether any did.
    pub(super) fn offer_batch(&mut self, batch: &VerifiedBatch) -> bool {
        let (mut was_missing, mut completes_block) = (false, false);
        for pending in self.pending_blocks.values_mut() {
            if pending.offer_batch(batch) {
                was_missing = true;
                completes_block |= pending.is_complete();
            }
        }
        if completes_block {
            self.wake_now();
        }
        was_missing
    }

    /// Returns the batches of the blocks that have left the best chain to the pool, and sets aside those of new blocks.
    pub(super) fn move_pool_to_tip(&mut self) {
        let branch: Vec<_> = self.chain.tree.list_branch(&self.tip).into_iter().map(|(block, _)| block).collect();
        let previous_branch = std::mem::replace(&mut self.best_branch, branch);
        for batch in list_exclusive_batches(&previous_branch, &self.best_branch) {
            self.pool.mark_waiting(self.tip.height, &batch.hash());
        }
        for batch in list_exclusive_batches(&self.best_branch, &previous_branch) {
            self.pool.mark_included(self.now_ms, batch);
        }
        self.pool.remove_retired_before(self.now_ms.saturating_sub(RETIREMENT_TIME_UNITS * self.timing.time_unit_ms));
        let state = self.tip_node().state().clone();
        let min_tick = state.tick().saturating_sub(2 * self.chain.parameters().confirmation_depth);
        let is_recent = |height| state.get_tick_at(height) >= min_tick;
        let mut has_applicable_batch = false;
        // On an idle chain, any batch that has become applicable must end the idle delay.
        let time_unit_ms = if state.is_idle() { 0 } else { self.timing.time_unit_ms };
        let applicable =
            self.pool.remove_inapplicable(self.now_ms, time_unit_ms / 8..=time_unit_ms / 2, is_recent, |batch| {
                self.chain
                    .backend
                    .check_batch(&state, batch)
                    .inspect(|()| has_applicable_batch |= !is_delay_report(batch.batch()))
            });
        if has_applicable_batch {
            self.record_applicable_batch();
        }
        if self.chain.is_synced {
            self.resend_local_batches(applicable);
        }
    }

    fn resend_local_batches(&mut self, batches: Vec<VerifiedBatch>) {
        let interval_ms = self.timing.time_unit_ms + self.timing.round_trip_ms;
        let mut sent_bytes = 0;
        for batch in batches {
            if sent_bytes < MAX_RESEND_BYTES && self.pool.try_mark_sent(self.now_ms, &batch.hash(), interval_ms) {
                sent_bytes += batch.encoded_length();
                let message = Message::Batch(batch.to_shared());
                for peer in self.peers.sample_peers(RESEND_PEER_COUNT, |_, _| true) {
                    self.send_message(peer, message.clone());
                }
                self.actions.push_back(Action::Publish(message));
            }
        }
    }
}

/// Lists the batches of those blocks of `branch` that are not in `other_branch`.
fn list_exclusive_batches<'a>(
    branch: &'a [Arc<ChainBlock>],
    other_branch: &'a [Arc<ChainBlock>],
) -> impl Iterator<Item = &'a VerifiedBatch> {
    let exclusive_blocks = branch.iter().filter(|block| other_branch.iter().all(|other| other.hash != block.hash));
    exclusive_blocks.flat_map(|block| &block.batches)
}
