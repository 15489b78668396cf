//! Moves copies in the background, out of volumes with two holders of one owner or three of one site.
//!
//! A moving holder drains like one that leaves the network: its copy counts until the replacement has been checked.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Transition;
use super::assignment::{Candidate, MIN_OPEN_VOLUMES, prefer_candidates, restrict_to_band};
use super::capacity::SpaceUse;
use super::placement::CopyRole;
use super::seals::compute_sealing_ms;
use crate::declaration::DeclaredSite;
use crate::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT, VolumeId};
use crate::state::compute_queue_distance;
use crate::state::repair_queue::RepairNeed;
use crate::volume::{Replica, ReplicaStatus, Volume};

/// The volume ids that one tick examines. A pass over 400,000 takes four hours.
const EXAMINED_VOLUMES_PER_TICK: u32 = 256;
/// Each attempt reads all candidates.
const MAX_ATTEMPTS_PER_TICK: usize = 8;
/// At most one move runs for this many voters.
const VOTERS_PER_MOVE: usize = 8;
/// A move has `deadline_ms`, and this multiple of the time that its replacement needs at its declared rate.
const SEALING_TIME_FACTOR: u64 = 4;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Move {
    holder_id: OperatorId,
    /// Whether the holder has changed its site since it got the copy. The copy then stays charged to its queue position.
    is_caused_by_holder: bool,
}

/// The running moves, and the search for further ones.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Moves {
    running: Arc<BTreeMap<VolumeId, Move>>,
    next_volume_id: VolumeId,
}

impl Transition<'_> {
    /// Returns whether the holder's copy is to be replaced although its operator stays.
    pub(crate) fn is_copy_moving(&self, volume_id: VolumeId, holder_id: OperatorId) -> bool {
        self.state.globals.moves.running.get(&volume_id).is_some_and(|it| it.holder_id == holder_id)
    }

    /// Returns whether a failed holder waits for a replacement.
    pub(super) fn has_waiting_repair(&self) -> bool {
        self.state.list_repair_requests(Unbounded).next().is_some_and(|it| it.need < RepairNeed::RepeatedStall)
    }

    /// Runs before the volumes are reconciled, which brings the holders' statuses in line with the running moves.
    pub(crate) fn advance_moves(&mut self) {
        let has_work = self.is_tick_start() || !self.state.globals.moves.running.is_empty();
        if !self.state.rules().spreads_copies || !has_work {
            return;
        }
        let has_waiting_repair = self.has_waiting_repair();
        for (&volume_id, &running) in &*self.state.globals.moves.running.clone() {
            let volume = self.state.get_volume(volume_id);
            let is_finished = volume.is_some_and(|volume| volume.find_replica(&running.holder_id).is_none());
            if is_finished || has_waiting_repair || volume.is_none_or(|it| !self.may_continue_move(it, running)) {
                self.end_move(volume_id, running, is_finished);
            }
        }
        if self.is_tick_start() {
            self.close_misplaced_volume();
            if !has_waiting_repair {
                self.start_moves();
            }
        }
    }

    /// A move yields to the failure of another holder, whose replacement it then is, and to any repair by its replacement.
    fn may_continue_move(&self, volume: &Volume, running: Move) -> bool {
        let has_no_other_repair = |repairer: &Replica| {
            self.state.get_repair_bytes(&repairer.operator_id) <= volume.count_window_bytes(self.parameters)
        };
        volume.holders().iter().all(|it| it.operator_id == running.holder_id || it.status == ReplicaStatus::Active)
            && matches!(volume.repairers(), [repairer] if repairer.fault.is_none() && has_no_other_repair(repairer))
    }

    fn end_move(&mut self, volume_id: VolumeId, running: Move, is_finished: bool) {
        Arc::make_mut(&mut self.state.globals.moves.running).remove(&volume_id);
        self.dirty_volume_ids.insert(volume_id);
        let chunk_count = self.state.get_volume(volume_id).map_or(0, |volume| volume.prefix.chunk_count);
        if is_finished
            && !running.is_caused_by_holder
            && let Some(operator) = self.state.operators.get_mut(running.holder_id)
        {
            // The bond bounds the capacity with which the copy was charged.
            let capacity_bytes =
                self.parameters.compute_max_capacity(operator.bond).max(operator.active_capacity_bytes);
            let distance = compute_queue_distance(self.parameters.compute_counted_bytes(chunk_count), capacity_bytes);
            operator.queue_position = operator.queue_position.saturating_sub(distance);
        }
    }

    /// Finds the holder that must leave: of those that break the limits, the one whose site is the newest.
    fn find_misplaced_holder<'a>(&self, volume: &'a Volume) -> Option<&'a Replica> {
        let is_misplaced = |holder: &&Replica| {
            let peer_ids = volume.holder_ids().into_iter().filter(|id| *id != holder.operator_id);
            let domains = self.get_failure_domains(self.get_operator(&holder.operator_id));
            !self.is_placement_allowed(&self.list_peer_copies(CopyRole::Holder, peer_ids), domains)
        };
        volume.holders().iter().filter(is_misplaced).max_by_key(|holder| self.get_holder_site(holder).start_ms)
    }

    fn get_holder_site(&self, holder: &Replica) -> DeclaredSite {
        self.get_operator(&holder.operator_id).placement.get_site(self.now_ms())
    }

    /// Stops new files from entering one volume that opened under other declarations or rules.
    fn close_misplaced_volume(&mut self) {
        // With fewer open volumes, the next one could break the limits as well.
        let open_volumes =
            self.state.list_open_volumes().filter(|_| self.state.count_open_volumes() > MIN_OPEN_VOLUMES);
        let misplaced = { open_volumes }.find(|volume| self.find_misplaced_holder(volume).is_some()).cloned();
        if let Some(mut volume) = misplaced {
            self.close_volume(&mut volume);
            self.store_volume(volume);
        }
    }

    fn start_moves(&mut self) {
        let max_running_count = self.state.voters().voters.len().div_ceil(VOTERS_PER_MOVE);
        let (mut candidates, mut attempt_count) = (None, 0);
        for _ in 0..EXAMINED_VOLUMES_PER_TICK.min(self.state.next_volume_id()) {
            let Moves { ref running, next_volume_id: volume_id } = self.state.globals.moves;
            if running.len() >= max_running_count || attempt_count == MAX_ATTEMPTS_PER_TICK {
                return;
            }
            self.state.globals.moves.next_volume_id = (volume_id + 1) % self.state.next_volume_id();
            let Some(volume) = self.state.peek_volume(volume_id).filter(|volume| is_movable(volume)) else { continue };
            let Some(holder) = self.find_misplaced_holder(&volume) else { continue };
            let site_height = self.get_holder_site(holder).height;
            let new_move =
                Move { holder_id: holder.operator_id, is_caused_by_holder: site_height > holder.assigned_height };
            let volume = volume.into_owned();
            let candidates = candidates.get_or_insert_with(|| self.list_candidates());
            self.start_move(volume, new_move, candidates);
            attempt_count += 1;
        }
    }

    /// Does nothing unless an idle operator can take the copy within the limits.
    fn start_move(&mut self, mut volume: Volume, new_move: Move, candidates: &mut [Candidate]) {
        let peer_ids = Vec::from_iter(volume.holder_ids().into_iter().filter(|id| *id != new_move.holder_id));
        let correlated_ids = self.state.list_repeating_operators(&volume, &peer_ids);
        let peers = self.list_peer_copies(CopyRole::Holder, peer_ids);
        let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
        let mut choices = Vec::from_iter(candidates.iter().filter(|it| {
            it.can_repair(&volume)
                && it.count_usable_bytes(SpaceUse::Growth, self.parameters) >= byte_count
                && !(it.is_unreliable || it.must_resume || correlated_ids.contains(&it.id))
                && self.is_placement_allowed(&peers, it.domains)
                && self.state.get_repair_bytes(&it.id) == 0
        }));
        prefer_candidates(&mut choices, 1, |it| self.get_operator(&it.id).stalled_repair_count == 0);
        let reference = restrict_to_band(&mut choices);
        let Some(drawn_id) = self.draw_candidate(&choices, reference) else { return };
        let &Candidate { id: operator_id, sealing_rate, .. } = self.place_copy(drawn_id, &peers, &choices, &[]);
        let duration_ms =
            self.parameters.deadline_ms + SEALING_TIME_FACTOR * compute_sealing_ms(byte_count, sealing_rate);
        self.add_repairer(&mut volume, operator_id, duration_ms);
        Arc::make_mut(&mut self.state.globals.moves.running).insert(volume.id, new_move);
        self.store_volume(volume);
        self.update_candidate(candidates, &operator_id);
    }
}

/// Every node has the founding file, so its volumes stay where they are.
pub(super) fn is_movable(volume: &Volume) -> bool {
    let is_settled = !volume.is_open() && !volume.has_waiting_receipts() && volume.repairers().is_empty();
    let is_healthy = volume.count_outgoing_holders() == 0 && volume.count_good_copies() == REPLICA_COUNT;
    is_settled && is_healthy && volume.saved_prefix.deal_count > 0 && !volume.is_founding()
}
