//! Status requests to the processes of a local network.

use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use zinvault_ledger::ids::Height;

use crate::cluster::NodeInfo;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The part of a node's `/v1/status` that local tools use.
#[derive(Debug, Clone, Copy, Deserialize)]
pub struct NodeStatus {
    pub synced: bool,
    pub tip_height: Height,
    pub finalized_height: Height,
}

/// Requests `url`. An error status is an error.
pub async fn get_response(http: &reqwest::Client, url: String) -> reqwest::Result<reqwest::Response> {
    http.get(url).timeout(REQUEST_TIMEOUT).send().await?.error_for_status()
}

/// Fetches `url` and parses its JSON body.
pub async fn get_json<T: DeserializeOwned>(http: &reqwest::Client, url: String) -> reqwest::Result<T> {
    get_response(http, url).await?.json().await
}

/// Fetches the status of `node`.
pub async fn get_node_status(http: &reqwest::Client, node: &NodeInfo) -> reqwest::Result<NodeStatus> {
    get_json(http, format!("{}/v1/status", node.process.url)).await
}
