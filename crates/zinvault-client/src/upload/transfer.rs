//! One request of a pass: the question for admission, or the deal with its bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_upload::{TransferError, TransferFailure, UploadError};

use super::{Content, UploadRequest};
use crate::transport::{CallError, Node};
use crate::wire::{AdmissionRequest, ErrorCode, WireError};

const STREAM_CHUNK_LENGTH: u64 = 256 << 10;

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
    volume_id: Option<VolumeId>,
    sent_length: AtomicU64,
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
    ) -> Result<(), TransferFailure> {
        let node = self.get_node()?;
        self.sent_length.store(bytes.as_ref().map_or(0, |bytes| bytes.len() as u64), Ordering::Relaxed);
        let file = bytes.is_none().then(|| self.clone().stream_content(request.content.clone(), deal.deal));
        let chunks = futures::stream::iter(request.catalog_entry.clone().into_iter().chain(bytes).map(Ok));
        let body = reqwest::Body::wrap_stream(chunks.chain(futures::stream::iter(file).flatten()));
        node.send_upload(deal, self.volume_id, body).await.map(drop).map_err(|error| self.convert_error(node, error))
    }

    fn get_node(&self) -> Result<&Node, TransferFailure> {
        let description = "an entry holder is not in the directory";
        self.node
            .as_deref()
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

    fn stream_content(
        self: Arc<Self>,
        content: Content,
        deal: Deal,
    ) -> impl futures::Stream<Item = std::io::Result<Bytes>> {
        let size = deal.size;
        futures::stream::try_unfold(
            (self, content, Box::new(blake3::Hasher::new())),
            move |(transfer, content, mut hasher)| async move {
                let position = transfer.sent_length.load(Ordering::Relaxed);
                let length = STREAM_CHUNK_LENGTH.min(size - position);
                if length == 0 {
                    return std::io::Result::Ok(None);
                }
                let chunk = (content.read_range(position, length as usize).await)
                    .inspect_err(|error| *transfer.content_error.lock() = Some(convert_read_error(error)))?;
                hasher.update(&chunk);
                if position + length == size
                    && let Err(error) = check_file_id(deal.file_id, hasher.finalize())
                {
                    return Err(std::io::Error::other(transfer.content_error.lock().insert(error).clone()));
                }
                transfer.sent_length.store(position + length, Ordering::Relaxed);
                Ok(Some((chunk, (transfer, content, hasher))))
            },
        )
    }
}
