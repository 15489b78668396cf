//! The wire and stored formats of the finality protocol.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::crypto::Signature;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::Height;

/// The same vote from one or more voters.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteBatch {
    pub set_id: u64,
    pub round: u64,
    pub kind: VoteKind,
    pub target: BlockRef,
    /// Pairs of voter index and signature.
    pub signatures: Vec<(u16, Signature)>,
}

/// Everything that a voter needs to join the sender's round. A node also stores one before each of its votes.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundSnapshot {
    /// The highest certificate and lock quorum of the previous set, then of the current one, if the receiver may lack them.
    pub certificates: Vec<Arc<Certificate>>,
    /// The votes of the last completed round, unless the certificate replaces them, and of the current round.
    pub votes: Vec<VoteBatch>,
    /// The headers between the certified block and the targets of `votes`, and certified ones that the receiver lacks.
    pub headers: Vec<Arc<Header>>,
}

/// The position of a node that asks for a [`RoundSnapshot`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundRequest {
    pub set_id: u64,
    /// `None` from a node outside the voter set, which needs certificates only.
    pub round: Option<u64>,
    pub certified_height: Height,
}

/// A message between the finality components of two nodes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FinalityMessage {
    Votes(VoteBatch),
    Certificate(Arc<Certificate>),
    RoundRequest(RoundRequest),
    RoundSnapshot(Arc<RoundSnapshot>),
    /// Votes of other voters that the sender relays directly.
    RelayedVotes(Arc<Vec<VoteBatch>>),
    Conflict(Arc<Conflict>),
}

impl FinalityMessage {
    /// Returns whether only voters need the message.
    pub fn is_vote(&self) -> bool {
        matches!(self, Self::Votes(_) | Self::RelayedVotes(_))
    }
}

/// Two valid certificates whose targets are on different forks. At least a third of the weight is faulty.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conflict {
    pub higher: Arc<Certificate>,
    pub lower: Arc<Certificate>,
    /// From the target of `higher` down to the block just above the height of `lower`.
    pub headers: Vec<Arc<Header>>,
}

impl Conflict {
    /// Returns whether `headers` show that the targets are on different forks. The certificates are not verified.
    pub fn is_fork_proven(&self) -> bool {
        let ancestor = self.headers.iter().try_fold(self.higher.target, |block, header| {
            let parent = BlockRef { height: block.height.checked_sub(1)?, hash: header.parent_hash };
            (BlockRef::from(&**header) == block).then_some(parent)
        });
        ancestor.is_some_and(|block| block.height == self.lower.target.height && block != self.lower.target)
    }
}
