//! Refuses the busiest flows while many of them together overload the sealers. See `journal/decisions/gateway-overload.md`.
//!
//! A volume is sealed in order, so an accepted filing delays all later ones. The holders' sealing wait shows an
//! overload, but arrives too late to regulate it. The pending uploads are therefore kept to those that the recent rate
//! of receipts finishes in a little more than the normal time, and each flow gets an equal share of that rate.
//! Migrations use other volumes, and are left out.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;
use zinvault_client::{DecayedCount, FlowId};
use zinvault_ledger::ids::AccountId;

/// The time constants of a flow's count of accepted uploads, and of the count of all receipts.
const USAGE_PERIOD: Duration = Duration::from_secs(20);
const RECEIPT_PERIOD: Duration = Duration::from_secs(6);
/// An overload starts at the first sealing wait, and continues at the second.
const START_WAIT: Duration = Duration::from_millis(400);
const CONTINUATION_WAIT: Duration = Duration::from_millis(250);
/// It ends after this time without such a report.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// The share is the mean usage when the pending uploads need this multiple of the normal time to a receipt.
const TARGET_LATENCY_FACTOR: f64 = 1.8;
/// Up to this fraction of those uploads no flow is refused. The share is inversely proportional to the excess.
const UNLIMITED_FRACTION: f64 = 0.8;
/// The factor by which a receipt moves the estimate of the median latency toward its own.
const MEDIAN_STEP_FACTOR: f64 = 1.03;
/// The normal latency until a receipt has shown it.
const DEFAULT_LATENCY: Duration = Duration::from_secs(3);
/// A flow whose only recent upload was about [`USAGE_PERIOD`] ago is always accepted.
const MIN_SHARE: f64 = 0.5;
/// A flow with less usage is forgotten.
const MIN_USAGE: f64 = 0.1;
/// Fewer flows turn into migrations before they fill the ordinary volumes.
const MIN_FLOW_COUNT: usize = 8;
/// A gateway with fewer pending uploads adds little to an overload.
const MIN_PENDING_COUNT: u64 = 32;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// What the gateway knows of the network's load when an upload arrives.
#[derive(Clone, Copy)]
pub(super) struct LoadSample {
    /// See [`zinvault_client::Client::estimate_sealing_wait`].
    pub sealing_wait: Option<Duration>,
    /// The uploads of all flows but migrations that have no result yet.
    pub pending_count: u64,
}

/// The recent uploads of each flow.
#[derive(Default)]
pub(super) struct FlowShares {
    usages: HashMap<(AccountId, FlowId), DecayedCount>,
    total_usage: DecayedCount,
    receipts: DecayedCount,
    /// The median time to a receipt outside an overload.
    normal_latency: Option<Duration>,
    /// The last sign of the current overload.
    overload_time: Option<Instant>,
    overload_start_time: Option<Instant>,
    sweep_time: Option<Instant>,
}

impl FlowShares {
    /// Returns the time until `flow` is below its share, if it is not now.
    pub fn find_delay(&mut self, flow: (AccountId, FlowId), load: LoadSample) -> Option<Duration> {
        if load.sealing_wait >= Some(if self.is_overloaded() { CONTINUATION_WAIT } else { START_WAIT }) {
            if !self.is_overloaded() {
                self.overload_start_time = Some(Instant::now());
            }
            self.overload_time = Some(Instant::now());
        }
        if !self.is_overloaded() || self.usages.len() < MIN_FLOW_COUNT || load.pending_count < MIN_PENDING_COUNT {
            return None;
        }
        let target_latency = self.normal_latency.unwrap_or(DEFAULT_LATENCY).mul_f64(TARGET_LATENCY_FACTOR);
        let target_count = self.estimate_receipt_rate() * target_latency.as_secs_f64();
        let pending_fraction = load.pending_count as f64 / target_count.max(MIN_PENDING_COUNT as f64);
        let excess_fraction = Some(pending_fraction - UNLIMITED_FRACTION).filter(|excess| *excess > 0.0)?;
        let share_factor = (1.0 - UNLIMITED_FRACTION) / excess_fraction;
        let mean_usage = self.total_usage.get_count(USAGE_PERIOD) / self.usages.len() as f64;
        let (usage, share) =
            (self.usages.get(&flow)?.get_count(USAGE_PERIOD), MIN_SHARE.max(mean_usage * share_factor));
        // After the target latency, the uploads that make the share so small have ended.
        (usage > share).then(|| USAGE_PERIOD.mul_f64((usage / share).ln()).min(target_latency))
    }

    /// Counts an accepted upload of `flow`.
    pub fn add_upload(&mut self, flow: (AccountId, FlowId)) {
        if self.sweep_time.is_none_or(|time| time.elapsed() >= SWEEP_INTERVAL) {
            self.sweep_time = Some(Instant::now());
            self.usages.retain(|_, usage| usage.get_count(USAGE_PERIOD) >= MIN_USAGE);
            self.usages.shrink_to(2 * self.usages.len());
        }
        self.usages.entry(flow).or_default().add_event(USAGE_PERIOD);
        self.total_usage.add_event(USAGE_PERIOD);
    }

    /// Counts a receipt that has taken `latency`.
    pub fn add_receipt(&mut self, latency: Duration) {
        self.receipts.add_event(RECEIPT_PERIOD);
        if !self.is_overloaded() {
            let median = self.normal_latency.unwrap_or(latency);
            self.normal_latency =
                Some(latency.clamp(median.div_f64(MEDIAN_STEP_FACTOR), median.mul_f64(MEDIAN_STEP_FACTOR)));
        }
    }

    /// Estimates the receipts a second. The time before the overload has no weight, since the rate then was the offered one.
    fn estimate_receipt_rate(&self) -> f64 {
        let duration = self.overload_start_time.map_or(Duration::MAX, |time| time.elapsed().max(RECEIPT_PERIOD / 2));
        let weight = 1.0 - (-duration.div_duration_f64(RECEIPT_PERIOD)).exp();
        self.receipts.get_count(RECEIPT_PERIOD) / (RECEIPT_PERIOD.as_secs_f64() * weight)
    }

    fn is_overloaded(&self) -> bool {
        self.overload_time.is_some_and(|time| time.elapsed() < OVERLOAD_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::prelude::*;

    use super::*;

    const STEP: Duration = Duration::from_millis(20);
    /// The sealers finish one upload in a step.
    const CAPACITY_PER_S: f64 = 50.0;
    const UNLOADED_LATENCY: Duration = Duration::from_secs(2);
    const REPORT_DELAY_STEPS: usize = 50;
    const FLOW_COUNT: u64 = 200;
    const FIRST_LIGHT_FLOW_ID: FlowId = 100;

    #[derive(Debug, Default)]
    struct Outcome {
        utilization: f64,
        max_latency: Duration,
        /// Of the uploads after the first ten seconds of the load.
        max_later_latency: Duration,
        refusal_count: usize,
        light_refusal_fraction: f64,
    }

    /// Zipf-distributed flows offer a fifth of the capacity for 10 s, and then `load_factor` capacities for a minute.
    async fn simulate_load(load_factor: f64, seed: u64) -> Outcome {
        let (mut shares, mut outcome, mut light_counts) = (FlowShares::default(), Outcome::default(), [0.0; 2]);
        let (mut random, start_time) = (StdRng::seed_from_u64(seed), Instant::now());
        let weight_sum: f64 = (1..=FLOW_COUNT).map(|rank| 1.0 / rank as f64).sum();
        let (mut unsealed_times, mut sealed_uploads) = (VecDeque::new(), VecDeque::<(Instant, Instant)>::new());
        let mut reports = VecDeque::from([Duration::ZERO; REPORT_DELAY_STEPS]);
        for step in 0..3_500 {
            tokio::time::advance(STEP).await;
            let (is_loaded, sealing_wait) = (step >= 500, reports.pop_front());
            for flow_id in 1..=FLOW_COUNT {
                if random.random_bool(if is_loaded { load_factor } else { 0.2 } / weight_sum / flow_id as f64) {
                    let (flow, pending_count) =
                        ((AccountId::ZERO, flow_id), unsealed_times.len() + sealed_uploads.len());
                    let delay =
                        shares.find_delay(flow, LoadSample { sealing_wait, pending_count: pending_count as u64 });
                    light_counts[usize::from(delay.is_some())] += f64::from(flow_id >= FIRST_LIGHT_FLOW_ID);
                    outcome.refusal_count += usize::from(delay.is_some());
                    if delay.is_none() {
                        shares.add_upload(flow);
                        unsealed_times.push_back(Instant::now());
                    }
                }
            }
            if let Some(send_time) = unsealed_times.pop_front() {
                sealed_uploads.push_back((send_time, Instant::now() + UNLOADED_LATENCY));
                outcome.utilization += f64::from(is_loaded) / (60.0 * CAPACITY_PER_S);
            }
            if let Some((send_time, _)) = sealed_uploads.pop_front_if(|(_, end_time)| *end_time <= Instant::now()) {
                shares.add_receipt(send_time.elapsed());
                outcome.max_latency = outcome.max_latency.max(send_time.elapsed());
                if send_time > start_time + Duration::from_secs(20) {
                    outcome.max_later_latency = outcome.max_later_latency.max(send_time.elapsed());
                }
            }
            reports.push_back(STEP * unsealed_times.len() as u32);
        }
        Outcome { light_refusal_fraction: light_counts[1] / (light_counts[0] + light_counts[1]), ..outcome }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_the_sealers_busy_and_their_backlog_short() {
        for seed in 0..5 {
            let outcome = simulate_load(3.0, seed).await;
            assert!(outcome.utilization > 0.95 && outcome.light_refusal_fraction < 0.25, "{outcome:?}");
            assert!(outcome.max_latency < 3 * UNLOADED_LATENCY, "{outcome:?}");
            assert!(outcome.max_later_latency < 2 * UNLOADED_LATENCY, "{outcome:?}");
            assert_eq!(simulate_load(0.7, seed).await.refusal_count, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn dominant_flow_is_not_refused_while_receipts_take_the_normal_time() {
        let (mut shares, busy_flow) = (FlowShares::default(), (AccountId::ZERO, 0));
        let pending_count = (CAPACITY_PER_S * UNLOADED_LATENCY.as_secs_f64()) as u64;
        for step in 0..2_000 {
            tokio::time::advance(STEP).await;
            let load = LoadSample { sealing_wait: (step > 1_000).then_some(START_WAIT), pending_count };
            assert_eq!(shares.find_delay(busy_flow, load), None);
            shares.add_upload(if step % 10 == 0 { (AccountId::ZERO, step) } else { busy_flow });
            shares.add_receipt(UNLOADED_LATENCY);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_flow_among_many_is_refused_and_only_during_an_overload() {
        let (mut shares, busy_flow) = (FlowShares::default(), (AccountId::ZERO, 0));
        let overload = LoadSample { sealing_wait: Some(START_WAIT), pending_count: 1_000 };
        (0..4).for_each(|_| shares.add_upload(busy_flow));
        assert_eq!(shares.find_delay(busy_flow, overload), None);
        (1..50).for_each(|flow_id| shares.add_upload((AccountId::ZERO, flow_id)));
        assert_eq!(shares.find_delay(busy_flow, overload), Some(DEFAULT_LATENCY.mul_f64(TARGET_LATENCY_FACTOR)));
        assert_eq!(shares.find_delay((AccountId::ZERO, 50), overload), None);
        assert_eq!(shares.find_delay(busy_flow, LoadSample { pending_count: MIN_PENDING_COUNT - 1, ..overload }), None);
        for is_refused in [true, false] {
            tokio::time::advance(OVERLOAD_TIMEOUT / 2).await;
            assert_eq!(
                shares.find_delay(busy_flow, LoadSample { sealing_wait: None, ..overload }).is_some(),
                is_refused
            );
        }

        let delay = shares.find_delay((AccountId::ZERO, 1), overload).unwrap();
        tokio::time::advance(delay + Duration::from_millis(1)).await;
        assert_eq!(shares.find_delay((AccountId::ZERO, 1), overload), None);
        tokio::time::advance(USAGE_PERIOD * 5).await;
        shares.add_upload(busy_flow);
        assert_eq!(shares.usages.len(), 1);
    }
}
