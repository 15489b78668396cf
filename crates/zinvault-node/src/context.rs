//! What every service of a node shares.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;
use zinvault_consensus::ChainView;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{NetworkId, OperatorId};
use zinvault_ledger::parameters::Parameters;
use zinvault_net::PeerNetwork;
use zinvault_store::StoreError;
use zinvault_store::chain::ChainStore;
use zinvault_store::replica::ReplicaStore;
use zinvault_store::staging::StagingStore;
use zinvault_wire::{ErrorCode, WireError};

use crate::chain_handle::ChainHandle;
use crate::config::NodeConfig;
use crate::file_locator::FileLocator;
use crate::metrics::Metrics;
use crate::tasks::Supervisor;

/// Built once by [`crate::Node::start`].
pub struct NodeContext {
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub network_id: NetworkId,
    pub keyring: Keyring,
    /// `None` on an observer. The ledger may not list this operator yet.
    pub operator_id: Option<OperatorId>,
    pub network: PeerNetwork,
    pub chain: ChainHandle,
    /// Has every final block of a view by the time the view is published, except those that a snapshot skipped.
    pub chain_store: Arc<ChainStore>,
    pub replicas: Arc<ReplicaStore>,
    pub file_locator: FileLocator,
    pub staging: StagingStore,
    pub metrics: Metrics,
    /// Cancelled when the node is told to stop, which it does after its accepted uploads.
    pub(crate) stop_request: CancellationToken,
    /// Cancelled when the node stops.
    pub shutdown: CancellationToken,
    pub(crate) disk_health: tokio::sync::watch::Sender<crate::disk_health::DiskHealth>,
    pub(crate) scan_requests: crate::audit::ScanRequests,
    pub(crate) missed_orders: crate::withholding::MissedOrders,
    pub(crate) stall_probe: crate::withholding::StallProbe,
    pub(crate) old_chain: crate::chain::OldChainCache,
    pub(crate) saving_trace: crate::saving_trace::SharedSavingTrace,
    pub(crate) supervisor: Supervisor,
}

impl NodeContext {
    /// Returns the network's parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    /// Returns the mean time between blocks, which is the unit of the services' timeouts.
    pub fn time_unit(&self) -> Duration {
        Duration::from_millis(self.parameters().time_unit_ms())
    }

    /// Returns the current view, or the 503 error of a node that is catching up.
    pub fn require_synced(&self) -> Result<Arc<ChainView>, WireError> {
        let view = self.chain.get_view();
        let is_stalled = self.disk_health.borrow().is_chain_stalled();
        let stall_reason = is_stalled.then(|| "its disk does not complete syncs".to_owned());
        match stall_reason.or_else(|| view.unsynced_reason.map(|reason| reason.to_string())) {
            Some(reason) => Err(WireError::new(ErrorCode::Syncing, format!("the node is not synced: {reason}"))),
            None => Ok(view),
        }
    }

    /// Returns whether the node is synced at `view` and has no fault of its own.
    pub(crate) fn is_healthy(&self, view: &ChainView) -> bool {
        view.is_synced() && view.fault.is_none() && self.disk_health.borrow().fault.is_none()
    }

    /// Spawns `service`, which is dropped at shutdown. Its error or panic stops the node.
    pub fn spawn_service(
        &self,
        name: &'static str,
        service: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        self.supervisor.spawn_service(name, service);
    }

    /// Runs `service` on its own thread. It must return once `shutdown` is cancelled. Its error or panic stops the node.
    pub fn spawn_thread(
        &self,
        name: &'static str,
        service: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        self.supervisor.spawn_thread(name, service)
    }
}

/// Logs a local storage failure, and returns the 503 error that hides its paths from the client.
pub fn report_store_error(error: StoreError) -> WireError {
    tracing::warn!(%error, "a request failed on local storage");
    WireError::new(ErrorCode::Unavailable, "the node's storage failed")
}
