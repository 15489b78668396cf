//! Counts the bytes of HTTP clients, and holds their requests and responses to the node's bandwidth limits.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body::{Frame, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use zinvault_net::PeerNetwork;
use zinvault_net::bandwidth::{Bandwidth, Direction, MAX_UNLIMITED_LENGTH, TrafficClass};
use zinvault_wire::{
    DealSegmentRequest, ErrorCode, ReadRequest, RecoverSegmentRequest, Request as _, SegmentRequest,
    SignedOwnerRequest, WireError,
};

/// Above this backlog, reads are refused. It exceeds one client's window, so a lone holder serves it at any limit.
const MAX_WAITING_READ_BYTES: u64 = 32 << 20;
/// A long body is passed on in pieces of this length, so that its client sees progress.
const PIECE_LENGTH: usize = 64 << 10;
const READ_PATHS: [&str; 7] = [
    ReadRequest::PATH,
    SegmentRequest::PATH,
    RecoverSegmentRequest::PATH,
    DealSegmentRequest::PATH,
    SignedOwnerRequest::<SegmentRequest>::PATH,
    SignedOwnerRequest::<RecoverSegmentRequest>::PATH,
    SignedOwnerRequest::<DealSegmentRequest>::PATH,
];

/// Makes the bodies of `router` wait for the limits of `bandwidth`, if it has any.
pub(super) fn add_limits(router: Router, bandwidth: &Bandwidth) -> Router {
    match bandwidth.is_limited(Direction::Inbound) || bandwidth.is_limited(Direction::Outbound) {
        true => router.layer(from_fn_with_state(bandwidth.clone(), limit_bodies)),
        false => router,
    }
}

async fn limit_bodies(State(bandwidth): State<Bandwidth>, request: Request, next: Next) -> Response {
    let is_read = READ_PATHS.contains(&request.uri().path());
    // Receipts and proofs are on an upload's path.
    let class = if is_read { TrafficClass::PublicRead } else { TrafficClass::Upload };
    let find_refusal = || {
        let is_refused = is_read && bandwidth.count_waiting_bytes(Direction::Outbound, class) > MAX_WAITING_READ_BYTES;
        is_refused.then(|| WireError::new(ErrorCode::Busy, "the node is at its bandwidth limit").into_response())
    };
    if let Some(refusal) = find_refusal() {
        return refusal;
    }
    let response =
        next.run(request.map(|body| limit_body(body, &bandwidth, Direction::Inbound, TrafficClass::Upload))).await;
    // Concurrent reads have all passed the first check.
    find_refusal().unwrap_or_else(|| response.map(|body| limit_body(body, &bandwidth, Direction::Outbound, class)))
}

fn limit_body(body: Body, bandwidth: &Bandwidth, direction: Direction, class: TrafficClass) -> Body {
    let (length, is_read) = (body.size_hint().exact(), class == TrafficClass::PublicRead);
    let is_short = length.is_some_and(|length| length <= MAX_UNLIMITED_LENGTH as u64);
    if !bandwidth.is_limited(direction) || is_short && !is_read {
        return body;
    }
    Body::new(LimitedBody { body, bandwidth: bandwidth.clone(), direction, class, unpaid: Bytes::new(), payment: None })
}

/// Bytes count as waiting only while their frame does, since a client that stops reading could otherwise fake a backlog.
struct LimitedBody {
    body: Body,
    bandwidth: Bandwidth,
    direction: Direction,
    class: TrafficClass,
    /// What has been taken from `body` and not passed on.
    unpaid: Bytes,
    /// The wait for the first piece of `unpaid`.
    payment: Option<BoxFuture<'static, ()>>,
}

impl HttpBody for LimitedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let this = self.get_mut();
        while this.unpaid.is_empty() {
            match ready!(Pin::new(&mut this.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(bytes)) => this.unpaid = bytes,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        let length = this.unpaid.len().min(PIECE_LENGTH);
        let further_length = this.unpaid.len() - length;
        let start_payment =
            || this.bandwidth.wait_for_tokens(this.direction, this.class, length, further_length).boxed();
        let payment = this.payment.get_or_insert_with(start_payment);
        ready!(payment.as_mut().poll(context));
        this.payment = None;
        Poll::Ready(Some(Ok(Frame::data(this.unpaid.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.unpaid.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let remaining = self.body.size_hint().exact();
        remaining.map_or_else(SizeHint::new, |length| SizeHint::with_exact(length + self.unpaid.len() as u64))
    }
}

/// A client's socket that adds its traffic to the network's statistics.
pub(super) struct CountedSocket<S> {
    pub(super) socket: S,
    pub(super) network: PeerNetwork,
}

impl<S: AsyncRead + Unpin> AsyncRead for CountedSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let old_length = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let length = buffer.filled().len() - old_length;
        self.network.statistics().http_received_bytes.fetch_add(length as u64, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CountedSocket<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, buffers))?;
        self.network.statistics().http_sent_bytes.fetch_add(length as u64, Ordering::Relaxed);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
