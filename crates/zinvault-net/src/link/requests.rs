//! Requests and responses of one protocol, pipelined on one long-lived stream.
//!
//! A frame's tag is the request id. Responses may come in any order.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::AsyncReadExt;
use libp2p::Stream;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::Link;
use super::frame::{FrameReceiver, Outbox, QueuedFrame, read_frame, write_frames};
use crate::{InboundRequest, MAX_BODY_LENGTH, Protocol, RequestError};

/// Set in a response's tag when the request was refused.
const REFUSED_FLAG: u64 = 1 << 63;
/// With this many responses of one protocol not yet written to a peer, its further requests are not read.
const MAX_OPEN_REQUEST_COUNT: usize = 24;

/// The requesting side of a stream.
pub(super) struct Requester {
    outbox: Outbox,
    next_request_id: AtomicU64,
    pending: Mutex<HashMap<u64, oneshot::Sender<Bytes>>>,
}

/// Forgets a request when its caller stops waiting.
struct PendingRequest<'a>(&'a Requester, u64);

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.0.pending.lock().remove(&self.1);
    }
}

impl Requester {
    /// Opens the stream for `protocol` in the background.
    pub fn start(link: &Arc<Link>, protocol: Protocol) -> Arc<Self> {
        let (outbox, frames) = Outbox::new();
        let requester = Arc::new(Self { outbox, next_request_id: AtomicU64::new(0), pending: Mutex::default() });
        link.spawn_task(requester.clone().run(link.clone(), protocol, frames));
        requester
    }

    async fn run(self: Arc<Self>, link: Arc<Link>, protocol: Protocol, frames: FrameReceiver) -> io::Result<()> {
        let (mut reader, writer) = link.open_stream(protocol as u8).await?.split();
        let read_responses = async {
            loop {
                let (tag, body) = read_frame(&mut reader).await?;
                link.record_use();
                let caller = self.pending.lock().remove(&(tag & !REFUSED_FLAG));
                if let Some(caller) = caller.filter(|_| tag & REFUSED_FLAG == 0) {
                    let _ = caller.send(body);
                }
            }
        };
        tokio::select! {
            result = write_frames(writer, frames) => result,
            result = read_responses => result,
        }
    }

    pub async fn request(&self, body: Bytes) -> Result<Bytes, RequestError> {
        let (caller, response) = oneshot::channel();
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        self.pending.lock().insert(request_id, caller);
        let _pending = PendingRequest(self, request_id);
        if !self.outbox.push(request_id, body).await {
            return Err(RequestError::Disconnected);
        }
        response.await.map_err(|_| RequestError::Refused)
    }
}

/// Answers one request. Dropping it gives the sender [`RequestError::Refused`].
#[derive(Debug)]
pub struct Responder {
    request_id: u64,
    permit: Option<OwnedSemaphorePermit>,
    frames: mpsc::UnboundedSender<QueuedFrame>,
}

impl Responder {
    /// Sends `body`. A body above [`MAX_BODY_LENGTH`] refuses the request.
    pub fn respond(mut self, body: impl Into<Bytes>) {
        let body = body.into();
        if body.len() <= MAX_BODY_LENGTH {
            self.queue_frame(self.request_id, body);
        } else {
            tracing::error!(length = body.len(), "response exceeds the limit of {MAX_BODY_LENGTH} bytes");
        }
    }

    fn queue_frame(&mut self, tag: u64, body: Bytes) {
        if let Some(permit) = self.permit.take() {
            // Fails only if the connection has closed.
            let _ = self.frames.send(QueuedFrame { tag, body, _permit: permit });
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.queue_frame(self.request_id | REFUSED_FLAG, Bytes::new());
    }
}

/// Passes the requests on `stream` to the application and writes its responses.
pub(super) async fn serve_requests(link: &Link, protocol: Protocol, stream: Stream) -> io::Result<()> {
    let (mut reader, writer) = stream.split();
    let (frames, frame_receiver) = mpsc::unbounded_channel();
    let open_requests = Arc::new(Semaphore::new(MAX_OPEN_REQUEST_COUNT));
    let read_requests = async {
        loop {
            let permit = open_requests.clone().acquire_owned().await.ok();
            let (request_id, body) = read_frame(&mut reader).await?;
            link.record_use();
            let responder = Responder { request_id, permit, frames: frames.clone() };
            link.shared.deliver_request(protocol, InboundRequest { peer: link.peer, body, responder });
        }
    };
    tokio::select! {
        result = write_frames(writer, frame_receiver) => result,
        result = read_requests => result,
    }
}
