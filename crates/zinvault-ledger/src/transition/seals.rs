//! The deadlines of seal records, and reports of lost copies.

use zinvault_seal::Hash;

use super::Transition;
use crate::chunk_proof::ReplicaVersion;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::parameters::multiply_divide;
use crate::volume::{Replica, SuspensionReason, Volume};

/// Computes the time that `byte_count` bytes take at `sealing_rate` bytes a second.
pub(crate) fn compute_sealing_ms(byte_count: u64, sealing_rate: u64) -> u64 {
    multiply_divide(byte_count, 1_000, sealing_rate)
}

/// Ends the deadline of a complete copy, and a fault that sealing ends.
pub(crate) fn clear_seal_fault(replica: &mut Replica, has_repairer: bool) {
    replica.seal_deadline_ms = None;
    replica.fault = replica.fault.filter(|&fault| {
        fault == SuspensionReason::BadChunk || (fault == SuspensionReason::LostRepeatedly && has_repairer)
    });
}

impl Transition<'_> {
    /// Clears the deadlines and faults of complete, attested copies, and records the misses of the others.
    ///
    /// Only founding copies and replacements have a deadline. An upload that is not sealed in time is released.
    pub(crate) fn update_faults(&mut self, volume: &mut Volume) {
        let has_failed = |repairer: &Replica| {
            let is_late = repairer.seal_deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.now_ms());
            (repairer.fault.is_some() || is_late) && !volume.is_repair_finished(repairer)
        };
        let ignores_failed = self.state.rules().ignores_failed_replacements;
        let has_repairer = volume.repairers().iter().any(|repairer| !(ignores_failed && has_failed(repairer)));
        for holder in &mut volume.replicas[..REPLICA_COUNT] {
            if holder.attested_chunk_count() >= volume.prefix.chunk_count {
                clear_seal_fault(holder, has_repairer);
            } else if holder.fault.is_none() {
                self.enforce_seal_deadline(holder);
            }
        }
        self.update_repair_deadlines(volume);
    }

    pub(crate) fn enforce_seal_deadline(&mut self, replica: &mut Replica) {
        if replica.seal_deadline_ms.take_if(|deadline_ms| *deadline_ms <= self.now_ms()).is_some() {
            replica.fault = Some(SuspensionReason::MissedSeal);
            // A replacement may be silent because no holder serves it.
            if replica.is_holder() {
                self.suspend_if_silent(&replica.operator_id);
            }
        }
    }

    pub(crate) fn apply_loss_report(
        &mut self,
        operator_id: OperatorId,
        volume_id: VolumeId,
        replica_root: Hash,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let mut volume = self.load_volume(volume_id)?;
        if volume.find_replica(&operator_id).is_none() && self.state.rules().accepts_standby_losses {
            return self.apply_standby_loss(volume, operator_id, replica_root, signing_height);
        }
        let index = volume.find_replica_index(&operator_id)?;
        let replica = &mut volume.replicas[index];
        let is_current = replica.version.sealed_chunk_count > 0 && signing_height >= replica.seal_height;
        ensure!(is_current && replica.fault != Some(SuspensionReason::BadChunk), BatchError::Stale);
        let expected = replica.version.replica_root;
        ensure!(replica_root == expected, BatchError::WrongReplicaRoot { found: replica_root, expected });

        self.count_abandoned_repair(replica);
        let period_ms = self.parameters.audit_period_ms;
        let previous_loss_ms = replica.last_loss_ms.replace(self.now_ms());
        let is_repeated = previous_loss_ms.is_some_and(|loss_ms| self.now_ms() < loss_ms + period_ms);
        replica.fault = Some(if is_repeated { SuspensionReason::LostRepeatedly } else { SuspensionReason::Lost });
        self.state.globals.producer_pool += self.take_accrued_escrow(replica, volume.expires_at_ms);
        replica.obligations.iter().for_each(|withdrawn| self.update_storage_estimate(replica, withdrawn, None));
        self.reset_copy(replica);
        volume.remove_salvaged_copy(&operator_id);
        volume.remove_preseals(&operator_id);
        self.store_volume(volume);
        Ok(())
    }

    /// Makes the copy empty and withdraws the obligations on it.
    pub(crate) fn reset_copy(&mut self, replica: &mut Replica) {
        self.cancel_obligations(replica);
        self.remember_replaced_version(replica);
        (replica.version, replica.unsettled) = (ReplicaVersion::default(), None);
        replica.seal_height = self.height();
        replica.seal_deadline_ms = None;
    }
}
