//! Downloads final blocks, or a snapshot, from one peer at a time.

use zinvault_ledger::ids::Height;

use super::proofs::is_dropped_by_restart;
use super::snapshot::SnapshotDownload;
use super::{Downloaded, SyncContext, Synchronizer};
use crate::action::PeerId;
use crate::message::{Message, MessageError, Request, Response};

/// The timeout doubles this many times at most.
pub(super) const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 2;
/// The first total timeout of a snapshot, as a multiple of `download_timeout_ms`.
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

impl Synchronizer {
    pub(super) fn advance_download(&mut self, context: &mut SyncContext) {
        if let Some(&Download { peer, claimed_height, active_ms, .. }) = self.download.as_ref() {
            let timeout_ms = context.download_timeout_ms << self.timeout_count.min(MAX_TIMEOUT_DOUBLING_COUNT);
            let is_ahead =
                context.peers.by_id.get(&peer).is_some_and(|peer| peer.claimed_height() > context.finalized_height());
            if is_ahead {
                if context.poll_elapsed(active_ms, timeout_ms) {
                    self.timeout_count += 1;
                } else if self.poll_snapshot_deadline(context) {
                    self.expired_snapshot_count += 1;
                } else {
                    return;
                }
            }
            // A peer must not avoid the failure by lowering its claim just before a timeout.
            if is_ahead || claimed_height > context.finalized_height() {
                self.record_failure(context, peer);
            }
            self.download = None;
        }
        let idle_download = self.last_idle_download.filter(|&(height, _)| height == context.finalized_height());
        if idle_download.is_none_or(|(_, idle_ms)| context.poll_elapsed(idle_ms, context.time_unit_ms))
            && self.verified_snapshot.is_none()
            && let Some((peer, request)) = self.plan_download(context)
        {
            let (claimed_height, stage) = (context.peers.by_id[&peer].claimed_height(), Stage::Requested(request));
            self.download = Some(Download { peer, claimed_height, active_ms: context.now_ms, stage });
            context.send_message(peer, Message::Request(request));
        }
    }

    /// Returns whether the download of a snapshot has exceeded its total timeout.
    ///
    /// The timeout is the same for all lengths up to 1 GiB, and proportional above. It grows with each expiry, so that a
    /// slow link succeeds, but only linearly, because faulty peers can cause expiries.
    fn poll_snapshot_deadline(&mut self, context: &mut SyncContext) -> bool {
        let Some(Download { stage: Stage::Snapshot(snapshot), .. }) = &self.download else { return false };
        let first_timeout_ms = SNAPSHOT_TIMEOUT_FACTOR * context.download_timeout_ms;
        let first_timeout_ms = first_timeout_ms.saturating_mul(snapshot.compute_timeout_factor());
        context.poll_elapsed(snapshot.start_ms, (self.expired_snapshot_count + 1) * first_timeout_ms)
    }

    /// Returns the height and the batch index at which the download of blocks continues.
    pub(super) fn find_download_position(&self, context: &SyncContext) -> (Height, u16) {
        let is_claimed =
            |&(height, _): &(Height, u16)| context.peers.by_id.values().any(|peer| peer.claimed_height() >= height);
        context.resume_position.filter(is_claimed).unwrap_or((context.finalized_height() + 1, 0))
    }

    fn record_failure(&mut self, context: &mut SyncContext, peer: PeerId) {
        self.last_downloaded = None;
        self.end_time_slice(context, peer);
        if let Some(peer) = context.peers.by_id.get_mut(&peer) {
            peer.failure_ms = Some(context.now_ms);
        }
    }

    pub(super) fn receive_download<'a>(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        request: Request,
        response: &'a Response,
    ) -> Result<Option<Downloaded<'a>>, MessageError> {
        let is_awaited = |download: &mut Download| match &download.stage {
            _ if download.peer != peer => false,
            Stage::Requested(awaited) => *awaited == request,
            Stage::Snapshot(snapshot) => snapshot.is_awaited(&request),
        };
        let Some(Download { claimed_height, active_ms, stage, .. }) = self.download.take_if(is_awaited) else {
            return Ok(None);
        };
        context.wake_now();
        self.charge_time_slice(context, peer, context.now_ms.saturating_sub(active_ms));
        let entry = context.peers.by_id.entry(peer).or_default();
        let result = match (request, response, stage) {
            (Request::FinalBlocks { height, .. }, Response::Unavailable, _) => {
                entry.pruned_height = Some(height);
                return Ok(None);
            }
            (Request::FinalBlocks { height, .. }, Response::FinalBlocks(blocks), _)
                if (height..).zip(blocks).all(|(height, block)| block.stored.block.header().height == height) =>
            {
                return Ok(Some(Downloaded::Blocks(blocks)));
            }
            (Request::SnapshotInfo, Response::SnapshotInfo(info), _) => {
                self.start_snapshot_download(context, peer, info)
            }
            (Request::SnapshotBytes { offset, .. }, Response::SnapshotBytes(bytes), Stage::Snapshot(snapshot)) => {
                self.continue_snapshot_download(context, peer, snapshot, offset, bytes)
            }
            (_, Response::Unavailable, _) => Ok(Progress::Failed),
            _ => Err(MessageError::WrongResponse { request }),
        };
        match result {
            Ok(Progress::Continuing(stage)) => {
                self.download = Some(Download { peer, claimed_height, active_ms: context.now_ms, stage })
            }
            Ok(Progress::Finished) => self.finish_download(context, peer),
            Ok(Progress::Failed) | Err(_) => {
                context.peers.by_id.entry(peer).or_default().lacks_snapshot =
                    !matches!(request, Request::FinalBlocks { .. });
                self.record_failure(context, peer);
                return result.map(|_| None);
            }
        }
        Ok(match response {
            Response::SnapshotInfo(info) if !is_dropped_by_restart(context, &info.anchor.proof) => {
                Some(Downloaded::Certificate(&info.anchor.proof.certificate))
            }
            _ => None,
        })
    }

    /// Ends the download of blocks from `peer`. With `awaits_finality`, the next one could only bring them again.
    pub fn finish_block_import(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        has_progress: bool,
        awaits_finality: bool,
    ) {
        self.last_idle_download = awaits_finality.then_some((context.finalized_height(), context.now_ms));
        if has_progress {
            self.finish_download(context, peer);
        } else {
            context.peers.by_id.entry(peer).or_default().lacks_snapshot = false;
            self.record_failure(context, peer);
        }
    }

    fn finish_download(&mut self, context: &mut SyncContext, peer: PeerId) {
        self.timeout_count = 0;
        context.send_status(peer, true);
    }
}
