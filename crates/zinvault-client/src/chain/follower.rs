//! Follows the tip with long polls on several nodes at once, so that one frozen or isolated node delays nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use zinvault_ledger::ids::{Height, Tick};

use super::LightClient;
use crate::ClientError;
use crate::transport::{CallError, Node};
use crate::wire::{ErrorCode, MAX_TIP_WAIT_MS, TipRequest, WireError};

const POLLER_COUNT: usize = 3;
/// A poller changes its node after this many responses, which bounds how long a false tip is followed.
const POLLS_PER_NODE: usize = 32;
/// Exceeds the interval of an idle chain.
const POLL_WAIT_BLOCK_COUNT: u32 = 5;
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// The best position that a node has reported.
#[derive(Debug, Clone, Default)]
pub(crate) struct ChainStatus {
    /// A hint, but at most k above `finalized_height`.
    pub tip_height: Height,
    /// Verified.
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

/// Each poller's node and the tip height that it last reported.
type Reports = Mutex<[Option<(Arc<Node>, Option<Height>)>; POLLER_COUNT]>;

struct Poller {
    light_client: Arc<LightClient>,
    reports: Arc<Reports>,
    index: usize,
}

pub(super) fn spawn_pollers(light_client: &Arc<LightClient>, tasks: &mut JoinSet<()>) {
    let reports = Arc::<Reports>::default();
    for index in 0..POLLER_COUNT {
        tasks.spawn(Poller { light_client: light_client.clone(), reports: reports.clone(), index }.run());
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
            self.reports.lock()[self.index] = None;
            tokio::time::sleep(self.light_client.network.time_unit() / 20).await;
        }
    }

    /// Selects a node that no other poller follows.
    fn select_node(&self) -> Option<Arc<Node>> {
        let mut reports = self.reports.lock();
        let is_unused = |node: &Arc<Node>| !reports.iter().flatten().any(|(used, _)| Arc::ptr_eq(used, node));
        let node = self.light_client.directory.list_nodes().into_iter().find(is_unused)?;
        reports[self.index] = Some((node.clone(), None));
        Some(node)
    }

    /// Returns when `node` fails, falls behind, reports nothing new or has been followed for long enough.
    async fn follow_node(&self, node: &Arc<Node>) -> Result<(), CallError> {
        let wait = POLL_WAIT_BLOCK_COUNT * self.light_client.network.time_unit();
        let wait_ms = wait.as_millis().min(MAX_TIP_WAIT_MS.into()) as u32;
        let mut response = node.send_request(&TipRequest::default()).await?;
        for _ in 0..POLLS_PER_NODE {
            if !response.is_synced {
                return Err(CallError::Refused(WireError::new(ErrorCode::Syncing, "the node is catching up")));
            }
            let finalized_height = self.light_client.get_finalized_height();
            if response.finalized_height > finalized_height || self.light_client.get_final_position().is_none() {
                // Receipts wait for the tip, so it is published first unless the old checkpoint would cap it.
                if response.tip.height <= finalized_height + self.light_client.network.confirmation_depth() {
                    self.publish_tip(node, response.tip.height);
                }
                self.light_client.fetch_finality(node, response.finalized_height).await?;
            }
            if self.publish_tip(node, response.tip.height) > response.tip.height.saturating_add(1) {
                break;
            }
            let (known_tip_hash, known_finalized_height) = (response.tip.hash, response.finalized_height);
            let request = TipRequest { known_tip_hash, known_finalized_height, wait_ms };
            let previous_response = std::mem::replace(&mut response, node.send_long_poll(&request, wait).await?);
            if response == previous_response {
                break;
            }
        }
        Ok(())
    }

    /// Records this poller's report, publishes the best of all reports and returns its height.
    fn publish_tip(&self, node: &Arc<Node>, reported_height: Height) -> Height {
        let mut reports = self.reports.lock();
        reports[self.index] = Some((node.clone(), Some(reported_height)));
        let (source, best_height) = (reports.iter().flatten())
            .filter_map(|(node, height)| Some((node, (*height)?)))
            .fold((node, reported_height), |best, report| if report.1 > best.1 { report } else { best });
        let Some((finalized_height, finalized_tick)) = self.light_client.get_final_position() else {
            return self.light_client.get_finalized_height();
        };
        let max_height = finalized_height + self.light_client.network.confirmation_depth();
        let tip_height = best_height.clamp(finalized_height, max_height);
        self.light_client.status.send_if_modified(|status| {
            let is_modified = status.source.is_none()
                || (status.tip_height, status.finalized_height) != (tip_height, finalized_height);
            *status = ChainStatus { tip_height, finalized_height, finalized_tick, source: Some(source.clone()) };
            is_modified
        });
        tip_height
    }
}

impl LightClient {
    /// Returns the status. A client that has just started first waits briefly for a node's report.
    pub async fn get_status(&self) -> Result<ChainStatus, ClientError> {
        let status = tokio::time::timeout(FIRST_REPORT_TIMEOUT, self.wait_for_status(|_| true)).await;
        let cause = self.unsupported_version.get().map(ToString::to_string);
        status.map_err(|_| ClientError::Unavailable(cause.unwrap_or("no synced node has reported the tip".into())))
    }

    /// Waits until some node has reported a tip and `condition` holds.
    pub async fn wait_for_status(&self, condition: impl Fn(&ChainStatus) -> bool) -> ChainStatus {
        let mut receiver = self.status.subscribe();
        let status = receiver.wait_for(|status| status.source.is_some() && condition(status)).await;
        status.expect("`self` owns the sender").clone()
    }
}
