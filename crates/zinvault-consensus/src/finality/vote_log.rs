//! The verified votes of one round, and the certificate that they make.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::certificate::{BlockRef, Certificate, MAX_ANCESTRY_LENGTH, PrecommitGroup, VoteKind};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::voters::VoterSet;

use super::ancestry::{Ancestry, Relation};
use super::grandpa::GrandpaVoter;
use super::interface::FinalityHost;
use super::mark::RoundId;
use super::message::VoteBatch;

/// The first votes of all voters that chose one target.
#[derive(Debug)]
pub(super) struct VoteGroup {
    pub votes: VoteBatch,
    pub weight: u64,
    /// The peer that last delivered one of them.
    pub source: Option<PublicKey>,
    /// The length of the prefix that the library has counted. The rest is held until the target's ancestry is known.
    counted_length: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum VoterState {
    Silent,
    Voted { group_index: u16 },
    Equivocated,
}

/// The votes of one step of one round: at most two from each voter.
#[derive(Debug, Default)]
pub(super) struct StepLog {
    voter_states: Vec<VoterState>,
    groups: Vec<VoteGroup>,
    /// The second vote of each equivocator, with the index of the group that has its first.
    second_votes: Vec<(VoteGroup, usize)>,
    weight: u64,
}

impl StepLog {
    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn groups(&self) -> &[VoteGroup] {
        &self.groups
    }

    pub fn has_threshold_for_one_target(&self, threshold_weight: u64) -> bool {
        self.groups.iter().any(|group| group.weight >= threshold_weight)
    }

    /// Returns the weight of the first votes for `target`.
    pub fn get_target_weight(&self, target: &BlockRef) -> u64 {
        self.groups.iter().find(|group| group.votes.target == *target).map_or(0, |group| group.weight)
    }

    pub fn is_silent(&self, voter_index: u16) -> bool {
        matches!(self.voter_states.get(usize::from(voter_index)), None | Some(VoterState::Silent))
    }

    /// Returns whether a valid vote of `voter_index` for `target` would be stored.
    pub fn is_new_vote(&self, voter_index: u16, target: &BlockRef) -> bool {
        match self.voter_states.get(usize::from(voter_index)) {
            None | Some(VoterState::Silent) => true,
            Some(&VoterState::Voted { group_index }) => self.groups[usize::from(group_index)].votes.target != *target,
            Some(VoterState::Equivocated) => false,
        }
    }

    /// Returns whether the only vote of `voter_index` is for `target`.
    pub fn has_first_vote(&self, voter_index: u16, target: &BlockRef) -> bool {
        let state = self.voter_states.get(usize::from(voter_index));
        matches!(state, Some(VoterState::Voted { .. })) && !self.is_new_vote(voter_index, target)
    }

    /// Stores verified votes, and returns the pairs that prove an equivocation.
    pub fn insert(&mut self, voters: &VoterSet, batch: &VoteBatch, source: Option<PublicKey>) -> Vec<[VoteBatch; 2]> {
        self.voter_states.resize(voters.voters.len(), VoterState::Silent);
        let make_group = |signatures, weight| VoteGroup {
            votes: VoteBatch { signatures, ..*batch },
            weight,
            source,
            counted_length: 0,
        };
        let existing_index = self.groups.iter().position(|group| group.votes.target == batch.target);
        let target_index = existing_index.unwrap_or(self.groups.len());
        let mut equivocations = Vec::new();
        for &(voter_index, signature) in &batch.signatures {
            let weight = voters.voters[usize::from(voter_index)].weight;
            let state = &mut self.voter_states[usize::from(voter_index)];
            match *state {
                VoterState::Silent => {
                    if target_index == self.groups.len() {
                        self.groups.push(make_group(Vec::new(), 0));
                    }
                    // Each group has a voter of its own, so the index fits the type of a voter index.
                    *state = VoterState::Voted { group_index: target_index as u16 };
                    let group = &mut self.groups[target_index];
                    group.votes.signatures.push((voter_index, signature));
                    group.weight += weight;
                    group.source = source;
                    self.weight += weight;
                }
                VoterState::Voted { group_index } if usize::from(group_index) != target_index => {
                    *state = VoterState::Equivocated;
                    let mut first = self.groups[usize::from(group_index)].votes.clone();
                    first.signatures.retain(|&(index, _)| index == voter_index);
                    let second = make_group(vec![(voter_index, signature)], weight);
                    equivocations.push([first, second.votes.clone()]);
                    self.second_votes.push((second, usize::from(group_index)));
                }
                VoterState::Voted { .. } | VoterState::Equivocated => {}
            }
        }
        equivocations
    }

    /// Finds the highest block, from the certified one up, for which or for whose descendants a quorum has voted.
    ///
    /// With `counts_equivocators`, an equivocator counts for every block, as it does in the library.
    pub fn find_quorum_block(
        &self,
        host: &dyn FinalityHost,
        ancestry: &mut Ancestry,
        quorum_weight: u64,
        counts_equivocators: bool,
    ) -> Option<BlockRef> {
        if self.weight < quorum_weight {
            return None;
        }
        let mut group_weights: Vec<_> = self.groups.iter().map(|group| group.weight).collect();
        let mut equivocator_weight = 0;
        for (second, group_index) in self.second_votes.iter().filter(|_| counts_equivocators) {
            group_weights[*group_index] -= second.weight;
            equivocator_weight += second.weight;
        }
        let mut block_weights = BTreeMap::new();
        for (group, weight) in self.groups.iter().zip(group_weights) {
            if let Relation::Descendant(path) = ancestry.relate(host, group.votes.target) {
                for block in path.into_iter().chain([ancestry.certified()]) {
                    *block_weights.entry(block).or_insert(equivocator_weight) += weight;
                }
            }
        }
        block_weights.into_iter().rfind(|&(_, weight)| weight >= quorum_weight).map(|(block, _)| block)
    }

    fn count_new_votes(&mut self, host: &dyn FinalityHost, ancestry: &mut Ancestry, voter: &mut GrandpaVoter) {
        for group in self.groups.iter_mut().filter(|group| group.counted_length < group.votes.signatures.len()) {
            match ancestry.relate(host, group.votes.target) {
                Relation::Unknown => continue,
                Relation::Descendant(path) => voter.insert_path(ancestry.certified(), &path),
                Relation::Excluded => {}
            }
            voter.count_votes(&group.votes, group.counted_length);
            group.counted_length = group.votes.signatures.len();
        }
        for (second, _) in self.second_votes.iter_mut().filter(|(second, _)| second.counted_length == 0) {
            voter.count_equivocation(&second.votes);
            second.counted_length = 1;
        }
    }
}

/// The votes of all steps of one round.
#[derive(Debug, Default)]
pub(super) struct RoundLog {
    steps: [StepLog; 3],
}

impl RoundLog {
    pub fn get_step(&self, kind: VoteKind) -> &StepLog {
        &self.steps[kind as usize]
    }

    pub fn get_step_mut(&mut self, kind: VoteKind) -> &mut StepLog {
        &mut self.steps[kind as usize]
    }

    /// Lists all votes, each equivocator's first before its second.
    pub fn list_votes(&self) -> impl Iterator<Item = &VoteBatch> {
        self.list_groups().map(|group| &group.votes)
    }

    /// Lists the groups of all votes, in the order of [`Self::list_votes`].
    pub fn list_groups(&self) -> impl Iterator<Item = &VoteGroup> {
        self.steps.iter().flat_map(|step| step.groups.iter().chain(step.second_votes.iter().map(|(second, _)| second)))
    }

    /// Gives `voter` the votes that it has not counted and whose ancestry is known.
    ///
    /// Prevotes and precommits decide nothing before a quorum has voted, so they are counted together from then on.
    pub fn count_new_votes(
        &mut self,
        host: &dyn FinalityHost,
        ancestry: &mut Ancestry,
        voter: &mut GrandpaVoter,
        quorum_weight: u64,
    ) {
        let [proposals, votes @ ..] = &mut self.steps;
        proposals.count_new_votes(host, ancestry, voter);
        for step in votes.iter_mut().filter(|step| step.weight >= quorum_weight) {
            step.count_new_votes(host, ancestry, voter);
        }
    }

    /// Marks all votes as not counted. The library ignores a vote that it gets twice.
    pub fn reset_counts(&mut self) {
        for step in &mut self.steps {
            let second_votes = step.second_votes.iter_mut().map(|(second, _)| second);
            step.groups.iter_mut().chain(second_votes).for_each(|group| group.counted_length = 0);
        }
    }

    /// Returns whether a quorum precommitted `block` itself. No descendant can then be finalized in this round, so the
    /// round is complete and `block` is its estimate.
    pub fn is_decided_at(&self, block: BlockRef, quorum_weight: u64) -> bool {
        let mut groups = self.get_step(VoteKind::Precommit).groups.iter();
        groups.any(|group| group.weight >= quorum_weight && group.votes.target == block)
    }

    /// Builds the certificate of the highest block above the certified one that a quorum has precommitted.
    pub fn build_certificate(
        &self,
        host: &dyn FinalityHost,
        ancestry: &mut Ancestry,
        (set_id, round): RoundId,
        quorum_weight: u64,
    ) -> Option<Certificate> {
        let precommits = self.get_step(VoteKind::Precommit);
        let target = precommits.find_quorum_block(host, ancestry, quorum_weight, false)?;
        if target == ancestry.certified() || !ancestry.is_available(host, &target) {
            return None;
        }
        let mut supporters = Vec::new();
        for group in &precommits.groups {
            if let Relation::Descendant(mut path) = ancestry.relate(host, group.votes.target)
                && let Some(distance) = path.iter().position(|block| *block == target)
            {
                path.truncate(distance);
                supporters.push((path, group));
            }
        }
        // The nearest targets need the fewest headers. If even those need too many, a later round certifies the block.
        supporters.sort_by_key(|(path, group)| (path.len(), std::cmp::Reverse(group.weight)));
        let (mut groups, mut descendants, mut total_weight) = (Vec::new(), BTreeSet::new(), 0);
        for (path, VoteGroup { votes, weight, .. }) in supporters {
            if total_weight < quorum_weight {
                total_weight += weight;
                descendants.extend(path);
                groups.push(PrecommitGroup { target: votes.target, signatures: votes.signatures.clone() });
            }
        }
        if descendants.len() > MAX_ANCESTRY_LENGTH {
            return None;
        }
        let headers = descendants.iter().filter_map(|block| ancestry.get_header(block));
        Some(Certificate {
            set_id,
            round,
            target,
            groups,
            ancestry: headers.map(|header| (**header).clone()).collect(),
        })
    }
}
