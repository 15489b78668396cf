//! Files that appear complete and durable, or not at all.

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

/// The mode of a file that holds a secret.
pub const OWNER_ONLY_MODE: u32 = 0o600;
/// The mode of any other file, before the umask.
pub const DEFAULT_MODE: u32 = 0o666;

/// Returns the directory that contains `path`.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Creates a temporary file in the directory of `path`, which it creates too. Dropping the result deletes the file.
pub fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    let directory = get_parent_directory(path);
    create_directory(directory)?;
    tempfile::Builder::new().prefix(".zinvault-").permissions(Permissions::from_mode(mode)).tempfile_in(directory)
}

/// Syncs `file`, renames it to `path` and syncs the directory.
pub fn commit_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_directory(get_parent_directory(path))
}

/// Creates or replaces the file at `path`.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(content)?;
    commit_file(file, path)
}

/// Creates the file at `path`, and fails if it exists.
pub fn create_new_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(content)?;
    commit_new_file(file, path)
}

/// Like [`commit_file`], but fails if `path` exists.
pub fn commit_new_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    sync_directory(get_parent_directory(path))
}

/// Creates `directory` and locks it against other processes until the result is dropped.
pub fn lock_directory(directory: &Path) -> io::Result<File> {
    create_directory(directory)?;
    let file = File::create(directory.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::ResourceBusy, "the directory is in use by another process"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Makes the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Durably creates `directory` and its missing ancestors.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let parent = get_parent_directory(directory);
    if directory.is_dir() || parent == directory {
        return Ok(());
    }
    create_directory(parent)?;
    // Unlike `create_dir`, this succeeds if another thread has just created it.
    std::fs::create_dir_all(directory)?;
    sync_directory(parent)
}
