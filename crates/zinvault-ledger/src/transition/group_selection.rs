//! Which volumes form a parity group, and when short groups merge. See `journal/decisions/parity.md`.
//!
//! A group that is not efficient forms only if its shards take less space than the standbys and shards that they replace.

use std::ops::Bound;

use super::Transition;
use super::assignment::Candidate;
use super::queues::{ServiceResult, serve_queue};
use crate::ids::{CHUNK_BYTES, REPLICA_COUNT, Tick, VolumeId};
use crate::parity::{
    GroupMember, GroupRequest, MIN_SHARD_COUNT, SIZE_CLASSES_PER_DOUBLING, compute_shard_size, measure_members,
};
use crate::volume::Volume;

/// The members of a group are searched among this multiple of a full group's size.
const SEARCH_WIDTH_FACTOR: usize = 3;
/// The old shards count for this fraction of their size, so that a merge saves enough to be worth its traffic.
const MERGE_SAVING_DIVISOR: u64 = 2;
/// Bounds the work of one block.
const MAX_GROUPS_PER_TICK: usize = 16;

/// Lists those of `volumes` of which more have the same holders than every group can lose.
pub(super) fn list_repeated_volumes(volumes: &[&Volume]) -> Vec<VolumeId> {
    let mut triples = Vec::from_iter(volumes.iter().map(|volume| (volume.get_sorted_holder_ids(), volume.id)));
    triples.sort_unstable();
    let runs = triples.chunk_by(|left, right| left.0 == right.0).filter(|run| run.len() > MIN_SHARD_COUNT);
    runs.flatten().map(|&(_, volume_id)| volume_id).collect()
}

impl Transition<'_> {
    /// Starts groups of the volumes that are ready at `tick`, for as long as there are idle signers.
    ///
    /// Returns the shard size of a group for which too few of those have room.
    pub(crate) fn form_groups(&mut self, candidates: &[Candidate], tick: Tick) -> Option<u64> {
        let (state, mut awaited_bytes) = (self.state.clone(), None);
        let cursor = state.globals.queue_cursors.group;
        let cursor = cursor.and_then(|volume_id| state.get_volume(volume_id)?.find_group_request(self.parameters));
        // A new group takes many requests out of the queue, which must not count as skipped.
        let current_state = std::cell::RefCell::new(state);
        let find_next = |start| current_state.borrow().list_group_requests(start).next();
        let cursor = serve_queue(find_next, cursor, MAX_GROUPS_PER_TICK, |request| {
            if !self.has_idle_signers(candidates) {
                return ServiceResult::Exhausted;
            }
            let Some(members) = self.select_members(request, tick, self.count_new_shards(candidates)) else {
                return ServiceResult::Skipped;
            };
            let shard_size = compute_shard_size(&members);
            if awaited_bytes.is_some_and(|it| it <= shard_size) || !self.start_group(members, candidates) {
                awaited_bytes.get_or_insert(shard_size);
                return ServiceResult::Skipped;
            }
            current_state.replace(self.state.clone());
            ServiceResult::Served
        });
        self.state.globals.queue_cursors.group = cursor.map(|request| request.volume_id);
        awaited_bytes
    }

    /// Selects members from `first` on that are at least half as long. All but a full, efficient group must wait until
    /// one of them has been ready for `parity_wait_ms`.
    fn select_members(&self, first: GroupRequest, tick: Tick, shard_count: usize) -> Option<Vec<GroupMember>> {
        let (parameters, (expiry_class, size_class)) = (self.parameters, first.class);
        let group_size = parameters.count_group_members(shard_count) as usize;
        let requests = (self.state.list_group_requests(Bound::Included(first)))
            .take(SEARCH_WIDTH_FACTOR * group_size)
            .take_while(|request| request.class < (expiry_class, size_class + u64::from(SIZE_CLASSES_PER_DOUBLING)));
        let (mut volumes, mut saved_bytes, mut has_waited) = (Vec::new(), 0u64, false);
        for request in requests.filter(|request| request.ready_tick <= tick) {
            let Some((added, freed_bytes)) = self.list_ready_volumes(request, tick) else { continue };
            let extended = [volumes.as_slice(), &added].concat();
            if extended.len() <= group_size && list_repeated_volumes(&extended).is_empty() {
                (volumes, saved_bytes) = (extended, saved_bytes.saturating_add(freed_bytes));
                has_waited |= tick - request.ready_tick >= parameters.to_ticks(parameters.parity_wait_ms);
            }
        }
        let members = Vec::from_iter(volumes.iter().map(|it| GroupMember { volume_id: it.id, prefix: it.prefix }));
        let (chunk_count, max_chunk_count) = measure_members(&members);
        let is_due = match parameters.is_efficient_group(shard_count, chunk_count, max_chunk_count) {
            true => has_waited || members.len() == group_size,
            false => has_waited && (shard_count * REPLICA_COUNT) as u64 * compute_shard_size(&members) <= saved_bytes,
        };
        is_due.then_some(members)
    }

    /// Lists the volumes of `request` if all of them can join a group, with the bytes that the group would save.
    fn list_ready_volumes(&self, request: GroupRequest, tick: Tick) -> Option<(Vec<&Volume>, u64)> {
        let volume = self.state.get_volume(request.volume_id)?;
        let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
        let (volumes, freed_bytes) = match self.parameters.standby_count {
            _ if volume.is_shard() => {
                let is_covered = |member: &&Volume| {
                    member.is_protected_by_parity()
                        && self.state.get_volume_summary(member.id).is_some_and(|it| it.uses_group(volume.id))
                };
                let members = self.state.list_group_volumes(volume.id).filter(is_covered);
                let copy_count = volume.count_group_shards(volume.id) * REPLICA_COUNT;
                (members.collect(), copy_count as u64 * byte_count / MERGE_SAVING_DIVISOR)
            }
            // Nothing else protects the volume, so any group is worth its space.
            0 => (vec![volume], u64::MAX),
            standby_count => (vec![volume], standby_count * byte_count),
        };
        let is_ready = |it: &&Volume| {
            it.parity.pending_group.is_none() && it.parity.ready_tick <= tick && it.count_good_copies() == REPLICA_COUNT
        };
        (!volumes.is_empty() && volumes.iter().all(is_ready)).then_some((volumes, freed_bytes))
    }
}
