//! Compares the node's chain with its peers' and decides whether it is synced.
//!
//! A peer's claim only makes the node ask. Nothing but a verified certificate ends the synced state, and an unproven
//! claim delays its start by a bounded time.

mod download;
mod proofs;
mod snapshot;
mod sources;
mod voter_sample;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::TrustedVoters;

use self::download::Download;
use self::sources::Stall;
use super::Engine;
use crate::action::PeerId;
use crate::backend::Backend;
use crate::message::{Message, MessageError, Request, Response, Status};
use crate::view::UnsyncedReason;

/// The number of peers with which a synced node exchanges its status in each interval.
const STATUS_PEER_COUNT: usize = 2;
const UNSYNCED_STATUS_PEER_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(super) struct SyncState {
    /// The highest block that a verified certificate or the configured checkpoint shows to be final.
    proven: Option<TrustedVoters>,
    /// When an unsynced node first heard from a peer, or last learned that it is far behind.
    listening_since_ms: Option<u64>,
    last_status_ms: Option<u64>,
    /// Empty while the node is synced.
    sampled_voters: Vec<PeerId>,
    download: Option<Download>,
    /// The last block of the last response. A response may end before the next certificate, or within a block.
    last_downloaded: Option<BlockRef>,
    /// When the last download ended without finalizing a block.
    last_idle_download_ms: Option<u64>,
    /// The number of downloads in a row that timed out.
    timeout_count: u32,
    stall: Stall,
    /// The number of snapshot downloads that exceeded their total timeout since the last valid snapshot.
    expired_snapshot_count: u64,
}

impl SyncState {
    pub fn new(checkpoint: Option<TrustedVoters>) -> Self {
        Self { proven: checkpoint, ..Self::default() }
    }

    fn proven_height(&self) -> Height {
        self.proven.as_ref().map_or(0, |proven| proven.block.height)
    }
}

impl<B: Backend> Engine<B> {
    pub(super) fn send_status(&mut self, peer: PeerId, expects_reply: bool) {
        let status =
            Status { finalized: self.finalized.block, tip: self.tip, tip_witness_rank: self.tip_node().witness_rank() };
        self.send_message(peer, Message::Status { status, expects_reply });
    }

    pub(super) fn receive_status(&mut self, peer: PeerId, status: Status, expects_reply: bool) {
        if expects_reply {
            self.send_status(peer, false);
        }
        let finalized_height = self.finalized_height();
        // A status may arrive after the disconnect. One that precedes the connect is requested again then.
        let Some(entry) = self.peers.by_id.get_mut(&peer) else { return };
        if entry.claimed_height() <= finalized_height {
            entry.ahead_since_ms = self.now_ms;
        }
        if entry
            .pruned_height
            .is_some_and(|height| height + self.chain.parameters().confirmation_depth > status.finalized.height)
        {
            // No peer prunes a block that recent, so it had not written it yet.
            entry.pruned_height = None;
        }
        entry.status = Some(status);
        self.request_proof_of_claim(peer, status.finalized);

        let is_tip_new = match self.chain.tree.get(&status.tip) {
            Some(known) => status.tip_witness_rank < known.witness_rank(),
            None => self.pending_blocks.get(&status.tip).is_none_or(|pending| pending.witness.is_none()),
        };
        let is_near = status.finalized.height <= self.chain.tree.cap_height();
        if is_tip_new && is_near && status.tip.height >= self.tip.height.max(finalized_height + 1) {
            self.request_blocks(peer, status.tip.hash);
        }
        if !self.chain.is_synced || status.finalized.height > finalized_height {
            self.wake_now();
        }
    }

    pub(super) fn receive_response(
        &mut self,
        peer: PeerId,
        request: Request,
        response: &Response,
    ) -> Result<(), MessageError> {
        match request {
            Request::FinalityProof { set_id } => self.receive_proof(peer, set_id, response),
            _ => self.receive_download(peer, request, response),
        }
    }

    pub(super) fn advance_sync(&mut self) {
        if self.sync.last_status_ms.is_none_or(|status_ms| self.poll_elapsed(status_ms, self.timing.status_interval_ms))
        {
            self.sync.last_status_ms = Some(self.now_ms);
            let peer_count = if self.chain.is_synced { STATUS_PEER_COUNT } else { UNSYNCED_STATUS_PEER_COUNT };
            for peer in self.peers.sample_peers(peer_count, |_, _| true) {
                self.send_status(peer, true);
            }
            if !self.chain.is_synced {
                self.connect_sampled_voters();
            }
        }
        self.advance_download();
        if !self.chain.is_synced && self.poll_caught_up() {
            tracing::info!(finalized_height = self.finalized_height(), "the node is synced");
            self.chain.is_synced = true;
            self.discard_sampled_voters();
            self.wake_now();
        }
    }

    /// The node has caught up when it has all that is proven final, and either a quorum or a sample of the voters
    /// reports nothing more, or it has listened long enough to at least one peer.
    fn poll_caught_up(&mut self) -> bool {
        let claimed_height =
            self.peers.by_id.values().filter_map(|peer| peer.status).map(|status| status.finalized.height).max();
        if claimed_height.is_none() {
            self.sync.listening_since_ms = None;
        } else if self.sync.listening_since_ms.is_none() {
            self.sync.listening_since_ms = Some(self.now_ms);
            // The host may not have known the voters' addresses at the start.
            self.connect_sampled_voters();
        }
        if self.finalized_height() < self.get_sync_target() {
            return false;
        }
        // Online nodes differ by a block too, and a node that waited for the last one might never arrive.
        let is_peer_ahead = claimed_height.is_some_and(|height| height > self.finalized_height() + 1);
        if !is_peer_ahead && (self.peers.has_heard_quorum() || self.has_heard_sampled_voters()) {
            return true;
        }
        let wait_ms = if is_peer_ahead { 2 * self.timing.download_timeout_ms } else { self.timing.download_timeout_ms };
        self.sync.listening_since_ms.is_some_and(|since_ms| self.poll_elapsed(since_ms, wait_ms))
    }

    fn get_sync_target(&self) -> Height {
        self.sync.proven_height().max(self.mark.finalized_height)
    }

    pub(super) fn get_unsynced_reason(&self) -> Option<UnsyncedReason> {
        let target_height = self.get_sync_target();
        match (self.is_halted, self.chain.is_synced) {
            (true, _) => Some(UnsyncedReason::Halted),
            (false, true) => None,
            (false, false) if target_height > self.finalized_height() => {
                Some(UnsyncedReason::CatchingUp { target_height })
            }
            (false, false) => Some(UnsyncedReason::WaitingForPeers),
        }
    }
}
