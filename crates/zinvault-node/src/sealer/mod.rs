//! Seals what the operator's holder asks for, and proves the lottery tickets of that work.
//!
//! A [`sealing_job`] extends one replica, and [`refresh`] seals one anew. Their chunks are sealed on the [`pool`].
//! [`presealing`] does most of that work before the block. [`maintenance`] deletes what finality has made unnecessary.

mod actions;
mod deal_entries;
mod disk_monitor;
mod large_presealing;
mod maintenance;
mod part;
mod plaintext;
mod pool;
mod preseal_trees;
mod presealing;
mod refresh;
mod salvage;
#[cfg(test)]
mod salvage_tests;
mod sealing_job;
mod sealing_plan;
mod shards;
#[cfg(any(test, feature = "test-utils"))]
pub(crate) mod test_utils;
#[cfg(test)]
mod tests;
mod wait_estimate;
mod work_unit;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use zinvault_holder::sealing::{SealerRole, list_sources, should_preseal};
use zinvault_ledger::chunk_proof::derive_seal_key;
use zinvault_ledger::deal::{Deal, DealEntry};
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::SealKey;

use self::large_presealing::PresealedFiles;
use self::pool::SealingPool;
use self::preseal_trees::PresealTrees;
use self::presealing::PresealedPieces;
pub(crate) use self::sealing_job::Progress;
use self::wait_estimate::ChunkDuration;
use crate::NodeContext;
use crate::holder_handle::HolderHandle;
use crate::metrics::{Counter, Histogram};
use crate::transfer::VolumeSource;

/// What the sealer's tasks share.
pub(crate) struct Sealer {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    holder: Arc<HolderHandle>,
    pool: SealingPool,
    chunk_duration: ChunkDuration,
    presealed_pieces: Mutex<PresealedPieces>,
    /// Notifies its waiters whenever pieces have been presealed.
    presealing_progress: tokio::sync::Notify,
    /// Notifies its waiters whenever a job has committed a version.
    commit_progress: tokio::sync::Notify,
    preseal_trees: Mutex<PresealTrees>,
    presealed_files: Mutex<PresealedFiles>,
    /// One token for each running job.
    cancellations: Mutex<BTreeMap<VolumeId, CancellationToken>>,
    encoding_cancellation: Mutex<CancellationToken>,
    /// For volumes with work since the last maintenance pass, the highest tip of that work.
    active_heights: Mutex<BTreeMap<VolumeId, Height>>,
    sealed_bytes: Counter,
    presealed_bytes: Counter,
    sealing_seconds: Histogram,
}

impl Sealer {
    fn new(
        context: &Arc<NodeContext>,
        operator_id: OperatorId,
        holder: Arc<HolderHandle>,
    ) -> std::io::Result<Arc<Self>> {
        let metrics = &context.metrics;
        Ok(Arc::new(Self {
            context: context.clone(),
            operator_id,
            pool: SealingPool::start(context.config.threads.sealing.get())?,
            chunk_duration: ChunkDuration::default(),
            holder,
            presealed_pieces: Mutex::default(),
            presealing_progress: Default::default(),
            commit_progress: Default::default(),
            preseal_trees: Mutex::default(),
            presealed_files: Mutex::default(),
            cancellations: Mutex::default(),
            encoding_cancellation: Mutex::default(),
            active_heights: Mutex::default(),
            sealed_bytes: metrics.register_counter("sealed_bytes", "Bytes sealed for uploads and repairs"),
            presealed_bytes: metrics
                .register_counter("presealed_bytes", "Stored bytes that were sealed before their block"),
            sealing_seconds: metrics.register_histogram("sealing_seconds", "Time to seal one block's part of a volume"),
        }))
    }

    fn parameters(&self) -> &Parameters {
        &self.context.genesis.parameters
    }

    /// Unlike [`Self::parameters`], those of the tip have the migrated ticket limit.
    fn should_preseal(&self, role: SealerRole, size: u64) -> bool {
        should_preseal(self.context.chain.get_view().tip.state.parameters(), role, size)
    }

    fn derive_seal_key(&self, entry: &DealEntry) -> SealKey {
        derive_seal_key(&self.context.network_id, &self.operator_id, entry)
    }

    /// Derives the key that [`Self::derive_seal_key`] will return for the entry of `deal`.
    fn derive_deal_key(&self, deal: &Deal) -> SealKey {
        SealKey::new(&self.context.network_id, &self.operator_id.0, &deal.compute_id().0, &deal.file_id)
    }

    /// Protects the versions of a volume from maintenance for as long as a record signed at `tip_height` is valid.
    pub fn mark_active(&self, volume_id: VolumeId, tip_height: Height) {
        let mut active_heights = self.active_heights.lock();
        let height = active_heights.entry(volume_id).or_default();
        *height = tip_height.max(*height);
    }

    /// See [`list_sources`].
    fn build_source(&self, state: &State, volume: &Volume, includes_interim_copies: bool) -> VolumeSource {
        VolumeSource::new(
            &self.context.network,
            state,
            volume.id,
            &list_sources(state, volume, includes_interim_copies),
        )
    }

    /// Returns whether an operator is connected, and dials it if it is not.
    pub fn probe_operator(&self, state: &State, operator_id: &OperatorId) -> bool {
        state.get_operator(operator_id).is_some_and(|operator| {
            self.context.network.connect(operator.keys.transport_key);
            self.context.network.is_connected(&operator.keys.transport_key)
        })
    }
}

/// Starts the sealing threads, storage maintenance and the disk monitor.
pub(crate) fn start(
    context: &Arc<NodeContext>,
    operator_id: OperatorId,
    holder: &Arc<HolderHandle>,
) -> anyhow::Result<Arc<Sealer>> {
    let sealer = Sealer::new(context, operator_id, holder.clone())?;
    context.spawn_service("presealing", presealing::remove_stale_work(sealer.clone()));
    context.spawn_service("storage maintenance", maintenance::run_maintenance(sealer.clone()));
    context.spawn_service("disk monitor", disk_monitor::monitor_disk(sealer.clone()));
    context.spawn_service("sync monitor", disk_monitor::forward_sync_durations(sealer.clone()));
    Ok(sealer)
}
