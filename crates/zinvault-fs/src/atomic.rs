//! Files that appear complete and durable, or not at all.

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::{create_directory, get_parent_directory, is_random_name, list_own_files, sync_directory};

/// The mode of a file that holds a secret.
pub const OWNER_ONLY_MODE: u32 = 0o600;
/// The mode of any other file, before the umask.
pub const DEFAULT_MODE: u32 = 0o666;

const TEMPORARY_PREFIX: &str = ".zinvault-";
const TEMPORARY_NAME_LENGTH: usize = 6;

/// Creates a temporary file in the directory of `path`, which it creates too. Dropping the result deletes the file.
pub fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    let directory = get_parent_directory(path);
    create_directory(directory)?;
    tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .rand_bytes(TEMPORARY_NAME_LENGTH)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)
}

/// Removes the files of [`create_temporary_file`] that a crash left in `directory`, which no other process may use.
pub fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    list_temporary_files(directory)?.into_iter().try_for_each(std::fs::remove_file)
}

/// Like [`create_temporary_file`], with a lock that [`list_abandoned_files`] respects, if the file system has locks.
pub fn create_locked_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    create_temporary_file(path, mode).inspect(|file| drop(file.as_file().try_lock()))
}

/// Lists the temporary files in `directory` that no process has locked.
pub fn list_abandoned_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_unlocked = |file: File| !matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    let mut paths = list_temporary_files(directory)?;
    paths
        .retain(|path| path.symlink_metadata().is_ok_and(|it| it.is_file()) && File::open(path).is_ok_and(is_unlocked));
    Ok(paths)
}

fn list_temporary_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let parse_name =
        |name: &str| is_random_name(name.strip_prefix(TEMPORARY_PREFIX)?, TEMPORARY_NAME_LENGTH).then_some(());
    Ok(list_own_files(directory, parse_name)?.into_iter().map(|((), path)| path).collect())
}

/// Syncs `file`, renames it to `path` and syncs the directory.
pub fn commit_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    crate::sync_all(file.as_file())?;
    file.into_temp_path().persist(path)?;
    sync_directory(get_parent_directory(path))
}

/// Follows the symbolic links at `path`, since a rename would replace a link, a device or a pipe instead of writing to it.
pub fn resolve_output_path(path: &Path) -> io::Result<PathBuf> {
    match path.metadata() {
        Ok(metadata) if !metadata.is_file() => Err(io::Error::other("it is not a regular file")),
        // This includes links that form a loop.
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ if path.is_symlink() => resolve_output_path(&get_parent_directory(path).join(path.read_link()?)),
        _ => Ok(path.to_owned()),
    }
}

/// Creates or replaces the file at `path`, or the target of a symbolic link there.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let path = &resolve_output_path(path)?;
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(content)?;
    commit_file(file, path)
}

/// Like [`replace_file`], for a file that one thread writes, in a directory that exists.
///
/// The temporary file is always `path` with `.tmp` appended, so repeated crashes leave at most one behind.
pub fn replace_single_writer_file(path: &Path, content: &[u8]) -> io::Result<()> {
    stream_single_writer_file(path, |file| file.write_all(content))
}

/// Like [`replace_single_writer_file`], with the content that `write_content` writes.
pub fn stream_single_writer_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(path.file_name().unwrap_or_default()).rand_bytes(0).suffix(".tmp");
    let mut file = builder.make_in(get_parent_directory(path), |path| File::create(path))?;
    write_content(file.as_file_mut())?;
    commit_file(file, path)
}

/// Creates the file at `path`, and fails if it exists.
pub fn create_new_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(content)?;
    publish_new_file(file, path)?;
    sync_directory(get_parent_directory(path))
}

/// Syncs `file` and renames it to `path`, which must not exist. The rename is durable once the directory is synced.
pub fn publish_new_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    crate::sync_all(file.as_file())?;
    Ok(file.into_temp_path().persist_noclobber(path)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn single_writer_overwrites_the_temporary_file_of_a_crash() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("snapshot");
        std::fs::write(path.with_added_extension("tmp"), "an interrupted write").unwrap();
        replace_single_writer_file(&path, b"new").unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"new");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }
}
