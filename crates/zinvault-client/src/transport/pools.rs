//! The HTTP connections that all nodes of a client share, their number, and the addresses that they may lead to.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::client::proxy::matcher::Matcher;
use parking_lot::RwLock;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::Semaphore;
use zinvault_config::address::{AddressPolicy, parse_operator_url, to_host_and_port};
use zinvault_config::fit_to_file_limit;
use zinvault_ledger::ids::NetworkId;
use zinvault_ledger::upload_order::BASE_OPEN_VOLUMES;

use super::directory::PREFERRED_OPERATOR_COUNT;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
/// Below the 120 s after which a node closes it. A gateway that uploads once a minute needs no new connections.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(100);
/// How long sent bytes may stay unacknowledged. A node lets a request body pause for 60 s.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(70);
/// Behind a proxy, names often have no local answer.
const PROXIED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The most connections of one pool that are in use, and the most that are idle.
const MAX_CONNECTION_COUNT: usize = 16_384;
/// The long polls for the tip must leave room for other calls.
const MIN_CONNECTION_COUNT: usize = 8;

/// Applies the policy to the very addresses that a connection uses, so a name cannot change after its check.
struct Resolver {
    policy: Arc<AddressPolicy>,
    proxy_host: Option<String>,
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (policy, is_proxy) = (self.policy.clone(), self.proxy_host.as_deref() == Some(name.as_str()));
        Box::pin(async move {
            let host = format!("{}:0", name.as_str());
            let addresses: Vec<_> = if is_proxy {
                tokio::net::lookup_host(host).await?.collect()
            } else {
                policy.resolve_address(&host).await?
            };
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// Connections of one kind.
pub(crate) struct Pool {
    /// A call holds one until its response has been read.
    pub permits: Semaphore,
    max_connection_count: usize,
    /// The client, and the number of nodes among which it divides the idle connections.
    client: RwLock<(reqwest::Client, usize)>,
    resolver: Arc<Resolver>,
}

impl Pool {
    fn new(resolver: &Arc<Resolver>, file_limit_divisor: u64) -> Result<Self, reqwest::Error> {
        let max_connection_count =
            fit_to_file_limit(MAX_CONNECTION_COUNT, file_limit_divisor).max(MIN_CONNECTION_COUNT);
        Ok(Self {
            permits: Semaphore::new(max_connection_count),
            max_connection_count,
            client: RwLock::new((build_client(resolver, max_connection_count)?, 1)),
            resolver: resolver.clone(),
        })
    }

    pub fn get_client(&self) -> reqwest::Client {
        self.client.read().0.clone()
    }

    /// The library bounds idle connections only for each host, so a longer directory needs a new client.
    fn set_node_count(&self, node_count: usize) {
        let (mut client, node_count) = (self.client.write(), node_count.next_power_of_two());
        if node_count > client.1
            && let Ok(new_client) = build_client(&self.resolver, self.max_connection_count / node_count)
        {
            *client = (new_client, node_count);
        }
    }
}

/// The client follows `http_proxy` and `no_proxy`.
fn build_client(resolver: &Arc<Resolver>, max_idle_count_per_node: usize) -> Result<reqwest::Client, reqwest::Error> {
    reqwest::Client::builder()
        .dns_resolver(resolver.clone())
        .redirect(reqwest::redirect::Policy::none())
        .tcp_nodelay(true)
        .tcp_user_timeout(UNACKNOWLEDGED_TIMEOUT)
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .pool_max_idle_per_host(max_idle_count_per_node)
        .build()
}

/// Pools for uploads, for calls to the preferred operators and for other calls, with at most 7/16 of the file descriptors.
///
/// A connection keeps a read buffer as large as its largest response. Uploads need over a thousand connections, and in
/// a shared pool each of them would sooner or later carry a batch of proofs.
pub(crate) struct ConnectionPools {
    pub network_id: NetworkId,
    pub uploads: Pool,
    pub queries: Pool,
    /// On a large network, `queries` keeps one idle connection to a node at most.
    pub preferred_queries: Pool,
    resolver: Arc<Resolver>,
    proxies: Matcher,
}

impl std::fmt::Debug for ConnectionPools {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ConnectionPools").finish_non_exhaustive()
    }
}

impl ConnectionPools {
    /// Creates empty pools for the nodes of `network_id`.
    pub fn new(network_id: NetworkId, policy: AddressPolicy) -> Result<Arc<Self>, reqwest::Error> {
        let proxies = Matcher::from_env();
        let proxy_host = find_proxy_host(&proxies, "http://operator.invalid");
        let resolver = Arc::new(Resolver { policy: Arc::new(policy), proxy_host });
        let (uploads, queries) = (Pool::new(&resolver, 8)?, Pool::new(&resolver, 16)?);
        let preferred_queries = Pool::new(&resolver, 32)?;
        preferred_queries.set_node_count(PREFERRED_OPERATOR_COUNT);
        Ok(Arc::new(Self { network_id, uploads, queries, preferred_queries, resolver, proxies }))
    }

    /// Divides the idle connections among `node_count` nodes, and those for uploads among the entry holders.
    pub fn set_node_count(&self, node_count: usize) {
        self.uploads.set_node_count(node_count.min(BASE_OPEN_VOLUMES));
        self.queries.set_node_count(node_count);
    }

    /// Returns the host of the proxy through which `url` is reached.
    pub fn find_proxy_host(&self, url: &str) -> Option<String> {
        find_proxy_host(&self.proxies, url)
    }

    /// Checks the form of a URL from the ledger, and its address in the cases that the [`Resolver`] does not see.
    pub async fn check_operator_url(&self, url: &str) -> Result<(), String> {
        let url = parse_operator_url(url)?;
        let is_proxied = self.find_proxy_host(url.as_str()).is_some();
        if url.domain().is_some() && !is_proxied && url.domain() != self.resolver.proxy_host.as_deref() {
            return Ok(());
        }
        let address = to_host_and_port(url.as_str()).unwrap_or_default();
        match tokio::time::timeout(PROXIED_LOOKUP_TIMEOUT, self.resolver.policy.resolve_address(&address)).await {
            Ok(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => Err(error.to_string()),
            _ => Ok(()),
        }
    }
}

fn find_proxy_host(proxies: &Matcher, url: &str) -> Option<String> {
    Some(proxies.intercept(&url.parse().ok()?)?.uri().host()?.to_ascii_lowercase())
}
