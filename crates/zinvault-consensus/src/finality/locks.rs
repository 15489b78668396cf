//! The verified lock votes of one voter set, and the lock quorum that they make.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, LOCK_ROUND, MAX_ANCESTRY_LENGTH, PrecommitGroup};
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::{VoterSet, sum_weights};

use super::ancestry::Ancestry;
use super::interface::{Context, FinalityAction};
use super::message::VoteBatch;
use super::vote_log::{StepLog, VoteGroup};

/// At most two lock votes from each voter at each height.
#[derive(Debug, Default)]
pub(super) struct LockLog {
    pub by_height: BTreeMap<Height, StepLog>,
    /// The certified block at the last search for a quorum, unless a vote has arrived since.
    searched_block: Option<BlockRef>,
    /// The height of a quorum that waits for the remaining voters, and the end of that wait.
    awaited_quorum: Option<(Height, u64)>,
}

impl LockLog {
    /// Stores lock votes whose signatures are valid.
    pub fn insert_votes(&mut self, context: &mut Context, voters: &VoterSet, batch: &VoteBatch) {
        self.searched_block = None;
        for pair in self.by_height.entry(batch.target.height).or_default().insert(voters, batch, None) {
            context.actions.push_back(FinalityAction::Equivocation(Box::new(pair)));
        }
    }

    /// Builds the lock quorum of the highest certified block above `base_height` that has one. A vote counts for the
    /// ancestors of its target too, and is held until that target is certified here.
    pub fn build_new_quorum(
        &mut self,
        context: &Context,
        voters: &VoterSet,
        ancestry: &Ancestry,
        base_height: Height,
    ) -> Option<Certificate> {
        if self.awaited_quorum.take_if(|&mut (height, _)| height <= base_height).is_some() {
            self.searched_block = None;
        }
        let expired_wait = self.awaited_quorum.take_if(|&mut (_, deadline_ms)| deadline_ms <= context.now_ms);
        if self.searched_block.replace(ancestry.certified()) == Some(ancestry.certified()) && expired_wait.is_none() {
            return None;
        }
        let quorum = self.collect_votes(voters, ancestry, base_height, voters.compute_lock_quorum_weight())?;
        if !context.host.needs_all_signers(voters.set_id) {
            return Some(quorum);
        }
        if let Some((height, _)) = expired_wait {
            let weight = self.sum_locked_weight(voters, ancestry, height - 1).max(voters.compute_lock_quorum_weight());
            return self.collect_votes(voters, ancestry, base_height, weight).or(Some(quorum));
        }
        // The wait ends before the conflict wait, after which a certificate with even fewer signers would count.
        let deadline_ms = context.now_ms + context.compute_conflict_wait_ms(voters) / 2;
        self.awaited_quorum.get_or_insert((quorum.target.height, deadline_ms));
        self.collect_votes(voters, ancestry, base_height, voters.compute_total_weight())
    }

    /// Returns when a quorum stops waiting for the remaining voters.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.awaited_quorum.map(|(_, deadline_ms)| deadline_ms)
    }

    /// Lists the votes for certified blocks above `base_height`, highest first.
    fn list_certified_groups<'a>(
        &'a self,
        ancestry: &'a Ancestry,
        base_height: Height,
    ) -> impl Iterator<Item = &'a VoteGroup> + Clone {
        self.by_height.range(base_height + 1..).rev().filter_map(|(&height, step)| {
            let block = ancestry.get_certified_block(height)?;
            step.groups().iter().find(|group| group.votes.target == block)
        })
    }

    fn sum_locked_weight(&self, voters: &VoterSet, ancestry: &Ancestry, base_height: Height) -> u64 {
        let signatures = self.list_certified_groups(ancestry, base_height).flat_map(|group| &group.votes.signatures);
        let indices: BTreeSet<_> = signatures.map(|&(index, _)| usize::from(index)).collect();
        sum_weights(indices.into_iter().map(|index| &voters.voters[index]))
    }

    /// Builds a lock quorum from the highest votes that together have `missing_weight`.
    fn collect_votes(
        &self,
        voters: &VoterSet,
        ancestry: &Ancestry,
        base_height: Height,
        mut missing_weight: u64,
    ) -> Option<Certificate> {
        let certified_groups = self.list_certified_groups(ancestry, base_height);
        let highest = certified_groups.clone().next()?.votes.target;
        if certified_groups.clone().map(|group| group.weight).fold(0, u64::saturating_add) < missing_weight {
            return None;
        }
        let (mut groups, mut is_counted) = (Vec::new(), vec![false; voters.voters.len()]);
        for &VoteBatch { target, ref signatures, .. } in certified_groups.map(|group| &group.votes) {
            let mut signatures = signatures.clone();
            signatures.retain(|&(index, _)| {
                let is_needed = missing_weight > 0 && !std::mem::replace(&mut is_counted[usize::from(index)], true);
                if is_needed {
                    missing_weight = missing_weight.saturating_sub(voters.voters[usize::from(index)].weight);
                }
                is_needed
            });
            if !signatures.is_empty() {
                groups.push(PrecommitGroup { target, signatures });
            }
            if missing_weight == 0 {
                let ancestry: Vec<_> =
                    ancestry.list_headers(highest, target.height).map(|header| (**header).clone()).collect();
                let is_valid = ancestry.len() <= MAX_ANCESTRY_LENGTH;
                return is_valid.then_some(Certificate {
                    set_id: voters.set_id,
                    round: LOCK_ROUND,
                    target,
                    groups,
                    ancestry,
                });
            }
        }
        None
    }
}

/// Verifies a peer's lock quorum, except for the signatures that are in `log` or in one of the verified `known_quorums`
/// of the same set. Those are most of them.
pub(super) fn verify_lock_quorum(
    context: &Context,
    voters: &VoterSet,
    quorum: &Certificate,
    log: Option<&LockLog>,
    known_quorums: &[Arc<Certificate>],
) -> bool {
    let Ok(mut checks) = quorum.verify_structure(&context.config.network_id, &voters.into()) else { return false };
    let mut are_verified = quorum.groups.iter().filter(|group| !group.signatures.is_empty()).flat_map(|group| {
        let step = log.and_then(|log| log.by_height.get(&group.target.height));
        let logged = step.into_iter().flat_map(StepLog::groups).map(|it| (it.votes.target, &it.votes.signatures));
        let received = known_quorums.iter().flat_map(|known| &known.groups).map(|it| (it.target, &it.signatures));
        let mut signatures = vec![None; voters.voters.len()];
        for (index, signature) in logged.chain(received).filter(|it| it.0 == group.target).flat_map(|it| it.1) {
            signatures.get_mut(usize::from(*index)).into_iter().for_each(|slot| *slot = Some(signature));
        }
        group.signatures.iter().map(move |(index, signature)| signatures[usize::from(*index)] == Some(signature))
    });
    checks.retain(|_| are_verified.next() != Some(true));
    checks.is_empty() || context.host.verify_signatures(&checks)
}
