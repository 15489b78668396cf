//! A checksummed copy of a small file whose public format has no room for a checksum.

use std::path::Path;
use std::{fs, io};

use crate::frame::{append_frame, read_frame};
use crate::{DEFAULT_MODE, replace_file};

const EXTENSION: &str = "backup";
/// Two versions of a file must differ in more bytes than this, as they do if they contain different hashes.
const MAX_DAMAGED_BYTE_COUNT: usize = 16;

/// Stores a copy of the file at `path` beside it.
pub fn write_backup(path: &Path) -> io::Result<()> {
    let mut frame = Vec::new();
    append_frame(&mut frame, &fs::read(path)?);
    replace_file(&path.with_added_extension(EXTENSION), &frame, DEFAULT_MODE)
}

/// Restores the file at `path` if it differs from its copy in a few bytes. Otherwise it is intact or another version.
pub fn restore_from_backup(path: &Path) {
    let [content, frame] = [path, &path.with_added_extension(EXTENSION)].map(|path| fs::read(path).unwrap_or_default());
    let Ok(Some(backup)) = read_frame(&mut &frame[..], content.len()) else { return };
    let difference_count = content.iter().zip(&backup).filter(|(found, expected)| found != expected).count();
    if content.len() == backup.len() && (1..=MAX_DAMAGED_BYTE_COUNT).contains(&difference_count) {
        let result = replace_file(path, &backup, DEFAULT_MODE);
        tracing::warn!(path = %path.display(), ?result, "restoring a damaged file from its backup");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flipped_bit_is_undone_and_another_version_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        fs::write(&path, [1; 32]).and_then(|()| write_backup(&path)).unwrap();
        for (content, expected) in [([&[1; 31][..], &[3]].concat(), [1; 32]), (vec![2; 32], [2; 32])] {
            fs::write(&path, content).unwrap();
            restore_from_backup(&path);
            assert_eq!(fs::read(&path).unwrap(), expected);
        }
    }
}
