//! The handshake and the frames of one data connection.
//!
//! The dialer sends [`DATA_PREFIX`] and the token of the listener's offer, and starts a Noise handshake that must yield
//! the link's peer. Each frame is preceded by one byte for its kind. A side that has no more frames closes its direction,
//! and the other side then does the same, so no frame is lost. Any failure after the handshake closes the link.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::io::BufReader;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p::noise;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zinvault_ledger::ids::NetworkId;

use super::{FrameKind, MAX_CONNECTION_COUNT};
use crate::Protocol;
use crate::config::HANDSHAKE_TIMEOUT;
use crate::link::Link;
use crate::link::frame::{encode_header, read_frame};
use crate::network::Shared;
use crate::socket::{PeerSocket, detect_stalls};

/// The first bytes of a data connection, which shares the listener of control connections.
pub(crate) const DATA_PREFIX: [u8; 4] = *b"ZVDC";
const RESPONSE_FLAG: u8 = 0x80;
/// The kind of a frame that the receiver discards.
const PADDING_KIND: u8 = u8::MAX;
/// A frame of the application waits for at most one frame of padding, besides the socket's unsent bytes.
static PADDING: [u8; 32 << 10] = [0; _];
/// Noise reads 8 KiB at a time, and this buffer saves most of those system calls.
const READ_BUFFER_LENGTH: usize = 64 << 10;
/// The requests of all links that have arrived on data connections and exceed their protocol's open requests.
const MAX_WAITING_REQUEST_BYTES: usize = 256 << 20;

/// What the data connections of all links share.
pub(crate) struct DataContext {
    noise: noise::Config,
    runtime: Handle,
    max_socket_count: usize,
    socket_permits: Arc<Semaphore>,
    pub waiting_request_bytes: Arc<Semaphore>,
}

impl DataContext {
    pub fn new(noise: noise::Config, network_id: &NetworkId, runtime: Handle, max_socket_count: usize) -> Self {
        Self {
            noise: noise.with_prologue([&network_id.0[..], &DATA_PREFIX].concat()),
            runtime,
            max_socket_count,
            socket_permits: Arc::new(Semaphore::new(max_socket_count)),
            waiting_request_bytes: Arc::new(Semaphore::new(MAX_WAITING_REQUEST_BYTES)),
        }
    }

    /// Returns how many connections a link may have. Half of the sockets are reserved for links' first connections.
    pub(super) fn get_link_allowance(&self) -> usize {
        let free_count = self.socket_permits.available_permits();
        if free_count > self.max_socket_count / 2 { MAX_CONNECTION_COUNT } else { free_count.min(1) }
    }
}

/// Takes a socket from the link's limit and from the node's.
fn acquire_permits(link: &Link) -> Option<[OwnedSemaphorePermit; 2]> {
    let acquire_permit = |permits: &Arc<Semaphore>| permits.clone().try_acquire_owned().ok();
    Some([acquire_permit(&link.data.socket_permits)?, acquire_permit(&link.shared.data_context.socket_permits)?])
}

/// Dials `address` in the background. Returns false if no socket is free.
pub(super) fn start_dial(link: &Arc<Link>, address: SocketAddr, token: u64) -> bool {
    let Some(permits) = acquire_permits(link) else { return false };
    let shared = link.shared.clone();
    spawn_connection(link.clone(), permits, true, async move {
        let mut socket = PeerSocket::open(TcpStream::connect(address).await?, shared, true).await?;
        socket.write_undelayed(&[&DATA_PREFIX[..], &token.to_le_bytes()].concat()).await?;
        Ok(socket)
    });
    true
}

/// Reads the token that follows [`DATA_PREFIX`], and hands `socket` to the link that offered it.
pub(crate) async fn accept_connection(mut socket: PeerSocket, shared: &Shared) -> io::Result<()> {
    let token = u64::from_le_bytes(socket.read_undelayed().await?);
    let link = shared.links.read().values().flatten().find(|link| link.data.token == token).cloned();
    let link = link.ok_or_else(|| io::Error::other("no link has offered the token"))?;
    let is_permitted = {
        let state = link.data.state.lock();
        let socket_count = MAX_CONNECTION_COUNT - link.data.socket_permits.available_permits();
        link.data.dial_address.is_none() && socket_count < state.sent_offer.permitted_count.into()
    };
    let permits = acquire_permits(&link).filter(|_| is_permitted);
    let permits = permits.ok_or_else(|| io::Error::other("the link is permitted no further data connection"))?;
    spawn_connection(link, permits, false, async { socket.move_to_current_runtime() });
    Ok(())
}

fn spawn_connection(
    link: Arc<Link>,
    permits: [OwnedSemaphorePermit; 2],
    is_dialer: bool,
    open_socket: impl Future<Output = io::Result<PeerSocket>> + Send + 'static,
) {
    let runtime = link.shared.data_context.runtime.clone();
    runtime.spawn(link.closed.clone().run_until_cancelled_owned(async move {
        let handshake = async { authenticate_peer(&link, open_socket.await?, is_dialer).await };
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or_else(|it| Err(it.into()));
        let id = link.update_data_state(|state| {
            state.dial_count -= usize::from(is_dialer);
            state.next_connection_id += 1;
            if result.is_ok() {
                state.connection_ids.push(state.next_connection_id);
                state.unconnected_bytes = 0;
            } else if is_dialer {
                state.dial_failed_at = Some(std::time::Instant::now());
            }
            state.next_connection_id
        });
        match result.map(AsyncReadExt::split) {
            Ok((reader, writer)) => {
                if let Err(error) = tokio::try_join!(read_frames(&link, id, reader), write_frames(&link, id, writer)) {
                    tracing::debug!(peer = %link.peer, %error, "data connection failed");
                    link.close();
                }
            }
            Err(error) => tracing::debug!(peer = %link.peer, %error, "cannot open a data connection"),
        }
        drop(permits);
    }));
}

async fn authenticate_peer(
    link: &Link,
    socket: PeerSocket,
    is_dialer: bool,
) -> io::Result<impl AsyncRead + AsyncWrite + use<>> {
    detect_stalls(socket.get_tcp_stream(), link.shared.timing.silence_timeout.max(HANDSHAKE_TIMEOUT))?;
    let socket = BufReader::with_capacity(READ_BUFFER_LENGTH, socket.apply_faults());
    let noise = link.shared.data_context.noise.clone();
    let handshake = if is_dialer { noise.upgrade_outbound(socket, "") } else { noise.upgrade_inbound(socket, "") };
    let (peer_id, stream) = handshake.await.map_err(io::Error::other)?;
    if peer_id != link.peer_id {
        return Err(io::Error::other(format!("the peer is {peer_id}, and the link's peer is {}", link.peer_id)));
    }
    Ok(stream)
}

async fn write_frames(link: &Link, id: u64, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
    for _ in 0..link.compute_padding_length(id) / PADDING.len() {
        if link.data.state.lock().queue.get_byte_count() > 0 {
            break;
        }
        write_frame(&mut writer, PADDING_KIND, 0, &PADDING).await?;
    }
    while let Some(next) = link.data.next_frame(id).await {
        let kind = match next.kind {
            FrameKind::Request(protocol) => protocol as u8,
            FrameKind::Response(protocol) => protocol as u8 | RESPONSE_FLAG,
        };
        write_frame(&mut writer, kind, next.frame.tag, &next.frame.body).await?;
    }
    writer.close().await
}

async fn write_frame(writer: &mut (impl AsyncWrite + Unpin), kind: u8, tag: u64, body: &[u8]) -> io::Result<()> {
    writer.write_all(&[kind]).await?;
    writer.write_all(&encode_header(tag, body)).await?;
    writer.write_all(body).await?;
    writer.flush().await
}

async fn read_frames(link: &Arc<Link>, id: u64, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
    let mut kind = [0];
    while reader.read(&mut kind).await? > 0 {
        let [kind] = kind;
        let (tag, body) = read_frame(&mut reader).await?;
        if kind == PADDING_KIND {
            continue;
        }
        let protocol = Protocol::ALL.get(usize::from(kind & !RESPONSE_FLAG));
        let &protocol = protocol.ok_or_else(|| io::Error::other(format!("unknown frame kind {kind}")))?;
        link.record_use();
        if kind & RESPONSE_FLAG == 0 {
            link.get_request_server(protocol).admit_request(link, tag, body)?;
        } else if let Some(requester) = link.requesters[protocol as usize].get() {
            requester.deliver_response(tag, body);
        }
    }
    link.update_data_state(|state| state.connection_ids.retain(|&other| other != id));
    Ok(())
}
