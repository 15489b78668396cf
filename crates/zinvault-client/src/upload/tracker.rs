//! Feeds the table of pending deals with one request per block, whatever the number of uploads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::Height;

use super::table::{DealTable, TrackedDeal, Wakeup};
use crate::ClientError;
use crate::chain::{ChainStatus, LightClient};
use crate::transport::{CallError, Node};
use crate::wire::{BlockEvents, EventsRequest};

/// Finality counts as fast if it has advanced twice within this fraction of the time unit.
const FAST_FINALITY_DIVISOR: u32 = 5;

/// When the final height last changed, and when it changed before that.
#[derive(Default)]
struct FinalityPace {
    height: Height,
    change_times: [Option<Instant>; 2],
}

impl FinalityPace {
    fn record_height(&mut self, height: Height) {
        if std::mem::replace(&mut self.height, height) != height {
            self.change_times = [Some(Instant::now()), self.change_times[0]];
        }
    }

    fn is_fast(&self, time_unit: Duration) -> bool {
        self.change_times[1].is_some_and(|time| time.elapsed() < time_unit / FAST_FINALITY_DIVISOR)
    }
}

/// Tracks every pending deal of a client.
pub(crate) struct Tracker {
    light_client: Arc<LightClient>,
    table: Mutex<DealTable>,
    next_registration_number: AtomicU64,
}

/// The next block whose events the table needs.
struct Cursor {
    height: Height,
    /// `None` if the block before it was not applied.
    parent_hash: Option<Hash>,
}

impl Tracker {
    /// Creates a tracker, which does nothing until [`Tracker::follow_events`] runs.
    pub fn new(light_client: Arc<LightClient>) -> Self {
        let table = Mutex::new(DealTable::new(light_client.network.confirmation_depth()));
        Self { light_client, table, next_registration_number: AtomicU64::new(0) }
    }

    /// Tracks `deal` until the result is dropped.
    pub(super) fn register_deal(&self, deal: TrackedDeal) -> Registration<'_> {
        let number = self.next_registration_number.fetch_add(1, Ordering::Relaxed);
        self.table.lock().deals.insert(number, Box::new(deal));
        Registration { tracker: self, number }
    }

    /// Updates the table after each change of the tip or the finalized height, and at least once per time unit.
    pub async fn follow_events(self: Arc<Self>) {
        let first_status = self.light_client.wait_for_status(|_| true).await;
        let mut cursor = Cursor { height: first_status.reported_final_height.max(1), parent_hash: None };
        let mut receiver = self.light_client.status.subscribe();
        let mut pace = FinalityPace::default();
        loop {
            let status = receiver.borrow_and_update().clone();
            pace.record_height(status.reported_final_height);
            if self.table.lock().deals.is_empty() {
                // An idle client fetches nothing. It resumes early enough to find a deal that is not yet final.
                self.table.lock().revert_blocks(0);
                cursor = Cursor { height: status.reported_final_height.max(1), parent_hash: None };
            } else {
                if let Err(error) = self.apply_new_blocks(&mut cursor, &status).await {
                    tracing::debug!(%error, height = cursor.height, "cannot fetch block events");
                }
                // Blocks have become final during the request, and their uploads need not wait for another.
                let final_height = self.light_client.status.borrow().reported_final_height.min(status.tip_height);
                // A holder keeps a request until the outcome is final, so an early one saves two round trips.
                let is_fast = pace.is_fast(self.light_client.network.time_unit());
                let early_height = if is_fast { status.tip_height.saturating_sub(1) } else { 0 };
                self.table.lock().update_deals(status.tip_height, final_height.max(early_height));
            }
            let _ = tokio::time::timeout(self.light_client.network.time_unit(), receiver.changed()).await;
        }
    }

    async fn apply_new_blocks(&self, cursor: &mut Cursor, status: &ChainStatus) -> Result<(), ClientError> {
        let mut has_reverted = false;
        while cursor.height <= status.tip_height {
            let blocks = self.fetch_events(cursor.height, status).await?;
            let mut table = self.table.lock();
            for events in blocks {
                let is_other_fork = cursor.parent_hash.is_some_and(|hash| hash != events.parent_hash);
                if events.block.height == cursor.height && is_other_fork && !has_reverted {
                    // No reorg is deeper than k.
                    let height = cursor.height.saturating_sub(self.light_client.network.confirmation_depth()).max(1);
                    table.revert_blocks(height);
                    (*cursor, has_reverted) = (Cursor { height, parent_hash: None }, true);
                    break;
                }
                *cursor = Cursor { height: events.block.height + 1, parent_hash: Some(events.block.hash) };
                table.apply_block(events);
            }
        }
        Ok(())
    }

    async fn fetch_events(&self, first_height: Height, status: &ChainStatus) -> Result<Vec<BlockEvents>, ClientError> {
        let account_ids = self.table.lock().list_accounts();
        let request = &EventsRequest { first_height, account_ids };
        let heights = &(first_height..=status.tip_height + self.light_client.network.confirmation_depth());
        let call_node = |node: Arc<Node>| async move {
            let blocks = node.send_request(request).await?;
            if blocks.is_empty() || !blocks.iter().all(|events| heights.contains(&events.block.height)) {
                return Err(CallError::Invalid(format!("expected the events of blocks in {heights:?}")));
            }
            Ok(blocks)
        };
        let hedge = self.light_client.hedge_across_followed_nodes(call_node).with_max_concurrency(4);
        hedge.get_first_response("block events").await
    }
}

/// One upload's entry in the tracker.
pub(super) struct Registration<'a> {
    tracker: &'a Tracker,
    number: u64,
}

impl Registration<'_> {
    /// Changes the entry.
    pub fn update_deal(&self, update: impl FnOnce(&mut TrackedDeal)) {
        if let Some(deal) = self.tracker.table.lock().deals.get_mut(&self.number) {
            update(deal);
        }
    }

    /// Returns the next wakeup, or `None` after `timeout`.
    pub async fn wait_for_wakeup(&self, timeout: Duration) -> Option<Wakeup> {
        let (sender, receiver) = oneshot::channel();
        self.update_deal(|deal| deal.waker = Some(sender));
        tokio::time::timeout(timeout, receiver).await.ok()?.ok()
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.tracker.table.lock().deals.remove(&self.number);
    }
}
