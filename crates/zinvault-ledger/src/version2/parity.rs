//! Version 2's selection of a parity group's members, which forms groups of any size and never merges them.

use std::ops::Bound::Unbounded;

use crate::ids::{CHUNK_BYTES, REPLICA_COUNT, Tick};
use crate::parameters::Parameters;
use crate::parity::{GroupMember, GroupRequest, MIN_SHARD_COUNT};
use crate::transition::Transition;
use crate::transition::assignment::Candidate;
use crate::volume::Volume;

/// The members' terms end within this fraction of `retention_ms`.
const EXPIRY_CLASS_DIVISOR: u64 = 256;
/// The size of a full volume in the unit whose logarithm is the size class. Its class spans 0.75 to 1.5 of that size.
const FULL_VOLUME_UNITS: u64 = 85;

/// The classes are by size, largest first, and then by expiry.
pub(crate) fn find_group_request(volume: &Volume, parameters: &Parameters) -> Option<GroupRequest> {
    let request = volume.find_group_request(parameters).filter(|_| !volume.is_shard())?;
    let size_units = volume.prefix.chunk_count * CHUNK_BYTES * FULL_VOLUME_UNITS / parameters.volume_bytes;
    let expiry_class = volume.expires_at_ms / parameters.retention_ms.div_ceil(EXPIRY_CLASS_DIVISOR);
    Some(GroupRequest { class: (size_units.max(1).leading_zeros().into(), expiry_class), ..request })
}

/// Starts groups of the volumes that are ready at `tick`, for as long as there are idle signers.
pub(crate) fn form_groups(transition: &mut Transition, candidates: &[Candidate], tick: Tick) {
    let requests =
        Vec::from_iter(transition.state.list_group_requests(Unbounded).filter(|request| request.ready_tick <= tick));
    let mut classes = Vec::from_iter(requests.chunk_by(|left, right| left.class == right.class));
    classes.sort_by_key(|class| class[0].ready_tick);
    for class in classes {
        while transition.has_idle_signers(candidates)
            && let Some(members) = select_members(transition, class, tick)
            && transition.start_group(members, candidates)
        {}
    }
}

/// Selects a full group, or a short one whose oldest member has waited for `parity_wait_ms`.
fn select_members(transition: &Transition, requests: &[GroupRequest], tick: Tick) -> Option<Vec<GroupMember>> {
    let (mut members, mut triples, mut has_waited) = (Vec::new(), Vec::new(), false);
    for request in requests {
        let volume = transition.state.get_volume(request.volume_id)?;
        if volume.parity.pending_group.is_none()
            && volume.count_good_copies() == REPLICA_COUNT
            && triples.iter().filter(|triple| **triple == volume.get_sorted_holder_ids()).count() < MIN_SHARD_COUNT
        {
            triples.push(volume.get_sorted_holder_ids());
            members.push(GroupMember { volume_id: volume.id, prefix: volume.prefix });
            has_waited |=
                tick - request.ready_tick >= transition.parameters.to_ticks(transition.parameters.parity_wait_ms);
            if members.len() as u64 == transition.parameters.parity_group_size {
                return Some(members);
            }
        }
    }
    has_waited.then_some(members)
}
