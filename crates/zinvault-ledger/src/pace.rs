//! The timeouts of the lottery, which follow the weighted median of the link delays that voters report.
//!
//! Before version 5 they also set the block rate. See `journal/decisions/block-pace.md` and `journal/decisions/self-clocked-blocks.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::parameters::{PARTS_PER_MILLION, Parameters, multiply_divide};
use crate::state::State;

/// Each block has the inverse of this as its weight in the mean block interval.
const INTERVAL_SMOOTHING_BLOCKS: u64 = 16;
/// A voter is distant above this percentage of the median link delay. The spread of honest reports rarely reaches it.
const DISTANT_DELAY_PERCENT: u64 = 165;

/// The lottery's durations for the children of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pace {
    /// The one-way delay of a typical link, at most `delay_bound_ms`.
    pub link_delay_ms: u64,
    /// A request and its response between two typical operators, with their processing. Timeouts that wait for
    /// operators are multiples of this, because blocks may take faster routes.
    pub round_trip_ms: u64,
    /// The mean time between blocks while there is work.
    pub block_interval_ms: u64,
    /// The least time between the block and a child.
    pub min_delay_ms: u64,
    /// The mean time between two due tickets, apart from those that are due without a delay.
    pub lottery_mean_ms: u64,
    /// With fast blocks, the time from the start of the lottery within which a prompt candidate appears, if any exists.
    pub prompt_window_ms: u64,
    /// The time after which the next witness rank may sign.
    pub witness_timeout_ms: u64,
}

impl Pace {
    /// Scales the durations of `parameters` together, so that the lottery mean is at least 1.5 times `link_delay_ms`,
    /// or `delay_bound_ms` if that is less.
    ///
    /// With fast blocks, the minimum delay is not scaled, and the lottery mean is half of the prompt window.
    pub fn new(parameters: &Parameters, link_delay_ms: u64) -> Self {
        let link_delay_ms = link_delay_ms.min(parameters.delay_bound_ms);
        let base_ms = parameters.lottery_mean_ms;
        let scaled_ms = (link_delay_ms * 3 / 2).min(parameters.delay_bound_ms);
        let lottery_mean_ms = if parameters.protocol_version() == 1 { base_ms } else { base_ms.max(scaled_ms) };
        let min_delay_ms = multiply_divide(parameters.min_delay_ms, lottery_mean_ms, base_ms);
        let witness_timeout_ms = multiply_divide(parameters.witness_timeout_ms, lottery_mean_ms, base_ms);
        let prompt_window_ms = (parameters.min_delay_ms / 2 + 2 * link_delay_ms).min(witness_timeout_ms / 2);
        let round_trip_ms = min_delay_ms + lottery_mean_ms;
        let (min_delay_ms, lottery_mean_ms) = match parameters.rules().has_fast_blocks {
            true => (parameters.min_delay_ms, (prompt_window_ms / 2).max(1)),
            false => (min_delay_ms, lottery_mean_ms),
        };
        let block_interval_ms = min_delay_ms + lottery_mean_ms;
        Self {
            link_delay_ms,
            round_trip_ms,
            block_interval_ms,
            min_delay_ms,
            lottery_mean_ms,
            prompt_window_ms,
            witness_timeout_ms,
        }
    }

    /// Estimates the number of blocks in `round_trip_count` round trips. It is at least `round_trip_count`.
    pub fn count_blocks(&self, round_trip_count: u64) -> u64 {
        multiply_divide(round_trip_count, self.round_trip_ms, self.block_interval_ms).max(round_trip_count)
    }
}

/// The voters whose candidates usually reach a witness after it has chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DistantVoters {
    /// Over three quarters of their weight report at most this.
    pub link_delay_ms: u64,
    /// Their share of the total weight.
    pub weight_ppm: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct DelayReport {
    link_delay_ms: u32,
    /// The block that recorded the report.
    height: Height,
}

/// The latest report of each voter.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkDelays {
    reports: Arc<BTreeMap<OperatorId, DelayReport>>,
    /// `None` until more than half of the weight has reported.
    median_ms: Option<u32>,
}

impl State {
    /// Returns the pace of the tip's children. It is the slowest one until most voters have reported.
    pub fn pace(&self) -> Pace {
        let pace = Pace::new(self.parameters(), self.globals.link_delays.median_ms.map_or(u64::MAX, u64::from));
        match self.globals.mean_block_interval_us.div_ceil(1_000) {
            0 => pace,
            block_interval_ms => Pace { block_interval_ms, ..pace },
        }
    }

    /// Adds the time from the parent to the tip to the mean block interval. A stall counts as two round trips.
    pub(crate) fn record_block_interval(&mut self, interval_ms: u64) {
        if self.rules().has_fast_blocks {
            let (pace, mean_us) = (self.pace(), &mut self.globals.mean_block_interval_us);
            let sample_us = 1_000 * interval_ms.clamp(pace.min_delay_ms, 2 * pace.round_trip_ms);
            let old_us = if *mean_us == 0 { sample_us } else { *mean_us };
            *mean_us = (old_us * (INTERVAL_SMOOTHING_BLOCKS - 1) + sample_us) / INTERVAL_SMOOTHING_BLOCKS;
        }
    }

    /// Computes the ledger time that a timeout of `round_trip_count` round trips must last. It is zero while each block
    /// takes a round trip, since the timeout then counts blocks.
    pub fn compute_min_wait_ms(&self, round_trip_count: u64) -> u64 {
        if self.rules().has_fast_blocks { self.pace().round_trip_ms.saturating_mul(round_trip_count) } else { 0 }
    }

    /// Returns the least time between the tip and a child without batches.
    pub fn min_delay_ms(&self) -> u64 {
        if self.is_idle() { self.parameters().idle_interval_ms() } else { self.pace().min_delay_ms }
    }

    /// Returns how much earlier a child with batches is due, so that an upload never waits for the idle delay.
    pub fn idle_exemption_ms(&self) -> u64 {
        if self.protocol_version() == 1 { 0 } else { self.min_delay_ms().saturating_sub(self.pace().min_delay_ms) }
    }

    /// Computes the timestamp from which the tickets' delays count, when the tip's witness has `witness_rank`.
    pub fn compute_lottery_start_ms(&self, witness_rank: u16) -> u64 {
        // With fast blocks, a higher rank may have signed without any timeout.
        let rank_count = if self.rules().has_fast_blocks { 0 } else { witness_rank.into() };
        let rank_delay_ms = self.pace().witness_timeout_ms.saturating_mul(rank_count);
        self.timestamp_ms().saturating_add(self.min_delay_ms()).saturating_add(rank_delay_ms)
    }

    /// Returns the link delay that the voter last reported.
    pub fn get_reported_link_delay_ms(&self, operator_id: &OperatorId) -> Option<u64> {
        self.globals.link_delays.reports.get(operator_id).map(|report| report.link_delay_ms.into())
    }

    /// Finds the voters that report a link delay far above the median, and a round trip within the witness timeout.
    pub fn find_distant_voters(&self) -> Option<DistantVoters> {
        let (Pace { link_delay_ms, witness_timeout_ms, .. }, voters) = (self.pace(), self.voters());
        let distant_delays_ms = link_delay_ms * DISTANT_DELAY_PERCENT / 100 + 1..=witness_timeout_ms / 2;
        let mut weighted_delays: Vec<_> = (voters.voters.iter())
            .filter_map(|voter| Some((self.get_reported_link_delay_ms(&voter.operator_id)?, voter.weight)))
            .filter(|(delay_ms, _)| distant_delays_ms.contains(delay_ms))
            .collect();
        weighted_delays.sort_unstable();
        let weight = weighted_delays.iter().map(|(_, weight)| weight).sum();
        Some(DistantVoters {
            link_delay_ms: find_delay_above_weight(weighted_delays, multiply_divide(weight, 3, 4))?,
            weight_ppm: multiply_divide(weight, PARTS_PER_MILLION, voters.compute_total_weight()),
        })
    }

    /// Records a report that a voter signed at `signing_height`, unless it had not seen its previous one by then.
    pub(crate) fn record_link_delay(
        &mut self,
        operator_id: OperatorId,
        link_delay_ms: u32,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let height = self.height();
        let previous_height = self.globals.link_delays.reports.get(&operator_id).map_or(0, |report| report.height);
        let is_voter = self.voters().find_voter(&operator_id).is_some();
        ensure!(is_voter && (previous_height..height).contains(&signing_height), BatchError::Stale);
        Arc::make_mut(&mut self.globals.link_delays.reports).insert(operator_id, DelayReport { link_delay_ms, height });
        Ok(())
    }

    /// Drops the reports of former voters and computes the median. A voter without a report counts as slowest.
    pub(crate) fn update_pace(&mut self) {
        let (voters, delays) = (&self.globals.voters, &mut self.globals.link_delays);
        let mut weighted_delays: Vec<_> = (voters.voters.iter())
            .filter_map(|voter| Some((delays.reports.get(&voter.operator_id)?.link_delay_ms, voter.weight)))
            .collect();
        if weighted_delays.len() < delays.reports.len() {
            Arc::make_mut(&mut delays.reports).retain(|operator_id, _| voters.find_voter(operator_id).is_some());
        }
        weighted_delays.sort_unstable();
        delays.median_ms = find_delay_above_weight(weighted_delays, voters.compute_total_weight() / 2);
    }
}

/// Finds the first delay at which the cumulative weight exceeds `min_weight`.
fn find_delay_above_weight<T>(weighted_delays: Vec<(T, u64)>, min_weight: u64) -> Option<T> {
    let mut cumulative_weight = 0;
    weighted_delays.into_iter().find_map(|(delay, weight)| {
        cumulative_weight += weight;
        (cumulative_weight > min_weight).then_some(delay)
    })
}
