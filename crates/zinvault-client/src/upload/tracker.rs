//! Feeds the table of pending deals with one request per block, whatever the number of uploads.
//!
//! The nearest subscribed node holds the request until it has the block. Without one, or once it lags, the followed
//! nodes are asked.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::Height;

use super::near_nodes::Slot;
use super::table::{DealTable, TrackedDeal, Wakeup};
use super::{Sender, Subscriber};
use crate::ClientError;
use crate::chain::{ChainStatus, LightClient};
use crate::transport::{CallError, Node};
use crate::wire::{BlockEvents, EventsRequest, NextEventsRequest, SUBSCRIPTION_WAIT_TIME_UNITS};

/// Finality counts as fast if it has advanced twice within this fraction of the time unit.
const FAST_FINALITY_DIVISOR: u32 = 5;
/// The followed nodes are asked once they have this many more blocks than the near node has sent.
const MAX_PUSH_LAG_BLOCKS: u64 = 2;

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
    subscriber: Arc<Subscriber>,
    sender: Arc<Sender>,
    table: Mutex<DealTable>,
    next_registration_number: AtomicU64,
}

/// The next block whose events the table needs.
struct Cursor {
    height: Height,
    /// `None` if the block before it was not applied.
    parent_hash: Option<Hash>,
    /// Set from the undoing of a fork to the next applied block that is above it.
    fork_height: Option<Height>,
}

impl Cursor {
    fn new(height: Height) -> Self {
        Self { height: height.max(1), parent_hash: None, fork_height: None }
    }
}

/// A request that a near node has held, and its response.
type PushedEvents = (EventsRequest, Option<Vec<BlockEvents>>);

impl Tracker {
    /// Creates a tracker, which does nothing until [`Tracker::follow_events`] runs.
    pub fn new(light_client: Arc<LightClient>, subscriber: Arc<Subscriber>, sender: Arc<Sender>) -> Self {
        let table = Mutex::new(DealTable::new(light_client.network.confirmation_depth()));
        Self { light_client, subscriber, sender, table, next_registration_number: AtomicU64::new(0) }
    }

    /// Tracks `deal` until the result is dropped.
    pub(super) fn register_deal(&self, deal: TrackedDeal) -> Registration<'_> {
        let number = self.next_registration_number.fetch_add(1, Ordering::Relaxed);
        self.table.lock().deals.insert(number, Box::new(deal));
        Registration { tracker: self, number }
    }

    /// Updates the table after each block and each change of the finalized height, and at least once per time unit.
    pub async fn follow_events(self: Arc<Self>) {
        let mut cursor = Cursor::new(self.light_client.wait_for_status(|_| true).await.reported_final_height);
        let (mut receiver, time_unit) = (self.light_client.status.subscribe(), self.light_client.network.time_unit());
        let (mut pace, mut push) = (FinalityPace::default(), None::<BoxFuture<'_, PushedEvents>>);
        // After a useless response, the near node is not asked again until something else has happened.
        let (mut may_subscribe, mut is_repeated) = (true, false);
        loop {
            let (status, first_deal) = (receiver.borrow_and_update().clone(), self.subscriber.wait_for_first_deal());
            pace.record_height(status.reported_final_height);
            if self.table.lock().deals.is_empty() {
                // An idle client fetches nothing. It resumes early enough to find a deal that is not yet final.
                self.table.lock().revert_blocks(0);
                cursor = Cursor::new(status.reported_final_height);
            } else {
                let slot = self.subscriber.near_nodes.find_confirmed_slot();
                let tolerated_lag = if slot.is_some() && may_subscribe { MAX_PUSH_LAG_BLOCKS } else { 0 };
                // A near node sends a backlog too, but only while it keeps answering.
                if (push.is_some() || tolerated_lag == 0)
                    && let Err(error) = self.apply_new_blocks(&mut cursor, &status, tolerated_lag).await
                {
                    tracing::debug!(%error, height = cursor.height, "cannot fetch block events");
                }
                if let Some(slot) = slot.filter(|_| push.is_none() && may_subscribe) {
                    push = Some(self.wait_for_events(slot, cursor.height).boxed());
                }
                // Blocks have become final during the request, and their uploads need not wait for another.
                let tip_height = status.tip_height.max(cursor.height - 1);
                let final_height = self.light_client.status.borrow().reported_final_height.min(tip_height);
                // A holder keeps a request until the outcome is final, so an early one saves two round trips.
                let is_early = pace.is_fast(time_unit) && !self.subscriber.is_active();
                let early_height = if is_early { tip_height.saturating_sub(1) } else { 0 };
                let releases = self.table.lock().update_deals(tip_height, final_height.max(early_height));
                self.sender.record_releases(&releases);
            }
            may_subscribe = true;
            tokio::select! {
                biased;
                Some((request, blocks)) = OptionFuture::from(push.as_mut()) => {
                    push = None;
                    // A deal that was sent while the node held the request may be in the block.
                    let is_complete = std::mem::take(&mut is_repeated)
                        || request.account_ids.is_none_or(|ids| self.subscriber.covers_sent_deals(&ids));
                    match blocks {
                        None => may_subscribe = false,
                        Some(_) if request.first_height != cursor.height => {}
                        Some(blocks) if is_complete => may_subscribe = self.apply_blocks(&mut cursor, blocks),
                        Some(_) => is_repeated = true,
                    }
                }
                _ = tokio::time::timeout(time_unit, receiver.changed()) => {}
                () = first_deal => {}
            }
        }
    }

    /// Fetches blocks until the table is at most `tolerated_lag` behind the tip of `status`.
    async fn apply_new_blocks(
        &self,
        cursor: &mut Cursor,
        status: &ChainStatus,
        tolerated_lag: u64,
    ) -> Result<(), ClientError> {
        while cursor.height + tolerated_lag <= status.tip_height {
            let blocks = self.fetch_events(cursor.height, status).await?;
            self.apply_blocks(cursor, blocks);
        }
        Ok(())
    }

    /// Applies the response to a request at `cursor`. Returns `false` if it is from another fork, which it undoes.
    fn apply_blocks(&self, cursor: &mut Cursor, blocks: Vec<BlockEvents>) -> bool {
        let mut table = self.table.lock();
        for events in blocks {
            let (height, fork_height) = (events.block.height, cursor.fork_height);
            let is_other_fork = cursor.parent_hash.is_some_and(|hash| hash != events.parent_hash);
            if height == cursor.height && is_other_fork && fork_height.is_none() {
                // No reorg is deeper than k.
                let first_height = height.saturating_sub(self.light_client.network.confirmation_depth());
                *cursor = Cursor { fork_height: Some(height), ..Cursor::new(first_height) };
                table.revert_blocks(cursor.height);
                return false;
            }
            let fork_height = fork_height.filter(|&fork_height| height < fork_height);
            *cursor = Cursor { height: height + 1, parent_hash: Some(events.block.hash), fork_height };
            table.apply_block(events);
        }
        true
    }

    fn wait_for_events(&self, slot: Slot, first_height: Height) -> impl Future<Output = PushedEvents> {
        let request = NextEventsRequest(EventsRequest { first_height, account_ids: self.table.lock().list_accounts() });
        async move {
            let wait = SUBSCRIPTION_WAIT_TIME_UNITS * self.light_client.network.time_unit();
            let response = slot.replacement.run_until_cancelled(slot.node.send_long_poll(&request, wait)).await;
            let status = self.light_client.status.borrow().clone();
            (request.0, response.and_then(|result| self.check_events(result.ok()?, first_height, &status).ok()))
        }
    }

    fn check_events(
        &self,
        blocks: Vec<BlockEvents>,
        first_height: Height,
        status: &ChainStatus,
    ) -> Result<Vec<BlockEvents>, CallError> {
        let heights = first_height..=status.tip_height + self.light_client.network.confirmation_depth();
        if blocks.is_empty() || !blocks.iter().all(|events| heights.contains(&events.block.height)) {
            return Err(CallError::Invalid(format!("expected the events of blocks in {heights:?}")));
        }
        Ok(blocks)
    }

    async fn fetch_events(&self, first_height: Height, status: &ChainStatus) -> Result<Vec<BlockEvents>, ClientError> {
        let account_ids = self.table.lock().list_accounts();
        let request = &EventsRequest { first_height, account_ids };
        let call_node =
            |node: Arc<Node>| async move { self.check_events(node.send_request(request).await?, first_height, status) };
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
