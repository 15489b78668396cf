//! Makes the disk or the link of a node in a test network slow, as a file beside the partition file says.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeContext;

/// How often a node reads its [`Slowness`].
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The content of one node's file, in JSON. A missing file slows nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Slowness {
    /// Added to every sync.
    pub sync_delay_ms: u64,
    /// Limits the traffic with all peers together, in each direction.
    pub link_bytes_per_second: Option<u64>,
}

impl Slowness {
    /// Returns the file of node `node_index` in the network in `network_directory`.
    pub fn get_path(network_directory: &Path, node_index: usize) -> PathBuf {
        network_directory.join(format!("slow-node-{node_index}.json"))
    }

    fn read_file(path: &Path) -> anyhow::Result<Self> {
        let content = zinvault_store::durable::read_optional_file(path)?;
        Ok(content.map(|bytes| serde_json::from_slice(&bytes)).transpose()?.unwrap_or_default())
    }
}

/// Starts to follow the node's file, if its configuration has a `[devnet]` section.
pub(crate) fn start(context: &Arc<NodeContext>) {
    let Some(devnet) = &context.config.devnet else { return };
    let directory = zinvault_fs::get_parent_directory(&devnet.partition_file);
    let (path, network) = (Slowness::get_path(directory, devnet.node_index as usize), context.network.clone());
    context.spawn_service("emulated slowness", async move {
        let mut applied = Slowness::default();
        loop {
            match Slowness::read_file(&path) {
                Ok(slowness) if slowness != applied => {
                    zinvault_fs::set_emulated_sync_delay(slowness.sync_delay_ms);
                    network.set_emulated_link_rate(slowness.link_bytes_per_second.and_then(NonZeroU64::new));
                    applied = slowness;
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, path = %path.display(), "cannot read the slowness file"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
}
