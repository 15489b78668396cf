//! Keeps the directories that no file's path implies. They are records of the catalog, and have no deal.

use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use walkdir::WalkDir;
use zinvault_catalog::{Change, View};
use zinvault_client::ClientError;
use zinvault_ledger::ids::Credits;

use super::output_path::PathLimits;
use super::restore::create_parent_directories;
use super::scan::{Root, Scan};
use super::{Archive, ArchiveError, ArchivePath, FileReport, IoContext, run_blocking};

/// Lists the empty directories at and below `root` by their paths in the catalog. The scan of the files reports errors.
fn list_local_directories(scan: &Scan, root: &Root) -> Vec<ArchivePath> {
    let walk = WalkDir::new(&root.path).sort_by_file_name().into_iter();
    let walk = walk.filter_entry(|entry| !entry.file_type().is_dir() || !scan.is_excluded(entry.path()));
    let (mut entries, mut paths) = (walk.peekable(), Vec::new());
    while let Some(entry) = entries.next() {
        // An unreadable directory is followed by its error.
        if let Ok(entry) = entry
            && entry.file_type().is_dir()
            && entries.peek().is_none_or(|next| next.as_ref().is_ok_and(|next| next.depth() <= entry.depth()))
        {
            let names = root.name.as_path().iter().chain(entry.path().strip_prefix(&root.path).into_iter().flatten());
            paths.extend(ArchivePath::new(PathBuf::from_iter(names).into_os_string().into_vec()));
        }
    }
    paths
}

/// Builds the change that lists the empty directories of `scan` that `view` lacks.
async fn describe_empty_directories(scan: Arc<Scan>, view: &View) -> Change {
    let list_paths = move || {
        let roots = scan.roots.iter().filter(|root| !root.is_revoked());
        Vec::from_iter(roots.flat_map(|root| list_local_directories(&scan, root)))
    };
    let mut change = Change::default();
    for path in run_blocking(list_paths).await {
        if !view.has_empty_directory(path.as_bytes()).await {
            change.add_empty_directory(path.as_bytes());
        }
    }
    change
}

impl Archive {
    /// Computes the price of [`Self::store_empty_directories`].
    pub(super) async fn quote_empty_directories(&self, scan: Arc<Scan>) -> Result<Credits, ClientError> {
        let catalog = self.catalog()?;
        let change = describe_empty_directories(scan, &catalog.get_local_view()).await;
        if change.is_empty() { Ok(0) } else { catalog.quote_write(&change.into(), false) }
    }

    /// Lists the empty directories of `scan` in the catalog.
    pub(super) async fn store_empty_directories(&self, scan: Arc<Scan>) -> Result<(), ClientError> {
        let catalog = self.catalog()?;
        let change = describe_empty_directories(scan, &catalog.get_local_view()).await;
        if !change.is_empty() {
            catalog.apply_write(&catalog.begin_write(change.into()), None).await?;
        }
        Ok(())
    }
}

/// Creates the empty directories at and below `tree_path`, and returns them. One that a file has replaced is skipped.
pub(super) async fn restore_empty_directories(
    view: &View,
    tree_path: &[u8],
    (output_directory, limits): (&Path, PathLimits),
    report_file: impl Fn(FileReport),
) -> Vec<ArchivePath> {
    let mut output_paths = Vec::new();
    for path in view.list_empty_directories(tree_path).await {
        let (path, mut is_replaced) = ([&path[..], b"/"].concat(), false);
        for end in memchr::memchr_iter(b'/', &path).collect::<Vec<_>>() {
            is_replaced |= view.find_entry(&path[..end]).await.is_some();
        }
        if is_replaced {
            continue;
        }
        // This is the path of a file in the directory.
        let (child_path, directory) = (limits.map_path(view, &path, false).await, output_directory.to_owned());
        output_paths.push(child_path.clone());
        let path = output_directory.join(child_path.as_path().parent().unwrap_or(Path::new("")));
        if let Err(error) = run_blocking(move || create_parent_directories(&directory, &child_path)).await {
            let result: Result<_, ArchiveError> = Err(error).with_path("restore", &path);
            report_file(FileReport { path, result });
        }
    }
    output_paths
}
