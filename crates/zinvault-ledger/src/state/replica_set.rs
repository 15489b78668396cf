//! A set of copies that can be listed by operator. It stores each operator's id once.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};

use crate::ids::{OperatorId, REPLICA_COUNT, VolumeId};
use crate::parallel::map_in_parallel;
use crate::parameters::Parameters;
use crate::volume::Volume;

/// A thread that builds the sets of several operators gets about this many copies at a time.
const COPY_BATCH_LENGTH: usize = 16_384;

/// The writes that the volume index makes to its sets.
pub(super) trait KeySet<K> {
    fn insert_key(&mut self, key: K);

    fn remove_key(&mut self, key: &K);
}

impl<K: Ord + Clone> KeySet<K> for OrdSet<K> {
    fn insert_key(&mut self, key: K) {
        self.insert(key);
    }

    fn remove_key(&mut self, key: &K) {
        self.remove(key);
    }
}

/// Each `T` is or starts with a volume id. No operator has an empty set.
#[derive(Clone)]
pub(crate) struct ReplicaSet<T = VolumeId>(OrdMap<OperatorId, OrdSet<T>>);

impl<T> Default for ReplicaSet<T> {
    fn default() -> Self {
        Self(OrdMap::default())
    }
}

impl<T: Ord + Copy> ReplicaSet<T> {
    /// Lists the operator's copies in ascending order.
    pub(super) fn list_copies(&self, operator_id: &OperatorId) -> impl Iterator<Item = T> + use<'_, T> {
        self.0.get(operator_id).into_iter().flatten().copied()
    }

    /// Finds the operator's first copy from `start` on.
    pub(super) fn find_next_copy(&self, operator_id: &OperatorId, start: T) -> Option<T> {
        self.0.get(operator_id)?.get_next(&start).copied()
    }

    /// Lists the operators that have a copy, in ascending order.
    pub(super) fn list_operator_ids(&self) -> impl Iterator<Item = OperatorId> {
        self.0.keys().copied()
    }
}

impl<T: Ord + Copy + Send + Sync> ReplicaSet<T> {
    /// Builds the set from each operator's copies. No list may be empty.
    pub(super) fn from_lists(lists: BTreeMap<OperatorId, Vec<T>>) -> Self {
        let copy_count = lists.values().map(Vec::len).sum::<usize>().max(1);
        let batch_length = lists.len() * COPY_BATCH_LENGTH / copy_count + 1;
        // Ascending insertions leave each leaf of the B-tree half full. The second pass fills it.
        let build_set = |(operator_id, copies): &(OperatorId, Vec<T>)| {
            let interleaved = copies.iter().step_by(2).chain(copies.iter().skip(1).step_by(2));
            (*operator_id, OrdSet::<T>::from_iter(interleaved.copied()))
        };
        let mut sets = OrdMap::default();
        map_in_parallel(lists.into_iter(), batch_length, build_set, |(id, set)| drop(sets.insert(*id, set.clone())));
        Self(sets)
    }
}

impl<T: Ord + Copy> KeySet<(OperatorId, T)> for ReplicaSet<T> {
    fn insert_key(&mut self, (operator_id, copy): (OperatorId, T)) {
        match self.0.get_mut(&operator_id) {
            Some(copies) => drop(copies.insert(copy)),
            None => drop(self.0.insert(operator_id, OrdSet::unit(copy))),
        }
    }

    fn remove_key(&mut self, (operator_id, copy): &(OperatorId, T)) {
        let Some(copies) = self.0.get_mut(operator_id) else { return };
        copies.remove(copy);
        if copies.is_empty() {
            self.0.remove(operator_id);
        }
    }
}

/// What the passes over all of an operator's copies read of one, so that they need not decode its volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AssignedCopy {
    pub volume_id: VolumeId,
    /// The recorded chunks from which a scheduled audit draws. A replacement has none.
    pub audited_chunk_count: u64,
    /// Whether the copy has all saved files of a volume with clients' files.
    pub(crate) is_refreshable: bool,
    pub(crate) is_open: bool,
}

impl AssignedCopy {
    /// Builds the least value with `volume_id`.
    pub(super) fn build_lower_bound(volume_id: VolumeId) -> Self {
        Self { volume_id, audited_chunk_count: 0, is_refreshable: false, is_open: false }
    }

    /// Describes the copies of the holders and replacements of `volume`.
    pub(super) fn list_for(volume: &Volume, parameters: &Parameters) -> impl Iterator<Item = (OperatorId, Self)> {
        volume.replicas.iter().enumerate().map(move |(index, replica)| {
            // A short suspension at the time of each audit must not evade it.
            let is_audited =
                index < REPLICA_COUNT && (replica.is_in_good_standing() || parameters.protocol_version() > 1);
            let copy = Self {
                volume_id: volume.id,
                audited_chunk_count: if is_audited { replica.version.sealed_chunk_count } else { 0 },
                is_refreshable: !volume.is_founding()
                    && !volume.is_shard()
                    && replica.holds_prefix(&volume.saved_prefix),
                is_open: volume.is_open(),
            };
            (replica.operator_id, copy)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_from_lists_equals_the_result_of_single_insertions() {
        for (operator_count, max_length) in [(0, 0), (3, 2), (40, COPY_BATCH_LENGTH as u32 / 4)] {
            let build_list = |index: u8| (0..=max_length / (u32::from(index) % 3 + 1)).collect::<Vec<_>>();
            let lists = BTreeMap::from_iter((0..operator_count).map(|it| (OperatorId([it; 32]), build_list(it))));
            let mut expected = ReplicaSet::default();
            lists.iter().for_each(|(id, copies)| copies.iter().for_each(|copy| expected.insert_key((*id, *copy))));
            assert!(ReplicaSet::from_lists(lists).0 == expected.0);
        }
    }
}
