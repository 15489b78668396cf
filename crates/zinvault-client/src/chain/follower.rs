//! Follows the tip with long polls on several nodes at once, so that one frozen or isolated node delays nothing.
//!
//! A finality proof has a signature of most voters, so the client does not fetch one for each block. A final height
//! that two nodes report tells it when to ask for a receipt, which brings its own proof.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;
use zinvault_ledger::ids::{Height, Tick};

use super::LightClient;
use crate::ClientError;
use crate::transport::{CallError, Node};
use crate::wire::{ChainProofRequest, ErrorCode, MAX_TIP_WAIT_MS, TipRequest, TipResponse, WireError};

const POLLER_COUNT: usize = 3;
/// A poller changes its node after this many responses, which bounds how long a false tip is followed.
const POLLS_PER_NODE: usize = 32;
/// A poller also changes a node that has reported nothing new for this many time units, which exceeds an idle interval.
const MAX_UNCHANGED_UNITS: u32 = 5;
/// The checkpoint is updated at the latest when it is this many times k blocks behind, or one time unit old.
const MAX_UNVERIFIED_DEPTHS: u64 = 3;
/// A final height that no second node reports within this fraction of the time unit is verified.
const UNCONFIRMED_TIMEOUT_DIVISOR: u32 = 10;
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// The best position that nodes have reported.
#[derive(Debug, Clone, Default)]
pub(crate) struct ChainStatus {
    /// A hint, but at most k above `reported_final_height`.
    pub tip_height: Height,
    /// A hint on which two nodes agree, the certified block of a receipt's outcome, or else `finalized_height`.
    pub reported_final_height: Height,
    /// Verified, but up to one time unit old. [`LightClient::get_recent_final_block`] updates it.
    pub finalized_height: Height,
    /// The tick of the block at `finalized_height`.
    pub finalized_tick: Tick,
    /// The node that reported the tip. `None` until one has.
    pub source: Option<Arc<Node>>,
}

impl ChainStatus {
    pub fn to_position(&self) -> zinvault_upload::ChainPosition {
        let Self { tip_height, finalized_height, finalized_tick, .. } = *self;
        zinvault_upload::ChainPosition { tip_height, finalized_height, finalized_tick }
    }
}

/// Each poller's node and what it last reported.
pub(super) type Reports = Mutex<[Option<(Arc<Node>, Option<TipResponse>)>; POLLER_COUNT]>;

struct Poller {
    light_client: Arc<LightClient>,
    index: usize,
}

pub(super) fn spawn_pollers(light_client: &Arc<LightClient>, tasks: &mut JoinSet<()>) {
    for index in 0..POLLER_COUNT {
        tasks.spawn(Poller { light_client: light_client.clone(), index }.run());
    }
}

impl Poller {
    async fn run(self) {
        loop {
            if let Some(node) = self.select_node()
                && let Err(error) = self.follow_node(&node).await
            {
                node.record_error(&error);
                if let CallError::Version(cause) = error
                    && self.light_client.unsupported_version.set(cause).is_ok()
                {
                    tracing::warn!(url = node.url, "cannot follow a node: {cause}");
                }
            }
            self.light_client.reports.lock()[self.index] = None;
            tokio::time::sleep(self.light_client.network.time_unit() / 20).await;
        }
    }

    /// Selects a node that no other poller follows.
    fn select_node(&self) -> Option<Arc<Node>> {
        let mut reports = self.light_client.reports.lock();
        let is_unused = |node: &Arc<Node>| !reports.iter().flatten().any(|(used, _)| Arc::ptr_eq(used, node));
        let node = self.light_client.directory.list_nodes().into_iter().find(is_unused)?;
        reports[self.index] = Some((node.clone(), None));
        Some(node)
    }

    /// Returns when `node` fails, falls behind, reports nothing new or has been followed for long enough.
    async fn follow_node(&self, node: &Arc<Node>) -> Result<(), CallError> {
        let (light_client, time_unit) = (&self.light_client, self.light_client.network.time_unit());
        let (mut response, mut change_time) = (node.send_request(&TipRequest::default()).await?, Instant::now());
        // The node's oldest final height that no other node has reported, and when to verify it.
        let mut unconfirmed: Option<(Height, Instant)> = None;
        // The pollers change their nodes at different times.
        for _ in 0..POLLS_PER_NODE - rand::random_range(0..POLLS_PER_NODE / 2) {
            if !response.is_synced {
                return Err(CallError::Refused(WireError::new(ErrorCode::Syncing, "the node is catching up")));
            }
            light_client.reports.lock()[self.index] = Some((node.clone(), Some(response)));
            let mut status = light_client.publish_status();
            let is_overdue = |(height, deadline)| height > status.reported_final_height && deadline <= Instant::now();
            if unconfirmed.is_some_and(is_overdue) || light_client.is_checkpoint_outdated(response.finalized_height) {
                light_client.fetch_finality(node, response.finalized_height).await?;
                status = light_client.publish_status();
            }
            let is_behind = status.tip_height > response.tip.height.saturating_add(1);
            if is_behind || change_time.elapsed() >= MAX_UNCHANGED_UNITS * time_unit {
                break;
            }
            let latest = (response.finalized_height, Instant::now() + time_unit / UNCONFIRMED_TIMEOUT_DIVISOR);
            unconfirmed = unconfirmed.into_iter().chain([latest]).find(|it| it.0 > status.reported_final_height);
            let wait = unconfirmed.map_or(time_unit / 2, |(_, deadline)| deadline - Instant::now());
            let next_response = self.poll_tip(node, response, wait).await?;
            if std::mem::replace(&mut response, next_response) != next_response {
                change_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Waits for the node's next response. A node whose `known` tip has become final elsewhere is frozen or cut off.
    async fn poll_tip(&self, node: &Node, known: TipResponse, wait: Duration) -> Result<TipResponse, CallError> {
        let wait_ms = (wait.as_millis() + 1).min(MAX_TIP_WAIT_MS.into()) as u32;
        let request =
            TipRequest { known_tip_hash: known.tip.hash, known_finalized_height: known.finalized_height, wait_ms };
        let is_passed = |status: &ChainStatus| status.reported_final_height > known.tip.height.saturating_add(1);
        tokio::select! {
            biased;
            response = node.send_long_poll(&request, wait) => response,
            _ = self.light_client.wait_for_status(is_passed) => Err(CallError::Timeout),
        }
    }
}

impl LightClient {
    fn get_max_unverified_count(&self) -> u64 {
        MAX_UNVERIFIED_DEPTHS * self.network.confirmation_depth()
    }

    /// Returns whether to verify a node's `reported_height` although nothing waits for that.
    fn is_checkpoint_outdated(&self, reported_height: Height) -> bool {
        let is_old = self.checkpoint_time.lock().is_none_or(|time| time.elapsed() >= self.network.time_unit());
        let max_lag = if is_old { 1 } else { self.get_max_unverified_count() };
        self.get_final_position().is_none_or(|(height, _)| reported_height >= height + max_lag)
    }

    /// Publishes and returns the status that follows from the pollers' reports and the checkpoint.
    pub(super) fn publish_status(&self) -> ChainStatus {
        let reports = self.reports.lock();
        let mut responses = Vec::from_iter(reports.iter().flatten().filter_map(|(node, it)| Some((node, (*it)?))));
        let Some((finalized_height, finalized_tick)) = self.get_final_position() else {
            return ChainStatus { tip_height: self.get_finalized_height(), ..ChainStatus::default() };
        };
        responses.sort_by_key(|(_, response)| std::cmp::Reverse(response.finalized_height));
        let (proven_tip_height, proven_final_height) = *self.proven_heights.lock();
        let reported_final_height = (responses.get(1).map_or(0, |(_, response)| response.finalized_height))
            .clamp(finalized_height, finalized_height + self.get_max_unverified_count())
            .max(proven_final_height);
        self.status.send_if_modified(|status| {
            // Of the nodes with the best tip, the first to report it stays the source.
            let is_source = |node| status.source.as_ref().is_some_and(|source| Arc::ptr_eq(source, node));
            let best = responses.iter().max_by_key(|(node, response)| (response.tip.height, is_source(node)));
            let tip_height = (best.map_or(status.tip_height, |(_, response)| response.tip.height))
                .max(proven_tip_height)
                .clamp(reported_final_height, reported_final_height + self.network.confirmation_depth());
            let source = best.map(|(node, _)| Arc::clone(node)).or(status.source.clone());
            let current = ChainStatus { tip_height, reported_final_height, finalized_height, finalized_tick, source };
            let get_heights = |it: &ChainStatus| (it.tip_height, it.reported_final_height, it.finalized_height);
            let previous = std::mem::replace(status, current);
            previous.source.is_none() || get_heights(&previous) != get_heights(status)
        });
        self.status.borrow().clone()
    }

    /// Keeps the status at or above the verified answer to `request`. Reads that follow a receipt must see its blocks,
    /// although the followed nodes may lag or be replaced by ones that lag.
    pub fn record_burial(&self, request: ChainProofRequest) {
        {
            let (tip_height, final_height) = &mut *self.proven_heights.lock();
            *tip_height = (request.seal_height + self.network.confirmation_depth()).max(*tip_height);
            *final_height = request.outcome_height.max(*final_height);
        }
        self.publish_status();
    }

    /// Lists the nodes that the pollers follow, the source of the tip first. They are current, and connected.
    pub fn list_followed_nodes(&self) -> Vec<Arc<Node>> {
        let source = self.status.borrow().source.clone();
        let reports = self.reports.lock();
        let nodes = reports.iter().flatten().filter(|(_, response)| response.is_some()).map(|(node, _)| node.clone());
        source.into_iter().chain(nodes).filter(|node| !node.is_backing_off()).collect()
    }

    /// Returns the status. A client that has just started first waits briefly for a node's report.
    pub async fn get_status(&self) -> Result<ChainStatus, ClientError> {
        let status = tokio::time::timeout(FIRST_REPORT_TIMEOUT, self.wait_for_status(|_| true)).await;
        let cause = self.unsupported_version.get().map(ToString::to_string);
        status.map_err(|_| ClientError::Unavailable(cause.unwrap_or("no synced node has reported the tip".into())))
    }

    /// Raises the heights of `known` to those that a quorum of nodes reports now.
    pub async fn fetch_status(&self, known: ChainStatus) -> ChainStatus {
        let mut hedge = self.hedge_across_nodes(|node| async move { node.send_request(&TipRequest::default()).await });
        let (quorum, mut responses) = (self.directory.get_quorum(), Vec::new());
        hedge.start_calls(quorum);
        while responses.len() < quorum
            && let Some((_, response)) = hedge.wait_for_response().await
        {
            responses.push(response);
        }
        // The bounds of `publish_status` limit what a false report can do.
        let mut final_heights = Vec::from_iter(responses.iter().map(|response| response.finalized_height));
        final_heights.sort_by_key(|&height| std::cmp::Reverse(height));
        let known_height = known.reported_final_height;
        let reported_final_height = final_heights
            .get(1)
            .map_or(0, |&height| height)
            .clamp(known_height, known_height + self.get_max_unverified_count());
        let max_tip_height = reported_final_height + self.network.confirmation_depth();
        let tip_heights = responses.iter().map(|response| response.tip.height.min(max_tip_height));
        ChainStatus { tip_height: tip_heights.fold(known.tip_height, Height::max), reported_final_height, ..known }
    }

    /// Waits until some node has reported a tip and `condition` holds.
    pub async fn wait_for_status(&self, condition: impl Fn(&ChainStatus) -> bool) -> ChainStatus {
        let mut receiver = self.status.subscribe();
        let status = receiver.wait_for(|status| status.source.is_some() && condition(status)).await;
        status.expect("`self` owns the sender").clone()
    }
}
