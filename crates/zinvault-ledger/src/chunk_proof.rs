//! The one proof behind tickets, audits and spot checks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::{Hash, SealKey, SealedChunk, merkle};

use crate::deal::{DealEntry, DealProof, VolumePrefix};
use crate::error::{ProofError, ensure};
use crate::ids::{NetworkId, OperatorId};

/// One version of a copy, as a seal record states it. The default is the empty copy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReplicaVersion {
    pub replica_root: Hash,
    pub sealed_chunk_count: u64,
    /// The prefix that the record named. Deal proofs lead to it.
    pub prefix: VolumePrefix,
}

/// Derives the key of `operator_id`'s copy of the file of `entry`.
pub fn derive_seal_key(network_id: &NetworkId, operator_id: &OperatorId, entry: &DealEntry) -> SealKey {
    SealKey::new(network_id, &operator_id.0, &entry.compute_deal_id().0, &entry.file_id)
}

/// A sealed chunk with its paths to the file id, to the volume's accumulator and to the replica root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkProof {
    /// The chunk's position in the volume.
    pub position: u64,
    pub chunk: SealedChunk,
    pub deal: DealProof,
    /// Empty in a refresh ticket, whose copy has no root yet.
    pub replica_path: Vec<Hash>,
}

impl ChunkProof {
    /// Verifies that the chunk is correctly sealed by `operator_id` and is part of `version`.
    pub fn verify(
        &self,
        network_id: &NetworkId,
        operator_id: &OperatorId,
        version: &ReplicaVersion,
        seal_rounds: u32,
    ) -> Result<(), ProofError> {
        self.verify_deal(&version.prefix)?;
        self.verify_replica_path(&version.replica_root, version.sealed_chunk_count)?;
        self.verify_sealing(network_id, operator_id, seal_rounds)
    }

    /// Returns the chunk's index in its file.
    pub fn get_chunk_index(&self) -> Result<u64, ProofError> {
        let (position, entry) = (self.position, &self.deal.entry);
        ensure!((entry.first_chunk..entry.end_chunk()).contains(&position), ProofError::OutsideFile { position });
        Ok(position - entry.first_chunk)
    }

    pub(crate) fn verify_deal(&self, prefix: &VolumePrefix) -> Result<(), ProofError> {
        ensure!(self.deal.verify(prefix), ProofError::UnrecordedDeal { file_id: self.deal.entry.file_id });
        Ok(())
    }

    pub(crate) fn verify_replica_path(&self, replica_root: &Hash, leaf_count: u64) -> Result<(), ProofError> {
        let position = self.position;
        ensure!(
            merkle::verify_path(replica_root, self.chunk.compute_leaf(), position, leaf_count, &self.replica_path),
            ProofError::NotInReplica { position }
        );
        Ok(())
    }

    pub(crate) fn verify_sealing(
        &self,
        network_id: &NetworkId,
        operator_id: &OperatorId,
        seal_rounds: u32,
    ) -> Result<(), ProofError> {
        let key = derive_seal_key(network_id, operator_id, &self.deal.entry);
        self.chunk.verify(&key, self.deal.entry.size, self.get_chunk_index()?, seal_rounds)?;
        Ok(())
    }
}
