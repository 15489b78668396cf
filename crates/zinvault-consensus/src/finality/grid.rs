//! Carries every vote to every voter in at most two hops, without gossip. See `journal/vote-transport.md`.
//!
//! The voters form a square by their indices. Each sends its own votes to its row and its column. It relays those of
//! its row to its column and those of its column to its row, merged, so a vote has two paths to every voter.

use std::sync::Arc;

use zinvault_ledger::voters::VoterSet;

use super::interface::{Context, FinalityAction};
use super::message::{FinalityMessage, VoteBatch};

/// Up to this many voters form one row, so that nothing is relayed.
const MAX_SINGLE_ROW_LENGTH: usize = 64;
/// A relay merges the votes that arrive within the link delay bound divided by this.
const MERGE_WINDOW_DIVISOR: u64 = 20;

/// Computes the number of voters in a row.
fn compute_row_length(voter_count: usize) -> usize {
    if voter_count <= MAX_SINGLE_ROW_LENGTH { voter_count } else { (voter_count - 1).isqrt() + 1 }
}

/// The other voters of this node's row or column.
#[derive(Debug)]
struct Line {
    /// Sorted.
    indices: Vec<u16>,
    /// Their votes that the crossing line has not been sent yet.
    unrelayed_votes: Vec<VoteBatch>,
}

/// One voter's position in the grid.
#[derive(Debug)]
pub(super) struct VoteGrid {
    voters: Arc<VoterSet>,
    /// The row and the column.
    lines: [Line; 2],
    pub flush_ms: Option<u64>,
}

impl VoteGrid {
    pub fn new(voters: Arc<VoterSet>, own_index: u16) -> Self {
        let row_length = compute_row_length(voters.voters.len());
        let locate = |index: u16| [usize::from(index) / row_length, usize::from(index) % row_length];
        let lines = [0, 1].map(|axis| {
            let others = (0..=u16::MAX).take(voters.voters.len()).filter(|&index| index != own_index);
            let indices = others.filter(|&index| locate(index)[axis] == locate(own_index)[axis]).collect();
            Line { indices, unrelayed_votes: Vec::new() }
        });
        Self { voters, lines, flush_ms: None }
    }

    /// Finds the line of the voter at `index`, if this node relays its votes.
    pub fn find_relayed_line(&self, index: u16) -> Option<usize> {
        let axis = self.lines.iter().position(|line| line.indices.binary_search(&index).is_ok())?;
        (!self.lines[1 - axis].indices.is_empty()).then_some(axis)
    }

    pub fn send_own_vote(&self, context: &mut Context, vote: VoteBatch) {
        let indices = self.lines.iter().flat_map(|line| &line.indices).copied().collect();
        let (voters, message) = (self.voters.clone(), FinalityMessage::Votes(vote));
        context.actions.push_back(FinalityAction::SendToVoters { voters, indices, message });
    }

    /// Queues those of the new, verified votes in `batch` that this node relays.
    pub fn queue_relays(&mut self, context: &Context, batch: &VoteBatch) {
        let get_key = |batch: &VoteBatch| (batch.round, batch.kind, batch.target);
        for &entry in &batch.signatures {
            let Some(axis) = self.find_relayed_line(entry.0) else { continue };
            let queue = &mut self.lines[axis].unrelayed_votes;
            match queue.iter_mut().find(|queued| get_key(queued) == get_key(batch)) {
                Some(queued) => queued.signatures.push(entry),
                None => queue.push(VoteBatch { signatures: vec![entry], ..*batch }),
            }
            self.flush_ms.get_or_insert(context.now_ms + context.config.delay_bound_ms / MERGE_WINDOW_DIVISOR);
        }
    }

    /// Sends the queued votes if their merge window has ended.
    pub fn flush_relays(&mut self, context: &mut Context) {
        if self.flush_ms.take_if(|flush_ms| *flush_ms <= context.now_ms).is_none() {
            return;
        }
        for axis in 0..2 {
            let votes = std::mem::take(&mut self.lines[axis].unrelayed_votes);
            if !votes.is_empty() {
                let (voters, indices) = (self.voters.clone(), self.lines[1 - axis].indices.clone());
                let message = FinalityMessage::RelayedVotes(Arc::new(votes));
                context.actions.push_back(FinalityAction::SendToVoters { voters, indices, message });
            }
        }
    }
}
