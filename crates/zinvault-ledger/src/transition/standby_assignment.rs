//! Who becomes a standby: at once where uploads depend on it, and otherwise as operators have time.

use std::ops::Bound;

use super::Transition;
use super::assignment::{Candidate, prefer_candidates};
use super::capacity::SpaceUse;
use super::placement::CopyRole;
use super::queues::{ServiceResult, serve_queue};
use super::seals::compute_sealing_ms;
use crate::chunk_proof::ReplicaVersion;
use crate::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use crate::random::RandomStream;
use crate::standby::{Standby, StandbyStatus};
use crate::upload_order::TARGET_VOLUME_RATE;

/// An operator gets no background copy while it has this many incomplete standby copies.
const MAX_INCOMPLETE_COPIES: usize = 2;
/// Bounds the work of one block. With full volumes, this keeps about 500 operators busy.
const MAX_BACKGROUND_COPIES_PER_TICK: usize = 256;

impl Transition<'_> {
    /// Assigns the standbys of the volumes that take uploads.
    pub(crate) fn assign_urgent_standbys(&mut self, candidates: &[Candidate]) {
        for request in self.state.clone().list_standby_requests(Bound::Unbounded).take_while(|it| !it.is_background) {
            while self.assign_standby(request.volume_id, candidates.iter().collect()).is_some() {}
        }
    }

    /// Lists those of `candidates` that have no repair, and time for another background copy.
    pub(crate) fn list_idle_candidates<'a>(&self, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
        Vec::from_iter(candidates.iter().filter(|candidate| {
            self.state.get_repair_bytes(&candidate.id) == 0
                && self.state.list_incomplete_standby_volumes(&candidate.id).count() < MAX_INCOMPLETE_COPIES
        }))
    }

    /// Gives each idle operator at most one copy of a closed volume, which must leave it `awaited_bytes` free.
    pub(super) fn assign_background_standbys(&mut self, candidates: &[Candidate], awaited_bytes: u64) {
        let (state, parameters, mut idle_candidates) = (self.state.clone(), self.parameters, None);
        let cursor = state.globals.queue_cursors.standby;
        let cursor = cursor.and_then(|volume_id| state.get_volume(volume_id)?.find_standby_request(parameters));
        let find_next = |start| state.find_background_standby_request(start);
        let cursor = serve_queue(find_next, cursor, MAX_BACKGROUND_COPIES_PER_TICK, |request| {
            let idle_candidates = idle_candidates.get_or_insert_with(|| self.list_idle_candidates(candidates));
            let chunk_count = state.get_volume(request.volume_id).map_or(0, |volume| volume.prefix.chunk_count);
            let required_bytes = chunk_count * CHUNK_BYTES + awaited_bytes;
            let mut choices = idle_candidates.clone();
            choices.retain(|candidate| candidate.count_usable_bytes(SpaceUse::Growth, parameters) >= required_bytes);
            match self.assign_standby(request.volume_id, choices) {
                Some(operator_id) => {
                    idle_candidates.retain(|candidate| candidate.id != operator_id);
                    ServiceResult::Served
                }
                None if idle_candidates.is_empty() => ServiceResult::Exhausted,
                None => ServiceResult::Skipped,
            }
        });
        self.state.globals.queue_cursors.standby = cursor.map(|request| request.volume_id);
    }

    /// Draws one of `choices` by capacity, if the volume lacks a standby and one of them is eligible.
    pub(crate) fn assign_standby(&mut self, volume_id: VolumeId, mut choices: Vec<&Candidate>) -> Option<OperatorId> {
        let volume = self.state.get_volume(volume_id)?;
        volume.find_standby_request(self.parameters)?;
        let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
        choices.retain(|candidate| {
            candidate.free_bytes >= byte_count.max(1)
                && volume.find_replica(&candidate.id).is_none()
                && volume.find_standby(&candidate.id).is_none_or(|it| it.status == StandbyStatus::Dismissed)
        });
        prefer_candidates(&mut choices, 1, |it| it.count_usable_bytes(SpaceUse::Growth, self.parameters) > 0);
        // In a small network, a standby that has lost its disk starts again.
        prefer_candidates(&mut choices, 1, |candidate| volume.find_standby(&candidate.id).is_none());
        prefer_candidates(&mut choices, 1, |candidate| !candidate.is_unreliable && !candidate.must_resume);
        // Uploads are admitted at their holders' rates, so a standby with a lower limit would only lapse.
        let is_limited =
            |it: &Candidate| self.get_operator(&it.id).get_rate_limit().is_some_and(|it| it < TARGET_VOLUME_RATE);
        prefer_candidates(&mut choices, 1, |candidate| !volume.is_open() || !is_limited(candidate));
        // A stream of its own, so that a lapse cannot shift the draws of holders.
        let seed = (self.state.network_id(), volume_id, volume.standbys.assignment_count);
        let drawn_id = self.draw_with_stream(RandomStream::new("standby", &seed), &choices, u64::MAX)?;
        let mut volume = volume.clone();
        let peer_ids = volume.holder_ids().into_iter().chain(volume.list_good_standbys(0).map(|it| it.operator_id));
        let peers = self.list_peer_copies(CopyRole::Standby, peer_ids);
        let operator_id = self.place_copy(drawn_id, &peers, &choices, &[]).id;

        let catch_up_ms =
            self.parameters.deadline_ms + compute_sealing_ms(byte_count, self.parameters.min_sealing_rate);
        volume.standbys.assignment_count = volume.standbys.assignment_count.wrapping_add(1);
        volume.standbys.copies.retain(|standby| standby.operator_id != operator_id);
        volume.standbys.copies.push(Standby {
            operator_id,
            status: StandbyStatus::Active,
            version: ReplicaVersion::default(),
            assigned_height: self.height(),
            catch_up_deadline_ms: (volume.saved_prefix.deal_count > 0).then(|| self.now_ms() + catch_up_ms),
            paid_until_ms: self.now_ms(),
            reports: Vec::new(),
        });
        self.update_standby_replicas(&mut volume);
        self.state.put_volume(volume);
        Some(operator_id)
    }
}
