//! What a volume that stalls, or takes no uploads, costs its holders in later draws. See `journal/decisions/release.md`.
//!
//! The ledger cannot tell which end of a missing attestation is to blame, so it charges both. An operator that stalls
//! is one end in all of its volumes, and an honest one only in some.

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{OperatorId, VolumeId};
use crate::operator::SlotFreeze;
use crate::outcome::Outcome;
use crate::state::{State, compute_queue_distance};
use crate::volume::Volume;

/// The time units for which slots are frozen at first.
const FREEZE_UNITS: u64 = 12;
const MAX_FREEZE_DOUBLINGS: u8 = 9;

impl State {
    /// Counts the slots of the operator's last freeze, until as much time again has passed after it.
    pub fn count_recent_stalls(&self, operator_id: &OperatorId) -> u64 {
        let freeze = self.get_operator(operator_id).map(|operator| operator.freeze).unwrap_or_default();
        let duration_ms = (FREEZE_UNITS * self.parameters().time_unit_ms) << freeze.doubling_count;
        freeze.count_slots(self.ledger_time_ms().saturating_sub(duration_ms))
    }
}

impl Volume {
    /// Lists a sealer once for each record or attestation that the oldest unsaved deal lacks and that may be its fault.
    pub fn list_stalling_ids(&self) -> Vec<OperatorId> {
        let end_chunk = self.appends.first().map_or(0, |oldest| oldest.prefix.chunk_count);
        let mut blamed_ids = Vec::new();
        for holder in self.holders().iter().filter(|holder| holder.attested_chunk_count() < end_chunk) {
            match holder.unattested().first() {
                Some(record) => {
                    let attester_ids = self.list_missing_attesters(holder, &record.version);
                    blamed_ids.extend(attester_ids.into_iter().flat_map(|id| [id, holder.operator_id]));
                }
                None => blamed_ids.push(holder.operator_id),
            }
        }
        if blamed_ids.is_empty() && self.count_standby_chunks() < end_chunk {
            blamed_ids.extend(self.list_current_standbys().map(|standby| standby.operator_id));
        }
        blamed_ids
    }
}

impl Transition<'_> {
    /// Charges for each record and attestation that the oldest unsaved deal lacks.
    pub(crate) fn penalize_stall(&mut self, volume: &Volume) {
        self.charge_for_lost_volume(volume, &volume.list_stalling_ids());
    }

    /// Closes the volume once `silence_report_count` other holders have reported that `holder_id` acknowledges no uploads.
    pub(crate) fn apply_silence_report(
        &mut self,
        reporter_id: OperatorId,
        volume_id: VolumeId,
        holder_id: OperatorId,
    ) -> Result<(), BatchError> {
        let mut volume = self.load_volume(volume_id)?;
        for operator_id in [reporter_id, holder_id] {
            ensure!(volume.holder_ids().contains(&operator_id), BatchError::NotHolder { operator_id, volume_id });
        }
        if self.state.rules().releases_on_reports {
            ensure!(volume.takes_failure_reports() && reporter_id != holder_id, BatchError::Stale);
            self.abandon_volume(&mut volume, reporter_id, holder_id);
            self.store_volume(volume);
            return Ok(());
        }
        let is_new = !volume.silence_reports.contains(&(reporter_id, holder_id));
        ensure!(is_new && volume.is_open() && reporter_id != holder_id, BatchError::Stale);
        volume.silence_reports.push((reporter_id, holder_id));
        let reports = volume.silence_reports.iter().filter(|(_, reported_id)| *reported_id == holder_id);
        if reports.clone().count() >= self.state.rules().silence_report_count {
            let blamed_ids = Vec::from_iter(reports.flat_map(|&(reporter_id, _)| [reporter_id, holder_id]));
            self.charge_for_lost_volume(&volume, &blamed_ids);
            self.close_volume(&mut volume);
        }
        self.store_volume(volume);
        Ok(())
    }

    /// Makes the volume take no further batch. At the end of the block, the deals that it cannot save are released.
    ///
    /// The reporter is charged too, unless the ledger itself shows that `sealer_id` is silent.
    pub(super) fn abandon_volume(&mut self, volume: &mut Volume, reporter_id: OperatorId, sealer_id: OperatorId) {
        let is_proven = self.state.has_overdue_heartbeat(self.get_operator(&sealer_id));
        let blamed_ids = Vec::from_iter((!is_proven).then_some(reporter_id).into_iter().chain([sealer_id]));
        self.charge_for_lost_volume(volume, &blamed_ids);
        volume.is_truncated = true;
        if volume.is_open() {
            self.close_volume(volume);
        }
    }

    pub(crate) fn close_volume(&mut self, volume: &mut Volume) {
        volume.closed_height = Some(self.height());
        volume.silence_reports.clear();
        self.outcomes.push(Outcome::VolumeClosed { volume_id: volume.id });
    }

    /// Counts the volume as full in its holders' queue positions, so that giving it up buys no further draw, and
    /// freezes one slot for each entry of `blamed_ids`.
    fn charge_for_lost_volume(&mut self, volume: &Volume, blamed_ids: &[OperatorId]) {
        self.charge_unused_bytes(volume, &volume.holder_ids());
        blamed_ids.iter().for_each(|operator_id| self.freeze_slot(operator_id));
    }

    /// Advances the queue positions of `operator_ids` by the bytes that the volume could still have taken.
    pub(super) fn charge_unused_bytes(&mut self, volume: &Volume, operator_ids: &[OperatorId]) {
        let unused_bytes =
            self.parameters.volume_bytes - self.parameters.compute_counted_bytes(volume.prefix.chunk_count);
        for operator_id in operator_ids {
            let operator = self.get_operator_mut(operator_id);
            let distance = compute_queue_distance(unused_bytes, operator.active_capacity_bytes);
            operator.queue_position = operator.queue_position.saturating_add(distance);
        }
    }

    /// Slots that are frozen together thaw together. The duration doubles after a recent freeze.
    fn freeze_slot(&mut self, operator_id: &OperatorId) {
        let (now_ms, base_ms) = (self.now_ms(), FREEZE_UNITS * self.parameters.time_unit_ms);
        let is_repeated = self.state.count_recent_stalls(operator_id) > 0;
        let freeze = &mut self.get_operator_mut(operator_id).freeze;
        if freeze.end_ms <= now_ms {
            let doubling_count = if is_repeated { MAX_FREEZE_DOUBLINGS.min(freeze.doubling_count + 1) } else { 0 };
            *freeze = SlotFreeze { slot_count: 0, end_ms: now_ms + (base_ms << doubling_count), doubling_count };
        }
        freeze.slot_count += 1;
    }
}
