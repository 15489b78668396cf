//! Queries of a catalog's past: its deletions, and its paths at an earlier time.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use zinvault_client::ClientError;
use zinvault_ledger::ids::FileId;

use super::manifest_terms::MAX_CONCURRENT_LOOKUPS;
use super::records::{
    DELETION_SECTION, EMPTY_DIRECTORY_SECTION, NAME_SECTION, NONCE_LENGTH, decode_labelled_value, decode_value,
};
use super::snapshot::Snapshot;
use super::tree::{Sources, Table, UNASSIGNED_TIME, split_time};
use super::{Attributes, Catalog, Change, Entry, ListedFile, Origin, PathVersion, View, get_real_time, is_at_or_below};
use crate::time::get_current_time_ms;

/// The time and the file id of a path's change. A deletion has no file id.
type PathChange = (u64, Option<FileId>);

impl Catalog {
    /// Finds the change of each of `paths` that was current at `time_ms` in the heads of protocol version 2.
    ///
    /// Clients of that version overwrote a deletion, and the first time of content that returned to its path.
    async fn search_version2_heads(
        &self,
        current: &Snapshot,
        mut paths: Vec<Vec<u8>>,
        time_ms: u64,
    ) -> Result<Vec<(Vec<u8>, PathChange)>, ClientError> {
        let (mut next_id, mut changes) = (current.head_id, Vec::new());
        while let Some((head_id, path)) = next_id.zip(paths.first().map(|it| String::from_utf8_lossy(it).into_owned()))
        {
            let build_error = |cause| {
                ClientError::Catalog(format!(
                    "the state of {path:?} at that time is only in catalog revision {head_id} or an earlier one: {cause}"
                ))
            };
            next_id = self.read_revision(head_id).await.map_err(build_error)?.previous_id;
            let mut snapshot = Snapshot { head_id: Some(head_id), ..Snapshot::default() };
            snapshot.head.log_state = current.head.log_state.clone();
            let view = self.build_view(Arc::new(self.load_snapshot(snapshot, Default::default()).await));
            if !view.snapshot.has_writer_times {
                continue;
            }
            for path in std::mem::take(&mut paths) {
                match view.find_last_change(&path).await {
                    (_, change_time_ms) if change_time_ms > time_ms => paths.push(path),
                    (entry, change_time_ms) => {
                        changes.push((path, (change_time_ms, entry.map(|it| it.digest.file_id))))
                    }
                }
            }
            view.check_complete().map_err(build_error)?;
        }
        Ok(changes)
    }
}

impl ListedFile {
    /// Returns the end of the term that the file had at `time_ms`, or else of its first. It is 0 without a deal.
    fn find_expiry_at(&self, time_ms: u64) -> u64 {
        let deal = self.deals.iter().rfind(|deal| deal.recorded_at_ms <= time_ms).or(self.deals.first());
        deal.map_or(0, |deal| deal.expires_at_ms)
    }
}

impl View {
    /// Returns whether a part of the catalog has expired, so that its versions and deletions are missing.
    pub async fn has_expired_part(&self) -> bool {
        let has_expired_source = self.snapshot.has_missing_source() && self.snapshot.is_complete();
        has_expired_source || self.sources.search_key(vec![NAME_SECTION]).await.1
    }

    /// Lists every deletion of a path, in the order of the paths and then of the times.
    pub async fn list_deletions(&self) -> Vec<PathVersion> {
        let mut times = BTreeMap::<Vec<u8>, BTreeMap<u64, Option<String>>>::new();
        let mut cursor = self.sources.open_cursor(vec![DELETION_SECTION]);
        while let Some((key, value)) = cursor.read_record().await {
            if let Some((path, (rank, (), token))) = key.get(1 + NONCE_LENGTH..).zip(decode_labelled_value(&value)) {
                times.entry(path.to_vec()).or_default().insert(rank.time_ms, token);
            }
        }
        // Clients of protocol version 2 recorded a deletion only as a name without content.
        let mut cursor = self.sources.open_cursor(vec![NAME_SECTION]);
        while let Some((key, value)) = cursor.read_record().await {
            if let Some((rank, None::<()>)) = decode_value(&value) {
                times.entry(key[1..].to_vec()).or_insert_with(|| [(rank.time_ms, None)].into());
            }
        }
        let list_versions = |(path, times): (Vec<u8>, BTreeMap<_, _>)| {
            times.into_iter().map(move |(modified_at_ms, token)| PathVersion {
                path: path.clone(),
                modified_at_ms,
                token,
            })
        };
        times.into_iter().flat_map(list_versions).collect()
    }

    /// Builds a view with only the entries at and below `tree_path` that were current at `time_ms`.
    ///
    /// A replaced version has no attributes. It is left out with a warning if the network has dropped it, or if an
    /// expired run may have replaced it by then.
    pub async fn rewind_tree(&self, catalog: &Catalog, tree_path: &[u8], time_ms: u64) -> Result<View, ClientError> {
        let (mut last_changes, mut version2_times) = (BTreeMap::<_, PathChange>::new(), BTreeMap::<_, u64>::new());
        let mut add_change = |PathVersion { path, modified_at_ms, .. }, file_id| {
            if modified_at_ms <= time_ms && is_at_or_below(&path, tree_path) {
                let last_change = last_changes.entry(path).or_insert((modified_at_ms, file_id));
                *last_change = (modified_at_ms, file_id).max(*last_change);
            }
        };
        let (mut files, mut version_expiries) = (self.list_files(), BTreeMap::new());
        let now_ms = get_current_time_ms();
        while let Some(file) = files.read_file().await {
            for version in file.history.iter().filter(|it| is_at_or_below(&it.path, tree_path)) {
                let expiry_ms = Some(file.find_expiry_at(version.modified_at_ms)).filter(|&it| it <= now_ms);
                version_expiries.extend(expiry_ms.map(|it| ((version.modified_at_ms, Some(file.file_id)), it)));
            }
            for version in file.version2_history.into_iter().filter(|it| is_at_or_below(&it.path, tree_path)) {
                let last_time_ms = version2_times.entry(version.path).or_default();
                *last_time_ms = version.modified_at_ms.max(*last_time_ms);
            }
            file.history.into_iter().for_each(|version| add_change(version, Some(file.file_id)));
        }
        self.list_deletions().await.into_iter().for_each(|deletion| add_change(deletion, None));

        let (table, mut names) =
            (Arc::<Table>::default(), self.sources.open_cursor([&[NAME_SECTION], tree_path].concat()));
        while let Some((key, value)) = names.read_record().await {
            if split_time(&value).0 & !UNASSIGNED_TIME <= time_ms && is_at_or_below(&key[1..], tree_path) {
                last_changes.remove(&key[1..]);
                version2_times.remove(&key[1..]);
                table.insert_records([(key, value)]);
            }
        }
        version2_times.retain(|path, last_time_ms| last_changes.get(path).is_none_or(|it| it.0 <= *last_time_ms));
        let version2_paths = version2_times.into_keys().collect();
        for (path, change) in catalog.search_version2_heads(&self.snapshot, version2_paths, time_ms).await? {
            let last_change = last_changes.entry(path).or_insert(change);
            *last_change = change.max(*last_change);
        }
        let run_expiry_ms = files.get_expired_run_expiry().max(names.get_expired_run_expiry());
        last_changes.retain(|path, change| {
            let may_be_replaced = version_expiries.get(change).is_some_and(|&it| Some(it) <= run_expiry_ms);
            if may_be_replaced {
                let path = String::from_utf8_lossy(path);
                tracing::warn!(
                    "skipping {path:?}, whose version of that time may be in an expired part of the catalog"
                );
            }
            !may_be_replaced
        });
        let (store, account_id) = (&self.terms.store, self.terms.account_id);
        let versions = last_changes.into_iter().filter_map(|(path, (time_ms, id))| Some((path, time_ms, id?)));
        let mut results = futures::stream::iter(versions)
            .map(|(path, time_ms, file_id)| async move { (path, time_ms, store.find_deal(account_id, file_id).await) })
            .buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((path, modified_at_ms, result)) = results.next().await {
            if let Err(ClientError::NotFound { .. }) = result {
                tracing::warn!("skipping {:?}, whose version of that time has expired", String::from_utf8_lossy(&path));
                continue;
            }
            let origin = get_real_time(modified_at_ms).map_or(Origin::Manifest, |_| Origin::Upload);
            let (attributes, mut change) = (Attributes { origin, ..Attributes::default() }, Change::default());
            change.repeat_entry(&Entry::new(path, &result?, attributes, modified_at_ms));
            table.insert_records(change.0);
        }
        let directories = self.sources.read_records([&[EMPTY_DIRECTORY_SECTION], tree_path].concat()).await;
        table.insert_records(directories.into_iter().filter(|(_, value)| split_time(value).0 <= time_ms));
        Ok(View { sources: Sources { runs: [].into(), tables: vec![table], ..self.sources.clone() }, ..self.clone() })
    }
}
