//! Wrappers of a socket and of bodies that report waits, transfers and buffers to the connection table.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, Incoming, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::connections::{BufferCharge, Connection, DownloadReservation};

/// The longest wait for the next bytes of a request body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// No handler keeps more of an incomplete request body in memory.
const MAX_BUFFERED_REQUEST_LENGTH: usize = 2 << 20;

pub(crate) type FramePoll = Poll<Option<Result<Frame<Bytes>, axum::Error>>>;

/// An accepted socket.
pub struct MeteredSocket {
    pub(crate) socket: TcpStream,
    pub(crate) connection: Arc<Connection>,
}

impl MeteredSocket {
    /// Returns the client's address.
    pub fn get_peer_address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, buffers);
        match result {
            Poll::Ready(Ok(length)) => self.connection.record_transfer(length),
            _ => self.connection.start_wait(),
        }
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// A request body whose bytes are charged to the connection until it is complete.
pub(crate) struct RequestBody {
    body: Incoming,
    received_length: usize,
    charge: BufferCharge,
    idle_timer: Option<Pin<Box<Sleep>>>,
}

impl RequestBody {
    pub fn new(body: Incoming, connection: Arc<Connection>) -> Self {
        Self { body, received_length: 0, charge: BufferCharge::new(connection, 0), idle_timer: None }
    }
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> FramePoll {
        let Self { body, received_length, charge, idle_timer } = self.get_mut();
        let Poll::Ready(result) = Pin::new(body).poll_frame(context) else {
            charge.connection.start_wait();
            ready!(idle_timer.get_or_insert_with(|| Box::pin(sleep(BODY_IDLE_TIMEOUT))).as_mut().poll(context));
            return Poll::Ready(Some(Err(axum::Error::new(format!("no bytes arrived for {BODY_IDLE_TIMEOUT:?}")))));
        };
        *idle_timer = None;
        let length = result.as_ref().and_then(|frame| Some(frame.as_ref().ok()?.data_ref()?.len()));
        charge.connection.record_transfer(length.unwrap_or(0));
        *received_length = length.map_or(0, |length| *received_length + length);
        charge.set_length(MAX_BUFFERED_REQUEST_LENGTH.min(*received_length));
        Poll::Ready(result).map_err(axum::Error::new)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// A response body whose frames are charged to the connection until they are written.
pub(crate) struct ResponseBody {
    pub body: Body,
    pub connection: Arc<Connection>,
    pub reservation: Option<Arc<DownloadReservation>>,
}

struct ChargedBytes {
    bytes: Bytes,
    /// Outlives the body until the last frame is written.
    _reservation: Option<Arc<DownloadReservation>>,
    _charge: BufferCharge,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> FramePoll {
        Pin::new(&mut self.body).poll_frame(context).map_ok(|frame| {
            frame.map_data(|bytes| {
                Bytes::from_owner(ChargedBytes {
                    _charge: BufferCharge::new(self.connection.clone(), bytes.len()),
                    _reservation: self.reservation.clone(),
                    bytes,
                })
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for ResponseBody {
    fn drop(&mut self) {
        self.connection.finish_request();
    }
}
