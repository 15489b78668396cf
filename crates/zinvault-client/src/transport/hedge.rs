//! Hedged requests: when a node fails or is slow, the next one is asked without cancelling the first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use zinvault_upload::LatencyEstimate;

use super::{CallError, Node};
use crate::ClientError;

/// How long to wait for a node before asking another: three times the smoothed latency, within bounds.
#[derive(Debug)]
pub(crate) struct HedgeDelay {
    min_delay: Duration,
    max_delay: Duration,
    latency: Mutex<LatencyEstimate>,
}

impl HedgeDelay {
    /// Creates a delay that starts at `min_delay`.
    pub fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, latency: Mutex::default() }
    }

    /// Returns the current delay.
    pub fn get_delay(&self) -> Duration {
        Duration::from_millis(self.latency.lock().get_hedge_delay_ms()).clamp(self.min_delay, self.max_delay)
    }

    pub(super) fn record_latency(&self, latency: Duration) {
        self.latency.lock().record_latency(latency.as_millis() as u64);
    }
}

/// The failure that best explains why no node has answered.
#[derive(Default)]
pub(super) struct FailureReport(Option<(Arc<Node>, CallError)>);

impl FailureReport {
    /// Records `error` here and in the health of `node`.
    pub fn record_failure(&mut self, node: &Arc<Node>, error: &CallError) {
        node.record_error(error);
        // A node's own explanation is more useful than the connection errors of the others.
        if self.0.is_none() || !matches!(error, CallError::Connect(_)) {
            self.0 = Some((node.clone(), error.clone()));
        }
    }

    pub fn build_error(&self, subject: &str, node_count: usize) -> ClientError {
        let cause = self.0.as_ref().map(|(node, error)| format!(" ({}: {error})", node.url)).unwrap_or_default();
        ClientError::Unavailable(format!("cannot get {subject} after trying {node_count} nodes{cause}"))
    }
}

struct Completion<T> {
    node: Arc<Node>,
    latency: Duration,
    result: Result<T, CallError>,
}

/// Runs the same call on a list of nodes, in order, and yields the successful responses.
pub(crate) struct Hedge<'a, T, C> {
    call_node: C,
    delay: &'a HedgeDelay,
    max_concurrency: usize,
    queued_nodes: VecDeque<Arc<Node>>,
    started_nodes: Vec<Arc<Node>>,
    /// The nodes whose calls are running and have not yet exceeded the delay.
    awaited_nodes: Vec<Arc<Node>>,
    running_calls: FuturesUnordered<BoxFuture<'a, Completion<T>>>,
    failure: FailureReport,
}

impl<'a, T, C, F> Hedge<'a, T, C>
where
    C: Fn(Arc<Node>) -> F,
    F: Future<Output = Result<T, CallError>> + Send + 'a,
{
    /// Prepares to run `call_node`, which also verifies the response, at most once on each of `nodes`.
    pub fn new(nodes: Vec<Arc<Node>>, delay: &'a HedgeDelay, call_node: C) -> Self {
        Self {
            call_node,
            delay,
            max_concurrency: usize::MAX,
            queued_nodes: nodes.into(),
            started_nodes: Vec::new(),
            awaited_nodes: Vec::new(),
            running_calls: FuturesUnordered::new(),
            failure: FailureReport::default(),
        }
    }

    /// Bounds the number of calls that run at once.
    pub fn with_max_concurrency(self, max_concurrency: usize) -> Self {
        Self { max_concurrency, ..self }
    }

    /// Moves `nodes` to the front of the queue.
    pub fn prioritize_nodes(&mut self, nodes: Vec<Arc<Node>>) {
        nodes.into_iter().rev().for_each(|node| self.queued_nodes.push_front(node));
    }

    /// Starts up to `call_count` more calls.
    pub fn start_calls(&mut self, call_count: usize) {
        let running_limit = (self.running_calls.len() + call_count).min(self.max_concurrency);
        while self.running_calls.len() < running_limit
            && let Some(node) = self.queued_nodes.pop_front()
        {
            if self.started_nodes.iter().any(|started| Arc::ptr_eq(started, &node)) {
                continue;
            }
            node.record_attempt();
            self.started_nodes.push(node.clone());
            self.awaited_nodes.push(node.clone());
            let (call, start_time) = ((self.call_node)(node.clone()), Instant::now());
            self.running_calls.push(Box::pin(async move {
                let result = call.await;
                Completion { node, latency: start_time.elapsed(), result }
            }));
        }
    }

    /// Waits for the next call to end. Each time that the delay passes, the number of running calls doubles.
    pub async fn wait_for_result(&mut self) -> Option<(Arc<Node>, Result<T, CallError>)> {
        if self.awaited_nodes.is_empty() {
            self.start_calls(1);
        }
        let Completion { node, latency, result } = loop {
            match timeout_at(Instant::now() + self.delay.get_delay(), self.running_calls.next()).await {
                Ok(completion) => break completion?,
                Err(_) if self.running_calls.len() >= self.max_concurrency => {}
                Err(_) => {
                    self.awaited_nodes.drain(..).for_each(|node| node.record_error(&CallError::Timeout));
                    self.start_calls(self.running_calls.len());
                }
            }
        };
        self.awaited_nodes.retain(|awaited| !Arc::ptr_eq(awaited, &node));
        match &result {
            Ok(_) => {
                node.record_success();
                self.delay.record_latency(latency);
            }
            Err(error) => self.failure.record_failure(&node, error),
        }
        Some((node, result))
    }

    /// Waits for the next successful response, replacing each failed call. Returns `None` when no node is left.
    pub async fn wait_for_response(&mut self) -> Option<(Arc<Node>, T)> {
        loop {
            match self.wait_for_result().await? {
                (node, Ok(response)) => return Some((node, response)),
                (_, Err(_)) => self.start_calls(1),
            }
        }
    }

    /// Returns the first successful response. `subject` names it in the error.
    pub async fn get_first_response(mut self, subject: &str) -> Result<T, ClientError> {
        match self.wait_for_response().await {
            Some((_, response)) => Ok(response),
            None => Err(self.build_error(subject)),
        }
    }

    /// Builds the error for the case that the nodes did not supply `subject`.
    pub fn build_error(&self, subject: &str) -> ClientError {
        self.failure.build_error(subject, self.started_nodes.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(100);

    fn make_nodes(behaviors: &[&str]) -> Vec<Arc<Node>> {
        let pools = crate::transport::ConnectionPools::new(Default::default(), Default::default());
        behaviors.iter().map(|behavior| Node::new(None, behavior, &pools)).collect()
    }

    /// Behaves as the node's `url` says, without any I/O.
    async fn simulate_call(node: Arc<Node>) -> Result<(), CallError> {
        match node.url.as_str() {
            "frozen" => std::future::pending().await,
            "down" => Err(CallError::Connect("refused".into())),
            _ => Ok(()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn frozen_node_costs_one_delay_and_failed_node_none() {
        let (nodes, delay) = (make_nodes(&["down", "frozen", "down", "up"]), HedgeDelay::new(DELAY, DELAY));
        let start_time = Instant::now();
        Hedge::new(nodes.clone(), &delay, simulate_call).get_first_response("a test value").await.unwrap();
        assert_eq!(start_time.elapsed(), DELAY);
        let backoff_flags: Vec<_> = nodes.iter().map(|node| node.is_backing_off()).collect();
        assert_eq!(backoff_flags, [true, true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_live_node_among_many_is_found_in_logarithmic_time() {
        let behaviors = [vec!["frozen"; 599], vec!["up"]].concat();
        let (delay, start_time) = (HedgeDelay::new(DELAY, DELAY), Instant::now());
        Hedge::new(make_nodes(&behaviors), &delay, simulate_call).get_first_response("a test value").await.unwrap();
        assert_eq!(start_time.elapsed(), 10 * DELAY);
    }

    #[tokio::test(start_paused = true)]
    async fn prioritized_node_is_called_once() {
        let (nodes, delay) = (make_nodes(&["first", "second"]), HedgeDelay::new(DELAY, DELAY));
        let mut hedge = Hedge::new(nodes.clone(), &delay, simulate_call);
        hedge.prioritize_nodes(vec![nodes[1].clone()]);
        assert_eq!(hedge.wait_for_response().await.unwrap().0.url, "second");
        assert_eq!(hedge.wait_for_response().await.unwrap().0.url, "first");
        assert!(hedge.wait_for_response().await.is_none());
    }
}
