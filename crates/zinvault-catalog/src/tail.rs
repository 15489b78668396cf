//! Replays the newest locations while writes are pending, so that a write knows its result when its receipt arrives.
//!
//! It reads no checkpoint and no listing. All that it lacks is a gap, for which a writer falls back on a whole view.
//!
//! An entry's block becomes final only moments before its receipt. So the log is fetched ahead, as *hints* from the
//! chain's tip, and a receipt's own headers then prove one of them without a request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use zinvault_client::{AccountHint, AccountState, ClientError};
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::ids::Height;

use crate::log::{DecodedEntry, decode_entry, list_locations};
use crate::replay::{Position, apply_entry, apply_gap};
use crate::versions::Versions;
use crate::{Catalog, SavedEntry};

/// The pause between reads for pending writes, and between those that only keep `if_version` current.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const HINT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HINTS: usize = 32;
/// Bounds the requests that a false hint can cause.
const MAX_PREFETCHED_LOCATIONS: usize = 256;
/// The polling ends after this time without a named write.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(3600);
/// Bounds the memory that one slow write can hold.
const MAX_TAIL_LOCATIONS: u64 = 8192;

#[derive(Default)]
pub(crate) struct Tail {
    /// The versions, and the position after their last location.
    pub state: Mutex<(Versions, LogPosition)>,
    /// The block whose log `state` has.
    height: watch::Sender<Height>,
    /// Held during a read of the network.
    pub read_lock: tokio::sync::Mutex<()>,
    /// Held while `state` is being extended.
    extension_lock: tokio::sync::Mutex<()>,
    /// Oldest first.
    hints: Mutex<VecDeque<Arc<AccountHint>>>,
    is_receiving_hints: AtomicBool,
    /// Wake the readers of the final state and of hints.
    pub poll_signals: [Notify; 2],
}

impl Catalog {
    /// Extends the tail to a state of `min_height` or later. The caller holds `read_lock`.
    pub(crate) async fn extend_tail(&self, min_height: Height) -> Result<(), ClientError> {
        self.apply_final_state(&self.store.read_account(&self.account, min_height).await?).await;
        Ok(())
    }

    async fn apply_final_state(&self, account_state: &AccountState) {
        let _guard = self.tail.extension_lock.lock().await;
        self.session.lock().set_end_position(account_state.account.catalog_log.end_position());
        if (1..=*self.tail.height.borrow()).contains(&account_state.height) {
            return;
        }
        let (log, end_position) =
            (&account_state.account.catalog_log, account_state.account.catalog_log.end_position());
        let min_version = {
            let session = self.session.lock();
            let versions = session.pending_writes.values().filter_map(|write| write.if_version.get().copied());
            versions.fold(end_position, u64::min).max(end_position.saturating_sub(MAX_TAIL_LOCATIONS))
        };
        let mut next_position = self.tail.state.lock().1;
        let locations = Vec::from_iter(list_locations(log).filter(|it| it.0 >= next_position.max(min_version)));
        let fetch = self.fetch_locations(&locations, log.start_position);
        let results = timeout(self.store.time_unit(), fetch).await.unwrap_or_default();

        let mut state = self.tail.state.lock();
        let versions = &mut state.0;
        versions.remove_versions(min_version);
        for (location, entries) in results {
            let Some(entries) = entries.ok().filter(|entries| !entries.is_empty()) else { continue };
            if location > std::mem::replace(&mut next_position, location + 1) {
                apply_gap(versions, location - 1);
            }
            for (index, stored) in (0..).zip(entries.iter()) {
                match decode_entry(&[self.secret], stored) {
                    Ok(DecodedEntry::Current(entry, keys)) if entry.listing.is_none() => {
                        apply_entry(versions, Position { location, index }, &entry.to_replay_entry(&keys));
                    }
                    _ => apply_gap(versions, location),
                }
            }
        }
        if next_position < end_position {
            apply_gap(versions, end_position - 1);
        }
        state.1 = next_position.max(end_position);
        self.tail.height.send_replace(account_state.height);
    }

    /// Returns once the tail has the `saved` entry.
    pub(crate) async fn wait_for_tail(&self, saved: &SavedEntry) -> Result<(), ClientError> {
        let mut height = self.tail.height.subscribe();
        let extension = async {
            let is_usable = |hint: &&Arc<AccountHint>| {
                hint.state.height >= saved.log_height && saved.receipt.as_ref().is_some_and(|it| hint.is_proven_by(it))
            };
            let hint = self.tail.hints.lock().iter().find(is_usable).cloned();
            if let Some(hint) = hint {
                Box::pin(self.apply_final_state(&hint.state)).await;
                return Ok(());
            }
            tracing::debug!(height = saved.log_height, "no hint has the catalog log of a receipt");
            let _guard = self.tail.read_lock.lock().await;
            Box::pin(self.extend_tail(saved.log_height)).await
        };
        tokio::select! {
        biased;
        _ = height.wait_for(|&height| height >= saved.log_height) => Ok(()),
        result = extension => result,
        }
    }

    /// Keeps the tail and the session's `if_version` current while the process makes named writes. It never returns.
    pub(crate) async fn follow_log(&self) {
        loop {
            if self.session.lock().last_write_time.is_none_or(|time| time.elapsed() > MAX_IDLE_DURATION) {
                self.tail.poll_signals[0].notified().await;
            }
            let guard = self.tail.read_lock.lock().await;
            let is_needed =
                Box::pin(self.extend_tail(0)).await.is_ok() && !self.tail.is_receiving_hints.load(Ordering::Relaxed);
            drop(guard);
            let is_busy = is_needed && !self.session.lock().pending_writes.is_empty();
            tokio::time::sleep(if is_busy { BUSY_POLL_INTERVAL } else { IDLE_POLL_INTERVAL }).await;
        }
    }

    /// Collects hints while writes are pending, and fetches their entries into the cache. It never returns.
    pub(crate) async fn follow_hints(&self) {
        let hints = futures::stream::unfold(0, |prefetched_end: LogPosition| async move {
            let hint = self.wait_for_hint().await;
            let (log, final_end) = (&hint.state.account.catalog_log, self.session.lock().end_position);
            let positions = prefetched_end
                .max(self.tail.state.lock().1)
                .max(final_end.saturating_sub(MAX_PREFETCHED_LOCATIONS as u64))
                ..final_end + MAX_TAIL_LOCATIONS;
            let locations = Vec::from_iter(
                list_locations(log).filter(|it| positions.contains(&it.0)).take(MAX_PREFETCHED_LOCATIONS),
            );
            let next_end = locations
                .last()
                .map_or(prefetched_end.min(log.start_position.saturating_add(log.locations.len() as u64)), |it| {
                    it.0 + 1
                });
            Some((locations, next_end))
        });
        let prefetch_locations = |locations: Vec<_>| async move {
            drop(timeout(self.store.time_unit(), self.fetch_locations(&locations, 0)).await);
        };
        futures::FutureExt::boxed(hints.for_each_concurrent(MAX_HINTS, prefetch_locations)).await;
    }

    async fn wait_for_hint(&self) -> Arc<AccountHint> {
        loop {
            tokio::time::sleep(BUSY_POLL_INTERVAL).await;
            while self.session.lock().pending_writes.is_empty() {
                self.tail.hints.lock().clear();
                self.tail.poll_signals[1].notified().await;
            }
            let hint = timeout(HINT_TIMEOUT, self.store.fetch_hint()).await.ok().flatten().map(Arc::new);
            self.tail.is_receiving_hints.store(hint.is_some(), Ordering::Relaxed);
            let Some(hint) = hint else {
                tokio::time::sleep(IDLE_POLL_INTERVAL).await;
                continue;
            };
            let mut hints = self.tail.hints.lock();
            hints.retain(|it| it.state.height != hint.state.height);
            let excess_count = hints.len().saturating_sub(MAX_HINTS - 1);
            hints.drain(..excess_count);
            hints.push_back(hint.clone());
            return hint;
        }
    }
}
