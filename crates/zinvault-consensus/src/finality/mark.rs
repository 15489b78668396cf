//! The signing high-water mark, which keeps a restarted voter from contradicting itself.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::certificate::{BlockRef, Certificate, LOCK_ROUND, VoteKind};
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::ancestry::{Ancestry, Comparison};

/// The marked lock of a set in which the node may have signed locks that it has forgotten.
const UNKNOWN_LOCK: BlockRef = BlockRef { height: Height::MAX, hash: Hash::ZERO };

/// A set id and a round number, ordered in time.
pub(super) type RoundId = (u64, u64);

/// A vote that this node has signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct MarkedVote {
    pub round_id: RoundId,
    pub kind: VoteKind,
    pub target: BlockRef,
}

/// A precommit of this node. The order is that of the fields: the later round, and then the higher block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Precommit {
    pub set_id: u64,
    pub round: u64,
    pub block: BlockRef,
}

/// What a voter has signed most recently. It is created with the keys (as the default value) and stored beside them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct VoteMark {
    /// `votes` has all votes from this round on. No new vote is signed in an earlier round.
    lowest_open_round: RoundId,
    /// The votes of the last two rounds in which the node voted, and its last locks of two consecutive sets, so that it
    /// can repeat them after losing its disk.
    votes: Vec<MarkedVote>,
    /// The node may have signed votes that this mark does not cover.
    is_incomplete: bool,
    /// The headers from the targets of `votes` down to the certified block. Nobody can count a vote without them, and
    /// the lost disk may have had the only copy.
    headers: Vec<Arc<Header>>,
}

impl VoteMark {
    /// Returns the mark of a node whose stored mark is missing.
    pub(crate) fn new_incomplete() -> Self {
        Self { is_incomplete: true, ..Self::default() }
    }

    #[cfg(test)]
    pub(crate) fn from_precommit(set_id: u64, round: u64, target: BlockRef) -> Self {
        let vote = MarkedVote { round_id: (set_id, round), kind: VoteKind::Precommit, target };
        Self { lowest_open_round: vote.round_id, votes: vec![vote], ..Self::default() }
    }

    pub(crate) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    pub(crate) fn find_last_precommit(&self) -> Option<Precommit> {
        let votes = self.votes.iter().filter(|vote| vote.kind == VoteKind::Precommit);
        votes.map(|vote| Precommit { set_id: vote.round_id.0, round: vote.round_id.1, block: vote.target }).max()
    }
}

/// The bits of the byte that follows `VoteMark::votes`. Earlier releases set only the first.
const INCOMPLETE_FLAG: u8 = 1;
const HEADERS_FLAG: u8 = 2;

impl BorshSerialize for VoteMark {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = HEADERS_FLAG | if self.is_incomplete { INCOMPLETE_FLAG } else { 0 };
        (self.lowest_open_round, &self.votes, flags, &self.headers).serialize(writer)
    }
}

impl BorshDeserialize for VoteMark {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (lowest_open_round, votes, flags): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let headers = if flags & HEADERS_FLAG != 0 { Vec::deserialize_reader(reader)? } else { Vec::new() };
        Ok(Self { lowest_open_round, votes, is_incomplete: flags & INCOMPLETE_FLAG != 0, headers })
    }
}

/// Decides whether a new vote may be signed.
#[derive(Debug)]
pub(super) struct SigningGuard {
    mark: VoteMark,
    /// Whether an abstention has begun or ended since the mark was last stored.
    has_unsaved_change: bool,
    /// No honest node had a higher block when the abstention began.
    old_height_bound: Option<Height>,
    /// The last lock, once it has been seen on the certified chain. It stays an ancestor when its header is dropped.
    pub verified_lock: Option<BlockRef>,
}

impl SigningGuard {
    pub fn new(mark: Option<VoteMark>) -> Self {
        let mark = mark.unwrap_or_else(VoteMark::new_incomplete);
        Self { mark, has_unsaved_change: false, old_height_bound: None, verified_lock: None }
    }

    pub fn has_unsaved_change(&self) -> bool {
        self.has_unsaved_change
    }

    /// Returns the mark, which the caller must store.
    pub fn export_mark(&mut self, ancestry: &Ancestry) -> VoteMark {
        self.has_unsaved_change = false;
        self.mark.headers = ancestry.collect_uncertified_headers(self.list_votes().map(|vote| vote.target));
        self.mark.clone()
    }

    /// Adds the headers of the marked votes to `ancestry`.
    pub fn restore_headers(&self, ancestry: &mut Ancestry) {
        let headers = self.mark.headers.iter().map(|header| ((&**header).into(), header)).collect();
        self.list_votes().for_each(|vote| ancestry.import_path(&headers, vote.target));
    }

    /// Lists the votes that the node repeats.
    pub fn list_votes(&self) -> impl Iterator<Item = &MarkedVote> {
        self.mark.votes.iter().filter(|vote| vote.target != UNKNOWN_LOCK)
    }

    pub fn list_locks(&self) -> impl Iterator<Item = (u64, BlockRef)> {
        self.mark.votes.iter().filter(|vote| vote.kind == VoteKind::Lock).map(|vote| (vote.round_id.0, vote.target))
    }

    pub fn is_abstaining(&self) -> bool {
        self.mark.is_incomplete
    }

    pub fn abstain(&mut self) {
        if !self.mark.is_incomplete {
            (self.mark.is_incomplete, self.has_unsaved_change, self.old_height_bound) = (true, true, None);
        }
    }

    /// Returns whether the mark has no record of a vote in this step and does not exclude one.
    pub fn is_step_open(&self, round_id: RoundId, kind: VoteKind) -> bool {
        round_id >= self.mark.lowest_open_round
            && !self.mark.votes.iter().any(|vote| vote.round_id == round_id && vote.kind == kind)
    }

    /// Returns whether `vote`, which this node's key has signed, is newer than the mark.
    pub fn is_unmarked(&self, vote: &MarkedVote) -> bool {
        if vote.kind != VoteKind::Lock {
            return self.is_step_open(vote.round_id, vote.kind);
        }
        self.list_locks().all(|(set_id, lock)| (set_id, lock.height) < (vote.round_id.0, vote.target.height))
    }

    /// Returns whether the node may lock on the certified block `target` of set `set_id`.
    ///
    /// Within a set, the last lock must be a known ancestor. A lock of an earlier set may also be too old to compare,
    /// because nothing of this set counts unless that set has finalized the handover.
    pub fn can_lock(
        &self,
        set_id: u64,
        target: BlockRef,
        mut compare_block: impl FnMut(BlockRef) -> Comparison,
    ) -> bool {
        self.list_locks().all(|(lock_set_id, lock)| match lock {
            UNKNOWN_LOCK => lock_set_id < set_id,
            _ if lock_set_id > set_id || lock.height >= target.height => false,
            _ => match compare_block(lock) {
                Comparison::Certified => true,
                Comparison::TooOld => lock_set_id < set_id || self.verified_lock == Some(lock),
                Comparison::Descendant | Comparison::Conflicting | Comparison::Incomparable => false,
            },
        })
    }

    /// Records a vote in an open step, or a lock that [`Self::can_lock`] allows.
    ///
    /// The previous round with a vote stays open. This node may have left it on votes that no other running node has
    /// seen, and after the loss of its disk that round completes only with its own vote.
    pub fn record_vote(&mut self, vote: MarkedVote) {
        let votes = &mut self.mark.votes;
        let last_round = votes.iter().filter(|it| it.kind != VoteKind::Lock).map(|it| it.round_id).max();
        if vote.kind == VoteKind::Lock {
            votes.retain(|earlier| earlier.kind != VoteKind::Lock || earlier.round_id.0 + 1 == vote.round_id.0);
        } else if let Some(last_round) = last_round.filter(|&last_round| vote.round_id > last_round) {
            votes.retain(|earlier| earlier.kind == VoteKind::Lock || earlier.round_id == last_round);
            self.mark.lowest_open_round = self.mark.lowest_open_round.max(last_round);
        }
        votes.push(vote);
        self.has_unsaved_change = true;
    }

    pub fn lower_old_height_bound(&mut self, height: Height) {
        self.old_height_bound = Some(height.min(self.old_height_bound.unwrap_or(Height::MAX)));
    }

    /// Returns whether the node abstains, and a block at `height` is newer than the start of the abstention.
    pub fn can_resume_at(&self, height: Height) -> bool {
        self.mark.is_incomplete && self.old_height_bound.is_some_and(|bound| height > bound)
    }

    /// Does [`Self::resume_after`] with a lock quorum of a set that the node is not in. It needs no round, because it closes
    /// that whole set.
    pub fn resume_in_next_set(&mut self, certificate: &Certificate) {
        if self.can_resume_at(certificate.target.height) {
            let set_id = certificate.set_id;
            self.mark.lowest_open_round = self.mark.lowest_open_round.max((set_id + 1, 0));
            self.mark.is_incomplete = false;
            self.record_vote(MarkedVote { round_id: (set_id, LOCK_ROUND), kind: VoteKind::Lock, target: UNKNOWN_LOCK });
        }
    }

    /// Ends the abstention if `target`, which a quorum of `voters` has precommitted in `round`, is newer than its start.
    ///
    /// A quorum precommitted in that round after the start, so the round was not complete before it, and no
    /// forgotten vote is in a later round. A forgotten lock may be of this set, but of no later one.
    pub fn resume_after(&mut self, voters: &VoterSet, round: u64, target: BlockRef) {
        if self.can_resume_at(target.height) {
            let next_round = (voters.set_id, round.saturating_add(1));
            self.mark.lowest_open_round = self.mark.lowest_open_round.max(next_round);
            (self.mark.is_incomplete, self.has_unsaved_change) = (false, true);
            self.record_vote(MarkedVote {
                round_id: (voters.set_id, LOCK_ROUND),
                kind: VoteKind::Lock,
                target: UNKNOWN_LOCK,
            });
        }
    }
}
