//! Finality by weighted votes: a host for the GRANDPA voter that does no I/O and reads no clock.
//!
//! A round starts when there is a block to finalize. Voters prevote their best block as it arrives and precommit as
//! soon as a quorum agrees on a new one. A quorum of precommits makes the block *certified*. Voters then lock on it, and
//! the lock votes of three quarters of the weight make it *final*. Without those, a node treats the block as final
//! twice the gossip bound after it has relayed a certificate, unless another one may conflict. Nodes outside the voter
//! set follow the certificates and lock quorums that a few voters publish. See `docs/protocol/finality.md`.

mod ancestry;
mod certificates;
mod grandpa;
mod grid;
mod interface;
mod locks;
mod mark;
mod membership;
mod message;
mod protocol;
mod recovery;
mod relay;
mod rounds;
mod session;
#[cfg(test)]
mod tests;
mod vote_log;

use std::collections::VecDeque;
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use self::interface::Context;
pub use self::interface::{
    Delivery, FinalityAction, FinalityConfig, FinalityHost, FinalityStart, FinalityStatus, Verdict,
    compute_gossip_bound_ms,
};
pub use self::mark::{Precommit, VoteMark};
pub use self::message::{Conflict, FinalityMessage, RoundRequest, RoundSnapshot, VoteBatch};
use self::protocol::Protocol;

/// One node's finality state. After each input, drain [`Finality::poll_action`] and read [`Finality::poll_timeout`].
pub struct Finality {
    config: FinalityConfig,
    protocol: Protocol,
    actions: VecDeque<FinalityAction>,
}

impl Finality {
    /// Restores the state in `start`. `host` must already have the stored blocks above `start.finalized`.
    pub fn new(config: FinalityConfig, now_ms: u64, host: &dyn FinalityHost, start: FinalityStart) -> Self {
        let mut actions = VecDeque::new();
        let step_timeout_ms = config.compute_step_timeout_ms(&start.voters);
        let mut context = Context { now_ms, step_timeout_ms, config: &config, host, actions: &mut actions };
        let mut protocol = Protocol::new(&mut context, start);
        protocol.advance(&mut context);
        Self { config, protocol, actions }
    }

    /// Handles a message from `peer`.
    pub fn handle_message(
        &mut self,
        now_ms: u64,
        host: &dyn FinalityHost,
        peer: PublicKey,
        delivery: Delivery,
        message: &FinalityMessage,
    ) -> Verdict {
        self.run_and_advance(now_ms, host, |protocol, context| {
            protocol.handle_message(context, Some(peer), delivery, message)
        })
    }

    /// Call this when the host has a new block or best chain, when its sync state changes, and at the timeout.
    pub fn advance(&mut self, now_ms: u64, host: &dyn FinalityHost) {
        self.run_and_advance(now_ms, host, |_, _| ());
    }

    /// Continues from the block of a snapshot that the host has installed.
    /// `voters` is the set that finalizes that block's children.
    pub fn skip_to(
        &mut self,
        now_ms: u64,
        host: &dyn FinalityHost,
        certificate: Arc<Certificate>,
        voters: Arc<VoterSet>,
    ) {
        if self.protocol.certificates.conflict.is_none() {
            self.run_and_advance(now_ms, host, |protocol, context| protocol.skip_to(context, certificate, voters));
        }
    }

    fn run_and_advance<T>(
        &mut self,
        now_ms: u64,
        host: &dyn FinalityHost,
        handle_input: impl FnOnce(&mut Protocol, &mut Context) -> T,
    ) -> T {
        let step_timeout_ms = self.config.compute_step_timeout_ms(&self.protocol.certificates.voters);
        let mut context = Context { now_ms, step_timeout_ms, config: &self.config, host, actions: &mut self.actions };
        let result = handle_input(&mut self.protocol, &mut context);
        self.protocol.advance(&mut context);
        result
    }

    /// Takes the next action.
    pub fn poll_action(&mut self) -> Option<FinalityAction> {
        self.actions.pop_front()
    }

    /// Returns when [`Finality::advance`] must be called next.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.protocol.poll_timeout()
    }

    /// Returns the block that the best chain must contain: the last round's estimate if the host has it, and
    /// otherwise the highest certified block.
    pub fn get_fork_choice_base(&self) -> BlockRef {
        match self.protocol.estimate {
            Some((estimate, true)) => estimate,
            _ => self.protocol.ancestry.certified(),
        }
    }

    /// Returns whether `hash` is the estimate, or has a certificate or an honest vote, so that no check of arrival time
    /// or quota may keep that block or its ancestors out.
    pub fn is_required(&self, hash: &Hash) -> bool {
        self.protocol.estimate.is_some_and(|(estimate, _)| estimate.hash == *hash)
            || self.protocol.ancestry.certified().hash == *hash
            || self.protocol.certificates.list_unresolved().any(|known| known.certificate.target.hash == *hash)
            || self
                .protocol
                .session
                .as_ref()
                .is_some_and(|it| it.has_unsigned_vote(hash) || it.rounds.has_honest_vote(hash))
    }

    /// Returns whether the node signs nothing because its mark was missing or stale.
    pub fn is_abstaining(&self) -> bool {
        self.protocol.guard.is_abstaining()
    }

    /// Stops signing until a block is certified that no honest node has yet. See [`Finality::record_quorum_tip`].
    pub fn abstain(&mut self) {
        self.protocol.guard.abstain();
    }

    /// Records that a quorum has reported tips of at most `tip_height` since the abstention began.
    ///
    /// One of those voters is honest and had voted for the highest certified block. No honest node had a block more
    /// than `confirmation_depth` above that one, whatever any clock says.
    pub fn record_quorum_tip(&mut self, tip_height: Height) {
        self.protocol.guard.lower_old_height_bound(tip_height.saturating_add(self.config.confirmation_depth));
    }

    /// Returns when a peer last showed a vote that another process has signed with this node's key.
    pub fn get_foreign_vote_ms(&self) -> Option<u64> {
        self.protocol.foreign_vote_ms
    }

    /// Returns the highest block with a certificate or a lock quorum.
    pub fn get_certified(&self) -> BlockRef {
        self.protocol.ancestry.certified()
    }

    /// Returns whether the kept headers have another certified block than `block` at its height.
    pub fn has_other_certified_block(&self, block: BlockRef) -> bool {
        self.protocol.ancestry.get_certified_block(block.height).is_some_and(|known| known.height > 0 && known != block)
    }

    /// Lists the highest certificates of each voter set above the last final block.
    pub fn list_unfinalized_certificates(&self) -> Vec<Arc<Certificate>> {
        let tracker = &self.protocol.certificates;
        tracker.list_highest().filter(|known| known.target.height > tracker.finalized_height).cloned().collect()
    }

    /// Summarizes the state. This takes time linear in the number of voters.
    pub fn get_status(&self) -> FinalityStatus {
        let voters = &self.protocol.certificates.voters;
        let rounds = self.protocol.session.as_ref().map(|session| &session.rounds);
        FinalityStatus {
            set_id: voters.set_id,
            certified: self.protocol.ancestry.certified(),
            round: rounds.map_or(0, |rounds| rounds.current_round),
            prevote_weight: rounds.map_or(0, |rounds| rounds.get_current_weight(VoteKind::Prevote)),
            precommit_weight: rounds.map_or(0, |rounds| rounds.get_current_weight(VoteKind::Precommit)),
            quorum_weight: voters.compute_quorum_weight(),
            total_weight: voters.compute_total_weight(),
            is_abstaining: self.is_abstaining(),
            is_halted: self.protocol.certificates.conflict.is_some(),
        }
    }
}
