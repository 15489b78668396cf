//! One subtree of a file's BLAKE3 tree, which has the same shape as the tree in [`crate::merkle`].

use std::ops::Range;

use blake3::hazmat::{self, HasherExt, Mode};

use super::{ContentError, GROUP_LEVEL, SEGMENT_LEVEL, check_file_id};
use crate::merkle::{self, NodeId};
use crate::{CHUNK_LENGTH, Hash, count_chunks};

/// An aligned, power-of-two range of a file's chunks, cut off at the end of the file. It has at least one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Subtree {
    pub(super) file_size: u64,
    pub(super) id: NodeId,
}

impl Subtree {
    /// Selects one chunk of a file of `file_size` bytes.
    pub fn for_chunk(file_size: u64, chunk_index: u64) -> Result<Self, ContentError> {
        Self::new(file_size, 0, chunk_index)
    }

    /// Selects one group of a file of `file_size` bytes.
    pub fn for_group(file_size: u64, group_index: u64) -> Result<Self, ContentError> {
        Self::new(file_size, GROUP_LEVEL, group_index)
    }

    /// Selects one segment of a file of `file_size` bytes.
    pub fn for_segment(file_size: u64, segment_index: u64) -> Result<Self, ContentError> {
        Self::new(file_size, SEGMENT_LEVEL, segment_index)
    }

    fn new(file_size: u64, level: u32, index: u64) -> Result<Self, ContentError> {
        if index > (count_chunks(file_size) - 1) >> level {
            return Err(ContentError::IndexOutOfRange { level, index, file_size });
        }
        Ok(Self { file_size, id: NodeId { level, index } })
    }

    /// Returns the indices of the subtree's chunks in the file.
    pub fn chunk_range(&self) -> Range<u64> {
        let NodeId { level, index } = self.id;
        index << level..((index + 1) << level).min(count_chunks(self.file_size))
    }

    /// Returns the offsets of the subtree's bytes in the file.
    pub fn byte_range(&self) -> Range<u64> {
        let Range { start, end } = self.chunk_range();
        start * CHUNK_LENGTH as u64..end.saturating_mul(CHUNK_LENGTH as u64).min(self.file_size)
    }

    /// Returns the number of the file's bytes in the subtree.
    pub fn byte_count(&self) -> usize {
        let Range { start, end } = self.byte_range();
        (end - start) as usize
    }

    /// Verifies that `content`, without padding, is this part of the file `file_id`.
    ///
    /// Success proves the bytes and their offset even if the file size is untrusted. Only the file's last subtree also
    /// proves the size.
    pub fn verify(&self, file_id: &Hash, content: &[u8], path: &[Hash]) -> Result<(), ContentError> {
        self.check_length(content)?;
        let expected = self.list_siblings().count();
        if path.len() != expected {
            return Err(ContentError::WrongPathLength { actual: path.len(), expected });
        }
        let mut node =
            if path.is_empty() { blake3::hash(content).into() } else { self.compute_chaining_value(content) };
        for (index, (sibling, sibling_node)) in self.list_siblings().zip(path).enumerate() {
            let merge = if index + 1 == path.len() { merge_into_root } else { merge_nodes };
            node = if sibling.id.index % 2 == 0 { merge(sibling_node, &node) } else { merge(&node, sibling_node) };
        }
        check_file_id(node, file_id)
    }

    /// Builds the path by hashing all of `file`, whose length must be the subtree's file size.
    pub fn build_path_from_file(&self, file: &[u8]) -> Vec<Hash> {
        self.list_siblings().map(|sibling| sibling.compute_chaining_value(sibling.slice_bytes(file, 0))).collect()
    }

    /// Builds the part of the path that lies within `outer`, from its `content`. The path of `outer` continues it.
    pub fn build_path_within(&self, outer: Self, content: &[u8]) -> Result<Vec<Hash>, ContentError> {
        outer.check_length(content)?;
        let siblings = self.list_siblings().take_while(|sibling| sibling.id.level < outer.id.level);
        Ok(siblings.map(|it| it.compute_chaining_value(it.slice_bytes(content, outer.byte_range().start))).collect())
    }

    /// Returns the subtree's part of `bytes`, which start at `file_offset`.
    pub(crate) fn slice_bytes<'a>(&self, bytes: &'a [u8], file_offset: u64) -> &'a [u8] {
        &bytes[(self.byte_range().start - file_offset) as usize..][..self.byte_count()]
    }

    pub(super) fn check_length(&self, content: &[u8]) -> Result<(), ContentError> {
        let (actual, expected) = (content.len(), self.byte_count());
        if actual == expected { Ok(()) } else { Err(ContentError::WrongContentLength { actual, expected }) }
    }

    /// Lists the siblings on the way to the root, lowest first.
    pub(super) fn list_siblings(self) -> impl Iterator<Item = Self> {
        merkle::list_siblings(self.chunk_range().start, count_chunks(self.file_size))
            .filter(move |id| id.level >= self.id.level)
            .map(move |id| Self { id, ..self })
    }

    pub(super) fn compute_chaining_value(&self, content: &[u8]) -> Hash {
        Hash(blake3::Hasher::new().set_input_offset(self.byte_range().start).update(content).finalize_non_root())
    }
}

pub(super) fn merge_nodes(left: &Hash, right: &Hash) -> Hash {
    Hash(hazmat::merge_subtrees_non_root(&left.0, &right.0, Mode::Hash))
}

pub(super) fn merge_into_root(left: &Hash, right: &Hash) -> Hash {
    hazmat::merge_subtrees_root(&left.0, &right.0, Mode::Hash).into()
}
