//! One configured disk: its probes, and the operations that a hang of it must not pass on to their callers.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::DiskConfig;
use super::marker::{DiskMarker, MarkerError};
use crate::{IoContext, StoreError, StoreResult};

/// The time between probes while the disk is in use or faulty.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The time between the probes of an idle disk, and between measurements of its space.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A disk hangs from this duration of a probe on. It bounds the time for which that disk occupies shared threads.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// It also hangs from this duration of one operation on, which may flush 32 MiB.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a waiting caller checks both.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Why a disk takes no new copies.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DiskFault {
    /// Its copies may still be readable.
    #[error("it cannot be written: {0}")]
    Unwritable(String),
    #[error("it is not available: {0}")]
    Unavailable(String),
    #[error("it belongs to another node: {0}")]
    Foreign(String),
    #[error("it does not respond")]
    Hung,
}

/// The latest knowledge of one disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskStatus {
    pub config: DiskConfig,
    /// With the time for which the disk has had any fault.
    pub fault: Option<(DiskFault, Duration)>,
    pub used_bytes: u64,
    /// What the file system and the quota leave.
    pub free_bytes: u64,
    /// The lesser duration of the last two probes.
    pub sync_duration: Duration,
    pub(super) available_bytes: u64,
    /// The device and the inode, once they have been read.
    pub(super) directory_id: Option<(u64, u64)>,
}

impl DiskStatus {
    /// Returns whether the disk gets new copies, given space.
    pub fn takes_copies(&self) -> bool {
        self.fault.is_none() && !self.config.drain
    }
}

#[derive(Default)]
struct Measurements {
    probe_start: Option<Instant>,
    probe_durations: [Duration; 2],
    /// The result of the last finished probe. `None` before the first one.
    probe_fault: Option<Option<DiskFault>>,
    fault_start: Option<Instant>,
    /// Whether an operation has started since the last probe.
    is_used: bool,
    used_bytes: u64,
    available_bytes: u64,
    directory_id: Option<(u64, u64)>,
}

/// Lists a disk's packs for the store, and returns their bytes. The flag says whether they may be other ones than before.
pub(super) type Scan = Box<dyn Fn(bool) -> StoreResult<u64> + Send>;

pub(super) struct Disk {
    pub config: DiskConfig,
    marker: DiskMarker,
    measurements: Mutex<Measurements>,
    running_count: AtomicUsize,
    /// The operations that still run after their callers have given up. Any of them may yet write.
    abandoned_count: Arc<AtomicUsize>,
    #[cfg(test)]
    pub monitor_stop: std::sync::OnceLock<()>,
}

/// Counts an abandoned operation until both its thread and its caller have dropped their references.
struct AbandonmentGuard {
    abandoned_count: Mutex<Option<Arc<AtomicUsize>>>,
}

impl Drop for AbandonmentGuard {
    fn drop(&mut self) {
        self.abandoned_count.get_mut().iter().for_each(|count| _ = count.fetch_sub(1, Ordering::SeqCst));
    }
}

impl Disk {
    pub fn new(config: DiskConfig, marker: DiskMarker) -> Self {
        let (measurements, running_count, abandoned_count) = Default::default();
        Self {
            config,
            marker,
            measurements,
            running_count,
            abandoned_count,
            #[cfg(test)]
            monitor_stop: Default::default(),
        }
    }

    pub fn get_status(&self) -> DiskStatus {
        let (mut state, now) = (self.measurements.lock(), Instant::now());
        let is_hung = state.probe_start.is_some_and(|start| now - start >= PROBE_TIMEOUT)
            || self.abandoned_count.load(Ordering::SeqCst) > 0;
        let fault =
            if is_hung { Some(DiskFault::Hung) } else { state.probe_fault.clone().unwrap_or(Some(DiskFault::Hung)) };
        state.fault_start = fault.as_ref().map(|_| state.fault_start.unwrap_or(now));
        let quota_bytes = self.config.quota_bytes.unwrap_or(u64::MAX);
        DiskStatus {
            config: self.config.clone(),
            fault: fault.zip(state.fault_start.map(|start| now - start)),
            used_bytes: state.used_bytes,
            free_bytes: state.available_bytes.min(quota_bytes.saturating_sub(state.used_bytes)),
            sync_duration: state.probe_durations[0].min(state.probe_durations[1]),
            available_bytes: state.available_bytes,
            directory_id: state.directory_id,
        }
    }

    pub fn has_finished_probe(&self) -> bool {
        self.measurements.lock().probe_fault.is_some()
    }

    pub fn is_probing(&self) -> bool {
        self.measurements.lock().probe_start.is_some()
    }

    /// Adjusts the space until the next measurement.
    pub fn add_used_bytes(&self, byte_count: i64) {
        let mut state = self.measurements.lock();
        state.used_bytes = state.used_bytes.saturating_add_signed(byte_count);
        state.available_bytes = state.available_bytes.saturating_add_signed(-byte_count);
    }

    /// Fails unless the disk's files can be reached.
    pub fn check_reachable(&self) -> StoreResult<()> {
        match self.get_status().fault {
            None | Some((DiskFault::Unwritable(_), _)) => Ok(()),
            Some((fault, _)) => Err(build_disk_error(&self.config.path, fault)),
        }
    }

    /// Runs `operation` on a thread of its own, and stops waiting for it once the disk hangs.
    ///
    /// With `may_create`, the marker is checked first, since an unmount leaves a directory on another file system.
    pub fn run_operation<T: Send + 'static>(
        &self,
        may_create: bool,
        operation: impl FnOnce() -> StoreResult<T> + Send + 'static,
    ) -> StoreResult<T> {
        self.check_reachable()?;
        let (marker_path, (sender, receiver)) = (may_create.then(|| self.marker.get_path()), sync_channel(1));
        let guard = Arc::new(AbandonmentGuard { abandoned_count: Mutex::default() });
        let thread_guard = guard.clone();
        let run_checked = move || {
            let result = match marker_path.filter(|path| !path.exists()) {
                Some(path) => Err(build_disk_error(&path, "the disk's marker is missing")),
                None => operation(),
            };
            drop(thread_guard);
            drop(sender.send(result));
        };
        let spawned = std::thread::Builder::new().name("disk-io".to_owned()).spawn(run_checked);
        spawned.with_path("start a thread for", &self.config.path)?;
        self.measurements.lock().is_used = true;
        self.running_count.fetch_add(1, Ordering::Relaxed);
        let start_time = Instant::now();
        let result = loop {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok(result) => break result,
                Err(RecvTimeoutError::Disconnected) => {
                    break Err(build_disk_error(&self.config.path, "an operation has panicked"));
                }
                Err(RecvTimeoutError::Timeout)
                    if start_time.elapsed() < OPERATION_TIMEOUT && self.check_reachable().is_ok() => {}
                Err(RecvTimeoutError::Timeout) => {
                    self.abandoned_count.fetch_add(1, Ordering::SeqCst);
                    *guard.abandoned_count.lock() = Some(self.abandoned_count.clone());
                    break Err(build_disk_error(&self.config.path, DiskFault::Hung));
                }
            }
        };
        self.running_count.fetch_sub(1, Ordering::Relaxed);
        result
    }

    /// Starts the thread that probes the disk until it is dropped. Nothing joins it, so a hang does not prevent the exit.
    pub fn start_monitor(self: &Arc<Self>, scan: Scan) -> StoreResult<()> {
        let disk = Arc::downgrade(self);
        let spawned =
            std::thread::Builder::new().name("disk-probe".to_owned()).spawn(move || run_monitor(&disk, &scan));
        spawned.map(drop).with_path("start a thread for", &self.config.path)
    }

    /// Returns `None` if the process is at a limit, which says nothing about the disk.
    fn probe(&self, was_reachable: bool, is_measurement_due: bool, scan: &Scan) -> Option<Option<DiskFault>> {
        let path = &self.config.path;
        let is_new = match self.marker.check_or_create() {
            Ok(is_new) => is_new,
            Err(MarkerError::Foreign(reason)) => return Some(Some(DiskFault::Foreign(reason))),
            Err(MarkerError::Io(error)) => {
                return (!is_process_limit(&error)).then(|| Some(DiskFault::Unavailable(error.to_string())));
            }
        };
        let start_time = Instant::now();
        let result = zinvault_fs::probe_device(path);
        {
            let mut state = self.measurements.lock();
            // A long listing is no hang.
            (state.probe_start, state.probe_durations) = (None, [state.probe_durations[1], start_time.elapsed()]);
        }
        if (is_new || !was_reachable || is_measurement_due)
            && let Err(error) = scan(is_new || !was_reachable).and_then(|used_bytes| self.store_space(used_bytes))
        {
            let is_limit = matches!(&error, StoreError::Io { source, .. } if is_process_limit(source));
            return (!is_limit).then(|| Some(DiskFault::Unavailable(error.to_string())));
        }
        let error = result.err().filter(|error| !is_resource_shortage(error));
        Some(error.map(|error| DiskFault::Unwritable(error.to_string())))
    }

    fn store_space(&self, used_bytes: u64) -> StoreResult<()> {
        let (path, available_bytes) = (&self.config.path, crate::durable::get_available_bytes(&self.config.path)?);
        let directory_id = path.metadata().map(|it| (it.dev(), it.ino())).with_path("inspect", path)?;
        let mut state = self.measurements.lock();
        (state.used_bytes, state.available_bytes, state.directory_id) =
            (used_bytes, available_bytes, Some(directory_id));
        Ok(())
    }
}

fn run_monitor(disk: &Weak<Disk>, scan: &Scan) {
    let mut next_measurement = Instant::now();
    while let Some(disk) = disk.upgrade() {
        #[cfg(test)]
        if disk.monitor_stop.get().is_some() {
            return;
        }
        let (mut state, now) = (disk.measurements.lock(), Instant::now());
        let is_used = std::mem::take(&mut state.is_used) || disk.running_count.load(Ordering::Relaxed) > 0;
        let is_measurement_due = now >= next_measurement;
        if is_used || is_measurement_due || state.probe_fault != Some(None) {
            let was_reachable = matches!(state.probe_fault, Some(None | Some(DiskFault::Unwritable(_))));
            state.probe_start = Some(now);
            let result =
                parking_lot::MutexGuard::unlocked(&mut state, || disk.probe(was_reachable, is_measurement_due, scan));
            (state.probe_start, state.probe_fault) = (None, result.or(state.probe_fault.take()));
            next_measurement = if is_measurement_due { now + IDLE_PROBE_INTERVAL } else { next_measurement };
        }
        drop(state);
        drop(disk);
        std::thread::sleep(PROBE_INTERVAL);
    }
}

/// The error is no [`StoreError::is_data_loss`], so nothing tries to heal the copy.
pub(super) fn build_disk_error(path: &Path, cause: impl std::fmt::Display) -> StoreError {
    let source = io::Error::new(io::ErrorKind::NotConnected, cause.to_string());
    StoreError::Io { operation: "use", path: PathBuf::from(path), source }
}

/// Returns whether `error` is a lack of space, memory or descriptors, which says nothing about the device.
pub fn is_resource_shortage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) || is_process_limit(error)
}

/// Returns whether `error` is a lack of memory or descriptors.
pub fn is_process_limit(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN))
}
