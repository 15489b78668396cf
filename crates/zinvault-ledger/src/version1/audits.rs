//! Version 1's demands, which hold back receipts and lengthen deadlines, and its scans, which half of a copy passes.

use super::saving::pin_demanded_seals;
use crate::block::MAX_BODY_LENGTH;
use crate::error::{BatchError, ensure};
use crate::ids::{Credits, Height, OperatorId};
use crate::obligation::{Demander, Obligation};
use crate::records::AuditDemand;
use crate::transition::Transition;
use crate::volume::{Replica, Volume};

/// The most open demands of one demander on one holder, or on one copy where receipts wait.
const MAX_DEMANDS_PER_DEMANDER: u64 = 4;
/// The longest answers that fit in the half of a block in which they precede deals.
const ANSWERS_PER_BLOCK: u64 = MAX_BODY_LENGTH as u64 / 2 / 100_000;

impl Transition<'_> {
    pub(crate) fn apply_version1_demand(
        &mut self,
        demander: Demander,
        demand: &AuditDemand,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let (mut volume, index) = self.load_demanded_replica(demander, demand)?;
        let replica = &volume.replicas[index];
        let is_duplicate = |open: &Obligation| open.demander == Some(demander) && open.version == replica.version;
        let is_stale = signing_height < replica.answer_height || replica.obligations.iter().any(is_duplicate);
        ensure!(!is_stale, BatchError::Stale);
        self.check_demand_limits(demander, &volume, &demand.holder_id)?;
        self.open_demand(&mut volume, index, demander, &demand.positions, self.parameters.demand_sample_count)?;
        pin_demanded_seals(&mut volume, index);
        self.store_volume(volume);
        Ok(())
    }

    /// Returns the holder's payment. An account pays for the answer, and an operator does not.
    pub(crate) fn settle_version1_demand(&mut self, replica: &mut Replica, mut demand: Obligation) -> Credits {
        if demand.version == replica.version {
            replica.answer_height = self.height();
        }
        if let Some(Demander::Operator(_)) = demand.demander {
            self.refund_demand_deposit(&mut demand);
        }
        demand.deposit
    }

    /// Returns the most open demands of one demander that protect no receipt, or 0 for no limit.
    fn get_demander_limit(&self) -> u64 {
        self.parameters.version1.map_or(0, |old| old.demander_limit)
    }

    /// Co-holders have limits of their own, so that outsiders cannot exhaust the demands that protect receipts.
    fn check_demand_limits(
        &self,
        demander: Demander,
        volume: &Volume,
        holder_id: &OperatorId,
    ) -> Result<(), BatchError> {
        let is_co_holder = matches!(demander, Demander::Operator(id) if volume.find_replica(&id).is_some());
        let protects_receipts = is_co_holder && volume.has_waiting_receipts();
        let (mut total_count, mut own_count) = (0, 0);
        for (volume_id, obligation) in self.state.list_obligations(holder_id) {
            if !protects_receipts || volume_id == volume.id {
                total_count += u64::from(obligation.demander.is_some() && !protects_receipts);
                own_count += u64::from(obligation.demander == Some(demander));
            }
        }
        let total_limit = self.parameters.max_open_demands * if is_co_holder { 2 } else { 1 };
        for (count, max_open_demands) in [(total_count, total_limit), (own_count, MAX_DEMANDS_PER_DEMANDER)] {
            ensure!(count < max_open_demands, BatchError::TooManyDemands { max_open_demands });
        }
        let max_open_demands = self.get_demander_limit();
        let is_allowed = max_open_demands == 0
            || protects_receipts
            || self.state.count_pending_demands_by(demander) < max_open_demands;
        ensure!(is_allowed, BatchError::TooManyDemands { max_open_demands });
        Ok(())
    }

    /// Computes the time that the answers to all pending demands take beyond half a deadline. A new obligation gets that
    /// much longer, so that a flood of demands suspends nobody.
    pub(crate) fn compute_answer_backlog_ms(&self) -> u64 {
        let demand_count = if self.get_demander_limit() > 0 { self.state.count_pending_demands() } else { 0 };
        self.parameters
            .intervals_to_ms(demand_count / ANSWERS_PER_BLOCK)
            .saturating_sub(self.parameters.deadline_ms() / 2)
    }
}
