//! Checks that an honest voter's lock votes of one voter set lie on one chain, across all its restarts.

use std::collections::BTreeMap;

use zinvault_consensus::finality::FinalityMessage;
use zinvault_consensus::{Action, JournalRecord, Message, StoreWrite};
use zinvault_ledger::certificate::{BlockRef, VoteKind};
use zinvault_seal::Hash;

use crate::report::Property;
use crate::simulation::Actor;
use crate::world::{NodeIndex, World};

#[derive(Default)]
pub(super) struct LockCheck {
    parent_hashes: BTreeMap<BlockRef, Hash>,
    /// By set id and voter.
    highest_locks: BTreeMap<(u64, NodeIndex), BlockRef>,
}

impl Actor for LockCheck {
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        if let Action::Persist(StoreWrite::Journal(JournalRecord::Block(stored))) = &action {
            self.parent_hashes.insert(stored.block.header().into(), stored.block.header().parent_hash);
        }
        if let Action::Publish(message) | Action::Send { message, .. } = &action
            && let Message::Finality(FinalityMessage::Votes(vote)) = message
            && vote.kind == VoteKind::Lock
            && world.nodes[index].is_honest
        {
            let highest = self.highest_locks.entry((vote.set_id, index)).or_insert(vote.target);
            let lower = vote.target.min(*highest);
            *highest = vote.target.max(*highest);
            let get_parent =
                |block: &BlockRef| Some(BlockRef { hash: *self.parent_hashes.get(block)?, height: block.height - 1 });
            if !std::iter::successors(Some(*highest), get_parent).any(|ancestor| ancestor == lower) {
                let description =
                    format!("node {index} locked on two forks, at heights {} and {}", lower.height, highest.height);
                world.report_violation(Property::Signing, description);
            }
        }
        Some(action)
    }
}

#[cfg(test)]
mod tests {
    use zinvault_consensus::finality::VoteBatch;
    use zinvault_ledger::certificate::LOCK_ROUND;

    use super::*;
    use crate::config::WorldConfig;

    #[test]
    fn repeated_lock_is_no_violation_and_a_lock_on_a_rival_is_one() {
        let (mut world, mut check) = (World::new(WorldConfig::new(0, 4, 4)), LockCheck::default());
        for (hash_byte, expected_count) in [(1, 0), (1, 0), (2, 1)] {
            let target = BlockRef { height: 1, hash: Hash([hash_byte; 32]) };
            let vote = VoteBatch { set_id: 0, round: LOCK_ROUND, kind: VoteKind::Lock, target, signatures: Vec::new() };
            check.filter_action(&mut world, 0, Action::Publish(Message::Finality(FinalityMessage::Votes(vote))));
            assert_eq!(world.metrics.violation_counts.len(), expected_count);
        }
    }
}
