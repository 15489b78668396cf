//! The sealed segments of a large file whose deal no block has recorded yet.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use zinvault_seal::content::SEGMENT_CHUNK_COUNT;
use zinvault_seal::{CHUNK_LENGTH, Hash};

use crate::replica::SealedChunks;
use crate::{IoContext, StoreError, StoreResult, durable};

/// A segment's chunks are followed by their leaves.
const SLOT_LENGTH: u64 = SEGMENT_CHUNK_COUNT * (CHUNK_LENGTH + size_of::<Hash>()) as u64;

/// A file without a name that is never synced, since its segments can be sealed again. Dropping it frees its space.
#[derive(Debug)]
pub struct PresealedFile {
    directory: PathBuf,
    file: File,
    /// The number of chunks and the checksum of each stored segment.
    segments: Mutex<BTreeMap<u64, (usize, blake3::Hash)>>,
}

fn compute_checksum(chunks: &[u8], leaves: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(chunks).update(leaves).finalize()
}

impl PresealedFile {
    pub(super) fn create(directory: &Path) -> StoreResult<Self> {
        let file = tempfile::tempfile_in(directory).with_path("create a file in", directory)?;
        Ok(Self { directory: directory.to_owned(), file, segments: Mutex::default() })
    }

    /// Stores the `sealed` chunks of one segment.
    pub fn write_segment(&self, segment_index: u64, sealed: &SealedChunks) -> StoreResult<()> {
        let (chunks, leaves) = (sealed.chunks.as_flattened(), Vec::from_iter(sealed.leaves.iter().map(|leaf| leaf.0)));
        let offset = segment_index * SLOT_LENGTH;
        (self.file.write_all_at(chunks, offset))
            .and_then(|()| self.file.write_all_at(leaves.as_flattened(), offset + chunks.len() as u64))
            .with_path("write a file in", &self.directory)?;
        let checksum = compute_checksum(chunks, leaves.as_flattened());
        self.segments.lock().insert(segment_index, (sealed.chunks.len(), checksum));
        Ok(())
    }

    /// Removes a segment, and returns it if it was stored. Its space is freed, so that the file is not on disk a third time.
    pub fn take_segment(&self, segment_index: u64) -> StoreResult<Option<SealedChunks>> {
        let Some((chunk_count, checksum)) = self.segments.lock().remove(&segment_index) else { return Ok(None) };
        let (mut chunks, mut leaves) = (vec![[0; CHUNK_LENGTH]; chunk_count], vec![Hash::ZERO.0; chunk_count]);
        let offset = segment_index * SLOT_LENGTH;
        (self.file.read_exact_at(chunks.as_flattened_mut(), offset))
            .and_then(|()| self.file.read_exact_at(leaves.as_flattened_mut(), offset + size_of_val(&chunks[..]) as u64))
            .and_then(|()| durable::punch_hole(&self.file, offset..offset + SLOT_LENGTH))
            .with_path("read a file in", &self.directory)?;
        if compute_checksum(chunks.as_flattened(), leaves.as_flattened()) != checksum {
            return Err(StoreError::corrupt(&self.directory, format!("presealed segment {segment_index} has changed")));
        }
        Ok(Some(SealedChunks { chunks, leaves: leaves.into_iter().map(Hash).collect() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_is_returned_once_and_never_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let file = PresealedFile::create(directory.path()).unwrap();
        let sealed = SealedChunks { chunks: vec![[1; CHUNK_LENGTH]; 3], leaves: vec![Hash([2; 32]); 3] };
        (0..2).for_each(|segment_index| file.write_segment(segment_index, &sealed).unwrap());
        file.file.write_all_at(&[0], SLOT_LENGTH + 5).unwrap();
        assert_eq!([0, 0, 2].map(|index| file.take_segment(index).unwrap()), [Some(sealed), None, None]);
        assert!(file.take_segment(1).unwrap_err().is_data_loss());
    }
}
