//! Answers the queries of the replica protocol for a member without holders, from the rest of its group.
//!
//! The caller verifies these answers like a peer's, so wrong shards yield an error and never a wrong byte.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::CHUNK_BYTES;
use zinvault_ledger::parity::{ENTRY_BYTES, GroupMember, OUTBOARD_BYTES_PER_CHUNK, Region, SHARD_COUNT};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::content::{OutboardReader, Subtree, count_segments, get_outboard_length};
use zinvault_seal::{Hash, merkle};

use super::code::decode_stripe;
use super::input::GroupInput;
use super::{CONCURRENT_STRIPES, STRIPE_BYTES};
use crate::transfer::messages::{FileRef, MAX_CONTENT_LENGTH, MAX_ITEM_COUNT, Query};
use crate::{NodeContext, run_blocking};

/// Exceeds the stripes that the requests of one `SegmentStream` span.
const MAX_CACHED_STRIPES: usize = 16;
/// The levels from the segments upward lie within this last fraction of an outboard, plus one chunk.
const UPPER_LEVELS_DIVISOR: u64 = 32;

type CachedStripe = ((Region, Range<u64>), Arc<OnceCell<Vec<u8>>>);

pub(crate) struct Decoder {
    members: Vec<GroupMember>,
    target_index: usize,
    /// The other members and then the shards, each with its index in the code.
    inputs: Vec<(usize, GroupInput)>,
    /// Whether whole stripes of content are decoded, for a caller that reads the volume in order.
    reads_ahead: bool,
    entries: OnceCell<Vec<DealEntry>>,
    /// The most recently used is last.
    stripes: Mutex<VecDeque<CachedStripe>>,
    stripe_permits: Semaphore,
}

impl Decoder {
    pub(super) fn new(
        members: Vec<GroupMember>,
        target_index: usize,
        inputs: Vec<(usize, GroupInput)>,
        reads_ahead: bool,
    ) -> Self {
        let (entries, stripes, stripe_permits) =
            (OnceCell::new(), Mutex::default(), Semaphore::new(CONCURRENT_STRIPES));
        Self { members, target_index, inputs, reads_ahead, entries, stripes, stripe_permits }
    }

    /// Returns `None` if no group covers `volume`.
    pub fn from_state(context: &NodeContext, state: &State, volume: &Volume, reads_ahead: bool) -> Option<Self> {
        let group_id = volume.parity.coverage?.group_id;
        let members = state.find_group_members(group_id)?;
        let target_index = members.iter().position(|member| member.volume_id == volume.id)?;
        let shards = (group_id..).take(SHARD_COUNT).map(|volume_id| (volume_id, None));
        let volumes = members.iter().map(|member| (member.volume_id, Some(member.prefix))).chain(shards).enumerate();
        let inputs = volumes.filter(|(index, _)| *index != target_index).filter_map(|(index, (volume_id, prefix))| {
            Some((index, GroupInput::from_state(context, state, volume_id, prefix).ok()?))
        });
        Some(Self::new(members.to_vec(), target_index, inputs.collect(), reads_ahead))
    }

    /// Returns the encoded value that `query` yields. The future is boxed because it runs other sources' requests.
    pub(in crate::transfer) fn answer_query(&self, query: Query) -> BoxFuture<'_, anyhow::Result<Vec<u8>>> {
        let answer = async move {
            Ok(match query {
                Query::SavedProofs { .. } => bail!("parity covers no receipt proofs"),
                Query::DealEntries { prefix, first_index } => {
                    let entries = self.load_entries().await?.iter().take(prefix.deal_count as usize);
                    codec::encode(&Vec::from_iter(entries.skip(first_index as usize).take(MAX_ITEM_COUNT)))
                }
                Query::Outboard { file, offset } => {
                    let range = offset..offset + MAX_CONTENT_LENGTH as u64;
                    codec::encode(&self.read_outboard(self.load_entry(file).await?, range).await?)
                }
                Query::Segments(requested) => {
                    let mut segments = Vec::new();
                    for (file, segment_index) in requested {
                        segments.push(self.read_segment(self.load_entry(file).await?, segment_index).await?);
                    }
                    codec::encode(&segments)
                }
            })
        };
        answer.boxed()
    }

    async fn load_entry(&self, file: FileRef) -> anyhow::Result<&DealEntry> {
        let entry = self.load_entries().await?.get(file.deal_index as usize);
        entry.with_context(|| format!("parity does not cover deal_index {}", file.deal_index))
    }

    async fn load_entries(&self) -> anyhow::Result<&Vec<DealEntry>> {
        let prefix = self.members[self.target_index].prefix;
        let decode_entries = || async move {
            let bytes = self.read_range(Region::Entries, 0..u64::from(prefix.deal_count) * ENTRY_BYTES).await?;
            let parse_entries = move || {
                let entries = bytes.chunks(ENTRY_BYTES as usize).map(borsh::from_slice);
                let entries: Vec<DealEntry> = entries.collect::<Result<_, _>>()?;
                let root = merkle::compute_root(entries.iter().map(DealEntry::compute_leaf));
                ensure!(
                    root == prefix.deal_root,
                    "the decoded entries have root {root}, expected {}",
                    prefix.deal_root
                );
                Ok(entries)
            };
            run_blocking(parse_entries).await
        };
        self.entries.get_or_try_init(decode_entries).await
    }

    async fn read_outboard(&self, entry: &DealEntry, range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let length = if count_segments(entry.size) > 1 { get_outboard_length(entry.size) } else { 0 };
        let offset = entry.first_chunk * OUTBOARD_BYTES_PER_CHUNK;
        self.read_range(Region::Outboards, offset + range.start..offset + range.end.min(length)).await
    }

    async fn read_segment(&self, entry: &DealEntry, segment_index: u64) -> anyhow::Result<(Vec<u8>, Vec<Hash>)> {
        let (segment, offset) = (Subtree::for_segment(entry.size, segment_index)?, entry.first_chunk * CHUNK_BYTES);
        let (Range { start, end }, outboard_length) = (segment.byte_range(), get_outboard_length(entry.size));
        let upper_offset = outboard_length.saturating_sub(outboard_length / UPPER_LEVELS_DIVISOR + CHUNK_BYTES);
        let (content, upper_levels) = futures::try_join!(
            self.read_range(Region::Content, offset + start..offset + end),
            self.read_outboard(entry, upper_offset..outboard_length),
        )?;
        let path = segment.build_path(|offset: u64| upper_levels.as_slice().read_node(offset - upper_offset))?;
        Ok((content, path))
    }

    async fn read_range(&self, region: Region, mut range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let alignment = if self.reads_ahead && region == Region::Content { STRIPE_BYTES } else { CHUNK_BYTES };
        let length = region.compute_length(&self.members[self.target_index..=self.target_index]);
        ensure!(range.end <= length, "range {range:?} is outside the {length} bytes of {region:?}");
        let mut bytes = Vec::new();
        while !range.is_empty() {
            let start = range.start - range.start % alignment;
            let end = range.end.next_multiple_of(alignment).min(start + STRIPE_BYTES).min(length);
            let cell = self.get_stripe_cell((region, start..end));
            let stripe = cell.get_or_try_init(|| self.fetch_and_decode(region, start..end)).await?;
            bytes.extend_from_slice(&stripe[(range.start - start) as usize..(range.end.min(end) - start) as usize]);
            range.start = end;
        }
        Ok(bytes)
    }

    fn get_stripe_cell(&self, key: (Region, Range<u64>)) -> Arc<OnceCell<Vec<u8>>> {
        let mut stripes = self.stripes.lock();
        let index = stripes.iter().position(|(cached_key, _)| *cached_key == key);
        let cell = index.and_then(|index| stripes.remove(index)).map(|(_, cell)| cell).unwrap_or_default();
        if stripes.len() == MAX_CACHED_STRIPES {
            stripes.pop_front();
        }
        stripes.push_back((key, Arc::clone(&cell)));
        cell
    }

    /// Reads all inputs at once and uses the first that arrive, so a second lost volume causes no delay.
    async fn fetch_and_decode(&self, region: Region, range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let _permit = self.stripe_permits.acquire().await?;
        let (member_count, target_index) = (self.members.len(), self.target_index);
        let (offset, mut reads) = (region.compute_offset(&self.members), FuturesUnordered::new());
        for (index, input) in &self.inputs {
            let read = match *index < member_count {
                true => input.read_range(region, range.clone()),
                false => input.read_range(Region::Content, offset + range.start..offset + range.end),
            };
            reads.push(async move { read.await.map(|bytes| (*index, bytes)) });
        }
        let (mut stripes, mut last_error) = (Vec::new(), None);
        while stripes.len() < member_count {
            match reads.next().await {
                Some(Ok(stripe)) => stripes.push(stripe),
                Some(Err(error)) => last_error = Some(error),
                None => bail!(
                    "{} volumes of the group are readable, expected {member_count}: {last_error:?}",
                    stripes.len()
                ),
            }
        }
        drop(reads);
        run_blocking(move || decode_stripe(member_count, target_index, &stripes)).await
    }
}
