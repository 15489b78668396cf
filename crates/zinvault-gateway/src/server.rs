//! Starts a gateway from its configuration and accepts connections.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::net::TcpListener;
use zinvault_client::config::GatewayConfig;
use zinvault_client::wire::server::{HttpServer, bind_listener};
use zinvault_client::{Client, Network, SetupError};
use zinvault_config::fit_to_file_limit;
use zinvault_fs::lock_directory;

use crate::accounts::Accounts;
use crate::http::{Services, build_router};
use crate::uploads::Uploads;

/// Each upload that waits for its receipt holds a connection. They get at most half of the file descriptors.
const MAX_CONNECTION_COUNT: usize = 200_000;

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
        let server = HttpServer::new(fit_to_file_limit(MAX_CONNECTION_COUNT, 2));
        tokio::select! {
            _ = server.serve(&self.listener, build_router(self.services.clone())) => {}
            () = self.services.activity.follow_blocks(&self.services.client) => {}
            () = shutdown => {}
        }
        self.services.uploads.stop_tasks();
        self.services.client.save_checkpoint().await;
    }
}
