//! Finality by weighted votes: a host for the GRANDPA voter that does no I/O and reads no clock.
//!
//! A round starts when there is a block to finalize. Voters prevote their best block as it arrives and precommit as
//! soon as a quorum agrees on a new one. A quorum of precommits makes the block *certified*. A few voters publish the
//! certificate, and each node treats the block as *final* twice the gossip bound after it has relayed one, unless a
//! conflicting certificate has arrived. Nodes outside the voter set follow certificates only. See `docs/finality.md`.

mod ancestry;
mod certificates;
mod grandpa;
mod interface;
mod mark;
mod message;
mod next_set;
mod protocol;
mod recovery;
mod rounds;
mod session;
#[cfg(test)]
mod tests;
mod vote_log;

use std::collections::VecDeque;
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use self::interface::Context;
pub use self::interface::{
    Delivery, FinalityAction, FinalityConfig, FinalityHost, FinalityStart, FinalityStatus, Verdict,
};
pub use self::mark::VoteMark;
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
        let gossip_bound_ms = config.compute_gossip_bound_ms(&start.voters);
        let mut context = Context { now_ms, gossip_bound_ms, config: &config, host, actions: &mut actions };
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

    /// Continues from a block that the host has verified and finalized by itself while catching up.
    /// `voters` is the set that finalizes that block's children.
    pub fn skip_to(
        &mut self,
        now_ms: u64,
        host: &dyn FinalityHost,
        certificate: Arc<Certificate>,
        voters: Arc<VoterSet>,
    ) {
        if self.protocol.certificates.conflict().is_none() {
            self.run_and_advance(now_ms, host, |protocol, context| protocol.skip_to(context, certificate, voters));
        }
    }

    fn run_and_advance<T>(
        &mut self,
        now_ms: u64,
        host: &dyn FinalityHost,
        handle_input: impl FnOnce(&mut Protocol, &mut Context) -> T,
    ) -> T {
        let gossip_bound_ms = self.config.compute_gossip_bound_ms(self.protocol.certificates.voters());
        let mut context = Context { now_ms, gossip_bound_ms, config: &self.config, host, actions: &mut self.actions };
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
        self.protocol.poll_timeout(&self.config)
    }

    /// Returns the block that the best chain must contain: the last round's estimate if the host has it, and
    /// otherwise the highest certified block.
    pub fn get_fork_choice_base(&self) -> BlockRef {
        match self.protocol.estimate {
            Some((estimate, true)) => estimate,
            _ => self.protocol.ancestry.certified(),
        }
    }

    /// Returns whether `hash` is the estimate or has a certificate, so that checks of arrival time must not hold back
    /// that block or its ancestors.
    pub fn is_required(&self, hash: &Hash) -> bool {
        self.protocol.estimate.is_some_and(|(estimate, _)| estimate.hash == *hash)
            || self.protocol.ancestry.certified().hash == *hash
            || self.protocol.certificates.list_unresolved().any(|known| known.certificate.target.hash == *hash)
    }

    /// Returns whether the node signs nothing because its mark was missing or stale.
    pub fn is_abstaining(&self) -> bool {
        self.protocol.guard.is_abstaining()
    }

    /// Stops signing until a block newer than `now_ms` is certified.
    pub fn abstain(&mut self, now_ms: u64) {
        self.protocol.guard.abstain(now_ms);
    }

    /// Summarizes the state. This takes time linear in the number of voters.
    pub fn get_status(&self) -> FinalityStatus {
        let voters = self.protocol.certificates.voters();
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
            is_halted: self.protocol.certificates.conflict().is_some(),
        }
    }
}
