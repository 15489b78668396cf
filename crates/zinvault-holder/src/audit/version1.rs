//! Version 1 has neither attestations nor heartbeats, so every new seal record is checked and failures lead to demands.

use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Replica, Volume};

/// The consecutive failures of one replica that other operators' demands may excuse. An accomplice could otherwise keep
/// a demand open to shield the holder.
const MAX_EXCUSED_FAILURE_COUNT: u32 = 4;
/// The most demands at one tip after excusable failures. A partition would otherwise cause one for every replica checked
/// on the other side, although a few for each operator suffice.
const MAX_ROUTINE_DEMANDS_PER_TIP: u32 = 2;

/// Limits the demands after failed routine checks.
#[derive(Default)]
pub(super) struct RoutineDemands {
    /// The tip height of the last demand.
    height: Height,
    /// The demands at that height.
    demand_count: u32,
}

impl RoutineDemands {
    /// Returns whether a replica's `failure_count`-th consecutive failure deserves a demand.
    pub fn handle_failure(&mut self, state: &State, holder_id: &OperatorId, failure_count: u32) -> bool {
        let demand_count = if self.height == state.height() { self.demand_count } else { 0 };
        // One missed deadline suspends all replicas of a silent operator. More demands would only load it on return.
        let is_excused = failure_count <= MAX_EXCUSED_FAILURE_COUNT
            && (demand_count >= MAX_ROUTINE_DEMANDS_PER_TIP || is_silent_under_obligation(state, holder_id));
        if !is_excused {
            *self = Self { height: state.height(), demand_count: demand_count.saturating_add(1) };
        }
        !is_excused
    }
}

/// If `replica` has an unchecked record, returns the first position that no checked record covers.
pub(super) fn find_new_chunks(volume: &Volume, replica: &Replica, checked: Option<&ReplicaVersion>) -> Option<u64> {
    let (chunk_count, saved_count) = (replica.version.sealed_chunk_count, volume.saved_prefix.chunk_count);
    let unsaved_start = (saved_count < chunk_count).then_some(saved_count);
    let Some(checked) = checked else { return unsaved_start };
    if *checked == replica.version || chunk_count == 0 {
        return None;
    }
    let is_on_chain = checked.sealed_chunk_count <= saved_count || volume.has_prefix(&checked.prefix);
    let is_extension = is_on_chain && checked.sealed_chunk_count < chunk_count;
    // Any other change is a reorg, which affects only unsaved chunks, or a refresh, which replaces all.
    Some(if is_extension { checked.sealed_chunk_count } else { unsaved_start.unwrap_or(0) })
}

/// Returns whether the operator has sent nothing since an obligation of its was opened.
fn is_silent_under_obligation(state: &State, operator_id: &OperatorId) -> bool {
    let last_active_ms = state.get_operator(operator_id).map_or(0, |operator| operator.last_active_ms);
    let earliest_deadline_ms = last_active_ms.saturating_add(state.parameters().deadline_ms());
    state.list_obligations(operator_id).any(|(_, obligation)| obligation.deadline_ms >= earliest_deadline_ms)
}
