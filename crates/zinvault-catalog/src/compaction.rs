//! Decides when a writer stores a checkpoint, which keeps the account's log short.
//!
//! Of several writers, that whose entry starts the location at the threshold does. The others do so only once the log
//! is much longer, so that they rarely pay for the same checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::CatalogLog;
use zinvault_ledger::ids::{Credits, Height, VolumeId};

use super::Catalog;

use super::store::SavedEntry;

/// The rest of the log is room for the entries that a busy account saves during two checkpoints.
pub(crate) const COMPACTION_THRESHOLD: usize = 64;
/// At this length every writer stores a checkpoint, also of an incomplete catalog.
pub(crate) const FULL_LOG_THRESHOLD: usize = 4 * COMPACTION_THRESHOLD;
/// Each listing is a run that readers search, and only checkpoints merge runs.
const MAX_UNABSORBED_LISTINGS: usize = 4;
/// A writer reads the log's length after its first location, and then after this many more.
const LOCATIONS_PER_CHECK: usize = 16;
/// A write that takes this long may be waiting for room in the log.
const STALLED_WRITE_TIME_UNITS: u32 = 3;
/// The delay after repeated failures grows to this many time units.
const MAX_RETRY_TIME_UNITS: u32 = 6;

#[derive(Default)]
struct OwnLocations {
    /// The process's first leaf in each recent block and volume.
    first_indices: BTreeMap<(Height, VolumeId), u32>,
    count_until_check: usize,
}

pub(crate) struct Trigger {
    own_locations: Mutex<OwnLocations>,
    /// The length at which the process stores a checkpoint in place of another.
    fallback_threshold: usize,
    check_signal: Notify,
    time_unit: Duration,
}

impl Trigger {
    pub fn new(time_unit: Duration) -> Self {
        let fallback_threshold = rand::random_range(3 * COMPACTION_THRESHOLD..FULL_LOG_THRESHOLD);
        Self { own_locations: Mutex::default(), fallback_threshold, check_signal: Notify::new(), time_unit }
    }

    pub fn count_entry(&self, saved: &SavedEntry) {
        let OwnLocations { first_indices, count_until_check } = &mut *self.own_locations.lock();
        let first_index = first_indices.entry((saved.recorded_height, saved.volume_id)).or_insert_with(|| {
            *count_until_check = count_until_check.checked_sub(1).unwrap_or_else(|| {
                self.check_signal.notify_one();
                LOCATIONS_PER_CHECK - 1
            });
            saved.first_deal_index
        });
        *first_index = saved.first_deal_index.min(*first_index);
        if first_indices.len() > 2 * COMPACTION_THRESHOLD {
            first_indices.pop_first();
        }
    }

    /// Runs `write`, and has the log checked while it takes long.
    pub async fn watch_write<T>(&self, write: impl Future<Output = T>) -> T {
        let mut write = std::pin::pin!(write);
        loop {
            match tokio::time::timeout(STALLED_WRITE_TIME_UNITS * self.time_unit, &mut write).await {
                Ok(result) => return result,
                Err(_) => self.check_signal.notify_one(),
            }
        }
    }

    fn is_due(&self, log: &CatalogLog) -> bool {
        let Some(location) = log.locations.get(COMPACTION_THRESHOLD - 1) else { return false };
        let is_own = |(&(_, volume_id), &index)| (volume_id, index) == (location.volume_id, location.first_deal_index);
        log.count_locations() >= self.fallback_threshold || self.own_locations.lock().first_indices.iter().any(is_own)
    }
}

impl Catalog {
    /// Stores a checkpoint if the log is long and this process should shorten it.
    pub async fn compact_if_due(&self) -> Result<(), ClientError> {
        let min_height = self.min_height.load(std::sync::atomic::Ordering::Relaxed);
        let log = self.store.read_account(&self.account, min_height).await?.account.catalog_log;
        if self.compaction.is_due(&log) {
            Box::pin(self.absorb_location(log.start_position + 1)).await?;
        }
        Box::pin(self.publish_changes()).await
    }

    /// Returns the position that [`Catalog::absorb_listings`] absorbs, if it has anything to do.
    fn find_due_listing(&self) -> Option<u64> {
        let snapshot = self.snapshot.lock();
        let has_many_listings = snapshot.log.listing_lengths.len() >= MAX_UNABSORBED_LISTINGS && snapshot.is_complete();
        (has_many_listings || snapshot.ledger_log.count_locations() >= FULL_LOG_THRESHOLD)
            .then(|| snapshot.ledger_log.start_position + 1)
    }

    /// Stores a checkpoint if the last fetched state has many listings, or a log that is about to be full.
    ///
    /// A command calls it before or beside its own writes, so that its quote does not depend on them.
    pub async fn absorb_listings(&self) -> Result<(), ClientError> {
        let Some(position) = self.find_due_listing() else { return Ok(()) };
        Box::pin(self.absorb_location(position)).await
    }

    /// Computes the price of [`Catalog::absorb_listings`].
    pub async fn quote_absorption(&self) -> Result<Credits, ClientError> {
        if self.find_due_listing().is_some() { Box::pin(self.quote_checkpoint()).await } else { Ok(0) }
    }

    /// Estimates what [`Catalog::compact_if_due`] would cost after one more location.
    pub async fn quote_compaction(&self) -> Result<Credits, ClientError> {
        let is_due = self.snapshot.lock().ledger_log.locations.len() + 1 == COMPACTION_THRESHOLD;
        if is_due { Box::pin(self.quote_checkpoint()).await } else { Ok(0) }
    }

    /// Follows and compacts the log as this process writes, and publishes its queued changes. It never returns.
    pub async fn run_publisher(&self) {
        tokio::join!(self.follow_log(), self.follow_hints(), self.run_compactions());
    }

    async fn run_compactions(&self) {
        let (time_unit, mut retry_time_units) = (self.store.time_unit(), 1);
        let mut result = Box::pin(self.publish_changes()).await;
        loop {
            if let Err(error) = result {
                tracing::warn!(%error, account_id = %self.account.id, "cannot compact or publish the catalog yet");
                retry_time_units = MAX_RETRY_TIME_UNITS.min(2 * retry_time_units);
                tokio::time::sleep((retry_time_units * time_unit).mul_f64(rand::random_range(0.5..1.0))).await;
            } else {
                retry_time_units = 1;
                tokio::time::sleep(time_unit / 10).await;
                self.compaction.check_signal.notified().await;
            }
            result = Box::pin(self.compact_if_due()).await.and(self.absorb_listings().await);
        }
    }
}
