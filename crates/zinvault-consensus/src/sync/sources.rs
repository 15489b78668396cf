//! Chooses the peer to download from, and between blocks and a snapshot.
//!
//! Peers are scheduled round robin. A peer's time slice ends when it fails, or when its responses have together taken
//! as long as the longest timeout. A slow peer therefore costs no more than a silent one.

use zinvault_ledger::ids::Height;

use super::download::MAX_TIMEOUT_DOUBLING_COUNT;
use super::{SyncContext, Synchronizer};
use crate::action::PeerId;
use crate::message::Request;
use crate::peers::Peer;

/// A node that is this many snapshot intervals behind takes a snapshot although peers have the blocks.
const SNAPSHOT_GAP_INTERVALS: u64 = 16;
/// The number of peers that must lack the next block before the node requests a snapshot, unless it keeps an archive.
const MAX_PRUNED_PEER_COUNT: usize = 4;
/// An archive node requests a snapshot after this many time slices without progress for each peer that claims them.
const ARCHIVE_SLICES_PER_PEER: usize = 3;

/// What downloads have shown since the last final block changed.
#[derive(Debug, Default)]
pub(super) struct Stall {
    finalized_height: Height,
    /// A peer with at most this rank has not used up a time slice since.
    start_rank: u64,
    ended_slice_count: usize,
    /// When a peer was first known to have pruned the next block.
    pruned_since_ms: Option<u64>,
}

impl Synchronizer {
    pub(super) fn plan_download(&mut self, context: &mut SyncContext) -> Option<(PeerId, Request)> {
        let SyncContext { now_ms, time_unit_ms, download_timeout_ms, .. } = *context;
        let is_synced = self.is_synced;
        let (height, first_batch_index) = self.find_download_position(context);
        // A synced node is often briefly behind a peer, and then gossip closes the gap.
        let is_source = |peer: &Peer| {
            peer.claimed_height() >= height
                && (!is_synced || now_ms.abs_diff(peer.ahead_since_ms) >= time_unit_ms)
                && peer.failure_ms.is_none_or(|failure_ms| now_ms.abs_diff(failure_ms) >= download_timeout_ms)
        };
        let has_blocks = |peer: &Peer| is_source(peer) && peer.pruned_height != Some(height);
        if is_synced || self.stall.finalized_height != context.finalized_height() {
            self.stall = Stall {
                finalized_height: context.finalized_height(),
                start_rank: context.peers.last_source_rank,
                ..Stall::default()
            };
        }
        if context.config.are_voters_superseded(context.state) {
            return Some((context.peers.choose_source(is_source)?, Request::SnapshotInfo));
        }
        let prefers_snapshot = match (is_synced, context.config.is_archive) {
            (true, _) => false,
            (false, true) => self.poll_blocks_unobtainable(context, height),
            (false, false) => {
                let holder_count = context.peers.count_peers(has_blocks);
                let pruned_count = context.peers.count_peers(is_source) - holder_count;
                let gap_length = self.proven_height().saturating_sub(height);
                // Peers that claim the blocks and never send them must not prevent the use of a snapshot.
                holder_count == 0
                    || (pruned_count > 0 && pruned_count + self.stall.ended_slice_count >= MAX_PRUNED_PEER_COUNT)
                    || gap_length / context.state.pace().count_blocks(SNAPSHOT_GAP_INTERVALS)
                        >= context.config.compute_snapshot_interval(context.state)
            }
        };
        let block_request = Request::FinalBlocks { height, first_batch_index };
        if prefers_snapshot && let Some(peer) = context.peers.choose_source(is_source) {
            let source = &context.peers.by_id[&peer];
            let has_only_blocks = source.lacks_snapshot && has_blocks(source);
            return Some((peer, if has_only_blocks { block_request } else { Request::SnapshotInfo }));
        }
        Some((context.peers.choose_source(has_blocks)?, block_request))
    }

    /// Returns whether an archive node skips the block at `height`, which leaves a permanent gap in its archive.
    /// Some peer has pruned it, further peers have had time to connect, and all that claim it have failed repeatedly.
    fn poll_blocks_unobtainable(&mut self, context: &mut SyncContext, height: Height) -> bool {
        let finalized_height = context.finalized_height();
        // Blocks without certificates move `height` back and forth, which must not make a pruning peer a claimant.
        let has_pruned = |peer: &Peer| peer.pruned_height > Some(finalized_height);
        let is_claimant = |peer: &Peer| peer.claimed_height() >= height && !has_pruned(peer);
        let stall = &mut self.stall;
        if context.peers.count_peers(has_pruned) > 0 {
            stall.pruned_since_ms.get_or_insert(context.now_ms);
        }
        let have_claimants_failed = stall.ended_slice_count
            >= ARCHIVE_SLICES_PER_PEER * context.peers.count_peers(is_claimant)
            && context.peers.count_peers(|peer| is_claimant(peer) && peer.source_rank <= stall.start_rank) == 0;
        let pruned_since_ms = stall.pruned_since_ms.filter(|_| have_claimants_failed);
        pruned_since_ms.is_some_and(|since_ms| context.poll_elapsed(since_ms, context.download_timeout_ms))
    }

    /// Counts the wait for one response against the time slice of `peer`.
    pub(super) fn charge_time_slice(&mut self, context: &mut SyncContext, peer: PeerId, wait_ms: u64) {
        let Some(entry) = context.peers.by_id.get_mut(&peer) else { return };
        entry.download_wait_ms += wait_ms.max(1);
        if entry.download_wait_ms >= context.download_timeout_ms << MAX_TIMEOUT_DOUBLING_COUNT {
            self.end_time_slice(context, peer);
        }
    }

    /// Forgets `peer`. A time slice that it has begun counts as used, or else reconnecting would avoid its end.
    pub fn remove_peer(&mut self, context: &mut SyncContext, peer: PeerId) {
        if context.peers.by_id.remove(&peer).is_some_and(|entry| entry.download_wait_ms > 0) {
            self.end_time_slice(context, peer);
        }
    }

    pub(super) fn end_time_slice(&mut self, context: &mut SyncContext, peer: PeerId) {
        self.stall.ended_slice_count += 1;
        context.peers.demote_source(&peer);
    }
}
