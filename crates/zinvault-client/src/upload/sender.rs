//! Sends a signed deal with its bytes to operators until one reports three acknowledgements.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::ids::Tick;

use super::{Content, UploadRequest, compute_deal_lifetime};
use crate::ClientError;
use crate::chain::LightClient;
use crate::lookup::MAX_LAG_BLOCKS;
use crate::transport::{CallError, Hedge, HedgeDelay, Node};
use crate::wire::{ErrorCode, UploadResponse};

/// A file up to this size is read into memory once, and is sent to a second operator if the first is slow.
const MAX_SMALL_FILE_SIZE: u64 = 1 << 20;
const MAX_MEDIUM_FILE_SIZE: u64 = 16 << 20;
/// Small files take one permit for each started unit of this size, which bounds both memory and connections.
const SMALL_FILE_PERMIT_SIZE: u64 = 32 << 10;
const STREAM_CHUNK_LENGTH: u64 = 256 << 10;
/// After this many answers of overload, the upload backs off instead of sending its bytes to more operators.
const MAX_BUSY_RESPONSES: usize = 3;
/// The lowest rate, in bytes a second, at which an operator is expected to pass a file on to its co-holders.
const MIN_REPLICATION_RATE: f64 = 4e6;

/// The result of one pass over the operators.
pub(super) struct SendReport {
    /// `Unavailable` is worth another pass. Any other error is permanent.
    pub result: Result<(), ClientError>,
    /// The deal's expiry tick, if some operator may have accepted it.
    pub live_expiry_tick: Option<Tick>,
}

/// Bounds concurrent transfers. Each size class has its own queue, so small files never wait behind large ones.
pub(crate) struct Sender {
    light_client: Arc<LightClient>,
    small_file_permits: Semaphore,
    medium_file_permits: Semaphore,
    large_file_permits: Semaphore,
    small_file_delay: HedgeDelay,
    streamed_file_delay: HedgeDelay,
}

impl Sender {
    /// Creates a sender with no running transfers.
    pub fn new(light_client: Arc<LightClient>) -> Self {
        let time_unit = light_client.network.time_unit();
        Self {
            light_client,
            small_file_permits: Semaphore::new(3072),
            medium_file_permits: Semaphore::new(32),
            large_file_permits: Semaphore::new(4),
            small_file_delay: HedgeDelay::new(time_unit / 2, 8 * time_unit),
            streamed_file_delay: HedgeDelay::new(time_unit, time_unit),
        }
    }

    /// Signs deal number `sequence` for `request` and tries each operator at most once.
    ///
    /// A look-up found no such deal when the final block was at `lookup_tick`.
    pub(super) async fn send_deal(&self, request: &UploadRequest, sequence: u32, lookup_tick: Tick) -> SendReport {
        let size = request.digest.size;
        let _permit = if size <= MAX_SMALL_FILE_SIZE {
            self.small_file_permits.acquire_many(size.div_ceil(SMALL_FILE_PERMIT_SIZE).max(1) as u32).await
        } else if size <= MAX_MEDIUM_FILE_SIZE {
            self.medium_file_permits.acquire().await
        } else {
            self.large_file_permits.acquire().await
        };
        let network = &self.light_client.network;
        // The deal expires before the ledger can forget the id of a duplicate that the look-up did not cover.
        let lifetime = compute_deal_lifetime(network.parameters(), size);
        let max_lag_ticks = MAX_LAG_BLOCKS * network.parameters().max_ticks_per_block();
        let expiry_tick =
            (lookup_tick + lifetime).saturating_sub(max_lag_ticks.saturating_sub(lifetime).max(MAX_LAG_BLOCKS));
        if self.light_client.status.borrow().finalized_tick + lifetime / 2 > expiry_tick {
            let message = format!("the upload has been queued since tick {lookup_tick}");
            return SendReport { result: Err(ClientError::Unavailable(message)), live_expiry_tick: None };
        }
        let (account_id, file_id, sha256) = (request.account.id, request.digest.file_id, request.digest.sha256);
        let deal = Deal { account_id, file_id, sha256, size, sequence, expiry_tick };
        let transfer = Transfer {
            deal: deal.sign(&network.id(), &request.account.keyring),
            content: &request.content,
            stall_timeout: (3 * network.time_unit()).max(Duration::from_secs(8)),
            unrefused_count: AtomicUsize::new(0),
            content_error: Arc::default(),
        };
        let result = Box::pin(self.try_operators(&transfer)).await;
        SendReport { result, live_expiry_tick: (transfer.unrefused_count.into_inner() > 0).then_some(expiry_tick) }
    }

    async fn try_operators(&self, transfer: &Transfer<'_>) -> Result<(), ClientError> {
        let size = transfer.deal.deal.size;
        let (bytes, delay, max_concurrency) = if size <= MAX_SMALL_FILE_SIZE {
            let bytes = transfer.content.read_range(0, size as usize).await;
            (Some(bytes.map_err(|error| convert_read_error(&error))?), &self.small_file_delay, 3)
        } else {
            (None, &self.streamed_file_delay, 1)
        };
        let directory = &self.light_client.directory;
        let call_node = |node| transfer.send_to_node(node, bytes.clone());
        let mut hedge = Hedge::new(directory.list_operators(), delay, call_node).with_max_concurrency(max_concurrency);
        let (mut busy_count, mut refusal_count) = (0, 0);
        while busy_count < MAX_BUSY_RESPONSES
            && let Some((_, result)) = hedge.wait_for_result().await
        {
            if let Some(error) = transfer.content_error.lock().take() {
                return Err(error);
            }
            let refusal = match result {
                Ok(_) => return Ok(()),
                Err(CallError::Refused(refusal)) => refusal,
                Err(_) => continue,
            };
            match refusal.code {
                ErrorCode::AlreadyRecorded => return Ok(()),
                ErrorCode::Busy | ErrorCode::BadExpiry => busy_count += 1,
                ErrorCode::InsufficientBalance
                | ErrorCode::BadSignature
                | ErrorCode::DigestMismatch
                | ErrorCode::FileTooLarge => refusal_count += 1,
                _ => {}
            }
            if refusal_count >= directory.get_quorum().min(3) {
                return Err(ClientError::Refused(refusal));
            }
        }
        Err(hedge.build_error("three acknowledgements"))
    }
}

/// Content that is gone or forbidden fails the upload. Any other error, such as too many open files, may pass.
fn convert_read_error(error: &std::io::Error) -> ClientError {
    use std::io::ErrorKind::{NotFound, PermissionDenied, UnexpectedEof};

    let permanent_error = ClientError::Content(error.to_string());
    match error.kind() {
        NotFound | PermissionDenied | UnexpectedEof => permanent_error,
        _ => ClientError::Unavailable(permanent_error.to_string()),
    }
}

/// One signed deal on its way to operators.
struct Transfer<'a> {
    deal: SignedDeal,
    content: &'a Content,
    /// The longest time in which an operator may accept no bytes.
    stall_timeout: Duration,
    /// The number of operators that may have received the deal and have not refused it.
    unrefused_count: AtomicUsize,
    /// A local read error, which the HTTP client would report as a connection failure.
    content_error: Arc<Mutex<Option<ClientError>>>,
}

impl Transfer<'_> {
    async fn send_to_node(&self, node: Arc<Node>, bytes: Option<Bytes>) -> Result<UploadResponse, CallError> {
        let size = self.deal.deal.size;
        let sent_length = Arc::new(AtomicU64::new(if bytes.is_some() { size } else { 0 }));
        let body = bytes.map_or_else(|| self.build_streaming_body(sent_length.clone()), reqwest::Body::from);
        self.unrefused_count.fetch_add(1, Ordering::Relaxed);
        let result = tokio::select! {
            result = node.send_upload(&self.deal, body) => result,
            () = self.wait_for_stall(&sent_length) => Err(CallError::Timeout),
        };
        let is_refused = match &result {
            Err(CallError::Connect(_)) => true,
            Err(CallError::Refused(error)) => {
                !matches!(error.code, ErrorCode::AlreadyRecorded | ErrorCode::Unavailable)
            }
            // No holder acknowledges a deal without all of its bytes.
            Err(_) => sent_length.load(Ordering::Relaxed) < size,
            Ok(_) => false,
        };
        self.unrefused_count.fetch_sub(is_refused.into(), Ordering::Relaxed);
        result
    }

    /// Completes when the body has stopped advancing, or has been sent and the response is overdue.
    async fn wait_for_stall(&self, sent_length: &AtomicU64) {
        let size = self.deal.deal.size;
        loop {
            let previous_length = sent_length.load(Ordering::Relaxed);
            tokio::time::sleep(self.stall_timeout).await;
            if previous_length == size {
                return tokio::time::sleep(Duration::from_secs_f64(size as f64 / MIN_REPLICATION_RATE)).await;
            }
            if sent_length.load(Ordering::Relaxed) == previous_length {
                return;
            }
        }
    }

    fn build_streaming_body(&self, sent_length: Arc<AtomicU64>) -> reqwest::Body {
        let size = self.deal.deal.size;
        let state = (self.content.clone(), self.content_error.clone(), sent_length);
        reqwest::Body::wrap_stream(futures::stream::try_unfold(state, move |state| async move {
            let (content, content_error, sent_length) = &state;
            let position = sent_length.load(Ordering::Relaxed);
            let length = STREAM_CHUNK_LENGTH.min(size - position);
            if length == 0 {
                return std::io::Result::Ok(None);
            }
            let chunk = (content.read_range(position, length as usize).await)
                .inspect_err(|error| *content_error.lock() = Some(convert_read_error(error)))?;
            sent_length.store(position + length, Ordering::Relaxed);
            Ok(Some((chunk, state)))
        }))
    }
}
