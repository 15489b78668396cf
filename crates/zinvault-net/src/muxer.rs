//! Yamux, with bounds on the memory that one peer can occupy in each direction.
//!
//! libp2p's own adapter lets the receive windows of a connection grow to 1 GiB. Gossipsub's send queues count messages
//! and cannot be inspected, so their bytes are estimated here, from what its stream accepts.
//!
//! Every stream lasts as long as its connection, so a dropped stream closes the connection, and the service dials
//! again. Gossipsub reports no failed stream: its sender blocks forever, or it disables itself at the fifth attempt.
//!
//! Yamux runs in a task of its own. In libp2p's task, every frame would also poll the gossip and link handlers several
//! times. See journal/decisions/message-cost.md.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Waker, ready};

use futures::{AsyncRead, AsyncWrite, future};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade, UpgradeInfo};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::coalescing_stream::CoalescingStream;
use crate::gossip_meter::GossipMeter;
use crate::link::STREAM_PROTOCOL;

/// Each side opens one stream for gossip, one for direct messages and one for each protocol.
const MAX_STREAM_COUNT: usize = 32;
/// Each stream has 256 KiB. The other 32 MiB go to the streams whose round trip needs them.
const MAX_RECEIVE_WINDOW_BYTES: usize = 40 << 20;
/// A connection that falls this far behind the gossip is closed, which frees its queue.
const MAX_GOSSIP_BACKLOG_BYTES: u64 = 64 << 20;
const GOSSIP_PROTOCOL_PREFIX: &[u8] = b"/meshsub/";

/// Builds a [`Muxer`] on each connection.
#[derive(Clone)]
pub(crate) struct MuxerUpgrade {
    /// The bytes of all gossip that this node has published or accepted for relaying.
    pub offered_gossip_bytes: Arc<AtomicU64>,
}

impl MuxerUpgrade {
    fn build_muxer<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(self, socket: S, mode: yamux::Mode) -> Muxer<S> {
        let mut config = yamux::Config::default();
        config.set_max_num_streams(MAX_STREAM_COUNT).set_max_connection_receive_window(Some(MAX_RECEIVE_WINDOW_BYTES));
        let backlog =
            GossipBacklog { is_writable: false, settled_bytes: self.offered_gossip_bytes.load(Ordering::Relaxed) };
        let driver = Arc::new(Mutex::new(Driver {
            connection: yamux::Connection::new(CoalescingStream::new(socket), config, mode),
            inbound_streams: Vec::new(),
            has_dropped_stream: Arc::default(),
            backlog: Arc::new(Mutex::new(backlog)),
            offered_gossip_bytes: self.offered_gossip_bytes,
            error: None,
            own_waker: Waker::noop().clone(),
            swarm_waker: Waker::noop().clone(),
        }));
        let task_driver = driver.clone();
        let task = tokio::spawn(future::poll_fn(move |context| task_driver.lock().poll_connection(context)));
        Muxer { driver, _task: AbortOnDropHandle::new(task) }
    }
}

impl UpgradeInfo for MuxerUpgrade {
    type Info = &'static str;
    type InfoIter = [&'static str; 1];

    fn protocol_info(&self) -> Self::InfoIter {
        ["/yamux/1.0.0"]
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> InboundConnectionUpgrade<S> for MuxerUpgrade {
    type Output = Muxer<S>;
    type Error = io::Error;
    type Future = future::Ready<io::Result<Muxer<S>>>;

    fn upgrade_inbound(self, socket: S, _: Self::Info) -> Self::Future {
        future::ok(self.build_muxer(socket, yamux::Mode::Server))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> OutboundConnectionUpgrade<S> for MuxerUpgrade {
    type Output = Muxer<S>;
    type Error = io::Error;
    type Future = future::Ready<io::Result<Muxer<S>>>;

    fn upgrade_outbound(self, socket: S, _: Self::Info) -> Self::Future {
        future::ok(self.build_muxer(socket, yamux::Mode::Client))
    }
}

struct GossipBacklog {
    /// The outbound gossip stream exists and its last write did not block. Gossipsub has then emptied its queue.
    is_writable: bool,
    /// How much of the offered gossip has been written, or was not meant for this peer.
    settled_bytes: u64,
}

/// Performs all I/O of the connection.
struct Driver<S> {
    connection: yamux::Connection<CoalescingStream<S>>,
    /// The streams that the swarm has not taken yet, oldest first. Yamux bounds them by [`MAX_STREAM_COUNT`].
    inbound_streams: Vec<yamux::Stream>,
    has_dropped_stream: Arc<AtomicBool>,
    backlog: Arc<Mutex<GossipBacklog>>,
    offered_gossip_bytes: Arc<AtomicU64>,
    /// Why the task has ended, until the swarm takes it.
    error: Option<io::Error>,
    own_waker: Waker,
    swarm_waker: Waker,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Driver<S> {
    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.own_waker.clone_from(context.waker());
        let Err(error) = self.exchange_frames(context) else { return Poll::Pending };
        self.error = Some(error);
        self.swarm_waker.wake_by_ref();
        Poll::Ready(())
    }

    fn exchange_frames(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while let Poll::Ready(stream) = self.connection.poll_next_inbound(context) {
            self.inbound_streams.push(stream.ok_or(io::ErrorKind::ConnectionAborted)?.map_err(io::Error::other)?);
            self.swarm_waker.wake_by_ref();
        }
        // Yamux wakes this task when a stream is dropped.
        if self.has_dropped_stream.load(Ordering::Relaxed) {
            return Err(io::Error::other("a stream of the connection has failed or ended"));
        }
        let (mut backlog, offered_bytes) = (self.backlog.lock(), self.offered_gossip_bytes.load(Ordering::Relaxed));
        if backlog.is_writable {
            backlog.settled_bytes = offered_bytes;
        } else if offered_bytes > backlog.settled_bytes + MAX_GOSSIP_BACKLOG_BYTES {
            let message = format!("the peer is more than {MAX_GOSSIP_BACKLOG_BYTES} bytes behind the gossip");
            return Err(io::Error::other(message));
        }
        Ok(())
    }
}

/// The swarm's handle to a [`Driver`]. Dropping it closes the socket.
pub(crate) struct Muxer<S> {
    driver: Arc<Mutex<Driver<S>>>,
    _task: AbortOnDropHandle<()>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> StreamMuxer for Muxer<S> {
    type Substream = MuxedStream;
    type Error = io::Error;

    /// The swarm calls this after `poll`, which has registered the waker.
    fn poll_inbound(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<MuxedStream>> {
        let mut driver = self.driver.lock();
        if driver.inbound_streams.is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(Ok(MuxedStream {
            stream: driver.inbound_streams.remove(0),
            backlog: None,
            is_identified: true,
            meter: Some(GossipMeter::new()),
            pause: None,
            has_dropped_stream: driver.has_dropped_stream.clone(),
        }))
    }

    fn poll_outbound(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<MuxedStream>> {
        let mut driver = self.driver.lock();
        let stream = ready!(driver.connection.poll_new_outbound(context)).map_err(io::Error::other)?;
        // Only a poll of the connection registers for the new stream's frames.
        driver.own_waker.wake_by_ref();
        Poll::Ready(Ok(MuxedStream {
            stream,
            backlog: Some(driver.backlog.clone()),
            is_identified: false,
            meter: None,
            pause: None,
            has_dropped_stream: driver.has_dropped_stream.clone(),
        }))
    }

    /// Nothing is flushed: the link's streams have ended, and a peer that does not read must not keep the socket open.
    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<StreamMuxerEvent>> {
        let mut driver = self.driver.lock();
        driver.swarm_waker.clone_from(context.waker());
        driver.error.take().map_or(Poll::Pending, |error| Poll::Ready(Err(error)))
    }
}

pub(crate) struct MuxedStream {
    stream: yamux::Stream,
    /// Present unless the stream is known not to be the outbound gossip stream.
    backlog: Option<Arc<Mutex<GossipBacklog>>>,
    /// The first write, which proposes the protocol, has been seen.
    is_identified: bool,
    /// Present on an inbound stream, unless this node has confirmed the link protocol on it.
    meter: Option<GossipMeter>,
    /// Delays the next read while the peer is over its rate.
    pause: Option<Pin<Box<tokio::time::Sleep>>>,
    /// Shared with the [`Driver`].
    has_dropped_stream: Arc<AtomicBool>,
}

impl AsyncRead for MuxedStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        let length = ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let delay = self.meter.as_mut().map(|meter| meter.consume_bytes(&buffer[..length]));
        self.pause = delay.filter(|delay| !delay.is_zero()).map(|delay| Box::pin(tokio::time::sleep(delay)));
        Poll::Ready(Ok(length))
    }
}

impl AsyncWrite for MuxedStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        let contains_bytes = |bytes: &[u8]| buffer.windows(bytes.len()).any(|window| window == bytes);
        if !std::mem::replace(&mut self.is_identified, true) && !contains_bytes(GOSSIP_PROTOCOL_PREFIX) {
            self.backlog = None;
        }
        // The reply to `ls` lists both protocols, and confirms neither.
        if self.meter.is_some()
            && contains_bytes(STREAM_PROTOCOL.as_ref().as_bytes())
            && !contains_bytes(GOSSIP_PROTOCOL_PREFIX)
        {
            (self.meter, self.pause) = (None, None);
        }
        let result = Pin::new(&mut self.stream).poll_write(context, buffer);
        if let Some(mut backlog) = self.backlog.as_deref().map(Mutex::lock) {
            let written_length = if let Poll::Ready(Ok(length)) = result { length } else { 0 };
            backlog.is_writable = written_length > 0;
            backlog.settled_bytes += written_length as u64;
        }
        result
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        if let Some(backlog) = self.backlog.as_ref().filter(|_| self.is_identified) {
            backlog.lock().is_writable = matches!(result, Poll::Ready(Ok(())));
        }
        result
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(context)
    }
}

impl Drop for MuxedStream {
    fn drop(&mut self) {
        self.has_dropped_stream.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
    use libp2p::core::muxing::StreamMuxerExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn flood_of_control_frames_pauses_only_a_gossip_stream() {
        for (protocol, is_paused) in [("/meshsub/1.1.0", true), (STREAM_PROTOCOL.as_ref(), false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client_socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let [mut client, mut server] =
                [(client_socket, yamux::Mode::Client), (listener.accept().await.unwrap().0, yamux::Mode::Server)].map(
                    |(socket, mode)| {
                        let upgrade = MuxerUpgrade { offered_gossip_bytes: Arc::default() };
                        upgrade.build_muxer(libp2p::tcp::tokio::TcpStream(socket), mode)
                    },
                );
            let mut outbound = future::poll_fn(|context| client.poll_outbound_unpin(context)).await.unwrap();
            tokio::spawn(future::poll_fn(move |context| client.poll_unpin(context)));
            outbound.write_all(&[0]).await.unwrap();
            let mut inbound = future::poll_fn(|context| {
                assert!(server.poll_unpin(context).is_pending());
                server.poll_inbound_unpin(context)
            })
            .await
            .unwrap();
            tokio::spawn(future::poll_fn(move |context| server.poll_unpin(context)));
            inbound.write_all(protocol.as_bytes()).await.unwrap();

            // Four million empty frames are a minute's allowance.
            let (frames, mut buffer) = (vec![0; 4 << 20], vec![0; 4096]);
            let read_until_paused = async {
                let mut length = 0;
                while length < frames.len() && inbound.pause.is_none() {
                    length += inbound.read(&mut buffer).await.unwrap();
                }
            };
            let write_frames = async {
                outbound.write_all(&frames).await.unwrap();
                future::pending::<()>().await
            };
            future::select(Box::pin(read_until_paused), Box::pin(write_frames)).await;
            assert_eq!(inbound.pause.is_some(), is_paused, "{protocol}");
        }
    }

    #[tokio::test]
    async fn only_a_blocked_gossip_stream_closes_the_connection() {
        for (protocol, length, is_closed) in
            [("/meshsub/1", 1 << 20, true), ("/meshsub/1", 1, false), ("/link", 1 << 20, false)]
        {
            // The listener never reads, so a stream blocks after its initial window.
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let socket =
                libp2p::tcp::tokio::TcpStream(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            let mut muxer =
                MuxerUpgrade { offered_gossip_bytes: Arc::default() }.build_muxer(socket, yamux::Mode::Client);
            let mut streams = Vec::new();
            for bytes in [b"/meshsub/1".to_vec(), [protocol.as_bytes(), &vec![0; length]].concat()] {
                let mut stream = future::poll_fn(|context| muxer.poll_outbound_unpin(context)).await.unwrap();
                stream.write_all(&bytes).now_or_never();
                streams.push(stream);
            }
            let mut offer_gossip = async |byte_count| {
                muxer.driver.lock().offered_gossip_bytes.fetch_add(byte_count, Ordering::Relaxed);
                // A heartbeat would wake the driver.
                muxer.driver.lock().own_waker.wake_by_ref();
                tokio::task::yield_now().await;
                future::poll_fn(|context| muxer.poll_unpin(context)).now_or_never().is_some_and(|event| event.is_err())
            };
            assert_eq!(
                (offer_gossip(MAX_GOSSIP_BACKLOG_BYTES).await, offer_gossip(1 << 20).await),
                (false, is_closed),
                "{protocol}"
            );
        }
    }
}
