//! Updates the queue of open volumes from the deals of one block. See `journal/upload-order.md`.
//!
//! The ledger cannot see an upload that an entry holder refuses, but it sees where senders go instead. Anyone can buy
//! that evidence, so it changes only the order and the entry holder, and costs no holder anything.

use super::Transition;
use crate::ids::{REPLICA_COUNT, VolumeId};
use crate::upload_order::{DEAL_OVERHEAD_BYTES, MAX_OPEN_VOLUMES, QueuedVolume, VolumeRole};

/// The time constant of the smoothed load, in round trips.
const SMOOTHING_ROUND_TRIP_COUNT: u64 = 8;
/// An active volume is bypassed in a block that gives a spare volume more than this many times its deals.
const BYPASS_FACTOR: usize = 4;
/// At this `bypass_count` a volume moves to the end of the queue, and its next holder becomes the entry holder.
const MAX_BYPASS_COUNT: u8 = 16;
/// A volume leaves the queue when three times the queue's length has filled since its opening.
const MAX_FILLED_COUNT: u8 = 3 * MAX_OPEN_VOLUMES as u8;
/// Bounds the work of a block after the migration from version 2, which keeps two volumes open for each operator.
const MAX_CLOSURES_PER_BLOCK: usize = 64;

impl Transition<'_> {
    /// Runs before the volumes are reconciled, which closes the open volumes that are not queued.
    pub(crate) fn update_volume_queue(&mut self) {
        if !self.state.rules().has_upload_order {
            return;
        }
        self.update_upload_rates();
        if !self.appended.is_empty() {
            self.demote_bypassed_volumes();
            self.remove_overtaken_volumes();
        }
        let queue = &self.state.globals.volume_queue;
        let unqueued_ids = self.state.list_open_volumes().map(|volume| volume.id).filter(|id| !queue.has_volume(*id));
        self.dirty_volume_ids.extend(unqueued_ids.take(MAX_CLOSURES_PER_BLOCK));
    }

    /// Removes the closed volumes from the queue.
    pub(crate) fn prune_volume_queue(&mut self) {
        let mut volumes = std::mem::take(&mut self.state.globals.volume_queue.volumes);
        volumes.retain(|queued| self.state.get_volume(queued.volume_id).is_some_and(|volume| volume.is_open()));
        self.state.globals.volume_queue.volumes = volumes;
    }

    fn update_upload_rates(&mut self) {
        let mut byte_counts = [0u128; 2];
        for entry in self.appended.values().flat_map(|appended| &appended.entries) {
            byte_counts[usize::from(self.parameters.is_bulk_file(entry.size))] +=
                u128::from(entry.size + DEAL_OVERHEAD_BYTES);
        }
        let smoothing_ms = u128::from(SMOOTHING_ROUND_TRIP_COUNT * self.state.pace().round_trip_ms);
        let step_ms = u128::from(self.state.globals.clock.last_step_ms);
        for (rate, byte_count) in self.state.globals.volume_queue.rates.iter_mut().zip(byte_counts) {
            let new_rate = (u128::from(*rate) * smoothing_ms + byte_count * 1_000) / (smoothing_ms + step_ms);
            *rate = new_rate.try_into().unwrap_or(u64::MAX);
        }
    }

    fn demote_bypassed_volumes(&mut self) {
        let order = self.state.list_upload_volumes();
        let count_deals = |volume_id: VolumeId| self.appended.get(&volume_id).map_or(0, |it| it.entries.len());
        let volumes = &mut self.state.globals.volume_queue.volumes;
        for queued in volumes.iter_mut() {
            if !order.iter().any(|it| it.volume_id == queued.volume_id && it.role == VolumeRole::Active) {
                continue;
            }
            let spares = order.iter().filter(|it| it.is_bulk == queued.is_bulk && it.role == VolumeRole::Spare);
            let deal_count = count_deals(queued.volume_id);
            if spares.map(|spare| count_deals(spare.volume_id)).max() > Some(BYPASS_FACTOR * deal_count) {
                queued.bypass_count += 1;
            } else if deal_count > 0 {
                queued.bypass_count = queued.bypass_count.saturating_sub(1);
            }
        }
        for queued in Vec::from_iter(volumes.extract_if(.., |queued| queued.bypass_count >= MAX_BYPASS_COUNT)) {
            let entry_holder_index = (queued.entry_holder_index + 1) % REPLICA_COUNT as u8;
            volumes.push(QueuedVolume { entry_holder_index, bypass_count: 0, ..queued });
        }
    }

    /// Nobody reports a volume whose three holders all refuse uploads, and such volumes must not fill the queue.
    fn remove_overtaken_volumes(&mut self) {
        let appended_volumes = self.appended.keys().filter_map(|volume_id| self.state.get_volume(*volume_id));
        let filled_count = appended_volumes.filter(|it| it.is_open() && it.is_full(self.parameters)).count();
        self.state.globals.volume_queue.volumes.retain_mut(|queued| {
            queued.filled_count = queued.filled_count.saturating_add(filled_count.try_into().unwrap_or(u8::MAX));
            queued.filled_count < MAX_FILLED_COUNT
        });
    }
}
