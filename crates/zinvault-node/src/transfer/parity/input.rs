//! Reads a range of one volume of a group, as the code sees it. Every byte is verified against the ledger.

use std::ops::Range;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::OnceCell;
use zinvault_ledger::deal::{DealEntry, VolumePrefix};
use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};
use zinvault_ledger::parity::{ENTRY_BYTES, OUTBOARD_BYTES_PER_CHUNK, Region};
use zinvault_ledger::state::State;
use zinvault_seal::content::count_segments;
use zinvault_seal::merkle::Accumulator;
use zinvault_wire::SEGMENT_LENGTH;

use crate::NodeContext;
use crate::transfer::{SegmentRange, TransferError, VolumeSource};

const CONCURRENT_OUTBOARDS: usize = 8;

/// A range of a region, which is zero wherever nothing is written.
struct RangeBuffer {
    range: Range<u64>,
    bytes: Vec<u8>,
}

impl RangeBuffer {
    /// Copies the part of `bytes`, which start at `offset` of the region, that lies in the range.
    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let (start, end) = (offset.max(self.range.start), self.range.end.min(offset + bytes.len() as u64));
        if start < end {
            let part = &bytes[(start - offset) as usize..(end - offset) as usize];
            self.bytes[(start - self.range.start) as usize..][..part.len()].copy_from_slice(part);
        }
    }
}

/// Lists the deals that overlap `range` of a region with `bytes_per_chunk`.
fn list_overlapping_deals(entries: &[DealEntry], range: &Range<u64>, bytes_per_chunk: u64) -> Vec<(u32, DealEntry)> {
    let start = entries.partition_point(|entry| entry.end_chunk() * bytes_per_chunk <= range.start);
    let end = entries.partition_point(|entry| entry.first_chunk * bytes_per_chunk < range.end);
    (start..end).map(|index| (index as u32, entries[index])).collect()
}

/// A member or a shard. All regions of a shard are parts of its [`Region::Content`].
pub(super) struct GroupInput {
    source: VolumeSource,
    prefix: VolumePrefix,
    entries: OnceCell<Vec<DealEntry>>,
}

impl GroupInput {
    pub fn new(source: VolumeSource, prefix: VolumePrefix) -> Self {
        Self { source, prefix, entries: OnceCell::new() }
    }

    /// Reads `prefix`, or else the saved part, from the operators that `state` lists for the volume.
    pub fn from_state(
        context: &NodeContext,
        state: &State,
        volume_id: VolumeId,
        prefix: Option<VolumePrefix>,
    ) -> anyhow::Result<Self> {
        let volume = state.get_volume(volume_id).with_context(|| format!("volume {volume_id} has expired"))?;
        let source = VolumeSource::new(&context.network, state, volume_id, &volume.list_source_ids());
        Ok(Self::new(source.with_own_copy(context, volume), prefix.unwrap_or(volume.saved_prefix)))
    }

    pub async fn read_range(&self, region: Region, range: Range<u64>) -> Result<Vec<u8>, TransferError> {
        let fetch_entries = || async {
            self.source.wait_for_connection().await;
            self.source.fetch_deal_entries(Accumulator::default(), self.prefix).await
        };
        let entries = self.entries.get_or_try_init(fetch_entries).await?;
        let mut buffer = RangeBuffer { bytes: vec![0; (range.end - range.start) as usize], range };
        match region {
            Region::Content => self.fetch_content(entries, &mut buffer).await?,
            Region::Outboards => self.fetch_outboards(entries, &mut buffer).await?,
            Region::Entries => {
                let indices = buffer.range.start / ENTRY_BYTES..buffer.range.end.div_ceil(ENTRY_BYTES);
                for (entry, index) in entries.iter().skip(indices.start as usize).zip(indices) {
                    buffer.write_bytes(index * ENTRY_BYTES, &borsh::to_vec(entry).expect("a vector takes any length"));
                }
            }
        }
        Ok(buffer.bytes)
    }

    async fn fetch_content(&self, entries: &[DealEntry], buffer: &mut RangeBuffer) -> Result<(), TransferError> {
        let Range { start, end } = buffer.range;
        let select_segments = |(deal_index, entry): (u32, DealEntry)| {
            let offset = entry.first_chunk * CHUNK_BYTES;
            let end_index = (end - offset).div_ceil(SEGMENT_LENGTH).min(count_segments(entry.size));
            let segments = start.saturating_sub(offset) / SEGMENT_LENGTH..end_index;
            SegmentRange { deal_index, entry, segments, needs_outboard: false }
        };
        let deals = list_overlapping_deals(entries, &buffer.range, CHUNK_BYTES);
        let mut segments = self.source.fetch_segments(deals.into_iter().map(select_segments));
        while let Some(segment) = segments.next_segment().await? {
            let offset = segment.entry.first_chunk * CHUNK_BYTES + segment.segment_index * SEGMENT_LENGTH;
            buffer.write_bytes(offset, &segment.content);
        }
        Ok(())
    }

    async fn fetch_outboards(&self, entries: &[DealEntry], buffer: &mut RangeBuffer) -> Result<(), TransferError> {
        let mut deals = list_overlapping_deals(entries, &buffer.range, OUTBOARD_BYTES_PER_CHUNK);
        deals.retain(|(_, entry)| count_segments(entry.size) > 1);
        let fetch_outboard = |(deal_index, entry): (u32, DealEntry)| async move {
            Ok((entry.first_chunk * OUTBOARD_BYTES_PER_CHUNK, self.source.fetch_outboard(deal_index, entry).await?))
        };
        let mut outboards = futures::stream::iter(deals).map(fetch_outboard).buffer_unordered(CONCURRENT_OUTBOARDS);
        while let Some((offset, outboard)) = outboards.try_next().await? {
            buffer.write_bytes(offset, &outboard);
        }
        Ok(())
    }
}
