//! Stores the results of the replay by position, so that a condition can span locations that a checkpoint has absorbed.

use std::collections::HashSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_client::ClientError;
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::ids::Height;

use crate::entry::LogEntry;
use crate::records::{KeyHash, LOCATION_SECTION, build_key, build_record, decode_value};
use crate::replay::{Position, State, Status, Version, WriteId, apply_gap};
use crate::tree::{BlockPointer, Record, Sources};

/// The state of the replay. The records have the contents.
pub(crate) type Versions = State<KeyHash, ()>;

/// The versions that one entry has added.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EntrySummary {
    write_id: WriteId,
    start_height: Height,
    is_conditional: bool,
    keys: Vec<KeyHash>,
    /// Replaces `keys` for a listing. Its file is not renewed, so after one term it counts as a gap.
    listed_keys: Option<BlockPointer>,
    /// The keys that were not applied, in ascending order.
    pub failures: Vec<(KeyHash, Status)>,
}

fn build_location_key(location: LogPosition) -> Vec<u8> {
    build_key(LOCATION_SECTION, &location.to_be_bytes())
}

impl EntrySummary {
    /// Describes `entry`, which is the last one in `versions`. `keys` are in ascending order.
    pub fn new(entry: &LogEntry, mut keys: Vec<KeyHash>, versions: &Versions) -> Self {
        let statuses = keys.iter().filter_map(|key| Some((*key, versions.list_versions(key, 0).last()?.status)));
        let failures = statuses.filter(|(_, status)| *status != Status::Applied).collect();
        let &LogEntry { write_id, start_height, is_conditional, listing, .. } = entry;
        keys.retain(|_| listing.is_none());
        Self { write_id, start_height, is_conditional, keys, listed_keys: listing.map(|it| it.keys), failures }
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty() || self.listed_keys.is_some()
    }

    pub fn get_status(&self, key: &KeyHash) -> Status {
        self.failures.binary_search_by_key(key, |it| it.0).map_or(Status::Applied, |index| self.failures[index].1)
    }

    /// Every readable location has such a record, so a missing one is a gap.
    pub fn build_record(location: LogPosition, summaries: &[Self]) -> Record {
        build_record(build_location_key(location), 0, 0, &summaries)
    }
}

/// Loads the versions of `keys` in `locations`. It reads only the runs that have such locations.
pub(crate) async fn load_versions(
    sources: &Sources,
    keys: &HashSet<KeyHash>,
    locations: Range<LogPosition>,
) -> Versions {
    let runs = sources.runs.iter().filter(|run| run.order.end_position > locations.start).copied().collect();
    let mut cursor = Sources { runs, ..sources.clone() }.open_cursor(vec![LOCATION_SECTION]);
    cursor.skip_to_key(build_location_key(locations.start));
    let mut versions = Versions { horizon: locations.start, ..Versions::default() };
    for location in locations {
        let record = cursor.peek_record().await.filter(|(key, _)| *key == build_location_key(location));
        cursor.skip_to_key(build_location_key(location + 1));
        let Some((_, summaries)) = record.and_then(|(_, value)| decode_value::<Vec<EntrySummary>>(&value)) else {
            apply_gap(&mut versions, location);
            continue;
        };
        for (index, mut summary) in (0..).zip(summaries) {
            if let Some(pointer) = summary.listed_keys {
                summary.keys = Box::pin(sources.reader.read_keys(pointer)).await.unwrap_or_else(|error| {
                    apply_gap(&mut versions, location);
                    if !matches!(error, ClientError::NotFound { .. }) {
                        let _ = sources.first_error.set(error);
                    }
                    Vec::new()
                });
            }
            let EntrySummary { write_id, start_height, is_conditional, .. } = summary;
            for key in summary.keys.iter().filter(|key| keys.contains(*key)) {
                let (position, status) = (Position { location, index }, summary.get_status(key));
                let version = Version { position, write_id, start_height, is_conditional, content: None, status };
                versions.versions.entry(*key).or_default().push(version);
            }
        }
    }
    versions
}
