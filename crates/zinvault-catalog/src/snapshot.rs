//! Loads a published state of a catalog, with any manifests of release 0.1.0 that it has not absorbed yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_client::{ClientError, run_blocking};
use zinvault_ledger::catalog_log::{CatalogLog, CommitMark, LogLocation, LogPosition};
use zinvault_ledger::ids::{FileId, Height};

use super::log::AppliedLog;
use super::manifest::{ManifestEntry, ManifestReader};
use super::records::Rank;
use super::tree::{Head, Run, RunTime, Secret, Table, UnreadFile};
use super::{Attributes, Catalog, Change, Entry, Origin, build_read_error};
use crate::time::get_current_time_ms;

/// Manifests have no times. The newest gets this one, in 1970, and each older one a millisecond less.
pub(crate) const NEWEST_MANIFEST_TIME_MS: u64 = u32::MAX as u64;

/// All that is reachable from one value of the account's pointer.
#[derive(Clone, Default)]
pub(crate) struct Snapshot {
    pub head_id: Option<FileId>,
    /// The union of all heads that were read. `unread_files` has the files that were not.
    pub head: Head,
    /// The entries of manifests, which the next commit writes into a run.
    pub migrated_records: Arc<Table>,
    /// The heads and manifests that were read.
    pub file_ids: Vec<FileId>,
    /// Why an unread file that may still exist was not read.
    pub error: Option<ClientError>,
    /// The own changes of earlier releases' commits whose positions the log has not reached, newest first.
    pub unplaced_runs: Vec<(CommitMark, Run)>,
    /// Whether a head is from before the network had catalog logs, and the clock does not account for it yet.
    pub has_writer_times: bool,
    /// Whether a commit could not read the state that it builds on.
    pub has_unverified_commit: bool,
    /// The number of locations that it has the effect of.
    pub end_position: LogPosition,
    /// The number of locations that `head` has the effect of.
    pub absorbed_position: LogPosition,
    pub deferred_locations: BTreeMap<LogPosition, LogLocation>,
    pub ledger_log: CatalogLog,
    pub log: AppliedLog,

    /// The block whose state it shows.
    pub height: Height,
}

impl Snapshot {
    /// Returns the latest expiry of any deal in the catalog.
    pub fn compute_max_expiry(&self) -> u64 {
        let expiries =
            self.log.records.list_records().filter_map(|(_, value)| Some(Rank::split_value(&value)?.0.expiry_ms));
        expiries.chain(self.head.list_runs().map(|run| run.max_expiry_ms)).max().unwrap_or(0)
    }

    /// Returns whether a head, a manifest or a log entry is missing. In a complete snapshot, it has expired.
    pub fn has_missing_source(&self) -> bool {
        !self.head.unread_files.is_empty() || self.log.has_expired_location
    }

    pub fn is_complete(&self) -> bool {
        self.error.is_none() && self.log.error.is_none()
    }
}

/// Describes the state of a catalog after a `put` or an earlier release's commit, or one manifest.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Revision {
    pub file_id: FileId,
    pub previous_id: Option<FileId>,
    /// Some first components of the changed paths.
    pub root_names: Vec<Vec<u8>>,
    pub changed_path_count: u64,
}

enum RevisionFile {
    Head(Head),
    Manifest(ManifestReader),
}

/// Returns `None` for the time that stands for the position of a manifest.
pub fn get_real_time(modified_at_ms: u64) -> Option<u64> {
    (modified_at_ms > NEWEST_MANIFEST_TIME_MS).then_some(modified_at_ms)
}

fn migrate_manifest(reader: ManifestReader, depth: u32, table: &Table) -> std::io::Result<()> {
    let modified_at_ms = NEWEST_MANIFEST_TIME_MS - u64::from(depth);
    for entry in reader {
        let (ManifestEntry { path, digest }, mut change) = (entry?, Change::default());
        let attributes = Attributes { origin: Origin::Manifest, ..Attributes::default() };
        change.repeat_entry(&Entry {
            path: path.into_bytes(),
            digest,
            modified_at_ms,
            expires_at_ms: None,
            attributes,
        });
        table.insert_records(change.0);
    }
    Ok(())
}

impl Catalog {
    /// Reads the description of the head or manifest `file_id`.
    pub(crate) async fn read_revision(&self, file_id: FileId) -> Result<Revision, ClientError> {
        let snapshot = self.snapshot.lock().clone();
        Ok(match self.read_revision_file(&snapshot, file_id).await? {
            RevisionFile::Head(Head { previous_id, root_names, changed_path_count, .. }) => {
                Revision { file_id, previous_id, root_names, changed_path_count }
            }
            RevisionFile::Manifest(ManifestReader { header, .. }) => Revision {
                file_id,
                previous_id: header.previous_manifest_id,
                root_names: header.root_names.into_iter().map(|name| name.into_bytes()).collect(),
                changed_path_count: header.entry_count,
            },
        })
    }

    /// Lists the secret of this process's key, and those of the earlier keys that `snapshot` passes on.
    pub(crate) fn list_secrets(&self, snapshot: &Snapshot) -> Vec<Secret> {
        let former_secrets = snapshot.head.log_state.iter().flat_map(|state| &state.former_secrets);
        [&self.secret].into_iter().chain(former_secrets).copied().collect()
    }

    async fn read_revision_file(&self, snapshot: &Snapshot, file_id: FileId) -> Result<RevisionFile, ClientError> {
        let bytes = self.reader.read_file(file_id).await?;
        let result = if Head::has_magic(&bytes) {
            Head::decode_file(file_id, &bytes, &self.list_secrets(snapshot)).map(RevisionFile::Head)
        } else {
            ManifestReader::new(bytes).map(RevisionFile::Manifest)
        };
        result.map_err(|error| build_read_error(file_id, error))
    }

    /// Completes `snapshot`, which has a `head_id` whose commit has `mark`, with everything but the log.
    pub(crate) async fn load_snapshot(&self, mut snapshot: Snapshot, mark: CommitMark) -> Snapshot {
        let mut queue = Vec::from_iter(snapshot.head_id.map(|file_id| UnreadFile { file_id, depth: 0, mark }));
        while let Some(file) = queue.pop() {
            match self.absorb_file(&mut snapshot, file).await {
                Ok(next_files) => queue.extend(next_files),
                Err(error) => {
                    snapshot.head.unread_files.push(file);
                    // A commit's head has at least half of a term left.
                    let age_ms = get_current_time_ms().saturating_sub(file.mark.time_ms);
                    let may_have_expired = file.mark.time_ms == 0 || age_ms >= self.store.get_min_term_ms() / 2;
                    match error {
                        ClientError::NotFound { file_id } if may_have_expired => {
                            tracing::debug!(%file_id, "a catalog file has expired");
                        }
                        // This never ends by itself, so it must not disable the part that the current key wrote.
                        ClientError::Catalog(_) if !snapshot.file_ids.is_empty() => {
                            tracing::warn!("the catalog lacks its older entries: {error}");
                        }
                        ClientError::Catalog(_) => snapshot.error = Some(error),
                        _ => snapshot.error = Some(build_read_error(file.file_id, error)),
                    }
                }
            }
        }
        snapshot
    }

    /// Adds the content of `file` to `snapshot`, and returns the files that it names but does not include.
    async fn absorb_file(&self, snapshot: &mut Snapshot, file: UnreadFile) -> Result<Vec<UnreadFile>, ClientError> {
        let content = self.read_revision_file(snapshot, file.file_id).await?;
        snapshot.file_ids.push(file.file_id);
        match content {
            RevisionFile::Head(mut head) => {
                let is_unplaced = |run: &mut Run| matches!(run.order.time, RunTime::Assigned { time_ms: None, .. });
                snapshot.unplaced_runs.extend(head.idle_runs.extract_if(.., is_unplaced).map(|run| (file.mark, run)));
                snapshot.has_writer_times |= head.log_state.is_none();
                if let Some(mut state) = head.log_state {
                    let has_base = head.previous_id.is_some() || file.mark.position > 0;
                    snapshot.has_unverified_commit |= has_base && state.clock_ms == 0;
                    let union = snapshot.head.log_state.get_or_insert_default();
                    state.former_secrets.retain(|secret| !union.former_secrets.contains(secret));
                    union.former_secrets.extend(state.former_secrets);
                    union.clock_ms = union.clock_ms.max(state.clock_ms);
                }
                if let Some(range) = head.log_range {
                    snapshot.end_position = snapshot.end_position.max(range.end_position);
                    snapshot.deferred_locations.extend(range.deferred_locations);
                }
                snapshot.absorbed_position = snapshot.end_position;
                snapshot.head.idle_runs.extend(head.idle_runs);
                snapshot.head.merges.extend(head.merges);
                snapshot.head.charges.extend(head.charges);
                snapshot.head.merge_allowance += head.merge_allowance;
                Ok(head.unread_files)
            }
            RevisionFile::Manifest(reader) => {
                let (previous_id, table) = (reader.header.previous_manifest_id, snapshot.migrated_records.clone());
                let result = run_blocking(move || migrate_manifest(reader, file.depth, &table)).await;
                result.map_err(|error| build_read_error(file.file_id, error))?;
                Ok(Vec::from_iter(previous_id.map(|file_id| UnreadFile { file_id, depth: file.depth + 1, ..file })))
            }
        }
    }
}
