//! Votes and certificates of the next voter set that arrive before this node has certified the handover block.
//!
//! Only verified messages are kept, so no number of peers can displace those of an honest voter.

use std::sync::Arc;

use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::voters::VoterSet;

use super::interface::{Context, Verdict};
use super::message::{FinalityMessage, VoteBatch};
use super::rounds::Rounds;
use super::vote_log::RoundLog;

/// Further certificates are dropped. A node that is so many blocks behind downloads them with their certificates.
const MAX_CERTIFICATE_COUNT: usize = 8;

/// The verified messages of one voter set. Valid ones get [`Verdict::Ignore`], because they are not yet relayed.
pub(super) struct NextSetBuffer {
    rounds: Rounds,
    certificates: Vec<(Option<PublicKey>, Arc<Certificate>)>,
}

impl NextSetBuffer {
    pub fn new(voters: Arc<VoterSet>) -> Self {
        let mut rounds = Rounds::new(voters);
        rounds.current_round = 1;
        Self { rounds, certificates: Vec::new() }
    }

    pub fn insert_votes(&mut self, context: &mut Context, source: Option<PublicKey>, batch: &VoteBatch) -> Verdict {
        if self.rounds.is_in_window(batch.round) {
            match self.rounds.verify_new_votes(context, batch) {
                Ok(votes) => self.rounds.insert_votes(context, &votes, source),
                Err(verdict) => return verdict,
            }
        }
        Verdict::Ignore
    }

    pub fn insert_certificate(
        &mut self,
        context: &Context,
        source: Option<PublicKey>,
        certificate: &Arc<Certificate>,
    ) -> Verdict {
        let is_known = self.certificates.iter().any(|(_, known)| known.target == certificate.target);
        if !is_known && self.certificates.len() < MAX_CERTIFICATE_COUNT {
            if !context.host.verify_certificate(certificate, &self.rounds.voters) {
                return Verdict::Reject;
            }
            self.certificates.push((source, certificate.clone()));
        }
        Verdict::Ignore
    }

    /// Returns the certificates and then the votes, each with a peer that sent it.
    pub fn into_messages(self) -> Vec<(Option<PublicKey>, FinalityMessage)> {
        let certificates = self.certificates.into_iter();
        let mut messages: Vec<_> =
            certificates.map(|(source, known)| (source, FinalityMessage::Certificate(known))).collect();
        let groups = self.rounds.logs.values().flat_map(RoundLog::list_groups);
        messages.extend(groups.map(|group| (group.source, FinalityMessage::Votes(group.votes.clone()))));
        messages
    }
}
