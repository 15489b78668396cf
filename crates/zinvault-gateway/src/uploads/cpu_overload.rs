//! Refuses the busiest flows while the gateway's own threads are behind. See `journal/decisions/gateway-cpu-overload.md`.
//!
//! Ready tasks run in order of arrival, so every further request delays each step of the accepted uploads, and of
//! following the chain. The other limits cannot see that: without deliveries and blocks, the network seems paused.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use zinvault_client::wire::{RetryScope, WireError};
use zinvault_client::{DecayedCount, FlowId};
use zinvault_ledger::ids::AccountId;

/// With fewer pending uploads in all, or in a flow, they are not the cause of a delay, and nothing is refused.
const MIN_PENDING_COUNT: u64 = 256;
const MIN_FLOW_PENDING_COUNT: u64 = 4;
/// An overload starts at the first scheduling delay. Flows are then refused above the second.
const START_DELAY: Duration = Duration::from_millis(400);
const TARGET_DELAY: Duration = Duration::from_millis(50);
/// An overload ends after this time without a delay above the target.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time between the starts of two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The time constant of the rate at which uploads end.
const RATE_PERIOD: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

type FlowKey = (AccountId, FlowId);

/// Measures how long a task that another thread has woken waits for its turn.
#[derive(Default)]
struct DelayProbe {
    start_time: Option<Instant>,
    is_running: bool,
    /// The end of the last finished probe, and its duration.
    last_result: Option<(Instant, Duration)>,
}

impl DelayProbe {
    /// Returns whether the caller must run a probe, and then call [`Self::finish_probe`].
    fn try_start_probe(&mut self) -> bool {
        let is_due = !self.is_running && self.start_time.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL);
        if is_due {
            (self.start_time, self.is_running) = (Some(Instant::now()), true);
        }
        is_due
    }

    fn finish_probe(&mut self) {
        self.is_running = false;
        self.last_result = self.start_time.map(|time| (Instant::now(), time.elapsed()));
    }

    /// A result counts for twice its duration, so that one stall of the process is soon forgotten.
    fn get_delay(&self) -> Duration {
        let running_delay = self.start_time.filter(|_| self.is_running).map(|time| time.elapsed());
        let last_result = self.last_result.filter(|(end_time, delay)| end_time.elapsed() < 2 * *delay);
        running_delay.max(last_result.map(|(_, delay)| delay)).unwrap_or_default()
    }
}

#[derive(Default)]
struct Load {
    pending_counts: HashMap<FlowKey, u64>,
    total_count: u64,
    ended_uploads: DecayedCount,
    /// The last sign of the current overload.
    overload_time: Option<Instant>,
}

impl Load {
    /// Returns the time until `flow` is below its share of the pending uploads, if it is not now.
    fn find_retry_delay(&mut self, flow: FlowKey, scheduling_delay: Duration) -> Option<Duration> {
        let is_overloaded = self.overload_time.is_some_and(|time| time.elapsed() < OVERLOAD_TIMEOUT);
        let min_delay = if is_overloaded { TARGET_DELAY } else { START_DELAY };
        if self.total_count < MIN_PENDING_COUNT || scheduling_delay < min_delay {
            return None;
        }
        self.overload_time = Some(Instant::now());
        let mean_count = self.total_count as f64 / self.pending_counts.len() as f64;
        let share = (mean_count * TARGET_DELAY.div_duration_f64(scheduling_delay)).max(MIN_FLOW_PENDING_COUNT as f64);
        let own_count = Some(*self.pending_counts.get(&flow)? as f64).filter(|count| *count >= share)?;
        // All flows drain in about the same time, which is that of all pending uploads at the recent rate.
        let rate = self.ended_uploads.get_count(RATE_PERIOD) / RATE_PERIOD.as_secs_f64();
        let delay_s = self.total_count as f64 / rate * (own_count + 1.0 - share) / own_count;
        Some(Duration::from_secs_f64(delay_s.min(MAX_RETRY_DELAY.as_secs_f64())).max(MIN_RETRY_DELAY))
    }

    fn add_upload(&mut self, flow: FlowKey) {
        *self.pending_counts.entry(flow).or_default() += 1;
        self.total_count += 1;
    }

    fn remove_upload(&mut self, flow: FlowKey) {
        if let Entry::Occupied(mut entry) = self.pending_counts.entry(flow) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
            self.total_count -= 1;
            self.ended_uploads.add_event(RATE_PERIOD);
        }
    }
}

/// The uploads that have no result yet, and the scheduling delay of the runtime that serves them.
#[derive(Default)]
pub(super) struct CpuGuard {
    load: Mutex<Load>,
    probe: Mutex<DelayProbe>,
}

/// An upload that counts toward the gateway's load until it is dropped.
pub(super) struct CpuSlot {
    guard: Arc<CpuGuard>,
    flow: FlowKey,
}

impl Drop for CpuSlot {
    fn drop(&mut self) {
        self.guard.load.lock().remove_upload(self.flow);
    }
}

impl CpuGuard {
    /// Refuses an upload of `flow` if the gateway is short of CPU, and the flow has its share of the pending uploads.
    pub fn check_flow(self: &Arc<Self>, flow: FlowKey) -> Result<(), WireError> {
        if self.load.lock().total_count < MIN_PENDING_COUNT {
            return Ok(());
        }
        let scheduling_delay = self.measure_scheduling_delay();
        let Some(delay) = self.load.lock().find_retry_delay(flow, scheduling_delay) else { return Ok(()) };
        let message = "the gateway is short of CPU, and this program and directory have their share of its uploads";
        Err(WireError::new_busy(RetryScope::Account, delay.as_millis() as u64, message))
    }

    /// Counts an admitted upload of `flow`.
    pub fn add_upload(self: &Arc<Self>, flow: FlowKey) -> CpuSlot {
        self.load.lock().add_upload(flow);
        CpuSlot { guard: self.clone(), flow }
    }

    /// Returns the current delay, and starts a probe if one is due.
    fn measure_scheduling_delay(self: &Arc<Self>) -> Duration {
        let mut probe = self.probe.lock();
        if probe.try_start_probe() {
            let guard = self.clone();
            // The wake-up by a blocking thread takes the runtime's shared queue, like the result of a disk operation.
            tokio::spawn(async move {
                drop(tokio::task::spawn_blocking(|| ()).await);
                guard.probe.lock().finish_probe();
            });
        }
        probe.get_delay()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::time::advance;

    use super::*;

    const MIGRATION: FlowKey = (AccountId::ZERO, 0);
    const BUSY_FLOW: FlowKey = (AccountId::ZERO, 1);
    const LIGHT_FLOW: FlowKey = (AccountId::ZERO, 2);
    const NEW_FLOW: FlowKey = (AccountId::ZERO, 3);

    fn build_load(migration_count: u64) -> Load {
        let mut load = Load::default();
        for (flow, count) in [(MIGRATION, migration_count), (BUSY_FLOW, 20), (LIGHT_FLOW, MIN_FLOW_PENDING_COUNT - 1)] {
            (0..count).for_each(|_| load.add_upload(flow));
        }
        load
    }

    fn list_refusals(load: &mut Load, delay: Duration) -> [bool; 4] {
        [MIGRATION, BUSY_FLOW, LIGHT_FLOW, NEW_FLOW].map(|flow| load.find_retry_delay(flow, delay).is_some())
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_needs_a_backlog_and_a_delay_and_spares_light_flows() {
        let long_delay = Duration::from_secs(3_600);
        assert_eq!(list_refusals(&mut build_load(200), long_delay), [false; 4]);
        let mut load = build_load(1_000);
        assert_eq!(list_refusals(&mut load, START_DELAY / 2), [false; 4]);
        assert_eq!(list_refusals(&mut load, START_DELAY), [true, false, false, false]);
        assert_eq!(list_refusals(&mut load, long_delay), [true, true, false, false]);
        assert_eq!(list_refusals(&mut load, TARGET_DELAY), [true, false, false, false]);
        assert_eq!(list_refusals(&mut load, TARGET_DELAY / 2), [false; 4]);
        advance(OVERLOAD_TIMEOUT).await;
        assert_eq!(list_refusals(&mut load, TARGET_DELAY), [false; 4]);
    }

    /// 100 uploads end in a second, and the flow is below its share once 300 of its 600 have.
    #[tokio::test(start_paused = true)]
    async fn flow_is_accepted_after_its_retry_delay() {
        let mut load = Load::default();
        (0..600).for_each(|_| load.add_upload(MIGRATION));
        assert_eq!(load.find_retry_delay(MIGRATION, START_DELAY), Some(MAX_RETRY_DELAY));
        for _ in 0..2_000 {
            advance(Duration::from_millis(10)).await;
            load.remove_upload(MIGRATION);
            load.add_upload(MIGRATION);
            load.find_retry_delay(MIGRATION, START_DELAY);
        }
        let delay = load.find_retry_delay(MIGRATION, 2 * TARGET_DELAY).unwrap();
        assert!((2_950..3_050).contains(&delay.as_millis()), "the delay is {delay:?}");
    }

    /// Each upload has ten steps of 1 ms, which wait in one queue, and then 2 s in the network. A migration offers three
    /// times the capacity for a minute, and a new flow files ten times a second.
    #[tokio::test(start_paused = true)]
    async fn overload_keeps_the_threads_busy_and_the_filings_quick() {
        const STEP: Duration = Duration::from_millis(1);
        const NETWORK_LATENCY: Duration = Duration::from_secs(2);
        let (mut load, mut ready_steps, mut sent_uploads) = (Load::default(), VecDeque::new(), VecDeque::new());
        let (mut busy_count, mut max_latency) = (0, Duration::ZERO);
        for time_ms in 0..60_000u64 {
            advance(STEP).await;
            let migration = (time_ms % 10 < 3).then_some(MIGRATION);
            for flow in migration.into_iter().chain((time_ms % 100 == 0).then_some((AccountId([1; 32]), time_ms))) {
                match load.find_retry_delay(flow, STEP * ready_steps.len() as u32) {
                    Some(_) => assert_eq!(flow, MIGRATION),
                    None => {
                        load.add_upload(flow);
                        ready_steps.push_back((flow, Instant::now(), 10));
                    }
                }
            }
            busy_count += u32::from(!ready_steps.is_empty());
            match ready_steps.pop_front() {
                Some((flow, start_time, 1)) => {
                    sent_uploads.push_back((flow, Instant::now() + NETWORK_LATENCY));
                    if time_ms > 10_000 {
                        max_latency = max_latency.max(start_time.elapsed() + NETWORK_LATENCY);
                    }
                }
                step => ready_steps.extend(step.map(|(flow, start_time, count)| (flow, start_time, count - 1))),
            }
            if let Some((flow, _)) = sent_uploads.pop_front_if(|(_, end_time)| *end_time <= Instant::now()) {
                load.remove_upload(flow);
            }
        }
        assert!(busy_count > 57_000 && max_latency < 2 * NETWORK_LATENCY, "busy for {busy_count} ms; {max_latency:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn delay_grows_while_a_probe_waits_and_expires_after_it() {
        let mut probe = DelayProbe::default();
        assert!(probe.try_start_probe());
        advance(START_DELAY).await;
        assert!(!probe.try_start_probe() && probe.get_delay() == START_DELAY);
        probe.finish_probe();
        advance(START_DELAY).await;
        assert_eq!(probe.get_delay(), START_DELAY);
        advance(START_DELAY).await;
        assert!(probe.get_delay().is_zero() && probe.try_start_probe());
    }

    #[tokio::test(start_paused = true)]
    async fn guard_refuses_while_its_probe_waits_and_forgets_ended_uploads() {
        let guard = Arc::new(CpuGuard::default());
        let slots = Vec::from_iter((0..MIN_PENDING_COUNT).map(|_| guard.add_upload(MIGRATION)));
        assert!(guard.check_flow(MIGRATION).is_ok());
        // The probe cannot run before this task yields.
        *guard.probe.lock().start_time.as_mut().unwrap() -= START_DELAY;
        assert!(guard.check_flow(MIGRATION).is_err() && guard.check_flow(NEW_FLOW).is_ok());
        while guard.probe.lock().is_running {
            tokio::task::yield_now().await;
        }
        advance(2 * START_DELAY).await;
        assert!(guard.check_flow(MIGRATION).is_ok());
        drop(slots);
        assert!(guard.load.lock().pending_counts.is_empty());
    }
}
