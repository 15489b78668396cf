//! Consecutive segments, of one file or of many, that are read together and sealed in equal parts on several threads.

use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use zinvault_holder::sealing::WorkClass;
use zinvault_seal::{CHUNK_LENGTH, Chunk, ChunkRun, Hash, SealKey, seal_runs};
use zinvault_store::StoreResult;
use zinvault_store::replica::{SealedChunks, VersionWriter};

use super::Sealer;
use super::sealing_plan::{PlannedSegment, SegmentSource};

/// A unit ends once it has this many chunks. Fewer would leave more of the kernel's vector lanes empty.
const MIN_UNIT_CHUNK_COUNT: u64 = 512;
/// The chunks of one call of the kernel. They fill its lanes, and take 5 to 25 ms at four rounds.
const PART_CHUNK_COUNT: usize = 128;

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

/// The plaintext of one segment.
#[derive(Default)]
pub(super) struct SegmentBuffer {
    /// Empty for a reused segment, and once the unit is split into parts.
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
    chunks: Vec<Chunk>,
    leaves: Vec<Hash>,
}

/// The input of one call of the kernel.
struct Part {
    chunks: Vec<Chunk>,
    /// Each file's key, and the indices in that file of its chunks.
    runs: Vec<(SealKey, Range<u64>)>,
}

impl Part {
    /// Appends the plaintext `bytes`, which start at chunk `first_index` of their file, to the last of `parts`.
    fn append_bytes(parts: &mut Vec<Self>, key: SealKey, mut first_index: u64, mut bytes: &[u8]) {
        loop {
            let last_part = parts.pop_if(|part| part.chunks.len() < PART_CHUNK_COUNT);
            let mut part =
                last_part.unwrap_or_else(|| Self { chunks: Vec::with_capacity(PART_CHUNK_COUNT), runs: Vec::new() });
            let start = part.chunks.len();
            let head;
            (head, bytes) = bytes.split_at(bytes.len().min((PART_CHUNK_COUNT - start) * CHUNK_LENGTH));
            let chunk_count = zinvault_seal::count_chunks(head.len() as u64);
            part.chunks.resize(start + chunk_count as usize, [0; CHUNK_LENGTH]);
            part.chunks[start..].as_flattened_mut()[..head.len()].copy_from_slice(head);
            part.runs.push((key, first_index..first_index + chunk_count));
            first_index += chunk_count;
            parts.push(part);
            if bytes.is_empty() {
                return;
            }
        }
    }

    fn seal(mut self, sealer: &Sealer, salt: Hash) -> SealedChunks {
        let (mut runs, mut remaining_chunks) = (Vec::new(), &mut self.chunks[..]);
        for (key, indices) in self.runs {
            let chunks;
            (chunks, remaining_chunks) = remaining_chunks.split_at_mut(indices.clone().count());
            runs.push(ChunkRun { key, salt, first_index: indices.start, chunks });
        }
        let leaves = seal_runs(&mut runs, sealer.parameters().seal_rounds());
        sealer.sealed_bytes.inc_by((leaves.len() * CHUNK_LENGTH) as u64);
        SealedChunks { chunks: self.chunks, leaves }
    }
}

impl WorkUnit {
    /// Queues the work of reading the local segments, and of sealing all that are not reused. It needs no polling.
    pub fn start_sealing(
        mut self,
        sealer: &Arc<Sealer>,
        class: WorkClass,
        salt: Hash,
    ) -> impl Future<Output = anyhow::Result<SealedUnit>> + use<> {
        let shared = sealer.clone();
        let loading = sealer.pool.submit_work(class, move || {
            let parts = self.load_parts(&shared)?.into_iter().map(|part| {
                let sealer = shared.clone();
                shared.pool.submit_work(class, move || part.seal(&sealer, salt))
            });
            StoreResult::Ok((Vec::from_iter(parts), self))
        });
        async move {
            let (parts, unit) = loading.await?;
            let (mut chunks, mut leaves) = (Vec::with_capacity(parts.len() * PART_CHUNK_COUNT), Vec::new());
            // The last part usually ends last, so this task wakes about once.
            let mut sealed_parts = Vec::new();
            for part in parts.into_iter().rev() {
                sealed_parts.push(part.await);
            }
            for sealed in sealed_parts.into_iter().rev() {
                chunks.extend(sealed.chunks);
                leaves.extend(sealed.leaves);
            }
            Ok(SealedUnit { unit, salt, chunks, leaves })
        }
    }

    fn load_parts(&mut self, sealer: &Sealer) -> StoreResult<Vec<Part>> {
        let segments = &self.plan[self.segment_indices.clone()];
        self.buffers.resize_with(segments.len(), SegmentBuffer::default);
        let mut parts = Vec::new();
        for (segment, buffer) in segments.iter().zip(&mut self.buffers) {
            load_segment(sealer, segment, buffer)?;
            if !matches!(segment.source, SegmentSource::Reused(_)) {
                let (key, bytes) = (sealer.derive_seal_key(&segment.entry), std::mem::take(&mut buffer.bytes));
                Part::append_bytes(&mut parts, key, segment.get_chunk_indices().start, &bytes);
            }
        }
        Ok(parts)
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
        let mut start = 0;
        for (segment, buffer) in self.unit.plan[self.unit.segment_indices.clone()].iter().zip(&self.unit.buffers) {
            if segment.deal_index == writer.deal_count() {
                writer.push_deal(segment.entry, buffer.outboard.as_deref().unwrap_or_default())?;
            }
            if let SegmentSource::Reused(file) = &segment.source {
                writer.reuse_chunks(&file.version, segment.get_positions(file.first_chunk))?;
            } else {
                let end = start + segment.get_chunk_indices().count();
                writer.append_sealed(self.salt, &self.chunks[start..end], &self.leaves[start..end])?;
                start = end;
            }
        }
        Ok(())
    }
}
