//! Chooses this node's mesh links, accepts those of others, and replaces a link that delivers nothing.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use zinvault_seal::Hash;

use super::message::MeshMessage;
use super::probe::{Measurement, PeerProbe, Support};
use crate::action::PeerId;
use crate::message::Message;

/// The nearest voters that a voter chooses. About as many choose it.
const VOTER_NEAR_COUNT: usize = 3;
/// An observer only receives on its links.
const OBSERVER_NEAR_COUNT: usize = 2;
/// The links to voters that are drawn by weight. They join clusters of near voters, such as those of one data center.
const VOTER_RANDOM_COUNT: usize = 1;
/// Further ones, while batches miss the node.
const EXTRA_RANDOM_COUNT: usize = 2;
const VOTER_SAMPLE_LENGTH: usize = 64;
const OBSERVER_SAMPLE_LENGTH: usize = 32;
const MAX_VOTER_SUBSCRIBER_COUNT: usize = 8;
const MAX_OBSERVER_SUBSCRIBER_COUNT: usize = 8;
/// The rounds without a [`MeshMessage::Join`] after which a subscription ends.
const SUBSCRIPTION_ROUND_COUNT: u64 = 4;
/// The rounds for which a peer is not chosen after a refusal, or after it has delivered too little.
const EXCLUSION_ROUND_COUNT: u64 = 120;
/// The links are compared once this many new votes and batches have arrived, and this many rounds have passed.
const MIN_SCORED_ITEM_COUNT: usize = 1_024;
const MIN_SCORED_ROUND_COUNT: u64 = 4;
/// A near link is replaced if it was among the first to deliver fewer than one in this many of them.
const MIN_SHARE_DIVISOR: usize = 64;
/// A greater distance counts as none, so that the news of a legacy peer ends soon after the peer has gone.
const MAX_LEGACY_DISTANCE: u8 = 10;

/// What one round of maintenance depends on.
pub(crate) struct RoundContext<'a> {
    pub now_ms: u64,
    pub interval_ms: u64,
    /// The time after which a probe counts as lost.
    pub timeout_ms: u64,
    pub is_voter: bool,
    /// Whether a link that delivers little is at fault, because little arrives directly.
    pub scores_links: bool,
    pub needs_extra_links: bool,
    /// The connected peers and the grid neighbors, sorted.
    pub neighbors: &'a [PeerId],
    pub grid_peers: &'a [PeerId],
    /// The other voters.
    pub weights: &'a BTreeMap<PeerId, u64>,
}

/// A link that this node has opened.
#[derive(Debug, Default)]
struct ChosenLink {
    is_near: bool,
    /// The new items that it has delivered in this comparison, or `None` if it was opened after that began.
    item_count: Option<usize>,
    legacy_distance: Option<u8>,
}

#[derive(Debug)]
struct Subscription {
    is_voter: bool,
    renewal_ms: u64,
}

#[derive(Debug)]
pub(crate) struct MeshLinks {
    probe: PeerProbe,
    chosen: BTreeMap<PeerId, ChosenLink>,
    subscriptions: BTreeMap<PeerId, Subscription>,
    scored_item_count: usize,
    scored_round_count: u64,
    exclusion_ms: u64,
    has_legacy_neighbor: bool,
    pub next_round_ms: u64,
}

impl MeshLinks {
    pub fn new(seed: Hash) -> Self {
        Self {
            probe: PeerProbe::new(seed),
            chosen: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            scored_item_count: 0,
            scored_round_count: 0,
            exclusion_ms: 0,
            has_legacy_neighbor: false,
            next_round_ms: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.chosen.is_empty() && self.subscriptions.is_empty()
    }

    /// Lists the voters that this node has chosen or that have chosen it.
    pub fn list_voters(&self) -> impl Iterator<Item = PeerId> {
        let subscribers = self.subscriptions.iter().filter(|(peer, it)| it.is_voter && !self.chosen.contains_key(peer));
        self.chosen.keys().chain(subscribers.map(|(peer, _)| peer)).copied()
    }

    pub fn list_observers(&self) -> impl Iterator<Item = PeerId> {
        let subscribers =
            self.subscriptions.iter().filter(|(peer, it)| !it.is_voter && !self.chosen.contains_key(peer));
        subscribers.map(|(peer, _)| *peer)
    }

    /// Returns whether `peer` decodes a [`MeshMessage`].
    pub fn has_mesh(&self, peer: &PeerId) -> bool {
        self.probe.get_support(peer) == Support::Mesh
    }

    /// Returns the number of links to a node that has a neighbor without the mesh, if one is known.
    pub fn compute_legacy_distance(&self) -> Option<u8> {
        let distances = self.chosen.values().filter_map(|link| link.legacy_distance?.checked_add(1));
        distances.chain(self.has_legacy_neighbor.then_some(0)).min().filter(|&it| it <= MAX_LEGACY_DISTANCE)
    }

    /// Returns whether a flood from this node can be expected to reach every node.
    pub fn reaches_all_nodes(&self) -> bool {
        self.chosen.len() >= VOTER_NEAR_COUNT && self.compute_legacy_distance().is_none()
    }

    /// Probes, chooses the links again and renews them. Returns the messages to send.
    pub fn run_round(&mut self, context: &RoundContext) -> Vec<(PeerId, Message)> {
        let &RoundContext { now_ms, interval_ms, is_voter, neighbors, weights, .. } = context;
        self.exclusion_ms = EXCLUSION_ROUND_COUNT * interval_ms;
        self.subscriptions.retain(|peer, subscription| {
            subscription.renewal_ms + SUBSCRIPTION_ROUND_COUNT * interval_ms > now_ms
                && subscription.is_voter == weights.contains_key(peer)
        });
        // A peer that has restarted with an earlier release answers no `Join`.
        let is_silent = |it: &&mut Measurement| it.is_silent_since(now_ms.saturating_sub(context.timeout_ms));
        self.probe.measurements.values_mut().filter(is_silent).for_each(|it| it.support = Support::Unknown);
        let sample_length = if is_voter { VOTER_SAMPLE_LENGTH } else { OBSERVER_SAMPLE_LENGTH };
        let mut targets = self.probe.select_targets(context, sample_length);
        self.has_legacy_neighbor = neighbors.iter().any(|peer| self.probe.get_support(peer) == Support::Legacy);
        self.exclude_idle_link(context);
        let mut previous = std::mem::take(&mut self.chosen);
        for (peer, is_near) in self.choose_peers(context, &previous) {
            if self.has_mesh(&peer) {
                self.chosen.insert(peer, ChosenLink { is_near, ..previous.remove(&peer).unwrap_or_default() });
            } else if !targets.contains(&peer) {
                targets.push(peer);
            }
        }
        let mut messages = Vec::from_iter(previous.into_keys().map(|peer| (peer, Message::Mesh(MeshMessage::Leave))));
        for &peer in self.chosen.keys() {
            messages.push((peer, Message::Mesh(MeshMessage::Join { nonce: self.probe.start_probe(now_ms, peer) })));
        }
        for peer in targets.into_iter().filter(|peer| !self.chosen.contains_key(peer)) {
            messages.push((peer, Message::Ping { nonce: self.probe.start_probe(now_ms, peer) }));
        }
        messages
    }

    /// Lists the peers to link to, each with whether it is chosen for being near.
    fn choose_peers(&mut self, context: &RoundContext, previous: &BTreeMap<PeerId, ChosenLink>) -> Vec<(PeerId, bool)> {
        let is_eligible = |(peer, measurement): &(&PeerId, &Measurement)| {
            context.weights.contains_key(peer)
                && measurement.support != Support::Legacy
                && measurement.excluded_until_ms <= context.now_ms
                && !measurement.is_silent_since(context.now_ms.saturating_sub(context.timeout_ms))
        };
        let mut candidates = Vec::new();
        for (&peer, measurement) in self.probe.measurements.iter().filter(is_eligible) {
            // A link stays unless another peer is nearer by a quarter and a millisecond.
            let is_linked = previous.get(&peer).is_some_and(|link| link.is_near);
            let to_cost = |round_trip_ms: u64| if is_linked { 3 * round_trip_ms } else { 4 * (round_trip_ms + 1) };
            candidates.extend(measurement.get_round_trip_ms().map(|ms| (to_cost(ms), peer, measurement.is_sampled)));
        }
        candidates.sort_unstable();
        let (near_count, random_count) =
            if context.is_voter { (VOTER_NEAR_COUNT, VOTER_RANDOM_COUNT) } else { (OBSERVER_NEAR_COUNT, 0) };
        let random_count = random_count + if context.needs_extra_links { EXTRA_RANDOM_COUNT } else { 0 };
        let (near, far) = candidates.split_at(near_count.min(candidates.len()));
        let sampled = far.iter().filter(|(_, _, is_sampled)| *is_sampled).map(|&(_, peer, _)| peer);
        let (mut random, others): (Vec<_>, Vec<_>) =
            sampled.partition(|peer| previous.get(peer).is_some_and(|link| !link.is_near));
        random.truncate(random_count);
        random.extend(others.into_iter().choose_multiple(&mut self.probe.random, random_count - random.len()));
        near.iter().map(|&(_, peer, _)| (peer, true)).chain(random.into_iter().map(|peer| (peer, false))).collect()
    }

    /// Ends a comparison that has enough items, and excludes its worst near link if that has delivered too few.
    fn exclude_idle_link(&mut self, context: &RoundContext) {
        self.scored_round_count += 1;
        if self.scored_item_count < MIN_SCORED_ITEM_COUNT || self.scored_round_count < MIN_SCORED_ROUND_COUNT {
            return;
        }
        let near_links = self.chosen.iter().filter(|(_, link)| link.is_near && context.scores_links);
        if let Some((item_count, peer)) = near_links.filter_map(|(&peer, link)| Some((link.item_count?, peer))).min()
            && item_count < self.scored_item_count / MIN_SHARE_DIVISOR
        {
            self.exclude_peer(context.now_ms, &peer);
        }
        (self.scored_item_count, self.scored_round_count) = (0, 0);
        self.chosen.values_mut().for_each(|link| link.item_count = Some(0));
    }

    /// Counts `new_count` votes and batches that are new to this node, by whichever path they have come.
    pub fn record_new_items(&mut self, new_count: usize) {
        self.scored_item_count += new_count;
    }

    /// Counts those of them that `peer` has delivered.
    pub fn record_delivery(&mut self, peer: &PeerId, delivered_count: usize) {
        if let Some(ChosenLink { item_count: Some(item_count), .. }) = self.chosen.get_mut(peer) {
            *item_count += delivered_count;
        }
    }

    /// Keeps `peer` from being chosen from the next round on.
    pub fn exclude_peer(&mut self, now_ms: u64, peer: &PeerId) {
        if let Some(measurement) = self.probe.measurements.get_mut(peer) {
            measurement.excluded_until_ms = now_ms + self.exclusion_ms;
        }
    }

    pub fn handle_refusal(&mut self, now_ms: u64, peer: &PeerId) {
        if self.chosen.remove(peer).is_some() {
            self.probe.reset_connection(peer);
            self.exclude_peer(now_ms, peer);
        }
    }

    /// Opens or renews the subscription of `peer`, unless there are too many of its kind. Returns whether it has one.
    pub fn accept_subscription(&mut self, now_ms: u64, peer: PeerId, is_voter: bool) -> bool {
        self.end_subscription(&peer);
        let max_count = if is_voter { MAX_VOTER_SUBSCRIBER_COUNT } else { MAX_OBSERVER_SUBSCRIBER_COUNT };
        let is_accepted = self.subscriptions.values().filter(|it| it.is_voter == is_voter).count() < max_count;
        self.subscriptions.extend(is_accepted.then_some((peer, Subscription { is_voter, renewal_ms: now_ms })));
        is_accepted
    }

    pub fn end_subscription(&mut self, peer: &PeerId) {
        self.subscriptions.remove(peer);
    }

    /// Records a [`MeshMessage::ProbeReply`]. Returns the nonce of a second probe, since the first may include a dial.
    pub fn handle_reply(&mut self, now_ms: u64, peer: PeerId, nonce: u64, legacy_distance: Option<u8>) -> Option<u64> {
        let is_first = self.probe.record_reply(now_ms, &peer, nonce, Support::Mesh)?;
        self.chosen.entry(peer).and_modify(|link| link.legacy_distance = legacy_distance);
        is_first.then(|| self.probe.start_probe(now_ms, peer))
    }

    /// Records a [`Message::Pong`], with which a release without the mesh answers a probe.
    pub fn handle_legacy_reply(&mut self, now_ms: u64, peer: &PeerId, nonce: u64) {
        if self.probe.record_reply(now_ms, peer, nonce, Support::Legacy).is_some() {
            self.chosen.remove(peer);
            self.end_subscription(peer);
        }
    }

    pub fn remove_peer(&mut self, peer: &PeerId) {
        self.probe.reset_connection(peer);
        self.chosen.remove(peer);
        self.end_subscription(peer);
    }

    /// Closes all links. Returns the messages to send.
    pub fn close_links(&mut self) -> Vec<(PeerId, Message)> {
        self.subscriptions.clear();
        std::mem::take(&mut self.chosen).into_keys().map(|peer| (peer, Message::Mesh(MeshMessage::Leave))).collect()
    }
}
