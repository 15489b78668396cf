//! The map from a version's positions to the bytes in its packs.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::{CHUNK_LENGTH, Hash};

/// Distinguishes the packs of one volume.
pub(super) type PackNumber = u64;

/// Consecutive positions of a volume that were sealed under one salt and lie consecutively in one pack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub first_position: u64,
    pub chunk_count: u64,
    pub pack_number: PackNumber,
    /// The index of the first chunk in the pack.
    pub pack_index: u64,
    pub salt: Hash,
}

impl Extent {
    pub fn end_position(&self) -> u64 {
        self.first_position + self.chunk_count
    }

    /// Returns the offset of the first chunk in the pack.
    pub fn byte_offset(&self) -> u64 {
        self.pack_index * CHUNK_LENGTH as u64
    }

    /// Returns the part of the extent that lies in `start..end`, which must overlap it.
    pub fn clip(&self, start: u64, end: u64) -> Self {
        let first_position = self.first_position.max(start);
        let pack_index = self.pack_index + (first_position - self.first_position);
        Self { first_position, chunk_count: self.end_position().min(end) - first_position, pack_index, ..*self }
    }
}

/// Appends `extent`, merging it into the last one if it continues that one in the same pack under the same salt.
pub(super) fn push_extent(extents: &mut Vec<Extent>, extent: Extent) {
    match extents.last_mut() {
        Some(last)
            if (last.pack_number, last.pack_index + last.chunk_count, last.salt)
                == (extent.pack_number, extent.pack_index, extent.salt) =>
        {
            last.chunk_count += extent.chunk_count;
        }
        _ => extents.push(extent),
    }
}
