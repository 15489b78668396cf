//! The ledger's log under protocol version 4, and a reader that starts without a cache.

use std::rc::Rc;

use zinvault_catalog::replay::{self, Position, Status, Version, apply_entry, apply_gap};
use zinvault_ledger::catalog_log::LogPosition;

use crate::scenario::{Content, Path, Rule, Scenario};

pub type Entry = replay::Entry<Path, Content>;
pub type CatalogState = replay::State<Path, Content>;

/// An entry that is not saved yet. It gets its position when it is.
#[derive(Clone, Hash)]
pub struct UnsavedEntry {
    pub entry: Rc<Entry>,
    pub is_recorded: bool,
    /// Whether a running process waits for it.
    pub is_awaited: bool,
}

/// A location or a checkpoint.
#[derive(Clone, Hash)]
pub struct Part<T> {
    pub content: T,
    pub epoch: u8,
    pub is_expired: bool,
    pub is_unreachable: bool,
}

#[derive(Clone, Default, Hash)]
pub struct ModelNetwork {
    pub unsaved_entries: Vec<UnsavedEntry>,
    /// All that the log has ever had. A reader uses only those from `start_position` on.
    pub locations: Vec<Part<Vec<Rc<Entry>>>>,
    pub checkpoint: Option<Part<Rc<CatalogState>>>,
    pub start_position: usize,
    pub epoch: u8,
}

/// What a reader has replayed.
pub struct View {
    pub state: CatalogState,
    /// Whether a part is missing that has not expired.
    pub has_error: bool,
    is_unusable: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Known(Option<Content>),
    Unknown,
}

fn apply_location(state: &mut CatalogState, location: usize, entries: &[Rc<Entry>]) {
    for (index, entry) in (0..).zip(entries) {
        apply_entry(state, Position { location: location as LogPosition, index }, entry);
    }
}

impl ModelNetwork {
    pub fn create_part<T>(&self, content: T) -> Part<T> {
        Part { content, epoch: self.epoch, is_expired: false, is_unreachable: false }
    }

    /// Counts the saved and the recorded locations, as the ledger does for its limit.
    pub fn count_locations(&self) -> usize {
        self.locations.len() - self.start_position + self.unsaved_entries.iter().filter(|it| it.is_recorded).count()
    }

    /// Replays the checkpoint and the locations below `end_position`.
    pub fn read_view(&self, scenario: &Scenario, end_position: usize) -> View {
        let mut view = View { state: CatalogState::default(), has_error: false, is_unusable: false };
        let add_gap = |view: &mut View, location: usize, is_expired: bool| {
            if scenario.has_rule(if is_expired { Rule::ExpiredLocationIsGap } else { Rule::UnreachableLocationIsGap }) {
                apply_gap(&mut view.state, location as LogPosition);
                view.has_error |= !is_expired;
                view.is_unusable |= is_expired && !scenario.has_rule(Rule::ExpiryIsNoError);
            }
        };
        match &self.checkpoint {
            Some(part) if part.is_expired || part.is_unreachable => {
                add_gap(&mut view, self.start_position - 1, part.is_expired)
            }
            Some(part) => view.state = CatalogState::clone(&part.content),
            None => {}
        }
        for (location, part) in self.locations[..end_position].iter().enumerate().skip(self.start_position) {
            match part.is_expired || part.is_unreachable {
                true => add_gap(&mut view, location, part.is_expired),
                false => apply_location(&mut view.state, location, &part.content),
            }
        }
        view
    }

    /// Replays every location, as no reader can.
    pub fn replay_all_locations(&self) -> CatalogState {
        let mut state = CatalogState::default();
        (0..).zip(&self.locations).for_each(|(location, part)| apply_location(&mut state, location, &part.content));
        state
    }

    /// A reader compares the term in a version's record with its clock.
    pub fn read_path(&self, view: &View, path: Path) -> Answer {
        let has_no_file = |version: &&Version<Content>| {
            version.content.is_none() || self.locations[version.position.location as usize].is_expired
        };
        match find_current_version(&view.state, &path) {
            _ if view.is_unusable => Answer::Unknown,
            Lookup::Certain(version) => Answer::Known(version.and_then(|version| version.content)),
            Lookup::Uncertain(candidates) if !view.has_error && candidates.iter().all(has_no_file) => {
                Answer::Known(None)
            }
            Lookup::Uncertain(_) => Answer::Unknown,
        }
    }

    /// A write's file is stored with its first entry, so it expires no later than any of them.
    pub fn is_file_expired(&self, write_index: usize) -> bool {
        let has_write = |entries: &[Rc<Entry>]| entries.iter().any(|it| it.write_id.counter as usize == write_index);
        self.locations.iter().any(|part| part.is_expired && has_write(&part.content))
    }

    /// Returns whether all parts from before `epoch` have expired, and `epoch` is over.
    pub fn is_due_to_expire(&self, epoch: u8) -> bool {
        let has_ended = |part_epoch, is_expired| part_epoch >= epoch || is_expired;
        epoch < self.epoch
            && self.locations.iter().all(|part| has_ended(part.epoch, part.is_expired))
            && self.checkpoint.iter().all(|part| has_ended(part.epoch, part.is_expired))
    }

    pub fn has_unreachable_part(&self) -> bool {
        self.locations.iter().any(|part| part.is_unreachable) || self.checkpoint.iter().any(|part| part.is_unreachable)
    }
}

/// The current version of a path.
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup<'a> {
    /// `None` if the path has never been written.
    Certain(Option<&'a Version<Content>>),
    /// It is one of these, or else lies in a missing location.
    Uncertain(Vec<&'a Version<Content>>),
}

/// Finds the current version of `path`.
pub fn find_current_version<'a>(state: &'a CatalogState, path: &Path) -> Lookup<'a> {
    let mut candidates = Vec::new();
    for version in state.list_versions(path, 0).iter().rev().filter(|version| version.status != Status::Rejected) {
        let is_applied = version.status == Status::Applied;
        if is_applied && candidates.is_empty() && version.position.location >= state.horizon {
            return Lookup::Certain(Some(version));
        }
        candidates.push(version);
        if is_applied {
            break;
        }
    }
    if candidates.is_empty() && state.horizon == 0 { Lookup::Certain(None) } else { Lookup::Uncertain(candidates) }
}
