//! The timers that make up for lost messages: requests for a peer's round, and for missing blocks.

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::crypto::PublicKey;

use super::interface::{Context, FinalityAction};

/// The first retry comes this many gossip bounds after the last progress: one each for the block and both votes.
const FIRST_RETRY_FACTOR: u64 = 3;
/// The interval grows by one gossip bound with each retry, up to this many.
const MAX_RETRY_FACTOR: u64 = 6;
/// The number of blocks requested at a time.
const MAX_FETCH_COUNT: usize = 4;
/// The number of snapshots sent per gossip bound. Further requests are dropped, and their senders ask another peer.
const MAX_REPLY_COUNT: u32 = 16;

/// Paces retries, block requests and replies.
#[derive(Debug, Default)]
pub(super) struct RecoveryTimers {
    retry_due_ms: Option<u64>,
    retry_count: u64,
    fetch_due_ms: Option<u64>,
    fetch_count: u64,
    reply_window_end_ms: u64,
    reply_count: u32,
}

impl RecoveryTimers {
    /// Restarts the back-off after progress.
    pub fn reset_retries(&mut self) {
        (self.retry_due_ms, self.retry_count) = (None, 0);
    }

    /// Returns whether a retry is due. The timer runs only while `has_pending_work`.
    pub fn take_due_retry(&mut self, context: &Context, has_pending_work: bool) -> bool {
        if !has_pending_work {
            self.reset_retries();
            return false;
        }
        let is_due = self.retry_due_ms.take_if(|due_ms| *due_ms <= context.now_ms).is_some();
        self.retry_count += u64::from(is_due);
        let factor = (FIRST_RETRY_FACTOR + self.retry_count).min(MAX_RETRY_FACTOR);
        self.retry_due_ms.get_or_insert(context.now_ms + factor * context.gossip_bound_ms);
        is_due
    }

    /// Requests the first of `missing_blocks`, once gossip has had time to bring them and then periodically.
    pub fn fetch_blocks(&mut self, context: &mut Context, missing_blocks: &[(BlockRef, Option<PublicKey>)]) {
        if missing_blocks.is_empty() {
            (self.fetch_due_ms, self.fetch_count) = (None, 0);
        } else if *self.fetch_due_ms.get_or_insert(context.now_ms + context.gossip_bound_ms / 2) <= context.now_ms {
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
            self.fetch_due_ms = Some(context.now_ms + 2 * context.gossip_bound_ms);
        }
    }

    /// Returns whether another snapshot may be sent now, and counts it.
    pub fn admit_reply(&mut self, context: &Context) -> bool {
        if context.now_ms >= self.reply_window_end_ms {
            (self.reply_window_end_ms, self.reply_count) = (context.now_ms + context.gossip_bound_ms, 0);
        }
        self.reply_count = self.reply_count.saturating_add(1);
        self.reply_count <= MAX_REPLY_COUNT
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.retry_due_ms.into_iter().chain(self.fetch_due_ms).min()
    }
}
