//! Takes a write from its stamp to the proof that the network has it.

mod conditional;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_client::ClientError;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::catalog_log::MAX_ENTRY_BYTES;
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::Credits;

use super::publish::Purpose;
use super::series::{SeriesTable, WriteState};
use super::snapshot::Snapshot;
use super::store::SavedEntry;
use super::tree::PROVISIONAL_TIME_FLAG;
use super::write::{LogEntry, SeriesId};
use super::{Attributes, Catalog, CatalogStore, Change, StampedWrite, Write};

/// An entry that has been sent is saved within this many time units with blocks, or never, since its deal expires.
const ABANDONED_WRITE_TIME_UNITS: u32 = 60;

/// After this time, a writer continues without an entry that it can do without.
const OPTIONAL_ENTRY_TIME_UNITS: u32 = 30;

/// A write that has begun. Later writes of the process to the same path supersede it.
pub struct PendingWrite {
    pub(crate) stamped: StampedWrite,
    /// Set if an earlier process has stamped the write, and may have given its id to a client.
    pub(crate) is_resumed: bool,
    /// Set while an entry may be on its way to the log.
    is_in_flight: AtomicBool,
    series: Arc<Mutex<SeriesTable>>,
    store: Arc<dyn CatalogStore>,
    state: Arc<WriteState>,
    /// The earlier writes that must end before this one is sent.
    blocking_writes: Vec<Arc<WriteState>>,
    /// The earlier guarded writes. Their guards order them while the process runs, but not against a resumed write.
    guarded_ids: Vec<SeriesId>,
}

impl PendingWrite {
    /// Returns what [`Catalog::resume_write`] needs after a restart: a write that replaces no change after its start.
    pub fn to_resumable(&self) -> StampedWrite {
        let mut stamped = self.stamped.clone();
        stamped.write.accepted_at_ms = stamped.write.accepted_at_ms.map(|time_ms| time_ms & !PROVISIONAL_TIME_FLAG);
        stamped.stamp.superseded_ids.extend(&self.guarded_ids);
        stamped
    }

    /// Lists the forms in which the write's first process may have sent it. The number of ids that
    /// [`PendingWrite::to_resumable`] has appended to `superseded_ids` is unknown.
    pub(crate) fn list_original_forms(&self) -> impl Iterator<Item = StampedWrite> {
        let mut stamped = self.stamped.clone();
        stamped.write.accepted_at_ms = stamped.write.accepted_at_ms.map(|time_ms| time_ms | PROVISIONAL_TIME_FLAG);
        (0..=stamped.stamp.superseded_ids.len()).rev().map(move |id_count| {
            stamped.stamp.superseded_ids.truncate(id_count);
            stamped.clone()
        })
    }

    /// Declares that the write is not sent again, so that no later write waits for it.
    pub fn mark_abandoned(&self) {
        if self.is_in_flight.load(Ordering::Relaxed) {
            self.series.lock().add_abandoned_write(&self.stamped);
        }
        self.state.end_signal.cancel();
    }

    /// Declares that an earlier process may have sent the write.
    pub fn mark_sent(&self) {
        self.is_in_flight.store(true, Ordering::Relaxed);
    }

    pub(crate) async fn wait_until_unblocked(&self) {
        for write in &self.blocking_writes {
            write.end_signal.cancelled().await;
        }
    }

    /// Returns the write with its stamp.
    pub fn as_stamped(&self) -> &StampedWrite {
        &self.stamped
    }

    /// Replaces the attributes of the naming. Call it before the write is sent.
    pub fn set_attributes(&mut self, attributes: Attributes) {
        self.stamped.write.naming.get_or_insert_default().attributes = attributes;
    }

    /// Replaces the naming by `change`, which must have the same path. Call it before the write is sent.
    pub fn replace_naming(&mut self, change: Change) {
        (self.stamped.write.naming, self.stamped.write.change) = (None, change);
    }

    /// Adds `change`, which must have no path. Call it before the write is sent.
    pub fn add_change(&mut self, change: Change) {
        self.stamped.write.change.0.extend(change.0);
    }

    pub(crate) fn mark_settled(&self) {
        self.is_in_flight.store(false, Ordering::Relaxed);
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        self.mark_abandoned();
        let (stamped, series, store) = (std::mem::take(&mut self.stamped), self.series.clone(), self.store.clone());
        match tokio::runtime::Handle::try_current().ok().filter(|_| *self.is_in_flight.get_mut()) {
            Some(runtime) => drop(runtime.spawn(async move {
                let mut unit_count = 0;
                while unit_count < ABANDONED_WRITE_TIME_UNITS {
                    let height = store.get_final_height();
                    tokio::time::sleep(store.time_unit()).await;
                    unit_count += u32::from(store.get_final_height() > height);
                }
                series.lock().remove_write(&stamped);
            })),
            None => series.lock().remove_write(&stamped),
        }
    }
}

/// A write that waits for a commit.
pub(crate) struct QueuedWrite {
    pub entry: LogEntry,
    pub is_applied: OnceLock<bool>,
}

impl Catalog {
    /// Gives `write` its place among the process's writes, without any I/O.
    pub fn begin_write(&self, mut write: Write) -> PendingWrite {
        let log_time_ms = self.store.estimate_log_time();
        let snapshot = self.snapshot.lock().clone();
        let final_height = snapshot.height.max(self.store.get_final_height());
        write.set_start_time(self.estimate_start_time(&snapshot));
        let (height, mut series) = (log_time_ms.map_or(0, |_| final_height), self.series.lock());
        let (blocking_writes, stamped) = (series.list_blocking_writes(&write), series.stamp_write(write, height));
        let state = series.count_write(&stamped, Some(stamped.stamp.counter));
        let mut write = self.track_write(stamped, state, blocking_writes);
        write.guarded_ids = series.list_guarded_ids(&write.stamped.write);
        write
    }

    /// Estimates the network's time, which is later than every change in `snapshot`.
    pub(crate) fn estimate_start_time(&self, snapshot: &Snapshot) -> u64 {
        self.store.estimate_log_time().unwrap_or_else(crate::time::get_current_time_ms).max(snapshot.get_clock() + 1)
    }

    /// Continues a write of an earlier process. It takes effect at most once.
    pub fn resume_write(&self, stamped: StampedWrite) -> PendingWrite {
        let state = self.series.lock().count_write(&stamped, None);
        let mut write = self.track_write(stamped, state, Vec::new());
        write.is_resumed = true;
        write
    }

    fn track_write(
        &self,
        stamped: StampedWrite,
        state: Arc<WriteState>,
        blocking_writes: Vec<Arc<WriteState>>,
    ) -> PendingWrite {
        let (series, store) = (self.series.clone(), self.store.clone());
        PendingWrite {
            stamped,
            is_resumed: false,
            is_in_flight: false.into(),
            series,
            store,
            state,
            blocking_writes,
            guarded_ids: Vec::new(),
        }
    }

    /// Lists the attributes of the abandoned writes to `path` that may still take effect.
    pub fn list_abandoned_writes(&self, path: &[u8]) -> Vec<Attributes> {
        self.series.lock().list_abandoned_writes(path)
    }

    pub(crate) fn encrypt_entry(&self, stamped: StampedWrite, deal: Option<DealEntry>) -> Result<Bytes, ClientError> {
        let entry = self.secret.encrypt_entry(codec::encode(&LogEntry { stamped, deal }));
        if entry.len() as u64 > MAX_ENTRY_BYTES {
            let message = format!("the catalog entry has {} bytes, above the limit of {MAX_ENTRY_BYTES}", entry.len());
            return Err(ClientError::Refused(WireError::new(ErrorCode::BadRequest, message)));
        }
        Ok(entry.into())
    }

    /// Returns the size of the attached entry for `write`.
    pub(crate) fn measure_entry(&self, mut write: Write) -> Result<u64, ClientError> {
        write.set_start_time(0);
        Ok(self.encrypt_entry(StampedWrite { write, ..Default::default() }, None)?.len() as u64)
    }

    /// Computes the price of a standalone entry with `change`.
    pub fn quote_standalone_entry(&self, change: Change) -> Result<Credits, ClientError> {
        Ok(self.store.compute_entry_price(self.measure_entry(change.into())?))
    }

    /// Builds the entry that is about to be sent for `write`.
    pub(crate) fn start_entry(&self, write: &PendingWrite, deal: Option<DealEntry>) -> Result<Bytes, ClientError> {
        write.mark_sent();
        self.encrypt_entry(write.stamped.clone(), deal)
    }

    /// Notes that the log has the entry of `write`.
    pub(crate) fn finish_entry(&self, write: &PendingWrite, saved: SavedEntry) {
        write.mark_settled();
        self.min_height.fetch_max(saved.log_height, Ordering::Relaxed);
        self.compaction.count_entry(saved);
    }

    /// Returns once the network has `write`, which names the saved `deal` if it has a naming. The result is `false`
    /// if its guard has failed.
    ///
    /// It waits out an outage of the network. After the future is dropped, the write may still take effect.
    pub async fn apply_write(&self, write: &PendingWrite, deal: Option<DealEntry>) -> Result<bool, ClientError> {
        write.wait_until_unblocked().await;
        if !self.store.has_log().await
            && let Some(is_applied) = Box::pin(self.commit_write(write, deal)).await?
        {
            return Ok(is_applied);
        }
        let saving = self.store.write_entry(&self.account, self.start_entry(write, deal)?);
        self.finish_entry(write, self.compaction.watch_write(saving).await?);
        Box::pin(self.read_outcome(write)).await
    }

    /// Returns whether the log has an entry with `change` within a timeout. It needs no lock and starts no compaction.
    pub(crate) async fn try_append_entry(&self, change: Change) -> bool {
        let (write, timeout) = (self.begin_write(change.into()), OPTIONAL_ENTRY_TIME_UNITS * self.store.time_unit());
        let Ok(entry) = self.start_entry(&write, None) else { return false };
        let result = tokio::time::timeout(timeout, self.store.write_entry(&self.account, entry)).await;
        result.is_ok_and(|result| result.map(|saved| self.finish_entry(&write, saved)).is_ok())
    }

    /// Returns `None` if the network has been upgraded meanwhile.
    async fn commit_write(&self, write: &PendingWrite, deal: Option<DealEntry>) -> Result<Option<bool>, ClientError> {
        let entry = LogEntry { stamped: write.stamped.clone(), deal };
        let queued = Arc::new(QueuedWrite { entry, is_applied: OnceLock::new() });
        self.queued_writes.lock().push(Arc::downgrade(&queued));
        while queued.is_applied.get().is_none() && !self.store.has_log().await {
            let paid_prices = self.publication_lock.lock().await;
            if queued.is_applied.get().is_none() {
                match self.publish_locked(Purpose::Changes, &paid_prices).await {
                    Err(ClientError::Unavailable(_)) => tokio::time::sleep(self.store.time_unit()).await,
                    result => drop(result?),
                }
            }
        }
        Ok(queued.is_applied.get().copied())
    }

    /// Returns whether `write`, which the log has, was applied. Only a write with a guard reads the log.
    pub(crate) async fn read_outcome(&self, write: &PendingWrite) -> Result<bool, ClientError> {
        if write.stamped.write.guard.is_none() {
            return Ok(true);
        }
        let view = self.get_recent_view().await;
        let last_write = write.stamped.stamp.series_id.find_last_write(&view.sources).await;
        view.check_complete()?;
        let build_error = || ClientError::Catalog("the catalog lacks an entry that has been saved".into());
        last_write.map(|(_, time_ms)| time_ms.is_some()).ok_or_else(build_error)
    }
}
