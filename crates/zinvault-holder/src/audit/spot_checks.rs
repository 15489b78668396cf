//! Schedules checks of other operators' copies, off the ledger and with private randomness.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zinvault_ledger::batch::MAX_DEMAND_POSITIONS;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::AuditDemand;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, ReplicaStatus, Volume};

/// The samples of a routine check, and of the older part of a copy in the check of a new record.
const ROUTINE_SAMPLE_COUNT: u64 = 2;
/// The samples among the chunks that a new record adds. A demand can name all samples of the check.
const NEW_CHUNK_SAMPLE_COUNT: u64 = MAX_DEMAND_POSITIONS as u64 - ROUTINE_SAMPLE_COUNT;
/// The time units between the routine checks of one co-holder's copy.
const ROUTINE_PERIOD_INTERVALS: u64 = 6;
/// The period grows so that routine checks are at least this far apart on average.
const MIN_ROUTINE_SPACING_MS: u64 = 50;
/// The time units between checks of a random operator. They find a volume whose holders have all died.
const OUTSIDE_PERIOD_INTERVALS: u64 = 3;
/// The consecutive failures of one copy that other operators' demands may excuse. An accomplice could otherwise keep
/// a demand open to shield the holder.
const MAX_EXCUSED_FAILURE_COUNT: u32 = 4;
/// The most demands at one tip after excusable failures. A partition would otherwise cause one for every copy checked
/// on the other side, although a few for each operator suffice.
const MAX_ROUTINE_DEMANDS_PER_TIP: u32 = 2;

/// Why a copy is checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpotCheckKind {
    /// The copy has a new seal record, whose receipts only a prompt demand holds back.
    NewRecord,
    Routine,
}

/// A request for chunk proofs that the host sends to `holder_id`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SpotCheck {
    pub kind: SpotCheckKind,
    pub volume_id: VolumeId,
    pub holder_id: OperatorId,
    pub version: ReplicaVersion,
    /// In increasing order.
    pub positions: Vec<u64>,
}

impl SpotCheck {
    /// Returns the time after which silence is a failure.
    pub fn get_timeout_ms(&self, parameters: &Parameters) -> u64 {
        match self.kind {
            // The second block after the record is at least two minimum delays away. The demand needs the other one.
            SpotCheckKind::NewRecord => parameters.min_delay_ms,
            // This leaves time for a dial, which takes three round trips.
            SpotCheckKind::Routine => parameters.time_unit_ms() + 8 * parameters.delay_bound_ms,
        }
    }

    /// Returns whether `proofs` are for exactly the requested positions. It does not verify them.
    pub fn matches_proofs(&self, proofs: &[ChunkProof]) -> bool {
        proofs.iter().map(|proof| &proof.position).eq(&self.positions)
    }
}

#[derive(Debug)]
struct WatchedCopy {
    version: ReplicaVersion,
    next_check_ms: u64,
    failure_count: u32,
}

/// Plans one operator's spot checks.
#[derive(Debug)]
pub struct SpotCheckPlanner {
    operator_id: OperatorId,
    rng: ChaCha20Rng,
    copies: BTreeMap<(VolumeId, OperatorId), WatchedCopy>,
    next_outside_check_ms: u64,
    /// The tip height of the last demand after a routine check, and the number of such demands at that height.
    routine_demands: (Height, u32),
}

impl SpotCheckPlanner {
    /// `secret_seed` must be unpredictable to other operators, and new at every start.
    pub fn new(operator_id: OperatorId, secret_seed: [u8; 32]) -> Self {
        Self {
            operator_id,
            rng: ChaCha20Rng::from_seed(secret_seed),
            copies: BTreeMap::new(),
            next_outside_check_ms: 0,
            routine_demands: (0, 0),
        }
    }

    /// Returns the checks that are due. Call it with the tip's state at every new tip, and once a time unit.
    pub fn plan_checks(&mut self, now_ms: u64, state: &State) -> Vec<SpotCheck> {
        let (own_id, parameters) = (self.operator_id, state.parameters());
        let period_ms =
            parameters.intervals_to_ms(ROUTINE_PERIOD_INTERVALS).max(self.copies.len() as u64 * MIN_ROUTINE_SPACING_MS);
        let previous_copies = std::mem::take(&mut self.copies);
        let mut checks = Vec::new();
        for volume in state.list_operator_volumes(&own_id) {
            for replica in volume.replicas.iter().filter(|replica| replica.operator_id != own_id) {
                let key = (volume.id, replica.operator_id);
                let previous = previous_copies.get(&key);
                let mut next_check_ms =
                    previous.map_or_else(|| now_ms + self.rng.random_range(0..period_ms), |copy| copy.next_check_ms);
                let new_start = find_new_chunks(volume, replica, previous.map(|copy| &copy.version));
                if new_start.is_some() || (next_check_ms <= now_ms && is_checkable(replica)) {
                    checks.push(self.build_check(volume.id, replica, new_start));
                    next_check_ms = now_ms + self.rng.random_range(period_ms * 3 / 4..=period_ms * 5 / 4);
                }
                let failure_count = previous.map_or(0, |copy| copy.failure_count);
                self.copies.insert(key, WatchedCopy { version: replica.version, next_check_ms, failure_count });
            }
        }
        if self.next_outside_check_ms <= now_ms && state.get_operator(&own_id).is_some() {
            self.next_outside_check_ms = now_ms + parameters.intervals_to_ms(OUTSIDE_PERIOD_INTERVALS);
            checks.extend(self.plan_outside_check(state));
        }
        checks
    }

    /// Notes that the holder proved every position of `check`.
    pub fn handle_success(&mut self, check: &SpotCheck) {
        if let Some(copy) = self.copies.get_mut(&(check.volume_id, check.holder_id)) {
            copy.failure_count = 0;
        }
    }

    /// Notes silence, a refusal or a bad proof, and returns the demand to record, if any.
    pub fn handle_failure(&mut self, check: &SpotCheck, state: &State) -> Option<AuditDemand> {
        let SpotCheck { volume_id, holder_id, .. } = *check;
        let replica = state.get_volume(volume_id)?.find_replica(&holder_id)?;
        if check.kind == SpotCheckKind::Routine {
            let failure_count = self.copies.get_mut(&(volume_id, holder_id)).map_or(1, |copy| {
                copy.failure_count += 1;
                copy.failure_count
            });
            let demand_count = if self.routine_demands.0 == state.height() { self.routine_demands.1 } else { 0 };
            // One missed deadline suspends all copies of a silent operator. More demands would only load it on return.
            let is_excused = failure_count <= MAX_EXCUSED_FAILURE_COUNT
                && (demand_count >= MAX_ROUTINE_DEMANDS_PER_TIP || is_silent_under_obligation(state, &holder_id));
            if is_excused || replica.version != check.version || !is_checkable(replica) {
                return None;
            }
            self.routine_demands = (state.height(), demand_count + 1);
        }
        let is_sealed = |position: &u64| *position < replica.version.sealed_chunk_count;
        Some(AuditDemand {
            volume_id,
            holder_id,
            positions: check.positions.iter().copied().filter(is_sealed).collect(),
        })
    }

    fn plan_outside_check(&mut self, state: &State) -> Option<SpotCheck> {
        let others =
            state.list_operators().filter(|operator| operator.id != self.operator_id && !operator.is_suspended);
        let holder_id = others.choose(&mut self.rng)?.id;
        let (volume_id, replica) = (state.list_operator_volumes(&holder_id))
            .filter_map(|volume| Some((volume.id, volume.find_replica(&holder_id).filter(|copy| is_checkable(copy))?)))
            .choose(&mut self.rng)?;
        Some(self.build_check(volume_id, replica, None))
    }

    fn build_check(&mut self, volume_id: VolumeId, replica: &Replica, new_start: Option<u64>) -> SpotCheck {
        let chunk_count = replica.version.sealed_chunk_count;
        let boundary = new_start.unwrap_or(chunk_count);
        // A new root may also alter chunks that an earlier record covered.
        let mut positions = sample_positions(&mut self.rng, 0..boundary, ROUTINE_SAMPLE_COUNT);
        positions.extend(sample_positions(&mut self.rng, boundary..chunk_count, NEW_CHUNK_SAMPLE_COUNT));
        let kind = if new_start.is_some() { SpotCheckKind::NewRecord } else { SpotCheckKind::Routine };
        SpotCheck { kind, volume_id, holder_id: replica.operator_id, version: replica.version, positions }
    }
}

/// Draws one position from each of `sample_count` equal strata, or all positions if there are fewer.
///
/// It is never less likely than independent draws to hit a missing chunk, and it always hits a gap of two strata.
pub(super) fn sample_positions(rng: &mut impl Rng, positions: Range<u64>, sample_count: u64) -> Vec<u64> {
    let length = positions.end - positions.start;
    let stratum_count = sample_count.min(length);
    let get_boundary = |index: u64| positions.start + length * index / stratum_count;
    (0..stratum_count).map(|index| rng.random_range(get_boundary(index)..get_boundary(index + 1))).collect()
}

/// If `replica` has an unchecked record, returns the first position that no checked record covers.
fn find_new_chunks(volume: &Volume, replica: &Replica, checked: Option<&ReplicaVersion>) -> Option<u64> {
    let (chunk_count, saved_count) = (replica.version.sealed_chunk_count, volume.saved_prefix.chunk_count);
    let unsaved_start = (saved_count < chunk_count).then_some(saved_count);
    let Some(checked) = checked else { return unsaved_start };
    if *checked == replica.version || chunk_count == 0 {
        return None;
    }
    let is_on_chain = checked.sealed_chunk_count <= saved_count || volume.has_prefix(&checked.prefix);
    let is_extension = is_on_chain && checked.sealed_chunk_count < chunk_count;
    // Any other change is a reorg, which affects only unsaved chunks, or a refresh, which replaces all.
    Some(if is_extension { checked.sealed_chunk_count } else { unsaved_start.unwrap_or(0) })
}

fn is_checkable(replica: &Replica) -> bool {
    replica.version.sealed_chunk_count > 0 && !matches!(replica.status, ReplicaStatus::Suspended { .. })
}

/// Returns whether the operator has sent nothing since an obligation of its was opened.
fn is_silent_under_obligation(state: &State, operator_id: &OperatorId) -> bool {
    let last_active_ms = state.get_operator(operator_id).map_or(0, |operator| operator.last_active_ms);
    let earliest_deadline_ms = last_active_ms + state.parameters().deadline_ms();
    state.list_obligations(operator_id).any(|(_, obligation)| obligation.deadline_ms >= earliest_deadline_ms)
}
