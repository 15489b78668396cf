//! Attestations, and the scan audits that stand in for them. See `journal/decisions/attestations.md`.

use zinvault_seal::Hash;

use super::Transition;
use crate::attestation::{Attestation, RecordedVersion};
use crate::error::{BatchError, ensure};
use crate::ids::{OperatorId, REPLICA_COUNT};
use crate::parameters::Parameters;
use crate::volume::{Replica, Volume};

const REQUIRED_ATTESTER_COUNT: usize = REPLICA_COUNT - 1;
/// The most attestations of one holder in one volume that wait for a record or a second attester.
const MAX_WAITING_ATTESTATIONS: usize = 64;
/// The time units for which a rebuilt copy waits for attesters before it gets a scan audit.
const SCAN_DELAY_UNITS: u64 = 3;
/// It does not wait once a holder has been suspended for this multiple of `deadline_ms`.
const LATE_REPAIR_FACTOR: u64 = 2;

/// Returns the ledger time at which `replica` gets a scan audit, if only missing attesters keep it from counting.
///
/// An upload never gets one: its deals are released instead. A replacement waits for that too, except with deals from
/// version 1, whose release is late.
pub(crate) fn find_scan_time_ms(volume: &Volume, replica: &Replica, parameters: &Parameters) -> Option<u64> {
    let unsettled = replica.unsettled.as_ref().filter(|unsettled| unsettled.scan_id.is_none())?;
    let is_complete = replica.version.sealed_chunk_count >= volume.prefix.chunk_count;
    let has_version1_deals = volume.appends.first().is_some_and(|append| append.deal_ids.is_empty());
    let awaits_release = volume.has_releasable_deals() && (replica.is_holder() || !has_version1_deals);
    if !is_complete || volume.is_fully_attested(replica) || awaits_release {
        return None;
    }
    let is_attester = |holder: &&Replica| holder.is_in_good_standing() && holder.operator_id != replica.operator_id;
    let has_attesters = volume.holders().iter().filter(is_attester).count() >= REQUIRED_ATTESTER_COUNT;
    let is_late = parameters.rules().scans_late_repairs
        && (volume.find_first_suspension_ms())
            .is_some_and(|start_ms| start_ms + LATE_REPAIR_FACTOR * parameters.deadline_ms <= unsettled.recorded_ms);
    Some(unsettled.recorded_ms + if has_attesters && !is_late { SCAN_DELAY_UNITS * parameters.time_unit_ms } else { 0 })
}

fn list_unattested_ids(volume: &Volume) -> Vec<Hash> {
    let replicas = volume.list_attestable_replicas();
    replicas.flat_map(|it| it.unattested().iter().map(|record| record.version.compute_id(&it.operator_id))).collect()
}

impl Transition<'_> {
    /// Stores `attestations`, which are all for one volume. They may precede their seal records, because two holders'
    /// batches attest each other.
    pub(crate) fn apply_attestations(
        &mut self,
        operator_id: OperatorId,
        attestations: &[Attestation],
    ) -> Result<(), BatchError> {
        let volume_id = attestations.first().ok_or(BatchError::Stale)?.volume_id;
        let mut volume = self.load_volume(volume_id)?;
        let index = volume.find_replica_index(&operator_id)?;
        let is_attester = index < REPLICA_COUNT && !self.get_operator(&operator_id).is_expelled;
        ensure!(is_attester, BatchError::NotHolder { operator_id, volume_id });

        let unattested_ids = list_unattested_ids(&volume);
        let attested_ids = Vec::from_iter(
            volume.list_attestable_replicas().map(|it| it.attested().version.compute_id(&it.operator_id)),
        );
        let expects_records = volume.has_waiting_receipts();
        let (mut result, mut version_ids) = (Err(BatchError::Stale), Vec::new());
        let preseal_ids = Vec::from_iter(volume.list_preseal_ids());
        for Attestation { version_id, .. } in attestations.iter().take(2 * MAX_WAITING_ATTESTATIONS) {
            match preseal_ids.iter().find(|(id, ..)| id == version_id) {
                Some(&(_, append_index, index)) if volume.attest_preseal(append_index, index, operator_id) => {
                    result = Ok(());
                }
                Some(_) => {}
                None => version_ids.push(version_id),
            }
        }
        let attester = &mut volume.replicas[index];
        for version_id in version_ids.into_iter().take(MAX_WAITING_ATTESTATIONS) {
            let is_needed =
                unattested_ids.contains(version_id) || expects_records && !attested_ids.contains(version_id);
            if is_needed && !attester.has_attested(version_id) {
                attester.attestations.push((*version_id, self.height()));
                result = Ok(());
            }
        }
        attester.attestations.drain(..attester.attestations.len().saturating_sub(MAX_WAITING_ATTESTATIONS));
        result.map(|()| self.store_volume(volume))
    }

    /// Makes each copy's newest version with two attesters count, and drops the attestations that are no longer needed.
    pub(crate) fn count_attestations(&self, volume: &mut Volume) {
        self.update_standby_replicas(volume);
        let previous_ids = list_unattested_ids(volume);
        self.count_standby_attestations(volume);
        for index in 0..volume.replicas.len() {
            let replica = &volume.replicas[index];
            let other_holder_count = REPLICA_COUNT - usize::from(replica.is_holder());
            let is_attested = |record: &&RecordedVersion| {
                other_holder_count - volume.list_missing_attesters(replica, &record.version).len()
                    >= REQUIRED_ATTESTER_COUNT
            };
            for record in Vec::from_iter(replica.unattested().iter().filter(is_attested).copied()) {
                let replica = &mut volume.replicas[index];
                if let Some(unsettled) = &mut replica.unsettled
                    && unsettled.attested.version.sealed_chunk_count > volume.saved_prefix.chunk_count
                    && unsettled.superseded.len() < self.state.rules().max_superseded_records
                {
                    unsettled.superseded.push(unsettled.attested);
                }
                replica.mark_attested(&record.version);
            }
        }
        let (unattested_ids, expects_records) = (list_unattested_ids(volume), volume.has_waiting_receipts());
        let min_height =
            self.height().saturating_sub(self.state.pace().count_blocks(2 * self.parameters.release_blocks));
        for attester in &mut volume.replicas {
            attester.attestations.retain(|(id, height)| {
                unattested_ids.contains(id) || expects_records && *height >= min_height && !previous_ids.contains(id)
            });
        }
    }

    /// Opens the scan audits that [`find_scan_time_ms`] calls for.
    pub(crate) fn audit_unattested_copies(&mut self, volume: &mut Volume) {
        for index in 0..volume.replicas.len() {
            let scan_time_ms = find_scan_time_ms(volume, &volume.replicas[index], self.parameters);
            if scan_time_ms.is_some_and(|time_ms| time_ms <= self.now_ms()) {
                self.open_scan_audit(volume, index);
                let Replica { unsettled, obligations, .. } = &mut volume.replicas[index];
                unsettled.iter_mut().for_each(|unsettled| unsettled.scan_id = obligations.last().map(|scan| scan.id));
            }
        }
    }
}
