//! Compares the node's chain with its peers' and decides whether it is synced.
//!
//! A peer's claim only makes the node ask. Nothing but a verified certificate ends the synced state, and an unproven
//! claim delays its start by a bounded time.

mod context;
mod download;
mod proofs;
mod settling;
mod snapshot;
mod sources;
mod tip_survey;
mod voter_sample;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::version::is_live;

pub(crate) use self::context::SyncContext;
use self::download::Download;
use self::settling::Settling;
use self::sources::Stall;
use self::tip_survey::TipSurvey;
use crate::action::PeerId;
use crate::message::{MessageError, Request, Response, Status};
use crate::storage::{FinalBlock, Snapshot};
use crate::view::UnsyncedReason;

/// The number of peers with which a synced node exchanges its status in each interval.
const STATUS_PEER_COUNT: usize = 2;
const UNSYNCED_STATUS_PEER_COUNT: usize = 16;
/// A node that hears no voter is synced only by a final block of at most this age.
const MAX_FINAL_AGE_TIME_UNITS: u64 = 12;

/// The part of a response that the engine must validate and import.
pub(crate) enum Downloaded<'a> {
    /// The engine reports the result with [`Synchronizer::finish_block_import`].
    Blocks(&'a [FinalBlock]),
    Certificate(&'a Certificate),
}

/// One node's catching up. It reads the node's chain through a [`SyncContext`], and never changes it.
#[derive(Debug, Default)]
pub(crate) struct Synchronizer {
    pub is_synced: bool,
    /// The node has all that a quorum reports as final, and lacks only blocks that its signing mark requires.
    is_level_with_quorum: bool,
    pub settling: Settling,
    pub tip_survey: TipSurvey,
    /// The highest block that a verified certificate or the configured checkpoint shows to be final.
    pub proven: Option<TrustedVoters>,
    /// When an unsynced node first heard from a peer, or last learned that it is far behind.
    listening_since_ms: Option<u64>,
    last_status_ms: Option<u64>,
    /// Empty while the node is synced.
    sampled_voters: Vec<PeerId>,
    download: Option<Download>,
    /// The last block of the last response. A response may end before the next certificate, or within a block.
    pub last_downloaded: Option<BlockRef>,
    /// The final height and the time at which the last download ended without finalizing a block.
    last_idle_download: Option<(Height, u64)>,
    /// With the time from which its block is final.
    verified_snapshot: Option<(Snapshot, u64)>,
    /// The number of downloads in a row that timed out.
    timeout_count: u32,
    stall: Stall,
    /// The number of snapshot downloads that exceeded their total timeout since the last valid snapshot.
    expired_snapshot_count: u64,
    /// The number of snapshots that were declined for their length since the last valid one.
    declined_snapshot_count: usize,
}

impl Synchronizer {
    pub fn new(checkpoint: Option<TrustedVoters>) -> Self {
        Self { proven: checkpoint, ..Self::default() }
    }

    /// Returns whether the node may vote. A block that was final only on its lost disk needs its votes to become final
    /// again, so it does not wait for that block.
    pub fn can_vote(&self) -> bool {
        self.is_synced || self.is_level_with_quorum
    }

    /// Returns whether the node is synced or has the status of a connected peer.
    pub fn is_online(&self) -> bool {
        self.is_synced || self.listening_since_ms.is_some()
    }

    /// Takes a downloaded snapshot once a lock quorum or the conflict wait has made its block final.
    pub fn take_snapshot(&mut self, context: &mut SyncContext) -> Option<Snapshot> {
        self.verified_snapshot.take_if(|(_, final_ms)| context.poll_elapsed(*final_ms, 0)).map(|(snapshot, _)| snapshot)
    }

    /// Returns whether another block than `block` is proven at its height.
    pub fn is_excluded_by_proof(&self, block: &BlockRef) -> bool {
        self.proven.as_ref().is_some_and(|proven| proven.block.height == block.height && proven.block != *block)
    }

    /// `marked_height` is the final height in the signing mark.
    pub fn get_unsynced_reason(&self, finalized_height: Height, marked_height: Height) -> Option<UnsyncedReason> {
        let target_height = self.proven_height().max(marked_height);
        match self.is_synced {
            true => None,
            false if target_height > finalized_height => Some(UnsyncedReason::CatchingUp { target_height }),
            false => Some(UnsyncedReason::WaitingForPeers),
        }
    }

    pub fn proven_height(&self) -> Height {
        self.proven.as_ref().map_or(0, |proven| proven.block.height)
    }

    /// `is_conflicting` says that the node has another final block at the height that `status` claims as final.
    pub fn receive_status(&mut self, context: &mut SyncContext, peer: PeerId, status: Status, is_conflicting: bool) {
        let (finalized_height, confirmation_depth) = (context.finalized_height(), context.confirmation_depth());
        self.tip_survey.record_tip(context, peer, status.tip.height);
        // A status may arrive after the disconnect. One that precedes the connect is requested again then.
        let Some(entry) = context.peers.by_id.get_mut(&peer) else { return };
        if entry.claimed_height() <= finalized_height {
            entry.ahead_since_ms = context.now_ms;
        }
        if entry.pruned_height.is_some_and(|height| height + confirmation_depth > status.finalized.height) {
            // No peer prunes a block that recent, so it had not written it yet.
            entry.pruned_height = None;
        }
        entry.status = Some(status);
        self.request_proof_of_claim(context, peer, status.finalized, is_conflicting);
        if !self.is_synced || status.finalized.height > finalized_height {
            context.wake_now();
        }
    }

    pub fn receive_response<'a>(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        request: Request,
        response: &'a Response,
    ) -> Result<Option<Downloaded<'a>>, MessageError> {
        match request {
            Request::FinalityProof { set_id } => self.receive_proof(context, peer, set_id, response),
            _ => self.receive_download(context, peer, request, response),
        }
    }

    /// Does all work that is due.
    pub fn advance_sync(&mut self, context: &mut SyncContext) {
        if self.last_status_ms.is_none_or(|status_ms| context.poll_elapsed(status_ms, context.status_interval_ms)) {
            self.last_status_ms = Some(context.now_ms);
            let peer_count = if self.is_synced { STATUS_PEER_COUNT } else { UNSYNCED_STATUS_PEER_COUNT };
            for peer in context.peers.sample_peers(peer_count, |_, _| true) {
                context.send_status(peer, true);
            }
            if !self.is_synced {
                self.connect_sampled_voters(context);
            }
        }
        self.settling.end_due_waits(context);
        self.advance_download(context);
        if !self.is_synced && self.poll_caught_up(context) {
            tracing::info!(finalized_height = context.finalized_height(), "the node is synced");
            (self.is_synced, self.is_level_with_quorum) = (true, false);
            self.sampled_voters.clear();
            context.wake_now();
        }
    }

    /// The node has caught up when it has all that is proven final, and either a quorum or a sample of the voters
    /// reports nothing more, or it has listened long enough to at least one peer.
    fn poll_caught_up(&mut self, context: &mut SyncContext) -> bool {
        let claimed_height = context.peers.find_max_claimed_height();
        if claimed_height.is_none() {
            self.listening_since_ms = None;
        } else if self.listening_since_ms.is_none() {
            self.listening_since_ms = Some(context.now_ms);
            context.wake_now();
            // The host may not have known the voters' addresses at the start.
            self.connect_sampled_voters(context);
        }
        // Online nodes differ by a block too, and a node that waited for the last one might never arrive.
        let is_peer_ahead = claimed_height.is_some_and(|height| height > context.finalized_height() + 1);
        // The root of an old protocol version is never the end of a running chain.
        let has_proven_blocks =
            context.finalized_height() >= self.proven_height() && is_live(context.state.protocol_version());
        self.is_level_with_quorum = has_proven_blocks && !is_peer_ahead && context.peers.has_heard_quorum();
        if !has_proven_blocks || context.finalized_height() < context.marked_height {
            return false;
        }
        if !is_peer_ahead && (context.peers.has_heard_quorum() || self.has_heard_sampled_voters(context)) {
            return true;
        }
        // Nodes without weight have no signing mark, so all of them may be stale together. Voters may be unable to prove
        // their chain, as after a restart that this node does not know.
        let is_unconfirmed =
            !context.peers.has_heard_voter() || context.peers.are_all_voters_above(context.cap_height());
        let final_age_ms = context.unix_ms.saturating_sub(context.state.timestamp_ms());
        if is_unconfirmed && final_age_ms > MAX_FINAL_AGE_TIME_UNITS * context.time_unit_ms {
            return false;
        }
        let wait_ms = if is_peer_ahead { 2 * context.download_timeout_ms } else { context.download_timeout_ms };
        self.listening_since_ms.is_some_and(|since_ms| context.poll_elapsed(since_ms, wait_ms))
    }
}
