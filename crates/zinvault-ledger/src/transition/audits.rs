//! Demands, scheduled audits, and their answers and deadlines.

use super::Transition;
use super::saving::pin_demanded_seals;
use crate::block::MAX_BODY_LENGTH;
use crate::error::{BatchError, ensure};
use crate::ids::{Credits, Height, OperatorId, VolumeId};
use crate::obligation::{Demander, Obligation, Scan};
use crate::outcome::Outcome;
use crate::parameters::multiply_divide;
use crate::random::RandomStream;
use crate::records::{AuditAnswer, AuditDemand};
use crate::volume::{Replica, Volume};

/// The most open demands of one demander on one holder, or on one copy where receipts wait.
const MAX_DEMANDS_PER_DEMANDER: u64 = 4;
/// A scheduled audit gets this many deadlines, because it needs a scan and may run on idle blocks.
const SCHEDULED_DEADLINE_FACTOR: u64 = 2;
/// The most copies that one scheduled audit covers.
const MAX_COPIES_PER_AUDIT: usize = 256;
/// The longest answers that fit in the half of a block in which they precede deals.
const ANSWERS_PER_BLOCK: u64 = MAX_BODY_LENGTH as u64 / 2 / 100_000;

impl Transition<'_> {
    pub(crate) fn apply_demand(
        &mut self,
        demander: Demander,
        demand: &AuditDemand,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let mut volume = self.load_volume(demand.volume_id)?;
        let index = volume.find_replica_index(&demand.holder_id)?;
        let replica = &volume.replicas[index];
        let sealed_chunk_count = replica.version.sealed_chunk_count;
        let position = demand.positions.iter().copied().max().unwrap_or(0);
        ensure!(position < sealed_chunk_count, BatchError::PositionNotSealed { position, sealed_chunk_count });
        let is_duplicate = |open: &Obligation| open.demander == Some(demander) && open.version == replica.version;
        let is_stale = signing_height < replica.answer_height || replica.obligations.iter().any(is_duplicate);
        ensure!(!is_stale && demander != Demander::Operator(demand.holder_id), BatchError::Stale);
        self.check_demand_limits(demander, &volume, &demand.holder_id)?;
        let deposit = self.take_demand_deposit(demander)?;

        let replica = &mut volume.replicas[index];
        let mut random = self.create_audit_randomness(&demand.holder_id);
        let samples = (0..self.parameters.demand_sample_count).map(|_| random.draw_below(sealed_chunk_count));
        let positions = samples.chain(demand.positions.iter().copied()).collect();
        self.open_obligation(volume.id, replica, positions, None, Some((demander, deposit)));
        pin_demanded_seals(&mut volume, index);
        self.store_volume(volume);
        Ok(())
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
        let max_open_demands = self.parameters.demander_limit();
        let is_allowed = max_open_demands == 0
            || protects_receipts
            || self.state.count_pending_demands_by(demander) < max_open_demands;
        ensure!(is_allowed, BatchError::TooManyDemands { max_open_demands });
        Ok(())
    }

    /// Computes the time that the answers to all pending demands take beyond half a deadline. A new obligation gets that
    /// much longer, so that a flood of demands suspends nobody.
    fn compute_answer_backlog_ms(&self) -> u64 {
        let demand_count = if self.parameters.demander_limit() > 0 { self.state.count_pending_demands() } else { 0 };
        self.parameters
            .intervals_to_ms(demand_count / ANSWERS_PER_BLOCK)
            .saturating_sub(self.parameters.deadline_ms() / 2)
    }

    /// The seed has nothing that the block's producer chooses.
    fn create_audit_randomness(&self, operator_id: &OperatorId) -> RandomStream {
        RandomStream::new("audit", &(self.state.latest_challenge(), operator_id))
    }

    /// Opens obligations on a random run of the operator's recorded chunks, which wraps around at the last volume.
    pub(crate) fn open_scheduled_audit(&mut self, operator_id: &OperatorId) {
        let copies: Vec<_> = (self.state.list_operator_volumes(operator_id))
            .filter_map(|volume| {
                let holder = volume.list_good_copies(1).find(|holder| holder.operator_id == *operator_id)?;
                Some((volume.id, holder.version.sealed_chunk_count))
            })
            .collect();
        let claimed_count: u64 = copies.iter().map(|(_, chunk_count)| chunk_count).sum();
        let mut random = self.create_audit_randomness(operator_id);
        let run_start = random.draw_below(claimed_count);
        let run_end = run_start + claimed_count.div_ceil(self.parameters.audits_per_scan);

        let mut offset = 0;
        let ranges = copies.iter().chain(&copies).filter_map(|&(volume_id, chunk_count)| {
            let positions = run_start.saturating_sub(offset)..run_end.saturating_sub(offset).min(chunk_count);
            offset += chunk_count;
            (!positions.is_empty()).then_some((volume_id, positions))
        });
        for (volume_id, positions) in ranges.take(MAX_COPIES_PER_AUDIT) {
            let Ok(mut volume) = self.load_volume(volume_id) else { continue };
            let Ok(index) = volume.find_replica_index(operator_id) else { continue };
            let length = positions.end - positions.start;
            let samples =
                (0..self.parameters.audit_sample_count).map(|_| positions.start + random.draw_below(length)).collect();
            let scan = Scan {
                positions,
                key: crate::codec::hash_value("scan-key", &self.state.latest_challenge()),
                threshold: multiply_divide(u64::MAX, self.parameters.audit_expected_hits, length),
                required_hit_count: self.parameters.audit_required_hits.min(length) as u32,
            };
            self.open_obligation(volume_id, &mut volume.replicas[index], samples, Some(scan), None);
            self.state.put_volume(volume);
        }
    }

    fn open_obligation(
        &mut self,
        volume_id: VolumeId,
        replica: &mut Replica,
        mut positions: Vec<u64>,
        scan: Option<Scan>,
        demand: Option<(Demander, Credits)>,
    ) {
        positions.sort_unstable();
        positions.dedup();
        let (obligation_id, operator_id) = (self.state.globals.obligation_count, replica.operator_id);
        self.state.globals.obligation_count += 1;
        let (demander, deposit) = demand.unzip();
        let deadline_factor = if demand.is_some() { 1 } else { SCHEDULED_DEADLINE_FACTOR };
        replica.obligations.push(Obligation {
            id: obligation_id,
            height: self.height(),
            version: replica.version,
            positions,
            scan,
            demander,
            deposit: deposit.unwrap_or(0),
            deadline_ms: self.now_ms()
                + deadline_factor * self.parameters.deadline_ms()
                + self.compute_answer_backlog_ms(),
            is_overdue: false,
        });
        self.outcomes.push(Outcome::AuditOpened { volume_id, operator_id, obligation_id, demander });
    }

    pub(crate) fn apply_answer(
        &mut self,
        operator_id: OperatorId,
        answer: &AuditAnswer,
        is_trusted: bool,
    ) -> Result<(), BatchError> {
        let AuditAnswer { volume_id, obligation_id, .. } = *answer;
        let mut volume = self.load_volume(volume_id)?;
        let replica_index = volume.find_replica_index(&operator_id)?;
        let replica = &mut volume.replicas[replica_index];
        ensure!(obligation_id < self.state.globals.obligation_count, BatchError::UnknownObligation { obligation_id });
        let index = replica.obligations.iter().position(|open| open.id == obligation_id).ok_or(BatchError::Stale)?;
        if !is_trusted {
            self.verify_answer(&operator_id, &replica.obligations[index], answer)?;
        }

        let mut obligation = replica.obligations.remove(index);
        let mut payment = 0;
        match obligation.demander {
            None => payment = self.take_accrued_escrow(replica, volume.expires_at_ms),
            // An account pays for the answer. An operator does not, because checking others is its duty.
            Some(Demander::Account(_)) => payment = obligation.deposit,
            Some(Demander::Operator(_)) => self.refund_demand_deposit(&mut obligation),
        }
        if obligation.demander.is_some() && obligation.version == replica.version {
            replica.answer_height = self.height();
        }
        self.pay_holder(&operator_id, payment);
        self.get_operator_mut(&operator_id).passed_audit_count += 1;
        self.outcomes.push(Outcome::AuditPassed { volume_id, operator_id, obligation_id, payment });
        self.store_volume(volume);
        Ok(())
    }

    fn verify_answer(
        &self,
        operator_id: &OperatorId,
        obligation: &Obligation,
        answer: &AuditAnswer,
    ) -> Result<(), BatchError> {
        let (obligation_id, hits) = (obligation.id, &answer.hits);
        let sample_positions = answer.samples.iter().map(|proof| &proof.position);
        ensure!(sample_positions.eq(&obligation.positions), BatchError::WrongSamples { obligation_id });
        let has_valid_hits = obligation.scan.as_ref().map_or(hits.is_empty(), |scan| {
            hits.len() == scan.required_hit_count as usize
                && hits.is_sorted_by(|left, right| left.position < right.position)
                && hits.iter().all(|hit| scan.positions.contains(&hit.position) && scan.is_hit(&hit.chunk.sealed))
        });
        ensure!(has_valid_hits, BatchError::WrongHits { obligation_id });
        for proof in answer.samples.iter().chain(hits) {
            proof.verify(self.state.network_id(), operator_id, &obligation.version, self.parameters.seal_rounds())?;
        }
        Ok(())
    }

    /// Marks the obligations whose deadline has passed.
    pub(crate) fn fail_overdue_obligations(&mut self, volume: &mut Volume) {
        let (volume_id, now_ms) = (volume.id, self.now_ms());
        for replica in &mut volume.replicas {
            let operator_id = replica.operator_id;
            for obligation in &mut replica.obligations {
                if !obligation.is_overdue && obligation.deadline_ms <= now_ms {
                    obligation.is_overdue = true;
                    self.refund_demand_deposit(obligation);
                    self.get_operator_mut(&operator_id).failed_audit_count += 1;
                    self.outcomes.push(Outcome::AuditFailed { volume_id, operator_id, obligation_id: obligation.id });
                    self.suspend_if_silent(&operator_id);
                }
            }
        }
    }

    pub(crate) fn cancel_obligations(&mut self, replica: &mut Replica) {
        for mut obligation in replica.obligations.drain(..) {
            self.refund_demand_deposit(&mut obligation);
        }
    }
}
