//! Arranges the voters in rows and columns by their indices, so that any two have a neighbor in common.
//!
//! A voter keeps connections to its row and its column. Votes, blocks and candidates travel on those.

use std::ops::Range;

use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::state::State;
use zinvault_ledger::voters::VoterSet;

/// Up to this many voters form one row, so that nothing is relayed.
const MAX_SINGLE_ROW_LENGTH: usize = 64;

#[derive(Debug, Clone, Copy)]
pub(crate) struct VoterGrid {
    voter_count: usize,
    pub column_count: usize,
    /// The last row takes all remaining voters.
    row_count: usize,
}

impl VoterGrid {
    pub fn new(voters: &VoterSet) -> Self {
        let voter_count = voters.voters.len().max(1);
        let column_count =
            if voter_count <= MAX_SINGLE_ROW_LENGTH { voter_count } else { (voter_count - 1).isqrt() + 1 };
        // A short row would lack aggregators, so it joins the one before it.
        let row_count = match voters.rules().vote_aggregator_count {
            Some(_) => voter_count / column_count,
            None => voter_count.div_ceil(column_count),
        };
        Self { voter_count, column_count, row_count }
    }

    pub fn is_single_row(&self) -> bool {
        self.row_count == 1
    }

    /// Returns the indices of the row that contains `index`.
    pub fn get_row(&self, index: usize) -> Range<usize> {
        let row = (index / self.column_count).min(self.row_count - 1);
        let end = if row + 1 == self.row_count { self.voter_count } else { (row + 1) * self.column_count };
        row * self.column_count..end
    }

    /// Lists the other voters in the row of `index`, and those of its column in other rows. Both lists are sorted.
    pub fn list_lines(&self, index: usize) -> [Vec<u16>; 2] {
        let row = self.get_row(index);
        let column = (index % self.column_count..self.voter_count).step_by(self.column_count);
        let column = column.filter(|other| !row.contains(other)).map(|other| other as u16).collect();
        [row.filter(|&other| other != index).map(|other| other as u16).collect(), column]
    }

    pub fn are_neighbors(&self, first: usize, second: usize) -> bool {
        self.get_row(first).contains(&second) || first % self.column_count == second % self.column_count
    }
}

/// Finds the transport key of the member of `voters` at `index`.
pub(crate) fn find_voter_peer(state: &State, voters: &VoterSet, index: u16) -> Option<PublicKey> {
    Some(state.get_operator(&voters.voters[usize::from(index)].operator_id)?.keys.transport_key)
}

/// Lists the peers to which the operator needs connections as a member of the current and of the next voter set.
pub fn list_grid_neighbors(state: &State, operator_id: &OperatorId) -> Vec<PublicKey> {
    let mut peers = Vec::new();
    for voters in state.next_voters().into_iter().chain([state.voters()]) {
        let lines = voters.find_voter(operator_id).map(|(index, _)| VoterGrid::new(voters).list_lines(index));
        let indices = lines.into_iter().flatten().flatten();
        peers.extend(indices.filter_map(|index| find_voter_peer(state, voters, index)));
    }
    peers
}
