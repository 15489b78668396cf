//! The HTTP connections that all nodes of a client share.

use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// One pool for uploads and one for all other calls. Clones share them.
///
/// A connection keeps a read buffer as large as its largest response. Uploads need over a thousand connections, and in
/// a shared pool each of them would sooner or later carry a batch of proofs.
#[derive(Debug, Clone)]
pub(crate) struct ConnectionPools {
    pub uploads: reqwest::Client,
    pub queries: reqwest::Client,
}

impl ConnectionPools {
    /// Creates empty pools.
    pub fn new() -> Result<Self, reqwest::Error> {
        Ok(Self { uploads: build_pool()?, queries: build_pool()? })
    }
}

fn build_pool() -> Result<reqwest::Client, reqwest::Error> {
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .build()
}
