//! Proofs that a recorded root commits to a chunk that was never sealed.

use zinvault_seal::content::Subtree;

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::OperatorId;
use crate::outcome::Outcome;
use crate::records::BadChunkReport;
use crate::volume::SuspensionReason;

impl Transition<'_> {
    pub(crate) fn apply_bad_chunk_report(
        &mut self,
        reporter_id: &OperatorId,
        report: &BadChunkReport,
    ) -> Result<(), BatchError> {
        let BadChunkReport { volume_id, holder_id, replica_root, ref proof, ref plaintext } = *report;
        let mut volume = self.load_volume(volume_id)?;
        let index = volume.find_replica_index(&holder_id)?;
        let replica = &mut volume.replicas[index];
        ensure!(!self.get_operator(&holder_id).is_expelled, BatchError::Stale);
        let version = (replica.obligations.iter().map(|obligation| &obligation.version).chain([&replica.version]))
            .find(|version| version.replica_root == replica_root)
            .ok_or(BatchError::WrongReplicaRoot { found: replica_root, expected: replica.version.replica_root })?;
        proof.verify_deal(&version.prefix)?;
        proof.verify_replica_path(&replica_root, version.sealed_chunk_count)?;

        // The root commits to the sealed bytes but not to the content path, so the reporter must show that the path
        // is right. Only then does a failed decoding incriminate the holder.
        let entry = &proof.deal.entry;
        let is_path_correct = Subtree::for_chunk(entry.size, proof.get_chunk_index()?)
            .and_then(|subtree| subtree.verify(&entry.file_id, plaintext, &proof.chunk.content_path))
            .is_ok();
        let is_sealed =
            proof.verify_sealing(self.state.network_id(), &holder_id, self.parameters.seal_rounds()).is_ok();
        ensure!(is_path_correct && !is_sealed, BatchError::FraudNotProven { position: proof.position });

        replica.fault = Some(SuspensionReason::BadChunk);
        self.reset_copy(replica);
        self.store_volume(volume);
        let forfeited_bond = self.expel_operator(&holder_id, reporter_id);
        self.outcomes.push(Outcome::FraudProven { volume_id, operator_id: holder_id, forfeited_bond });
        Ok(())
    }
}
