//! The Merkle tree behind replica roots, deal accumulators, block accumulators and header commitments.
//!
//! The shape is RFC 6962's: a left subtree holds the largest power of two of leaves below the total. A root does
//! not commit to the leaf count, so a verifier must take `leaf_count` from the same source as the root. Leaves must
//! be hashes of a domain other than [`hash_parent`]'s. Paths list siblings from the leaf upward.

use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Hash;
use crate::batch_hash::hash_each;

const PARENT_KEY: &[u8; 32] = b"zinvault/v1/merkle-parent-node\0\0";

/// The root of a tree without leaves.
pub const EMPTY_ROOT: Hash = Hash::ZERO;

/// Hashes two sibling nodes.
pub fn hash_parent(left: &Hash, right: &Hash) -> Hash {
    blake3::keyed_hash(PARENT_KEY, [left.0, right.0].as_flattened()).into()
}

/// Computes the root over `leaves` in logarithmic memory.
pub fn compute_root(leaves: impl IntoIterator<Item = Hash>) -> Hash {
    let mut accumulator = Accumulator::default();
    leaves.into_iter().for_each(|leaf| accumulator.push(leaf));
    accumulator.compute_root()
}

/// Computes the root of each complete subtree of `2^level` of `leaves`, with one parent node per vector lane.
pub fn compute_subtree_roots(leaves: &[Hash], level: u32) -> Vec<Hash> {
    let mut nodes: Vec<[u8; 32]> = leaves.iter().map(|leaf| leaf.0).collect();
    for _ in 0..level {
        nodes = hash_each::<64>(PARENT_KEY, nodes.as_flattened().as_chunks().0);
    }
    nodes.into_iter().map(Hash).collect()
}

/// Computes the root that `path` leads to, or `None` if `path` has the wrong length for `index` and `leaf_count`.
pub fn compute_path_root(leaf: Hash, index: u64, leaf_count: u64, path: &[Hash]) -> Option<Hash> {
    if index >= leaf_count {
        return None;
    }
    let mut siblings = path.iter();
    let mut node = leaf;
    for sibling_id in list_siblings(index, leaf_count) {
        let sibling = siblings.next()?;
        node = if sibling_id.index % 2 == 0 { hash_parent(sibling, &node) } else { hash_parent(&node, sibling) };
    }
    siblings.next().is_none().then_some(node)
}

/// Returns whether `leaf` is at `index` in the tree of `leaf_count` leaves under `root`.
pub fn verify_path(root: &Hash, leaf: Hash, index: u64, leaf_count: u64, path: &[Hash]) -> bool {
    compute_path_root(leaf, index, leaf_count, path).as_ref() == Some(root)
}

/// Computes the root over the leaves before `index`, from the verified `path` of that leaf.
pub fn compute_root_before(index: u64, leaf_count: u64, path: &[Hash]) -> Hash {
    Accumulator::from_path(index, leaf_count, path).compute_root()
}

/// The subtree over leaves `index << level .. (index + 1) << level`. Its hash never changes once it is complete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    /// Zero for a leaf.
    pub level: u32,
    /// The index within the level.
    pub index: u64,
}

pub(crate) fn list_siblings(index: u64, leaf_count: u64) -> impl Iterator<Item = NodeId> {
    let last_index = leaf_count.saturating_sub(1);
    (0..u64::BITS - last_index.leading_zeros())
        .map(move |level| NodeId { level, index: (index >> level) ^ 1 })
        .filter(move |sibling| sibling.index <= last_index >> sibling.level)
}

/// Lists the maximal complete subtrees of a tree of `leaf_count` leaves, from left to right.
pub fn list_peaks(leaf_count: u64) -> impl Iterator<Item = NodeId> {
    (0..u64::BITS)
        .rev()
        .filter(move |level| (leaf_count >> level) & 1 == 1)
        .map(move |level| NodeId { level, index: (leaf_count >> level) - 1 })
}

fn fold_peaks(peaks: &[Hash]) -> Hash {
    peaks.iter().rev().copied().reduce(|right, left| hash_parent(&left, &right)).unwrap_or(EMPTY_ROOT)
}

/// Builds the path of leaf `index` (below `leaf_count`) in the tree over the first `leaf_count` leaves.
///
/// `get_node` is asked only for complete subtrees, so one store of nodes serves every earlier `leaf_count`.
pub fn build_path<E>(
    index: u64,
    leaf_count: u64,
    mut get_node: impl FnMut(NodeId) -> Result<Hash, E>,
) -> Result<Vec<Hash>, E> {
    list_siblings(index, leaf_count)
        .map(|sibling| {
            if sibling.index < leaf_count >> sibling.level {
                return get_node(sibling);
            }
            let peaks = list_peaks(leaf_count).filter(|peak| peak.level < sibling.level);
            Ok(fold_peaks(&peaks.map(&mut get_node).collect::<Result<Vec<_>, E>>()?))
        })
        .collect()
}

/// An append-only tree reduced to its peaks: enough to append and to compute the root, but not to build paths.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize)]
pub struct Accumulator {
    leaf_count: u64,
    peaks: Vec<Hash>,
}

impl Accumulator {
    /// Rebuilds the accumulator over the first `leaf_count` leaves from stored complete subtrees.
    pub fn from_nodes<E>(leaf_count: u64, get_node: impl FnMut(NodeId) -> Result<Hash, E>) -> Result<Self, E> {
        Ok(Self { leaf_count, peaks: list_peaks(leaf_count).map(get_node).collect::<Result<_, E>>()? })
    }

    /// Rebuilds the accumulator over the leaves before `index`, from the verified `path` of that leaf. Its left siblings
    /// are exactly the peaks of that shorter tree.
    pub fn from_path(index: u64, leaf_count: u64, path: &[Hash]) -> Self {
        let left_siblings =
            list_siblings(index, leaf_count).zip(path).filter(|(sibling_id, _)| sibling_id.index % 2 == 0);
        let mut peaks = Vec::from_iter(left_siblings.map(|(_, sibling)| *sibling));
        peaks.reverse();
        Self { leaf_count: index, peaks }
    }

    /// Returns the number of leaves.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Appends `leaf`.
    pub fn push(&mut self, leaf: Hash) {
        self.push_and_report(leaf, |_, _| {});
    }

    /// Appends `leaf` and calls `report_node` with it and with each subtree that it completes, lowest first.
    pub fn push_and_report(&mut self, leaf: Hash, mut report_node: impl FnMut(NodeId, Hash)) {
        let mut id = NodeId { level: 0, index: self.leaf_count };
        let mut node = leaf;
        report_node(id, node);
        while id.index % 2 == 1
            && let Some(left) = self.peaks.pop()
        {
            node = hash_parent(&left, &node);
            id = NodeId { level: id.level + 1, index: id.index / 2 };
            report_node(id, node);
        }
        self.peaks.push(node);
        self.leaf_count += 1;
    }

    /// Lists the peaks with their hashes, from left to right.
    pub fn list_peak_nodes(&self) -> impl Iterator<Item = (NodeId, Hash)> {
        list_peaks(self.leaf_count).zip(self.peaks.iter().copied())
    }

    /// Computes the root.
    pub fn compute_root(&self) -> Hash {
        fold_peaks(&self.peaks)
    }
}

impl BorshDeserialize for Accumulator {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (leaf_count, peaks) = <(u64, Vec<Hash>)>::deserialize_reader(reader)?;
        if peaks.len() != leaf_count.count_ones() as usize {
            let message = format!("accumulator has {} peaks for leaf_count {leaf_count}", peaks.len());
            return Err(std::io::Error::new(std::io::ErrorKind::InvalidData, message));
        }
        Ok(Self { leaf_count, peaks })
    }
}

/// An append-only tree held in memory, at 64 bytes a leaf.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MerkleTree {
    accumulator: Accumulator,
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    /// Returns the number of leaves.
    pub fn leaf_count(&self) -> u64 {
        self.accumulator.leaf_count
    }

    /// Returns the leaves.
    pub fn leaves(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Appends `leaf`.
    pub fn push(&mut self, leaf: Hash) {
        self.accumulator.push_and_report(leaf, |id, node| match self.levels.get_mut(id.level as usize) {
            Some(level) => level.push(node),
            None => self.levels.push(vec![node]),
        });
    }

    /// Removes every leaf from `leaf_count` on.
    pub fn truncate(&mut self, leaf_count: u64) {
        if let Some(accumulator) = self.get_accumulator_at(leaf_count) {
            self.accumulator = accumulator;
            for (level, nodes) in self.levels.iter_mut().enumerate() {
                nodes.truncate((leaf_count >> level) as usize);
            }
        }
    }

    /// Computes the root.
    pub fn compute_root(&self) -> Hash {
        self.accumulator.compute_root()
    }

    /// Returns the accumulator over the first `leaf_count` leaves, or `None` if the tree has fewer.
    pub fn get_accumulator_at(&self, leaf_count: u64) -> Option<Accumulator> {
        (leaf_count <= self.leaf_count()).then(|| Accumulator::from_nodes(leaf_count, |id| self.get_node(id)))?.ok()
    }

    /// Builds the path of leaf `index`, or returns `None` if there is no such leaf.
    pub fn build_path(&self, index: u64) -> Option<Vec<Hash>> {
        self.build_path_at(index, self.leaf_count())
    }

    /// Builds the path of leaf `index` as it was when the tree had `leaf_count` leaves.
    pub fn build_path_at(&self, index: u64, leaf_count: u64) -> Option<Vec<Hash>> {
        let is_in_range = index < leaf_count && leaf_count <= self.leaf_count();
        is_in_range.then(|| build_path(index, leaf_count, |id| self.get_node(id)))?.ok()
    }

    fn get_node(&self, id: NodeId) -> Result<Hash, Infallible> {
        Ok(self.levels[id.level as usize][id.index as usize])
    }
}

impl FromIterator<Hash> for MerkleTree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut tree = Self::default();
        leaves.into_iter().for_each(|leaf| tree.push(leaf));
        tree
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_leaves(leaf_count: u64) -> Vec<Hash> {
        (0..leaf_count).map(|index| blake3::hash(&index.to_le_bytes()).into()).collect()
    }

    fn compute_reference_root(leaves: &[Hash]) -> Hash {
        match leaves {
            [] => EMPTY_ROOT,
            [leaf] => *leaf,
            _ => {
                let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
                hash_parent(&compute_reference_root(left), &compute_reference_root(right))
            }
        }
    }

    #[test]
    fn path_of_a_leaf_gives_the_root_of_the_leaves_before_it() {
        let leaves = Vec::from_iter((0..40).map(|index| Hash([index; 32])));
        let tree = MerkleTree::from_iter(leaves.clone());
        for (index, leaf_count) in (1..=40).flat_map(|leaf_count| (0..leaf_count).map(move |index| (index, leaf_count)))
        {
            let root = compute_root_before(index, leaf_count, &tree.build_path_at(index, leaf_count).unwrap());
            assert_eq!(root, compute_root(leaves[..index as usize].iter().copied()));
        }
    }

    #[test]
    fn paths_at_every_earlier_size_lead_to_the_reference_root() {
        let leaves = make_leaves(70);
        let tree: MerkleTree = leaves.iter().copied().collect();
        for leaf_count in 0..=70 {
            let root = compute_reference_root(&leaves[..leaf_count as usize]);
            assert_eq!(tree.get_accumulator_at(leaf_count).unwrap().compute_root(), root);
            for index in 0..leaf_count {
                let path = tree.build_path_at(index, leaf_count).unwrap();
                assert!(verify_path(&root, leaves[index as usize], index, leaf_count, &path));
            }
        }
    }

    #[test]
    fn altered_paths_are_rejected() {
        let leaves = make_leaves(13);
        let tree: MerkleTree = leaves.iter().copied().collect();
        let (root, path) = (tree.compute_root(), tree.build_path(9).unwrap());
        assert!(!verify_path(&root, leaves[8], 9, 13, &path));
        assert!(!verify_path(&root, leaves[9], 8, 13, &path));
        assert!(!verify_path(&root, leaves[9], 9 + 16, 13, &path));
        assert!(!verify_path(&root, leaves[9], u64::MAX - 1, u64::MAX, &path));
        assert!(!verify_path(&root, leaves[9], 9, 13, &path[1..]));
        assert!(!verify_path(&root, leaves[9], 9, 13, &[&path[..], &[Hash::ZERO]].concat()));
    }

    #[test]
    fn truncated_tree_grows_like_a_new_one() {
        let leaves = make_leaves(21);
        let mut tree: MerkleTree = leaves[..11].iter().copied().chain([Hash::ZERO; 30]).collect();
        tree.truncate(11);
        leaves[11..].iter().for_each(|leaf| tree.push(*leaf));
        assert_eq!(tree.compute_root(), compute_reference_root(&leaves));
        assert!(verify_path(&tree.compute_root(), leaves[12], 12, 21, &tree.build_path(12).unwrap()));
    }

    #[test]
    fn accumulator_with_wrong_peak_count_is_rejected() {
        let bytes = borsh::to_vec(&(3u64, vec![Hash::ZERO])).unwrap();
        assert!(borsh::from_slice::<Accumulator>(&bytes).is_err());
    }

    #[test]
    fn batched_subtree_roots_equal_single_roots() {
        let leaves: Vec<Hash> = (0..200).map(|index| Hash([index; 32])).collect();
        for level in 0..=8 {
            let subtrees = leaves.chunks_exact(1 << level);
            let expected: Vec<Hash> = subtrees.map(|leaves| compute_root(leaves.iter().copied())).collect();
            assert_eq!(compute_subtree_roots(&leaves, level), expected);
        }
    }
}
