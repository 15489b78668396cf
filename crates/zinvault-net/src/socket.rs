//! A TCP connection to a peer before its handshake: socket options, traffic counters and the devnet's faults.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::tcp::tokio::TcpStream as FuturesTcpStream;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};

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

/// Binds `address` without listening, and fails if it has a listener. Keep the socket until libp2p listens.
///
/// libp2p sets SO_REUSEPORT, so it would share a port in use. While the socket exists, the kernel assigns its port to no
/// other bind of port 0.
pub(crate) fn reserve_port(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    // BSD permits libp2p's bind only with this option. Set before the bind, it would hide a listener.
    socket.set_reuseport(true)?;
    Ok(socket)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Linux draws from about 7,000 ports, so 400 draws without reservations would repeat one with near certainty.
    #[test]
    fn reserved_port_is_not_assigned_again() {
        let sockets = [(); 400].map(|()| reserve_port(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = std::collections::BTreeSet::from_iter(sockets.iter().map(|it| it.local_addr().unwrap()));
        assert_eq!(addresses.len(), sockets.len());
    }
}
