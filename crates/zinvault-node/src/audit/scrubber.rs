//! Decides when each volume is scanned for damage: at once after a failed read, and otherwise in turn at a set pace.
//!
//! A copy that the own disk keeps from being read or healed is *given up*: the holder reports its loss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, Stream, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::Instant;
use zinvault_holder::{Event, interim};
use zinvault_ledger::ids::VolumeId;
use zinvault_store::StoreError;
use zinvault_store::replica::{self, DiskStatus};

use super::copy_sweep::{CopySweep, is_copy_failure};
use super::healing::{HealingSummary, heal_volume};
use crate::NodeContext;
use crate::disk_health::{DiskFault, DiskHealth};
use crate::holder_handle::HolderHandle;
use crate::transfer::VolumeSource;

/// The pace of routine scans. It covers 600 GB in 20 hours.
const SCAN_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// The least number of time units that one pass over all volumes takes.
const MIN_PASS_INTERVALS: u32 = 15;
/// The volumes that are scanned or healed at a time.
const MAX_ACTIVE_COUNT: usize = 4;
/// The cap of the back-off after failed healing, in time units.
const MAX_RETRY_INTERVALS: u32 = 8;
/// The operators that are asked for an interim copy, besides the holders.
const INTERIM_SOURCE_COUNT: usize = 4;
/// The consecutive attempts that fail on the own disk, or leave damage, before a copy is given up. They span three time
/// units, so that a short outage of a disk costs no copy.
const MAX_DISK_FAILURE_COUNT: u32 = 3;
/// The time units from a fault of a disk to the first sweep of its copies, and between sweeps.
const SWEEP_INTERVALS: u32 = 3;

/// The copies to scan ahead of their turn.
#[derive(Default)]
pub(crate) struct ScanRequests {
    volume_ids: Mutex<BTreeSet<VolumeId>>,
    added: Notify,
}

impl ScanRequests {
    /// Has the scrubber scan the copy, and tell the holder the result.
    pub fn request_scan(&self, volume_id: VolumeId) {
        self.volume_ids.lock().insert(volume_id);
        self.added.notify_one();
    }
}

/// A copy that has not passed a scan since a read of it failed.
struct DamagedVolume {
    next_attempt: Instant,
    failure_count: u32,
    /// The failures since the last one whose cause was a source.
    disk_failure_count: u32,
    /// Whether the last attempt has rewritten something.
    has_healed: bool,
}

impl DamagedVolume {
    fn new(now: Instant) -> Self {
        Self { next_attempt: now, failure_count: 0, disk_failure_count: 0, has_healed: false }
    }

    fn is_given_up(&self) -> bool {
        self.disk_failure_count >= MAX_DISK_FAILURE_COUNT
    }

    /// Takes a failed attempt, or one that had to heal, and returns whether the copy is usable, if that is known.
    ///
    /// A copy that lacks a source stays usable, since its intact parts may be the last ones.
    fn record_attempt(&mut self, now: Instant, time_unit: Duration, error: Option<&anyhow::Error>) -> Option<bool> {
        let is_own_failure = |error| is_copy_failure(error) && !matches!(error, &StoreError::Damaged { .. });
        // A disk may accept writes and lose them, so a healed copy is scanned again, the first time at once.
        let is_disk_failure = error.is_none_or(|error| error.downcast_ref().is_some_and(is_own_failure));
        self.failure_count = self.failure_count.saturating_add(1);
        let interval_count = (self.failure_count - u32::from(error.is_none())).min(MAX_RETRY_INTERVALS);
        self.next_attempt = now + time_unit * interval_count;
        if !is_disk_failure && !self.is_given_up() {
            self.disk_failure_count = 0;
            return Some(true);
        }
        // Healing that succeeds after failures has yet to be disproved.
        if error.is_some() || self.disk_failure_count < MAX_DISK_FAILURE_COUNT - 1 || self.has_healed {
            self.disk_failure_count = self.disk_failure_count.saturating_add(1);
        }
        self.has_healed = error.is_none();
        self.is_given_up().then_some(false)
    }
}

pub(super) async fn run_scrubber(context: Arc<NodeContext>, holder: Arc<HolderHandle>) -> anyhow::Result<()> {
    let damaged_gauge = context.metrics.register_gauge("damaged_volumes", "Own copies with damage that is not healed");
    let unusable_gauge = context.metrics.register_gauge("unusable_volumes", "Own copies that cannot be healed");
    let healed_counter = context.metrics.register_counter("healed_chunks", "Damaged chunks that were rewritten");
    let interval = context.time_unit();
    let mut damaged = BTreeMap::<VolumeId, DamagedVolume>::new();
    let (mut active_ids, mut tasks) = (BTreeSet::new(), FuturesUnordered::new());
    let mut pass = ScanPass { remaining_ids: Vec::new(), spacing: interval, next_start: Instant::now() + interval };
    let mut sweeps =
        std::pin::pin!(futures::stream::select(sweep_faulty_disk(&context), sweep_configured_disks(&context)));
    loop {
        let now = Instant::now();
        let requested_ids = std::mem::take(&mut *context.scan_requests.volume_ids.lock());
        for volume_id in context.replicas.take_damaged_volumes().into_iter().chain(requested_ids) {
            damaged.entry(volume_id).or_insert(DamagedVolume::new(now));
        }
        damaged_gauge.set(damaged.len() as i64);
        unusable_gauge.set(damaged.values().filter(|volume| volume.is_given_up()).count() as i64);
        let has_disk_fault = context.disk_health.borrow().fault.is_some();
        let routine_id = (tasks.len() < MAX_ACTIVE_COUNT / 2).then(|| pass.take_due_volume(&context, now)).flatten();
        let due_ids = damaged.iter().filter(|(_, volume)| volume.next_attempt <= now).map(|(volume_id, _)| *volume_id);
        for volume_id in routine_id.into_iter().chain(due_ids) {
            let is_futile = damaged.get(&volume_id).is_some_and(DamagedVolume::is_given_up)
                && (has_disk_fault || context.replicas.is_on_disk(volume_id, |it| it.fault.is_some()) == Some(true));
            if !is_futile && tasks.len() < MAX_ACTIVE_COUNT && active_ids.insert(volume_id) {
                tasks.push(scrub_volume(&context, volume_id));
            }
        }

        let (volume_id, result) = tokio::select! {
            Some(finished) = tasks.next() => finished,
            Some(unreadable_ids) = sweeps.next() => {
                for volume_id in unreadable_ids? {
                    damaged.entry(volume_id).or_insert(DamagedVolume::new(now)).disk_failure_count = u32::MAX;
                    holder.send_event(Event::CopyScanned { volume_id, is_usable: false });
                }
                continue;
            }
            () = context.scan_requests.added.notified() => continue,
            () = tokio::time::sleep(interval / 4) => continue,
        };
        active_ids.remove(&volume_id);
        let (mut volume, now) = (damaged.remove(&volume_id).unwrap_or(DamagedVolume::new(now)), Instant::now());
        let is_usable = match &result {
            &Ok(HealingSummary { scanned_bytes, healed_chunk_count: 0, healed_metadata_count: 0 }) => {
                pass.charge_bytes(scanned_bytes);
                holder.send_event(Event::CopyScanned { volume_id, is_usable: true });
                continue;
            }
            &Ok(HealingSummary { healed_chunk_count, healed_metadata_count, .. }) => {
                healed_counter.inc_by(healed_chunk_count);
                tracing::warn!(volume_id, healed_chunk_count, healed_metadata_count, "healed a damaged copy");
                volume.record_attempt(now, interval, None)
            }
            // A configured disk that hangs has its own deadline, in `sweep_configured_disks`.
            Err(_) if context.replicas.is_on_disk(volume_id, is_hung) == Some(true) => {
                volume.next_attempt = now + interval * SWEEP_INTERVALS;
                None
            }
            Err(error) => {
                let failure_count = volume.failure_count.saturating_add(1);
                tracing::warn!(volume_id, failure_count, error = format!("{error:#}"), "cannot heal a damaged copy");
                volume.record_attempt(now, interval, Some(error))
            }
        };
        is_usable.into_iter().for_each(|is_usable| holder.send_event(Event::CopyScanned { volume_id, is_usable }));
        damaged.insert(volume_id, volume);
    }
}

/// Yields the unreadable copies periodically while a disk is faulty.
///
/// A node whose chain is stalled can send no report in time. Its co-holders request a heartbeat if its reads fail.
fn sweep_faulty_disk(context: &NodeContext) -> impl Stream<Item = anyhow::Result<BTreeSet<VolumeId>>> {
    let can_report = |health: &DiskHealth| {
        health.fault.as_ref().is_some_and(|fault| *fault != DiskFault::NoReplicaDisk) && !health.is_chain_stalled()
    };
    futures::stream::unfold(CopySweep::default(), move |mut sweep| async move {
        loop {
            context.disk_health.subscribe().wait_for(can_report).await.ok()?;
            tokio::time::sleep(context.time_unit() * SWEEP_INTERVALS).await;
            if !can_report(&context.disk_health.borrow()) {
                continue;
            }
            // A hung disk gets as much time as a silent operator.
            let read_timeout = Duration::from_millis(context.parameters().deadline_ms());
            let result =
                sweep.list_unreadable_copies(&context.replicas, context.replicas.list_volumes(), read_timeout).await;
            if can_report(&context.disk_health.borrow()) {
                return Some((result, sweep));
            }
        }
    })
}

fn is_hung(disk: &DiskStatus) -> bool {
    matches!(disk.fault, Some((replica::DiskFault::Hung, _)))
}

/// Yields the unreadable ones among the copies whose configured disk has been faulty for long, or that are on no disk.
fn sweep_configured_disks(context: &NodeContext) -> impl Stream<Item = anyhow::Result<BTreeSet<VolumeId>>> {
    futures::stream::unfold(CopySweep::default(), move |mut sweep| async move {
        context.config.storage.disks.first()?;
        let (interval, deadline) =
            (context.time_unit() * SWEEP_INTERVALS, Duration::from_millis(context.parameters().deadline_ms()));
        let has_failed = |disk: &DiskStatus| {
            disk.fault
                .as_ref()
                .is_some_and(|(_, duration)| *duration >= if is_hung(disk) { deadline } else { interval })
        };
        // A new fault is noticed within a time unit. Its copies are then read once in each `interval`.
        let has_failed_disk = context.replicas.list_disks().iter().any(has_failed);
        tokio::time::sleep(if has_failed_disk { interval } else { context.time_unit() }).await;
        let mut volume_ids = context.replicas.list_volumes();
        volume_ids.retain(|&volume_id| context.replicas.is_on_disk(volume_id, has_failed) != Some(false));
        Some((sweep.list_unreadable_copies(&context.replicas, volume_ids, deadline).await, sweep))
    })
}

async fn scrub_volume(context: &NodeContext, volume_id: VolumeId) -> (VolumeId, anyhow::Result<HealingSummary>) {
    let create_source = || {
        let state = &context.chain.get_view().tip.state;
        let Some(volume) = state.get_volume(volume_id) else {
            return VolumeSource::new(&context.network, state, volume_id, &[]);
        };
        let mut holder_ids = volume.list_source_ids();
        holder_ids.extend(interim::list_candidates(state, volume).take(INTERIM_SOURCE_COUNT));
        VolumeSource::new(&context.network, state, volume_id, &holder_ids).with_parity(context, state, volume, false)
    };
    let result = heal_volume(&context.replicas, volume_id, create_source).await;
    let saved_prefix =
        context.require_synced().ok().and_then(|view| Some(view.finalized.state.get_volume(volume_id)?.saved_prefix));
    let replicas = context.replicas.clone();
    if let Some(prefix) = saved_prefix.filter(|_| result.is_ok())
        && let Err(error) = crate::run_blocking(move || replicas.remove_unreferenced_files(volume_id, &prefix)).await
    {
        tracing::warn!(%error, volume_id, "cannot delete unreferenced files");
    }
    (volume_id, result)
}

/// One pass over all volumes. The order is random, so that frequent restarts leave no volume unscanned.
struct ScanPass {
    remaining_ids: Vec<VolumeId>,
    /// The least time between the starts of two scans.
    spacing: Duration,
    next_start: Instant,
}

impl ScanPass {
    fn take_due_volume(&mut self, context: &NodeContext, now: Instant) -> Option<VolumeId> {
        if now < self.next_start {
            return None;
        }
        if self.remaining_ids.is_empty() {
            self.remaining_ids = context.replicas.list_volumes();
            self.remaining_ids.shuffle(&mut rand::rng());
            self.spacing = context.time_unit() * MIN_PASS_INTERVALS / (self.remaining_ids.len() as u32).max(1);
        }
        self.next_start = now + self.spacing;
        self.remaining_ids.pop()
    }

    /// Delays the next scan as far as reading `byte_count` bytes at the set pace takes longer than `spacing`.
    fn charge_bytes(&mut self, byte_count: u64) {
        self.next_start +=
            Duration::from_secs_f64(byte_count as f64 / SCAN_BYTES_PER_SECOND).saturating_sub(self.spacing);
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[derive(Clone, Copy)]
    enum Attempt {
        Healed,
        NoSource,
        Failed(Errno),
    }

    fn list_verdicts<const N: usize>(attempts: [Attempt; N]) -> [Option<bool>; N] {
        let mut volume = DamagedVolume::new(Instant::now());
        attempts.map(|attempt| {
            let error = match attempt {
                Attempt::Healed => None,
                Attempt::NoSource => Some(anyhow::anyhow!("no source answers")),
                Attempt::Failed(errno) => {
                    Some(StoreError::Io { operation: "write", path: "pack".into(), source: errno.into() }.into())
                }
            };
            volume.record_attempt(Instant::now(), Duration::from_secs(1), error.as_ref())
        })
    }

    #[test]
    fn copy_that_a_sweep_has_given_up_takes_the_result_of_a_running_attempt() {
        let mut volume = DamagedVolume { disk_failure_count: u32::MAX, ..DamagedVolume::new(Instant::now()) };
        assert_eq!(volume.record_attempt(Instant::now(), Duration::from_secs(1), None), Some(false));
    }

    #[test]
    fn copy_is_given_up_only_for_lasting_failures_of_the_own_disk() {
        use Attempt::{Failed, Healed, NoSource};
        for errno in [Errno::ROFS, Errno::ACCESS, Errno::IO, Errno::NOSPC] {
            let attempts = [Failed(errno), Failed(errno), Failed(errno), NoSource];
            assert_eq!(list_verdicts(attempts), [None, None, Some(false), Some(false)]);
        }
        assert_eq!(list_verdicts([Healed; 3]), [None, None, Some(false)]);
        assert_eq!(list_verdicts([Failed(Errno::IO), Failed(Errno::IO), Healed]), [None; 3]);
        assert_eq!(list_verdicts([NoSource; 4]), [Some(true); 4]);
        assert_eq!(list_verdicts([Failed(Errno::MFILE); 4]), [Some(true); 4]);
    }
}
