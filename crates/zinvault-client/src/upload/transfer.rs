//! One request of a pass: the question for admission, or the deal with its bytes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_upload::{TransferError, TransferFailure, UploadError};

use super::parallel_transfer::{self, ConnectionBudget};
use super::{Content, UploadRequest};
use crate::transport::{CallError, Node, SealingWait, stream_body};
use crate::wire::{AdmissionRequest, ErrorCode, Resumption, UploadOffsetRequest, WireError};

pub(super) const STREAM_CHUNK_LENGTH: u64 = 256 << 10;
/// For a file of this size, a round trip to ask for the bytes of an earlier transfer costs little.
const MIN_INQUIRY_SIZE: u64 = 128 << 20;
/// The waits before the attempts to reach an operator after an interruption. Then the pass tries another operator.
const RECONNECTION_DELAYS_MS: [u64; 4] = [0, 250, 500, 1_000];

/// Derives each [`Resumption::token`], so that all transfers of a deal to one operator have the same.
static TOKEN_KEY: LazyLock<[u8; 32]> = LazyLock::new(rand::random);

/// Content that is gone, changed or forbidden fails the upload. Any other error, such as too many open files, may pass.
pub(super) fn convert_read_error(error: &std::io::Error) -> UploadError {
    use std::io::ErrorKind::{InvalidData, NotFound, PermissionDenied, UnexpectedEof};

    let permanent_error = UploadError::Content(error.to_string());
    match error.kind() {
        InvalidData | NotFound | PermissionDenied | UnexpectedEof => permanent_error,
        _ => UploadError::Unavailable(permanent_error.to_string()),
    }
}

/// Content that has changed is never sent in full, so that the upload can fail at once.
pub(super) fn check_file_id(file_id: FileId, hash: blake3::Hash) -> Result<(), UploadError> {
    if file_id == hash.into() {
        return Ok(());
    }
    let message = format!("the content has changed: it hashes to {hash}, expected file id {file_id}");
    Err(UploadError::Refused(WireError::new(ErrorCode::DigestMismatch, message)))
}

/// Describes the failure of a request to `node`, and records it.
pub(super) fn convert_call_error(node: &Node, call_error: CallError) -> TransferFailure {
    let description = format!("{}: {call_error}", node.url);
    node.record_error(&call_error);
    let error = match call_error {
        CallError::Connect(_) => TransferError::NotSent,
        CallError::Refused(refusal) => TransferError::Refused(refusal),
        _ => TransferError::Interrupted,
    };
    TransferFailure { error, description }
}

/// One request to one operator.
#[derive(Default)]
pub(super) struct Transfer {
    /// `None` if the operator is not in the directory.
    node: Option<Arc<Node>>,
    pub volume_id: Option<VolumeId>,
    pub sent_length: AtomicU64,
    /// Of the start of a streamed file.
    hasher: Mutex<Option<Box<blake3::Hasher>>>,
    /// A local read error, which the HTTP client would report as a connection failure.
    content_error: Mutex<Option<UploadError>>,
}

impl Transfer {
    pub fn new(node: Option<Arc<Node>>, volume_id: Option<VolumeId>) -> Arc<Self> {
        Arc::new(Self { node, volume_id, ..Self::default() })
    }

    /// Returns the bytes of the file that the connection has taken.
    pub fn get_sent_length(&self) -> u64 {
        self.sent_length.load(Ordering::Relaxed)
    }

    pub async fn request_admission(self: Arc<Self>, deal: &SignedDeal) -> Result<(), TransferFailure> {
        let (node, request) = (self.get_node()?, AdmissionRequest { deal: *deal, volume_id: self.volume_id });
        node.request_admission(&request).await.map_err(|error| self.convert_error(node, error))
    }

    /// Sends the file from `bytes`, or else streams it from the content of `request`.
    pub async fn send_deal(
        self: Arc<Self>,
        deal: &SignedDeal,
        request: &UploadRequest,
        bytes: Option<Bytes>,
        budget: &ConnectionBudget,
    ) -> Result<SealingWait, TransferFailure> {
        let node = self.get_node()?;
        let result = match bytes {
            Some(bytes) => {
                self.sent_length.store(bytes.len() as u64, Ordering::Relaxed);
                if node.upload_groups.should_group(deal.deal.body_length()) {
                    let body = [request.catalog_entry.as_deref().unwrap_or_default(), &bytes].concat();
                    node.send_in_group(*deal, self.volume_id, body).await
                } else {
                    self.send_body(node, deal, request, None, futures::stream::iter([Ok(bytes)])).await
                }
            }
            None => self.stream_file(node, deal, request, budget).await.map(|()| None),
        };
        result.map_err(|error| self.convert_error(node, error))
    }

    async fn send_body(
        &self,
        node: &Node,
        deal: &SignedDeal,
        request: &UploadRequest,
        resumption: Option<Resumption>,
        file: impl Stream<Item = std::io::Result<Bytes>> + Send + 'static,
    ) -> Result<SealingWait, CallError> {
        let body = stream_body(futures::stream::iter(request.catalog_entry.clone().map(Ok)).chain(file));
        node.send_upload(deal, self.volume_id, resumption, body).await
    }

    /// Continues after each interruption, for as long as the operator has more of the file than at the previous one.
    async fn stream_file(
        self: &Arc<Self>,
        node: &Node,
        deal: &SignedDeal,
        request: &UploadRequest,
        budget: &ConnectionBudget,
    ) -> Result<(), CallError> {
        let (deal_id, size) = (deal.deal.compute_id(), deal.deal.size);
        let token =
            blake3::Hasher::new_keyed(&TOKEN_KEY).update(&deal_id.0).update(node.url.as_bytes()).finalize().into();
        let (offset_request, mut offset) = (UploadOffsetRequest { deal_id, token }, 0);
        if size >= MIN_INQUIRY_SIZE {
            offset = node.fetch_upload_offset(&offset_request).await.unwrap_or(0).min(size);
        }
        let mut allows_parallel = true;
        loop {
            let resumption = Resumption { token, offset };
            let connections = allows_parallel.then(|| budget.reserve_connections(node, size - offset)).flatten();
            let is_parallel = connections.is_some();
            let result = match connections {
                Some(connections) => {
                    parallel_transfer::send_file(self, node, deal, request, resumption, connections).await
                }
                None => {
                    let file = self.clone().stream_content(request.content.clone(), deal.deal, offset);
                    self.send_body(node, deal, request, Some(resumption), file).await.map(drop)
                }
            };
            let error = match result {
                Ok(()) => return Ok(()),
                Err(error @ CallError::Refused(_)) => return Err(error),
                Err(error @ CallError::Connect(_)) if offset == 0 => return Err(error),
                Err(error) if self.content_error.lock().is_some() => return Err(error),
                Err(error) => error,
            };
            let stored_length = find_stored_length(node, &offset_request).await;
            match stored_length.filter(|length| (offset + 1..=size).contains(length)) {
                Some(length) => offset = length,
                // The operator may be an earlier release, or the link too slow for several connections.
                None if is_parallel => allows_parallel = false,
                None if offset == 0 => return Err(error),
                // The operator has received bytes, whatever the last error says.
                None => return Err(CallError::Interrupted(error.to_string())),
            }
        }
    }

    fn get_node(&self) -> Result<&Arc<Node>, TransferFailure> {
        let description = "an entry holder is not in the directory";
        self.node
            .as_ref()
            .ok_or_else(|| TransferFailure { error: TransferError::NotSent, description: description.into() })
    }

    fn convert_error(&self, node: &Node, call_error: CallError) -> TransferFailure {
        match self.content_error.lock().take() {
            Some(error) => TransferFailure {
                error: TransferError::Local(error),
                description: format!("{}: {call_error}", node.url),
            },
            None => convert_call_error(node, call_error),
        }
    }

    /// Streams the file from `offset` on.
    fn stream_content(
        self: Arc<Self>,
        content: Content,
        deal: Deal,
        offset: u64,
    ) -> impl Stream<Item = std::io::Result<Bytes>> {
        futures::stream::try_unfold((self, content, offset), move |(transfer, content, position)| async move {
            if position == deal.size {
                transfer.sent_length.store(position, Ordering::Relaxed);
                return Ok(None);
            }
            let chunk = transfer.read_next_chunk(&content, &deal, position, STREAM_CHUNK_LENGTH).await?;
            let end = position + chunk.len() as u64;
            transfer.sent_length.fetch_max(end, Ordering::Relaxed);
            Ok(Some((chunk, (transfer, content, end))))
        })
    }

    /// Reads up to `max_length` bytes at `position`.
    pub async fn read_next_chunk(
        &self,
        content: &Content,
        deal: &Deal,
        position: u64,
        max_length: u64,
    ) -> std::io::Result<Bytes> {
        // An earlier transfer has sent these bytes, but the file id covers them too.
        while self.get_hashed_length() < position {
            self.read_chunk(content, deal, self.get_hashed_length(), STREAM_CHUNK_LENGTH).await?;
            self.sent_length.fetch_max(self.get_hashed_length().min(position), Ordering::Relaxed);
        }
        self.read_chunk(content, deal, position, max_length).await
    }

    fn get_hashed_length(&self) -> u64 {
        self.hasher.lock().as_ref().map_or(0, |hasher| hasher.count())
    }

    /// Reads the chunk at `position`, and hashes the bytes that are new. The last one fails if the file has changed.
    async fn read_chunk(
        &self,
        content: &Content,
        deal: &Deal,
        position: u64,
        max_length: u64,
    ) -> std::io::Result<Bytes> {
        let chunk = (content.read_range(position, max_length.min(deal.size - position) as usize).await)
            .inspect_err(|error| *self.content_error.lock() = Some(convert_read_error(error)))?;
        let mut hasher = self.hasher.lock();
        let hasher = hasher.get_or_insert_default();
        if let Some(new_bytes) = hasher.count().checked_sub(position).and_then(|length| chunk.get(length as usize..)) {
            hasher.update(new_bytes);
        }
        if hasher.count() == deal.size
            && let Err(error) = check_file_id(deal.file_id, hasher.finalize())
        {
            return Err(std::io::Error::other(self.content_error.lock().insert(error).clone()));
        }
        Ok(chunk)
    }
}

/// Asks `node` for the offset, a few times if it cannot be reached. An earlier release refuses the request.
async fn find_stored_length(node: &Node, request: &UploadOffsetRequest) -> Option<u64> {
    for delay_ms in RECONNECTION_DELAYS_MS {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        match node.fetch_upload_offset(request).await {
            Ok(length) => return Some(length),
            Err(CallError::Refused(_)) => break,
            Err(_) => {}
        }
    }
    None
}
