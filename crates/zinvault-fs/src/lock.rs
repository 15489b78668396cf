//! Advisory locks that keep two processes from using one directory or key.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use crate::create_directory;

/// Locks the existing file or directory at `path` until the result is dropped or the process ends.
pub fn lock_path(path: &Path) -> io::Result<File> {
    lock_file(File::open(path)?)
}

/// Creates `directory` and locks the file `lock` in it, like [`lock_path`].
pub fn lock_directory(directory: &Path) -> io::Result<File> {
    create_directory(directory)?;
    lock_file(File::options().append(true).create(true).open(directory.join("lock"))?)
}

fn lock_file(file: File) -> io::Result<File> {
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::ResourceBusy, "it is in use by another process"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_lock_fails_until_the_first_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        for acquire_lock in [lock_path, lock_directory] {
            let lock = acquire_lock(directory.path()).unwrap();
            assert_eq!(acquire_lock(directory.path()).unwrap_err().kind(), io::ErrorKind::ResourceBusy);
            drop(lock);
            acquire_lock(directory.path()).unwrap();
        }
    }
}
