//! Final headers, and the nodes of the block accumulator over them. Heights may be written in any order.

use std::ops::Range;
use std::path::Path;

use zinvault_ledger::header::SignedHeader;
use zinvault_ledger::ids::{Height, NetworkId};
use zinvault_seal::Hash;
use zinvault_seal::merkle::{self, NodeId};

use super::positioned_file::{PositionedFile, encode_frame};
use crate::durable::{self, FRAME_HEADER_LENGTH};
use crate::{StoreError, StoreResult};

/// The headers under one accumulator node of this level form a page. The nodes from this level up are never deleted,
/// so a page from a peer can be verified, and then gives each of its headers a path.
pub const PAGE_LEVEL: u32 = 5;
/// The frame of a format version and a hash.
const UPPER_NODE_LENGTH: u64 = (FRAME_HEADER_LENGTH + 1 + size_of::<Hash>()) as u64;

/// The room for one header's frame.
const HEADER_SLOT_LENGTH: u64 = 576;
/// The offset of a higher header does not fit a file offset.
const MAX_HEIGHT: Height = i64::MAX as u64 / HEADER_SLOT_LENGTH;

pub(super) struct HeaderFiles {
    headers: PositionedFile,
    /// Hashes in the order of an in-order traversal, which does not depend on the leaf count.
    nodes: PositionedFile,
    /// The nodes from [`PAGE_LEVEL`] up, in the same order. They have checksums, because their headers may be deleted.
    upper_nodes: PositionedFile,
}

fn get_node_position(level: u32, index: u64) -> u64 {
    ((2 * index + 1) << level) - 1
}

fn get_node_offset(id: NodeId) -> u64 {
    get_node_position(id.level, id.index) * size_of::<Hash>() as u64
}

/// Returns `None` for a node below [`PAGE_LEVEL`].
fn get_upper_node_offset(id: NodeId) -> Option<u64> {
    Some(get_node_position(id.level.checked_sub(PAGE_LEVEL)?, id.index) * UPPER_NODE_LENGTH)
}

/// Opens the file at `path`, or creates it from `nodes`, in which earlier releases stored all levels.
fn open_upper_nodes(path: &Path, nodes: &PositionedFile) -> StoreResult<PositionedFile> {
    if let Some(file) = PositionedFile::open(path)? {
        return Ok(file);
    }
    let (first_offset, mut content) = (get_node_offset(NodeId { level: PAGE_LEVEL, index: 0 }), Vec::new());
    for offset in (first_offset..nodes.get_length()?).step_by(size_of::<Hash>() << PAGE_LEVEL) {
        let frame = nodes.read_array(offset)?.map(|bytes| encode_frame(&Hash(bytes)));
        content.extend(frame.unwrap_or_else(|| vec![0; UPPER_NODE_LENGTH as usize]));
    }
    durable::replace_file(path, &content)?;
    PositionedFile::open_or_create(path)
}

impl HeaderFiles {
    pub fn open(directory: &Path, network_id: NetworkId) -> StoreResult<Self> {
        let headers = PositionedFile::open_or_create(&directory.join("headers"))?;
        let nodes = PositionedFile::open_or_create(&directory.join("accumulator"))?;
        let files = Self { headers, upper_nodes: open_upper_nodes(&directory.join("page-roots"), &nodes)?, nodes };
        let genesis_id = NodeId { level: 0, index: 0 };
        match files.read_node(genesis_id)? {
            Some(stored_id) if stored_id == network_id => {}
            Some(stored_id) if files.is_other_network(&stored_id, &network_id)? => {
                let directory = directory.display();
                let message = format!("{directory} holds network {stored_id}, but the genesis is of {network_id}");
                return Err(StoreError::InvalidArgument(message));
            }
            _ => files.write_node(genesis_id, network_id).and_then(|()| files.nodes.sync())?,
        }
        Ok(files)
    }

    /// Tells the id of another network from a damaged `network_id`.
    fn is_other_network(&self, stored_id: &Hash, network_id: &NetworkId) -> StoreResult<bool> {
        Ok(match self.read_header(1)? {
            Some(signed) => signed.header.parent_hash != *network_id,
            None => stored_id.0.iter().zip(&network_id.0).filter(|(stored, own)| stored == own).count() < 16,
        })
    }

    pub fn write_header(&self, signed: &SignedHeader) -> StoreResult<()> {
        let (frame, height) = (encode_frame(signed), signed.header.height);
        assert!(frame.len() as u64 <= HEADER_SLOT_LENGTH, "a header frame of {} bytes exceeds its slot", frame.len());
        self.headers.write_bytes(height * HEADER_SLOT_LENGTH, &frame)?;
        self.write_node(NodeId { level: 0, index: height }, signed.header.compute_hash())
    }

    pub fn read_header(&self, height: Height) -> StoreResult<Option<SignedHeader>> {
        if height > self.headers.get_length()? / HEADER_SLOT_LENGTH {
            return Ok(None);
        }
        self.headers.read_value(height * HEADER_SLOT_LENGTH)
    }

    /// Writes a node, and each ancestor whose other child is present.
    pub fn write_node(&self, mut id: NodeId, mut node: Hash) -> StoreResult<()> {
        loop {
            self.write_single_node(id, &node)?;
            let Some(sibling) = self.read_checked_node(NodeId { index: id.index ^ 1, ..id })? else {
                return Ok(());
            };
            let (left, right) = if id.index.is_multiple_of(2) { (node, sibling) } else { (sibling, node) };
            (id, node) = (NodeId { level: id.level + 1, index: id.index / 2 }, merkle::hash_parent(&left, &right));
        }
    }

    fn write_single_node(&self, id: NodeId, node: &Hash) -> StoreResult<()> {
        match get_upper_node_offset(id) {
            Some(offset) => self.upper_nodes.write_bytes(offset, &encode_frame(node)),
            None => self.nodes.write_bytes(get_node_offset(id), &node.0),
        }
    }

    pub fn read_node(&self, id: NodeId) -> StoreResult<Option<Hash>> {
        if id.index >= MAX_HEIGHT.checked_shr(id.level).unwrap_or(0) {
            return Ok(None);
        }
        match get_upper_node_offset(id) {
            Some(offset) => self.upper_nodes.read_value(offset),
            None => Ok(self.nodes.read_array(get_node_offset(id))?.map(Hash)),
        }
    }

    /// Deletes the headers of `heights`, which are whole pages, and their nodes below [`PAGE_LEVEL`].
    pub fn delete_pages(&self, Range { start, end }: Range<Height>) -> StoreResult<()> {
        let get_leaf_offset = |index| get_node_offset(NodeId { level: 0, index });
        self.headers.punch_hole(start * HEADER_SLOT_LENGTH..end * HEADER_SLOT_LENGTH)?;
        // The first leaf is the network id.
        self.nodes.punch_hole(get_leaf_offset(start.max(1))..get_leaf_offset(end))
    }

    /// Reads a node, and rewrites it if it contradicts the headers below it. Lower nodes have no checksum.
    fn read_checked_node(&self, id: NodeId) -> StoreResult<Option<Hash>> {
        let stored = self.read_node(id)?;
        if self.compute_node(id, Self::read_node)?.is_none_or(|computed| Some(computed) == stored) {
            return Ok(stored);
        }
        let computed = self.compute_node(id, Self::read_checked_node)?;
        if let Some(node) = computed.filter(|_| computed != stored) {
            if stored.is_some() {
                tracing::warn!(path = %self.nodes.path().display(), ?id, "rewriting a damaged accumulator node");
            }
            self.write_single_node(id, &node)?;
        }
        Ok(computed)
    }

    /// Computes a node from its header or its children, if they are stored.
    fn compute_node(
        &self,
        NodeId { level, index }: NodeId,
        read_child: fn(&Self, NodeId) -> StoreResult<Option<Hash>>,
    ) -> StoreResult<Option<Hash>> {
        let Some(level) = level.checked_sub(1) else {
            return Ok(self.read_header(index)?.map(|signed| signed.header.compute_hash()));
        };
        let [left, right] = [2 * index, 2 * index + 1].map(|index| read_child(self, NodeId { level, index }));
        Ok(left?.zip(right?).map(|(left, right)| merkle::hash_parent(&left, &right)))
    }

    pub fn build_path(&self, height: Height, anchor_height: Height) -> StoreResult<Option<Vec<Hash>>> {
        if anchor_height > MAX_HEIGHT {
            return Ok(None);
        }
        // `Err(None)` stands for a missing node.
        let path =
            merkle::build_path(height, anchor_height, |id| self.read_checked_node(id).map_err(Some)?.ok_or(None));
        path.map(Some).or_else(|error| error.map_or(Ok(None), Err))
    }

    pub fn sync(&self) -> StoreResult<()> {
        self.headers.sync().and_then(|()| self.nodes.sync()).and_then(|()| self.upper_nodes.sync())
    }
}
