//! Which peers need the withheld chunks of a volume.

use std::collections::BTreeSet;

use zinvault_holder::interim;
use zinvault_ledger::ids::{OperatorId, REPLICA_COUNT, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{ReplicaStatus, Volume};

/// Returns whether the operator keeps a volume of a group that the volume `volume_id` has left, and may need to decode it.
pub(super) fn decodes_former_group(state: &State, volume_id: VolumeId, operator_id: &OperatorId) -> bool {
    let group_ids = state.list_operator_volumes(operator_id).flat_map(Volume::list_group_ids);
    group_ids.filter_map(|id| state.find_group_members(id)).flatten().any(|member| member.volume_id == volume_id)
}

/// Returns whether the operator may have to make an interim copy of the volume, or decode one from its group.
///
/// That operator may reach fewer holders than this node, so [`REPLICA_COUNT`] candidates count once any is missing.
pub(super) fn makes_interim_copy(
    state: &State,
    volume_id: VolumeId,
    operator_id: &OperatorId,
    reachable_ids: &BTreeSet<OperatorId>,
) -> bool {
    let Some(volume) = state.get_volume(volume_id) else { return false };
    let count_live_replicas = |volume: &Volume| {
        let replicas = volume.replicas.iter().filter(|it| !matches!(it.status, ReplicaStatus::Suspended { .. }));
        replicas.filter(|replica| reachable_ids.contains(&replica.operator_id)).count()
    };
    let is_candidate = |volume: &Volume| {
        let candidates = interim::list_candidates(state, volume).filter(|id| reachable_ids.contains(id));
        candidates.take(REPLICA_COUNT).any(|id| id == *operator_id)
    };
    let group_volumes = volume.list_group_ids().flat_map(|group_id| state.list_group_volumes(group_id));
    let mut lost_volumes = group_volumes.filter(|other| count_live_replicas(other) == 0);
    (count_live_replicas(volume) < REPLICA_COUNT && is_candidate(volume)) || lost_volumes.any(is_candidate)
}
