//! Interim copies: while the ledger is stalled and cannot assign repairs, reachable operators stand in for the
//! unreachable holders, in an order that every node computes alike.
//!
//! An interim copy is not on the ledger and earns nothing. It serves as a source for the repair that follows the stall.

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{OperatorId, REPLICA_COUNT, VolumeId};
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

/// Finds an operator's interim copies without reading every volume.
#[derive(Default)]
pub struct InterimPlanner {
    /// [`compute_ring_offset`] of each volume id so far.
    ring_offsets: Vec<u32>,
}

impl InterimPlanner {
    /// Lists the interim copies that fall to `operator_id`, those of volumes with one reachable replica first.
    pub fn plan_tasks(
        &mut self,
        state: &State,
        operator_id: &OperatorId,
        is_peer_reachable: impl Fn(&OperatorId) -> bool,
    ) -> Vec<SealingTask> {
        let is_reachable = |id: &OperatorId| id == operator_id || is_peer_reachable(id);
        let ring = list_ring(state);
        let is_near = mark_near_starts(&ring, operator_id, is_reachable);
        let new_ids = self.ring_offsets.len() as VolumeId..state.next_volume_id();
        self.ring_offsets.extend(new_ids.map(|volume_id| compute_ring_offset(state, volume_id)));
        let offsets = (0..).zip(&self.ring_offsets);
        let near_offsets = offsets.filter(|&(_, &offset)| is_near.get(to_ring_index(offset, &ring)) == Some(&true));
        let volumes = near_offsets.filter_map(|(volume_id, _)| state.peek_volume(volume_id));
        let tasks = volumes.filter_map(|volume| build_task(state, &volume, &ring, operator_id, is_reachable));
        let mut tasks = Vec::from_iter(tasks);
        tasks.sort_by_key(|task| task.kind);
        tasks
    }
}

/// Marks the indices of `ring` from which a volume's order can reach `operator_id`.
///
/// The reachable operators before it are the volume's live replicas and earlier candidates, together fewer than
/// [`REPLICA_COUNT`], and at most that many suspended holders.
fn mark_near_starts(
    ring: &[&Operator],
    operator_id: &OperatorId,
    is_reachable: impl Fn(&OperatorId) -> bool,
) -> Vec<bool> {
    let mut is_near = vec![false; ring.len()];
    let own_index = ring.iter().position(|operator| operator.id == *operator_id);
    let mut order = Vec::from_iter(ring.iter().zip(&mut is_near));
    order.rotate_left(own_index.unwrap_or(0));
    let mut reachable_count = 0usize;
    let mut order = order.into_iter();
    for (operator, is_near) in order.next().into_iter().chain(order.rev()) {
        let is_counted = operator.id != *operator_id && operator.is_assignable() && is_reachable(&operator.id);
        reachable_count = reachable_count.saturating_add(is_counted.into());
        *is_near = reachable_count < 2 * REPLICA_COUNT;
    }
    is_near
}

fn build_task(
    state: &State,
    volume: &Volume,
    ring: &[&Operator],
    operator_id: &OperatorId,
    is_reachable: impl Fn(&OperatorId) -> bool,
) -> Option<SealingTask> {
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
        rotate_ring(state, volume, ring).filter(|id| volume.find_replica(id).is_none() && is_reachable(id));
    candidates.take(REPLICA_COUNT.saturating_sub(live_count)).any(|id| id == *operator_id).then_some(SealingTask {
        volume_id: volume.id,
        kind: TaskKind::Repair { priority: if live_count <= 1 { 0 } else { volume.get_repair_priority() } },
        target: volume.saved_prefix,
        ticket_positions: 0..0,
    })
}

/// Lists all operators in the order of registration, which they cannot choose.
fn list_ring(state: &State) -> Vec<&Operator> {
    let mut operators = Vec::from_iter(state.list_operators());
    operators.sort_by_key(|operator| operator.registration_index);
    operators
}

/// Computes where a volume's order starts, as a fraction of 2^24 of the ring.
fn compute_ring_offset(state: &State, volume_id: VolumeId) -> u32 {
    let [first, second, third, ..] = hash_value("interim-order", &(state.network_id(), volume_id)).0;
    u32::from_le_bytes([first, second, third, 0])
}

fn to_ring_index(ring_offset: u32, ring: &[&Operator]) -> usize {
    (u64::from(ring_offset).saturating_mul(ring.len() as u64) >> 24) as usize
}

/// Rotates `ring` to the volume's start. The repair after a stall must find the order that held during the stall, so
/// suspensions do not move the start, and each registration or removal moves it by at most one operator.
fn rotate_ring<'a>(
    state: &State,
    volume: &Volume,
    ring: &'a [&'a Operator],
) -> impl Iterator<Item = OperatorId> + use<'a> {
    let start_index = to_ring_index(compute_ring_offset(state, volume.id), ring);
    let (head, tail) = ring.split_at_checked(start_index).unwrap_or_default();
    tail.iter().chain(head).filter(|operator| operator.is_assignable()).map(|operator| operator.id)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use zinvault_ledger::test_utils::{build_genesis, build_state_with_full_volumes, replace_volume};
    use zinvault_ledger::volume::SuspensionReason;

    use super::*;

    #[test]
    fn planner_finds_the_tasks_of_a_pass_over_all_volumes() {
        let mut state = build_state_with_full_volumes(&build_genesis(Parameters::production(), 12, 1), 1_500);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for mut volume in Vec::from_iter(state.list_volumes().cloned()) {
            for holder in volume.replicas.iter_mut().filter(|_| rng.random_bool(0.5)) {
                holder.status = ReplicaStatus::Suspended { reason: SuspensionReason::Lost, since_ms: 0 };
            }
            replace_volume(&mut state, volume);
        }
        let (ring, mut planner) = (list_ring(&state), InterimPlanner::default());
        for (operator, dead_count) in ring.iter().zip([0, 1, 2, 5].into_iter().cycle()) {
            let dead_ids = Vec::from_iter((0..dead_count).map(|_| ring[rng.random_range(0..ring.len())].id));
            let is_reachable = |id: &OperatorId| *id == operator.id || !dead_ids.contains(id);
            let tasks = state.list_volumes().filter_map(|it| build_task(&state, it, &ring, &operator.id, is_reachable));
            let mut expected = Vec::from_iter(tasks);
            expected.sort_by_key(|task| task.kind);
            assert!(!expected.is_empty());
            assert_eq!(planner.plan_tasks(&state, &operator.id, is_reachable), expected);
        }
    }
}
