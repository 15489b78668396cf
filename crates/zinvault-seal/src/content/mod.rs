//! Verified plaintext: proofs that part of a file belongs to its id, which is the file's plain BLAKE3 hash.
//!
//! Three sizes of [`Subtree`] are in use. A *chunk* (1 KiB) is the unit of sealing, a *group* (16 KiB) is the smallest
//! subtree whose hash is stored, and a *segment* (1 MiB) is the unit of transfer. Each verifies alone, with a path of
//! sibling chaining values, so ranges are read in any order, from any holders and in bounded memory.
//!
//! A file's *outboard* holds the chaining values that paths need. It takes 0.4% of the file's size, and is empty for a
//! file of one group. [`ContentHasher`] computes it.

mod hasher;
mod outboard;
mod subtree;

pub use hasher::{ContentDigest, ContentHasher, OutboardHasher, hash_content};
pub use outboard::{OutboardReader, build_chunk_path, get_outboard_length, verify_outboard};
pub use subtree::Subtree;

use crate::{CHUNK_LENGTH, Hash};

const GROUP_LEVEL: u32 = 4;
const SEGMENT_LEVEL: u32 = 10;

/// The number of chunks in a full group.
pub const GROUP_CHUNK_COUNT: u64 = 1 << GROUP_LEVEL;
/// The number of bytes in a full group.
pub const GROUP_LENGTH: usize = CHUNK_LENGTH << GROUP_LEVEL;
/// The number of chunks in a full segment.
pub const SEGMENT_CHUNK_COUNT: u64 = 1 << SEGMENT_LEVEL;
/// The number of bytes in a full segment.
pub const SEGMENT_LENGTH: usize = CHUNK_LENGTH << SEGMENT_LEVEL;

/// Returns the number of segments of a file of `file_size` bytes. An empty file has one.
pub fn count_segments(file_size: u64) -> u64 {
    file_size.div_ceil(SEGMENT_LENGTH as u64).max(1)
}

/// Why bytes, a path or an outboard do not belong to a file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum ContentError {
    #[error("subtree index {index} at level {level} is outside a file of {file_size} bytes")]
    IndexOutOfRange { level: u32, index: u64, file_size: u64 },
    #[error("content has {actual} bytes, expected {expected}")]
    WrongContentLength { actual: usize, expected: usize },
    #[error("content path has {actual} hashes, expected {expected}")]
    WrongPathLength { actual: usize, expected: usize },
    #[error("content hashes to {actual}, expected file id {expected}")]
    WrongFileId { actual: Hash, expected: Hash },
    #[error("outboard has {actual} bytes, expected {expected}")]
    WrongOutboardLength { actual: u64, expected: u64 },
    #[error("a parent node in the outboard of file {file_id} is not the hash of its children")]
    InconsistentOutboard { file_id: Hash },
}

fn check_file_id(actual: Hash, expected: &Hash) -> Result<(), ContentError> {
    if actual == *expected { Ok(()) } else { Err(ContentError::WrongFileId { actual, expected: *expected }) }
}
