//! Version 2's assignment of replacements and standbys, which reads all operators and whole queues in every block.

use std::collections::BTreeSet;
use std::ops::Bound::Unbounded;

use crate::ids::REPLICA_COUNT;
use crate::transition::Transition;
use crate::transition::assignment::Candidate;
use crate::volume::{Replica, ReplicaStatus};

const MAX_ASSIGNMENTS_PER_BLOCK: usize = 1_024;
const MAX_BACKGROUND_REQUESTS_PER_BLOCK: usize = 64;
const MAX_CHANGED_VOLUMES_PER_BLOCK: usize = 4_096;

pub(crate) fn assign_repair_and_parity(transition: &mut Transition, candidates: &mut [Candidate]) {
    let mut requests = Vec::from_iter(transition.state.list_repair_requests(Unbounded));
    requests.sort_by_key(|request| (request.need, request.last_assigned_height, request.volume_id));
    let (mut windows, mut assignment_count) = (None, 0);
    for request in requests {
        let windows = windows.get_or_insert_with(|| transition.build_repair_windows(candidates));
        if !windows.has_room(request.need) || assignment_count >= MAX_ASSIGNMENTS_PER_BLOCK {
            break;
        }
        assignment_count += transition.serve_repair_request(request, candidates, windows);
    }
    if transition.is_tick_start() {
        transition.settle_forming_groups(candidates);
        if transition.state.list_unresponsive_holder_ids().next().is_none() {
            super::parity::form_groups(transition, candidates, transition.state.tick());
        }
    }
}

pub(crate) fn assign_standbys(transition: &mut Transition, candidates: &[Candidate]) {
    let requests = transition.state.list_standby_requests(Unbounded).filter(|request| request.is_background);
    let requests = Vec::from_iter(requests.take(MAX_BACKGROUND_REQUESTS_PER_BLOCK));
    let mut idle_candidates = transition.list_idle_candidates(if requests.is_empty() { &[] } else { candidates });
    transition.assign_urgent_standbys(candidates);
    for request in requests {
        if let Some(operator_id) = transition.assign_standby(request.volume_id, idle_candidates.clone()) {
            idle_candidates.retain(|candidate| candidate.id != operator_id);
        }
    }
}

/// Sets [`ReplicaStatus::Unresponsive`] during a mass failure, and clears it for operators that are active again.
pub(crate) fn update_unresponsive_holders(transition: &mut Transition) {
    let silent_ids = BTreeSet::from_iter(transition.select_operators(|operator| transition.is_unresponsive(operator)));
    let is_mass_failure = !silent_ids.is_empty() && transition.is_mass_failure(&silent_ids);
    if !is_mass_failure && transition.state.list_unresponsive_holder_ids().next().is_none() {
        return;
    }
    let compute_status = |holder: &Replica| match holder.status {
        ReplicaStatus::Active if is_mass_failure && silent_ids.contains(&holder.operator_id) => {
            ReplicaStatus::Unresponsive
        }
        ReplicaStatus::Unresponsive if !silent_ids.contains(&holder.operator_id) => ReplicaStatus::Active,
        status => status,
    };
    let state = transition.state.clone();
    let failed_volumes = silent_ids.iter().flat_map(|operator_id| state.list_operator_volumes(operator_id));
    let mut changed_ids = BTreeSet::new();
    for volume in
        state.list_busy_volumes().chain(state.list_open_volumes().take_while(|_| is_mass_failure)).chain(failed_volumes)
    {
        if changed_ids.len() < MAX_CHANGED_VOLUMES_PER_BLOCK
            && volume.holders().iter().any(|holder| compute_status(holder) != holder.status)
            && changed_ids.insert(volume.id)
        {
            let mut volume = volume.clone();
            volume.replicas[..REPLICA_COUNT].iter_mut().for_each(|holder| holder.status = compute_status(holder));
            transition.store_volume(volume);
        }
    }
    if is_mass_failure {
        transition.unresponsive_ids = silent_ids;
    }
}
