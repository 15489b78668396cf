//! The public order in which open volumes take uploads. See `docs/protocol/uploads.md`.
//!
//! Every node receives every batch, and each volume with new deals causes about six batches in a block. Uploads
//! therefore go to the first few volumes of a queue, and to as many more as the recent load needs. The queue has two
//! classes, which grow separately: *ordinary* volumes for filings, and *bulk* volumes for large files and migrations.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::operator::Operator;
use crate::parameters::Parameters;
use crate::state::State;
use crate::volume::Volume;

/// The open volumes of both classes while the load is low.
pub const BASE_OPEN_VOLUMES: usize = 40;
/// The most open volumes in any protocol version.
pub const MAX_OPEN_VOLUMES: usize = 512;
/// The least number of active volumes of a class, so that no holder gets all uploads.
pub const MIN_ACTIVE_VOLUMES: usize = 4;
/// The mean load of an active volume, in bytes a second, above which a further volume becomes active.
pub const TARGET_VOLUME_RATE: u64 = 8 << 20;
/// The load, in bytes, that stands for a deal's padding, signature checks and bookkeeping.
pub const DEAL_OVERHEAD_BYTES: u64 = 4 << 10;
/// One in this many open volumes takes bulk files.
const BULK_VOLUME_DIVISOR: usize = 5;
/// The parts of [`BASE_OPEN_VOLUMES`]. A class's further volumes are *extra* ones.
pub(crate) const BASE_COUNTS: [usize; 2] =
    [BASE_OPEN_VOLUMES - BASE_OPEN_VOLUMES / BULK_VOLUME_DIVISOR, BASE_OPEN_VOLUMES / BULK_VOLUME_DIVISOR];
/// A class has this many open volumes for each active one, so that spare ones are ready for a failure or a rising load.
const OPEN_VOLUMES_PER_ACTIVE: usize = 2;
/// The volumes that must fill to make up for one extra volume that has closed without filling.
pub(crate) const FILLS_PER_UNUSED_VOLUME: u32 = 12;

/// A wait that ends when both its blocks and its percentage of the time unit have passed.
struct Timeout {
    block_count: u64,
    unit_percent: u64,
}

/// From a deal to each holder's seal record, and from a request for a heartbeat to its answer.
const RESPONSE_TIMEOUT: Timeout = Timeout { block_count: 6, unit_percent: 30 };
/// From a deal to its `Saved` outcome.
const SAVE_TIMEOUT: Timeout = Timeout { block_count: 12, unit_percent: 60 };

/// One open volume's position in the queue.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueuedVolume {
    pub(crate) volume_id: VolumeId,
    pub(crate) is_bulk: bool,
    /// The index of the entry holder among the volume's holders.
    pub(crate) entry_holder_index: u8,
    /// Rises with each block whose deals went to a later volume instead, and falls with the volume's own deals.
    pub(crate) bypass_count: u8,
    /// The volumes that have filled since this one was opened, scaled to a queue of [`BASE_OPEN_VOLUMES`].
    pub(crate) filled_count: u8,
}

/// The open volumes in their order. Empty before version 3.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VolumeQueue {
    pub(crate) volumes: Vec<QueuedVolume>,
    /// The smoothed load of the ordinary and of the bulk volumes, in bytes a second.
    pub(crate) rates: [u64; 2],
}

/// What bounds the growth of the queue beyond [`BASE_OPEN_VOLUMES`].
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueGrowth {
    /// The fills that are owed for unused extra volumes. Each of those was a draw of holders that nobody paid for.
    pub(crate) owed_fill_count: u32,
    /// What the scaling of [`QueuedVolume::filled_count`] has left over.
    pub(crate) fill_remainder: u32,
}

impl VolumeQueue {
    /// Counts the ordinary and the bulk volumes.
    pub(crate) fn count_classes(&self) -> [usize; 2] {
        let bulk_count = self.volumes.iter().filter(|queued| queued.is_bulk).count();
        [self.volumes.len() - bulk_count, bulk_count]
    }

    pub(crate) fn has_volume(&self, volume_id: VolumeId) -> bool {
        self.volumes.iter().any(|queued| queued.volume_id == volume_id)
    }
}

/// What the ledger shows of a volume's ability to save new deals soon, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum VolumeHealth {
    Healthy,
    /// It has saved nothing yet, and its worst holder has this many recent stalls.
    Suspect(u64),
    /// A seal record or a `Saved` outcome is overdue.
    Lagging,
    /// A holder's heartbeat is overdue.
    Silent,
}

/// How senders use an open volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum VolumeRole {
    Active,
    /// It takes what the active volumes refuse or leave unanswered.
    Spare,
    /// It is lagging or silent, and is tried last.
    Skipped,
}

/// An open volume as senders see it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct UploadVolume {
    pub volume_id: VolumeId,
    /// The holder that receives the volume's uploads and builds its deal batches.
    pub entry_holder_id: OperatorId,
    /// See [`State::is_bulk_volume`].
    pub is_bulk: bool,
    pub role: VolumeRole,
}

impl Parameters {
    /// Returns the size above which a file is a bulk file.
    pub fn get_bulk_threshold(&self) -> u64 {
        self.deal_lifetime_bytes_per_unit.max(zinvault_seal::content::SEGMENT_LENGTH as u64)
    }

    /// Returns whether a file of `size` bytes belongs in a bulk volume, where no small file waits for its sealing.
    pub fn is_bulk_file(&self, size: u64) -> bool {
        size > self.get_bulk_threshold()
    }
}

impl State {
    /// Lists the open volumes in the order in which senders use them. Without `has_upload_order` the list is empty.
    pub fn list_upload_volumes(&self) -> Vec<UploadVolume> {
        let queue = &self.globals.volume_queue;
        // In a small network the next volumes have the same holders, so moving on to them would deepen their backlog.
        let ordinary_volumes =
            queue.volumes.iter().filter(|it| !it.is_bulk).filter_map(|it| self.get_volume(it.volume_id));
        let late_ids = BTreeSet::from_iter(ordinary_volumes.flat_map(|volume| self.list_late_holders(volume)));
        let mut volumes = Vec::from_iter(queue.volumes.iter().filter_map(|queued| {
            let volume = self.get_volume(queued.volume_id).filter(|volume| volume.is_open())?;
            let entry_holder_id = volume.holder_ids()[usize::from(queued.entry_holder_index) % REPLICA_COUNT];
            let has_late_holder = volume.holder_ids().iter().any(|holder_id| late_ids.contains(holder_id));
            let min_health = if has_late_holder { VolumeHealth::Lagging } else { VolumeHealth::Healthy };
            Some((self.assess_volume(volume).max(min_health), queued, entry_holder_id))
        }));
        volumes.sort_by_key(|(health, ..)| *health);
        let mut missing_counts = [false, true].map(|is_bulk| self.count_required_volumes(is_bulk));
        Vec::from_iter(volumes.into_iter().map(
            |(health, &QueuedVolume { volume_id, is_bulk, .. }, entry_holder_id)| {
                let missing_count = &mut missing_counts[usize::from(is_bulk)];
                let role = match (health, *missing_count) {
                    (VolumeHealth::Lagging | VolumeHealth::Silent, _) => VolumeRole::Skipped,
                    (_, 0) => VolumeRole::Spare,
                    _ => VolumeRole::Active,
                };
                *missing_count = missing_count.saturating_sub(1);
                UploadVolume { volume_id, entry_holder_id, is_bulk, role }
            },
        ))
    }

    /// Counts the active volumes of one class that the recent load requires.
    pub fn count_required_volumes(&self, is_bulk: bool) -> usize {
        let rate = self.globals.volume_queue.rates[usize::from(is_bulk)];
        let max_count = BASE_OPEN_VOLUMES + self.rules().max_extra_volumes;
        rate.div_ceil(TARGET_VOLUME_RATE).clamp(MIN_ACTIVE_VOLUMES as u64, max_count as u64) as usize
    }

    /// Returns whether the volume is open for bulk files and for migrations, whose receipts are not urgent.
    pub fn is_bulk_volume(&self, volume_id: VolumeId) -> bool {
        self.globals.volume_queue.volumes.iter().any(|queued| queued.volume_id == volume_id && queued.is_bulk)
    }

    /// Returns whether the next volume is a bulk volume, or `None` if enough volumes are open.
    pub(crate) fn find_missing_class(&self) -> Option<bool> {
        let counts @ [ordinary_count, bulk_count] = self.globals.volume_queue.count_classes();
        let extra_count: usize = (0..2).map(|class| counts[class].saturating_sub(BASE_COUNTS[class])).sum();
        let unused_count = self.globals.queue_growth.owed_fill_count.div_ceil(FILLS_PER_UNUSED_VOLUME) as usize;
        let can_grow = extra_count + unused_count < self.rules().max_extra_volumes;
        let is_loaded = |class: usize| {
            can_grow && counts[class] < OPEN_VOLUMES_PER_ACTIVE * self.count_required_volumes(class == 1)
        };
        match [0, 1].map(|class| counts[class] < BASE_COUNTS[class] || is_loaded(class)) {
            [false, false] => None,
            [false, is_bulk] | [true, is_bulk @ false] => Some(is_bulk),
            // A small network lacks the slots for both classes. A busy bulk class gets those that the other can spare.
            [true, true] => Some(
                bulk_count < (ordinary_count + bulk_count).div_ceil(BULK_VOLUME_DIVISOR)
                    || is_loaded(1) && !is_loaded(0) && self.count_required_volumes(true) > MIN_ACTIVE_VOLUMES,
            ),
        }
    }

    /// Appends a new volume to the class that lacks one.
    pub(crate) fn queue_volume(&mut self, volume_id: VolumeId) {
        let is_bulk = self.find_missing_class().unwrap_or_default();
        let queued = QueuedVolume { volume_id, is_bulk, entry_holder_index: 0, bypass_count: 0, filled_count: 0 };
        self.globals.volume_queue.volumes.push(queued);
    }

    /// Judges `volume` by its unsaved deals and by its holders' records.
    pub fn assess_volume(&self, volume: &Volume) -> VolumeHealth {
        let mut holders = volume.holders().iter().filter_map(|holder| self.get_operator(&holder.operator_id));
        if holders.any(|holder| self.has_overdue_heartbeat(holder)) {
            return VolumeHealth::Silent;
        }
        let is_unsaved =
            volume.appends.first().is_some_and(|it| self.has_expired(SAVE_TIMEOUT, it.height, it.ledger_time_ms));
        if is_unsaved || self.list_late_holders(volume).next().is_some() {
            return VolumeHealth::Lagging;
        }
        let untried_holders = volume.holders().iter().filter(|_| volume.saved_prefix.deal_count == 0);
        match untried_holders.map(|holder| self.count_recent_stalls(&holder.operator_id)).max() {
            None | Some(0) => VolumeHealth::Healthy,
            Some(stall_count) => VolumeHealth::Suspect(stall_count),
        }
    }

    /// Returns whether a running operator would have answered the open request for its heartbeat.
    pub(crate) fn has_overdue_heartbeat(&self, operator: &Operator) -> bool {
        let request = operator.find_open_heartbeat_request();
        request.is_some_and(|request| self.has_expired(RESPONSE_TIMEOUT, request.height, request.time_ms))
    }

    /// Lists the holders whose seal record for `volume` is overdue.
    fn list_late_holders(&self, volume: &Volume) -> impl Iterator<Item = OperatorId> {
        let overdue =
            volume.appends.iter().rfind(|it| self.has_expired(RESPONSE_TIMEOUT, it.height, it.ledger_time_ms));
        let chunk_count = overdue.map_or(0, |append| append.prefix.chunk_count);
        volume.holders().iter().filter(move |it| it.version.sealed_chunk_count < chunk_count).map(|it| it.operator_id)
    }

    fn has_expired(&self, timeout: Timeout, start_height: Height, start_ms: u64) -> bool {
        let duration_ms = self.parameters().time_unit_ms * timeout.unit_percent / 100;
        let duration_ms = duration_ms.max(self.compute_min_wait_ms(timeout.block_count));
        self.height() >= start_height + timeout.block_count && self.ledger_time_ms() >= start_ms + duration_ms
    }

    /// Queues the oldest open volumes of a migrated state. The next blocks close the others.
    pub(crate) fn start_volume_queue(&mut self) {
        for volume_id in Vec::from_iter(self.list_open_volumes().take(BASE_OPEN_VOLUMES).map(|volume| volume.id)) {
            self.queue_volume(volume_id);
        }
    }
}
