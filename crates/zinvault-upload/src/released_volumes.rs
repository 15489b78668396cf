//! The volumes that recent blocks have released, which the client's order may still list.
//!
//! One near node sends these events, and could direct all uploads with false ones. The order comes from random nodes, so
//! the events are ignored for a long time once an order contradicts them.

use std::collections::VecDeque;

use zinvault_ledger::ids::{Height, VolumeId};

/// Longer than any order is used, and than a node that supplies one lags.
const RETENTION_MS: u64 = 10_000;
const DISTRUST_MS: u64 = 600_000;
const MAX_EVENT_COUNT: usize = 1_024;

#[derive(Debug)]
struct Release {
    volume_id: VolumeId,
    /// A tip at this height has no open volume with that id, whatever fork it is on.
    settled_height: Height,
    time_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct ReleasedVolumes {
    releases: VecDeque<Release>,
    distrust_end_ms: u64,
}

impl ReleasedVolumes {
    pub fn record_release(&mut self, now_ms: u64, volume_id: VolumeId, settled_height: Height) {
        self.releases.retain(|release| now_ms < release.time_ms.saturating_add(RETENTION_MS));
        if now_ms >= self.distrust_end_ms && self.releases.len() < MAX_EVENT_COUNT {
            self.releases.push_back(Release { volume_id, settled_height, time_ms: now_ms });
        }
    }

    /// Compares the events with an order at `tip_height`.
    pub fn check_order(&mut self, now_ms: u64, tip_height: Height, is_listed: impl Fn(VolumeId) -> bool) {
        if self.releases.iter().any(|release| release.settled_height <= tip_height && is_listed(release.volume_id)) {
            self.releases.clear();
            self.distrust_end_ms = now_ms.saturating_add(DISTRUST_MS);
        }
    }

    pub fn has_volume(&self, now_ms: u64, volume_id: VolumeId) -> bool {
        self.releases.iter().any(|it| it.volume_id == volume_id && now_ms < it.time_ms.saturating_add(RETENTION_MS))
    }
}
