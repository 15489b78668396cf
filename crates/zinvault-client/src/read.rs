//! Verified reads. No byte is returned before its segment is checked against the file id.

mod readability;

use std::collections::BTreeSet;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_seal::content::{ContentError, Subtree, count_segments};

use crate::lookup::DealState;
use crate::read_ahead::{MAX_WINDOW_LENGTH, read_ahead};
use crate::transport::{CallError, Hedge, Node, sort_by_latency};
use crate::wire::{
    DealAddress, DealSegmentRequest, ErrorCode, RecoverSegmentRequest, SEGMENT_LENGTH, Segment, SegmentRequest,
    SegmentResponse, VolumeLocation, WireError,
};
use crate::{AccountKey, Client, ClientError};

/// Selects the last segment of a file whose size is not known yet.
const LAST_SEGMENT_INDEX: u64 = u64::MAX;
/// Of the nodes that refer to holders, these are asked to recover the segment at once, since the holders have been tried
/// by then. The earlier ones are asked if all else fails.
const RECOVERING_REFERRALS: Range<usize> = 2..6;
/// The volumes of one file whose shards' holders are asked to recover a segment.
const MAX_DECODED_VOLUMES: usize = 3;
/// A referral and a segment each take a new connection and one request: four round trips of up to 4 s.
const PROBE_TIMEOUT: Duration = Duration::from_secs(18);

#[derive(Clone)]
struct VerifiedSegment {
    /// Proven only by the last segment.
    file_size: u64,
    bytes: Bytes,
}

fn verify_segment(file_id: &FileId, segment_index: u64, segment: Segment) -> Result<VerifiedSegment, ContentError> {
    let Segment { file_size, path, bytes } = segment;
    let segment_index = if segment_index == LAST_SEGMENT_INDEX { count_segments(file_size) - 1 } else { segment_index };
    Subtree::for_segment(file_size, segment_index)?.verify(file_id, &bytes, &path)?;
    Ok(VerifiedSegment { file_size, bytes: bytes.into() })
}

/// A file whose size is verified and of which one holder has answered.
#[derive(Clone)]
pub struct FileReader {
    source: Arc<SegmentSource<Arc<Client>>>,
    last_segment: VerifiedSegment,
    read_ahead_permits: Option<Arc<Semaphore>>,
}

impl Client {
    /// Opens a file by fetching its last segment, which proves the size. For most files that is the only one.
    pub async fn open_file(self: &Arc<Self>, file_id: FileId) -> Result<FileReader, ClientError> {
        self.open_file_as(file_id, None).await
    }

    /// Like [`Client::open_file`], and also from the withheld deals of `reader`.
    pub async fn open_file_as(
        self: &Arc<Self>,
        file_id: FileId,
        reader: Option<Arc<AccountKey>>,
    ) -> Result<FileReader, ClientError> {
        let source = Arc::new(SegmentSource::new(self.clone(), file_id, reader));
        Ok(FileReader {
            last_segment: source.fetch_segment(LAST_SEGMENT_INDEX).await?,
            source,
            read_ahead_permits: None,
        })
    }
}

impl FileReader {
    /// Bounds the segments that all readers with the same `permits` fetch ahead. A read goes on without any.
    pub fn share_read_ahead(self, permits: Arc<Semaphore>) -> Self {
        Self { read_ahead_permits: Some(permits), ..self }
    }

    /// Returns the most segments that a reader holds in memory while it streams `length` bytes.
    pub fn count_buffered_segments(length: u64) -> u32 {
        1 + (length / SEGMENT_LENGTH).min(MAX_WINDOW_LENGTH as u64) as u32
    }

    /// Returns the file's size in bytes.
    pub fn size(&self) -> u64 {
        self.last_segment.file_size
    }

    /// Streams the part of `range` that lies in the file.
    pub fn read_range(self, range: Range<u64>) -> impl Stream<Item = Result<Bytes, ClientError>> + Send + Unpin {
        let (start, end) = (range.start, range.end.min(self.size()));
        let segment_indices = if start < end { start / SEGMENT_LENGTH..end.div_ceil(SEGMENT_LENGTH) } else { 0..0 };
        let Self { source, last_segment, read_ahead_permits } = self;
        let last_index = count_segments(last_segment.file_size) - 1;
        // A long read fetches the last segment again, so that it does not hold it throughout.
        let is_needed_soon = segment_indices.clone().take(MAX_WINDOW_LENGTH).any(|index| index == last_index);
        let mut last_bytes = is_needed_soon.then_some(last_segment.bytes);
        let fetch_part = move |segment_index| {
            let (source, known_bytes) = (source.clone(), last_bytes.take_if(|_| segment_index == last_index));
            async move {
                let bytes = match known_bytes {
                    Some(bytes) => bytes,
                    None => source.fetch_segment(segment_index).await?.bytes,
                };
                let offset = segment_index * SEGMENT_LENGTH;
                let part = &bytes[start.saturating_sub(offset) as usize..bytes.len().min((end - offset) as usize)];
                // A slice would keep the whole segment in memory.
                Ok(if part.len() < bytes.len() { Bytes::copy_from_slice(part) } else { bytes })
            }
        };
        let permits = read_ahead_permits.unwrap_or_else(|| Arc::new(Semaphore::new(MAX_WINDOW_LENGTH)));
        read_ahead(segment_indices.map(fetch_part), permits)
            .map(|result| result.map_err(|error| ClientError::Unavailable(error.to_string()))?)
    }

    /// Reads the whole file into memory.
    pub async fn read_to_vec(self) -> Result<Vec<u8>, ClientError> {
        self.read_range(0..u64::MAX).map_ok(Vec::from).try_concat().await
    }
}

/// Fetches the segments of one file, and remembers where they came from.
struct SegmentSource<C> {
    client: C,
    file_id: FileId,
    reader: Option<Arc<AccountKey>>,
    /// Set if the bytes must come from this deal.
    deal: Option<DealAddress>,
    /// Whether a node of an earlier release may answer, although it cannot select `deal`.
    allows_fallback: AtomicBool,
    holders: Mutex<Vec<Arc<Node>>>,
    /// Set once a node without a copy has supplied a segment.
    is_recovering: AtomicBool,
}

enum SegmentAnswer {
    Segment(VerifiedSegment),
    NotHeld(Vec<VolumeLocation>),
    Withheld,
}

impl<C: Deref<Target = Client> + Sync> SegmentSource<C> {
    fn new(client: C, file_id: FileId, reader: Option<Arc<AccountKey>>) -> Self {
        Self {
            client,
            file_id,
            reader,
            deal: None,
            allows_fallback: true.into(),
            holders: Mutex::default(),
            is_recovering: false.into(),
        }
    }

    /// Asks `node` for a segment of its own copy or, with `is_recovery`, of any copy or of parity.
    async fn request_segment(
        &self,
        node: &Node,
        segment_index: u64,
        is_recovery: bool,
    ) -> Result<SegmentResponse, CallError> {
        let (client, reader) = (&*self.client, self.reader.as_deref());
        let segment = SegmentRequest { file_id: self.file_id, segment_index };
        let wait = if is_recovery { client.network().time_unit() } else { Duration::ZERO };
        if let Some(deal) = self.deal {
            let request = DealSegmentRequest { segment, deal, is_recovery };
            match Box::pin(node.send_read_request(client, &request, reader, wait)).await {
                // Earlier releases lack the route.
                Err(CallError::Refused(refusal))
                    if refusal.code == ErrorCode::NotFound && self.allows_fallback.load(Ordering::Relaxed) => {}
                result => return result,
            }
        }
        if is_recovery {
            let request = RecoverSegmentRequest(segment);
            Box::pin(node.send_read_request(client, &request, reader, wait)).await.map(SegmentResponse::Segment)
        } else {
            node.send_read_request(client, &segment, reader, wait).await
        }
    }

    async fn fetch_segment(&self, segment_index: u64) -> Result<VerifiedSegment, ClientError> {
        match self.search_nodes(segment_index).await {
            // The holders may be new, may have moved or may have been busy.
            Err(ClientError::Unavailable(_)) => {
                self.client.light_client.refresh_directory_briefly().await;
                self.search_nodes(segment_index).await
            }
            result => result,
        }
    }

    /// Asks the known holders, then those that other nodes name, then every node: a lone holder may be the only one up.
    async fn search_nodes(&self, segment_index: u64) -> Result<VerifiedSegment, ClientError> {
        let (file_id, directory) = (self.file_id, &self.client.light_client.directory);
        let is_recovering = self.is_recovering.load(Ordering::Relaxed);
        let referral_count = &AtomicUsize::new(if is_recovering { RECOVERING_REFERRALS.start } else { 0 });
        let early_referrers = &Mutex::new(Vec::new());
        let call_node = |node: Arc<Node>| async move {
            let response = match self.request_segment(&node, segment_index, false).await {
                Err(CallError::Refused(refusal)) if refusal.code == ErrorCode::Withheld => {
                    return Ok(SegmentAnswer::Withheld);
                }
                result => result?,
            };
            match response {
                SegmentResponse::NotHeld { volumes, .. } if volumes.is_empty() => Ok(SegmentAnswer::NotHeld(volumes)),
                SegmentResponse::NotHeld { volumes, .. } => {
                    let referral_index = referral_count.fetch_add(1, Ordering::Relaxed);
                    if referral_index < RECOVERING_REFERRALS.start {
                        early_referrers.lock().push(node);
                    } else if RECOVERING_REFERRALS.contains(&referral_index)
                        && let Some(segment) = self.recover_segment(&node, segment_index).await
                    {
                        return Ok(SegmentAnswer::Segment(segment));
                    }
                    Ok(SegmentAnswer::NotHeld(volumes))
                }
                SegmentResponse::Segment(segment) => verify_segment(&file_id, segment_index, segment)
                    .map(SegmentAnswer::Segment)
                    .map_err(CallError::from_invalid),
            }
        };
        let mut hedge = Hedge::new(directory.list_nodes(), &self.client.segment_delay, call_node);
        hedge.prioritize_nodes(directory.list_nearest_nodes(1));
        hedge.prioritize_nodes(sort_by_latency(self.holders.lock().clone()));
        let mut volume_ids = BTreeSet::new();
        let (mut has_looked_up, mut has_index_answer, mut has_checked_access) = (false, false, false);
        while let Some((node, answer)) = hedge.wait_for_response().await {
            let volumes = match answer {
                SegmentAnswer::Segment(segment) => {
                    self.add_holders(&[node]);
                    return Ok(segment);
                }
                SegmentAnswer::NotHeld(mut volumes) => {
                    volumes.retain(|volume| self.deal.is_none_or(|deal| deal.volume_id == volume.volume_id));
                    volumes
                }
                // The node may lie, and other holders may have another account's deal.
                SegmentAnswer::Withheld => {
                    if !std::mem::replace(&mut has_checked_access, true) {
                        let reader_id = self.reader.as_ref().map(|reader| reader.id);
                        Box::pin(self.client.check_read_access(file_id, reader_id)).await?;
                    }
                    self.holders.lock().retain(|holder| !Arc::ptr_eq(holder, &node));
                    continue;
                }
            };
            has_index_answer = true;
            volume_ids.extend(volumes.iter().take(MAX_DECODED_VOLUMES).map(|volume| volume.volume_id));
            if volumes.is_empty() && !std::mem::replace(&mut has_looked_up, true) {
                self.check_not_absent().await?;
            }
            let operator_ids: BTreeSet<_> = volumes.iter().flat_map(|volume| &volume.operator_ids).collect();
            let holders = sort_by_latency(directory.find_operators(operator_ids));
            self.add_holders(&holders);
            self.holders.lock().retain(|holder| !Arc::ptr_eq(holder, &node));
            hedge.prioritize_nodes(holders);
        }
        let early_referrers = std::mem::take(&mut *early_referrers.lock());
        for node in early_referrers {
            if let Some(segment) = self.recover_segment(&node, segment_index).await {
                return Ok(segment);
            }
        }
        if let Some(segment) = self.recover_at_shard_holders(volume_ids, segment_index).boxed().await {
            return Ok(segment);
        }
        if has_index_answer && !has_looked_up {
            self.check_not_absent().await?;
        }
        Err(hedge.build_error(&format!("the bytes of file {file_id}")))
    }

    /// Only custodians can decode the positions at which any file of a parity group is withheld.
    async fn recover_at_shard_holders(
        &self,
        volume_ids: BTreeSet<VolumeId>,
        segment_index: u64,
    ) -> Option<VerifiedSegment> {
        let volume_ids = Vec::from_iter(volume_ids.into_iter().rev().take(MAX_DECODED_VOLUMES));
        let holder_ids = self.client.state.find_recovery_custodians(&volume_ids).await?;
        let nodes = self.client.light_client.resolve_operators(&holder_ids).await;
        let call_node = |node: Arc<Node>| async move {
            let segment = self.recover_segment(&node, segment_index).await;
            segment.ok_or_else(|| CallError::Refused(WireError::new(ErrorCode::Unavailable, "no segment was decoded")))
        };
        let mut hedge = Hedge::new(nodes, &self.client.segment_delay, call_node);
        hedge.wait_for_response().await.map(|(_, segment)| segment)
    }

    async fn recover_segment(&self, node: &Node, segment_index: u64) -> Option<VerifiedSegment> {
        let response = Box::pin(self.request_segment(node, segment_index, true)).await;
        let response =
            response.inspect_err(|error| tracing::debug!(url = node.url, %error, "cannot recover a segment"));
        let Ok(SegmentResponse::Segment(segment)) = response else { return None };
        let segment = verify_segment(&self.file_id, segment_index, segment).ok()?;
        self.is_recovering.store(true, Ordering::Relaxed);
        Some(segment)
    }

    fn add_holders(&self, nodes: &[Arc<Node>]) {
        let mut holders = self.holders.lock();
        for node in nodes {
            if !holders.iter().any(|holder| Arc::ptr_eq(holder, node)) {
                holders.push(node.clone());
            }
        }
    }

    /// Fails with `NotFound` if a complete look-up, which takes the word of several operators, finds no deal.
    async fn check_not_absent(&self) -> Result<(), ClientError> {
        let search = self.client.lookup.find_deals(self.file_id, None).await;
        let has_deal = search.deals.iter().any(|deal| !matches!(deal.state, DealState::Voided));
        match search.into_error(self.file_id) {
            error @ ClientError::NotFound { .. } if !has_deal => Err(error),
            _ => Ok(()),
        }
    }
}
