//! Who replaces a failed holder, and by when.
//!
//! Each operator has a window of repair work, and gets more only as its copies are checked. Its share thus follows its
//! real rate, and one that stalls holds up no more than its window. See `journal/decisions/repair-windows.md`.

use super::Transition;
use super::assignment::{Candidate, find_weighted_median};
use super::queues::{ServiceResult, serve_queue};
use super::seals::compute_sealing_ms;
use crate::ids::CHUNK_BYTES;
use crate::operator::Operator;
use crate::parameters::multiply_divide;
use crate::state::repair_queue::{RepairNeed, RepairRequest};
use crate::volume::Volume;

/// A window is at most this fraction of the operator's bonded work on record.
const WINDOW_WORK_DIVISOR: u64 = 16;
/// From this `stalled_repair_count` on, an operator gets only the repairs that nobody else can take.
const MAX_STALLED_REPAIR_COUNT: u32 = 3;
/// The repairs that a node runs at one time, and that therefore share its rate.
pub const MAX_CONCURRENT_REPAIRS: usize = 4;
/// A deadline allows this percentage of the time that the sealing takes.
const SEALING_ALLOWANCE_PERCENT: u64 = 125;
/// It adds this fraction of `deadline_ms` for records and attestations.
const RECORDING_ALLOWANCE_DIVISOR: u64 = 4;
/// Bounds the work of one block under protocol version 4.
const MAX_REQUESTS_PER_BLOCK: usize = 1_024;

/// One operator's repair work. Its index is that of its [`Candidate`].
struct Window {
    limit_bytes: u64,
    used_bytes: u64,
    /// Whether the operator is reliable and not far slower than the median.
    is_preferred: bool,
}

impl Window {
    /// Spares and exits leave half of each window to failures.
    fn has_room(&self, need: RepairNeed) -> bool {
        self.used_bytes < self.limit_bytes.div_ceil(if need <= RepairNeed::RepeatedStall { 1 } else { 2 })
    }
}

/// The windows of a list of candidates.
pub(crate) struct RepairWindows {
    windows: Vec<Window>,
    median_rate: u64,
}

impl RepairWindows {
    /// Returns whether a preferred operator has room for a repair with `need`.
    pub(crate) fn has_room(&self, need: RepairNeed) -> bool {
        self.windows.iter().any(|window| window.is_preferred && window.has_room(need))
    }

    /// Lists the operators that may get a repair of `volume` now. While a preferred one could, the volume waits for it.
    fn list_choices<'a>(&self, candidates: &'a [Candidate], volume: &Volume, need: RepairNeed) -> Vec<&'a Candidate> {
        let pairs = || candidates.iter().zip(&self.windows);
        let has_preferred = pairs().any(|(candidate, window)| window.is_preferred && candidate.can_repair(volume));
        let open_pairs = pairs().filter(|(_, window)| window.has_room(need) && window.is_preferred == has_preferred);
        let mut choices = Vec::with_capacity(candidates.len());
        choices.extend(open_pairs.map(|(candidate, _)| candidate).filter(|candidate| candidate.can_repair(volume)));
        choices
    }
}

impl Candidate {
    /// Returns whether the operator has no copy of `volume`, and the capacity for one.
    pub(super) fn can_repair(&self, volume: &Volume) -> bool {
        self.free_bytes >= volume.prefix.chunk_count * CHUNK_BYTES && volume.find_replica(&self.id).is_none()
    }
}

impl Transition<'_> {
    /// Computes the repair work that the operator may have at one time. Its declared rate can only lower that.
    pub(crate) fn compute_repair_window_bytes(&self, operator: &Operator) -> u64 {
        let parameters = self.parameters;
        let founder_bytes = u64::from(operator.has_founder_weight) * parameters.compute_founder_weight() * CHUNK_BYTES;
        let work_bytes = (operator.count_work_bytes() + founder_bytes).min(operator.active_capacity_bytes);
        let declared_bytes = multiply_divide(operator.get_sealing_rate(), parameters.repair_backlog_ms, 1_000);
        declared_bytes.clamp(1, (work_bytes / WINDOW_WORK_DIVISOR).max(parameters.volume_bytes))
    }

    /// Serves the repair requests in order, until all windows are full.
    pub(super) fn assign_replacements(&mut self, candidates: &mut [Candidate]) {
        let (state, mut windows) = (self.state.clone(), None);
        let cursor = state.globals.queue_cursors.repair;
        let cursor = cursor.and_then(|volume_id| state.get_volume(volume_id)?.find_repair_request(self.parameters));
        let find_next = |start| state.list_repair_requests(start).next();
        let defers_visits = state.rules().defers_volume_visits;
        let max_count = if defers_visits { self.compute_visit_limit() / 2 } else { MAX_REQUESTS_PER_BLOCK };
        let mut served_count = 0;
        let cursor = serve_queue(find_next, cursor, max_count, |request| {
            let windows = windows.get_or_insert_with(|| self.build_repair_windows(candidates));
            match windows.has_room(request.need).then(|| self.serve_repair_request(request, candidates, windows)) {
                None => ServiceResult::Exhausted,
                Some(0) => ServiceResult::Skipped,
                Some(_) => {
                    served_count += 1;
                    ServiceResult::Served
                }
            }
        });
        self.state.globals.deferred_work.has_unserved_repairs = defers_visits && served_count == max_count;
        self.state.globals.queue_cursors.repair = cursor.map(|request| request.volume_id);
    }

    /// Draws replacements for as long as the volume has the need of `request`, and returns their number.
    pub(crate) fn serve_repair_request(
        &mut self,
        request: RepairRequest,
        candidates: &mut [Candidate],
        windows: &mut RepairWindows,
    ) -> usize {
        let mut assignment_count = 0;
        while let Some(volume) = self.state.get_volume(request.volume_id)
            && volume.find_repair_request(self.parameters).is_some_and(|current| current.need == request.need)
            && let choices = windows.list_choices(candidates, volume, request.need)
            && !choices.is_empty()
        {
            let volume = volume.clone();
            let preferred = candidates.iter().zip(&windows.windows).filter(|(_, window)| window.is_preferred);
            let awaited = preferred.map(|(candidate, _)| candidate).filter(|candidate| candidate.can_repair(&volume));
            let Some(operator_id) = self.draw_replacement(&volume, request.need, choices, awaited) else { break };
            let Some(index) = candidates.iter().position(|candidate| candidate.id == operator_id) else { break };
            self.start_repair(volume, &candidates[index], &mut windows.windows[index], windows.median_rate);
            self.update_candidate(candidates, &operator_id);
            assignment_count += 1;
        }
        assignment_count
    }

    pub(crate) fn build_repair_windows(&self, candidates: &[Candidate]) -> RepairWindows {
        let rates = candidates.iter().map(|candidate| (candidate.sealing_rate, candidate.capacity_bytes));
        let median_rate = find_weighted_median(rates.collect(), 1);
        // Only stalls above the median count, so that an overload of all operators excludes none.
        let get_stall_count = |it: &Candidate| u64::from(self.get_operator(&it.id).stalled_repair_count);
        let stall_counts = candidates.iter().map(|candidate| (get_stall_count(candidate), candidate.capacity_bytes));
        let stall_limit = find_weighted_median(stall_counts.collect(), 1) + u64::from(MAX_STALLED_REPAIR_COUNT);
        let build_window = |candidate: &Candidate| {
            let operator = self.get_operator(&candidate.id);
            let is_reliable = !candidate.is_unreliable && !self.is_unresponsive(operator);
            Window {
                limit_bytes: self.compute_repair_window_bytes(operator),
                used_bytes: self.state.get_repair_bytes(&candidate.id),
                is_preferred: is_reliable
                    && get_stall_count(candidate) < stall_limit
                    && candidate.sealing_rate >= median_rate / 2,
            }
        };
        let mut windows: Vec<_> = candidates.iter().map(build_window).collect();
        if !windows.iter().any(|window| window.is_preferred) {
            windows.iter_mut().for_each(|window| window.is_preferred = true);
        }
        RepairWindows { windows, median_rate }
    }

    /// Fixes the deadline. For any but the volume's first replacements, a rate below `median_rate` gains no time.
    fn start_repair(&mut self, mut volume: Volume, candidate: &Candidate, window: &mut Window, median_rate: u64) {
        let parameters = self.parameters;
        let is_repeated = volume.repairers().len() >= volume.count_outgoing_holders();
        let sealing_rate = candidate.sealing_rate.max(if is_repeated { median_rate } else { 0 });
        let byte_count = volume.count_repair_bytes(parameters);
        let concurrent_bytes = (MAX_CONCURRENT_REPAIRS as u64 - 1) * byte_count.min(parameters.volume_bytes);
        let coverage = volume.parity.coverage.filter(|_| volume.needs_decoding());
        let input_bytes = byte_count
            * coverage.map_or(0, |it| parameters.count_group_members(volume.count_group_shards(it.group_id)));
        let sealing_ms =
            compute_sealing_ms(window.used_bytes.max(concurrent_bytes) + byte_count + input_bytes, sealing_rate);
        window.used_bytes += if volume.has_repair_source() { volume.count_window_bytes(parameters) } else { 0 };
        let duration_ms = multiply_divide(sealing_ms, SEALING_ALLOWANCE_PERCENT, 100)
            .saturating_add(parameters.deadline_ms / RECORDING_ALLOWANCE_DIVISOR);
        self.prepare_rate_test(&volume, &candidate.id);
        self.add_repairer(&mut volume, candidate.id, duration_ms);
        self.state.put_volume(volume);
    }
}
