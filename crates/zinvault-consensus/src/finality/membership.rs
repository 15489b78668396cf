//! This node's membership of one voter set. It outlasts the set's rounds, because the handover is locked after them.

use std::sync::Arc;

use zinvault_ledger::certificate::{Certificate, LOCK_ROUND, VoteKind, compute_vote_digest};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::{SignatureCheck, SigningDigest};
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::grid::VoteGrid;
use super::interface::{Context, FinalityConfig, Verdict};
use super::locks::LockLog;
use super::mark::MarkedVote;
use super::message::VoteBatch;

#[derive(Debug)]
pub(super) struct Membership {
    pub voters: Arc<VoterSet>,
    pub own_index: u16,
    pub locks: LockLog,
    pub grid: VoteGrid,
    voter_set_hash: Hash,
}

impl Membership {
    /// Returns `None` if this node is not in `voters`.
    pub fn new(config: &FinalityConfig, voters: Arc<VoterSet>) -> Option<Self> {
        let own_index = voters.voters.iter().position(|voter| config.signing_keys.contains(&voter.signing_key))?;
        let own_index = u16::try_from(own_index).ok()?;
        let grid = VoteGrid::new(voters.clone(), own_index);
        Some(Self { own_index, locks: LockLog::default(), grid, voter_set_hash: voters.compute_hash(), voters })
    }

    fn compute_digest(&self, config: &FinalityConfig, batch: &VoteBatch) -> SigningDigest {
        compute_vote_digest(&config.network_id, &self.voter_set_hash, batch.round, batch.kind, &batch.target)
    }

    /// Signs `vote`, which must be in the mark.
    pub fn sign_vote(&self, context: &Context, vote: &MarkedVote) -> VoteBatch {
        let MarkedVote { round_id: (set_id, round), kind, target } = *vote;
        let mut batch = VoteBatch { set_id, round, kind, target, signatures: Vec::new() };
        let key = &self.voters.voters[usize::from(self.own_index)].signing_key;
        batch.signatures.push((self.own_index, context.host.sign(key, &self.compute_digest(context.config, &batch))));
        batch
    }

    /// Checks the form and the signatures of `batch`.
    pub fn verify_votes(&self, context: &Context, batch: &VoteBatch) -> Verdict {
        let (voters, is_lock) = (&self.voters.voters, batch.kind == VoteKind::Lock);
        if batch.round == 0 || batch.signatures.len() > voters.len() || is_lock != (batch.round == LOCK_ROUND) {
            return Verdict::Reject;
        }
        // The sender may not have known the handover height yet.
        if batch.signatures.is_empty() || batch.target.height > context.get_max_height(batch.set_id) {
            return Verdict::Ignore;
        }
        let digest = self.compute_digest(context.config, batch);
        let checks = batch.signatures.iter().map(|&(index, signature)| {
            let may_sign =
                batch.kind != VoteKind::PrimaryProposal || u64::from(index) == batch.round % voters.len() as u64;
            let voter = voters.get(usize::from(index)).filter(|_| may_sign)?;
            Some(SignatureCheck { key: voter.signing_key, digest, signature })
        });
        let is_valid = checks.collect::<Option<Vec<_>>>().is_some_and(|checks| context.host.verify_signatures(&checks));
        if is_valid { Verdict::Accept } else { Verdict::Reject }
    }

    /// Returns how long this node leaves the publishing of `certificate` to other voters.
    ///
    /// Two voters, half of the set apart, publish at once, and four times as many after each step timeout.
    pub fn compute_relay_delay_ms(&self, context: &Context, certificate: &Certificate) -> u64 {
        let [low, high, ..] = hash_value("certificate-relay", &certificate.target).0;
        let position = u64::from(u16::from_le_bytes([low, high])) + u64::from(self.own_index);
        let rank = position % (self.voters.voters.len() as u64).div_ceil(2);
        u64::from((4 * rank).max(1).ilog(4)) * context.step_timeout_ms
    }
}
