//! Seal records: the versions of its copy that an operator claims.

use super::Transition;
use super::seals::{RATE_SLACK_FACTOR, compute_sealing_ms};
use crate::error::{BatchError, ensure};
use crate::ids::{CHUNK_BYTES, Height, OperatorId};
use crate::outcome::Outcome;
use crate::records::{SealBatch, SealRecord, Signed};
use crate::volume::{Replica, SuspensionReason};

impl Transition<'_> {
    pub(crate) fn apply_seal_batch(&mut self, signed: &Signed<SealBatch>) -> Result<(), BatchError> {
        let operator_id = signed.body.operator_id;
        self.authenticate_operator(operator_id, signed.signer.key)?;
        let signing_height = self.get_signing_height(signed.body.challenge)?;
        let mut batch_result = Err(BatchError::Stale);
        for record in &signed.body.records {
            let result = self.apply_seal_record(operator_id, record, signing_height);
            if result.is_ok() || batch_result == Err(BatchError::Stale) {
                batch_result = result;
            }
        }
        batch_result.map(|()| self.record_activity(&operator_id))
    }

    fn apply_seal_record(
        &mut self,
        operator_id: OperatorId,
        record: &SealRecord,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let SealRecord { volume_id, prefix, sealed_chunk_count, previous_root, replica_root } = *record;
        let mut volume = self.load_volume(volume_id)?;
        let index = volume.find_replica_index(&operator_id)?;
        let Replica { version: old, fault, seal_height, assigned_height, .. } = volume.replicas[index];
        ensure!(fault != Some(SuspensionReason::BadChunk), BatchError::NotHolder { operator_id, volume_id });
        ensure!(replica_root != old.replica_root && sealed_chunk_count >= old.sealed_chunk_count, BatchError::Stale);
        // Every empty copy has the zero root, so only the height separates its first record from an earlier copy's.
        // A copy that this block emptied stays empty until its suspension has withdrawn its seals from receipts.
        let is_after_reset = signing_height >= seal_height.max(assigned_height) && seal_height < self.height();
        ensure!(old.sealed_chunk_count > 0 || is_after_reset, BatchError::Stale);
        let expected = old.replica_root;
        ensure!(previous_root == expected, BatchError::WrongReplicaRoot { found: previous_root, expected });
        // This block's own deals are sealed under the next challenge.
        let is_new = self.appended.get(&volume_id).is_some_and(|deals| prefix.deal_count > deals.first_deal_index);
        let is_known = volume.has_prefix(&prefix) || prefix == old.prefix;
        ensure!(is_known && !is_new, BatchError::UnknownPrefix { volume_id });

        if sealed_chunk_count > volume.longest_copy_length() {
            volume.void_deadline_ms = None;
        }
        let version = record.to_version();
        let progress_bytes = (sealed_chunk_count - old.sealed_chunk_count) * CHUNK_BYTES;
        let progress_ms = compute_sealing_ms(progress_bytes, self.get_operator(&operator_id).profile.sealing_rate);
        let replica = &mut volume.replicas[index];
        (replica.version, replica.seal_height) = (version, self.height());
        if let Some(deadline_ms) = &mut replica.seal_deadline_ms {
            // An operator divides its rate among its open volumes, so progress on one earns a multiple of its time.
            let earned_ms = progress_ms.saturating_mul(RATE_SLACK_FACTOR * self.parameters.max_open_volumes);
            let extended_ms = deadline_ms.saturating_add(earned_ms).min(self.now_ms() + self.parameters.deadline_ms());
            *deadline_ms = extended_ms.max(*deadline_ms);
        }
        if progress_bytes > 0 {
            self.require_burial();
        }
        self.outcomes.push(Outcome::SealRecorded { volume_id, operator_id, version });
        self.store_volume(volume);
        Ok(())
    }
}
