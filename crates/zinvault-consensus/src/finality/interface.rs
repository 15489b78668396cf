//! What the finality component needs from its host, and what it asks the host to do.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::crypto::{PublicKey, Signature, SignatureCheck, SigningDigest};
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{Height, NetworkId, OperatorId};
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::mark::VoteMark;
use super::message::{Conflict, FinalityMessage, RoundSnapshot, VoteBatch};

/// The block tree and the signature operations, as seen by the finality component.
pub trait FinalityHost {
    /// Returns the header of a validated and witnessed block above the last final block.
    fn get_header(&self, hash: &Hash) -> Option<&Header>;
    /// Returns the tip of the best chain that contains `base`, or `base` if it has no child.
    fn find_best_descendant(&self, base: &BlockRef) -> BlockRef;
    /// Returns the set that finalizes the children of `block`.
    fn get_voter_set_after(&self, block: &BlockRef) -> Option<Arc<VoterSet>>;
    /// Returns the voter set `set_id` if the last final block determines it.
    fn get_final_voter_set(&self, set_id: u64) -> Option<Arc<VoterSet>>;
    /// Returns the last height of set `set_id`. It is `Height::MAX` until the last final block determines it, which is
    /// before the host can import that block.
    fn get_handover_height(&self, set_id: u64) -> Height;
    /// Returns the height of the base of a restart that is configured and not final yet. Certificates above it are void.
    fn get_restart_height(&self) -> Option<Height>;
    /// Returns whether set `set_id` may be one that no handover has announced. Clients accept such a set by the old
    /// weight of its signers, so its lock quorums wait for further votes and keep every signature.
    fn needs_all_signers(&self, _set_id: u64) -> bool {
        false
    }
    /// Returns the height of a certificate that the node has known for the whole conflict wait while it caught up.
    fn get_settled_height(&self) -> Height;
    /// Returns whether a published message reaches a peer. No conflict wait starts before that.
    fn is_online(&self) -> bool;
    /// Returns whether the node has caught up with its peers. No new vote is signed until it has.
    fn is_synced(&self) -> bool;
    /// See [`crate::ChainView::queue_delay_ms`].
    fn get_queue_delay_ms(&self) -> u64 {
        0
    }
    /// Returns whether the operator's lock votes are needed even after a quorum, to show that it can witness.
    fn is_upcoming_witness(&self, _operator_id: &OperatorId) -> bool {
        false
    }
    /// Returns the delay of a typical link, as the voters have reported it.
    fn get_link_delay_ms(&self) -> u64 {
        0
    }
    /// Signs with `key`, one of [`FinalityConfig::signing_keys`].
    fn sign(&self, key: &PublicKey, digest: &SigningDigest) -> Signature;
    /// Returns whether all of `checks` hold.
    fn verify_signatures(&self, checks: &[SignatureCheck]) -> bool;
    /// Returns whether [`Certificate::verify`] succeeds.
    fn verify_certificate(&self, certificate: &Certificate, voters: &VoterSet) -> bool;
}

/// The parameters that do not change while a node runs.
#[derive(Debug, Clone)]
pub struct FinalityConfig {
    pub network_id: NetworkId,
    pub confirmation_depth: u64,
    /// The assumed bound on the one-way delay of a link.
    pub delay_bound_ms: u64,
    /// The node votes with whichever of these a voter set lists. Empty on an observer.
    pub signing_keys: Vec<PublicKey>,
}

impl FinalityConfig {
    /// Computes the unit of the timers that only liveness depends on: one link delay, and one more for each factor of
    /// ten in the number of voters.
    pub fn compute_step_timeout_ms(&self, voters: &VoterSet) -> u64 {
        self.delay_bound_ms * u64::from(voters.voters.len().saturating_sub(1).max(1).ilog10() + 1)
    }
}

/// Computes Δ, the bound on the time in which gossip reaches every online node when each link takes `delay_bound_ms`.
///
/// Each hop through the mesh at least triples the nodes that have a message. There may be as many observers as voters,
/// and the last nodes need one more hop.
pub fn compute_gossip_bound_ms(delay_bound_ms: u64, voter_count: usize) -> u64 {
    delay_bound_ms * u64::from((2 * voter_count.max(1) - 1).ilog(3) + 2)
}

/// What a node has on disk when it starts.
#[derive(Debug, Clone)]
pub struct FinalityStart {
    pub finalized: BlockRef,
    /// The certificate of `finalized`. `None` at genesis.
    pub certificate: Option<Arc<Certificate>>,
    /// Consecutive headers that end at `finalized`, as far as the host has them.
    pub final_headers: Vec<Header>,
    /// The set that finalizes the children of `finalized`.
    pub voters: Arc<VoterSet>,
    /// `None` makes the node abstain until it has seen a certificate newer than its own start.
    pub mark: Option<VoteMark>,
    pub snapshot: Option<RoundSnapshot>,
}

/// How a message arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// By gossip, so the verdict decides whether it is forwarded.
    Gossip,
    /// Addressed to this node only.
    Direct,
}

/// The result of validating a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Valid and new. Gossip forwards it.
    Accept,
    /// Known, obsolete or not verifiable yet. The peer is not at fault.
    Ignore,
    /// Invalid. The peer is at fault.
    Reject,
}

/// What the host must do, in the order given.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FinalityAction {
    /// Make the host's blocks and `snapshot` durable, then `mark`, before any later action.
    Persist { mark: VoteMark, snapshot: RoundSnapshot },
    /// Gossip the message. Only voters need it if [`FinalityMessage::is_vote`] holds.
    Publish(FinalityMessage),
    /// Send the message to one peer.
    Send { peer: PublicKey, message: FinalityMessage },
    /// Send the message directly to the members of `voters` at `indices`.
    SendToVoters { voters: Arc<VoterSet>, indices: Vec<u16>, message: FinalityMessage },
    /// Send this node's vote to the members of `voters` at `indices`, and over the mesh.
    SendOwnVote { voters: Arc<VoterSet>, indices: Vec<u16>, vote: VoteBatch },
    /// These verified votes of other voters are new, and may be needed by those of the mesh.
    FloodVotes(VoteBatch),
    /// Send the message to a random connected peer, an operator if possible.
    SendToAnyPeer(FinalityMessage),
    /// Download `block` and its ancestors. `peer` is likely to have them.
    FetchBlock { block: BlockRef, peer: Option<PublicKey> },
    /// The certificate's target, which the host has, is final. Every handover block is the target of one.
    Finalize(Arc<Certificate>),
    /// One voter signed both votes in the same step of a round.
    Equivocation(Box<[VoteBatch; 2]>),
    /// Conflicting blocks are certified. Keep the evidence and stop following the chain.
    Halt(Arc<Conflict>),
}

/// A summary for `status` output and metrics.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FinalityStatus {
    pub set_id: u64,
    /// The highest block with a certificate. A lock quorum or the conflict wait makes it final.
    pub certified: BlockRef,
    /// The current round, or 0 on a node outside the voter set.
    pub round: u64,
    pub prevote_weight: u64,
    pub precommit_weight: u64,
    pub quorum_weight: u64,
    pub total_weight: u64,
    pub is_abstaining: bool,
    pub is_halted: bool,
}

/// The inputs and the output queue of one call into the component.
pub(super) struct Context<'a> {
    pub now_ms: u64,
    /// See [`FinalityConfig::compute_step_timeout_ms`].
    pub step_timeout_ms: u64,
    pub config: &'a FinalityConfig,
    pub host: &'a dyn FinalityHost,
    pub actions: &'a mut std::collections::VecDeque<FinalityAction>,
}

impl Context<'_> {
    pub fn publish_message(&mut self, message: FinalityMessage) {
        self.actions.push_back(FinalityAction::Publish(message));
    }

    /// Returns the height above which the votes and certificates of set `set_id` are void.
    pub fn get_max_height(&self, set_id: u64) -> Height {
        self.host.get_handover_height(set_id).min(self.host.get_restart_height().unwrap_or(Height::MAX))
    }

    /// Computes 2Δ: a certificate of `voters` reaches every node, and a conflicting one comes back.
    pub fn compute_conflict_wait_ms(&self, voters: &VoterSet) -> u64 {
        2 * compute_gossip_bound_ms(self.config.delay_bound_ms, voters.voters.len())
    }
}
