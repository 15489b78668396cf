//! The voter sets that the state of a final block determines: those of all heights up to one above the cap.

use std::sync::Arc;

use zinvault_ledger::ids::Height;
use zinvault_ledger::state::State;
use zinvault_ledger::voters::VoterSet;

/// Finds the set `set_id` if it is the current or the next set of `state`.
pub(crate) fn find_voter_set(state: &State, set_id: u64) -> Option<&Arc<VoterSet>> {
    std::iter::once(state.voters()).chain(state.next_voters()).find(|voters| voters.set_id == set_id)
}

/// Returns the set of `height`, which is at most `confirmation_depth + 1` above `state`.
pub(crate) fn get_voters_at(state: &State, height: Height) -> &Arc<VoterSet> {
    let is_past_handover = state.handover_height().is_some_and(|handover_height| height > handover_height);
    state.next_voters().filter(|_| is_past_handover).unwrap_or(state.voters())
}
