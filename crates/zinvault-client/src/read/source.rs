//! Finds a node that supplies a part of a file, and verifies that part.

use std::collections::BTreeSet;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use zinvault_ledger::ids::{AccountId, FileId, VolumeId};
use zinvault_seal::content::{ContentError, Subtree, count_segments};
use zinvault_seal::count_chunks;

use crate::transport::{CallError, Node, Reservation, TransferHedge, sort_by_latency};
use crate::wire::{
    DealAddress, DealSegmentRequest, ErrorCode, FilePart, LookupRequest, ReadRequest, ReadResponse,
    RecoverSegmentRequest, Segment, SegmentRequest, SegmentResponse, VolumeLocation, WireError,
};
use crate::{AccountKey, Client, ClientError};

const LAST_SEGMENT_INDEX: u64 = u64::MAX;
/// Selects the last segment of a file whose size is not known yet.
pub(super) const LAST_SEGMENT: FilePart = FilePart::Segment(LAST_SEGMENT_INDEX);
/// Of the nodes that refer to holders, these are asked to recover the segment at once, since the holders have been tried
/// by then. The earlier ones are asked if all else fails.
const RECOVERING_REFERRALS: Range<usize> = 2..6;
/// The volumes of one file whose shards' holders are asked to recover a segment.
const MAX_DECODED_VOLUMES: usize = 3;
/// The nearest nodes are asked where a file is, before all others in random order.
const NEAREST_NODE_COUNT: usize = 2;
/// The holders that are remembered for a file.
const MAX_REMEMBERED_HOLDERS: usize = 8;
/// A node that lacks the route of a [`ReadRequest`] gets none for this long.
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// A segment or the last chunk of a file, verified against the file id.
#[derive(Clone)]
pub(super) struct VerifiedPart {
    /// Proven only by the last segment and the last chunk.
    pub file_size: u64,
    /// `None` for the last chunk.
    pub segment_index: Option<u64>,
    pub bytes: Bytes,
    /// See [`ReadResponse::expires_at_ms`].
    pub expires_at_ms: Option<u64>,
}

fn verify_part(file_id: &FileId, part: FilePart, segment: Segment) -> Result<VerifiedPart, ContentError> {
    let Segment { file_size, path, bytes } = segment;
    let segment_index = match part {
        LAST_SEGMENT => Some(count_segments(file_size) - 1),
        FilePart::Segment(index) => Some(index),
        FilePart::LastChunk => None,
    };
    let subtree = match segment_index {
        Some(index) => Subtree::for_segment(file_size, index),
        None => Subtree::for_chunk(file_size, count_chunks(file_size) - 1),
    };
    subtree?.verify(file_id, &bytes, &path)?;
    Ok(VerifiedPart { file_size, segment_index, bytes: bytes.into(), expires_at_ms: None })
}

/// Fetches the parts of one file, and remembers where they came from.
pub(super) struct SegmentSource<C> {
    pub client: C,
    pub file_id: FileId,
    reader: Option<Arc<AccountKey>>,
    /// Set if the bytes must come from this deal.
    pub deal: Option<DealAddress>,
    /// Whether to send a [`ReadRequest`]. Cleared once the file is withheld, since only its owner may then read it.
    needs_expiry: AtomicBool,
    holders: Mutex<Vec<Arc<Node>>>,
    /// Set once a node without a copy has supplied a segment.
    is_recovering: AtomicBool,
}

/// A node's verified answer.
pub(super) enum PartAnswer {
    Part(VerifiedPart),
    NotHeld(Vec<VolumeLocation>),
    Withheld,
}

impl SegmentSource<Arc<Client>> {
    /// Asks the only known holder for the others, in the background. It has answered without a referral.
    pub fn start_holder_lookup(self: &Arc<Self>) {
        let [holder] = &self.holders.lock()[..] else { return };
        let (source, holder) = (self.clone(), holder.clone());
        tokio::spawn(async move {
            if let Ok(response) = holder.send_request(&LookupRequest { file_ids: vec![source.file_id] }).await {
                source.add_holders(&source.find_holders(&response.files.concat()));
            }
        });
    }
}

impl<C: Deref<Target = Client> + Sync> SegmentSource<C> {
    pub fn new(client: C, file_id: FileId, reader: Option<Arc<AccountKey>>) -> Self {
        Self {
            client,
            file_id,
            reader,
            deal: None,
            needs_expiry: false.into(),
            holders: Mutex::default(),
            is_recovering: false.into(),
        }
    }

    /// Makes the source ask for [`VerifiedPart::expires_at_ms`].
    pub fn with_expiry(self) -> Self {
        Self { needs_expiry: true.into(), ..self }
    }

    pub fn get_reader_id(&self) -> Option<AccountId> {
        self.reader.as_ref().map(|reader| reader.id)
    }

    /// Returns `None` if `node` must get a request that every release answers, or one with the reader's signature.
    async fn send_read(&self, node: &Node, part: FilePart) -> Option<Result<ReadResponse, CallError>> {
        let release_times = &self.client.reads.earlier_release_times;
        let check_time = node.operator_id.and_then(|id| release_times.lock().get(&id).copied());
        if check_time.is_some_and(|time| time.elapsed() < RELEASE_CHECK_INTERVAL) {
            return None;
        }
        let result = node.send_request(&ReadRequest { file_id: self.file_id, part }).await;
        let Err(CallError::Refused(refusal)) = &result else { return Some(result) };
        match refusal.code {
            ErrorCode::NotFound => release_times.lock().extend(node.operator_id.map(|id| (id, Instant::now()))),
            ErrorCode::Withheld if self.reader.is_some() => self.needs_expiry.store(false, Ordering::Relaxed),
            ErrorCode::Syncing => {}
            _ => return Some(result),
        }
        None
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
            Box::pin(node.send_read_request(client, &request, reader, wait)).await
        } else if is_recovery {
            let request = RecoverSegmentRequest(segment);
            Box::pin(node.send_read_request(client, &request, reader, wait)).await.map(SegmentResponse::Segment)
        } else {
            node.send_read_request(client, &segment, reader, wait).await
        }
    }

    /// Like [`Self::request_segment`], and verifies the answer. The last segment may replace the last chunk.
    pub async fn request_part(&self, node: &Node, part: FilePart, is_recovery: bool) -> Result<PartAnswer, CallError> {
        let needs_expiry = !is_recovery && self.needs_expiry.load(Ordering::Relaxed);
        let (part, result) = match if needs_expiry { self.send_read(node, part).await } else { None } {
            Some(result) => (part, result),
            None => {
                let segment_index = if let FilePart::Segment(index) = part { index } else { LAST_SEGMENT_INDEX };
                let result = self.request_segment(node, segment_index, is_recovery).await;
                (FilePart::Segment(segment_index), result.map(|content| ReadResponse { content, expires_at_ms: None }))
            }
        };
        match result {
            Ok(ReadResponse { content: SegmentResponse::Segment(segment), expires_at_ms }) => {
                let part = verify_part(&self.file_id, part, segment).map_err(CallError::from_invalid)?;
                Ok(PartAnswer::Part(VerifiedPart { expires_at_ms, ..part }))
            }
            Ok(ReadResponse { content: SegmentResponse::NotHeld { volumes, .. }, .. }) => {
                Ok(PartAnswer::NotHeld(volumes))
            }
            Err(CallError::Refused(refusal)) if refusal.code == ErrorCode::Withheld => Ok(PartAnswer::Withheld),
            Err(error) => Err(error),
        }
    }

    /// Fetches `part`, whose bytes `reservation` counts in the link's window.
    pub async fn fetch_part(&self, part: FilePart, reservation: Reservation) -> Result<VerifiedPart, ClientError> {
        match self.search_nodes(part, &reservation).await {
            // The holders may be new, may have moved or may have been busy.
            Err(ClientError::Unavailable(_)) => {
                self.client.light_client.refresh_directory_briefly().await;
                self.search_nodes(part, &reservation).await
            }
            result => result,
        }
    }

    /// Asks the known holders, then those that other nodes name, then every node: a lone holder may be the only one up.
    async fn search_nodes(&self, part: FilePart, reservation: &Reservation) -> Result<VerifiedPart, ClientError> {
        let (file_id, directory) = (self.file_id, &self.client.light_client.directory);
        let is_recovering = self.is_recovering.load(Ordering::Relaxed);
        let referral_count = &AtomicUsize::new(if is_recovering { RECOVERING_REFERRALS.start } else { 0 });
        let early_referrers = &Mutex::new(Vec::new());
        let call_node = |node: Arc<Node>| async move {
            let answer = self.request_part(&node, part, false).await?;
            if matches!(&answer, PartAnswer::NotHeld(volumes) if !volumes.is_empty()) {
                let referral_index = referral_count.fetch_add(1, Ordering::Relaxed);
                if referral_index < RECOVERING_REFERRALS.start {
                    early_referrers.lock().push(node);
                } else if RECOVERING_REFERRALS.contains(&referral_index)
                    && let Some(part) = self.recover_part(&node, part).await
                {
                    return Ok(PartAnswer::Part(part));
                }
            }
            Ok(answer)
        };
        let nearest_nodes = std::iter::once_with(|| directory.list_nearest_nodes(NEAREST_NODE_COUNT));
        let other_nodes = nearest_nodes.chain(std::iter::once_with(|| directory.list_nodes())).flatten();
        let mut hedge = TransferHedge::new(&self.client.reads.timers, reservation, other_nodes, call_node);
        hedge.add_holders(self.list_known_holders());
        let mut volume_ids = BTreeSet::new();
        let (mut has_looked_up, mut has_index_answer, mut has_checked_access) = (false, false, false);
        while let Some((node, answer)) = hedge.wait_for_response().await {
            let volumes = match answer {
                PartAnswer::Part(part) => {
                    hedge.record_delivery(part.bytes.len());
                    self.add_holders(&[node]);
                    self.remember_holders();
                    return Ok(part);
                }
                PartAnswer::NotHeld(mut volumes) => {
                    volumes.retain(|volume| self.deal.is_none_or(|deal| deal.volume_id == volume.volume_id));
                    volumes
                }
                // The node may lie, and other holders may have another account's deal.
                PartAnswer::Withheld => {
                    if !std::mem::replace(&mut has_checked_access, true) {
                        Box::pin(self.client.check_read_access(file_id, self.get_reader_id())).await?;
                    }
                    self.holders.lock().retain(|holder| !Arc::ptr_eq(holder, &node));
                    continue;
                }
            };
            has_index_answer = true;
            volume_ids.extend(volumes.iter().take(MAX_DECODED_VOLUMES).map(|volume| volume.volume_id));
            if volumes.is_empty() && !std::mem::replace(&mut has_looked_up, true) {
                Box::pin(self.check_not_absent()).await?;
            }
            let holders = self.find_holders(&volumes);
            self.add_holders(&holders);
            self.holders.lock().retain(|holder| !Arc::ptr_eq(holder, &node));
            hedge.add_holders(holders);
        }
        let early_referrers = std::mem::take(&mut *early_referrers.lock());
        for node in early_referrers {
            if let Some(part) = self.recover_part(&node, part).await {
                return Ok(part);
            }
        }
        if let Some(part) = self.recover_at_shard_holders(volume_ids, part, reservation).boxed().await {
            return Ok(part);
        }
        if has_index_answer && !has_looked_up {
            Box::pin(self.check_not_absent()).await?;
        }
        Err(hedge.build_error(&format!("the bytes of file {file_id}")))
    }

    fn find_holders(&self, volumes: &[VolumeLocation]) -> Vec<Arc<Node>> {
        self.client.light_client.directory.find_operators(volumes.iter().flat_map(|volume| &volume.operator_ids))
    }

    /// Lists the holders that this source knows, or else those that the client remembers.
    fn list_known_holders(&self) -> Vec<Arc<Node>> {
        let mut holders = self.holders.lock();
        if holders.is_empty() && self.deal.is_none() {
            let holder_ids = self.client.reads.holder_ids.lock().get(&self.file_id).cloned().unwrap_or_default();
            *holders = self.client.light_client.directory.find_operators(&holder_ids);
        }
        holders.clone()
    }

    fn remember_holders(&self) {
        if self.deal.is_none() && !self.is_recovering.load(Ordering::Relaxed) {
            let holder_ids =
                self.holders.lock().iter().rev().filter_map(|it| it.operator_id).take(MAX_REMEMBERED_HOLDERS).collect();
            self.client.reads.holder_ids.lock().insert(self.file_id, holder_ids);
        }
    }

    /// Only custodians can decode the positions at which any file of a parity group is withheld.
    async fn recover_at_shard_holders(
        &self,
        volume_ids: BTreeSet<VolumeId>,
        part: FilePart,
        reservation: &Reservation,
    ) -> Option<VerifiedPart> {
        let volume_ids = Vec::from_iter(volume_ids.into_iter().rev().take(MAX_DECODED_VOLUMES));
        let holder_ids = self.client.state.find_recovery_custodians(&volume_ids).await?;
        let nodes = sort_by_latency(self.client.light_client.resolve_operators(&holder_ids).await);
        let call_node = |node: Arc<Node>| async move {
            let part = self.recover_part(&node, part).await;
            part.ok_or_else(|| CallError::Refused(WireError::new(ErrorCode::Unavailable, "no segment was decoded")))
        };
        let mut hedge = TransferHedge::new(&self.client.reads.timers, reservation, nodes.into_iter(), call_node);
        hedge.wait_for_response().await.map(|(_, part)| part)
    }

    async fn recover_part(&self, node: &Node, part: FilePart) -> Option<VerifiedPart> {
        let answer = Box::pin(self.request_part(node, part, true)).await;
        let answer = answer.inspect_err(|error| tracing::debug!(url = node.url, %error, "cannot recover a segment"));
        let Ok(PartAnswer::Part(part)) = answer else { return None };
        self.is_recovering.store(true, Ordering::Relaxed);
        Some(part)
    }

    pub fn add_holders(&self, nodes: &[Arc<Node>]) {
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
        let has_deal = !search.deals.is_empty();
        match search.into_error(self.file_id) {
            error @ ClientError::NotFound { .. } if !has_deal => Err(error),
            _ => Ok(()),
        }
    }
}
