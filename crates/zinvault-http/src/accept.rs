//! The accept loop of nodes and gateways.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::HttpBody;
use axum::extract::ConnectInfo;
use axum::http::{HeaderValue, Request, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::io::Errno;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zinvault_config::address::to_source;
use zinvault_wire::{ErrorCode, SEGMENT_LENGTH, WireError};

use crate::connections::{Connection, ConnectionTable, TOLERATED_IDLE_TIME};
use crate::memory::ConnectionPeak;
use crate::metering::{MeteredSocket, RequestBody, ResponseBody};
use crate::shortage_log::ShortageLog;

const LISTEN_BACKLOG: u32 = 8192;
/// Closes a connection that sends no complete request head, or accepts no response bytes, for this long. It exceeds
/// the usual 90 s of clients' connection pools.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds the buffers that a connection keeps during a long poll.
const MAX_CONNECTION_BUFFER_LENGTH: usize = 64 << 10;
/// Bounds what the kernel queues for a client that does not read.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// Above this many bytes of incomplete requests and unsent responses, lagging connections are closed.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The refused connections that are being told so. Further ones are closed without a response.
const MAX_REFUSAL_COUNT: usize = 16;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Opens a listening socket whose queue takes a burst of connections. `[::]` also accepts IPv4.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// An HTTP/1.1 server on which no client can take the connections or the memory of others. Its listeners share the limits.
pub struct HttpServer {
    table: Arc<ConnectionTable>,
    /// An evicted connection leaves the table at once, but has its socket until its task has ended.
    socket_permits: Arc<Semaphore>,
    refusal_permits: Arc<Semaphore>,
}

impl HttpServer {
    /// Creates a server. `max_connection_count` must leave room below the process's limit on open files.
    pub fn new(max_connection_count: usize) -> Self {
        Self {
            table: ConnectionTable::new(max_connection_count, MAX_BUFFERED_BYTES),
            socket_permits: Arc::new(Semaphore::new(max_connection_count)),
            refusal_permits: Arc::new(Semaphore::new(MAX_REFUSAL_COUNT)),
        }
    }

    /// Serves `router` on `listener`. Dropping the future closes its connections.
    pub async fn serve(&self, listener: &TcpListener, router: Router) -> Infallible {
        self.serve_with_handshake(listener, router, |socket| std::future::ready(Ok(socket))).await
    }

    /// Like [`HttpServer::serve`], inside the stream that `run_handshake` makes of each socket.
    pub async fn serve_with_handshake<S, F>(
        &self,
        listener: &TcpListener,
        router: Router,
        run_handshake: impl Fn(MeteredSocket) -> F,
    ) -> Infallible
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        let (mut tasks, mut accepts_since_pause) = (JoinSet::new(), 0);
        let (mut peak, mut shortage) = (ConnectionPeak::default(), ShortageLog::new(self.table.max_connection_count));
        loop {
            let result = tokio::select! {
                biased;
                Some(_) = tasks.join_next() => {
                    peak.record_close(tasks.len());
                    continue;
                }
                () = shortage.report_periodically() => continue,
                result = listener.accept() => result,
            };
            let (socket, address, source) = match result {
                Ok((socket, address)) => (socket, address, to_source(address.ip())),
                Err(error) => {
                    // Other parts of the process may have taken the descriptors that idle connections can give back.
                    if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                        self.table.close_lagging_connections();
                    }
                    shortage.record_accept_error(error);
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            accepts_since_pause += 1;
            let mut connection = self.table.admit_connection(source);
            // A burst fills the table before its connections can finish or prove idle. Pauses are rationed, because
            // they also delay the other sources in the listen queue.
            if connection.is_none() && 2 * accepts_since_pause >= self.table.max_connection_count {
                accepts_since_pause = 0;
                sleep(TOLERATED_IDLE_TIME).await;
                connection = self.table.admit_connection(source);
            }
            shortage.record_admission(connection.is_some(), self.table.take_eviction_count());
            let Some(connection) = connection else {
                if let Ok(permit) = self.refusal_permits.clone().try_acquire_owned()
                    && let Some(connection) = ConnectionTable::new(1, MAX_BUFFERED_BYTES).admit_connection(source)
                {
                    let refusal = send_refusal(run_handshake(MeteredSocket { socket, connection }));
                    tasks.spawn(async move { drop((timeout(REFUSAL_TIMEOUT, refusal).await, permit)) });
                }
                continue;
            };
            let permit = self.socket_permits.clone().acquire_owned().await;
            // Fails only on a connection that is already closed.
            let _ = configure_socket(&socket);
            let handshake = run_handshake(MeteredSocket { socket, connection: connection.clone() });
            let (eviction, router) = (connection.eviction.clone(), router.clone());
            tasks.spawn(async move {
                match eviction.run_until_cancelled(serve_connection(handshake, address, connection, router)).await {
                    Some(Ok(())) => {}
                    Some(Err(error)) => tracing::trace!(%source, %error, "HTTP connection failed"),
                    None => tracing::debug!(%source, "closed an HTTP connection to serve others"),
                }
                drop(permit);
            });
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    tune_sender(socket);
    SockRef::from(socket).set_tcp_user_timeout(Some(CONNECTION_TIMEOUT))
}

/// Keeps a backlog out of the kernel's buffer. Selects BBR where the kernel allows it, since CUBIC takes a random loss
/// for congestion.
pub fn tune_sender(socket: &TcpStream) {
    let socket = SockRef::from(socket);
    if let Err(error) = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES).and_then(|()| socket.set_tcp_congestion(b"bbr"))
    {
        tracing::trace!(%error, "cannot set TCP_NOTSENT_LOWAT and TCP_CONGESTION");
    }
}

async fn send_refusal<S: AsyncRead + AsyncWrite + Unpin>(
    handshake: impl Future<Output = io::Result<S>>,
) -> io::Result<u64> {
    const BODY: &str =
        r#"{"error":{"code":"busy","message":"this address holds its share of the server's connections"}}"#;
    let head =
        "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\nretry-after: 1\r\ncontent-type: application/json";
    let mut socket = handshake.await?;
    socket.write_all(format!("{head}\r\ncontent-length: {}\r\n\r\n{BODY}", BODY.len()).as_bytes()).await?;
    socket.shutdown().await?;
    // Closing with unread bytes would reset the connection before the client has read the response.
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
}

/// Returns the length of the buffer that `response` needs, unless the socket takes the whole body at once.
fn compute_download_buffer_length(response: &Response) -> Option<usize> {
    let parse_header = || response.headers().get(header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    let length = response.body().size_hint().exact().or_else(parse_header)?;
    (length > u64::from(MAX_UNSENT_BYTES)).then_some(length.min(SEGMENT_LENGTH) as usize)
}

async fn serve_connection<S: AsyncRead + AsyncWrite + Unpin>(
    handshake: impl Future<Output = io::Result<S>>,
    address: SocketAddr,
    connection: Arc<Connection>,
    router: Router,
) -> io::Result<()> {
    let (stream, router) = (timeout(CONNECTION_TIMEOUT, handshake).await??, TowerToHyperService::new(router));
    let handle_request = move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(ConnectInfo(address));
        let (connection, is_safe_method) = (connection.clone(), request.method().is_safe());
        connection.start_request();
        let response = router.call(request.map(|body| RequestBody::new(body, connection.clone())));
        async move {
            let mut response = response.await?;
            let buffer_length = compute_download_buffer_length(&response).filter(|_| is_safe_method);
            let reservation = buffer_length.and_then(|length| connection.reserve_download(length));
            if buffer_length.is_some() && reservation.is_none() {
                response =
                    WireError::new(ErrorCode::Unavailable, "the server's download buffers are full").into_response();
            }
            // Without this header a cache may keep a 404 or a status for as long as it likes.
            if is_safe_method {
                response.headers_mut().entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
            }
            Ok::<_, Infallible>(response.map(|body| ResponseBody { body, connection, reservation }))
        }
    };
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(CONNECTION_TIMEOUT).max_buf_size(MAX_CONNECTION_BUFFER_LENGTH);
    builder.serve_connection(TokioIo::new(stream), service_fn(handle_request)).await.map_err(io::Error::other)
}
