//! Answers the queries of the replica protocol for a member without holders, from the rest of its group.
//!
//! The caller verifies these answers like a peer's, so wrong shards yield an error and never a wrong byte.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::CHUNK_BYTES;
use zinvault_ledger::parity::{ENTRY_BYTES, OUTBOARD_BYTES_PER_CHUNK, Region};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::content::{OutboardReader, Subtree, count_segments, get_outboard_length};
use zinvault_seal::{Hash, merkle};

use super::STRIPE_BYTES;
use super::decoder_pool::DecoderPool;
use super::peer_protocol::DecodingPeer;
use super::stripe_decoder::StripeDecoder;
use crate::transfer::messages::{FileRef, MAX_CONTENT_LENGTH, MAX_ITEM_COUNT, Query};
use crate::{NodeContext, run_blocking};

/// Exceeds the stripes that the requests of one `SegmentStream` span.
const MAX_CACHED_STRIPES: usize = 16;
/// The levels from the segments upward lie within this last fraction of an outboard, plus one chunk.
const UPPER_LEVELS_DIVISOR: u64 = 32;

type CachedStripe = ((Region, Range<u64>), Arc<OnceCell<Vec<u8>>>);

pub(crate) struct Decoder {
    local: Arc<StripeDecoder>,
    /// Whether whole stripes of content are decoded, for a caller that reads the volume in order.
    reads_ahead: bool,
    /// Supplies the content if other operators share the work.
    pool: Option<DecoderPool>,
    entries: OnceCell<Vec<DealEntry>>,
    /// The most recently used is last.
    stripes: Mutex<VecDeque<CachedStripe>>,
}

impl Decoder {
    pub(super) fn new(local: StripeDecoder, reads_ahead: bool, peers: Vec<DecodingPeer>) -> Self {
        let local = Arc::new(local);
        let pool = (!peers.is_empty()).then(|| DecoderPool::new(local.clone(), peers));
        Self { local, reads_ahead, pool, entries: OnceCell::new(), stripes: Mutex::default() }
    }

    /// Returns `None` if no group covers `volume`.
    pub fn from_state(context: &NodeContext, state: &State, volume: &Volume, reads_ahead: bool) -> Option<Self> {
        let local = StripeDecoder::from_state(context, state, volume)?;
        let peers = reads_ahead.then(|| DecodingPeer::list_for_volume(context, state, volume)).flatten();
        Some(Self::new(local, reads_ahead, peers.unwrap_or_default()))
    }

    /// Returns the encoded value that `query` yields. The future is boxed because it runs other sources' requests.
    pub(in crate::transfer) fn answer_query(&self, query: Query) -> BoxFuture<'_, anyhow::Result<Vec<u8>>> {
        let answer = async move {
            Ok(match query {
                Query::SavedProofs { .. } => bail!("parity covers no receipt proofs"),
                Query::FileKeys { .. } => bail!("the file index is not filled from parity"),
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
        let prefix = self.local.get_target().prefix;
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
        let range = offset + start..offset + end;
        let read_content = async {
            match &self.pool {
                Some(pool) => pool.read_range(range.clone()).await,
                None => self.read_range(Region::Content, range.clone()).await,
            }
        };
        let (mut content, upper_levels) =
            futures::try_join!(read_content, self.read_outboard(entry, upper_offset..outboard_length))?;
        let path = segment.build_path(|offset: u64| upper_levels.as_slice().read_node(offset - upper_offset))?;
        if let Some(pool) = &self.pool {
            let (file_id, unverified, path) = (entry.file_id, content.clone(), path.clone());
            if run_blocking(move || segment.verify(&file_id, &unverified, &path)).await.is_err() {
                content = self.read_range(Region::Content, range.clone()).await?;
                pool.exclude_wrong_peers(range.start, &content);
            }
        }
        Ok((content, path))
    }

    async fn read_range(&self, region: Region, mut range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let alignment = if self.reads_ahead && region == Region::Content { STRIPE_BYTES } else { CHUNK_BYTES };
        let length = self.local.compute_length(region);
        ensure!(range.end <= length, "range {range:?} is outside the {length} bytes of {region:?}");
        let mut bytes = Vec::new();
        while !range.is_empty() {
            let start = range.start - range.start % alignment;
            let end = range.end.next_multiple_of(alignment).min(start + STRIPE_BYTES).min(length);
            let cell = self.get_stripe_cell((region, start..end));
            let stripe = cell.get_or_try_init(|| self.local.fetch_and_decode(region, start..end)).await?;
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
}
