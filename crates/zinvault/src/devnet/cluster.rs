//! `cluster.json`, which describes a running local network to other programs.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zinvault_fs::{OWNER_ONLY_MODE, replace_file};
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_node::config::Role;

/// The content of `cluster.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cluster {
    pub genesis: PathBuf,
    pub confirmation_depth: u64,
    pub block_interval_ms: u64,
    pub nodes: Vec<NodeInfo>,
    pub gateways: Vec<ProcessInfo>,
    pub clients: Vec<ClientInfo>,
    /// The key that signs deposits.
    pub treasury_key: PathBuf,
}

/// One process of the network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProcessInfo {
    pub pid: u32,
    pub url: String,
    /// Running this restarts the process.
    pub command: Vec<String>,
    /// The file that receives the process's stderr.
    pub log: PathBuf,
}

/// One node of the network.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeInfo {
    pub index: usize,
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

/// One funded account. Every gateway accepts its token.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientInfo {
    pub account_id: AccountId,
    pub token: String,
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

    /// Lists the nodes' processes, then the gateways'.
    pub fn list_processes(&self) -> impl Iterator<Item = &ProcessInfo> {
        self.nodes.iter().map(|node| &node.process).chain(&self.gateways)
    }
}
