//! Follows each request to the end of its response, for the access log, the metrics and a stop of the gateway.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, MatchedPath, Query, Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::wire::WireError;
use zinvault_http::discard_body;
use zinvault_ledger::ids::{AccountId, FileId};

use super::Services;
use super::extract::authenticate_caller;
use crate::authorization::Caller;
use crate::metrics::{OperationLabels, ResponseLabels};

/// Longer texts of a request are cut.
const MAX_TEXT_LENGTH: usize = 1024;
/// nginx's status for a client that has left before the response.
const CLIENT_LEFT_STATUS: u16 = 499;
const UNKNOWN_OPERATION: &str = "other";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Api {
    Http,
    S3,
}

/// A line of the access log. It has no query and no credential, since a presigned URL is a secret too.
#[derive(Default, Serialize)]
struct Record {
    time: String,
    client: Option<SocketAddr>,
    forwarded_for: Option<String>,
    token: Option<String>,
    account_id: Option<AccountId>,
    api: &'static str,
    operation: String,
    method: String,
    path: String,
    /// The path in the catalog.
    name: Option<String>,
    file_id: Option<FileId>,
    status: u16,
    received_bytes: u64,
    sent_bytes: u64,
    duration_ms: u64,
    user_agent: Option<String>,
}

/// A request in progress, which is an extension of it. Dropping the last handle records it.
pub(super) struct Observation {
    services: Arc<Services>,
    start_time: Instant,
    record: Mutex<Record>,
    _shutdown_token: Option<TaskTrackerToken>,
}

fn copy_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_TEXT_LENGTH)]).into_owned()
}

impl Observation {
    fn new(services: Arc<Services>, api: Api, request: &Request, token: Option<TaskTrackerToken>) -> Self {
        let copy_header = |name| request.headers().get(name).map(|value: &HeaderValue| copy_text(value.as_bytes()));
        let record = Record {
            time: format_timestamp(get_current_time_ms()),
            client: request.extensions().get().map(|ConnectInfo::<SocketAddr>(address)| *address),
            forwarded_for: copy_header("x-forwarded-for"),
            api: if api == Api::Http { "http" } else { "s3" },
            operation: UNKNOWN_OPERATION.into(),
            method: copy_text(request.method().as_str().as_bytes()),
            path: copy_text(request.uri().path().as_bytes()),
            status: CLIENT_LEFT_STATUS,
            user_agent: copy_header("user-agent"),
            ..Record::default()
        };
        services.request_metrics.in_progress.inc();
        let observation = Self { services, start_time: Instant::now(), record: record.into(), _shutdown_token: token };
        if api == Api::Http {
            observation.describe_http_request(request);
        }
        observation
    }

    fn describe_http_request(&self, request: &Request) {
        #[derive(Deserialize)]
        struct Parameters {
            name: String,
        }
        let method = request.method();
        let route = request.extensions().get::<MatchedPath>();
        let route = route.filter(|_| [Method::GET, Method::HEAD, Method::POST, Method::OPTIONS].contains(method));
        let operation = route.map(|route| format!("{method} {}", route.as_str()));
        let parse_query = |_| Query::<Parameters>::try_from_uri(request.uri()).ok();
        let name = request.uri().query().and_then(parse_query).map(|query| query.0.name);
        let has_token = request.headers().contains_key(header::AUTHORIZATION);
        let caller = has_token.then(|| authenticate_caller(&self.services, request.headers()).ok()).flatten();
        let name = name.as_deref().unwrap_or_default().as_bytes();
        self.describe_request(operation.as_deref().unwrap_or(UNKNOWN_OPERATION), name, caller.as_ref());
    }

    /// Adds what only the API knows. `operation` must be one of a fixed set.
    pub fn describe_request(&self, operation: &str, name: &[u8], caller: Option<&Caller>) {
        let mut record = self.record.lock();
        (record.operation, record.name) = (operation.to_owned(), (!name.is_empty()).then(|| copy_text(name)));
        (record.token, record.account_id) = caller.map(|it| (it.get_name().to_owned(), it.get_account_id())).unzip();
    }
}

impl Drop for Observation {
    fn drop(&mut self) {
        let (record, metrics, duration) =
            (self.record.get_mut(), &self.services.request_metrics, self.start_time.elapsed());
        record.duration_ms = duration.as_millis() as u64;
        self.services.access_log.push_record(record);
        metrics.in_progress.dec();
        metrics.received_bytes.get_or_create(&[("api", record.api)]).inc_by(record.received_bytes);
        metrics.sent_bytes.get_or_create(&[("api", record.api)]).inc_by(record.sent_bytes);
        let operation = OperationLabels { api: record.api, operation: std::mem::take(&mut record.operation) };
        metrics.durations.get_or_create(&operation).observe(duration.as_secs_f64());
        metrics.responses.get_or_create(&ResponseLabels { operation, status: record.status }).inc();
    }
}

/// Keeps a request in progress until these bytes of its response are written.
struct ObservedBytes {
    bytes: Bytes,
    _observation: Arc<Observation>,
}

impl AsRef<[u8]> for ObservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Counts the bytes of a request's or a response's body.
struct ObservedBody {
    body: Body,
    observation: Arc<Observation>,
    is_response: bool,
}

impl HttpBody for ObservedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let result = ready!(Pin::new(&mut self.body).poll_frame(context));
        let count_bytes = |bytes: Bytes| {
            if !self.is_response {
                self.observation.record.lock().received_bytes += bytes.len() as u64;
                return bytes;
            }
            self.observation.record.lock().sent_bytes += bytes.len() as u64;
            Bytes::from_owner(ObservedBytes { bytes, _observation: self.observation.clone() })
        };
        Poll::Ready(result.map(|result| result.map(|frame| frame.map_data(count_bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Finds the file that the response to an upload or an S3 request names.
fn find_file_id(headers: &HeaderMap) -> Option<FileId> {
    let text = headers.get("x-zinvault-file-id").or(headers.get(header::LOCATION))?.to_str().ok()?;
    text.split('/').find_map(|part| part.parse().ok())
}

fn build_refusal(api: Api, error: WireError) -> Response {
    let response = if api == Api::Http { error.into_response() } else { super::s3::build_error_response(error) };
    ([(header::CONNECTION, "close")], response).into_response()
}

/// The outermost middleware of both APIs.
pub(super) async fn observe_request(
    State((services, api)): State<(Arc<Services>, Api)>,
    mut request: Request,
    next: Next,
) -> Response {
    let mut admission = services.shutdown.admit_request(request.method().is_safe());
    let token = admission.as_mut().ok().and_then(Option::take);
    let observation = Arc::new(Observation::new(services.clone(), api, &request, token));
    request.extensions_mut().insert(observation.clone());
    let request =
        request.map(|body| Body::new(ObservedBody { body, observation: observation.clone(), is_response: false }));
    let result = match admission {
        Ok(_) => services.shutdown.run_handler(next.run(request)).await,
        Err(refusal) => {
            let (parts, body) = request.into_parts();
            discard_body(&parts.headers, body.into_data_stream());
            Err(refusal)
        }
    };
    let response = result.unwrap_or_else(|refusal| build_refusal(api, refusal));
    {
        let mut record = observation.record.lock();
        (record.status, record.file_id) = (response.status().as_u16(), find_file_id(response.headers()));
    }
    response.map(|body| Body::new(ObservedBody { body, observation, is_response: true }))
}
