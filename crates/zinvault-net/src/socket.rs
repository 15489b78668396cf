//! A TCP connection to a peer before its handshake: socket options, traffic counters and the devnet's faults.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::tcp::tokio::TcpStream as FuturesTcpStream;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

use crate::counted_stream::CountedStream;
use crate::faults::exchange_node_indices;
use crate::network::Shared;

pub(crate) struct PeerSocket {
    stream: CountedStream<FuturesTcpStream>,
    /// The peer's index in a devnet, if both ends have one.
    peer_index: Option<u32>,
}

impl PeerSocket {
    pub async fn open(socket: TcpStream, shared: Arc<Shared>, is_dialer: bool) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        tune_sender(&socket);
        let faults = shared.faults.clone();
        let mut stream = CountedStream { inner: FuturesTcpStream(socket), unread_bytes: Default::default(), shared };
        let peer_index = exchange_node_indices(&mut stream, faults.as_deref(), is_dialer).await?;
        Ok(Self { stream, peer_index })
    }

    pub fn get_tcp_stream(&self) -> &TcpStream {
        &self.stream.inner.0
    }

    /// Reads the next bytes if they equal `prefix`, and leaves them otherwise.
    pub async fn strip_prefix(&mut self, prefix: [u8; 4]) -> io::Result<bool> {
        let bytes = self.read_undelayed().await?;
        if bytes != prefix {
            self.stream.unread_bytes.extend(bytes);
        }
        Ok(bytes == prefix)
    }

    /// Reads bytes to which the devnet's faults do not apply.
    pub async fn read_undelayed<const LENGTH: usize>(&mut self) -> io::Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.stream.read_exact(&mut bytes).await.map(|()| bytes)
    }

    pub async fn write_undelayed(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await
    }

    /// Registers the socket with the calling task's runtime, so that its events no longer wake the one that accepted it.
    pub fn move_to_current_runtime(mut self) -> io::Result<Self> {
        self.stream.inner = FuturesTcpStream(TcpStream::from_std(self.stream.inner.0.into_std()?)?);
        Ok(self)
    }

    pub fn apply_faults(self) -> impl AsyncRead + AsyncWrite + Unpin + Send + use<> {
        match self.stream.shared.faults.clone().zip(self.peer_index) {
            Some((faults, peer_index)) => Either::Left(faults.wrap_stream(self.stream, peer_index)),
            None => Either::Right(self.stream),
        }
    }
}

/// Keeps a backlog in our queues, which alternate between kinds of traffic, and out of the kernel's FIFO buffer.
/// Selects BBR where the kernel allows it, since CUBIC takes a random loss for congestion.
fn tune_sender(socket: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        let socket = SockRef::from(socket);
        if let Err(error) = socket.set_tcp_notsent_lowat(128 << 10).and_then(|()| socket.set_tcp_congestion(b"bbr")) {
            tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT and TCP_CONGESTION");
        }
    }
}

/// Has the kernel fail a connection without heartbeats whose path has been broken for `timeout`.
pub(crate) fn detect_stalls(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(timeout))?;
    // The kernel counts whole seconds.
    let interval = (timeout / 3).max(Duration::from_secs(1));
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(interval).with_interval(interval))
}
