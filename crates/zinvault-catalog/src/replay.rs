//! The catalog as a replay of its log: the rule by which every reader turns entries into versions.
//!
//! It has no I/O and no clock. `tests/write_model` checks it together with the writers' rules, and
//! journal/decisions/catalog-as-log-replay.md has the design.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::ids::Height;

/// Where an entry stands in its account's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub location: LogPosition,
    /// The index of the entry in its location.
    pub index: u32,
}

/// Identifies a write. All of its attempts have the same id, also those of a later process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WriteId {
    /// A random number that the accepting process draws when it starts.
    pub session_id: [u8; 12],
    /// Increases with each write that the session accepts.
    pub counter: u64,
}

impl WriteId {
    /// The length of its encoding.
    pub const LENGTH: usize = 20;

    /// Encodes the id. It reveals nothing about the write's content.
    pub fn to_bytes(self) -> Vec<u8> {
        [&self.session_id[..], &self.counter.to_le_bytes()].concat()
    }
}

/// One attempt of a write.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Entry<Path, Content> {
    pub write_id: WriteId,
    /// The number of locations that the writer has seen. A change applies only if no later one has changed its path.
    pub if_version: LogPosition,
    /// Whether the write depends on the content that it replaces. Otherwise it may replace its session's earlier writes.
    pub is_conditional: bool,
    /// A block that was final when the write began.
    pub start_height: Height,
    /// Whether all changes get the same status. Otherwise each applies or is rejected by itself.
    pub is_atomic: bool,
    pub changes: Vec<PathChange<Path, Content>>,
}

/// What an entry does to one path.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct PathChange<Path, Content> {
    pub path: Path,
    /// `None` deletes the path.
    pub content: Option<Content>,
    /// Lists the content without making it current.
    pub is_history_only: bool,
}

/// Whether a change took effect at its position. No later entry alters that. An atomic entry has the greatest of its changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Status {
    Applied,
    /// The answer depends on a location that the reader lacks.
    Undecided,
    Rejected,
}

/// The record of one change.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Version<Content> {
    pub position: Position,
    pub write_id: WriteId,
    pub start_height: Height,
    pub is_conditional: bool,
    pub content: Option<Content>,
    pub status: Status,
}

/// The effect of a prefix of the log.
///
/// [`apply_entry`] reads only the versions of the entry's paths from its `if_version` on, so a caller may load only those.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State<Path, Content> {
    /// In ascending order of position.
    pub versions: BTreeMap<Path, Vec<Version<Content>>>,
    /// No location from this one on is missing.
    pub horizon: LogPosition,
}

impl<Path, Content> Default for State<Path, Content> {
    fn default() -> Self {
        Self { versions: BTreeMap::new(), horizon: 0 }
    }
}

/// Adds one version for each change of `entry`. `position` must follow every position that `state` has.
pub fn apply_entry<Path: Ord + Clone, Content: Clone>(
    state: &mut State<Path, Content>,
    position: Position,
    entry: &Entry<Path, Content>,
) {
    let &Entry { write_id, if_version, is_conditional, start_height, is_atomic, ref changes } = entry;
    let evaluate_change = |state: &State<_, _>, change: &PathChange<_, _>| match change.is_history_only {
        true => Status::Rejected,
        false => state.evaluate_condition(&change.path, write_id, if_version, is_conditional),
    };
    let common_status = changes.iter().filter(|_| is_atomic).map(|change| evaluate_change(state, change)).max();
    for change @ PathChange { path, content, .. } in changes {
        let status = common_status.unwrap_or_else(|| evaluate_change(state, change));
        let version = Version { position, write_id, start_height, is_conditional, content: content.clone(), status };
        state.versions.entry(path.clone()).or_default().push(version);
    }
}

/// Stands in for the entries of a `location` that has expired or is unreachable. They may have changed any path.
pub fn apply_gap<Path, Content>(state: &mut State<Path, Content>, location: LogPosition) {
    state.horizon = state.horizon.max(location.saturating_add(1));
}

impl<Path: Ord, Content> State<Path, Content> {
    /// Lists the versions of `path` in the locations from `min_location` on.
    pub fn list_versions(&self, path: &Path, min_location: LogPosition) -> &[Version<Content>] {
        let versions = self.versions.get(path).map_or(&[][..], Vec::as_slice);
        &versions[versions.partition_point(|version| version.position.location < min_location)..]
    }

    /// Returns the status that a change of `path` would get at the end of the log. The arguments are those of [`Entry`].
    ///
    /// Once that is `Rejected`, it stays so. Any record of `write_id` rejects the attempts that were signed before it.
    pub fn evaluate_condition(
        &self,
        path: &Path,
        write_id: WriteId,
        if_version: LogPosition,
        is_conditional: bool,
    ) -> Status {
        let is_predecessor =
            |other: WriteId| other.session_id == write_id.session_id && other.counter < write_id.counter;
        let mut status = if if_version < self.horizon { Status::Undecided } else { Status::Applied };
        for version in self.list_versions(path, if_version) {
            match version.status {
                _ if version.write_id == write_id => return Status::Rejected,
                _ if !is_conditional && is_predecessor(version.write_id) => {}
                Status::Applied => return Status::Rejected,
                Status::Undecided => status = Status::Undecided,
                Status::Rejected => {}
            }
        }
        status
    }

    /// Returns whether any attempt of `write_id` has changed `path`. No attempt below `if_version` has.
    pub fn find_outcome(&self, path: &Path, write_id: WriteId, if_version: LogPosition) -> Status {
        let attempts = || self.list_versions(path, if_version).iter().filter(|version| version.write_id == write_id);
        if attempts().any(|version| version.status == Status::Applied) {
            Status::Applied
        } else if if_version < self.horizon || attempts().any(|version| version.status == Status::Undecided) {
            Status::Undecided
        } else {
            Status::Rejected
        }
    }

    /// Finds an applied write to `path` that began after `write_id`, and prefers an unconditional one.
    ///
    /// That is a later write of its session, or an unconditional one that began once the block of `recorded_height`,
    /// which has an attempt of `write_id`, was final.
    pub fn find_successor(
        &self,
        path: &Path,
        write_id: WriteId,
        if_version: LogPosition,
        recorded_height: Option<Height>,
    ) -> Option<&Version<Content>> {
        let is_later = |version: &&Version<Content>| match version.write_id.session_id == write_id.session_id {
            true => version.write_id.counter > write_id.counter,
            false => !version.is_conditional && recorded_height.is_some_and(|height| version.start_height >= height),
        };
        let applied_versions =
            self.list_versions(path, if_version).iter().filter(|version| version.status == Status::Applied);
        applied_versions.filter(is_later).min_by_key(|version| version.is_conditional)
    }

    /// Turns the locations below `min_location` into a gap, which frees their versions.
    pub fn remove_versions(&mut self, min_location: LogPosition) {
        self.horizon = self.horizon.max(min_location);
        self.versions.retain(|_, versions| {
            versions.retain(|version| version.position.location >= min_location);
            !versions.is_empty()
        });
    }
}
