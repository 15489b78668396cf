//! Decides when a writer commits to keep the account's log short. A process that does not write reads nothing.
//!
//! Of several writers, that whose entry starts the location at the threshold commits. The others do so only once the
//! log is much longer, so that they rarely pay for the same commit.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::{CatalogLog, MAX_LOG_LOCATIONS};
use zinvault_ledger::ids::{Credits, Height, VolumeId};

use super::Catalog;
use super::publish::Purpose;
use super::store::SavedEntry;

/// The rest of the log is room for the entries that a busy account saves during two commits.
pub(crate) const COMPACTION_THRESHOLD: usize = MAX_LOG_LOCATIONS / 8;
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
    /// The length at which the process commits in place of another.
    fallback_threshold: usize,
    check_signal: Notify,
    time_unit: Duration,
}

impl Trigger {
    pub fn new(time_unit: Duration) -> Self {
        let fallback_threshold = rand::random_range(3 * COMPACTION_THRESHOLD..4 * COMPACTION_THRESHOLD);
        Self { own_locations: Mutex::default(), fallback_threshold, check_signal: Notify::new(), time_unit }
    }

    pub fn count_entry(&self, saved: SavedEntry) {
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
    /// Commits if the log is long and this process should shorten it.
    pub async fn compact_if_due(&self) -> Result<(), ClientError> {
        let min_height = self.min_height.load(std::sync::atomic::Ordering::Relaxed);
        let log = self.store.read_account(&self.account, min_height).await?.account.catalog_log;
        if self.compaction.is_due(&log) {
            Box::pin(self.publish_batch(Purpose::Compaction(log.start_position))).await?;
        }
        Ok(())
    }

    /// Estimates what [`Catalog::compact_if_due`] would cost after one more location.
    pub async fn quote_compaction(&self) -> Result<Credits, ClientError> {
        let is_due = self.snapshot.lock().ledger_log.locations.len() + 1 == COMPACTION_THRESHOLD;
        if is_due { self.quote_commit(Default::default()).await } else { Ok(0) }
    }

    /// Publishes what an earlier process has left, and compacts the log as this one writes. It never returns.
    pub async fn run_publisher(&self) {
        let (time_unit, mut retry_time_units) = (self.store.time_unit(), 1);
        loop {
            let result = if self.outbox.count_records() > 0 {
                Box::pin(self.publish_changes()).await
            } else {
                self.compaction.check_signal.notified().await;
                Box::pin(self.compact_if_due()).await
            };
            if let Err(error) = result {
                tracing::warn!(%error, account_id = %self.account.id, "cannot commit the catalog yet");
                retry_time_units = MAX_RETRY_TIME_UNITS.min(2 * retry_time_units);
                tokio::time::sleep((retry_time_units * time_unit).mul_f64(rand::random_range(0.5..1.0))).await;
            } else {
                retry_time_units = 1;
                tokio::time::sleep(time_unit / 10).await;
            }
        }
    }
}
