//! A Merkle tree whose clones share memory, so that a version costs only what it changes.

use std::convert::Infallible;

use imbl::Vector;
use zinvault_seal::Hash;
use zinvault_seal::merkle::{self, Accumulator, NodeId};

#[derive(Debug, Clone, Default)]
pub(super) struct SharedTree {
    levels: Vec<Vector<Hash>>,
}

impl SharedTree {
    pub fn leaf_count(&self) -> u64 {
        self.levels.first().map_or(0, |leaves| leaves.len() as u64)
    }

    /// Returns the tree over the first `kept_count` leaves, which must exist, followed by `new_leaves`.
    pub fn splice(&self, kept_count: u64, new_leaves: impl IntoIterator<Item = Hash>) -> Self {
        let mut accumulator = self.get_accumulator(kept_count);
        let mut levels = self.levels.clone();
        for (level, nodes) in levels.iter_mut().enumerate() {
            nodes.truncate((kept_count >> level) as usize);
        }
        for leaf in new_leaves {
            accumulator.push_and_report(leaf, |id, node| match levels.get_mut(id.level as usize) {
                Some(nodes) => nodes.push_back(node),
                None => levels.push(Vector::unit(node)),
            });
        }
        Self { levels }
    }

    /// Returns the leaf at `index`, which must exist.
    pub fn get_leaf(&self, index: u64) -> Hash {
        self.levels[0][index as usize]
    }

    /// Returns the accumulator over the first `leaf_count` leaves, which must exist.
    pub fn get_accumulator(&self, leaf_count: u64) -> Accumulator {
        let Ok(accumulator) = Accumulator::from_nodes(leaf_count, |id| self.get_node(id));
        accumulator
    }

    /// Builds the path of leaf `index` among the first `leaf_count` leaves, which must exist.
    pub fn build_path(&self, index: u64, leaf_count: u64) -> Vec<Hash> {
        let Ok(path) = merkle::build_path(index, leaf_count, |id| self.get_node(id));
        path
    }

    fn get_node(&self, id: NodeId) -> Result<Hash, Infallible> {
        Ok(self.levels[id.level as usize][id.index as usize])
    }
}
