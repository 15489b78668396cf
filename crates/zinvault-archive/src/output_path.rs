//! Gives every path of a catalog its own path in a file system.
//!
//! A name is kept if the file system can hold it. Any other gets a substitute that no path of the catalog uses.

use std::io;
use std::path::Path;

use zinvault_catalog::{ArchivePath, View};

/// Below `PATH_MAX`, by more than a substitute or a temporary name takes.
const MAX_ABSOLUTE_PATH_LENGTH: usize = 3968;
const MAX_NAME_LENGTH: usize = 255;
/// A substitute starts with this many bytes of its name.
const MAX_STEM_LENGTH: usize = 64;
const MAX_EXTENSION_LENGTH: usize = 8;
/// Appended to the name of a file that must share its path with a directory, as S3 allows.
const FILE_SUFFIX: &str = "~file";
const MAX_NUMBER_SUFFIX_LENGTH: usize = 8;

/// What one output directory can hold, in bytes.
#[derive(Clone, Copy)]
pub(super) struct PathLimits {
    max_name_length: usize,
    max_path_length: usize,
}

impl PathLimits {
    pub fn inspect_directory(directory: &Path) -> io::Result<Self> {
        let max_name_length = match rustix::fs::statvfs(directory)?.f_namemax as usize {
            length @ 1..MAX_NAME_LENGTH => length,
            _ => MAX_NAME_LENGTH,
        };
        let directory_length = std::path::absolute(directory)?.as_os_str().len();
        Ok(Self { max_name_length, max_path_length: MAX_ABSOLUTE_PATH_LENGTH.saturating_sub(directory_length) })
    }

    fn can_hold_name(&self, parent_length: usize, name: &[u8], suffix_length: usize) -> bool {
        let length = name.len() + suffix_length;
        !matches!(name, b"" | b"." | b"..")
            && memchr::memchr2(0, b'/', name).is_none()
            && length <= self.max_name_length
            && parent_length + length <= self.max_path_length
    }

    /// Maps `path`. `is_also_directory` is set for a file with other paths below it.
    pub async fn map_path(&self, view: &View, path: &[u8], is_also_directory: bool) -> ArchivePath {
        let (mut output, mut start) = (Vec::new(), 0);
        loop {
            // Past the length limit, the rest of the path is one name.
            let name_length = memchr::memchr(b'/', &path[start..])
                .filter(|_| output.len() + 2 * MAX_STEM_LENGTH < self.max_path_length);
            let name = &path[start..name_length.map_or(path.len(), |length| start + length)];
            let needs_suffix = is_also_directory && name_length.is_none();
            if !needs_suffix && self.can_hold_name(output.len(), name, 0) {
                output.extend(name);
            } else if self.can_hold_name(output.len(), name, FILE_SUFFIX.len() + MAX_NUMBER_SUFFIX_LENGTH) {
                output.extend(find_unused_name(view, &path[..start], [name, FILE_SUFFIX.as_bytes()].concat()).await);
            } else {
                output.extend(find_unused_name(view, &path[..start], build_substitute(name, needs_suffix)).await);
            }
            if name_length.is_none() {
                return ArchivePath::new(output).expect("every name was checked or replaced");
            }
            output.push(b'/');
            start += name.len() + 1;
        }
    }
}

/// Builds `STEM~HASH.EXTENSION`.
fn build_substitute(name: &[u8], is_also_directory: bool) -> Vec<u8> {
    let hash = blake3::Hasher::new().update(name).update(&[is_also_directory.into()]).finalize();
    let text = String::from_utf8_lossy(name).replace(['\0', '/'], "_");
    let extension_start = text.rfind('.').filter(|index| (2..=MAX_EXTENSION_LENGTH).contains(&(text.len() - index)));
    let (stem, extension) = text.split_at(extension_start.unwrap_or(text.len()));
    let stem: String = stem.char_indices().take_while(|(index, _)| *index < MAX_STEM_LENGTH).map(|it| it.1).collect();
    format!("{stem}~{}{extension}", &hash.to_hex()[..16]).into()
}

/// Returns `name`, with a number if the directory `parent` of the catalog has that name already.
async fn find_unused_name(view: &View, parent: &[u8], name: Vec<u8>) -> Vec<u8> {
    let (mut candidate, mut number) = (name.clone(), 1);
    while view.list_tree(&[parent, &candidate].concat()).read_entry().await.is_some() {
        number += 1;
        candidate = [&name, format!("~{number}").as_bytes()].concat();
    }
    candidate
}
