//! Files that appear complete and durable, or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::{create_directory, get_parent_directory, sync_directory};

/// The mode of a file that holds a secret.
pub const OWNER_ONLY_MODE: u32 = 0o600;
/// The mode of any other file, before the umask.
pub const DEFAULT_MODE: u32 = 0o666;

/// Creates a temporary file in the directory of `path`, which it creates too. Dropping the result deletes the file.
pub fn create_temporary_file(path: &Path, mode: u32) -> io::Result<NamedTempFile> {
    let directory = get_parent_directory(path);
    create_directory(directory)?;
    tempfile::Builder::new().prefix(".zinvault-").permissions(Permissions::from_mode(mode)).tempfile_in(directory)
}

/// Syncs `file`, renames it to `path` and syncs the directory.
pub fn commit_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.into_temp_path().persist(path)?;
    sync_directory(get_parent_directory(path))
}

/// Creates or replaces the file at `path`.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let mut file = create_temporary_file(path, mode)?;
    file.write_all(content)?;
    commit_file(file, path)
}

/// Like [`replace_file`], for a file that one thread writes, in a directory that exists.
///
/// The temporary file is always `path` with `.tmp` appended, so repeated crashes leave at most one behind.
pub fn replace_single_writer_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(path.file_name().unwrap_or_default()).rand_bytes(0).suffix(".tmp");
    let mut file = builder.make_in(get_parent_directory(path), |path| File::create(path))?;
    file.as_file_mut().write_all(content)?;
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
    file.as_file().sync_all()?;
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
