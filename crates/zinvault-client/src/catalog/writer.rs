//! Takes a write from its stamp to the proof that the network has it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use zinvault_ledger::catalog_log::MAX_ENTRY_BYTES;
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;

use super::publish::Purpose;
use super::series::SeriesTable;
use super::store::SavedEntry;
use super::write::LogEntry;
use super::{Catalog, StampedWrite, Write};
use crate::ClientError;
use crate::wire::{ErrorCode, WireError};

/// An entry that has been sent is saved within this time or never, since its deal expires.
const ABANDONED_WRITE_TIME_UNITS: u32 = 60;

/// A write that has begun. Later writes of the process to the same path supersede it.
pub struct PendingWrite {
    stamped: StampedWrite,
    /// Set while an entry may be on its way to the log.
    is_in_flight: AtomicBool,
    series: Arc<Mutex<SeriesTable>>,
    time_unit: Duration,
}

impl PendingWrite {
    /// Returns what [`Catalog::resume_write`] needs after a restart.
    pub fn as_stamped(&self) -> &StampedWrite {
        &self.stamped
    }

    /// Replaces the attributes of the naming. Call it before the write is sent.
    pub fn set_attributes(&mut self, attributes: super::Attributes) {
        self.stamped.write.naming.get_or_insert_default().attributes = attributes;
    }

    pub(super) fn mark_settled(&self) {
        self.is_in_flight.store(false, Ordering::Relaxed);
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        let (stamped, series, time_unit) = (std::mem::take(&mut self.stamped), self.series.clone(), self.time_unit);
        match tokio::runtime::Handle::try_current().ok().filter(|_| *self.is_in_flight.get_mut()) {
            Some(runtime) => drop(runtime.spawn(async move {
                tokio::time::sleep(ABANDONED_WRITE_TIME_UNITS * time_unit).await;
                series.lock().remove_write(&stamped);
            })),
            None => series.lock().remove_write(&stamped),
        }
    }
}

/// A write that waits for a commit.
pub(super) struct QueuedWrite {
    pub entry: LogEntry,
    pub is_applied: OnceLock<bool>,
}

impl Catalog {
    /// Gives `write` its place among the process's writes, without any I/O.
    pub fn begin_write(&self, write: Write) -> PendingWrite {
        self.track_write(self.series.lock().add_write(write, self.store.get_final_height()))
    }

    /// Continues a write of an earlier process. It takes effect at most once.
    pub fn resume_write(&self, stamped: StampedWrite) -> PendingWrite {
        self.series.lock().count_write(&stamped, None);
        self.track_write(stamped)
    }

    fn track_write(&self, stamped: StampedWrite) -> PendingWrite {
        PendingWrite {
            stamped,
            is_in_flight: false.into(),
            series: self.series.clone(),
            time_unit: self.store.time_unit(),
        }
    }

    pub(super) fn encrypt_entry(&self, stamped: StampedWrite, deal: Option<DealEntry>) -> Result<Bytes, ClientError> {
        let entry = self.secret.encrypt_entry(codec::encode(&LogEntry { stamped, deal }));
        if entry.len() as u64 > MAX_ENTRY_BYTES {
            let message = format!("the catalog entry has {} bytes, above the limit of {MAX_ENTRY_BYTES}", entry.len());
            return Err(ClientError::Refused(WireError::new(ErrorCode::BadRequest, message)));
        }
        Ok(entry.into())
    }

    /// Returns the size of the attached entry for `write`.
    pub(super) fn measure_entry(&self, write: Write) -> Result<u64, ClientError> {
        Ok(self.encrypt_entry(StampedWrite { write, ..Default::default() }, None)?.len() as u64)
    }

    /// Builds the entry that is about to be sent for `write`.
    pub(super) fn start_entry(&self, write: &PendingWrite, deal: Option<DealEntry>) -> Result<Bytes, ClientError> {
        write.is_in_flight.store(true, Ordering::Relaxed);
        self.encrypt_entry(write.stamped.clone(), deal)
    }

    /// Notes that the log has the entry of `write`.
    pub(super) fn finish_entry(&self, write: &PendingWrite, saved: SavedEntry) {
        write.mark_settled();
        self.min_height.fetch_max(saved.log_height, Ordering::Relaxed);
        self.compaction.count_entry(saved);
    }

    /// Returns once the network has `write`, which names the saved `deal` if it has a naming. The result is `false`
    /// if its guard has failed.
    ///
    /// It waits out an outage of the network. After the future is dropped, the write may still take effect.
    pub async fn apply_write(&self, write: &PendingWrite, deal: Option<DealEntry>) -> Result<bool, ClientError> {
        if !self.store.has_log().await
            && let Some(is_applied) = Box::pin(self.commit_write(write, deal)).await?
        {
            return Ok(is_applied);
        }
        let saving = self.store.write_entry(&self.account, self.start_entry(write, deal)?);
        self.finish_entry(write, self.compaction.watch_write(saving).await?);
        Box::pin(self.read_outcome(write)).await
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
    pub(super) async fn read_outcome(&self, write: &PendingWrite) -> Result<bool, ClientError> {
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
