//! Releases the unsaved deals of a stalled volume, so that no upload waits for a penalty. See `journal/decisions/release.md`.

use std::sync::Arc;

use super::seals::compute_sealing_ms;
use super::{AppliedBlock, Transition};
use crate::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use crate::outcome::Outcome;
use crate::state::{DISPUTED_TIME_MS, State};
use crate::volume::{Append, ProgressMark, Volume};

/// Beyond this size, deals get one more second for each [`EXTENSION_RATE`] bytes. Sealing a large file saturates its
/// holders, which delays their checks and the standbys, and a release makes the client send all of it again.
const MAX_UNEXTENDED_BYTES: u64 = 32 << 20;
const EXTENSION_RATE: u64 = 16 << 20;
/// A sealer is late if a deal has waited this fraction of `release_ms` for its record.
const LATENESS_DIVISOR: u64 = 5;

impl Volume {
    /// Lists the *sealers*: the holders and standbys whose seal records the volume's receipts wait for.
    pub fn list_sealer_ids(&self) -> impl Iterator<Item = OperatorId> {
        self.holder_ids().into_iter().chain(self.list_current_standbys().map(|standby| standby.operator_id))
    }
}

impl AppliedBlock {
    /// Lists the volumes that record no batch after this block, each with the number of chunks that it keeps.
    ///
    /// A volume that closes for any other cause still takes the batches that are under way.
    pub fn list_releases(&self) -> impl Iterator<Item = (VolumeId, u64)> {
        self.outcomes.iter().filter_map(|outcome| match *outcome {
            Outcome::DealsReleased { volume_id, prefix, .. } => Some((volume_id, prefix.chunk_count)),
            Outcome::VolumeClosed { volume_id } => {
                self.state.get_volume(volume_id).is_none_or(|it| it.is_truncated).then_some((volume_id, u64::MAX))
            }
            _ => None,
        })
    }
}

impl State {
    /// Lists the volumes whose receipts wait for `sealer_id`.
    pub fn list_waiting_volumes(&self, sealer_id: OperatorId) -> impl Iterator<Item = &Volume> {
        let volumes = self.list_unsealed_volumes(&sealer_id).chain(self.list_incomplete_standby_volumes(&sealer_id));
        volumes.filter(move |it| it.has_waiting_receipts() && it.list_sealer_ids().any(|id| id == sealer_id))
    }
}

impl Transition<'_> {
    /// Releases the deals that an abandoned volume has not saved in this block.
    pub(super) fn release_abandoned_deals(&mut self, volume: &mut Volume) {
        if volume.is_truncated && volume.has_releasable_deals() && self.state.rules().releases_on_reports {
            self.release_deals(volume);
            volume.standbys.timeout = None;
        }
    }

    /// Releases the unsaved deals once attested bytes have not grown at `min_sealing_rate` for both `release_ms` and
    /// `release_blocks`.
    pub(crate) fn release_stalled_deals(&mut self, volume: &mut Volume) {
        let Some(oldest) = volume.appends.first().filter(|_| volume.has_releasable_deals()) else {
            volume.progress = None;
            return;
        };
        let start =
            ProgressMark { height: oldest.height, time_ms: oldest.ledger_time_ms, chunk_count: oldest.first_chunk };
        let mark = volume.progress.filter(|mark| mark.height >= start.height).unwrap_or(start);
        let now =
            ProgressMark { height: self.height(), time_ms: self.now_ms(), chunk_count: volume.count_covered_chunks() };
        let gained_bytes = now.chunk_count.saturating_sub(mark.chunk_count) * CHUNK_BYTES;
        // The ids of deals from version 1 cannot be freed, so those wait for a replacement until the ids lapse.
        let timeout_ms =
            if oldest.deal_ids.is_empty() { 2 * self.parameters.deal_lifetime_ms } else { self.parameters.release_ms };
        let oldest_bytes = (oldest.prefix.chunk_count - oldest.first_chunk) * CHUNK_BYTES;
        let extension_ms = compute_sealing_ms(oldest_bytes.saturating_sub(MAX_UNEXTENDED_BYTES), EXTENSION_RATE)
            .min(self.state.rules().max_release_extension_units * self.parameters.time_unit_ms);
        if !self.state.rules().has_time_disputes {
            self.limit_first_recorded_times(volume);
        }
        if compute_sealing_ms(gained_bytes, self.parameters.min_sealing_rate) > now.time_ms - mark.time_ms
            || gained_bytes > 0 && self.is_delayed_by_overload(volume)
        {
            volume.progress = Some(now);
        } else if now.height >= mark.height + self.parameters.release_blocks
            && now.time_ms >= mark.time_ms + self.state.compute_min_wait_ms(self.parameters.release_blocks)
            && self.state.confirmed_time_ms() >= mark.time_ms + timeout_ms + extension_ms
        {
            self.penalize_stall(volume);
            self.release_deals(volume);
        }
    }

    /// Returns whether most of the volume's sealers are late in some volume, and its deals may still wait for them.
    ///
    /// A release would only add to their work. Unless over a third of the weight is late, a minority of the sealers
    /// cannot cause this state, and nobody can prolong it beyond `overload_extension_units`.
    fn is_delayed_by_overload(&self, volume: &Volume) -> bool {
        let late_ms = self.now_ms().saturating_sub(self.parameters.release_ms / LATENESS_DIVISOR);
        let is_late = |sealer_id: &OperatorId| {
            self.state.list_waiting_volumes(*sealer_id).any(|waiting| {
                let sealed_count = waiting.find_recorded_version(sealer_id).unwrap_or_default().sealed_chunk_count;
                waiting.appends.iter().any(|it| it.prefix.chunk_count > sealed_count && it.ledger_time_ms <= late_ms)
            })
        };
        let is_network_late = || {
            let late_voters = self.state.voters().voters.iter().filter(|voter| is_late(&voter.operator_id));
            3 * late_voters.map(|voter| voter.weight).sum::<u64>() > self.state.voters().compute_total_weight()
        };
        let Some(oldest) = volume.appends.first().filter(|it| it.ledger_time_ms <= late_ms) else { return false };
        let age_units = (self.now_ms() - oldest.ledger_time_ms) / self.parameters.time_unit_ms;
        let rules = self.state.rules();
        let are_most_late = 2 * volume.list_sealer_ids().filter(is_late).count() > volume.list_sealer_ids().count();
        age_units < rules.network_overload_extension_units
            && (are_most_late && age_units < rules.overload_extension_units
                || (are_most_late || rules.extends_all_volumes_in_overload) && is_network_late())
    }

    /// Dishonest holders can vouch for a block that is backdated across a stall. A release must not carry that time
    /// into a receipt that names honest holders.
    fn limit_first_recorded_times(&self, volume: &mut Volume) {
        let block_count = self.parameters.confirmation_depth + 1;
        let earliest_ms = self.compute_earliest_confirmable_ms();
        for append in &mut volume.appends {
            if self.height() <= append.height + block_count && append.first_recorded_ms < earliest_ms {
                Arc::make_mut(append).first_recorded_ms = earliest_ms;
            }
        }
    }

    /// Refunds and truncates all unsaved deals, frees their ids, and returns the copies to their saved versions.
    pub(crate) fn release_deals(&mut self, volume: &mut Volume) {
        let old_deal_count = volume.prefix.deal_count;
        let appends = volume.truncate_appends(0);
        if appends.is_empty() {
            return;
        }
        for append in &appends {
            self.refund_charges(append);
            self.settle_log_locations(append, false);
            self.free_deal_ids(append, volume.time_disputes.contains_key(&append.height));
        }
        for replica in &mut volume.replicas {
            if replica.version.sealed_chunk_count > volume.prefix.chunk_count {
                self.remember_replaced_version(replica);
                let saved = replica.saved();
                (replica.version, replica.seal_height, replica.unsettled) = (saved.version, saved.height, None);
            }
        }
        volume.progress = None;
        volume.time_disputes.clear();
        let (volume_id, prefix) = (volume.id, volume.prefix);
        self.outcomes.push(Outcome::DealsReleased {
            volume_id,
            prefix,
            deal_count: old_deal_count - prefix.deal_count,
        });
        // Copies that were short of the released deals are complete now.
        self.dirty_volume_ids.insert(volume_id);
        self.require_burial();
    }

    fn free_deal_ids(&mut self, append: &Append, is_time_disputed: bool) {
        let byte_count = (append.prefix.chunk_count - append.first_chunk) * CHUNK_BYTES;
        let last_tick = self.compute_last_replay_tick(byte_count);
        for time_ms in std::iter::once(append.first_recorded_ms).chain(is_time_disputed.then_some(DISPUTED_TIME_MS)) {
            let released = self.new_ids.released_deals.entry(time_ms).or_default();
            released.extend(append.deal_ids.iter().map(|deal_id| (*deal_id, last_tick)));
        }
    }
}
