//! Measures how far this node and the witnesses have fallen behind. See `journal/decisions/overload.md`.

use std::collections::{BTreeMap, VecDeque};

use zinvault_ledger::ids::Height;

use crate::action::PeerId;

/// The time constant of the moving average.
const SMOOTHING_MS: u64 = 500;
/// A longer wait counts as this, so that the average is back to zero a few seconds after any pause.
const MAX_WAIT_MS: u64 = 10_000;
/// The average is rounded down to a multiple of this, because each change makes a new view.
const RESOLUTION_MS: u64 = 50;
/// A longer wait counts only if most voters share it, since those who flood can make their own queues as long as they
/// like. This much slows an entry holder's batches, but closes no admission.
const MAX_MINORITY_WAIT_MS: u64 = 200;
/// The number of heights whose witness latency is kept.
const LATENCY_SAMPLE_COUNT: usize = 8;
/// The index of the sample that counts, among those sorted. A minority of slow witnesses rarely moves it.
const LATENCY_QUANTILE_INDEX: usize = 2;

/// The number of rounds whose vote step is kept.
const VOTE_STEP_SAMPLE_COUNT: usize = 9;

/// The moving average of the time for which inputs wait for the engine.
#[derive(Debug, Default)]
pub(crate) struct QueueDelay {
    average_us: u64,
    sample_ms: u64,
    voter_waits: BTreeMap<PeerId, VoterWait>,
}

/// The longest wait among the messages of one voter that were last taken together, at `sample_ms`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct VoterWait {
    sample_ms: u64,
    wait_ms: u64,
    weight: u64,
}

impl QueueDelay {
    /// Computes one sample from the sender, its weight and the wait of each message that is taken at `now_ms`.
    ///
    /// It is the longest wait of two voters. Above [`MAX_MINORITY_WAIT_MS`], it is at most the weighted median of the
    /// voters that were heard within `window_ms`.
    pub fn combine_waits(
        &mut self,
        now_ms: u64,
        window_ms: u64,
        messages: impl Iterator<Item = (PeerId, u64, u64)>,
    ) -> u64 {
        let mut waits_by_peer = BTreeMap::new();
        for (peer, weight, wait_ms) in messages {
            let known = self.voter_waits.entry(peer).or_default();
            *known = VoterWait { sample_ms: now_ms, wait_ms, weight }.max(*known);
            waits_by_peer.insert(peer, known.wait_ms);
        }
        let mut waits_ms = Vec::from_iter(waits_by_peer.into_values());
        waits_ms.sort_unstable();
        let wait_ms = waits_ms.into_iter().nth_back(1).unwrap_or(0);
        if wait_ms <= MAX_MINORITY_WAIT_MS {
            return wait_ms;
        }
        self.voter_waits.retain(|_, wait| wait.sample_ms + window_ms >= now_ms);
        self.compute_median_wait_ms().clamp(MAX_MINORITY_WAIT_MS, wait_ms)
    }

    fn compute_median_wait_ms(&self) -> u64 {
        let mut waits = Vec::from_iter(self.voter_waits.values());
        waits.sort_unstable_by_key(|wait| wait.wait_ms);
        let (half_weight, mut cumulative_weight) = (waits.iter().map(|wait| wait.weight).sum::<u64>() / 2, 0);
        let median = waits.into_iter().rfind(|wait| {
            cumulative_weight += wait.weight;
            cumulative_weight > half_weight
        });
        median.map_or(0, |wait| wait.wait_ms)
    }

    /// Adds a sample, whose weight grows with the time since the previous one.
    pub fn record_wait(&mut self, now_ms: u64, wait_ms: u64) {
        let weight = now_ms.saturating_sub(self.sample_ms).min(SMOOTHING_MS);
        let sum_us = self.average_us * SMOOTHING_MS + 1_000 * wait_ms.min(MAX_WAIT_MS) * weight;
        (self.average_us, self.sample_ms) = (sum_us / (SMOOTHING_MS + weight), now_ms);
    }

    /// Returns the average without the rounding of [`Self::get_average_ms`].
    pub fn get_exact_average_ms(&self) -> u64 {
        self.average_us / 1_000
    }

    pub fn get_average_ms(&self) -> u64 {
        self.get_exact_average_ms() / RESOLUTION_MS * RESOLUTION_MS
    }
}

/// How long it has recently taken from a height's first candidate until the block of its first witness was applied.
#[derive(Debug, Default)]
pub(crate) struct WitnessLatency {
    /// Newest first.
    samples_ms: VecDeque<u64>,
    last_height: Height,
    pub typical_ms: u64,
}

impl WitnessLatency {
    /// Adds the sample of `height`, unless that has one.
    pub fn record_block(&mut self, height: Height, latency_ms: u64) {
        if height > self.last_height {
            self.last_height = height;
            self.samples_ms.push_front(latency_ms);
            self.samples_ms.resize(LATENCY_SAMPLE_COUNT, 0);
            self.typical_ms = *Vec::from(self.samples_ms.clone()).select_nth_unstable(LATENCY_QUANTILE_INDEX).1;
        }
    }
}

/// How long it has recently taken from this node's precommit until it had those of a quorum.
#[derive(Debug, Default)]
pub(crate) struct VoteStep {
    /// Newest first.
    samples_ms: VecDeque<u64>,
    /// The target's height and the time of the precommit that waits for its quorum.
    open_precommit: Option<(Height, u64)>,
}

impl VoteStep {
    pub fn record_precommit(&mut self, now_ms: u64, target_height: Height, certified_height: Height) {
        let is_repeated = self.open_precommit.is_some_and(|(height, _)| height == target_height);
        if target_height > certified_height && !is_repeated {
            self.open_precommit = Some((target_height, now_ms));
        }
    }

    pub fn record_certified_height(&mut self, now_ms: u64, certified_height: Height) {
        if let Some((_, start_ms)) = self.open_precommit.take_if(|(height, _)| *height <= certified_height) {
            self.samples_ms.push_front(now_ms - start_ms);
            self.samples_ms.truncate(VOTE_STEP_SAMPLE_COUNT);
        }
    }

    /// Returns the median, or zero without a sample.
    pub fn get_typical_ms(&self) -> u64 {
        let mut samples_ms = Vec::from(self.samples_ms.clone());
        samples_ms.sort_unstable();
        samples_ms.get(samples_ms.len() / 2).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::crypto::PublicKey;

    use super::*;

    #[test]
    fn witness_latency_needs_six_slow_heights_to_rise_and_three_fast_ones_to_fall() {
        let mut latency = WitnessLatency::default();
        let mut record_blocks = |heights: &[Height], latency_ms| {
            heights.iter().for_each(|&height| latency.record_block(height, latency_ms));
            latency.typical_ms
        };
        assert_eq!([record_blocks(&[1, 2, 3, 4, 5, 5, 5], 900), record_blocks(&[6], 900)], [0, 900]);
        assert_eq!([record_blocks(&[7, 8], 100), record_blocks(&[9], 100)], [900, 100]);
    }

    #[test]
    fn vote_step_counts_from_the_first_sending_of_a_precommit_and_ignores_a_minority_of_rounds() {
        let mut step = VoteStep::default();
        let mut run_round = |height: Height, duration_ms| {
            let start_ms = 10_000 * height;
            step.record_precommit(start_ms, height, height - 1);
            step.record_certified_height(start_ms + 1, height - 1);
            step.record_precommit(start_ms + 2, height, height - 1);
            step.record_certified_height(start_ms + duration_ms, height);
            step.get_typical_ms()
        };
        assert!((1..=9).all(|height| run_round(height, 100) == 100));
        assert!((10..=13).all(|height| run_round(height, 5_000) == 100));
        assert_eq!(run_round(14, 5_000), 5_000);
    }

    #[test]
    fn long_wait_counts_only_if_most_of_the_recently_heard_weight_shares_it() {
        let mut delay = QueueDelay::default();
        let mut combine_waits = |now_ms, indices: std::ops::Range<u8>, wait_ms| {
            let get_weight = |index| if index < 10 { 100 } else { 1 };
            let messages = indices.map(|index| (PublicKey([index; 32]), get_weight(index), wait_ms));
            delay.combine_waits(now_ms, 10_000, messages)
        };
        assert_eq!(combine_waits(0, 0..10, 5), 5);
        assert_eq!(combine_waits(1, 0..1, 9_000), 0);
        assert_eq!(combine_waits(2, 10..50, 9_000), MAX_MINORITY_WAIT_MS);
        assert_eq!(combine_waits(3, 0..4, 9_000), MAX_MINORITY_WAIT_MS);
        assert_eq!(combine_waits(4, 4..6, 800), 800);
        assert_eq!(combine_waits(5, 0..4, 9_000), 800);
        assert_eq!(combine_waits(20_000, 0..2, 3_000), 3_000);
    }

    #[test]
    fn queue_delay_ignores_one_long_wait_and_follows_a_lasting_one_in_both_directions() {
        let (mut delay, mut now_ms) = (QueueDelay::default(), 0);
        let mut run_for = |duration_ms: u64, wait_ms| {
            for _ in 0..duration_ms / 10 {
                now_ms += 10;
                delay.record_wait(now_ms, wait_ms);
            }
            delay.get_average_ms()
        };
        assert_eq!([run_for(1_000, 3), run_for(10, 900), run_for(3_000, 420)], [0, 0, 400]);
        assert_eq!([run_for(10_000, u64::MAX), run_for(3_000, 0)], [MAX_WAIT_MS - RESOLUTION_MS, 0]);
    }
}
