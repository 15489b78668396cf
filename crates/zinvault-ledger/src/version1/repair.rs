//! Version 1's repairs, which are all assigned at once by the operators' declared rates.

use crate::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use crate::operator::Operator;
use crate::transition::Transition;
use crate::transition::assignment::{Candidate, prefer_candidates, restrict_to_band};
use crate::transition::repair::find_repairer;
use crate::transition::seals::compute_sealing_ms;
use crate::volume::Volume;

/// Deadlines ask for this fraction of the declared sealing rate.
pub(crate) const RATE_SLACK_FACTOR: u64 = 2;
/// At most this fraction of the weight becomes unresponsive.
const MAX_SILENT_WEIGHT_DIVISOR: u64 = 5;

impl Transition<'_> {
    /// Assigns replacements for `short_volume_ids`, the most endangered first.
    pub(crate) fn assign_version1_repairs(
        &mut self,
        candidates: &mut [Candidate],
        mut short_volume_ids: Vec<VolumeId>,
    ) {
        short_volume_ids.sort_by_cached_key(|&id| self.state.get_volume(id).map(Volume::get_repair_priority));
        for volume_id in short_volume_ids {
            while let Ok(mut volume) = self.load_volume(volume_id)
                && volume.needs_repairer()
                && let Some(operator_id) = self.choose_repairer(candidates, &volume)
            {
                self.start_version1_repair(&mut volume, operator_id);
                self.state.put_volume(volume);
                self.update_candidate(candidates, &operator_id);
            }
        }
    }

    fn choose_repairer(&mut self, candidates: &[Candidate], volume: &Volume) -> Option<OperatorId> {
        let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
        let mut band: Vec<_> = (candidates.iter())
            .filter(|candidate| candidate.free_bytes >= byte_count && volume.find_replica(&candidate.id).is_none())
            .collect();
        prefer_candidates(&mut band, 1, |candidate| !candidate.is_unreliable);
        let compute_finish_ms =
            |candidate: &&Candidate| compute_sealing_ms(candidate.backlog_bytes + byte_count, candidate.sealing_rate);
        let earliest_ms = band.iter().map(compute_finish_ms).min()?;
        let backlog_limit_ms = self.parameters.repair_backlog_ms;
        let latest_ms = backlog_limit_ms.max(earliest_ms.saturating_add(earliest_ms / 32));
        band.retain(|candidate| compute_finish_ms(candidate) <= latest_ms);
        let reference = restrict_to_band(&mut band);
        self.draw_candidate(&band, reference)
    }

    /// Adds `operator_id` as a replacement, instead of a stalled one if the volume has enough.
    fn start_version1_repair(&mut self, volume: &mut Volume, operator_id: OperatorId) {
        if volume.repairers().len() >= volume.count_outgoing_holders()
            && let Some(index) = find_repairer(volume, |repairer| repairer.fault.is_some())
        {
            self.start_probation(&volume.replicas[index].operator_id);
            self.cancel_repair(volume, index);
        }
        let allowance_ms = self.compute_backlog_allowance_ms(&operator_id, volume.prefix.chunk_count * CHUNK_BYTES);
        self.add_repairer(volume, operator_id, self.parameters.deadline_ms.saturating_add(allowance_ms));
    }

    /// Computes the time that deadlines allow for the operator's backlog plus `extra_bytes`.
    pub(crate) fn compute_backlog_allowance_ms(&self, operator_id: &OperatorId, extra_bytes: u64) -> u64 {
        let operator = self.get_operator(operator_id);
        let byte_count = RATE_SLACK_FACTOR * (operator.usage.backlog_bytes + extra_bytes);
        compute_sealing_ms(byte_count, operator.profile.sealing_rate)
    }

    /// Returns whether the operator has recorded nothing in the `early_repair_ms` since a demand on it.
    pub(crate) fn is_silent_under_demand(&self, operator: &Operator) -> bool {
        let silence_ms = self.parameters.early_repair_ms();
        if silence_ms == 0 || operator.is_suspended || self.now_ms() < operator.last_active_ms + silence_ms {
            return false;
        }
        let demands = self.state.list_obligations(&operator.id).filter(|(_, open)| open.demander.is_some());
        let mut demand_times_ms = demands.map(|(_, demand)| demand.deadline_ms - self.parameters.deadline_ms());
        demand_times_ms.any(|demand_ms| (operator.last_active_ms..=self.now_ms() - silence_ms).contains(&demand_ms))
    }

    /// Returns whether `survivors` need more than `repair_backlog_intervals` for `failed_bytes`.
    pub(crate) fn is_version1_mass_failure(
        &self,
        silent_weight: u64,
        failed_bytes: u64,
        survivors: &[&Operator],
    ) -> bool {
        let sealing_rate = survivors.iter().map(|operator| operator.profile.sealing_rate).fold(0, u64::saturating_add);
        silent_weight <= self.state.voters().compute_total_weight() / MAX_SILENT_WEIGHT_DIVISOR
            && sealing_rate > 0
            && compute_sealing_ms(failed_bytes, sealing_rate) > self.parameters.repair_backlog_ms
    }
}
