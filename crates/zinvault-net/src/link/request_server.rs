//! The serving side of one protocol on one link. Responses may leave in any order.

use std::io;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::AsyncReadExt;
use libp2p::Stream;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Link;
use super::data::{FrameKind, MAX_SHORT_FRAME_LENGTH};
use super::frame::{FrameReceiver, FrameSender, QueuedFrame, compute_cost, read_frame, write_frames};
use crate::bandwidth::Direction;
use crate::{InboundRequest, MAX_BODY_LENGTH, Protocol};

/// Set in a response's tag when the request was refused.
pub(super) const REFUSED_FLAG: u64 = 1 << 63;
/// The most bytes of unanswered long requests that a requester sends, and that a server lets wait.
pub(super) const REQUEST_WINDOW_BYTES: usize = 64 << 20;
/// With this many responses of one protocol not yet written to a peer, its further requests wait.
const MAX_OPEN_REQUEST_COUNT: usize = 24;
/// With this many bytes of a peer's requests in a protocol's inbox, further ones wait, so a burst does not overflow it.
const MAX_QUEUED_BYTES: usize = MAX_BODY_LENGTH;
/// A link is closed above this many unwritten refusals of requests that could not wait: two full windows.
const MAX_REFUSAL_COUNT: usize = 2 * REQUEST_WINDOW_BYTES / MAX_SHORT_FRAME_LENGTH;

pub(super) struct RequestServer {
    protocol: Protocol,
    open_requests: Arc<Semaphore>,
    queued_bytes: Arc<Semaphore>,
    waiting_bytes: Arc<Semaphore>,
    refusals: Arc<Semaphore>,
    responses: FrameSender,
    /// Present until the protocol's stream arrives, which a request on a data connection may precede.
    response_receiver: Mutex<Option<FrameReceiver>>,
}

impl RequestServer {
    pub fn new(protocol: Protocol) -> Self {
        let (responses, response_receiver) = mpsc::unbounded_channel();
        Self {
            protocol,
            open_requests: Arc::new(Semaphore::new(MAX_OPEN_REQUEST_COUNT)),
            queued_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            waiting_bytes: Arc::new(Semaphore::new(REQUEST_WINDOW_BYTES)),
            refusals: Arc::new(Semaphore::new(MAX_REFUSAL_COUNT)),
            responses,
            response_receiver: Mutex::new(Some(response_receiver)),
        }
    }

    /// Passes the requests on `stream` to the application, and writes the responses that use no data connection.
    pub async fn serve_stream(&self, link: &Arc<Link>, stream: Stream) -> io::Result<()> {
        let responses = self.response_receiver.lock().take().expect("a link accepts one stream of each kind");
        let (mut reader, writer) = stream.split();
        let read_requests = async {
            loop {
                let permit = self.acquire_open_request().await;
                let (request_id, body) = read_frame(&mut reader).await?;
                link.record_use();
                self.deliver_request(link, request_id, body, permit).await;
            }
        };
        tokio::select! {
            result = write_frames(writer, responses) => result,
            result = read_requests => result,
        }
    }

    /// Takes a request from a data connection. Other protocols share that connection, so it is never left unread: a
    /// request waits in memory, or is refused if the link's window or the node's budget is full.
    pub fn admit_request(self: &Arc<Self>, link: &Arc<Link>, request_id: u64, body: Bytes) -> io::Result<()> {
        if let Ok(permit) = self.open_requests.clone().try_acquire_owned()
            && let Ok(queue_permit) = self.queued_bytes.clone().try_acquire_many_owned(body.len() as u32)
        {
            let responder = self.build_responder(link, request_id, body.len(), permit);
            link.shared.deliver_request(
                self.protocol,
                InboundRequest { peer: link.peer, body, responder },
                queue_permit,
            );
            return Ok(());
        }
        // The minimum bounds the number of tasks.
        let cost = compute_cost(&body).max(MAX_SHORT_FRAME_LENGTH as u32);
        let reserve_bytes = |budget: &Arc<Semaphore>| budget.clone().try_acquire_many_owned(cost).ok();
        let node_budget = &link.shared.data_context.waiting_request_bytes;
        let Some(reservation) = reserve_bytes(&self.waiting_bytes).zip(reserve_bytes(node_budget)) else {
            link.shared.count_dropped_inbound();
            let permit = self.refusals.clone().try_acquire_owned();
            let permit = permit.map_err(|_| io::Error::other("the peer does not read the refusals of its requests"))?;
            drop(self.build_responder(link, request_id, body.len(), permit));
            return Ok(());
        };
        let (server, link) = (self.clone(), link.clone());
        tokio::spawn(link.closed.clone().run_until_cancelled_owned(async move {
            server.deliver_request(&link, request_id, body, server.acquire_open_request().await).await;
            drop(reservation);
        }));
        Ok(())
    }

    async fn acquire_open_request(&self) -> OwnedSemaphorePermit {
        self.open_requests.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    async fn deliver_request(&self, link: &Arc<Link>, request_id: u64, body: Bytes, permit: OwnedSemaphorePermit) {
        let queue_permit = self.queued_bytes.clone().acquire_many_owned(body.len() as u32).await;
        let responder = self.build_responder(link, request_id, body.len(), permit);
        let request = InboundRequest { peer: link.peer, body, responder };
        link.shared.deliver_request(self.protocol, request, queue_permit.expect("the semaphore is never closed"));
    }

    fn build_responder(
        &self,
        link: &Arc<Link>,
        request_id: u64,
        request_length: usize,
        permit: OwnedSemaphorePermit,
    ) -> Responder {
        Responder {
            link: Arc::downgrade(link),
            protocol: self.protocol,
            request_id,
            request_length,
            permit: Some(permit),
        }
    }
}

/// Answers one request. Dropping it gives the sender [`crate::RequestError::Refused`].
#[derive(Debug)]
pub struct Responder {
    link: Weak<Link>,
    protocol: Protocol,
    request_id: u64,
    request_length: usize,
    permit: Option<OwnedSemaphorePermit>,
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

    /// A response also waits until the request's bytes are within the inbound limit, which slows its sender.
    fn queue_frame(&mut self, tag: u64, body: Bytes) {
        let Some((permit, link)) = self.permit.take().zip(self.link.upgrade()) else { return };
        let (protocol, lengths) =
            (self.protocol, [(Direction::Inbound, self.request_length), (Direction::Outbound, body.len())]);
        let route_frame = move |link: &Arc<Link>| {
            let stream = &link.get_request_server(protocol).responses;
            link.route_frame(FrameKind::Response(protocol), QueuedFrame { tag, body, _permit: permit }, stream);
        };
        if lengths
            .iter()
            .all(|&(direction, length)| link.shared.bandwidth.find_message_class(direction, protocol, length).is_none())
        {
            return route_frame(&link);
        }
        link.runtime.clone().spawn(link.closed.clone().run_until_cancelled_owned(async move {
            for (direction, length) in lengths {
                link.shared.bandwidth.wait_for_message(direction, protocol, length).await;
            }
            route_frame(&link);
        }));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.queue_frame(self.request_id | REFUSED_FLAG, Bytes::new());
    }
}
