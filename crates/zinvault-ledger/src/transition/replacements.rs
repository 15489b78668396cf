//! Who replaces a failed holder, and by when.
//!
//! Each operator has a window of repair work, and gets more only as its copies are checked. Its share thus follows its
//! real rate, and one that stalls holds up no more than its window. See `journal/repair-windows.md`.

use std::collections::BTreeMap;

use super::Transition;
use super::assignment::{Candidate, find_weighted_median, prefer_candidates, restrict_to_band};
use super::seals::compute_sealing_ms;
use crate::ids::{CHUNK_BYTES, OperatorId};
use crate::operator::Operator;
use crate::parameters::multiply_divide;
use crate::state::repair_queue::RepairNeed;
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
/// Bounds the work of one block.
const MAX_ASSIGNMENTS_PER_BLOCK: usize = 1_024;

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

/// Lists the operators that may get a repair of `volume` now. While a preferred one could, the volume waits for it.
fn list_choices<'a>(
    candidates: &'a [Candidate],
    windows: &[Window],
    volume: &Volume,
    need: RepairNeed,
    correlated_ids: &[OperatorId],
) -> Vec<&'a Candidate> {
    let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
    let is_eligible = |it: &Candidate| it.free_bytes >= byte_count && volume.find_replica(&it.id).is_none();
    let pairs = || candidates.iter().zip(windows);
    let has_preferred = pairs().any(|(candidate, window)| window.is_preferred && is_eligible(candidate));
    let open_pairs = pairs().filter(|(_, window)| window.has_room(need) && window.is_preferred == has_preferred);
    let mut choices = open_pairs.map(|(candidate, _)| candidate).filter(|candidate| is_eligible(candidate)).collect();
    prefer_candidates(&mut choices, 1, |candidate| !correlated_ids.contains(&candidate.id));
    choices
}

impl Transition<'_> {
    /// Computes the repair work that the operator may have at one time. Its declared rate can only lower that.
    pub(crate) fn compute_repair_window_bytes(&self, operator: &Operator) -> u64 {
        let parameters = self.parameters;
        let founder_bytes = u64::from(operator.has_founder_weight) * parameters.compute_founder_weight() * CHUNK_BYTES;
        let work_bytes = (operator.count_work_bytes() + founder_bytes).min(operator.active_capacity_bytes);
        let declared_bytes = multiply_divide(operator.profile.sealing_rate, parameters.repair_backlog_ms, 1_000);
        declared_bytes.clamp(1, (work_bytes / WINDOW_WORK_DIVISOR).max(parameters.volume_bytes))
    }

    /// Serves the repair requests in order, until all windows are full.
    pub(crate) fn assign_replacements(&mut self, candidates: &mut [Candidate]) {
        if self.state.list_repair_requests().next().is_none() {
            return;
        }
        let rates = candidates.iter().map(|candidate| (candidate.sealing_rate, candidate.capacity_bytes));
        let median_rate = find_weighted_median(rates.collect(), 1);
        let mut windows = self.build_windows(candidates, median_rate);
        let (state, mut assignment_count) = (self.state.clone(), 0);
        for request in state.list_repair_requests() {
            let has_room = windows.iter().any(|window| window.is_preferred && window.has_room(request.need));
            if !has_room || assignment_count >= MAX_ASSIGNMENTS_PER_BLOCK {
                return;
            }
            while let Some(volume) = self.state.get_volume(request.volume_id)
                && volume.find_repair_request(self.parameters).is_some_and(|current| current.need == request.need)
                && let correlated_ids = self.state.list_correlated_operators(volume)
                && let mut choices = list_choices(candidates, &windows, volume, request.need, &correlated_ids)
                && let reference = restrict_to_band(&mut choices)
                && let Some(operator_id) = self.draw_candidate(&choices, reference)
                && let Some(index) = candidates.iter().position(|candidate| candidate.id == operator_id)
                && let Ok(volume) = self.load_volume(request.volume_id)
            {
                self.start_repair(volume, &candidates[index], &mut windows[index], median_rate);
                self.update_candidate(candidates, &operator_id);
                assignment_count += 1;
            }
        }
    }

    fn build_windows(&self, candidates: &[Candidate], median_rate: u64) -> Vec<Window> {
        let used_bytes: BTreeMap<OperatorId, u64> = self.state.sum_repair_bytes();
        // Only stalls above the median count, so that an overload of all operators excludes none.
        let get_stall_count = |it: &Candidate| u64::from(self.get_operator(&it.id).stalled_repair_count);
        let stall_counts = candidates.iter().map(|candidate| (get_stall_count(candidate), candidate.capacity_bytes));
        let stall_limit = find_weighted_median(stall_counts.collect(), 1) + u64::from(MAX_STALLED_REPAIR_COUNT);
        let build_window = |candidate: &Candidate| {
            let operator = self.get_operator(&candidate.id);
            let is_reliable = !candidate.is_unreliable && !self.is_unresponsive(operator);
            Window {
                limit_bytes: self.compute_repair_window_bytes(operator),
                used_bytes: used_bytes.get(&candidate.id).copied().unwrap_or(0),
                is_preferred: is_reliable
                    && get_stall_count(candidate) < stall_limit
                    && candidate.sealing_rate >= median_rate / 2,
            }
        };
        let mut windows: Vec<_> = candidates.iter().map(build_window).collect();
        if !windows.iter().any(|window| window.is_preferred) {
            windows.iter_mut().for_each(|window| window.is_preferred = true);
        }
        windows
    }

    /// Fixes the deadline. For any but the volume's first replacements, a rate below `median_rate` gains no time.
    fn start_repair(&mut self, mut volume: Volume, candidate: &Candidate, window: &mut Window, median_rate: u64) {
        let parameters = self.parameters;
        let is_repeated = volume.repairers().len() >= volume.count_outgoing_holders();
        let sealing_rate = candidate.sealing_rate.max(if is_repeated { median_rate } else { 0 });
        let byte_count = volume.count_repair_bytes(parameters);
        let concurrent_bytes = (MAX_CONCURRENT_REPAIRS as u64 - 1) * byte_count.min(parameters.volume_bytes);
        let input_bytes = if volume.needs_decoding() { parameters.parity_group_size * byte_count } else { 0 };
        let sealing_ms =
            compute_sealing_ms(window.used_bytes.max(concurrent_bytes) + byte_count + input_bytes, sealing_rate);
        window.used_bytes += if volume.has_repair_source() { byte_count } else { 0 };
        let duration_ms = multiply_divide(sealing_ms, SEALING_ALLOWANCE_PERCENT, 100)
            .saturating_add(parameters.deadline_ms / RECORDING_ALLOWANCE_DIVISOR);
        self.add_repairer(&mut volume, candidate.id, duration_ms);
        self.state.put_volume(volume);
    }
}
