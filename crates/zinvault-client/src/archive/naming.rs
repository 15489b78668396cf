//! Decides where the files of a `put` appear in the catalog.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::StreamExt;
use zinvault_ledger::deal::DealEntry;

use super::scan::{Root, Scan};
use super::{ArchiveError, ArchivePath, IoContext, run_blocking};
use crate::FileDigest;
use crate::catalog::{Attributes, Change, Entry, Naming, Origin, View, Write, compute_next_time};

/// What storing a tree under some name would do to the current entries.
#[derive(PartialEq, Eq)]
enum Overlap {
    /// The name is not in the catalog.
    UnusedName,
    None,
    /// It has entries from this same local path.
    OwnEntries,
    /// It would replace a file from another local path.
    Conflict,
}

/// Identifies the local file or directory at `path`.
pub(super) fn compute_origin(path: &Path) -> Origin {
    // A link such as `latest` stays one origin while its target changes.
    let resolve_parent = || Some(zinvault_fs::get_parent_directory(path).canonicalize().ok()?.join(path.file_name()?));
    let path = resolve_parent().or_else(|| path.canonicalize().ok()).unwrap_or_else(|| path.to_owned());
    let mut hash = [0; 8];
    blake3::Hasher::new().update(path.as_os_str().as_bytes()).finalize_xof().fill(&mut hash);
    Origin::LocalPath(u64::from_le_bytes(hash))
}

fn get_base_name(path: &Path) -> OsString {
    let get_canonical_name = || Some(path.canonicalize().ok()?.file_name()?.to_owned());
    path.file_name().map(OsString::from).or_else(get_canonical_name).unwrap_or("root".into())
}

/// Names each of `paths` by its last component. It adds a suffix such as `~2` if an earlier one of `paths` has that
/// name, or if the name would hide files that came from another local path.
pub(super) async fn select_roots(scan: &Scan, paths: &[PathBuf], view: &View) -> Result<Vec<Root>, ArchiveError> {
    let (mut roots, mut used_names) = (Vec::new(), BTreeSet::new());
    for path in paths {
        let (base_name, origin, mut selected_root) = (get_base_name(path).into_vec(), compute_origin(path), None);
        for copy_number in 1.. {
            let suffix = if copy_number == 1 { String::new() } else { format!("~{copy_number}") };
            let name = ArchivePath::new([&base_name, suffix.as_bytes()].concat()).with_path("store", path)?;
            if used_names.contains(&name) {
                continue;
            }
            let root = Root { path: path.clone(), name, origin };
            match find_overlap(scan, &root, view).await {
                Overlap::Conflict => {}
                Overlap::None => selected_root = selected_root.or(Some(root)),
                overlap => {
                    let root = selected_root.filter(|_| overlap == Overlap::UnusedName).unwrap_or(root);
                    if root.name.as_bytes() != base_name {
                        let name = root.name.as_path();
                        tracing::warn!("listing {path:?} as {name:?}, since other files have its name; see --as");
                    }
                    used_names.insert(root.name.clone());
                    roots.push(root);
                    break;
                }
            }
        }
    }
    Ok(roots)
}

async fn find_overlap(scan: &Scan, root: &Root, view: &View) -> Overlap {
    let name = root.name.as_bytes();
    if view.find_entry(name).await.is_none() && view.list_entries(&[name, b"/"].concat()).read_entry().await.is_none() {
        return Overlap::UnusedName;
    }
    let (mut files, mut overlap) = (Arc::new(scan.with_roots(vec![root.clone()])).list_files(), Overlap::None);
    while let Some(file) = files.next().await {
        let Ok(archive_path) = file.archive_path else { continue };
        match view.find_entry(archive_path.as_bytes()).await {
            Some(entry) if entry.attributes.origin == root.origin => overlap = Overlap::OwnEntries,
            Some(Entry { digest, attributes: Attributes { origin: Origin::LocalPath(_), .. }, .. }) => {
                let is_equal =
                    move || file.size == digest.size && FileDigest::from_file(&file.path).ok() == Some(digest);
                if !run_blocking(is_equal).await {
                    return Overlap::Conflict;
                }
            }
            _ => {}
        }
    }
    overlap
}

/// Builds the change that lists `deal` at `path`, with the deletions of [`build_local_write`].
pub(super) async fn describe_local_file(
    view: &View,
    deal: &DealEntry,
    path: Option<&ArchivePath>,
    origin: Origin,
) -> Change {
    let Write { naming, mut change, .. } = build_local_write(view, path, origin).await;
    change.append(view.describe_upload(deal, naming.unwrap_or_default()).await);
    change
}

/// Builds the write that lists a file at `path`. It deletes the names that the tree's new shape contradicts: a file
/// where a directory is now, and the files of a directory where a file is now.
pub(super) async fn build_local_write(view: &View, path: Option<&ArchivePath>, origin: Origin) -> Write {
    let (path, attributes) = (path.map(ArchivePath::as_bytes), Attributes { origin, ..Attributes::default() });
    let mut write = Write::from(Naming { path: path.map(Vec::from), attributes });
    let Some(path) = path else { return write };
    let mut remove_own_entry = |entry: Entry| {
        if [origin, Origin::Manifest].contains(&entry.attributes.origin) {
            write.change.remove_entry(&entry.path, compute_next_time(Some(entry.modified_at_ms)));
        }
    };
    for end in memchr::memchr_iter(b'/', path).collect::<Vec<_>>() {
        view.find_entry(&path[..end]).await.map(&mut remove_own_entry);
    }
    let mut descendants = view.list_entries(&[path, b"/"].concat());
    while let Some(entry) = descendants.read_entry().await {
        remove_own_entry(entry);
    }
    write
}

/// Returns whether `write` would change nothing in `view`.
pub(super) async fn is_listed(view: &View, write: &Write, deal: &DealEntry) -> bool {
    write.change.is_empty() && view.has_upload(deal, &write.naming.clone().unwrap_or_default()).await
}
