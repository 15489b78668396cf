//! File operations that fail with a [`crate::StoreError`].

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

pub use zinvault_fs::frame::{FRAME_HEADER_LENGTH, append_frame, read_frame};

use crate::{IoContext, StoreResult};

/// Makes the entries of the directory at `path` durable.
pub fn sync_directory(path: &Path) -> StoreResult<()> {
    zinvault_fs::sync_directory(path).with_path("sync directory", path)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> StoreResult<()> {
    sync_directory(zinvault_fs::get_parent_directory(path))
}

/// Durably creates the directory at `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> StoreResult<()> {
    zinvault_fs::create_directory(path).with_path("create directory", path)
}

/// Durably replaces the content of `path`. After a crash the file has either its old or its new content.
pub fn replace_file(path: &Path, content: &[u8]) -> StoreResult<()> {
    zinvault_fs::replace_single_writer_file(path, content).with_path("replace", path)
}

/// Reads the whole file at `path`, or returns `None` if it does not exist.
pub fn read_optional_file(path: &Path) -> StoreResult<Option<Vec<u8>>> {
    ignore_not_found(fs::read(path)).with_path("read", path)
}

/// See [`zinvault_fs::list_own_files`].
pub fn list_own_files<T: Ord>(
    directory: &Path,
    parse_name: impl Fn(&str) -> Option<T>,
) -> StoreResult<Vec<(T, PathBuf)>> {
    zinvault_fs::list_own_files(directory, parse_name).with_path("list", directory)
}

/// Removes the file at `path` if it exists. The removal is not yet durable.
pub fn remove_optional_file(path: &Path) -> StoreResult<()> {
    ignore_not_found(fs::remove_file(path)).map(drop).with_path("remove", path)
}

/// Turns the error for a missing file into `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Returns the bytes that this process may still write to the file system that holds `path`.
pub fn get_available_bytes(path: &Path) -> StoreResult<u64> {
    let statistics = rustix::fs::statvfs(path).map_err(io::Error::from).with_path("get the free space of", path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Frees the disk space of `range`, which then reads as zeros. It does nothing where sparse files are unsupported.
pub(crate) fn punch_hole(file: &std::fs::File, range: std::ops::Range<u64>) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match fallocate(file, flags, range.start, range.end - range.start) {
            Err(rustix::io::Errno::OPNOTSUPP) => {}
            result => return Ok(result?),
        }
    }
    tracing::debug!(?file, ?range, "the file system cannot free a part of a file");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_file_has_the_new_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a/b/value");
        assert_eq!(read_optional_file(&path).unwrap(), None);
        create_directory(path.parent().unwrap()).unwrap();
        replace_file(&path, b"old").unwrap();
        replace_file(&path, b"new").unwrap();
        assert_eq!(read_optional_file(&path).unwrap().unwrap(), b"new");
    }
}
