//! One call of the sealing kernel: consecutive segments, of one file or of many, that share its vector lanes.

use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use zinvault_seal::{CHUNK_LENGTH, Chunk, ChunkRun, Hash, seal_runs};
use zinvault_store::StoreResult;
use zinvault_store::replica::VersionWriter;

use super::Sealer;
use super::sealing_plan::{PlannedSegment, SegmentSource};

/// A unit ends once it has this many chunks. Fewer would leave more lanes empty; more would use fewer cores.
const MIN_UNIT_CHUNK_COUNT: u64 = 512;

/// Splits `segments` into the index ranges of units. All segments of a unit have the same kind of source.
pub(super) fn split_into_units(segments: &[PlannedSegment]) -> Vec<Range<usize>> {
    let mut units = Vec::new();
    let (mut start, mut chunk_count) = (0, 0);
    for (index, segment) in segments.iter().enumerate() {
        chunk_count += segment.get_chunk_indices().count() as u64;
        let is_last_of_kind =
            segments.get(index + 1).is_none_or(|next| discriminant(&next.source) != discriminant(&segment.source));
        if chunk_count >= MIN_UNIT_CHUNK_COUNT || is_last_of_kind {
            units.push(start..index + 1);
            (start, chunk_count) = (index + 1, 0);
        }
    }
    units
}

/// The bytes of one segment, on their way from plaintext to sealed chunks.
#[derive(Default)]
pub(super) struct SegmentBuffer {
    /// Empty for a reused segment.
    pub bytes: Vec<u8>,
    /// Present for the first segment of a file.
    pub outboard: Option<Bytes>,
}

pub(super) struct WorkUnit {
    pub plan: Arc<[PlannedSegment]>,
    pub segment_indices: Range<usize>,
    /// One for each segment. Before sealing, only segments from peers have one.
    pub buffers: Vec<SegmentBuffer>,
}

pub(super) struct SealedUnit {
    unit: WorkUnit,
    salt: Hash,
    leaves: Vec<Hash>,
}

impl WorkUnit {
    /// Reads the local segments, and seals all that are not reused.
    pub fn seal(mut self, sealer: &Sealer, salt: Hash) -> StoreResult<SealedUnit> {
        let segments = &self.plan[self.segment_indices.clone()];
        self.buffers.resize_with(segments.len(), SegmentBuffer::default);
        let mut runs = Vec::with_capacity(segments.len());
        for (segment, buffer) in segments.iter().zip(&mut self.buffers) {
            load_segment(sealer, segment, buffer)?;
            if !matches!(segment.source, SegmentSource::Reused(_)) {
                let (key, indices) = (sealer.derive_seal_key(&segment.entry), segment.get_chunk_indices());
                let padded_length = (indices.end - indices.start) as usize * CHUNK_LENGTH;
                buffer.bytes.reserve_exact(padded_length - buffer.bytes.len());
                buffer.bytes.resize(padded_length, 0);
                runs.push(ChunkRun { key, salt, first_index: indices.start, chunks: buffer.bytes.as_chunks_mut().0 });
            }
        }
        let leaves = seal_runs(&mut runs, sealer.parameters().seal_rounds());
        sealer.sealed_bytes.inc_by((leaves.len() * CHUNK_LENGTH) as u64);
        Ok(SealedUnit { unit: self, salt, leaves })
    }
}

fn load_segment(sealer: &Sealer, segment: &PlannedSegment, buffer: &mut SegmentBuffer) -> StoreResult<()> {
    let context = &sealer.context;
    if let SegmentSource::Local(content) = &segment.source {
        buffer.bytes = segment.discard_damaged_file(context, content.read_segment(context, segment.segment_index))?;
    }
    if segment.segment_index == 0 && buffer.outboard.is_none() {
        buffer.outboard = segment.read_local_outboard(context)?;
    }
    Ok(())
}

impl SealedUnit {
    /// Returns the index in the plan of the segment after this unit.
    pub fn get_end_index(&self) -> usize {
        self.unit.segment_indices.end
    }

    /// Lists the newly sealed chunks as pairs of leaf hash and position.
    pub fn list_leaves(&self) -> impl Iterator<Item = (Hash, u64)> {
        let first = &self.unit.plan[self.unit.segment_indices.start];
        self.leaves.iter().copied().zip(first.get_positions(first.entry.first_chunk).start..)
    }

    /// Appends the unit's chunks, and those of its deals that `writer` lacks.
    pub fn write_to(&self, writer: &mut VersionWriter) -> StoreResult<()> {
        let mut leaves = &self.leaves[..];
        for (segment, buffer) in self.unit.plan[self.unit.segment_indices.clone()].iter().zip(&self.unit.buffers) {
            if segment.deal_index == writer.deal_count() {
                writer.push_deal(segment.entry, buffer.outboard.as_deref().unwrap_or_default())?;
            }
            if let SegmentSource::Reused(file) = &segment.source {
                writer.reuse_chunks(&file.version, segment.get_positions(file.first_chunk))?;
            } else {
                let chunks: &[Chunk] = buffer.bytes.as_chunks().0;
                writer.append_sealed(self.salt, chunks, &leaves[..chunks.len()])?;
                leaves = &leaves[chunks.len()..];
            }
        }
        Ok(())
    }
}
