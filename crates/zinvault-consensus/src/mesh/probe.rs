//! Measures the round trips to the neighbors and to a sample of the voters, and finds out which of them have the mesh.
//!
//! A probe is a ping whose nonce has a marker. A release without the mesh answers it like any other ping.

use std::collections::BTreeMap;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_seal::Hash;

use super::links::RoundContext;
use crate::action::PeerId;

const NONCE_MARKER: u64 = u64::from_be_bytes(*b"mesh\0\0\0\0");
/// The most neighbors that one round probes for the first time, or again after no answer.
const NEW_NEIGHBORS_PER_ROUND: usize = 48;
/// The oldest measurements that one round repeats among the nearest voters, and among the grid and legacy neighbors.
/// No other is repeated, because a probe would keep an unneeded connection open.
const REFRESHES_PER_ROUND: usize = 2;
const REFRESHED_NEAREST_COUNT: usize = 12;
/// The voters that one round draws until the sample has its size. Each may cost a handshake.
const DRAWS_PER_ROUND: usize = 16;
/// The rounds between two later draws, and between two probes of a neighbor that does not answer.
const RETRY_ROUND_COUNT: u64 = 8;
/// The most measured voters that are no neighbors. The farthest is dropped first.
const MAX_SAMPLE_LENGTH: usize = 128;

/// Returns whether a ping with `nonce` asks for a [`super::MeshMessage::ProbeReply`].
pub(crate) fn is_probe_nonce(nonce: u64) -> bool {
    nonce >> 32 == NONCE_MARKER >> 32
}

/// What the peer's last answer on its current connection has shown.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Support {
    #[default]
    Unknown,
    Mesh,
    Legacy,
}

#[derive(Debug, Default)]
pub(super) struct Measurement {
    pub support: Support,
    /// Whether the peer was drawn by weight. A minority can connect to everybody, but cannot fill the sample.
    pub is_sampled: bool,
    /// The time until which the peer is not chosen as a link.
    pub excluded_until_ms: u64,
    /// The newer one first. The lower one counts, which leaves out dialing and most queueing.
    round_trips_ms: [Option<u64>; 2],
    /// The nonce and the time of the first unanswered probe.
    open_probe: Option<(u64, u64)>,
    probe_round: u64,
}

impl Measurement {
    pub fn get_round_trip_ms(&self) -> Option<u64> {
        self.round_trips_ms.into_iter().flatten().min()
    }

    /// Returns whether a probe has been unanswered since before `since_ms`.
    pub fn is_silent_since(&self, since_ms: u64) -> bool {
        self.open_probe.is_some_and(|(_, sent_ms)| sent_ms < since_ms)
    }
}

#[derive(Debug)]
pub(super) struct PeerProbe {
    pub measurements: BTreeMap<PeerId, Measurement>,
    pub random: ChaCha8Rng,
    round: u64,
    draw_count: usize,
}

impl PeerProbe {
    pub fn new(seed: Hash) -> Self {
        Self { measurements: BTreeMap::new(), random: ChaCha8Rng::from_seed(seed.0), round: 0, draw_count: 0 }
    }

    /// Starts a round, and lists the peers to probe in it.
    pub fn select_targets(&mut self, context: &RoundContext, sample_length: usize) -> Vec<PeerId> {
        let &RoundContext { neighbors, grid_peers, weights, .. } = context;
        self.round += 1;
        self.remove_unneeded(neighbors, weights);
        let (mut unknown, mut lasting) = (Vec::new(), Vec::new());
        for &peer in neighbors {
            let measurement = self.measurements.entry(peer).or_default();
            let is_retry_due = measurement.probe_round + RETRY_ROUND_COUNT <= self.round;
            match measurement.support {
                Support::Unknown if measurement.open_probe.is_none() || is_retry_due => unknown.push(peer),
                Support::Mesh if grid_peers.contains(&peer) => lasting.push(peer),
                Support::Legacy => lasting.push(peer),
                Support::Unknown | Support::Mesh => {}
            }
        }
        // Those that have gone silent are included, or a partition would remove them from the mesh permanently.
        let voters =
            self.measurements.iter().filter(|(peer, it)| weights.contains_key(peer) && it.support != Support::Legacy);
        let mut nearest = Vec::from_iter(voters.filter_map(|(&peer, it)| Some((it.get_round_trip_ms()?, peer))));
        nearest.sort_unstable();
        let nearest = nearest.into_iter().take(REFRESHED_NEAREST_COUNT).map(|(_, peer)| peer).collect();
        let mut targets = Vec::new();
        for (mut peers, max_count) in
            [(unknown, NEW_NEIGHBORS_PER_ROUND), (lasting, REFRESHES_PER_ROUND), (nearest, REFRESHES_PER_ROUND)]
        {
            peers.sort_by_cached_key(|peer| self.measurements[peer].probe_round);
            targets.extend(peers.into_iter().take(max_count));
        }
        let is_draw_due = self.round.is_multiple_of(RETRY_ROUND_COUNT);
        let draw_count = if self.draw_count < sample_length { DRAWS_PER_ROUND } else { is_draw_due.into() };
        self.draw_count += draw_count;
        if let Some(distribution) = (draw_count > 0).then(|| WeightedIndex::new(weights.values()).ok()).flatten() {
            let indices = (&mut self.random).sample_iter(distribution).take(draw_count);
            for &peer in indices.filter_map(|index| weights.keys().nth(index)) {
                let measurement = self.measurements.entry(peer).or_default();
                measurement.is_sampled = true;
                targets.extend((measurement.support != Support::Mesh).then_some(peer));
            }
        }
        targets.sort_unstable();
        targets.dedup();
        targets
    }

    fn remove_unneeded(&mut self, neighbors: &[PeerId], weights: &BTreeMap<PeerId, u64>) {
        let is_neighbor = |peer: &PeerId| neighbors.binary_search(peer).is_ok();
        self.measurements.retain(|peer, _| is_neighbor(peer) || weights.contains_key(peer));
        let others = self.measurements.iter().filter(|(peer, _)| !is_neighbor(peer));
        let mut others = Vec::from_iter(others.map(|(&peer, it)| (it.get_round_trip_ms().unwrap_or(u64::MAX), peer)));
        others.sort_unstable();
        for (_, peer) in others.iter().skip(MAX_SAMPLE_LENGTH) {
            self.measurements.remove(peer);
        }
    }

    /// Returns the nonce to send to `peer`. An unanswered one is repeated, so a reply is never taken as early.
    pub fn start_probe(&mut self, now_ms: u64, peer: PeerId) -> u64 {
        let measurement = self.measurements.entry(peer).or_default();
        measurement.probe_round = self.round;
        measurement.open_probe.get_or_insert_with(|| (NONCE_MARKER | u64::from(self.random.random::<u32>()), now_ms)).0
    }

    /// Records a reply. Returns `None` if it answers no probe, and otherwise whether it is the peer's first.
    pub fn record_reply(&mut self, now_ms: u64, peer: &PeerId, nonce: u64, support: Support) -> Option<bool> {
        let measurement = self.measurements.get_mut(peer)?;
        let (_, sent_ms) = measurement.open_probe.take_if(|(open_nonce, _)| *open_nonce == nonce)?;
        measurement.support = support;
        measurement.round_trips_ms = [Some(now_ms - sent_ms), measurement.round_trips_ms[0]];
        Some(measurement.round_trips_ms[1].is_none())
    }

    /// Forgets what `peer` decodes, because it may come back with another release.
    pub fn reset_connection(&mut self, peer: &PeerId) {
        if let Some(measurement) = self.measurements.get_mut(peer) {
            (measurement.support, measurement.open_probe) = (Support::Unknown, None);
        }
    }

    pub fn get_support(&self, peer: &PeerId) -> Support {
        self.measurements.get(peer).map_or(Support::Unknown, |measurement| measurement.support)
    }
}
