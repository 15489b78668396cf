//! An ordered map that is cheap to clone and has a Merkle root: a crit-bit trie with shared nodes.
//!
//! The shape depends only on the keys. Hashes are computed on demand and cached in the nodes, so a root costs one
//! hash per node that changed.

use std::io::{Read, Write};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::codec::{hash_and_measure, hash_value};
use crate::ids::{AccountId, OperatorId, VolumeId};
use crate::layout::{InVersion, Layout};
use crate::parallel::map_in_parallel;
use crate::version::{PROTOCOL_VERSION, ProtocolVersion, UnsupportedVersion};

/// The depth of the subtrees that several threads hash after many changes.
const SPLIT_DEPTH: u32 = 10;
/// Fewer changed subtrees than this are not worth a thread.
const MIN_PARALLEL_SUBTREE_COUNT: usize = 384;
const SUBTREE_BATCH_LENGTH: usize = 32;

/// A key of fixed length.
pub trait MapKey: Copy + Eq + BorshSerialize + BorshDeserialize {
    /// The index of this key's map among the parts of the state root.
    const PART_INDEX: usize;

    /// Returns bytes that sort as the keys do.
    fn to_bytes(self) -> impl AsRef<[u8]>;
}

impl MapKey for AccountId {
    const PART_INDEX: usize = 0;

    fn to_bytes(self) -> impl AsRef<[u8]> {
        self.0
    }
}

impl MapKey for OperatorId {
    const PART_INDEX: usize = 1;

    fn to_bytes(self) -> impl AsRef<[u8]> {
        self.0
    }
}

impl MapKey for VolumeId {
    const PART_INDEX: usize = 2;

    fn to_bytes(self) -> impl AsRef<[u8]> {
        self.to_be_bytes()
    }
}

/// An entry of the state, which each version encodes in its own way.
pub trait MapValue: Clone + BorshSerialize + BorshDeserialize + Layout {}

impl<V: Clone + BorshSerialize + BorshDeserialize + Layout> MapValue for V {}

fn get_bit(key: impl MapKey, bit_index: u8) -> usize {
    let byte = key.to_bytes().as_ref().get(usize::from(bit_index / 8)).copied().unwrap_or(0);
    usize::from(byte >> (7 - bit_index % 8) & 1)
}

fn find_first_different_bit<K: MapKey>(left: K, right: K) -> Option<u8> {
    let (left, right) = (left.to_bytes(), right.to_bytes());
    let differences = left.as_ref().iter().zip(right.as_ref()).map(|(left, right)| left ^ right);
    let (byte_index, difference) = differences.enumerate().find(|(_, difference)| *difference != 0)?;
    Some(byte_index as u8 * 8 + difference.leading_zeros() as u8)
}

/// Returns the hash and the encoded length of an entry.
fn hash_entry(version: ProtocolVersion, key: &impl MapKey, value: &impl Layout) -> (Hash, u64) {
    hash_and_measure("map-entry", &(key, InVersion(version, value)))
}

fn hash_branch(bit_index: u8, children: [Hash; 2]) -> Hash {
    hash_value("map-branch", &(bit_index, children))
}

#[derive(Clone)]
enum Content<K, V> {
    Entry(K, Arc<V>),
    Branch(u8, [Arc<Node<K, V>>; 2]),
}

#[derive(Clone)]
struct Node<K, V> {
    /// With the encoded length of the entries below the node.
    hash: OnceLock<(Hash, u64)>,
    content: Content<K, V>,
}

impl<K: MapKey, V: Clone + Layout> Node<K, V> {
    fn new(content: Content<K, V>) -> Arc<Self> {
        Arc::new(Self { hash: OnceLock::new(), content })
    }

    fn compute_hash(&self, version: ProtocolVersion) -> Hash {
        self.hash_and_measure(version).0
    }

    fn hash_and_measure(&self, version: ProtocolVersion) -> (Hash, u64) {
        *self.hash.get_or_init(|| match &self.content {
            Content::Entry(key, value) => hash_entry(version, key, value.as_ref()),
            Content::Branch(bit_index, [left, right]) => {
                let (left_hash, left_length) = left.hash_and_measure(version);
                let (right_hash, right_length) = right.hash_and_measure(version);
                (hash_branch(*bit_index, [left_hash, right_hash]), left_length + right_length)
            }
        })
    }

    /// Follows the bits of `key` to an entry, and reports each branch's bit index and other child.
    fn find_closest(&self, key: K, mut visit_sibling: impl FnMut(u8, &Self)) -> (K, &Arc<V>) {
        let mut node = self;
        loop {
            match &node.content {
                Content::Entry(key, value) => return (*key, value),
                Content::Branch(bit_index, children) => {
                    let side = get_bit(key, *bit_index);
                    visit_sibling(*bit_index, &children[1 - side]);
                    node = &children[side];
                }
            }
        }
    }

    /// Returns whether two nodes are known to have the same entries, by their address or their cached hashes.
    fn is_equivalent(first: &Arc<Self>, second: &Arc<Self>) -> bool {
        Arc::ptr_eq(first, second) || first.hash.get().is_some_and(|hash| second.hash.get() == Some(hash))
    }

    /// Collects the nodes without a cached hash that lie `depth` levels below this one.
    fn collect_unhashed<'a>(&'a self, depth: u32, nodes: &mut Vec<&'a Self>) {
        match &self.content {
            _ if self.hash.get().is_some() => {}
            Content::Branch(_, children) if depth > 0 => {
                children.iter().for_each(|child| child.collect_unhashed(depth - 1, nodes));
            }
            _ => nodes.push(self),
        }
    }

    /// Visits the entries of either trie, except those below a pair of nodes for which `is_shared` holds.
    fn visit_unshared(
        tries: [Option<&Arc<Self>>; 2],
        is_shared: fn(&Arc<Self>, &Arc<Self>) -> bool,
        visit: &mut impl FnMut(&V),
    ) {
        let get_bit_index = |node: &Option<&Arc<Self>>| match node.map(|node| &node.content) {
            Some(Content::Branch(bit_index, _)) => Some(*bit_index),
            _ => None,
        };
        if matches!(tries, [Some(first), Some(second)] if is_shared(first, second)) {
            return;
        }
        let Some(split_index) = tries.iter().filter_map(get_bit_index).min() else {
            return tries.into_iter().flatten().for_each(|node| visit(node.find_first().1));
        };
        for side in 0..2 {
            let halves = tries.map(|node| match &node?.content {
                Content::Branch(bit_index, children) if *bit_index == split_index => Some(&children[side]),
                _ => node.filter(|node| get_bit(node.find_first().0, split_index) == side),
            });
            Self::visit_unshared(halves, is_shared, visit);
        }
    }

    fn find_first(&self) -> (K, &V) {
        match &self.content {
            Content::Entry(key, value) => (*key, value),
            Content::Branch(_, [left, _]) => left.find_first(),
        }
    }

    /// Unshares the branches on the path of `key` for which `should_descend` holds, and returns the next node.
    #[expect(clippy::unreachable, reason = "the borrow checker needs the second match")]
    fn unshare_path(mut node: &mut Arc<Self>, key: K, should_descend: impl Fn(u8) -> bool) -> &mut Arc<Self> {
        while matches!(node.content, Content::Branch(bit_index, _) if should_descend(bit_index)) {
            let Content::Branch(bit_index, children) = Self::unshare_content(node) else {
                unreachable!("matched above")
            };
            node = &mut children[get_bit(key, *bit_index)];
        }
        node
    }

    fn clear_hashes(node: &mut Arc<Self>) {
        if let Content::Branch(_, children) = Self::unshare_content(node) {
            children.iter_mut().for_each(Self::clear_hashes);
        }
    }

    fn unshare_content(node: &mut Arc<Self>) -> &mut Content<K, V> {
        let node = Arc::make_mut(node);
        node.hash.take();
        &mut node.content
    }
}

/// See the module documentation.
#[derive(Clone)]
pub(crate) struct MerkleMap<K, V> {
    root: Option<Arc<Node<K, V>>>,
}

impl<K, V> Default for MerkleMap<K, V> {
    fn default() -> Self {
        Self { root: None }
    }
}

impl<K: MapKey, V: Clone + Layout> MerkleMap<K, V> {
    pub(crate) fn get(&self, key: K) -> Option<&V> {
        let (closest_key, value) = self.root.as_ref()?.find_closest(key, |_, _| {});
        (closest_key == key).then_some(value)
    }

    pub(crate) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.get(key)?;
        match Node::unshare_content(Node::unshare_path(self.root.as_mut()?, key, |_| true)) {
            Content::Entry(_, value) => Some(Arc::make_mut(value)),
            Content::Branch(..) => None,
        }
    }

    /// Returns the value that `key` had.
    pub(crate) fn insert(&mut self, key: K, value: impl Into<Arc<V>>) -> Option<Arc<V>> {
        self.insert_node(key, Node::new(Content::Entry(key, value.into())))
    }

    /// Replaces the value of `key`, which must exist, by one with the same encoding. The cached hashes stay.
    pub(crate) fn replace_with_equivalent(&mut self, key: K, value: V) {
        let Some(mut node) = self.root.as_mut() else { return };
        loop {
            match &mut Arc::make_mut(node).content {
                Content::Branch(bit_index, children) => node = &mut children[get_bit(key, *bit_index)],
                Content::Entry(_, old_value) => return *old_value = Arc::new(value),
            }
        }
    }

    /// Inserts the entries of `other`, with their cached hashes.
    pub(crate) fn extend_from(&mut self, other: &Self) {
        let mut stack = Vec::from_iter(&other.root);
        while let Some(node) = stack.pop() {
            match &node.content {
                Content::Entry(key, _) => drop(self.insert_node(*key, node.clone())),
                Content::Branch(_, children) => stack.extend(children),
            }
        }
    }

    fn insert_node(&mut self, key: K, entry: Arc<Node<K, V>>) -> Option<Arc<V>> {
        let Some(root) = &mut self.root else {
            self.root = Some(entry);
            return None;
        };
        let (closest_key, closest_value) = root.find_closest(key, |_, _| {});
        let Some(new_bit_index) = find_first_different_bit(closest_key, key) else {
            let previous_value = closest_value.clone();
            *Node::unshare_path(root, key, |_| true) = entry;
            return Some(previous_value);
        };
        let node = Node::unshare_path(root, key, |bit_index| bit_index < new_bit_index);
        let mut children = [entry, node.clone()];
        children.rotate_left(get_bit(key, new_bit_index));
        *node = Node::new(Content::Branch(new_bit_index, children));
        None
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<Arc<V>> {
        let root = self.root.as_mut()?;
        let mut parent_bit_index = 0;
        let (closest_key, value) = root.find_closest(key, |bit_index, _| parent_bit_index = bit_index);
        let value = (closest_key == key).then(|| value.clone())?;
        let parent = Node::unshare_path(root, key, |bit_index| bit_index < parent_bit_index);
        match &parent.content {
            Content::Branch(bit_index, children) => *parent = children[1 - get_bit(key, *bit_index)].clone(),
            Content::Entry(..) => self.root = None,
        }
        Some(value)
    }

    /// Iterates in key order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let mut stack: Vec<_> = self.root.iter().collect();
        std::iter::from_fn(move || {
            loop {
                match &stack.pop()?.content {
                    Content::Entry(key, value) => return Some((key, value.as_ref())),
                    Content::Branch(_, [left, right]) => stack.extend([right, left]),
                }
            }
        })
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Drops the cached hashes, which belong to one version.
    pub(crate) fn clear_hashes(&mut self) {
        self.root.iter_mut().for_each(Node::clear_hashes);
    }

    /// Visits the values of both maps that are not shared with the other. Its time grows with their number.
    pub(crate) fn visit_changes(&self, other: &Self, mut visit: impl FnMut(&V)) {
        Node::visit_unshared([self.root.as_ref(), other.root.as_ref()], Arc::ptr_eq, &mut visit);
    }

    /// Like [`Self::visit_changes`], but also skips values whose cached hashes are equal. What it visits thus depends on
    /// the node's history, and no rule may depend on it.
    pub(crate) fn visit_differences(&self, other: &Self, mut visit: impl FnMut(&V)) {
        Node::visit_unshared([self.root.as_ref(), other.root.as_ref()], Node::is_equivalent, &mut visit);
    }

    /// Returns false only if both maps have the same value for `key`, or both have none.
    pub(crate) fn may_differ_at(&self, other: &Self, key: K) -> bool {
        let mut nodes = [&self.root, &other.root].map(Option::as_ref);
        for node in nodes.iter_mut().flatten() {
            while let Content::Branch(bit_index, children) = &node.content {
                *node = &children[get_bit(key, *bit_index)];
            }
        }
        match nodes.map(|node| node.filter(|node| node.find_first().0 == key)) {
            [Some(first), Some(second)] => !Node::is_equivalent(first, second),
            [first, second] => first.is_some() || second.is_some(),
        }
    }

    pub(crate) fn compute_root(&self, version: ProtocolVersion) -> Hash {
        self.root.as_ref().map_or(Hash::ZERO, |root| root.compute_hash(version))
    }

    /// Sums the encoded lengths of the keys and the values.
    pub(crate) fn sum_entry_lengths(&self, version: ProtocolVersion) -> u64 {
        self.root.as_ref().map_or(0, |root| root.hash_and_measure(version).1)
    }

    pub(crate) fn build_proof(&self, version: ProtocolVersion, key: K) -> MapProof<K, V> {
        self.build_proof_with(version, key, V::clone)
    }

    /// Builds a proof whose value is the result of `convert`, which must keep the encoding.
    pub(crate) fn build_proof_with<T>(&self, version: ProtocolVersion, key: K, convert: fn(&V) -> T) -> MapProof<K, T> {
        let mut siblings = Vec::new();
        let closest_entry = self.root.as_ref().map(|root| {
            let (closest_key, value) =
                root.find_closest(key, |bit_index, sibling| siblings.push((bit_index, sibling.compute_hash(version))));
            (closest_key, convert(value))
        });
        MapProof { version, closest_entry, siblings }
    }
}

impl<K: MapKey + Send + Sync, V: Clone + Layout + Send + Sync> MerkleMap<K, V> {
    /// Does [`Self::compute_root`], on several threads if many entries have changed.
    pub(crate) fn compute_root_in_parallel(&self, version: ProtocolVersion) -> Hash {
        let mut subtrees = Vec::new();
        self.root.iter().for_each(|root| root.collect_unhashed(SPLIT_DEPTH, &mut subtrees));
        if subtrees.len() >= MIN_PARALLEL_SUBTREE_COUNT {
            map_in_parallel(subtrees.into_iter(), SUBTREE_BATCH_LENGTH, |node| node.compute_hash(version), |_| {});
        }
        self.compute_root(version)
    }

    /// Reads a map whose values have the encoding of `T`. Other threads convert and hash them, `batch_length` at a time.
    pub(crate) fn read_in_parallel<T: Layout + Send>(
        version: ProtocolVersion,
        reader: &mut impl Read,
        batch_length: usize,
        convert: fn(&T) -> V,
    ) -> std::io::Result<Self> {
        let (entry_count, mut map, mut result) = (u32::deserialize_reader(reader)?, Self::default(), Ok(()));
        let mut read_entry = || Ok((K::deserialize_reader(reader)?, T::read_layout(version, reader)?));
        let entries = (0..entry_count).map_while(|_| read_entry().map_err(|error| result = Err(error)).ok()).fuse();
        let build_node = |(key, value): &(K, T)| {
            let node = Node::new(Content::Entry(*key, Arc::new(convert(value))));
            node.compute_hash(version);
            (*key, node)
        };
        map_in_parallel(entries, batch_length, build_node, |(key, node)| drop(map.insert_node(*key, node.clone())));
        result.map(|()| map)
    }
}

impl<K: MapKey, V: MapValue> BorshSerialize for MerkleMap<K, V> {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.iter().collect::<Vec<_>>().serialize(writer)
    }
}

impl<K: MapKey, V: MapValue> BorshDeserialize for MerkleMap<K, V> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        read_map(reader, V::deserialize_reader)
    }
}

impl<K: MapKey, V: Clone + Layout> Layout for MerkleMap<K, V> {
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> std::io::Result<()> {
        self.iter().map(|(key, value)| (key, InVersion(version, value))).collect::<Vec<_>>().serialize(writer)
    }

    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> std::io::Result<Self> {
        read_map(reader, |reader| V::read_layout(version, reader))
    }
}

fn read_map<K: MapKey, V: Clone + Layout, R: Read>(
    reader: &mut R,
    read_value: impl Fn(&mut R) -> std::io::Result<V>,
) -> std::io::Result<MerkleMap<K, V>> {
    let mut map = MerkleMap::default();
    for _ in 0..u32::deserialize_reader(reader)? {
        map.insert(K::deserialize_reader(reader)?, read_value(reader)?);
    }
    Ok(map)
}

/// The path that a key's bits select. It ends at that key's entry, or at another if the key is absent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct MapProof<K, V> {
    version: ProtocolVersion,
    closest_entry: Option<(K, V)>,
    /// From the root downward.
    siblings: Vec<(u8, Hash)>,
}

impl<K: MapKey, V: MapValue> MapProof<K, V> {
    /// Computes the root of the map in which `key` has the returned value.
    pub(crate) fn evaluate(&self, key: K) -> (Hash, Option<&V>) {
        let Some((closest_key, value)) = &self.closest_entry else { return (Hash::ZERO, None) };
        let root = self.siblings.iter().rev().fold(
            hash_entry(self.version, closest_key, value).0,
            |node, &(bit_index, sibling)| {
                hash_branch(bit_index, if get_bit(key, bit_index) == 0 { [node, sibling] } else { [sibling, node] })
            },
        );
        (root, (*closest_key == key).then_some(value))
    }
}

/// The first byte is the version. Version 1 omits it, and starts with the tag of `closest_entry`, which is 0 or 1.
impl<K: MapKey, V: MapValue> BorshSerialize for MapProof<K, V> {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if self.version > 1 {
            self.version.serialize(writer)?;
        }
        self.closest_entry.as_ref().map(|(key, value)| (key, InVersion(self.version, value))).serialize(writer)?;
        self.siblings.serialize(writer)
    }
}

impl<K: MapKey, V: MapValue> BorshDeserialize for MapProof<K, V> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (version, has_entry) = match u8::deserialize_reader(reader)? {
            tag @ 0..=1 => (1, tag == 1),
            version @ 2..=PROTOCOL_VERSION => (version, bool::deserialize_reader(reader)?),
            found => return Err(UnsupportedVersion { found }.into()),
        };
        let closest_entry =
            if has_entry { Some((K::deserialize_reader(reader)?, V::read_layout(version, reader)?)) } else { None };
        Ok(Self { version, closest_entry, siblings: Vec::deserialize_reader(reader)? })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::random::RandomStream;

    #[test]
    fn random_edits_match_a_btree_map_and_leave_clones_unchanged() {
        let mut random = RandomStream::new("test", &1u8);
        let (mut map, mut model) = (MerkleMap::<u32, u64>::default(), BTreeMap::new());
        for step in 0..3_000 {
            let (clone, clone_model, clone_root) = (map.clone(), model.clone(), map.compute_root(PROTOCOL_VERSION));
            let key = (random.draw_below(8) << random.draw_below(29)) as u32;
            match random.draw_below(3) {
                0 => assert_eq!(map.insert(key, step).map(|value| *value), model.insert(key, step)),
                1 => assert_eq!(map.remove(key).map(|value| *value), model.remove(&key)),
                _ => map.get_mut(key).into_iter().chain(model.get_mut(&key)).for_each(|value| *value += 1),
            }
            assert!(map.iter().eq(&model) && clone.iter().eq(&clone_model));
            let mut changed_values = Vec::new();
            map.visit_changes(&clone, |value| changed_values.push(*value));
            assert!(changed_values.iter().eq(model.get(&key).into_iter().chain(clone_model.get(&key))));
            assert_eq!(map.compute_root(PROTOCOL_VERSION) == clone_root, model == clone_model);
            assert_eq!(map.may_differ_at(&clone, key), model != clone_model);
            assert_eq!(
                map.build_proof(PROTOCOL_VERSION, key).evaluate(key),
                (map.compute_root(PROTOCOL_VERSION), model.get(&key))
            );
            let rebuilt: MerkleMap<u32, u64> = borsh::from_slice(&borsh::to_vec(&map).unwrap()).unwrap();
            assert_eq!(rebuilt.compute_root(PROTOCOL_VERSION), map.compute_root(PROTOCOL_VERSION));
            let mut different_values = Vec::new();
            rebuilt.visit_differences(&clone, |value| different_values.push(*value));
            assert_eq!(different_values, changed_values);
        }
    }

    #[test]
    fn proof_of_another_key_does_not_show_absence() {
        let mut map = MerkleMap::<u32, u64>::default();
        (0..10).for_each(|key| drop(map.insert(key, 0)));
        assert_ne!(map.build_proof(PROTOCOL_VERSION, 3).evaluate(4).0, map.compute_root(PROTOCOL_VERSION));
    }
}
