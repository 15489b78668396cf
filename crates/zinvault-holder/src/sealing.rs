//! What an operator has to seal at a tip, and the seal records that it may sign there.
//!
//! Uploads, repairs, the draining of a leaving operator and the rebuilding of a lost copy are all the same task:
//! extend the own copy of a volume to the volume's length. Tasks are read from the state at every tip, so no reorg can
//! drop one.

use std::ops::Range;

use zinvault_ledger::block::TicketKind;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::SealRecord;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;

/// The most repairs that an operator runs at one time. More would delay the most urgent ones.
pub const MAX_CONCURRENT_REPAIRS: usize = 4;

/// Why a copy has to grow. The order is that of urgency.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyKind {
    /// The operator has acknowledged the missing files.
    Upload,
    /// The missing files come from other holders. See [`Volume::get_repair_priority`].
    Repair { priority: u8 },
}

/// Extends the operator's copy of one volume.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CopyTask {
    pub volume_id: VolumeId,
    pub kind: CopyKind,
    /// The content of the finished copy.
    pub target: VolumePrefix,
    /// The positions that are tickets if they are sealed under the tip's challenge. They start at a file boundary.
    pub ticket_positions: Range<u64>,
}

/// Lists the tasks that `state` assigns to the operator, the most urgent first.
pub fn plan_copy_tasks(state: &State, operator_id: &OperatorId) -> Vec<CopyTask> {
    let ticket_ranges = state.list_ticket_ranges(operator_id);
    let build_task = |volume: &Volume| {
        let replica = volume.find_replica(operator_id)?;
        let is_upload = replica.is_holder() && replica.version.sealed_chunk_count >= volume.saved_prefix.chunk_count;
        let tickets =
            ticket_ranges.iter().find(|range| (range.kind, range.volume_id) == (TicketKind::Upload, volume.id));
        Some(CopyTask {
            volume_id: volume.id,
            kind: if is_upload {
                CopyKind::Upload
            } else {
                CopyKind::Repair { priority: volume.get_repair_priority() }
            },
            target: volume.prefix,
            ticket_positions: tickets.map_or(0..0, |range| range.positions.clone()),
        })
    };
    let mut tasks: Vec<CopyTask> = state.list_unsealed_volumes(operator_id).filter_map(build_task).collect();
    // A repair's deadline allows only for the backlog assigned before it, so any other order would miss deadlines.
    let find_deadline_ms = |volume_id| state.get_volume(volume_id)?.find_replica(operator_id)?.seal_deadline_ms;
    tasks.sort_by_cached_key(|task| {
        (task.kind, find_deadline_ms(task.volume_id).filter(|_| task.kind != CopyKind::Upload))
    });
    tasks
}

/// Builds the record that states a durable copy with `replica_root` over `sealed_chunk_count` chunks.
///
/// `has_deals` tells whether the copy's deal entries start with a prefix, which audits against the record require.
/// Returns `None` if the ledger would not accept a record for that copy.
pub fn build_seal_record(
    volume: &Volume,
    operator_id: &OperatorId,
    replica_root: Hash,
    sealed_chunk_count: u64,
    has_deals: impl Fn(&VolumePrefix) -> bool,
) -> Option<SealRecord> {
    let recorded = volume.find_replica(operator_id)?.version;
    if replica_root == recorded.replica_root || sealed_chunk_count < recorded.sealed_chunk_count.max(1) {
        return None;
    }
    // The newest prefix stays valid for the most blocks.
    let prefixes = volume.appends.iter().rev().map(|append| append.prefix).chain([volume.saved_prefix]);
    let prefix = prefixes.take_while(|prefix| prefix.chunk_count >= sealed_chunk_count).find(has_deals)?;
    let previous_root = recorded.replica_root;
    Some(SealRecord { volume_id: volume.id, prefix, sealed_chunk_count, previous_root, replica_root })
}

/// Returns the time after a block's timestamp by which seal records must be signed to reach the next producer.
pub fn get_sealing_window_ms(parameters: &Parameters) -> u64 {
    parameters.min_delay_ms.saturating_sub(parameters.delay_bound_ms).max(parameters.min_delay_ms.div_ceil(2))
}

/// Tracks the rate at which a node really seals uploads, which load on its machine may push below the declared one.
#[derive(Debug, Clone)]
pub struct RateEstimator {
    window_ms: u64,
    min_rate: u64,
    rate_limit: u64,
}

impl RateEstimator {
    /// Starts without a limit.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            window_ms: get_sealing_window_ms(parameters),
            min_rate: parameters.min_sealing_rate,
            rate_limit: u64::MAX,
        }
    }

    /// Records that one block's uploads of `sealed_bytes` took `duration_ms`, and returns the limit in bytes a second.
    pub fn record_block(&mut self, sealed_bytes: u64, duration_ms: u64, declared_rate: u64) -> u64 {
        let rate = self.rate_limit.min(declared_rate);
        let measured_rate = sealed_bytes.saturating_mul(1000) / duration_ms.max(1);
        // Sealing even a single chunk may be late after a disk stall, which says nothing about the load.
        let is_overloaded = duration_ms > self.window_ms && sealed_bytes > self.min_rate / 1000 * self.window_ms;
        let next_rate = if is_overloaded { rate / 2 } else { rate + rate / 16 };
        self.rate_limit = next_rate.max(measured_rate).max(self.min_rate);
        self.rate_limit
    }
}
