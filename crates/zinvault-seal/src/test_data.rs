//! Inputs shared by the tests of all crates.

use crate::CHUNK_LENGTH;
use crate::content::{GROUP_LENGTH, SEGMENT_LENGTH};

/// File sizes on both sides of every chunk, group and segment boundary, and sizes with unbalanced trees.
pub const BOUNDARY_SIZES: [usize; 16] = [
    0,
    1,
    CHUNK_LENGTH - 1,
    CHUNK_LENGTH,
    CHUNK_LENGTH + 1,
    2 * CHUNK_LENGTH,
    2 * CHUNK_LENGTH + 1,
    GROUP_LENGTH - 1,
    GROUP_LENGTH,
    GROUP_LENGTH + 1,
    2 * GROUP_LENGTH,
    6 * GROUP_LENGTH + 2 * CHUNK_LENGTH + 7,
    SEGMENT_LENGTH - 1,
    SEGMENT_LENGTH,
    SEGMENT_LENGTH + 1,
    2 * SEGMENT_LENGTH + 2 * GROUP_LENGTH + 1,
];

/// Generates `length` pseudorandom bytes that depend only on `seed`.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}
