//! In version 1, refresh tickets come only from closed volumes, so leaving operators keep their last one for a while.

use crate::deal::VolumePrefix;
use crate::ids::OperatorId;
use crate::operator::{Membership, Operator};
use crate::parameters::Parameters;
use crate::transition::Transition;
use crate::volume::{Replica, Volume};
use crate::voters::{Voter, sum_weights};

impl Parameters {
    /// Returns whether leaving operators keep their refresh volumes until the others can produce blocks.
    pub(crate) fn retains_last_tickets(&self) -> bool {
        self.version1.is_some_and(|old| old.retain_last_tickets > 0)
    }
}

impl Transition<'_> {
    pub(crate) fn list_version1_refresh_choices(&self, operator_id: &OperatorId) -> Vec<(&Volume, VolumePrefix)> {
        // Unsaved deals can be voided, so a job covers only saved ones. Founding deals are never voided.
        (self.state.list_operator_volumes(operator_id))
            .filter(|volume| !volume.is_open() && volume.holder_ids().contains(operator_id))
            .map(|volume| (volume, if volume.is_founding() { volume.prefix } else { volume.saved_prefix }))
            .filter(|(_, prefix)| prefix.chunk_count > 0)
            .collect()
    }

    /// Returns whether the operator is leaving and has at most the copy that it keeps for its tickets, which gives no
    /// weight.
    pub(crate) fn is_drained(&self, operator: &Operator) -> bool {
        self.parameters.retains_last_tickets()
            && operator.membership == Membership::Draining
            && self.state.list_operator_volumes(&operator.id).nth(1).is_none()
    }

    /// Returns whether `holder` refreshes `volume` while the staying voters with tickets have under a third of the
    /// weight. Without its tickets, the blocks that move the weight to them would take arbitrarily long.
    pub(crate) fn yields_last_tickets(&self, volume: &Volume, holder: &Replica) -> bool {
        let job = self.get_operator(&holder.operator_id).refresh;
        if !self.parameters.retains_last_tickets() || job.is_none_or(|job| job.volume_id != volume.id) {
            return false;
        }
        let is_staying = |voter: &&Voter| {
            let operator = self.state.get_operator(&voter.operator_id);
            operator.is_some_and(|operator| operator.membership == Membership::Active && operator.refresh.is_some())
        };
        let set = self.state.child_voters();
        sum_weights(set.voters.iter().filter(is_staying)) < set.compute_total_weight().div_ceil(3)
    }
}
