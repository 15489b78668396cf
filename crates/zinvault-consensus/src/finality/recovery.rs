//! The timers that make up for lost messages: requests for a peer's round, and for missing blocks.

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::Height;

use super::interface::{Context, FinalityAction};

/// The first retry comes a round trip after the last progress. The second follows after two step timeouts, and the
/// interval then grows by one with each retry, up to this many.
const MAX_RETRY_FACTOR: u64 = 6;
/// The number of blocks requested at a time.
const MAX_FETCH_COUNT: usize = 4;
/// The number of snapshots sent per step timeout. Further requests are dropped, and their senders ask another peer.
const MAX_REPLY_COUNT: usize = 16;
const MAX_REPLY_COUNT_PER_PEER: usize = 2;
/// Votes are gossiped too when no block has become final for this many link delay bounds: one for each kind of vote.
const GOSSIP_START_FACTOR: u64 = 3;
/// They stay on gossip for this many after the stall, since gossip costs far more than the grid.
const GOSSIP_DURATION_FACTOR: u64 = 4;
/// If finality stalls again soon after that, the relays are at fault, and votes stay on gossip for this many.
const REPEATED_GOSSIP_DURATION_FACTOR: u64 = 30;
/// A node whose inputs queue up waits this many times its queue delay longer: a block is final after about 12 hops.
const QUEUE_DELAY_FACTOR: u64 = 24;
const MIN_PAUSE_MS: u64 = 1_000;

/// What a node does when a round makes no progress.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Retry {
    RequestRound,
    RepeatVotesAndRequestRound,
}

/// Paces retries, block requests and replies.
#[derive(Debug, Default)]
pub(super) struct RecoveryTimers {
    retry_due_ms: Option<u64>,
    retry_count: u64,
    fetch_due_ms: Option<u64>,
    fetch_count: u64,
    reply_window_end_ms: u64,
    replied_peers: Vec<PublicKey>,
    next_catch_up_ms: u64,
    /// The final height above which a block waits, and the time at which that counts as a stall.
    stall: Option<(Height, u64)>,
    gossip_end_ms: Option<u64>,
    gossip_duration_ms: u64,
}

impl RecoveryTimers {
    /// Restarts the back-off after progress.
    pub fn reset_retries(&mut self) {
        (self.retry_due_ms, self.retry_count) = (None, 0);
    }

    /// Returns the retry that is due. The timer runs only while `has_pending_work`.
    pub fn take_due_retry(&mut self, context: &Context, has_pending_work: bool) -> Option<Retry> {
        if !has_pending_work {
            self.reset_retries();
            return None;
        }
        if *self.retry_due_ms.get_or_insert(context.now_ms + 2 * context.config.delay_bound_ms) > context.now_ms {
            return None;
        }
        self.retry_count += 1;
        self.retry_due_ms =
            Some(context.now_ms + (self.retry_count + 1).min(MAX_RETRY_FACTOR) * context.step_timeout_ms);
        Some(if self.retry_count == 1 { Retry::RequestRound } else { Retry::RepeatVotesAndRequestRound })
    }

    /// Returns whether a vote of a later round may cause a request for that round now: once in a round trip.
    pub fn admit_catch_up(&mut self, context: &Context) -> bool {
        let is_due = self.next_catch_up_ms <= context.now_ms;
        if is_due {
            self.next_catch_up_ms = context.now_ms + 2 * context.config.delay_bound_ms;
        }
        is_due
    }

    /// Returns whether votes that travel directly are gossiped too.
    pub fn is_gossiping_votes(&self, context: &Context) -> bool {
        Some(context.now_ms) < self.gossip_end_ms
    }

    /// Returns whether the gossip of votes starts now. `waiting_height` is the final height if a block waits above it.
    pub fn poll_stall(&mut self, context: &Context, waiting_height: Option<Height>) -> bool {
        let (was_gossiping, delay_bound_ms) = (self.is_gossiping_votes(context), context.config.delay_bound_ms);
        let lag_ms = QUEUE_DELAY_FACTOR * context.host.get_queue_delay_ms().min(delay_bound_ms / 2);
        self.stall.take_if(|(height, _)| Some(*height) != waiting_height);
        // A timer that is long overdue means that this node was paused, not that finality has stalled.
        let stall = self.stall.take_if(|(_, due_ms)| *due_ms <= context.now_ms);
        if stall.is_some_and(|(_, due_ms)| context.now_ms <= due_ms + delay_bound_ms.max(MIN_PAUSE_MS)) {
            if !was_gossiping {
                let long_ms = REPEATED_GOSSIP_DURATION_FACTOR * delay_bound_ms;
                let is_repeated = self.gossip_end_ms.is_some_and(|end_ms| context.now_ms < end_ms + long_ms / 3);
                self.gossip_duration_ms = if is_repeated { long_ms } else { GOSSIP_DURATION_FACTOR * delay_bound_ms };
            }
            self.gossip_end_ms = Some(context.now_ms + self.gossip_duration_ms + lag_ms);
        }
        let due_ms = context.now_ms + GOSSIP_START_FACTOR * delay_bound_ms + lag_ms;
        self.stall = self.stall.or(waiting_height.map(|height| (height, due_ms)));
        !was_gossiping && self.is_gossiping_votes(context)
    }

    /// Requests the first of `missing_blocks`, once gossip has had time to bring them and then periodically.
    pub fn fetch_blocks(&mut self, context: &mut Context, missing_blocks: &[(BlockRef, Option<PublicKey>)]) {
        if missing_blocks.is_empty() {
            (self.fetch_due_ms, self.fetch_count) = (None, 0);
        } else if *self.fetch_due_ms.get_or_insert(context.now_ms + context.config.delay_bound_ms / 2) <= context.now_ms
        {
            let mut requested = Vec::new();
            for &(block, source) in missing_blocks {
                if requested.len() < MAX_FETCH_COUNT && !requested.contains(&block) {
                    requested.push(block);
                    // The source forwarded a vote and may lack the block too, so every other request goes elsewhere.
                    let peer = source.filter(|_| self.fetch_count.is_multiple_of(2));
                    context.actions.push_back(FinalityAction::FetchBlock { block, peer });
                }
            }
            self.fetch_count += 1;
            self.fetch_due_ms = Some(context.now_ms + 2 * context.config.delay_bound_ms);
        }
    }

    /// Returns whether another snapshot may be sent now, and counts it.
    pub fn admit_reply(&mut self, context: &Context, peer: PublicKey) -> bool {
        if context.now_ms >= self.reply_window_end_ms {
            (self.reply_window_end_ms, self.replied_peers) = (context.now_ms + context.step_timeout_ms, Vec::new());
        }
        let is_admitted = self.replied_peers.len() < MAX_REPLY_COUNT
            && self.replied_peers.iter().filter(|&&replied| replied == peer).count() < MAX_REPLY_COUNT_PER_PEER;
        self.replied_peers.extend(is_admitted.then_some(peer));
        is_admitted
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.retry_due_ms.into_iter().chain(self.fetch_due_ms).chain(self.stall.map(|(_, due_ms)| due_ms)).min()
    }
}
