//! The syncs of a node's files. They all pass through here, so that a test network can emulate a slow disk.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// How often a delayed sync checks whether its delay has been lowered.
const DELAY_POLL_INTERVAL: Duration = Duration::from_millis(20);

static EMULATED_DELAY_MS: AtomicU64 = AtomicU64::new(0);

/// Runs `fdatasync` on `file`.
pub fn sync_data(file: &File) -> io::Result<()> {
    wait_for_emulated_delay();
    file.sync_data()
}

/// Runs `fsync` on `file`.
pub fn sync_all(file: &File) -> io::Result<()> {
    wait_for_emulated_delay();
    file.sync_all()
}

/// Adds `delay_ms` to every sync of this process, including those in progress. Only test networks call this.
pub fn set_emulated_sync_delay(delay_ms: u64) {
    EMULATED_DELAY_MS.store(delay_ms, Ordering::Relaxed);
}

fn wait_for_emulated_delay() {
    let (start_time, get_delay) = (Instant::now(), || Duration::from_millis(EMULATED_DELAY_MS.load(Ordering::Relaxed)));
    while let Some(remaining) = get_delay().checked_sub(start_time.elapsed()).filter(|it| !it.is_zero()) {
        std::thread::sleep(remaining.min(DELAY_POLL_INTERVAL));
    }
}
