//! What a sender knows of the load on the ordinary volumes: its own recent bytes, and the holders' sealing waits.

use std::collections::BTreeMap;

use zinvault_ledger::ids::VolumeId;

/// A volume whose holders report a shorter wait keeps its rank.
const TOLERATED_WAIT_MS: u64 = 250;
/// Bounds the effect of a false report.
const MAX_WAIT_MS: u64 = 3_000;
/// Fewer reports give no estimate for the network, so that no single entry holder decides it.
const MIN_REPORT_COUNT: usize = 3;
/// A report counts toward that estimate for this long.
const REPORT_LIFETIME_MS: u64 = 1_500;
/// The time constant of a sender's recent bytes.
const DECAY_MS: u64 = 4_000;
/// Volumes whose recent bytes differ by less count as equally used, so a light sender keeps its warm connection.
const SPREAD_BYTES: u64 = 4 << 20;

#[derive(Debug, Clone, Copy, Default)]
struct VolumeLoad {
    recent_bytes: u64,
    send_ms: u64,
    /// The time of the last report, and its wait.
    report: Option<(u64, u64)>,
}

impl VolumeLoad {
    fn compute_recent_bytes(&self, now_ms: u64) -> u64 {
        let remaining_ms = DECAY_MS.saturating_sub(now_ms.saturating_sub(self.send_ms));
        self.recent_bytes.saturating_mul(remaining_ms) / DECAY_MS
    }

    fn find_report(&self, now_ms: u64, lifetime_ms: u64) -> Option<(u64, u64)> {
        self.report.filter(|(time_ms, _)| now_ms.saturating_sub(*time_ms) < lifetime_ms)
    }
}

#[derive(Debug, Default)]
pub(crate) struct VolumeLoads {
    loads: BTreeMap<VolumeId, VolumeLoad>,
}

impl VolumeLoads {
    /// Counts a file of `size` bytes that is sent to `volume_id`.
    pub fn add_file(&mut self, now_ms: u64, volume_id: VolumeId, size: u64) {
        if !self.loads.contains_key(&volume_id) {
            self.loads
                .retain(|_, it| it.compute_recent_bytes(now_ms) > 0 || it.find_report(now_ms, MAX_WAIT_MS).is_some());
        }
        let load = self.loads.entry(volume_id).or_default();
        (load.recent_bytes, load.send_ms) = (load.compute_recent_bytes(now_ms).saturating_add(size), now_ms);
    }

    /// Takes the wait that the entry holder of `volume_id` has reported with an acknowledgement.
    pub fn record_wait(&mut self, now_ms: u64, volume_id: VolumeId, wait_ms: u64) {
        self.loads.entry(volume_id).or_default().report = Some((now_ms, wait_ms.min(MAX_WAIT_MS)));
    }

    /// Returns the time until the volume's wait is tolerable, and a measure of this sender's recent bytes in it.
    pub fn rank_volume(&self, now_ms: u64, volume_id: VolumeId) -> (u64, u64) {
        let load = self.loads.get(&volume_id).copied().unwrap_or_default();
        let end_ms = load.report.map_or(0, |(time_ms, wait_ms)| time_ms.saturating_add(wait_ms));
        (
            end_ms.saturating_sub(now_ms).saturating_sub(TOLERATED_WAIT_MS),
            load.compute_recent_bytes(now_ms) / SPREAD_BYTES,
        )
    }

    /// Returns the median of the recently reported waits.
    pub fn estimate_wait_ms(&self, now_ms: u64) -> Option<u64> {
        let reports = self.loads.values().filter_map(|load| load.find_report(now_ms, REPORT_LIFETIME_MS));
        let mut waits_ms = Vec::from_iter(reports.map(|(_, wait_ms)| wait_ms));
        waits_ms.sort_unstable();
        let median_ms = waits_ms.get(waits_ms.len().saturating_sub(1) / 2);
        median_ms.filter(|_| waits_ms.len() >= MIN_REPORT_COUNT).copied()
    }
}
