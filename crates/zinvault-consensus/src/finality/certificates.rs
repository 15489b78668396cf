//! Follows certificates: verifies them, relays them, waits for a conflicting one, and then counts them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::ancestry::{Ancestry, Relation};
use super::interface::{Context, FinalityAction, FinalityConfig, Verdict};
use super::message::{Conflict, FinalityMessage};

/// The number of certificates held while their blocks are missing. The highest is dropped first.
const MAX_UNRESOLVED_COUNT: usize = 32;
/// The number of certified heights against which a late certificate is checked for a conflict.
const CHAIN_WINDOW_LENGTH: usize = 256;

/// Whether a certificate has been passed to gossip.
#[derive(Debug, Clone, Copy)]
pub(super) enum Relay {
    /// Publish it at this time, unless gossip has brought one for the same block or a higher one.
    DueAt(u64),
    DoneAt(u64),
}

/// A verified certificate that does not count yet.
#[derive(Debug)]
pub(super) struct PendingCertificate {
    pub certificate: Arc<Certificate>,
    pub relay: Relay,
    pub source: Option<PublicKey>,
}

/// A block that has become the highest certified one.
pub(super) struct Certification {
    pub certificate: Arc<Certificate>,
    pub timestamp_ms: u64,
    pub previous: BlockRef,
    /// From the certificate's target down to the child of `previous`.
    pub path: Vec<BlockRef>,
}

/// The certificates of the current voter set.
#[derive(Debug)]
pub(super) struct CertificateTracker {
    finalized_height: Height,
    voters: Arc<VoterSet>,
    /// The previous set, until its handover block is final.
    previous_voters: Option<Arc<VoterSet>>,
    certified_chain: BTreeMap<Height, Hash>,
    highest: Option<Arc<Certificate>>,
    last_handover: Option<Arc<Certificate>>,
    /// Certificates whose target the host lacks.
    unresolved: BTreeMap<Height, PendingCertificate>,
    /// Certificates on the certified chain, by increasing height.
    waiting: VecDeque<PendingCertificate>,
    conflict: Option<Arc<Conflict>>,
}

impl CertificateTracker {
    pub fn new(finalized: BlockRef, certificate: Option<Arc<Certificate>>, voters: Arc<VoterSet>) -> Self {
        Self {
            finalized_height: finalized.height,
            previous_voters: None,
            certified_chain: BTreeMap::from([(finalized.height, finalized.hash)]),
            last_handover: certificate.clone().filter(|certificate| certificate.set_id < voters.set_id),
            highest: certificate,
            voters,
            unresolved: BTreeMap::new(),
            waiting: VecDeque::new(),
            conflict: None,
        }
    }

    /// Returns the set that finalizes the children of the certified block.
    pub fn voters(&self) -> &Arc<VoterSet> {
        &self.voters
    }

    pub fn highest(&self) -> Option<&Arc<Certificate>> {
        self.highest.as_ref()
    }

    pub fn conflict(&self) -> Option<&Arc<Conflict>> {
        self.conflict.as_ref()
    }

    pub fn list_unresolved(&self) -> impl Iterator<Item = &PendingCertificate> {
        self.unresolved.values()
    }

    /// Lists the certificates that take a node from `height` to the certified block.
    pub fn list_certificates_above(&self, height: Height) -> Vec<Arc<Certificate>> {
        let known = self.last_handover.iter().chain(&self.highest);
        let mut certificates: Vec<_> = known.filter(|known| known.target.height > height).cloned().collect();
        certificates.dedup_by_key(|certificate| certificate.target);
        certificates
    }

    /// Verifies a certificate from a peer, and keeps it if it is new.
    pub fn verify_and_insert(&mut self, context: &mut Context, pending: PendingCertificate) -> Verdict {
        let certificate = &pending.certificate;
        let target = certificate.target;
        if target.height == 0 || target.height > context.host.get_handover_height(certificate.set_id) {
            return Verdict::Reject;
        }
        let mut known_sets = self.previous_voters.iter().chain(std::iter::once(&self.voters));
        let Some(voters) = known_sets.find(|voters| voters.set_id == certificate.set_id) else {
            return Verdict::Ignore;
        };
        if !self.is_useful(target, pending.relay) {
            return Verdict::Ignore;
        }
        if !context.host.verify_certificate(certificate, voters) {
            return Verdict::Reject;
        }
        self.insert(context, pending);
        Verdict::Accept
    }

    /// Returns whether a certificate for `target` is new, or replaces a relay that this node still owes.
    fn is_useful(&self, target: BlockRef, relay: Relay) -> bool {
        let mut pending = self.waiting.iter().chain(self.unresolved.values());
        match pending.find(|pending| pending.certificate.target == target) {
            Some(pending) => matches!((pending.relay, relay), (Relay::DueAt(_), Relay::DoneAt(_))),
            None => {
                self.certified_chain.range(..=target.height).next_back().is_some_and(|(_, hash)| *hash != target.hash)
            }
        }
    }

    /// Keeps a valid certificate.
    pub fn insert(&mut self, context: &mut Context, pending: PendingCertificate) {
        let target = pending.certificate.target;
        let rival = match (self.certified_chain.get(&target.height), self.unresolved.get(&target.height)) {
            (Some(hash), _) if *hash == target.hash => return self.record_relay(target.height, pending.relay),
            (Some(_), _) => self.highest.clone(),
            (None, Some(known)) if known.certificate.target != target => Some(known.certificate.clone()),
            (None, _) => None,
        };
        if let Some(rival) = rival {
            return self.halt(context, rival, pending.certificate);
        }
        let relay = match self.unresolved.get(&target.height) {
            Some(&PendingCertificate { relay: done @ Relay::DoneAt(_), .. }) => done,
            _ => pending.relay,
        };
        self.unresolved.insert(target.height, PendingCertificate { relay, ..pending });
        if self.unresolved.len() > MAX_UNRESOLVED_COUNT {
            self.unresolved.pop_last();
        }
    }

    /// A relayed certificate also shows its target's ancestors to every node.
    fn record_relay(&mut self, height: Height, relay: Relay) {
        for pending in self.waiting.iter_mut().filter(|pending| pending.certificate.target.height <= height) {
            if matches!((pending.relay, relay), (Relay::DueAt(_), Relay::DoneAt(_))) {
                pending.relay = relay;
            }
        }
    }

    fn halt(&mut self, context: &mut Context, first: Arc<Certificate>, second: Arc<Certificate>) {
        for certificate in [&first, &second] {
            context.actions.push_back(FinalityAction::Publish(FinalityMessage::Certificate(certificate.clone())));
        }
        let conflict = Arc::new(Conflict { first, second });
        context.actions.push_back(FinalityAction::Halt(conflict.clone()));
        self.conflict = Some(conflict);
        self.waiting.clear();
        self.unresolved.clear();
    }

    /// Moves the certified block to the lowest certificate whose target the host has.
    pub fn resolve_next(&mut self, context: &mut Context, ancestry: &mut Ancestry) -> Option<Certification> {
        let host = context.host;
        let (certificate, header) = self.unresolved.values().find_map(|pending| {
            host.get_header(&pending.certificate.target.hash).map(|header| (pending.certificate.clone(), header))
        })?;
        let target = certificate.target;
        let path = match ancestry.relate(host, target) {
            Relation::Descendant(path) => path,
            Relation::Unknown => return None,
            Relation::Excluded => {
                self.halt(context, self.highest.clone()?, certificate);
                return None;
            }
        };
        // The host has all ancestors of the target, so a lower target that it lacks is on another fork.
        let pending = self.unresolved.first_entry()?;
        if *pending.key() < target.height {
            let rival = pending.remove().certificate;
            self.halt(context, rival, certificate);
            return None;
        }
        if target.height == host.get_handover_height(certificate.set_id) {
            self.previous_voters = Some(std::mem::replace(&mut self.voters, host.get_voter_set_after(&target)?));
            self.last_handover = Some(certificate.clone());
        }
        let pending = pending.remove();
        self.record_relay(target.height, pending.relay);
        self.waiting.push_back(pending);
        self.certified_chain.extend(path.iter().map(|block| (block.height, block.hash)));
        while self.certified_chain.len() > CHAIN_WINDOW_LENGTH {
            self.certified_chain.pop_first();
        }
        self.highest = Some(certificate.clone());
        let previous = ancestry.certified();
        ancestry.set_certified(target);
        Some(Certification { certificate, timestamp_ms: header.timestamp_ms, previous, path })
    }

    /// Publishes the certificates whose relay is due, and finalizes those whose wait has ended.
    pub fn relay_and_count(&mut self, context: &mut Context) {
        // A node that is catching up was not online for these blocks, so the wait could show it nothing.
        let is_catching_up = !self.waiting.is_empty() && !context.host.is_synced();
        let is_due =
            |pending: &&PendingCertificate| matches!(pending.relay, Relay::DueAt(due) if due <= context.now_ms);
        if !is_catching_up && let Some(pending) = self.waiting.iter().rfind(is_due) {
            let certificate = pending.certificate.clone();
            self.record_relay(certificate.target.height, Relay::DoneAt(context.now_ms));
            context.actions.push_back(FinalityAction::Publish(FinalityMessage::Certificate(certificate)));
        }
        while (is_catching_up || self.get_count_time(context.config).is_some_and(|time| time <= context.now_ms))
            && let Some(PendingCertificate { certificate, .. }) = self.waiting.pop_front()
        {
            self.set_finalized_height(certificate.target.height);
            context.actions.push_back(FinalityAction::Finalize(certificate));
        }
    }

    /// Records that the host has finalized the target of `certificate`, which is not above the certified block.
    pub fn record_finalized(&mut self, context: &mut Context, certificate: Arc<Certificate>) {
        let height = certificate.target.height;
        if height > self.finalized_height {
            self.insert(context, PendingCertificate { certificate, relay: Relay::DueAt(context.now_ms), source: None });
            self.waiting.retain(|pending| pending.certificate.target.height > height);
            self.set_finalized_height(height);
        }
    }

    fn set_finalized_height(&mut self, height: Height) {
        self.finalized_height = height;
        if self.last_handover.as_ref().is_none_or(|handover| handover.target.height <= height) {
            self.previous_voters = None;
        }
    }

    /// Returns when the lowest waiting certificate counts. `None` while it is not relayed, and while a certificate
    /// that was relayed earlier may yet turn out to conflict, unless that one is too high for the host to import.
    fn get_count_time(&self, config: &FinalityConfig) -> Option<u64> {
        let Relay::DoneAt(relayed_ms) = self.waiting.front()?.relay else { return None };
        let mut importable = self.unresolved.range(..=self.finalized_height + config.confirmation_depth);
        let is_blocked = importable.any(|(_, other)| matches!(other.relay, Relay::DoneAt(time) if time < relayed_ms));
        (!is_blocked).then_some(relayed_ms + 2 * config.compute_gossip_bound_ms(&self.voters))
    }

    pub fn poll_timeout(&self, config: &FinalityConfig) -> Option<u64> {
        let relay_times = self.waiting.iter().filter_map(|pending| match pending.relay {
            Relay::DueAt(time) => Some(time),
            Relay::DoneAt(_) => None,
        });
        relay_times.chain(self.get_count_time(config)).min()
    }
}
