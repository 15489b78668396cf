//! The HTTP connections that all nodes of a client share, their number, and the addresses that they may lead to.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use hyper_util::client::legacy::Client;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::RwLock;
use tokio::sync::Semaphore;
use zinvault_config::address::{AddressPolicy, parse_operator_url, to_host_and_port};
use zinvault_config::fit_to_file_limit;
use zinvault_ledger::ids::NetworkId;
use zinvault_ledger::upload_order::BASE_OPEN_VOLUMES;

use super::connector::Connector;
use super::directory::PREFERRED_OPERATOR_COUNT;

/// Below the 120 s after which a node closes it. A gateway that uploads once a minute needs no new connections.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(100);
/// Behind a proxy, names often have no local answer.
const PROXIED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The most connections of one pool that are in use, and the most that are idle.
const MAX_CONNECTION_COUNT: usize = 16_384;
/// The long polls for the tip must leave room for other calls.
const MIN_CONNECTION_COUNT: usize = 8;
/// An audit mixes short and long responses on all of its connections, so both their number and their buffers are low.
const MAX_AUDIT_CONNECTION_COUNT: usize = 2048;
const MAX_AUDIT_BUFFER_LENGTH: usize = 32 << 10;

type HttpClient = Client<Connector, Body>;
/// The body of a request.
pub(crate) type Body = UnsyncBoxBody<Bytes, io::Error>;

/// Builds a body that has all of its bytes.
pub(super) fn build_body(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

/// Builds a body that takes the next of `chunks` when its connection has room.
pub(crate) fn stream_body(chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static) -> Body {
    StreamBody::new(chunks.map_ok(Frame::data)).boxed_unsync()
}

/// Connections of one kind.
pub(crate) struct Pool {
    /// A call holds one until its response has been read.
    pub permits: Semaphore,
    max_connection_count: usize,
    /// The client, and the number of nodes among which it divides the idle connections.
    client: RwLock<(HttpClient, usize)>,
    connector: Connector,
    max_buffer_length: Option<usize>,
}

impl Pool {
    fn new(connector: &Connector, max_count: usize, file_limit_divisor: u64, max_buffer_length: Option<usize>) -> Self {
        let max_connection_count = fit_to_file_limit(max_count, file_limit_divisor).max(MIN_CONNECTION_COUNT);
        Self {
            permits: Semaphore::new(max_connection_count),
            max_connection_count,
            client: RwLock::new((build_client(connector, max_connection_count, max_buffer_length), 1)),
            connector: connector.clone(),
            max_buffer_length,
        }
    }

    pub(super) fn get_client(&self) -> HttpClient {
        self.client.read().0.clone()
    }

    /// The library bounds idle connections only for each host, so a longer directory needs a new client.
    fn set_node_count(&self, node_count: usize) {
        let (mut client, node_count) = (self.client.write(), node_count.next_power_of_two());
        if node_count > client.1 {
            *client = (
                build_client(&self.connector, self.max_connection_count / node_count, self.max_buffer_length),
                node_count,
            );
        }
    }
}

fn build_client(connector: &Connector, max_idle_count_per_node: usize, max_buffer_length: Option<usize>) -> HttpClient {
    let mut builder = Client::builder(TokioExecutor::new());
    if let Some(length) = max_buffer_length {
        builder.http1_max_buf_size(length);
    }
    builder
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .pool_max_idle_per_host(max_idle_count_per_node)
        .build(connector.clone())
}

/// Pools for uploads, audits, calls to the preferred operators and other calls, with at most 9/16 of the file descriptors.
///
/// A connection keeps a read buffer as large as its largest response. Uploads need over a thousand connections, and in
/// a shared pool each of them would sooner or later carry a batch of proofs.
pub(crate) struct ConnectionPools {
    pub network_id: NetworkId,
    pub uploads: Pool,
    pub queries: Pool,
    /// On a large network, `queries` keeps one idle connection to a node at most.
    pub preferred_queries: Pool,
    pub audits: Pool,
    connector: Connector,
}

impl std::fmt::Debug for ConnectionPools {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ConnectionPools").finish_non_exhaustive()
    }
}

impl ConnectionPools {
    /// Creates empty pools for the nodes of `network_id`.
    pub fn new(network_id: NetworkId, policy: AddressPolicy) -> Arc<Self> {
        let connector = Connector { policy: Arc::new(policy), proxies: Arc::new(Matcher::from_env()) };
        let [uploads, queries, preferred_queries] =
            [8, 16, 32].map(|divisor| Pool::new(&connector, MAX_CONNECTION_COUNT, divisor, None));
        let audits = Pool::new(&connector, MAX_AUDIT_CONNECTION_COUNT, 16, Some(MAX_AUDIT_BUFFER_LENGTH));
        preferred_queries.set_node_count(PREFERRED_OPERATOR_COUNT);
        Arc::new(Self { network_id, uploads, queries, preferred_queries, audits, connector })
    }

    /// Divides the idle connections among `node_count` nodes, and those for uploads among the entry holders.
    pub fn set_node_count(&self, node_count: usize) {
        self.uploads.set_node_count(node_count.min(BASE_OPEN_VOLUMES));
        self.queries.set_node_count(node_count);
        self.audits.set_node_count(node_count);
    }

    /// Returns the proxy through which `url` is reached.
    pub fn find_proxy(&self, url: &str) -> Option<Intercept> {
        self.connector.proxies.intercept(&url.parse().ok()?)
    }

    /// Checks the form of a URL from the ledger, and its address in the cases that the [`Connector`] does not see.
    pub async fn check_operator_url(&self, url: &str) -> Result<(), String> {
        let url = parse_operator_url(url)?;
        if url.domain().is_some() && self.find_proxy(url.as_str()).is_none() {
            return Ok(());
        }
        let address = to_host_and_port(url.as_str()).unwrap_or_default();
        match tokio::time::timeout(PROXIED_LOOKUP_TIMEOUT, self.connector.policy.resolve_address(&address)).await {
            Ok(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => Err(error.to_string()),
            _ => Ok(()),
        }
    }
}
