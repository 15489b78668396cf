//! Asks the voters for their tips, so that a node without its signing mark can tell a new block from an old one.

use std::collections::BTreeMap;

use zinvault_ledger::ids::Height;

use super::SyncContext;
use crate::action::PeerId;

/// The number of voters that are asked in each status interval.
const REQUEST_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct TipSurvey {
    /// The first tip that each voter has reported since the survey began.
    tip_heights: BTreeMap<PeerId, Height>,
    /// `None` while no survey runs.
    last_request_ms: Option<u64>,
}

impl TipSurvey {
    pub(super) fn record_tip(&mut self, context: &SyncContext, peer: PeerId, tip_height: Height) {
        if self.last_request_ms.is_some() && context.peers.voter_weights.by_peer.contains_key(&peer) {
            self.tip_heights.entry(peer).or_insert(tip_height);
        }
    }

    /// Runs the survey while `is_needed`. Returns the least height that the tips of a quorum do not exceed.
    pub fn poll_quorum_tip(&mut self, context: &mut SyncContext, is_needed: bool) -> Option<Height> {
        if !is_needed {
            *self = Self::default();
            return None;
        }
        if self.last_request_ms.is_none_or(|request_ms| context.poll_elapsed(request_ms, context.status_interval_ms)) {
            self.last_request_ms = Some(context.now_ms);
            let voters = context.peers.voter_weights.by_peer.keys();
            let unheard = voters.filter(|peer| !self.tip_heights.contains_key(peer)).copied().collect();
            for peer in context.peers.draw_distinct(REQUEST_COUNT, unheard) {
                context.send_status(peer, true);
            }
        }
        let weights = &context.peers.voter_weights;
        let tips = self.tip_heights.iter().filter_map(|(peer, &height)| Some((height, *weights.by_peer.get(peer)?)));
        let mut tips: Vec<_> = tips.collect();
        tips.sort_unstable();
        let mut heard_weight = 0;
        tips.into_iter().find_map(|(height, weight)| {
            heard_weight += weight;
            (heard_weight >= weights.quorum_weight).then_some(height)
        })
    }
}
