//! Connects the synchronizer to the block tree, and imports what it downloads.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::ids::Height;

use super::Engine;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::finality::{Conflict, Delivery, FinalityMessage};
use crate::message::{Message, MessageError, Request, Response, Status, Verdict};
use crate::storage::FinalBlock;
use crate::sync::{Downloaded, SyncContext, Synchronizer};

impl<B: Backend> Engine<B> {
    pub(super) fn call_synchronizer<T>(&mut self, call: impl FnOnce(&mut Synchronizer, &mut SyncContext) -> T) -> T {
        let mut context = SyncContext {
            now_ms: self.now_ms,
            unix_ms: self.chain.clock.get_unix_ms(),
            config: &self.chain.config,
            backend: &self.chain.backend,
            time_unit_ms: self.timing.time_unit_ms,
            status_interval_ms: self.timing.status_interval_ms,
            download_timeout_ms: self.timing.download_timeout_ms,
            status: self.build_status(),
            state: self.chain.tree.root().state(),
            marked_height: self.mark.finalized_height,
            resume_position: self.find_resume_position(),
            peers: &mut self.peers,
            actions: &mut self.actions,
            wake_ms: &mut self.wake_ms,
        };
        let result = call(&mut self.sync, &mut context);
        self.chain.is_synced = self.sync.can_vote();
        self.chain.is_online = self.sync.is_online();
        self.chain.settled_height = self.sync.settling.settled_height;
        result
    }

    fn build_status(&self) -> Status {
        Status { finalized: self.finalized.block, tip: self.tip, tip_witness_rank: self.tip_node().witness_rank() }
    }

    fn find_resume_position(&self) -> Option<(Height, u16)> {
        let block = self.sync.last_downloaded.filter(|block| block.height > self.finalized_height())?;
        if self.chain.tree.get(&block).is_some() {
            return (block.height < self.chain.tree.cap_height()).then_some((block.height + 1, 0));
        }
        let pending = self.pending_blocks.get(&block)?;
        self.chain.tree.get(&pending.parent())?;
        Some((block.height, pending.list_missing_indices().next()?))
    }

    pub(super) fn advance_sync(&mut self) {
        if let Some(snapshot) =
            self.call_synchronizer(Synchronizer::take_snapshot).filter(|it| it.state.height() > self.finalized_height())
        {
            tracing::info!(height = snapshot.state.height(), "installed a peer's state snapshot");
            self.install_snapshot(snapshot);
        }
        self.call_synchronizer(Synchronizer::advance_sync);
        let is_needed = self.is_abstaining() && self.chain.is_synced;
        if let Some(tip_height) =
            self.call_synchronizer(|sync, context| sync.tip_survey.poll_quorum_tip(context, is_needed))
        {
            self.finality.record_quorum_tip(tip_height);
        }
    }

    pub(super) fn send_status(&mut self, peer: PeerId, expects_reply: bool) {
        self.send_message(peer, Message::Status { status: self.build_status(), expects_reply });
    }

    pub(super) fn receive_status(&mut self, peer: PeerId, status: Status, expects_reply: bool) {
        if expects_reply {
            self.send_status(peer, false);
        }
        self.diagnosis.last_status_ms = self.now_ms;
        let mut final_blocks = self.recent_final_blocks.iter().map(|(block, _)| block.to_ref());
        let is_conflicting = final_blocks
            .any(|block| block.height == status.finalized.height && block != status.finalized)
            || (status.finalized.height <= self.finalized_height()
                && self.finality.has_other_certified_block(status.finalized));
        self.call_synchronizer(|sync, context| sync.receive_status(context, peer, status, is_conflicting));

        let is_tip_new = match self.chain.tree.get(&status.tip) {
            Some(known) => status.tip_witness_rank < known.witness_rank(),
            None => self.pending_blocks.get(&status.tip).is_none_or(|pending| pending.witness.is_none()),
        };
        let is_near = status.finalized.height <= self.chain.tree.cap_height();
        if is_tip_new && is_near && status.tip.height >= self.tip.height.max(self.finalized_height() + 1) {
            self.request_blocks(peer, status.tip.hash);
        }
        self.request_uncertified_base(peer);
    }

    pub(super) fn receive_response(
        &mut self,
        peer: PeerId,
        request: Request,
        response: &Response,
    ) -> Result<(), MessageError> {
        match self.call_synchronizer(|sync, context| sync.receive_response(context, peer, request, response))? {
            None => Ok(()),
            // The finality component publishes the certificate, and halts if it conflicts with another.
            Some(Downloaded::Certificate(certificate)) => {
                let message = FinalityMessage::Certificate(Arc::new(certificate.clone()));
                self.receive_finality_message(peer, Delivery::Direct, &message).map(drop)
            }
            Some(Downloaded::Blocks(blocks)) => {
                if let Some(conflict) = self.find_conflict(blocks) {
                    // It is verified like a peer's. A rejection is not `peer`'s fault, because this node's certificate
                    // may predate a restart.
                    let message = FinalityMessage::Conflict(Arc::new(conflict));
                    if self.receive_finality_message(peer, Delivery::Direct, &message) == Ok(Verdict::Accept) {
                        return Ok(());
                    }
                }
                let start_height = self.finalized_height();
                let result = self.import_final_blocks(peer, blocks);
                let has_progress = result == Ok(true);
                let awaits_finality = result.is_ok()
                    && (self.chain.is_synced || self.finality.get_certified().height > start_height)
                    && self.finalized_height() == start_height;
                self.call_synchronizer(|sync, context| {
                    sync.finish_block_import(context, peer, has_progress, awaits_finality)
                });
                result.map(drop)
            }
        }
    }

    /// Pairs the last final block's certificate with the next one in `blocks`, if their headers show a fork.
    /// The certificates are not verified.
    fn find_conflict(&self, blocks: &[FinalBlock]) -> Option<Conflict> {
        let lower = &self.finality_proof.as_ref()?.certificate;
        let child_index = blocks
            .iter()
            .map(|block| block.stored.block.header())
            .position(|header| header.height == lower.target.height + 1 && header.parent_hash != lower.target.hash)?;
        let fork = &blocks[child_index..];
        let (index, higher) =
            fork.iter().enumerate().find_map(|(index, block)| Some((index, block.certificate.clone()?)))?;
        let headers = fork[..=index].iter().rev().map(|block| Arc::new(block.stored.block.header().clone())).collect();
        Some(Conflict { higher, lower: Arc::new(lower.clone()), headers }).filter(Conflict::is_fork_proven)
    }

    /// Validates `blocks` like any others, and returns whether they were of use. Their certificates are at most
    /// `confirmation_depth` from each other or from the base of a restart, so the cap holds.
    fn import_final_blocks(&mut self, peer: PeerId, blocks: &[FinalBlock]) -> Result<bool, MessageError> {
        let mut has_progress = false;
        for FinalBlock { stored, certificate } in blocks {
            let key = BlockRef::from(stored.block.header());
            if key.height <= self.finalized_height() {
                has_progress = true;
                continue;
            }
            self.record_requested_hash(key.hash);
            self.receive_block(peer, Delivery::Direct, &stored.block, &stored.witness)?;
            // Without a proof, a peer's claim must not exempt its blocks from their admission time.
            let is_proven = key.height <= self.sync.proven_height();
            self.pending_blocks.entry(key).and_modify(|pending| pending.is_downloaded |= is_proven);
            has_progress |= self.collect_batches(&key, &stored.batches)?;
            self.import_pending_blocks();
            if let Some(pending) = self.pending_blocks.get_mut(&key) {
                (pending.last_pull_ms, pending.pull_count) = (Some(self.now_ms), 0);
            }
            self.sync.last_downloaded = Some(key);
            if self.chain.tree.get(&key).is_none() {
                // If the block is deferred, the next certificate makes finality require it.
                let mut certificates = blocks.iter().filter_map(|block| block.certificate.as_ref());
                if let Some(next) = certificates.find(|certificate| certificate.target.height >= key.height) {
                    self.import_certificate(peer, next.target, next)?;
                }
                break;
            }
            has_progress = true;
            if let Some(certificate) = certificate {
                self.import_certificate(peer, key, certificate)?;
            }
            self.adopt_uncertified_base();
        }
        Ok(has_progress)
    }

    fn import_certificate(
        &mut self,
        peer: PeerId,
        block: BlockRef,
        certificate: &Arc<Certificate>,
    ) -> Result<(), MessageError> {
        if certificate.target != block {
            return Err(MessageError::Finality);
        }
        // The network has moved past this certificate, so it is treated as relayed.
        let is_history = certificate.is_lock_quorum() || block.height <= self.sync.settling.get_latest_height();
        let delivery = if is_history { Delivery::Gossip } else { Delivery::Direct };
        self.receive_finality_message(peer, delivery, &FinalityMessage::Certificate(certificate.clone()))?;
        self.drain_finality_actions();
        Ok(())
    }
}
