//! Schedules checks of other operators' replicas, off the ledger and with private randomness.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AuditDemand, BadChunkReport, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, ReplicaStatus};
use zinvault_ledger::withholding::Exemption;
use zinvault_seal::merkle::compute_root_before;

use super::escalation::Escalation;
use crate::Action;
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// The samples of a routine check.
const ROUTINE_SAMPLE_COUNT: u64 = 2;
/// The time units between the routine checks of one co-holder's replica.
const ROUTINE_PERIOD_UNITS: u64 = 6;
/// The period grows so that routine checks are at least this far apart on average.
const MIN_ROUTINE_SPACING_MS: u64 = 50;
/// The time units between checks of a random operator. They find a volume whose holders have all died.
const OUTSIDE_PERIOD_UNITS: u64 = 3;
/// The copies of that operator among which the first with attested chunks is checked.
const MAX_OUTSIDE_DRAW_COUNT: usize = 32;
/// Above this many unfinished checks, routine ones are skipped until their next period.
const MAX_RUNNING_COUNT: usize = 1_024;
/// Routine checks start in this many groups in each time unit.
const STEPS_PER_TIME_UNIT: u64 = 4;

/// Why a replica is checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpotCheckKind {
    Routine,
    /// The version needs an attestation. Its root must extend that of `base`, which ends at the first position.
    Attestation {
        base: ReplicaVersion,
    },
    /// The copy is a standby's.
    Standby,
}

/// A request for chunk proofs that the driver sends to `holder_id`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SpotCheck {
    pub kind: SpotCheckKind,
    pub volume_id: VolumeId,
    pub holder_id: OperatorId,
    pub version: ReplicaVersion,
    /// In increasing order.
    pub positions: Vec<u64>,
    /// Only in an attestation's check. The driver removes those that the answer does not confirm.
    pub preseals: Vec<crate::attestation::PresealCheck>,
}

impl SpotCheck {
    /// Returns the time after which silence is a failure.
    pub(crate) fn get_timeout_ms(&self, parameters: &Parameters) -> u64 {
        match self.kind {
            SpotCheckKind::Attestation { .. } => crate::attestation::get_check_timeout_ms(parameters),
            // This leaves time for a dial, which takes three round trips.
            SpotCheckKind::Routine | SpotCheckKind::Standby => {
                parameters.delay_bound_ms.saturating_mul(8).saturating_add(parameters.time_unit_ms())
            }
        }
    }

    /// Returns whether `proofs` are for exactly the requested positions, and extend the base. It does not verify them.
    pub fn matches_proofs(&self, proofs: &[ChunkProof]) -> bool {
        let extends_base = match (self.kind, proofs.first()) {
            (SpotCheckKind::Attestation { base }, Some(first)) if base.sealed_chunk_count > 0 => {
                let root = compute_root_before(first.position, self.version.sealed_chunk_count, &first.replica_path);
                (root, first.position) == (base.replica_root, base.sealed_chunk_count)
            }
            _ => true,
        };
        extends_base && proofs.iter().map(|proof| &proof.position).eq(&self.positions)
    }
}

/// Why a holder failed a spot check.
#[derive(Debug)]
pub struct CheckFailure {
    pub cause: String,
    /// Present if the checker has the plaintext of an invalid proof. The ledger decides whether it proves fraud.
    pub report: Option<Box<BadChunkReport>>,
}

pub(super) type ReplicaKey = (VolumeId, OperatorId);

/// Plans one operator's spot checks.
pub(crate) struct SpotChecks {
    rng: ChaCha20Rng,
    /// The other replicas of the operator's volumes. A standby has them too, since three holders can excuse each other.
    /// Each has the time of its next check.
    replicas: BTreeMap<ReplicaKey, u64>,
    /// The keys of `replicas` by that time.
    schedule: BTreeSet<(u64, ReplicaKey)>,
    next_step_ms: u64,
    next_outside_check_ms: u64,
    running_count: usize,
    escalation: Escalation,
}

impl SpotChecks {
    pub fn new(secret_seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha20Rng::from_seed(secret_seed),
            replicas: BTreeMap::new(),
            schedule: BTreeSet::new(),
            next_step_ms: 0,
            next_outside_check_ms: 0,
            running_count: 0,
            escalation: Escalation::default(),
        }
    }

    /// Updates which replicas of `changed_ids` are watched.
    pub fn handle_tip(&mut self, context: &mut Context, changed_ids: &BTreeSet<VolumeId>) {
        let (view, own_id) = (context.view.clone(), context.operator_id);
        for &volume_id in changed_ids {
            let keys = (volume_id, OperatorId([0; 32]))..=(volume_id, OperatorId([u8::MAX; 32]));
            let previous_replicas: BTreeMap<_, _> = self.replicas.extract_if(keys, |_, _| true).collect();
            for (&key, &next_check_ms) in &previous_replicas {
                self.schedule.remove(&(next_check_ms, key));
            }
            let volume = view.tip.state.get_volume(volume_id);
            let Some(volume) = volume.filter(|it| it.find_recorded_version(&own_id).is_some()) else { continue };
            for replica in volume.replicas.iter().filter(|replica| replica.operator_id != own_id) {
                let key = (volume_id, replica.operator_id);
                let previous_ms = previous_replicas.get(&key).copied();
                let next_check_ms = previous_ms.unwrap_or_else(|| self.draw_check_time_ms(context, 0..=100));
                self.replicas.insert(key, next_check_ms);
                self.schedule.insert((next_check_ms, key));
            }
        }
    }

    /// Starts the routine checks that are due.
    pub fn advance(&mut self, context: &mut Context, outbox: &mut RecordOutbox) {
        if !context.is_due(self.next_step_ms) {
            return;
        }
        self.next_step_ms = context.schedule_after(context.time_unit_ms() / STEPS_PER_TIME_UNIT);
        self.escalation.advance(context, outbox, &mut self.rng);
        let view = context.view.clone();
        let state = &view.tip.state;
        while let Some(&(time_ms, key)) = self.schedule.first().filter(|(time_ms, _)| *time_ms <= context.now_ms) {
            let ((volume_id, _), next_check_ms) = (key, self.draw_check_time_ms(context, 75..=125));
            self.schedule.remove(&(time_ms, key));
            self.schedule.insert((next_check_ms, key));
            self.replicas.insert(key, next_check_ms);
            if let Some(replica) = find_checkable_replica(state, key).filter(|_| self.running_count < MAX_RUNNING_COUNT)
            {
                self.start_check(context, volume_id, replica);
            }
        }
        if self.next_outside_check_ms <= context.now_ms && state.get_operator(&context.operator_id).is_some() {
            self.next_outside_check_ms = context.add_delay(context.time_unit_ms().saturating_mul(OUTSIDE_PERIOD_UNITS));
            if let Some((volume_id, replica)) = self.draw_outside_replica(state, &context.operator_id) {
                self.start_check(context, volume_id, replica);
            }
            if let Some(key @ (volume_id, _)) = self.escalation.outside_suspect()
                && let Some(replica) = find_checkable_replica(state, key)
            {
                self.start_check(context, volume_id, replica);
            }
        }
    }

    pub fn handle_result(
        &mut self,
        context: &Context,
        outbox: &mut RecordOutbox,
        check: &SpotCheck,
        result: Result<(), CheckFailure>,
    ) {
        self.running_count = self.running_count.saturating_sub(1);
        let SpotCheck { volume_id, holder_id, kind, .. } = *check;
        let Err(CheckFailure { cause, report }) = result else {
            self.escalation.handle_success(check);
            return;
        };
        if let Some(report) = report {
            outbox.push_record(OperatorAction::ReportFraud { version: check.version, report });
        }
        if let Some(demand) = self.build_demand(context, check) {
            tracing::info!(volume_id, %holder_id, ?kind, %cause, "demanding an audit after a failed spot check");
            outbox.push_record(OperatorAction::DemandAudit(demand));
        }
    }

    /// Counts the failure of `check`, and returns the demand to record unless the failure is excused.
    fn build_demand(&mut self, context: &Context, check: &SpotCheck) -> Option<AuditDemand> {
        let SpotCheck { volume_id, holder_id, .. } = *check;
        let state = context.tip();
        let replica = state.get_volume(volume_id)?.find_replica(&holder_id)?;
        if check.kind == SpotCheckKind::Routine
            && !(is_checkable(replica) && self.escalation.handle_failure(context, check))
        {
            return None;
        }
        let is_sealed = |position: &u64| *position < replica.version.sealed_chunk_count;
        Some(AuditDemand {
            volume_id,
            holder_id,
            positions: check.positions.iter().copied().filter(is_sealed).collect(),
        })
    }

    /// Draws a time whose distance from now is within `percentages` of the routine period.
    fn draw_check_time_ms(&mut self, context: &Context, percentages: RangeInclusive<u64>) -> u64 {
        let period_ms = (context.time_unit_ms().saturating_mul(ROUTINE_PERIOD_UNITS))
            .max((self.replicas.len() as u64).saturating_mul(MIN_ROUTINE_SPACING_MS));
        context.add_delay(period_ms.saturating_mul(self.rng.random_range(percentages)) / 100)
    }

    fn draw_outside_replica<'a>(&mut self, state: &'a State, own_id: &OperatorId) -> Option<(VolumeId, &'a Replica)> {
        let others = state.list_operators().filter(|operator| operator.id != *own_id && !operator.is_suspended);
        let holder_id = others.choose(&mut self.rng)?.id;
        let mut volume_ids = Vec::from_iter(state.list_operator_copies(&holder_id).map(|copy| copy.volume_id));
        // Reading a volume decodes it, so only the drawn ones are read.
        let (drawn_ids, _) = volume_ids.partial_shuffle(&mut self.rng, MAX_OUTSIDE_DRAW_COUNT);
        drawn_ids
            .iter()
            .find_map(|&volume_id| Some((volume_id, find_checkable_replica(state, (volume_id, holder_id))?)))
    }

    fn start_check(&mut self, context: &mut Context, volume_id: VolumeId, replica: &Replica) {
        let version = replica.attested().version;
        let chunk_count = version.sealed_chunk_count;
        // An outsider requests only public chunks, so that `withheld` is no valid refusal.
        let exemption = match self.replicas.contains_key(&(volume_id, replica.operator_id)) {
            true => Exemption::default(),
            false => context.tip().find_exemption(volume_id, 0..chunk_count, context.view.finalized.block.height),
        };
        let positions = sample_public_positions(&mut self.rng, &exemption, 0..chunk_count);
        let check = SpotCheck {
            kind: SpotCheckKind::Routine,
            volume_id,
            holder_id: replica.operator_id,
            version,
            positions,
            preseals: Vec::new(),
        };
        self.running_count = self.running_count.saturating_add(1);
        context.push_action(Action::RunSpotCheck { timeout_ms: check.get_timeout_ms(context.parameters()), check });
    }
}

/// Draws one position from each of `sample_count` equal strata, or all positions if there are fewer.
///
/// It is never less likely than independent draws to hit a missing chunk, and it always hits a gap of two strata.
pub(crate) fn sample_positions(rng: &mut impl Rng, positions: Range<u64>, sample_count: u64) -> Vec<u64> {
    let length = positions.end.saturating_sub(positions.start);
    let stratum_count = sample_count.min(length);
    let get_boundary = |index: u64| {
        positions.start.saturating_add(length.saturating_mul(index).checked_div(stratum_count).unwrap_or(0))
    };
    (0..stratum_count)
        .map(|index| rng.random_range(get_boundary(index)..get_boundary(index.saturating_add(1))))
        .collect()
}

/// Draws the samples of a routine check among those `positions` that are not exempt.
fn sample_public_positions(rng: &mut impl Rng, exemption: &Exemption, positions: Range<u64>) -> Vec<u64> {
    let list_ranges = || exemption.list_public_ranges(positions.clone());
    let public_count = list_ranges().map(|range| range.end.saturating_sub(range.start)).sum();
    let indices = sample_positions(rng, 0..public_count, ROUTINE_SAMPLE_COUNT);
    indices.into_iter().filter_map(|index| list_ranges().flatten().nth(index as usize)).collect()
}

pub(super) fn find_checkable_replica(state: &State, (volume_id, holder_id): ReplicaKey) -> Option<&Replica> {
    state.get_volume(volume_id)?.find_replica(&holder_id).filter(|replica| is_checkable(replica))
}

fn is_checkable(replica: &Replica) -> bool {
    replica.attested_chunk_count() > 0 && !matches!(replica.status, ReplicaStatus::Suspended { .. })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_distinct_and_hit_every_contiguous_fifth() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        assert_eq!(sample_positions(&mut rng, 5..8, 30), [5, 6, 7]);
        for length in 30..300 {
            let positions = sample_positions(&mut rng, 0..length, 30);
            assert!(
                positions.len() == 30 && positions.is_sorted_by(|left, right| left < right) && positions[29] < length
            );
            for start in 0..=length - length / 5 {
                assert!(positions.iter().any(|position| (start..start + length / 5).contains(position)));
            }
        }
    }
}
