//! Maps a catalog's paths to one directory tree, in which no path is both a file and a directory.

use std::collections::BTreeSet;

use crate::catalog::{Entry, EntryCursor, Origin, View};

/// Appended to the name of a file that must share its path with a directory, as S3 allows.
const FILE_SUFFIX: &[u8] = b"~file";

/// Yields the entries to restore.
pub(super) struct RestorePlan<'a> {
    view: &'a View,
    cursor: EntryCursor,
    next_entry: Option<Entry>,
    /// Paths of manifests that a newer file contradicts, and that the cursor has not reached yet.
    stale_paths: BTreeSet<Vec<u8>>,
}

/// `put` deletes the names that a tree's new shape contradicts. Manifests did not.
fn is_superseded(entry: &Entry, other_entry: &Entry) -> bool {
    entry.attributes.origin == Origin::Manifest && entry.modified_at_ms < other_entry.modified_at_ms
}

impl<'a> RestorePlan<'a> {
    pub async fn new(view: &'a View, tree_path: &[u8]) -> Self {
        let mut cursor = view.list_tree(tree_path);
        Self { view, next_entry: cursor.read_entry().await, cursor, stale_paths: BTreeSet::new() }
    }

    pub async fn read_entry(&mut self) -> Option<Entry> {
        loop {
            let entry = self.next_entry.take()?;
            self.next_entry = self.cursor.read_entry().await;
            if self.stale_paths.remove(&entry.path) {
                continue;
            }
            let may_be_directory = self.next_entry.as_ref().is_some_and(|next| next.path.starts_with(&entry.path));
            if let Some(entry) = if may_be_directory { self.resolve_conflict(entry).await } else { Some(entry) } {
                return Some(entry);
            }
        }
    }

    async fn resolve_conflict(&mut self, mut file: Entry) -> Option<Entry> {
        let mut descendants = self.view.list_entries(&[&file.path[..], b"/"].concat());
        let (mut is_stale, mut is_directory) = (false, false);
        while let Some(descendant) = descendants.read_entry().await {
            is_stale |= is_superseded(&file, &descendant);
            if is_superseded(&descendant, &file) {
                tracing::warn!("skipping {:?}, since {:?} became a file", descendant.as_path(), file.as_path());
                self.stale_paths.insert(descendant.path);
            } else {
                is_directory = true;
            }
        }
        if is_stale {
            tracing::warn!("skipping the file {:?}, since it became a directory", file.as_path());
            return None;
        }
        if is_directory {
            file.path.extend(FILE_SUFFIX);
            tracing::warn!("restoring a file as {:?}, since a directory has its path", file.as_path());
        }
        Some(file)
    }
}
