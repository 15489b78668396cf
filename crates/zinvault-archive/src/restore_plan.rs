//! Maps a catalog's paths to one directory tree, in which no path is both a file and a directory.

use std::collections::BTreeSet;

use zinvault_catalog::{ArchivePath, Entry, EntryCursor, Origin, View};

use super::output_path::PathLimits;

/// An entry with its path below the output directory.
pub(super) struct PlannedEntry {
    pub entry: Entry,
    pub output_path: ArchivePath,
    /// Set for the empty object with which S3 clients mark a directory. Only the parent of `output_path` is created.
    pub is_directory_marker: bool,
}

/// Yields the entries to restore.
pub(super) struct RestorePlan<'a> {
    view: &'a View,
    limits: PathLimits,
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
    pub async fn new(view: &'a View, tree_path: &[u8], limits: PathLimits) -> Self {
        let mut cursor = view.list_tree(tree_path);
        Self { view, limits, next_entry: cursor.read_entry().await, cursor, stale_paths: BTreeSet::new() }
    }

    pub async fn read_entry(&mut self) -> Option<PlannedEntry> {
        loop {
            let entry = self.next_entry.take()?;
            self.next_entry = self.cursor.read_entry().await;
            if self.stale_paths.remove(&entry.path) {
                continue;
            }
            let may_be_directory = self.next_entry.as_ref().is_some_and(|next| next.path.starts_with(&entry.path));
            let conflict = if may_be_directory { self.resolve_conflict(&entry).await } else { Some(false) };
            let Some(is_also_directory) = conflict else { continue };
            let output_path = self.limits.map_path(self.view, &entry.path, is_also_directory).await;
            let is_directory_marker = entry.is_directory_marker();
            if output_path.as_bytes() != entry.path && !is_directory_marker {
                let (path, output_path) = (entry.as_path(), output_path.as_path());
                tracing::warn!("restoring {path:?} as {output_path:?}, since no file can have that path");
            }
            return Some(PlannedEntry { entry, output_path, is_directory_marker });
        }
    }

    /// Returns whether a directory has the path of `file`, or `None` if that directory has replaced it.
    async fn resolve_conflict(&mut self, file: &Entry) -> Option<bool> {
        let mut descendants = self.view.list_entries(&[&file.path[..], b"/"].concat());
        let (mut is_stale, mut is_directory) = (false, false);
        while let Some(descendant) = descendants.read_entry().await {
            is_stale |= is_superseded(file, &descendant);
            if is_superseded(&descendant, file) {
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
        Some(is_directory)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zinvault_catalog::memory_store::MemoryStore;
    use zinvault_catalog::{Attributes, Catalog, Change};
    use zinvault_client::AccountKey;
    use zinvault_ledger::crypto::Keyring;

    use super::*;

    /// Creates a new file for each of `paths`, and returns the output paths.
    async fn create_planned_files(paths: &BTreeSet<Vec<u8>>) -> Vec<Vec<u8>> {
        let account = AccountKey::new(Keyring::from_seed(&[1; 32]), None);
        let (catalog, mut change) =
            (Catalog::open(Arc::<MemoryStore>::default(), account, None).unwrap(), Change::default());
        for path in paths {
            change.set_entry(&Entry::new(path.clone(), &MemoryStore::build_deal(1), Attributes::default(), 1));
        }
        catalog.apply_write(&catalog.begin_write(change.into()), None).await.unwrap();
        let (view, directory, mut output_paths) =
            (catalog.fetch_view().await.unwrap(), tempfile::tempdir().unwrap(), Vec::new());
        let mut plan = RestorePlan::new(&view, b"", PathLimits::inspect_directory(directory.path()).unwrap()).await;
        while let Some(PlannedEntry { output_path, .. }) = plan.read_entry().await {
            let path = directory.path().join(output_path.as_path());
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::File::create_new(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
            output_paths.push(output_path.into_bytes());
        }
        assert_eq!(output_paths.len(), paths.len());
        output_paths
    }

    #[tokio::test]
    async fn every_path_gets_its_own_file_even_beside_an_earlier_restore() {
        let long_names = ["n".repeat(255), "n".repeat(256), "\u{5c71}".repeat(100) + ".pdf"];
        let names = ["", ".", "..", "a\0", "a_", "p", "p~file"].map(String::from);
        let names = Vec::from_iter(names.into_iter().chain(long_names));
        let pairs = names.iter().flat_map(|parent| names.iter().map(move |name| format!("{parent}/{name}")));
        let deep_paths = ["/".repeat(1024), "/".repeat(1023), format!("{}/", "d".repeat(200)).repeat(40) + "file"];
        let mut paths: BTreeSet<_> = pairs.chain(names.clone()).chain(deep_paths).map(String::into_bytes).collect();
        let output_paths = create_planned_files(&paths).await;
        for expected in ["p/p", "p/p~file", "p~file~2", "a_~file", &format!("p/{}", names[7])] {
            assert!(output_paths.contains(&expected.into()), "{expected}");
        }
        paths.extend(output_paths);
        create_planned_files(&paths).await;
    }
}
