//! Gaps: positions of a version whose plaintext no source could supply. The files after a gap stay readable.

use std::ops::Range;

use zinvault_seal::{CHUNK_LENGTH, Hash, hash_leaves};

use super::version::StoredVersion;
use super::writer::VersionWriter;
use crate::StoreResult;

/// Marks the chunks of a gap. Every other salt is a hash.
const GAP_SALT: Hash = Hash(*b"zinvault: no source has the data");

impl VersionWriter {
    /// Appends `chunk_count` positions without content. The root of such a version must not enter a seal record.
    pub fn append_gap(&mut self, chunk_count: usize) -> StoreResult<()> {
        let chunks = vec![[0; CHUNK_LENGTH]; chunk_count];
        self.append_sealed(GAP_SALT, &chunks, &hash_leaves(&GAP_SALT, &chunks))
    }
}

impl StoredVersion {
    /// Returns whether any of `positions` lies in a gap.
    pub fn has_gap(&self, positions: Range<u64>) -> bool {
        let positions = positions.start..positions.end.min(self.chunk_count());
        !positions.is_empty() && self.list_extents(positions).any(|extent| extent.salt == GAP_SALT)
    }

    /// Lists the gaps in increasing order. A file that lacks its outboard cannot be proven, and is a gap as a whole.
    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        let mut gaps = Vec::<Range<u64>>::new();
        for extent in self.list_extents(0..self.chunk_count()).filter(|extent| extent.salt == GAP_SALT) {
            let mut gap = extent.first_position..extent.end_position();
            if let Some((deal_index, entry)) = self.deals().find_by_position(gap.end - 1)
                && entry.end_chunk() > gap.end
                && self.read_outboard(deal_index).is_err()
            {
                gap.end = entry.end_chunk().min(self.chunk_count());
            }
            match gaps.last_mut() {
                Some(last) if gap.start <= last.end => last.end = last.end.max(gap.end),
                _ => gaps.push(gap),
            }
        }
        gaps
    }

    /// Returns whether the version has any gap.
    pub fn has_gaps(&self) -> bool {
        self.has_gap(0..self.chunk_count())
    }
}
