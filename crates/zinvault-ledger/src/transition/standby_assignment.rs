//! Who becomes a standby: at once where uploads depend on it, and otherwise as operators have time.

use super::Transition;
use super::assignment::{Candidate, prefer_candidates};
use super::seals::compute_sealing_ms;
use crate::chunk_proof::ReplicaVersion;
use crate::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use crate::random::RandomStream;
use crate::standby::{Standby, StandbyStatus};

/// An operator gets no background copy while it has this many incomplete standby copies.
const MAX_INCOMPLETE_COPIES: usize = 2;
/// Bounds the work of one block.
const MAX_BACKGROUND_REQUESTS_PER_BLOCK: usize = 64;

impl Transition<'_> {
    /// Serves the requests for standbys. Background copies go only to operators without repairs.
    pub(crate) fn assign_standbys(&mut self, candidates: &[Candidate]) {
        let state = self.state.clone();
        let mut requests = state.list_standby_requests().peekable();
        while let Some(request) = requests.next_if(|request| !request.is_background) {
            while self.assign_standby(request.volume_id, candidates.iter().collect()).is_some() {}
        }
        if requests.peek().is_none() {
            return;
        }
        let repair_bytes = state.sum_repair_bytes();
        let mut idle_candidates = Vec::from_iter(candidates.iter().filter(|candidate| {
            !repair_bytes.contains_key(&candidate.id)
                && state.list_incomplete_standby_volumes(&candidate.id).count() < MAX_INCOMPLETE_COPIES
        }));
        for request in requests.take(MAX_BACKGROUND_REQUESTS_PER_BLOCK) {
            if let Some(operator_id) = self.assign_standby(request.volume_id, idle_candidates.clone()) {
                idle_candidates.retain(|candidate| candidate.id != operator_id);
            }
        }
    }

    /// Draws one of `choices` by capacity, if the volume lacks a standby and one of them is eligible.
    fn assign_standby(&mut self, volume_id: VolumeId, mut choices: Vec<&Candidate>) -> Option<OperatorId> {
        let volume = self.state.get_volume(volume_id)?;
        volume.find_standby_request(self.parameters)?;
        let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
        choices.retain(|candidate| {
            candidate.free_bytes >= byte_count.max(1)
                && volume.find_replica(&candidate.id).is_none()
                && volume.find_standby(&candidate.id).is_none_or(|it| it.status == StandbyStatus::Dismissed)
        });
        // In a small network, a standby that has lost its disk starts again.
        prefer_candidates(&mut choices, 1, |candidate| volume.find_standby(&candidate.id).is_none());
        prefer_candidates(&mut choices, 1, |candidate| !candidate.is_unreliable && !candidate.must_resume);
        // A stream of its own, so that a lapse cannot shift the draws of holders.
        let seed = (self.state.network_id(), volume_id, volume.standbys.assignment_count);
        let operator_id = self.draw_with_stream(RandomStream::new("standby", &seed), &choices, u64::MAX)?;

        let mut volume = volume.clone();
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
        self.state.put_volume(volume);
        Some(operator_id)
    }
}
