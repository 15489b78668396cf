//! The conflict wait of a node that catches up.
//!
//! Such a node cannot wait for each old certificate. It waits once, from the proof of a peer's newest block, and then
//! counts all certificates up to that height. A peer that makes a node unsynced therefore shortens no wait.

use std::collections::VecDeque;

use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;

use super::SyncContext;
use crate::finality::compute_gossip_bound_ms;

pub(super) fn compute_wait_ms(context: &SyncContext, proof: &FinalityProof) -> u64 {
    let voter_count = proof.voters.voters.len().max(context.state.voters().voters.len());
    2 * compute_gossip_bound_ms(context.state.parameters().delay_bound_ms, voter_count)
}

#[derive(Debug, Default)]
pub(crate) struct Settling {
    /// The height of the highest proof whose wait has ended.
    pub settled_height: Height,
    /// The heights and arrival times of the later proofs, and their waits.
    waits: VecDeque<(Height, u64, u64)>,
}

impl Settling {
    pub fn get_latest_height(&self) -> Height {
        self.waits.back().map_or(self.settled_height, |&(height, ..)| height)
    }

    pub(super) fn start_wait(&mut self, context: &mut SyncContext, proof: &FinalityProof) {
        if proof.header.height > self.get_latest_height() {
            self.waits.push_back((proof.header.height, context.now_ms, compute_wait_ms(context, proof)));
            context.wake_now();
        }
    }

    pub(super) fn end_due_waits(&mut self, context: &mut SyncContext) {
        while let Some(&(height, start_ms, wait_ms)) = self.waits.front()
            && context.poll_elapsed(start_ms, wait_ms)
        {
            self.settled_height = height;
            self.waits.pop_front();
            context.wake_now();
        }
    }
}
