//! The state of the model, its transitions and its properties.

use std::rc::Rc;

use zinvault_catalog::replay::WriteId;

use crate::monitor::{Configuration, Monitor, WriteSet};
use crate::network::{Answer, Lookup, ModelNetwork, UnsavedEntry, find_current_version};
use crate::scenario::{Content, Faults, MAX_WRITE_COUNT, PATHS, Path, Rule, Scenario};
use crate::writer::{Phase, WriteState};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Violation {
    /// No sequential history explains the results and the reads. That includes an acknowledged name that the network
    /// lacks, a refused write that takes effect, and an unknown path that reads as absent.
    NotLinearizable,
    /// The same, for a read that returns content after an acknowledged deletion.
    DeletedPathReturns,
    /// A write replaces one that began after it had failed, or a later one of its session.
    LaterWriteReplaced,
    /// A write is refused although nothing conflicts with it.
    NeedlessRefusal,
    /// An atomic write has changed some of its paths only.
    PartlyApplied,
    /// Every part is reachable, but a path is unknown whose term is not about to end.
    NameLostBeforeFile,
    /// A running writer cannot end its write.
    Deadlock,
}

/// `entry_index` is an index into the unsaved entries, which are sorted by write.
#[derive(Debug, Clone, Copy)]
pub enum Action {
    Begin {
        write_index: usize,
        seen_location_count: usize,
    },
    Finish {
        write_index: usize,
    },
    Abort {
        write_index: usize,
    },
    Resume {
        write_index: usize,
    },
    Kill {
        process_index: usize,
    },
    Record {
        entry_index: usize,
    },
    Release {
        entry_index: usize,
    },
    Save {
        entry_index: usize,
    },
    SaveTogether {
        entry_indices: [usize; 2],
    },
    SaveDuplicate {
        entry_index: usize,
    },
    Checkpoint {
        end_position: usize,
    },
    /// A `location` of `None` is the checkpoint.
    StartOutage {
        location: Option<usize>,
    },
    EndOutages,
    StartEpoch,
    Expire {
        location: Option<usize>,
    },
}

#[derive(Clone, Hash)]
pub struct World {
    pub network: ModelNetwork,
    pub writes: Vec<WriteState>,
    faults: Faults,
    session_ids: [u8; MAX_WRITE_COUNT],
    // No writer or reader sees the remaining fields.
    failed_writes: WriteSet,
    /// For each write, those after which it must not take effect.
    later_writes: [WriteSet; MAX_WRITE_COUNT],
    /// For each path, the writes whose clients have no result.
    open_writes: [WriteSet; PATHS.len()],
    /// For each path, a monitor that ignores `later_writes` and one that enforces them.
    monitors: [[Monitor; 2]; PATHS.len()],
}

fn spend_fault(remaining_count: &mut u8) -> bool {
    remaining_count.checked_sub(1).inspect(|&count| *remaining_count = count).is_some()
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            network: ModelNetwork::default(),
            writes: Vec::new(),
            faults: scenario.faults,
            session_ids: std::array::from_fn(|process_index| 16 * process_index as u8),
            failed_writes: 0,
            later_writes: [0; MAX_WRITE_COUNT],
            open_writes: [0; PATHS.len()],
            monitors: [[Monitor::new(); 2]; PATHS.len()],
        }
    }

    pub fn has_running_write(&self) -> bool {
        self.writes.iter().any(|write| write.phase != Phase::Ended)
    }

    /// Lists the actions that may be enabled. [`World::apply_action`] has the remaining preconditions.
    pub fn list_actions(&self, scenario: &Scenario) -> Vec<Action> {
        let (Self { network, faults, .. }, mut actions) = (self, Vec::new());
        let (write_index, end_position) = (self.writes.len(), network.locations.len());
        if write_index < scenario.writes.len() {
            let is_old = |epoch| epoch < network.epoch && scenario.has_rule(Rule::ConditionIsRecent);
            let counts = network.locations.partition_point(|part| is_old(part.epoch))..=end_position;
            actions.extend(counts.map(|seen_location_count| Action::Begin { write_index, seen_location_count }));
        }
        for (write_index, write) in self.writes.iter().enumerate() {
            let process_index = scenario.writes[write_index].process_index;
            let is_running = write.phase != Phase::Ended;
            actions.extend(is_running.then_some(Action::Finish { write_index }));
            actions.extend((is_running && faults.kill_count > 0).then_some(Action::Kill { process_index }));
            actions.extend((!is_running && faults.resume_count > 0).then_some(Action::Resume { write_index }));
            actions.extend(
                (write.phase == Phase::Live && faults.abort_count > 0).then_some(Action::Abort { write_index }),
            );
        }
        for (entry_index, entry) in network.unsaved_entries.iter().enumerate() {
            match scenario.max_location_count {
                Some(max_count) if !entry.is_recorded => {
                    actions.extend((network.count_locations() < max_count).then_some(Action::Record { entry_index }));
                    continue;
                }
                Some(_) => {
                    actions.extend((faults.release_count > 0).then_some(Action::Release { entry_index }));
                    let other_indices = (0..network.unsaved_entries.len())
                        .filter(|&index| index != entry_index && network.unsaved_entries[index].is_recorded);
                    actions.extend(
                        other_indices.map(|index| Action::SaveTogether { entry_indices: [entry_index, index] }),
                    );
                }
                None => {}
            }
            actions.push(Action::Save { entry_index });
            actions.extend((faults.duplicate_count > 0).then_some(Action::SaveDuplicate { entry_index }));
        }
        let is_full = scenario.max_location_count.is_some_and(|max_count| network.count_locations() >= max_count);
        if is_full || faults.checkpoint_count > 0 {
            actions.extend(
                (network.start_position + 1..=end_position).map(|end_position| Action::Checkpoint { end_position }),
            );
        }
        let checkpoint = network.checkpoint.iter().map(|part| (None, part.epoch, part.is_expired));
        let locations = (0..).zip(&network.locations).map(|(index, part)| (Some(index), part.epoch, part.is_expired));
        for (location, epoch, _) in checkpoint.chain(locations).filter(|&(_, _, is_expired)| !is_expired) {
            let is_read = location.is_none_or(|location| location >= network.start_position);
            actions.extend((is_read && faults.outage_count > 0).then_some(Action::StartOutage { location }));
            actions.extend(network.is_due_to_expire(epoch).then_some(Action::Expire { location }));
        }
        actions.extend(network.has_unreachable_part().then_some(Action::EndOutages));
        // An attempt takes minutes, and a term years.
        actions.extend((faults.epoch_count > 0 && !self.has_running_write()).then_some(Action::StartEpoch));
        actions
    }

    /// Returns the next state, or `None` if `action` is not enabled.
    pub fn apply_action(&self, scenario: &Scenario, action: Action) -> Result<Option<Self>, Violation> {
        let mut next = self.clone();
        if !next.perform_action(scenario, action)? {
            return Ok(None);
        }
        next.check_reads(scenario).map(|()| Some(next))
    }

    fn perform_action(&mut self, scenario: &Scenario, action: Action) -> Result<bool, Violation> {
        let Self { network, faults, .. } = self;
        match action {
            Action::Begin { write_index, seen_location_count } => {
                self.begin_write(scenario, write_index);
                let (write, view) =
                    (scenario.writes[write_index], self.network.read_view(scenario, self.network.locations.len()));
                let is_unchanged = self.network.read_path(&view, write.paths[0]) == Answer::Known(write.content);
                if is_unchanged && !scenario.has_rule(Rule::UnchangedWriteHasEntry) {
                    return self.acknowledge_write(scenario, write_index).map(|()| true);
                }
                return self.start_attempt(scenario, write_index, seen_location_count);
            }
            Action::Finish { write_index } => {
                let is_own = |it: &&UnsavedEntry| it.is_awaited && it.entry.write_id.counter as usize == write_index;
                return match network.unsaved_entries.iter().find(is_own) {
                    Some(entry) if entry.is_recorded && !scenario.has_rule(Rule::AcknowledgementNeedsSavedEntry) => {
                        self.acknowledge_write(scenario, write_index).map(|()| true)
                    }
                    Some(_) => Ok(false),
                    None => self.finish_attempt(scenario, write_index),
                };
            }
            Action::Abort { write_index } => {
                faults.abort_count -= 1;
                self.failed_writes |= 1 << write_index;
                if scenario.has_rule(Rule::AbortEndsRetries) {
                    self.stop_write(write_index);
                }
            }
            Action::Resume { write_index } => {
                faults.resume_count -= 1;
                return self.resume_write(scenario, write_index);
            }
            Action::Kill { process_index } => {
                faults.kill_count -= 1;
                self.session_ids[process_index] += 1;
                for index in
                    (0..self.writes.len()).filter(|&index| scenario.writes[index].process_index == process_index)
                {
                    self.failed_writes |= WriteSet::from(self.writes[index].phase != Phase::Ended) << index;
                    self.stop_write(index);
                }
            }
            Action::Record { entry_index } => network.unsaved_entries[entry_index].is_recorded = true,
            Action::Release { entry_index } => {
                faults.release_count -= 1;
                network.unsaved_entries[entry_index].is_recorded = false;
            }
            Action::Save { entry_index } => {
                let entry = network.unsaved_entries.remove(entry_index).entry;
                network.locations.push(network.create_part(vec![entry]));
            }
            Action::SaveTogether { entry_indices: [first_index, second_index] } => {
                let entries = [first_index, second_index].map(|index| network.unsaved_entries[index].entry.clone());
                network.unsaved_entries.remove(first_index.max(second_index));
                network.unsaved_entries.remove(first_index.min(second_index));
                network.locations.push(network.create_part(entries.into()));
            }
            Action::SaveDuplicate { entry_index } => {
                faults.duplicate_count -= 1;
                let original = &mut network.unsaved_entries[entry_index];
                (original.is_recorded, original.is_awaited) = (false, false);
                let entry = original.entry.clone();
                network.locations.push(network.create_part(vec![entry]));
            }
            Action::Checkpoint { end_position } => {
                spend_fault(&mut faults.checkpoint_count);
                let view = network.read_view(scenario, end_position);
                if view.has_error && scenario.has_rule(Rule::CheckpointStopsAtUnreachableLocation) {
                    return Ok(false);
                }
                network.locations[..end_position].iter_mut().for_each(|part| part.is_unreachable = false);
                (network.checkpoint, network.start_position) =
                    (Some(network.create_part(Rc::new(view.state))), end_position);
            }
            Action::StartOutage { location } => {
                faults.outage_count -= 1;
                match location {
                    Some(location) => network.locations[location].is_unreachable = true,
                    None => network.checkpoint.iter_mut().for_each(|part| part.is_unreachable = true),
                }
            }
            Action::EndOutages => {
                network.locations.iter_mut().for_each(|part| part.is_unreachable = false);
                network.checkpoint.iter_mut().for_each(|part| part.is_unreachable = false);
            }
            Action::StartEpoch => {
                faults.epoch_count -= 1;
                network.epoch += 1;
                network.unsaved_entries.clear();
            }
            Action::Expire { location: Some(location) } => network.locations[location].is_expired = true,
            Action::Expire { location: None } => {
                let has_live_entry = network.locations[..network.start_position].iter().any(|part| !part.is_expired);
                network.checkpoint.iter_mut().for_each(|part| part.is_expired = true);
                return Ok(!has_live_entry || !scenario.has_rule(Rule::CheckpointOutlivesItsEntries));
            }
        }
        Ok(true)
    }

    fn begin_write(&mut self, scenario: &Scenario, index: usize) {
        let write = scenario.writes[index];
        let write_id = WriteId { session_id: [self.session_ids[write.process_index]; 12], counter: index as u64 };
        for (earlier_index, earlier) in self.writes.iter().enumerate() {
            let is_in_session_order = earlier.write_id.session_id == write_id.session_id
                && !write.is_conditional()
                && !scenario.writes[earlier_index].is_conditional();
            if is_in_session_order || self.failed_writes & 1 << earlier_index != 0 {
                self.later_writes[earlier_index] |= 1 << index;
            }
        }
        let open_paths = write.paths.to_vec();
        self.writes.push(WriteState {
            write_id,
            phase: Phase::Live,
            if_version: 0,
            spooled_if_version: None,
            open_paths,
        });
        write.paths.iter().for_each(|&path| self.open_writes[usize::from(path)] |= 1 << index);
    }

    fn stop_write(&mut self, index: usize) {
        let write = &mut self.writes[index];
        (write.phase, write.if_version, write.open_paths) = (Phase::Ended, 0, Vec::new());
        let own_entries = self.network.unsaved_entries.iter_mut().filter(|it| it.entry.write_id == write.write_id);
        own_entries.for_each(|entry| entry.is_awaited = false);
    }

    fn acknowledge_write(&mut self, scenario: &Scenario, index: usize) -> Result<(), Violation> {
        self.stop_write(index);
        scenario.writes[index].paths.iter().try_for_each(|&path| self.report_result(scenario, index, path, true))
    }

    /// Returns whether a read may return `content`. A path whose file has expired may be absent.
    fn may_have_content(&self, scenario: &Scenario, configuration: Configuration, content: Option<Content>) -> bool {
        configuration.last_index.map_or(content.is_none(), |index| {
            content == scenario.writes[index].content || content.is_none() && self.network.is_file_expired(index)
        })
    }

    /// Adds an observation of `path` to both monitors.
    fn observe_path(
        &mut self,
        scenario: &Scenario,
        path: Path,
        is_consistent: impl Fn(&Self, Configuration) -> bool,
    ) -> Result<(), Violation> {
        let path_index = usize::from(path);
        for (monitor_index, violation) in
            [Violation::NotLinearizable, Violation::LaterWriteReplaced].into_iter().enumerate()
        {
            let mut monitor = self.monitors[path_index][monitor_index];
            monitor.apply_open_writes(|index, configuration| {
                self.open_writes[path_index] & 1 << index != 0
                    && (monitor_index == 0 || self.later_writes[index] & configuration.applied_writes == 0)
                    && (scenario.writes[index].expected_content)
                        .is_none_or(|it| self.may_have_content(scenario, configuration, it))
            });
            if !monitor.retain_configurations(|configuration| is_consistent(self, configuration)) {
                return Err(violation);
            }
            self.monitors[path_index][monitor_index] = monitor;
        }
        Ok(())
    }

    /// Tells the client whether its write has changed `path`, unless it has a result already.
    pub fn report_result(
        &mut self,
        scenario: &Scenario,
        index: usize,
        path: Path,
        is_applied: bool,
    ) -> Result<(), Violation> {
        if self.open_writes[usize::from(path)] & 1 << index == 0 {
            return Ok(());
        }
        let write_id = self.writes[index].write_id;
        let may_conflict = |other: WriteId| other.session_id != write_id.session_id || other.counter > write_id.counter;
        let has_reason =
            scenario.writes[index].is_conditional() || self.writes.iter().any(|other| may_conflict(other.write_id));
        if !is_applied && !has_reason {
            return Err(Violation::NeedlessRefusal);
        }
        self.observe_path(scenario, path, |_, configuration| configuration.has_write(index) == is_applied)?;
        self.open_writes[usize::from(path)] &= !(1 << index);
        Ok(())
    }

    pub fn check_condition_is_false(&mut self, scenario: &Scenario, index: usize) -> Result<(), Violation> {
        let write = scenario.writes[index];
        let mut contents = Vec::from_iter(scenario.writes.iter().map(|it| it.content).chain([None]));
        contents.retain(|&content| Some(content) != write.expected_content);
        self.observe_path(scenario, write.paths[0], |world, configuration| {
            contents.iter().any(|&content| world.may_have_content(scenario, configuration, content))
        })
    }

    /// A new reader reads every path in every state. Fewer reads could only hide violations.
    fn check_reads(&mut self, scenario: &Scenario) -> Result<(), Violation> {
        let view = self.network.read_view(scenario, self.network.locations.len());
        for path in PATHS {
            let Answer::Known(content) = self.network.read_path(&view, path) else {
                self.check_unknown_path(path)?;
                continue;
            };
            let is_deletion =
                |it: Configuration| it.last_index.is_some_and(|index| scenario.writes[index].content.is_none());
            let is_deleted = self.monitors[usize::from(path)][0].list_configurations().all(is_deletion);
            let result = self.observe_path(scenario, path, |world, it| world.may_have_content(scenario, it, content));
            result.map_err(|violation| {
                if is_deleted && violation == Violation::NotLinearizable {
                    Violation::DeletedPathReturns
                } else {
                    violation
                }
            })?;
        }
        Ok(())
    }

    /// A path may be unknown only during an outage, or once the parts that were stored with its version begin to expire.
    fn check_unknown_path(&self, path: Path) -> Result<(), Violation> {
        let (network, state) = (&self.network, self.network.replay_all_locations());
        let Lookup::Certain(Some(version)) = find_current_version(&state, &path) else { return Ok(()) };
        let epoch = network.locations[version.position.location as usize].epoch;
        let is_expiring = network.locations.iter().any(|part| part.is_expired && part.epoch >= epoch);
        if is_expiring || network.has_unreachable_part() { Ok(()) } else { Err(Violation::NameLostBeforeFile) }
    }
}
