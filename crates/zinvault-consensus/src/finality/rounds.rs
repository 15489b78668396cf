//! The vote logs of one voter set: which rounds are kept, and how votes get into them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, VoteKind};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::ancestry::{Ancestry, Relation};
use super::interface::{Context, FinalityAction, FinalityHost};
use super::message::{RoundSnapshot, VoteBatch};
use super::vote_log::RoundLog;

/// Votes are accepted up to this many rounds ahead of a round that is known to exist.
const MAX_ROUNDS_AHEAD: u64 = 2;
/// A stalled voter asks at most this many signers for the headers of their votes.
const MAX_ASKED_SIGNER_COUNT: usize = 4;

/// The verified votes of one voter set, by round.
#[derive(Debug)]
pub(super) struct Rounds {
    pub voters: Arc<VoterSet>,
    pub quorum_weight: u64,
    pub logs: BTreeMap<u64, RoundLog>,
    /// The round in which this node votes.
    pub current_round: u64,
    /// The round of the highest certificate of this set, or 0.
    pub certified_round: u64,
}

impl Rounds {
    pub fn new(voters: Arc<VoterSet>) -> Self {
        Self {
            quorum_weight: voters.compute_quorum_weight(),
            logs: BTreeMap::new(),
            current_round: 1,
            certified_round: 0,
            voters,
        }
    }

    /// Returns whether the votes of `round` are kept.
    pub fn is_in_window(&self, round: u64) -> bool {
        let is_near = |known: u64| (known.saturating_sub(1)..=known.saturating_add(MAX_ROUNDS_AHEAD)).contains(&round);
        is_near(self.current_round) || (round > self.current_round && is_near(self.certified_round))
    }

    pub fn prune_logs(&mut self) {
        let mut logs = std::mem::take(&mut self.logs);
        logs.retain(|&round, _| self.is_in_window(round));
        self.logs = logs;
    }

    /// Returns the weight that has voted in a step of the current round.
    pub fn get_current_weight(&self, kind: VoteKind) -> u64 {
        self.logs.get(&self.current_round).map_or(0, |log| log.get_step(kind).weight())
    }

    /// Stores votes whose signatures are valid.
    pub fn insert_votes(&mut self, context: &mut Context, batch: &VoteBatch, source: Option<PublicKey>) {
        let step = self.logs.entry(batch.round).or_default().get_step_mut(batch.kind);
        for pair in step.insert(&self.voters, batch, source) {
            context.actions.push_back(FinalityAction::Equivocation(Box::new(pair)));
        }
    }

    /// Stores the precommits of a valid certificate of this set.
    pub fn insert_certificate(&mut self, context: &mut Context, certificate: &Certificate) {
        let Certificate { set_id, round, .. } = *certificate;
        self.certified_round = self.certified_round.max(round);
        for group in &certificate.groups {
            let signatures = group.signatures.clone();
            let batch = VoteBatch { set_id, round, kind: VoteKind::Precommit, target: group.target, signatures };
            self.insert_votes(context, &batch, None);
        }
        self.prune_logs();
    }

    /// Builds a certificate for a block above the certified one, if any round's precommits make one.
    pub fn build_certificate(&self, host: &dyn FinalityHost, ancestry: &mut Ancestry) -> Option<Certificate> {
        self.logs.iter().rev().find_map(|(&round, log)| {
            log.build_certificate(host, ancestry, (self.voters.set_id, round), self.quorum_weight)
        })
    }

    /// Finds the highest round in which a quorum has precommitted one block, and that block.
    pub fn find_decided_round(&self) -> Option<(u64, BlockRef)> {
        let mut groups = self.logs.values().flat_map(|log| log.get_step(VoteKind::Precommit).groups());
        groups.rfind(|group| group.weight >= self.quorum_weight).map(|group| (group.votes.round, group.votes.target))
    }

    /// Adds the votes of the last completed round and of the current one, with their headers, to `snapshot`.
    pub fn fill_snapshot(&self, host: &dyn FinalityHost, ancestry: &mut Ancestry, snapshot: &mut RoundSnapshot) {
        let certified = ancestry.certified();
        for (&round, log) in self.logs.range(self.current_round.saturating_sub(1)..=self.current_round) {
            let is_decided = log.is_decided_at(certified, self.quorum_weight);
            let is_in_certificate = snapshot.certificates.iter().any(|certificate| {
                (certificate.set_id, certificate.round) == (self.voters.set_id, round)
                    && certificate.groups.iter().all(|group| group.target == certified)
            });
            let is_needed = |batch: &&VoteBatch| {
                !is_decided || (!is_in_certificate && batch.kind == VoteKind::Precommit && batch.target == certified)
            };
            snapshot.votes.extend(log.list_votes().filter(is_needed).cloned());
        }
        for batch in &snapshot.votes {
            // This copies the host's headers into `ancestry`.
            ancestry.relate(host, batch.target);
        }
        snapshot.headers.extend(ancestry.collect_uncertified_headers(snapshot.votes.iter().map(|batch| batch.target)));
    }

    /// Lists one signer of each vote of the current round that cannot be counted because a header is missing.
    pub fn list_uncounted_signers(&self, host: &dyn FinalityHost, ancestry: &mut Ancestry) -> Vec<u16> {
        let votes = self.logs.get(&self.current_round).into_iter().flat_map(RoundLog::list_votes);
        let uncounted = votes.filter(|batch| ancestry.relate(host, batch.target) == Relation::Unknown);
        let indices: BTreeSet<u16> = uncounted.filter_map(|batch| Some(batch.signatures.last()?.0)).collect();
        indices.into_iter().take(MAX_ASKED_SIGNER_COUNT).collect()
    }

    /// Returns whether over a third of the weight, and thus an honest voter, has voted for the block `hash` itself.
    pub fn has_honest_vote(&self, hash: &Hash) -> bool {
        let mut groups = self.logs.values().flat_map(RoundLog::list_groups);
        groups.any(|group| group.votes.target.hash == *hash && 2 * group.weight >= self.quorum_weight)
    }

    /// Lists the voted blocks above `certified` that the host lacks, by decreasing weight, each with a peer to ask.
    pub fn list_missing_blocks(
        &self,
        host: &dyn FinalityHost,
        certified: BlockRef,
    ) -> Vec<(BlockRef, Option<PublicKey>)> {
        let steps =
            self.logs.values().flat_map(|log| [VoteKind::Prevote, VoteKind::Precommit].map(|k| log.get_step(k)));
        let mut groups: Vec<_> = steps
            .flat_map(|step| step.groups())
            .filter(|group| group.votes.target.height > certified.height)
            .filter(|group| host.get_header(&group.votes.target.hash).is_none())
            .collect();
        groups.sort_by_key(|group| std::cmp::Reverse(group.weight));
        groups.into_iter().map(|group| (group.votes.target, group.source)).collect()
    }
}
