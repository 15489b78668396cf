//! Validates and imports peers' messages, and answers their requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use zinvault_ledger::certificate::{Certificate, VoteKind};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;

use super::Protocol;
use crate::finality::certificates::PendingCertificate;
use crate::finality::interface::{Context, Delivery, FinalityAction, Verdict};
use crate::finality::locks::verify_lock_quorum;
use crate::finality::mark::MarkedVote;
use crate::finality::message::{FinalityMessage, RoundRequest, RoundSnapshot, VoteBatch};
use crate::finality::relay::Relay;
use crate::finality::rounds::Rounds;

/// A certificate and a lock quorum of each of two sets.
const MAX_SNAPSHOT_CERTIFICATE_COUNT: usize = 4;

impl Protocol {
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        delivery: Delivery,
        message: &FinalityMessage,
    ) -> Verdict {
        match message {
            FinalityMessage::RoundRequest(request) => self.answer_request(context, source, request),
            _ if self.certificates.conflict.is_some() => Verdict::Ignore,
            FinalityMessage::Votes(batch) => self.receive_votes(context, source, delivery, batch),
            FinalityMessage::RelayedVotes(batches) => {
                let mut verdicts =
                    batches.iter().map(|batch| self.receive_votes(context, source, Delivery::Direct, batch));
                verdicts.find(|verdict| *verdict == Verdict::Reject).unwrap_or(Verdict::Ignore)
            }
            FinalityMessage::Certificate(certificate) => {
                self.receive_certificate(context, source, delivery, certificate)
            }
            FinalityMessage::RoundSnapshot(snapshot) => self.import_snapshot(context, source, snapshot),
            FinalityMessage::Conflict(conflict) => self.certificates.verify_conflict(context, conflict),
        }
    }

    fn receive_certificate(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        delivery: Delivery,
        certificate: &Arc<Certificate>,
    ) -> Verdict {
        let relay = match delivery {
            Delivery::Gossip => Relay::DoneAt(context.now_ms),
            // No wait depends on the relay of a lock quorum, so gossip gets time to bring one.
            Delivery::Direct if certificate.is_lock_quorum() => Relay::DueAt(context.now_ms + context.step_timeout_ms),
            Delivery::Direct => Relay::DueAt(context.now_ms),
        };
        let pending =
            PendingCertificate { certificate: certificate.clone(), relay, source, arrival_ms: context.now_ms };
        let membership = self.memberships.get(&certificate.set_id).and_then(Option::as_ref);
        let known_quorums = self.certificates.list_lock_quorums(certificate.set_id);
        let verify = |context: &Context, voters: &VoterSet| match certificate.is_lock_quorum() {
            true => verify_lock_quorum(context, voters, certificate, membership.map(|it| &it.locks), &known_quorums),
            false => context.host.verify_certificate(certificate, voters),
        };
        self.certificates.verify_and_insert(context, &mut self.ancestry, pending, verify)
    }

    /// Returns the heights whose lock votes are kept. Those of final blocks are only relayed.
    pub(super) fn get_lock_window(&self, context: &Context) -> RangeInclusive<Height> {
        let (finalized_height, depth) = (self.certificates.finalized_height, context.config.confirmation_depth);
        finalized_height.saturating_sub(depth) + 1..=finalized_height + 2 * depth
    }

    fn receive_votes(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        delivery: Delivery,
        batch: &VoteBatch,
    ) -> Verdict {
        self.join_set(context, batch.set_id);
        if batch.kind == VoteKind::Lock {
            let is_kept = self.get_lock_window(context).contains(&batch.target.height);
            return if is_kept { self.import_votes(context, source, delivery, batch) } else { Verdict::Ignore };
        }
        if batch.set_id == self.certificates.voters.set_id + 1 && self.next_rounds.is_none() {
            self.next_rounds = self.get_membership(batch.set_id).map(|it| Rounds::new(it.voters.clone()));
        }
        let mut known_rounds = self.session.iter().map(|session| &session.rounds).chain(&self.next_rounds);
        let Some(rounds) = known_rounds.find(|rounds| rounds.voters.set_id == batch.set_id) else {
            return Verdict::Ignore;
        };
        // Lock quorums carry no round, so a voter that only sees those would never rejoin the others.
        if batch.round > rounds.current_round + 1 && self.timers.admit_catch_up(context) {
            // The batch is unverified, so its sender must not decide who is asked.
            context.actions.push_back(FinalityAction::SendToAnyPeer(self.build_round_request()));
        }
        if rounds.is_in_window(batch.round) {
            self.import_votes(context, source, delivery, batch)
        } else {
            Verdict::Ignore
        }
    }

    fn import_votes(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        delivery: Delivery,
        batch: &VoteBatch,
    ) -> Verdict {
        let VoteBatch { set_id, round, kind, target, .. } = *batch;
        let Some(Some(membership)) = self.memberships.get_mut(&set_id) else { return Verdict::Ignore };
        let session_rounds = self.session.iter_mut().map(|session| (&mut session.rounds, session.decided_round));
        let mut known_rounds = session_rounds.chain(self.next_rounds.iter_mut().map(|rounds| (rounds, 0)));
        let rounds = known_rounds.find(|(rounds, _)| rounds.voters.set_id == set_id && kind != VoteKind::Lock);
        let (step, is_obsolete, threshold_weight) = match &rounds {
            Some((rounds, decided_round)) => {
                (rounds.logs.get(&round).map(|log| log.get_step(kind)), round <= *decided_round, rounds.quorum_weight)
            }
            None if kind == VoteKind::Lock => {
                let is_final = target.height <= self.certificates.finalized_height;
                (
                    membership.locks.by_height.get(&target.height),
                    is_final,
                    membership.voters.compute_lock_quorum_weight(),
                )
            }
            None => return Verdict::Ignore,
        };
        let threshold_weight = if context.host.needs_all_signers(set_id) { u64::MAX } else { threshold_weight };
        // Once one block has the threshold, no other can reach it in this step, so further votes change nothing.
        let is_decided = is_obsolete || step.is_some_and(|step| step.has_threshold_for_one_target(threshold_weight));
        let target_weight = step.map_or(0, |step| step.get_target_weight(&target));
        let mut missing_weight = if is_decided { 0 } else { threshold_weight - target_weight };
        let mut counted_indices = BTreeSet::new();
        let get_gossip_key = |index| (set_id, round, kind, target, index);
        let is_new = |index| step.is_none_or(|step| step.is_new_vote(index, &target));
        let is_watched = |index: u16| {
            let voter = membership.voters.voters.get(usize::from(index)).filter(|_| kind == VoteKind::Lock);
            voter.is_some_and(|voter| context.host.is_upcoming_witness(&voter.operator_id))
        };
        let mut is_useful = |index| match delivery {
            Delivery::Direct => {
                let is_needed = is_new(index) && missing_weight > 0;
                // A second vote of an equivocator adds no weight to its target.
                if is_needed && step.is_none_or(|step| step.is_silent(index)) && counted_indices.insert(index) {
                    let voter = membership.voters.voters.get(usize::from(index));
                    missing_weight = missing_weight.saturating_sub(voter.map_or(0, |voter| voter.weight));
                }
                let is_relayed =
                    || index == membership.own_index || membership.grid.is_relay_for(context, index, target.height);
                is_needed || (is_new(index) && (is_relayed() || is_watched(index)))
            }
            // Gossip must pass through the voters that have received the vote directly.
            Delivery::Gossip => {
                let is_stored = step.is_some_and(|step| step.has_first_vote(index, &target));
                is_new(index) || (is_stored && !self.gossiped_votes.contains(&get_gossip_key(index)))
            }
        };
        let signatures = batch.signatures.iter().copied().filter(|&(index, _)| is_useful(index)).collect();
        let mut votes = VoteBatch { signatures, ..*batch };
        let verdict = membership.verify_votes(context, &votes);
        if verdict != Verdict::Accept {
            return verdict;
        }
        if delivery == Delivery::Gossip {
            self.gossiped_votes.extend(votes.signatures.iter().map(|&(index, _)| get_gossip_key(index)));
            votes.signatures.retain(|&(index, _)| is_new(index));
        }
        let signatures = votes.signatures.iter().copied().filter(|&(index, _)| !is_decided || is_watched(index));
        let flooded = VoteBatch { signatures: signatures.collect(), ..votes };
        membership.grid.queue_relays(context, &votes);
        if !flooded.signatures.is_empty() {
            context.actions.push_back(FinalityAction::FloodVotes(flooded));
        }
        match rounds {
            Some((rounds, _)) => rounds.insert_votes(context, &votes, source),
            None => membership.locks.insert_votes(context, &membership.voters, &votes),
        }
        self.check_own_vote(context, MarkedVote { round_id: (set_id, round), kind, target }, &votes.signatures);
        Verdict::Accept
    }

    pub(super) fn import_snapshot(
        &mut self,
        context: &mut Context,
        source: Option<PublicKey>,
        snapshot: &RoundSnapshot,
    ) -> Verdict {
        let first_round = snapshot.votes.iter().map(|batch| batch.round).min().unwrap_or(0);
        if snapshot.certificates.len() > MAX_SNAPSHOT_CERTIFICATE_COUNT
            || snapshot.votes.iter().any(|batch| batch.round - first_round > 1 || batch.kind == VoteKind::Lock)
        {
            return Verdict::Reject;
        }
        for certificate in &snapshot.certificates {
            if self.receive_certificate(context, source, Delivery::Direct, certificate) == Verdict::Reject {
                return Verdict::Reject;
            }
            self.resolve_certificates(context);
        }
        let set_id = self.certificates.voters.set_id;
        let mut votes = snapshot.votes.iter().filter(|batch| batch.set_id == set_id);
        let is_valid =
            votes.all(|batch| self.import_votes(context, source, Delivery::Direct, batch) != Verdict::Reject);
        let headers: BTreeMap<_, _> = snapshot.headers.iter().map(|header| ((&**header).into(), header)).collect();
        for pending in self.certificates.list_unresolved() {
            self.ancestry.import_path(&headers, pending.certificate.target);
        }
        if let Some(session) = &mut self.session {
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

    pub(super) fn build_round_request(&self) -> FinalityMessage {
        FinalityMessage::RoundRequest(RoundRequest {
            set_id: self.certificates.voters.set_id,
            round: self.session.as_ref().map(|session| session.rounds.current_round),
            certified_height: self.ancestry.certified().height,
        })
    }

    fn answer_request(&mut self, context: &mut Context, source: Option<PublicKey>, request: &RoundRequest) -> Verdict {
        let Some(peer) = source.filter(|&peer| self.timers.admit_reply(context, peer)) else { return Verdict::Ignore };
        let depth = context.config.confirmation_depth;
        // The peer's last final block is at most `confirmation_depth` below its certified one.
        let is_needed = |known: &&Arc<Certificate>| {
            known.target.height + if known.is_lock_quorum() { depth } else { 0 } > request.certified_height
        };
        let certificates = self.certificates.list_highest().filter(is_needed).cloned().collect();
        let mut snapshot = RoundSnapshot { certificates, ..RoundSnapshot::default() };
        if let Some((round, session)) = request.round.zip(self.session.as_ref())
            && (request.set_id, round) <= (session.rounds.voters.set_id, session.rounds.current_round + 1)
        {
            session.rounds.fill_snapshot(context.host, &mut self.ancestry, &mut snapshot);
        }
        snapshot
            .headers
            .extend(self.ancestry.list_headers(self.ancestry.certified(), request.certified_height).cloned());
        let message = match &self.certificates.conflict {
            Some(conflict) => FinalityMessage::Conflict(conflict.clone()),
            None => FinalityMessage::RoundSnapshot(Arc::new(snapshot)),
        };
        context.actions.push_back(FinalityAction::Send { peer, message });
        Verdict::Ignore
    }

    /// Builds what this node needs after a restart: its round, and the certificates behind its locks.
    pub(super) fn build_own_snapshot(&mut self, context: &Context) -> RoundSnapshot {
        let tracker = &self.certificates;
        let is_needed = |known: &&Arc<Certificate>| {
            known.target.height > tracker.finalized_height
                || (known.set_id == tracker.voters.set_id && !known.is_lock_quorum())
        };
        let certificates = tracker.list_highest().filter(is_needed).cloned().collect();
        let mut snapshot = RoundSnapshot { certificates, ..RoundSnapshot::default() };
        if let Some(session) = &self.session {
            session.rounds.fill_snapshot(context.host, &mut self.ancestry, &mut snapshot);
        }
        snapshot
    }
}
