//! Which of the operators with room in their windows replaces a holder, and when a repair waits for a better one.

use super::Transition;
use super::assignment::{Candidate, restrict_to_band};
use super::placement::CopyRole;
use crate::ids::OperatorId;
use crate::operator::Operator;
use crate::state::repair_queue::RepairNeed;
use crate::volume::{ReplicaStatus, Volume};

/// From this multiple of `deadline_ms` after a suspension on, about ten minutes after the failure, any operator will do.
const MAX_WAIT_FACTOR: u64 = 2;

/// Keeps the `candidates` whose running repairs are at most their share, by capacity, of those of all `candidates`.
///
/// Independent draws give some operators twice the mean, and a repair that fits into the windows ends with those.
fn retain_light_load(candidates: &mut Vec<&Candidate>) {
    let repair_bytes: u128 = candidates.iter().map(|candidate| u128::from(candidate.repair_bytes)).sum();
    let capacity_bytes: u128 = candidates.iter().map(|candidate| u128::from(candidate.capacity_bytes)).sum();
    candidates
        .retain(|it| u128::from(it.repair_bytes) * capacity_bytes <= repair_bytes * u128::from(it.capacity_bytes));
}

impl Volume {
    /// Lists the operators beside which a further replacement is expected to hold the volume.
    fn list_staying_ids(&self) -> Vec<OperatorId> {
        let holders = self.holders().iter().filter(|holder| holder.status == ReplicaStatus::Active);
        let repairers = self.repairers().iter().filter(|repairer| repairer.fault.is_none());
        // A spare competes with the other replacements.
        let repairers = repairers.take(self.count_outgoing_holders().saturating_sub(1));
        holders.chain(repairers).map(|replica| replica.operator_id).collect()
    }
}

impl Transition<'_> {
    /// Returns whether `operator` shares no owner, and not one site, with the holders that stay.
    pub(crate) fn may_replace_holder(&self, volume: &Volume, operator: &Operator) -> bool {
        let peers = self.list_peer_copies(CopyRole::Holder, volume.list_staying_ids());
        self.is_placement_allowed(&peers, self.get_failure_domains(operator))
    }

    /// Draws a replacement from `choices`. Returns `None` if the volume waits for a better one among `awaited`, which
    /// are the operators that could repair it once they have room. Other volumes take the free windows meanwhile.
    pub(crate) fn draw_replacement<'a>(
        &mut self,
        volume: &Volume,
        need: RepairNeed,
        mut choices: Vec<&'a Candidate>,
        mut awaited: impl Iterator<Item = &'a Candidate>,
    ) -> Option<OperatorId> {
        let (staying_ids, isolates_triples) = (volume.list_staying_ids(), self.state.rules().isolates_repeated_triples);
        let correlated_ids = match isolates_triples {
            true => self.state.list_repeating_operators(volume, &staying_ids),
            false => self.state.list_correlated_operators(volume),
        };
        let peers = self.list_peer_copies(CopyRole::Holder, staying_ids);
        // A forbidden placement is worse than a repeated triple, which only makes three volumes regroup.
        let get_defects =
            |it: &Candidate| (!self.is_placement_allowed(&peers, it.domains), correlated_ids.contains(&it.id));
        let list_defects = || choices.iter().map(|candidate| get_defects(candidate));
        let least_defects = list_defects().find(|it| *it == (false, false)).or_else(|| list_defects().min())?;
        let wait_ms = MAX_WAIT_FACTOR * self.parameters.deadline_ms;
        let may_wait = isolates_triples
            && !matches!(need, RepairNeed::Spare { .. })
            && volume.count_stalled_repairers() == 0
            && volume.find_first_suspension_ms().is_none_or(|since_ms| self.now_ms() < since_ms + wait_ms);
        if may_wait && least_defects != (false, false) && awaited.any(|it| get_defects(it) < least_defects) {
            return None;
        }
        choices.retain(|candidate| least_defects.1 || !correlated_ids.contains(&candidate.id));
        let mut band = choices.clone();
        let reference = restrict_to_band(&mut band);
        let mut light = band.clone();
        if self.state.rules().balances_repair_load {
            retain_light_load(&mut light);
        }
        let drawn_id = self.draw_candidate(&light, reference)?;
        Some(self.place_copy(drawn_id, &peers, &band, &choices).id)
    }
}
