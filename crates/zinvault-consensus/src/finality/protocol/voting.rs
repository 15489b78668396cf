//! Signs, sends and repeats this node's votes, and notices those that it does not remember.

use zinvault_ledger::certificate::{Certificate, LOCK_ROUND, VoteKind};
use zinvault_ledger::crypto::Signature;

use super::{Protocol, Startup};
use crate::finality::ancestry::Comparison;
use crate::finality::interface::Context;
use crate::finality::mark::MarkedVote;
use crate::finality::message::FinalityMessage;

impl Protocol {
    pub(super) fn can_sign(&self, context: &Context) -> bool {
        self.startup == Startup::Complete && !self.guard.is_abstaining() && context.host.is_synced()
    }

    /// Runs the library's voter, and returns whether a vote was signed.
    pub(super) fn cast_vote(&mut self, context: &mut Context) -> bool {
        let can_sign = self.can_sign(context);
        let Some(session) = &mut self.session else { return false };
        session.run_voter(context, &mut self.ancestry);
        let vote = can_sign.then(|| session.take_signable_vote(context.host, &mut self.ancestry, &self.guard));
        vote.flatten().inspect(|vote| self.sign_new_vote(context, vote)).is_some()
    }

    /// Locks on the target of the highest certificate, first that of the handover, and returns whether it did.
    pub(super) fn cast_lock(&mut self, context: &mut Context) -> bool {
        if !self.can_sign(context) {
            return false;
        }
        let mut compare_block = |block| self.ancestry.compare_block(context.host, block);
        let mut sets = self.memberships.values().flatten().map(|it| &it.voters);
        let vote = sets.find_map(|voters| {
            let target = self.certificates.get_round_certificate(voters.set_id)?.target;
            let vote = MarkedVote { round_id: (voters.set_id, LOCK_ROUND), kind: VoteKind::Lock, target };
            self.guard.can_lock(voters.set_id, target, &mut compare_block).then_some(vote)
        });
        let mut targets = self.certificates.list_unresolved().map(|pending| pending.certificate.target);
        let vote = vote.filter(|_| targets.all(|target| compare_block(target) != Comparison::Incomparable));
        drop(targets);
        vote.inspect(|vote| self.sign_new_vote(context, vote)).is_some()
    }

    fn sign_new_vote(&mut self, context: &mut Context, vote: &MarkedVote) {
        self.guard.record_vote(*vote);
        self.send_vote(context, vote, self.timers.is_gossiping_votes(context));
    }

    pub(super) fn repeat_votes(&mut self, context: &mut Context) {
        let set_id = self.certificates.voters.set_id;
        let votes = self.guard.list_votes().filter(|vote| vote.round_id.0 == set_id || vote.kind == VoteKind::Lock);
        for vote in votes.copied().collect::<Vec<_>>() {
            // After a restart, the set with this id may be another one, for which an unknown block is not certified.
            if vote.kind != VoteKind::Lock
                || self.ancestry.compare_block(context.host, vote.target) == Comparison::Certified
            {
                self.send_vote(context, &vote, true);
            }
        }
    }

    /// Signs `vote`, which is in the mark, adds it to the log and sends it.
    fn send_vote(&mut self, context: &mut Context, vote: &MarkedVote, needs_gossip: bool) {
        let Some(Some(membership)) = self.memberships.get_mut(&vote.round_id.0) else { return };
        let batch = membership.sign_vote(context, vote);
        if vote.kind == VoteKind::Lock {
            membership.locks.insert_votes(context, &membership.voters, &batch);
        } else if let Some(session) = self.session.as_mut().filter(|session| session.rounds.is_in_window(batch.round)) {
            session.rounds.insert_votes(context, &batch, None);
        }
        membership.grid.send_own_vote(context, batch.clone());
        if needs_gossip {
            context.publish_message(FinalityMessage::Votes(batch));
        }
    }

    /// Abstains if the verified `signatures` of `vote` include one of this node's key that its mark lacks.
    pub(super) fn check_own_vote(&mut self, context: &Context, vote: MarkedVote, signatures: &[(u16, Signature)]) {
        let own_index = self.get_membership(vote.round_id.0).map(|membership| membership.own_index);
        if signatures.iter().any(|&(index, _)| Some(index) == own_index) && self.guard.is_unmarked(&vote) {
            self.guard.abstain();
            // The votes that a stale mark lacks are shown during the startup.
            if self.startup == Startup::Complete {
                self.foreign_vote_ms = Some(context.now_ms);
            }
        }
    }

    pub(super) fn check_own_precommits(&mut self, context: &Context, certificate: &Certificate) {
        let (round_id, kind) = ((certificate.set_id, certificate.round), VoteKind::Precommit);
        for group in &certificate.groups {
            self.check_own_vote(context, MarkedVote { round_id, kind, target: group.target }, &group.signatures);
        }
    }
}
