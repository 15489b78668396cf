//! Finds the upcoming witnesses that have stopped voting, so that the next rank need not wait for them.
//!
//! Voters verify and forward the lock votes of upcoming witnesses even if a quorum has no need of them. So nearly all
//! agree on which ones are absent. Where they do not, a block is held back or replaced, as after any timeout.

use std::collections::BTreeMap;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::lottery::list_witnesses;

use super::Engine;
use super::tree::AbsentRanks;
use crate::backend::Backend;
use crate::finality::VoteBatch;
use crate::voter_sets::find_voter_set;

/// The ranks of each height that are watched.
const WATCHED_RANK_COUNT: usize = 4;

/// The first witnesses of one height.
#[derive(Debug)]
struct Watch {
    operator_ids: Vec<OperatorId>,
    start_ms: u64,
    /// The tip at `start_ms`. A witness is present once it has voted for that block's parent or a later block.
    start_height: Height,
}

#[derive(Debug, Default)]
pub(super) struct WitnessPresence {
    watches: BTreeMap<Height, Watch>,
    /// The highest vote of each watched witness.
    voted_heights: BTreeMap<OperatorId, Height>,
}

impl WitnessPresence {
    pub fn is_watched(&self, operator_id: &OperatorId) -> bool {
        self.voted_heights.contains_key(operator_id)
    }

    fn add_watch(&mut self, tip_height: Height, height: Height, watch: Watch) {
        self.watches.retain(|&watched_height, _| watched_height >= tip_height);
        self.watches.entry(height).or_insert(watch);
        let operator_ids = self.watches.values().flat_map(|watch| &watch.operator_ids);
        self.voted_heights = operator_ids.map(|id| (*id, self.voted_heights.get(id).copied().unwrap_or(0))).collect();
    }
}

impl<B: Backend> Engine<B> {
    /// Starts to watch the witnesses of the height twice `confirmation_depth` above a new tip. The cap ensures that
    /// two rounds of lock votes pass before their turn.
    pub(super) fn watch_next_witnesses(&mut self) {
        if self.has_fast_blocks() && self.peers.voter_weights.own_weight > 0 {
            let height = self.tip.height + 2 * self.chain.parameters().confirmation_depth;
            let witnesses = list_witnesses(self.chain.network_id(), self.tip_node().state().child_voters(), height);
            let operator_ids = witnesses.take(WATCHED_RANK_COUNT).map(|voter| voter.operator_id).collect();
            let watch = Watch { operator_ids, start_ms: self.now_ms, start_height: self.tip.height };
            self.chain.presence.add_watch(self.tip.height, height, watch);
        }
    }

    /// Notes verified `votes`, this node's included.
    pub(super) fn record_voter_presence(&mut self, votes: &VoteBatch) {
        let Some(set) = find_voter_set(self.chain.tree.root().state(), votes.set_id) else { return };
        for voter in votes.signatures.iter().filter_map(|&(index, _)| set.voters.get(usize::from(index))) {
            // A vote for a height that no block has reached must not cover later turns.
            let height = votes.target.height.min(self.chain.tree.cap_height());
            self.chain.presence.voted_heights.entry(voter.operator_id).and_modify(|known| *known = height.max(*known));
        }
    }

    /// Decides which witnesses of the children of the new block `parent` are absent.
    ///
    /// None is if this node lags or has caught up quickly, because it may then have missed their votes.
    pub(super) fn mark_absent_witnesses(&mut self, parent: &BlockRef) {
        let (presence, height) = (&self.chain.presence, parent.height + 1);
        let (Some(watch), Some(node)) = (presence.watches.get(&height), self.chain.tree.get(parent)) else { return };
        let min_watch_ms = self.chain.parameters().confirmation_depth * node.state().pace().min_delay_ms;
        if self.now_ms < watch.start_ms + min_watch_ms || self.chain.queue_delay.get_average_ms() > 0 {
            return;
        }
        let is_absent = |id| {
            watch.operator_ids.contains(&id)
                && presence.voted_heights.get(&id).is_some_and(|voted_height| voted_height + 1 < watch.start_height)
        };
        let witnesses = list_witnesses(self.chain.network_id(), node.state().child_voters(), height);
        let absent_ranks =
            AbsentRanks::from_iter(witnesses.take(WATCHED_RANK_COUNT).map(|it| is_absent(it.operator_id)));
        self.chain.tree.get_mut(parent).into_iter().for_each(|node| node.absent_ranks = absent_ranks);
    }
}
