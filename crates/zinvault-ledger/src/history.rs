//! The audit, repair and protection outcomes of a volume, in a form that stays provable after their blocks are pruned.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;
use zinvault_seal::merkle::{MerkleTree, verify_path};

use crate::header::Header;
use crate::ids::{Height, OperatorId, VolumeId};
use crate::outcome::Outcome;
use crate::state::State;
use crate::volume::Volume;

/// A volume gets an [`Outcome::HistoryCounted`] after this many events, which narrows down where a gap lies.
const EVENTS_PER_COUNT: u64 = 8;

/// What the state knows of a volume's history: enough to prove that a list of its events is complete.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventCount {
    /// Events below this height precede protocol version 3, and are not counted. `None` in earlier versions.
    pub first_height: Option<Height>,
    /// The height of the last counted event.
    pub last_height: Height,
    pub event_count: u64,
}

/// Blocks that are proven to have more events of a volume than a list has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct HistoryGap {
    pub first_height: Height,
    pub last_height: Height,
    pub missing_count: u64,
}

impl EventCount {
    /// Builds the last outcome of a volume that a block removes after `outcomes`.
    pub(crate) fn build_final_outcome(&self, volume_id: VolumeId, outcomes: &[Outcome]) -> Outcome {
        let added_count = outcomes.iter().filter(|it| find_history_volume(it) == Some(volume_id)).count() as u64;
        Outcome::HistoryClosed {
            volume_id,
            first_height: self.first_height,
            event_count: self.event_count + added_count,
        }
    }

    /// Finds the gaps in the volume's `proofs`, which are verified, distinct and in order.
    pub fn find_gaps<'a>(&self, proofs: impl IntoIterator<Item = &'a HistoryProof>) -> Vec<HistoryGap> {
        let Some(mut first_height) = self.first_height else { return Vec::new() };
        let (counted_heights, mut gaps, mut accounted_count) = (first_height..=self.last_height, Vec::new(), 0);
        let proofs = proofs.into_iter().filter(|proof| counted_heights.contains(&proof.position.height));
        let entries = proofs.map(|proof| match proof.outcome {
            Outcome::HistoryCounted { event_count, .. } | Outcome::HistoryClosed { event_count, .. } => {
                Some((proof.position.height, event_count))
            }
            _ => None,
        });
        for entry in entries.chain([Some((self.last_height, self.event_count))]) {
            let Some((last_height, event_count)) = entry else {
                accounted_count += 1;
                continue;
            };
            if event_count > accounted_count {
                gaps.push(HistoryGap { first_height, last_height, missing_count: event_count - accounted_count });
            }
            (first_height, accounted_count) = (last_height + 1, event_count);
        }
        gaps
    }
}

impl State {
    /// Adds the events among the tip's `outcomes` to their volumes' counts, and appends the counts that are due.
    pub(crate) fn count_history_events(&mut self, outcomes: &mut Vec<Outcome>) {
        if !self.rules().counts_history_events {
            return;
        }
        let (height, mut added_counts) = (self.height(), BTreeMap::<VolumeId, u64>::new());
        outcomes.iter().filter_map(find_history_volume).for_each(|id| *added_counts.entry(id).or_default() += 1);
        for (volume_id, added_count) in added_counts {
            let Some(history) = self.get_event_count_mut(volume_id) else { continue };
            let event_count = history.event_count + added_count;
            if event_count / EVENTS_PER_COUNT > history.event_count / EVENTS_PER_COUNT {
                outcomes.push(Outcome::HistoryCounted { volume_id, event_count });
            }
            (history.last_height, history.event_count) = (height, event_count);
        }
    }

    /// Records in every volume that its events are counted from the tip's child on.
    pub(crate) fn start_counting_history_events(&mut self) {
        let first_height = Some(self.height() + 1);
        for volume_id in Vec::from_iter(self.list_volumes().map(|volume| volume.id)) {
            self.get_event_count_mut(volume_id).into_iter().for_each(|history| history.first_height = first_height);
        }
    }

    /// Lists the operators that keep the history of `volume`: its holders, replacements and standbys, and those of its
    /// parity shards. Its files cannot be recovered without one of them, so the history lasts as long as they do.
    pub fn list_history_keepers(&self, volume: &Volume) -> BTreeSet<OperatorId> {
        let mut keeper_ids = BTreeSet::from_iter(volume.standbys.copies.iter().map(|standby| standby.operator_id));
        let shards = volume.list_shard_ids().filter_map(|shard_id| self.peek_volume(shard_id));
        for copies in shards.chain([Cow::Borrowed(volume)]) {
            keeper_ids.extend(copies.replicas.iter().map(|replica| replica.operator_id));
        }
        keeper_ids
    }

    /// Lists the volumes whose history the operator keeps, or no longer keeps, if that or their keepers may differ from
    /// `previous`. A volume that it no longer keeps has no keepers.
    ///
    /// `is_kept` tells which it kept in `previous`. The time grows with the changes, or without `previous` with its copies.
    pub fn list_history_changes(
        &self,
        previous: Option<&Self>,
        operator_id: &OperatorId,
        is_kept: impl Fn(VolumeId) -> bool,
    ) -> BTreeMap<VolumeId, Option<BTreeSet<OperatorId>>> {
        let mut volume_ids = BTreeSet::new();
        let mut collect_ids = |volume: &Volume| {
            let has_copy = volume.find_recorded_version(operator_id).is_some();
            let member_ids = volume.parity.shard.iter().flat_map(|shard| &shard.members).map(|it| it.volume_id);
            volume_ids.extend(member_ids.chain([volume.id]).filter(|&volume_id| has_copy || is_kept(volume_id)));
        };
        match previous {
            Some(previous) => self.visit_changed_volumes(previous, collect_ids),
            None => self
                .list_copy_volume_ids(operator_id)
                .filter_map(|id| self.peek_volume(id))
                .for_each(|it| collect_ids(&it)),
        }
        let find_keepers = |volume_id| {
            Some(self.list_history_keepers(&*self.peek_volume(volume_id)?)).filter(|ids| ids.contains(operator_id))
        };
        volume_ids.into_iter().map(|volume_id| (volume_id, find_keepers(volume_id))).collect()
    }
}

impl Volume {
    /// Lists the shards of the groups that cover the volume, or that are being sealed over it.
    pub fn list_shard_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.list_group_ids()
            .filter(|_| !self.is_shard())
            .flat_map(|group_id| (group_id..).take(self.count_group_shards(group_id)))
    }
}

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
    /// Returns the count of a removed volume, if this is its [`Outcome::HistoryClosed`].
    pub fn get_final_count(&self) -> Option<EventCount> {
        let Outcome::HistoryClosed { first_height, event_count, .. } = self.outcome else { return None };
        Some(EventCount { first_height, last_height: self.position.height, event_count })
    }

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
            | Outcome::HistoryCounted { .. }
            | Outcome::HistoryClosed { .. }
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

    #[test]
    fn history_changes_follow_the_keepers_through_failures_repairs_and_new_groups() {
        use crate::parameters::Parameters;
        use crate::test_utils::{ModelNetwork, build_genesis, derive_operator_id};

        let mut network = ModelNetwork::new(build_genesis(Parameters::production(), 16, 1), 60);
        let (operator_id, mut kept, mut previous) = (derive_operator_id(9), BTreeMap::new(), None);
        for step in 0..60 {
            if step == 30 {
                network.stop_operators(&[1, 2].map(derive_operator_id));
            }
            network.run_for(30_000);
            let state = network.state().clone();
            let changes = state.list_history_changes(previous.as_ref(), &operator_id, |id| kept.contains_key(&id));
            for (volume_id, keeper_ids) in changes {
                kept.remove(&volume_id);
                kept.extend(keeper_ids.map(|keeper_ids| (volume_id, keeper_ids)));
            }
            let keepers = state.list_volumes().map(|volume| (volume.id, state.list_history_keepers(volume)));
            assert_eq!(kept, keepers.filter(|(_, keeper_ids)| keeper_ids.contains(&operator_id)).collect());
            previous = Some(state);
        }
        assert!(network.count_outcomes(|outcome| matches!(outcome, Outcome::ParityStarted { .. })) > 0);
        assert!(network.count_outcomes(|outcome| matches!(outcome, Outcome::RepairCompleted { .. })) > 0);
    }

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
