//! Connects the certificates, the voting session, the signing guard and the recovery timers.

mod messages;
mod voting;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::voters::VoterSet;

use super::ancestry::Ancestry;
use super::certificates::{CertificateTracker, PendingCertificate};
use super::interface::{Context, FinalityAction, FinalityStart};
use super::mark::SigningGuard;
use super::membership::Membership;
use super::recovery::{RecoveryTimers, Retry};
use super::relay::Relay;
use super::rounds::Rounds;
use super::session::Session;

/// The state behind [`super::Finality`].
pub(super) struct Protocol {
    pub ancestry: Ancestry,
    pub certificates: CertificateTracker,
    /// `None` while this node is not in the voter set.
    pub session: Option<Session>,
    pub guard: SigningGuard,
    /// The last round's estimate if it is above the certified block, and whether the host has it.
    pub estimate: Option<(BlockRef, bool)>,
    /// When a peer last showed a vote that another process has signed with this node's key.
    pub foreign_vote_ms: Option<u64>,
    /// For the previous, the current and the next set, by id. `None` if this node is not a member.
    memberships: BTreeMap<u64, Option<Membership>>,
    /// The verified votes of the next set that have arrived before the handover is certified here.
    next_rounds: Option<Rounds>,
    /// The set id, round, kind, target and voter index of the votes that this node has passed to gossip.
    gossiped_votes: BTreeSet<(u64, u64, VoteKind, BlockRef, u16)>,
    timers: RecoveryTimers,
    startup: Startup,
}

/// A node asks a peer for its round before its first new vote, so that a stale mark can be noticed in time.
/// It always waits for a whole round trip, because any peer could send an early, empty snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Startup {
    Syncing,
    AwaitingSnapshot { deadline_ms: u64 },
    Complete,
}

impl Protocol {
    pub fn new(context: &mut Context, start: FinalityStart) -> Self {
        // After a restart without the lost operators, the last certificate is of another set with the same id.
        let certificate = start.certificate.filter(|certificate| {
            certificate.set_id != start.voters.set_id || context.host.verify_certificate(certificate, &start.voters)
        });
        let mut protocol = Self {
            ancestry: Ancestry::new(start.finalized, start.final_headers),
            certificates: CertificateTracker::new(start.finalized.height, certificate, start.voters),
            session: None,
            guard: SigningGuard::new(start.mark),
            estimate: None,
            foreign_vote_ms: None,
            memberships: BTreeMap::new(),
            next_rounds: None,
            gossiped_votes: BTreeSet::new(),
            timers: RecoveryTimers::default(),
            startup: Startup::Syncing,
        };
        protocol.start_session(context);
        if let Some(snapshot) = &start.snapshot {
            protocol.import_snapshot(context, None, snapshot);
        }
        protocol
    }

    pub fn skip_to(&mut self, context: &mut Context, certificate: Arc<Certificate>, voters: Arc<VoterSet>) {
        self.ancestry = Ancestry::new(certificate.target, Vec::new());
        self.certificates = CertificateTracker::new(certificate.target.height, Some(certificate), voters);
        self.memberships.clear();
        self.guard.verified_lock = None;
        self.start_session(context);
    }

    /// Creates the membership of set `set_id` unless it exists or that set is unknown.
    fn join_set(&mut self, context: &Context, set_id: u64) {
        if !self.memberships.contains_key(&set_id)
            && let Some(voters) = self.certificates.find_voters(context, set_id)
        {
            self.memberships.insert(set_id, Membership::new(context.config, voters));
        }
    }

    fn get_membership(&self, set_id: u64) -> Option<&Membership> {
        self.memberships.get(&set_id)?.as_ref()
    }

    fn start_session(&mut self, context: &mut Context) {
        let voters = self.certificates.voters.clone();
        self.guard.restore_headers(&mut self.ancestry);
        self.memberships.retain(|&set_id, _| set_id + 1 >= voters.set_id);
        self.join_set(context, voters.set_id);
        let known_rounds = self.session.take().map(|session| session.rounds).into_iter().chain(self.next_rounds.take());
        let own_index = self.get_membership(voters.set_id).map(|membership| membership.own_index);
        self.session = own_index.and_then(|own_index| Session::new(&voters, own_index, self.ancestry.certified()));
        if let Some(session) = &mut self.session {
            for log in
                known_rounds.filter(|rounds| rounds.voters == voters).flat_map(|rounds| rounds.logs.into_values())
            {
                log.list_groups().for_each(|group| session.rounds.insert_votes(context, &group.votes, group.source));
            }
            if let Some(certificate) = self.certificates.get_round_certificate(voters.set_id) {
                session.insert_certificate(context, &mut self.ancestry, certificate);
            }
            session.catch_up(context.host, &mut self.ancestry);
        }
    }

    /// Does everything that the time and the host's blocks allow.
    pub fn advance(&mut self, context: &mut Context) {
        self.advance_startup(context);
        let (first_action_index, mut has_advanced) = (context.actions.len(), false);
        loop {
            self.resolve_certificates(context);
            if self.certificates.conflict.is_some()
                || !(self.assemble_certificate(context) || self.cast_lock(context) || self.cast_vote(context))
            {
                break;
            }
            has_advanced = true;
        }
        // One write covers all votes of this call, and precedes every message that contains one.
        if self.guard.has_unsaved_change() {
            let action = FinalityAction::Persist {
                snapshot: self.build_own_snapshot(context),
                mark: self.guard.export_mark(&self.ancestry),
            };
            context.actions.insert(first_action_index, action);
        }
        if self.certificates.conflict.is_some() {
            return;
        }
        self.certificates.relay_and_count(context, &mut self.ancestry);
        let min_lock_height = *self.get_lock_window(context).start();
        for membership in self.memberships.values_mut().flatten() {
            membership.locks.by_height.retain(|&height, _| height >= min_lock_height);
            membership.grid.flush_relays(context, has_advanced);
        }
        let estimate = self.session.as_ref().and_then(|session| session.get_estimate(context.host, &mut self.ancestry));
        self.estimate = estimate.map(|block| (block, self.ancestry.is_available(context.host, &block)));
        self.recover_lost_messages(context);
    }

    fn advance_startup(&mut self, context: &mut Context) {
        match self.startup {
            Startup::Syncing if context.host.is_synced() => {
                self.startup = Startup::AwaitingSnapshot { deadline_ms: context.now_ms + 2 * context.step_timeout_ms };
                self.repeat_votes(context);
                context.actions.push_back(FinalityAction::SendToAnyPeer(self.build_round_request()));
            }
            Startup::AwaitingSnapshot { deadline_ms } if deadline_ms <= context.now_ms => {
                self.startup = Startup::Complete;
            }
            _ => {}
        }
    }

    fn resolve_certificates(&mut self, context: &mut Context) {
        while let Some(certification) = self.certificates.resolve_next(context, &mut self.ancestry) {
            self.timers.reset_retries();
            self.gossiped_votes.clear();
            let last_lock = self.guard.list_locks().map(|(_, lock)| lock).last();
            if last_lock.is_some_and(|lock| self.ancestry.get_certified_block(lock.height) == Some(lock)) {
                self.guard.verified_lock = last_lock;
            }
            if certification.certificate.set_id != self.certificates.voters.set_id {
                self.start_session(context);
            } else if let Some(session) = &mut self.session {
                session.handle_certification(&certification);
            }
        }
        self.end_abstention(context);
        let set_id = self.certificates.voters.set_id;
        let Some(certificate) = self.certificates.get_round_certificate(set_id).cloned() else { return };
        if self
            .session
            .as_mut()
            .is_some_and(|session| session.insert_certificate(context, &mut self.ancestry, &certificate))
        {
            self.check_own_precommits(context, &certificate);
        }
    }

    /// Ends an abstention once a newer block is certified and the round that decided it is known.
    fn end_abstention(&mut self, context: &mut Context) {
        if !self.guard.can_resume_at(self.ancestry.certified().height) {
            return;
        }
        let voters = &self.certificates.voters;
        let certified_round = self.certificates.get_round_certificate(voters.set_id).map(|it| (it.round, it.target));
        // A lock quorum has no round. If it arrives before the last precommit, no certificate is built for its block.
        let decided_round = self.session.as_ref().and_then(|session| session.rounds.find_decided_round());
        for (round, target) in certified_round.into_iter().chain(decided_round) {
            self.guard.resume_after(voters, round, target);
        }
        if self.session.is_none() {
            let mut highest = self.certificates.list_highest();
            if let Some(lock_quorum) = highest.find(|it| it.set_id == voters.set_id && it.is_lock_quorum()) {
                self.guard.resume_in_next_set(lock_quorum);
            }
        } else if self.guard.is_abstaining() && self.timers.admit_catch_up(context) {
            context.actions.push_back(FinalityAction::SendToAnyPeer(self.build_round_request()));
        }
    }

    /// Returns whether the precommits or the lock votes in the logs made a new certificate.
    fn assemble_certificate(&mut self, context: &mut Context) -> bool {
        let session = self.session.as_ref();
        let certificate =
            session.and_then(|it| it.rounds.build_certificate(context.host, &mut self.ancestry)).or_else(|| {
                self.memberships.values_mut().flatten().find_map(|Membership { locks, voters, .. }| {
                    let quorums =
                        self.certificates.list_highest().filter(|it| it.is_lock_quorum() && it.set_id == voters.set_id);
                    let base_height =
                        quorums.map(|it| it.target.height).fold(self.certificates.finalized_height, u64::max);
                    locks.build_new_quorum(context, voters, &self.ancestry, base_height)
                })
            });
        let Some(certificate) = certificate else { return false };
        let Some(membership) = self.get_membership(certificate.set_id) else { return false };
        // While lock quorums follow promptly, their relay covers the certificate.
        let expects_lock_quorum = !certificate.is_lock_quorum() && !self.timers.is_gossiping_votes(context);
        let delay_ms = membership.compute_relay_delay_ms(context, &certificate)
            + if expects_lock_quorum { context.config.delay_bound_ms } else { 0 };
        let (relay, arrival_ms) = (Relay::DueAt(context.now_ms + delay_ms), context.now_ms);
        let pending = PendingCertificate { certificate: Arc::new(certificate), relay, source: None, arrival_ms };
        self.certificates.insert_certificate(context, &mut self.ancestry, pending);
        true
    }

    fn recover_lost_messages(&mut self, context: &mut Context) {
        let (certified, finalized_height) = (self.ancestry.certified(), self.certificates.finalized_height);
        let unresolved = self.certificates.list_unresolved();
        let mut missing_blocks: Vec<_> = unresolved.map(|known| (known.certificate.target, known.source)).collect();
        if let Some((estimate, false)) = self.estimate {
            missing_blocks.push((estimate, None));
        }
        let has_waiting_block =
            certified.height > finalized_height || context.host.find_best_descendant(&certified) != certified;
        let mut has_pending_work = has_waiting_block || !missing_blocks.is_empty();
        if let Some(Session { rounds, .. }) = &self.session {
            missing_blocks.extend(rounds.list_missing_blocks(context.host, certified));
            has_pending_work |=
                rounds.certified_round >= rounds.current_round || rounds.get_current_weight(VoteKind::Prevote) > 0;
        }
        self.timers.fetch_blocks(context, &missing_blocks);
        let expects_finality = has_waiting_block && self.can_sign(context);
        let starts_gossip = self.timers.poll_stall(context, expects_finality.then_some(finalized_height));
        let retry = self.timers.take_due_retry(context, has_pending_work);
        if starts_gossip || retry == Some(Retry::RepeatVotesAndRequestRound) {
            self.repeat_votes(context);
        }
        // A voter that has lost its disk can send the headers of its votes, but not the blocks.
        if let Some(Session { rounds, .. }) = &self.session
            && retry == Some(Retry::RepeatVotesAndRequestRound)
        {
            let indices = rounds.list_uncounted_signers(context.host, &mut self.ancestry);
            let (voters, message) = (rounds.voters.clone(), self.build_round_request());
            if !indices.is_empty() {
                context.actions.push_back(FinalityAction::SendToVoters { voters, indices, message });
            }
        }
        if retry.is_some() {
            context.actions.push_back(FinalityAction::SendToAnyPeer(self.build_round_request()));
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        if self.certificates.conflict.is_some() {
            return None;
        }
        if self.guard.has_unsaved_change() {
            return Some(0);
        }
        let startup_deadline = match self.startup {
            Startup::AwaitingSnapshot { deadline_ms } => Some(deadline_ms),
            Startup::Syncing | Startup::Complete => None,
        };
        let session_deadline = self.session.as_ref().and_then(Session::poll_timeout);
        let flush_deadlines = self.memberships.values().map(|membership| membership.as_ref()?.grid.poll_timeout());
        let lock_deadlines = self.memberships.values().flatten().map(|membership| membership.locks.poll_timeout());
        let deadlines =
            [startup_deadline, session_deadline, self.certificates.poll_timeout(), self.timers.poll_timeout()];
        deadlines.into_iter().chain(flush_deadlines).chain(lock_deadlines).flatten().min()
    }
}
