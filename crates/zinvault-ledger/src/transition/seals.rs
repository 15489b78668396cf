//! The deadlines of seal records, and reports of lost copies.

use zinvault_seal::Hash;

use super::Transition;
use crate::chunk_proof::ReplicaVersion;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId, VolumeId};
use crate::parameters::multiply_divide;
use crate::volume::{Replica, SuspensionReason, Volume};

/// Deadlines ask for this fraction of the declared sealing rate.
pub(super) const RATE_SLACK_FACTOR: u64 = 2;

/// Computes the time that `byte_count` bytes take at `sealing_rate` bytes a second.
pub(crate) fn compute_sealing_ms(byte_count: u64, sealing_rate: u64) -> u64 {
    multiply_divide(byte_count, 1_000, sealing_rate)
}

impl Transition<'_> {
    /// Computes the time that deadlines allow for the operator's backlog plus `extra_bytes`.
    pub(crate) fn compute_backlog_allowance_ms(&self, operator_id: &OperatorId, extra_bytes: u64) -> u64 {
        let operator = self.get_operator(operator_id);
        let byte_count = RATE_SLACK_FACTOR * (operator.usage.backlog_bytes + extra_bytes);
        compute_sealing_ms(byte_count, operator.profile.sealing_rate)
    }

    /// Clears the deadlines and faults of complete copies, sets those of short ones, and records misses.
    pub(crate) fn update_seal_deadlines(&mut self, volume: &mut Volume) {
        let has_repairer = !volume.repairers().is_empty();
        let has_source = volume.count_good_copies() > 0;
        let base_ms = self.parameters.deadline_ms();
        for replica in &mut volume.replicas {
            let sealed_chunk_count = replica.version.sealed_chunk_count;
            if sealed_chunk_count >= volume.prefix.chunk_count {
                replica.seal_deadline_ms = None;
                replica.fault = replica.fault.filter(|&fault| {
                    fault == SuspensionReason::BadChunk || (fault == SuspensionReason::LostRepeatedly && has_repairer)
                });
                continue;
            }
            if replica.fault.is_some() {
                continue;
            }
            let oldest_unsealed = (volume.appends.iter())
                .find(|append| (append.first_chunk..append.prefix.chunk_count).contains(&sealed_chunk_count));
            if let Some(append) = oldest_unsealed {
                // The cap stops an operator from deferring its deadline by acknowledging ever more.
                let allowance_ms = self.compute_backlog_allowance_ms(&replica.operator_id, 0).min(base_ms);
                let deadline_ms = append.ledger_time_ms + base_ms + allowance_ms;
                replica.seal_deadline_ms = replica.seal_deadline_ms.max(Some(deadline_ms));
            }
            if !replica.is_holder() && !has_source {
                replica.seal_deadline_ms = replica.seal_deadline_ms.max(Some(self.now_ms() + base_ms));
            }
            if *replica.seal_deadline_ms.get_or_insert(self.now_ms() + base_ms) <= self.now_ms() {
                (replica.seal_deadline_ms, replica.fault) = (None, Some(SuspensionReason::MissedSeal));
                // A replacement may be silent because no holder serves it.
                if replica.is_holder() {
                    self.suspend_if_silent(&replica.operator_id);
                }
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
        let index = volume.find_replica_index(&operator_id)?;
        let replica = &mut volume.replicas[index];
        let is_current = replica.version.sealed_chunk_count > 0 && signing_height >= replica.seal_height;
        ensure!(is_current && replica.fault != Some(SuspensionReason::BadChunk), BatchError::Stale);
        let expected = replica.version.replica_root;
        ensure!(replica_root == expected, BatchError::WrongReplicaRoot { found: replica_root, expected });

        let period_ms = self.parameters.audit_period_ms;
        let previous_loss_ms = replica.last_loss_ms.replace(self.now_ms());
        let is_repeated = previous_loss_ms.is_some_and(|loss_ms| self.now_ms() < loss_ms + period_ms);
        replica.fault = Some(if is_repeated { SuspensionReason::LostRepeatedly } else { SuspensionReason::Lost });
        self.state.globals.producer_pool += self.take_accrued_escrow(replica, volume.expires_at_ms);
        replica.obligations.iter().for_each(|withdrawn| self.update_storage_estimate(replica, withdrawn, None));
        self.reset_copy(replica);
        self.store_volume(volume);
        Ok(())
    }

    /// Makes the copy empty and withdraws the obligations on it.
    pub(crate) fn reset_copy(&mut self, replica: &mut Replica) {
        self.cancel_obligations(replica);
        replica.version = ReplicaVersion::default();
        replica.seal_height = self.height();
        replica.seal_deadline_ms = None;
    }
}
