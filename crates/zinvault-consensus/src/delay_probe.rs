//! Measures the delay of this node's links by round trips to a sample of the voters.
//!
//! The sample is drawn by weight and not from the connected peers, since a minority can connect to everybody. A reply
//! must repeat a random nonce, so a peer can delay it but not send it early.

use std::collections::{BTreeMap, VecDeque};

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_seal::Hash;

use crate::action::PeerId;

const TARGET_COUNT: usize = 15;
/// A round trip is an outlier above this many times the slowest of the fastest third. Those who delay their replies are
/// often the majority of a sample if they hold nearly half of the weight, but rarely two thirds of it.
const OUTLIER_FACTOR: u64 = 3;
/// The oldest target is replaced after this many rounds.
const ROUNDS_PER_REPLACEMENT: u64 = 24;
/// A link's delay is its lowest of this many rounds, which leaves out dialing and most queueing.
const REMEMBERED_ROUND_COUNT: usize = 3;

#[derive(Debug)]
struct Ping {
    nonce: u64,
    sent_ms: u64,
    round_trip_ms: Option<u64>,
}

#[derive(Debug)]
struct Target {
    peer: PeerId,
    /// Newest first.
    pings: VecDeque<Ping>,
}

#[derive(Debug)]
pub(crate) struct DelayProbe {
    random: ChaCha8Rng,
    targets: VecDeque<Target>,
    round_count: u64,
    pub next_round_ms: u64,
    /// The earliest time of the node's next report to the ledger.
    pub next_report_ms: u64,
}

impl DelayProbe {
    pub fn new(seed: Hash) -> Self {
        let random = ChaCha8Rng::from_seed(seed.0);
        Self { random, targets: VecDeque::new(), round_count: 0, next_round_ms: 0, next_report_ms: 0 }
    }

    /// Starts a round among the voters of `weights`, and returns the nonce to send to each target.
    pub fn start_round(&mut self, now_ms: u64, weights: &BTreeMap<PeerId, u64>) -> Vec<(PeerId, u64)> {
        self.round_count += 1;
        if self.round_count.is_multiple_of(ROUNDS_PER_REPLACEMENT) {
            self.targets.pop_front();
        }
        self.targets.retain(|target| weights.contains_key(&target.peer));
        if self.targets.len() < TARGET_COUNT
            && let Ok(distribution) = WeightedIndex::new(weights.values())
        {
            let indices = (&mut self.random).sample_iter(distribution).take(TARGET_COUNT - self.targets.len());
            let peers = indices.filter_map(|index| weights.keys().nth(index));
            self.targets.extend(peers.map(|&peer| Target { peer, pings: VecDeque::new() }));
        }
        let send_ping = |target: &mut Target| {
            let nonce = self.random.random();
            target.pings.truncate(REMEMBERED_ROUND_COUNT - 1);
            target.pings.push_front(Ping { nonce, sent_ms: now_ms, round_trip_ms: None });
            (target.peer, nonce)
        };
        self.targets.iter_mut().map(send_ping).collect()
    }

    pub fn handle_reply(&mut self, now_ms: u64, peer: PeerId, nonce: u64) {
        let pings = self.targets.iter_mut().filter(|target| target.peer == peer).flat_map(|target| &mut target.pings);
        for ping in pings.filter(|ping| ping.nonce == nonce) {
            ping.round_trip_ms.get_or_insert(now_ms - ping.sent_ms);
        }
    }

    /// Computes the median one-way delay without outliers, if the majority of the targets has replied.
    pub fn compute_median_delay_ms(&self) -> Option<u64> {
        let get_round_trip_ms = |target: &Target| target.pings.iter().filter_map(|ping| ping.round_trip_ms).min();
        let mut round_trips_ms: Vec<_> = self.targets.iter().filter_map(get_round_trip_ms).collect();
        round_trips_ms.sort_unstable();
        // In the first round, the missing replies are those of the slowest links.
        let min_count = if self.round_count > 1 { TARGET_COUNT / 2 + 1 } else { TARGET_COUNT };
        (round_trips_ms.len() >= min_count).then(|| {
            let max_ms = OUTLIER_FACTOR * round_trips_ms[(round_trips_ms.len() - 1) / 3];
            round_trips_ms[round_trips_ms.partition_point(|&round_trip_ms| round_trip_ms <= max_ms) / 2] / 2
        })
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::crypto::PublicKey;

    use super::*;

    fn run_round(probe: &mut DelayProbe, now_ms: u64, round_trip_ms: Option<u64>) -> Option<u64> {
        let weights = (0..40).map(|index| (PublicKey([index; 32]), 1)).collect();
        for (peer, nonce) in probe.start_round(now_ms, &weights) {
            probe.handle_reply(now_ms, peer, nonce.wrapping_add(1));
            probe.handle_reply(now_ms, PublicKey([255; 32]), nonce);
            if let Some(round_trip_ms) = round_trip_ms {
                probe.handle_reply(now_ms + round_trip_ms, peer, nonce);
            }
        }
        probe.compute_median_delay_ms()
    }

    #[test]
    fn estimate_ignores_forged_replies_and_spikes_and_follows_a_lasting_change() {
        let mut probe = DelayProbe::new(Hash::ZERO);
        let round_trips_ms = [None, Some(200), Some(3_000), Some(3_000), Some(3_000), Some(100), None, None, None];
        let estimates: Vec<_> =
            (0..).zip(round_trips_ms).map(|(index, ms)| run_round(&mut probe, index * 5_000, ms)).collect();
        assert_eq!(estimates, [None, Some(100), Some(100), Some(100), Some(1_500), Some(50), Some(50), Some(50), None]);
    }
}
