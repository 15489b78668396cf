//! Bounds the work that one voter can cause with the blocks that it witnesses.

use std::collections::BTreeSet;

use zinvault_ledger::certificate::BlockRef;

use super::Engine;
use super::pending::PendingBlock;
use crate::backend::Backend;

/// The most unrequested blocks that one witness can have pending at one height. A new one displaces the oldest.
const MAX_PENDING_PER_WITNESS: usize = 2;
/// The most blocks of one witness and height that are taken without being asked for.
pub(super) const MAX_UNREQUESTED_PER_WITNESS: usize = 4;

impl<B: Backend> Engine<B> {
    /// Collects the pending blocks that satisfy `is_named`, with their pending ancestors and the parents of all those.
    fn collect_with_ancestors(&self, is_named: impl Fn(&BlockRef) -> bool) -> BTreeSet<BlockRef> {
        let mut blocks = BTreeSet::new();
        for (key, pending) in self.pending_blocks.iter().rev() {
            if blocks.contains(key) || is_named(key) {
                blocks.extend([*key, pending.parent()]);
            }
        }
        blocks
    }

    /// Bounds what a witness that signs many blocks of one height can occupy. Returns whether `key` may be pending.
    pub(super) fn reserve_witness_slot(&mut self, key: &BlockRef, rank: u16) -> bool {
        let is_named =
            |block: &BlockRef| self.finality.is_required(&block.hash) || self.requested_hashes.contains(&block.hash);
        let needed_blocks = self.collect_with_ancestors(is_named);
        if is_named(key) || needed_blocks.contains(key) {
            return true;
        }
        if self.chain.tree.count_witnessed(key.height, rank) >= MAX_UNREQUESTED_PER_WITNESS {
            return false;
        }
        let rivals = self.pending_blocks.iter().filter(|(block, pending)| {
            let is_rival =
                *block != key && block.height == key.height && pending.witness.is_some_and(|it| it.rank == rank);
            is_rival && !needed_blocks.contains(block)
        });
        if rivals.clone().count() >= MAX_PENDING_PER_WITNESS
            && let Some((&oldest, _)) = rivals.min_by_key(|(_, pending)| pending.arrival_ms)
        {
            self.pending_blocks.remove(&oldest);
        }
        true
    }

    /// Computes the time from which an honest witness could have signed `pending`, given its rank and its timestamp.
    pub(super) fn compute_admission_ms(&self, pending: &PendingBlock) -> u64 {
        let parent = self.chain.tree.get(&pending.parent());
        let start_ms = parent.and_then(|parent| parent.extendable_since_ms).unwrap_or(pending.arrival_ms);
        let absent_ranks = parent.map(|parent| parent.absent_ranks).unwrap_or_default();
        let rank_delay_ms = pending.witness.map_or(0, |witness| absent_ranks.count_timeouts(witness.rank))
            * self.tip_node().pace.witness_timeout_ms;
        let timestamp_ms = self.chain.clock.to_monotonic_ms(pending.timestamp_ms());
        (start_ms + rank_delay_ms)
            .saturating_sub(self.timing.round_trip_ms)
            .max(timestamp_ms.saturating_sub(self.timing.clock_tolerance_ms))
    }

    /// Lists the witnessed pending blocks whose admission time has come or that finality requires, lowest first. The
    /// others are deferred: they are not completed, applied, stored or relayed.
    pub(super) fn poll_admitted_blocks(&mut self) -> Vec<BlockRef> {
        let required_blocks = self.collect_with_ancestors(|block| self.finality.is_required(&block.hash));
        let witnessed = self.pending_blocks.iter().filter(|(_, pending)| pending.witness.is_some());
        let add_admission_time = |(key, pending): (&BlockRef, &PendingBlock)| {
            let is_exempt = pending.is_downloaded || pending.applied.is_some() || required_blocks.contains(key);
            (*key, if is_exempt { 0 } else { self.compute_admission_ms(pending) })
        };
        let blocks: Vec<_> = witnessed.map(add_admission_time).collect();
        blocks.into_iter().filter_map(|(key, admission_ms)| self.poll_deadline(admission_ms).then_some(key)).collect()
    }
}
