//! Directories whose entries survive a power loss.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Returns the directory that contains `path`.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Finds the mount point of the file system that holds `path`, or its nearest ancestor that exists.
pub fn find_mount_point(path: &Path) -> io::Result<PathBuf> {
    let existing = std::path::absolute(path)?.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default();
    let device = existing.metadata()?.dev();
    let same_device = existing.ancestors().take_while(|path| path.metadata().is_ok_and(|it| it.dev() == device));
    Ok(same_device.last().unwrap_or(&existing).to_owned())
}

/// Makes the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    crate::sync_all(&File::open(directory)?)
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

/// Like [`create_directory`], but a missing parent is an error, because it may be on a disk that is not mounted.
pub fn create_leaf_directory(directory: &Path) -> io::Result<()> {
    let is_dangling_link = directory.is_symlink() && !directory.try_exists()?;
    let required = if is_dangling_link { &directory.read_link()? } else { get_parent_directory(directory) };
    if is_dangling_link || !required.try_exists()? {
        let message = format!("{} does not exist; check that its disk is mounted, or create it", required.display());
        return Err(io::Error::new(io::ErrorKind::NotFound, message));
    }
    create_directory(directory)
}
