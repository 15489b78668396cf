//! Probes the node's directories with a write and a sync, to notice a disk that fails, hangs or is slow.
//!
//! Each directory has a thread of its own, since a hung call never returns and would occupy a shared pool.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use tokio::sync::watch;

use zinvault_store::replica::{DiskStatus, is_resource_shortage};

use crate::NodeContext;

/// The time between probes while the chain has work. On an idle chain it is half a time unit, if that is longer.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A probe that takes this long is a fault. It is the same in every profile, since disks are no faster in tests.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The consecutive failed probes that are a fault.
const MIN_FAILURE_COUNT: u32 = 3;
/// A warning is logged when syncs take this long, and again once they have been below half of it.
const SLOW_SYNC_DURATION: Duration = Duration::from_secs(1);

/// Why a directory of the node is unusable. The text is public, so it names no path.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum DiskFault {
    #[error("the disk of the {0} directory has not completed a sync within {STALL_TIMEOUT:?}")]
    Stalled(Directory),
    #[error("the disk of the {0} directory cannot be written: {1}")]
    Failed(Directory, String),
    #[error("none of the disks for copies works")]
    NoReplicaDisk,
}

/// A directory that may be on a disk of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Directory {
    Data,
    Replica,
}

impl std::fmt::Display for Directory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(if *self == Self::Data { "data" } else { "replica" })
    }
}

/// The latest results.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct DiskHealth {
    /// That of the data directory comes first.
    pub fault: Option<DiskFault>,
    /// The least duration of the last two probes, for the slower directory. One slow sync does not raise it.
    pub sync_duration: Duration,
}

impl DiskHealth {
    /// Returns whether the chain store cannot be synced, so that the node's view of the chain is out of date.
    pub fn is_chain_stalled(&self) -> bool {
        self.fault == Some(DiskFault::Stalled(Directory::Data))
    }
}

/// The recent probes of one directory.
#[derive(Default)]
struct ProbeHistory {
    running_since: Option<Instant>,
    /// The latest is last.
    durations: [Duration; 2],
    failure_count: u32,
    last_error: String,
}

impl ProbeHistory {
    fn record_result(&mut self, now: Instant, result: io::Result<()>) {
        let duration = self.running_since.take().map_or(Duration::ZERO, |start_time| now - start_time);
        self.durations = [self.durations[1], duration];
        match result {
            Err(error) if !is_resource_shortage(&error) => {
                (self.failure_count, self.last_error) = (self.failure_count.saturating_add(1), error.to_string());
            }
            Err(_) => {}
            Ok(()) => self.failure_count = 0,
        }
    }

    fn assess(&self, now: Instant, directory: Directory) -> DiskHealth {
        let running_duration = self.running_since.map_or(Duration::ZERO, |start_time| now - start_time);
        let [previous, latest] = self.durations;
        if running_duration >= STALL_TIMEOUT {
            return DiskHealth { fault: Some(DiskFault::Stalled(directory)), sync_duration: running_duration };
        }
        // A probe that has run for twice a duration counts like two probes of that duration.
        let sync_duration = latest.min(previous.max(running_duration)).max(running_duration / 2);
        let has_failed = self.failure_count >= MIN_FAILURE_COUNT;
        DiskHealth { fault: has_failed.then(|| DiskFault::Failed(directory, self.last_error.clone())), sync_duration }
    }
}

struct Prober {
    directory: Directory,
    history: Arc<Mutex<ProbeHistory>>,
    requests: SyncSender<()>,
}

impl Prober {
    /// The thread ends when the prober is dropped. Nothing joins it, so that a hung probe does not prevent the exit.
    fn start(directory: Directory, path: PathBuf) -> anyhow::Result<Self> {
        let (history, (requests, receiver)) = (Arc::<Mutex<ProbeHistory>>::default(), sync_channel(1));
        let shared_history = history.clone();
        let run_probes = move || {
            for () in receiver {
                shared_history.lock().running_since = Some(Instant::now());
                let result = probe_directory(&path);
                shared_history.lock().record_result(Instant::now(), result);
            }
        };
        std::thread::Builder::new().name("disk-probe".into()).spawn(run_probes).context("cannot start a thread")?;
        Ok(Self { directory, history, requests })
    }
}

/// A deleted directory is no fault if the store can create it again.
fn probe_directory(path: &Path) -> io::Result<()> {
    let is_deleted = path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    zinvault_fs::probe_device(if is_deleted { zinvault_fs::get_parent_directory(path) } else { path })
}

/// Keeps [`NodeContext::disk_health`] current, and reports it in the log and the metrics.
pub(crate) async fn monitor_disks(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let mut probers = vec![Prober::start(Directory::Data, context.config.data_dir.clone())?];
    // The store probes configured disks itself.
    if context.operator_id.is_some() && context.config.storage.disks.is_empty() {
        probers.push(Prober::start(Directory::Replica, context.config.replica_directory())?);
    }
    let fault_gauge = context.metrics.register_gauge("disk_fault", "1 if a disk cannot be written or its syncs hang");
    let sync_gauge = context.metrics.register_gauge("disk_sync_milliseconds", "Recent time to sync one byte");
    let (mut is_slow, mut next_probe_time) = (false, Instant::now());
    loop {
        let now = Instant::now();
        let health = assess_disks(&probers, &context.replicas.list_disks(), now);
        let is_busy = context.operator_id.is_some() && !context.chain.get_view().tip.state.is_idle();
        if is_busy || health.fault.is_some() || next_probe_time <= now {
            next_probe_time = now + context.time_unit() / 2;
            probers.iter().for_each(|prober| prober.requests.try_send(()).unwrap_or_default());
        }
        fault_gauge.set(health.fault.is_some().into());
        sync_gauge.set(health.sync_duration.as_millis() as i64);
        let threshold = if is_slow { SLOW_SYNC_DURATION / 2 } else { SLOW_SYNC_DURATION };
        let sync_ms = health.sync_duration.as_millis();
        match (std::mem::replace(&mut is_slow, health.sync_duration >= threshold), is_slow) {
            (false, true) => tracing::warn!(sync_ms, "the disk's syncs are slow"),
            (true, false) => tracing::info!(sync_ms, "the disk's syncs are fast again"),
            _ => {}
        }
        publish_health(&context, &context.disk_health, health);
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

/// Configured `disks` are as healthy as the best one, which gets the new copies.
fn assess_disks(probers: &[Prober], disks: &[DiskStatus], now: Instant) -> DiskHealth {
    let sync_duration = disks.iter().filter(|disk| disk.takes_copies()).map(|disk| disk.sync_duration).min();
    let fault = (sync_duration.is_none() && !disks.is_empty()).then_some(DiskFault::NoReplicaDisk);
    let best_disk = DiskHealth { fault, sync_duration: sync_duration.unwrap_or_default() };
    let results = probers.iter().map(|prober| prober.history.lock().assess(now, prober.directory));
    results.chain([best_disk]).fold(DiskHealth::default(), |first, second| DiskHealth {
        fault: first.fault.or(second.fault),
        sync_duration: first.sync_duration.max(second.sync_duration),
    })
}

fn publish_health(context: &NodeContext, sender: &watch::Sender<DiskHealth>, health: DiskHealth) {
    if sender.send_replace(health.clone()).fault == health.fault {
        return;
    }
    let data_dir = context.config.data_dir.display();
    match health.fault {
        Some(fault) => tracing::error!(%data_dir, "this node takes no new work, because {fault}"),
        None => tracing::info!(%data_dir, "the disk works again"),
    }
    // The `synced` gauge follows the views, and a stalled chain publishes none.
    context.chain.views.send_modify(|_| {});
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    fn finish_probe(history: &mut ProbeHistory, start_time: Instant, duration_ms: u64, error: Option<Errno>) {
        history.running_since = Some(start_time);
        let result = error.map_or(Ok(()), |errno| Err(errno.into()));
        history.record_result(start_time + Duration::from_millis(duration_ms), result);
    }

    #[test]
    fn only_repeated_device_errors_are_a_fault() {
        let (mut history, now) = (ProbeHistory::default(), Instant::now());
        let [io, read_only, full, no_files] = [Errno::IO, Errno::ROFS, Errno::NOSPC, Errno::MFILE].map(Some);
        let faults = [io, io, None, full, full, no_files, no_files, io, read_only, io, no_files, None].map(|error| {
            finish_probe(&mut history, now, 1, error);
            history.assess(now, Directory::Replica).fault.is_some()
        });
        assert_eq!(Vec::from_iter((0..faults.len()).filter(|&index| faults[index])), [9, 10]);
    }

    #[test]
    fn one_slow_sync_is_ignored_and_a_hung_one_is_a_fault() {
        let (mut history, now) = (ProbeHistory::default(), Instant::now());
        let durations_ms = [2, 900, 3, 1_000, 1_100, 4].map(|duration_ms| {
            finish_probe(&mut history, now, duration_ms, None);
            history.assess(now, Directory::Data).sync_duration.as_millis()
        });
        assert_eq!(durations_ms, [0, 2, 3, 3, 1_000, 4]);

        history.running_since = Some(now);
        let expected = DiskHealth { fault: None, sync_duration: STALL_TIMEOUT / 4 };
        assert_eq!(history.assess(now + STALL_TIMEOUT / 2, Directory::Data), expected);
        assert!(history.assess(now + STALL_TIMEOUT, Directory::Data).is_chain_stalled());
        assert!(!history.assess(now + STALL_TIMEOUT, Directory::Replica).is_chain_stalled());
    }

    #[test]
    fn deleted_directory_passes_and_dangling_link_fails() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("replicas");
        probe_directory(&path).unwrap();
        assert!(!path.exists());
        std::os::unix::fs::symlink(directory.path().join("unmounted"), &path).unwrap();
        assert!(probe_directory(&path).is_err());
    }
}
