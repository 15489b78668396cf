//! Downloads final blocks, or a snapshot, from one peer at a time.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::ids::Height;

use super::snapshot::SnapshotDownload;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::engine::Engine;
use crate::finality::{Delivery, FinalityMessage};
use crate::message::{Message, MessageError, Request, Response};
use crate::storage::FinalBlock;

/// The timeout doubles this many times at most.
pub(super) const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 2;
/// The first total timeout of a snapshot, as a multiple of `Timing::download_timeout_ms`.
const SNAPSHOT_TIMEOUT_FACTOR: u64 = 4;

#[derive(Debug)]
pub(super) struct Download {
    peer: PeerId,
    /// The final height that the peer claimed when it was chosen.
    claimed_height: Height,
    /// When the request was sent or the peer last delivered something.
    active_ms: u64,
    stage: Stage,
}

#[derive(Debug)]
pub(super) enum Stage {
    Requested(Request),
    Snapshot(Box<SnapshotDownload>),
}

/// What a response leaves of a download.
pub(super) enum Progress {
    Continuing(Stage),
    Finished,
    /// The peer has nothing useful, and is asked again only after a backoff.
    Failed,
}

impl<B: Backend> Engine<B> {
    pub(super) fn advance_download(&mut self) {
        if let Some(&Download { peer, claimed_height, active_ms, .. }) = self.sync.download.as_ref() {
            let timeout_ms = self.timing.download_timeout_ms << self.sync.timeout_count.min(MAX_TIMEOUT_DOUBLING_COUNT);
            let is_ahead =
                self.peers.by_id.get(&peer).is_some_and(|peer| peer.claimed_height() > self.finalized_height());
            if is_ahead {
                if self.poll_elapsed(active_ms, timeout_ms) {
                    self.sync.timeout_count += 1;
                } else if self.poll_snapshot_deadline() {
                    self.sync.expired_snapshot_count += 1;
                } else {
                    return;
                }
            }
            // A peer must not avoid the failure by lowering its claim just before a timeout.
            if is_ahead || claimed_height > self.finalized_height() {
                self.record_failure(peer);
            }
            self.sync.download = None;
        }
        if self.sync.last_idle_download_ms.is_none_or(|idle_ms| self.poll_elapsed(idle_ms, self.timing.time_unit_ms))
            && let Some((peer, request)) = self.plan_download()
        {
            let (claimed_height, stage) = (self.peers.by_id[&peer].claimed_height(), Stage::Requested(request));
            self.sync.download = Some(Download { peer, claimed_height, active_ms: self.now_ms, stage });
            self.send_message(peer, Message::Request(request));
        }
    }

    /// Returns whether the download of a snapshot has exceeded its total timeout.
    ///
    /// The timeout ignores the snapshot's length, which is unauthenticated. It grows with each expiry, so that a slow
    /// link succeeds, but only linearly, because faulty peers can cause expiries.
    fn poll_snapshot_deadline(&mut self) -> bool {
        let Some(Download { stage: Stage::Snapshot(snapshot), .. }) = &self.sync.download else { return false };
        let first_timeout_ms = SNAPSHOT_TIMEOUT_FACTOR * self.timing.download_timeout_ms;
        self.poll_elapsed(snapshot.start_ms, (self.sync.expired_snapshot_count + 1) * first_timeout_ms)
    }

    /// Returns the height and the batch index at which the download of blocks continues.
    pub(super) fn find_download_position(&self) -> (Height, u16) {
        let finalized_height = self.finalized_height();
        let position = self.sync.last_downloaded.filter(|block| block.height > finalized_height).and_then(|block| {
            if self.chain.tree.get(&block).is_some() {
                return (block.height < self.chain.tree.cap_height()).then_some((block.height + 1, 0));
            }
            let pending = self.pending_blocks.get(&block)?;
            self.chain.tree.get(&pending.parent())?;
            Some((block.height, pending.list_missing_indices().next()?))
        });
        let is_claimed =
            |&(height, _): &(Height, u16)| self.peers.by_id.values().any(|peer| peer.claimed_height() >= height);
        position.filter(is_claimed).unwrap_or((finalized_height + 1, 0))
    }

    fn record_failure(&mut self, peer: PeerId) {
        self.sync.last_downloaded = None;
        self.end_time_slice(peer);
        if let Some(peer) = self.peers.by_id.get_mut(&peer) {
            peer.failure_ms = Some(self.now_ms);
        }
    }

    pub(super) fn receive_download(
        &mut self,
        peer: PeerId,
        request: Request,
        response: &Response,
    ) -> Result<(), MessageError> {
        let is_awaited = |download: &mut Download| match &download.stage {
            _ if download.peer != peer => false,
            Stage::Requested(awaited) => *awaited == request,
            Stage::Snapshot(snapshot) => snapshot.is_awaited(&request),
        };
        let Some(Download { claimed_height, active_ms, stage, .. }) = self.sync.download.take_if(is_awaited) else {
            return Ok(());
        };
        self.wake_now();
        self.charge_time_slice(peer, self.now_ms.saturating_sub(active_ms));
        let entry = self.peers.by_id.entry(peer).or_default();
        let result = match (request, response, stage) {
            (Request::FinalBlocks { height, .. }, Response::Unavailable, _) => {
                entry.pruned_height = Some(height);
                return Ok(());
            }
            (Request::FinalBlocks { height, .. }, Response::FinalBlocks(blocks), _)
                if (height..).zip(blocks).all(|(height, block)| block.stored.block.header().height == height) =>
            {
                self.import_final_blocks(peer, blocks)
            }
            (Request::SnapshotInfo, Response::SnapshotInfo(info), _) => self.start_snapshot_download(peer, info),
            (Request::SnapshotBytes { offset, .. }, Response::SnapshotBytes(bytes), Stage::Snapshot(snapshot)) => {
                self.continue_snapshot_download(peer, snapshot, offset, bytes)
            }
            (_, Response::Unavailable, _) => Ok(Progress::Failed),
            _ => Err(MessageError::WrongResponse { request }),
        };
        match result {
            Ok(Progress::Continuing(stage)) => {
                self.sync.download = Some(Download { peer, claimed_height, active_ms: self.now_ms, stage })
            }
            Ok(Progress::Finished) => {
                self.sync.timeout_count = 0;
                self.send_status(peer, true);
            }
            Ok(Progress::Failed) | Err(_) => {
                self.peers.by_id.entry(peer).or_default().lacks_snapshot =
                    !matches!(request, Request::FinalBlocks { .. });
                self.record_failure(peer);
                return result.map(drop);
            }
        }
        Ok(())
    }

    /// Validates `blocks` like any others. Their certificates are at most `confirmation_depth` apart, so the cap holds.
    fn import_final_blocks(&mut self, peer: PeerId, blocks: &[FinalBlock]) -> Result<Progress, MessageError> {
        let start_height = self.finalized_height();
        let mut has_progress = false;
        for FinalBlock { stored, certificate } in blocks {
            let key = BlockRef::from(stored.block.header());
            if key.height <= self.finalized_height() {
                has_progress = true;
                continue;
            }
            self.record_requested_hash(key.hash);
            self.receive_block(peer, &stored.block, &stored.witness)?;
            has_progress |= self.collect_batches(&key, &stored.batches)?;
            self.import_pending_blocks();
            if let Some(pending) = self.pending_blocks.get_mut(&key) {
                (pending.last_pull_ms, pending.pull_count) = (Some(self.now_ms), 0);
            }
            self.sync.last_downloaded = Some(key);
            if self.chain.tree.get(&key).is_none() {
                break;
            }
            has_progress = true;
            if let Some(certificate) = certificate {
                self.import_certificate(peer, key, certificate)?;
            }
        }
        let awaits_certificate = self.chain.is_synced && self.finalized_height() == start_height;
        self.sync.last_idle_download_ms = awaits_certificate.then_some(self.now_ms);
        Ok(if has_progress { Progress::Finished } else { Progress::Failed })
    }

    /// A synced node relays a certificate and waits before it counts. For a node that is behind, that time has passed.
    fn import_certificate(
        &mut self,
        peer: PeerId,
        block: BlockRef,
        certificate: &Arc<Certificate>,
    ) -> Result<(), MessageError> {
        if certificate.target != block {
            return Err(MessageError::Finality);
        }
        if self.chain.is_synced || block.height <= self.finality.get_status().certified.height {
            self.receive_finality_message(peer, Delivery::Direct, &FinalityMessage::Certificate(certificate.clone()))?;
        } else if let Some(node) = self.chain.tree.get(&block) {
            if !self.chain.backend.verify_certificate(self.chain.network_id(), certificate, node.state().voters()) {
                return Err(MessageError::Finality);
            }
            self.finalize_block(certificate);
        }
        self.drain_finality_actions();
        Ok(())
    }
}
