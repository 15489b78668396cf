//! Demands: who may oblige a holder to prove a copy on the ledger, how often, and at what cost.
//!
//! Budgets bound the answers that the network must carry, so no deadline depends on other demands. Each voter has a
//! budget of its own, which nobody else can use up. See `journal/decisions/demand-budgets.md`.

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::obligation::{Demander, Obligation};
use crate::parameters::multiply_divide;
use crate::records::AuditDemand;
use crate::volume::Volume;

/// The demands in each `deadline_ms` that the voters divide by weight.
const VOTER_DEMANDS_PER_DEADLINE: u64 = 1_200;
/// The further demands in each `deadline_ms` that accounts and operators share.
const SHARED_DEMANDS_PER_DEADLINE: u64 = 100;
/// The most pending demands of one demander on one holder.
const MAX_DEMANDS_PER_DEMANDER: u64 = 4;

impl Transition<'_> {
    pub(crate) fn apply_demand(
        &mut self,
        demander: Demander,
        demand: &AuditDemand,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        if self.is_version1() {
            return self.apply_version1_demand(demander, demand, signing_height);
        }
        let (mut volume, index) = self.load_demanded_replica(demander, demand)?;
        let operator_id = demander.to_operator_id();
        let is_replay = operator_id.is_some_and(|id| signing_height < self.get_operator(&id).demand_close_height);
        let is_duplicate = volume.replicas[index].obligations.iter().any(|open| open.demander == Some(demander));
        ensure!(!is_replay && !is_duplicate && self.may_open_obligation(&volume.replicas[index]), BatchError::Stale);

        let own_refill = operator_id.and_then(|id| Some((id, self.find_own_refill_ms(&id)?)));
        let is_reserved = own_refill.is_some_and(|(id, _)| volume.find_replica(&id).is_some());
        self.check_holder_load(demander, &demand.holder_id, is_reserved)?;
        let shared_cost_ms = self.parameters.deadline_ms.div_ceil(SHARED_DEMANDS_PER_DEADLINE);
        let shared_refill_ms = self.spend_budget(self.state.globals.shared_demand_refill_ms, shared_cost_ms);
        ensure!(own_refill.is_some() || shared_refill_ms.is_some(), BatchError::DemandBudgetExhausted);

        let sample_count = self.parameters.demand_sample_count.saturating_sub(demand.positions.len() as u64);
        self.open_demand(&mut volume, index, demander, &demand.positions, sample_count)?;
        self.store_volume(volume);
        if let Some((operator_id, refill_ms)) = own_refill {
            self.get_operator_mut(&operator_id).demand_refill_ms = refill_ms;
        } else if let Some(refill_ms) = shared_refill_ms {
            self.state.globals.shared_demand_refill_ms = refill_ms;
        }
        Ok(())
    }

    /// Returns the operator's `demand_refill_ms` after one more demand, if its budget allows one.
    fn find_own_refill_ms(&self, operator_id: &OperatorId) -> Option<u64> {
        let voters = self.state.voters();
        let share = voters.find_voter(operator_id)?.1.weight.saturating_mul(VOTER_DEMANDS_PER_DEADLINE);
        let cost_ms = multiply_divide(self.parameters.deadline_ms, voters.compute_total_weight(), share);
        self.spend_budget(self.get_operator(operator_id).demand_refill_ms, cost_ms.min(self.parameters.audit_period_ms))
    }

    /// Takes `cost_ms` from a token bucket that is full at `refill_ms`, and returns the time at which it is full again.
    /// The bucket holds `deadline_ms`, and at least one demand.
    fn spend_budget(&self, refill_ms: u64, cost_ms: u64) -> Option<u64> {
        let used_ms = refill_ms.saturating_sub(self.now_ms()) + cost_ms;
        (used_ms <= self.parameters.deadline_ms.max(cost_ms)).then_some(self.now_ms() + used_ms)
    }

    /// A co-holder's own budget is exempt from `max_open_demands`, so that a holder's accomplices cannot shield it.
    fn check_holder_load(&self, demander: Demander, holder_id: &OperatorId, is_exempt: bool) -> Result<(), BatchError> {
        let (mut total_count, mut own_count) = (0, 0);
        for (_, pending) in self.state.list_obligations(holder_id).filter(|(_, open)| !open.is_overdue) {
            total_count += u64::from(pending.demander.is_some() && !is_exempt);
            own_count += u64::from(pending.demander == Some(demander));
        }
        let limits = [(total_count, self.parameters.max_open_demands), (own_count, MAX_DEMANDS_PER_DEMANDER)];
        for (count, max_open_demands) in limits {
            ensure!(count < max_open_demands, BatchError::TooManyDemands { max_open_demands });
        }
        Ok(())
    }

    /// Returns the volume that `demand` names, and the holder's index in it.
    pub(crate) fn load_demanded_replica(
        &self,
        demander: Demander,
        demand: &AuditDemand,
    ) -> Result<(Volume, usize), BatchError> {
        let volume = self.load_volume(demand.volume_id)?;
        let index = volume.find_replica_index(&demand.holder_id)?;
        let sealed_chunk_count = volume.replicas[index].version.sealed_chunk_count;
        let position = demand.positions.iter().copied().max().unwrap_or(0);
        ensure!(position < sealed_chunk_count, BatchError::PositionNotSealed { position, sealed_chunk_count });
        ensure!(demander != Demander::Operator(demand.holder_id), BatchError::Stale);
        Ok((volume, index))
    }

    /// Takes the deposit, and opens an obligation for `positions` and `sample_count` random ones.
    pub(crate) fn open_demand(
        &mut self,
        volume: &mut Volume,
        index: usize,
        demander: Demander,
        positions: &[u64],
        sample_count: u64,
    ) -> Result<(), BatchError> {
        let deposit = self.take_demand_deposit(demander)?;
        let replica = &mut volume.replicas[index];
        let mut random = self.create_audit_randomness(&replica.operator_id);
        let samples = (0..sample_count).map(|_| random.draw_below(replica.version.sealed_chunk_count));
        let positions = samples.chain(positions.iter().copied()).collect();
        self.open_obligation(volume.id, replica, positions, None, Some((demander, deposit)));
        Ok(())
    }

    /// The deposit goes to the pool. If the holder got it, its owner's demands would be free.
    pub(crate) fn settle_answered_demand(&mut self, demander: Demander, demand: &Obligation) {
        self.state.globals.producer_pool += demand.deposit;
        let height = self.height();
        if let Some(operator) = demander.to_operator_id().and_then(|id| self.state.operators.get_mut(id)) {
            operator.demand_close_height = height;
            let operator_id = operator.id;
            self.update_monthly_earnings(&operator_id, |month| &mut month.fees, demand.deposit);
        }
    }
}
