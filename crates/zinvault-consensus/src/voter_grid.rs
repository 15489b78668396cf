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
        let row_count = voter_count / column_count;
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

    /// Lists those to whom the voter at `index` passes a message of `origin_index`: the line that crosses theirs.
    pub fn list_relay_targets(&self, index: usize, origin_index: usize) -> Vec<u16> {
        match self.list_lines(index) {
            [row, column] if row.contains(&(origin_index as u16)) => column,
            [row, column] if column.contains(&(origin_index as u16)) => row,
            _ => Vec::new(),
        }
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

#[cfg(test)]
mod tests {
    use zinvault_ledger::crypto::VrfPublicKey;
    use zinvault_ledger::version::PROTOCOL_VERSION;
    use zinvault_ledger::voters::Voter;

    use super::*;

    #[test]
    fn every_voter_is_a_neighbor_of_the_origin_or_has_two_relays() {
        let voter = Voter {
            operator_id: OperatorId::ZERO,
            signing_key: PublicKey::ZERO,
            vrf_key: VrfPublicKey::ZERO,
            weight: 1,
        };
        for voter_count in [1, 64, 65, 81, 82, 95, 601] {
            let grid = VoterGrid::new(&VoterSet {
                set_id: 0,
                protocol_version: PROTOCOL_VERSION,
                voters: vec![voter; voter_count],
            });
            for origin in 0..voter_count {
                let (neighbors, mut relay_counts) = (grid.list_lines(origin).concat(), vec![0; voter_count]);
                let targets = neighbors.iter().flat_map(|&relay| grid.list_relay_targets(relay.into(), origin));
                targets.for_each(|target| relay_counts[usize::from(target)] += 1);
                for index in (0..voter_count).filter(|&index| index != origin) {
                    let is_neighbor = neighbors.contains(&(index as u16));
                    assert_eq!(grid.are_neighbors(index, origin), is_neighbor);
                    assert!(is_neighbor || relay_counts[index] >= 2, "{origin} to {index} of {voter_count}");
                }
            }
        }
    }
}
