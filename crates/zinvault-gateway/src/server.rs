//! Starts a gateway from its configuration and accepts connections.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::future::OptionFuture;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use zinvault_client::config::GatewayConfig;
use zinvault_client::{Client, Network, SetupError};
use zinvault_config::fit_to_file_limit;
use zinvault_fs::lock_directory;
use zinvault_http::{HttpServer, bind_listener};

use crate::access_log::AccessLog;
use crate::accounts::Accounts;
use crate::credentials::Credentials;
use crate::http::sites::Sites;
use crate::http::{Exposure, Services, build_private_router, build_router, s3};
use crate::renewal::RenewalService;
use crate::tls::build_acceptor;
use crate::tokens::budget::Budgets;
use crate::uploads::Uploads;

/// Each upload that waits for its receipt holds a connection. They get at most half of the file descriptors.
const MAX_CONNECTION_COUNT: usize = 200_000;
/// `private_listen` has its own limit, so that it answers while clients hold all other connections.
const MAX_PRIVATE_CONNECTION_COUNT: usize = 32;

/// Why a gateway did not start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error("the token of accounts[{index}] is empty or equals that of another account")]
    InvalidToken { index: usize },
    #[error("accounts[{index}].s3_access_key_id must be unique, and consist of ASCII letters, digits and `-_.`")]
    InvalidAccessKeyId { index: usize },
    #[error("cannot read the token file {path}: {cause}")]
    TokenFile { path: PathBuf, cause: std::io::Error },
    #[error("cannot write the access log {path}: {cause}")]
    AccessLog { path: PathBuf, cause: std::io::Error },
    #[error("s3_domains has {0:?}, expected a host name such as \"s3.office.example\"")]
    InvalidDomain(String),
    #[error("{0}")]
    InvalidSite(String),
    #[error("cannot use TLS file {path}: {cause}")]
    Tls { path: PathBuf, cause: String },
    #[error("cannot use data directory {path}: {cause}")]
    DataDirectory { path: PathBuf, cause: std::io::Error },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
}

/// A gateway that is listening and has resumed its pending uploads.
pub struct Gateway {
    listener: TcpListener,
    s3_api: Option<(TcpListener, s3::Backend)>,
    private_listener: Option<TcpListener>,
    tls_acceptor: Option<TlsAcceptor>,
    services: Arc<Services>,
    max_stop_wait: Option<Duration>,
    _directory_lock: File,
}

impl Gateway {
    /// Locks the data directory, binds the address and resumes the uploads that were pending at the last stop.
    pub async fn start(config: &GatewayConfig) -> Result<Self, GatewayError> {
        let network = Network::read_genesis_file(&config.genesis)?;
        let accounts = Accounts::read_keys(&config.accounts)?;
        let s3_domains = s3::Domains::new(&config.s3_domains).map_err(GatewayError::InvalidDomain)?;
        let to_directory_error = |cause| GatewayError::DataDirectory { path: config.data_dir.clone(), cause };
        zinvault_fs::create_leaf_directory(&config.data_dir).map_err(to_directory_error)?;
        let directory_lock = lock_directory(&config.data_dir).map_err(to_directory_error)?;
        let budgets = Budgets::open(&config.data_dir).map_err(to_directory_error)?;
        let credentials = Credentials::open(config, &accounts, budgets.clone())?;
        let tls_acceptor = config.tls.as_ref().map(build_acceptor).transpose()?;
        let bind_address = |address| bind_listener(address).map_err(|cause| GatewayError::Listen { address, cause });
        let (listener, s3_listener) = (bind_address(config.listen)?, config.s3_listen.map(bind_address).transpose()?);
        let private_listener = config.private_listen.map(bind_address).transpose()?;
        let path = AccessLog::get_path(config);
        let access_log = AccessLog::start(path.clone(), config.access_log.max_bytes)
            .map_err(|cause| GatewayError::AccessLog { path, cause })?;
        let client = Client::start(network, &config.nodes, Some(config.data_dir.clone()))?;
        let sites = Sites::open(&config.sites, &client, &accounts).map_err(GatewayError::InvalidSite)?;
        let uploads = Uploads::resume(client.clone(), &accounts, &budgets, &config.data_dir, config.limits)
            .map_err(to_directory_error)?;
        let renewal = RenewalService::new(&client, &accounts, &config.data_dir, config.auto_renew);
        let services = Services::new(client, accounts, credentials, uploads, renewal, sites, access_log);
        let s3_backend = config.s3_listen.map(|_| s3::Backend::open(services.clone(), s3_domains, &config.data_dir));
        let s3_api = s3_listener.zip(s3_backend.transpose().map_err(to_directory_error)?);
        Ok(Self {
            listener,
            s3_api,
            private_listener,
            tls_acceptor,
            services,
            max_stop_wait: config.limits.max_stop_wait_ms.map(Duration::from_millis),
            _directory_lock: directory_lock,
        })
    }

    /// Checks `config` and the files that it names. It changes no file and opens no socket, so the gateway may be running.
    pub fn check_config(config: &GatewayConfig) -> Result<(), GatewayError> {
        let network = Network::read_genesis_file(&config.genesis)?;
        let accounts = Accounts::read_keys(&config.accounts)?;
        s3::Domains::new(&config.s3_domains).map_err(GatewayError::InvalidDomain)?;
        config.tls.as_ref().map(build_acceptor).transpose()?;
        let to_directory_error = |cause| GatewayError::DataDirectory { path: config.data_dir.clone(), cause };
        zinvault_fs::get_parent_directory(&config.data_dir).metadata().map_err(to_directory_error)?;
        Credentials::open(config, &accounts, Budgets::open(&config.data_dir).map_err(to_directory_error)?)?;
        // A start creates `data_dir`.
        let is_outside = |path: &PathBuf| zinvault_fs::get_parent_directory(path) != config.data_dir;
        if let Some(path) = config.access_log.path.clone().filter(is_outside) {
            zinvault_fs::get_parent_directory(&path)
                .metadata()
                .map_err(|cause| GatewayError::AccessLog { path, cause })?;
        }
        // Nothing drives this runtime, so the client's tasks never run.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .expect("a runtime without I/O needs no resource");
        let _runtime_guard = runtime.enter();
        let client = Client::start(network, &config.nodes, None)?;
        Sites::open(&config.sites, &client, &accounts).map(drop).map_err(GatewayError::InvalidSite)
    }

    /// Returns the bound address.
    pub fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Returns the bound address of the S3 API, if that is on.
    pub fn s3_addr(&self) -> std::io::Result<Option<SocketAddr>> {
        self.s3_api.as_ref().map(|(listener, _)| listener.local_addr()).transpose()
    }

    /// Returns the bound address of `private_listen`, if that is set.
    pub fn private_addr(&self) -> std::io::Result<Option<SocketAddr>> {
        self.private_listener.as_ref().map(TcpListener::local_addr).transpose()
    }

    async fn serve_api(&self, server: &HttpServer, listener: &TcpListener, router: Router) {
        match &self.tls_acceptor {
            Some(acceptor) => server.serve_with_handshake(listener, router, |socket| acceptor.accept(socket)).await,
            None => server.serve(listener, router).await,
        };
    }

    /// Serves requests until `shutdown` completes, and then finishes those in progress, for up to `max_stop_wait_ms`.
    ///
    /// Uploads that are still pending resume at the next start.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) {
        let server = HttpServer::new(fit_to_file_limit(MAX_CONNECTION_COUNT, 2));
        let exposure = if self.private_listener.is_some() { Exposure::Hidden } else { Exposure::Public };
        let http_api = self.serve_api(&server, &self.listener, build_router(self.services.clone(), exposure));
        let private_server = HttpServer::new(MAX_PRIVATE_CONNECTION_COUNT);
        let private_api = (self.private_listener.as_ref())
            .map(|listener| private_server.serve(listener, build_private_router(self.services.clone())));
        let drain_requests = async {
            shutdown.await;
            self.services
                .shutdown
                .drain_requests(&self.services.client, &self.services.uploads.pending_quota, self.max_stop_wait)
                .await;
        };
        let s3_api = self.s3_api.as_ref().map(|(listener, backend)| {
            futures::future::join(
                self.serve_api(&server, listener, backend.build_router()),
                backend.run_upload_cleanup(),
            )
        });
        // A task of its own, so that the scan of a catalog delays no new connection.
        let services = self.services.clone();
        let _renewal_task = AbortOnDropHandle::new(tokio::spawn(async move { services.renewal.run_checks().await }));
        tokio::select! {
            _ = futures::future::join3(http_api, OptionFuture::from(s3_api), OptionFuture::from(private_api)) => {}
            () = self.services.activity.follow_blocks(&self.services.client) => {}
            () = zinvault_http::release_memory_periodically() => {}
            () = drain_requests => {}
        }
        self.services.uploads.stop_tasks();
        self.services.client.save_checkpoint().await;
        let services = self.services.clone();
        let _ = tokio::task::spawn_blocking(move || services.access_log.close_log()).await;
    }
}
