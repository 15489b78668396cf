//! A random sample of the voting weight, which stands in for a quorum in a network too large to hear one.

use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha8Rng;

use super::{SyncContext, Synchronizer};
use crate::action::{Action, PeerId};

/// A third of the weight gets over two thirds of this many draws with a probability of 0.0002.
const DRAW_COUNT: usize = 24;

impl Synchronizer {
    /// Dials the sampled voters. An attacker gets one draw for each unsynced period and voter set.
    pub(super) fn connect_sampled_voters(&mut self, context: &mut SyncContext) {
        if self.sampled_voters.is_empty() {
            self.sampled_voters = self.draw_voters(context);
        }
        let unconnected_peers = self.sampled_voters.iter().filter(|peer| !context.peers.by_id.contains_key(peer));
        context.actions.extend(unconnected_peers.map(|&peer| Action::Connect(peer)));
    }

    /// Forgets the sample, whose voters may have left since it was drawn.
    pub fn discard_sampled_voters(&mut self) {
        self.sampled_voters.clear();
    }

    /// Draws other voters by weight, with replacement. A node of a small network draws none, since it hears a quorum.
    fn draw_voters(&mut self, context: &mut SyncContext) -> Vec<PeerId> {
        let (peers, weights): (Vec<PeerId>, Vec<u64>) = context.peers.voter_weights.by_peer.iter().unzip();
        let Some(distribution) = WeightedIndex::new(weights).ok().filter(|_| peers.len() > DRAW_COUNT / 2) else {
            return Vec::new();
        };
        let random = ChaCha8Rng::from_seed(context.peers.draw_hash().0);
        distribution.sample_iter(random).take(DRAW_COUNT).map(|index| peers[index]).collect()
    }

    /// Returns whether over two thirds of the draws are voters that have sent a status.
    pub(super) fn has_heard_sampled_voters(&self, context: &SyncContext) -> bool {
        let has_status = |peer: &&PeerId| context.peers.by_id.get(peer).is_some_and(|peer| peer.status.is_some());
        3 * self.sampled_voters.iter().filter(has_status).count() > 2 * DRAW_COUNT
    }
}
