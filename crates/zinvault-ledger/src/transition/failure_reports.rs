//! Ends the wait for a holder or standby that the other holders find silent or slow. See `journal/decisions/release-on-report.md`.
//!
//! One holder can already force a release, so these reports give no new power over a volume. They need the agreement of
//! the other holders because they are sent within a second, when one bad link could explain what a holder sees.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{OperatorId, VolumeId};
use crate::parameters::Parameters;
use crate::volume::Volume;

/// For profiles with a short time unit, since a loaded machine is no faster in those.
const MIN_LIFETIME_MS: u64 = 5_000;

/// One holder's statement that another sealer of the volume has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailureReport {
    pub reporter_id: OperatorId,
    pub sealer_id: OperatorId,
    /// The block timestamp from which it no longer counts. Ledger time would stand still in a partition.
    pub expiry_ms: u64,
}

impl Parameters {
    /// Returns how long a `ReportFailedSealer` counts, from the timestamp that it names.
    pub fn get_failure_report_lifetime_ms(&self) -> u64 {
        self.time_unit_ms.max(MIN_LIFETIME_MS)
    }
}

impl Volume {
    /// Returns whether a report of a silent or slow sealer would still help an upload.
    pub fn takes_failure_reports(&self) -> bool {
        !self.is_truncated && (self.is_open() || self.has_releasable_deals())
    }

    fn has_failure_report(&self, reporter_id: OperatorId, sealer_id: OperatorId) -> bool {
        self.failure_reports.iter().any(|it| (it.reporter_id, it.sealer_id) == (reporter_id, sealer_id))
    }

    /// Returns whether every holder but `sealer_id` reports it.
    pub(super) fn is_reported_by_all(&self, sealer_id: OperatorId) -> bool {
        self.holder_ids().into_iter().all(|id| id == sealer_id || self.has_failure_report(id, sealer_id))
    }
}

impl Transition<'_> {
    /// Applies a report that `reporter_id` signed on a tip with `timestamp_ms`.
    pub(super) fn apply_failure_report(
        &mut self,
        reporter_id: OperatorId,
        volume_id: VolumeId,
        sealer_id: OperatorId,
        timestamp_ms: u64,
    ) -> Result<(), BatchError> {
        let mut volume = self.load_volume(volume_id)?;
        let holder_ids = volume.holder_ids();
        ensure!(holder_ids.contains(&reporter_id), BatchError::NotHolder { operator_id: reporter_id, volume_id });
        let is_sealer = sealer_id != reporter_id && volume.list_sealer_ids().any(|id| id == sealer_id);
        ensure!(is_sealer && volume.takes_failure_reports(), BatchError::Stale);
        self.expire_failure_reports(&mut volume);
        let expiry_ms = timestamp_ms.saturating_add(self.parameters.get_failure_report_lifetime_ms());
        let is_current = (timestamp_ms..expiry_ms).contains(&self.state.timestamp_ms());
        ensure!(is_current && !volume.has_failure_report(reporter_id, sealer_id), BatchError::Stale);
        volume.failure_reports.push(FailureReport { reporter_id, sealer_id, expiry_ms });

        let is_holder = holder_ids.contains(&sealer_id);
        // With two failed holders, no second one can agree.
        let is_last_holder =
            holder_ids.iter().all(|&id| id == reporter_id || volume.has_failure_report(reporter_id, id));
        if volume.is_reported_by_all(sealer_id) || is_holder && is_last_holder {
            if !is_holder {
                self.lapse_reported_standby(&mut volume, sealer_id);
            }
            if is_holder || volume.lacks_standby_for_waiting_deals() {
                self.abandon_volume(&mut volume, reporter_id, sealer_id);
            }
            self.request_heartbeat_without_fee(&reporter_id, &sealer_id);
        }
        self.store_volume(volume);
        Ok(())
    }

    pub(super) fn expire_failure_reports(&self, volume: &mut Volume) {
        let is_needed = volume.takes_failure_reports();
        volume.failure_reports.retain(|report| is_needed && self.state.timestamp_ms() < report.expiry_ms);
    }
}
