//! Which volume a replacement decodes next, and which operators share that work.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{ReplicaStatus, Volume};

use super::SealingTask;
use crate::context::Context;

/// The most operators that decode stripes for one replacement.
const MAX_DECODING_PEERS: usize = 16;

/// Finds the volume of `task` if it is a repair that decodes only in a retry.
pub(super) fn find_decodable_volume<'a>(context: &'a Context, task: &SealingTask) -> Option<&'a Volume> {
    let volume = context.tip().get_volume(task.volume_id)?;
    (task.kind.is_repair() && volume.parity.coverage.is_some() && !volume.needs_decoding()).then_some(volume)
}

/// Ranks the volumes that the operator may decode, lowest first. Two replacements rarely start with the same one.
pub(super) fn rank_decoding(volume: &Volume, operator_id: &OperatorId) -> impl Ord + use<> {
    let chunk_count = volume.find_recorded_version(operator_id).map_or(0, |version| version.sealed_chunk_count);
    let tiebreaker = hash_value("decoding-order", &(operator_id, volume.id));
    (Reverse(chunk_count), tiebreaker)
}

/// Lists the operators that decode stripes of `volume` for its replacement `operator_id`. They hold other volumes of
/// its parity group, so they fetch fewer inputs and may read withheld chunks.
pub fn list_decoding_peers(state: &State, volume: &Volume, operator_id: &OperatorId) -> Vec<OperatorId> {
    let coverage = volume.parity.coverage.filter(|_| volume.needs_sealing_by(operator_id));
    let group_volumes = coverage.into_iter().flat_map(|coverage| state.list_group_volumes(coverage.group_id));
    let holders = group_volumes.flat_map(Volume::holders).filter(|holder| holder.status == ReplicaStatus::Active);
    let mut peer_ids = Vec::from_iter(BTreeSet::from_iter(holders.map(|holder| holder.operator_id)));
    peer_ids.retain(|id| id != operator_id && !volume.holder_ids().contains(id));
    peer_ids.sort_by_cached_key(|id| hash_value("decoding-peer", &(id, operator_id, volume.id)));
    peer_ids.truncate(MAX_DECODING_PEERS);
    peer_ids
}
