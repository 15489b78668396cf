//! Carries every vote to every voter over the connections of the [`VoterGrid`]. See `journal/decisions/vote-transport.md`.
//!
//! The members of a few columns, which rotate with the height, are *aggregators*. A voter sends its vote to those of
//! its row. Each passes its row's votes to its column, and all votes to its row once they make a quorum.
//!
//! On slow links, and in a set without aggregators, every voter sends its vote to its whole row and column, and relays
//! between the two. That saves a hop, and takes many more messages for each round.

use std::sync::Arc;

use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;

use super::interface::{Context, FinalityAction};
use super::message::{FinalityMessage, VoteBatch};
use crate::voter_grid::VoterGrid;

/// The voters of each row that relay votes at a time.
const AGGREGATOR_COUNT: usize = 3;
/// Links are slow above the link delay bound divided by this.
const SLOW_LINK_DIVISOR: u64 = 8;
/// A relay that is no aggregator merges the votes that arrive within the link delay bound divided by this.
const MERGE_WINDOW_DIVISOR: u64 = 20;
/// The same for an aggregator's messages to its column.
const COLUMN_WINDOW_DIVISOR: u64 = 40;
/// The same for the votes that an aggregator sends to its row although they make no quorum.
const ROW_WINDOW_DIVISOR: u64 = 8;

/// The other voters of this node's row or column, and the votes that they have not been sent yet.
#[derive(Debug)]
struct Line {
    /// Sorted.
    indices: Vec<u16>,
    queued_votes: Vec<VoteBatch>,
    flush_ms: Option<u64>,
}

impl Line {
    fn contains(&self, index: u16) -> bool {
        self.indices.binary_search(&index).is_ok()
    }

    fn queue_votes(&mut self, votes: VoteBatch, flush_ms: u64) {
        if votes.signatures.is_empty() {
            return;
        }
        let get_key = |batch: &VoteBatch| (batch.round, batch.kind, batch.target);
        match self.queued_votes.iter_mut().find(|queued| get_key(queued) == get_key(&votes)) {
            Some(queued) => queued.signatures.extend(votes.signatures),
            None => self.queued_votes.push(votes),
        }
        self.flush_ms.get_or_insert(flush_ms);
    }

    /// Returns the votes in `batch` that the line's voters have signed.
    fn select_votes(&self, batch: &VoteBatch) -> VoteBatch {
        let signatures = batch.signatures.iter().copied().filter(|&(index, _)| self.contains(index)).collect();
        VoteBatch { signatures, ..*batch }
    }
}

/// One voter's part in carrying the votes of one set.
#[derive(Debug)]
pub(super) struct VoteGrid {
    voters: Arc<VoterSet>,
    grid: VoterGrid,
    own_index: u16,
    row: Line,
    column: Line,
}

impl VoteGrid {
    pub fn new(voters: Arc<VoterSet>, own_index: u16) -> Self {
        let grid = VoterGrid::new(&voters);
        let [row, column] =
            grid.list_lines(own_index.into()).map(|indices| Line { indices, queued_votes: Vec::new(), flush_ms: None });
        Self { voters, grid, own_index, row, column }
    }

    /// Returns whether the voter at `index`, which is in this node's row, aggregates the votes for `height`.
    ///
    /// One column is replaced at a time. The targets of one round lie within the cap, so they share all the others.
    fn is_aggregator(&self, context: &Context, index: u16, height: Height) -> bool {
        let (column, column_count) =
            (usize::from(index) - self.grid.get_row(index.into()).start, self.grid.column_count);
        let first_column = (height / context.config.confirmation_depth % column_count as u64) as usize;
        !self.grid.is_single_row()
            && column < column_count
            && (column + column_count - first_column) % column_count < AGGREGATOR_COUNT
    }

    /// Voters need not agree on this, because aggregators work in either case.
    fn is_every_voter_relay(&self, context: &Context) -> bool {
        let are_links_slow = context.host.get_link_delay_ms() > context.config.delay_bound_ms / SLOW_LINK_DIVISOR;
        !self.grid.is_single_row() && are_links_slow
    }

    /// Returns whether other rows or columns depend on this node for the vote of `index` for a block at `height`.
    pub fn is_relay_for(&self, context: &Context, index: u16, height: Height) -> bool {
        match self.is_every_voter_relay(context) {
            true => self.row.contains(index) || self.column.contains(index),
            false => self.row.contains(index) && self.is_aggregator(context, self.own_index, height),
        }
    }

    /// The vote joins no relayed message, because those do not wait for the signing mark.
    pub fn send_own_vote(&self, context: &mut Context, vote: VoteBatch) {
        let is_aggregator = |index: &u16| self.is_aggregator(context, *index, vote.target.height);
        let indices =
            if self.grid.is_single_row() || self.is_every_voter_relay(context) || is_aggregator(&self.own_index) {
                [&self.row.indices[..], &self.column.indices].concat()
            } else {
                self.row.indices.iter().copied().filter(is_aggregator).collect()
            };
        context.actions.push_back(FinalityAction::SendOwnVote { voters: self.voters.clone(), indices, vote });
    }

    /// Queues those of the new, verified votes in `batch` that this node relays. A node that lags merges for longer.
    pub fn queue_relays(&mut self, context: &Context, batch: &VoteBatch) {
        let start_ms = context.now_ms + context.host.get_queue_delay_ms() / 2;
        let min_window_ms = context.host.get_link_delay_ms() / 8;
        let compute_flush_ms = |divisor| start_ms + min_window_ms.max(context.config.delay_bound_ms / divisor);
        if self.is_aggregator(context, self.own_index, batch.target.height) {
            self.column.queue_votes(self.row.select_votes(batch), compute_flush_ms(COLUMN_WINDOW_DIVISOR));
            self.row.queue_votes(batch.clone(), compute_flush_ms(ROW_WINDOW_DIVISOR));
        } else if self.is_every_voter_relay(context) {
            self.column.queue_votes(self.row.select_votes(batch), compute_flush_ms(MERGE_WINDOW_DIVISOR));
            self.row.queue_votes(self.column.select_votes(batch), compute_flush_ms(MERGE_WINDOW_DIVISOR));
        }
    }

    /// Sends the queued votes whose merge window has ended. With `has_advanced`, votes have just let this node take a
    /// step, so an aggregator's row gets them at once.
    pub fn flush_relays(&mut self, context: &mut Context, has_advanced: bool) {
        let is_row_due = has_advanced && !self.grid.is_single_row();
        for (line, is_due) in [(&mut self.column, false), (&mut self.row, is_row_due)] {
            if line.flush_ms.take_if(|flush_ms| is_due || *flush_ms <= context.now_ms).is_some() {
                let (voters, indices) = (self.voters.clone(), line.indices.clone());
                let message = FinalityMessage::RelayedVotes(Arc::new(std::mem::take(&mut line.queued_votes)));
                context.actions.push_back(FinalityAction::SendToVoters { voters, indices, message });
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.row.flush_ms.into_iter().chain(self.column.flush_ms).min()
    }
}
