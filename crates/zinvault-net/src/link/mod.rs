//! One connection's streams other than gossip, and its liveness.
//!
//! Each side opens a control stream at once, and one stream for a protocol on its first request. A stream starts with
//! one byte that names its kind and lasts as long as the connection, so no message waits for a negotiation and
//! Yamux's window stays open. Long requests and responses use [`data`] connections instead. The failure of any stream
//! or data connection closes the link.

mod control;
mod control_message;
mod data;
mod frame;
mod handler;
mod request_server;
mod requester;
mod round_trip;

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{AsyncReadExt, AsyncWriteExt};
use libp2p::swarm::ConnectionId;
use libp2p::{PeerId, Stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;

pub use control::LINK_REVISION;
pub(crate) use control_message::ControlMessage;
pub(crate) use data::{DATA_PREFIX, DataContext, accept_connection};
pub use frame::MAX_BODY_LENGTH;
pub(crate) use handler::{LinkBehaviour, STREAM_PROTOCOL};
pub use request_server::Responder;

use crate::network::Shared;
use crate::{Protocol, RequestError};
use control::MESSAGE_TAG;
use control_message::Heartbeat;
use data::DataChannel;
use frame::FrameOutbox;
use handler::StreamRequest;
use request_server::RequestServer;
use requester::Requester;
use round_trip::RoundTripMeter;

/// The first byte of a control stream. That of a request stream is its [`Protocol`].
const CONTROL_STREAM_KIND: u8 = u8::MAX;
/// The first byte of the stream for long direct messages, which would delay the control stream.
const BULK_STREAM_KIND: u8 = u8::MAX - 1;
/// Half of Yamux's initial window.
const MAX_SHORT_MESSAGE_LENGTH: usize = 128 << 10;

/// One control connection to a peer, with its data connections.
pub(crate) struct Link {
    pub peer: PublicKey,
    pub peer_id: PeerId,
    pub connection_id: ConnectionId,
    shared: Arc<Shared>,
    stream_requests: mpsc::UnboundedSender<StreamRequest>,
    control_outbox: OnceLock<FrameOutbox>,
    bulk_outbox: OnceLock<FrameOutbox>,
    requesters: [OnceLock<Arc<Requester>>; Protocol::ALL.len()],
    request_servers: [OnceLock<Arc<RequestServer>>; Protocol::ALL.len()],
    data: DataChannel,
    /// Known from the peer's first message on.
    peer_revision: OnceLock<u64>,
    round_trip_meter: Mutex<RoundTripMeter>,
    /// By stream kind.
    has_inbound_stream: [AtomicBool; 256],
    activity: Mutex<Activity>,
    closed: CancellationToken,
    /// Callers may send from threads outside the runtime.
    runtime: tokio::runtime::Handle,
}

struct Activity {
    /// The arrival of the last frame of any kind.
    received_at: Instant,
    /// The last frame of the application, in either direction.
    used_at: Instant,
    heartbeat_sent_at: Instant,
    peer_heartbeat: Heartbeat,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Link({}, {})", self.peer, self.connection_id)
    }
}

impl Link {
    fn new(
        shared: Arc<Shared>,
        peer: PublicKey,
        peer_id: PeerId,
        connection_id: ConnectionId,
        dial_address: Option<SocketAddr>,
        stream_requests: mpsc::UnboundedSender<StreamRequest>,
    ) -> Arc<Self> {
        let now = Instant::now();
        let peer_heartbeat = Heartbeat { is_receiving: true, is_needed: true };
        Arc::new(Self {
            peer,
            peer_id,
            connection_id,
            round_trip_meter: Mutex::new(RoundTripMeter::new(shared.timing.unresponsive_timeout)),
            shared,
            stream_requests,
            control_outbox: OnceLock::new(),
            bulk_outbox: OnceLock::new(),
            requesters: Default::default(),
            request_servers: Default::default(),
            data: DataChannel::new(dial_address),
            peer_revision: OnceLock::new(),
            has_inbound_stream: std::array::from_fn(|_| AtomicBool::new(false)),
            activity: Mutex::new(Activity { received_at: now, used_at: now, heartbeat_sent_at: now, peer_heartbeat }),
            closed: CancellationToken::new(),
            runtime: tokio::runtime::Handle::current(),
        })
    }

    /// Opens a one-way stream in the background, and returns its queue.
    fn open_outbox(self: &Arc<Self>, kind: u8) -> FrameOutbox {
        let (outbox, frames) = FrameOutbox::new();
        let link = self.clone();
        self.spawn_task(async move { frame::write_frames(link.open_stream(kind).await?, frames).await });
        outbox
    }

    /// Runs `task` until the link closes, and closes the link when `task` ends.
    fn spawn_task(&self, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        let (closed, peer) = (self.closed.clone(), self.peer);
        self.runtime.spawn(async move {
            if let Some(Err(error)) = closed.run_until_cancelled(task).await {
                tracing::debug!(%peer, %error, "stream failed");
            }
            closed.cancel();
        });
    }

    async fn open_stream(&self, kind: u8) -> io::Result<Stream> {
        let (request, stream) = oneshot::channel();
        self.stream_requests.send(request).map_err(|_| io::ErrorKind::NotConnected)?;
        let mut stream = stream.await.map_err(|_| io::ErrorKind::NotConnected)?;
        stream.write_all(&[kind]).await?;
        stream.flush().await?;
        Ok(stream)
    }

    async fn serve_stream(self: Arc<Self>, mut stream: Stream) -> io::Result<()> {
        let mut kind = [0];
        stream.read_exact(&mut kind).await?;
        let [kind] = kind;
        if self.has_inbound_stream[usize::from(kind)].swap(true, Ordering::Relaxed) {
            return Err(io::Error::other(format!("second stream of kind {kind}")));
        }
        match Protocol::ALL.get(usize::from(kind)) {
            Some(&protocol) => self.get_request_server(protocol).serve_stream(&self, stream).await,
            None if matches!(kind, CONTROL_STREAM_KIND | BULK_STREAM_KIND) => {
                control::serve_control(&self, stream).await
            }
            None => Err(io::Error::other(format!("unknown stream kind {kind}"))),
        }
    }

    /// Queues a direct message. Returns false if the queue is full or the link is closed.
    pub fn send_message(self: &Arc<Self>, body: Bytes) -> bool {
        self.activity.lock().used_at = Instant::now();
        self.queue_frame(MESSAGE_TAG, body)
    }

    fn queue_frame(self: &Arc<Self>, tag: u64, body: Bytes) -> bool {
        let outbox = if body.len() <= MAX_SHORT_MESSAGE_LENGTH {
            self.control_outbox.get_or_init(|| self.open_outbox(CONTROL_STREAM_KIND))
        } else {
            self.bulk_outbox.get_or_init(|| self.open_outbox(BULK_STREAM_KIND))
        };
        outbox.try_push(tag, body)
    }

    pub fn send_control(self: &Arc<Self>, message: &ControlMessage) {
        self.queue_frame(LINK_REVISION, codec::encode(message).into());
    }

    /// Sends a heartbeat if one is due.
    pub fn send_heartbeat(self: &Arc<Self>, is_needed: bool) {
        let is_receiving = self.silence_duration() < self.shared.timing.unresponsive_timeout;
        let mut activity = self.activity.lock();
        if activity.heartbeat_sent_at.elapsed() >= self.shared.timing.heartbeat_interval.mul_f32(0.9) {
            activity.heartbeat_sent_at = Instant::now();
            self.send_control(&ControlMessage::Heartbeat(Heartbeat { is_receiving, is_needed }));
            if self.round_trip_meter.lock().is_ping_due(Instant::now()) {
                self.send_ping();
            }
        }
    }

    /// Sends a ping unless one is unanswered.
    fn send_ping(self: &Arc<Self>) {
        if self.is_peer_current()
            && let Some(nonce) = self.round_trip_meter.lock().start_ping(Instant::now())
        {
            self.send_control(&ControlMessage::Ping(nonce));
        }
    }

    fn receive_pong(self: &Arc<Self>, nonce: u64) {
        let has_queue = self.round_trip_meter.lock().record_pong(Instant::now(), nonce);
        has_queue.into_iter().for_each(|has_queue| self.adjust_writer_count(has_queue));
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip_meter.lock().get_round_trip()
    }

    pub fn get_peer_revision(&self) -> Option<u64> {
        self.peer_revision.get().copied()
    }

    fn is_peer_current(&self) -> bool {
        self.get_peer_revision() >= Some(LINK_REVISION)
    }

    fn get_request_server(&self, protocol: Protocol) -> &Arc<RequestServer> {
        self.request_servers[protocol as usize].get_or_init(|| Arc::new(RequestServer::new(protocol)))
    }

    pub async fn request(self: &Arc<Self>, protocol: Protocol, body: Bytes) -> Result<Bytes, RequestError> {
        self.activity.lock().used_at = Instant::now();
        let requester = self.requesters[protocol as usize].get_or_init(|| Requester::start(self, protocol));
        let response = self.closed.run_until_cancelled(requester.request(self, body)).await;
        response.unwrap_or(Err(RequestError::Disconnected))
    }

    /// Records the arrival of a frame of the application.
    fn record_use(&self) {
        let mut activity = self.activity.lock();
        activity.received_at = Instant::now();
        activity.used_at = activity.received_at;
    }

    pub fn silence_duration(&self) -> Duration {
        self.activity.lock().received_at.elapsed()
    }

    pub fn idle_duration(&self) -> Duration {
        self.activity.lock().used_at.elapsed()
    }

    /// Returns whether bytes have recently arrived in both directions.
    pub fn is_responsive(&self) -> bool {
        !self.is_closed()
            && self.silence_duration() < self.shared.timing.unresponsive_timeout
            && self.activity.lock().peer_heartbeat.is_receiving
    }

    pub fn is_needed_by_peer(&self) -> bool {
        self.activity.lock().peer_heartbeat.is_needed
    }

    /// Ends the link's streams. The service then closes the connection.
    pub fn close(&self) {
        self.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }
}
