//! The connected peers and their claims.

use std::collections::BTreeMap;

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::Height;
use zinvault_seal::Hash;

use crate::action::PeerId;
use crate::message::Status;

#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// The peer's latest claim, which proves nothing.
    pub status: Option<Status>,
    /// Since when the peer has claimed a final block above this node's.
    pub ahead_since_ms: u64,
    /// The set id and the time of the unanswered request for a finality proof.
    pub proof_request: Option<(u64, u64)>,
    /// When a download from the peer last failed.
    pub failure_ms: Option<u64>,
    /// The order of download sources, lowest first.
    pub source_rank: u64,
    /// How long the node has waited for the peer's responses since `source_rank` was set.
    pub download_wait_ms: u64,
    /// The height of the final block that the peer last reported as unavailable.
    pub pruned_height: Option<Height>,
    /// Whether the last failed download was that of a snapshot.
    pub lacks_snapshot: bool,
}

impl Peer {
    pub fn claimed_height(&self) -> Height {
        self.status.map_or(0, |status| status.finalized.height)
    }
}

/// The weights of one voter set, by transport key.
#[derive(Debug, Default)]
pub(crate) struct VoterWeights {
    pub set_id: u64,
    pub quorum_weight: u64,
    pub own_weight: u64,
    pub by_peer: BTreeMap<PeerId, u64>,
}

/// The host's limit on connections bounds this table.
#[derive(Debug)]
pub(crate) struct Peers {
    pub by_id: BTreeMap<PeerId, Peer>,
    pub voter_weights: VoterWeights,
    /// The highest `source_rank` so far.
    pub last_source_rank: u64,
    random_state: Hash,
}

impl Peers {
    pub fn new(seed: Hash, voter_weights: VoterWeights) -> Self {
        Self { by_id: BTreeMap::new(), voter_weights, last_source_rank: 0, random_state: seed }
    }

    /// Adds `peer` with the last rank among download sources, so that reconnecting does not erase a failure.
    pub fn insert_peer(&mut self, peer: PeerId) {
        let is_slice_running =
            self.count_peers(|peer| peer.source_rank == self.last_source_rank && peer.download_wait_ms > 0) > 0;
        self.last_source_rank += u64::from(is_slice_running);
        let source_rank = self.last_source_rank;
        self.by_id.entry(peer).or_insert(Peer { source_rank, ..Peer::default() });
    }

    /// Ranks `peer` behind all other download sources.
    pub fn demote_source(&mut self, peer: &PeerId) {
        self.last_source_rank += 1;
        if let Some(peer) = self.by_id.get_mut(peer) {
            (peer.source_rank, peer.download_wait_ms) = (self.last_source_rank, 0);
        }
    }

    /// Returns whether this node and the peers that have sent a status hold a quorum.
    pub fn has_heard_quorum(&self) -> bool {
        self.has_quorum_up_to(Height::MAX)
    }

    /// Does [`Self::has_heard_quorum`] without the peers that claim a final block above `max_height`.
    pub fn has_quorum_up_to(&self, max_height: Height) -> bool {
        self.voter_weights.own_weight + self.sum_weights_up_to(max_height) >= self.voter_weights.quorum_weight
    }

    /// Returns whether this node holds a quorum with the voters that may have a final block above `max_height`, because
    /// they claim one or have sent no status. It is `false` if there is no such voter.
    pub fn may_have_finalized_above(&self, max_height: Height) -> bool {
        let VoterWeights { quorum_weight, own_weight, by_peer, .. } = &self.voter_weights;
        let other_weight = by_peer.values().sum::<u64>() - self.sum_weights_up_to(max_height);
        other_weight > 0 && own_weight + other_weight >= *quorum_weight
    }

    /// Sums the weights of the peers whose status has no final block above `max_height`.
    fn sum_weights_up_to(&self, max_height: Height) -> u64 {
        let heard_peers = self.by_id.iter().filter(|(_, it)| it.status.is_some() && it.claimed_height() <= max_height);
        heard_peers.filter_map(|(id, _)| self.voter_weights.by_peer.get(id)).sum()
    }

    /// Returns whether this node or a peer that has sent a status has any weight.
    pub fn has_heard_voter(&self) -> bool {
        let VoterWeights { own_weight, by_peer, .. } = &self.voter_weights;
        *own_weight > 0 || self.by_id.iter().any(|(id, peer)| peer.status.is_some() && by_peer.contains_key(id))
    }

    /// Returns whether voters have sent a status, and each claims a final block above `height`.
    pub fn are_all_voters_above(&self, height: Height) -> bool {
        let voters = self.by_id.iter().filter(|(id, _)| self.voter_weights.by_peer.contains_key(id));
        voters.filter_map(|(_, peer)| Some(peer.status?.finalized.height)).min() > Some(height)
    }

    pub fn find_max_claimed_height(&self) -> Option<Height> {
        self.by_id.values().filter_map(|peer| peer.status).map(|status| status.finalized.height).max()
    }

    pub fn count_peers(&self, is_counted: impl Fn(&Peer) -> bool) -> usize {
        self.by_id.values().filter(|peer| is_counted(peer)).count()
    }

    /// Draws a peer, and prefers one that votes.
    pub fn sample_voter(&mut self) -> Option<PeerId> {
        let voters = self.by_id.keys().filter(|id| self.voter_weights.by_peer.contains_key(id)).copied().collect();
        self.draw_distinct(1, voters).pop().or_else(|| self.sample_peers(1, |_, _| true).pop())
    }

    /// Draws one of the eligible peers with the lowest rank.
    pub fn choose_source(&mut self, is_eligible: impl Fn(&Peer) -> bool) -> Option<PeerId> {
        let rank = self.by_id.values().filter(|peer| is_eligible(peer)).map(|peer| peer.source_rank).min()?;
        self.sample_peers(1, |_, peer| is_eligible(peer) && peer.source_rank == rank).pop()
    }

    /// Draws up to `count` distinct peers among those that satisfy `is_eligible`.
    pub fn sample_peers(&mut self, count: usize, is_eligible: impl Fn(&PeerId, &Peer) -> bool) -> Vec<PeerId> {
        let eligible = self.by_id.iter().filter(|(id, peer)| is_eligible(id, peer)).map(|(id, _)| *id).collect();
        self.draw_distinct(count, eligible)
    }

    pub fn draw_hash(&mut self) -> Hash {
        self.random_state = hash_value("peer-sample", &self.random_state);
        self.random_state
    }

    pub fn draw_distinct(&mut self, count: usize, mut eligible: Vec<PeerId>) -> Vec<PeerId> {
        (0..count.min(eligible.len()))
            .map(|_| {
                let [first, second, third, ..] = self.draw_hash().0;
                eligible.swap_remove(u32::from_le_bytes([first, second, third, 0]) as usize % eligible.len())
            })
            .collect()
    }
}
