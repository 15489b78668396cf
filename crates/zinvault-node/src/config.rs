//! The node's TOML configuration.
//!
//! An unknown key is an error. A relative path is relative to the directory of the configuration file.

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zinvault_config::{ConfigError, read_toml_file, resolve_paths};
use zinvault_consensus::Restart;
use zinvault_ledger::ids::OperatorId;
use zinvault_net::faults::FaultConfig;
use zinvault_store::replica::DiskConfig;

/// What `zinvault node --config` names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// The node's secret key. It and the signing mark lie outside `data_dir`.
    pub key_file: PathBuf,
    /// Holds the signing mark. By default that lies beside the key, whose directory must then be writable.
    pub mark_dir: Option<PathBuf>,
    /// Holds the chain, the replicas and the file index.
    pub data_dir: PathBuf,
    #[serde(default)]
    pub role: Role,
    /// Needed only after a key rotation. By default the id is derived from the key.
    pub operator_id: Option<OperatorId>,
    /// The address of the public HTTP API.
    pub http_listen: SocketAddr,
    /// An address for `/metrics`, `/healthz` and `/readyz`. With it, `http_listen` does not serve `/metrics`.
    pub private_listen: Option<SocketAddr>,
    pub p2p: PeerConfig,
    #[serde(default)]
    pub chain: ChainConfig,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub threads: ThreadConfig,
    #[serde(default, skip_serializing_if = "BandwidthConfig::is_unlimited")]
    pub bandwidth: BandwidthConfig,
    /// Link delays and partitions. Only `zinvault devnet` writes this section.
    pub devnet: Option<FaultConfig>,
}

/// What a node does beside following the chain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Stores files and signs blocks and votes, once the ledger lists its key.
    #[default]
    Operator,
    /// Relays and answers queries, and signs nothing.
    Observer,
}

/// The `[p2p]` section.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    pub listen: SocketAddr,
    /// The `host:port` that this node tells its peers. An operator's address on the ledger is tried first.
    pub advertise: Option<String>,
    /// `host:port` of nodes to contact when too few of the operators on the local ledger answer.
    #[serde(default)]
    pub bootstrap: Vec<String>,
    /// Connections to co-holders and gossip neighbors are kept even above this count.
    #[serde(default = "PeerConfig::get_default_max_connections")]
    pub max_connections: NonZeroUsize,
}

impl PeerConfig {
    /// Builds the defaults for a node that listens on `listen`.
    pub fn new(listen: SocketAddr) -> Self {
        Self { listen, advertise: None, bootstrap: Vec::new(), max_connections: Self::get_default_max_connections() }
    }

    fn get_default_max_connections() -> NonZeroUsize {
        const { NonZeroUsize::new(384).unwrap() }
    }
}

/// The `[chain]` section, which only key rotation and recovery need.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ChainConfig {
    /// The key that `key_file` replaces. It signs until the voter set lists the new one.
    pub previous_key_file: Option<PathBuf>,
    /// A checkpoint file from which to verify peers' snapshots. By default they are verified from the founders.
    pub checkpoint: Option<PathBuf>,
    /// The restarts after a lost quorum that the operators have agreed on.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub restarts: Vec<Restart>,
    /// The notice that this operator gives before the next protocol version. By default it is the parameter `notice_ms`.
    pub upgrade_notice_ms: Option<u64>,
}

/// The `[storage]` section.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StorageConfig {
    /// The most bytes of replicas and staged uploads. By default only the file system's free space limits them.
    pub disk_quota_bytes: Option<u64>,
    /// Keeps every block's records.
    pub archive: bool,
    /// The final blocks whose records are kept without `archive`.
    /// The blocks of as many time units are kept too.
    pub retained_block_count: NonZeroU64,
    /// The node keeps a segment of older headers or finality proofs if it is among this many first voters for it.
    pub header_copy_count: std::num::NonZeroUsize,
    /// The directories for sealed copies. Without any, they lie in `data_dir`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<DiskSection>,
}

/// One `[[storage.disks]]` section.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskSection {
    /// A directory for this node alone.
    pub path: PathBuf,
    /// The most bytes of sealed copies. By default only the file system's free space limits them.
    pub quota_bytes: Option<NonZeroU64>,
    /// Moves the disk's copies to the other disks.
    #[serde(default)]
    pub drain: bool,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            disk_quota_bytes: None,
            disks: Vec::new(),
            archive: false,
            retained_block_count: const { NonZeroU64::new(4320).unwrap() },
            header_copy_count: const { std::num::NonZeroUsize::new(16).unwrap() },
        }
    }
}

/// The `[bandwidth]` section. Each limit covers peers and HTTP clients together.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct BandwidthConfig {
    pub send_bytes_per_second: Option<NonZeroU64>,
    pub receive_bytes_per_second: Option<NonZeroU64>,
}

impl BandwidthConfig {
    /// Below it, catching up with the chain would never end.
    const MIN_BYTES_PER_SECOND: u64 = 250_000;
    /// The rest of each limit is for blocks, votes, audits and proofs.
    const FILE_DATA_PERCENT: u64 = 75;
    /// A holder passes each upload on to up to this many other operators.
    const SENT_COPY_COUNT: u64 = 2;

    fn is_unlimited(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn check_limits(&self) -> anyhow::Result<()> {
        for (name, limit) in [("send", self.send_bytes_per_second), ("receive", self.receive_bytes_per_second)] {
            let (limit, min_limit) = (limit.map_or(u64::MAX, NonZeroU64::get), Self::MIN_BYTES_PER_SECOND);
            anyhow::ensure!(
                limit >= min_limit,
                "bandwidth.{name}_bytes_per_second is {limit}, expected at least {min_limit}"
            );
        }
        Ok(())
    }

    /// Computes the bytes a second of new copies that the limits allow.
    pub(crate) fn compute_work_rate(&self) -> Option<u64> {
        let send_rate = self.send_bytes_per_second.map(|limit| limit.get() / Self::SENT_COPY_COUNT);
        let rate = send_rate.into_iter().chain(self.receive_bytes_per_second.map(NonZeroU64::get)).min()?;
        Some(rate / 100 * Self::FILE_DATA_PERCENT)
    }
}

/// The `[threads]` section.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ThreadConfig {
    /// Threads for HTTP and for the requests of peers. The default is the core count, at most 4.
    pub network: NonZeroUsize,
    /// Threads for sealing. The default is the core count.
    pub sealing: NonZeroUsize,
}

impl Default for ThreadConfig {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self { network: core_count.min(const { NonZeroUsize::new(4).unwrap() }), sealing: core_count }
    }
}

impl NodeConfig {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        let partition_file = config.devnet.iter_mut().map(|devnet| &mut devnet.partition_file);
        resolve_paths(path, partition_file.chain([&mut config.genesis, &mut config.key_file, &mut config.data_dir]));
        resolve_paths(
            path,
            config.chain.previous_key_file.iter_mut().chain(&mut config.chain.checkpoint).chain(&mut config.mark_dir),
        );
        resolve_paths(path, config.storage.disks.iter_mut().map(|disk| &mut disk.path));
        Ok(config)
    }

    /// Checks and lists `storage.disks`. It reads none of them, since one may hang.
    pub(crate) fn list_disks(&self) -> anyhow::Result<Vec<DiskConfig>> {
        let disks = &self.storage.disks;
        anyhow::ensure!(
            disks.is_empty() || disks.iter().any(|disk| !disk.drain),
            "every entry of storage.disks has drain = true"
        );
        for (index, DiskSection { path, .. }) in disks.iter().enumerate() {
            anyhow::ensure!(
                disks[..index].iter().all(|it| it.path != *path),
                "storage.disks lists {} twice",
                path.display()
            );
            anyhow::ensure!(
                !path.starts_with(&self.data_dir) || *path == self.replica_directory(),
                "storage.disks has {}, but only {} may lie in data_dir",
                path.display(),
                self.replica_directory().display()
            );
        }
        let convert_section = |disk: &DiskSection| DiskConfig {
            path: disk.path.clone(),
            quota_bytes: disk.quota_bytes.map(u64::from),
            drain: disk.drain,
        };
        Ok(disks.iter().map(convert_section).collect())
    }

    /// Returns the path of the file with `extension` that the node writes for the key at `key_path`.
    pub(crate) fn get_key_record_path(&self, key_path: &Path, extension: &str) -> PathBuf {
        let path = self.mark_dir.as_ref().zip(key_path.file_name()).map(|(directory, name)| directory.join(name));
        path.as_deref().unwrap_or(key_path).with_added_extension(extension)
    }

    /// Returns the directory of the chain store.
    pub fn chain_directory(&self) -> PathBuf {
        self.data_dir.join("chain")
    }

    /// Returns the directory that holds the sealed bytes.
    pub fn replica_directory(&self) -> PathBuf {
        self.data_dir.join("replicas")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL_CONFIG: &str = "genesis = 'genesis.json'\nkey_file = '/keys/node.key'\ndata_dir = 'data'\n\
                                  http_listen = '127.0.0.1:1'\n[p2p]\nlisten = '127.0.0.1:2'\n";

    #[test]
    fn disks_are_distinct_and_not_all_drained() {
        let directory = tempfile::tempdir().unwrap();
        let list_disks = |sections: &[&str]| {
            let path = directory.path().join("node.toml");
            let sections = String::from_iter(sections.iter().map(|it| format!("[[storage.disks]]\n{it}\n")));
            std::fs::write(&path, format!("{MINIMAL_CONFIG}{sections}")).unwrap();
            NodeConfig::read_file(&path).map_err(anyhow::Error::from).and_then(|config| config.list_disks())
        };
        let disks = list_disks(&["path = 'a'\nquota_bytes = 5", "path = 'data/replicas'\ndrain = true"]).unwrap();
        assert_eq!(disks[0], DiskConfig { path: directory.path().join("a"), quota_bytes: Some(5), drain: false });
        for (sections, message) in [
            (&["path = 'a'", "path = 'a/'"][..], "twice"),
            (&["path = 'a'\ndrain = true"], "drain = true"),
            (&["path = 'data/volumes'"], "may lie in data_dir"),
            (&["path = 'a'\nquota_bytes = 0"], "nonzero"),
        ] {
            let error = list_disks(sections).unwrap_err().to_string();
            assert!(error.contains(message), "{error}");
        }
    }

    #[test]
    fn paths_are_relative_to_the_file_and_unknown_keys_are_named() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        std::fs::write(&path, MINIMAL_CONFIG).unwrap();
        let config = NodeConfig::read_file(&path).unwrap();
        assert_eq!((config.data_dir, config.key_file), (directory.path().join("data"), "/keys/node.key".into()));

        std::fs::write(&path, format!("{MINIMAL_CONFIG}[storage]\narchiv = true\n")).unwrap();
        let message = NodeConfig::read_file(&path).unwrap_err().to_string();
        assert!(message.contains("line 8: unknown field `archiv`"), "{message}");
    }
}
