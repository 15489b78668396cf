//! Checks of a request before `s3s` sees it: unsigned headers, and the bodies that it would buffer without a limit.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, header};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use s3s::{HttpRequest, S3Result, s3_error};
use tokio::time::{Sleep, sleep};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::{convert_body_error, discard_body};

use super::object::{get_header, join_repeated_headers};
use super::parameters::parse_query;
use crate::admission::Reservation;
use crate::http::body::{BUFFER_LENGTH, PART_TIMEOUT, SLOW_BUFFER_LENGTH};

/// A body is stalled if fewer bytes arrive in a [`PART_TIMEOUT`].
const MIN_PROGRESS_LENGTH: usize = 4 << 10;

/// What a request's handler shares with its undecoded body.
#[derive(Default)]
pub(super) struct BodyState {
    /// The bytes that `s3s` has read and not passed on. It keeps a whole chunk of an `aws-chunked` body.
    pub buffered_length: u64,
    pub buffer_reservation: Option<Reservation>,
    /// Why the body ended early. `s3s` does not pass that on.
    pub error: Option<WireError>,
    /// Set for `DeleteObjects`, whose handler does not see the bytes. `s3s` limits their number.
    pub xml_body: Option<Vec<u8>>,
}

pub(super) type SharedBodyState = Arc<Mutex<BodyState>>;

struct UndecodedBody {
    /// `None` after the end.
    chunks: Option<BodyDataStream>,
    /// Only `Expect`.
    headers: HeaderMap,
    state: SharedBodyState,
    stall_timer: Option<Pin<Box<Sleep>>>,
    /// The bytes that have arrived since `stall_timer` started.
    progress_length: usize,
}

impl UndecodedBody {
    fn new(body: Body, headers: HeaderMap, state: SharedBodyState) -> Self {
        Self { chunks: Some(body.into_data_stream()), headers, state, stall_timer: None, progress_length: 0 }
    }

    /// Completes once the body is stalled inside a chunk whose memory the account's other uploads need.
    ///
    /// `s3s` releases no part of an incomplete chunk, so only the end of the request frees that memory.
    fn poll_eviction(&mut self, context: &mut Context<'_>) -> Poll<WireError> {
        let BodyState { buffered_length, buffer_reservation, error, .. } = &mut *self.state.lock();
        let Some(reservation) = buffer_reservation else { return Poll::Pending };
        reservation.shrink_to(*buffered_length);
        if *buffered_length <= SLOW_BUFFER_LENGTH {
            return Poll::Pending;
        }
        loop {
            if self.stall_timer.is_none() || self.progress_length >= MIN_PROGRESS_LENGTH {
                (self.stall_timer, self.progress_length) = (None, 0);
            }
            ready!(self.stall_timer.get_or_insert_with(|| Box::pin(sleep(PART_TIMEOUT))).as_mut().poll(context));
            self.stall_timer = None;
            if !reservation.has_room_for(2 * BUFFER_LENGTH) {
                let message = format!(
                    "the body stalled after {buffered_length} bytes of a chunk, and other uploads need its buffer"
                );
                return Poll::Ready(error.insert(WireError::new(ErrorCode::Busy, message)).clone());
            }
        }
    }
}

impl Stream for UndecodedBody {
    type Item = Result<Bytes, WireError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let poll = self.chunks.as_mut().map_or(Poll::Ready(None), |chunks| chunks.poll_next_unpin(context));
        if poll.is_pending() {
            return self.poll_eviction(context).map(|error| Some(Err(error)));
        }
        let Some(result) = ready!(poll) else {
            self.chunks = None;
            return Poll::Ready(None);
        };
        self.progress_length += result.as_ref().map_or(0, Bytes::len);
        let state = &mut *self.state.lock();
        let result = result.map_err(convert_body_error).and_then(|bytes| {
            state.buffered_length += bytes.len() as u64;
            state.xml_body.iter_mut().for_each(|xml_body| xml_body.extend_from_slice(&bytes));
            state.buffer_reservation.iter_mut().try_for_each(|it| it.try_grow_to(state.buffered_length)).map(|()| bytes)
        });
        Poll::Ready(Some(result.inspect_err(|error| state.error = Some(error.clone()))))
    }
}

impl Drop for UndecodedBody {
    fn drop(&mut self) {
        if let Some(chunks) = self.chunks.take() {
            discard_body(&self.headers, chunks);
        }
    }
}

/// Checks `request`, and adds a [`SharedBodyState`] to its extensions.
pub(super) fn admit_request(request: Request) -> S3Result<HttpRequest> {
    let ((mut parts, body), state) = (request.into_parts(), SharedBodyState::default());
    let body = if body.size_hint().exact() == Some(0) {
        s3s::Body::empty()
    } else {
        let expectation = parts.headers.get(header::EXPECT).map(|value| (header::EXPECT, value.clone()));
        let body = UndecodedBody::new(body, HeaderMap::from_iter(expectation), state.clone());
        s3s::Body::http_body_unsync(Body::from_stream(body))
    };
    check_request_form(&parts)?;
    check_signed_headers(&parts)?;
    join_repeated_headers(&mut parts.headers);
    if parts.method == Method::POST && find_parameter(&parts, "delete").is_some() {
        state.lock().xml_body = Some(Vec::new());
    }
    parts.extensions.insert(state);
    Ok(HttpRequest::from_parts(parts, body))
}

fn find_parameter(parts: &Parts, name: &str) -> Option<String> {
    parse_query(&parts.uri).into_iter().find_map(|(key, value)| (key == name).then_some(value))
}

fn check_request_form(Parts { method, headers, .. }: &Parts) -> S3Result {
    let has_text = |name, text| get_header(headers, name).is_some_and(|value| value.to_lowercase().contains(text));
    // `s3s` reads a form into memory before it knows the sender.
    if method == Method::POST && has_text("content-type", "multipart/form-data") {
        return Err(s3_error!(NotImplemented, "uploads from HTML forms are not implemented; use a presigned PUT"));
    }
    // `s3s` accepts this signature at any later time. Presigned URLs of version 2, boto3's default, do expire.
    if get_header(headers, "authorization").is_some_and(|value| value.starts_with("AWS ")) {
        return Err(s3_error!(InvalidRequest, "signature version 2 is not supported; use AWS4-HMAC-SHA256"));
    }
    let is_chunked =
        headers.contains_key("x-amz-decoded-content-length") || has_text("content-encoding", "aws-chunked");
    if is_chunked && method == Method::PUT && !has_text("x-amz-content-sha256", "streaming-") {
        return Err(s3_error!(InvalidRequest, "an aws-chunked body needs a STREAMING value in x-amz-content-sha256"));
    }
    if get_header(headers, "transfer-encoding").is_some_and(|value| !value.eq_ignore_ascii_case("chunked")) {
        return Err(s3_error!(NotImplemented, "the only implemented Transfer-Encoding is chunked"));
    }
    Ok(())
}

fn check_signed_headers(parts: &Parts) -> S3Result {
    let get_header_list =
        || get_header(&parts.headers, "authorization")?.split_once("SignedHeaders=")?.1.split(',').next();
    let signed_names = find_parameter(parts, "X-Amz-SignedHeaders").or_else(|| get_header_list().map(str::to_owned));
    for name in parts.headers.keys() {
        let suffix = name.as_str().strip_prefix("x-amz-");
        // Otherwise a presigned PUT could be turned into a copy of any key.
        let is_unsigned = signed_names.as_ref().is_some_and(|names| !names.split(';').any(|signed| name == signed));
        if is_unsigned && suffix.is_some_and(|suffix| !["content-sha256", "user-agent"].contains(&suffix)) {
            return Err(s3_error!(AccessDenied, "the header {name} is not signed"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use tokio::time::timeout;

    use super::*;
    use crate::admission::Quota;

    /// Returns a body that has delivered [`BUFFER_LENGTH`] bytes of a chunk, and then stalls.
    async fn start_stalled_body(quota: &Arc<Quota>) -> UndecodedBody {
        let chunks = stream::iter([Ok::<_, WireError>(vec![0; BUFFER_LENGTH as usize])]).chain(stream::pending());
        let mut body = UndecodedBody::new(Body::from_stream(chunks), HeaderMap::new(), SharedBodyState::default());
        body.state.lock().buffer_reservation = quota.try_reserve(Default::default(), 0).ok();
        body.next().await.unwrap().unwrap();
        body
    }

    #[tokio::test(start_paused = true)]
    async fn body_that_stalls_between_chunks_keeps_no_buffer() {
        let quota = Quota::new("bytes", 16 * BUFFER_LENGTH);
        let mut body = start_stalled_body(&quota).await;
        body.state.lock().buffered_length = 0;
        assert!(timeout(PART_TIMEOUT, body.next()).await.is_err());
        assert_eq!(quota.get_usage(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn body_that_stalls_in_a_chunk_ends_only_if_its_account_has_no_buffer_left() {
        let quota = Quota::new("bytes", 16 * BUFFER_LENGTH);
        let mut body = start_stalled_body(&quota).await;
        assert!(timeout(3 * PART_TIMEOUT, body.next()).await.is_err());
        let _other_uploads = quota.try_reserve(Default::default(), 8 * BUFFER_LENGTH).unwrap();
        let result = timeout(2 * PART_TIMEOUT, body.next()).await.expect("the body keeps its buffer");
        assert_eq!(result.unwrap().unwrap_err().code, ErrorCode::Busy);
    }
}
