//! The outboard: the chaining values of all groups, then of each higher level, up to the two children of the root.
//!
//! The last node of a level with an odd node count is repeated on the next level, so every sibling is one read.

use super::subtree::{Subtree, merge_into_root, merge_nodes};
use super::{ContentError, GROUP_CHUNK_COUNT, GROUP_LEVEL, check_file_id};
use crate::{Hash, count_chunks};

const NODE_LENGTH: usize = size_of::<Hash>();

/// Random access to an outboard: either `&[u8]`, or a closure from a byte offset to the 32 bytes there.
pub trait OutboardReader {
    /// The failure of a read or of building a path.
    type Error: From<ContentError>;

    /// Reads the chaining value at byte `offset` of the outboard.
    fn read_node(&mut self, offset: u64) -> Result<Hash, Self::Error>;
}

impl OutboardReader for &[u8] {
    type Error = ContentError;

    fn read_node(&mut self, offset: u64) -> Result<Hash, ContentError> {
        let node = self.get(offset as usize..).and_then(<[u8]>::first_chunk).copied().map(Hash);
        node.ok_or(ContentError::WrongOutboardLength {
            actual: self.len() as u64,
            expected: offset + NODE_LENGTH as u64,
        })
    }
}

impl<E: From<ContentError>, F: FnMut(u64) -> Result<Hash, E>> OutboardReader for F {
    type Error = E;

    fn read_node(&mut self, offset: u64) -> Result<Hash, E> {
        self(offset)
    }
}

/// Lists the length in bytes of each stored level, from the groups upward.
fn list_level_lengths(file_size: u64) -> impl Iterator<Item = u64> {
    let group_count = count_chunks(file_size).div_ceil(GROUP_CHUNK_COUNT);
    std::iter::successors(Some(group_count), |node_count| Some(node_count.div_ceil(2)))
        .take_while(|&node_count| node_count > 1)
        .map(|node_count| node_count * NODE_LENGTH as u64)
}

/// Returns the length in bytes of the outboard of a file of `file_size` bytes.
pub fn get_outboard_length(file_size: u64) -> u64 {
    list_level_lengths(file_size).sum()
}

/// Appends the higher levels to `outboard`, which holds the nodes of two or more groups, and returns the file id.
pub(super) fn append_parent_levels(outboard: &mut Vec<[u8; NODE_LENGTH]>) -> Hash {
    let mut level = 0..outboard.len();
    outboard.reserve_exact(level.len() + u64::BITS as usize);
    while level.len() > 2 {
        for index in level.clone().step_by(2) {
            let left = Hash(outboard[index]);
            outboard.push(if index + 1 < level.end { merge_nodes(&left, &Hash(outboard[index + 1])) } else { left }.0);
        }
        level = level.end..outboard.len();
    }
    merge_into_root(&Hash(outboard[level.start]), &Hash(outboard[level.start + 1]))
}

/// Verifies every node of an untrusted `outboard`. `file_size` must come from the deal.
pub fn verify_outboard(file_id: &Hash, file_size: u64, outboard: &[u8]) -> Result<(), ContentError> {
    let (actual, expected) = (outboard.len() as u64, get_outboard_length(file_size));
    if actual != expected {
        return Err(ContentError::WrongOutboardLength { actual, expected });
    }
    let Some(group_level_length) = list_level_lengths(file_size).next() else { return Ok(()) };
    let mut rebuilt = outboard[..group_level_length as usize].as_chunks().0.to_vec();
    check_file_id(append_parent_levels(&mut rebuilt), file_id)?;
    if rebuilt.as_flattened() != outboard {
        return Err(ContentError::InconsistentOutboard { file_id: *file_id });
    }
    Ok(())
}

impl Subtree {
    /// Reads the path of a group or segment from `outboard`. For a chunk, use [`build_chunk_path`].
    pub fn build_path<R: OutboardReader>(&self, mut outboard: R) -> Result<Vec<Hash>, R::Error> {
        self.list_siblings()
            .filter_map(|sibling| Some((sibling.id.level.checked_sub(GROUP_LEVEL)?, sibling.id.index)))
            .map(|(stored_level, index)| {
                let level_offset: u64 = list_level_lengths(self.file_size).take(stored_level as usize).sum();
                outboard.read_node(level_offset + index * NODE_LENGTH as u64)
            })
            .collect()
    }
}

/// Builds the path from chunk `chunk_index` to the file id.
///
/// `group_content` is the plaintext, without padding, of group `chunk_index / GROUP_CHUNK_COUNT`.
pub fn build_chunk_path<R: OutboardReader>(
    file_size: u64,
    chunk_index: u64,
    group_content: &[u8],
    outboard: R,
) -> Result<Vec<Hash>, R::Error> {
    let chunk = Subtree::for_chunk(file_size, chunk_index)?;
    let group = Subtree::for_group(file_size, chunk_index / GROUP_CHUNK_COUNT)?;
    let mut path = chunk.build_path_within(group, group_content)?;
    path.extend(group.build_path(outboard)?);
    Ok(path)
}
