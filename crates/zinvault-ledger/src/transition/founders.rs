//! When a founder's starting weight lapses.
//!
//! The ledger cannot tell a dead founder from a partitioned one, and each lapse raises the share of all others, an
//! attacker included. A silent founder's weight therefore lapses at once only if finality needs that. See
//! `journal/decisions/founder-weight.md`.

use std::cmp::Reverse;

use super::Transition;
use crate::ids::OperatorId;
use crate::operator::{HeartbeatRequest, Membership, Operator};

/// Finality must survive the further loss of this many of the largest voters.
const RESERVE_VOTER_COUNT: usize = 3;
/// It must also survive the further loss of this fraction of the weight that is not failing.
const RESERVE_WEIGHT_DIVISOR: u64 = 10;

fn is_silent(operator: &Operator) -> bool {
    operator.is_suspended || operator.find_open_heartbeat_request().is_some()
}

impl Transition<'_> {
    /// Without [`Self::update_online_founders`], the death of an operator that has no copy would go unnoticed.
    fn is_unproven(&self, operator: &Operator) -> bool {
        operator.is_suspended || operator.usage.sealed_bytes == 0 && !self.state.rules().keeps_online_founders
    }

    /// Returns the starting weight to replaced founders that are online, within the step bound. One without a copy
    /// cannot be audited, so it owes a heartbeat in each epoch.
    pub(crate) fn update_online_founders(&mut self) {
        let is_replaced_founder = |operator: &Operator| {
            self.state.rules().keeps_online_founders
                && self.state.get_volume(operator.registration_index).is_some_and(|volume| volume.is_founding())
                && operator.usage.founding_copy_count == 0
                && operator.membership == Membership::Active
                && !is_silent(operator)
        };
        let request = HeartbeatRequest { height: self.height(), time_ms: self.now_ms(), is_answered: false };
        for operator_id in self.select_operators(is_replaced_founder) {
            let founder = self.get_operator_mut(&operator_id);
            founder.has_founder_weight = true;
            if founder.usage.sealed_bytes == 0 {
                founder.last_heartbeat_request = Some(request);
            }
        }
    }

    /// Ends a retention after a report on the disk, which resets the `status_tick` from which the retention counts. The
    /// weight then falls within the step bound.
    pub(crate) fn end_weight_retention(&mut self, operator_id: &OperatorId) {
        let operator = self.get_operator(operator_id);
        if self.parameters.founder_retention_ticks() > 0
            && operator.usage.founding_copy_count == 0
            && self.is_unproven(operator)
        {
            self.get_operator_mut(operator_id).has_founder_weight = false;
        }
    }

    /// Selects the founders whose starting weight a voter set that is fixed in this block takes away.
    pub(crate) fn select_lapsing_founders(&self) -> Vec<OperatorId> {
        let replaced = (self.state.list_operators())
            .filter(|operator| operator.has_founder_weight)
            .filter(|founder| founder.usage.founding_copy_count == 0 || self.is_drained(founder));
        let (mut retained, mut lapsing): (Vec<_>, Vec<_>) = replaced.partition(|it| self.may_retain_weight(it));
        retained.retain(|founder| self.is_failing(founder));
        retained.sort_unstable_by_key(|founder| (founder.status_height, founder.registration_index));
        if !retained.is_empty() {
            let founder_weight = self.parameters.compute_founder_weight();
            let required_count = self.compute_excess_silent_weight(&lapsing).div_ceil(founder_weight);
            let max_count = retained.len() - usize::from(self.needs_returning_founder(&lapsing));
            lapsing.extend(retained.into_iter().take(max_count.min(required_count as usize)));
        }
        if self.state.rules().keeps_online_founders && !lapsing.is_empty() && !self.has_quorum_without(&lapsing) {
            lapsing.retain(|founder| founder.is_suspended);
        }
        lapsing.into_iter().map(|founder| founder.id).collect()
    }

    /// Returns whether the voters that are not failing would survive the loss of their largest only if one founder
    /// returned with its starting weight. They must outweigh it as three founders do, since it may be dead.
    fn needs_returning_founder(&self, lapsing: &[&Operator]) -> bool {
        let (_, live_weights) = self.split_voter_weights(lapsing, |it| self.is_failing(it));
        let (live_weight, founder_weight) =
            (live_weights.iter().sum::<u64>(), self.parameters.compute_founder_weight());
        let required_weight = 3 * live_weights.iter().max().unwrap_or(&0);
        self.state.rules().keeps_online_founders
            && live_weight >= 3 * founder_weight
            && (live_weight..live_weight + founder_weight).contains(&required_weight)
    }

    /// Returns whether the voters that are not silent are a quorum once the starting weight of `lapsing` has gone.
    fn has_quorum_without(&self, lapsing: &[&Operator]) -> bool {
        let (silent_weight, live_weights) = self.split_voter_weights(lapsing, is_silent);
        silent_weight == 0 || live_weights.iter().sum::<u64>() > 2 * silent_weight
    }

    /// Returns the weight of the voters that satisfy `predicate` and those of the others, without that of `lapsing`.
    fn split_voter_weights(&self, lapsing: &[&Operator], predicate: impl Fn(&Operator) -> bool) -> (u64, Vec<u64>) {
        let (mut matching_weight, mut other_weights) = (0, Vec::new());
        for voter in &self.state.next_voters().unwrap_or(self.state.voters()).voters {
            let is_lapsing = lapsing.iter().any(|founder| founder.id == voter.operator_id);
            let weight = voter.weight.saturating_sub(u64::from(is_lapsing) * self.parameters.compute_founder_weight());
            if self.state.get_operator(&voter.operator_id).is_none_or(&predicate) {
                matching_weight += weight;
            } else {
                other_weights.push(weight);
            }
        }
        (matching_weight, other_weights)
    }

    /// A partition causes a probation too, if it lets some of an operator's records through and not others.
    fn is_failing(&self, operator: &Operator) -> bool {
        self.is_unproven(operator)
            || self.now_ms() < operator.probation_end_ms && !self.state.rules().keeps_online_founders
    }

    /// Returns whether a founder lost its founding copies only by missed deadlines, and has not been suspended
    /// or without a copy for long.
    fn may_retain_weight(&self, founder: &Operator) -> bool {
        let silent_tick_count = if self.is_unproven(founder) { self.state.tick() - founder.status_tick } else { 0 };
        let is_founding_file_paid = self.state.get_volume(founder.registration_index).is_some();
        silent_tick_count < self.parameters.founder_retention_ticks()
            && is_founding_file_paid
            && founder.membership == Membership::Active
    }

    /// Computes how much failing weight must go, beside that of `lapsing`, for the quorum to have its reserve.
    fn compute_excess_silent_weight(&self, lapsing: &[&Operator]) -> u64 {
        let (silent_weight, mut live_weights) = self.split_voter_weights(lapsing, |it| self.is_failing(it));
        live_weights.sort_unstable_by_key(|&weight| Reverse(weight));
        let live_weight: u64 = live_weights.iter().sum();
        let largest_weight: u64 = live_weights.iter().take(RESERVE_VOTER_COUNT).sum();
        let reserve_weight = largest_weight.max(live_weight / RESERVE_WEIGHT_DIVISOR);
        // A quorum has more than twice the weight of all other voters.
        let tolerated_weight = (live_weight - reserve_weight).saturating_sub(1) / 2;
        (silent_weight + reserve_weight).saturating_sub(tolerated_weight)
    }
}
