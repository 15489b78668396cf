//! Keeps the operator's copies equal to what the ledger assigns, and derives lottery tickets from that work.
//!
//! At every tip the [`coordinator`] starts one [`copy_job`] per volume that is too short and one [`refresh`] window.
//! Their chunks are sealed on the [`pool`]. The [`round`] of the tip signs the durable results and submits the best
//! ticket. [`maintenance`] deletes what finality has made unnecessary.

mod coordinator;
mod copy_job;
mod copy_plan;
mod deal_entries;
mod disk_monitor;
mod maintenance;
mod plaintext;
mod pool;
mod refresh;
mod round;
mod stall_monitor;
#[cfg(any(test, feature = "test-utils"))]
pub(crate) mod test_utils;
#[cfg(test)]
mod tests;
mod work_unit;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use zinvault_holder::interim;
use zinvault_holder::sealing::get_sealing_window_ms;
use zinvault_ledger::chunk_proof::derive_seal_key;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::SealKey;

use self::pool::SealingPool;
use crate::NodeContext;
use crate::metrics::Counter;
use crate::transfer::VolumeSource;

/// If half of all operators were unreachable, these many candidates include an interim holder for 255 of 256 volumes.
const MAX_INTERIM_SOURCES: usize = 8;

/// The sealer's measurements, which admission control reads.
#[derive(Debug)]
pub struct SealingStatus {
    rate_limit: AtomicU64,
    free_disk_bytes: AtomicU64,
}

impl Default for SealingStatus {
    fn default() -> Self {
        Self { rate_limit: u64::MAX.into(), free_disk_bytes: 0.into() }
    }
}

impl SealingStatus {
    /// Returns the bytes a second above which sealing has recently been late.
    pub fn get_rate_limit(&self) -> u64 {
        self.rate_limit.load(Ordering::Relaxed)
    }

    /// Returns the bytes that staged files and copies may still take.
    pub fn get_free_disk_bytes(&self) -> u64 {
        self.free_disk_bytes.load(Ordering::Relaxed)
    }
}

/// What the sealer's tasks share.
struct Sealer {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    pool: SealingPool,
    /// For volumes with work since the last maintenance pass, the highest tip of that work.
    active_heights: Mutex<BTreeMap<VolumeId, Height>>,
    sealed_bytes: Counter,
}

impl Sealer {
    fn new(context: &Arc<NodeContext>, operator_id: OperatorId) -> std::io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            context: context.clone(),
            operator_id,
            pool: SealingPool::start(context.config.threads.sealing.get())?,
            active_heights: Mutex::default(),
            sealed_bytes: context.metrics.register_counter("sealed_bytes", "Bytes sealed for uploads and repairs"),
        }))
    }

    fn parameters(&self) -> &Parameters {
        &self.context.genesis.parameters
    }

    fn get_sealing_window(&self) -> Duration {
        Duration::from_millis(get_sealing_window_ms(self.parameters()))
    }

    fn derive_seal_key(&self, entry: &DealEntry) -> SealKey {
        derive_seal_key(&self.context.network_id, &self.operator_id, entry)
    }

    /// Protects the versions of a volume from maintenance for as long as a record signed at `tip_height` is valid.
    fn mark_active(&self, volume_id: VolumeId, tip_height: Height) {
        let mut active_heights = self.active_heights.lock();
        let height = active_heights.entry(volume_id).or_default();
        *height = tip_height.max(*height);
    }

    /// Selects the peers that may have `volume`: its holders and replacements, and optionally its interim candidates.
    fn build_source(&self, state: &State, volume: &Volume, includes_interim_copies: bool) -> VolumeSource {
        let mut operator_ids: Vec<_> = volume.replicas.iter().map(|replica| replica.operator_id).collect();
        if includes_interim_copies {
            operator_ids.extend(interim::list_candidates(state, volume).take(MAX_INTERIM_SOURCES));
        }
        VolumeSource::new(&self.context.network, state, volume.id, &operator_ids)
    }

    /// Returns whether an operator is connected, and dials it if it is not.
    fn probe_operator(&self, state: &State, operator_id: &OperatorId) -> bool {
        state.get_operator(operator_id).is_some_and(|operator| {
            self.context.network.connect(operator.keys.transport_key);
            self.context.network.is_connected(&operator.keys.transport_key)
        })
    }
}

/// Starts the sealer, unless the node is an observer.
pub(crate) fn start(context: &Arc<NodeContext>) -> anyhow::Result<()> {
    let Some(operator_id) = context.operator_id else { return Ok(()) };
    let sealer = Sealer::new(context, operator_id)?;
    context.spawn_service("sealer", coordinator::run_coordinator(sealer.clone()));
    context.spawn_service("storage maintenance", maintenance::run_maintenance(sealer.clone()));
    context.spawn_service("disk monitor", disk_monitor::monitor_disk(sealer));
    Ok(())
}
