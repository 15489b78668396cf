//! Announces that the node is ready for the next protocol version, and collects the announcements of the other voters.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use zinvault_ledger::activation::{Activation, Readiness, compute_activation_weight};
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::records::{Signable, Signed};
use zinvault_ledger::version::{ProtocolVersion, UnsupportedVersion, is_latest, is_live};

use super::Engine;
use super::pending::PendingBlock;
use crate::action::Action;
use crate::backend::Backend;
use crate::message::{Message, MessageError, Verdict};
use crate::view::PauseReason;

/// A node repeats its statement after this many time units, because nobody stores it.
const ANNOUNCEMENT_PERIOD_UNITS: u64 = 4;
/// For this many time units after a handover, a node that can activate ignores candidates of the old version.
const PREFERENCE_UNITS: u64 = 5;

/// How far the voters are on their way to the version after that of the last final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct UpgradeStatus {
    pub version: ProtocolVersion,
    /// Whether this release executes `version`.
    pub is_supported: bool,
    pub ready_weight: u64,
    pub required_weight: u64,
    pub total_weight: u64,
    /// The Unix time from which the next handover starts `version`. `None` while too little weight is ready.
    pub not_before_ms: Option<u64>,
}

impl UpgradeStatus {
    /// Returns whether some honest voter is ready for a version that this release lacks.
    pub fn is_release_outdated(&self) -> bool {
        !self.is_supported && self.ready_weight > self.total_weight / 3
    }
}

/// The earliest statement of each voter for the version after that of the last final block.
#[derive(Debug, Default)]
pub(super) struct ReadinessTable {
    /// Each with the time at which this node last published it.
    statements: BTreeMap<PublicKey, (Signed<Readiness>, Option<u64>)>,
    next_announcement_ms: u64,
    /// Counts the announcement periods in which the table had statements, so that the view is rebuilt once in each.
    pub revision: u64,
    /// The last version that a peer sent and that this release lacks, with the time of its arrival.
    unsupported: Option<(UnsupportedVersion, u64)>,
}

impl<B: Backend> Engine<B> {
    /// Handles a message that did not decode because of its protocol version.
    pub fn handle_unsupported_version(&mut self, now_ms: u64, error: UnsupportedVersion) {
        self.readiness.unsupported = Some((error, now_ms));
    }

    /// Any peer can claim a newer version, so the claim only explains a pause and never causes one.
    pub(super) fn explain_pause(&self, reason: PauseReason) -> PauseReason {
        let claim = self.readiness.unsupported.filter(|(_, arrival_ms)| *arrival_ms >= self.tip_since_ms);
        claim.map_or(reason, |(error, _)| PauseReason::UnsupportedVersion(error))
    }

    fn get_next_version(&self) -> ProtocolVersion {
        self.finalized.state.protocol_version() + 1
    }

    fn is_voter_key(&self, key: &PublicKey) -> bool {
        let state = &self.finalized.state;
        let sets = state.next_voters().into_iter().chain([state.voters()]);
        sets.flat_map(|set| &set.voters).any(|voter| voter.signing_key == *key)
    }

    pub(super) fn announce_readiness(&mut self) {
        if !self.chain.is_synced || self.now_ms < self.readiness.next_announcement_ms {
            return;
        }
        self.readiness.next_announcement_ms =
            self.now_ms + ANNOUNCEMENT_PERIOD_UNITS * self.chain.parameters().time_unit_ms;
        let (version, mut statements) = (self.get_next_version(), std::mem::take(&mut self.readiness.statements));
        statements.retain(|key, (signed, _)| signed.body.version == version && self.is_voter_key(key));
        let notice_ms = self.chain.config.upgrade_notice_ms.unwrap_or(self.chain.parameters().notice_ms);
        let readiness = Readiness { version, not_before_ms: self.chain.clock.get_unix_ms().saturating_add(notice_ms) };
        for keyring in &self.chain.config.keyrings {
            if is_live(version) && self.is_voter_key(&keyring.public_key()) {
                let sign_statement = || (readiness.sign(self.chain.network_id(), keyring), None);
                let (signed, _) = statements.entry(keyring.public_key()).or_insert_with(sign_statement);
                self.actions.push_back(Action::Publish(Message::Readiness(signed.clone())));
            }
        }
        self.readiness.revision += u64::from(!statements.is_empty());
        self.readiness.statements = statements;
    }

    pub(super) fn receive_readiness(&mut self, signed: &Signed<Readiness>) -> Result<Verdict, MessageError> {
        let key = signed.signer.key;
        if signed.body.version != self.get_next_version() || !self.is_voter_key(&key) {
            return Ok(Verdict::Ignore);
        }
        let min_spacing_ms = self.chain.parameters().time_unit_ms;
        let known =
            self.readiness.statements.get_mut(&key).filter(|(known, _)| known.body.version == signed.body.version);
        let is_known = known.as_ref().is_some_and(|(known, _)| known == signed);
        if !is_known && !verify_signatures(&[signed.to_check(self.chain.network_id())]) {
            return Err(MessageError::Readiness);
        }
        let Some((known, relay_ms)) = known else {
            self.readiness.statements.insert(key, (signed.clone(), Some(self.now_ms)));
            return Ok(Verdict::Accept);
        };
        if signed.body.not_before_ms < known.body.not_before_ms {
            known.clone_from(signed);
        }
        // A voter can sign any number of statements, so each voter's relays are spaced.
        if relay_ms.is_some_and(|relay_ms| self.now_ms < relay_ms + min_spacing_ms) {
            return Ok(Verdict::Ignore);
        }
        *relay_ms = Some(self.now_ms);
        if known == signed {
            return Ok(Verdict::Accept);
        }
        // The signer has restarted. It gets its earlier statement back, so that its notice period does not start again.
        self.actions.push_back(Action::Publish(Message::Readiness(known.clone())));
        Ok(Verdict::Ignore)
    }

    /// Returns the proof with which the tip's child starts the next version, if the node has one.
    pub(super) fn build_activation(&self) -> Option<Arc<Activation>> {
        let state = self.tip_node().state();
        if is_latest(state.protocol_version()) || !state.is_handover() {
            return None;
        }
        let known =
            state.child_voters().voters.iter().filter_map(|voter| self.readiness.statements.get(&voter.signing_key));
        let mut statements: Vec<_> = known.map(|(signed, _)| signed.clone()).collect();
        statements.retain(|signed| signed.body.not_before_ms <= state.get_expiry_time_ms());
        statements.sort_unstable_by_key(|signed| signed.signer.key);
        let activation = Activation { statements };
        activation.verify_structure(state).is_ok().then(|| Arc::new(activation))
    }

    /// Returns a filter for the candidates on the tip. Without it, a producer that lags would defer the upgrade by an
    /// epoch. It ends after a timeout, because no producer may be able to activate.
    pub(super) fn build_version_filter(&self) -> impl Fn(&PendingBlock) -> bool + use<B> {
        let is_recent = self.now_ms < self.tip_since_ms + PREFERENCE_UNITS * self.chain.parameters().time_unit_ms;
        let requires_activation = is_recent && self.build_activation().is_some();
        move |candidate| !requires_activation || candidate.block.activation.is_some()
    }

    /// Returns `None` while no voter is ready.
    pub(super) fn get_upgrade_status(&self) -> Option<UpgradeStatus> {
        self.readiness.statements.first_key_value()?;
        let (version, voters) = (self.get_next_version(), self.finalized.state.child_voters());
        let mut ready: Vec<_> = (voters.voters.iter())
            .filter_map(|voter| Some((self.readiness.statements.get(&voter.signing_key)?.0.body, voter.weight)))
            .filter(|(readiness, _)| readiness.version == version)
            .collect();
        ready.sort_unstable_by_key(|(readiness, _)| readiness.not_before_ms);
        let (required_weight, total_weight) = (compute_activation_weight(voters), voters.compute_total_weight());
        let (mut ready_weight, mut not_before_ms) = (0, None);
        for (readiness, weight) in ready {
            ready_weight += weight;
            not_before_ms = not_before_ms.or((ready_weight >= required_weight).then_some(readiness.not_before_ms));
        }
        let is_supported = is_live(version);
        (ready_weight > 0).then_some(UpgradeStatus {
            version,
            is_supported,
            ready_weight,
            required_weight,
            total_weight,
            not_before_ms,
        })
    }
}
