//! The requesting side of one protocol on one link.
//!
//! Requests are pipelined on one long-lived stream and on the data connections. A frame's tag is the request id.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::AsyncReadExt;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::Link;
use super::data::{FrameKind, MAX_SHORT_FRAME_LENGTH};
use super::frame::{FrameOutbox, FrameReceiver, compute_cost, read_frame, write_frames};
use super::request_server::{REFUSED_FLAG, REQUEST_WINDOW_BYTES};
use crate::{Protocol, RequestError};

pub(super) struct Requester {
    protocol: Protocol,
    outbox: FrameOutbox,
    /// The part of [`REQUEST_WINDOW_BYTES`] that no unanswered long request occupies.
    window: Semaphore,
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
        let (outbox, frames) = FrameOutbox::new();
        let requester = Arc::new(Self {
            protocol,
            outbox,
            window: Semaphore::new(REQUEST_WINDOW_BYTES),
            next_request_id: AtomicU64::new(0),
            pending: Mutex::default(),
        });
        link.spawn_task(requester.clone().run(link.clone(), frames));
        requester
    }

    async fn run(self: Arc<Self>, link: Arc<Link>, frames: FrameReceiver) -> io::Result<()> {
        let (mut reader, writer) = link.open_stream(self.protocol as u8).await?.split();
        let read_responses = async {
            loop {
                let (tag, body) = read_frame(&mut reader).await?;
                link.record_use();
                self.deliver_response(tag, body);
            }
        };
        tokio::select! {
            result = write_frames(writer, frames) => result,
            result = read_responses => result,
        }
    }

    pub fn deliver_response(&self, tag: u64, body: Bytes) {
        let caller = self.pending.lock().remove(&(tag & !REFUSED_FLAG));
        if let Some(caller) = caller.filter(|_| tag & REFUSED_FLAG == 0) {
            let _ = caller.send(body);
        }
    }

    pub async fn request(&self, link: &Arc<Link>, body: Bytes) -> Result<Bytes, RequestError> {
        let is_long = body.len() > MAX_SHORT_FRAME_LENGTH;
        let _window_permit = if is_long { self.window.acquire_many(compute_cost(&body)).await.ok() } else { None };
        let (caller, response) = oneshot::channel();
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        self.pending.lock().insert(request_id, caller);
        let _pending = PendingRequest(self, request_id);
        let frame = self.outbox.reserve_frame(request_id, body).await;
        link.route_frame(FrameKind::Request(self.protocol), frame, &self.outbox.frames);
        response.await.map_err(|_| RequestError::Refused)
    }
}
