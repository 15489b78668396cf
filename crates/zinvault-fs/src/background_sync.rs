//! Writes a growing file to disk while its writer continues, so that the final sync has little left to do.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::thread::JoinHandle;

/// A sync starts once this many bytes have been written since the start of the previous one.
const MIN_SYNC_BYTES: u64 = 8 << 20;
/// The writer waits above this many. On a journalling file system, dirty pages delay the sync of every other file.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;

/// Runs at most one `fdatasync` of one file at a time.
#[derive(Debug, Default)]
pub struct BackgroundSync {
    unsynced_bytes: u64,
    /// The offsets that each sync evicts from the page cache.
    eviction_range: Option<Range<u64>>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl BackgroundSync {
    /// Has later syncs evict `byte_range`, which follows all earlier ones, from the page cache.
    ///
    /// A long write then reuses the same few pages. It displaces no cached data, and avoids first accesses to memory,
    /// which limit a writer to about 250 MB/s in a virtual machine that returns its free pages to the host.
    pub fn extend_eviction_range(&mut self, byte_range: Range<u64>) {
        self.eviction_range.get_or_insert(byte_range.clone()).end = byte_range.end;
    }

    /// Counts `length` bytes that were just written to `file`, and starts a sync if one is due.
    pub fn record_write(&mut self, file: &File, length: usize) -> io::Result<()> {
        self.unsynced_bytes += length as u64;
        let is_idle = self.thread.as_ref().is_none_or(JoinHandle::is_finished);
        if self.unsynced_bytes >= if is_idle { MIN_SYNC_BYTES } else { MAX_UNSYNCED_BYTES } {
            self.join_sync()?;
            let (file, eviction_range) = (file.try_clone()?, self.eviction_range.clone().unwrap_or_default());
            let sync_file = move || crate::sync_data(&file).map(|()| evict_pages(&file, eviction_range));
            self.thread = Some(std::thread::Builder::new().name("file-sync".to_owned()).spawn(sync_file)?);
            self.unsynced_bytes = 0;
        }
        Ok(())
    }

    /// Waits for the running sync. It must precede the final one, because the kernel reports a write error only once.
    pub fn join_sync(&mut self) -> io::Result<()> {
        let join_thread =
            |thread: JoinHandle<_>| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        self.thread.take().map_or(Ok(()), join_thread)
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn evict_pages(file: &File, byte_range: Range<u64>) {
    #[cfg(target_os = "linux")]
    if let Some(length) = std::num::NonZero::new(byte_range.end - byte_range.start)
        && let Err(error) = rustix::fs::fadvise(file, byte_range.start, Some(length), rustix::fs::Advice::DontNeed)
    {
        tracing::debug!(%error, ?byte_range, "cannot evict synced bytes from the page cache");
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn the_failure_of_a_background_sync_reaches_the_writer() {
        // A pipe cannot be synced.
        let file = File::from(OwnedFd::from(io::pipe().unwrap().1));
        let mut background_sync = BackgroundSync::default();
        background_sync.record_write(&file, MIN_SYNC_BYTES as usize).unwrap();
        assert!(background_sync.record_write(&file, MAX_UNSYNCED_BYTES as usize).is_err());
        background_sync.record_write(&file, 0).unwrap();
        assert!(background_sync.join_sync().is_err());
    }
}
