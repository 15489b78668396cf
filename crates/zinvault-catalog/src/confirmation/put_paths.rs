//! Computes and saves the confirmations of one `put`.

use std::collections::HashMap;

use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::MAX_ENTRY_BYTES;
use zinvault_ledger::ids::FileId;

use super::{ObservedState, can_be_confirmed};
use crate::intent::can_append_entry;
use crate::records::{NAME_SECTION, build_key};
use crate::tree::{Cursor, get_next_key, split_time};
use crate::{Catalog, Change, Entry, View};

/// The paths of one `put`.
pub struct PutPaths {
    /// By the hash of the path. A skipped path has its file id, and a written one has none.
    file_ids: HashMap<[u8; 16], Option<FileId>>,
    state: ObservedState,
}

fn hash_path(path: &[u8]) -> [u8; 16] {
    let mut hash = [0; 16];
    blake3::Hasher::new().update(path).finalize_xof().fill(&mut hash);
    hash
}

/// The names of one argument of `put`, deleted ones included.
struct RootCursor {
    records: Cursor,
    /// The first path after them.
    end: Vec<u8>,
}

impl RootCursor {
    fn open(view: &View, root: &[u8]) -> Self {
        let end = root.strip_suffix(b"/").map_or_else(|| get_next_key(root), |name| [name, &[b'/' + 1]].concat());
        Self { records: view.sources.open_cursor(build_key(NAME_SECTION, root)), end }
    }

    /// Returns the next path, its content and the time of its last change.
    async fn read_name(&mut self) -> Option<(Vec<u8>, Option<Entry>, u64)> {
        let (key, value) = self.records.read_record().await.filter(|(key, _)| key[1..] < self.end[..])?;
        Some((key[1..].to_vec(), Entry::decode(&key[1..], &value), split_time(&value).0))
    }
}

/// A `root` is the path of a file, or that of a directory with a final slash.
impl PutPaths {
    /// Call it after the catalog has been fetched, and before any local file is read.
    pub fn new(catalog: &Catalog) -> Self {
        let snapshot = catalog.snapshot.lock().clone();
        let start_time_ms = catalog.estimate_start_time(&snapshot);
        let state = ObservedState {
            height: snapshot.height,
            start_time_ms,
            fails_conditions: snapshot.has_exclusive_commits,
            max_time_ms: snapshot.get_clock(),
        };
        Self { file_ids: HashMap::new(), state }
    }

    /// Adds `path`, which has `file_id` after `change`, and the paths that `change` sets or deletes.
    pub fn add_file(&mut self, path: &[u8], file_id: FileId, change: &Change) {
        self.file_ids.entry(hash_path(path)).or_insert(Some(file_id));
        let written_paths = change.0.iter().filter_map(|(key, _)| key.strip_prefix(&[NAME_SECTION]));
        self.file_ids.extend(written_paths.map(|path| (hash_path(path), None)));
    }

    pub fn has_skipped_path(&self) -> bool {
        self.file_ids.values().any(Option::is_some)
    }

    /// Builds the confirmations of the skipped paths. A path of `view` that the `put` lacks ends a range.
    ///
    /// A directory without such a path always gets one, so that a first `put` has the same price if it is resumed.
    pub async fn build_confirmations(&self, view: &View, roots: &[Vec<u8>]) -> Result<Change, ClientError> {
        let mut change = Change::default();
        let mut add_range = |start: &[u8], end: &[u8], time_ms: Option<u64>| {
            if let Some(time_ms) = time_ms {
                change.add_confirmation(
                    start..end,
                    ObservedState { max_time_ms: time_ms.max(self.state.max_time_ms), ..self.state },
                );
            }
        };
        for root in if self.file_ids.is_empty() { &[] } else { roots } {
            let (mut cursor, mut start, mut max_skipped_time_ms) = (RootCursor::open(view, root), root.clone(), None);
            while let Some((path, entry, _)) = cursor.read_name().await {
                let Some(entry) = entry.filter(can_be_confirmed) else { continue };
                match self.file_ids.get(&hash_path(&path)) {
                    Some(&file_id) if file_id == Some(entry.digest.file_id) => {
                        max_skipped_time_ms = max_skipped_time_ms.max(Some(entry.modified_at_ms));
                    }
                    Some(_) => {}
                    None => {
                        add_range(&start, &path, max_skipped_time_ms.take());
                        start = get_next_key(&path);
                    }
                }
            }
            let is_whole_directory = root.ends_with(b"/") && start == *root;
            add_range(&start, &cursor.end, max_skipped_time_ms.or(is_whole_directory.then_some(0)));
        }
        match view.check_complete() {
            Err(_) if !self.has_skipped_path() => Ok(Change::default()),
            result => result.map(|()| change),
        }
    }

    /// Lists the skipped paths of `root` that a write from before the `put` has changed, each with its expected file id.
    pub async fn list_replaced_paths(&self, view: &View, root: &[u8]) -> Result<Vec<(Vec<u8>, FileId)>, ClientError> {
        let (mut cursor, mut changes) = (RootCursor::open(view, root), Vec::new());
        while let Some((path, entry, time_ms)) = cursor.read_name().await {
            if let Some(&Some(file_id)) = self.file_ids.get(&hash_path(&path))
                && entry.is_none_or(|entry| entry.digest.file_id != file_id)
            {
                changes.push((time_ms, (path, file_id)));
            }
        }
        let times = changes.iter().map(|(time_ms, _)| *time_ms).collect();
        let earlier_times = view.select_earlier_writes(self.state.height, &times).await;
        changes.retain(|(time_ms, _)| *time_ms <= self.state.start_time_ms || earlier_times.contains(time_ms));
        view.check_complete().map(|()| changes.into_iter().map(|(_, change)| change).collect())
    }
}

impl Catalog {
    /// Returns whether `confirmations` get an entry of their own, because they fit into one and no commit is due.
    pub fn needs_confirmation_entry(&self, confirmations: &Change) -> bool {
        let snapshot = self.snapshot.lock().clone();
        !confirmations.is_empty()
            && self.count_unpublished_records() == 0
            && confirmations.count_bytes() as u64 <= MAX_ENTRY_BYTES / 2
            && snapshot.has_log
            && can_append_entry(&snapshot)
    }

    /// Saves the confirmations of `paths` in the log, or adds them to the next commit.
    pub async fn confirm_paths(&self, paths: &PutPaths, roots: &[Vec<u8>]) -> Result<(), ClientError> {
        let confirmations = paths.build_confirmations(&self.get_local_view(), roots).await?;
        match self.needs_confirmation_entry(&confirmations) {
            true => self.apply_write(&self.begin_write(confirmations.into()), None).await.map(drop),
            false => self.apply_change(confirmations).await,
        }
    }
}
