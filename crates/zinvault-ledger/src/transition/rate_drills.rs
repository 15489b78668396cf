//! Tests every operator's sealing rate once a week, so that a network without failures does not rely on declarations.
//!
//! A *drill* makes one operator a replacement in a few healthy volumes. It fetches, seals and records them like any
//! repair, and each checked copy is then cancelled, so no holder, weight or escrow changes. See `journal/decisions/repair-capacity.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Transition;
use super::capacity::SpaceUse;
use super::moves::is_movable;
use super::placement::CopyRole;
use super::rate_tests::{MIN_FAILING_DURATION_MS, MIN_REPAIR_COUNT};
use crate::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use crate::operator::Operator;
use crate::parameters::multiply_divide;
use crate::random::RandomStream;
use crate::volume::{Replica, Volume};

/// All operators have their turn in this many `audit_period_ms`.
const LAP_AUDIT_PERIODS: u64 = 168;
/// One more than a result needs, in case the holders of one serve nothing.
const MIN_VOLUME_COUNT: u64 = MIN_REPAIR_COUNT as u64 + 1;
const MAX_VOLUME_COUNT: u64 = 32;
/// A drill should take this long at the declared rate, since a short test cannot lower one.
const TARGET_DURATION_MS: u64 = 2 * MIN_FAILING_DURATION_MS;
/// Bounds the work of the block that starts a drill.
const MAX_DRAW_COUNT: usize = 96;
/// A drill's copies have this multiple of `deadline_ms`.
const DEADLINE_FACTOR: u64 = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Drill {
    operator_id: OperatorId,
    volume_ids: Vec<VolumeId>,
}

/// The running drill, and the turn of the next one.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RateDrills {
    running: Option<Drill>,
    /// The ledger time at which the last turn started, or since which drills have been needed.
    last_turn_ms: Option<u64>,
    /// The next turn is that of the first operator from this `registration_index` on.
    next_index: u32,
}

impl Transition<'_> {
    /// Returns whether `repairer` still works on a drill's copy of `volume`, which needs no replacement.
    pub(super) fn is_drill_copy(&self, volume: &Volume, repairer: &Replica) -> bool {
        let drill = self.state.globals.rate_drills.running.as_ref();
        drill.is_some_and(|it| it.operator_id == repairer.operator_id && it.volume_ids.contains(&volume.id))
            && volume.count_outgoing_holders() == 0
            && repairer.fault.is_none()
            && !volume.is_repair_finished(repairer)
    }

    /// Runs before the volumes are reconciled, which cancels the copies of a drill that has ended.
    pub(super) fn advance_rate_drills(&mut self) {
        if let Some(drill) = self.state.globals.rate_drills.running.take() {
            if self.may_continue_drill(&drill) {
                self.state.globals.rate_drills.running = Some(drill);
            } else {
                // The time of the cancelled copies must not count against the operator's further repairs.
                self.state.operators.get_mut(drill.operator_id).into_iter().for_each(|it| it.rate_test = None);
                self.dirty_volume_ids.extend(drill.volume_ids);
            }
        } else if self.state.rules().limits_archive_size && self.is_tick_start() {
            self.start_due_drill();
        }
    }

    fn has_waiting_failures(&self) -> bool {
        self.state.count_sweeps() > 0 || self.has_waiting_repair()
    }

    /// A drill yields to any real repair that waits, or that its operator gets.
    fn may_continue_drill(&self, drill: &Drill) -> bool {
        let volumes = drill.volume_ids.iter().filter_map(|&volume_id| self.state.get_volume(volume_id));
        let is_running = |volume: &&Volume| {
            volume.count_outgoing_holders() == 0
                && volume.find_replica(&drill.operator_id).is_some_and(|it| !it.is_holder())
        };
        let drill_bytes: u64 = volumes.filter(is_running).map(|it| it.count_window_bytes(self.parameters)).sum();
        drill_bytes > 0
            && self.state.get_repair_bytes(&drill.operator_id) <= drill_bytes
            && !self.has_waiting_failures()
    }

    /// An operator that cannot take a drill loses its turn.
    #[expect(clippy::expect_used, reason = "the draw returns an existing volume")]
    fn start_due_drill(&mut self) {
        let (now_ms, operator_count) = (self.now_ms(), self.state.voters().voters.len().max(1) as u64);
        let is_needed = self.state.exceeds_min_rate_limit(operator_count);
        let drills = &mut self.state.globals.rate_drills;
        drills.last_turn_ms = is_needed.then(|| drills.last_turn_ms.unwrap_or(now_ms));
        let interval_ms = self.parameters.audit_period_ms.saturating_mul(LAP_AUDIT_PERIODS) / operator_count;
        let (is_due, next_index) =
            (drills.last_turn_ms.is_some_and(|it| now_ms - it >= interval_ms), drills.next_index);
        if !is_due || self.has_waiting_failures() {
            return;
        }
        let get_turn = |it: &&Operator| it.registration_index.wrapping_sub(next_index);
        let operator = self.state.list_operators().filter(|it| it.is_assignable()).min_by_key(get_turn);
        let Some(operator) = operator.cloned() else { return };
        let volume_ids = self.draw_drill_volumes(&operator);
        for &volume_id in volume_ids.iter().flatten() {
            let mut volume = self.load_volume(volume_id).expect("the volume was just drawn");
            self.add_repairer(&mut volume, operator.id, DEADLINE_FACTOR * self.parameters.deadline_ms);
            self.store_volume(volume);
        }
        if volume_ids.is_some() {
            self.start_rate_test(&operator.id);
        }
        self.state.globals.rate_drills = RateDrills {
            running: volume_ids.map(|volume_ids| Drill { operator_id: operator.id, volume_ids }),
            last_turn_ms: Some(now_ms),
            next_index: operator.registration_index + 1,
        };
    }

    /// Draws volumes of which the idle `operator` could become a holder, and that have no withheld file.
    fn draw_drill_volumes(&self, operator: &Operator) -> Option<Vec<VolumeId>> {
        let candidate = self.build_candidate(operator);
        if candidate.is_unreliable || candidate.must_resume || self.state.get_repair_bytes(&operator.id) > 0 {
            return None;
        }
        // Nobody knows the challenge in advance, so the operator cannot seal the copies beforehand.
        let mut random = RandomStream::new("rate-drill", &(self.state.latest_challenge(), operator.id));
        let (mut volume_ids, mut free_bytes) =
            (Vec::new(), candidate.count_usable_bytes(SpaceUse::Growth, self.parameters));
        let target_bytes = multiply_divide(operator.profile.sealing_rate, TARGET_DURATION_MS, 1_000);
        let target_count = (target_bytes / self.parameters.volume_bytes).clamp(MIN_VOLUME_COUNT, MAX_VOLUME_COUNT);
        for _ in 0..MAX_DRAW_COUNT {
            let volume_id = random.draw_below(self.state.next_volume_id().into()) as VolumeId;
            let Some(volume) = self.state.peek_volume(volume_id).filter(|it| is_movable(it)) else { continue };
            let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
            let peers = self.list_peer_copies(CopyRole::Holder, volume.holder_ids());
            if (self.parameters.volume_bytes / 2..=free_bytes).contains(&byte_count)
                && !self.parameters.is_oversized_volume(byte_count)
                && !volume.is_shard()
                && !volume_ids.contains(&volume_id)
                && volume.find_recorded_version(&operator.id).is_none()
                && self.is_placement_allowed(&peers, candidate.domains)
                && self.state.list_located_deals(volume_id, 0..u64::MAX).is_empty()
            {
                volume_ids.push(volume_id);
                free_bytes -= byte_count;
            }
            if volume_ids.len() as u64 == target_count {
                break;
            }
        }
        (volume_ids.len() as u64 >= MIN_VOLUME_COUNT).then_some(volume_ids)
    }
}
