//! Consecutive segments, of one file or of many, that are read together and sealed in equal parts on several threads.

use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::Either;
use zinvault_holder::sealing::WorkClass;
use zinvault_ledger::preseal::PRESEALING_SALT;
use zinvault_seal::{CHUNK_LENGTH, Chunk, Hash};
use zinvault_store::StoreResult;
use zinvault_store::replica::{SealedChunks, VersionWriter};

use super::Sealer;
use super::part::{PART_CHUNK_COUNT, Part};
use super::pool::WorkOrder;
use super::presealing::{PIECE_CHUNK_COUNT, PIECE_LENGTH};
use super::sealing_plan::{PlannedSegment, SegmentSource};

/// A unit ends once it has this many chunks. Fewer would leave more of the kernel's vector lanes empty.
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
    /// The salt and the number of chunks of each piece.
    salts: Vec<(Hash, usize)>,
    chunks: Vec<Chunk>,
    leaves: Vec<Hash>,
}

/// Where the sealed chunks of one piece come from.
enum Piece {
    Presealed(SealedChunks),
    /// The next chunks of the unit's parts.
    Unsealed {
        chunk_count: usize,
    },
}

impl WorkUnit {
    /// Queues the work of reading the local segments, and of sealing under `salt` all that is neither reused nor
    /// presealed. It needs at most one poll.
    pub fn start_sealing(
        mut self,
        sealer: &Arc<Sealer>,
        class: WorkClass,
        order: WorkOrder,
        salt: Hash,
    ) -> impl Future<Output = anyhow::Result<SealedUnit>> + use<> {
        let shared = sealer.clone();
        // A presealed upload has little left but its tickets, which must be as prompt as those of a refresh.
        let is_prompt = class == WorkClass::Upload && self.is_presealed(sealer);
        let load_unit = move || {
            let (parts, pieces) = self.load_parts(&shared)?;
            let seals_inline = is_prompt && parts.iter().map(Part::count_chunks).sum::<usize>() <= PART_CHUNK_COUNT;
            let parts = parts.into_iter().map(|part| {
                let sealer = shared.clone();
                match seals_inline {
                    true => Either::Left(std::future::ready(part.seal(&sealer, salt))),
                    false => {
                        Either::Right(shared.pool.submit_ordered_work(class, order, move || part.seal(&sealer, salt)))
                    }
                }
            });
            StoreResult::Ok((Vec::from_iter(parts), pieces, self))
        };
        let loading = match is_prompt {
            true => Either::Left(crate::run_blocking(load_unit)),
            false => Either::Right(sealer.pool.submit_ordered_work(class, order, load_unit)),
        };
        async move {
            let (parts, pieces, unit) = loading.await?;
            // The last part usually ends last, so this task wakes about once.
            let mut sealed_parts = Vec::new();
            for part in parts.into_iter().rev() {
                sealed_parts.push(part.await);
            }
            sealed_parts.reverse();
            Ok(SealedUnit::new(unit, salt, &pieces, &sealed_parts))
        }
    }

    /// Returns whether the unit's last piece is presealed, and so probably all of them.
    fn is_presealed(&self, sealer: &Sealer) -> bool {
        let last = &self.plan[self.segment_indices.end - 1];
        let piece_id = list_pieces(last).last().map(|indices| (last.entry.compute_deal_id(), indices.start));
        piece_id.is_some_and(|id| sealer.presealed_pieces.lock().is_sealed(&id))
    }

    fn load_parts(&mut self, sealer: &Sealer) -> StoreResult<(Vec<Part>, Vec<Piece>)> {
        let (context, segments) = (&sealer.context, &self.plan[self.segment_indices.clone()]);
        self.buffers.resize_with(segments.len(), SegmentBuffer::default);
        let (mut parts, mut pieces) = (Vec::new(), Vec::new());
        for (segment, buffer) in segments.iter().zip(&mut self.buffers) {
            if segment.segment_index == 0 && buffer.outboard.is_none() {
                buffer.outboard = segment.read_local_outboard(context)?;
            }
            if matches!(segment.source, SegmentSource::Reused(_)) {
                continue;
            }
            let (mut bytes, presealed_pieces) = (std::mem::take(&mut buffer.bytes), take_presealed(sealer, segment));
            if let SegmentSource::Local(content) = &segment.source
                && presealed_pieces.iter().any(Option::is_none)
            {
                bytes = segment.discard_damaged_file(context, content.read_segment(context, segment.segment_index))?;
            }
            let key = sealer.derive_seal_key(&segment.entry);
            for (index, (indices, presealed)) in list_pieces(segment).zip(presealed_pieces).enumerate() {
                pieces.push(presealed.map(Piece::Presealed).unwrap_or_else(|| {
                    let piece_bytes = &bytes[index * PIECE_LENGTH..bytes.len().min((index + 1) * PIECE_LENGTH)];
                    Part::append_bytes(&mut parts, key, indices.start, piece_bytes);
                    Piece::Unsealed { chunk_count: indices.count() }
                }));
            }
        }
        Ok((parts, pieces))
    }
}

/// Lists, for each piece of `segment`, the indices of its chunks in the file.
fn list_pieces(segment: &PlannedSegment) -> impl Iterator<Item = Range<u64>> + use<> {
    let indices = segment.get_chunk_indices();
    indices
        .clone()
        .step_by(PIECE_CHUNK_COUNT as usize)
        .map(move |start| start..indices.end.min(start + PIECE_CHUNK_COUNT))
}

/// Takes what is presealed of each piece of `segment`. A piece with a ticket has to be sealed under the challenge.
fn take_presealed(sealer: &Sealer, segment: &PlannedSegment) -> Vec<Option<SealedChunks>> {
    let (deal_id, first_index) = (segment.entry.compute_deal_id(), segment.get_chunk_indices().start);
    let whole_segment = sealer.take_presealed_segment(&segment.entry, segment.segment_index);
    let take_piece = |indices: Range<u64>| {
        let offsets = (indices.start - first_index) as usize..(indices.end - first_index) as usize;
        let sealed = match &whole_segment {
            Some(it) => {
                SealedChunks { chunks: it.chunks[offsets.clone()].to_vec(), leaves: it.leaves[offsets].to_vec() }
            }
            None => sealer.presealed_pieces.lock().take_piece(&(deal_id, indices.start))?,
        };
        (indices.start >= segment.ticket_count).then(|| {
            sealer.presealed_bytes.inc_by((sealed.chunks.len() * CHUNK_LENGTH) as u64);
            sealed
        })
    };
    list_pieces(segment).map(take_piece).collect()
}

impl SealedUnit {
    /// Puts the chunks of `pieces` in order. `sealed_parts` have those that were not presealed, under `salt`.
    fn new(unit: WorkUnit, salt: Hash, pieces: &[Piece], sealed_parts: &[SealedChunks]) -> Self {
        let get_salt = |piece: &Piece| match piece {
            Piece::Presealed(sealed) => (PRESEALING_SALT, sealed.chunks.len()),
            Piece::Unsealed { chunk_count } => (salt, *chunk_count),
        };
        let salts = Vec::from_iter(pieces.iter().map(get_salt));
        let chunk_count = salts.iter().map(|(_, chunk_count)| chunk_count).sum();
        let (mut chunks, mut leaves) = (Vec::with_capacity(chunk_count), Vec::with_capacity(chunk_count));
        let mut new_chunks = sealed_parts.iter().flat_map(|part| &part.chunks);
        let mut new_leaves = sealed_parts.iter().flat_map(|part| &part.leaves);
        for piece in pieces {
            match piece {
                Piece::Presealed(sealed) => {
                    chunks.extend(&sealed.chunks);
                    leaves.extend(&sealed.leaves);
                }
                Piece::Unsealed { chunk_count } => {
                    chunks.extend(new_chunks.by_ref().take(*chunk_count));
                    leaves.extend(new_leaves.by_ref().take(*chunk_count));
                }
            }
        }
        Self { unit, salts, chunks, leaves }
    }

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
        let (mut start, mut remaining_salts) = (0, &self.salts[..]);
        for (segment, buffer) in self.unit.plan[self.unit.segment_indices.clone()].iter().zip(&self.unit.buffers) {
            if segment.deal_index == writer.deal_count() {
                writer.push_deal(segment.entry, buffer.outboard.as_deref().unwrap_or_default())?;
            }
            if let SegmentSource::Reused(file) = &segment.source {
                writer.reuse_chunks(&file.version, segment.get_positions(file.first_chunk))?;
            } else {
                let salts;
                (salts, remaining_salts) = remaining_salts.split_at(list_pieces(segment).count());
                for run in salts.chunk_by(|left, right| left.0 == right.0) {
                    let end = start + run.iter().map(|(_, chunk_count)| chunk_count).sum::<usize>();
                    writer.append_sealed(run[0].0, &self.chunks[start..end], &self.leaves[start..end])?;
                    start = end;
                }
            }
        }
        Ok(())
    }
}
