//! Updates the queue of open volumes from the deals of one block. See `journal/decisions/upload-order.md`.
//!
//! The ledger cannot see an upload that an entry holder refuses, but it sees where senders go instead. Anyone can buy
//! that evidence, so it changes only the order and the entry holder, and costs no holder anything.

use std::collections::BTreeSet;

use super::Transition;
use crate::ids::{REPLICA_COUNT, VolumeId};
use crate::upload_order::{
    BASE_COUNTS, BASE_OPEN_VOLUMES, DEAL_OVERHEAD_BYTES, FILLS_PER_UNUSED_VOLUME, QueuedVolume, VolumeRole,
};

/// The time constant of the smoothed load, in round trips.
const SMOOTHING_ROUND_TRIP_COUNT: u64 = 8;
/// An active volume is bypassed in a block that gives a spare volume more than this many times its deals.
const BYPASS_FACTOR: usize = 4;
/// At this `bypass_count` a volume moves to the end of the queue, and its next holder becomes the entry holder.
const MAX_BYPASS_COUNT: u8 = 16;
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
            self.count_filled_volumes();
        }
        self.remove_unused_volumes();
        let queued_ids = BTreeSet::from_iter(self.state.globals.volume_queue.volumes.iter().map(|it| it.volume_id));
        let unqueued_ids = self.state.list_open_volumes().map(|volume| volume.id).filter(|id| !queued_ids.contains(id));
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
        let rules = self.state.rules();
        for appended in self.appended.values() {
            let is_bulk_volume = rules.counts_load_by_volume && self.state.is_bulk_volume(appended.volume_id);
            for entry in &appended.entries {
                byte_counts[usize::from(is_bulk_volume || self.parameters.is_bulk_file(entry.size))] +=
                    u128::from(entry.size.min(rules.max_file_load_bytes) + DEAL_OVERHEAD_BYTES);
            }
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
        let list_volumes = |role: VolumeRole| order.iter().filter(move |it| it.role == role);
        let active_ids = BTreeSet::from_iter(list_volumes(VolumeRole::Active).map(|it| it.volume_id));
        let max_spare_counts = [false, true].map(|is_bulk| {
            list_volumes(VolumeRole::Spare).filter(|it| it.is_bulk == is_bulk).map(|it| count_deals(it.volume_id)).max()
        });
        let volumes = &mut self.state.globals.volume_queue.volumes;
        for queued in volumes.iter_mut().filter(|queued| active_ids.contains(&queued.volume_id)) {
            let deal_count = count_deals(queued.volume_id);
            if max_spare_counts[usize::from(queued.is_bulk)] > Some(BYPASS_FACTOR * deal_count) {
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

    fn count_filled_volumes(&mut self) {
        let appended_volumes = self.appended.keys().filter_map(|volume_id| self.state.get_volume(*volume_id));
        let filled_count = appended_volumes.filter(|it| it.is_open() && it.is_full(self.parameters)).count() as u32;
        let (queue, growth) = (&mut self.state.globals.volume_queue, &mut self.state.globals.queue_growth);
        let length = queue.volumes.len().max(BASE_OPEN_VOLUMES) as u32;
        let scaled_count = filled_count * BASE_OPEN_VOLUMES as u32 + growth.fill_remainder;
        growth.fill_remainder = scaled_count % length;
        growth.owed_fill_count = growth.owed_fill_count.saturating_sub(filled_count);
        let step = (scaled_count / length).try_into().unwrap_or(u8::MAX);
        queue.volumes.iter_mut().for_each(|queued| queued.filled_count = queued.filled_count.saturating_add(step));
    }

    /// Nobody reports a volume whose three holders all refuse uploads, and such volumes must not fill the queue.
    ///
    /// A short burst opens extra volumes for far less than filling them would cost. One that ends unused therefore
    /// lowers the limit for a while, so that repeated bursts buy no further draws of holders.
    fn remove_unused_volumes(&mut self) {
        let max_filled_count = self.state.rules().overtaking_factor * BASE_OPEN_VOLUMES;
        let mut counts = self.state.globals.volume_queue.count_classes();
        let (mut volumes, mut unused_count) = (std::mem::take(&mut self.state.globals.volume_queue.volumes), 0);
        volumes.retain(|queued| {
            let class = usize::from(queued.is_bulk);
            let is_extra = counts[class] > BASE_COUNTS[class];
            let is_too_old = || {
                let volume = self.state.get_volume(queued.volume_id);
                volume.is_some_and(|volume| self.now_ms() >= volume.opened_ms + self.parameters.volume_age_ms)
            };
            let is_unused = usize::from(queued.filled_count) >= max_filled_count || is_extra && is_too_old();
            counts[class] -= usize::from(is_unused);
            unused_count += u32::from(is_unused && is_extra);
            !is_unused
        });
        self.state.globals.volume_queue.volumes = volumes;
        self.state.globals.queue_growth.owed_fill_count += unused_count * FILLS_PER_UNUSED_VOLUME;
    }
}
