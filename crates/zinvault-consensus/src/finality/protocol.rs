//! Connects the certificates, the voting session, the signing guard and the recovery timers.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::voters::VoterSet;

use super::ancestry::Ancestry;
use super::certificates::{CertificateTracker, PendingCertificate, Relay};
use super::interface::{Context, Delivery, FinalityAction, FinalityConfig, FinalityStart, Verdict};
use super::mark::SigningGuard;
use super::message::{FinalityMessage, RoundRequest, RoundSnapshot, VoteBatch};
use super::next_set::NextSetBuffer;
use super::recovery::RecoveryTimers;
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
    timers: RecoveryTimers,
    startup: Startup,
    next_set: Option<NextSetBuffer>,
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
            ancestry: Ancestry::new(start.finalized),
            certificates: CertificateTracker::new(start.finalized, certificate, start.voters),
            session: None,
            guard: SigningGuard::new(context.now_ms, start.mark),
            estimate: None,
            timers: RecoveryTimers::default(),
            startup: Startup::Syncing,
            next_set: None,
        };
        protocol.start_session(context);
        if let Some(snapshot) = &start.snapshot {
            protocol.import_snapshot(context, None, snapshot);
        }
        protocol
    }

    pub fn skip_to(&mut self, context: &mut Context, certificate: Arc<Certificate>, voters: Arc<VoterSet>) {
        if certificate.target.height <= self.ancestry.certified().height {
            return self.certificates.record_finalized(context, certificate);
        }
        self.ancestry.set_certified(certificate.target);
        self.certificates = CertificateTracker::new(certificate.target, Some(certificate), voters);
        self.start_session(context);
    }

    fn start_session(&mut self, context: &mut Context) {
        let voters = self.certificates.voters();
        let previous = self.session.take().filter(|previous| previous.rounds.voters == *voters);
        self.session = Session::new(context.config, voters, self.ancestry.certified());
        if let Some(session) = &mut self.session {
            if let Some(certificate) = self.certificates.highest().filter(|highest| highest.set_id == voters.set_id) {
                session.rounds.insert_certificate(context, certificate);
            }
            for log in previous.iter().flat_map(|previous| previous.rounds.logs.values()) {
                log.list_votes().for_each(|batch| session.rounds.insert_votes(context, batch, None));
            }
            session.catch_up(context.host, &mut self.ancestry);
        }
        for (source, message) in self.next_set.take().into_iter().flat_map(NextSetBuffer::into_messages) {
            self.handle_message(context, source, Delivery::Direct, &message);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        delivery: Delivery,
        message: &FinalityMessage,
    ) -> Verdict {
        let next_set_id = self.certificates.voters().set_id + 1;
        match message {
            FinalityMessage::RoundRequest(request) => self.answer_request(context, source, request),
            _ if self.certificates.conflict().is_some() => Verdict::Ignore,
            FinalityMessage::Votes(batch) if batch.set_id == next_set_id => self
                .get_next_set_buffer(context)
                .map_or(Verdict::Ignore, |buffer| buffer.insert_votes(context, source, batch)),
            FinalityMessage::Votes(batch) => match &self.session {
                Some(session) if session.rounds.is_in_window(batch.round) => self.import_votes(context, source, batch),
                _ => Verdict::Ignore,
            },
            FinalityMessage::Certificate(early) if early.set_id == next_set_id => self
                .get_next_set_buffer(context)
                .map_or(Verdict::Ignore, |buffer| buffer.insert_certificate(context, source, early)),
            FinalityMessage::Certificate(certificate) => {
                let relay = match delivery {
                    Delivery::Gossip => Relay::DoneAt(context.now_ms),
                    Delivery::Direct => Relay::DueAt(context.now_ms),
                };
                let pending = PendingCertificate { certificate: certificate.clone(), relay, source };
                self.certificates.verify_and_insert(context, pending)
            }
            FinalityMessage::RoundSnapshot(snapshot) => self.import_snapshot(context, source, snapshot),
        }
    }

    /// Returns `None` while the next set is unknown. The handover block is then too far ahead to be imported.
    fn get_next_set_buffer(&mut self, context: &Context) -> Option<&mut NextSetBuffer> {
        let voters = context.host.get_final_voter_set(self.certificates.voters().set_id + 1)?;
        Some(self.next_set.get_or_insert_with(|| NextSetBuffer::new(voters)))
    }

    fn import_votes(&mut self, context: &mut Context, source: Option<PublicKey>, batch: &VoteBatch) -> Verdict {
        let Some(session) = self.session.as_mut().filter(|session| session.rounds.voters.set_id == batch.set_id) else {
            return Verdict::Ignore;
        };
        let votes = match session.rounds.verify_new_votes(context, batch) {
            Ok(votes) => votes,
            Err(verdict) => return verdict,
        };
        session.rounds.insert_votes(context, &votes, source);
        let has_own_vote = votes.signatures.iter().any(|&(index, _)| index == session.own_index);
        if has_own_vote
            && self.guard.is_step_open((batch.set_id, batch.round), batch.kind)
            && !self.guard.is_abstaining()
        {
            self.guard.abstain(context.now_ms);
        }
        Verdict::Accept
    }

    fn import_snapshot(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        snapshot: &RoundSnapshot,
    ) -> Verdict {
        let first_round = snapshot.votes.iter().map(|batch| batch.round).min().unwrap_or(0);
        if snapshot.certificates.len() > 2 || snapshot.votes.iter().any(|batch| batch.round - first_round > 1) {
            return Verdict::Reject;
        }
        for certificate in &snapshot.certificates {
            let message = FinalityMessage::Certificate(certificate.clone());
            if self.handle_message(context, source, Delivery::Direct, &message) == Verdict::Reject {
                return Verdict::Reject;
            }
            self.resolve_certificates(context);
        }
        let is_valid = snapshot.votes.iter().all(|batch| self.import_votes(context, source, batch) != Verdict::Reject);
        if let Some(session) = &mut self.session {
            let headers: BTreeMap<_, _> = snapshot.headers.iter().map(|header| ((&**header).into(), header)).collect();
            // An honest voter votes at most `confirmation_depth` above a certified block, which the snapshot has.
            let max_height = self.ancestry.certified().height + 2 * context.config.confirmation_depth;
            let targets = session.rounds.logs.values().flat_map(|log| log.list_votes()).map(|batch| batch.target);
            for target in targets.filter(|target| target.height <= max_height) {
                self.ancestry.import_path(&headers, target);
            }
            session.catch_up(context.host, &mut self.ancestry);
        }
        if is_valid { Verdict::Ignore } else { Verdict::Reject }
    }

    fn answer_request(&mut self, context: &mut Context, source: Option<PublicKey>, request: &RoundRequest) -> Verdict {
        if let Some(peer) = source
            && self.timers.admit_reply(context)
        {
            let needs_votes = request.round.zip(self.session.as_ref()).is_some_and(|(round, session)| {
                (request.set_id, round) <= (session.rounds.voters.set_id, session.rounds.current_round + 1)
            });
            let mut snapshot = self.build_snapshot(context, request.certified_height, needs_votes);
            if let Some(conflict) = self.certificates.conflict() {
                snapshot.certificates = vec![conflict.first.clone(), conflict.second.clone()];
            }
            let message = FinalityMessage::RoundSnapshot(Arc::new(snapshot));
            context.actions.push_back(FinalityAction::Send { peer, message });
        }
        Verdict::Ignore
    }

    fn build_snapshot(&mut self, context: &Context, known_height: u64, needs_votes: bool) -> RoundSnapshot {
        let certificates = self.certificates.list_certificates_above(known_height);
        let mut snapshot = RoundSnapshot { certificates, ..RoundSnapshot::default() };
        if needs_votes && let Some(session) = &self.session {
            session.rounds.fill_snapshot(context.host, &mut self.ancestry, &mut snapshot);
        }
        snapshot
    }

    fn persist(&mut self, context: &mut Context, block: BlockRef) {
        let snapshot = self.build_snapshot(context, 0, true);
        context.actions.push_back(FinalityAction::Persist { block, mark: self.guard.export_mark(), snapshot });
    }

    /// Does everything that the time and the host's blocks allow.
    pub fn advance(&mut self, context: &mut Context) {
        self.advance_startup(context);
        loop {
            self.resolve_certificates(context);
            if self.certificates.conflict().is_some() {
                return;
            }
            if !self.assemble_certificate(context) && !self.cast_vote(context) {
                break;
            }
        }
        if self.guard.has_unsaved_change() {
            self.persist(context, self.ancestry.certified());
        }
        self.certificates.relay_and_count(context);
        let estimate = self.session.as_ref().and_then(|session| session.get_estimate(context.host, &mut self.ancestry));
        self.estimate = estimate.map(|block| (block, self.ancestry.is_available(context.host, &block)));
        self.recover_lost_messages(context);
    }

    fn advance_startup(&mut self, context: &mut Context) {
        match self.startup {
            Startup::Syncing if context.host.is_synced() => {
                let deadline_ms = context.now_ms + 2 * context.gossip_bound_ms;
                self.startup = Startup::AwaitingSnapshot { deadline_ms };
                self.repeat_votes_and_request_round(context);
            }
            Startup::AwaitingSnapshot { deadline_ms } if deadline_ms <= context.now_ms => {
                self.startup = Startup::Complete;
            }
            _ => {}
        }
        if self.guard.is_abstaining() && context.host.is_synced() {
            self.guard.record_synced_tip(context.host.find_best_descendant(&self.ancestry.certified()).height);
        }
    }

    fn resolve_certificates(&mut self, context: &mut Context) {
        while let Some(certification) = self.certificates.resolve_next(context, &mut self.ancestry) {
            self.timers.reset_retries();
            self.guard
                .resume_after(&certification.certificate, context.host.to_monotonic_ms(certification.timestamp_ms));
            if certification.certificate.set_id != self.certificates.voters().set_id {
                self.start_session(context);
            } else if let Some(session) = &mut self.session {
                session.handle_certification(context, &certification);
            }
        }
    }

    /// Returns whether the precommits in the log made a new certificate.
    fn assemble_certificate(&mut self, context: &mut Context) -> bool {
        let Some(session) = &self.session else { return false };
        let Some(certificate) = session.rounds.build_certificate(context.host, &mut self.ancestry) else {
            return false;
        };
        if self.certificates.list_unresolved().any(|known| known.certificate.target == certificate.target) {
            return false;
        }
        let relay = Relay::DueAt(context.now_ms + session.compute_relay_delay_ms(context, certificate.round));
        self.certificates
            .insert(context, PendingCertificate { certificate: Arc::new(certificate), relay, source: None });
        true
    }

    /// Runs the library's voter, and returns whether a vote was signed.
    fn cast_vote(&mut self, context: &mut Context) -> bool {
        let Some(session) = &mut self.session else { return false };
        session.run_voter(context, &mut self.ancestry);
        if self.startup != Startup::Complete || self.guard.is_abstaining() || !context.host.is_synced() {
            return false;
        }
        let Some(vote) = session.take_signable_vote(context.host, &mut self.ancestry, &self.guard) else {
            return false;
        };
        self.guard.record_vote(vote);
        let batch = session.sign_vote(context, &vote);
        self.persist(context, vote.target);
        context.actions.push_back(FinalityAction::Publish(FinalityMessage::Votes(batch)));
        true
    }

    fn recover_lost_messages(&mut self, context: &mut Context) {
        let certified = self.ancestry.certified();
        let unresolved = self.certificates.list_unresolved();
        let mut missing_blocks: Vec<_> = unresolved.map(|known| (known.certificate.target, known.source)).collect();
        if let Some((estimate, false)) = self.estimate {
            missing_blocks.push((estimate, None));
        }
        let mut has_pending_work = !missing_blocks.is_empty();
        if let Some(Session { rounds, .. }) = &self.session {
            missing_blocks.extend(rounds.list_missing_blocks(context.host, certified));
            has_pending_work |=
                rounds.certified_round >= rounds.current_round || rounds.get_current_weight(VoteKind::Prevote) > 0;
        }
        self.timers.fetch_blocks(context, &missing_blocks);
        let has_pending_work = has_pending_work || context.host.find_best_descendant(&certified) != certified;
        if self.timers.take_due_retry(context, has_pending_work) {
            self.repeat_votes_and_request_round(context);
        }
    }

    fn repeat_votes_and_request_round(&mut self, context: &mut Context) {
        let set_id = self.certificates.voters().set_id;
        if let Some(session) = &mut self.session {
            for vote in self.guard.list_votes().iter().filter(|vote| vote.round_id.0 == set_id) {
                let batch = session.sign_vote(context, vote);
                context.actions.push_back(FinalityAction::Publish(FinalityMessage::Votes(batch)));
            }
        }
        let round = self.session.as_ref().map(|session| session.rounds.current_round);
        let request = RoundRequest { set_id, round, certified_height: self.ancestry.certified().height };
        context.actions.push_back(FinalityAction::SendToAnyPeer(FinalityMessage::RoundRequest(request)));
    }

    pub fn poll_timeout(&self, config: &FinalityConfig) -> Option<u64> {
        if self.certificates.conflict().is_some() {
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
        [startup_deadline, session_deadline, self.certificates.poll_timeout(config), self.timers.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }
}
