//! Earlier states of a catalog that a user can select by an id.

use std::sync::Arc;

use zinvault_client::ClientError;
use zinvault_ledger::Hash;
use zinvault_ledger::catalog_log::{CommitMark, LogPosition};
use zinvault_ledger::ids::FileId;

use crate::records::{NAME_SECTION, REVISION_SECTION, build_key, decode_value, get_root_name};
use crate::snapshot::Snapshot;
use crate::tree::{UNASSIGNED_TIME, split_time};
use crate::{Catalog, Change, Revision, View};

const MAX_ROOT_NAMES: usize = 4;

impl Change {
    /// Makes the state after this change a revision, if it changes any path.
    pub fn add_revision(&mut self) {
        let names = self.0.iter().filter(|(_, value)| split_time(value).0 == UNASSIGNED_TIME);
        let paths =
            std::collections::BTreeSet::from_iter(names.filter_map(|(key, _)| key.strip_prefix(&[NAME_SECTION])));
        let mut root_names = Vec::from_iter(paths.iter().map(|path| get_root_name(path).to_vec()));
        root_names.dedup();
        root_names.truncate(MAX_ROOT_NAMES);
        if let path_count @ 1.. = paths.len() as u64 {
            self.add_record(
                build_key(REVISION_SECTION, &rand::random::<[u8; 32]>()),
                UNASSIGNED_TIME,
                0,
                &(root_names, path_count),
            );
        }
    }
}

impl Catalog {
    /// Lists the revisions of `view`, newest first. It ends with a warning at a head that has expired.
    pub async fn list_revisions(&self, view: &View) -> Result<Vec<Revision>, ClientError> {
        let mut records = view.sources.read_records(vec![REVISION_SECTION]).await;
        records.sort_by_key(|(_, value)| std::cmp::Reverse(split_time(value).0));
        let decode_record = |(key, value): &crate::tree::Record| {
            let (_, (root_names, changed_path_count)) = decode_value(value)?;
            Some(Revision { file_id: Hash(*key.last_chunk()?), previous_id: None, root_names, changed_path_count })
        };
        let (mut revisions, mut next_id) =
            (Vec::from_iter(records.iter().filter_map(decode_record)), view.revision_id());
        while let Some(file_id) = next_id {
            let revision = match self.read_revision(file_id).await {
                Err(error @ (ClientError::NotFound { .. } | ClientError::Catalog(_)))
                    if next_id != view.revision_id() =>
                {
                    tracing::warn!("the older states have expired or precede a key rotation: {error}");
                    break;
                }
                result => result?,
            };
            next_id = revision.previous_id;
            revisions.extend((revision.changed_path_count > 0).then_some(revision));
        }
        view.check_complete().map(|()| revisions)
    }

    /// Returns the earlier state, or the manifest, with the id `revision_id`.
    pub async fn fetch_revision_view(&self, revision_id: FileId) -> Result<View, ClientError> {
        // The current state has the secrets of earlier keys. A manifest of another account needs none.
        let current_view = self.fetch_view().await.ok();
        if let Some(view) = &current_view
            && let Some(value) = view.sources.get_value(build_key(REVISION_SECTION, &revision_id.0)).await
        {
            return view.rewind_tree(self, &[], split_time(&value).0).await;
        }
        self.read_revision(revision_id).await?;
        let mut snapshot = Snapshot { head_id: Some(revision_id), ..Snapshot::default() };
        snapshot.head.log_state = current_view.and_then(|view| view.snapshot.head.log_state.clone());
        let mut snapshot = self.load_snapshot(snapshot, CommitMark::default()).await;
        // The ledger no longer has that commit's position, so its changes get the time of the writer's clock.
        let time_ms = snapshot.head.charges.iter().map(|charge| charge.time_ms).max().unwrap_or(0);
        snapshot.unplaced_runs.iter_mut().filter(|it| it.0.time_ms == 0).for_each(|it| it.0.time_ms = time_ms);
        self.apply_legacy_commits(&mut snapshot, LogPosition::MAX, &Arc::default()).await;
        Ok(self.build_view(Arc::new(snapshot)))
    }
}
