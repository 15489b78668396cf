//! Scheduled audits, and the answers and deadlines of all obligations.

use std::ops::Range;

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{Credits, OperatorId, VolumeId};
use crate::obligation::{Demander, Obligation, ObligationId, Scan};
use crate::outcome::Outcome;
use crate::parameters::multiply_divide;
use crate::random::RandomStream;
use crate::records::AuditAnswer;
use crate::salvage::SalvageRecord;
use crate::state::State;
use crate::storage_estimate::{compute_expected_hit_count, compute_required_hit_count};
use crate::volume::{Replica, Volume};
use crate::withholding::{ConfirmedAnswer, Exemption};

/// A scheduled audit gets this many deadlines, because it needs a scan and may run on idle blocks.
const SCHEDULED_DEADLINE_FACTOR: u64 = 2;
/// The most copies that one scheduled audit covers.
const MAX_COPIES_PER_AUDIT: usize = 256;
/// With an audit budget, its volumes share the samples of this many. Spot checks draw hundreds of times as many.
const SAMPLED_VOLUME_COUNT: u64 = 8;
/// The samples of an audit of a whole replacement. One without a fifth of its chunks passes them with odds of 6e-7.
const REPLACEMENT_SAMPLE_COUNT: u64 = 64;
/// Such an audit has this fraction of the hits of a scheduled one.
const REPLACEMENT_HIT_DIVISOR: u64 = 8;
/// A range with withheld chunks has at least this fraction of the hits.
const WITHHELD_HIT_DIVISOR: u64 = 16;

/// The stored part of one answered range, for the short-term and for the long-term estimate.
#[derive(Clone, Copy)]
pub(crate) struct RangeEstimate {
    bounded_ppm: i64,
    unbiased_ppm: i64,
}

impl Transition<'_> {
    /// The seed has nothing that the block's producer chooses.
    pub(crate) fn create_audit_randomness(&self, operator_id: &OperatorId) -> RandomStream {
        RandomStream::new("audit", &(self.state.latest_challenge(), operator_id))
    }

    /// Opens obligations on a random run of the operator's recorded chunks, which wraps around at the last volume.
    pub(crate) fn open_scheduled_audit(&mut self, operator_id: &OperatorId) {
        let copies =
            self.state.list_operator_copies(operator_id).map(|copy| (copy.volume_id, copy.audited_chunk_count));
        let copies = Vec::from_iter(copies);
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
        let ranges: Vec<_> = ranges.take(MAX_COPIES_PER_AUDIT).collect();
        let audited_chunk_count = ranges.iter().map(|(_, positions)| positions.end - positions.start).sum();
        if !self.is_version1() {
            let operator = self.get_operator_mut(operator_id);
            operator.storage_estimate.start_audit(audited_chunk_count);
            operator.stalled_repair_count /= 2;
        }
        let max_sample_count = self.parameters.audit_sample_count;
        let range_count = ranges.len() as u64;
        let sampled_count = if self.state.rules().has_audit_budget { SAMPLED_VOLUME_COUNT } else { u64::MAX };
        let count_samples_before = |index| max_sample_count * sampled_count.min(range_count) * index / range_count;
        for (range_index, (volume_id, positions)) in (0..).zip(ranges) {
            let Ok(mut volume) = self.load_volume(volume_id) else { continue };
            let Ok(index) = volume.find_replica_index(operator_id) else { continue };
            let length = positions.end - positions.start;
            if !self.may_open_obligation(&volume.replicas[index]) {
                self.get_operator_mut(operator_id).storage_estimate.record_range(length, 0);
                continue;
            }
            let samples = (count_samples_before(range_index)..count_samples_before(range_index + 1))
                .map(|_| positions.start + random.draw_below(length))
                .collect();
            // The bound on the estimate of withheld chunks would bias the estimate for few hits.
            let has_withheld_chunks = self.state.rules().has_audit_budget
                && !self.state.find_exemption(volume_id, positions.clone(), self.height()).is_empty();
            let max_chunk_count = if has_withheld_chunks { length * WITHHELD_HIT_DIVISOR } else { u64::MAX };
            let scan = self.build_scan(positions, audited_chunk_count.min(max_chunk_count));
            self.open_obligation(volume_id, &mut volume.replicas[index], samples, Some(scan), None);
            self.state.put_volume(volume);
        }
    }

    /// A copy with an overdue obligation is suspended already, and further ones would accumulate without limit.
    pub(super) fn may_open_obligation(&self, replica: &Replica) -> bool {
        self.state.rules().audits_overdue_copies || !replica.has_overdue_obligation()
    }

    /// Opens an audit of the whole recorded copy of the replacement at `index`.
    pub(crate) fn open_scan_audit(&mut self, volume: &mut Volume, index: usize) {
        let replica = &mut volume.replicas[index];
        let chunk_count = replica.version.sealed_chunk_count;
        let mut random = self.create_audit_randomness(&replica.operator_id);
        let samples = (0..REPLACEMENT_SAMPLE_COUNT).map(|_| random.draw_below(chunk_count)).collect();
        self.open_obligation(volume.id, replica, samples, Some(self.build_whole_scan(chunk_count)), None);
    }

    /// Opens the same audit of the chunks that the salvaged copy of `replica` has.
    pub(super) fn open_salvage_audit(&mut self, replica: &mut Replica, record: &SalvageRecord) -> Option<ObligationId> {
        let (mut random, stored_count) =
            (self.create_audit_randomness(&replica.operator_id), record.count_stored_chunks());
        let samples =
            (0..REPLACEMENT_SAMPLE_COUNT).map(|_| record.find_stored_position(random.draw_below(stored_count)));
        let scan = self.build_whole_scan(record.version.sealed_chunk_count);
        self.open_obligation(record.volume_id, replica, samples.collect(), Some(scan), None);
        let obligation = replica.obligations.last_mut()?;
        obligation.version = record.version;
        Some(obligation.id)
    }

    fn build_whole_scan(&self, chunk_count: u64) -> Scan {
        Scan { is_scheduled: false, ..self.build_scan(0..chunk_count, chunk_count * REPLACEMENT_HIT_DIVISOR) }
    }

    pub(super) fn build_scan(&self, positions: Range<u64>, audited_chunk_count: u64) -> Scan {
        let length = positions.end - positions.start;
        let (required_count, expected_count) = match self.parameters.version1 {
            Some(old) => (old.audit_required_hits.min(length), old.audit_expected_hits),
            None => {
                let required_count = compute_required_hit_count(length, audited_chunk_count, self.state.rules());
                (required_count, compute_expected_hit_count(required_count, self.state.rules()))
            }
        };
        Scan {
            positions,
            key: crate::codec::hash_value("scan-key", &self.state.latest_challenge()),
            threshold: multiply_divide(u64::MAX, expected_count, length),
            required_hit_count: required_count as u32,
            is_scheduled: true,
        }
    }

    pub(crate) fn open_obligation(
        &mut self,
        volume_id: VolumeId,
        replica: &mut Replica,
        mut positions: Vec<u64>,
        scan: Option<Scan>,
        demand: Option<(Demander, Credits)>,
    ) {
        // No public read shows the loss of a withheld file, so those get samples of their own.
        if let Some(scan) = scan.as_ref().filter(|it| it.is_scheduled && self.state.rules().audits_withheld_chunks) {
            let seed = (self.state.latest_challenge(), replica.operator_id, volume_id);
            let exemption = self.state.find_exemption(volume_id, scan.positions.clone(), self.height());
            let random = &mut RandomStream::new("withheld-samples", &seed);
            positions.extend(exemption.draw_samples(scan, self.parameters.audit_sample_count, random));
        }
        positions.sort_unstable();
        positions.dedup();
        let (obligation_id, operator_id) = (self.state.globals.obligation_count, replica.operator_id);
        self.state.globals.obligation_count += 1;
        let (demander, deposit) = demand.unzip();
        let deadline_factor = if demand.is_some() { 1 } else { SCHEDULED_DEADLINE_FACTOR };
        let backlog_ms = if self.is_version1() { self.compute_answer_backlog_ms() } else { 0 };
        replica.obligations.push(Obligation {
            id: obligation_id,
            height: self.height(),
            version: replica.version,
            positions,
            scan,
            demander,
            deposit: deposit.unwrap_or(0),
            deadline_ms: self.now_ms() + deadline_factor * self.parameters.deadline_ms() + backlog_ms,
            is_overdue: false,
        });
        self.outcomes.push(Outcome::AuditOpened { volume_id, operator_id, obligation_id, demander });
    }

    /// With `confirmed`, `answer` is its public part.
    pub(crate) fn apply_answer(
        &mut self,
        operator_id: OperatorId,
        answer: &AuditAnswer,
        confirmed: Option<&ConfirmedAnswer>,
        is_trusted: bool,
    ) -> Result<(), BatchError> {
        let AuditAnswer { volume_id, obligation_id, .. } = *answer;
        let mut volume = self.load_volume(volume_id)?;
        let replica_index = volume.find_replica_index(&operator_id)?;
        let replica = &mut volume.replicas[replica_index];
        ensure!(obligation_id < self.state.globals.obligation_count, BatchError::UnknownObligation { obligation_id });
        let index = replica.obligations.iter().position(|open| open.id == obligation_id).ok_or(BatchError::Stale)?;
        let mut exemption = Exemption::default();
        if let Some(confirmed) = confirmed {
            self.state.check_confirmation(&operator_id, &replica.obligations[index], confirmed)?;
        }
        if confirmed.is_some() || !self.state.rules().audits_withheld_chunks {
            exemption = self.state.find_audit_exemption(volume_id, &replica.obligations[index]);
        }
        let highest_hash = if is_trusted {
            answer.hits.first().map_or(0, |stand_in| stand_in.position)
        } else {
            self.state.verify_answer(&operator_id, &replica.obligations[index], &exemption, answer)?
        };

        let obligation = replica.obligations.remove(index);
        replica.pass_scan(&obligation);
        let complete_hash = confirmed.map(|confirmed| confirmed.confirmation.highest_hash);
        let range_estimate = obligation.scan.as_ref().map(|scan| RangeEstimate {
            bounded_ppm: exemption.estimate_stored_ppm(scan, highest_hash, complete_hash, self.state.rules()),
            unbiased_ppm: exemption.estimate_unbiased_ppm(scan, highest_hash, complete_hash, self.state.rules()),
        });
        self.update_storage_estimate(replica, &obligation, range_estimate);
        let payment = match obligation.demander {
            None => self.take_storage_payment(replica, volume.expires_at_ms),
            Some(_) if self.is_version1() => self.settle_version1_demand(replica, obligation),
            Some(demander) => {
                self.settle_answered_demand(demander, &obligation);
                0
            }
        };
        volume.pass_salvage_audit(obligation_id);
        self.pay_holder(&operator_id, payment);
        self.get_operator_mut(&operator_id).passed_audit_count += 1;
        self.outcomes.push(Outcome::AuditPassed { volume_id, operator_id, obligation_id, payment });
        self.store_volume(volume);
        Ok(())
    }

    /// Averages in a holder's scan. Without a `range_estimate` it is unanswered, and its range counts as empty.
    pub(crate) fn update_storage_estimate(
        &mut self,
        replica: &Replica,
        obligation: &Obligation,
        range_estimate: Option<RangeEstimate>,
    ) {
        let Some(scan) = obligation.scan.as_ref().filter(|scan| scan.is_scheduled && replica.is_holder()) else {
            return;
        };
        let long_term_ppm =
            range_estimate.map(|it| it.unbiased_ppm).filter(|_| self.state.rules().has_long_term_estimates);
        let operator = self.get_operator_mut(&replica.operator_id);
        let estimate = &mut operator.storage_estimate;
        if let Some(range_ppm) = long_term_ppm {
            operator.long_term_estimate.record_range(scan.chunk_count(), estimate.audited_chunk_count, range_ppm);
        }
        let range_ppm = range_estimate.map_or(0, |it| it.bounded_ppm);
        if obligation.is_overdue {
            estimate.amend_range(scan.chunk_count(), range_ppm);
        } else {
            estimate.record_range(scan.chunk_count(), range_ppm);
        }
    }

    /// Marks the obligations whose deadline has passed.
    pub(crate) fn fail_overdue_obligations(&mut self, volume: &mut Volume) {
        let (volume_id, now_ms) = (volume.id, self.now_ms());
        for replica in &mut volume.replicas {
            let operator_id = replica.operator_id;
            for index in 0..replica.obligations.len() {
                let obligation = &replica.obligations[index];
                if !obligation.is_overdue && obligation.deadline_ms <= now_ms {
                    self.update_storage_estimate(replica, obligation, None);
                    let obligation = &mut replica.obligations[index];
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

impl State {
    /// Returns the highest keyed hash among the hits.
    pub(crate) fn verify_answer(
        &self,
        operator_id: &OperatorId,
        obligation: &Obligation,
        exemption: &Exemption,
        answer: &AuditAnswer,
    ) -> Result<u64, BatchError> {
        let (obligation_id, hits) = (obligation.id, &answer.hits);
        let is_required = |position: &&u64| !exemption.contains(**position);
        let sample_positions = answer.samples.iter().map(|proof| &proof.position).filter(is_required);
        let has_valid_samples = answer.samples.len() <= obligation.positions.len()
            && sample_positions.eq(obligation.positions.iter().filter(is_required));
        ensure!(has_valid_samples, BatchError::WrongSamples { obligation_id });
        let keyed_hashes =
            obligation.scan.iter().flat_map(|scan| hits.iter().map(|hit| scan.hash_chunk(&hit.chunk.sealed)));
        let highest_hash = keyed_hashes.max().unwrap_or(0);
        let has_valid_hits = obligation.scan.as_ref().map_or(hits.is_empty(), |scan| {
            let Scan { threshold, required_hit_count: min_hit_count, .. } = exemption.narrow_scan(scan);
            (min_hit_count as usize..=scan.required_hit_count as usize).contains(&hits.len())
                && hits.is_sorted_by(|left, right| left.position < right.position)
                && hits.iter().all(|hit| scan.positions.contains(&hit.position))
                && highest_hash <= threshold
        });
        ensure!(has_valid_hits, BatchError::WrongHits { obligation_id });
        for proof in answer.samples.iter().chain(hits) {
            proof.verify(self.network_id(), operator_id, &obligation.version, self.parameters().seal_rounds())?;
        }
        Ok(highest_hash)
    }
}
