//! Atomic writes of many small files at once.
//!
//! Creating or renaming a file locks its directory, and other threads spin on that lock. So one thread does both, and
//! only the syncs are concurrent.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::SystemTime;

use tempfile::NamedTempFile;

use crate::{DEFAULT_MODE, create_locked_temporary_file, get_parent_directory, sync_directory};

/// Enough for the file system to merge their journal commits and cache flushes.
const MAX_SYNC_THREADS: usize = 32;
/// Amortizes the cost of starting a thread.
const MIN_SYNCS_PER_THREAD: usize = 8;

/// One file for [`write_file_group`].
#[derive(Debug)]
pub struct FileWrite {
    pub path: PathBuf,
    pub content: Vec<u8>,
    /// If not set, the write fails if `path` exists.
    pub may_replace: bool,
    /// Replaces the time of the write.
    pub modified_time: Option<SystemTime>,
}

impl FileWrite {
    fn write_temporary_file(&self) -> io::Result<NamedTempFile> {
        let mut file = create_locked_temporary_file(&self.path, DEFAULT_MODE)?;
        file.write_all(&self.content)?;
        self.modified_time.map_or(Ok(()), |time| file.as_file().set_modified(time)).map(|()| file)
    }

    /// Returns the directory that has to be synced.
    fn rename_file(&self, file: NamedTempFile) -> io::Result<&Path> {
        if self.may_replace { file.persist(&self.path) } else { file.persist_noclobber(&self.path) }?;
        Ok(get_parent_directory(&self.path))
    }
}

/// Writes each file atomically and durably, with one sync per directory. All files are open at the same time.
///
/// Returns the results in the order of `writes`. A failed write does not affect the others.
pub fn write_file_group(writes: &[FileWrite]) -> Vec<io::Result<()>> {
    let files: Vec<_> = writes.iter().map(FileWrite::write_temporary_file).collect();
    let file_syncs = sync_concurrently(&files, |file| file.iter().try_for_each(|file| crate::sync_all(file.as_file())));
    let synced_files = file_syncs.into_iter().zip(files).map(|(result, file)| result.and(file));
    let renames: Vec<_> = writes.iter().zip(synced_files).map(|(write, file)| write.rename_file(file?)).collect();

    let directories = Vec::from_iter(renames.iter().flatten().copied().collect::<BTreeSet<_>>());
    let directory_syncs = sync_concurrently(&directories, |directory| sync_directory(directory));
    let directory_syncs: BTreeMap<_, _> = directories.into_iter().zip(directory_syncs).collect();
    let copy_error = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
    renames.into_iter().map(|directory| directory_syncs[directory?].as_ref().copied().map_err(copy_error)).collect()
}

/// Returns the result of `sync_item` for each of `items`, in their order.
fn sync_concurrently<T: Sync>(items: &[T], sync_item: impl Fn(&T) -> io::Result<()> + Sync) -> Vec<io::Result<()>> {
    let sync_chunk = |chunk: &[T]| chunk.iter().map(&sync_item).collect::<Vec<_>>();
    let chunk_length = items.len().div_ceil(MAX_SYNC_THREADS).max(MIN_SYNCS_PER_THREAD);
    if items.len() <= chunk_length {
        return sync_chunk(items);
    }
    thread::scope(|scope| {
        let spawn_thread = |chunk| (chunk, thread::Builder::new().spawn_scoped(scope, move || sync_chunk(chunk)));
        let threads: Vec<_> = items.chunks(chunk_length).map(spawn_thread).collect();
        let results = threads.into_iter().flat_map(|(chunk, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            // The process is at its thread limit.
            Err(_) => sync_chunk(chunk),
        });
        results.collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_write_affects_no_other_and_leaves_no_temporary_file() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        for name in ["kept", "replaced"] {
            std::fs::write(get_path(name), "old").unwrap();
        }
        let writes = [("kept/child", true), ("replaced", true), ("kept", false), ("created", false)].map(
            |(name, may_replace)| FileWrite {
                path: get_path(name),
                content: "new".into(),
                may_replace,
                modified_time: None,
            },
        );
        assert_eq!(Vec::from_iter(write_file_group(&writes).iter().map(Result::is_ok)), [false, true, false, true]);
        let contents = ["kept", "replaced", "created"].map(|name| std::fs::read_to_string(get_path(name)).unwrap());
        assert_eq!(contents, ["old", "new", "new"]);
        assert_eq!(directory.path().read_dir().unwrap().count(), 3);
    }

    #[test]
    fn sync_results_keep_the_order_of_the_items() {
        let expected = Vec::from_iter((0..100).map(|index| index % 7 != 0));
        let results = sync_concurrently(&expected, |is_ok| is_ok.then_some(()).ok_or(io::ErrorKind::Other.into()));
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), expected);
    }
}
