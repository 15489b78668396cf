//! Runs the transfers that a [`SendPass`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_upload::{
    Candidate, Context, MAX_SMALL_FILE_SIZE, PassAction, SendPass, TransferError, TransferFailure, Upload, UploadError,
};

use super::funds::BalanceEstimates;
use super::{Content, UploadRequest};
use crate::chain::LightClient;
use crate::transport::{CallError, Node, clock};
use crate::wire::{ErrorCode, WireError};

const MAX_MEDIUM_FILE_SIZE: u64 = 16 << 20;
/// Small files take one permit for each started unit of this size, which bounds both memory and connections.
const SMALL_FILE_PERMIT_SIZE: u64 = 32 << 10;
const STREAM_CHUNK_LENGTH: u64 = 256 << 10;

/// Bounds concurrent transfers. Each size class has its own queue, so small files never wait behind large ones.
pub(crate) struct Sender {
    light_client: Arc<LightClient>,
    context: Mutex<Context>,
    pub(super) balance_estimates: BalanceEstimates,
    small_file_permits: Semaphore,
    medium_file_permits: Semaphore,
    large_file_permits: Semaphore,
}

impl Sender {
    /// Creates a sender with no running transfers.
    pub fn new(light_client: Arc<LightClient>) -> Self {
        Self {
            context: Mutex::new(Context::new(light_client.network.parameters().clone(), rand::random())),
            light_client,
            balance_estimates: BalanceEstimates::default(),
            small_file_permits: Semaphore::new(3072),
            medium_file_permits: Semaphore::new(32),
            large_file_permits: Semaphore::new(4),
        }
    }

    /// Returns the context of all uploads, with the current time and chain position.
    pub(super) fn lock_context(&self) -> MutexGuard<'_, Context> {
        let mut context = self.context.lock();
        (context.now_ms, context.chain) = (clock::read_ms(), self.light_client.status.borrow().to_position());
        context
    }

    /// Waits for a free transfer slot, and runs one pass of `upload` to its end.
    pub(super) async fn run_pass(&self, request: &UploadRequest, upload: &Upload) -> SendPass {
        let size = request.digest.size;
        let _permit = if size <= MAX_SMALL_FILE_SIZE {
            self.small_file_permits.acquire_many(size.div_ceil(SMALL_FILE_PERMIT_SIZE).max(1) as u32).await
        } else if size <= MAX_MEDIUM_FILE_SIZE {
            self.medium_file_permits.acquire().await
        } else {
            self.large_file_permits.acquire().await
        };
        let describe_node = |node: &Arc<Node>| {
            Some(Candidate { operator_id: node.operator_id?, is_backing_off: node.is_backing_off() })
        };
        let candidates: Vec<_> =
            self.light_client.directory.list_operators().iter().filter_map(describe_node).collect();
        let mut pass = upload.start_pass(&self.lock_context(), &candidates);
        drop(candidates);
        // A small file is read once for all of its transfers.
        let bytes =
            if size <= MAX_SMALL_FILE_SIZE { Some(request.content.read_range(0, size as usize).await) } else { None };
        let check_bytes = |bytes: Bytes| check_file_id(pass.deal(), blake3::hash(&bytes)).map(|()| bytes);
        match bytes.map(|result| result.map_err(|error| convert_read_error(&error)).and_then(check_bytes)).transpose() {
            Ok(bytes) => self.run_transfers(&mut pass, request, bytes).await,
            Err(error) => pass.abort_with(error),
        }
        pass
    }

    async fn run_transfers(&self, pass: &mut SendPass, request: &UploadRequest, bytes: Option<Bytes>) {
        let deal = pass.deal().sign(&self.light_client.network.id(), &request.account.keyring);
        let mut transfers = BTreeMap::<_, (Arc<Transfer>, AbortHandle)>::new();
        let mut requests = FuturesUnordered::new();
        loop {
            let actions: Vec<_> = std::iter::from_fn(|| pass.poll_action(&mut self.lock_context())).collect();
            for action in actions {
                match action {
                    PassAction::StartTransfer(operator_id) => {
                        let node = self.light_client.directory.find_operators([&operator_id]).pop();
                        let transfer = Arc::new(Transfer { node, ..Transfer::default() });
                        let sending = transfer.clone().send_deal(&deal, request, bytes.clone());
                        let (sending, abort_handle) = abortable(async move { (operator_id, sending.await) });
                        requests.push(sending);
                        transfers.insert(operator_id, (transfer, abort_handle));
                    }
                    PassAction::CancelTransfer(operator_id) | PassAction::ReportSlowTransfer(operator_id) => {
                        let (transfer, abort_handle) = &transfers[&operator_id];
                        transfer.node.iter().for_each(|node| node.record_error(&CallError::Timeout));
                        matches!(action, PassAction::CancelTransfer(_)).then(|| abort_handle.abort());
                    }
                }
            }
            if pass.is_finished() {
                return;
            }
            let completion = tokio::time::timeout(clock::measure_until(pass.poll_timeout()), requests.next()).await;
            for (operator_id, (transfer, _)) in &transfers {
                pass.handle_progress(operator_id, transfer.sent_length.load(Ordering::Relaxed));
            }
            if let Ok(Some(Ok((operator_id, result)))) = completion {
                pass.handle_result(&mut self.lock_context(), &operator_id, result);
            }
        }
    }
}

/// Content that is gone or forbidden fails the upload. Any other error, such as too many open files, may pass.
fn convert_read_error(error: &std::io::Error) -> UploadError {
    use std::io::ErrorKind::{NotFound, PermissionDenied, UnexpectedEof};

    let permanent_error = UploadError::Content(error.to_string());
    match error.kind() {
        NotFound | PermissionDenied | UnexpectedEof => permanent_error,
        _ => UploadError::Unavailable(permanent_error.to_string()),
    }
}

/// Content that has changed is never sent in full, so that the upload can fail at once.
fn check_file_id(deal: &Deal, hash: blake3::Hash) -> Result<(), UploadError> {
    if deal.file_id == hash.into() {
        return Ok(());
    }
    let message = format!("the content has changed: it hashes to {hash}, expected file id {}", deal.file_id);
    Err(UploadError::Refused(WireError::new(ErrorCode::DigestMismatch, message)))
}

/// One request to one operator.
#[derive(Default)]
struct Transfer {
    /// `None` if the operator has left the directory since the pass began.
    node: Option<Arc<Node>>,
    sent_length: AtomicU64,
    /// A local read error, which the HTTP client would report as a connection failure.
    content_error: Mutex<Option<UploadError>>,
}

impl Transfer {
    async fn send_deal(
        self: Arc<Self>,
        deal: &SignedDeal,
        request: &UploadRequest,
        bytes: Option<Bytes>,
    ) -> Result<(), TransferFailure> {
        let Some(node) = &self.node else {
            return Err(TransferFailure { error: TransferError::NotSent, description: "an operator has left".into() });
        };
        node.record_attempt();
        self.sent_length.store(bytes.as_ref().map_or(0, |bytes| bytes.len() as u64), Ordering::Relaxed);
        let file = bytes.is_none().then(|| self.clone().stream_content(request.content.clone(), deal.deal));
        let chunks = futures::stream::iter(request.catalog_entry.clone().into_iter().chain(bytes).map(Ok));
        let body = reqwest::Body::wrap_stream(chunks.chain(futures::stream::iter(file).flatten()));
        let Err(call_error) = node.send_upload(deal, body).await else {
            node.record_success();
            return Ok(());
        };
        let description = format!("{}: {call_error}", node.url);
        if let Some(error) = self.content_error.lock().take() {
            return Err(TransferFailure { error: TransferError::Local(error), description });
        }
        node.record_error(&call_error);
        let error = match call_error {
            CallError::Connect(_) => TransferError::NotSent,
            CallError::Refused(refusal) => TransferError::Refused(refusal),
            _ => TransferError::Interrupted,
        };
        Err(TransferFailure { error, description })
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
                    && let Err(error) = check_file_id(&deal, hasher.finalize())
                {
                    return Err(std::io::Error::other(transfer.content_error.lock().insert(error).clone()));
                }
                transfer.sent_length.store(position + length, Ordering::Relaxed);
                Ok(Some((chunk, (transfer, content, hasher))))
            },
        )
    }
}
