//! The outcome that entitles the files of a volume to their receipts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::{Hash, merkle};

use crate::codec::hash_value;
use crate::deal::{DealProof, VolumePrefix};
use crate::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::light::VerifiedChain;

/// What the ledger recorded of one holder's copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RecordedSeal {
    pub operator_id: OperatorId,
    /// The root of the last among the seal records and [`crate::preseal::Preseal`]s that together cover those chunks.
    pub replica_root: Hash,
    pub sealed_chunk_count: u64,
    /// The height of the block that has that record.
    pub height: Height,
}

/// States that three seal records cover the start of a volume, each attested by both other holders. In version 1 it
/// states only that no audit demand holds them back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Saved {
    pub volume_id: VolumeId,
    /// Contains every deal that is saved, and possibly later ones.
    pub prefix: VolumePrefix,
    /// The files that end at or before this position are saved.
    pub saved_chunk_count: u64,
    pub seals: [RecordedSeal; REPLICA_COUNT],
}

impl Saved {
    /// Computes the leaf under the header's `outcomes_root`.
    pub fn compute_leaf(&self) -> Hash {
        hash_value("saved", self)
    }

    /// Returns the height of the block that records the last of the three copies.
    pub fn seal_height(&self) -> Height {
        self.seals.iter().fold(0, |height, seal| height.max(seal.height))
    }
}

/// A [`Saved`] outcome with its path in the block that emitted it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedProof {
    pub saved: Saved,
    /// The height of the block that emitted the outcome.
    pub outcome_height: Height,
    pub outcome_index: u32,
    pub path: Vec<Hash>,
}

/// Why proofs do not show that a file is saved.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SavedError {
    #[error("operator {operator_id} is listed for more than one copy")]
    RepeatedOperator { operator_id: OperatorId },
    #[error("deal index {deal_index} is not in volume {volume_id}")]
    DealNotInVolume { deal_index: u32, volume_id: VolumeId },
    #[error("the file ends at chunk {end_chunk}, but the copies cover only {covered_chunk_count} chunks")]
    NotCovered { end_chunk: u64, covered_chunk_count: u64 },
    #[error("the last copy is recorded at height {expected}, but the chain proof is for height {found}")]
    WrongSealHeight { found: Height, expected: Height },
    #[error("the chain proof does not show that the block at height {outcome_height} is final")]
    OutcomeNotFinal { outcome_height: Height },
    #[error("the seal records are not among the outcomes of the block at height {outcome_height}")]
    OutcomeNotInBlock { outcome_height: Height },
}

impl SavedProof {
    /// Checks that three distinct operators' copies are recorded in the buried block of `chain`.
    pub fn verify(&self, chain: &VerifiedChain) -> Result<VerifiedSaved, SavedError> {
        let (saved, outcome_height) = (self.saved, self.outcome_height);
        for (index, seal) in saved.seals.iter().enumerate() {
            if saved.seals.iter().take(index).any(|earlier| earlier.operator_id == seal.operator_id) {
                return Err(SavedError::RepeatedOperator { operator_id: seal.operator_id });
            }
        }
        let (found, expected) = (chain.seal_block().height, saved.seal_height());
        if found != expected {
            return Err(SavedError::WrongSealHeight { found, expected });
        }
        let header = chain.find_final_header(outcome_height).ok_or(SavedError::OutcomeNotFinal { outcome_height })?;
        let (index, count) = (self.outcome_index.into(), header.outcome_count.into());
        if !merkle::verify_path(&header.outcomes_root, saved.compute_leaf(), index, count, &self.path) {
            return Err(SavedError::OutcomeNotInBlock { outcome_height });
        }
        Ok(VerifiedSaved(saved))
    }
}

/// A [`Saved`] outcome that is proven final and buried. The files of one volume and block share it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedSaved(Saved);

impl VerifiedSaved {
    /// Returns the outcome.
    pub fn saved(&self) -> &Saved {
        &self.0
    }

    /// Checks that all three copies cover the whole file of `deal`.
    pub fn verify_deal(&self, deal: &DealProof) -> Result<(), SavedError> {
        let saved = &self.0;
        if !deal.verify(&saved.prefix) {
            return Err(SavedError::DealNotInVolume { deal_index: deal.deal_index, volume_id: saved.volume_id });
        }
        let covered_chunk_count =
            saved.seals.iter().fold(saved.saved_chunk_count, |count, seal| count.min(seal.sealed_chunk_count));
        let end_chunk = deal.entry.end_chunk();
        if end_chunk > covered_chunk_count {
            return Err(SavedError::NotCovered { end_chunk, covered_chunk_count });
        }
        Ok(())
    }
}
