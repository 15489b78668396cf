//! Starts a gateway from its configuration and accepts connections.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use zinvault_client::config::GatewayConfig;
use zinvault_client::wire::server::bind_listener;
use zinvault_client::{Client, Network, SetupError};
use zinvault_fs::lock_directory;

use crate::accounts::Accounts;
use crate::http::{Services, build_router};
use crate::uploads::Uploads;

/// Further connections wait in the listen queue.
const MAX_CONNECTIONS: usize = 200_000;
/// Closes a connection that sends no complete request head, or accepts no response bytes, for this long.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds the buffers that a connection keeps while it waits for a receipt.
const MAX_CONNECTION_BUFFER_LENGTH: usize = 64 << 10;

/// Why a gateway did not start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error("the token of accounts[{index}] is empty or equals that of another account")]
    InvalidToken { index: usize },
    #[error("cannot use data directory {path}: {cause}")]
    DataDirectory { path: PathBuf, cause: std::io::Error },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
}

/// A gateway that is listening and has resumed its pending uploads.
pub struct Gateway {
    listener: TcpListener,
    services: Arc<Services>,
    _directory_lock: File,
}

impl Gateway {
    /// Locks the data directory, binds the address and resumes the uploads that were pending at the last stop.
    pub async fn start(config: &GatewayConfig) -> Result<Self, GatewayError> {
        let network = Network::read_genesis_file(&config.genesis)?;
        let accounts = Accounts::read_keys(&config.accounts)?;
        let to_directory_error = |cause| GatewayError::DataDirectory { path: config.data_dir.clone(), cause };
        zinvault_fs::create_leaf_directory(&config.data_dir).map_err(to_directory_error)?;
        let directory_lock = lock_directory(&config.data_dir).map_err(to_directory_error)?;
        let listener =
            bind_listener(config.listen).map_err(|cause| GatewayError::Listen { address: config.listen, cause })?;
        let client = Client::start(network, &config.nodes, Some(config.data_dir.clone()))?;
        let uploads =
            Uploads::resume(client.clone(), &accounts, &config.data_dir, config.limits).map_err(to_directory_error)?;
        Ok(Self { listener, services: Services::new(client, accounts, uploads), _directory_lock: directory_lock })
    }

    /// Returns the bound address.
    pub fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves requests until `shutdown` completes. Pending uploads then stop, and resume at the next start.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) {
        tokio::select! {
            () = accept_connections(&self.listener, build_router(self.services.clone())) => {}
            () = self.services.activity.follow_blocks(&self.services.client) => {}
            () = shutdown => {}
        }
        self.services.uploads.stop_tasks();
        self.services.client.save_checkpoint().await;
    }
}

async fn accept_connections(listener: &TcpListener, router: Router) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            result = listener.accept(), if connections.len() < MAX_CONNECTIONS => match result {
                Ok((stream, _)) => drop(connections.spawn(serve_connection(stream, router.clone()))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

async fn serve_connection(stream: TcpStream, router: Router) {
    let _ = stream.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(CONNECTION_TIMEOUT));
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(CONNECTION_TIMEOUT)
        .max_buf_size(MAX_CONNECTION_BUFFER_LENGTH)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "connection closed");
    }
}
