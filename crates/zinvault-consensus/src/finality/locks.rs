//! The verified lock votes of one voter set, and the lock quorum that they make.

use std::collections::BTreeMap;

use zinvault_ledger::certificate::{BlockRef, Certificate, LOCK_ROUND, MAX_ANCESTRY_LENGTH, PrecommitGroup};
use zinvault_ledger::ids::Height;
use zinvault_ledger::voters::VoterSet;

use super::ancestry::Ancestry;
use super::interface::{Context, FinalityAction};
use super::message::VoteBatch;
use super::vote_log::StepLog;

/// At most two lock votes from each voter at each height.
#[derive(Debug, Default)]
pub(super) struct LockLog {
    pub by_height: BTreeMap<Height, StepLog>,
    /// The certified block at the last search for a quorum, unless a vote has arrived since.
    searched_block: Option<BlockRef>,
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
        voters: &VoterSet,
        ancestry: &Ancestry,
        base_height: Height,
    ) -> Option<Certificate> {
        if self.searched_block.replace(ancestry.certified()) == Some(ancestry.certified()) {
            return None;
        }
        let certified_groups = self.by_height.range(base_height + 1..).rev().filter_map(|(&height, step)| {
            let block = ancestry.get_certified_block(height)?;
            step.groups().iter().find(|group| group.votes.target == block)
        });
        let highest = certified_groups.clone().next()?.votes.target;
        let mut missing_weight = voters.compute_lock_quorum_weight();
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
