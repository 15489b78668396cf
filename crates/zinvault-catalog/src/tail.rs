//! Replays the newest locations while writes are pending, so that a write knows its result when its receipt arrives.
//!
//! It reads no checkpoint and no listing. All that it lacks is a gap, for which a writer falls back on a whole view.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::ids::Height;

use crate::Catalog;
use crate::log::{DecodedEntry, decode_entry, list_locations};
use crate::replay::{Position, apply_entry, apply_gap};
use crate::versions::Versions;

/// The pause between reads while writes are pending, and while none is.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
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
    pub poll_signal: Notify,
}

impl Catalog {
    /// Extends the tail to a state of `min_height` or later. The caller holds `read_lock`.
    pub(crate) async fn extend_tail(&self, min_height: Height) -> Result<(), ClientError> {
        let account_state = self.store.read_account(&self.account, min_height).await?;
        let (log, end_position) =
            (&account_state.account.catalog_log, account_state.account.catalog_log.end_position());
        let min_version = {
            let mut session = self.session.lock();
            session.set_end_position(end_position);
            let versions = session.pending_writes.values().filter_map(|write| write.if_version.get().copied());
            versions.fold(end_position, u64::min).max(end_position.saturating_sub(MAX_TAIL_LOCATIONS))
        };
        let mut next_position = self.tail.state.lock().1;
        let locations = Vec::from_iter(list_locations(log).filter(|it| it.0 >= next_position.max(min_version)));
        let fetch = self.fetch_locations(&locations, log.start_position);
        let results = tokio::time::timeout(self.store.time_unit(), fetch).await.unwrap_or_default();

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
        self.tail.height.send_modify(|height| *height = account_state.height.max(*height));
        Ok(())
    }

    /// Returns once the tail has the log of `min_height`.
    pub(crate) async fn wait_for_tail(&self, min_height: Height) -> Result<(), ClientError> {
        let mut height = self.tail.height.subscribe();
        let extension = async {
            let _guard = self.tail.read_lock.lock().await;
            Box::pin(self.extend_tail(min_height)).await
        };
        tokio::select! {
            biased;
            _ = height.wait_for(|&height| height >= min_height) => Ok(()),
            result = extension => result,
        }
    }

    /// Keeps the tail and the session's `if_version` current while the process makes named writes. It never returns.
    pub(crate) async fn follow_log(&self) {
        loop {
            if self.session.lock().last_write_time.is_none_or(|time| time.elapsed() > MAX_IDLE_DURATION) {
                self.tail.poll_signal.notified().await;
            }
            let guard = self.tail.read_lock.lock().await;
            let result = Box::pin(self.extend_tail(0)).await;
            drop(guard);
            tokio::time::sleep(BUSY_POLL_INTERVAL).await;
            if result.is_err() || self.session.lock().pending_writes.is_empty() {
                drop(tokio::time::timeout(IDLE_POLL_INTERVAL, self.tail.poll_signal.notified()).await);
            }
        }
    }
}
