//! The audit, repair and protection outcomes of a volume, in a form that stays provable after their blocks are pruned.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;
use zinvault_seal::merkle::{MerkleTree, verify_path};

use crate::header::Header;
use crate::ids::{Height, VolumeId};
use crate::outcome::Outcome;

/// Identifies an outcome on the final chain, and orders outcomes by time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OutcomePosition {
    pub height: Height,
    /// The index under the header's `outcomes_root`.
    pub index: u32,
}

/// One event in a volume's history.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryProof {
    pub position: OutcomePosition,
    pub outcome: Outcome,
    pub path: Vec<Hash>,
}

impl HistoryProof {
    /// Returns whether the block of `header` has the outcome, and the outcome belongs in the history of `volume_id`.
    pub fn verify(&self, volume_id: VolumeId, header: &Header) -> bool {
        let (leaf, index) = (self.outcome.compute_leaf(), self.position.index.into());
        find_history_volume(&self.outcome) == Some(volume_id)
            && header.height == self.position.height
            && verify_path(&header.outcomes_root, leaf, index, header.outcome_count.into(), &self.path)
    }
}

/// Deals and their first seals are left out of histories, because receipts prove them.
fn find_history_volume(outcome: &Outcome) -> Option<VolumeId> {
    let is_history_event = matches!(
        outcome,
        Outcome::AuditOpened { .. }
            | Outcome::AuditPassed { .. }
            | Outcome::AuditFailed { .. }
            | Outcome::FraudProven { .. }
            | Outcome::CopySuspended { .. }
            | Outcome::CopyReinstated { .. }
            | Outcome::RepairAssigned { .. }
            | Outcome::RepairCancelled { .. }
            | Outcome::RepairCompleted { .. }
            | Outcome::StandbyStarted { .. }
            | Outcome::StandbyChanged { .. }
            | Outcome::StandbyEnded { .. }
            | Outcome::ParityStarted { .. }
            | Outcome::ParityLapsed { .. }
    );
    outcome.volume_id().filter(|_| is_history_event)
}

/// Proves the events of the volumes that pass `filter`. `outcomes` are all those of the block at `height`.
pub fn build_history_proofs(
    height: Height,
    outcomes: &[Outcome],
    filter: impl Fn(VolumeId) -> bool,
) -> Vec<(VolumeId, HistoryProof)> {
    let tree = std::cell::LazyCell::new(|| outcomes.iter().map(Outcome::compute_leaf).collect::<MerkleTree>());
    let build_proof = |(index, outcome): (u32, &Outcome)| {
        let volume_id = find_history_volume(outcome).filter(|&volume_id| filter(volume_id))?;
        let (position, path) = (OutcomePosition { height, index }, tree.build_path(index.into())?);
        Some((volume_id, HistoryProof { position, outcome: outcome.clone(), path }))
    };
    (0..).zip(outcomes).filter_map(build_proof).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::OperatorId;

    #[test]
    fn proof_holds_only_for_its_outcome_volume_and_position() {
        let operator_id = OperatorId::ZERO;
        let outcomes = [
            Outcome::VolumeClosed { volume_id: 1 },
            Outcome::RepairAssigned { volume_id: 1, operator_id },
            Outcome::RepairAssigned { volume_id: 2, operator_id },
        ];
        let outcomes_root = zinvault_seal::merkle::compute_root(outcomes.iter().map(Outcome::compute_leaf));
        let header = Header { height: 5, outcomes_root, outcome_count: 3, ..Header::default() };
        let [(_, proof)] = build_history_proofs(5, &outcomes, |volume_id| volume_id == 1).try_into().unwrap();
        assert!(proof.verify(1, &header));
        assert!(!proof.verify(2, &header));
        for (height, index) in [(6, 1), (5, 0)] {
            assert!(!HistoryProof { position: OutcomePosition { height, index }, ..proof.clone() }.verify(1, &header));
        }
        assert!(
            !HistoryProof { outcome: Outcome::RepairCancelled { volume_id: 1, operator_id }, ..proof }
                .verify(1, &header)
        );
    }
}
