//! The signing high-water mark, which keeps a restarted voter from contradicting itself.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::ids::Height;

/// A set id and a round number, ordered in time.
pub(super) type RoundId = (u64, u64);

/// A vote that this node has signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct MarkedVote {
    pub round_id: RoundId,
    pub kind: VoteKind,
    pub target: BlockRef,
}

/// What a voter has signed most recently. It is created with the keys (as the default value) and stored beside them.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteMark {
    /// No new vote is signed in an earlier round.
    lowest_open_round: RoundId,
    /// The votes of the last two rounds in which the node voted, so that it can repeat them after losing its disk.
    votes: Vec<MarkedVote>,
    /// The node may have signed votes that this mark does not cover.
    is_incomplete: bool,
}

/// Decides whether a new vote may be signed.
#[derive(Debug)]
pub(super) struct SigningGuard {
    mark: VoteMark,
    /// Whether an abstention has begun or ended since the mark was last stored.
    has_unsaved_change: bool,
    /// When the mark was last found incomplete.
    abstaining_since_ms: u64,
    /// The tip height when the node was first synced after that. No clock can make a higher block look old.
    abstaining_since_height: Option<Height>,
}

impl SigningGuard {
    pub fn new(now_ms: u64, mark: Option<VoteMark>) -> Self {
        let mark = mark.unwrap_or(VoteMark { is_incomplete: true, ..VoteMark::default() });
        Self { mark, has_unsaved_change: false, abstaining_since_ms: now_ms, abstaining_since_height: None }
    }

    pub fn has_unsaved_change(&self) -> bool {
        self.has_unsaved_change
    }

    /// Returns the mark, which the caller must store.
    pub fn export_mark(&mut self) -> VoteMark {
        self.has_unsaved_change = false;
        self.mark.clone()
    }

    pub fn list_votes(&self) -> &[MarkedVote] {
        &self.mark.votes
    }

    pub fn is_abstaining(&self) -> bool {
        self.mark.is_incomplete
    }

    pub fn abstain(&mut self, now_ms: u64) {
        if !self.mark.is_incomplete {
            self.mark.is_incomplete = true;
            self.has_unsaved_change = true;
            self.abstaining_since_ms = now_ms;
            self.abstaining_since_height = None;
        }
    }

    /// Returns whether the mark has no record of a vote in this step and does not exclude one.
    pub fn is_step_open(&self, round_id: RoundId, kind: VoteKind) -> bool {
        round_id >= self.mark.lowest_open_round
            && !self.mark.votes.iter().any(|vote| vote.round_id == round_id && vote.kind == kind)
    }

    /// Records a vote in an open step.
    pub fn record_vote(&mut self, vote: MarkedVote) {
        if vote.round_id > self.mark.lowest_open_round {
            let previous_round = self.mark.lowest_open_round;
            self.mark.votes.retain(|earlier| earlier.round_id == previous_round);
            self.mark.lowest_open_round = vote.round_id;
        }
        self.mark.votes.push(vote);
    }

    pub fn record_synced_tip(&mut self, tip_height: Height) {
        self.abstaining_since_height.get_or_insert(tip_height);
    }

    /// Ends the abstention if the target of `certificate`, made at `timestamp_ms`, is newer than its start.
    ///
    /// A quorum precommitted in that round after the start, so the round was not complete before it, and no
    /// forgotten vote is in a later round.
    pub fn resume_after(&mut self, certificate: &Certificate, timestamp_ms: u64) {
        let is_newer = timestamp_ms > self.abstaining_since_ms
            && self.abstaining_since_height.is_some_and(|height| certificate.target.height > height);
        if self.mark.is_incomplete && is_newer {
            let next_round = (certificate.set_id, certificate.round.saturating_add(1));
            self.mark.lowest_open_round = self.mark.lowest_open_round.max(next_round);
            self.mark.is_incomplete = false;
            self.has_unsaved_change = true;
        }
    }
}
