//! Interim copies: while the ledger is stalled and cannot assign repairs, reachable operators stand in for the
//! unreachable holders, in an order that every node computes alike.
//!
//! An interim copy is not on the ledger and earns nothing. It serves as a source for the repair that follows the stall.

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{OperatorId, REPLICA_COUNT};
use zinvault_ledger::operator::Operator;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{ReplicaStatus, Volume};

use crate::sealing::{SealingTask, TaskKind};

/// Returns the time without a new final block after which the ledger counts as stalled.
///
/// It is the time that a running ledger would take to suspend a silent holder.
pub fn get_stall_timeout_ms(parameters: &Parameters) -> u64 {
    parameters.deadline_ms()
}

/// Lists the operators that may make an interim copy of `volume`, in priority order.
pub fn list_candidates<'a>(state: &State, volume: &'a Volume) -> impl Iterator<Item = OperatorId> + use<'a> {
    let operator_ids = Vec::from_iter(rotate_ring(state, volume, &list_ring(state)));
    operator_ids.into_iter().filter(|id| volume.find_replica(id).is_none())
}

/// Lists the interim copies that fall to `operator_id`, those of volumes with one reachable replica first.
pub fn plan_interim_tasks(
    state: &State,
    operator_id: &OperatorId,
    is_peer_reachable: impl Fn(&OperatorId) -> bool,
) -> Vec<SealingTask> {
    let is_reachable = |id: &OperatorId| id == operator_id || is_peer_reachable(id);
    let ring = list_ring(state);
    let build_task = |volume: &Volume| {
        let live_count = (volume.replicas.iter())
            .filter(|replica| {
                !matches!(replica.status, ReplicaStatus::Suspended { .. }) && is_reachable(&replica.operator_id)
            })
            .count();
        let has_source = live_count > 0
            || volume.parity.coverage.is_some()
            || volume.list_current_standbys().any(|it| is_reachable(&it.operator_id));
        if !has_source || live_count >= REPLICA_COUNT || volume.saved_prefix.deal_count == 0 {
            return None;
        }
        let candidates =
            rotate_ring(state, volume, &ring).filter(|id| volume.find_replica(id).is_none() && is_reachable(id));
        candidates.take(REPLICA_COUNT.saturating_sub(live_count)).any(|id| id == *operator_id).then_some(SealingTask {
            volume_id: volume.id,
            kind: TaskKind::Repair { priority: if live_count <= 1 { 0 } else { volume.get_repair_priority() } },
            target: volume.saved_prefix,
            ticket_positions: 0..0,
        })
    };
    let mut tasks: Vec<SealingTask> = state.list_volumes().filter_map(build_task).collect();
    tasks.sort_by_key(|task| task.kind);
    tasks
}

/// Lists all operators in the order of registration, which they cannot choose.
fn list_ring(state: &State) -> Vec<&Operator> {
    let mut operators = Vec::from_iter(state.list_operators());
    operators.sort_by_key(|operator| operator.registration_index);
    operators
}

/// Rotates `ring` to the volume's start. The repair after a stall must find the order that held during the stall, so
/// suspensions do not move the start, and each registration or removal moves it by at most one operator.
fn rotate_ring<'a>(
    state: &State,
    volume: &Volume,
    ring: &'a [&'a Operator],
) -> impl Iterator<Item = OperatorId> + use<'a> {
    let [first, second, third, ..] = hash_value("interim-order", &(state.network_id(), volume.id)).0;
    let start_index = u64::from_le_bytes([first, second, third, 0, 0, 0, 0, 0]).saturating_mul(ring.len() as u64) >> 24;
    let (head, tail) = ring.split_at_checked(start_index as usize).unwrap_or_default();
    tail.iter().chain(head).filter(|operator| operator.is_assignable()).map(|operator| operator.id)
}
