//! `cluster.json`, which describes a running local network to other programs.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zinvault_fs::{OWNER_ONLY_MODE, get_parent_directory, replace_file};
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_node::config::Role;

use crate::settings::DelayRange;

/// The content of `cluster.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cluster {
    pub genesis: PathBuf,
    pub confirmation_depth: u64,
    /// The time unit, which bounds the mean block interval on the slowest links.
    pub block_interval_ms: u64,
    /// Empty for a network on the loopback interface.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// The emulated one-way delays between nodes.
    #[serde(default)]
    pub link_delay_ms: DelayRange,
    /// The emulated one-way delays between nodes and clients.
    #[serde(default)]
    pub client_delay_ms: DelayRange,
    pub nodes: Vec<NodeInfo>,
    pub gateways: Vec<GatewayInfo>,
    pub clients: Vec<ClientInfo>,
    /// The key that signs deposits.
    pub treasury_key: PathBuf,
}

/// One process of the network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProcessInfo {
    /// 0 for a process on another host.
    pub pid: u32,
    pub url: String,
    /// Running this restarts the process.
    pub command: Vec<String>,
    /// The file that receives the process's stderr.
    pub log: PathBuf,
}

impl ProcessInfo {
    /// Returns whether the process was started on this host.
    pub fn is_local(&self) -> bool {
        self.pid != 0
    }
}

/// One node of the network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeInfo {
    pub index: usize,
    /// An index into [`Cluster::hosts`].
    #[serde(default)]
    pub host_index: usize,
    pub role: Role,
    /// `None` for an observer.
    pub operator_id: Option<OperatorId>,
    #[serde(flatten)]
    pub process: ProcessInfo,
    pub p2p_port: u16,
    pub config: PathBuf,
    pub data_dir: PathBuf,
    pub replica_dir: PathBuf,
}

/// One gateway of the network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GatewayInfo {
    #[serde(flatten)]
    pub process: ProcessInfo,
    /// An index into [`Cluster::hosts`].
    #[serde(default)]
    pub host_index: usize,
    /// Absent in a network that release 0.1.0 created, or that has over 50 gateways on a host.
    pub s3_url: Option<String>,
}

impl std::ops::Deref for GatewayInfo {
    type Target = ProcessInfo;

    fn deref(&self) -> &ProcessInfo {
        &self.process
    }
}

impl std::ops::DerefMut for GatewayInfo {
    fn deref_mut(&mut self) -> &mut ProcessInfo {
        &mut self.process
    }
}

/// One funded account.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientInfo {
    pub account_id: AccountId,
    pub token: String,
    #[serde(default)]
    pub s3_access_key_id: String,
    #[serde(default)]
    pub s3_secret_access_key: String,
    /// The only gateway that accepts the token. Without it, every gateway does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_index: Option<usize>,
    pub config: PathBuf,
}

impl Cluster {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read cluster file {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("invalid cluster file {}", path.display()))
    }

    /// Writes the file at `path` atomically, readable by its owner only since it holds tokens.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        replace_file(path, &serde_json::to_vec_pretty(self)?, OWNER_ONLY_MODE)
            .with_context(|| format!("cannot write cluster file {}", path.display()))
    }

    /// Returns the target time between blocks.
    pub fn block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms)
    }

    /// Makes every path point into `directory`, which may be a copy of the one that the network was created in.
    pub(crate) fn relocate_paths(&mut self, directory: &Path) -> Result<()> {
        let old_directory = get_parent_directory(&self.genesis).to_owned();
        let mut paths = vec![&mut self.genesis, &mut self.treasury_key];
        paths.extend(self.clients.iter_mut().map(|client| &mut client.config));
        let mut processes = Vec::from_iter(self.gateways.iter_mut().map(|gateway| &mut gateway.process));
        for node in &mut self.nodes {
            paths.extend([&mut node.config, &mut node.data_dir, &mut node.replica_dir]);
            processes.push(&mut node.process);
        }
        let relocate_path = |path: &Path| path.strip_prefix(&old_directory).map(|suffix| directory.join(suffix));
        for process in processes {
            paths.push(&mut process.log);
            for argument in &mut process.command {
                if let Ok(path) = relocate_path(argument.as_ref()) {
                    *argument = path.to_str().context("--data-dir is not valid UTF-8")?.to_owned();
                }
            }
        }
        for path in paths {
            *path = relocate_path(path).with_context(|| format!("{} is outside the network", path.display()))?;
        }
        Ok(())
    }

    /// Lists the processes that host `host_index` runs.
    pub(crate) fn list_host_processes(&mut self, host_index: usize) -> impl Iterator<Item = &mut ProcessInfo> {
        let nodes = self.nodes.iter_mut().filter(move |node| node.host_index == host_index);
        let gateways = self.gateways.iter_mut().filter(move |gateway| gateway.host_index == host_index);
        nodes.map(|node| &mut node.process).chain(gateways.map(|gateway| &mut gateway.process))
    }

    /// Counts the gateways on this host.
    pub fn count_local_gateways(&self) -> usize {
        self.gateways.iter().filter(|gateway| gateway.is_local()).count()
    }

    /// Lists the nodes' processes, then the gateways'.
    pub fn list_processes(&self) -> impl Iterator<Item = &ProcessInfo> {
        self.nodes.iter().map(|node| &node.process).chain(self.gateways.iter().map(|gateway| &gateway.process))
    }
}
