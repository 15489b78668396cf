//! Calls to one node, and the record of its recent failures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use borsh::BorshDeserialize;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::http::request::Builder;
use hyper::{Method, header};
use hyper_util::client::proxy::matcher::Intercept;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use zinvault_ledger::codec;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::{NetworkId, OperatorId, VolumeId};
use zinvault_ledger::version::UnsupportedVersion;
use zinvault_upload::NodeHealth;

use super::holder_rank::TransferHistory;
use super::latency::RoundTrip;
use super::pools::{Body, ConnectionPools, Pool, build_body};
use super::upload_groups::UploadGroups;
use super::{clock, progress};
use crate::wire::{self, ErrorBody, ErrorCode, NodeReport, Request, UploadResponse, WireError};

/// The longest wait for a response's headers, and for each further part of its body.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// The longest time for a whole response body.
const BODY_TIMEOUT: Duration = Duration::from_secs(120);
const URL_CHECK_LIFETIME: Duration = Duration::from_secs(300);
const EARLY_UPLOAD_PAUSE: Duration = Duration::from_secs(300);
const MAX_SHORT_RESPONSE_LENGTH: usize = 4096;

/// The [`wire::SEALING_WAIT_HEADER`] of an accepted upload, which earlier releases omit.
pub(crate) type SealingWait = Option<u64>;

type Response = hyper::Response<Incoming>;

/// Why one call to one node failed.
#[derive(Debug, Clone, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Version(UnsupportedVersion),
    /// The request was not sent.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The node may have received the request.
    #[error("the connection failed: {0}")]
    Interrupted(String),
    /// The node may have received the request.
    #[error("the request timed out")]
    Timeout,
    /// The node answered with an error.
    #[error(transparent)]
    Refused(WireError),
    /// The response is malformed, out of date or fails verification.
    #[error("invalid response: {0}")]
    Invalid(String),
}

impl CallError {
    /// Creates an [`CallError::Invalid`].
    pub fn from_invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }

    /// Creates a [`CallError::Refused`] whose message is safe to print.
    pub(super) fn from_refusal(mut error: WireError) -> Self {
        error.message.retain(|character| !character.is_control());
        Self::Refused(error)
    }

    /// Returns whether other requests should avoid the node too.
    fn is_node_failure(&self) -> bool {
        match self {
            Self::Version(_) | Self::Connect(_) | Self::Interrupted(_) | Self::Timeout | Self::Invalid(_) => true,
            Self::Refused(error) => error.code == ErrorCode::Syncing,
        }
    }
}

fn describe_root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

impl From<tokio::time::error::Elapsed> for CallError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Timeout
    }
}

/// One node's HTTP endpoint.
#[derive(Debug)]
pub(crate) struct Node {
    /// `None` for a node from the configuration, which never counts toward a quorum.
    pub operator_id: Option<OperatorId>,
    pub url: String,
    /// Orders otherwise equal nodes, differently in each client.
    pub random_rank: u32,
    /// Measured by every call that the node answers without waiting.
    pub round_trip: RoundTrip,
    pub(super) transfers: TransferHistory,
    pub upload_groups: UploadGroups,
    /// Selects the pool for calls other than uploads.
    pub(super) is_preferred: AtomicBool,
    /// Selects the pool for audits instead.
    is_audited: AtomicBool,
    pools: Arc<ConnectionPools>,
    proxy: Option<Intercept>,
    /// Until then the URL counts as checked.
    url_check_expiry: Mutex<Option<Instant>>,
    early_upload_resume_time: Mutex<Option<Instant>>,
    health: Mutex<NodeHealth>,
    /// The [`wire::ARCHIVE_ROOM_HEADER`] of its last response, or `u64::MAX` if that had none.
    pub archive_room_bytes: Mutex<Option<u64>>,
}

impl Node {
    /// Creates the endpoint at the base URL `url`.
    pub fn new(operator_id: Option<OperatorId>, url: &str, pools: &Arc<ConnectionPools>) -> Arc<Self> {
        Arc::new(Self {
            operator_id,
            url: url.to_owned(),
            random_rank: rand::random(),
            round_trip: RoundTrip::default(),
            transfers: TransferHistory::default(),
            upload_groups: UploadGroups::default(),
            is_preferred: AtomicBool::new(false),
            is_audited: AtomicBool::new(false),
            pools: pools.clone(),
            proxy: pools.find_proxy(url),
            url_check_expiry: Mutex::new(None),
            early_upload_resume_time: Mutex::new(None),
            health: Mutex::default(),
            archive_room_bytes: Mutex::default(),
        })
    }

    /// Creates another endpoint of this node, whose calls use the connections for audits.
    pub fn clone_for_audits(&self) -> Arc<Self> {
        let node = Self::new(self.operator_id, &self.url, &self.pools);
        node.is_audited.store(true, Ordering::Relaxed);
        node
    }

    /// Sends `request` and decodes the response, without verifying it.
    pub async fn send_request<R: Request>(&self, request: &R) -> Result<R::Response, CallError> {
        self.send_long_poll(request, Duration::ZERO).await
    }

    /// Like [`Node::send_request`], for a request that the node may hold for `wait`.
    pub async fn send_long_poll<R: Request>(&self, request: &R, wait: Duration) -> Result<R::Response, CallError> {
        let is_preferred = self.is_preferred.load(Ordering::Relaxed);
        let pool = if is_preferred { &self.pools.preferred_queries } else { &self.pools.queries };
        let pool = if self.is_audited.load(Ordering::Relaxed) { &self.pools.audits } else { pool };
        self.send_pooled_request(pool, request, wait).await
    }

    /// Asks whether the node would take an upload, on a connection that the upload can then use.
    pub async fn request_admission(&self, request: &wire::AdmissionRequest) -> Result<(), CallError> {
        let start_time = Instant::now();
        self.send_pooled_request(&self.pools.uploads, request, READ_TIMEOUT).await?;
        // The round trip decides how many connections the upload uses.
        if self.round_trip.get_estimate().is_none() {
            self.round_trip.record_sample(start_time.elapsed());
        }
        Ok(())
    }

    /// Leaves an idle connection that an upload can use without a handshake, if the node answers.
    pub async fn open_upload_connection(&self) {
        let _ = self.send_pooled_request(&self.pools.uploads, &wire::UploadOrderRequest, Duration::ZERO).await;
    }

    /// Asks how many bytes the node has of an interrupted upload, on a connection that the upload can then use.
    pub async fn fetch_upload_offset(&self, request: &wire::UploadOffsetRequest) -> Result<u64, CallError> {
        self.send_pooled_request(&self.pools.uploads, request, READ_TIMEOUT).await
    }

    async fn send_pooled_request<R: Request>(
        &self,
        pool: &Pool,
        request: &R,
        wait: Duration,
    ) -> Result<R::Response, CallError> {
        let _permit = pool.permits.acquire().await;
        let call =
            self.send_http_request(pool, self.build_request(Method::POST, R::PATH), build_body(codec::encode(request)));
        let start_time = Instant::now();
        let response = timeout(wait + READ_TIMEOUT, call).await??;
        // A response to a long poll only bounds the round trip from above.
        if wait.is_zero() || self.round_trip.get_estimate().is_some_and(|estimate| start_time.elapsed() < estimate) {
            self.round_trip.record_sample(start_time.elapsed());
        }
        decode_response(response, R::MAX_RESPONSE_LENGTH).await
    }

    /// Fetches what the node says about itself.
    pub async fn fetch_report(&self) -> Result<NodeReport, CallError> {
        let report: NodeReport = self.fetch_json(wire::STATUS_PATH, MAX_SHORT_RESPONSE_LENGTH).await?;
        self.check_network_id(report.network_id).map(|()| report)
    }

    /// Fetches the JSON document at `path`, without verifying it.
    pub async fn fetch_json<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        max_length: usize,
    ) -> Result<T, CallError> {
        let _permit = self.pools.queries.permits.acquire().await;
        let request =
            self.send_http_request(&self.pools.queries, self.build_request(Method::GET, path), Body::default());
        let body = read_response(timeout(READ_TIMEOUT, request).await??, max_length).await?;
        serde_json::from_slice(&body).map_err(CallError::from_invalid)
    }

    /// Uploads `body` under `deal`. The caller applies the timeout, which depends on the file's size.
    pub async fn send_upload(
        &self,
        deal: &SignedDeal,
        volume_id: Option<VolumeId>,
        resumption: Option<wire::Resumption>,
        body: Body,
    ) -> Result<SealingWait, CallError> {
        let request = self
            .build_request(Method::POST, wire::UPLOAD_PATH)
            .header(wire::DEAL_HEADER, wire::encode_deal_header(deal))
            .header(header::CONTENT_LENGTH, deal.deal.body_length() - resumption.map_or(0, |it| it.offset));
        let header = resumption.as_ref().map(wire::encode_resumption_header);
        let request = header.into_iter().fold(request, |request, value| request.header(wire::RESUMPTION_HEADER, value));
        self.send_upload_request(request, volume_id, body).await
    }

    /// Like [`Node::send_upload`], for a file whose bytes follow in calls of [`Node::send_segments`].
    pub async fn send_parallel_upload(
        &self,
        deal: &SignedDeal,
        volume_id: Option<VolumeId>,
        resumption: wire::Resumption,
        catalog_entry: Option<bytes::Bytes>,
    ) -> Result<SealingWait, CallError> {
        let request = self
            .build_request(Method::POST, wire::PARALLEL_UPLOAD_PATH)
            .header(wire::DEAL_HEADER, wire::encode_deal_header(deal))
            .header(wire::RESUMPTION_HEADER, wire::encode_resumption_header(&resumption));
        self.send_upload_request(request, volume_id, build_body(catalog_entry.unwrap_or_default())).await
    }

    /// Sends `body`, which has segments of the upload that `upload` names, on a connection of its own.
    pub async fn send_segments(&self, upload: &wire::UploadOffsetRequest, body: Body) -> Result<(), CallError> {
        let request = self.build_request(Method::POST, wire::UPLOAD_SEGMENTS_PATH);
        let request = request.header(wire::UPLOAD_HEADER, wire::encode_upload_header(upload));
        let (body, _) = self.call_upload_route(request, None, body, 1).await?;
        codec::decode(&body, body.len()).map_err(CallError::from_invalid)
    }

    /// Like [`Node::send_upload`], for a `body` that has the deal at `deal_offset`.
    pub async fn send_early_upload(
        &self,
        volume_id: Option<VolumeId>,
        deal_offset: usize,
        body: Body,
    ) -> Result<SealingWait, CallError> {
        let request = self.build_request(Method::POST, wire::EARLY_UPLOAD_PATH);
        self.send_upload_request(request.header(wire::DEAL_OFFSET_HEADER, deal_offset), volume_id, body).await
    }

    /// Returns whether [`Node::send_early_upload`] is worth a try.
    pub fn accepts_early_uploads(&self) -> bool {
        self.early_upload_resume_time.lock().is_none_or(|time| time <= Instant::now())
    }

    /// Notes that the node seems to lack the route of early uploads.
    pub fn suspend_early_uploads(&self) {
        *self.early_upload_resume_time.lock() = Some(Instant::now() + EARLY_UPLOAD_PAUSE);
    }

    /// Sends `group`, and returns the error of each of its uploads that was refused.
    pub(super) async fn send_upload_group(
        &self,
        volume_id: Option<VolumeId>,
        group: wire::UploadGroup,
    ) -> Result<(Vec<Option<WireError>>, SealingWait), CallError> {
        let (body, upload_count) = (build_body(codec::encode(&group)), group.0.len());
        drop(group);
        let request = self.build_request(Method::POST, wire::UPLOAD_GROUP_PATH);
        let (body, wait) = self.call_upload_route(request, volume_id, body, upload_count).await?;
        let errors: Vec<_> = serde_json::from_slice(&body).map_err(CallError::from_invalid)?;
        if errors.len() != upload_count {
            return Err(CallError::Invalid(format!("it has {} results, expected {upload_count}", errors.len())));
        }
        Ok((errors, wait))
    }

    async fn send_upload_request(
        &self,
        request: Builder,
        volume_id: Option<VolumeId>,
        body: Body,
    ) -> Result<SealingWait, CallError> {
        let (body, wait) = self.call_upload_route(request, volume_id, body, 1).await?;
        codec::decode::<UploadResponse>(&body, body.len()).map_err(CallError::from_invalid)?;
        self.upload_groups.is_supported.store(wait.is_some(), Ordering::Relaxed);
        Ok(wait)
    }

    async fn call_upload_route(
        &self,
        request: Builder,
        volume_id: Option<VolumeId>,
        body: Body,
        upload_count: usize,
    ) -> Result<(Vec<u8>, SealingWait), CallError> {
        let _permit = self.pools.uploads.permits.acquire().await;
        let request = volume_id.into_iter().fold(request, |request, id| request.header(wire::VOLUME_HEADER, id));
        let response = self.send_http_request(&self.pools.uploads, request, body).await?;
        let wait = response.headers().get(wire::SEALING_WAIT_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        Ok((read_response(response, upload_count * MAX_SHORT_RESPONSE_LENGTH).await?, wait))
    }

    fn build_request(&self, method: Method, path: &str) -> Builder {
        let request = Builder::new().method(method).uri(format!("{}{path}", self.url.trim_end_matches('/')));
        let credentials = self.proxy.as_ref().and_then(Intercept::basic_auth);
        credentials.into_iter().fold(request, |request, value| request.header(header::PROXY_AUTHORIZATION, value))
    }

    async fn send_http_request(&self, pool: &Pool, request: Builder, body: Body) -> Result<Response, CallError> {
        if self.operator_id.is_some() && self.url_check_expiry.lock().is_none_or(|expiry| expiry < Instant::now()) {
            Box::pin(self.pools.check_operator_url(&self.url)).await.map_err(CallError::Connect)?;
            *self.url_check_expiry.lock() = Some(Instant::now() + URL_CHECK_LIFETIME);
        }
        let request = request.body(body).map_err(|error| CallError::Connect(error.to_string()))?;
        let response = pool.get_client().request(request).await.map_err(|error| {
            let cause = describe_root_cause(&error);
            match self.proxy.as_ref().and_then(|proxy| proxy.uri().host()) {
                _ if !error.is_connect() => CallError::Interrupted(cause),
                Some(host) => CallError::Connect(format!("http_proxy {host}: {cause}")),
                None => CallError::Connect(cause),
            }
        })?;
        let header = response.headers().get(wire::NETWORK_HEADER);
        header.and_then(|value| value.to_str().ok()?.parse().ok()).map_or(Ok(()), |id| self.check_network_id(id))?;
        let room = response.headers().get(wire::ARCHIVE_ROOM_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        *self.archive_room_bytes.lock() = Some(room.unwrap_or(u64::MAX));
        Ok(response)
    }

    fn check_network_id(&self, network_id: NetworkId) -> Result<(), CallError> {
        let expected_id = self.pools.network_id;
        if network_id == expected_id {
            return Ok(());
        }
        Err(CallError::Invalid(format!(
            "the node is in network {network_id}, but the genesis file is that of network {expected_id}"
        )))
    }

    /// Returns whether the node failed recently.
    pub fn is_backing_off(&self) -> bool {
        self.health.lock().is_backing_off(clock::read_ms())
    }

    /// Restarts the back-off of a node that has failed, so that one request probes it and the others keep avoiding it.
    pub fn record_attempt(&self) {
        self.health.lock().record_attempt(clock::read_ms());
    }

    /// Ends the back-off.
    pub fn record_success(&self) {
        self.health.lock().record_success();
    }

    /// Starts or doubles the back-off, if `error` is the node's fault.
    pub fn record_error(&self, error: &CallError) {
        tracing::debug!(url = self.url, %error, "node call failed");
        if error.is_node_failure() {
            self.health.lock().record_failure(clock::read_ms());
        }
    }
}

async fn decode_response<T: BorshDeserialize>(response: Response, max_length: usize) -> Result<T, CallError> {
    codec::decode(&read_response(response, max_length).await?, max_length).map_err(|error| match error {
        codec::DecodeError::Protocol(cause) => CallError::Version(cause),
        _ => CallError::from_invalid(error),
    })
}

async fn read_response(response: Response, max_length: usize) -> Result<Vec<u8>, CallError> {
    let status = response.status();
    let max_length = if status.is_success() { max_length } else { MAX_SHORT_RESPONSE_LENGTH };
    let body = timeout(BODY_TIMEOUT, read_body(response, max_length)).await??;
    if status.is_success() {
        return Ok(body);
    }
    Err(match serde_json::from_slice::<ErrorBody>(&body) {
        Ok(ErrorBody { error }) => {
            // The message reaches terminals and logs.
            CallError::from_refusal(error)
        }
        Err(_) => CallError::Invalid(format!("HTTP status {status} without an error body")),
    })
}

async fn read_body(mut response: Response, max_length: usize) -> Result<Vec<u8>, CallError> {
    let content_length = hyper::body::Body::size_hint(response.body()).exact();
    let mut body = Vec::with_capacity(content_length.unwrap_or(0).min(max_length as u64) as usize);
    progress::report_headers(content_length.unwrap_or(u64::MAX).min(max_length as u64));
    while let Some(frame) = timeout(READ_TIMEOUT, response.frame()).await? {
        let chunk =
            frame.map_err(|error| CallError::Interrupted(describe_root_cause(&error)))?.into_data().unwrap_or_default();
        if body.len() + chunk.len() > max_length {
            return Err(CallError::Invalid(format!("the body exceeds the limit of {max_length} bytes")));
        }
        progress::report_bytes(chunk.len());
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
