//! The rules of a writer.

use std::rc::Rc;

use zinvault_catalog::replay::{PathChange, Status, Version, WriteId};
use zinvault_ledger::catalog_log::LogPosition;

use crate::network::{Answer, Entry, UnsavedEntry, View};
use crate::scenario::{Content, Path, Rule, Scenario};
use crate::world::{Violation, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Phase {
    /// The accepting process runs, and the client waits.
    Live,
    Resumed,
    Ended,
}

/// A write that has begun.
#[derive(Clone, Hash)]
pub struct WriteState {
    pub write_id: WriteId,
    pub phase: Phase,
    /// The condition from which the process judges the outcome.
    pub if_version: LogPosition,
    /// The first condition. The spool has it before any entry is sent.
    pub spooled_if_version: Option<LogPosition>,
    /// The paths without a result.
    pub open_paths: Vec<Path>,
}

impl World {
    fn is_conditional(scenario: &Scenario, index: usize) -> bool {
        match scenario.writes[index].is_conditional() {
            true => scenario.has_rule(Rule::ConditionalWriteHasNoPredecessor),
            false => !scenario.has_rule(Rule::WriteReplacesItsPredecessor),
        }
    }

    /// Sends one change for each path, which comes with its `is_history_only`.
    fn send_entry(&mut self, scenario: &Scenario, index: usize, if_version: usize, paths: &[(Path, bool)]) {
        let WriteState { write_id, phase, .. } = self.writes[index];
        let (content, is_conditional) = (scenario.writes[index].content, Self::is_conditional(scenario, index));
        let has_condition = scenario.has_rule(Rule::LiveWriteHasCondition)
            || phase == Phase::Resumed
            || scenario.writes[index].is_conditional();
        let if_version = if has_condition { if_version as LogPosition } else { LogPosition::MAX };
        let changes = paths.iter().map(|&(path, is_history_only)| PathChange { path, content, is_history_only });
        let entry = Rc::new(Entry {
            write_id,
            if_version,
            is_conditional,
            start_height: index as u64,
            is_atomic: scenario.writes[index].is_atomic,
            changes: changes.collect(),
        });
        let unsaved_entries = &mut self.network.unsaved_entries;
        let insert_index = unsaved_entries.partition_point(|it| it.entry.write_id.counter <= write_id.counter);
        unsaved_entries.insert(insert_index, UnsavedEntry { entry, is_recorded: false, is_awaited: true });
    }

    /// Sends an attempt from a view of `end_position` locations, or refuses a write whose condition is false.
    ///
    /// Returns `Ok(false)` if the writer has to wait for a better view.
    pub fn start_attempt(&mut self, scenario: &Scenario, index: usize, end_position: usize) -> Result<bool, Violation> {
        let write = scenario.writes[index];
        if let Some(expected_content) = write.expected_content {
            if end_position < self.network.start_position {
                return Ok(false);
            }
            let view = self.network.read_view(scenario, end_position);
            let Answer::Known(content) = self.network.read_path(&view, write.paths[0]) else { return Ok(false) };
            if content != expected_content {
                if end_position < self.network.locations.len() && scenario.has_rule(Rule::RefusalNeedsCurrentView) {
                    return Ok(false);
                }
                self.writes[index].phase = Phase::Ended;
                self.check_condition_is_false(scenario, index)?;
                return self.report_result(scenario, index, write.paths[0], false).map(|()| true);
            }
        }
        let state = &mut self.writes[index];
        state.if_version = end_position as LogPosition;
        state.spooled_if_version.get_or_insert(state.if_version);
        let paths = if scenario.has_rule(Rule::RetryOmitsAppliedPaths) { &state.open_paths } else { write.paths };
        let paths = Vec::from_iter(paths.iter().map(|&path| (path, false)));
        self.send_entry(scenario, index, end_position, &paths);
        Ok(true)
    }

    /// Resumes a write from the spool. Returns `Ok(false)` if the writer has to wait for a better view.
    pub fn resume_write(&mut self, scenario: &Scenario, index: usize) -> Result<bool, Violation> {
        let (end_position, paths) = (self.network.locations.len(), scenario.writes[index].paths);
        let (view, state) = (self.network.read_view(scenario, end_position), &mut self.writes[index]);
        let Some(if_version) = state.spooled_if_version.filter(|_| !view.has_error) else { return Ok(false) };
        (state.phase, state.if_version, state.open_paths) = (Phase::Resumed, if_version, paths.to_vec());
        let (write_id, is_conditional) = (state.write_id, Self::is_conditional(scenario, index));
        let has_failed_condition = |path: &Path| {
            scenario.has_rule(Rule::ResumedWriteKeepsCondition)
                && view.state.evaluate_condition(path, write_id, if_version, is_conditional) != Status::Applied
        };
        let is_applied = |path: &Path| view.state.find_outcome(path, write_id, if_version) == Status::Applied;
        if paths.iter().all(is_applied) && scenario.has_rule(Rule::ResumedWriteKeepsCondition) {
            return Ok(true);
        }
        if !scenario.has_rule(Rule::ResumedWriteRenewsCondition) {
            self.send_entry(scenario, index, if_version as usize, &Vec::from_iter(paths.iter().map(|&it| (it, false))));
        } else if scenario.has_rule(Rule::ResumedWriteSavesEntryBeforeRefusal)
            || !paths.iter().all(has_failed_condition)
        {
            // For a path that still meets the old condition, the end of the log is an equivalent one.
            let paths = Vec::from_iter(paths.iter().map(|path| (*path, has_failed_condition(path))));
            self.send_entry(scenario, index, end_position, &paths);
        }
        Ok(true)
    }

    /// If a write that began later has replaced `path`, returns whether this one counts as the version before it.
    /// Otherwise it fails.
    fn judge_successor(&self, scenario: &Scenario, view: &View, index: usize, path: Path) -> Option<bool> {
        let (WriteState { write_id, phase, if_version, .. }, write) = (&self.writes[index], scenario.writes[index]);
        let may_yield = scenario.has_rule(Rule::WriteYieldsToItsSuccessor)
            && !write.is_conditional()
            && (*phase == Phase::Live || !scenario.has_rule(Rule::ResumedWriteNeverYields));
        let is_conditional =
            |version: &Version<Content>| scenario.writes[version.write_id.counter as usize].is_conditional();
        if !scenario.has_rule(Rule::NoYieldToConditionalWrite) {
            let is_later =
                |it: &Version<Content>| it.status == Status::Applied && it.write_id.counter > write_id.counter;
            return (may_yield && view.state.list_versions(&path, *if_version).iter().any(is_later)).then_some(true);
        }
        // The start height of each write is its index.
        let recorded_height = scenario.has_start_order.then_some(index as u64 + 1);
        let successor =
            view.state.find_successor(&path, *write_id, *if_version, recorded_height).filter(|_| may_yield)?;
        Some(!is_conditional(successor) && !write.is_atomic)
    }

    /// Judges an attempt whose entry is saved. Returns `Ok(false)` if the writer has to wait for a better view.
    pub fn finish_attempt(&mut self, scenario: &Scenario, index: usize) -> Result<bool, Violation> {
        let end_position = self.network.locations.len();
        let view = self.network.read_view(scenario, end_position);
        let WriteState { write_id, phase, if_version, .. } = self.writes[index];
        if scenario.writes[index].is_atomic {
            let state = self.network.replay_all_locations();
            let outcomes = scenario.writes[index].paths.iter().map(|path| state.find_outcome(path, write_id, 0));
            if outcomes.collect::<std::collections::HashSet<_>>().len() > 1 {
                return Err(Violation::PartlyApplied);
            }
        }
        let paths = std::mem::take(&mut self.writes[index].open_paths);
        let is_refused_as_a_whole = scenario.writes[index].is_atomic
            && paths.iter().any(|&path| self.judge_successor(scenario, &view, index, path).is_some());
        for path in paths {
            let outcome = view.state.find_outcome(&path, write_id, if_version);
            if outcome == Status::Undecided && scenario.has_rule(Rule::RetryNeedsKnownOutcome) {
                if view.has_error || phase == Phase::Live {
                    return Ok(false);
                }
                // The evidence has expired, so the write ends without a result for this path.
            } else if outcome == Status::Applied {
                self.report_result(scenario, index, path, true)?;
            } else if let Some(is_applied) = self.judge_successor(scenario, &view, index, path) {
                self.report_result(scenario, index, path, is_applied)?;
            } else if phase == Phase::Resumed || is_refused_as_a_whole {
                self.report_result(scenario, index, path, false)?;
            } else if scenario.has_rule(Rule::RejectedLiveWriteRetries) {
                self.writes[index].open_paths.push(path);
            } else {
                self.report_result(scenario, index, path, true)?;
            }
        }
        if self.writes[index].open_paths.is_empty() {
            self.writes[index].phase = Phase::Ended;
            return Ok(true);
        }
        self.start_attempt(scenario, index, end_position)
    }
}
