//! What an operator has to seal at a tip, and the seal records that it may sign there.
//!
//! Uploads, standby copies, repairs, the draining of an operator and the rebuilding of a replica are all the same task:
//! extend the own replica of a volume to the volume's length. Tasks are read from the state at every tip, so no reorg can
//! drop one.

use std::ops::Range;

use zinvault_ledger::block::TicketKind;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::records::SealRecord;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;

use crate::interim;

/// If half of all operators were unreachable, these many candidates include an interim holder for 255 of 256 volumes.
const MAX_INTERIM_SOURCES: usize = 8;

/// The repair priorities of a standby that catches up: in a volume that takes uploads, and in any other.
const URGENT_STANDBY_PRIORITY: u8 = 1;
const BACKGROUND_STANDBY_PRIORITY: u8 = 4;

/// Why a replica has to grow. The order is that of urgency.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TaskKind {
    /// The operator has acknowledged the missing files.
    Upload,
    /// The operator's standby copy has all saved files. The others come from the holders, and receipts wait for them.
    Standby,
    /// The missing files come from other holders. See [`Volume::get_repair_priority`].
    Repair { priority: u8 },
}

impl TaskKind {
    /// Returns whether the task may copy a whole volume.
    pub fn is_repair(self) -> bool {
        matches!(self, Self::Repair { .. })
    }

    /// Returns whether the task copies a volume that has two other copies, or a shard, and no receipt waits for it.
    pub fn is_ordinary_repair(self) -> bool {
        matches!(self, Self::Repair { priority } if priority > URGENT_STANDBY_PRIORITY)
    }

    /// Returns whether the task is a standby's copy of a volume in which no upload depends on it.
    pub(super) fn is_background(self) -> bool {
        self == Self::Repair { priority: BACKGROUND_STANDBY_PRIORITY }
    }
}

/// Extends the operator's replica of one volume.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SealingTask {
    pub volume_id: VolumeId,
    pub kind: TaskKind,
    /// The content of the finished replica.
    pub target: VolumePrefix,
    /// The positions that are tickets if they are sealed under the tip's challenge. They start at a file boundary.
    pub ticket_positions: Range<u64>,
}

/// Lists the tasks that `state` assigns to the operator, the most urgent first.
pub fn plan_sealing_tasks(state: &State, operator_id: &OperatorId) -> Vec<SealingTask> {
    let ticket_ranges = state.list_ticket_ranges(operator_id);
    let build_task = |volume: &Volume| {
        let replica = volume.find_replica(operator_id)?;
        let is_upload = replica.is_holder() && replica.version.sealed_chunk_count >= volume.saved_prefix.chunk_count;
        let tickets =
            ticket_ranges.iter().find(|range| (range.kind, range.volume_id) == (TicketKind::Upload, volume.id));
        let target = if is_upload { state.get_upload_target(volume) } else { volume.prefix };
        if target != volume.prefix && replica.version.sealed_chunk_count >= target.chunk_count {
            return None;
        }
        Some(SealingTask {
            volume_id: volume.id,
            kind: if is_upload {
                TaskKind::Upload
            } else if volume.find_standby(operator_id).is_some_and(|it| it.covers(volume.saved_prefix.chunk_count)) {
                TaskKind::Standby
            } else {
                TaskKind::Repair { priority: volume.get_repair_priority() }
            },
            target,
            ticket_positions: tickets.map_or(0..0, |range| range.positions.clone()),
        })
    };
    let mut tasks: Vec<SealingTask> = state.list_unsealed_volumes(operator_id).filter_map(build_task).collect();
    tasks.extend(
        state.list_incomplete_standby_volumes(operator_id).map(|volume| plan_standby_task(volume, operator_id)),
    );
    // A repair's deadline allows only for the backlog assigned before it, so any other order would miss deadlines.
    let find_deadline_ms = |volume_id| state.get_volume(volume_id)?.find_replica(operator_id)?.seal_deadline_ms;
    tasks.sort_by_cached_key(|task| {
        let has_copies = !state.get_volume(task.volume_id).is_some_and(Volume::needs_decoding);
        (task.kind, has_copies, find_deadline_ms(task.volume_id).filter(|_| task.kind.is_repair()))
    });
    tasks
}

fn plan_standby_task(volume: &Volume, operator_id: &OperatorId) -> SealingTask {
    let chunk_count = volume.find_recorded_version(operator_id).map_or(0, |version| version.sealed_chunk_count);
    let kind = if chunk_count >= volume.saved_prefix.chunk_count {
        TaskKind::Standby
    } else if volume.is_open() || volume.has_waiting_receipts() {
        TaskKind::Repair { priority: URGENT_STANDBY_PRIORITY }
    } else {
        TaskKind::Repair { priority: BACKGROUND_STANDBY_PRIORITY }
    };
    SealingTask { volume_id: volume.id, kind, target: volume.prefix, ticket_positions: 0..0 }
}

/// Lists the operators that may have `volume`: those on the ledger, and optionally its interim candidates.
pub fn list_sources(state: &State, volume: &Volume, includes_interim_copies: bool) -> Vec<OperatorId> {
    let mut operator_ids = volume.list_source_ids();
    if includes_interim_copies {
        let candidate_ids = Vec::from_iter(interim::list_candidates(state, volume));
        let mut groups = candidate_ids.chunks(MAX_INTERIM_SOURCES);
        operator_ids.extend(groups.next().into_iter().flatten());
        // While no recorded copy is live, successive attempts ask all other candidates too.
        if volume.count_good_copies() == 0 {
            let group_index = (state.height() as usize).checked_rem(groups.len()).unwrap_or(0);
            operator_ids.extend(groups.nth(group_index).into_iter().flatten());
        }
    }
    operator_ids
}

/// Builds the record that states a durable replica with `replica_root` over `sealed_chunk_count` chunks.
///
/// `has_deals` tells whether the replica's deal entries start with a prefix, which audits against the record require.
/// Returns `None` if the ledger would not accept a record for that replica.
pub fn build_seal_record(
    volume: &Volume,
    operator_id: &OperatorId,
    replica_root: Hash,
    sealed_chunk_count: u64,
    has_deals: impl Fn(&VolumePrefix) -> bool,
) -> Option<SealRecord> {
    let recorded = volume.find_recorded_version(operator_id)?;
    let min_chunk_count = match volume.find_replica(operator_id) {
        Some(_) => recorded.sealed_chunk_count.max(1),
        None => recorded.sealed_chunk_count.saturating_add(1).max(volume.saved_prefix.chunk_count),
    };
    if replica_root == recorded.replica_root || sealed_chunk_count < min_chunk_count {
        return None;
    }
    // The newest prefix stays valid for the most blocks.
    let prefixes =
        volume.appends.iter().rev().map(|append| append.prefix).chain([volume.saved_prefix, recorded.prefix]);
    let prefix = prefixes.filter(|prefix| prefix.chunk_count >= sealed_chunk_count).find(has_deals)?;
    let previous_root = recorded.replica_root;
    Some(SealRecord { volume_id: volume.id, prefix, sealed_chunk_count, previous_root, replica_root })
}

/// Returns the time after a block's timestamp by which seal records must be signed to reach the next producer.
pub fn get_sealing_window_ms(state: &State) -> u64 {
    let pace = state.pace();
    // A shorter minimum delay has passed before the block arrives, and a partial record would only add a batch.
    let delay_ms = pace.min_delay_ms.max(pace.witness_timeout_ms);
    delay_ms.saturating_sub(pace.link_delay_ms).max(delay_ms.div_ceil(2))
}
