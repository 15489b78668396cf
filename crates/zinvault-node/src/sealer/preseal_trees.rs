//! The Merkle trees under the presealed roots of recent acknowledgements, which the other holders check.
//!
//! They are kept only in memory. Without a tree, the k blocks of its files count from their seal record.

use std::collections::{HashMap, VecDeque};

use tokio::time::Instant;
use zinvault_holder::attestation::PresealPath;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::ids::DealId;
use zinvault_ledger::preseal::compute_presealed_root;
use zinvault_seal::Hash;
use zinvault_seal::merkle::MerkleTree;

/// Above this many leaves, which take 32 MiB, the oldest tree is dropped. One volume adds at most a 40th in a second.
const MAX_LEAF_COUNT: u64 = 512 << 10;

/// The leaves of one acknowledgement's files.
#[derive(Default)]
pub(super) struct PresealTree {
    tree: MerkleTree,
    first_leaf_indices: HashMap<DealId, u64>,
}

impl PresealTree {
    /// Appends the next `leaves` of a deal, whose chunks must be consecutive.
    pub fn push_leaves(&mut self, deal_id: DealId, leaves: &[Hash]) {
        self.first_leaf_indices.entry(deal_id).or_insert(self.tree.leaf_count());
        leaves.iter().for_each(|leaf| self.tree.push(*leaf));
    }

    fn build_path(&self, deal_id: &DealId, chunk_index: u64) -> Option<PresealPath> {
        let leaf_index = self.first_leaf_indices.get(deal_id)? + chunk_index;
        Some(PresealPath {
            leaf_index,
            leaf_count: self.tree.leaf_count(),
            siblings: self.tree.build_path(leaf_index)?,
        })
    }
}

#[derive(Default)]
pub(super) struct PresealTrees {
    by_root: HashMap<Hash, PresealTree>,
    /// The roots with their creation times, oldest first.
    roots: VecDeque<(Hash, Instant)>,
    leaf_count: u64,
}

impl PresealTrees {
    /// Keeps `tree`, and returns its root.
    pub fn add_tree(&mut self, tree: PresealTree) -> Hash {
        let root = compute_presealed_root(&tree.tree.compute_root(), tree.tree.leaf_count());
        self.by_root.entry(root).or_insert_with(|| {
            self.leaf_count += tree.tree.leaf_count();
            self.roots.push_back((root, Instant::now()));
            tree
        });
        self.remove_oldest_trees(|leaf_count, _| leaf_count > MAX_LEAF_COUNT);
        root
    }

    pub fn remove_older_trees(&mut self, min_creation_time: Instant) {
        self.remove_oldest_trees(|_, creation_time| creation_time < min_creation_time);
        self.by_root.shrink_to_fit();
    }

    /// `should_remove` takes the leaf count of all trees, and the creation time of the oldest one.
    fn remove_oldest_trees(&mut self, should_remove: impl Fn(u64, Instant) -> bool) {
        while let Some((root, _)) = self.roots.pop_front_if(|(_, time)| should_remove(self.leaf_count, *time)) {
            self.leaf_count -= self.by_root.remove(&root).map_or(0, |removed| removed.tree.leaf_count());
        }
    }

    /// Lists the leaves of the trees of `roots`, if they are `leaf_count` in all.
    pub fn list_leaves(&self, roots: &[Hash], leaf_count: u64) -> Option<Vec<Vec<Hash>>> {
        let trees: Vec<_> = roots.iter().map(|root| Some(&self.by_root.get(root)?.tree)).collect::<Option<_>>()?;
        let is_complete = trees.iter().map(|tree| tree.leaf_count()).sum::<u64>() == leaf_count;
        is_complete.then(|| trees.iter().map(|tree| tree.leaves().to_vec()).collect())
    }

    /// Builds the path from the chunk of `proof` to the first of `roots` that covers it.
    pub fn build_path(&self, roots: &[Hash], proof: &ChunkProof) -> Option<PresealPath> {
        let (deal_id, chunk_index) = (proof.deal.entry.compute_deal_id(), proof.get_chunk_index().ok()?);
        roots.iter().find_map(|root| self.by_root.get(root)?.build_path(&deal_id, chunk_index))
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::codec::hash_value;

    use super::*;

    #[test]
    fn memory_is_bounded_and_is_released_with_time() {
        let mut trees = PresealTrees::default();
        let roots = Vec::from_iter((0..10u8).map(|index| {
            let mut tree = PresealTree::default();
            tree.push_leaves(DealId::default(), &vec![hash_value("leaf", &index); MAX_LEAF_COUNT as usize / 8]);
            trees.add_tree(tree)
        }));
        assert!(trees.leaf_count == MAX_LEAF_COUNT && roots[2..].iter().all(|root| trees.by_root.contains_key(root)));
        trees.remove_older_trees(Instant::now() + std::time::Duration::from_secs(1));
        assert_eq!((trees.leaf_count, trees.by_root.len(), trees.roots.len()), (0, 0, 0));
    }
}
