//! Proofs that a recorded root commits to a chunk that was never sealed.

use zinvault_seal::Hash;
use zinvault_seal::content::Subtree;

use super::Transition;
use crate::chunk_proof::ReplicaVersion;
use crate::error::{BatchError, ensure};
use crate::ids::OperatorId;
use crate::outcome::Outcome;
use crate::records::BadChunkReport;
use crate::volume::{Replica, SuspensionReason};

impl Transition<'_> {
    /// Keeps the recorded version of `replica`, which is about to leave the ledger, open to a fraud proof.
    pub(crate) fn remember_replaced_version(&mut self, replica: &Replica) {
        if !self.is_version1() && replica.version.sealed_chunk_count > 0 {
            let last_tick = self.state.tick() + self.parameters.to_ticks(self.parameters.deadline_ms);
            self.new_ids.replaced_versions.insert(replica.version.compute_id(&replica.operator_id), last_tick);
        }
    }

    /// Expels the holder. Without `claimed_version`, the report's root must still be on the ledger.
    pub(crate) fn apply_fraud_report(
        &mut self,
        reporter_id: &OperatorId,
        claimed_version: Option<ReplicaVersion>,
        report: &BadChunkReport,
    ) -> Result<(), BatchError> {
        let BadChunkReport { volume_id, holder_id, replica_root, ref proof, ref plaintext } = *report;
        let holder =
            self.state.get_operator(&holder_id).ok_or(BatchError::UnknownOperator { operator_id: holder_id })?;
        ensure!(!holder.is_expelled, BatchError::Stale);
        // A salvaged copy claims nothing in its gaps, so its audit does not make its root one to report.
        let mut volume = self.state.get_volume(volume_id).cloned();
        volume.iter_mut().for_each(|volume| volume.remove_salvaged_copy(&holder_id));
        let replica = volume.as_ref().and_then(|volume| volume.find_replica(&holder_id));
        let was_recorded = |version: &ReplicaVersion| {
            let id = version.compute_id(&holder_id);
            self.new_ids.replaced_versions.contains_key(&id) || self.state.recent_ids.replaced_versions.contains(&id)
        };
        let expected = replica.map_or(Hash::ZERO, |replica| replica.version.replica_root);
        let version = (replica.into_iter().flat_map(Replica::list_provable_versions))
            .chain(claimed_version.filter(was_recorded))
            .find(|version| version.replica_root == replica_root && claimed_version.is_none_or(|it| it == *version))
            .ok_or(BatchError::WrongReplicaRoot { found: replica_root, expected })?;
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

        if let Ok(mut volume) = self.load_volume(volume_id)
            && let Ok(index) = volume.find_replica_index(&holder_id)
        {
            volume.replicas[index].fault = Some(SuspensionReason::BadChunk);
            self.reset_copy(&mut volume.replicas[index]);
            self.store_volume(volume);
        }
        let forfeited_bond = self.expel_operator(&holder_id, reporter_id);
        self.outcomes.push(Outcome::FraudProven { volume_id, operator_id: holder_id, forfeited_bond });
        Ok(())
    }
}
