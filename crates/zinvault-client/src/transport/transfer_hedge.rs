//! Hedged transfers. Unlike a query, a transfer is repeated on another node only if it makes no progress.
//!
//! A slow transfer may be the fault of the holder or of the client's own link. A brief *trial* of a second holder
//! tells which, and whenever two transfers are arriving, the one that would end later is cancelled.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable, BoxFuture};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::downlink::{LinkLoad, Reservation};
use super::hedge::FailureReport;
use super::holder_rank::{OutstandingBytes, rank_holders, start_probe};
use super::progress::{BodyProgress, CallProgress};
use super::{CallError, HedgeDelay, Node};
use crate::ClientError;

/// The round trip that is assumed for an unmeasured node.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(200);
/// Bounds of the time that a response may take beyond its round trips and the link's queue.
const STALL_MARGINS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));
/// A body may pause this much longer than that, which covers a retransmission.
const BODY_PAUSE: Duration = Duration::from_millis(250);
/// How often competing transfers are compared, and how often a single one is examined.
const CHECK_INTERVALS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(250));
/// The least time over which a transfer's rate is measured.
const RATE_INTERVAL: Duration = Duration::from_millis(200);
/// The time constant of that rate. On a shared link a transfer's bytes come in bursts, with long pauses.
const RATE_MEMORY: Duration = Duration::from_secs(2);
/// A trial must need this many times less time than the transfer whose bytes would be lost.
const TRIAL_HANDICAP: f64 = 3.0;
/// A transfer that needs less than this to finish causes no trial.
const MIN_TRIAL_REMAINDER: Duration = Duration::from_secs(1);
/// A transfer below this fraction of an equal share of the link causes a trial at once.
const STARVED_SHARE: f64 = 0.125;
/// Other trials have this interval, because each costs a slow link some bytes.
const TRIAL_INTERVAL: Duration = Duration::from_secs(30);
/// The most holders of one file whose round trips are probed.
const MAX_PROBED_HOLDERS: usize = 6;
/// Unmeasured holders are asked together only if the link has at most this many transfers.
const MAX_RACING_LOAD: usize = 2;

/// What the hedged transfers of one client share.
#[derive(Debug)]
pub(crate) struct TransferTimers {
    /// Follows the time that responses take beyond their round trips.
    margin: HedgeDelay,
    next_trial_time: Mutex<Instant>,
}

impl Default for TransferTimers {
    fn default() -> Self {
        Self { margin: HedgeDelay::new(STALL_MARGINS.0, STALL_MARGINS.1), next_trial_time: Instant::now().into() }
    }
}

impl TransferTimers {
    fn claim_trial(&self, now: Instant) -> bool {
        let mut next_trial_time = self.next_trial_time.lock();
        let is_due = now >= *next_trial_time;
        if is_due {
            *next_trial_time = now + TRIAL_INTERVAL;
        }
        is_due
    }
}

/// The bytes and the seconds of one body up to `update_time`, in which older ones count exponentially less.
#[derive(Clone, Copy)]
struct RateEstimate {
    update_time: Instant,
    received_length: u64,
    weighted_bytes: f64,
    weighted_seconds: f64,
}

struct Call {
    id: usize,
    node: Arc<Node>,
    progress: Arc<CallProgress>,
    abort_handle: AbortHandle,
    start_time: Instant,
    /// The time to the response's headers if nothing delays them.
    expected_latency: Duration,
    /// Whether the node has been blamed for a stall.
    was_stalled: bool,
    /// Set once another node's referral has made the answer unimportant.
    is_superseded: bool,
    is_trial: bool,
    rate: Option<RateEstimate>,
    _outstanding_bytes: OutstandingBytes,
}

impl Call {
    fn get_arriving_body(&self) -> Option<BodyProgress> {
        self.progress.get_body().filter(|body| body.received_length < body.expected_length)
    }

    fn compute_stall_time(&self, margin: Duration) -> Instant {
        let timeout = self.expected_latency + margin;
        self.progress.get_body().map_or(self.start_time + timeout, |body| body.update_time + timeout + BODY_PAUSE)
    }

    /// Returns the recent rate of `body`, which is that of this call, and the seconds that it still needs at that rate.
    fn project_body(&mut self, body: BodyProgress, now: Instant) -> (f64, f64) {
        // The first burst arrives with the headers, and must not count as instantaneous.
        let (update_time, weighted_seconds) = (body.start_time, RATE_INTERVAL.as_secs_f64());
        let initial = RateEstimate { update_time, received_length: 0, weighted_bytes: 0.0, weighted_seconds };
        let previous = self.rate.filter(|rate| rate.update_time > body.start_time).unwrap_or(initial);
        let elapsed_s = (now - previous.update_time).as_secs_f64();
        let weight = (-elapsed_s / RATE_MEMORY.as_secs_f64()).exp();
        let estimate = self.rate.insert(RateEstimate {
            update_time: now,
            received_length: body.received_length,
            weighted_bytes: weight * previous.weighted_bytes
                + body.received_length.saturating_sub(previous.received_length) as f64,
            weighted_seconds: weight * previous.weighted_seconds + elapsed_s,
        });
        let rate = (estimate.weighted_bytes / estimate.weighted_seconds).max(1.0);
        (rate, (body.expected_length - body.received_length) as f64 / rate)
    }
}

type CallResult<T> = (usize, Result<T, CallError>);

/// Runs the same call on a file's holders and then on other nodes, and yields the successful responses.
pub(crate) struct TransferHedge<'a, T, C> {
    call_node: C,
    timers: &'a TransferTimers,
    reservation: &'a Reservation,
    queued_holders: VecDeque<Arc<Node>>,
    other_nodes: Box<dyn Iterator<Item = Arc<Node>> + Send + 'a>,
    started_nodes: Vec<Arc<Node>>,
    /// A node is asked again after its first cancelled transfer, and then only a trial of it is cancelled.
    cancelled_nodes: Vec<Arc<Node>>,
    calls: Vec<Call>,
    futures: FuturesUnordered<Abortable<BoxFuture<'a, CallResult<T>>>>,
    call_count: usize,
    has_run_trial: bool,
    /// The sum of the least round trips of the nodes that have answered.
    path_round_trip: Duration,
    failure: FailureReport,
}

fn contains_node(nodes: &[Arc<Node>], node: &Arc<Node>) -> bool {
    nodes.iter().any(|listed| Arc::ptr_eq(listed, node))
}

impl<'a, T, C, F> TransferHedge<'a, T, C>
where
    C: Fn(Arc<Node>) -> F,
    F: Future<Output = Result<T, CallError>> + Send + 'a,
{
    /// Prepares to run `call_node`, which also verifies the response. `other_nodes` is read only when no holder is left.
    pub fn new(
        timers: &'a TransferTimers,
        reservation: &'a Reservation,
        other_nodes: impl Iterator<Item = Arc<Node>> + Send + 'a,
        call_node: C,
    ) -> Self {
        Self {
            call_node,
            timers,
            reservation,
            queued_holders: VecDeque::new(),
            other_nodes: Box::new(other_nodes),
            started_nodes: Vec::new(),
            cancelled_nodes: Vec::new(),
            calls: Vec::new(),
            futures: FuturesUnordered::new(),
            call_count: 0,
            has_run_trial: false,
            path_round_trip: Duration::ZERO,
            failure: FailureReport::default(),
        }
    }

    /// Moves `holders` to the front of the queue, the best first.
    ///
    /// On an idle link, the best one and those that have never been measured are all asked at once.
    pub fn add_holders(&mut self, mut holders: Vec<Arc<Node>>) {
        if holders.iter().any(|holder| !contains_node(&self.started_nodes, holder)) {
            for call in self.calls.iter_mut().filter(|call| call.get_arriving_body().is_none()) {
                call.is_superseded |= !contains_node(&holders, &call.node) && call.progress.get_body().is_none();
            }
        }
        rank_holders(&mut holders);
        let is_new = |node: &&Arc<Node>| start_probe(node) && node.round_trip.get_estimate().is_none();
        let new_holders = Vec::from_iter(holders.iter().take(MAX_PROBED_HOLDERS).filter(is_new).cloned());
        if !new_holders.is_empty() && self.reservation.measure_load().transfer_count <= MAX_RACING_LOAD {
            holders.iter().take(1).chain(&new_holders).for_each(|node| self.start_call(node.clone(), false));
        }
        holders.into_iter().rev().for_each(|node| self.queued_holders.push_front(node));
    }

    fn start_call(&mut self, node: Arc<Node>, is_trial: bool) {
        if contains_node(&self.started_nodes, &node) {
            return;
        }
        node.record_attempt();
        self.started_nodes.push(node.clone());
        let (id, progress) = (self.call_count, Arc::new(CallProgress::default()));
        self.call_count += 1;
        let (call, (abort_handle, registration)) =
            (progress.clone().observe_call((self.call_node)(node.clone())), AbortHandle::new_pair());
        self.futures.push(Abortable::new(Box::pin(async move { (id, call.await) }), registration));
        let outstanding_bytes = OutstandingBytes::new(node.clone(), self.reservation.get_length());
        let round_trip = node.round_trip.get_estimate().unwrap_or(DEFAULT_ROUND_TRIP);
        self.calls.push(Call {
            id,
            node,
            progress,
            abort_handle,
            start_time: Instant::now(),
            expected_latency: if outstanding_bytes.is_warm { round_trip } else { 2 * round_trip },
            was_stalled: false,
            is_superseded: false,
            is_trial,
            rate: None,
            _outstanding_bytes: outstanding_bytes,
        });
    }

    fn start_calls(&mut self, call_count: usize) {
        let running_count = self.calls.len() + call_count;
        while self.calls.len() < running_count
            && let Some(node) = self.queued_holders.pop_front().or_else(|| self.other_nodes.next())
        {
            self.start_call(node, false);
        }
    }

    fn compute_margin(&self, load: LinkLoad) -> Duration {
        self.timers.margin.get_delay() + load.queue_delay
    }

    /// Returns when the last of the calls that make progress would count as stalled, if there is such a call.
    fn find_stall_time(&self, margin: Duration, now: Instant) -> Option<Instant> {
        let calls = self.calls.iter().filter(|call| !call.is_superseded || call.get_arriving_body().is_some());
        calls.map(|call| call.compute_stall_time(margin)).filter(|time| *time > now).max()
    }

    /// Waits for the next successful response, replacing each failed call. Returns `None` when no node is left.
    ///
    /// Each time that all calls have stalled, their number doubles.
    pub async fn wait_for_response(&mut self) -> Option<(Arc<Node>, T)> {
        let mut replacement_count = 1;
        loop {
            let (margin, now) = (self.compute_margin(self.reservation.measure_load()), Instant::now());
            if self.find_stall_time(margin, now).is_none() {
                self.start_calls(replacement_count);
            }
            if self.calls.is_empty() {
                return None;
            }
            let stall_time = self.find_stall_time(margin, now);
            let is_competing = self.calls.len() > 1 && stall_time.is_some();
            let check_time = now + if is_competing { CHECK_INTERVALS.0 } else { CHECK_INTERVALS.1 };
            match timeout_at(stall_time.unwrap_or(check_time).min(check_time), self.futures.next()).await {
                Ok(Some(Ok((id, result)))) => match self.finish_call(id, result) {
                    Some(response) => return Some(response),
                    None if self.calls.iter().all(|call| call.get_arriving_body().is_none()) => self.start_calls(1),
                    None => {}
                },
                // A cancelled call has ended.
                Ok(_) => {}
                Err(_) => {
                    self.check_calls();
                    replacement_count = self.calls.len();
                }
            }
        }
    }

    fn finish_call(&mut self, id: usize, result: Result<T, CallError>) -> Option<(Arc<Node>, T)> {
        let call = self.calls.remove(self.calls.iter().position(|call| call.id == id)?);
        call.node.transfers.record_end(result.is_ok().then(|| call.start_time.elapsed()));
        let response = match result {
            Ok(response) => response,
            Err(error) => {
                self.failure.record_failure(&call.node, &error);
                return None;
            }
        };
        call.node.record_success();
        self.path_round_trip += call.node.round_trip.get_minimum().unwrap_or_default();
        let latency = call.progress.get_body().map_or(Duration::ZERO, |body| body.start_time - call.start_time);
        self.timers.margin.record_latency(latency.saturating_sub(call.expected_latency));
        if call.is_trial {
            self.calls.iter().filter(|it| it.id < call.id).for_each(|it| it.node.transfers.record_overtaken());
        }
        Some((call.node, response))
    }

    /// Blames the nodes that have stalled, and compares the transfers that are arriving.
    fn check_calls(&mut self) {
        let (load, now) = (self.reservation.measure_load(), Instant::now());
        let (margin, mut projections) = (self.compute_margin(load), Vec::new());
        let mut is_trial_running = false;
        for call in &mut self.calls {
            if call.compute_stall_time(margin) <= now {
                if !std::mem::replace(&mut call.was_stalled, true) {
                    call.node.record_error(&CallError::Timeout);
                }
                continue;
            }
            let body = call.get_arriving_body();
            // A new connection needs some round trips to reach its rate.
            let min_age = RATE_INTERVAL + call.expected_latency;
            is_trial_running |= call.is_trial && body.is_none_or(|body| now < body.start_time + min_age);
            if let Some(body) = body {
                let (rate, remainder_s) = call.project_body(body, now);
                let is_slow = now >= body.start_time + min_age && remainder_s > MIN_TRIAL_REMAINDER.as_secs_f64();
                projections.push((
                    call.id,
                    remainder_s * if call.is_trial { TRIAL_HANDICAP } else { 1.0 },
                    is_slow.then_some(rate),
                ));
            }
        }
        projections.sort_by(|left, right| left.1.total_cmp(&right.1));
        match projections[..] {
            _ if is_trial_running => {}
            [(_, _, Some(rate))] => self.start_trial(rate < STARVED_SHARE * load.fair_rate, now),
            [(winner_id, ..), ref losers @ ..] => losers.iter().for_each(|(id, ..)| self.cancel_call(*id, winner_id)),
            [] => {}
        }
    }

    fn start_trial(&mut self, is_starved: bool, now: Instant) {
        let is_usable = |node: &&Arc<Node>| !contains_node(&self.started_nodes, node) && !node.is_backing_off();
        if let Some(node) = self.queued_holders.iter().find(is_usable).cloned()
            && (is_starved && !self.has_run_trial || self.timers.claim_trial(now))
        {
            self.has_run_trial = true;
            self.start_call(node, true);
        }
    }

    fn cancel_call(&mut self, id: usize, winner_id: usize) {
        let is_cancellable =
            |call: &Call| call.id == id && (call.is_trial || !contains_node(&self.cancelled_nodes, &call.node));
        let Some(index) = self.calls.iter().position(is_cancellable) else { return };
        let Call { node, abort_handle, .. } = self.calls.remove(index);
        abort_handle.abort();
        node.transfers.record_end(None);
        if let Some(winner) = self.calls.iter_mut().find(|call| call.id == winner_id && call.is_trial) {
            winner.is_trial = false;
            node.transfers.record_overtaken();
        }
        self.started_nodes.retain(|started| !Arc::ptr_eq(started, &node));
        self.cancelled_nodes.push(node.clone());
        self.queued_holders.push_back(node);
    }

    /// Reports to the window that the last response has brought `length` bytes of the file.
    pub fn record_delivery(&self, length: usize) {
        self.reservation.record_delivery(length as u64, self.path_round_trip);
    }

    /// Builds the error for the case that the nodes did not supply `subject`.
    pub fn build_error(&self, subject: &str) -> ClientError {
        self.failure.build_error(subject, self.started_nodes.len())
    }
}

#[cfg(test)]
mod tests;
