//! Seal records: the versions of its copy that an operator claims.

use super::Transition;
use crate::attestation::RecordedVersion;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::outcome::Outcome;
use crate::records::{SealBatch, SealRecord, Signed};
use crate::volume::{Replica, SuspensionReason};

/// Succeeds if any of `results` does. Otherwise returns the first error that is not [`BatchError::Stale`].
fn merge_results(results: impl Iterator<Item = Result<(), BatchError>>) -> Result<(), BatchError> {
    let mut merged = Err(BatchError::Stale);
    for result in results {
        if result.is_ok() || merged == Err(BatchError::Stale) {
            merged = result;
        }
    }
    merged
}

impl Transition<'_> {
    pub(crate) fn apply_seal_batch(&mut self, signed: &Signed<SealBatch>) -> Result<(), BatchError> {
        let operator_id = signed.body.operator_id;
        self.authenticate_operator(operator_id, signed.signer.key)?;
        let signing_height = self.get_signing_height(signed.body.challenge)?;
        let SealBatch { records, attestations, .. } = &signed.body;
        let record_result =
            merge_results(records.iter().map(|it| self.apply_seal_record(operator_id, it, signing_height)));
        // An attestation can apply again after it has been dropped, so it is no sign of activity.
        if record_result.is_ok() {
            self.record_activity(&operator_id);
        }
        let groups = attestations.chunk_by(|left, right| left.volume_id == right.volume_id);
        merge_results(
            [record_result].into_iter().chain(groups.map(|group| self.apply_attestations(operator_id, group))),
        )
    }

    fn apply_seal_record(
        &mut self,
        operator_id: OperatorId,
        record: &SealRecord,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let SealRecord { volume_id, prefix, sealed_chunk_count, previous_root, replica_root } = *record;
        let mut volume = self.load_volume(volume_id)?;
        let Ok(index) = volume.find_replica_index(&operator_id) else {
            return self.apply_standby_record(volume, operator_id, record, signing_height);
        };
        let Replica { version: old, fault, seal_height, assigned_height, .. } = volume.replicas[index];
        ensure!(fault != Some(SuspensionReason::BadChunk), BatchError::NotHolder { operator_id, volume_id });
        ensure!(replica_root != old.replica_root && sealed_chunk_count >= old.sealed_chunk_count, BatchError::Stale);
        // Every empty copy has the zero root, so only the height separates its first record from an earlier copy's.
        // A copy that this block emptied stays empty until its suspension has withdrawn its seals from receipts.
        let is_after_reset = signing_height >= seal_height.max(assigned_height) && seal_height < self.height();
        ensure!(old.sealed_chunk_count > 0 || is_after_reset, BatchError::Stale);
        let is_upload = !self.is_version1() && volume.is_upload_record(&operator_id, sealed_chunk_count);
        let expected = old.replica_root;
        ensure!(
            is_upload || previous_root == expected,
            BatchError::WrongReplicaRoot { found: previous_root, expected }
        );
        // This block's own deals are sealed under the next challenge.
        let is_new = self.appended.get(&volume_id).is_some_and(|deals| prefix.deal_count > deals.first_deal_index);
        // The saved version of a copy may name released deals, into which it cannot grow.
        let max_chunk_count = volume.prefix.chunk_count.max(old.sealed_chunk_count);
        let is_known = volume.has_prefix(&prefix) || prefix == old.prefix && sealed_chunk_count <= max_chunk_count;
        ensure!(is_known && !is_new, BatchError::UnknownPrefix { volume_id });

        let version = record.to_version();
        if self.is_version1() {
            self.record_version1_seal(&mut volume, index, version);
        } else {
            let replica = &mut volume.replicas[index];
            self.remember_replaced_version(replica);
            replica.push_unattested(
                RecordedVersion { version, height: self.height() },
                self.now_ms(),
                self.state.rules(),
            );
        }
        if sealed_chunk_count > old.sealed_chunk_count {
            self.require_burial();
        }
        self.outcomes.push(Outcome::SealRecorded { volume_id, operator_id, version });
        self.store_volume(volume);
        Ok(())
    }
}
