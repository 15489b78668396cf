//! Fair queuing: how operators are drawn, and who holds a new volume.

use std::cell::Cell;
use std::collections::BTreeSet;

use super::Transition;
use super::capacity::SpaceUse;
use super::placement::{CopyRole, FailureDomains};
use crate::ids::{OperatorId, REPLICA_COUNT, VolumeId};
use crate::operator::Operator;
use crate::outcome::Outcome;
use crate::parameters::{Parameters, multiply_divide};
use crate::random::RandomStream;
use crate::state::compute_queue_distance;
use crate::volume::Volume;

/// The band has at least this many operators, if that many are eligible.
const MIN_BAND_WIDTH: usize = 4;
/// The attempts at rejection sampling before a draw falls back to a uniform choice.
const MAX_DRAW_ATTEMPTS: usize = 256;
/// One in this many new volumes reserves a position for an operator that is behind.
const CATCH_UP_INTERVAL: u32 = 4;
/// From this many open volumes on, a new one waits for the free slots of operators with distinct owners and sites.
pub(super) const MIN_OPEN_VOLUMES: usize = 4;

/// What assignment needs to know of an assignable operator.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub(crate) id: OperatorId,
    pub(super) registration_index: u32,
    queue_position: u64,
    /// The queue position less the permitted lead. The operator is in the band if this is not above the median.
    band_position: u64,
    pub(crate) capacity_bytes: u64,
    pub(crate) free_bytes: u64,
    open_volume_count: u64,
    frozen_slot_count: u64,
    pub(crate) backlog_bytes: u64,
    /// See `State::get_repair_bytes`.
    pub(super) repair_bytes: u64,
    pub(crate) sealing_rate: u64,
    /// Whether the operator is on probation or unresponsive.
    pub(crate) is_unreliable: bool,
    /// Whether a request for its heartbeat is open.
    pub(crate) must_resume: bool,
    pub(crate) domains: FailureDomains,
    /// Follows `Placement::draw_balances`.
    pub(super) draw_balances: Cell<[i8; 2]>,
}

/// Finds the median queue position by capacity among pairs of position and capacity, or a higher one where that
/// leaves fewer than [`MIN_BAND_WIDTH`] operators at or below it. Many small identities cannot move it.
pub(crate) fn find_reference_position(queue: Vec<(u64, u64)>) -> u64 {
    find_weighted_median(queue, MIN_BAND_WIDTH)
}

/// Finds the lowest value that half of the capacity, and at least `min_count` of the pairs, do not exceed.
pub(crate) fn find_weighted_median(mut queue: Vec<(u64, u64)>, min_count: usize) -> u64 {
    let total_bytes: u128 = queue.iter().map(|&(_, capacity_bytes)| u128::from(capacity_bytes)).sum();
    let Some(last_index) = queue.len().checked_sub(1) else { return 0 };
    // Each repair needs one median of all operators, so this bisects by selection instead of sorting.
    let (mut start, mut end, mut preceding_bytes) = (0, last_index, 0);
    while start < end {
        let middle = start.midpoint(end);
        queue[start..=end].select_nth_unstable_by_key(middle - start, |&(position, _)| position);
        let bytes = preceding_bytes + queue[start..=middle].iter().map(|&(_, bytes)| u128::from(bytes)).sum::<u128>();
        if 2 * bytes >= total_bytes { end = middle } else { (start, preceding_bytes) = (middle + 1, bytes) }
    }
    let offset = (min_count - 1).min(last_index).saturating_sub(start);
    if offset == 0 { queue[start].0 } else { queue[start..].select_nth_unstable(offset).1.0 }
}

/// Keeps only the `candidates` that satisfy `predicate`, unless fewer than `min_count` do.
pub(crate) fn prefer_candidates(
    candidates: &mut Vec<&Candidate>,
    min_count: usize,
    predicate: impl Fn(&Candidate) -> bool,
) {
    if candidates.iter().filter(|candidate| predicate(candidate)).take(min_count).count() == min_count {
        candidates.retain(|candidate| predicate(candidate));
    }
}

/// Keeps the `candidates` that are not far ahead of their median, and returns that median.
pub(crate) fn restrict_to_band(candidates: &mut Vec<&Candidate>) -> u64 {
    let queue = candidates.iter().map(|candidate| (candidate.queue_position, candidate.capacity_bytes));
    let reference = find_reference_position(queue.collect());
    candidates.retain(|candidate| candidate.band_position <= reference);
    reference
}

impl Transition<'_> {
    /// Assigns replacements, and then opens volumes. Only version 1 reads `short_volume_ids`.
    pub(crate) fn assign_copies(&mut self, short_volume_ids: Vec<VolumeId>) {
        // Older versions use one list for the whole block.
        let is_lazy = self.state.rules().bounds_block_work;
        let mut candidates = if is_lazy { Vec::new() } else { self.list_candidates() };
        if self.is_version1() {
            self.assign_version1_repairs(&mut candidates, short_volume_ids);
        } else {
            (self.state.rules().assign_repair_and_parity)(self, &mut candidates);
        }

        self.prune_volume_queue();
        if is_lazy && self.state.find_missing_class().is_some() {
            candidates = self.list_candidates();
        }
        while let Some(holder_ids) = self.choose_holders(&candidates) {
            let volume_id = self.state.next_volume_id();
            self.state.globals.volume_count += 1;
            let mut volume = Volume::new(volume_id, holder_ids, self.height(), self.now_ms());
            volume.has_extra_standby = self.state.allows_extra_standby(&volume);
            self.state.put_volume(volume);
            if self.state.rules().has_upload_order {
                self.state.queue_volume(volume_id);
            }
            self.outcomes.push(Outcome::VolumeOpened { volume_id, holder_ids });
            holder_ids.iter().for_each(|holder_id| self.update_candidate(&mut candidates, holder_id));
        }
        (self.state.rules().assign_standbys)(self, &candidates);
    }

    /// Lists the assignable operators in order of registration.
    pub(crate) fn list_candidates(&self) -> Vec<Candidate> {
        let assignable = self.state.list_operators().filter(|operator| operator.is_assignable());
        let mut candidates: Vec<_> = assignable.map(|operator| self.build_candidate(operator)).collect();
        candidates.sort_unstable_by_key(|candidate| candidate.registration_index);
        candidates
    }

    pub(super) fn build_candidate(&self, operator: &Operator) -> Candidate {
        let capacity_bytes = operator.active_capacity_bytes;
        let lead_bytes = self.parameters.assignment_band_volumes * self.parameters.volume_bytes;
        Candidate {
            id: operator.id,
            registration_index: operator.registration_index,
            queue_position: operator.queue_position,
            band_position: operator.queue_position.saturating_sub(compute_queue_distance(lead_bytes, capacity_bytes)),
            capacity_bytes,
            free_bytes: capacity_bytes.saturating_sub(operator.usage.reserved_bytes),
            open_volume_count: operator.usage.open_volume_count,
            frozen_slot_count: operator.freeze.count_slots(self.now_ms()),
            backlog_bytes: operator.usage.backlog_bytes,
            repair_bytes: self.state.get_repair_bytes(&operator.id),
            sealing_rate: operator.get_sealing_rate(),
            must_resume: operator.must_resume(),
            domains: self.get_failure_domains(operator),
            draw_balances: operator.placement.draw_balances.into(),
            is_unreliable: self.now_ms() < operator.probation_end_ms
                || self.unresponsive_ids.contains(&operator.id)
                || self.state.rules().releases_on_reports && self.state.has_overdue_heartbeat(operator),
        }
    }

    pub(crate) fn update_candidate(&self, candidates: &mut [Candidate], operator_id: &OperatorId) {
        let updated = self.build_candidate(self.get_operator(operator_id));
        if let Ok(index) = candidates.binary_search_by_key(&updated.registration_index, |old| old.registration_index) {
            candidates[index] = updated;
        }
    }

    /// Draws the holders of a new volume, unless enough volumes are open or too few operators can take one.
    fn choose_holders(&mut self, candidates: &[Candidate]) -> Option<[OperatorId; REPLICA_COUNT]> {
        self.state.find_missing_class()?;
        let Parameters { volume_bytes, max_open_volumes, .. } = *self.parameters;
        let catch_up_volumes = self.parameters.catch_up_volumes();
        // A quarter of the slots stays free, or the holders of a closing volume would be drawn together again.
        let slot_count = candidates.len() as u64 * max_open_volumes;
        let target_count = slot_count.div_ceil(REPLICA_COUNT as u64 + 1);
        let total_bytes = candidates.iter().map(|candidate| candidate.capacity_bytes).fold(0, u64::saturating_add);
        // Slots are divided by capacity, and a quarter of the open volumes stays free of any one operator.
        let max_slot_count = (target_count * 3 / 4).max(1);
        let count_slots = |candidate: &Candidate| {
            multiply_divide(slot_count, candidate.capacity_bytes, total_bytes).clamp(1, max_slot_count)
        };
        // Catch-up volumes come on top of the target, because their holder may be behind for never acknowledging.
        let catch_up_count: u64 = (candidates.iter())
            .map(|candidate| candidate.open_volume_count.saturating_sub(count_slots(candidate)).min(catch_up_volumes))
            .sum();

        let has_room = |it: &&Candidate| it.count_usable_bytes(SpaceUse::Growth, self.parameters) >= volume_bytes;
        let reserved_ids = self.list_reserved_operators(candidates);
        let mut band: Vec<_> = candidates.iter().filter(has_room).filter(|it| !reserved_ids.contains(&it.id)).collect();
        prefer_candidates(&mut band, REPLICA_COUNT, |candidate| !candidate.is_unreliable);
        // Only frozen slots above the median count, so a fault that stalls all volumes freezes nobody.
        let frozen_counts = band.iter().map(|candidate| (candidate.frozen_slot_count, candidate.capacity_bytes));
        let median_frozen_count = find_weighted_median(frozen_counts.collect(), REPLICA_COUNT);
        let count_frozen = |candidate: &Candidate| candidate.frozen_slot_count.saturating_sub(median_frozen_count);
        band.retain(|candidate| count_frozen(candidate) < count_slots(candidate));
        let mut alternatives = band.clone();
        let reference = restrict_to_band(&mut band);
        let has_free_slot = |candidate: &&Candidate| {
            let limit = count_slots(candidate) + self.count_catch_up_slots(candidate, reference);
            candidate.open_volume_count + count_frozen(candidate)
                < limit.min(target_count / 2).max(count_slots(candidate))
        };
        band.retain(has_free_slot);
        alternatives.retain(has_free_slot);
        let is_needed = (self.state.count_open_volumes() as u64) < target_count + catch_up_count
            || band.iter().any(|candidate| candidate.open_volume_count == 0);
        let may_wait = self.state.count_open_volumes() >= MIN_OPEN_VOLUMES;
        if !is_needed || band.len() < REPLICA_COUNT || may_wait && !self.has_allowed_triple(&alternatives) {
            return None;
        }
        // Only the first holder is drawn from those without an open volume, who may all come from one closed volume.
        let mut choices = band.clone();
        prefer_candidates(&mut choices, 1, |candidate| candidate.open_volume_count == 0);
        let mut holder_ids = [OperatorId::ZERO; REPLICA_COUNT];
        // A reserved position goes to an operator that is behind only if no other holder is, so a coalition that
        // falls behind on purpose is not drawn together.
        let lagging = band.iter().filter(|it| self.count_catch_up_slots(it, reference) > it.open_volume_count);
        let lagging_ids = BTreeSet::from_iter(lagging.map(|candidate| candidate.id));
        let mut has_reserved_position =
            self.state.rules().has_upload_order && self.state.next_volume_id().is_multiple_of(CATCH_UP_INTERVAL);
        for index in 0..REPLICA_COUNT {
            if has_reserved_position && index == REPLICA_COUNT - 1 {
                prefer_candidates(&mut choices, 1, |candidate| lagging_ids.contains(&candidate.id));
            }
            let drawn_id = self.draw_candidate(&choices, reference)?;
            let peers = self.list_peer_copies(CopyRole::Holder, holder_ids[..index].iter().copied());
            let holder = self.place_copy(drawn_id, &peers, &band, &alternatives);
            if may_wait && !self.is_placement_allowed(&peers, holder.domains) {
                return None;
            }
            holder_ids[index] = holder.id;
            has_reserved_position &= !lagging_ids.contains(&holder.id);
            band.retain(|candidate| candidate.id != holder.id);
            choices.clone_from(&band);
        }
        Some(holder_ids)
    }

    /// Counts the further open volumes of an operator that is behind `reference`. Without them, an uploader that avoids
    /// its open volumes would exclude it from all draws.
    fn count_catch_up_slots(&self, candidate: &Candidate, reference: u64) -> u64 {
        let volume_distance = compute_queue_distance(self.parameters.volume_bytes, candidate.capacity_bytes);
        let lag_volumes = reference.saturating_sub(candidate.queue_position) / volume_distance.max(1);
        lag_volumes.saturating_sub(self.parameters.assignment_band_volumes).min(self.parameters.catch_up_volumes())
    }

    /// Draws from `band` in proportion to capacity, with double odds at or below the `reference` position.
    ///
    /// The draw proposes registration indices until one is accepted. An operator that enters or leaves the band thus
    /// changes only the draws that propose it, and cannot shift a draw onto another.
    pub(crate) fn draw_candidate(&mut self, band: &[&Candidate], reference: u64) -> Option<OperatorId> {
        let seed = (self.state.network_id(), self.state.globals.assignment_count);
        let operator_id = self.draw_with_stream(RandomStream::new("assignment", &seed), band, reference)?;
        self.state.globals.assignment_count += 1;
        Some(operator_id)
    }

    /// Does [`Self::draw_candidate`] with the numbers of `random`.
    pub(crate) fn draw_with_stream(
        &self,
        mut random: RandomStream,
        band: &[&Candidate],
        reference: u64,
    ) -> Option<OperatorId> {
        let get_odds =
            |candidate: &&Candidate| candidate.capacity_bytes << u32::from(candidate.queue_position <= reference);
        let max_odds = band.iter().map(get_odds).max()?;
        for _ in 0..MAX_DRAW_ATTEMPTS {
            let proposal = random.draw_below(self.state.globals.registration_count.into()) as u32;
            let required_odds = random.draw_below(max_odds);
            if let Ok(index) = band.binary_search_by_key(&proposal, |candidate| candidate.registration_index)
                && get_odds(&band[index]) > required_odds
            {
                return Some(band[index].id);
            }
        }
        random.draw_item(band).map(|candidate| candidate.id)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn weighted_median_is_the_least_value_with_half_of_the_capacity_and_min_count_pairs() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2_000 {
            let (length, min_count) = (random.random_range(0..12), random.random_range(1..5));
            let queue = Vec::from_iter((0..length).map(|_| (random.random_range(0..6), random.random_range(0..4))));
            let is_sufficient = |limit: &u64| {
                let (lower, higher): (Vec<(u64, u64)>, Vec<_>) = queue.iter().partition(|(value, _)| value <= limit);
                let [lower_bytes, higher_bytes] = [&lower, &higher].map(|it| it.iter().map(|it| it.1).sum::<u64>());
                lower_bytes >= higher_bytes && lower.len() >= min_count.min(length)
            };
            let expected = queue.iter().map(|&(value, _)| value).filter(is_sufficient).min().unwrap_or(0);
            assert_eq!(find_weighted_median(queue.clone(), min_count), expected, "{queue:?}, {min_count}");
        }
    }
}
