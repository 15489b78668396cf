//! Records and audits of [`crate::salvage`]d copies.

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::salvage::{PrefixProof, SalvageRecord, SalvagedCopy};
use crate::volume::Volume;

impl Transition<'_> {
    pub(crate) fn apply_salvage_record(
        &mut self,
        operator_id: OperatorId,
        record: &SalvageRecord,
        prefix_proof: Option<&PrefixProof>,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let volume_id = record.volume_id;
        let mut volume = self.load_volume(volume_id)?;
        let replica = &volume.replicas[volume.find_replica_index(&operator_id)?];
        let prefix = &record.version.prefix;
        let is_saved = prefix_proof.map_or(*prefix == volume.saved_prefix, |proof| {
            prefix.deal_count < volume.saved_prefix.deal_count && proof.verify(&self.state, volume_id, prefix)
        });
        ensure!(is_saved, BatchError::UnknownPrefix { volume_id });
        let previous = volume.salvaged_copies.iter().find(|copy| copy.operator_id == operator_id);
        let is_new = previous.is_none_or(|copy| copy.record != *record && signing_height >= copy.height);
        let is_unfinished = !replica.is_holder() && volume.needs_sealing_by(&operator_id);
        ensure!(is_new && is_unfinished && signing_height >= replica.assigned_height, BatchError::Stale);
        volume.remove_salvaged_copy(&operator_id);
        volume.salvaged_copies.push(SalvagedCopy {
            operator_id,
            record: record.clone(),
            height: self.height(),
            is_checked: false,
            obligation_id: None,
            // The samples must come from the challenge of a block after the record.
            next_audit_ms: self.now_ms() + 1,
        });
        self.store_volume(volume);
        Ok(())
    }

    /// Removes the salvaged copies that whole ones have superseded, and opens the audits that are due.
    pub(crate) fn update_salvaged_copies(&mut self, volume: &mut Volume) {
        for operator_id in Vec::from_iter(volume.salvaged_copies.iter().map(|copy| copy.operator_id)) {
            if !volume.needs_sealing_by(&operator_id) {
                volume.remove_salvaged_copy(&operator_id);
            }
        }
        for copy in &mut volume.salvaged_copies {
            if copy.obligation_id.is_none()
                && copy.next_audit_ms <= self.now_ms()
                && let Some(replica) = volume.replicas.iter_mut().find(|it| it.operator_id == copy.operator_id)
            {
                copy.obligation_id = self.open_salvage_audit(replica, &copy.record);
                copy.next_audit_ms = self.now_ms() + self.parameters.audit_period_ms;
            }
        }
    }
}
