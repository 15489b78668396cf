//! Directories whose entries survive a power loss.

use std::fs::File;
use std::io;
use std::path::Path;

/// Returns the directory that contains `path`.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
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
