//! The HTTP accept loop, with limits on the number of connections and on their idle time.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

/// Further clients wait in the listen backlog. A gateway uses one connection for each upload in flight.
const MAX_CONNECTION_COUNT: usize = 16_384;
/// Closes a connection that sends no complete request head. It exceeds the usual 90 s of clients' connection pools.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_BUFFER_LENGTH: usize = 256 << 10;
/// The pause after a failed accept, which usually means that file descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `router`. Connections close when `shutdown` is cancelled.
pub(crate) async fn serve_http(
    listener: TcpListener,
    router: Router,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_LENGTH);
    loop {
        let permit = connection_permits.clone().acquire_owned().await?;
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Fails only on a connection that is already closed.
        let _ = socket.set_nodelay(true);
        let connection = builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(async move {
            if let Err(error) = connection.await {
                tracing::trace!(%error, "HTTP connection failed");
            }
            drop(permit);
        }));
    }
}
