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

/// The host's limit on connections bounds this table.
#[derive(Debug)]
pub(crate) struct Peers {
    pub by_id: BTreeMap<PeerId, Peer>,
    random_state: Hash,
}

impl Peers {
    pub fn new(seed: Hash) -> Self {
        Self { by_id: BTreeMap::new(), random_state: seed }
    }

    /// Draws an eligible peer from which no download has failed, or else takes the one whose failure is oldest.
    pub fn choose_source(&mut self, is_eligible: impl Fn(&Peer) -> bool) -> Option<PeerId> {
        let failure_ms = self.by_id.values().filter(|peer| is_eligible(peer)).map(|peer| peer.failure_ms).min()?;
        self.sample_peers(1, |_, peer| is_eligible(peer) && peer.failure_ms == failure_ms).pop()
    }

    /// Draws up to `count` distinct peers among those that satisfy `is_eligible`.
    pub fn sample_peers(&mut self, count: usize, is_eligible: impl Fn(&PeerId, &Peer) -> bool) -> Vec<PeerId> {
        let mut eligible: Vec<_> =
            self.by_id.iter().filter(|(id, peer)| is_eligible(id, peer)).map(|(id, _)| *id).collect();
        (0..count.min(eligible.len()))
            .map(|_| {
                self.random_state = hash_value("peer-sample", &self.random_state);
                let [first, second, third, ..] = self.random_state.0;
                eligible.swap_remove(u32::from_le_bytes([first, second, third, 0]) as usize % eligible.len())
            })
            .collect()
    }
}
