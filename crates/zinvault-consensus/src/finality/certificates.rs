//! Follows certificates and lock quorums: verifies and compares them, and decides when one makes its block final.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;

use super::ancestry::{Ancestry, Comparison, Relation};
use super::interface::{Context, FinalityAction, Verdict};
use super::message::{Conflict, FinalityMessage};
use super::relay::{CertificateKey, Relay, RelayQueue, get_certificate_key};

/// The number of certificates held while their blocks are missing. The highest is dropped first.
const MAX_UNRESOLVED_COUNT: usize = 32;

/// A verified certificate that is not yet known to lie on the certified chain.
#[derive(Debug)]
pub(super) struct PendingCertificate {
    pub certificate: Arc<Certificate>,
    pub relay: Relay,
    pub source: Option<PublicKey>,
    pub arrival_ms: u64,
}

/// A block that has become the highest certified one.
pub(super) struct Certification {
    pub certificate: Arc<Certificate>,
    pub previous: BlockRef,
    /// From the certificate's target down to the child of `previous`.
    pub path: Vec<BlockRef>,
}

/// The certificates of the current voter set and of its neighbors.
#[derive(Debug)]
pub(super) struct CertificateTracker {
    pub finalized_height: Height,
    /// The set that finalizes the children of the certified block.
    pub voters: Arc<VoterSet>,
    /// The previous set, and the time until which its certificates are compared.
    previous_voters: Option<(Arc<VoterSet>, u64)>,
    /// The highest certificates on the certified chain, by set id and by whether they are lock quorums.
    highest: BTreeMap<(u64, bool), Arc<Certificate>>,
    /// Certificates whose target the host lacks.
    unresolved: BTreeMap<CertificateKey, PendingCertificate>,
    resolved: RelayQueue,
    timeout_ms: Option<u64>,
    pub conflict: Option<Arc<Conflict>>,
}

impl CertificateTracker {
    pub fn new(finalized_height: Height, certificate: Option<Arc<Certificate>>, voters: Arc<VoterSet>) -> Self {
        let mut tracker = Self {
            finalized_height,
            voters,
            previous_voters: None,
            highest: BTreeMap::new(),
            unresolved: BTreeMap::new(),
            resolved: RelayQueue::default(),
            timeout_ms: None,
            conflict: None,
        };
        certificate.into_iter().for_each(|certificate| tracker.insert_resolved(certificate, Relay::DoneAt(0)));
        tracker
    }

    /// Finds the previous, the current or the next set.
    pub fn find_voters(&self, context: &Context, set_id: u64) -> Option<Arc<VoterSet>> {
        if set_id == self.voters.set_id + 1 {
            return context.host.get_final_voter_set(set_id);
        }
        let previous = self.previous_voters.iter().filter(|(_, end_ms)| context.now_ms <= *end_ms);
        previous.map(|(voters, _)| voters).chain([&self.voters]).find(|voters| voters.set_id == set_id).cloned()
    }

    /// Returns the highest certificate of precommits of the current or the previous set.
    pub fn get_round_certificate(&self, set_id: u64) -> Option<&Arc<Certificate>> {
        self.highest.get(&(set_id, false))
    }

    /// Lists the highest certificate and lock quorum of the previous set, and then those of the current one.
    pub fn list_highest(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        self.highest.values()
    }

    /// Lists the verified lock quorums of set `set_id` that are not final or not relayed yet.
    pub fn list_lock_quorums(&self, set_id: u64) -> Vec<Arc<Certificate>> {
        let certificates = self.resolved.list_entries().map(|(certificate, _)| certificate);
        certificates.filter(|it| it.set_id == set_id && it.is_lock_quorum()).cloned().collect()
    }

    pub fn list_unresolved(&self) -> impl Iterator<Item = &PendingCertificate> {
        self.unresolved.values()
    }

    /// Keeps a certificate from a peer if it is new and `verify` accepts it for its voter set.
    pub fn verify_and_insert(
        &mut self,
        context: &mut Context,
        ancestry: &mut Ancestry,
        pending: PendingCertificate,
        verify: impl FnOnce(&Context, &VoterSet) -> bool,
    ) -> Verdict {
        let (host, certificate) = (context.host, &pending.certificate);
        let target = certificate.target;
        let max_height = context.get_max_height(certificate.set_id);
        let Some(voters) = self.find_voters(context, certificate.set_id).filter(|_| target.height <= max_height) else {
            return Verdict::Ignore;
        };
        if target.height == 0 {
            return Verdict::Reject;
        }
        // Anyone can lower a certificate's target to a block of the previous set, which these voters cannot finalize.
        let previous_handover = voters.set_id.checked_sub(1).map_or(0, |set_id| host.get_handover_height(set_id));
        if (target.height..Height::MAX).contains(&previous_handover)
            || ancestry.get_header(&target).is_some_and(|header| header.set_id < voters.set_id)
        {
            return Verdict::Ignore;
        }
        let is_relayed = match ancestry.compare_block(host, target) {
            Comparison::TooOld => return Verdict::Ignore,
            // The highest lock quorum covers this one, and is relayed or due already.
            Comparison::Certified
                if certificate.is_lock_quorum()
                    && matches!(pending.relay, Relay::DueAt(_))
                    && !self.is_highest(certificate) =>
            {
                return Verdict::Ignore;
            }
            Comparison::Certified => self.resolved.is_relayed(certificate),
            Comparison::Conflicting => false,
            Comparison::Descendant | Comparison::Incomparable => {
                let known = self.unresolved.get(&get_certificate_key(certificate));
                if known.is_some_and(|known| known.certificate.target == target && known.relay <= pending.relay) {
                    return Verdict::Ignore;
                }
                false
            }
        };
        // A voter needs the round of a certificate, even if a lock quorum has made its block final.
        if is_relayed && !self.is_highest(certificate) {
            return Verdict::Ignore;
        }
        if !verify(context, &voters) {
            return Verdict::Reject;
        }
        self.insert_certificate(context, ancestry, pending);
        if is_relayed { Verdict::Ignore } else { Verdict::Accept }
    }

    /// Keeps a valid certificate, or halts if it conflicts with another.
    pub fn insert_certificate(
        &mut self,
        context: &mut Context,
        ancestry: &mut Ancestry,
        mut pending: PendingCertificate,
    ) {
        let (key, target) = (get_certificate_key(&pending.certificate), pending.certificate.target);
        let rival = match ancestry.compare_block(context.host, target) {
            Comparison::TooOld => None,
            Comparison::Certified => return self.insert_resolved(pending.certificate, pending.relay),
            Comparison::Conflicting => self.highest.values().find(|known| known.target == ancestry.certified()),
            Comparison::Descendant | Comparison::Incomparable => {
                let mut unresolved = self.unresolved.values().map(|known| &known.certificate);
                let rival = unresolved.find(|known| known.target.height == target.height && known.target != target);
                if rival.is_none() {
                    if let Some(known) = self.unresolved.remove(&key) {
                        (pending.relay, pending.arrival_ms) = (pending.relay.min(known.relay), known.arrival_ms);
                    }
                    self.unresolved.insert(key, pending);
                    if self.unresolved.len() > MAX_UNRESOLVED_COUNT {
                        self.unresolved.pop_last();
                    }
                    return;
                }
                rival
            }
        };
        if let Some(rival) = rival.cloned() {
            let mut pair = [rival, pending.certificate];
            pair.sort_by_key(|certificate| certificate.target.height);
            let [lower, higher] = pair;
            let headers = ancestry.list_headers(higher.target, lower.target.height).cloned().collect();
            self.halt(context, Arc::new(Conflict { higher, lower, headers }));
        }
    }

    fn is_highest(&self, certificate: &Certificate) -> bool {
        let known = self.highest.get(&(certificate.set_id, certificate.is_lock_quorum()));
        known.is_none_or(|known| (known.target.height, known.round) < (certificate.target.height, certificate.round))
    }

    fn insert_resolved(&mut self, certificate: Arc<Certificate>, relay: Relay) {
        if self.is_highest(&certificate) {
            self.highest.insert((certificate.set_id, certificate.is_lock_quorum()), certificate.clone());
        }
        self.highest.retain(|&(set_id, _), _| set_id + 1 >= self.voters.set_id);
        self.resolved.insert_certificate(certificate, relay);
    }

    /// Halts if a peer's `conflict` is valid. It needs no block of either fork.
    pub fn verify_conflict(&mut self, context: &mut Context, conflict: &Arc<Conflict>) -> Verdict {
        if !conflict.is_fork_proven() {
            return Verdict::Reject;
        }
        for certificate in [&conflict.higher, &conflict.lower] {
            match self.find_voters(context, certificate.set_id).filter(|_| context.host.get_restart_height().is_none())
            {
                None => return Verdict::Ignore,
                Some(voters) if !context.host.verify_certificate(certificate, &voters) => return Verdict::Reject,
                Some(_) => {}
            }
        }
        self.halt(context, conflict.clone());
        Verdict::Accept
    }

    fn halt(&mut self, context: &mut Context, conflict: Arc<Conflict>) {
        if self.conflict.is_some() {
            return;
        }
        for certificate in [&conflict.higher, &conflict.lower] {
            context.publish_message(FinalityMessage::Certificate(certificate.clone()));
        }
        context.publish_message(FinalityMessage::Conflict(conflict.clone()));
        context.actions.push_back(FinalityAction::Halt(conflict.clone()));
        self.conflict = Some(conflict);
    }

    /// Compares the unresolved certificates again, and then moves the certified block to the lowest one of the current
    /// set whose target the host has.
    pub fn resolve_next(&mut self, context: &mut Context, ancestry: &mut Ancestry) -> Option<Certification> {
        let host = context.host;
        for pending in std::mem::take(&mut self.unresolved).into_values() {
            self.insert_certificate(context, ancestry, pending);
        }
        let (&key, _) = self.unresolved.iter().find(|(key, pending)| {
            self.conflict.is_none()
                && key.0 == self.voters.set_id
                && ancestry.is_available(host, &pending.certificate.target)
        })?;
        let PendingCertificate { certificate, relay, .. } = self.unresolved.remove(&key)?;
        let (target, previous) = (certificate.target, ancestry.certified());
        let Relation::Descendant(path) = ancestry.relate(host, target) else { return None };
        if target.height == host.get_handover_height(certificate.set_id) {
            let next_voters = host.get_voter_set_after(&target)?;
            self.previous_voters = Some((std::mem::replace(&mut self.voters, next_voters), u64::MAX));
        }
        ancestry.certify_path(&path);
        self.insert_resolved(certificate.clone(), relay);
        Some(Certification { certificate, previous, path })
    }

    /// Publishes the certificates whose relay is due, and finalizes those that count.
    pub fn relay_and_count(&mut self, context: &mut Context, ancestry: &mut Ancestry) {
        let host = context.host;
        let incomparable: Vec<_> = (self.unresolved.iter())
            .filter(|(_, pending)| ancestry.compare_block(host, pending.certificate.target) == Comparison::Incomparable)
            .map(|(key, pending)| (*key, pending.arrival_ms))
            .collect();
        if host.is_online() {
            for pending in self.unresolved.values_mut().filter(|pending| matches!(pending.relay, Relay::DueAt(_))) {
                pending.relay = Relay::DoneAt(context.now_ms);
                context.publish_message(FinalityMessage::Certificate(pending.certificate.clone()));
            }
            // Some node may be waiting on the other certificate, and must learn in time what this one has locked on.
            let is_urgent = incomparable.iter().any(|((_, _, is_lock_quorum), _)| !is_lock_quorum);
            self.resolved.publish_due(context, if is_urgent { u64::MAX } else { context.now_ms });
        }
        loop {
            let count_times = self.list_count_times(context, &incomparable);
            let Some((certificate, _)) = count_times.iter().rfind(|(_, time_ms)| *time_ms <= context.now_ms) else {
                let relay_ms = self.resolved.poll_timeout().filter(|_| host.is_online());
                self.timeout_ms = count_times.iter().map(|(_, time_ms)| *time_ms).chain(relay_ms).min();
                return self.resolved.prune_entries(self.finalized_height);
            };
            self.finalized_height = certificate.target.height;
            if let Some((voters, end_ms)) = &mut self.previous_voters
                && self.finalized_height == host.get_handover_height(voters.set_id)
            {
                *end_ms = context.now_ms + context.compute_conflict_wait_ms(voters);
            }
            context.actions.push_back(FinalityAction::Finalize(certificate.clone()));
        }
    }

    /// Lists the certificates that will count unless a conflict appears, lowest first, each with that time.
    /// `incomparable` has the keys and arrival times of the certificates that may conflict with them.
    fn list_count_times(
        &self,
        context: &Context,
        incomparable: &[(CertificateKey, u64)],
    ) -> Vec<(Arc<Certificate>, u64)> {
        let waiting =
            self.resolved.list_entries().filter(|(certificate, _)| certificate.target.height > self.finalized_height);
        // Nothing of a set counts until the set before it has finalized the handover.
        let Some(voters) = waiting.clone().find_map(|(first, _)| self.find_voters(context, first.set_id)) else {
            return Vec::new();
        };
        let cap_height = self.finalized_height + context.config.confirmation_depth;
        let blocked_since_ms = incomparable.iter().map(|(_, arrival_ms)| *arrival_ms).min().unwrap_or(u64::MAX);
        let is_settling_blocked = incomparable.iter().any(|((_, height, _), _)| *height <= cap_height);
        let settled_height = if is_settling_blocked { 0 } else { context.host.get_settled_height() };
        let wait_ms = context.compute_conflict_wait_ms(&voters);
        let add_count_time = |(certificate, relay): &(Arc<Certificate>, Relay)| match *relay {
            _ if certificate.set_id != voters.set_id => None,
            _ if certificate.is_lock_quorum() || certificate.target.height <= settled_height => {
                Some((certificate.clone(), 0))
            }
            Relay::DoneAt(time_ms) if time_ms + wait_ms < blocked_since_ms => {
                Some((certificate.clone(), time_ms + wait_ms))
            }
            Relay::DoneAt(_) | Relay::DueAt(_) => None,
        };
        waiting.filter_map(add_count_time).collect()
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.timeout_ms
    }
}
