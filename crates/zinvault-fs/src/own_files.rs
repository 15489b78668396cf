//! Tells a store's own files from anything else in its directory, such as `lost+found` or an administrator's backup.

use std::io;
use std::path::{Path, PathBuf};

/// Appended to the name of a file that is kept because some of its records are unreadable.
pub const DAMAGED_EXTENSION: &str = "damaged";

/// Lists the files in `directory` whose whole name `parse_name` accepts, in ascending order of its results.
///
/// A store reads and deletes only these. A missing directory is empty.
pub fn list_own_files<T: Ord>(
    directory: &Path,
    parse_name: impl Fn(&str) -> Option<T>,
) -> io::Result<Vec<(T, PathBuf)>> {
    let entries = match std::fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        if let Some(parsed_name) = entry.file_name().to_str().and_then(&parse_name)
            && (entry.file_type().is_ok_and(|file_type| file_type.is_file()) || entry.path().is_file())
        {
            files.push((parsed_name, entry.path()));
        }
    }
    files.sort();
    Ok(files)
}

/// Parses `text` only if it is exactly a decimal number that is padded with zeros to `width` digits.
pub fn parse_padded_number(text: &str, width: usize) -> Option<u64> {
    text.parse().ok().filter(|number| format!("{number:0width$}") == text)
}

/// Returns whether `text` has the form of `length` random characters from `tempfile`.
pub fn is_random_name(text: &str, length: usize) -> bool {
    text.len() == length && text.bytes().all(|byte| byte.is_ascii_alphanumeric())
}

/// Renames the file at `path`, in place of its deletion, so that its store no longer reads it.
pub fn set_damaged_file_aside(path: &Path) -> io::Result<()> {
    let new_path = path.with_added_extension(DAMAGED_EXTENSION);
    tracing::warn!(path = %new_path.display(), "keeping a damaged file");
    std::fs::rename(path, new_path)
}
